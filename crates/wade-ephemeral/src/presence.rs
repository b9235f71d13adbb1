//! Who is online. This is off unless the operator turns it on: every change wakes everybody
//! who shares a room with the user.

mod devices;
mod joins;
mod restarts;

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use ruma::{
    DeviceId, OwnedDeviceId, OwnedRoomId, OwnedServerName, OwnedUserId, RoomId, UInt, UserId,
    api::federation::transactions::edu::PresenceUpdate, presence::PresenceState, serde::Raw,
};
use serde::Deserialize;
use tokio::time::{Instant, sleep};
use wade_edus::{EduHandlers, PRESENCE_LIFETIME};
use wade_graph::Membership;
use wade_http::{MatrixError, Result};
use wade_store::{
    Store,
    change_index::{Cursor, Kind, Subject},
};
use wade_tasks::spawn_service;

use self::devices::Devices;
use crate::sharing::{Sharing, require_own_user};

const EDU_TYPE: &str = "m.presence";
const MAX_STATUS_BYTES: usize = 1024;
/// About 10 MiB. Further users of other servers count as offline.
const MAX_USERS: usize = 20_000;
const CHECK_EVERY: Duration = Duration::from_secs(10);
/// A little sooner than other servers take our users to be offline.
const REPEAT_AFTER: Duration = Duration::from_mins(25);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum PresenceMode {
    /// Everybody is offline, whatever they say.
    #[default]
    Off,
    On,
}

/// The content of an EDU, in which one malformed update hides no other.
#[derive(Deserialize)]
struct Updates {
    push: Vec<Raw<PresenceUpdate>>,
}

/// Cheap to clone.
#[derive(Clone)]
pub struct Presence(Arc<Shared>);

struct Shared {
    us: OwnedServerName,
    mode: PresenceMode,
    store: Store,
    sharing: Sharing,
    users: Mutex<Users>,
    /// Keeps an earlier save from overwriting a later one.
    saving: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct Users {
    by_id: HashMap<OwnedUserId, Entry>,
    /// Each user once, by the serial number of their latest change.
    by_serial: BTreeMap<u64, OwnedUserId>,
    /// Those who have changed or been forgotten since the last [`Presence::save`], each with the
    /// servers that are to be told.
    unsaved: BTreeMap<OwnedUserId, BTreeSet<OwnedServerName>>,
}

struct Entry {
    state: PresenceState,
    status: Option<String>,
    last_active: Instant,
    /// When we last told other servers, or were last told.
    exchanged: Instant,
    serial: u64,
    /// Those that the user was in at the latest change.
    rooms: Vec<OwnedRoomId>,
    /// Only our own users have any.
    devices: Devices,
}

/// Keeps a device present for as long as its sync waits.
pub struct Syncing(Presence, OwnedUserId, OwnedDeviceId);

impl Presence {
    pub(crate) fn start(
        us: OwnedServerName,
        store: Store,
        sharing: Sharing,
        handlers: &EduHandlers,
        mode: PresenceMode,
    ) -> Self {
        let (users, saving) = Default::default();
        let presence = Self(Arc::new(Shared { us, mode, store, sharing, users, saving }));
        if mode == PresenceMode::On {
            spawn_service("presence expiry", presence.clone().expire());
            spawn_service("presence after joins", presence.clone().follow_joins());
            let receiver = presence.clone();
            handlers.register(EDU_TYPE, move |origin, edu| receiver.clone().receive(origin, edu));
        }
        presence
    }

    pub fn is_on(&self) -> bool {
        self.0.mode == PresenceMode::On
    }

    /// What one of our users says on one of their devices.
    pub async fn set(
        &self,
        user: &UserId,
        device: &DeviceId,
        state: PresenceState,
        status: Option<String>,
    ) -> Result<()> {
        if !is_valid(&state, status.as_deref()) {
            return Err(MatrixError::invalid_param("Unknown presence, or too long a status"));
        } else if !self.is_on() {
            return Ok(());
        }
        self.change_own(user, |entry| {
            entry.devices.set(device, state);
            entry.status = status;
        })
        .await?;
        self.save().await
    }

