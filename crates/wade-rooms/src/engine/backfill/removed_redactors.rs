//! Redactions of state events that have crossed their sender's kick or ban, and came first.
//!
//! Had they come second, they would have soft-failed. The state must be the same everywhere, so they
//! soft-fail now, and come back like any other event if the removal loses. One test decides, whoever the sender is
//! and whether the redaction came as news or as history.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use wade_graph::{AuthEvents, Change, Event, EventIndex, Graph, Membership, Slot};

use crate::{
    Display, Result,
    ancestry::{Descent, descends},
    engine::{Engine, display::Finding, receive::soft_failure::is_removal},
};

/// The redactions that name a state event, or an event that we lacked. A removal then costs only those of its user.
#[derive(Default)]
pub(crate) struct StateRedactions {
    /// The events before this one have been looked at.
    listed_until: u32,
    by_sender: BTreeMap<Slot, BTreeSet<EventIndex>>,
}

impl Engine {
    /// The current state has had a `change`, which may put a user out.
    pub(crate) fn withdraw_redactions_crossed_by(&mut self, change: &Change) -> Result<()> {
        let Some((join, exit)) = change.old.zip(change.new) else { return Ok(()) };
        if join.membership != Some(Membership::Join)
            || !is_removal(&*self.buffer.event(exit.event)?)
        {
            return Ok(());
        }
        self.list_state_redactions()?;
        let own = self.state_redactions.by_sender.get(&change.slot).cloned();
        self.withdraw_if_crossed(own.unwrap_or_default())
    }

    /// The same for every user.
    pub(crate) fn withdraw_crossed_redactions(&mut self) -> Result<()> {
        self.list_state_redactions()?;
        self.withdraw_if_crossed(
            self.state_redactions.by_sender.values().flatten().copied().collect(),
        )
    }

    /// A gap has been filled, which may have hidden that a removal crossed one.
    pub(crate) fn withdraw_redactions_of_those_who_are_out(&mut self) -> Result<()> {
        if self.join.is_partial() {
            return Ok(());
        }
        self.list_state_redactions()?;
        let (state, mut theirs) = (self.current.state(), BTreeSet::new());
        for (&sender, redactions) in &self.state_redactions.by_sender {
            let member = state.get(&self.buffer, sender)?;
            if member.is_some_and(|it| it.membership != Some(Membership::Join)) {
                theirs.extend(redactions);
            }
        }
        self.withdraw_if_crossed(theirs)
    }

    fn list_state_redactions(&mut self) -> Result<()> {
        let since = EventIndex(self.state_redactions.listed_until);
        let mut events = self.cache().store.redactions_since(self.cache().number, since)?;
        self.state_redactions.listed_until = events.iter().max().map_or(since.0, |it| it.0 + 1);
        events.extend(self.buffer.uncommitted_rows().map(|row| row.event));
        for index in events {
            let event = self.buffer.event(index)?;
            let Some(target) = event.redacts(self.version) else { continue };
            if self.buffer.find(&target)?.is_none() || self.state_redacted_by(&event)?.is_some() {
                let sender = Slot::member(event.sender());
                self.state_redactions.by_sender.entry(sender).or_default().insert(index);
            }
        }
        Ok(())
    }

    fn withdraw_if_crossed(&mut self, events: BTreeSet<EventIndex>) -> Result<()> {
        let room = self.cache().number;
        for index in events {
            // One that has expired has no row, and may be gone from the disk.
            if let Some(row) = self.row_of(index)?
                && row.display != Display::Hidden
                && let event = self.buffer.event(index)?
                && let Some(target) = self.state_redacted_by(&event)?
                && self.redacts_state_beside_its_senders_removal(&event)?
            {
                if row.log_index > self.log.start() {
                    self.note_evasion(&event, row.log_index, self.current.state())?;
                }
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

    /// Whether it is a redaction of a state event, and a removal that surely does not descend
    /// from it has ended that stay.
    pub(crate) fn redacts_state_beside_its_senders_removal(
        &mut self,
        event: &Event,
    ) -> Result<bool> {
        if self.state_redacted_by(event)?.is_none() {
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
