//! The share of the disk of each of our users, and of each server that sends to their devices.
//!
//! What they store is spread over many tables, and much of it is replaced or delivered. So they are
//! measured by what they have written lately, and not by what is there.

use std::{
    fmt::Display,
    hash::Hash,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use quick_cache::unsync::Cache;

use super::{Growth, SLOWED_ROOM_BYTES};
use crate::{Exceeded, MIB, Quota, Rate, RateLimiter, RateLimits, rate::CALLERS};

const LIMIT: &str = "disk_space";
const SLOWED_BYTES: Rate =
    Rate { quota: Quota { name: LIMIT, ..SLOWED_ROOM_BYTES.quota }, ..SLOWED_ROOM_BYTES };

/// All writers together have a room's share, and so many of them have that between them.
const WRITERS_TO_A_SHARE: f64 = 16.0;
/// What was written counts half as much after this long.
const HALF_LIFE: Duration = Duration::from_hours(7 * 24);
/// Whoever has written no more than this is at most slowed, whatever the others have done.
const NEVER_STOPPED_BYTES: f64 = (4 * MIB) as f64;
/// The operator may free some space at any time.
const LONGEST_WAIT: Duration = Duration::from_mins(1);

/// Slows a writer who has lately written a quarter of what is [spare](super::spare), and stops one
/// who has written as much as that.
pub struct Writers<K> {
    ledger: Mutex<Ledger<K>>,
    slowed: RateLimiter<K>,
}

struct Ledger<K> {
    spare: u64,
    each: Cache<K, Written>,
    all: Written,
}

#[derive(Clone, Copy, Default)]
struct Written {
    bytes: f64,
    at: Option<Instant>,
    is_logged: bool,
}

impl Written {
    fn as_of(self, now: Instant) -> f64 {
        let age = self.at.map_or(Duration::ZERO, |at| now.saturating_duration_since(at));
        self.bytes / age.div_duration_f64(HALF_LIFE).exp2()
    }

    fn plus(self, bytes: usize, now: Instant) -> Self {
        Self { bytes: self.as_of(now) + bytes as f64, at: Some(now), ..self }
    }
}

impl<K: Eq + Hash> Ledger<K> {
    fn of(&self, writer: &K) -> Written {
        self.each.get(writer).copied().unwrap_or_default()
    }

    fn growth(&self, own: Written, now: Instant) -> Growth {
        let (own, all) = (own.as_of(now), self.all.as_of(now));
        match Growth::of(all.max(own * WRITERS_TO_A_SHARE) as u64, self.spare) {
            Growth::Stopped if own <= NEVER_STOPPED_BYTES => Growth::Slowed,
            growth => growth,
        }
    }
}

impl<K: Clone + Eq + Hash> Default for Writers<K> {
    fn default() -> Self {
        let ledger = Ledger { spare: u64::MAX, each: Cache::new(CALLERS), all: Written::default() };
        Self { ledger: ledger.into(), slowed: RateLimiter::new(SLOWED_BYTES, RateLimits::Enforced) }
    }
}

impl<K: Clone + Eq + Hash + Display> Writers<K> {
    pub(super) fn spare(&self) -> u64 {
        self.ledger.lock().spare
    }

    pub(super) fn set_spare(&self, bytes: u64) {
        self.ledger.lock().spare = bytes;
    }

    /// Whether `writer` may write now. How much that is may be known only afterwards.
    pub fn check(&self, writer: &K) -> Result<(), Exceeded> {
        let outcome = match self.growth(writer, Instant::now()) {
            Growth::Free => Ok(()),
            Growth::Slowed => self.slowed.check(writer, 1),
            Growth::Stopped => Err(Exceeded::counted(LIMIT, LONGEST_WAIT)),
        };
        outcome.map_err(|it| Exceeded { retry_after: it.retry_after.min(LONGEST_WAIT), ..it })
    }

    /// The last write that is allowed may overdraw the share.
    pub fn spend(&self, writer: &K, bytes: usize) -> Result<(), Exceeded> {
        self.check(writer).map(|()| self.charge(writer, bytes))
    }

    /// Records what is written whatever the share says.
    pub fn charge(&self, writer: &K, bytes: usize) {
        self.charge_at(Instant::now(), writer, bytes);
    }

    fn growth(&self, writer: &K, now: Instant) -> Growth {
        let ledger = self.ledger.lock();
        ledger.growth(ledger.of(writer), now)
    }

    fn charge_at(&self, now: Instant, writer: &K, bytes: usize) {
        let mut ledger = self.ledger.lock();
        let mut own = ledger.of(writer).plus(bytes, now);
        ledger.all = ledger.all.plus(bytes, now);
        if ledger.growth(own, now) != Growth::Free {
            self.slowed.charge(writer, bytes);
            if !std::mem::replace(&mut own.is_logged, true) {
                let (bytes, spare_bytes) = (own.bytes as u64, ledger.spare);
                let advice = "free some space, suspend the user, or deny the server";
                tracing::warn!(%writer, bytes, spare_bytes, "somebody is filling the disk: {advice}");
            }
        }
        ledger.each.insert(writer.clone(), own);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::spare;

    const HOUR: Duration = Duration::from_hours(1);
    const DISK: u64 = 16 << 30;

    /// Has so many writers write all that they may for `hours`, and gives the mebibytes that stay free.
    fn flood(writers: &Writers<u32>, names: u32, hours: u32) -> u64 {
        let (start, mut free) = (Instant::now(), DISK);
        let Quota { each, total, .. } = SLOWED_BYTES.quota;
        for now in (0..hours).map(|hour| start + HOUR * hour) {
            for name in 0..names {
                let mut growth = Growth::Free;
                while growth == Growth::Free {
                    writers.set_spare(spare(free, DISK));
                    growth = writers.growth(&name, now);
                    if growth != Growth::Stopped {
                        let bytes = each.min(total / names as usize);
                        writers.charge_at(now, &name, bytes);
                        free -= bytes as u64;
                    }
                }
            }
        }
        free >> 20
    }

    #[test]
    fn one_writer_gets_a_fifth_of_the_disk_at_once_and_slows_nobody_else() {
        let writers = Writers::default();
        assert_eq!(flood(&writers, 1, 1) / 100, 133);
        assert_eq!([0, 1].map(|name| writers.check(&name).is_ok()), [false, true]);
    }

    #[test]
    fn one_writer_does_not_fill_the_disk_in_a_year() {
        assert!(flood(&Writers::default(), 1, 365 * 24) > 256);
    }

    #[test]
    fn a_hundred_writers_do_not_fill_the_disk_in_a_fortnight() {
        assert!(flood(&Writers::default(), 100, 14 * 24) > 256);
    }

    #[test]
    fn a_writer_who_has_written_little_goes_on_whatever_the_others_have_written() {
        let writers = Writers::default();
        writers.charge(&0, 1000 * MIB);
        writers.charge(&1, MIB);
        writers.set_spare(0);
        assert_eq!([0, 1].map(|name| writers.spend(&name, 1000).is_ok()), [false, true]);
    }

    #[test]
    fn a_writer_is_let_go_on_once_there_is_space_or_time_has_passed() {
        let (writers, now) = (Writers::default(), Instant::now());
        writers.charge_at(now, &0, 100 * MIB);
        writers.set_spare(50 << 20);
        assert_eq!(writers.growth(&0, now), Growth::Stopped);
        assert_eq!(writers.growth(&0, now + 4 * HALF_LIFE), Growth::Free);
        writers.set_spare(500 << 20);
        assert_eq!(writers.growth(&0, now), Growth::Free);
    }
}
