//! What is said of an event's children along with the event ("Aggregations of child events").

use std::{collections::HashMap, sync::Arc};

use ruma::{OwnedEventId, api::Direction, events::TimelineEventType};
use wade_graph::{Event, EventHash, Pdu};
use wade_limits::reading::{BUNDLED_REFERENCES, UNFIT_EVENTS};
use wade_rooms::{LogIndex, Result};
use wade_store::log_index::Span;

use super::{Children, REFERENCE, REPLACE, Relation, THREAD, Thread};
use crate::{Reader, reader::is_redacted};

/// An edit's place in history need not follow its timestamp, so the last few are compared.
const EDITS_COMPARED: usize = 8;

pub struct Bundle {
    pub edit: Option<Arc<Event>>,
    pub thread: Option<Thread>,
    pub references: Vec<OwnedEventId>,
}

impl Bundle {
    /// The bundles of those of `events` that may have one. The others cost one query between them.
    /// `threads` has those of their threads that have been read already.
    pub fn of_each(
        reader: &impl Reader,
        events: &[Arc<Event>],
        mut threads: HashMap<EventHash, Thread>,
    ) -> Result<HashMap<EventHash, Self>> {
        let (store, room) = (reader.view().store(), reader.view().number());
        let messages = || events.iter().filter(|event| event.state_key().is_none());
        let (roots, others): (Vec<_>, Vec<_>) =
            messages().map(|it| it.hash()).partition(|it| threads.contains_key(it));
        let mut parents = store.with_bundled_relations(room, others.into_iter())?;
        parents.extend(roots);
        let relations = store.bundled_relations(room, parents.iter().copied())?;
        let has = |event: &Event, rel_type: &str| {
            relations.contains(&(event.hash(), rel_type.to_owned()))
        };
        let parents = || messages().filter(|event| parents.contains(&event.hash()));
        let unread = parents().filter(|it| has(it, THREAD) && !threads.contains_key(&it.hash()));
        threads.extend(Thread::of_each(reader, unread.map(|it| &**it))?);
        let mut bundles = HashMap::new();
        for event in parents() {
            let bundle = Self {
                edit: if has(event, REPLACE) { latest_edit(reader, event)? } else { None },
                thread: threads.remove(&event.hash()),
                references: if has(event, REFERENCE) {
                    references(reader, event)?
                } else {
                    Vec::new()
                },
            };
            bundles.insert(event.hash(), bundle);
        }
        Ok(bundles)
    }
}

fn references(reader: &impl Reader, event: &Event) -> Result<Vec<OwnedEventId>> {
    let rel_type = Some(REFERENCE.to_owned());
    let references = Children { parent: event.hash(), rel_type, event_type: None, recurse: false };
    let whole_log = &Span::until(LogIndex::MAX);
    let page = references.page(reader, whole_log, Direction::Forward, BUNDLED_REFERENCES)?;
    Ok(page.items.iter().map(|entry| entry.event.id().to_owned()).collect())
}

/// The valid replacement with the latest timestamp, and of those the one with the greatest ID
/// ("Server-side aggregation of `m.replace` relationships").
pub fn latest_edit(reader: &impl Reader, original: &Arc<Event>) -> Result<Option<Arc<Event>>> {
    let view = reader.view();
    let is_edit = Relation::of(original).is_some_and(|relation| relation.rel_type == REPLACE);
    if is_edit || original.state_key().is_some() || is_redacted(view, original)? {
        return Ok(None);
    }
    let (room, sender, mut edits) = (view.number(), original.sender(), Vec::new());
    let all = &Span::until(LogIndex::MAX);
    for place in
        view.store().children_by(room, original.hash(), REPLACE, sender, all, UNFIT_EVENTS)?
    {
        let edit = reader.intact_at(place.row)?.map(|entry| entry.event);
        edits.extend(edit.filter(|edit| may_replace(edit, original)));
        if edits.len() == EDITS_COMPARED {
            break;
        }
    }
    Ok(edits.into_iter().max_by_key(|edit| (edit.origin_server_ts(), edit.id().to_owned())))
}

/// "Validity of replacement events". The new content of an encrypted edit is in its ciphertext.
fn may_replace(edit: &Pdu, original: &Pdu) -> bool {
    let has_new_content =
        || edit.content_as::<serde_json::Value>().is_some_and(|it| it["m.new_content"].is_object());
    edit.type_name() == original.type_name()
        && edit.state_key().is_none()
        && (*edit.kind() == TimelineEventType::RoomEncrypted || has_new_content())
}
