//! Showing messages while the state before them is still unknown.
//!
//! An event cannot be authorized until the state before it is known, and that can take minutes: a
//! peer may have to supply it, or a deep fork be resolved. In a busy room every later event soon
//! descends from the one that waits. So in an [open room](crate::open_room) a message that has waited a
//! moment is shown *early*, if its own auth events and the current state allow it. In any other, that
//! happens only if [no ancestor is missing, or nobody can tell its state](super::known_ancestors). It
//! stays pending, is authorized like any other event once the state is known, and is withdrawn if it then
//! fails.
//!
//! Nothing else follows from being shown early. The message is no head, and state events and
//! redactions take effect only once they are authorized.
//!
//! A message waits longer for an ancestor that is [missing](super::stalled), since that may
//! be its sender's earlier message, which would then be too late for the sync timeline. That does not
//! go for a parent whose key is still being sought: later messages from that server need the key too.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use ruma::{EventId, OwnedEventId, events::TimelineEventType};
use wade_graph::{AuthEvents, Event, EventIndex, Graph, Membership, Slot, cites};
use wade_store::rooms::{Display, EventMeta};

use super::{Timeline, display::Finding, early_order::Unshown};
use crate::{Result, engine::base::AuthMode, who_reads::is_never_told};

/// Between Wade servers a state nearly always comes within this time. It leaves the rest of a
/// second for the message's journey.
pub(crate) const LONGEST_WAIT: Duration = Duration::from_millis(700);

/// The pending events that wait for nothing but a state, each after its parents.
#[derive(Default)]
pub(crate) struct EarlyMessages {
    /// Those that began to wait in this turn.
    new: Vec<OwnedEventId>,
    /// The rest, each with the time until which it may wait.
    waiting: VecDeque<(Instant, OwnedEventId)>,
    pub(super) unshown: Unshown,
}

impl EarlyMessages {
    pub(crate) fn next_due(&self) -> Option<Instant> {
        self.waiting.front().map(|&(due, _)| due)
    }

    fn pop_overdue(&mut self, now: Instant) -> Option<OwnedEventId> {
        self.waiting.extend(self.new.drain(..).map(|id| (now + LONGEST_WAIT, id)));
        self.next_due().filter(|&due| due <= now)?;
        self.waiting.pop_front().map(|(_, id)| id)
    }
}

