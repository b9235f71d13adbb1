//! Setting and lifting [seals](crate::seal).

use std::collections::BTreeSet;

use ruma::ServerName;
use wade_graph::{AuthEvents, Event, EventIndex, Graph, Pdu, Prefix, RoomState, State};
use wade_store::rooms::LogIndex;

use crate::{
    Result,
    engine::base::{Base, agenda::merges::Merge},
    full_state::full,
    seal::{Seal, Seals},
};

impl Base {
    /// Whether we know the state after `event` only from a participation that is still sealed. A merge
    /// with it would show that state to the members of one that may be made up.
    pub(crate) fn has_sealed_state(&mut self, event: EventIndex) -> Result<bool> {
        if self.participation.seals.unconfirmed().all(|seal| event >= seal.until) {
            return Ok(false);
        }
        let meta = self.buffer.meta(event)?;
        let is_told_anew = meta.supplied_state.is_some() && !self.supplied.is_earlier(event);
        Ok(meta.under_full_state.is_some() && !is_told_anew)
    }

    /// Whether the present participation may rest on a made-up past, beside one that is sealed. A state
    /// that was worked out from the events of both would show the sealed one to its members.
    pub(crate) fn may_be_made_up(&self) -> bool {
        self.participation.seals.unconfirmed().next().is_some()
            && !self.evidence.unproven.all.is_empty()
    }

    /// Whether [`Self::has_sealed_state`] is so of a parent of `event`, whose state must then come from a peer.
    pub(crate) fn follows_sealed_state(&mut self, event: &Pdu) -> Result<bool> {
        for parent in event.prev_events() {
            if let Some(parent) = self.buffer.find(parent)?
                && self.has_sealed_state(parent)?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// See [`crate::Room::lift_seals_of`].
    pub(crate) fn lift_seals_if_latest(
        &mut self,
        server: &ServerName,
        join: EventIndex,
    ) -> Result<()> {
        if self.latest_join()? == Some(join) {
            let earlier = Seals::clone(&self.participation.seals);
            self.lift_seals_of(server, self.log.participation());
            self.look_again_at_unsealed(&earlier)?;
            self.pending.look_at_all();
        }
        Ok(())
    }

    /// `server` has confirmed the state at our join. It could itself pass on whatever it was given.
    pub(crate) fn lift_seals_of(&mut self, server: &ServerName, participation: u32) {
        if self.participation.seals.unconfirmed().any(|seal| seal.servers.contains(server)) {
            self.participation.seals.confirm(participation, |seal| seal.servers.contains(server));
        }
    }

    /// `state` is the full state after our join.
    pub(crate) fn lift_seals_that_lead_to(&mut self, state: State) -> Result<()> {
        let earlier = Seals::clone(&self.participation.seals);
        for seal in earlier.unconfirmed() {
            if state != State::EMPTY && self.leads_to(seal, state)? {
                self.participation
                    .seals
                    .confirm(self.log.participation(), |it| it.until == seal.until);
            }
        }
        self.look_again_at_unsealed(&earlier)
    }

    /// For those of the `earlier` seals that have been lifted since. Under a seal no new state was
    /// derived, and the present witnesses were not heard.
    pub(crate) fn look_again_at_unsealed(&mut self, earlier: &Seals) -> Result<()> {
        for seal in earlier.unconfirmed() {
            if self.participation.seals.unconfirmed().any(|it| it.until == seal.until) {
                continue;
            }
            let participation = seal.log_end.participation();
            self.reauthorize_from(LogIndex::start_of(participation));
            for event in self.supplied.at().clone() {
                let row = self.buffer.meta(event)?.log_index;
                if row.map(LogIndex::participation) == Some(participation)
                    && !self.supplied.unchecked().contains_key(&event)
                {
                    self.supplied.check(event, &self.identity.server_name);
                }
            }
        }
        Ok(())
    }

    /// The states after the parents of `event`, if it has been authorized under a seal that covers them
    /// too. A correction must reach it, and only that participation's own witnesses can make one.
    pub(crate) fn sealed_parents(&mut self, event: &Event) -> Result<Option<Merge>> {
        if !self.has_sealed_state(event.index)? {
            return Ok(None);
        }
        let mut states = Vec::new();
        for parent in event.prev_events() {
            match self.buffer.find_meta(parent)? {
                Some((parent, meta)) if self.has_sealed_state(parent)? => {
                    states.extend(meta.under_full_state.map(|result| result.after));
                }
                _ => return Ok(None),
            }
        }
        Ok(Some(Merge::from_iter(states)))
    }

    /// Whether proven events, each allowed by what came before it, turn the sealed state into one that
    /// has all of `new`. Only later events are played, or an old join rule could be brought back.
    fn leads_to(&mut self, seal: &Seal, new: State) -> Result<bool> {
        let changes = seal.state.diff(&self.buffer, new, Prefix::ALL)?;
        let entries = Vec::from_iter(changes.iter().filter_map(|change| change.new));
        let mut unvisited = BTreeSet::from_iter(entries.iter().map(|entry| entry.event));
        let mut later = BTreeSet::new();
        while let Some(index) = unvisited.pop_last() {
            let event = self.buffer.event(index)?;
            if event.depth() > seal.depth && !self.evidence.unproven.contains(index) {
                unvisited.extend(&event.auth);
                later.insert((event.depth(), index));
            }
        }
        let (mut state, none) = (seal.state, AuthEvents::default());
        for (_, index) in later {
            let event = self.buffer.event(index)?;
            if let (Some(entry), Ok(slots)) = (event.entry(), event.auth_slots(self.version))
                && let rules =
                    AuthEvents::select(&self.buffer, RoomState::Full(full(state)), &slots, &none)?
                && rules.check(self.version, &event).is_ok()
            {
                state = state.with(&mut self.buffer, entry)?;
            }
        }
        for entry in entries {
            if state.get(&self.buffer, entry.slot)? != Some(entry) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
