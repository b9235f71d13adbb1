//! The process's one budget of memory (journal/one-budget-of-memory.md).
//!
//! Each quota bounds one thing, and their sum is more than a small server has. So the quotas of what
//! waits in memory shrink as the process fills its budget, whatever fills it. That refuses whoever
//! holds most first. It never refuses a light holder, nor anything that others are waiting for.

use std::sync::atomic::{AtomicUsize, Ordering};

use metrics::gauge;

/// Quotas begin to shrink at this percentage of the budget, and are at their smallest at that.
/// The rest is for taking in what has been acknowledged, and for resolving states.
const SHRINKING_FROM: u64 = 50;
const SMALLEST_AT: u64 = 75;

/// The percentage of each shrinking quota that is left.
static LEFT: AtomicUsize = AtomicUsize::new(100);

/// Records how many bytes the process uses. Until this is called, no quota shrinks.
pub fn record_use(used: u64, budget: u64) {
    gauge!("wade_limit_used", "limit" => "memory_bytes").set(used as f64);
    gauge!("wade_limit_capacity", "limit" => "memory_bytes").set(budget as f64);
    LEFT.store(left_at(used, budget), Ordering::Relaxed);
}

/// Whether quotas have begun to shrink.
pub fn is_short() -> bool {
    percent_left() < 100
}

pub(crate) fn percent_left() -> usize {
    LEFT.load(Ordering::Relaxed)
}

fn left_at(used: u64, budget: u64) -> usize {
    let filled = (100 * used / budget.max(1)).clamp(SHRINKING_FROM, SMALLEST_AT);
    (100 * (SMALLEST_AT - filled) / (SMALLEST_AT - SHRINKING_FROM)) as usize
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Quota;

    #[test]
    fn as_memory_fills_the_heaviest_holders_are_refused_first_and_light_ones_never() {
        let quota = Quota { name: "test", each: 1000, light: 10, total: 100_000 };
        let allowed_at = |used| {
            let quota = quota.shrunk_to(left_at(used, 1000));
            [10, 100, 1000].into_iter().filter(|&own| quota.allows(own, own)).max()
        };
        let allowed = [0, 500, 600, 750, 5000].map(allowed_at);
        assert_eq!(allowed, [1000, 1000, 100, 10, 10].map(Some));
    }
}
