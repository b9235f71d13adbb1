//! The little that state resolution reads of most events.

use ruma::{Int, OwnedEventId, events::TimelineEventType};

use crate::{Entry, Event, EventIndex, Membership, RoomVersion, Slot, event::restated::AUTHORIZER};

/// A state event without its JSON. A large resolution keeps these in memory, and loads an event
/// itself only to run the authorization rules on it.
#[derive(Clone, Debug)]
pub(crate) struct Summary {
    pub(crate) index: EventIndex,
    pub(crate) id: OwnedEventId,
    pub(crate) time: Int,
    pub(crate) depth: u64,
    pub(crate) auth: Box<[EventIndex]>,
    /// `None` if it is not a state event.
    pub(crate) entry: Option<Entry>,
    /// The parts of the state that decide whether it is allowed. `None` if it is too malformed for
    /// the rules to name them.
    pub(crate) depends_on: Option<Box<[Slot]>>,
    /// Whether it is a *power event*, as state resolution defines that.
    pub(crate) is_power_event: bool,
    pub(crate) is_power_levels: bool,
}

impl Summary {
    pub(crate) fn of(event: &Event, version: RoomVersion) -> Self {
        use TimelineEventType::{RoomCreate, RoomJoinRules, RoomPowerLevels};
        let is_setting =
            |kinds: &[_]| kinds.contains(event.kind()) && event.state_key() == Some("");
        let is_about_sender = event.state_key() == Some(event.stated_sender());
        let is_removal = matches!(event.membership(), Some(Membership::Leave | Membership::Ban));

        // Users need no power to join or leave by themselves. Leaving the power levels out spares
        // most of a room's member events a new check whenever the levels are in conflict.
        let needs_no_power = is_about_sender
            && matches!(event.membership(), Some(Membership::Join | Membership::Leave))
            && !event.content_for_the_rules().get().contains(AUTHORIZER);
        let mut depends_on = event.auth_slots(version).ok();
        if let Some(slots) = depends_on.as_mut().filter(|_| needs_no_power) {
            let power_levels = Slot::new("m.room.power_levels", "");
            slots.retain(|&slot| slot != power_levels);
        }
        Self {
            index: event.index,
            id: event.id().to_owned(),
            depth: event.depth(),
            time: event.stated_time(),
            auth: event.auth.as_slice().into(),
            entry: event.entry(),
            depends_on: depends_on.map(Into::into),
            is_power_event: is_removal && !is_about_sender
                || is_setting(&[RoomCreate, RoomJoinRules, RoomPowerLevels]),
            is_power_levels: is_setting(&[RoomPowerLevels]),
        }
    }
}
