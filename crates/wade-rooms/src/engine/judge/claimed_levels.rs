//! Power levels that one witness's state shows to have been redacted while we were out of the room.
//!
//! They count as redacted only while their own server says so too, or failing that every witness that answers
//! (journal/stripped-levels.md).

use std::sync::Arc;

use ruma::ServerName;
use wade_graph::{Event, EventIndex, Graph};

use super::Judge;
use crate::{Claim, HeardOnLevels, Result};

impl Judge<'_> {
    /// The state of `witness` needs `levels` to be redacted. Without a witness it is our own join that needs it,
    /// which cannot wait.
    pub(super) fn claim_redaction(
        &mut self,
        levels: &Event,
        witness: Option<&ServerName>,
    ) -> Result<()> {
        if witness == Some(levels.sender().server_name()) {
            return self.decide_on_levels(levels.index, true, HeardOnLevels::OwnServer);
        } else if witness.is_none() {
            self.count_as_redacted(levels, true)?;
        }
        if !self.own.claimed_levels.contains_key(&levels.index) {
            let claim = Claim { by: witness.map(ToOwned::to_owned), is_weighed: false };
            Arc::make_mut(&mut self.own.claimed_levels).insert(levels.index, claim);
        }
        Ok(())
    }

    /// See [`crate::Room::decide_on_levels`].
    pub(crate) fn decide_on_levels(
        &mut self,
        levels: EventIndex,
        are_redacted: bool,
        heard: HeardOnLevels,
    ) -> Result<()> {
        let claims = Arc::make_mut(&mut self.own.claimed_levels);
        match heard {
            HeardOnLevels::OwnServer => drop(claims.remove(&levels)),
            HeardOnLevels::Witnesses => match claims.get_mut(&levels) {
                Some(claim) => claim.is_weighed = true,
                // Their own server has spoken meanwhile.
                None => return Ok(()),
            },
        }
        self.count_as_redacted(&*self.base.buffer.event(levels)?, are_redacted)
    }

    fn count_as_redacted(&mut self, levels: &Event, are_redacted: bool) -> Result<()> {
        self.base.buffer.note_stripped_in_absence(levels, are_redacted)?;
        if self.base.buffer.event(levels.index)?.is_stripped == levels.is_stripped {
            return Ok(());
        }
        // The states that were told meanwhile lack what we rejected.
        for event in self.base.supplied.at().clone().into_iter().filter(|_| are_redacted) {
            if !self.base.supplied.unchecked().contains_key(&event) {
                self.base.supplied.check(event, &self.base.identity.server_name);
            }
        }
        self.reconsider_restored(levels.index)
    }
}
