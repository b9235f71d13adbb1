//! Events that we have set aside, and that other servers may count (journal/which-heads-count.md).

use std::collections::BTreeSet;

use ruma::OwnedEventId;
use wade_graph::{Event, EventIndex, Graph};

use crate::{
    Result, View,
    ancestry::{Next, parents, walk},
    room_fields::outside_field,
};

impl View {
    /// A peer's `heads`, with each that we have set aside and that goes on from a head of ours replaced
    /// by what it merges. That may be a branch from below our join, by which its sender is in.
    pub fn through_outsiders(&self, heads: Vec<OwnedEventId>) -> Result<Vec<OwnedEventId>> {
        let mut found = Vec::new();
        for id in heads {
            match self.find(&id)? {
                Some(event) if self.is_set_aside(&event)? => {
                    found.extend(self.merged_by(&event)?.unwrap_or_else(|| vec![id]));
                }
                _ => found.push(id),
            }
        }
        Ok(found)
    }

    /// The events before `outsider` and the others that were set aside with it, if one is a head.
    fn merged_by(&self, outsider: &Event) -> Result<Option<Vec<OwnedEventId>>> {
        let (mut merged, mut follows_a_head) = (Vec::new(), false);
        walk(self, parents(outsider), |_, event, _| {
            let is_head = self.status.heads.contains(&event.index);
            follows_a_head |= is_head;
            if !is_head && self.is_from_outside(event.index)? {
                return Ok(Next::Parents);
            }
            merged.push(event.id().to_owned());
            Ok(Next::NoFurther)
        })?;
        Ok(follows_a_head.then_some(merged))
    }

    /// Whether `event` is a message that is set aside, and the state before it is only a member's word. To tell that state
    /// would have the asker count an event that we do not.
    pub fn is_set_aside_on_a_guess(&self, event: EventIndex) -> Result<bool> {
        Ok(self.status.guesses.at.contains(&event)
            && self.event(event)?.state_key().is_none()
            && self.is_set_aside(&*self.event(event)?)?)
    }

    pub(super) fn is_set_aside(&self, event: &Event) -> Result<bool> {
        Ok(self.status.tips.lasting.server_of(event.hash()).is_some()
            && !self.status.heads.contains(&event.index)
            && self.is_from_outside(event.index)?)
    }

    pub(in crate::view) fn is_from_outside(&self, event: EventIndex) -> Result<bool> {
        let marked = self.store().room_field(self.number(), &outside_field(event))?;
        Ok(marked.is_some_and(|marked: BTreeSet<EventIndex>| marked.contains(&event)))
    }
}
