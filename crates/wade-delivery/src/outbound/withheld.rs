//! Going through an outbox again for the peers that were passed over while a newcomer was unsure of them.
//!
//! If we stop between becoming sure and going back, repair makes up for it.

use std::collections::{HashMap, HashSet};

use ruma::OwnedRoomId;
use tokio::sync::mpsc;
use wade_graph::RoomState;
use wade_rooms::{Room, Status, View};
use wade_tasks::spawn;

use super::machine::Input;

#[derive(Default)]
pub(super) struct Withheld {
    /// The latest of each room that has one.
    partial_states: HashMap<OwnedRoomId, RoomState>,
    /// The rooms that have [given only to their residents](View::gives_only_to_resident).
    closed: HashSet<OwnedRoomId>,
}

impl Withheld {
    /// Takes a new `status`, and says whether messages go only to the resident for now.
    pub(super) async fn follow(
        &mut self,
        room: &Room,
        status: &Status,
        inputs: &mpsc::Sender<Input>,
    ) -> bool {
        if status.state.is_partial() {
            self.partial_states.insert(room.id().to_owned(), status.state);
        } else if let Some(partial) = self.partial_states.remove(room.id()) {
            spawn(send_to_those_taken_for_out(room.clone(), partial, inputs.clone()));
        }
        let is_closed = status.is_unwitnessed()
            && status.outbox_floor < status.outbox_end
            && !room.read(View::is_open).await.unwrap_or(false);
        if is_closed {
            self.closed.insert(room.id().to_owned());
        } else if self.closed.remove(room.id()) {
            let peers = status.destinations.ever_entitled().filter(|&peer| *peer != status.us);
            let peers = peers.cloned().collect();
            inputs
                .send(Input::Withheld(room.id().to_owned(), peers, status.outbox_floor))
                .await
                .ok();
        }
        is_closed
    }
}

async fn send_to_those_taken_for_out(room: Room, partial: RoomState, inputs: mpsc::Sender<Input>) {
    let peers = room.read(move |view| view.wrongly_taken_for_out(partial)).await;
    let (id, from) = (room.id().to_owned(), room.status().outbox_floor);
    inputs.send(Input::Withheld(id, peers.unwrap_or_default(), from)).await.ok();
}
