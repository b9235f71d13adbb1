//! [Unconfirmed auth events](super::unconfirmed_auth) before which no peer will tell the state.
//!
//! Synapse tells none before an event that it has rejected, and nobody does before one whose ancestors are
//! lost. So we follow its parents, as a server that joined earlier has. If they lead to a state, that
//! decides. If they lead to a lost event, it stands on its auth events, as it does everywhere else.
//!
//! The way may be of any length, and each state that is asked for in vain costs a round of requests. So the peers
//! are asked only 1, 2, 4, 8 and so on generations back.

use std::collections::BTreeSet;

use ruma::{EventId, ServerName};
use wade_graph::{Event, EventIndex, Graph, State};

use super::Judge;
use crate::{Result, engine::base::Arrival, who_reads::is_never_told};

/// How many events of its auth chain are judged, and how many that cite each are looked through.
const MAX_JUDGED: usize = 32;
const MAX_TRACED: usize = 256;

impl Judge<'_> {
    /// See [`crate::Room::look_behind`].
    pub(crate) fn look_behind_denied(&mut self, id: &EventId) -> Result<()> {
        match self.base.buffer.find(id)?.filter(|_| !self.base.join.is_partial()) {
            Some(index) => self.look_behind(&*self.base.buffer.event(index)?),
            None => Ok(()),
        }
    }

    /// For each time that the peers have failed to tell the state before the pending `event`.
    pub(crate) fn look_behind(&mut self, event: &Event) -> Result<()> {
        let Some(origin) = self.base.pending.get(event.id()).map(|it| it.origin.clone()) else {
            return Ok(());
        };
        if self.generations_behind(event).is_some() {
            self.follow_parents(event, &origin)?;
        }
        match self.base.evidence.unconfirmed_auth.cited_by(event.index) {
            Some(citer) => self.doubt_auth_chain(event, &citer),
            None => Ok(()),
        }
    }

    /// Whether the pending `event` is needed only on the way back from an event whose state is untold, and lies
    /// between two generations at which the peers are asked.
    pub(crate) fn is_passed_on_the_way_back(&mut self, event: &Event) -> bool {
        if self.generations_behind(event).is_none_or(|it| it == 0 || it.is_power_of_two()) {
            return false;
        }
        let (pending, children) = (&self.base.pending, self.base.pending.children_of(event.id()));
        pending.get(event.id()).is_some_and(|it| it.arrival == Arrival::Fetched)
            && children.iter().all(|(child, _)| pending.generations_behind(child).is_some())
    }

    pub(crate) fn follow_parents(&mut self, event: &Event, origin: &ServerName) -> Result<()> {
        self.base.request_parents(event, origin)?;
        // It may be shelved before those that were stored already are looked at.
        if let Some(own) = self.base.pending.generations_behind(event.id()) {
            for parent in event.prev_events() {
                self.base.pending.put_behind(parent, own + 1);
            }
        }
        Ok(())
    }

    /// How far the pending `event` lies behind an unconfirmed auth event or a boundary event that was set aside.
    fn generations_behind(&mut self, event: &Event) -> Option<u32> {
        if self.base.evidence.unconfirmed_auth.is_empty() && !self.base.is_boundary_event(event) {
            return None;
        }
        let generations = if self.base.evidence.unconfirmed_auth.cited_by(event.index).is_some() {
            0
        } else if let Some(known) = self.base.pending.generations_behind(event.id()) {
            known
        } else {
            let children = self.base.pending.children_of(event.id());
            let nearest = children
                .iter()
                .filter_map(|(it, _)| self.base.pending.generations_behind(it))
                .min()?;
            self.base.supplied.has_given_up_on_auth = false;
            nearest + 1
        };
        self.base.pending.put_behind(event.id(), generations);
        Some(generations)
    }

    /// Ends the check of the unconfirmed auth events if the peers have failed to tell every state on the ways back.
    pub(crate) fn give_up_on_unconfirmed_auth(&mut self) -> Result<()> {
        if !self.base.checks_auth_events() {
            return Ok(());
        }
        for id in self.base.pending.boundary_events.keys() {
            if let Some((index, meta)) = self.base.buffer.find_meta(id)?
                && (self.base.pending.generations_behind(id).is_some()
                    || self.base.evidence.unconfirmed_auth.cited_by(index).is_some())
                && !is_never_told(&meta)
            {
                return Ok(());
            }
        }
        self.base.supplied.has_given_up_on_auth = true;
        Ok(())
    }

    fn doubt_auth_chain(&mut self, unconfirmed: &Event, citer: &ServerName) -> Result<()> {
        let join = self.base.latest_join()?;
        let join = join.map(|join| self.base.buffer.meta(join)).transpose()?;
        let at_join =
            join.and_then(|it| it.under_full_state).filter(|_| !self.base.join.is_partial());
        let Some(at_join) = at_join.map(|result| result.after) else { return Ok(()) };
        // Each event of its auth chain has parents of its own, and is judged by those.
        let mut unvisited = BTreeSet::from([unconfirmed.index]);
        for _ in 0..MAX_JUDGED {
            let Some(index) = unvisited.pop_last() else { break };
            let event = self.base.buffer.event(index)?;
            if self.may_be_forged(&event, at_join, citer)? {
                unvisited.extend(&event.auth);
                self.add_unconfirmed_auth(index, citer)?;
            }
        }
        Ok(())
    }

    /// A forgery can cite true events, even some beside our join, which the state there does not rest
    /// on. So we also spare what the present state rests on, by other events than those of the `citer`.
    fn may_be_forged(&mut self, event: &Event, at_join: State, citer: &ServerName) -> Result<bool> {
        let meta = self.base.buffer.meta(event.index)?;
        let is_anothers = |it: &Event| {
            self.base.evidence.unconfirmed_auth.cited_by(it.index).is_none()
                && it.sender().server_name() != citer
        };
        Ok(meta.under_full_state.is_none()
            && !meta.fails_auth_events
            && self.base.is_boundary_event(event)
            && !self.may_rest_on(at_join, event.index, |_| true)?
            && !self.may_rest_on(self.present.current.state(), event.index, is_anothers)?)
    }

    /// Whether an event of `state` that `counts` is `event` or rests on it, or too much cites it to tell.
    fn may_rest_on(
        &self,
        state: State,
        event: EventIndex,
        counts: impl Fn(&Event) -> bool,
    ) -> Result<bool> {
        let (mut unvisited, mut seen) = (vec![(event, event)], BTreeSet::from([event]));
        while let Some((cited, after)) = unvisited.pop() {
            if seen.len() > MAX_TRACED
                || self.is_in(state, cited)? && counts(&*self.base.buffer.event(cited)?)
            {
                return Ok(true);
            }
            let citers = self.base.buffer.citers(cited, after)?;
            unvisited.extend(citers.last().map(|&last| (cited, last)));
            unvisited.extend(citers.into_iter().filter(|&it| seen.insert(it)).map(|it| (it, it)));
        }
        Ok(false)
    }
}
