//! Taking events from peers, and moving each on as soon as what it waits for is there.

use std::{cmp::Reverse, collections::HashSet, sync::Arc};

use ruma::{EventId, ServerName};
use wade_graph::{Body, Event, Graph, Pdu, Verified};

use super::{
    Demand, Engine,
    judge::{Basis, World},
};
use crate::{Error, Need, Result, Want};

/// After a restart or a resync, every pending event is ready at once.
const MOST_OWED_STEPS: usize = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Arrival {
    /// In a transaction. It is on disk when that is acknowledged.
    Pushed,
    /// In answer to a request. Only what is wanted, or comes to be wanted by the rest, is kept.
    Fetched,
}

impl Engine {
    pub(crate) fn receive(
        &mut self,
        mut events: Vec<Verified>,
        origin: &ServerName,
        arrival: Arrival,
    ) -> Result<()> {
        events.retain(|event| event.room_id() == self.archive().id);
        match arrival {
            Arrival::Pushed
                if !self.pending.has_room_for(origin) && !self.follow_on(&events)? =>
            {
                Err(Error::Busy)
            }
            Arrival::Pushed => events.into_iter().try_for_each(|e| self.take_pushed(e, origin)),
            Arrival::Fetched if !self.pending.may_fetch_from(origin) => Err(Error::Busy),
            Arrival::Fetched => self.take_fetched(events, origin),
        }
    }

    /// Whether none of `events` will have to wait. Those are welcome however many others do wait,
    /// since they may be what the others wait for.
    fn follow_on(&mut self, events: &[Verified]) -> Result<bool> {
        let mut earlier = HashSet::new();
        for event in events {
            for parent in event.prev_events().iter().filter(|&id| !earlier.contains(&**id)) {
                let found = self.ledger.find_standing(parent)?;
                if found.is_none_or(|(_, standing)| self.world().judgement(&standing).is_none()) {
                    return Ok(false);
                }
            }
            for cited in event.auth_events().iter().filter(|&id| !earlier.contains(&**id)) {
                if self.ledger.find(cited)?.is_none() {
                    return Ok(false);
                }
            }
            earlier.insert(event.id());
        }
        Ok(true)
    }

    fn take_pushed(&mut self, event: Verified, origin: &ServerName) -> Result<()> {
        if let Some(index) = self.held_copy(&event)? {
            let is_placed = self.world().judgement(&self.ledger.standing(index)?).is_some();
            // It is in the state that we joined with, or in history: placing it would cost a
            // request for the state before it.
            let is_past = self.progress.horizon.is_after(&event);
            if is_placed || is_past && self.pending.get(event.id()).is_none() {
                return Ok(());
            }
        }
        self.pending.add(event, origin, Need::Parent, Arrival::Pushed);
        Ok(())
    }

    fn take_fetched(&mut self, mut events: Vec<Verified>, origin: &ServerName) -> Result<()> {
        // Each one makes its own parents and auth events wanted, so the newest go first.
        events.sort_by_key(|event| Reverse(event.depth()));
        let mut unwanted = usize::MAX;
        while events.len() < unwanted {
            unwanted = events.len();
            for event in std::mem::take(&mut events) {
                let Some(need) = self.pending.need_for(event.id()) else {
                    events.push(event);
                    continue;
                };
                let id = event.id().to_owned();
                self.pending.add(event, origin, need, Arrival::Fetched);
                self.advance(&id)?;
            }
        }
        Ok(())
    }

    /// Looks at the events that are ready, and while there is time at those that they set free, so
    /// that a long cascade is no stall. Putting off the former would only let senders outrun us.
    pub(crate) fn advance_while(&mut self, has_time: impl Fn() -> bool) -> Result<()> {
        self.pending.resume_deferred(self.heads.vacancies());
        let mut owed = 0..self.pending.ready().min(MOST_OWED_STEPS);
        while (owed.next().is_some() || has_time())
            && let Some(id) = self.pending.next_ready()
        {
            self.advance(&id)?;
        }
        self.refresh_current()
    }

    /// Takes a pending event as far as it can go, and says what it waits for.
    fn advance(&mut self, id: &EventId) -> Result<()> {
        let Some(waiting) = self.pending.get(id) else { return Ok(()) };
        let (copy, origin) = (waiting.event.clone(), waiting.origin.clone());
        let need = waiting.need;
        // Anyone can replay an old event. Only its own server can have it shown as news.
        let is_replay = self.is_edge(&copy) && origin != copy.sender().server_name();
        let arrival = if is_replay { Arrival::Fetched } else { waiting.arrival };

        let held = self.hold_or_want(&copy, &origin)?;
        match held {
            Some(_) if need == Need::Auth => self.pending.remove(id),
            Some(event) => self.place_or_want(&event, &origin, arrival)?,
            // Asking for the parents meanwhile saves a round trip.
            None if need == Need::Parent && !self.is_edge(&copy) && self.heads.vacancies() > 0 => {
                self.want_parents(&copy, &origin)?
            }
            None => {}
        }
        Ok(())
    }

