//! Whether a state has the sender of an old event as a member, or keeps them out.

use std::sync::Arc;

use ruma::events::StateEventType;
use wade_graph::{AuthEvents, Event, EventIndex, Graph, Membership, Slot, State, cites};

use super::lineage::NOT_FAR;
use crate::{
    Result,
    engine::{Engine, receive::soft_failure::is_removal},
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

impl Engine {
    /// The standing of the sender of `event` in the current state, which must be full. A removal that
    /// reached us only after the event says nothing against it.
    pub(super) fn standing(&mut self, event: &Event) -> Result<Standing> {
        let standing = self.standing_in(self.current.state(), event)?;
        if let Standing::ShutOut(cause) = standing
            && cause > event.index
            && let cause = self.buffer.event(cause)?
            && self.came_as_news(&cause, self.log.participation())?
        {
            let was_member = cause.target() == Some(event.sender());
            return Ok(if was_member { Standing::Member } else { Standing::Stranger });
        }
        Ok(standing)
    }

    pub(crate) fn standing_in(&self, state: State, event: &Event) -> Result<Standing> {
        let mut event = self.buffer.event(event.index)?;
        for link in 0..NOT_FAR {
            let slot = Slot::member(event.sender());
            let claimed = match event.slot() == Some(slot) {
                true => Some(event.clone()),
                false => self.cited_in(&event, slot)?,
            };
            let present = state.event(&self.buffer, slot)?;
            match self.standing_by(present.clone())? {
                // Whoever a member has invited is no member yet.
                Standing::Member if link > 0 => return Ok(Standing::Stranger),
                Standing::Member => return Ok(Standing::Member),
                // They may have come back on a branch that the state does not count.
                Standing::ShutOut(removal) if !self.follows(claimed.as_deref(), removal)? => {
                    return Ok(Standing::ShutOut(removal));
                }
                _ => {}
            }
            let Some(join) = self.first_join_of_stay(claimed)? else { break };
            match self.cited_in(&join, slot)? {
                Some(invite) if invite.membership() == Some(Membership::Invite) => {
                    if present.is_some_and(|it| it.index == invite.index) {
                        break;
                    }
                    event = invite;
                }
                _ => return self.standing_by_join_rule(state, &join),
            }
        }
        Ok(Standing::Stranger)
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

    /// Whether `join` rests on a join rule that was public before `state` closed the room.
    fn standing_by_join_rule(&self, state: State, join: &Event) -> Result<Standing> {
        let slot = Slot::of(StateEventType::RoomJoinRules);
        Ok(match (self.cited_in(join, slot)?, state.event(&self.buffer, slot)?) {
            (Some(then), Some(now))
                if is_public(&then) && !is_public(&now) && then.depth() < now.depth() =>
            {
                Standing::ShutOut(now.index)
            }
            _ => Standing::Stranger,
        })
    }

    /// Goes back from `member` over its user's changes of profile, if it is a join.
    fn first_join_of_stay(&self, mut member: Option<Arc<Event>>) -> Result<Option<Arc<Event>>> {
        let mut first = None;
        for _ in 0..NOT_FAR {
            let Some(join) = member.filter(|it| it.membership() == Some(Membership::Join)) else {
                break;
            };
            member = self.cited_in(&join, Slot::member(join.sender()))?;
            first = Some(join);
        }
        Ok(first)
    }

    fn follows(&self, member: Option<&Event>, earlier: EventIndex) -> Result<bool> {
        match member.and_then(Event::entry).zip(self.buffer.event(earlier)?.entry()) {
            Some((later, earlier)) => cites(&self.buffer, later, earlier),
            None => Ok(false),
        }
    }

    fn cited_in(&self, event: &Event, slot: Slot) -> Result<Option<Arc<Event>>> {
        Ok(AuthEvents::load(&self.buffer, &event.auth)?.in_slot(slot).cloned())
    }
}

fn is_public(rules: &Event) -> bool {
    rules.content_as::<serde_json::Value>().is_some_and(|it| it["join_rule"] == "public")
}
