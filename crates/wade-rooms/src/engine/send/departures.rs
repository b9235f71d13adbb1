//! Keeping out a user who has left.
//!
//! We go on resolving a room that we are out of, so a user whose ban is undone is simply back. But
//! resolution can undo a user's own leave too, or a resident may never have had it. Then we sign
//! their leave again, in the same commit if we may sign. Their clients never hear of the join.

use std::collections::{BTreeMap, BTreeSet};

use ruma::{MilliSecondsSinceUnixEpoch, OwnedUserId, UserId};
use serde::{Deserialize, Serialize};
use wade_graph::{Draft, Event, EventIndex, Graph, Membership, Slot};
use wade_store::Batch;

use super::kicks::{Kicks, Outcome};
use crate::{
    Error, Result,
    cache::ReadCache,
    engine::{
        Engine,
        saved::{Part, Saved},
    },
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
    to_check: BTreeSet<OwnedUserId>,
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

impl Part for Departures {
    fn save(&mut self, cache: &ReadCache, batch: &mut Batch) {
        self.users.save(cache, batch);
        self.kicks.save(cache, batch);
    }
}

impl Engine {
    /// See [`crate::Room::record_departure`].
    pub(crate) fn record_departure(&mut self, user: &UserId, time: MilliSecondsSinceUnixEpoch) {
        let departure = Departure { events_end: self.buffer.events_end(), time };
        self.departures.users.insert(user.to_owned(), departure);
    }

    /// See [`crate::Room::record_forgetting`].
    pub(crate) fn record_forgetting(
        &mut self,
        user: &UserId,
        time: MilliSecondsSinceUnixEpoch,
    ) -> Result<bool> {
        let member = self.current.state().event(&self.buffer, Slot::member(user))?;
        if let Some(join) = member.filter(|event| event.membership() == Some(Membership::Join)) {
            return self.departures.has_ended(&self.buffer, &join);
        }
        self.record_departure(user, time);
        Ok(true)
    }

    /// We have just signed `event`.
    pub(crate) fn record_own_act(&mut self, event: &Event) {
        let user = event.sender();
        if event.target() == Some(user) && user.server_name() == self.identity.server_name {
            match event.membership() {
                Some(Membership::Leave) => self.record_departure(user, event.origin_server_ts()),
                _ => self.departures.forget(user),
            }
        }
    }

    /// Signs a leave for each user who has left or was kicked, and whom the state counts in all the same.
    pub(crate) fn leave_again(&mut self, now: MilliSecondsSinceUnixEpoch) -> Result<()> {
        for user in std::mem::take(&mut self.departures.to_check) {
            let member = self.current.state().event(&self.buffer, Slot::member(&user))?;
            let join = member.filter(|event| event.membership() == Some(Membership::Join));
            let Some(join) = join else { continue };
            if !self.departures.has_ended(&self.buffer, &join)? {
                match self.weigh_kick(&user, &join)? {
                    Outcome::EndsIt => {}
                    Outcome::IsVoid => {
                        self.departures.forget(&user);
                        continue;
                    }
                    Outcome::Undecided => {
                        self.departures.check(&user);
                        continue;
                    }
                }
            }
            let leave = Draft::membership(&user, &user, Membership::Leave, Default::default());
            match self.send(&leave, None, now) {
                Ok(_) => tracing::info!(room = %self.cache().id, %user, "a user has left again"),
                Err(error @ Error::Store(_)) => return Err(error),
                // It may take full state.
                Err(_) => self.departures.check(&user),
            }
        }
        Ok(())
    }
}
