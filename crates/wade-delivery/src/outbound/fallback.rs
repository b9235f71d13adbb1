//! Pushing to every server ourselves while those that pass our events on are late.
//!
//! It takes gossip half a minute to give up on a silent neighbour. Two servers that can reach each
//! other must not wait for that (journal/never-kept-waiting.md).
//!
//! What makes our neighbours late may make everybody's late. So this is only for rooms that could
//! bear it if every server pushed to all.

use std::time::{Duration, Instant};

use wade_rooms::{LogIndex, OutboxIndex};

use super::{
    links::Links,
    outbox::{News, Outbox},
};

/// Each server then has a connection to every other, and takes a transaction for every event.
const MAX_SERVERS: usize = 128;
const MAX_EVENTS_PER_SECOND: f64 = 50.0;

/// Time for a cold request that has the other side fetch our key. An event waits for less than two
/// of these before it is pushed to everybody.
const SHORTEST_WAIT: Duration = Duration::from_millis(700);
/// When even the quickest entry is slow the room is overloaded, and pushing to all would add to
/// that. So the entries have this many times as long as the quickest took last.
const ALLOWANCE: u32 = 3;

#[derive(Default)]
pub(super) struct Fallback {
    news: News,
    /// How far the entries to gossip must have taken the outbox by the next check, if one is due.
    awaited: Option<OutboxIndex>,
    is_in_use: bool,
    /// Where the room's log ended when its rate was last worked out.
    sample: Option<(Instant, LogIndex)>,
    is_busy: bool,
    is_affordable: bool,
}

impl Fallback {
    /// Gives the news that the outbox is to act on.
    pub(super) fn hear(&mut self, now: Instant, news: News) -> News {
        self.measure_rate(now, news.log_end);
        self.is_affordable = news.may_push_to_all
            && !self.is_busy
            && news.destinations.servers().nth(MAX_SERVERS).is_none();
        self.news = news;
        self.is_in_use &= self.is_possible();
        self.news_to_act_on()
    }

    /// After how long [`Self::check`] must be called, if it must be and that is news.
    pub(super) fn start_waiting(&mut self, outbox: &Outbox, links: &Links) -> Option<Duration> {
        let has_cause = || self.is_in_use || self.is_late(outbox, self.news.end);
        if self.awaited.is_some() || !self.is_possible() || !has_cause() {
            return None;
        }
        self.awaited = Some(self.news.end);
        let quickest = self.news.route.entries.iter().filter_map(|it| links.last_took(it)).min();
        Some(SHORTEST_WAIT.max(ALLOWANCE * quickest.unwrap_or_default()))
    }

    /// Gives the news that the outbox is to act on, if the fallback begins or ends now.
    pub(super) fn check(&mut self, outbox: &Outbox) -> Option<News> {
        let awaited = self.awaited.take()?;
        let is_late = self.is_possible() && self.is_late(outbox, awaited);
        (std::mem::replace(&mut self.is_in_use, is_late) != is_late).then(|| self.news_to_act_on())
    }

    fn measure_rate(&mut self, now: Instant, log_end: LogIndex) {
        let (then, earlier_end) = *self.sample.get_or_insert((now, log_end));
        let seconds = (now - then).as_secs_f64();
        if seconds >= 1.0 {
            let events = log_end.0.saturating_sub(earlier_end.0) as f64;
            self.is_busy = events > MAX_EVENTS_PER_SECOND * seconds;
            self.sample = Some((now, log_end));
        }
    }

    fn is_possible(&self) -> bool {
        self.is_affordable && !self.news.route.is_direct()
    }

    /// One late entry is enough, since it may be the only way to some servers.
    fn is_late(&self, outbox: &Outbox, end: OutboxIndex) -> bool {
        let entries = &self.news.route.entries;
        entries.is_empty() || entries.iter().any(|entry| outbox.owes_before(entry, end))
    }

    fn news_to_act_on(&self) -> News {
        if self.is_in_use { self.news.clone().pushed_to_all() } else { self.news.clone() }
    }
}
