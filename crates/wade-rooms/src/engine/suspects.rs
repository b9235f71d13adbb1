//! Auth events that nothing vouches for (journal/201).
//!
//! An event that was fetched only because another cites it has passed check 4 and no more. If the
//! state knows nothing of it, it may be a forgery that everyone else rejects. So it is placed like
//! any other old event, and its verdict cascades. Its citers do not wait, since nobody may be able
//! to tell the state before it.

use std::collections::BTreeMap;

use ruma::{OwnedServerName, ServerName};
use wade_graph::{Event, EventIndex, Graph, State};

use super::{Engine, intake::Arrival, lineage::Lineage};
use crate::{Need, Result};

/// One that has been replaced more often than this is a suspect too.
const STALE: usize = 64;

/// Those that are not yet settled, each with the server that first cited it.
pub(super) type Suspects = BTreeMap<EventIndex, OwnedServerName>;

impl Engine {
    pub(super) fn find_suspects(&mut self, citer: &Event, before: State) -> Result<()> {
        let mut lineage = Lineage::of(before, STALE);
        for &cited in &citer.auth {
            if self.ledger.standing(cited)?.settled.is_none()
                && !self.suspects.contains_key(&cited)
                && !lineage.includes(&self.ledger, &*self.ledger.event(cited)?)?
            {
                let origin = citer.sender().server_name();
                self.suspects.insert(cited, origin.to_owned());
                self.question(cited, origin)?;
            }
        }
        Ok(())
    }

    /// What was fetched is pending in memory only, so a restart begins with this.
    pub(super) fn question_suspects(&mut self) -> Result<()> {
        self.suspects
            .clone()
            .iter()
            .try_for_each(|(&suspect, origin)| self.question(suspect, origin))
    }

    pub(super) fn dismiss_suspect(&mut self, settled: EventIndex) {
        if self.suspects.contains_key(&settled) {
            self.suspects.remove(&settled);
        }
    }

    fn question(&mut self, suspect: EventIndex, origin: &ServerName) -> Result<()> {
        // If it has a row already, the review is coming to it.
        if self.world().judgement(&self.ledger.standing(suspect)?).is_none() {
            let held = self.held_as_received(suspect)?;
            self.pending.add(held, origin, Need::Parent, Arrival::Fetched);
        }
        Ok(())
    }
}
