//! The latest ancestor of an event whose state is known, where the event's own is not.
//!
//! If no witness can tell the state before a message, it is read by those who are joined, by the same
//! join, both at that ancestor and now (ruling 16, who reads follows from a state).

use wade_graph::{Event, EventIndex};

use crate::{
    Result,
    ancestry::{self, Next},
    engine::Engine,
};

impl Engine {
    /// It is taken from the parents, so it costs the same however far back it lies. An event descends
    /// from its auth events too, and one of those is given even if no state is known at any.
    pub(super) fn known_ancestor_of(&mut self, event: &Event) -> Result<Option<EventIndex>> {
        let mut nearest = event.auth.to_vec();
        for parent in event.prev_events() {
            nearest.extend(self.buffer.find(parent)?);
        }
        let mut latest = None;
        for index in nearest {
            let meta = self.buffer.meta(index)?;
            let behind =
                meta.grounds.known_ancestor.filter(|_| meta.state_after_for_reading().is_none());
            let index = behind.unwrap_or(index);
            let meta = self.buffer.meta(index)?;
            latest =
                latest.max(Some((meta.state_after_for_reading().is_some(), meta.log_index, index)));
        }
        Ok(latest.map(|(.., index)| index))
    }

    /// Nobody can tell the state before the pending `event`, nor therefore before its pending ancestors.
    pub(crate) fn go_by_known_ancestors(&mut self, event: &Event) -> Result<()> {
        let (mut untold, pending) = (Vec::new(), &self.pending);
        ancestry::walk(&mut self.buffer, [event.hash()], |_, event, meta| {
            if pending.get(event.id()).is_none() || meta.grounds.known_ancestor.is_some() {
                return Ok(Next::NoFurther);
            }
            untold.push(event.clone());
            Ok(Next::Parents)
        })?;
        // With false depths an event gets an older ancestor than it might, and so fewer readers.
        untold.sort_by_key(|event| event.depth());
        for event in untold {
            let ancestor = self.known_ancestor_of(&event)?;
            self.buffer.amend(event.index, |meta| meta.grounds.known_ancestor = ancestor)?;
            self.show_early_if_allowed(event.id())?;
        }
        Ok(())
    }
}
