//! Keeping out a user who has left.
//!
//! We go on resolving a room that we are out of, so a user whose ban is undone is simply back. But
//! resolution can undo a user's own leave too, or a resident may never have had it. Then we sign
//! their leave again, in the same commit if we may sign. Their clients never hear of the join.

use std::collections::{BTreeMap, BTreeSet};

use ruma::{MilliSecondsSinceUnixEpoch, OwnedUserId, UserId};
use serde::{Deserialize, Serialize};
use wade_graph::{Event, EventIndex, Graph, Membership, Slot};

use super::{Dispatch, kicks::Kicks};
use crate::{
    Error, Result,
    cache::ReadCache,
    engine::base::{Saved, impl_part},
};

/// When a user left the room, declined an invite to it or forgot it.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Departure {
    events_end: EventIndex,
    time: MilliSecondsSinceUnixEpoch,
}

impl Departure {
    /// Whether the user has come back since, by a join that we lost with a disk.
    fn is_undone_by(self, graph: &impl Graph<Error = Error>, join: &Event) -> Result<bool> {
        // A leave is the last event that was stored before its departure, and has that one's date.
        let last = join.auth.iter().find(|cited| cited.0 + 1 == self.events_end.0);
        let last = last.map(|&cited| graph.event(cited)).transpose()?;
        let follows_leave = last.is_some_and(|it| it.origin_server_ts() == self.time);
        Ok(join.index >= self.events_end && (join.origin_server_ts() > self.time || follows_leave))
    }
}

/// Our users whose own last act was to leave the room, turn it down or forget it.
pub(crate) struct Departures {
    users: Saved<BTreeMap<OwnedUserId, Departure>>,
    pub(super) kicks: Saved<Kicks>,
    /// Those of either kind whom the state may count in.
    pub(crate) to_check: BTreeSet<OwnedUserId>,
}

impl Departures {
    pub(crate) fn load(cache: &ReadCache) -> Result<Self> {
        let users: Saved<BTreeMap<_, _>> = Saved::load(cache, "departures")?;
        let kicks: Saved<Kicks> = Saved::load(cache, "kicks")?;
        Ok(Self { to_check: users.keys().chain(kicks.0.keys()).cloned().collect(), users, kicks })
    }

    /// Every event that it names.
    pub(crate) fn named(&self) -> impl Iterator<Item = EventIndex> {
        self.kicks.0.values().copied()
    }

    /// The state now counts `user` in.
    pub(crate) fn check(&mut self, user: &UserId) {
        if self.users.contains_key(user) || self.kicks.0.contains_key(user) {
            self.to_check.insert(user.to_owned());
        }
    }

    /// Whether the user has left since `join`.
    pub(crate) fn has_ended(
        &self,
        graph: &impl Graph<Error = Error>,
        join: &Event,
    ) -> Result<bool> {
        self.users.get(join.sender()).map_or(Ok(false), |it| Ok(!it.is_undone_by(graph, join)?))
    }

    /// `user` has asked to join.
    pub(crate) fn forget(&mut self, user: &UserId) {
        if self.users.contains_key(user) {
            self.users.remove(user);
        }
        if self.kicks.0.contains_key(user) {
            self.kicks.0.remove(user);
        }
    }
}

impl_part!(Departures { parts: [users, kicks], rest: [to_check] });

impl Dispatch<'_> {
    /// See [`crate::Room::record_departure`].
    pub(crate) fn record_departure(&mut self, user: &UserId, time: MilliSecondsSinceUnixEpoch) {
        let departure = Departure { events_end: self.base.buffer.events_end(), time };
        self.own.departures.users.insert(user.to_owned(), departure);
    }

    /// See [`crate::Room::record_forgetting`].
    pub(crate) fn record_forgetting(
        &mut self,
        user: &UserId,
        time: MilliSecondsSinceUnixEpoch,
    ) -> Result<bool> {
        let member = self.present.current.state().event(&self.base.buffer, Slot::member(user))?;
        if let Some(join) = member.filter(|event| event.membership() == Some(Membership::Join)) {
            return self.own.departures.has_ended(&self.base.buffer, &join);
        }
        self.record_departure(user, time);
        Ok(true)
    }

    /// We have just signed `event`.
    pub(crate) fn record_own_act(&mut self, event: &Event) {
        let user = event.sender();
        if event.target() == Some(user) && user.server_name() == self.base.identity.server_name {
            match event.membership() {
                Some(Membership::Leave) => self.record_departure(user, event.origin_server_ts()),
                _ => self.own.departures.forget(user),
            }
        }
    }
}
