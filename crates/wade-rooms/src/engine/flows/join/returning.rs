//! Carrying our users' last events and exits over into a later participation.

use std::collections::BTreeSet;

use ruma::{CanonicalJsonObject, ServerName, UserId};
use wade_graph::{AuthEvents, Draft, Event, EventIndex, Graph, Membership, Slot, State};
use wade_store::rooms::Verdict;

use crate::{
    Error, Result,
    engine::{
        Engine,
        base::{Arrival, Basis, Merge},
        outbox::Citing,
    },
};

impl Engine {
    /// Makes a head of each exit whose user the current state has gone back on, now that it is full.
    pub(crate) fn count_missing_exits(&mut self, announced: State) -> Result<()> {
        if self.outbox.exits.0.is_empty() || self.base.join.is_partial() {
            return Ok(());
        }
        let (current, first) = (self.present.current.state(), self.base.latest_join()?);
        let changes = announced.diff(&self.base.buffer, current, self.base.local_prefix())?;
        let mut slots = BTreeSet::from_iter(changes.iter().map(|it| it.slot));
        // The partial state had that join too.
        slots.extend(
            first.map(|it| self.base.buffer.event(it)).transpose()?.and_then(|it| it.slot()),
        );
        for slot in slots {
            let current = self.present.current.state();
            if let Some(first) = first
                && let Some(exit) = self.outbox().exit_missing_from(current, slot, first)?
                && let Some(result) = self.base.buffer.meta(exit.index)?.under_full_state
                && result.verdict == Verdict::Accepted
            {
                // From now on resolution decides.
                self.outbox.exits.0.remove(&slot);
                // One that loses may be an ancestor of our join, and have lost while we were out. As
                // a head it would get a second chance with every change of the power levels.
                let both = Merge::from_iter([self.present.current.state(), result.after]);
                if self.base.resolve_now(&both)?.get(&self.base.buffer, slot)? == exit.entry() {
                    self.add_as_head(&exit, Basis::firm(result.before))?;
                }
            }
        }
        Ok(())
    }

    /// Just after the join, which had `state` before it. Events that we sent during an earlier
    /// partial join have no known state. They are treated as boundary events, so that a peer supplies
    /// it before re-authorization needs it.
    pub(super) fn assume_state_at_last_events(
        &mut self,
        state: State,
        resident: &ServerName,
    ) -> Result<()> {
        for sent in self.outbox.last_sent.0.clone().into_values() {
            let last_event = self.base.buffer.event(sent.last_event)?;
            if self.base.buffer.meta(last_event.index)?.under_full_state.is_none()
                && !self.base.is_join_parent(&last_event)
                && !self.outbox().is_known_to_follow(sent, state)?
            {
                self.timeline().record_skip(&last_event);
                self.add_with_assumed_state(&last_event, resident, Arrival::Fetched)?;
            }
        }
        Ok(())
    }

    /// What `user` must cite beside `parents`.
    pub(crate) fn uncited_last_event(
        &mut self,
        user: &UserId,
        parents: &[EventIndex],
    ) -> Result<Option<EventIndex>> {
        match self.outbox().weigh_last_event(user, parents)? {
            Some(Citing::Due(last)) => return Ok(Some(last)),
            // Under partial state the question is asked again, since full state may answer it differently.
            Some(_) if !self.base.join.is_partial() => drop(self.outbox.last_sent.0.remove(user)),
            _ => {}
        }
        Ok(None)
    }

    /// Signs `join` once more if it is dated before the event of ours that it replaces, and so would lose
    /// to that in a fork. After a lost disk only the resident's answer shows us that event.
    pub(super) fn repeat_if_dated_too_early(&mut self, join: &Event) -> Result<()> {
        let (user, date) = (join.sender(), join.origin_server_ts());
        let cited = AuthEvents::load(&self.base.buffer, &join.auth)?;
        if !cited.in_slot(Slot::member(user)).is_some_and(|replaced| {
            replaced.sender() == user
                && !self.base.evidence.unproven.contains(replaced.index)
                && replaced.origin_server_ts() > date
        }) {
            return Ok(());
        }
        let mut content: CanonicalJsonObject = join.content_as().unwrap_or_default();
        content.remove("join_authorised_via_users_server");
        let again = Draft::membership(user, user, Membership::Join, content);
        match self.replace(join.index, &again, date) {
            Err(error @ Error::Store(_)) => return Err(error),
            Err(error) => {
                tracing::warn!(%user, "a join is dated before the last membership: {error}")
            }
            Ok(_) => {}
        }
        Ok(())
    }
}
