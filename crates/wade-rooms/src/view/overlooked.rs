//! Branches that we leave out because they might be ancestors of our join, and that prove not to be.
//!
//! A server that joined earlier counts such a branch and merges it. But all of those may be gone.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc};

use wade_graph::{Event, EventIndex, Graph};

use crate::{HeadStatus, Result, View};

/// How many tips are looked into, and how many events are read for each.
const MOST_TIPS: usize = 32;
const MOST_TRACED: usize = 2000;

/// Whether an event is known to be an ancestor of a head that we count.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Counted {
    No,
    Yes,
}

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
            if self.is_a_branch_beside(&heads, tip.clone())? {
                heads.push(tip.index);
            }
        }
        Ok(heads.split_off(self.status.heads.len()))
    }

    /// Goes back from `tip` and from `heads` together, deepest first, until the two have met. A
    /// missing event on the way leaves the question open.
    ///
    /// A lie about a depth can make an ancestor pass. Its liar could as well cite that itself.
    fn is_a_branch_beside(&self, heads: &[EventIndex], tip: Arc<Event>) -> Result<bool> {
        let mut frontier = BTreeMap::from([((tip.depth(), tip.index), Counted::No)]);
        for &head in heads {
            frontier.insert((self.event(head)?.depth(), head), Counted::Yes);
        }
        for _ in 0..MOST_TRACED {
            let Some(((_, index), counted)) = frontier.pop_last() else { break };
            if index == tip.index && counted == Counted::Yes {
                break;
            }
            for parent in self.event(index)?.prev_events() {
                let Some(parent) = self.find(parent)? else { return Ok(false) };
                let known = frontier.entry((parent.depth(), parent.index)).or_insert(counted);
                *known = counted.max(*known);
            }
            if frontier.values().all(|&counted| counted == Counted::Yes) {
                return Ok(!frontier.contains_key(&(tip.depth(), tip.index)));
            }
        }
        Ok(false)
    }
}
