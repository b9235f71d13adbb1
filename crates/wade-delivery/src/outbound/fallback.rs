//! Pushing to every server ourselves while those that pass our events on are late.
//!
//! It takes gossip half a minute to give up on a silent neighbour. Two servers that can reach each
//! other must not wait for that (journal/never-kept-waiting.md), unless the room is so large that
//! pushing to all would be slower still.

use std::time::Duration;

use wade_rooms::OutboxIndex;

use super::outbox::{News, Outbox};

/// Time for a cold request that has the other side fetch our key. An event waits for less than two
/// of these before it is pushed to everybody.
pub(super) const CHECK_INTERVAL: Duration = Duration::from_millis(700);

#[derive(Default)]
pub(super) struct Fallback {
    news: News,
    /// How far the entries to gossip must have taken the outbox by the next check, if one is due.
    awaited: Option<OutboxIndex>,
    is_in_use: bool,
}

impl Fallback {
    /// Gives the news that the outbox is to act on.
    pub(super) fn hear(&mut self, news: News) -> News {
        self.news = news;
        self.is_in_use &= self.is_possible();
        self.news_to_act_on()
    }

    /// Says whether [`Self::check`] must be called after [`CHECK_INTERVAL`].
    pub(super) fn start_waiting(&mut self, outbox: &Outbox) -> bool {
        let has_cause = self.is_in_use || self.is_late(outbox, self.news.end);
        let is_needed = self.awaited.is_none() && self.is_possible() && has_cause;
        if is_needed {
            self.awaited = Some(self.news.end);
        }
        is_needed
    }

    /// Gives the news that the outbox is to act on, if the fallback begins or ends now.
    pub(super) fn check(&mut self, outbox: &Outbox) -> Option<News> {
        let awaited = self.awaited.take()?;
        let is_late = self.is_possible() && self.is_late(outbox, awaited);
        (std::mem::replace(&mut self.is_in_use, is_late) != is_late).then(|| self.news_to_act_on())
    }

    fn is_possible(&self) -> bool {
        self.news.may_push_to_all && !self.news.route.is_direct()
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
