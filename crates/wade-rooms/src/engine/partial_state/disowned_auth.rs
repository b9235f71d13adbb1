//! [Unconfirmed auth events](super::unconfirmed_auth) before which no peer will tell the state.
//!
//! Synapse tells none before an event that it has rejected, and nobody does before one whose ancestors are
//! lost. So we follow its parents, as a server that joined earlier has. If they lead to a state, that
//! decides. If they lead to a lost event, it stands on its auth events, as it does everywhere else.
//!
//! A forger can make that way as long as it likes. So if it is long, and the room's state neither allows
//! the event nor rests on it, it is *disowned*: it counts as rejected until we come to either end.

use std::collections::{BTreeMap, BTreeSet};

use ruma::ServerName;
use wade_graph::{Event, EventIndex, Graph, State};

use crate::{
    Result,
    engine::{Engine, receive::authorize::AuthMode},
};

/// How many events of its auth chain are judged, and how many that cite each are looked through.
const MAX_JUDGED: usize = 32;
const MAX_TRACED: usize = 256;
/// How many ancestors without a state make the way long, and how many are followed in all.
const LONG: usize = 8;
const MAX_FOLLOWED: usize = 64;
/// The list is saved whole.
const MAX_DISOWNED: usize = 4096;

/// Each disowned event, with itself. An earlier build has the unconfirmed auth event that rests on it.
pub(crate) type Disowned = BTreeMap<EventIndex, EventIndex>;

/// What we know of the way from an event back to a known state.
#[derive(PartialEq, Eq)]
enum Way {
    Short,
    Long,
    /// It needs an event that it lacked the last time too.
    Broken,
}

impl Engine {
    /// For each time that the peers have failed to tell the state before a pending, `unconfirmed` event.
    pub(super) fn look_behind(&mut self, unconfirmed: &Event, citer: &ServerName) -> Result<()> {
        let way = self.follow_parents(unconfirmed, citer)?;
        if way == Way::Broken {
            self.reclaim(unconfirmed.index)?;
        }
        let join = self.buffer.log_row(self.log.start())?;
        let join = join.map(|row| self.buffer.meta(row.event)).transpose()?;
        let at_join = join.and_then(|it| it.under_full_state).filter(|_| !self.join.is_partial());
        let Some(at_join) = at_join.map(|result| result.after) else { return Ok(()) };
        // Each event of its auth chain has parents of its own, and is judged by those.
        let mut unvisited = BTreeSet::from([unconfirmed.index]);
        for _ in 0..MAX_JUDGED {
            let Some(index) = unvisited.pop_last() else { break };
            let event = self.buffer.event(index)?;
            if self.may_be_forged(&event, at_join, citer)? {
                unvisited.extend(&event.auth);
                self.add_unconfirmed_auth(index, citer)?;
                if index == unconfirmed.index && way == Way::Long {
                    self.disown_unless_allowed(&event, at_join)?;
                }
            }
        }
        Ok(())
    }

    /// Goes one generation further each time, since the peers may well tell the state there.
    fn follow_parents(&mut self, event: &Event, origin: &ServerName) -> Result<Way> {
        let (mut ids, mut followed) = (vec![event.id().to_owned()], Vec::new());
        while followed.len() < MAX_FOLLOWED
            && let Some(waiting) = ids.get(followed.len()).and_then(|id| self.pending.get(id))
        {
            for parent in waiting.event.prev_events() {
                if self.pending.is_needed(parent) && !ids.contains(parent) {
                    ids.push(parent.clone());
                }
            }
            followed.push(waiting.event.clone());
        }
        let mut is_long = followed.len() > LONG;
        for event in &followed {
            self.request_parents(event, origin)?;
            // Only a long chain leaves memory.
            for parent in event.prev_events() {
                is_long |= self.buffer.find(parent)?.is_some_and(|it| self.shelf.has(it));
            }
        }
        // Another event on the same way may have had it asked for only a moment ago.
        let mut cited =
            followed.iter().flat_map(|it| [it.prev_events(), it.auth_events()]).flatten();
        let nearest = cited.find(|&id| self.pending.missing.contains_key(id)).cloned();
        let lacked = self.pending.note_lacked(event.id(), nearest);
        Ok(match lacked.is_some_and(|id| self.pending.missing.contains_key(&id)) {
            true => Way::Broken,
            false if is_long => Way::Long,
            false => Way::Short,
        })
    }

    /// A forgery can cite true events, even some beside our join, which the state there does not rest
    /// on. So we also spare what the present state rests on, by other events than those of the `citer`.
    fn may_be_forged(&mut self, event: &Event, at_join: State, citer: &ServerName) -> Result<bool> {
        let meta = self.buffer.meta(event.index)?;
        let is_anothers = |it: &Event| {
            self.unconfirmed_auth.cited_by(it.index).is_none() && it.sender().server_name() != citer
        };
        Ok(meta.under_full_state.is_none()
            && !meta.fails_auth_events
            && self.is_boundary_event(event)
            && !self.may_rest_on(at_join, event.index, |_| true)?
            && !self.may_rest_on(self.current.state(), event.index, is_anothers)?)
    }

    fn disown_unless_allowed(&mut self, event: &Event, at_join: State) -> Result<()> {
        let mut is_allowed = false;
        for state in [at_join, self.current.state()] {
            is_allowed |= self.check_at(AuthMode::Full, event, &event.auth, state)?.is_ok();
        }
        if !is_allowed && self.disowned.len() < MAX_DISOWNED {
            self.disowned.insert(event.index, event.index);
            self.reassess(event)?;
            self.cascade(event.index)?;
        }
        Ok(())
    }

    /// Takes that back if the state before `event` has become known, which decides better.
    pub(crate) fn reclaim_if_state_is_known(&mut self, event: &Event) -> Result<()> {
        if self.awaits_a_verdict(event.index)
            && (self.buffer.meta(event.index)?.supplied_state.is_some()
                || self.parents(self.mode(), event)?.is_some())
        {
            self.reclaim(event.index)?;
        }
        Ok(())
    }

    fn reclaim(&mut self, event: EventIndex) -> Result<()> {
        // Asking first spares us saving a list that has not changed.
        if self.awaits_a_verdict(event) {
            let is_cleared = |it: &EventIndex, by: &mut EventIndex| [*it, *by].contains(&event);
            for (index, _) in Vec::from_iter(self.disowned.extract_if(.., is_cleared)) {
                self.reassess(&*self.buffer.event(index)?)?;
                self.cascade(index)?;
            }
        }
        Ok(())
    }

    /// Whether `event` is rejected only for want of the state before it, which is still worth seeking.
    pub(crate) fn awaits_a_verdict(&self, event: EventIndex) -> bool {
        self.disowned.iter().any(|(&it, &by)| it == event || by == event)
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
                || self.is_in(state, cited)? && counts(&*self.buffer.event(cited)?)
            {
                return Ok(true);
            }
            let citers = self.buffer.citers(cited, after)?;
            unvisited.extend(citers.last().map(|&last| (cited, last)));
            unvisited.extend(citers.into_iter().filter(|&it| seen.insert(it)).map(|it| (it, it)));
        }
        Ok(false)
    }
}
