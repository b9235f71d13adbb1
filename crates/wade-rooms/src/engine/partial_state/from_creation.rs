//! Replacing peers' word for the states at our join by what follows from the room's whole history.
//!
//! A witness can only add to a supplied state, so some differences between two servers cannot be
//! settled by comparing them (journal/cross-checking-state.md). The history settles them all, and
//! is used if it is short enough to fetch.

use std::sync::Arc;

use ruma::OwnedEventId;
use wade_graph::{Event, Graph};

use crate::{
    Result,
    engine::{Engine, backfill::states::MOST_DERIVED},
};

impl Engine {
    /// See [`crate::Room::history_to_fetch`].
    pub(crate) fn history_to_fetch(&mut self) -> Result<Option<Vec<OwnedEventId>>> {
        let Some(past) = self.past_of_supplied_states()? else { return Ok(None) };
        let mut lacking = Vec::new();
        for event in past {
            for parent in event.prev_events() {
                if self.buffer.find(parent)?.is_none() && !lacking.contains(parent) {
                    lacking.push(parent.clone());
                }
            }
        }
        Ok(Some(lacking))
    }

    /// See [`crate::Room::derive_supplied_states`].
    pub(crate) fn derive_supplied_states(&mut self) -> Result<usize> {
        let mut past = self.past_of_supplied_states()?.unwrap_or_default();
        // Other servers may or may not count these, so nothing is known of what follows them.
        past.retain(|event| {
            !self.forgeries.contains(&event.index) && !self.unproven.unlisted.contains(&event.index)
        });
        let mut auth = self.backfill_auth(self.log.participation(), &[])?;
        self.derive_states(&mut auth, &past, |_, _| None)?;
        let mut corrected = 0;
        for event in self.supplied.at().clone() {
            let supplied = self.buffer.meta(event)?.supplied_state;
            let Some((supplied, derived)) = supplied.zip(auth.state_before(event)) else {
                continue;
            };
            if supplied.digest(&self.buffer)? != derived.digest(&self.buffer)? {
                self.replace_supplied_state(event, supplied, derived)?;
                corrected += 1;
            }
            self.supplied.remove(event);
        }
        Ok(corrected)
    }

    /// The events with supplied states and their stored ancestors, unless those are too many.
    fn past_of_supplied_states(&mut self) -> Result<Option<Vec<Arc<Event>>>> {
        if self.log.join_boundary().depth > MOST_DERIVED as u64 {
            return Ok(None);
        }
        let events = self.supplied.at().iter().take(MOST_DERIVED).map(|&it| self.buffer.event(it));
        let past = self.with_ancestors(events.collect::<Result<_>>()?, |_| false)?;
        Ok(Some(past).filter(|past| past.len() < MOST_DERIVED))
    }
}
