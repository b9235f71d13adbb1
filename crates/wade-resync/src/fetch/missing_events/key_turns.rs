//! The turns of the searches whose events have been found, and lack only the key of one server.
//!
//! No copy verifies until that key comes, and then all do. So those searches together ask at the pace of one.

use std::{collections::HashMap, time::Instant};

use ruma::{OwnedServerName, ServerName};

use super::search::{HEDGE, LONGEST_PAUSE};

#[derive(Default)]
pub(super) struct KeyTurns(HashMap<OwnedServerName, Turns>);

struct Turns {
    since: Instant,
    next: Instant,
}

impl KeyTurns {
    pub(super) fn note_keyless(&mut self, now: Instant, signer: &ServerName) {
        if !self.0.contains_key(signer) {
            self.0.retain(|_, turns| now < turns.next + LONGEST_PAUSE);
            self.0.insert(signer.to_owned(), Turns { since: now, next: now });
        }
    }

    /// Says whether any searches may have been waiting for that key.
    pub(super) fn note_verified(&mut self, signer: &ServerName) -> bool {
        self.0.remove(signer).is_some()
    }

    /// Takes the turn, or says when the next is.
    pub(super) fn take(&mut self, now: Instant, signer: &ServerName) -> Result<(), Instant> {
        match self.0.get_mut(signer) {
            Some(turns) if now < turns.next => return Err(turns.next),
            Some(turns) => turns.next = now + ((now - turns.since) / 4).clamp(HEDGE, LONGEST_PAUSE),
            None => {}
        }
        Ok(())
    }
}
