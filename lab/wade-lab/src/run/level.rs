//! Whether the founders keep up with the load, so that it can go on until they do.

use std::{collections::VecDeque, time::Duration};

use wade_lab_check::history::Time;

use super::Lab;
use crate::plan::Role;

/// An event is on time if a sync shows it within this.
const ON_TIME: Duration = Duration::from_secs(3);
/// Long enough for the checker to see that no message is late any more.
const STEADY_FOR: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(super) struct Level {
    /// How many events had been made at each look of the last [`ON_TIME`].
    looks: VecDeque<(Time, usize)>,
    /// So many of the events have had their time.
    judged: usize,
    last_behind: Time,
}

impl Level {
    /// Whether every founder here has been on time for a while. Call it several times a second.
    pub(super) fn is_steady(&mut self, lab: &Lab) -> bool {
        let now = lab.recorder.now();
        self.looks.push_back((now, lab.ledger.made_count()));
        while let Some((_, count)) = self.looks.pop_front_if(|(at, _)| *at + ON_TIME <= now) {
            let mut due = lab.ledger.made_after(self.judged);
            due.truncate(count.saturating_sub(self.judged));
            self.judged = count;
            let due = lab.ledger.set(&due);
            let mut founders = lab.survivors().filter(|node| node.part.role != Role::Joiner);
            // A timeline may leave out a few, such as those that soft-fail.
            if founders.any(|node| lab.ledger.lacks(node.part.id, &due) > due.len() / 2) {
                self.last_behind = now;
            }
        }
        now >= self.last_behind + STEADY_FOR
    }
}
