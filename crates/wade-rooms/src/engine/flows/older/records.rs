//! Records that an earlier build wrote, or did not write. They are put right as the room is loaded.

use std::{collections::BTreeMap, sync::Arc};

use wade_graph::{EventHash, EventIndex, Graph};

use super::Upgrade;
use crate::{Result, ancestry::parents, engine::base::AuthMode};

/// The auth events that were rejected only because their way was long.
const DISOWNED_FIELD: &str = "disowned auth events";
/// The heads that were taken for ancestors of a bridge, by that bridge.
const OUTLIVED_FIELD: &str = "outlived heads";

impl Upgrade<'_> {
    pub(crate) fn convert_records(&mut self) -> Result<()> {
        self.list_unproven_power()?;
        self.reassess_disowned()?;
        self.keep_outlived_heads_behind()?;
        self.doubt_states_without_grounds()
    }

    fn list_unproven_power(&mut self) -> Result<()> {
        if self.0.base.evidence.unproven_power.is_none()
            && !self.0.base.evidence.unproven.all.is_empty()
        {
            *self.0.base.evidence.unproven_power = Some(Arc::default());
            for index in self.0.base.evidence.unproven.all.clone() {
                let event = self.0.base.buffer.event(index)?;
                self.0.base.note_if_it_uses_power(&event);
            }
        }
        Ok(())
    }

    /// Has the events of [`DISOWNED_FIELD`] stand on their auth events again.
    fn reassess_disowned(&mut self) -> Result<()> {
        let cache = self.0.base.cache();
        let disowned: Option<BTreeMap<EventIndex, EventIndex>> =
            cache.store.room_field(cache.number, DISOWNED_FIELD)?;
        for index in disowned.into_iter().flat_map(BTreeMap::into_keys) {
            let event = self.0.base.buffer.event(index)?;
            self.0.judge().reassess(&event)?;
            self.0.judge().cascade(index)?;
            self.0
                .base
                .buffer
                .batch
                .remove_room_field(self.0.base.buffer.cache.number, DISOWNED_FIELD);
        }
        Ok(())
    }

    /// Keeps the heads of [`OUTLIVED_FIELD`] behind their bridges, as if they were parents of an absent parent.
    /// To resolve one with its own future could undo what has happened since.
    fn keep_outlived_heads_behind(&mut self) -> Result<()> {
        let cache = self.0.base.cache();
        let outlived: Option<BTreeMap<EventIndex, Vec<EventHash>>> =
            cache.store.room_field(cache.number, OUTLIVED_FIELD)?;
        for (bridge, heads) in outlived.into_iter().flatten() {
            for parent in parents(&*self.0.base.buffer.event(bridge)?) {
                let stored = self.0.base.buffer.find_meta_of(parent)?;
                if stored.is_none_or(|(_, meta)| meta.under_full_state.is_none()) {
                    self.0.base.buffer.passed_through.entry(parent).or_default().extend(&heads);
                }
            }
            self.0
                .base
                .buffer
                .batch
                .remove_room_field(self.0.base.buffer.cache.number, OUTLIVED_FIELD);
        }
        Ok(())
    }

    /// An older database does not say who told a state. Across a gap that is still open it may have been
    /// any member.
    fn doubt_states_without_grounds(&mut self) -> Result<()> {
        if *self.0.base.supplied.has_grounds {
            return Ok(());
        }
        for index in self.0.base.supplied.at.clone() {
            *self.0.base.supplied.has_grounds = true;
            let (event, meta) = (self.0.base.buffer.event(index)?, self.0.base.buffer.meta(index)?);
            let participation = self.0.base.log.participation();
            if meta.log_index.is_none_or(|row| row > self.0.base.log.start())
                && !self.0.base.is_boundary_event(&event)
                && !self.0.judge().leads_to_state_at_join(participation, index)?
                && self.0.judge().parents(AuthMode::Full, &event)?.is_none()
            {
                self.0.base.buffer.set_told_state(index, None)?;
                self.0.judge().reauthorize_from_supplied(index)?;
            }
        }
        Ok(())
    }
}
