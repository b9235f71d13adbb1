//! Whether the sender of a redaction still had the power when it came.
//!
//! A demoted moderator can choose old parents and old auth events, so neither says. What counts is
//! the newest levels that do not descend from the redaction. A server that is there asks its current
//! state, and [asks again](super::crossed_redactions) when that changes. One that comes later works
//! out what that state was.

use std::{collections::BTreeMap, sync::Arc};

use ruma::{
    OwnedEventId,
    events::{StateEventType, TimelineEventType},
};
use serde::{Deserialize, Serialize};
use wade_graph::{AuthEvents, Event, EventIndex, Graph, Pdu, Slot, State};

use crate::{
    Result,
    engine::{Engine, buffer::WriteBuffer},
    redactions::too_late_field,
};

/// A power-level event, or the time before the first.
pub(super) type Levels = Option<EventIndex>;

impl Engine {
    /// Whether it is a redaction that the levels which it cites allow against anyone's events.
    pub(crate) fn claims_power_to_redact(&self, event: &Event) -> Result<bool> {
        Ok(*event.kind() == TimelineEventType::RoomRedaction
            && AuthEvents::load(&self.buffer, &event.auth)?
                .may_redact(self.version, event.sender()))
    }

    pub(crate) fn levels_in(&self, state: State) -> Result<Levels> {
        let entry = state.get(&self.buffer, Slot::of(StateEventType::RoomPowerLevels))?;
        Ok(entry.map(|entry| entry.event))
    }

    /// Checks a redaction that [claims power](Self::claims_power_to_redact) against the levels in
    /// force. A message's that was in time under full state stays so, since no client can undo it (ruling 25).
    pub(crate) fn weigh_redaction(&mut self, redaction: &Event, in_force: Levels) -> Result<()> {
        let is_too_late = self.is_too_late(redaction, in_force)?;
        self.record_lateness(redaction, is_too_late)
    }

    fn record_lateness(&mut self, redaction: &Event, is_too_late: bool) -> Result<()> {
        let (room, field) = (self.cache().number, too_late_field(redaction.index));
        let (was, row) =
            (self.cache().store.room_field(room, &field)?, self.row_of(redaction.index)?);
        let target = self.state_redacted_by(redaction)?;
        let stays = was == Some(false) && target.is_none() && self.is_shown_under_full_state(row);
        let is_too_late = !stays && is_too_late;
        if let Some(row) = row.filter(|_| was == Some(!is_too_late)) {
            // A client can neither undo a redaction nor apply one that it was not given.
            self.gap_notices.owe(row.log_index);
        }
        if let Some(target) = target.filter(|_| was == Some(!is_too_late)) {
            self.buffer.batch.add_content_change(room, target.hash());
            self.log.count_correction();
            if is_too_late && target.lacks_content() {
                self.note_stripped(&target)?;
            }
        }
        self.buffer.batch.set_room_field(room, &field, &is_too_late);
        self.review_if_levels_are_redacted_by(redaction)
    }

    /// The same for a re-authorization, whose levels lack those that came later and crossed the redaction. It
    /// must not strip a state event again on its way to those. If they lose, that brings the redaction into force.
    pub(crate) fn weigh_redaction_again(&mut self, redaction: &Event, then: Levels) -> Result<()> {
        let (room, field) = (self.cache().number, too_late_field(redaction.index));
        if !self.join.is_partial()
            && self.cache().store.room_field(room, &field)? == Some(true)
            && self.state_redacted_by(redaction)?.is_some()
        {
            return Ok(());
        }
        self.weigh_redaction(redaction, then)
    }

    /// The target of `event`, if that is a state event which we hold.
    pub(crate) fn state_redacted_by(&mut self, event: &Pdu) -> Result<Option<Arc<Event>>> {
        let Some(target) = event.redacts(self.version) else { return Ok(None) };
        let target = self.buffer.find(&target)?.map(|it| self.buffer.event(it)).transpose()?;
        Ok(target.filter(|it| it.state_key().is_some()))
    }

    fn is_too_late(&self, redaction: &Event, in_force: Levels) -> Result<bool> {
        let cited = cited_levels(&self.buffer, redaction)?;
        let others = redaction.auth.iter().copied().filter(|&index| Some(index) != cited);
        let actual = AuthEvents::load(&self.buffer, &Vec::from_iter(others.chain(in_force)))?;
        Ok(!actual.may_redact(self.version, redaction.sender()))
    }
}

/// For each event that backfill is yet to reach, the newest levels that do not descend from it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct LevelsInForce(BTreeMap<OwnedEventId, Levels>);

impl LevelsInForce {
    /// Of two ways to an event, the one with the older levels has shown more to descend from it.
    pub(crate) fn reach(&mut self, events: &[OwnedEventId], levels: Levels) {
        for id in events {
            self.0
                .entry(id.clone())
                .and_modify(|known| *known = levels.min(*known))
                .or_insert(levels);
        }
    }

    /// The levels in force when `event` came.
    pub(crate) fn at(&self, buffer: &WriteBuffer, event: &Event) -> Result<Levels> {
        self.0.get(event.id()).map_or_else(|| cited_levels(buffer, event), |&levels| Ok(levels))
    }

    /// Gives the levels in force when `event` came, and hands them on to its parents.
    pub(crate) fn pass(&mut self, buffer: &WriteBuffer, event: &Event) -> Result<Levels> {
        let levels = levels_before(buffer, event, self.at(buffer, event)?)?;
        self.0.remove(event.id());
        self.reach(event.prev_events(), levels);
        Ok(levels)
    }

    pub(crate) fn keep_only(&mut self, frontier: &[OwnedEventId]) {
        self.0.retain(|id, _| frontier.contains(id));
    }
}

/// The newest of `levels` and those that led to them, once we have gone back past `event`.
pub(super) fn levels_before(buffer: &WriteBuffer, event: &Event, levels: Levels) -> Result<Levels> {
    if event.slot() != Some(Slot::of(StateEventType::RoomPowerLevels)) {
        return Ok(levels);
    }
    // Only a change that led to these levels counts. Anyone can make others on a fork.
    let mut earlier = levels;
    while let Some(index) = earlier.filter(|&index| index > event.index) {
        earlier = cited_levels(buffer, &*buffer.event(index)?)?;
    }
    if earlier == Some(event.index) { cited_levels(buffer, event) } else { Ok(levels) }
}

pub(super) fn cited_levels(buffer: &WriteBuffer, event: &Event) -> Result<Levels> {
    let cited = AuthEvents::load(buffer, &event.auth)?;
    Ok(cited.in_slot(Slot::of(StateEventType::RoomPowerLevels)).map(|levels| levels.index))
}
