//! Redactions of state events that have crossed their sender's kick or ban, and came first.
//!
//! Had they come second, they would have soft-failed. The state must be the same everywhere, so they
//! soft-fail now, and come back if the removal loses. One test decides, whoever the sender is and whether the
//! redaction came as news or as history. It reads only the line of the sender's present member event, which every server has.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use wade_graph::{AuthEvents, Change, Event, EventIndex, Graph, Membership, Slot, State};

use super::{Timeline, display::Finding};
use crate::{
    Display, LogIndex, Result,
    ancestry::{Descent, descends_far},
    engine::{
        base::Heads,
        judge::{heads_before, is_removal},
    },
};

/// The redactions that name a state event, or an event that we lacked. A removal then costs only those of its user.
#[derive(Default)]
pub(crate) struct StateRedactions {
    /// The events before this one have been looked at.
    listed_until: u32,
    by_sender: BTreeMap<Slot, BTreeSet<EventIndex>>,
}

impl Timeline<'_> {
    /// The current state has had a `change`, which may put a user out, or may have passed over their removal.
    pub(crate) fn withdraw_redactions_crossed_by(&mut self, change: &Change) -> Result<()> {
        let Some((old, new)) = change.old.zip(change.new) else { return Ok(()) };
        let new = self.base.buffer.event(new.event)?;
        if !is_removal(&new) && new.auth.contains(&old.event) {
            return Ok(());
        }
        self.list_state_redactions()?;
        let own = self.own.state_redactions.by_sender.get(&change.slot).cloned();
        let own = own.unwrap_or_default();
        own.iter().try_for_each(|&it| self.reinstate_if_no_longer_crossed(it))?;
        self.withdraw_if_crossed(own)
    }

    /// The removal that had it hidden may have lost, also to a later exit. Or its sender's join has come to count.
    fn reinstate_if_no_longer_crossed(&mut self, index: EventIndex) -> Result<()> {
        let row = self.base.row_of(index)?.filter(|row| is_live(row.log_index));
        let Some((row, then)) = row.and_then(|row| Some((row, row.state.full()?.state()))) else {
            return Ok(());
        };
        let Some(event) = self.judge().hidden_message(row.log_index)? else { return Ok(()) };
        let current = self.present.current.state();
        if self.base.state_redacted_by(&event)?.is_none()
            || !(self.crosses_a_removal_in(then, &event)?
                || !self.has_the_stay_of(&event, then)? && self.has_the_stay_of(&event, current)?)
            || !self.judge().would_pass_if_joined(&event, current)?
        {
            return Ok(());
        }
        let has_lost = match self.first_removal_since(&event, current)? {
            Some(removal) => self.descent_of(&removal, &event)? == Descent::Yes,
            None => current
                .event(&self.base.buffer, Slot::member(event.sender()))?
                .is_some_and(|it| !is_removal(&it)),
        };
        if has_lost {
            self.reconcile(&event, Finding::CurrentState { is_allowed: true })?;
        }
        Ok(())
    }

    /// Whether the member event that `event` cites is in the line of its sender's in `state`.
    fn has_the_stay_of(&self, event: &Event, state: State) -> Result<bool> {
        let slot = Slot::member(event.sender());
        let cited =
            AuthEvents::load(&self.base.buffer, &event.auth)?.in_slot(slot).map(|it| it.index);
        let Some((cited, member)) = cited.zip(state.event(&self.base.buffer, slot)?) else {
            return Ok(false);
        };
        Ok(self.base.follow_back(member, cited)? == cited)
    }

    /// [`Self::withdraw_redactions_crossed_by`] for every user.
    pub(crate) fn withdraw_crossed_redactions(&mut self) -> Result<()> {
        self.list_state_redactions()?;
        self.withdraw_if_crossed(
            self.own.state_redactions.by_sender.values().flatten().copied().collect(),
        )
    }

    /// A gap has been filled, which may have hidden that a removal crossed one.
    pub(crate) fn withdraw_redactions_of_those_who_are_out(&mut self) -> Result<()> {
        if self.base.join.is_partial() {
            return Ok(());
        }
        self.list_state_redactions()?;
        let (state, mut theirs) = (self.present.current.state(), BTreeSet::new());
        for (&sender, redactions) in &self.own.state_redactions.by_sender {
            let member = state.get(&self.base.buffer, sender)?;
            if member.is_some_and(|it| it.membership != Some(Membership::Join)) {
                theirs.extend(redactions);
            }
        }
        self.withdraw_if_crossed(theirs)
    }

    fn list_state_redactions(&mut self) -> Result<()> {
        let since = EventIndex(self.own.state_redactions.listed_until);
        let mut events =
            self.base.cache().store.redactions_since(self.base.cache().number, since)?;
        self.own.state_redactions.listed_until = events.iter().max().map_or(since.0, |it| it.0 + 1);
        events.extend(self.base.buffer.uncommitted_rows().map(|row| row.event));
        for index in events {
            let event = self.base.buffer.event(index)?;
            let Some(target) = event.redacts(self.base.version) else { continue };
            if self.base.buffer.find(&target)?.is_none()
                || self.base.state_redacted_by(&event)?.is_some()
            {
                let sender = Slot::member(event.sender());
                self.own.state_redactions.by_sender.entry(sender).or_default().insert(index);
            }
        }
        Ok(())
    }

    fn withdraw_if_crossed(&mut self, events: BTreeSet<EventIndex>) -> Result<()> {
        let room = self.base.cache().number;
        for index in events {
            // One that has expired has no row, and may be gone from the disk.
            if let Some(row) = self.base.row_of(index)?
                && row.display != Display::Hidden
                && let event = self.base.buffer.event(index)?
                && let Some(target) = self.base.state_redacted_by(&event)?
                && self.redacts_state_beside_its_senders_removal(&event)?
            {
                if row.log_index > self.base.log.start() {
                    let current = self.present.current.state();
                    self.judge().note_evasion(&event, row.log_index, current)?;
                }
                self.reconcile(&event, Finding::Evasion)?;
                // A client cannot undo a redaction.
                self.base.agenda.gap_notices.owe(row.log_index);
                self.base.buffer.batch.add_content_change(room, target.hash());
                self.base.log.count_correction();
                if target.lacks_content() {
                    self.judge().note_stripped(&target)?;
                }
            }
        }
        Ok(())
    }

    /// Whether it is a redaction of a state event, and its sender has since been removed by an event that surely
    /// does not descend from it.
    pub(crate) fn redacts_state_beside_its_senders_removal(
        &mut self,
        event: &Event,
    ) -> Result<bool> {
        Ok(self.base.state_redacted_by(event)?.is_some()
            && self.crosses_a_removal_in(self.present.current.state(), event)?)
    }

    fn crosses_a_removal_in(&mut self, state: State, event: &Event) -> Result<bool> {
        match self.first_removal_since(event, state)? {
            Some(removal) => Ok(self.descent_of(&removal, event)? == Descent::No),
            None => Ok(false),
        }
    }

    /// The walk follows the removal's branch for as long as that has run beside another. Where it has reached all the
    /// heads of a checkpoint the fork is over, so no removal costs the history since an old redaction.
    fn descent_of(&mut self, removal: &Event, redaction: &Event) -> Result<Descent> {
        let buffer = &mut self.base.buffer;
        let (since, every) =
            (buffer.meta(redaction.index)?.log_index, buffer.cache.tuning.checkpoint_every);
        let (mut looked_at, mut is_beside) = (self.base.log.end(), true);
        descends_far(buffer, removal, redaction, |buffer, meta, reached| {
            let Some(row) = meta.log_index.filter(|&it| is_live(it) && Some(it) > since) else {
                return Ok(false);
            };
            let checkpoint = LogIndex(row.next().0.next_multiple_of(every));
            if is_beside && checkpoint < looked_at {
                looked_at = checkpoint;
                // Such a checkpoint may not be on disk yet.
                is_beside = buffer.uncommitted_rows().any(|it| it.log_index == checkpoint);
                for head in heads_before(&buffer.cache, checkpoint)?.iter().flat_map(Heads::indexes)
                {
                    is_beside |= !reached.contains(&buffer.event(head)?.hash());
                }
            }
            Ok(is_beside)
        })
    }

    /// The first kick or ban in the line of the sender's member event in `state`, since that parted from the line
    /// which `event` cites.
    fn first_removal_since(&self, event: &Event, state: State) -> Result<Option<Arc<Event>>> {
        let slot = Slot::member(event.sender());
        let replaced = |event: &Event| -> Result<_> {
            Ok(AuthEvents::load(&self.base.buffer, &event.auth)?.in_slot(slot).cloned())
        };
        let (mut cited, mut removal) = (replaced(event)?, None);
        let mut present = state.event(&self.base.buffer, slot)?;
        // Events are numbered after their auth events. The removal may have crossed a change of name too.
        while let Some((old, new)) =
            cited.clone().zip(present.clone()).filter(|(a, b)| a.index != b.index)
        {
            if old.index > new.index {
                cited = replaced(&old)?;
            } else {
                present = replaced(&new)?;
                removal = Some(new).filter(|it| is_removal(it)).or(removal);
            }
        }
        Ok(removal)
    }
}

fn is_live(row: LogIndex) -> bool {
    row >= LogIndex::start_of(row.participation())
}
