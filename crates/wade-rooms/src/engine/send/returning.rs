//! A user who comes back through a resident that has not heard of their leave.
//!
//! Resolution orders the two by the power levels that they cite, and then by their dates. If the leave
//! could come last, we sign the join again so that it does not. If the room is closed, only full state can
//! tell whether the join stands.

use std::sync::Arc;

use ruma::{CanonicalJsonObject, MilliSecondsSinceUnixEpoch, UserId, events::StateEventType, uint};
use wade_graph::{AuthEvents, Draft, Event, Graph, Membership, Slot, State};

use crate::{
    Error, Result,
    engine::{Engine, receive::heads::MAX_PARENTS},
};

impl Engine {
    /// Signs a join that follows both `join`, which a resident has taken, and the user's own leave, if
    /// that could undo it. Only a public room lets in somebody who has left.
    pub(crate) fn outlast_own_leave(&mut self, join: &Event) -> Result<()> {
        let Some(leave) = self.leave_that_may_undo(join)? else { return Ok(()) };
        // Whatever else has taken the user's place, such as a kick, must stand.
        let standing = self.current.state().get(&self.buffer, Slot::member(join.sender()))?;
        if standing.is_some_and(|it| ![join.index, leave.index].contains(&it.event))
            || !self.was_public_at(&leave)?
        {
            return Ok(());
        }
        let mut parents = self.heads.to_cite();
        parents.retain(|parent| ![join.index, leave.index].contains(parent));
        parents.truncate(MAX_PARENTS - 2);
        parents.extend([join.index, leave.index]);
        let parents = parents.into_iter().map(|parent| self.buffer.event(parent));
        let parents = parents.collect::<Result<Vec<_>>>()?;

        let user = join.sender();
        let mut content: CanonicalJsonObject = join.content_as().unwrap_or_default();
        content.remove("join_authorised_via_users_server");
        let draft = Draft::membership(user, user, Membership::Join, content);
        let cited = AuthEvents::load(&self.buffer, &join.auth)?;
        let cited =
            cited.iter().filter(|it| it.membership().is_none() && it.slot() != Some(levels()));
        let cited = cited.cloned().chain(self.levels_cited_by(&leave)?).chain([leave.clone()]);
        let after_leave = leave.origin_server_ts().0.saturating_add(uint!(1));
        let date = join.origin_server_ts().max(MilliSecondsSinceUnixEpoch(after_leave));
        let signed = self
            .ensure_may_sign(&draft)
            .and_then(|()| self.sign(&draft, &parents, &cited.collect(), date));
        match signed.and_then(|event| self.admit(event)) {
            Err(error @ Error::Store(_)) => return Err(error),
            Err(error) => {
                tracing::info!(%user, "a user's own leave may undo their return: {error}")
            }
            Ok(_) => {}
        }
        Ok(())
    }

    /// Whether only full state can tell if `user`, who is joined in `state`, has truly come back.
    pub(super) fn is_return_in_doubt(&mut self, user: &UserId, state: State) -> Result<bool> {
        let join = state.event(&self.buffer, Slot::member(user))?;
        match join.filter(|it| self.join.is_partial() && it.membership() == Some(Membership::Join))
        {
            Some(join) => Ok(self.leave_that_may_undo(&join)?.is_some()),
            None => Ok(false),
        }
    }

    fn leave_that_may_undo(&mut self, join: &Event) -> Result<Option<Arc<Event>>> {
        let last = self.uncited_last_event(join.sender(), State::EMPTY)?;
        let Some(leave) = last.map(|last| self.buffer.event(last)).transpose()? else {
            return Ok(None);
        };
        if leave.slot() != join.slot()
            || leave.membership() != Some(Membership::Leave)
            || self.is_or_replaces(self.buffer.event(join.index)?, leave.index)?
        {
            return Ok(None);
        }
        let has_levels_as_new = match (self.levels_cited_by(join)?, self.levels_cited_by(&leave)?) {
            (Some(of_join), Some(of_leave)) => self.is_or_replaces(of_join, of_leave.index)?,
            (_, of_leave) => of_leave.is_none(),
        };
        let comes_last = has_levels_as_new && join.origin_server_ts() > leave.origin_server_ts();
        Ok((!comes_last || !self.was_public_at(&leave)?).then_some(leave))
    }

    fn was_public_at(&mut self, leave: &Event) -> Result<bool> {
        let then = self.buffer.meta(leave.index)?.state_before();
        then.map_or(Ok(false), |state| self.is_public_in(state.known()))
    }

    fn levels_cited_by(&self, event: &Event) -> Result<Option<Arc<Event>>> {
        Ok(AuthEvents::load(&self.buffer, &event.auth)?.in_slot(levels()).cloned())
    }
}

fn levels() -> Slot {
    Slot::of(StateEventType::RoomPowerLevels)
}
