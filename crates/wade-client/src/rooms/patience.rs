//! What needs full state waits for it, and is then refused (rulings 5 and 7).

use std::time::Duration;

use ruma::{OwnedEventId, events::TimelineEventType};
use tokio::time::timeout;
use wade_graph::{Draft, Entry, FullState, Lookup, Slot};
use wade_http::Result;
use wade_rooms::{ClientTransaction, Error, Room, View};

use super::require_joined;

#[derive(Clone, Copy)]
pub(crate) struct Patience(pub Duration);

impl Patience {
    pub(super) async fn full_state(self, room: &Room) -> Result<FullState> {
        Ok(timeout(self.0, room.full_state()).await.map_err(|_| Error::PartialState)?)
    }

    /// What the current state has in `slot`. Only a member who may have been omitted is waited for.
    pub(super) async fn lookup(self, room: &Room, slot: Slot) -> Result<Option<Entry>> {
        match room.read(move |view| view.status().state.lookup(view, slot)).await? {
            Lookup::Unknown => {
                let FullState(state) = self.full_state(room).await?;
                Ok(room.read(move |view| state.get(view, slot)).await?)
            }
            known => Ok(known.found()),
        }
    }

    pub(super) async fn send(
        self,
        room: &Room,
        draft: Draft,
        transaction: Option<ClientTransaction>,
    ) -> Result<OwnedEventId> {
        match room.send(draft.clone(), transaction.clone()).await {
            Err(Error::PartialState) => {
                // No resident can omit a join of our own, so an outsider need not wait to hear no.
                require_joined(room, &draft.sender).await?;
                self.full_state(room).await?;
                Ok(room.send(draft, transaction).await?)
            }
            sent => Ok(sent?),
        }
    }

    /// State requests carry no transaction ID, so a repeat is known by changing nothing.
    pub(super) async fn set_state(self, room: &Room, draft: Draft) -> Result<OwnedEventId> {
        match room.read(|view| already_set(view, &draft).map(|id| (id, draft))).await? {
            (Some(event_id), _) => Ok(event_id),
            (None, draft) => self.send(room, draft, None).await,
        }
    }
}

fn already_set(view: &View, draft: &Draft) -> wade_rooms::Result<Option<OwnedEventId>> {
    let Some(slot) = draft.slot() else { return Ok(None) };
    let Some(event) = view.status().state.known().event(view, slot)? else { return Ok(None) };
    let event = view.shown(event)?.event;
    let is_same = event.sender() == draft.sender
        && event.content_as().as_ref() == Some(&draft.content)
        && *event.kind() != TimelineEventType::RoomCreate
        && view.is_joined(&draft.sender)?;
    Ok(is_same.then(|| event.id().to_owned()))
}