impl Timeline<'_> {
    /// Records that a pending event waits for the state before itself or an ancestor.
    pub(crate) fn wait_for_state(&mut self, event: &Event) {
        if self.base.pending.mark_waiting_for_state(event.id()) {
            self.own.early.new.push(event.id().to_owned());
        }
    }

    /// Whether each parent of `event` is in the graph, or waits for nothing but a state or a key.
    pub(crate) fn lacks_only_state(&mut self, event: &Event) -> Result<bool> {
        for parent in event.prev_events() {
            if !self.base.pending.may_be_passed(parent) {
                let found = self.base.buffer.find_meta(parent)?;
                if found.is_none_or(|(_, meta)| self.base.mode().auth_result(&meta).is_none()) {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// Shows the messages that have waited long enough. Call it at the end of each turn.
    pub(crate) fn show_overdue_messages(&mut self, now: Instant) -> Result<()> {
        self.base.agenda.gap_notices.set_time(now);
        self.judge().prune_restrictions()?;
        self.pass_missing_events(now)?;
        while let Some(id) = self.own.early.pop_overdue(now) {
            self.show_early_in_order(&id)?;
        }
        self.follow_verdicts()?;
        self.close_stalled_gaps(now)?;
        Ok(())
    }

    pub(super) fn show_early_if_allowed(&mut self, id: &EventId) -> Result<()> {
        let Some(arrival) = self.base.arrival_of(id) else { return Ok(()) };
        let Some((index, meta)) = self.base.buffer.find_meta(id)? else { return Ok(()) };
        let event = self.base.buffer.event(index)?;
        let is_of_a_lost_stay = self.is_of_a_lost_stay(&event, &meta)?;
        let display = if is_of_a_lost_stay { Display::Late } else { Display::Live };
        // If its sender's clock was put back, only its ancestors can tell which event is the later.
        if meta.log_index.or(meta.shown_early).is_none()
            && self.base.pending.may_keep_on_disk(id)
            && (is_of_a_lost_stay || self.deeper_one_shown(&event)?.is_none())
            && self.may_be_shown_early(&event)?
            && self.display(&event, arrival)? == display
            && self.has_readers_without_state(&event, &meta)?
        {
            self.show_early(&event, self.unless_passed(display, &event, arrival))?;
        }
        Ok(())
    }

    /// Whether nobody can tell the state before `message`, and its sender has since joined afresh. It is
    /// too late for a timeline, and would wait for ever for a place in history.
    fn is_of_a_lost_stay(&self, message: &Event, meta: &EventMeta) -> Result<bool> {
        Ok(is_never_told(meta)
            && !self.base.join.is_partial()
            && message.sender().server_name() != self.base.identity.server_name
            && self.predates_senders_rejoin(message)?)
    }

    pub(super) fn show_early(&mut self, message: &Event, display: Display) -> Result<()> {
        let log_index = self.base.log.end();
        if self.base.mode() == AuthMode::Full {
            self.judge().checkpoint_if_due(log_index, None);
        }
        if self.base.is_boundary_event(message) {
            self.note_old(message)?;
        }
        self.record_skip(message);
        self.base.append_row(self.present, message.index, display);
        self.order_new_row(message, None)?;
        self.await_skipped_parents(message, log_index)?;
        if display == Display::Live {
            self.record_shown(message, log_index)?;
        }
        // Even if it was fetched, a restart must not forget to authorize it.
        self.base.pending.keep_on_disk(message.id());
        tracing::debug!(id = %message.id(), "showed a message before its state was known");
        self.base.buffer.set_shown_early(message.index, log_index)?;
        self.judge().mark_if_withheld(message)
    }

    /// For an event that was accepted under partial state, and whose full state nobody supplies.
    pub(crate) fn keep_as_shown_early_or_withdraw(&mut self, event: EventIndex) -> Result<()> {
        let stored = self.base.buffer.event(event)?;
        let Some(row) = self.base.row_of(event)?.filter(|row| row.display != Display::Hidden)
        else {
            return Ok(());
        };
        let is_allowed =
            self.may_be_shown_early(&stored)? && self.audience.announced.local_members() > 0;
        if is_allowed {
            self.base.buffer.keep_as_shown_early(event, row.log_index)?;
        }
        self.reconcile(&stored, Finding::CurrentState { is_allowed })
    }

    /// Partial state may have omitted a ban or a leave, and the state before an early message may never come.
    pub(crate) fn withdraw_early_messages_of_those_who_were_out(&mut self) -> Result<()> {
        for id in self.base.pending.ids() {
            let Some((index, meta)) = self.base.buffer.find_meta(&id)? else { continue };
            if meta.shown_early.is_some() && meta.log_index.is_none() {
                let event = self.base.buffer.event(index)?;
                if self.is_from_one_who_was_out(&event)? {
                    self.reconcile(&event, Finding::CurrentState { is_allowed: false })?;
                }
            }
        }
        Ok(())
    }

    /// Whether the sender is banned, or the join that `message` cites had ended before ours. A later leave
    /// says nothing, since the message may have come before it.
    fn is_from_one_who_was_out(&mut self, message: &Event) -> Result<bool> {
        let slot = Slot::member(message.sender());
        let Some(member) = self.present.current.state().get(&self.base.buffer, slot)? else {
            return Ok(false);
        };
        if member.membership == Some(Membership::Ban) {
            return Ok(true);
        }
        let cited = AuthEvents::load(&self.base.buffer, &message.auth)?;
        let join = cited.in_slot(slot).and_then(|it| it.entry());
        let at_our_join = self.base.state_at_start_of(self.base.log.participation())?;
        let Some((join, at_our_join)) = join.zip(at_our_join) else { return Ok(false) };
        Ok(member.membership != Some(Membership::Join)
            && !self.base.is_boundary_event(message)
            && at_our_join.known().get(&self.base.buffer, slot)? == Some(member)
            && cites(&self.base.buffer, member, join)?)
    }

    /// Any other message waits without a row, so that it has its place in the timeline once its state is known.
    fn has_readers_without_state(&mut self, message: &Event, meta: &EventMeta) -> Result<bool> {
        if self.audience.announced.local_members() == 0 {
            return Ok(false);
        } else if meta.grounds.known_ancestor.is_some() {
            return Ok(true);
        }
        Ok(match self.judge().is_open()? {
            true => {
                !self.judge().may_predate_the_setting()? || self.follows_a_known_state(message)?
            }
            false => {
                !self.judge().holds_a_restriction_on_us()
                    && self.is_for_our_present_members(message)?
            }
        })
    }

    /// Whether a parent of `message` has a known state, or was itself shown early for following one.
    fn follows_a_known_state(&mut self, message: &Event) -> Result<bool> {
        for parent in message.prev_events() {
            let Some((_, it)) = self.base.buffer.find_meta(parent)? else { continue };
            if it.state_after_for_reading().is_some()
                || it.shown_early.is_some()
                    && !it.was_set_aside
                    && it.grounds.known_ancestor.is_none()
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether `event` is a message that its own auth events and the current state allow.
    fn may_be_shown_early(&mut self, event: &Event) -> Result<bool> {
        self.may_be_shown_early_if(event, |is_pending, _| is_pending)
    }

    /// The same, given whether its sender's join `is_on_its_way` into the graph. That is told whether the
    /// join is pending, and its record.
    pub(super) fn may_be_shown_early_if(
        &mut self,
        event: &Event,
        is_on_its_way: impl Fn(bool, EventMeta) -> bool,
    ) -> Result<bool> {
        if event.state_key().is_some()
            || *event.kind() == TimelineEventType::RoomRedaction
            || self.base.buffer.meta(event.index)?.fails_auth_events
        {
            return Ok(false);
        }
        Ok(self.passes_current_state(event)?
            || self.passes_with_waiting_membership(event, is_on_its_way)?)
    }

    fn passes_current_state(&mut self, event: &Event) -> Result<bool> {
        let (mode, current) = (self.base.mode(), self.present.current.state());
        Ok(self.judge().check_at(mode, event, &event.auth, current)?.is_ok())
    }

    /// The sender's join may be waiting too. It stands in for the sender's membership if the
    /// current state allows it, and if it replaces the membership there: an old join does not.
    fn passes_with_waiting_membership(
        &mut self,
        message: &Event,
        is_on_its_way: impl Fn(bool, EventMeta) -> bool,
    ) -> Result<bool> {
        let cited = AuthEvents::load(&self.base.buffer, &message.auth)?;
        let member = Slot::member(message.sender());
        let Some(join) = cited.in_slot(member) else { return Ok(false) };
        if !is_on_its_way(
            self.base.pending.get(join.id()).is_some(),
            self.base.buffer.meta(join.index)?,
        ) {
            return Ok(false);
        }
        let present = self.present.current.state().get(&self.base.buffer, member)?;
        if present.is_some_and(|present| !join.auth.contains(&present.event)) {
            return Ok(false);
        }
        let Ok(mut slots) = message.auth_slots(self.base.version) else { return Ok(false) };
        slots.retain(|&slot| slot != member);
        let current =
            AuthEvents::select(&self.base.buffer, self.base.state(self.present), &slots, &cited)?;
        let with_join = AuthEvents::from_iter(current.iter().chain([join]).cloned());
        Ok(self.passes_current_state(join)? && with_join.check(self.base.version, message).is_ok())
    }
}
