//! Which rooms each other server is in, so that no request has to look through all of them.

use std::collections::HashMap;

use parking_lot::RwLock;
use ruma::{OwnedRoomId, OwnedServerName, RoomId, ServerName};

use crate::Destinations;

#[derive(Default)]
pub(crate) struct RoomsByServer(RwLock<HashMap<OwnedServerName, imbl::OrdSet<OwnedRoomId>>>);

impl RoomsByServer {
    /// Among them are rooms that we have left. Cloning the set costs nothing.
    pub(crate) fn of(&self, server: &ServerName) -> imbl::OrdSet<OwnedRoomId> {
        self.0.read().get(server).cloned().unwrap_or_default()
    }

    pub(crate) fn follow(&self, room: &RoomId, before: &Destinations, now: &Destinations) {
        for server in now.changed_since(before) {
            let mut by_server = self.0.write();
            let rooms = by_server.entry(server.clone()).or_default();
            if now.contains(server) {
                rooms.insert(room.to_owned());
            } else {
                rooms.remove(room);
            }
            if rooms.is_empty() {
                by_server.remove(server);
            }
        }
    }
}
