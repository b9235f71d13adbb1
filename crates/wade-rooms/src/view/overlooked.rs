//! Branches that we leave out because they might be ancestors of our join, and that prove not to be.
//!
//! A server that joined earlier counts such a branch and merges it. But all of those may be gone.

use std::cmp::Reverse;

use wade_graph::EventIndex;

use crate::{
    HeadStatus, Result, View,
    ancestry::{Descent, any_descends},
};

/// How many tips are looked into.
const MOST_TIPS: usize = 32;

impl View {
    /// The tips that the history held here shows to be heads, though we do not count them.
    pub fn overlooked_heads(&self) -> Result<Vec<EventIndex>> {
        let mut tips = Vec::new();
        for tip in self.status.tips.lasting.iter() {
            if let HeadStatus::BelowJoin(event) = self.head_status(&tip.event_id())?
                && !self.meta(event.index)?.is_rejected()
            {
                tips.push(event);
            }
        }
        tips.sort_by_key(|tip| Reverse(tip.depth()));
        let mut heads = self.status.heads.clone();
        for tip in tips.into_iter().take(MOST_TIPS) {
            if any_descends(self, heads.iter().copied(), &tip)? == Descent::No {
                heads.push(tip.index);
            }
        }
        Ok(heads.split_off(self.status.heads.len()))
    }
}
