//! Showing the messages that [soft-failed](crate::engine::judge::soft_failure) because their senders were out.
//!
//! Only their rows are noted. Whether one is shown follows from three *lines* of its sender's member events,
//! each of which cites the one before: the line that the message cites, the one that was in force when it
//! came, and the one in force now. So it makes no difference by what steps we got from there to here.

use std::{
    collections::{
        BTreeMap, BTreeSet, HashSet,
        btree_map::Entry::{Occupied, Vacant},
    },
    sync::Arc,
};

use ruma::events::StateEventType;
use wade_graph::{AuthEvents, Entry, Event, Graph, Membership, Slot, State};
use wade_store::rooms::LogIndex;

use super::{
    Timeline,
    display::Finding,
    member_lines::{Line, Lines},
};
use crate::{
    Result,
    engine::{base::is_joined, judge::is_removal},
};

/// How many of the joins of one stay are tested.
const REACH: usize = 32;

impl Timeline<'_> {
    /// For a new join rule, the end of a resync, or an absence that is all fetched: anything may have happened then.
    pub(crate) fn reconsider_all_who_were_out(&mut self) -> Result<()> {
        let senders = self.base.evidence.soft_failures.while_out.senders();
        senders.into_iter().try_for_each(|it| self.reconsider_if_out(it, None))
    }

    /// Under full state, the member event of `sender` has taken the place of `replaced`.
    pub(crate) fn reconsider_if_out(
        &mut self,
        sender: Slot,
        replaced: Option<Entry>,
    ) -> Result<()> {
        if is_joined(replaced) {
            return Ok(());
        }
        let rows =
            self.base.evidence.soft_failures.while_out.of(&self.base.buffer.cache, sender)?;
        let Some(&last) = rows.last() else { return Ok(()) };
        let current = self.present.current.state();
        let mut lines = Lines::default();
        let now = lines.in_state(&self.base.buffer, current, sender)?;
        if now.0.first().is_some_and(|it| it.is_removal) {
            return Ok(());
        }
        let has_one_lost = replaced.is_some_and(|it| !now.has(it.event));
        let last_exit = now.0.iter().find(|it| it.is_exit());
        let followers = match last_exit.filter(|it| !it.is_removal && now.is_joined()) {
            Some(leave) => self.rows_that_follow(&*self.base.buffer.event(leave.index)?, last)?,
            None => BTreeSet::new(),
        };
        let (mut shown, mut followed) = (BTreeSet::new(), BTreeMap::new());
        for index in rows {
            let Some((message, state)) = self.hidden_while_out(index)? else { continue };
            let cited = AuthEvents::load(&self.base.buffer, &message.auth)?;
            let cited =
                lines.ending_with(&self.base.buffer, cited.in_slot(sender).map(|it| it.index))?;
            let then = lines.in_state(&self.base.buffer, state, sender)?;
            // What we have not seen to lose may be something that our new resident lacks.
            let mut may_be_behind = index < self.base.log.start() && !has_one_lost;
            if may_be_behind && then.has_exit_unknown_to(&now) {
                may_be_behind = !match followed.entry(then.0[0].index) {
                    Occupied(known) => *known.get(),
                    Vacant(new) => {
                        let member = self.base.buffer.event(then.0[0].index)?;
                        *new.insert(self.does_our_join_follow(&member)?)
                    }
                };
            }
            // It was accepted after the very leave that hid it, so its sender had come back.
            let follows_leave = followers.contains(&index)
                && then.0.first().map(|it| it.index) == last_exit.map(|it| it.index)
                && self.has_only_left(sender, state)?;
            if !(may_be_behind && then.has_exit_unknown_to(&now))
                && evaded_nothing(&cited, &then, &now, follows_leave)
                && (self.judge().would_pass_if_joined(&message, state)?
                    || !may_be_behind && self.have_levels_lost(state)?)
                && self.judge().would_pass_if_joined(&message, current)?
                // Whoever is kept out can make up any line (ruling 25: what was hidden stays so).
                && (self.is_open_to(sender, &cited)? || self.precedes_senders_exit(&message, state)?)
            {
                self.reconcile(&message, Finding::CurrentState { is_allowed: true })?;
                shown.insert(index);
            }
        }
        self.base.evidence.soft_failures.while_out.remove(&self.base.buffer.cache, sender, &shown)
    }

    /// Whether stored events lead from our latest join back to `member`, which an earlier participation had.
    fn does_our_join_follow(&mut self, member: &Event) -> Result<bool> {
        let Some(join) = self.base.latest_join()? else { return Ok(false) };
        let (mut unvisited, mut seen) = (vec![join], HashSet::new());
        while let Some(index) = unvisited.pop() {
            let event = self.base.buffer.event(index)?;
            for parent in event.prev_events().iter().filter(|_| event.depth() > member.depth()) {
                if parent == member.id() {
                    return Ok(true);
                }
                unvisited.extend(self.base.buffer.find(parent)?.filter(|&it| seen.insert(it)));
            }
        }
        Ok(false)
    }

    /// Whether `user` is joined or invited, or could join unasked. In a restricted room that takes a
    /// member's signature, which the `cited` stay may have.
    fn is_open_to(&mut self, user: Slot, cited: &Line) -> Result<bool> {
        let state = self.present.current.state();
        let membership = state.get(&self.base.buffer, user)?.and_then(|it| it.membership);
        let mut is_open = matches!(membership, Some(Membership::Join | Membership::Invite));
        let stay = cited.0.iter().take_while(|it| it.membership == Some(Membership::Join));
        for join in stay.clone().take(REACH).chain(stay.skip(REACH).last()) {
            if !is_open {
                let join = self.base.buffer.event(join.index)?;
                is_open = !self.judge().soft_fails_against(&join, state)?;
            }
        }
        Ok(is_open)
    }

    /// Whether `user` was out by a removal in `state`. Their own knock or leave cites what they like, so
    /// we go by what was in force when it came.
    fn had_been_removed(&mut self, user: Slot, mut state: State) -> Result<bool> {
        // A correction of the state can lead the line in a circle.
        let mut passed = HashSet::new();
        while let Some(member) =
            state.event(&self.base.buffer, user)?.filter(|it| passed.insert(it.index))
        {
            if is_removal(&member) {
                return Ok(true);
            }
            let is_out = matches!(member.membership(), Some(Membership::Knock | Membership::Leave));
            let earlier = self.base.row_of(member.index)?.and_then(|row| row.state.full());
            match earlier.map(|it| it.state()).filter(|_| is_out) {
                Some(earlier) => state = earlier,
                None => return Ok(false),
            }
        }
        Ok(false)
    }

    /// Whether `state` has the own leave of `user`, and no removal lies behind that.
    pub(super) fn has_only_left(&mut self, user: Slot, state: State) -> Result<bool> {
        let membership = state.get(&self.base.buffer, user)?.and_then(|it| it.membership);
        Ok(membership == Some(Membership::Leave) && !self.had_been_removed(user, state)?)
    }

    /// The rows up to `last` whose events descend from `leave`.
    fn rows_that_follow(&mut self, leave: &Event, last: LogIndex) -> Result<BTreeSet<LogIndex>> {
        let (mut rows, mut ids) = (BTreeSet::new(), HashSet::from([leave.id().to_owned()]));
        let first = self.base.buffer.meta(leave.index)?.log_index;
        let Some(first) = first.filter(|&it| it >= self.base.horizon.kept_from) else {
            return Ok(rows);
        };
        for index in (first.0..=last.0).map(LogIndex) {
            let Some(row) = self.base.buffer.log_row(index)? else { break };
            let event = self.base.buffer.event(row.event)?;
            if event.prev_events().iter().any(|parent| ids.contains(parent)) {
                ids.insert(event.id().to_owned());
                rows.insert(index);
            }
        }
        Ok(rows)
    }

    /// Whether the power levels of `then` have lost in resolution, rather than been changed since.
    fn have_levels_lost(&self, then: State) -> Result<bool> {
        let levels = Slot::of(StateEventType::RoomPowerLevels);
        let now = self.present.current.state().event(&self.base.buffer, levels)?;
        let Some((now, then)) = now.zip(then.get(&self.base.buffer, levels)?) else {
            return Ok(false);
        };
        Ok(self.base.follow_back(now, then.event)? < then.event)
    }

    /// The hidden message in `row`, and the current state when it came, if that had its sender out.
    pub(crate) fn hidden_while_out(
        &mut self,
        row: LogIndex,
    ) -> Result<Option<(Arc<Event>, State)>> {
        let then = self.base.buffer.log_row(row)?.and_then(|row| row.state.full());
        let Some((message, then)) = self.judge().hidden_message(row)?.zip(then) else {
            return Ok(None);
        };
        let member = then.state().get(&self.base.buffer, Slot::member(message.sender()))?;
        Ok((!is_joined(member)).then_some((message, then.state())))
    }
}

/// For a message that has `cited` one line, and was hidden by the one in force `then`.
fn evaded_nothing(cited: &Line, then: &Line, now: &Line, follows_leave: bool) -> bool {
    let news = now.since(cited);
    // With the event at which the lines meet. If that is a kick, the join after it does not count.
    let stay = &now.0[..now.0.len().min(news.len() + 1)];
    if stay.iter().any(|it| it.is_removal) {
        return false;
    }
    if follows_leave {
        true
    } else if then.has_exit_unknown_to(cited) || then.has_exit_unknown_to(now) {
        // That exit must have lost to a join. Whoever has left can make their own lose to another exit.
        let was_removed = then.since(now).iter().any(|it| it.is_removal);
        now.is_joined()
            && !news.iter().any(|it| it.is_exit() && (!was_removed || then.has(it.index)))
    } else {
        // Its sender's join had lost, to a join rule for instance, and they have been let in since.
        stay.iter().any(|it| matches!(it.membership, Some(Membership::Join | Membership::Invite)))
    }
}
