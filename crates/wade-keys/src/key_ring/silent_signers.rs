//! The servers of which neither they themselves nor a notary give us any key (journal/senders-that-stall.md).
//!
//! Such a server may go on sending, and each of its events needs the same key. So the time that a key is given
//! to turn up counts once for the server, and not again for each event.

use std::time::Duration;

use parking_lot::Mutex;
use quick_cache::unsync::Cache;
use ruma::{OwnedServerName, ServerName};
use tokio::time::Instant;

use super::{KeyNeed, KeyRing};

const MAX_REMEMBERED: usize = 16_384;
/// For this long after a search has failed, the next is not waited for. It takes nearly as long to fail itself.
const FAILURE_COUNTS_FOR: Duration = Duration::from_secs(10);
/// With a longer pause between two searches, the server may have been back meanwhile.
const LONGEST_PAUSE: Duration = Duration::from_mins(5);

/// For each, when the first of the searches in a row that have failed began, and when the last ended.
pub(super) struct SilentSigners(Mutex<Cache<OwnedServerName, (Instant, Instant)>>);

impl SilentSigners {
    pub(super) fn new() -> Self {
        Self(Cache::new(MAX_REMEMBERED).into())
    }

    pub(super) fn note_failure(&self, server: &ServerName, began: Instant) {
        let first = self.failures(server).map_or(began, |(first, _)| first.min(began));
        self.0.lock().insert(server.to_owned(), (first, Instant::now()));
    }

    fn failures(&self, server: &ServerName) -> Option<(Instant, Instant)> {
        self.0.lock().get(server).copied().filter(|(_, last)| last.elapsed() < LONGEST_PAUSE)
    }
}

impl KeyRing {
    /// Whether we have no key at all that could meet `need`, whatever its ID. No other copy of the event can then
    /// verify either.
    pub fn lacks_every_key(&self, need: &KeyNeed) -> bool {
        let has_any = |at| self.0.ring.read(&need.server, |held| Some(held.has_first_hand_at(at)));
        !self.trusts_witnesses() && need.at.is_some_and(|at| has_any(at) != Some(true))
    }

    /// For how long every search for a key of `server` has been in vain.
    pub fn sought_in_vain_for(&self, server: &ServerName) -> Duration {
        self.0.silent_signers.failures(server).map_or(Duration::ZERO, |(first, last)| last - first)
    }

    /// Whether we have no key that could meet `need`, and its owner or a whole search has only just failed.
    pub fn is_out_of_reach(&self, need: &KeyNeed) -> bool {
        self.has_just_failed(need)
            || self.0.owners.is_unreachable(&need.server) && self.lacks_every_key(need)
    }

    /// Whether a search for `need` has only just failed.
    pub(crate) fn has_just_failed(&self, need: &KeyNeed) -> bool {
        let failures = self.0.silent_signers.failures(&need.server);
        failures.is_some_and(|(_, last)| last.elapsed() < FAILURE_COUNTS_FOR)
            && self.lacks_every_key(need)
    }
}
