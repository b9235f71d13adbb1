//! Soft failure: hiding an accepted event that the room's current state does not allow.
//!
//! This is check 6 of "Checks performed on receipt of a PDU" in the server-server API. It keeps an
//! event out of every sync, so it must not strike merely because our current state is behind. That happens
//! whenever the sender's join is on a branch that we have not merged yet. And messages are put into
//! `/messages` after all if it turns out that they evaded nothing: their sender's removal is undone,
//! or never happened, or came after them.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    sync::Arc,
};

use ruma::OwnedUserId;
use wade_graph::{
    AuthEvents, Entry, Event, EventIndex, Graph, Membership, Slot, State, repeats_first_join,
};
use wade_store::{
    Batch,
    rooms::{AuthResult, Display, LogIndex},
};

use super::authorize::AuthMode;
use crate::{
    Result,
    cache::ReadCache,
    engine::{
        Engine,
        buffer::WriteBuffer,
        display::Finding,
        saved::{Part, Saved},
    },
};

/// The most auth events that are applied for one event, which bounds what a sender can make us do.
const MAX_APPLIED: usize = 32;

/// How many rows are searched for hidden messages, which happens on the room's writer.
const MAX_RECONSIDERED: u64 = 2048;

/// Anybody can join on parents from before the room was closed, under any number of names.
const MAX_NEVER_ADMITTED: usize = 64;

pub(crate) struct SoftFailures {
    /// The row of the last event that soft-failed.
    last_row: Saved<LogIndex>,
    /// The senders who were out although nobody had removed them, each with their first such row.
    /// Their joins had lost to a change of the join rule.
    never_admitted: Saved<BTreeMap<OwnedUserId, LogIndex>>,
    /// The senders who were out by their own leave, each with that leave. They may have come back by a join
    /// that had lost. The number is only compared, so the event need not be kept.
    left: Saved<BTreeMap<OwnedUserId, EventIndex>>,
}

impl SoftFailures {
    pub(crate) fn load(cache: &ReadCache) -> Result<Self> {
        Ok(Self {
            last_row: Saved::load(cache, "soft failures")?,
            never_admitted: Saved::load(cache, "never admitted")?,
            left: Saved::load(cache, "soft-failed after leaving")?,
        })
    }

    fn note_never_admitted(&mut self, user: OwnedUserId, row: LogIndex) {
        if self.never_admitted.contains_key(&user) {
            return;
        }
        if self.never_admitted.len() == MAX_NEVER_ADMITTED {
            let oldest = self.never_admitted.values().min().copied();
            self.never_admitted.retain(|_, &mut first| Some(first) > oldest);
        }
        self.never_admitted.insert(user, row);
    }

    fn note_left(&mut self, user: OwnedUserId, leave: EventIndex) {
        if self.left.get(&user) == Some(&leave) {
            return;
        }
        self.left.insert(user, leave);
        if self.left.len() > MAX_NEVER_ADMITTED {
            let oldest = self.left.values().min().copied();
            self.left.retain(|_, &mut leave| Some(leave) > oldest);
        }
    }
}

impl Part for SoftFailures {
    fn save(&mut self, cache: &ReadCache, batch: &mut Batch) {
        self.last_row.save(cache, batch);
        self.never_admitted.save(cache, batch);
        self.left.save(cache, batch);
    }
}

impl Engine {
    /// Nothing soft-fails under partial state, where a forged ban would hide honest events.
    pub(super) fn soft_fails(&mut self, event: &Event, auth_result: AuthResult) -> Result<bool> {
        let current = self.current.state();
        let fails = self.mode() == AuthMode::Full
            && current != auth_result.before
            && self.soft_fails_against(event, current)?;
        if fails {
            *self.soft_failures.last_row = self.log.end();
            let member = current.get(&self.buffer, Slot::member(event.sender()))?;
            if matches!(
                member.and_then(|it| it.membership),
                None | Some(Membership::Invite | Membership::Knock)
            ) {
                self.soft_failures.note_never_admitted(event.sender().to_owned(), self.log.end());
            } else if let Some(exit) = member.filter(is_exit)
                && !is_removal(&*self.buffer.event(exit.event)?)
            {
                self.soft_failures.note_left(event.sender().to_owned(), exit.event);
            }
        }
        Ok(fails)
    }

