//! How much of each core nobody has needed lately.

use std::{collections::BTreeMap, fs};

use rustix::process::getpriority_process;

/// A core's clock ticks so far.
#[derive(Clone, Copy)]
struct Ticks {
    unneeded: u64,
    all: u64,
}

pub(super) struct Idleness {
    before: BTreeMap<usize, Ticks>,
    /// Whether what runs at a low priority gives way to our tests. It does not if they have that too.
    outranks_nice: bool,
}

impl Idleness {
    pub(super) fn new() -> Self {
        let outranks_nice = getpriority_process(None).is_ok_and(|nice| nice <= 0);
        Self { before: BTreeMap::new(), outranks_nice }
    }

    /// For each core, the part of it that has been unneeded since the last call.
    pub(super) fn measure(&mut self) -> BTreeMap<usize, f64> {
        self.update(&fs::read_to_string("/proc/stat").unwrap_or_default())
    }

    fn update(&mut self, stat: &str) -> BTreeMap<usize, f64> {
        let now = BTreeMap::from_iter(stat.lines().filter_map(|line| self.parse(line)));
        let before = std::mem::replace(&mut self.before, now);
        let part = |(&core, now): (&usize, &Ticks)| {
            let before = before.get(&core)?;
            let all = now.all.checked_sub(before.all).filter(|&all| all > 0)?;
            Some((core, now.unneeded.saturating_sub(before.unneeded) as f64 / all as f64))
        };
        self.before.iter().filter_map(part).collect()
    }

    fn parse(&self, line: &str) -> Option<(usize, Ticks)> {
        let (core, fields) = line.strip_prefix("cpu")?.split_once(' ')?;
        // The fields after the eighth repeat others.
        let ticks = Vec::from_iter(fields.split(' ').take(8).filter_map(|it| it.parse().ok()));
        let [_user, nice, _system, idle, ..] = ticks[..] else { return None };
        let unneeded = if self.outranks_nice { idle + nice } else { idle };
        Some((core.parse().ok()?, Ticks { unneeded, all: ticks.iter().sum() }))
    }
}

#[test]
fn what_runs_at_a_low_priority_leaves_a_core_free_only_for_those_who_outrank_it() {
    for (outranks_nice, part) in [(true, 0.75), (false, 0.25)] {
        let mut idleness = Idleness { before: BTreeMap::new(), outranks_nice };
        assert!(idleness.update("cpu  9 9 9 9 0 0 0 0\ncpu3 10 10 10 10 0 0 0 0 7").is_empty());
        let parts = idleness.update("cpu  99 9 9 9 0 0 0 0\ncpu3 13 20 12 15 0 0 0 0 70");
        assert_eq!(parts, [(3, part)].into());
    }
}
