//! Making sure that an event or a state belongs to this room, by its create event.

use ruma::events::StateEventType;
use serde::Deserialize;
use wade_graph::{Entry, Pdu, Slot, State};

use super::Judge;
use crate::{Error, Result};

impl Judge<'_> {
    pub(super) fn is_our_create(&self, pdu: &Pdu) -> Result<bool> {
        #[derive(Deserialize)]
        struct Content {
            room_version: String,
        }
        let version = pdu.content_as::<Content>().map(|content| content.room_version.parse().ok());
        let known = self.create_entry()?;
        // Before version 11 a redaction strips the version, and then the resident's word stands.
        Ok(version.is_none_or(|version| version == Some(self.base.version))
            && known.is_none_or(|known| known.hash == pdu.hash()))
    }

    /// The room's create event, unless that has proved a forgery.
    pub(super) fn create_entry(&self) -> Result<Option<Entry>> {
        let entry = self
            .present
            .current
            .state()
            .get(&self.base.buffer, Slot::of(StateEventType::RoomCreate))?;
        Ok(entry.filter(|entry| !self.base.evidence.forgeries.contains(&entry.event)))
    }

    /// A state without the room's create event is not a state of this room.
    pub(crate) fn check_create(&self, state: State) -> Result<()> {
        let supplied = state.get(&self.base.buffer, Slot::of(StateEventType::RoomCreate))?;
        match (supplied, self.create_entry()?) {
            (Some(supplied_state), known) if known.is_none_or(|known| known == supplied_state) => {
                Ok(())
            }
            _ => Err(Error::invalid("that state lacks the room's create event")),
        }
    }
}
