//! Which job may start on which cores.

use anyhow::Result;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use super::Needs;

/// Of every eight cores, so many are kept for jobs that need their own, until none of those is waiting.
const KEPT_OF_EIGHT: usize = 5;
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
    /// The hundredths of a core that jobs have of the shared ones.
    taken: usize,
    /// Where in `shared` the next job's cores begin.
    next: usize,
}

impl Cores {
    /// No job is to ask for more than `widest` of its own. On a small machine that keeps them all.
    pub(super) fn new(all: Vec<usize>, widest: usize) -> Self {
        let kept = (all.len() * KEPT_OF_EIGHT / 8).max(widest).min(all.len());
        let (free, shared) = (all[..kept].to_vec(), all[kept..].to_vec());
        Self { all, kept, free, shared, taken: 0, next: 0 }
    }

    /// The cores on which such a job can start now, if there are any.
    pub(super) fn take(&mut self, needs: Needs) -> Option<Vec<usize>> {
        match needs {
            Needs::OwnCores(count) => {
                let left = self.free.len().checked_sub(count.min(self.kept))?;
                Some(self.free.split_off(left))
            }
            Needs::Share(share) => {
                let has_room = self.taken == 0 || self.taken + share <= self.shared.len() * 100;
                (has_room && !self.shared.is_empty()).then(|| {
                    self.taken += share;
                    self.next = (self.next + 1) % self.shared.len();
                    let ring = self.shared.iter().cycle().skip(self.next);
                    ring.take(self.shared.len().min(MAX_SEEN)).copied().collect()
                })
            }
            // Even at the lowest priority they take memory, which a small machine may lack.
            Needs::Leftovers => (!self.shared.is_empty()).then(|| self.all.clone()),
        }
    }

    pub(super) fn give_back(&mut self, needs: Needs, cores: &[usize]) {
        match needs {
            Needs::OwnCores(_) => self.free.extend(cores),
            Needs::Share(share) => self.taken -= share,
            Needs::Leftovers => {}
        }
    }

    /// For when no job is waiting for cores of its own. A shared core never goes back to being kept.
    pub(super) fn share_the_free_ones(&mut self) {
        self.shared.append(&mut self.free);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_job_with_cores_of_its_own_meets_no_other_test_on_them() {
        let mut cores = Cores::new((0..32).collect(), 4);
        let own = Vec::from_iter(std::iter::from_fn(|| cores.take(Needs::OwnCores(4))).flatten());
        cores.share_the_free_ones();
        let shared = Vec::from_iter(std::iter::from_fn(|| cores.take(Needs::Share(50))));

        assert_eq!(std::collections::BTreeSet::from_iter(&own).len(), own.len());
        assert_eq!(shared.len(), (32 - own.len()) * 2);
        assert!(shared.iter().flatten().all(|core| !own.contains(core)));
    }

    #[test]
    fn on_two_cores_the_jobs_that_need_their_own_go_first_and_one_at_a_time() {
        let (mut cores, wide) = (Cores::new(vec![0, 1], 4), Needs::OwnCores(4));
        let own = cores.take(wide).unwrap();
        assert_eq!(own, [0, 1]);
        cores.share_the_free_ones();
        for needs in [Needs::OwnCores(1), Needs::Share(1), Needs::Leftovers] {
            assert_eq!(cores.take(needs), None);
        }

        cores.give_back(wide, &own);
        cores.share_the_free_ones();
        assert!(cores.take(Needs::Share(400)).is_some(), "a large share still gets its turn");
        assert_eq!(cores.take(Needs::Share(1)), None);
    }
}
