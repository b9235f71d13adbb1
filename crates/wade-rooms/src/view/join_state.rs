//! The part of a state that a Wade server is given with the answer to its join.

use ruma::events::StateEventType;
use wade_graph::{EventIndex, Prefix, Slot, State};

use crate::{Result, View};

/// With more state than this beside the members, only the [`SETTINGS`] come with a join. So many
/// events take the joiner about a tenth of a second.
const MAX_SENT_WITH_A_JOIN: u32 = 250;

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
}
