//! Power levels that have been redacted.
//!
//! That strips `notifications`, and before room version 11 `invite`. A server that joins later is given
//! only what is left, and so accepts events that the levels forbade as they were sent. So do we, for
//! as long as the redaction is in force, and whether such an event came before it or after.

use std::collections::BTreeSet;

use wade_graph::{Event, EventIndex, Graph};

use crate::{Result, engine::Engine};

/// What the redacted form allows can void the redaction, which would go round for ever. So in the end
/// the levels stay redacted.
const MAX_CHANGES: u8 = 5;

/// Those whose redaction may have come into force, or ceased to be.
pub(crate) type LevelsToReview = BTreeSet<EventIndex>;

impl Engine {
    /// For any event whose standing may have changed.
    pub(crate) fn review_if_levels_are_redacted_by(&mut self, event: &Event) -> Result<()> {
        if let Some(target) = event.redacts(self.version)
            && let Some(target) = self.buffer.find(&target)?
        {
            self.review_if_levels(&*self.buffer.event(target)?);
        }
        Ok(())
    }

    /// For an event that some redaction may name.
    pub(crate) fn review_if_levels(&mut self, event: &Event) {
        if event.allows_more_when_redacted(self.version) {
            self.redacted_levels.insert(event.index);
        }
    }

    /// Call it first in a turn: which redactions are in force is read from disk.
    pub(crate) fn review_redacted_levels(&mut self) -> Result<()> {
        while !self.redacted_levels.is_empty()
            && let Some(index) = self.redacted_levels.pop_first()
        {
            let levels = self.buffer.event(index)?;
            let is_stripped = self.cache().redaction_of(&levels)?.is_some()
                || self.cache().were_stripped_in_absence(index)?;
            let changes = self.cache().times_stripped_or_restored(index)?;
            if is_stripped != levels.is_stripped && changes < MAX_CHANGES {
                self.buffer.toggle_stripped(&levels, changes)?;
                self.reconsider_restored(index)?;
            }
        }
        Ok(())
    }
}
