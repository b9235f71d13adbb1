//! Keeping a user's events in order when they come back through a resident that may not have heard
//! their last words. The join does not descend from those, so their next event must (journal/245).

use std::collections::BTreeMap;

use ruma::{OwnedUserId, ServerName, UserId};
use serde::{Deserialize, Serialize};
use wade_graph::{AuthEvents, Event, EventIndex, Graph, Pdu, Slot, State};
use wade_store::rooms::OutboxIndex;

use super::{Engine, intake::Arrival, judge::Basis, lineage::Lineage};
use crate::Result;

/// How far back in a stay's outbox they are sought. Older ones have had time to be delivered.
const OUTBOX_ROWS: u32 = 1000;
/// How many changes of a user's membership are looked through, for the one that took them out.
const REACH: usize = 32;

/// For each of our users whose events may not yet descend from those of an earlier stay.
pub(super) type Partings = BTreeMap<OwnedUserId, Parting>;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Parting {
    last_words: EventIndex,
    /// Their leave or removal, unless it crossed the words. Whoever has it has heard them.
    exit: Option<EventIndex>,
    cited_by: Option<EventIndex>,
}

impl Engine {
    /// Before a new stay begins. Only the disk is consulted, so a restart changes nothing.
    pub(super) fn note_partings(&mut self) -> Result<()> {
        // Whatever cited them could not be placed either.
        if self.reception.is_denied {
            self.partings.clear();
            return Ok(());
        }
        for (user, parting) in self.partings.clone() {
            if self.is_heard(parting, self.progress.state)? {
                self.partings.remove(&user);
            }
        }
        let (archive, end) = (self.archive(), self.progress.outbox_end);
        let start = OutboxIndex(end.0.saturating_sub(OUTBOX_ROWS)).max(self.progress.outbox_floor);
        let mut last = BTreeMap::new();
        for index in archive.store.outbox(archive.number, start..end)? {
            let event = self.ledger.event(index)?;
            if event.sender().server_name() == self.identity.server_name {
                last.insert(event.sender().to_owned(), event);
            }
        }
        for (user, words) in last {
            let exit = self.exit_after(&words)?;
            self.partings.insert(user, Parting { last_words: words.index, exit, cited_by: None });
        }
        Ok(())
    }

    /// The sender's member event, if it is `words` or descends from them.
    fn exit_after(&mut self, words: &Event) -> Result<Option<EventIndex>> {
        let member = self.progress.state.event(&self.ledger, Slot::member(words.sender()))?;
        let (Some(exit), Some(place)) = (member, self.ledger.standing(words.index)?.place) else {
            return Ok(None);
        };
        // With too many events between them, the two did not cross.
        let follows = exit.index == words.index
            || self.trace(&exit, place)?.is_none_or(|trace| {
                trace.placed.iter().any(|(_, ancestor)| ancestor.index == words.index)
            });
        Ok(follows.then_some(exit.index))
    }

    /// Whether whatever has `state` before it is known to descend from the last words.
    fn is_heard(&self, parting: Parting, state: State) -> Result<bool> {
        let Some(exit) = parting.exit else { return Ok(false) };
        Lineage::of(state, REACH).includes(&self.ledger, &*self.ledger.event(exit)?)
    }

    /// Just after the join, which had `state` before it. Words from a stay that never turned full
    /// have no state, so they become edges, and the review has one for them before it needs it.
    pub(super) fn guess_at_partings(&mut self, state: State, resident: &ServerName) -> Result<()> {
        for parting in self.partings.clone().into_values() {
            let words = self.ledger.event(parting.last_words)?;
            if self.ledger.standing(words.index)?.settled.is_none()
                && !self.is_join_parent(&words)
                && !self.is_heard(parting, state)?
            {
                self.note_leap(&words);
                self.place_by_guess(&words, resident, Arrival::Fetched)?;
            }
        }
        Ok(())
    }

    /// What `user` must cite beside parents that resolve to `state`. Words whose state nobody could
    /// tell us are left out, since all that followed them would wait for it (ruling 5).
    pub(super) fn unheard(&mut self, user: &UserId, state: State) -> Result<Option<EventIndex>> {
        let Some(&parting) = self.partings.get(user) else { return Ok(None) };
        let (words, standing) = (parting.last_words, self.ledger.standing(parting.last_words)?);
        let has_state = standing.settled.is_some()
            || self.partial.is_some() && (standing.told.is_some() || self.is_guessed(words));
        let is_due = has_state && !self.is_followed(parting)? && !self.is_heard(parting, state)?;
        Ok(is_due.then_some(words))
    }

    /// Whether the sender of `event` has since come in again, by a way that knew nothing of the
    /// membership under which it was sent. Nothing that they say now descends from it (journal/303).
    pub(super) fn is_from_a_forsaken_stay(&self, event: &Event) -> Result<bool> {
        let (state, slot) = (self.progress.state, Slot::member(event.sender()));
        let entry = state.get(&self.ledger, slot)?;
        let Some(entry) = entry.filter(|entry| !event.auth.contains(&entry.event)) else {
            return Ok(false);
        };
        let current = self.ledger.event(entry.event)?;
        if current.sender() != event.sender()
            || current.origin_server_ts() <= event.origin_server_ts()
        {
            return Ok(false);
        }
        let cited = AuthEvents::load(&self.ledger, &event.auth)?;
        let own = if event.slot() == Some(slot) {
            Some(event)
        } else {
            cited.in_slot(slot).map(|it| &**it)
        };
        own.map_or(Ok(false), |own| Ok(!Lineage::of(state, REACH).includes(&self.ledger, own)?))
    }

    /// Our events descend only from those of ours that are accepted.
    fn is_followed(&mut self, parting: Parting) -> Result<bool> {
        let Some(citing) = parting.cited_by else { return Ok(false) };
        let (world, standing) = (self.world(), self.ledger.standing(citing)?);
        Ok(world.judgement(&standing).is_some() && !world.rejects(&standing))
    }

    /// The state before an event that we admit. Last words are from another stay and have no
    /// provisional state worth the name, so until the review they are left out.
    pub(super) fn derive_own(&mut self, event: &Pdu) -> Result<Option<Basis>> {
        let mut ids = event.prev_events().to_vec();
        if let Some(parting) = self.partings.get(event.sender()).filter(|_| self.partial.is_some())
        {
            let words = self.ledger.event(parting.last_words)?;
            ids.retain(|id| id != words.id());
        }
        let Some(parents) = self.parents_among(self.world(), &ids)? else { return Ok(None) };
        Ok(Some(parents.resolved_to(self.resolve_now(&parents.states)?)))
    }

    /// We have admitted `event`, after the state `before`.
    pub(super) fn note_return(&mut self, event: &Event, before: State) -> Result<()> {
        let Some(mut parting) = self.partings.get(event.sender()).copied() else { return Ok(()) };
        let words = self.ledger.event(parting.last_words)?;
        if event.prev_events().iter().any(|id| id == words.id()) {
            parting.cited_by = Some(event.index);
            self.await_reception(event.index);
            self.partings.insert(event.sender().to_owned(), parting);
        }
        // The review may yet reject what has cited them.
        if self.is_heard(parting, before)? || self.partial.is_none() && self.is_followed(parting)? {
            self.partings.remove(event.sender());
        }
        Ok(())
    }
}
