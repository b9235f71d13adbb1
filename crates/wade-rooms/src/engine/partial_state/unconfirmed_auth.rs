//! Auth events that nothing vouches for (journal/201).
//!
//! An event that was fetched only because another cites it has passed check 4 and no more. If the
//! state knows nothing of it, it may be a forgery that everyone else rejects. So it is placed like
//! any other old event, and its verdict cascades. Its citers do not wait, since nobody may be able
//! to tell the state before it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use ruma::{OwnedServerName, ServerName};
use wade_graph::{AuthEvents, Event, EventIndex, Graph, State};

use super::{Engine, intake::Arrival, lineage::Lineage};
use crate::{Need, Result};

/// One that has been replaced more often than this is a suspect too.
const STALE: usize = 64;
/// A suspect that nobody can settle stays for good, and must not make every send dearer.
const MAX_TRACED: usize = 256;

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

    /// `cited`, with each event that may yet fall with a suspect put back to the one it replaced.
    /// Resolution can raise a suspect into the state, and our users' events must not fall with it.
    pub(super) fn clear_of_suspects(&self, cited: &AuthEvents) -> Result<AuthEvents> {
        let doubtful = self.doubtful_behind(cited)?;
        let firm = |event: &Arc<Event>| {
            let mut event = event.clone();
            while doubtful.contains(&event.index)
                && let Some(slot) = event.slot()
                && let Some(replaced) = AuthEvents::load(&self.ledger, &event.auth)?.in_slot(slot)
            {
                event = self.ledger.event(replaced.index)?;
            }
            Ok(event)
        };
        cited.iter().map(firm).collect()
    }

    /// The events among `cited` and in their auth chain that are suspects, or rest on one.
    fn doubtful_behind(&self, cited: &AuthEvents) -> Result<BTreeSet<EventIndex>> {
        let Some(&oldest) = self.suspects.keys().next() else { return Ok(BTreeSet::new()) };
        let (mut unvisited, mut chain) =
            (BTreeSet::from_iter(cited.iter().map(|event| event.index)), Vec::new());
        while chain.len() < MAX_TRACED
            && let Some(index) = unvisited.pop_last().filter(|&index| index >= oldest)
        {
            let event = self.ledger.event(index)?;
            unvisited.extend(&event.auth);
            chain.push(event);
        }
        let mut doubtful = BTreeSet::new();
        for event in chain.iter().rev() {
            let is_doubtful = |index| self.suspects.contains_key(index) || doubtful.contains(index);
            if is_doubtful(&event.index) || event.auth.iter().any(is_doubtful) {
                doubtful.insert(event.index);
            }
        }
        Ok(doubtful)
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
