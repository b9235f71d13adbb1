//! The state at our join is its witnesses' word, and no other state from the past undoes it (ruling 9).
//!
//! Any member can have us add a true old event to the graph, by citing it, and then tell the state
//! before it. If that state could reject the event, all that cites it would fall too, our own join
//! included. And if it could be carried forward to our join, it would replace what the witnesses said.

use std::collections::BTreeSet;

use wade_graph::{Event, EventIndex, Graph, State};
use wade_store::rooms::LogIndex;

use super::Judge;
use crate::{Result, ancestry::Descent, our_join::gives_state_at_join};

impl Judge<'_> {
    /// Whether `event` is the join that began `participation`, or the state there is seen to be worked out from it.
    pub(crate) fn leads_to_state_at_join(
        &mut self,
        participation: u32,
        event: EventIndex,
    ) -> Result<bool> {
        Ok(gives_state_at_join(&mut self.base.buffer, participation, event)? == Descent::Yes)
    }

    /// Whether the witnesses' word lets `event` stand, whatever the state before it is said to be.
    pub(super) fn stands_by_state_at_join(&mut self, event: &Event) -> Result<bool> {
        if event.state_key().is_none() {
            return Ok(false);
        }
        let row = self.base.buffer.meta(event.index)?.log_index;
        let participation = row.map_or(self.base.log.participation(), LogIndex::participation);
        // What has expired, or was imported, is as good as older than our join.
        let join = LogIndex::start_of(participation);
        let floor = if participation == self.base.log.participation() {
            self.base.log.floor()
        } else {
            join
        };
        let first = floor.max(self.base.horizon.kept_from);
        let state = match self.base.buffer.log_row(first)? {
            Some(row) => self.base.buffer.meta(row.event)?.under_full_state.map(|it| it.before),
            None => (first > join).then(|| self.present.current.state()),
        };
        let Some(state) = state else { return Ok(false) };
        Ok(self.rests_on(state, event.index)?
            && (first > join || !self.leads_to_state_at_join(participation, event.index)?))
    }

    /// Whether `event` is in `state` or in its auth chain. If not, it is about to be rejected with all
    /// that was looked at here, so nobody can have us search the same events again and again.
    fn rests_on(&mut self, state: State, event: EventIndex) -> Result<bool> {
        let (mut unvisited, mut seen) = (vec![(event, event)], BTreeSet::from([event]));
        while let Some((cited, after)) = unvisited.pop() {
            if self.is_in(state, cited)? {
                return Ok(true);
            }
            let citers = self.base.buffer.citers(cited, after)?;
            unvisited.extend(citers.last().map(|&last| (cited, last)));
            for citer in citers {
                let fails = self.base.buffer.meta(citer)?.fails_auth_events;
                unvisited.extend((!fails && seen.insert(citer)).then_some((citer, citer)));
            }
        }
        Ok(false)
    }
}