    fn hold_or_want(&mut self, copy: &Verified, origin: &ServerName) -> Result<Option<Arc<Event>>> {
        if let Some(index) = self.held_copy(copy)? {
            return self.ledger.event(index).map(Some);
        }
        match self.authorizers(copy)? {
            Ok(auth) => self.store_event(copy.clone(), auth, Demand::Soon).map(Some),
            Err(lacking) => {
                let want = self.want(Need::Auth, copy, origin);
                lacking.iter().for_each(|id| self.pending.want(id, want.clone()));
                Ok(None)
            }
        }
    }

    fn place_or_want(
        &mut self,
        event: &Event,
        origin: &ServerName,
        arrival: Arrival,
    ) -> Result<()> {
        // What it cites may have been cleared since, and no index leads from there to a message.
        if self.ledger.standing(event.index)?.unsound && self.reassess(event)? {
            self.cascade(event.index)?;
        }
        let (world, standing) = (self.world(), self.ledger.standing(event.index)?);
        if world.judgement(&standing).is_some() {
            self.pending.remove(event.id());
            return Ok(());
        }
        if standing.told.is_none() && self.would_crowd_the_heads(event)? {
            self.pending.defer(event.id());
            return Ok(());
        }
        let parents = if self.is_join_parent(event) { None } else { self.parents(world, event)? };
        if let Some(parents) = parents {
            let Some(state) = self.resolve_if_cheap(&parents.states)? else {
                self.merges.request(parents.states, Some(event.id().to_owned()));
                return Ok(());
            };
            if self.partial.is_none() {
                self.forget_told(event.index)?;
            }
            let judgement = self.place(event, parents.resolved_to(state), arrival)?;
            self.push_out_if_lost(event, judgement)?;
        } else if let Some(state) = standing.told.filter(|_| self.partial.is_none()) {
            self.bridge(event);
            let judgement = self.place(event, Basis::firm(state), arrival)?;
            self.seek_holes(event, origin)?;
            self.push_out_if_lost(event, judgement)?;
        } else if standing.unsound && !self.pending.is_wanted(event.id()) {
            // Anyone can send these, so they are not worth a request until something cites them.
            event.prev_events().iter().for_each(|parent| self.pending.wait(event.id(), parent));
        } else if standing.told.is_some() || self.is_edge(event) && self.may_guess() {
            self.bridge(event);
            self.place_by_guess(event, origin, arrival)?;
            self.seek_holes(event, origin)?;
        } else if self.is_edge(event) {
            event.prev_events().iter().for_each(|parent| self.pending.wait(event.id(), parent));
            self.pending.edges.insert(event.id().to_owned(), origin.to_owned());
        } else {
            self.want_parents(event, origin)?;
        }
        self.announce()
    }

    /// A banned user can mint heads on old parents for ever, and no plain peer merges them away. So
    /// in a crowd, what the current state would hide waits until something cites it (ruling 3).
    fn would_crowd_the_heads(&mut self, event: &Event) -> Result<bool> {
        let (world, current) = (self.world(), self.progress.state);
        Ok(self.heads.vacancies() == 0
            && world == World::Settled
            && !self.pending.is_wanted(event.id())
            && self.check_at(world, event, &event.auth, current)?.is_err())
    }

    /// Whether we would sooner be told the state before it than follow its parents.
    pub(super) fn is_edge(&self, pdu: &Pdu) -> bool {
        self.progress.horizon.is_after(pdu) || self.is_join_parent(pdu)
    }

    pub(super) fn want_parents(&mut self, child: &Pdu, origin: &ServerName) -> Result<()> {
        child.prev_events().iter().try_for_each(|parent| self.want_parent(parent, child, origin))
    }

    pub(super) fn want_parent(
        &mut self,
        parent: &EventId,
        child: &Pdu,
        origin: &ServerName,
    ) -> Result<()> {
        // A child is looked at again whenever any of its ten parents gets further.
        if self.pending.is_wanted_by(parent, child.id()) {
            return Ok(());
        }
        let is_on_its_way =
            self.pending.get(parent).is_some() || self.pending.wants.contains_key(parent);
        if !is_on_its_way && let Some((index, standing)) = self.ledger.find_standing(parent)? {
            if self.world().judgement(&standing).is_some() {
                return Ok(());
            }
            // An outlier needs only to be placed.
            let held = self.held_as_received(index)?;
            self.pending.add(held, origin, Need::Parent, Arrival::Fetched);
        }
        self.pending.want(parent, self.want(Need::Parent, child, origin));
        Ok(())
    }

    /// A held event, in the form in which it can be pending.
    pub(super) fn held_as_received(&mut self, index: wade_graph::EventIndex) -> Result<Verified> {
        let pdu = self.ledger.event(index)?.pdu.clone();
        let body = self.ledger.find_copy(pdu.id())?.map_or(Body::Stripped, |(_, body)| body);
        Ok(Verified::from_storage(pdu, body))
    }

    pub(super) fn want(&self, need: Need, by: &Pdu, origin: &ServerName) -> Want {
        let author = by.sender().server_name();
        let author = if author == self.identity.server_name { origin } else { author }.to_owned();
        Want { need, wanted_by: by.id().to_owned(), origin: origin.to_owned(), author }
    }
}
