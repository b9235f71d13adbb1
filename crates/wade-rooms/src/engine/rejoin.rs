//! Keeping a user's events in order when they come back through a resident that may not have heard
//! their last words. The join does not descend from those, so our next event must (journal/132).

use std::sync::Arc;

use wade_graph::{Event, Graph, Membership, Pdu, Slot, State};
use wade_store::rooms::Speaker;

use super::{
    Engine,
    judge::{Basis, World},
};
use crate::Result;

impl Engine {
    /// Before a new stay begins with `join`, for which the resident gave `state`.
    pub(super) fn note_unheard(&mut self, join: &Event, state: State) -> Result<()> {
        *self.unheard = None;
        let Some(last) = self.last_words_of_joiner(join)? else { return Ok(()) };
        let theirs = state.get(&self.ledger, Slot::member(join.sender()))?;
        let is_behind = theirs.is_none_or(|entry| entry.membership == Some(Membership::Join));
        let was_beside_removal = theirs.is_some_and(|entry| entry.event != last.index)
            && self.heads.indexes().any(|head| head == last.index);
        let standing = self.ledger.standing(last.index)?;
        if (is_behind || was_beside_removal)
            && World::Settled.judgement(&standing).is_some()
            && !World::Settled.rejects(&standing)
        {
            *self.unheard = Some(last.index);
        }
        Ok(())
    }

    /// After a restart, only a leave is remembered.
    fn last_words_of_joiner(&mut self, join: &Event) -> Result<Option<Arc<Event>>> {
        if let Some(hash) = self.signed.get(&Speaker::of(join.sender())).copied() {
            return self.ledger.find(&hash.event_id())?.map(|i| self.ledger.event(i)).transpose();
        }
        let member = self.progress.state.event(&self.ledger, Slot::member(join.sender()))?;
        Ok(member.filter(|member| member.sender() == join.sender()))
    }

    /// The state before an event that we admit. The last words are from another stay and have no
    /// provisional state, so until the review they are left out.
    pub(super) fn derive_own(&mut self, event: &Pdu) -> Result<Option<Basis>> {
        let (world, mut ids) = (self.world(), event.prev_events().to_vec());
        if let Some(unheard) = *self.unheard {
            let unheard = self.ledger.event(unheard)?;
            if world.judgement(&self.ledger.standing(unheard.index)?).is_none() {
                ids.retain(|id| id != unheard.id());
            }
        }
        let Some(parents) = self.parents_among(world, &ids)? else { return Ok(None) };
        Ok(Some(parents.resolved_to(self.resolve_now(&parents.states)?)))
    }

    pub(super) fn note_unheard_cited(&mut self, event: &Pdu) -> Result<()> {
        let Some(unheard) = *self.unheard else { return Ok(()) };
        let unheard = self.ledger.event(unheard)?;
        let is_ours = event.sender().server_name() == self.identity.server_name;
        if is_ours && event.prev_events().iter().any(|id| id == unheard.id()) {
            *self.unheard = None;
        }
        Ok(())
    }
}
