//! Soft failure: hiding an accepted event that the room's current state does not allow.
//!
//! This is check 6 of "Checks performed on receipt of a PDU" in the server-server API. It keeps an
//! event out of every sync, so it must not strike merely because our current state is behind. That happens
//! whenever the sender's join is on a branch that we have not merged yet. And messages are put into
//! `/messages` after all if it turns out that they evaded nothing: their sender
//! [is let in](crate::engine::timeline::senders_who_were_out), or was put out
//! [only after them](crate::engine::timeline::filled_gaps).

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    sync::Arc,
};

use wade_graph::{
    AuthEvents, Event, EventIndex, Graph, Membership, Slot, State, repeats_first_join,
};
use wade_store::rooms::{AuthResult, Display, LogIndex, LogRow};

use super::Judge;
use crate::{
    Result,
    engine::base::{AuthMode, Heads, WriteBuffer},
    redactions::is_by_same_server,
};

/// So many auth events are tried for each event. Further ones are tried only once in vain against each current
/// state, or a banned user could have us follow a long line for each of their events.
const ALWAYS_TRIED: usize = 32;

/// The current state, plus those auth events of one event that simply continue it.
struct CaughtUp<'a> {
    buffer: &'a WriteBuffer,
    current: State,
    applied: HashMap<Slot, Arc<Event>>,
}

impl<'a> CaughtUp<'a> {
    fn new(buffer: &'a WriteBuffer, current: State) -> Self {
        Self { buffer, current, applied: HashMap::new() }
    }

