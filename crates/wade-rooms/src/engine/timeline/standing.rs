//! Whether a state has the sender of an old event as a member, or keeps them out.

use std::sync::Arc;

use ruma::events::StateEventType;
use wade_graph::{AuthEvents, Event, EventIndex, Graph, Membership, Prefix, Slot, State, cites};

use super::Timeline;
use crate::{
    Result,
    engine::{base::NOT_FAR, judge::is_removal},
};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Standing {
    /// They are joined, or have left of their own accord.
    Member,
    /// They joined on a branch that the state does not count, and nothing keeps them out.
    Stranger,
    /// By this ban, kick or closing of the room.
    ShutOut(EventIndex),
}

impl Timeline<'_> {
    /// The standing of the sender of `event` in the current state, which must be full. A removal that
    /// reached us only after the event says nothing against it.
    pub(super) fn standing(&mut self, event: &Event) -> Result<Standing> {
        let standing = self.standing_in(self.present.current.state(), event)?;
        if let Standing::ShutOut(cause) = standing
            && cause > event.index
            && let cause = self.base.buffer.event(cause)?
            && self.base.came_as_news(&cause, self.base.log.participation())?
        {
            let was_member = cause.target() == Some(event.sender());
            return Ok(if was_member { Standing::Member } else { Standing::Stranger });
        }
        Ok(standing)
    }

    /// A sender whom `state` lacks is followed back to whoever let them in.
    pub(crate) fn standing_in(&self, state: State, event: &Event) -> Result<Standing> {
        let rules = Slot::of(StateEventType::RoomJoinRules);
        let (sender, mut event) = (event.sender(), self.base.buffer.event(event.index)?);
        for _ in 0..NOT_FAR {
            let slot = Slot::member(event.sender());
            let claimed = match event.slot() == Some(slot) {
                true => Some(event.clone()),
                false => self.cited_in(&event, slot)?,
            };
            let present = state.event(&self.base.buffer, slot)?;
            match self.standing_by(present.clone())? {
                Standing::Member if event.sender() == sender => return Ok(Standing::Member),
                // Whoever a member has let in is no member yet.
                Standing::Member => return Ok(Standing::Stranger),
                // They may have come back on a branch that the state does not count.
                Standing::ShutOut(removal) if !self.follows(claimed.as_deref(), removal)? => {
                    return Ok(Standing::ShutOut(removal));
                }
                _ => {}
            }
            let Some(join) = claimed.filter(|it| it.membership() == Some(Membership::Join)) else {
                return Ok(Standing::Stranger);
            };
            let cited = AuthEvents::load(&self.base.buffer, &join.auth)?;
            let is_way_in = |it: &&Arc<Event>| {
                matches!(it.membership(), Some(Membership::Join | Membership::Invite))
            };
            let is_authorizer =
                |it: &&Arc<Event>| it.target().is_some_and(|it| it != join.sender());
            event = match (cited.in_slot(slot).filter(is_way_in), cited.in_slot(rules)) {
                (Some(invite), _) if present.is_some_and(|it| it.index == invite.index) => {
                    return Ok(Standing::Stranger);
                }
                (Some(replaced), _) => replaced.clone(),
                (None, Some(rule)) if is_public(rule) => {
                    return self.standing_by_join_rule(state, rule.depth() + 1);
                }
                (None, _) => match cited.iter().find(is_authorizer) {
                    Some(authorizer) => authorizer.clone(),
                    None => return Ok(Standing::Stranger),
                },
            };
        }
        // No honest newcomer has so long a way in.
        self.standing_by_join_rule(state, 0)
    }

    /// Whether somebody whom `old` shut out may be a member in `new`.
    pub(super) fn lets_somebody_in(&self, old: State, new: State) -> Result<bool> {
        for change in old.diff(&self.base.buffer, new, Prefix::ALL)? {
            let before = change.old.filter(|it| it.membership.is_some());
            let was_invited = before.is_some_and(|it| it.membership == Some(Membership::Invite));
            let before = before.map(|it| self.base.buffer.event(it.event)).transpose()?;
            if change.slot == Slot::of(StateEventType::RoomJoinRules)
                || was_invited
                || matches!(self.standing_by(before)?, Standing::ShutOut(_))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// What a user's member event in a state says of them, with those that it has replaced.
    fn standing_by(&self, mut next: Option<Arc<Event>>) -> Result<Standing> {
        if let Some(ban) = next.as_ref().filter(|it| it.membership() == Some(Membership::Ban)) {
            return Ok(Standing::ShutOut(ban.index));
        }
        let (mut exit, mut removal) = (None::<Arc<Event>>, None);
        for _ in 0..NOT_FAR {
            let Some(member) = next else {
                return Ok(removal.map_or(Standing::Stranger, Standing::ShutOut));
            };
            if member.membership() == Some(Membership::Join) {
                let kick = exit.filter(|it| is_removal(it));
                return Ok(kick.map_or(Standing::Member, |it| Standing::ShutOut(it.index)));
            }
            removal = removal.or(is_removal(&member).then_some(member.index));
            next = member.slot().map(|slot| self.cited_in(&member, slot)).transpose()?.flatten();
            exit = Some(member);
        }
        // Nobody honest knocks so often.
        Ok(exit.map_or(Standing::Stranger, |it| Standing::ShutOut(it.index)))
    }

    /// A stranger is shut out if `state` has closed the room at the depth `since` or later.
    fn standing_by_join_rule(&self, state: State, since: u64) -> Result<Standing> {
        let rule = state.event(&self.base.buffer, Slot::of(StateEventType::RoomJoinRules))?;
        let closing = rule.filter(|it| !is_public(it) && it.depth() >= since);
        Ok(closing.map_or(Standing::Stranger, |it| Standing::ShutOut(it.index)))
    }

    fn follows(&self, member: Option<&Event>, earlier: EventIndex) -> Result<bool> {
        match member.and_then(Event::entry).zip(self.base.buffer.event(earlier)?.entry()) {
            Some((later, earlier)) => cites(&self.base.buffer, later, earlier),
            None => Ok(false),
        }
    }

    fn cited_in(&self, event: &Event, slot: Slot) -> Result<Option<Arc<Event>>> {
        Ok(AuthEvents::load(&self.base.buffer, &event.auth)?.in_slot(slot).cloned())
    }
}

fn is_public(rules: &Event) -> bool {
    rules.content_as::<serde_json::Value>().is_some_and(|it| it["join_rule"] == "public")
}
