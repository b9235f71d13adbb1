//! Power levels that have been redacted.
//!
//! That strips `notifications`, and before room version 11 `invite`. A server that joins later is given
//! only what is left, and so accepts events that the levels forbade as they were sent. So do we, for
//! as long as the redaction is in force, and whether such an event came before it or after.

use std::collections::BTreeSet;

use wade_graph::{Event, EventIndex, Graph};

use crate::{Result, engine::base::Base};

/// Those whose redaction may have come into force, or ceased to be.
pub(crate) type LevelsToReview = BTreeSet<EventIndex>;

impl Base {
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
            self.agenda.redacted_levels.insert(event.index);
        }
    }
}
