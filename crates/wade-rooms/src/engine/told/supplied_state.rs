//! Peer-supplied states, and correcting them when another peer proves them wrong.
//!
//! They outlast the participation in which they were supplied. If we join again after a short
//! absence, the new state is worked out from the old ones, and so has any lie that they have.

use ruma::{EventId, ServerName};
use wade_graph::{EventIndex, Graph, State, cites};
use wade_store::rooms::LogIndex;

use super::Corrections;
use crate::{Error, Result, status::Suspects};

impl Corrections<'_> {
    /// Takes a `state` that needs no edits, from a witness or from the room's history.
    pub(crate) fn supply_state(
        &mut self,
        id: &EventId,
        state: State,
        source: &ServerName,
    ) -> Result<()> {
        self.supply_believed(id, state, Some(state), source)
    }

    /// Takes the `state` that we have made of the word of `source`, and if that is a witness, the word
    /// as it was `told`.
    pub(crate) fn supply_believed(
        &mut self,
        id: &EventId,
        state: State,
        told: Option<State>,
        source: &ServerName,
    ) -> Result<()> {
        let index = self.base.buffer.find(id)?.ok_or_else(|| Error::Lacks(id.to_owned()))?;
        // A state that we have derived is the truth, even if it is empty.
        if source != self.base.identity.server_name {
            self.judge().check_create(state)?;
        }
        let completed = self.with_what_our_join_cites(index, state, source)?;
        let (believed, state) = (state, self.judge().without_unlisted(index, completed)?);
        let told = match told {
            Some(told) if told != believed => Some(self.judge().without_unlisted(index, told)?),
            unedited => unedited.and(Some(state)),
        };
        let meta = self.base.buffer.meta(index)?;
        if meta.supplied_state.is_none() && meta.under_full_state.is_none() {
            self.base.buffer.set_supplied_and_told(index, state, told)?;
            self.base.supplied.insert(index);
            self.await_parents(index)?;
            self.check_when_used(index, state, source)?;
            if self.base.join.is_partial() {
                *self.base.supplied.awaits_witnesses = true;
            }
            let is_in_use =
                self.base.pending.get(id).is_some() || self.base.has_assumed_state(index);
            if let Some(row) = meta.log_index.filter(|&row| row < self.base.log.floor())
                && meta.provisional.is_some()
                && !is_in_use
            {
                self.base.supplied.earlier.insert(index, row.participation());
                self.base.reauthorize_from(LogIndex::start_of(row.participation()));
            }
        } else if let Some(told) = told.filter(|_| !meta.has_known_full_state()) {
            self.replace_guess(index, state, told)?;
            self.base.supplied.check(index, source);
        }
        self.base.supplied.stop_wanting(index);
        self.base.pending.stop_waiting(&self.base.buffer.event(index)?.pdu);
        self.base.pending.look_again(id);
        self.base.join.record_supplied(state);
        self.base.close_boundary_event(index, id);
        Ok(())
    }

    /// The resident's template was its word on the state at our join too. So if it has now told that `state`
    /// without a member event that the join cites, or with an older one, it contradicts itself.
    fn with_what_our_join_cites(
        &mut self,
        event: EventIndex,
        mut state: State,
        source: &ServerName,
    ) -> Result<State> {
        let id = self.base.buffer.event(event)?.id().to_owned();
        let resync = self.base.join.resync().filter(|it| {
            it.resident == source && (it.join == id || it.join_parents == [id.clone()])
        });
        let join = resync.map(|it| it.join.clone());
        let Some(join) = join.map(|id| self.base.buffer.find(&id)).transpose()?.flatten() else {
            return Ok(state);
        };
        for &cited in self.base.buffer.event(join)?.auth.iter().filter(|&&it| it != event) {
            let Some(entry) = self.base.buffer.event(cited)?.entry() else { continue };
            let is_lacking = match state.get(&self.base.buffer, entry.slot)? {
                Some(told) => told != entry && cites(&self.base.buffer, entry, told)?,
                None => true,
            };
            if is_lacking
                && entry.membership.is_some()
                && !self.base.buffer.meta(cited)?.is_rejected()
            {
                state = state.with(&mut self.base.buffer, entry)?;
            }
        }
        Ok(state)
    }

    /// A restart and a new participation both forget what was being asked for.
    pub(crate) fn resume_asking_for_assumed_states(&mut self) -> Result<()> {
        for index in self.base.supplied.wanted.clone() {
            match self.base.buffer.meta(index)?.under_full_state {
                Some(_) => self.base.supplied.stop_wanting(index),
                None => {
                    let event = self.base.buffer.event(index)?;
                    self.history().ask_for_state_before(&event);
                }
            }
        }
        Ok(())
    }

    pub(crate) fn mark_checked(&mut self, supplied_at: EventIndex) {
        self.base.supplied.mark_checked(supplied_at);
    }

    /// Marks those of `checked` that have not become suspect since the check, which knew of these `suspects`.
    pub(crate) fn end_check(&mut self, checked: Vec<EventIndex>, suspects: &Suspects) {
        for event in checked {
            if suspects.contains(&event) || !self.base.supplied.suspects.contains(&event) {
                self.mark_checked(event);
            }
        }
    }

    pub(crate) fn stop_awaiting_witnesses(&mut self) {
        // A wait that was meant for an earlier participation ends nothing in this one.
        if self.base.supplied.awaits_witnesses() && !self.base.join.is_partial() {
            *self.base.supplied.awaits_witnesses = false;
        }
    }

    /// The history can settle a state too, and then no witness is needed.
    pub(crate) fn stop_awaiting_witnesses_if_checked(&mut self) {
        if self.base.supplied.unchecked.is_empty() && !self.base.agenda.reauth.is_under_way() {
            self.stop_awaiting_witnesses();
        }
    }

    /// Puts `state` in the place of whatever was supplied before `event`. Who reads goes by `known`
    /// from now on. Without that it is a guess, which does not overrule a witness.
    pub(super) fn overrule_supplied_state(
        &mut self,
        event: EventIndex,
        state: State,
        known: Option<State>,
    ) -> Result<()> {
        let meta = self.base.buffer.meta(event)?;
        let is_no_worse = known.is_some() || meta.grounds.told.is_none();
        let Some(supplied) = meta.supplied_state.filter(|_| is_no_worse) else { return Ok(()) };
        if !self.judge().is_same_state(supplied, state)? {
            self.judge().replace_supplied_state(event, supplied, state)?;
        }
        let meta = self.base.buffer.meta(event)?;
        let known = if known == Some(state) { meta.supplied_state } else { known };
        match (meta.grounds.told, known) {
            (_, None) => Ok(()),
            (Some(told), Some(known)) if self.judge().is_same_state(told, known)? => Ok(()),
            _ => {
                self.base.buffer.set_told_state(event, known)?;
                self.judge().reauthorize_from_supplied(event)
            }
        }
    }

    /// After re-authorization: the servers that a lie hid are owed what our users sent meanwhile.
    pub(crate) fn add_hidden_destinations(&mut self) -> Result<()> {
        if !std::mem::take(&mut *self.base.supplied.was_corrected) {
            return Ok(());
        }
        let join = self.base.latest_join()?;
        let join = join.map(|join| self.base.buffer.meta(join)).transpose()?;
        let at_join = join.and_then(|meta| meta.under_full_state).map_or(State::EMPTY, |j| j.after);
        self.outbox().complete_destinations(at_join)
    }

    /// Drops a peer's word where the event's parents have turned up after all.
    pub(crate) fn forget_supplied_state(&mut self, event: EventIndex) -> Result<()> {
        if self.base.supplied.at.contains(&event) {
            self.base.supplied.remove(event);
            self.base.buffer.set_supplied_state(event, None)?;
        }
        Ok(())
    }
}
