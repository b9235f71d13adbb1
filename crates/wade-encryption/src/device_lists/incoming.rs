//! Other servers' announcements that one of their users' devices or keys have changed.
//!
//! We take from an announcement only whom it is about, and fetch the keys when a client asks for
//! them. So it does not matter if announcements are lost before the last, repeated or out of order.

use ruma::{OwnedServerName, OwnedUserId, UserId};
use serde::Deserialize;
use wade_edus::EduHandlers;
use wade_graph::{Lookup, Slot};
use wade_http::{MatrixError, Result};
use wade_limits::encryption as limits;
use wade_rooms::Rooms;
use wade_store::{Batch, Store, StreamPosition};

use super::{
    cache::RemoteKeys,
    tracking::{is_present, is_tracked},
};
use crate::checks;

#[derive(Clone)]
pub(super) struct Incoming {
    store: Store,
    rooms: Rooms,
    remote_keys: RemoteKeys,
}

#[derive(Deserialize)]
struct Update {
    user_id: OwnedUserId,
}

impl Incoming {
    pub(super) fn new(store: Store, rooms: Rooms, remote_keys: RemoteKeys) -> Self {
        Self { store, rooms, remote_keys }
    }

    pub(super) fn register(self, handlers: &EduHandlers) {
        for edu_type in ["m.device_list_update", "m.signing_key_update"] {
            let incoming = self.clone();
            handlers.register_raw(edu_type, move |origin, content| {
                let update = serde_json::from_str(content.get()).map_err(MatrixError::bad_json)?;
                Ok(incoming.clone().take(origin, update))
            });
        }
    }

    async fn take(self, origin: OwnedServerName, Update { user_id }: Update) -> Result<()> {
        if user_id.server_name() != origin {
            return Err(MatrixError::forbidden("The user is not on that server"));
        }
        checks::name("user ID", user_id.as_str())?;
        self.remote_keys.forget(&user_id);
        let store = self.store.clone();
        let batch = store.read(move |_| self.reports(&user_id)).await?;
        if !batch.is_empty() {
            store.commit(batch).await?;
        }
        Ok(())
    }

    fn reports(&self, user: &UserId) -> wade_rooms::Result<Batch> {
        let mut batch = Batch::default();
        for room in self.rooms.shared_with(user.server_name()) {
            let view = room.view();
            let state = view.status().state;
            let is_concerned = is_tracked(&view, state)?
                && match state.lookup(&view, Slot::member(user))? {
                    Lookup::Found(member) if is_present(&member) => true,
                    _ if !state.is_partial() => false,
                    // Full state may show that they are a member. A sync tells of it then.
                    _ => {
                        let kept = self
                            .store
                            .device_list_changes(room.id().as_str(), StreamPosition(0))?;
                        kept.len() < limits::CHANGES_OF_UNKNOWN_MEMBERS
                    }
                };
            if is_concerned {
                batch.report_device_list_to_room(room.id(), user);
            }
        }
        Ok(batch)
    }
}
