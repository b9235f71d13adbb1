//! Limits on things that are used up, such as guesses at a password or space on the disk.

use std::{
    hash::Hash,
    time::{Duration, Instant},
};

use metrics::counter;
use parking_lot::Mutex;
use quick_cache::unsync::Cache;

use crate::{Quota, meter::Exceeded};

/// How many callers a limiter remembers. One who is forgotten starts afresh, within the total.
pub(crate) const CALLERS: usize = 10_000;

/// A [`Quota`] that comes back with time.
///
/// Somebody who has been quiet may spend a whole share at once. After that, a share and the total
/// each refill steadily, from empty to full in one `period`.
#[derive(Clone, Copy, Debug)]
pub struct Rate {
    pub quota: Quota,
    pub period: Duration,
}

impl Rate {
    /// A rate for each caller, with no total.
    pub const fn each(name: &'static str, each: usize, period: Duration) -> Self {
        Self { quota: Quota { name, each, light: each, total: usize::MAX }, period }
    }
}

/// The operator's choice about the rates that stand between people and the server. The limits
/// that protect its memory and its disk always apply.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum RateLimits {
    #[default]
    Enforced,
    Off,
}

/// Counts what each caller has spent of a [`Rate`].
pub struct RateLimiter<K> {
    rate: Rate,
    limits: RateLimits,
    buckets: Mutex<(Cache<K, Bucket>, Bucket)>,
}

/// What had been spent, and not yet refilled, at one moment.
#[derive(Clone, Copy, Default)]
struct Bucket {
    spent: f64,
    at: Option<Instant>,
}

impl Bucket {
    fn refilled(self, now: Instant, capacity: usize, period: Duration) -> Self {
        let elapsed = self.at.map_or(Duration::ZERO, |at| now.saturating_duration_since(at));
        let refill = capacity as f64 * elapsed.div_duration_f64(period);
        Self { spent: (self.spent - refill).max(0.0), at: self.at.max(Some(now)) }
    }

    /// How long until no more than `level` is spent.
    fn wait(self, level: usize, capacity: usize, period: Duration) -> Duration {
        period.mul_f64((self.spent - level as f64).max(0.0) / capacity as f64)
    }
}

impl<K: Clone + Eq + Hash> RateLimiter<K> {
    pub fn new(rate: Rate, limits: RateLimits) -> Self {
        Self { rate, limits, buckets: Mutex::new((Cache::new(CALLERS), Bucket::default())) }
    }

    /// Spends one, or says how long the caller must wait for it.
    pub fn admit(&self, caller: &K) -> Result<(), Exceeded> {
        self.spend(caller, 1)
    }

    /// Spends `amount`, or says how long the caller must wait for it.
    pub fn spend(&self, caller: &K, amount: usize) -> Result<(), Exceeded> {
        self.spend_at(Instant::now(), caller, amount)
    }

    /// For a state machine that is told the time.
    pub fn spend_at(&self, now: Instant, caller: &K, amount: usize) -> Result<(), Exceeded> {
        self.account(now, caller, amount, |wait| wait.is_zero())
    }

    /// Whether the caller could spend `amount`, for a cost that is only [charged](Self::charge)
    /// once it is known.
    pub fn check(&self, caller: &K, amount: usize) -> Result<(), Exceeded> {
        self.account(Instant::now(), caller, amount, |_| false)
    }

    /// [`Self::check`] for what may be more than a whole share, and so could never be waited for.
    /// That needs a whole share to be left, and overdraws the caller when it is charged.
    pub fn check_up_to_a_share(&self, caller: &K, amount: usize) -> Result<(), Exceeded> {
        self.check(caller, amount.min(self.rate.quota.each))
    }

    /// Records a cost that has been incurred already, even if it overdraws the caller.
    pub fn charge(&self, caller: &K, amount: usize) {
        self.account(Instant::now(), caller, amount, |_| true).ok();
    }

    fn account(
        &self,
        now: Instant,
        caller: &K,
        amount: usize,
        is_spent: impl FnOnce(Duration) -> bool,
    ) -> Result<(), Exceeded> {
        if self.limits == RateLimits::Off {
            return Ok(());
        }
        let Rate { quota: Quota { name, each, light, total }, period } = self.rate;
        let (callers, shared) = &mut *self.buckets.lock();
        let own = callers.get(caller).copied().unwrap_or_default();
        let (mut own, mut all) =
            (own.refilled(now, each, period), shared.refilled(now, total, period));
        own.spent += amount as f64;
        all.spent += amount as f64;

        let level = if own.spent <= light as f64 { total } else { total / 2 };
        let wait = own.wait(each, each, period).max(all.wait(level, total, period));
        if is_spent(wait) {
            callers.insert(caller.clone(), own);
            *shared = all;
            counter!("wade_limit_spent_total", "limit" => name).increment(amount as u64);
            return Ok(());
        }
        if wait.is_zero() { Ok(()) } else { Err(Exceeded::counted(name, wait)) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn a_burst_is_allowed_and_then_one_request_for_each_interval() {
        let limiter = RateLimiter::new(Rate::each("test", 2, 2 * SECOND), RateLimits::Enforced);
        let admit = |now, caller| limiter.spend_at(now, &caller, 1).map_err(|it| it.retry_after);
        let start = Instant::now();
        assert_eq!([0; 3].map(|_| admit(start, "ada")), [Ok(()), Ok(()), Err(SECOND)]);
        assert_eq!(admit(start, "bob"), Ok(()));
        assert_eq!([0; 2].map(|_| admit(start + SECOND, "ada")), [Ok(()), Err(SECOND)]);
    }

    #[test]
    fn many_greedy_callers_share_half_of_the_total() {
        let quota = Quota { name: "test", each: 10, light: 2, total: 40 };
        let limiter = RateLimiter::new(Rate { quota, period: SECOND }, RateLimits::Enforced);
        let now = Instant::now();
        assert_eq!((0..100).filter(|who| limiter.spend_at(now, who, 10).is_ok()).count(), 2);
        assert_eq!((100..200).filter(|who| limiter.spend_at(now, who, 2).is_ok()).count(), 10);
    }

    #[test]
    fn a_cost_that_is_charged_afterwards_may_overdraw() {
        let hour = Duration::from_hours(1);
        let limiter = RateLimiter::new(Rate::each("test", 10, hour), RateLimits::Enforced);
        assert!([0; 2].iter().all(|_| limiter.check(&(), 10).is_ok()));
        limiter.charge(&(), 30);
        assert!(limiter.check(&(), 0).unwrap_err().retry_after > hour);
    }
}
