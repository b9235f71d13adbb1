//! Finding what a pusher has yet to push.

use std::collections::BTreeSet;

use ruma::{OwnedEventId, OwnedRoomId, UserId, api::Direction, push::Action};
use serde::Deserialize;
use serde_json::{Map, Value, value::RawValue};
use wade_graph::{Membership, RoomState, Slot};
use wade_poll::{Snapshot, Source, UserRoom};
use wade_rooms::{Display, LogIndex, Result, View};
use wade_store::{Store, StreamPosition, change_index::Kind};

use crate::{
    evaluation::ParsedEvent,
    notifications::{EarlierPreferences, MAX_PER_ROOM, Recipient},
};

pub(super) struct Push {
    pub room_id: OwnedRoomId,
    pub event_id: OwnedEventId,
    actions: Vec<Action>,
    /// All but the content, which may be far larger as a tree than it is in `event`.
    details: Map<String, Value>,
    event: Box<RawValue>,
    /// Some user could read it only later, so each gap notice that covers it finds it again.
    pub was_withheld: bool,
}

impl Push {
    /// What a gateway gets unless the pusher asked for `event_id_only`.
    pub(super) fn details(&self) -> Map<String, Value> {
        #[derive(Deserialize)]
        struct Event {
            content: Value,
        }
        let (mut details, event) = (self.details.clone(), serde_json::from_str(self.event.get()));
        details.extend(event.map(|Event { content }| ("content".to_owned(), content)));
        details
    }

    pub(super) fn tweaks(&self) -> Map<String, Value> {
        let tweak = |action: &Action| {
            let action = serde_json::to_value(action).ok()?;
            let value = action.get("value").cloned().unwrap_or(true.into());
            Some((action["set_tweak"].as_str()?.to_owned(), value))
        };
        self.actions.iter().filter_map(tweak).collect()
    }

    /// Only the phone can tell whether an encrypted event is urgent, so it is woken for each.
    pub(super) fn is_urgent(&self) -> bool {
        self.actions.iter().any(|action| action.is_highlight() || action.sound().is_some())
            || self.details.get("type").is_some_and(|name| name == "m.room.encrypted")
    }
}

/// What has happened for one user between two positions.
pub(super) struct Pending {
    /// Each room's are in order.
    pub pushes: Vec<Push>,
    /// The rooms with a notification that is unread, or an invite.
    pub unread_rooms: BTreeSet<OwnedRoomId>,
    /// Whether the user has changed their push rules, or whom they ignore.
    pub has_new_preferences: bool,
}

impl Pending {
    /// `unread_rooms` are those at `since`, if they are known. This blocks.
    pub(super) fn find(
        store: &Store,
        recipient: &mut Recipient,
        user: &UserId,
        snapshot: &Snapshot,
        since: StreamPosition,
        unread_rooms: Option<BTreeSet<OwnedRoomId>>,
    ) -> Result<Self> {
        let Snapshot { rooms, changed, now, .. } = snapshot;
        let has_events = changed.rooms.iter().filter(|(_, kinds)| kinds.has(Kind::Events));
        let mut ids = BTreeSet::from_iter(has_events.map(|(id, _)| id));
        // What was muted when it came is not pushed, however late the pusher comes to it.
        let earlier = match changed.user.has(Kind::AccountData) {
            true => recipient.earlier_preferences(store, since)?,
            false => Vec::new(),
        };
        let has_new_preferences = !earlier.is_empty();
        match &unread_rooms {
            Some(unread) if !has_new_preferences && !changed.user.has(Kind::Memberships) => {
                ids.extend(unread.iter().filter(|_| !changed.user.is_empty()));
            }
            _ => ids.extend(rooms.by_id.keys()),
        }

        let mut pending = Self {
            pushes: Vec::new(),
            unread_rooms: unread_rooms.clone().unwrap_or_default(),
            has_new_preferences,
        };
        pending.unread_rooms.retain(|id| rooms.by_id.contains_key(id));
        for room in ids.into_iter().filter_map(|id| rooms.by_id.get(id)) {
            let id = &room.record.room_id;
            let is_unread = match (room.record.membership, &room.source) {
                (Membership::Join, Source::Graph(room)) => pending.add_events(
                    recipient,
                    &earlier,
                    user,
                    &room.view(),
                    since,
                    now.position,
                )?,
                (Membership::Invite, _) if !room.is_excess_invite => {
                    pending.add_invite(recipient, &earlier, user, room, since)?
                }
                _ => false,
            };
            match is_unread {
                true => pending.unread_rooms.insert(id.clone()),
                false => pending.unread_rooms.remove(id),
            };
        }
        Ok(pending)
    }

