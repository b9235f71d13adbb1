//! Whether a room takes its spooled events as fast as it can, and that is slow (journal/starved-servers.md).
//!
//! A newer event that passed the spool would then only wait in memory, and have its parents searched for.

use std::{ops::Range, time::Duration};

use tokio::time::Instant;

/// A server that is not short takes a whole page in a fifth of this time.
const SLOW_PAGE: Duration = Duration::from_millis(400);
/// If fewer events take that long, then it is not they that keep the room busy.
const MANY_EVENTS: usize = 50;
/// The next page is taken within this time, or within so many times as long as the last took.
const NEXT_PAGE_WITHIN: Duration = Duration::from_secs(2);
const NEXT_PAGE_TAKES: u32 = 3;

/// Out of its turn, or under partial state, an event costs several times as much as it will later. Where
/// such events give way, they get a fifth of the writer's time.
pub(super) const REST_FOR_EACH_PART: u32 = 4;
/// A newcomer that has been strained for this long is not going to keep up. Full state is then its quickest way
/// back to the present, so its events give way to the resync.
const GIVES_WAY_AFTER: Duration = Duration::from_secs(5);
const LONGEST_REST: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Strain(Option<Range<Instant>>);

impl Strain {
    pub(super) fn lasts_until(&self, now: Instant) -> Option<Instant> {
        self.0.as_ref().map(|it| it.end).filter(|&end| now < end)
    }

    /// The room `took` so long over a page of `events`. Says how long it is to be given no more.
    pub(super) fn record(
        &mut self,
        now: Instant,
        events: usize,
        took: Duration,
        is_partial: bool,
    ) -> Duration {
        if events < MANY_EVENTS || took < SLOW_PAGE {
            return Duration::ZERO;
        }
        let since = self.0.take().filter(|it| now - took < it.end).map_or(now, |it| it.start);
        let gives_way = is_partial && now >= since + GIVES_WAY_AFTER;
        let rest = LONGEST_REST.min(u32::from(gives_way) * REST_FOR_EACH_PART * took);
        self.0 = Some(since..now + rest + NEXT_PAGE_WITHIN.max(NEXT_PAGE_TAKES * took));
        rest
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// The seconds of rest after each of eight slow pages.
    fn rests(is_partial: bool) -> [u64; 8] {
        let (mut strain, mut now) = (Strain::default(), Instant::now());
        [(); 8].map(|()| {
            now += SECOND;
            let rest = strain.record(now, MANY_EVENTS, SECOND, is_partial);
            now += rest;
            assert_eq!(strain.lasts_until(now), Some(now + 3 * SECOND));
            rest.as_secs()
        })
    }

    #[test]
    fn only_a_newcomer_that_stays_strained_gives_way_to_its_resync() {
        assert_eq!(rests(true), [0, 0, 0, 0, 0, 4, 4, 4]);
        assert_eq!(rests(false), [0; 8]);
    }

    #[test]
    fn neither_a_quick_page_nor_a_slow_commit_is_a_strain() {
        let (mut strain, now) = (Strain::default(), Instant::now());
        strain.record(now, 10 * MANY_EVENTS, SLOW_PAGE / 2, true);
        strain.record(now, MANY_EVENTS - 1, 10 * SLOW_PAGE, true);
        assert_eq!(strain.lasts_until(now), None);
    }
}
