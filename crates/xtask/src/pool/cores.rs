//! Which job may start on which cores.

use std::{collections::BTreeMap, ops::RangeInclusive};

use anyhow::Result;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use super::Needs;

/// So many jobs for each shared core may always run. Most tests wait for much of their time, so
/// more are started while those cores have time to spare, up to the second number.
const JOBS_FOR_A_CORE: RangeInclusive<usize> = 2..=6;
/// The part of the shared cores that is not counted as spare, since it absorbs the jobs' bursts.
const SLACK: f64 = 0.2;
/// Each starts a thread for every core, and enough of those would add up to a high priority.
const MAX_ON_LEFTOVERS: usize = 3;
/// A job that shares sees no more cores than this, or each of its servers would start threads for all.
const MAX_SEEN: usize = 8;

/// The cores that this thread may use.
pub(crate) fn cores() -> Result<Vec<usize>> {
    let allowed = sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect())
}

pub(super) fn run_only_on(cores: &[usize]) -> Result<()> {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    Ok(sched_setaffinity(None, &set)?)
}

pub(super) struct Cores {
    all: Vec<usize>,
    /// How many are kept for jobs that need their own.
    kept: usize,
    /// Those of them that no job has.
    free: Vec<usize>,
    shared: Vec<usize>,
    /// How many jobs are on the shared ones.
    sharers: usize,
    /// How many more those have had time for since they were last measured.
    spare: usize,
    on_leftovers: usize,
    /// Where in `shared` the next job's cores begin.
    next: usize,
}

impl Cores {
    /// Half are kept, or as many as the `widest` job asks for. On a small machine that is all.
    pub(super) fn new(all: Vec<usize>, widest: usize) -> Self {
        let kept = (all.len() / 2).max(widest).min(all.len());
        let (free, shared) = (all[..kept].to_vec(), all[kept..].to_vec());
        Self { all, kept, free, shared, sharers: 0, spare: 0, on_leftovers: 0, next: 0 }
    }

    /// Takes note of the part of each core that has lately been idle.
    pub(super) fn note_idleness(&mut self, parts: &BTreeMap<usize, f64>) {
        let spare = self.shared.iter().map(|core| parts.get(core).unwrap_or(&0.0) - SLACK);
        self.spare = spare.sum::<f64>() as usize;
    }

    /// The cores on which such a job can start now, if there are any.
    pub(super) fn take(&mut self, needs: Needs) -> Option<Vec<usize>> {
        let count = self.shared.len();
        match needs {
            Needs::OwnCores(wanted) => {
                let left = self.free.len().checked_sub(wanted.min(self.kept))?;
                Some(self.free.split_off(left))
            }
            Needs::Share => {
                let each =
                    if self.spare > 0 { JOBS_FOR_A_CORE.end() } else { JOBS_FOR_A_CORE.start() };
                (self.sharers < each * count).then(|| {
                    (self.sharers, self.spare) = (self.sharers + 1, self.spare.saturating_sub(1));
                    self.next = (self.next + 1) % count;
                    let ring = self.shared.iter().cycle().skip(self.next);
                    ring.take(count.min(MAX_SEEN)).copied().collect()
                })
            }
            Needs::Leftovers => (self.on_leftovers < MAX_ON_LEFTOVERS.min(count)).then(|| {
                self.on_leftovers += 1;
                self.all.clone()
            }),
        }
    }

    pub(super) fn give_back(&mut self, needs: Needs, cores: &[usize]) {
        match needs {
            Needs::OwnCores(_) => self.free.extend(cores),
            Needs::Share => self.sharers -= 1,
            Needs::Leftovers => self.on_leftovers -= 1,
        }
    }

    /// For when no job is waiting for cores of its own. A shared core never goes back to being kept.
    pub(super) fn share_the_free_ones(&mut self) {
        self.shared.append(&mut self.free);
    }
}

#[cfg(test)]
mod tests {
    use std::{collections::BTreeSet, iter};

    use super::*;

    fn take_all(cores: &mut Cores, needs: Needs) -> Vec<Vec<usize>> {
        iter::from_fn(|| cores.take(needs)).collect()
    }

    #[test]
    fn a_job_with_cores_of_its_own_meets_no_other_test_on_them() {
        let mut cores = Cores::new((0..32).collect(), 4);
        let own = take_all(&mut cores, Needs::OwnCores(3)).concat();
        cores.share_the_free_ones();
        let shared = take_all(&mut cores, Needs::Share).concat();

        assert_eq!((own.len(), BTreeSet::from_iter(&own).len()), (15, 15));
        assert_eq!(BTreeSet::from_iter(&shared).len(), 17);
        assert!(shared.iter().all(|core| !own.contains(core)));
    }

    #[test]
    fn more_jobs_start_only_while_the_shared_cores_have_time_to_spare() {
        let mut cores = Cores::new((0..8).collect(), 0);
        let mut starts_at = |idle: f64| {
            cores.note_idleness(
                &(0..8).map(|core| (core, if core < 4 { 1.0 } else { idle })).collect(),
            );
            take_all(&mut cores, Needs::Share).len()
        };
        assert_eq!([0.0, 0.1, 0.75, 0.0].map(&mut starts_at), [8, 0, 2, 0]);
        assert_eq!([1.0; 9].map(starts_at).iter().sum::<usize>(), 24 - 10);
    }

    #[test]
    fn on_two_cores_the_jobs_that_need_their_own_go_first_and_one_at_a_time() {
        let (mut cores, wide) = (Cores::new(vec![0, 1], 4), Needs::OwnCores(4));
        let own = cores.take(wide).unwrap();
        assert_eq!(own, [0, 1]);
        cores.share_the_free_ones();
        for needs in [Needs::OwnCores(1), Needs::Share, Needs::Leftovers] {
            assert_eq!(cores.take(needs), None);
        }

        cores.give_back(wide, &own);
        cores.share_the_free_ones();
        assert_eq!(take_all(&mut cores, Needs::Share).len(), 4);
    }
}
