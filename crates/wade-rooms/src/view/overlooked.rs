//! Branches that we leave out because they might be ancestors of our join, and that are to be merged.
//!
//! A server that joined earlier counts such a branch and merges it. But all of those may be gone.

use std::cmp::Reverse;

use wade_graph::{Change, Event, EventIndex, Prefix, resolve};

use crate::{
    HeadStatus, Result, View,
    ancestry::{Descent, any_descends},
    scratch::Scratch,
};

/// How many tips are looked into.
const MOST_TIPS: usize = 32;

impl View {
    /// The tips that we do not count, though the history held here shows them to be heads. Where it
    /// cannot tell, those that bring a change which our state has not had.
    pub fn overlooked_heads(&self) -> Result<Vec<EventIndex>> {
        let mut tips = Vec::new();
        for tip in self.status.tips.lasting.iter() {
            if let HeadStatus::BelowJoin(event) = self.head_status(&tip.event_id())?
                && !self.meta(event.index)?.is_rejected()
            {
                tips.push(event);
            }
        }
        tips.sort_by_key(|tip| Reverse((tip.state_key().is_some(), tip.depth())));
        let (mut heads, join) = (self.status.heads.clone(), self.latest_join()?);
        for tip in tips.into_iter().take(MOST_TIPS) {
            let is_overlooked = match any_descends(self, heads.iter().copied(), &tip)? {
                Descent::Yes => false,
                Descent::No => true,
                // In a busy room the heads are soon too far from our join for one walk.
                Descent::Unknown => {
                    any_descends(self, join, &tip)? != Descent::Yes && self.brings_a_change(&tip)?
                }
            };
            heads.extend(is_overlooked.then_some(tip.index));
        }
        Ok(heads.split_off(self.status.heads.len()))
    }

    /// Whether merging `tip` would give us an entry that our own has not replaced. All that an ancestor
    /// of our join can do is to bring the past back.
    fn brings_a_change(&self, tip: &Event) -> Result<bool> {
        let ours = self.status.state.known();
        let Some(result) = self.meta(tip.index)?.under_full_state else {
            // It is worth a request for the state there, and is then looked into again.
            let Some(entry) = tip.entry() else { return Ok(false) };
            let (slot, old) = (entry.slot, ours.get(self, entry.slot)?);
            return self.is_any_new(&[Change { slot, old, new: Some(entry) }]);
        };
        // This spares most resolutions.
        if !self.is_any_new(&ours.diff(self, result.after, Prefix::ALL)?)? {
            return Ok(false);
        }
        let scratch = &mut Scratch::over(&self.cache);
        let merged = resolve(scratch, self.version(), &[ours, result.after])?.write(scratch)?;
        self.is_any_new(&ours.diff(scratch, merged, Prefix::ALL)?)
    }

    fn is_any_new(&self, changes: &[Change]) -> Result<bool> {
        for change in changes {
            if let Some(new) = change.new
                && !self.is_later(change.old, new)?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