    /// Applies, oldest first, each auth event that directly replaces what the state has and that
    /// the state allows. A ban or a kick is replaced only by an event that knew of it.
    fn apply_auth_events_of(
        &mut self,
        event: &Event,
        tried_in_vain: &mut HashSet<EventIndex>,
    ) -> Result<()> {
        enum Step {
            Visit(EventIndex),
            Apply { cited: Arc<Event>, slot: Slot, is_invited: bool },
        }
        let mut steps = Vec::from_iter(event.auth.iter().rev().copied().map(Step::Visit));
        let mut visited = HashSet::new();
        while let Some(step) = steps.pop() {
            match step {
                Step::Visit(index) => {
                    let cited = self.buffer.event(index)?;
                    let Some(slot) = cited.slot() else { continue };
                    let present = self.get(slot)?;
                    let is_invited =
                        present.as_ref().map_or(Ok(false), |it| self.is_first_invite(it))?;
                    // Events are numbered after their auth events, so a lower number replaces no higher one.
                    if present.is_some_and(|present| present.index >= index && !is_invited)
                        || visited.len() >= ALWAYS_TRIED && tried_in_vain.contains(&index)
                        || !visited.insert(index)
                    {
                        continue;
                    }
                    steps.push(Step::Apply { cited: cited.clone(), slot, is_invited });
                    steps.extend(cited.auth.iter().rev().copied().map(Step::Visit));
                }
                Step::Apply { cited, slot, is_invited } => {
                    let is_next = is_invited && cited.membership() == Some(Membership::Join)
                        || self.get(slot)?.is_none_or(|it| cited.auth.contains(&it.index));
                    if is_next && self.allows(&cited)? {
                        self.applied.insert(slot, cited);
                    } else {
                        tried_in_vain.insert(cited.index);
                    }
                }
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
        let version = self.buffer.cache.version.get();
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

impl Judge<'_> {
    /// Nothing soft-fails under partial state, where a forged ban would hide honest events.
    pub(crate) fn soft_fails(&mut self, event: &Event, auth_result: AuthResult) -> Result<bool> {
        let current = self.present.current.state();
        let fails = self.base.mode() == AuthMode::Full
            && current != auth_result.before
            && self.soft_fails_against(event, current)?;
        if fails {
            self.note_soft_failure(event, self.base.log.end(), current)?;
        }
        Ok(fails)
    }

    fn note_soft_failure(&mut self, event: &Event, row: LogIndex, current: State) -> Result<()> {
        *self.base.evidence.soft_failures.last_row =
            row.max(*self.base.evidence.soft_failures.last_row);
        self.base.note_if_sender_is_out(event, row, current)
    }

    /// Whether clients have applied `redaction` for good (ruling 25). One that a server makes of its own
    /// message takes no power, so no better state has anything to say against it.
    pub(crate) fn is_beyond_recall(&mut self, redaction: &Event, row: LogRow) -> Result<bool> {
        let target = redaction
            .redacts(self.base.version)
            .map(|id| self.base.buffer.find(&id))
            .transpose()?;
        let target = target.flatten().map(|it| self.base.buffer.event(it)).transpose()?;
        let is_own =
            target.is_some_and(|it| it.state_key().is_none() && is_by_same_server(redaction, &it));
        Ok(is_own && row.display != Display::Hidden
            || self.base.is_shown_under_full_state(Some(row)))
    }

    /// Spares a re-authorization the resolution of its `heads` for nearly every event.
    pub(crate) fn every_head_allows(&mut self, heads: &Heads, event: &Event) -> Result<bool> {
        for state in BTreeSet::from_iter(heads.states()) {
            if self.soft_fails_against(event, state)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// From now on `row` is that of any event that has soft-failed against the `corrected` state.
    pub(crate) fn note_evasion(
        &mut self,
        event: &Event,
        row: LogIndex,
        corrected: State,
    ) -> Result<()> {
        if let Some(row) = self.base.buffer.log_row(row)? {
            self.base.buffer.set_row_state(row, AuthMode::Full.knowing(corrected));
        }
        self.note_soft_failure(event, row, corrected)
    }

    pub(crate) fn soft_fails_against(&mut self, event: &Event, current: State) -> Result<bool> {
        let auth = self.true_auth_events(event)?;
        if repeats_first_join(&self.base.buffer, current, event)? {
            return Ok(true);
        } else if self.check_at(AuthMode::Full, event, &auth, current)?.is_ok() {
            return Ok(false);
        }
        let mut state = CaughtUp::new(&self.base.buffer, current);
        let tried = &mut self.base.evidence.soft_failures.tried_in_vain;
        if tried.0 != current {
            *tried = (current, HashSet::new());
        }
        state.apply_auth_events_of(event, &mut tried.1)?;
        Ok(!state.allows(event)?)
    }

    /// Whether `state` allows `message`, but for its sender's membership.
    pub(crate) fn would_pass_if_joined(&self, message: &Event, state: State) -> Result<bool> {
        let (mut state, slot) =
            (CaughtUp::new(&self.base.buffer, state), Slot::member(message.sender()));
        let cited = AuthEvents::load(&self.base.buffer, &message.auth)?;
        state.applied.extend(cited.in_slot(slot).map(|join| (slot, join.clone())));
        state.allows(message)
    }

    /// Whether an event has soft-failed since `row`.
    pub(crate) fn has_soft_failed_since(&self, row: LogIndex) -> bool {
        *self.base.evidence.soft_failures.last_row > row
    }

    /// The event in `row`, if it is a message that is accepted and hidden.
    pub(crate) fn hidden_message(&mut self, row: LogIndex) -> Result<Option<Arc<Event>>> {
        Ok(self.hidden_event(row)?.filter(|event| event.state_key().is_none()))
    }

    /// The same for any kind of event.
    pub(crate) fn hidden_event(&mut self, row: LogIndex) -> Result<Option<Arc<Event>>> {
        let row = self.base.buffer.log_row(row)?.filter(|row| row.display == Display::Hidden);
        let Some(event) = row.map(|row| self.base.buffer.event(row.event)).transpose()? else {
            return Ok(None);
        };
        let meta = self.base.buffer.meta(event.index)?;
        let is_accepted = meta.under_full_state.is_some() && !meta.is_rejected();
        Ok(is_accepted.then_some(event))
    }
}

pub(crate) fn is_removal(member: &Event) -> bool {
    matches!(member.membership(), Some(Membership::Leave | Membership::Ban))
        && member.target() != Some(member.sender())
}
