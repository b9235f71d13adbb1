//! Changes of the power levels whose verdict turns on what a redaction has stripped.
//!
//! Unknown is not absent (ruling 4), so a witness decides (journal/stripped-levels.md). Such a change
//! does not count until the state of a witness other than its sender's server has it or rests on it. Until
//! then the state after it is a guess, and that gets the witnesses asked.

use std::{collections::BTreeSet, sync::Arc};

use ruma::{ServerName, events::StateEventType::RoomPowerLevels};
use wade_graph::{AuthEvents, Body, Event, EventHash, EventIndex, Graph, Slot, State};

use crate::{Result, engine::Engine};

/// The list is saved whole, and only those who may change the levels can add to it.
const MAX_DOUBTFUL: usize = 256;

impl Engine {
    /// `event` has just been stored, and its auth events reject it.
    pub(super) fn list_if_doubtful(&mut self, event: &Event) -> Result<()> {
        if event.slot() != Some(Slot::of(RoomPowerLevels)) {
            return Ok(());
        }
        for cited in &event.auth {
            if self.buffer.meta(*cited)?.is_rejected() && !self.is_doubtful(*cited)? {
                return Ok(());
            }
        }
        let auth = AuthEvents::load(&self.buffer, &event.auth)?;
        if auth.check_cited(self.version, &event.vouched_for()).is_ok() {
            let all = Arc::make_mut(&mut self.supplied.doubtful_levels);
            if all.len() == MAX_DOUBTFUL {
                all.pop_first();
            }
            all.insert(event.index);
        }
        Ok(())
    }

    /// An intact copy may have cleared a listed event.
    pub(crate) fn is_doubtful(&mut self, event: EventIndex) -> Result<bool> {
        Ok(self.supplied.doubtful_levels.contains(&event)
            && self.buffer.meta(event)?.fails_auth_events)
    }

    /// See [`crate::Room::hear_on_levels`].
    pub(crate) fn hear_on_levels(
        &mut self,
        listed: &BTreeSet<EventHash>,
        witness: &ServerName,
    ) -> Result<()> {
        let mut cited = BTreeSet::new();
        for &index in Arc::clone(&self.supplied.doubtful_levels).iter().rev() {
            let levels = self.buffer.event(index)?;
            if listed.contains(&levels.hash()) || cited.contains(&index) {
                cited.extend(levels.auth.iter().copied());
                if levels.sender().server_name() != witness {
                    self.vouch_if_doubtful(&levels)?;
                }
            }
        }
        Ok(())
    }

    pub(super) fn vouch_if_doubtful(&mut self, levels: &Event) -> Result<()> {
        if !self.supplied.doubtful_levels.contains(&levels.index) {
            return Ok(());
        }
        Arc::make_mut(&mut self.supplied.doubtful_levels).remove(&levels.index);
        self.buffer.vouch_for(levels)?;
        self.reconsider_restored(levels.index)
    }

    /// Whether `states` differ in their power levels, of which we have some only as a redacted copy.
    pub(crate) fn differ_in_redacted_levels(&mut self, states: &[State]) -> Result<bool> {
        if states.iter().all(|state| *state == states[0]) {
            return Ok(false);
        }
        let mut levels = BTreeSet::new();
        for state in states {
            levels.extend(state.get(&self.buffer, Slot::of(RoomPowerLevels))?.map(|it| it.hash));
        }
        for hash in levels.iter().filter(|_| levels.len() > 1) {
            if self.buffer.find_copy(&hash.event_id())?.is_some_and(|it| it.1 == Body::Redacted) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
