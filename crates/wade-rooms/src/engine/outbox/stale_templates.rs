//! Noticing that a resident has not heard how our last participation ended (ruling 18: settle one
//! participation before the next).
//!
//! A join that is signed on such a resident's template lies beside what we hold, and can lose to it
//! when the two are merged. Its user would be told that they are in, and then be out.

use std::sync::Arc;

use ruma::{OwnedEventId, UserId, events::StateEventType};
use serde::Deserialize;
use wade_graph::{Event, EventIndex, Graph, Slot};

use super::Dispatch;
use crate::{
    Result, ancestry,
    ancestry::{Descent, Next},
};

/// As many as one transaction holds.
const MOST_HANDED_OVER: usize = 50;
/// More than any valid event cites of either kind.
const MOST_CITED: usize = 32;

/// Where in the graph a resident offers to put a join.
#[derive(Clone, Debug, Deserialize)]
pub struct JoinTemplate {
    pub prev_events: Vec<OwnedEventId>,
    pub auth_events: Vec<OwnedEventId>,
}

impl Dispatch<'_> {
    /// See [`crate::Room::missing_from_template`].
    pub(crate) fn missing_from_template(
        &mut self,
        user: &UserId,
        template: &JoinTemplate,
    ) -> Result<Vec<EventIndex>> {
        // Nobody could add the events of such a participation to the graph.
        if self.base.participation.confirmation.is_refuted() {
            return Ok(Vec::new());
        }
        let cited = self.stored_among(&template.auth_events)?;
        let heard = [self.stored_among(&template.prev_events)?, cited.clone()].concat();
        let (mut missing, mut unaccounted) = (Vec::new(), Vec::new());
        for ours in self.terms_of_joining(user)? {
            match cited.iter().find(|theirs| theirs.slot() == ours.slot()) {
                Some(theirs) if self.has_given_way(theirs, &ours)? => missing.push(ours),
                Some(_) => {}
                None => unaccounted.push(ours),
            }
        }
        // An event that we have never seen is taken to be newer than ours.
        if unaccounted.len() > template.auth_events.len() - cited.len() {
            missing.append(&mut unaccounted);
        }
        let mut unheard = Vec::new();
        for event in missing {
            // If the template descends from it, it has lost in a resolution that we have not seen.
            let heard = heard.iter().map(|it| it.index);
            if ancestry::any_descends(&mut self.base.buffer, heard, &event)? != Descent::Yes {
                unheard.push(event);
            }
        }
        self.with_recent_events(unheard, &heard)
    }

    fn stored_among(&mut self, ids: &[OwnedEventId]) -> Result<Vec<Arc<Event>>> {
        let mut stored = Vec::new();
        for id in ids.iter().take(MOST_CITED) {
            stored.extend(
                self.base.buffer.find(id)?.map(|it| self.base.buffer.event(it)).transpose()?,
            );
        }
        Ok(stored)
    }

    /// The membership, join rule and power levels that we would have a join by `user` cite.
    fn terms_of_joining(&self, user: &UserId) -> Result<Vec<Arc<Event>>> {
        let current = self.present.current.state();
        // Under partial state a banned user can forge a change of the settings.
        let confirmed = self.base.join.confirmed_state().unwrap_or(current);
        let terms = [
            current.event(&self.base.buffer, Slot::member(user))?,
            confirmed.event(&self.base.buffer, Slot::of(StateEventType::RoomJoinRules))?,
            confirmed.event(&self.base.buffer, Slot::of(StateEventType::RoomPowerLevels))?,
        ];
        Ok(terms
            .into_iter()
            .flatten()
            .filter(|it| !self.base.evidence.unproven.contains(it.index))
            .collect())
    }

    /// Whether we have seen `theirs` replaced by `ours`, or lose to it.
    fn has_given_way(&mut self, theirs: &Event, ours: &Event) -> Result<bool> {
        let current =
            ours.slot().map(|slot| self.present.current.state().get(&self.base.buffer, slot));
        if theirs.index == ours.index || current.transpose()?.flatten() == theirs.entry() {
            return Ok(false);
        }
        // One that came later and is still pending, such as an unban, has yet to have its turn.
        Ok(theirs.index < ours.index
            || self.base.buffer.meta(theirs.index)?.under_full_state.is_some())
    }

    /// `unheard`, if there is any, with our heads and what leads from `heard` to those. Parents come first.
    fn with_recent_events(
        &mut self,
        unheard: Vec<Arc<Event>>,
        heard: &[Arc<Event>],
    ) -> Result<Vec<EventIndex>> {
        if unheard.is_empty() {
            return Ok(Vec::new());
        }
        let mut first = Vec::from_iter(unheard.iter().map(|it| it.hash()));
        for head in self.present.heads.to_cite() {
            first.push(self.base.buffer.event(head)?.hash());
        }
        let mut found = Vec::new();
        ancestry::walk(&mut self.base.buffer, first, |_, event, meta| {
            let is_among = |events: &[Arc<Event>]| events.iter().any(|it| it.index == event.index);
            // From version 12 on the create event names no room, and so cannot be pushed.
            let is_news = meta.state_before().is_some() && !event.prev_events().is_empty();
            if found.len() == MOST_HANDED_OVER || is_among(heard) || !is_news && !is_among(&unheard)
            {
                return Ok(Next::NoFurther);
            }
            found.push((meta.log_index, event.index));
            Ok(Next::Parents)
        })?;
        found.sort_unstable();
        Ok(found.into_iter().map(|(_, event)| event).collect())
    }
}