    pub(crate) fn soft_fails_against(&mut self, event: &Event, current: State) -> Result<bool> {
        let auth = self.true_auth_events(event)?;
        if repeats_first_join(&self.buffer, current, event)? {
            return Ok(true);
        } else if self.check_at(AuthMode::Full, event, &auth, current)?.is_ok() {
            return Ok(false);
        }
        let mut state = CaughtUp::new(&self.buffer, current);
        state.apply_auth_events_of(event)?;
        Ok(!state.allows(event)?)
    }

    /// Shows what was hidden only because its sender was out, now that the state counts their join.
    /// That is so if they sent it under that join, or what put them out has lost to it, or they were never
    /// removed, even if they have left since. It is not if they have joined anew after a removal.
    ///
    /// Each of `members` is a member event in the current state, with the entry that it has replaced.
    pub(crate) fn reconsider_soft_failures(
        &mut self,
        members: &[(EventIndex, Option<Entry>)],
    ) -> Result<()> {
        let end = self.soft_failures.last_row.next();
        let (mut memberships, mut senders, mut start) = (HashSet::new(), HashSet::new(), end);
        // They may all be from a participation that has ended.
        let floor = match end > self.log.start() {
            true => self.log.floor(),
            false => LogIndex::start_of(end.participation()),
        };
        for &(member, replaced) in members.iter().filter(|_| end > floor) {
            let line = self.memberships_back_from(member)?;
            let joins = newly_counted_joins(&line, replaced);
            for join in &joins {
                memberships.insert(join.index);
                start = start.min(self.buffer.meta(join.index)?.first_cited.unwrap_or(end));
            }
            if let Some((join, exit)) = joins.first().zip(replaced.filter(is_exit))
                && line.iter().all(|it| it.index != exit.event)
            {
                start = start.min(self.buffer.meta(exit.event)?.log_index.unwrap_or(end));
                senders.insert(join.sender().to_owned());
            }
            if let Some(sender) = joins.first().map(|join| join.sender().to_owned())
                && let Some(&first) = self.soft_failures.never_admitted.get(&sender)
            {
                self.soft_failures.never_admitted.remove(&sender);
                if !line.iter().any(|it| is_removal(it)) {
                    start = start.min(first);
                    senders.insert(sender);
                }
            }
        }
        for row in start.max(floor).0.max(end.0.saturating_sub(MAX_RECONSIDERED))..end.0 {
            if let Some(message) = self.hidden_message(LogIndex(row))?
                && (senders.contains(message.sender())
                    || message.auth.iter().any(|cited| memberships.contains(cited)))
                && self.would_pass_if_joined(&message)?
            {
                self.reconcile(&message, Finding::CurrentState { is_allowed: true })?;
            }
        }
        Ok(())
    }

    /// At the end of a resync, for those who were let in while we were out of the room.
    pub(crate) fn reconsider_never_admitted(&mut self) -> Result<()> {
        let mut members = Vec::new();
        for user in self.soft_failures.never_admitted.keys() {
            let member = self.current.state().get(&self.buffer, Slot::member(user))?;
            members.extend(member.map(|member| (member.event, None)));
        }
        // Only the joins since the leave count, or an earlier one would cover what was sent while out.
        for (user, leave) in BTreeMap::clone(&self.soft_failures.left) {
            let member = self.current.state().get(&self.buffer, Slot::member(&user))?;
            let Some(member) = member.filter(|it| it.event != leave) else { continue };
            self.soft_failures.left.remove(&user);
            let line = self.memberships_back_from(member.event)?;
            let leave = line.iter().find(|it| it.index == leave).and_then(|it| it.entry());
            members.extend(leave.map(|leave| (member.event, Some(leave))));
        }
        self.reconsider_soft_failures(&members)
    }

    /// Whether the current state allows `message`, but for its sender's membership.
    fn would_pass_if_joined(&self, message: &Event) -> Result<bool> {
        let (mut state, slot) =
            (CaughtUp::new(&self.buffer, self.current.state()), Slot::member(message.sender()));
        let cited = AuthEvents::load(&self.buffer, &message.auth)?;
        state.applied.extend(cited.in_slot(slot).map(|join| (slot, join.clone())));
        state.allows(message)
    }

    /// Whether an event has soft-failed since `row`.
    pub(crate) fn has_soft_failed_since(&self, row: LogIndex) -> bool {
        *self.soft_failures.last_row > row
    }

    /// The event in `row`, if it is a message that is accepted and hidden.
    pub(super) fn hidden_message(&mut self, row: LogIndex) -> Result<Option<Arc<Event>>> {
        let row = self.buffer.log_row(row)?.filter(|row| row.display == Display::Hidden);
        let Some(event) = row.map(|row| self.buffer.event(row.event)).transpose()? else {
            return Ok(None);
        };
        let meta = self.buffer.meta(event.index)?;
        let is_accepted = meta.under_full_state.is_some() && !meta.is_rejected();
        Ok((is_accepted && event.state_key().is_none()).then_some(event))
    }

