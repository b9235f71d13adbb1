//! Which of the costly state resolutions runs next, and who pays for it.
//!
//! One small event can cost a resolution of the whole state: it need only cite a very old parent.
//! So the time that each resolution takes is charged to whoever caused it, and a payer that is in
//! debt waits. Messages do not wait with it: see [`crate::engine::timeline::early_messages`].

use std::{
    collections::{BTreeMap, VecDeque},
    time::{Duration, Instant},
};

use ruma::{OwnedEventId, OwnedServerName};
use tokio::sync::oneshot;

use super::merges::Merge;

/// A payer that keeps asking gets a quarter of a core.
const DEBT_PER_SECOND: u32 = 4;
/// Only an attack makes a crowd of heads, and it takes hundreds of events to merge them away. The
/// heads are not resolved again after each of those.
const DEBT_PER_SECOND_IN_A_CROWD: u32 = 30;
/// How far a server may run into debt before it waits. Merging an honest fork never takes so long.
const SERVERS_CREDIT: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Payer {
    /// A re-authorization has an end, and so is never made to wait.
    Reauthorization,
    /// The resolution of the heads into the current state.
    Heads,
    /// The server whose event cites the parents that are to be resolved.
    Server(OwnedServerName),
}

impl Payer {
    fn credit(&self) -> Duration {
        if self.is_a_server() { SERVERS_CREDIT } else { Duration::ZERO }
    }

    fn is_a_server(&self) -> bool {
        matches!(self, Self::Server(_))
    }
}

/// Who waits for a merge to be resolved.
pub(crate) enum Waiter {
    Pending(OwnedEventId),
    Caller(oneshot::Sender<()>),
}

/// Two resolutions may run at once: one of the room's own, and one for all the servers together.
/// So however many names an attacker has, the current state is kept up to date.
#[derive(Default)]
pub(crate) struct MergeQueue {
    /// Every merge that is queued or running.
    awaited: BTreeMap<Merge, Vec<Waiter>>,
    queued: BTreeMap<Payer, VecDeque<Merge>>,
    running: Vec<(Payer, Merge)>,
    /// When each payer's debt will have been paid off.
    debts: BTreeMap<Payer, Instant>,
}

impl MergeQueue {
    /// A merge that two payers need is queued for both, so that neither waits out the other's debt.
    pub(crate) fn push(&mut self, payer: Payer, merge: Merge, waiter: Option<Waiter>) {
        let queue = self.queued.entry(payer).or_default();
        if !queue.contains(&merge) {
            queue.push_back(merge.clone());
        }
        self.awaited.entry(merge).or_default().extend(waiter);
    }

    pub(crate) fn contains(&self, merge: &Merge) -> bool {
        self.awaited.contains_key(merge)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.awaited.is_empty()
    }

    /// Whether `payer` has nothing queued and no debt, as of the last call of [`Self::start`].
    pub(crate) fn is_idle(&self, payer: &Payer) -> bool {
        !self.queued.contains_key(payer) && !self.debts.contains_key(payer)
    }

    /// The next merge that may start, if any. The payer with the least debt goes first.
    pub(crate) fn start(&mut self, now: Instant) -> Option<Merge> {
        self.debts.retain(|_, paid_off| *paid_off > now);
        self.queued.retain(|_, queue| {
            queue.retain(|merge| self.awaited.contains_key(merge));
            !queue.is_empty()
        });
        let may_start = |(payer, queue): &(&Payer, &VecDeque<Merge>)| {
            self.debts.get(payer).is_none_or(|&paid_off| paid_off <= now + payer.credit())
                && self.running.iter().all(|(other, merge)| {
                    other.is_a_server() != payer.is_a_server() && *merge != queue[0]
                })
        };
        let ready = self.queued.iter().filter(may_start);
        let (payer, queue) = ready.min_by_key(|(payer, _)| self.debts.get(payer))?;
        self.running.push((payer.clone(), queue[0].clone()));
        Some(queue[0].clone())
    }

    /// Frees the slot of a merge that has run until `now`, and charges for the time that it `took`.
    pub(crate) fn charge(&mut self, merge: &Merge, now: Instant, took: Duration, is_crowd: bool) {
        for (payer, _) in self.running.extract_if(.., |(_, running)| running == merge) {
            let rate = match payer {
                Payer::Reauthorization => continue,
                Payer::Heads if is_crowd => DEBT_PER_SECOND_IN_A_CROWD,
                Payer::Heads | Payer::Server(_) => DEBT_PER_SECOND,
            };
            *self.debts.entry(payer).or_insert(now - took) += took * rate;
        }
    }

    /// Takes a merge that has been resolved out of the queue, and gives those who waited for it.
    pub(crate) fn remove(&mut self, merge: &Merge) -> Vec<Waiter> {
        self.awaited.remove(merge).unwrap_or_default()
    }

    /// The next time after `now` at which a payer may go on.
    pub(crate) fn next_due(&self, now: Instant) -> Option<Instant> {
        let waiting = |payer: &&Payer| **payer == Payer::Heads || self.queued.contains_key(payer);
        let debts = self.debts.iter().filter(|(payer, _)| waiting(payer));
        let due = debts.filter_map(|(payer, paid_off)| paid_off.checked_sub(payer.credit()));
        due.filter(|&due| due > now).min()
    }
}

#[cfg(test)]
mod tests {
    use std::num::NonZeroU64;

    use wade_graph::{NodeId, State};

    use super::*;

    const WHOLE_STATE: Duration = Duration::from_secs(10);

    fn merge(number: u64) -> Merge {
        [State::EMPTY, State(NonZeroU64::new(number + 1).map(NodeId))].into_iter().collect()
    }

    fn server(name: &str) -> Payer {
        Payer::Server(name.try_into().unwrap())
    }

    /// Runs the queue until it is empty, and says how long that took.
    fn drain(queue: &mut MergeQueue, is_crowd: bool) -> Duration {
        let began = Instant::now();
        let mut now = began;
        while !queue.is_empty() {
            let Some(merge) = queue.start(now) else {
                now = queue.next_due(now).unwrap();
                continue;
            };
            now += WHOLE_STATE;
            queue.charge(&merge, now, WHOLE_STATE, is_crowd);
            queue.remove(&merge);
        }
        now - began
    }

    #[test]
    fn a_server_that_keeps_citing_old_parents_gets_a_quarter_of_the_time() {
        let mut queue = MergeQueue::default();
        (0..100).for_each(|number| queue.push(server("rogue"), merge(number), None));
        assert!(drain(&mut queue, false) > 100 * WHOLE_STATE * 39 / 10);
    }

    #[test]
    fn a_crowd_of_heads_gets_a_thirtieth_of_the_time() {
        let mut queue = MergeQueue::default();
        (0..11).for_each(|number| queue.push(Payer::Heads, merge(number), None));
        assert!(drain(&mut queue, true) >= 10 * WHOLE_STATE * 30);
    }

    #[test]
    fn neither_the_heads_nor_another_server_wait_behind_a_server_in_debt() {
        let (mut queue, now) = (MergeQueue::default(), Instant::now() + WHOLE_STATE);
        (0..3).for_each(|number| queue.push(server("a.rogue"), merge(number), None));
        assert_eq!(queue.start(now), Some(merge(0)));
        queue.push(server("honest"), merge(2), None);
        queue.push(Payer::Heads, merge(3), None);
        assert_eq!((queue.start(now), queue.start(now)), (Some(merge(3)), None));

        queue.charge(&merge(0), now, WHOLE_STATE, false);
        queue.remove(&merge(0));

        assert_eq!(queue.start(now), Some(merge(2)));
    }
}
