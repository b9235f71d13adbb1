//! Subjects in the order of their latest change, on one clock.

use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
};

use super::{Kind, Subject};

/// About 15 MiB when full. Only a reader who has been away for this many others' changes pays more.
pub(super) const MAX_SUBJECTS: usize = 65_536;

pub(super) struct Recency {
    kinds: &'static [Kind],
    /// Nothing is known of changes up to this time, and all later ones are here.
    floor: u64,
    times: HashMap<Arc<Subject>, Times>,
    /// Each subject once, under the latest of its times.
    order: BTreeSet<(u64, Arc<Subject>)>,
}

/// For each kind, a time after which it has not changed.
type Times = [u64; Kind::COUNT];

impl Recency {
    pub(super) fn new(kinds: &'static [Kind], floor: u64) -> Self {
        Self { kinds, floor, times: HashMap::new(), order: BTreeSet::new() }
    }

    pub(super) fn record(&mut self, subject: Subject, kind: Kind, time: u64) {
        debug_assert!(self.kinds.contains(&kind), "{kind:?} belongs to the other clock");
        let known = self.times.remove_entry(&subject);
        let (subject, mut times) = known.unwrap_or((subject.into(), [self.floor; Kind::COUNT]));
        self.order.remove(&(times.into_iter().fold(0, u64::max), subject.clone()));
        times[kind as usize] = time;
        self.order.insert((time, subject.clone()));
        self.times.insert(subject, times);

        if self.times.len() > MAX_SUBJECTS
            && let Some((time, oldest)) = self.order.pop_first()
        {
            self.times.remove(&oldest);
            self.floor = time;
        }
    }

    pub(super) fn kinds_after(&self, subject: &Subject, time: u64) -> impl Iterator<Item = Kind> {
        let times = self.times.get(subject).copied().unwrap_or([self.floor; Kind::COUNT]);
        self.kinds.iter().copied().filter(move |&kind| times[kind as usize] > time)
    }

    /// The subjects that changed after `time`, newest first, if they are all known.
    pub(super) fn after(&self, time: u64) -> Option<impl Iterator<Item = &Subject>> {
        let later = self.order.iter().rev().take_while(move |(latest, _)| *latest > time);
        (time >= self.floor).then(|| later.map(|(_, subject)| &**subject))
    }
}