    /// Returns whether anything in the room is unread.
    fn add_events(
        &mut self,
        recipient: &mut Recipient,
        earlier: &[EarlierPreferences],
        user: &UserId,
        view: &View,
        since: StreamPosition,
        now: StreamPosition,
    ) -> Result<bool> {
        let (since, now) = (view.position_for(user, since)?, view.position_for(user, now)?);
        let Some(mark) = view.mark(now)? else { return Ok(false) };
        let at_since = view.mark(since)?;
        let start = at_since.map(|mark| mark.log_end).unwrap_or_default();
        let is_corrected = at_since.is_some_and(|it| it.withdrawals != mark.withdrawals);
        let reinstated = if is_corrected { view.reinstated(since, now)? } else { Vec::new() };
        // A gap notice covers the messages that had their rows before the user could read them.
        let noticed = if is_corrected { view.noticed_from(since)? } else { None };
        let first = reinstated.first().into_iter().chain(&noticed).fold(start, |a, &b| a.min(b));
        let row_at = |at| view.mark(at).map(|mark| mark.map(|it| it.log_end).unwrap_or_default());
        let with_rows = earlier.iter().map(|it| {
            Ok((row_at(it.during.start.max(since))?..row_at(it.during.end.min(now))?, it))
        });
        let earlier = with_rows.collect::<Result<Vec<_>>>()?;
        let entry_in =
            |row: LogIndex| view.log(row..row.next(), Direction::Forward, Display::Late, 1);
        let is_news = |row| match row >= start || reinstated.contains(&row) {
            true => Ok(true),
            false => {
                entry_in(row)?.first().map_or(Ok(false), |it| view.was_withheld(it.event.index))
            }
        };
        let mut due = recipient.unread(view, first, mark, MAX_PER_ROOM, &earlier, is_news)?;
        if let Some(at_since) = at_since {
            let mut older = recipient.unread_by_size(view, at_since, mark, MAX_PER_ROOM)?;
            older.retain(|old| due.iter().all(|it| it.log_index != old.log_index));
            due.splice(..0, older);
        }
        for notification in due {
            for entry in entry_in(notification.log_index)? {
                let was_withheld = view.was_withheld(entry.event.index)?;
                let event = view.shown(entry.event)?.event;
                let state = naming_state(view, mark.state, event.sender())?;
                self.pushes.push(Push {
                    room_id: view.id().to_owned(),
                    event_id: event.id().to_owned(),
                    actions: notification.actions.to_vec(),
                    details: details(user, event.json(), state),
                    event: event.json().to_owned(),
                    was_withheld,
                });
            }
        }
        Ok(recipient.counts(view, mark)?.total().notification_count > 0)
    }

    /// Returns whether the invite notifies.
    fn add_invite(
        &mut self,
        recipient: &Recipient,
        earlier: &[EarlierPreferences],
        user: &UserId,
        UserRoom { record, source, .. }: &UserRoom,
        since: StreamPosition,
    ) -> Result<bool> {
        let Some(event_id) = &record.event_id else { return Ok(false) };
        let (invite, state) = match source {
            Source::Outside(outside) => {
                let state = outside
                    .stripped_state
                    .iter()
                    .filter_map(|event| ParsedEvent::new(event.json()));
                (outside.pdu.clone(), state.collect())
            }
            Source::Graph(room) => {
                let view = room.view();
                let Some(invite) = view.find(event_id)? else { return Ok(false) };
                (
                    invite.json().to_owned(),
                    naming_state(&view, view.status().state, invite.sender())?,
                )
            }
        };
        let Some(actions) = recipient.invite(&record.room_id, &invite)? else { return Ok(false) };
        let then = earlier.iter().find(|it| it.during.contains(&record.position));
        if record.position > since
            && then.map_or(Ok(true), |it| it.wanted_invite(&record.room_id, &invite))?
        {
            let (room_id, event_id) = (record.room_id.clone(), event_id.clone());
            self.pushes.push(Push {
                room_id,
                event_id,
                actions,
                details: details(user, &invite, state),
                event: invite,
                was_withheld: false,
            });
        }
        Ok(true)
    }
}

/// The state events that name the room and the sender.
fn naming_state(view: &View, state: RoomState, sender: &UserId) -> Result<Vec<ParsedEvent>> {
    let slots = ["m.room.name", "m.room.canonical_alias"].map(|name| Slot::new(name, ""));
    let mut events = Vec::new();
    for slot in slots.into_iter().chain([Slot::member(sender)]) {
        let event = state.known().event(view, slot)?.map(|event| view.shown(event)).transpose()?;
        events.extend(event.and_then(|shown| ParsedEvent::new(shown.event.json())));
    }
    Ok(events)
}

fn details(user: &UserId, event: &RawValue, state: Vec<ParsedEvent>) -> Map<String, Value> {
    let Some(event) = ParsedEvent::new(event) else { return Map::new() };
    let from_state = |event_type: &str, state_key: &str, field: &str| {
        let is_it = |it: &&ParsedEvent| {
            it.event_type == event_type && it.state_key.as_deref() == Some(state_key)
        };
        state.iter().find(is_it).and_then(|it| it.content[field].as_str()).into()
    };
    let is_target = (event.event_type == "m.room.member")
        .then(|| event.state_key.as_deref() == Some(user.as_str()));
    let fields: [(_, Value); _] = [
        ("sender_display_name", from_state("m.room.member", event.sender.as_str(), "displayname")),
        ("room_name", from_state("m.room.name", "", "name")),
        ("room_alias", from_state("m.room.canonical_alias", "", "alias")),
        ("user_is_target", is_target.into()),
        // The specification lacks it, but Sygnal needs it to word an invite.
        ("membership", is_target.and(event.content["membership"].as_str()).into()),
        ("type", event.event_type.into()),
        ("sender", event.sender.as_str().into()),
    ];
    let present = fields.into_iter().filter(|(_, value)| !value.is_null());
    present.map(|(name, value)| (name.to_owned(), value)).collect()
}
