//! Branches that we leave out because they might be ancestors of our join, and that are to be merged.
//!
//! A server that joined earlier counts such a branch and merges it. But all of those may be gone.

use std::{cmp::Reverse, sync::Arc};

use wade_graph::{Change, Event, EventIndex, Prefix, resolve};

use crate::{
    HeadStatus, Result, View,
    ancestry::{Descent, any_descends},
    scratch::Scratch,
};

/// The tips that we do not count, and perhaps should.
pub struct Overlooked {
    /// The history held here shows them to be heads, or they bring a change which our state has not had.
    pub heads: Vec<EventIndex>,
    /// They may change our state, and look like its past. It takes a [`crate::LongWalk`] to tell.
    pub doubtful: Vec<Arc<Event>>,
}

/// What merging a tip would do to our state.
enum Effect {
    Nothing,
    /// All that an ancestor of our join can do is to bring the past back.
    MayBringBackThePast,
    /// It gives us an entry that our own has not replaced.
    BringsAChange,
}

impl View {
    pub fn overlooked_heads(&self) -> Result<Overlooked> {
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
        let mut doubtful = Vec::new();
        for tip in tips {
            match any_descends(self, heads.iter().copied(), &tip)? {
                Descent::Yes => {}
                Descent::No => heads.push(tip.index),
                // In a busy room the heads are soon too far from our join for one walk.
                _ if any_descends(self, join, &tip)? == Descent::Yes => {}
                Descent::Missing | Descent::TooLong => match self.effect_of_merging(&tip)? {
                    Effect::Nothing => {}
                    Effect::MayBringBackThePast => doubtful.push(tip),
                    Effect::BringsAChange => heads.push(tip.index),
                },
            }
        }
        Ok(Overlooked { heads: heads.split_off(self.status.heads.len()), doubtful })
    }

    fn effect_of_merging(&self, tip: &Event) -> Result<Effect> {
        let ours = self.status.state.known();
        let changes = match (self.meta(tip.index)?.under_full_state, tip.entry()) {
            (Some(result), _) => {
                let (scratch, states) = (&mut Scratch::over(&self.cache), [ours, result.after]);
                let merged = resolve(scratch, self.version(), &states)?.write(scratch)?;
                ours.diff(scratch, merged, Prefix::ALL)?
            }
            // A new entry is worth a request for the state there, and is then looked into again.
            (None, Some(entry)) => match ours.get(self, entry.slot)? {
                Some(old) if old.event == entry.event => Vec::new(),
                old => vec![Change { slot: entry.slot, old, new: Some(entry) }],
            },
            (None, None) => return Ok(Effect::MayBringBackThePast),
        };
        Ok(match self.is_any_new(&changes)? {
            true => Effect::BringsAChange,
            false if changes.is_empty() => Effect::Nothing,
            false => Effect::MayBringBackThePast,
        })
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
