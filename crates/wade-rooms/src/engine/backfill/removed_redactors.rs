//! Redactions of state events that have crossed their sender's kick or ban, and came first.
//!
//! Had they come second, they would have soft-failed. The state must be the same everywhere, so they
//! soft-fail now, and come back like any other event if the removal loses.

use std::{collections::BTreeSet, sync::Arc};

use ruma::events::StateEventType;
use wade_graph::{AuthEvents, Change, Event, EventIndex, Graph, Membership, Slot, State};

use crate::{
    Display, Result,
    ancestry::{Descent, descends},
    engine::{Engine, display::Finding, receive::soft_failure::is_removal},
};

impl Engine {
    /// The current state has gone from `old` by `change`, which may put a moderator out.
    pub(crate) fn withdraw_redactions_crossed_by(
        &mut self,
        change: &Change,
        old: State,
    ) -> Result<()> {
        let Some((join, exit)) = change.old.zip(change.new) else { return Ok(()) };
        if join.membership != Some(Membership::Join) || exit.membership == Some(Membership::Join) {
            return Ok(());
        }
        let slots = [StateEventType::RoomCreate, StateEventType::RoomPowerLevels].map(Slot::of);
        let levels = slots.into_iter().filter_map(|slot| old.event(&self.buffer, slot).transpose());
        let levels = levels.collect::<Result<AuthEvents>>()?;
        match levels.may_redact(self.version, self.buffer.event(join.event)?.sender()) {
            true => self.withdraw_crossed_redactions(),
            false => Ok(()),
        }
    }

    /// Looks at every redaction since our join.
    pub(crate) fn withdraw_crossed_redactions(&mut self) -> Result<()> {
        let Some(join) = self.buffer.log_row(self.log.start())? else { return Ok(()) };
        let room = self.cache().number;
        let mut events = BTreeSet::<EventIndex>::from_iter(
            self.cache().store.redactions_since(room, join.event)?,
        );
        events.extend(self.buffer.uncommitted_rows().map(|row| row.event));
        for index in events {
            let event = self.buffer.event(index)?;
            if let Some(target) = self.state_redacted_by(&event)?
                && let Some(row) = self.row_of(index)?
                && row.display != Display::Hidden
                && row.log_index > self.log.start()
                && self.redacts_state_beside_its_senders_removal(&event)?
            {
                self.note_evasion(&event, row.log_index, self.current.state())?;
                self.reconcile(&event, Finding::Evasion)?;
                // A client cannot undo a redaction.
                self.gap_notices.owe(row.log_index);
                self.buffer.batch.add_content_change(room, target.hash());
                self.log.count_correction();
                if target.lacks_content() {
                    self.note_stripped(&target)?;
                }
            }
        }
        Ok(())
    }

    /// Whether it is a moderator's redaction of a state event, and a removal that surely does not descend
    /// from it has ended that stay.
    pub(crate) fn redacts_state_beside_its_senders_removal(
        &mut self,
        event: &Event,
    ) -> Result<bool> {
        if !self.claims_power_to_redact(event)? || self.state_redacted_by(event)?.is_none() {
            return Ok(false);
        }
        match self.end_of_senders_stay(event)?.filter(|exit| is_removal(exit)) {
            Some(removal) => Ok(descends(&mut self.buffer, &removal, event)? == Descent::No),
            None => Ok(false),
        }
    }

    /// The first exit on the way from the join that `event` cites to its sender's present member event.
    fn end_of_senders_stay(&self, event: &Event) -> Result<Option<Arc<Event>>> {
        let slot = Slot::member(event.sender());
        let replaced = |event: &Event| -> Result<_> {
            Ok(AuthEvents::load(&self.buffer, &event.auth)?.in_slot(slot).cloned())
        };
        let (mut cited, mut exit) = (replaced(event)?, None);
        let mut present = self.current.state().event(&self.buffer, slot)?;
        // Events are numbered after their auth events. The removal may have crossed a change of name too.
        while let Some((old, new)) =
            cited.clone().zip(present.clone()).filter(|(a, b)| a.index != b.index)
        {
            if old.index > new.index {
                if old.membership() != Some(Membership::Join) {
                    return Ok(None);
                }
                cited = replaced(&old)?;
            } else {
                present = replaced(&new)?;
                exit = Some(new).filter(|it| it.membership() != Some(Membership::Join)).or(exit);
            }
        }
        Ok(exit)
    }
}
