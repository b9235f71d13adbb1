//! Listing the events that relate to one event.

use ruma::api::Direction;
use wade_graph::{EventHash, Pdu};
use wade_limits::reading::UNFIT_EVENTS;
use wade_rooms::{LogEntry, Result, View};
use wade_store::log_index::{Generations, Span};

use super::{Page, REPLACE, Relation};
use crate::{Reader, reader::is_redacted};

/// The generations that a recursive listing covers, which is what the specification asks for.
pub const RECURSION_DEPTH: u32 = 3;

/// Which of an event's children are wanted.
#[derive(Clone, Debug)]
pub struct Children {
    pub parent: EventHash,
    pub rel_type: Option<String>,
    pub event_type: Option<String>,
    /// Whether the children's own children are wanted too.
    pub recurse: bool,
}

impl Children {
    /// Up to `limit` of them, from one end of `span`.
    pub fn page(
        &self,
        reader: &impl Reader,
        span: &Span,
        direction: Direction,
        limit: usize,
    ) -> Result<Page<LogEntry>> {
        let (mut items, most_read) = (Vec::new(), limit + UNFIT_EVENTS);
        let (store, room) = (reader.view().store(), reader.view().number());
        let below = (self.parent, if self.recurse { Generations::Three } else { Generations::One });
        let rel_type = self.rel_type.as_deref();
        let places = store.children(room, below, rel_type, span, direction, most_read + 1)?;
        for (read, place) in places.into_iter().enumerate() {
            let mut entry =
                reader.intact_at(place.row)?.filter(|entry| self.includes(&entry.event));
            if let Some(child) = &entry
                && edits_a_redacted_event(reader.view(), &child.event)?
            {
                entry = None;
            }
            if read == most_read || entry.is_some() && items.len() == limit {
                let next = if direction == Direction::Forward { place } else { place.next() };
                return Ok(Page { items, next: Some(next) });
            }
            items.extend(entry);
        }
        Ok(Page { items, next: None })
    }

    fn includes(&self, event: &Pdu) -> bool {
        let has_rel_type = |wanted| Relation::of(event).is_some_and(|it| it.rel_type == wanted);
        self.event_type.as_deref().is_none_or(|wanted| event.type_name() == wanted)
            && self.rel_type.as_deref().is_none_or(has_rel_type)
    }
}

/// Such an edit has the text that the redaction was to take away.
fn edits_a_redacted_event(view: &View, event: &Pdu) -> Result<bool> {
    let Some(edit) = Relation::of(event).filter(|it| it.rel_type == REPLACE) else {
        return Ok(false);
    };
    view.find(&edit.parent.event_id())?.map_or(Ok(false), |original| is_redacted(view, &original))
}
