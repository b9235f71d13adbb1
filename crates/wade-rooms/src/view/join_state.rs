//! The part of a state that a Wade server is given with the answer to its join.

use std::{ops::Range, sync::Arc};

use ruma::{ServerName, events::StateEventType};
use wade_graph::{Event, EventIndex, Graph, Membership, Prefix, Slot, State};

use crate::{HistorySince, Result, View, redactions::may_be_withheld};

/// With more state than this beside the members, only the [`SETTINGS`] come with a join. So many
/// events take the joiner about a tenth of a second.
const MAX_SENT_WITH_A_JOIN: u32 = 250;

/// How many of the latest redactions are looked at for a server that returns, and how many of their
/// targets it is sent. It learns of any others as it fetches its absence.
const MAX_REDACTIONS_SEARCHED: usize = 20_000;
const MAX_REDACTED_SENT: usize = 500;
/// How many of that server's member events are looked at.
const MAX_EXITS: usize = 500;
/// A ban, an unban, a knock and an invite may all have followed a leave.
const MAX_STEPS_OUTSIDE: usize = 8;

/// What a client needs to show a room and to speak in it safely.
const SETTINGS: [StateEventType; 14] = [
    StateEventType::RoomAvatar,
    StateEventType::RoomCanonicalAlias,
    StateEventType::RoomCreate,
    StateEventType::RoomEncryption,
    StateEventType::RoomGuestAccess,
    StateEventType::RoomHistoryVisibility,
    StateEventType::RoomJoinRules,
    StateEventType::RoomName,
    StateEventType::RoomPinnedEvents,
    StateEventType::RoomPolicy,
    StateEventType::RoomPowerLevels,
    StateEventType::RoomServerAcl,
    StateEventType::RoomTombstone,
    StateEventType::RoomTopic,
];

/// Whether `slot` comes with every join.
pub(super) fn is_a_setting(slot: Slot) -> bool {
    SETTINGS.map(Slot::of).contains(&slot)
}

impl View {
    /// Whether `state` has too much beside its members for a join to wait for: the rules of a ban
    /// list, say, or the children of a large space.
    pub fn has_much_other_state(&self, state: State) -> Result<bool> {
        Ok(state.tally(self, Prefix::NOT_MEMBERS)?.entries > MAX_SENT_WITH_A_JOIN)
    }

    /// What a Wade server is sent of `state` when it joins, beside a few members.
    pub fn sent_with_a_join(&self, state: State) -> Result<Vec<EventIndex>> {
        let entries: Vec<_> = if self.has_much_other_state(state)? {
            let get = |kind| state.get(self, Slot::of(kind)).transpose();
            SETTINGS.into_iter().filter_map(get).collect()
        } else {
            state.entries(self, Prefix::NOT_MEMBERS).collect()
        };
        entries.into_iter().map(|entry| Ok(entry?.event)).collect()
    }

    /// The settings that we show whole, though we lack history in which they may have been redacted. A peer
    /// has no other reason to strip these.
    pub fn settings_that_may_be_redacted(&self) -> Result<Vec<Arc<Event>>> {
        let mut settings = Vec::new();
        for kind in SETTINGS {
            if let Some(setting) = self.status.state.event(self, kind)?
                && may_be_withheld(&setting)
                && self.cache.redacted_copy(&setting).to_object()
                    != self.shown(setting.clone())?.event.to_object()
                && self.history_since(setting.index)? == HistorySince::Awaited
                && !self.may_be_hidden_from_us(&setting)?
            {
                settings.push(setting);
            }
        }
        Ok(settings)
    }

    /// The entries of `state` from before `server` left that have been redacted since its last join. It holds
    /// them whole, so no resync would fetch them (journal/withheld-state.md).
    pub fn redacted_in_absence_of(
        &self,
        server: &ServerName,
        state: State,
    ) -> Result<Vec<EventIndex>> {
        let Some(Range { start, end }) = self.end_of_last_stay(server, state)? else {
            return Ok(Vec::new());
        };
        let mut targets = self.store().targets_since(self.number(), start)?;
        targets.drain(..targets.len().saturating_sub(MAX_REDACTIONS_SEARCHED));
        let (mut older, mut redacted) = (Vec::new(), Vec::new());
        self.store().find_events(self.number(), targets, |found| {
            older.extend(found.summary.slot.zip(Some(found.index).filter(|&it| it < end)));
        })?;
        for (slot, event) in older {
            if redacted.len() < MAX_REDACTED_SENT
                && state.get(self, slot)?.is_some_and(|it| it.event == event)
                && self.cache.redaction_of(&*self.event(event)?)?.is_some()
            {
                redacted.push(event);
            }
        }
        Ok(redacted)
    }

    /// From the last join of a user of `server` to the event that ended it. `None` unless it has been in the
    /// room, and is out.
    fn end_of_last_stay(
        &self,
        server: &ServerName,
        state: State,
    ) -> Result<Option<Range<EventIndex>>> {
        if state.tally(self, Prefix::server(server))?.joined > 0 {
            return Ok(None);
        }
        let mut stays = Vec::new();
        for entry in state.entries(self, Prefix::server(server)).take(MAX_EXITS) {
            let line = self.member_line(self.event(entry?.event)?, MAX_STEPS_OUTSIDE)?;
            let ended = line.windows(2).find(|it| it[1].membership() == Some(Membership::Join));
            stays.extend(ended.map(|it| it[1].index..it[0].index));
        }
        Ok(stays.into_iter().max_by_key(|stay| stay.end))
    }
}
