//! Whether the real servers keep up with the load, so that it can go on until they do.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use wade_lab_check::history::Time;
use wade_lab_faults::HostId;

use super::{Lab, audit};
use crate::plan::Role;

/// An event is on time if a sync shows it within this.
const ON_TIME: Duration = Duration::from_secs(3);
/// Long enough for the checker to see that no message is late any more.
const STEADY_FOR: Duration = Duration::from_secs(8);
/// How many of the last events that a server was late with show whether it has filled its gap.
const PROBED: usize = 4;

#[derive(Default)]
pub(super) struct Level {
    /// How many events had been made at each look of the last [`ON_TIME`], and who was in the room then.
    looks: VecDeque<(Time, usize, Vec<HostId>)>,
    /// So many of the events have had their time.
    judged: usize,
    last_behind: Time,
    /// The last events that each server was late with, until it serves one of them.
    gaps: BTreeMap<HostId, Vec<String>>,
}

impl Level {
    /// Whether every server here has been on time for a while, and holds what it has passed over. Call it
    /// several times a second.
    pub(super) async fn is_steady(&mut self, lab: &Lab) -> bool {
        let now = lab.recorder.now();
        let parts = lab.survivors().map(|node| &node.part);
        let members = parts.filter(|it| it.role != Role::Joiner || lab.arrivals.has_spoken(it.id));
        self.looks.push_back((now, lab.ledger.made_count(), members.map(|it| it.id).collect()));
        while let Some((_, count, members)) =
            self.looks.pop_front_if(|(at, ..)| *at + ON_TIME <= now)
        {
            let mut due = lab.ledger.made_after(self.judged);
            due.truncate(count.saturating_sub(self.judged));
            self.judged = count;
            let due = lab.ledger.set(&due);
            let members = lab.survivors().filter(|node| members.contains(&node.part.id));
            // A timeline may leave out a few, such as those that soft-fail.
            for node in members.filter(|it| lab.ledger.lacks(it.part.id, &due) > due.len() / 2) {
                let mut unseen = lab.ledger.unseen_ids(node.part.id, &due);
                unseen.truncate(PROBED);
                self.gaps.insert(node.part.id, unseen);
                self.last_behind = now;
            }
        }
        if self.last_behind < now {
            let mut gaps = std::mem::take(&mut self.gaps);
            for node in lab.survivors() {
                let Some(gap) = gaps.remove(&node.part.id).filter(|it| !it.is_empty()) else {
                    continue;
                };
                if audit::served(lab, node, gap.iter()).await.is_empty() {
                    self.gaps.insert(node.part.id, gap);
                }
                self.last_behind = now;
            }
        }
        now >= self.last_behind + STEADY_FOR
    }
}