    /// A sync has begun with `set_presence`. One that says `offline` leaves no trace.
    pub async fn syncing(
        &self,
        user: &UserId,
        device: &DeviceId,
        state: PresenceState,
    ) -> Result<Option<Syncing>> {
        let is_present = matches!(state, PresenceState::Online | PresenceState::Unavailable);
        if !self.is_on() || !is_present {
            return Ok(None);
        }
        let mut syncing = None;
        let begin = |entry: &mut Entry| {
            entry.devices.begin_sync(device, state);
            syncing = Some(Syncing(self.clone(), user.to_owned(), device.to_owned()));
        };
        if self.change_own(user, begin).await? {
            self.save_if_possible().await;
        }
        Ok(syncing)
    }

    /// As [`Self::of`], but right even while the last run's users are still being read.
    pub async fn look_up(&self, user: &UserId) -> Result<Option<PresenceUpdate>> {
        if self.is_on() {
            self.restore_user(user).await?;
        }
        Ok(self.of(user))
    }

    /// `None` if nothing has been heard of the user.
    pub fn of(&self, user: &UserId) -> Option<PresenceUpdate> {
        self.0.users.lock().by_id.get(user).map(|entry| entry.update(user))
    }

    /// Everybody of whom something has been heard.
    pub fn known_users(&self) -> Vec<OwnedUserId> {
        self.0.users.lock().by_serial.values().cloned().collect()
    }

    /// Who has changed after `since`, of `viewer` and those in a room that `is_shared`.
    pub fn changed_users(
        &self,
        viewer: &UserId,
        since: Cursor,
        is_shared: impl Fn(&RoomId) -> bool,
    ) -> Vec<OwnedUserId> {
        let (serial, users) = (self.0.store.changes().serial_of(since), self.0.users.lock());
        let changed = users.by_serial.range(serial.unwrap_or(0).saturating_add(1)..);
        let is_visible = |user: &&OwnedUserId| {
            *user == viewer || users.by_id[*user].rooms.iter().any(|room| is_shared(room))
        };
        changed.map(|(_, user)| user).filter(is_visible).cloned().collect()
    }

    /// Returns whether there is anything to save.
    async fn change_own(&self, user: &UserId, change: impl FnOnce(&mut Entry)) -> Result<bool> {
        self.restore_user(user).await?;
        let is_news = {
            let mut users = self.0.users.lock();
            let entry = users.by_id.entry(user.to_owned()).or_insert_with(Entry::offline);
            let before = (entry.state.clone(), entry.status.clone());
            change(entry);
            entry.state = entry.devices.state();
            if entry.state == PresenceState::Online {
                entry.last_active = Instant::now();
            }
            let is_news =
                entry.serial == 0 || before != (entry.state.clone(), entry.status.clone());
            if is_news {
                users.unsaved.entry(user.to_owned()).or_default();
            }
            is_news
        };
        if is_news {
            self.announce_own(user).await?;
        }
        Ok(is_news)
    }

    /// The rooms whose members may see the user's presence.
    async fn rooms_of(&self, user: &UserId) -> Result<Vec<OwnedRoomId>> {
        let (sharing, user) = (self.0.sharing.clone(), user.to_owned());
        if user.server_name() != self.0.us {
            return self.0.store.read(move |_| sharing.small_rooms_of(&user)).await;
        }
        let records = self.0.store.read(move |store| store.memberships(&user)).await?;
        let joined = records.into_iter().filter(|record| record.membership == Membership::Join);
        Ok(joined.map(|record| record.room_id).collect())
    }

    /// Other servers are told by the next [`Self::save`].
    async fn announce_own(&self, user: &UserId) -> Result<()> {
        let rooms = self.rooms_of(user).await?;
        let mut users = self.0.users.lock();
        let Some(entry) = users.by_id.get_mut(user) else { return Ok(()) };
        (entry.rooms, entry.exchanged) = (rooms, Instant::now());
        let servers = self.0.sharing.servers_in(entry.rooms.iter().map(|room| &**room));
        users.unsaved.insert(user.to_owned(), servers);
        self.touch(&mut users, user);
        Ok(())
    }

