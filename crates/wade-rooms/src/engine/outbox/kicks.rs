//! Keeping out a user who was kicked.
//!
//! Resolution replays a kick before all joins, so any join that it does not follow undoes it. A resident
//! can keep one that it has refused, or that another resident has overtaken, and bring it out at any time.
//! Only we know that the user has not asked to come back, so we [sign their leave](super::departures).

use std::collections::BTreeMap;

use ruma::{OwnedUserId, UserId};
use serde::{Deserialize, Serialize};
use wade_graph::{AuthEvents, Event, EventIndex, Graph, Membership, Slot};

use super::Dispatch;
use crate::{Result, engine::judge::is_removal};

/// The last kick or ban of each of our users who has not asked to join since.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Kicks(pub(super) BTreeMap<OwnedUserId, EventIndex>);

/// What a kick makes of a join that the state has in its place.
pub(crate) enum Outcome {
    EndsIt,
    /// The user has come back, or whoever kicked them has lost the power to.
    IsVoid,
    Undecided,
}

impl Dispatch<'_> {
    /// `event` is new to the graph, and neither rejected nor soft-failed.
    pub(crate) fn record_if_kick(&mut self, event: &Event) -> Result<()> {
        let user = event.target().filter(|it| it.server_name() == self.base.identity.server_name);
        let Some(user) = user.filter(|_| is_removal(event)) else { return Ok(()) };
        let cited = AuthEvents::load(&self.base.buffer, &event.auth)?;
        if cited.in_slot(Slot::member(user)).and_then(|it| it.membership())
            == Some(Membership::Join)
        {
            self.own.departures.kicks.0.insert(user.to_owned(), event.index);
            self.own.departures.check(user);
        }
        Ok(())
    }

    pub(crate) fn weigh_kick(&mut self, user: &UserId, join: &Event) -> Result<Outcome> {
        let Some(&kick) = self.own.departures.kicks.0.get(user) else { return Ok(Outcome::IsVoid) };
        // A leave cannot be taken back.
        if self.base.join.is_partial()
            || self.present.current.is_interim()
            || self.base.agenda.reauth.is_under_way()
        {
            return Ok(Outcome::Undecided);
        }
        let (kick, meta) = (self.base.buffer.event(kick)?, self.base.buffer.meta(kick)?);
        let cited = AuthEvents::load(&self.base.buffer, &kick.auth)?;
        let Some(ended) = cited.in_slot(Slot::member(user)) else { return Ok(Outcome::IsVoid) };
        // The kick's own date is by another clock than ours. A kept join lies beside the one that it ended.
        let is_return = join.origin_server_ts()
            > ended.origin_server_ts().max(kick.origin_server_ts())
            || self.is_or_replaces(self.base.buffer.event(join.index)?, ended.index)?;
        let current = self.present.current.state();
        let stands = !is_return
            && meta.under_full_state.is_some()
            && !meta.is_rejected()
            // Then it has not lost to another join, and does not count for a reason of its own.
            && !self.is_or_replaces(kick.clone(), join.index)?
            && !self.judge().soft_fails_against(&kick, current)?;
        Ok(if stands { Outcome::EndsIt } else { Outcome::IsVoid })
    }
}
