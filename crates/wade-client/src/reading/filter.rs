//! What a client's filter lets through.

use std::sync::Arc;

use ruma::{
    OwnedRoomId, OwnedUserId, RoomId, UserId,
    api::client::filter::{RoomEventFilter, UrlFilter},
};
use wade_graph::{Event, Glance, Pdu};
use wade_index::sieve::{Sieve, has_url};
use wade_rooms::Result;

use super::Viewer;

pub(crate) fn allows_room(
    rooms: Option<&[OwnedRoomId]>,
    not_rooms: &[OwnedRoomId],
    room: &RoomId,
) -> bool {
    allows(rooms, not_rooms, |listed| listed == room)
}

pub(crate) fn allows_sender(
    senders: Option<&[OwnedUserId]>,
    not_senders: &[OwnedUserId],
    user: &UserId,
) -> bool {
    allows(senders, not_senders, |listed| listed == user)
}

pub(crate) fn allows_type(types: Option<&[String]>, not_types: &[String], kind: &str) -> bool {
    allows(types, not_types, |pattern| fits(pattern, kind))
}

pub(crate) fn allows_event(filter: &RoomEventFilter, event: &Pdu) -> bool {
    allows_room(filter.rooms.as_deref(), &filter.not_rooms, event.room_id())
        && allows_sender(filter.senders.as_deref(), &filter.not_senders, event.sender())
        && allows_type(filter.types.as_deref(), &filter.not_types, event.type_name())
        && filter
            .url_filter
            .is_none_or(|url| (url == UrlFilter::EventsWithUrl) == has_url(event.content().get()))
}

/// Finds at least the events that [pass](Viewer::passes) the filter. One with a URL may be shown without.
pub(super) fn sieve_for(filter: &RoomEventFilter) -> Sieve<impl Fn(&Glance) -> bool> {
    let needs_url = filter.url_filter == Some(UrlFilter::EventsWithUrl);
    let types = filter.types.as_deref().filter(|all| !all.iter().any(|it| it.contains('*')));
    Sieve::new(types, filter.senders.as_deref(), needs_url, move |event: &Glance| {
        allows(filter.senders.as_deref(), &filter.not_senders, |it| it.as_str() == event.sender)
            && allows_type(filter.types.as_deref(), &filter.not_types, &event.type_name)
            && (!needs_url || has_url(&event.content))
    })
}

impl Viewer {
    /// [`allows_event`] for a stored event, which may have content that the user is not shown.
    pub(crate) fn passes(&self, filter: &RoomEventFilter, event: &Arc<Event>) -> Result<bool> {
        if filter.url_filter.is_none() {
            return Ok(allows_event(filter, event));
        }
        Ok(allows_event(filter, &self.unless_erased(self.view.shown(event.clone())?.event)?.pdu))
    }
}

pub(crate) fn allows_every_event(filter: &RoomEventFilter) -> bool {
    (filter.rooms.is_none() && filter.not_rooms.is_empty())
        && (filter.senders.is_none() && filter.not_senders.is_empty())
        && (filter.types.is_none() && filter.not_types.is_empty())
        && filter.url_filter.is_none()
}

fn allows<T>(only: Option<&[T]>, not: &[T], matches: impl Fn(&T) -> bool) -> bool {
    only.is_none_or(|only| only.iter().any(&matches)) && !not.iter().any(matches)
}

/// `*` stands for any characters, and nothing else is special.
fn fits(pattern: &str, text: &str) -> bool {
    let Some((first, rest)) = pattern.split_once('*') else { return pattern == text };
    let (middle, last) = rest.rsplit_once('*').unwrap_or(("", rest));
    let inner = text.strip_prefix(first).and_then(|text| text.strip_suffix(last));
    let after = |text, part| str::split_once(text, part).map(|(_, after)| after);
    inner.and_then(|inner| middle.split('*').try_fold(inner, after)).is_some()
}

#[cfg(test)]
mod tests {
    use super::fits;

    #[test]
    fn a_star_stands_for_any_characters() {
        for pattern in ["m.room.name", "*", "m.*", "*.name", "m*room*e", "m.room.name*", "**"] {
            assert!(fits(pattern, "m.room.name"), "{pattern}");
        }
        for pattern in ["", "m.room", "m.room.nam?", "m.room.*.name", "*name*room*", "room*"] {
            assert!(!fits(pattern, "m.room.name"), "{pattern}");
        }
    }
}