    /// A member event, and those that it replaced one after another.
    fn memberships_back_from(&self, member: EventIndex) -> Result<Vec<Arc<Event>>> {
        let (mut line, mut next) = (Vec::new(), Some(self.buffer.event(member)?));
        while let Some(event) = next.filter(|_| line.len() < MAX_APPLIED) {
            let cited = AuthEvents::load(&self.buffer, &event.auth)?;
            next = event.slot().and_then(|slot| cited.in_slot(slot).cloned());
            line.push(event);
        }
        Ok(line)
    }
}

fn is_exit(member: &Entry) -> bool {
    matches!(member.membership, Some(Membership::Leave | Membership::Ban))
}

pub(crate) fn is_removal(member: &Event) -> bool {
    matches!(member.membership(), Some(Membership::Leave | Membership::Ban))
        && member.target() != Some(member.sender())
}

/// The joins in a user's `line` of member events that have begun to count, now that it takes the place
/// of `replaced`. Whoever has left cannot make up an earlier stay beside that leave.
fn newly_counted_joins(line: &[Arc<Event>], replaced: Option<Entry>) -> Vec<&Arc<Event>> {
    let is_join = |member: &&Arc<Event>| member.membership() == Some(Membership::Join);
    let exit = replaced.filter(is_exit);
    let stay = line.iter().take_while(is_join).count();
    let new =
        exit.map_or(Some(line.len()), |exit| line.iter().position(|it| it.index == exit.event));
    let new = line[..new.unwrap_or(stay)].iter().take_while(|member| !is_removal(member));
    new.filter(is_join).collect()
}

/// The current state, plus those auth events of one event that simply continue it.
struct CaughtUp<'a> {
    buffer: &'a WriteBuffer,
    current: State,
    applied: HashMap<Slot, Arc<Event>>,
    visited: Vec<EventIndex>,
}

impl<'a> CaughtUp<'a> {
    fn new(buffer: &'a WriteBuffer, current: State) -> Self {
        Self { buffer, current, applied: HashMap::new(), visited: Vec::new() }
    }

    /// Applies, oldest first, each auth event that directly replaces what the state has and that
    /// the state allows. A ban or a kick is replaced only by an event that knew of it.
    fn apply_auth_events_of(&mut self, event: &Event) -> Result<()> {
        for &index in &event.auth {
            let cited = self.buffer.event(index)?;
            let Some(slot) = cited.slot() else { continue };
            let present = self.get(slot)?;
            let is_invited = present.as_ref().map_or(Ok(false), |it| self.is_first_invite(it))?;
            // Events are numbered after their auth events, so a lower number replaces no higher one.
            if present.is_some_and(|present| present.index >= index && !is_invited)
                || self.visited.contains(&index)
                || self.visited.len() == MAX_APPLIED
            {
                continue;
            }
            self.visited.push(index);
            self.apply_auth_events_of(&cited)?;
            let is_next = is_invited && cited.membership() == Some(Membership::Join)
                || self.get(slot)?.is_none_or(|present| cited.auth.contains(&present.index));
            if is_next && self.allows(&cited)? {
                self.applied.insert(slot, cited);
            }
        }
        Ok(())
    }

    /// Whether `member` is an invite that follows no other membership. It keeps nobody out, so any
    /// join may take its place.
    fn is_first_invite(&self, member: &Event) -> Result<bool> {
        let (Some(slot), Some(Membership::Invite)) = (member.slot(), member.membership()) else {
            return Ok(false);
        };
        let cited = AuthEvents::load(self.buffer, &member.auth)?;
        Ok(cited.in_slot(slot).is_none())
    }

    fn allows(&self, event: &Event) -> Result<bool> {
        let version = self.buffer.cache.version;
        let Ok(slots) = event.auth_slots(version) else { return Ok(false) };
        let events = slots.into_iter().filter_map(|slot| self.get(slot).transpose());
        Ok(events.collect::<Result<AuthEvents>>()?.check(version, event).is_ok())
    }

    fn get(&self, slot: Slot) -> Result<Option<Arc<Event>>> {
        match self.applied.get(&slot) {
            Some(event) => Ok(Some(event.clone())),
            None => self.current.event(self.buffer, slot),
        }
    }
}
