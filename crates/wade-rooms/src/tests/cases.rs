//! Running a random test on many seeds, and shrinking the cases that fail.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeSet,
    ops::Range,
    panic::{AssertUnwindSafe, catch_unwind},
    thread,
};

use rand::{SeedableRng, rngs::StdRng};
use wade_store::{Limits, Sqlite, Store};

/// Seeds that have failed in some test. They run beside the usual ones.
const ONCE_FAILED: &[u64] = &[849, 3099, 4629, 7101, 7645, 7792, 29_733, 1_161_059, 1_349_170];

thread_local! {
    pub(super) static LAST_FAILED_GRAPH: RefCell<String> = RefCell::default();
}

/// One run of a test. Each step has random numbers of its own, so that leaving one out changes
/// the others as little as possible.
pub(super) struct Case {
    pub(super) seed: u64,
    pub(super) store: Store,
    left_out: BTreeSet<u32>,
    steps: Cell<u32>,
    /// Two bytes for each step, which change its random numbers.
    choices: Vec<u8>,
}

impl Case {
    pub(super) fn chosen(seed: u64, choices: &[u8]) -> Self {
        let store = Store::new(Sqlite::in_memory().unwrap()).unwrap().within(Limits::TINY);
        Self { seed, store, left_out: [].into(), steps: Cell::new(0), choices: choices.to_vec() }
    }

    pub(super) fn rng(&self) -> StdRng {
        self.rng_of(self.reserve(1).start)
    }

    pub(super) fn steps(&self, count: u32) -> impl Iterator<Item = StdRng> {
        self.reserve(count).filter(|step| !self.left_out.contains(step)).map(|s| self.rng_of(s))
    }

    fn reserve(&self, count: u32) -> Range<u32> {
        self.steps.replace(self.steps.get() + count)..self.steps.get()
    }

    fn rng_of(&self, step: u32) -> StdRng {
        let choice = self.choices.as_chunks().0.get(step as usize).copied().unwrap_or_default();
        let choice = u64::from(u16::from_le_bytes(choice));
        StdRng::seed_from_u64(choice << 48 | self.seed << 16 | u64::from(step))
    }
}

/// Runs `test` on the first `usual` seeds, spread over the cores. `WADE_SEEDS=1000..2000` chooses
/// others.
pub(super) fn for_seeds(usual: u64, test: impl Fn(&Case) + Sync) {
    let chosen = std::env::var("WADE_SEEDS").unwrap_or_else(|_| format!("0..{usual}"));
    let (start, end) = chosen.split_once("..").unwrap();
    let seeds = (start.parse().unwrap()..end.parse().unwrap()).chain(ONCE_FAILED.iter().copied());
    let seeds = parking_lot::Mutex::new(seeds);
    let next = || seeds.lock().next();
    let work = || Vec::from_iter(std::iter::from_fn(next).filter_map(|seed| shrunk(seed, &test)));

    let failures: Vec<String> = thread::scope(|scope| {
        let cores = thread::available_parallelism().unwrap().get();
        let workers = Vec::from_iter((0..cores).map(|_| scope.spawn(work)));
        workers.into_iter().flat_map(|worker| worker.join().unwrap()).collect()
    });
    assert!(failures.is_empty(), "{} seeds failed\n{}", failures.len(), failures.join("\n"));
}

/// `None` if the seed passes. Otherwise leaves out every step that the failure does not need.
fn shrunk(seed: u64, test: &impl Fn(&Case)) -> Option<String> {
    let failure = |left_out: &BTreeSet<u32>| {
        let case = Case { left_out: left_out.clone(), ..Case::chosen(seed, &[]) };
        let panic = catch_unwind(AssertUnwindSafe(|| test(&case))).err()?;
        let text = panic.downcast_ref::<&str>().map(|&text| text.to_owned());
        let why = text.or_else(|| panic.downcast_ref::<String>().cloned()).unwrap_or_default();
        Some((case.steps.get(), format!("seed {seed}: {why}\n{}", LAST_FAILED_GRAPH.take())))
    };
    let mut left_out = BTreeSet::new();
    let (steps, mut smallest) = failure(&left_out)?;
    // Leaving out an early step can make a later one needless, hence the second round.
    for step in (0..steps).rev().chain((0..steps).rev()) {
        if left_out.insert(step) {
            match failure(&left_out) {
                Some((_, smaller)) => smallest = smaller,
                None => drop(left_out.remove(&step)),
            }
        }
    }
    Some(smallest)
}
