//! The events that have passed lately, so that a copy costs a hash and no more.
//!
//! Events are told apart by their bytes and not by their IDs. So a spoiled copy, or a false claim
//! to carry an event, cannot keep the real one out.

use std::{
    collections::{HashMap, HashSet},
    hash::{BuildHasher, RandomState},
    mem,
    sync::LazyLock,
};

use ruma::ServerName;
use wade_graph::Pdu;

/// Between this many events and twice as many are remembered: ten seconds and more at the peak.
const GENERATION: usize = 3500;

/// Beyond those, between this many and twice as many are remembered without their senders, in a mebibyte.
/// That is minutes of an overload. A copy that comes later still is parsed, and found in the store.
const LONG_GENERATION: usize = 16 * GENERATION;

/// Its keys are secret, so nobody can make two strings collide.
static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Print(u64);

impl Print {
    pub(super) fn of(json: &str) -> Self {
        Self(HASHER.hash_one(json))
    }

    #[expect(clippy::disallowed_methods, reason = "only a hash is taken")]
    pub(super) fn of_event(event: &Pdu) -> Self {
        Self::of(event.json().get())
    }

    fn of_server(server: &ServerName) -> Self {
        Self::of(server.as_str())
    }
}

/// With each event, the neighbours that have sent it to us.
#[derive(Default)]
pub(super) struct Seen {
    recent: HashMap<Print, Vec<Print>>,
    older: HashMap<Print, Vec<Print>>,
    /// The later generation first.
    long_past: [HashSet<Print>; 2],
}

impl Seen {
    pub(super) fn contains(&self, event: Print) -> bool {
        self.senders(event).is_some() || self.is_long_past(event)
    }

    fn is_long_past(&self, event: Print) -> bool {
        self.long_past.iter().any(|generation| generation.contains(&event))
    }

    pub(super) fn came_from(&self, event: Print, neighbour: &ServerName) -> bool {
        self.senders(event).is_some_and(|senders| senders.contains(&Print::of_server(neighbour)))
    }

    /// Notes an event that is in our log, and gives the neighbours that have sent it.
    pub(super) fn note(&mut self, event: Print) -> &mut Vec<Print> {
        if self.recent.len() >= GENERATION {
            if self.long_past[0].len() + self.older.len() > LONG_GENERATION {
                self.long_past[1] = mem::take(&mut self.long_past[0]);
            }
            self.long_past[0].extend(self.older.keys());
            self.older = mem::take(&mut self.recent);
        }
        self.recent.entry(event).or_insert_with(|| self.older.remove(&event).unwrap_or_default())
    }

    /// Notes a copy, and says whether it is the first.
    pub(super) fn note_from(&mut self, event: Print, neighbour: &ServerName) -> bool {
        if self.is_long_past(event) {
            return false;
        }
        let (is_first, neighbour) = (!self.contains(event), Print::of_server(neighbour));
        let senders = self.note(event);
        if !senders.contains(&neighbour) {
            senders.push(neighbour);
        }
        is_first
    }

    /// For an event that the room did not take after all.
    pub(super) fn forget(&mut self, event: Print) {
        self.recent.remove(&event);
        self.older.remove(&event);
        self.long_past.iter_mut().for_each(|generation| _ = generation.remove(&event));
    }

    fn senders(&self, event: Print) -> Option<&Vec<Print>> {
        self.recent.get(&event).or_else(|| self.older.get(&event))
    }
}
