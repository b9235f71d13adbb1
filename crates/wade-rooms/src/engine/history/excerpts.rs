//! Excerpts: old events that were fetched by their IDs, and that backfill has not reached.
//!
//! They are judged as any history is. They get no row, since nobody knows how many events lie between
//! them and the oldest row, so the outcome is a field of the room (journal/old-events-by-id.md).

use wade_graph::{Body, Event};

use super::{
    Backfill,
    backfill::{Backfilled, History},
    page::Judgement,
};
use crate::{
    Result,
    room_fields::{Excerpted, excerpted_field},
};

impl Backfill<'_> {
    /// See [`crate::Room::add_excerpt`].
    pub(crate) fn add_excerpt(&mut self, history: &History) -> Result<Backfilled> {
        let (participation, was_partial) =
            (self.base.log.participation(), self.base.join.is_partial());
        let mut page = self.read_page(participation, history)?;
        let mut outcome = Backfilled { added: 0, needs_state: None };
        for event in page.events.clone() {
            if self.base.row_of(event.index)?.is_some()
                || !self.base.log.join_boundary().is_after(&event)
            {
                continue;
            }
            match self.judge_in_page(&mut page, &event)? {
                Judgement::Made { state, is_allowed } => {
                    let is_shown = is_allowed
                        && !self.timeline().is_refused_by_policy(event.id())?
                        && !self.is_unapplied_redaction(&event)?;
                    let found = Excerpted::V1 { participation, was_partial, state, is_shown };
                    let room = self.base.cache().number;
                    self.base.buffer.batch.set_room_field(
                        room,
                        &excerpted_field(event.index),
                        &found,
                    );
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

    /// Whether a redaction counts depends on the levels that [came after it](crate::engine::timeline::redaction), which an
    /// excerpt lacks. A client applies any that it is given, so it gets only those that the peer has applied.
    fn is_unapplied_redaction(&mut self, event: &Event) -> Result<bool> {
        let Some(target) = event.redacts(self.base.version) else { return Ok(false) };
        Ok(!matches!(self.base.buffer.find_copy(&target)?, Some((_, Body::Redacted))))
    }
}