    async fn receive(self, origin: OwnedServerName, edu: Updates) -> Result<()> {
        if self.0.sharing.is_stranger(&origin) {
            return Ok(());
        }
        let mut has_news = false;
        for update in edu.push.iter().filter_map(|update| update.deserialize().ok()) {
            let PresenceUpdate { user_id, presence, status_msg, last_active_ago, .. } = update;
            if require_own_user(&origin, &user_id).is_err() {
                continue;
            }
            let rooms = self.rooms_of(&user_id).await?;
            let mut users = self.0.users.lock();
            let has_place = users.by_id.len() < MAX_USERS || users.by_id.contains_key(&user_id);
            if rooms.is_empty() || !has_place || !is_valid(&presence, status_msg.as_deref()) {
                continue;
            }
            let (now, ago) = (Instant::now(), Duration::from_millis(last_active_ago.into()));
            let entry = users.by_id.entry(user_id.clone()).or_insert_with(Entry::offline);
            has_news = true;
            (entry.state, entry.status, entry.rooms) = (presence, status_msg, rooms);
            (entry.last_active, entry.exchanged) = (now.checked_sub(ago).unwrap_or(now), now);
            self.touch(&mut users, &user_id);
        }
        if has_news {
            self.save_if_possible().await;
        }
        Ok(())
    }

    /// Wakes those who may see the user's presence.
    fn touch(&self, Users { by_id, by_serial, unsaved }: &mut Users, user: &UserId) {
        let Some(entry) = by_id.get_mut(user) else { return };
        let subjects = entry.rooms.iter().cloned().map(Subject::Room).chain([user.into()]);
        by_serial.remove(&entry.serial);
        entry.serial = self.0.store.changes().touch_in_memory(subjects, Kind::Presence);
        by_serial.insert(entry.serial, user.to_owned());
        unsaved.entry(user.to_owned()).or_default();
    }

    async fn expire(self) {
        while let Err(error) = self.restore().await {
            tracing::warn!("cannot yet read who was present before the start: {error}");
            sleep(CHECK_EVERY).await;
        }
        loop {
            sleep(CHECK_EVERY).await;
            for user in self.expire_once() {
                if let Err(error) = self.announce_own(&user).await {
                    tracing::warn!(%user, "a change of presence was not announced: {error}");
                }
            }
            self.save_if_possible().await;
        }
    }

    /// Returns those of our own users who must be announced.
    fn expire_once(&self) -> Vec<OwnedUserId> {
        let (mut users, mut own, mut silent) = (self.0.users.lock(), Vec::new(), Vec::new());
        for (user, entry) in &mut users.by_id {
            if user.server_name() == self.0.us {
                let is_due = entry.state != PresenceState::Offline
                    && entry.exchanged.elapsed() > REPEAT_AFTER;
                entry.devices.forget_silent();
                if is_due || entry.state != entry.devices.state() {
                    entry.state = entry.devices.state();
                    own.push(user.clone());
                }
            } else if entry.exchanged.elapsed() > PRESENCE_LIFETIME {
                silent.push(user.clone());
            }
        }
        // A silent user is first shown as offline, and forgotten a lifetime later.
        for user in silent {
            let Some(mut entry) = users.by_id.remove(&user) else { continue };
            if entry.state == PresenceState::Offline {
                users.by_serial.remove(&entry.serial);
                users.unsaved.entry(user).or_default();
            } else {
                (entry.state, entry.exchanged) = (PresenceState::Offline, Instant::now());
                users.by_id.insert(user.clone(), entry);
                self.touch(&mut users, &user);
            }
        }
        own
    }
}

impl Drop for Syncing {
    fn drop(&mut self) {
        let Self(presence, user, device) = self;
        if let Some(entry) = presence.0.users.lock().by_id.get_mut(user) {
            entry.devices.end_sync(device);
        }
    }
}

impl Entry {
    fn offline() -> Self {
        Self {
            state: PresenceState::Offline,
            status: None,
            last_active: Instant::now(),
            exchanged: Instant::now(),
            serial: 0,
            rooms: Vec::new(),
            devices: Devices::default(),
        }
    }

    fn update(&self, user: &UserId) -> PresenceUpdate {
        let ago = self.last_active.elapsed().as_millis().try_into().unwrap_or(UInt::MAX);
        let mut update = PresenceUpdate::new(user.to_owned(), self.state.clone(), ago);
        update.status_msg = self.status.clone();
        update.currently_active = self.state == PresenceState::Online;
        update
    }
}

fn is_valid(state: &PresenceState, status: Option<&str>) -> bool {
    matches!(state, PresenceState::Online | PresenceState::Unavailable | PresenceState::Offline)
        && status.is_none_or(|status| status.len() <= MAX_STATUS_BYTES)
}
