//! What is said of an event's children along with the event ("Aggregations of child events").

use std::{collections::HashMap, sync::Arc};

use ruma::{OwnedEventId, api::Direction, events::TimelineEventType};
use wade_graph::{Event, EventHash, Pdu};
use wade_limits::reading::{BUNDLED_REFERENCES, UNFIT_EVENTS};
use wade_rooms::{LogIndex, Result};
use wade_store::log_index::Span;

use super::{Children, REFERENCE, REPLACE, Relation, Thread};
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
    pub fn of_each(
        reader: &impl Reader,
        events: &[Arc<Event>],
    ) -> Result<HashMap<EventHash, Self>> {
        let view = reader.view();
        let messages = || events.iter().filter(|event| event.state_key().is_none());
        let parents =
            view.store().with_bundled_relations(view.number(), messages().map(|it| it.hash()))?;
        let parents = messages().filter(|event| parents.contains(&event.hash()));
        parents.map(|event| Ok((event.hash(), Self::of(reader, event)?))).collect()
    }

    fn of(reader: &impl Reader, event: &Arc<Event>) -> Result<Self> {
        let rel_type = Some(REFERENCE.to_owned());
        let references =
            Children { parent: event.hash(), rel_type, event_type: None, recurse: false };
        let whole_log = &Span::until(LogIndex::MAX);
        let references =
            references.page(reader, whole_log, Direction::Forward, BUNDLED_REFERENCES)?;
        Ok(Self {
            edit: latest_edit(reader, event)?,
            thread: Thread::of(reader, event)?,
            references: references.items.iter().map(|entry| entry.event.id().to_owned()).collect(),
        })
    }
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
