//! Saying when a user's devices or cross-signing keys have changed, to whoever may hold a copy.
//!
//! A change to one of our users' lists raises its version. The [`announcer`] then records it for
//! the user's rooms, and queues an EDU for the servers that need one. A change that another server
//! announces is recorded for rooms too, by [`incoming`], and ends our copy in the [`cache`]. A sync
//! learns of [`changes`] from those records, and from the difference between two states.
//!
//! Nothing here runs in a room's writer, and nothing is kept for each member of a room. See
//! `journal/device-lists.md`.

mod announcer;
mod cache;
mod changes;
mod incoming;
mod recipients;
mod tracking;
mod updates;

use std::sync::Arc;

use ruma::{OwnedUserId, ServerName, UserId};
use tokio::sync::Notify;
use wade_edus::{EduHandlers, EduQueue};
use wade_http::Result;
use wade_rooms::Rooms;
use wade_store::{Batch, Store, encryption::Reader};
use wade_tasks::spawn_service;

pub use self::changes::{DeviceListChanges, PartialRooms, Window, members_to_fetch};
pub(crate) use self::updates::{NO_SUCH_DEVICE, no_such_device};
use self::{
    announcer::Announcer,
    cache::{RemoteKeys, Renames, Vacancy},
    incoming::Incoming,
};
use crate::{peers::ByUser, user_keys::UserKeys};

#[derive(Clone)]
pub struct DeviceLists {
    store: Store,
    rooms: Rooms,
    remote_keys: RemoteKeys,
    /// Wakes the announcer.
    changed: Arc<Notify>,
}

impl DeviceLists {
    pub(crate) fn start(
        store: Store,
        rooms: Rooms,
        edu_queue: EduQueue,
        edu_handlers: &EduHandlers,
    ) -> Self {
        let (remote_keys, changed) = (RemoteKeys::new(), Arc::new(Notify::new()));
        spawn_service(
            "device list updates",
            Announcer::new(store.clone(), rooms.clone(), edu_queue).run(changed.clone()),
        );
        Incoming::new(store.clone(), rooms.clone(), remote_keys.clone()).register(edu_handlers);
        Self { store, rooms, remote_keys, changed }
    }

    /// Commits a batch that [changes a device list](Batch::change_device_list).
    pub async fn commit(&self, batch: Batch) -> Result<()> {
        let outcome = self.store.commit(batch).await;
        // Even a commit that fails may have reached the disk.
        self.changed.notify_one();
        Ok(outcome.map(drop)?)
    }

    /// Records that `server` holds the lists of `users`. This must come before they are read for it:
    /// then a change is either in what it gets, or is announced to it.
    pub(crate) async fn add_reader(
        &self,
        server: &ServerName,
        is_stranger: bool,
        users: Vec<OwnedUserId>,
    ) -> Result<()> {
        let server = server.to_owned();
        let record = move |store: &Store| -> Result<Batch> {
            let mut batch = Batch::default();
            for user in users {
                if store.has_asked_for_device_list(&server, &user)?
                    || store.account(&user)?.is_none()
                {
                    continue;
                }
                if is_stranger
                    && !recipients::has_room_for_a_stranger(&store.device_list_readers(&user)?)
                {
                    if !store.has_unrecorded_readers(&user)? {
                        batch.add_unrecorded_reader(&user);
                    }
                    continue;
                }
                let version = store.device_list_version(&user)?.version;
                batch.set_device_list_reader(
                    &user,
                    &server,
                    Reader { version, has_asked: true, is_stranger },
                );
            }
            Ok(batch)
        };
        let batch = self.store.read(record).await?;
        if !batch.is_empty() {
            self.store.commit(batch).await?;
        }
        Ok(())
    }

    /// The keys that we hold of other servers' `users`, and the users of whom we hold none. Those
    /// whose keys can be kept, because `asker` shares a room with them, come with a place for them.
    pub(crate) async fn cached(
        &self,
        asker: &UserId,
        users: Vec<OwnedUserId>,
    ) -> Result<(ByUser<UserKeys>, ByUser<Option<Vacancy>>)> {
        let (lists, asker) = (self.clone(), asker.to_owned());
        let look_up = move |store: &Store| {
            let (mut found, mut missing) = (ByUser::new(), ByUser::new());
            if users.is_empty() {
                return Ok((found, missing));
            }
            let joined = &tracking::joined_rooms(store, &lists.rooms, &asker)?;
            for user in users {
                if let Some(keys) = lists.remote_keys.get(joined, &user, Renames::EndIt)? {
                    found.insert(user, keys);
                    continue;
                }
                let vacancy = lists.remote_keys.reserve(joined, &asker, &user)?;
                missing.insert(user, vacancy);
            }
            Ok((found, missing))
        };
        self.store.read(look_up).await
    }

    /// For `users` whose servers have failed: the copies that only a change of name has put in doubt.
    pub(crate) async fn cached_before_renames(
        &self,
        asker: &UserId,
        users: Vec<OwnedUserId>,
    ) -> Result<ByUser<UserKeys>> {
        let (lists, asker) = (self.clone(), asker.to_owned());
        let look_up = move |store: &Store| {
            let (joined, mut found) =
                (tracking::joined_rooms(store, &lists.rooms, &asker)?, ByUser::new());
            for user in users {
                let keys = lists.remote_keys.get(&joined, &user, Renames::AreIgnored)?;
                found.extend(keys.map(|keys| (user, keys)));
            }
            Ok(found)
        };
        self.store.read(look_up).await
    }
}
