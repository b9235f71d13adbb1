//! What a room knows that it has yet to apply (rulings 36 and 39; journal/being-behind.md).
//!
//! The *backlog* is the events that a witness has named as its heads, or has signed and we have acknowledged,
//! and that are not in the graph. A mere member's word counts only just after a start, while no witness is heard.

use std::{collections::BTreeMap, time::Instant};

use ruma::{OwnedServerName, events::StateEventType};
use wade_graph::{EventHash, Pdu, Slot};

/// As of the last commit. It is empty under partial state, and in a room that we are out of.
#[derive(Clone, Debug, Default)]
pub struct Backlog {
    /// When the oldest part that is waited for was shown to us.
    pub(crate) awaited_since: Option<Since>,
    /// It is more than the events that are on their way at any moment.
    pub(crate) is_overdue: bool,
    /// Those of the [`CLOSABLE`] settings that it is known to change.
    pub(crate) changed_settings: Vec<Slot>,
}

/// Since when something has been waiting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Since {
    /// It was found on disk, or is known to be no live event.
    Long,
    Then(Instant),
}

/// The settings that a moderator may make stricter on an old state.
pub(crate) const CLOSABLE: [StateEventType; 4] = [
    StateEventType::RoomServerAcl,
    StateEventType::RoomJoinRules,
    StateEventType::RoomHistoryVisibility,
    StateEventType::RoomGuestAccess,
];

impl Backlog {
    /// Whether the room is behind, and not just about to take what is on its way.
    pub fn is_overdue(&self) -> bool {
        self.is_overdue
    }

    /// Whether a request that came at `moment` has to wait.
    pub(crate) fn holds_up(&self, moment: Instant) -> bool {
        self.awaited_since.is_some_and(|since| since <= Since::Then(moment))
    }
}

/// A change of state that does not count yet.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct UnappliedChange {
    pub hash: EventHash,
    pub(crate) slot: Slot,
    pub(crate) depth: u64,
    /// It is a user's own member event.
    pub is_own: bool,
    /// The server that it claims to be from.
    pub author: OwnedServerName,
    /// The server that has given it to us.
    pub giver: OwnedServerName,
}

impl UnappliedChange {
    /// `None` for a message.
    pub(crate) fn of(event: &Pdu, giver: &ruma::ServerName) -> Option<Self> {
        let (slot, author) = (event.slot()?, event.sender().server_name().to_owned());
        let is_own = event.target() == Some(event.sender());
        Some(Self {
            hash: event.hash(),
            slot,
            depth: event.depth(),
            is_own,
            author,
            giver: giver.into(),
        })
    }
}

/// What others have learnt of a room's backlog since its writer last took that in. They do not wait for
/// the writer, which is slow just when the room is behind.
#[derive(Default)]
pub(crate) struct Sightings(pub(crate) BTreeMap<OwnedServerName, Sighting>);

/// What one server has shown.
#[derive(Default)]
pub(crate) struct Sighting {
    /// All its heads, as it has last named them.
    pub(crate) heads: Option<Vec<EventHash>>,
    /// Those that it has named, and that have proved to be of no use.
    pub(crate) unusable: Vec<EventHash>,
    /// The deepest of its own events that have gone to the spool, with its depth.
    pub(crate) spooled: Option<(u64, EventHash)>,
    /// The deepest change of state among those.
    pub(crate) spooled_change: Option<UnappliedChange>,
    /// Their changes to the [`CLOSABLE`] settings.
    pub(crate) spooled_settings: BTreeMap<Slot, EventHash>,
}

impl Sighting {
    pub(crate) fn add_spooled(&mut self, event: &Pdu, origin: &ruma::ServerName) {
        self.spooled = self.spooled.max(Some((event.depth(), event.hash())));
        let Some(change) = UnappliedChange::of(event, origin) else { return };
        self.spooled_settings
            .extend(is_closable(change.slot).then_some((change.slot, change.hash)));
        if self.spooled_change.as_ref().is_none_or(|it| it.depth < change.depth) {
            self.spooled_change = Some(change);
        }
    }
}

pub(crate) fn is_closable(slot: Slot) -> bool {
    !slot.is_member() && CLOSABLE.map(Slot::of).contains(&slot)
}
