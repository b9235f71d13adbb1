//! [Unconfirmed auth events](super::unconfirmed_auth) before which no peer will tell the state.
//!
//! Synapse tells none before an event that it has rejected. So if the room's state neither allows such
//! an event nor rests on it, it is *disowned*: it counts as rejected until we learn that state after all.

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
/// The list is saved whole.
const MAX_DISOWNED: usize = 4096;

/// Each disowned event, with the unconfirmed auth event that is it or rests on it.
pub(crate) type Disowned = BTreeMap<EventIndex, EventIndex>;

impl Engine {
    /// A forgery can cite true events, even some beside our join, which the state there does not rest
    /// on. So we also spare what the present state rests on, by other events than those of the `citer`.
    pub(super) fn disown_forgeries_behind(
        &mut self,
        unconfirmed: &Event,
        citer: &ServerName,
    ) -> Result<()> {
        let is_anothers =
            |it: &Event| it.index != unconfirmed.index && it.sender().server_name() != citer;
        let join = self.buffer.log_row(self.log.start())?;
        let join = join.map(|row| self.buffer.meta(row.event)).transpose()?;
        let Some(at_join) = join.and_then(|it| it.under_full_state) else { return Ok(()) };
        let mut unvisited = BTreeSet::from([unconfirmed.index]);
        for _ in 0..MAX_JUDGED {
            let Some(index) = unvisited.pop_last() else { break };
            let (event, meta) = (self.buffer.event(index)?, self.buffer.meta(index)?);
            if self.join.is_partial()
                || self.disowned.len() >= MAX_DISOWNED
                || meta.under_full_state.is_some()
                || meta.fails_auth_events
                || !self.is_boundary_event(&event)
                || self.may_rest_on(at_join.after, index, |_| true)?
                || self.may_rest_on(self.current.state(), index, is_anothers)?
            {
                continue;
            }
            unvisited.extend(&event.auth);
            let mut is_allowed = false;
            for state in [at_join.after, self.current.state()] {
                is_allowed |= self.check_at(AuthMode::Full, &event, &event.auth, state)?.is_ok();
            }
            if !is_allowed {
                self.disowned.insert(index, unconfirmed.index);
                self.reassess(&event)?;
                self.cascade(index)?;
            }
        }
        Ok(())
    }

    /// Takes that back if the state before `event` has become known, which decides better.
    pub(crate) fn reclaim_if_state_is_known(&mut self, event: &Event) -> Result<()> {
        if self.awaits_a_verdict(event.index)
            && (self.buffer.meta(event.index)?.supplied_state.is_some()
                || self.parents(self.mode(), event)?.is_some())
        {
            let is_cleared =
                |it: &EventIndex, by: &mut EventIndex| [*it, *by].contains(&event.index);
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
