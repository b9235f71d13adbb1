//! Excerpts: old events that were fetched by their IDs, and that backfill has not reached.
//!
//! They are judged as any history is. They get no row, since nobody knows how many events lie between
//! them and the oldest row, so the outcome is a field of the room (journal/old-events-by-id.md).

use serde::{Deserialize, Serialize};
use wade_graph::{Body, Event, EventIndex, RoomState};

use super::{
    history::{Backfilled, History},
    page::Judgement,
};
use crate::{Result, engine::Engine};

/// What has been found out about an event of an excerpt. A row for the event overrules it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Excerpted {
    V1 {
        /// The one in which it was judged.
        participation: u32,
        was_partial: bool,
        /// As in a row that backfill has added.
        state: RoomState,
        is_shown: bool,
    },
}

pub(crate) fn excerpted_field(event: EventIndex) -> String {
    format!("excerpted {}", event.0)
}

impl Engine {
    /// See [`crate::Room::add_excerpt`].
    pub(crate) fn add_excerpt(&mut self, history: &History) -> Result<Backfilled> {
        let (participation, was_partial) = (self.log.participation(), self.join.is_partial());
        let mut page = self.read_page(participation, history)?;
        let mut outcome = Backfilled { added: 0, needs_state: None };
        for event in page.events.clone() {
            if self.row_of(event.index)?.is_some() || !self.log.join_boundary().is_after(&event) {
                continue;
            }
            match self.judge(&mut page, &event)? {
                Judgement::Made { state, is_allowed } => {
                    let is_shown = is_allowed
                        && !self.is_refused_by_policy(event.id())?
                        && !self.is_unapplied_redaction(&event)?;
                    let found = Excerpted::V1 { participation, was_partial, state, is_shown };
                    let room = self.cache().number;
                    self.buffer.batch.set_room_field(room, &excerpted_field(event.index), &found);
                    outcome.added += 1;
                }
                Judgement::Needs(id, stop) => {
                    outcome.needs_state = Some((id, stop));
                    break;
                }
                Judgement::Untold => {}
            }
        }
        Ok(outcome)
    }

    /// Whether a redaction counts depends on the levels that [came after it](super::redaction), which an
    /// excerpt lacks. A client applies any that it is given, so it gets only those that the peer has applied.
    fn is_unapplied_redaction(&mut self, event: &Event) -> Result<bool> {
        let Some(target) = event.redacts(self.version) else { return Ok(false) };
        Ok(!matches!(self.buffer.find_copy(&target)?, Some((_, Body::Redacted))))
    }
}
