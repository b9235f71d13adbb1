//! What one user's member events show of when they were joined.

use std::sync::Arc;

use wade_graph::{Entry, Event, Graph, HistoryVisibility, Membership, Pdu, RoomState, cites};

use super::Basis;
use crate::{
    Result, View,
    ancestry::{self, Descent},
    restrictions::{MOST_EXAMINED, Unsettled},
    view::visibility::MAX_PROFILE_CHANGES,
};

pub(super) fn is_join(member: &Entry) -> bool {
    member.membership == Some(Membership::Join)
}

impl View {
    /// Whether the user whose member event was `then` is joined in `later`, and has been ever since.
    pub(super) fn has_stayed(&self, then: Entry, later: RoomState) -> Result<bool> {
        let now = later.known().event(self, then.slot)?;
        // An event is numbered after its auth events.
        let reached = self.last_of_stay(now, |join| join.index <= then.event)?;
        Ok(reached.is_some_and(|join| join.index == then.event))
    }

    /// The latest join to pass `test`, among `member` and those that led to it without a break.
    pub(in crate::view) fn last_of_stay(
        &self,
        mut member: Option<Arc<Event>>,
        test: impl Fn(&Event) -> bool,
    ) -> Result<Option<Arc<Event>>> {
        while let Some(join) = member.filter(|it| it.membership() == Some(Membership::Join)) {
            if test(&join) {
                return Ok(Some(join));
            }
            member = self.member_line(join, 2)?.into_iter().nth(1);
        }
        Ok(None)
    }

    /// The join that began the stay which `member` is part of. `None` if that is no join.
    pub fn first_join_of_stay(&self, mut member: Option<Arc<Event>>) -> Result<Option<Arc<Event>>> {
        let mut first = None;
        while let Some(join) = member.filter(|it| it.membership() == Some(Membership::Join)) {
            member = self.member_line(first.insert(join).clone(), 2)?.into_iter().nth(1);
        }
        Ok(first)
    }

    /// Whether stored events lead from `message` back to `member`. A guessed state does not show that by having it.
    pub(super) fn is_seen_to_follow(&self, message: &Event, member: Entry) -> Result<bool> {
        Ok(ancestry::descends(self, message, &self.event(member.event)?.pdu)? == Descent::Yes)
    }

    /// Whether stored events lead from `message` back to the join that began the stay which `join` is part of.
    pub(super) fn is_seen_to_follow_stay(&self, message: &Pdu, join: Entry) -> Result<bool> {
        let first = self.first_join_of_stay(Some(self.event(join.event)?))?;
        let Some(first) = first else { return Ok(false) };
        Ok(ancestry::plausibly_descends(self, message, &first)? == Descent::Yes)
    }

    /// Whether `message` is seen to follow a removal that ends `join` and closes the message, or that lies too far
    /// back to tell. A user can seem to have
    /// stayed all the same, since a join that crossed the removal cites the one before it.
    pub(super) fn is_closed_by_a_removal(
        &self,
        message: &Event,
        basis: &Basis,
        join: Entry,
    ) -> Result<bool> {
        let Some(guess) = basis.guess() else { return Ok(false) };
        let Some(member) = guess.known().get(self, join.slot)? else { return Ok(false) };
        let visibility = self.visibility_at(message, guess)?;
        Ok(visibility < HistoryVisibility::Shared
            && !visibility.shows_to(member.membership)
            && !cites(self, join, member)?
            && match ancestry::descends(self, message, &self.event(member.event)?.pdu)? {
                Descent::Yes | Descent::TooLong => true,
                Descent::No | Descent::Missing => false,
            })
    }

    /// A user's joins after the member event `then`, going by the one that they have `now`.
    pub(super) fn joins_between(&self, then: Option<Entry>, now: Entry) -> Result<Vec<Arc<Event>>> {
        let line = self.member_line(self.event(now.event)?, MAX_PROFILE_CHANGES)?;
        // An event is numbered after its auth events.
        let since = line.into_iter().take_while(|it| then.is_none_or(|then| it.index > then.event));
        Ok(since.filter(|member| member.membership() == Some(Membership::Join)).collect())
    }

    /// Whether `lists` have a leave or a ban that may end `join`. One that the join has replaced does not.
    pub(super) fn may_be_ended(&self, join: Entry, lists: &[&Unsettled]) -> Result<bool> {
        let removals = lists.iter().flat_map(|list| list.removals_in(join.slot));
        let removals = Vec::from_iter(removals.take(MOST_EXAMINED));
        if removals.is_empty() {
            return Ok(false);
        }
        let line = self.member_line(self.event(join.event)?, MAX_PROFILE_CHANGES)?;
        Ok(removals.iter().any(|&removal| line.iter().all(|it| it.hash() != removal)))
    }
}
