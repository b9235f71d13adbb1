//! Account data: what a user's clients keep on the server, globally or for one room.
//!
//! This crate owns the limits on it, and makes each change atomic. Push rules, tags and read markers
//! are kept here by those who know what they mean. Only the list of ignored users is read here.

mod ignored;
mod invites;
mod parsing;

use std::{
    hash::{BuildHasher, RandomState},
    sync::Arc,
};

use ruma::{ID_MAX_BYTES, OwnedRoomId, OwnedUserId, RoomId, UserId};
use serde::{Serialize, de::DeserializeOwned};
use serde_json::value::{RawValue, to_raw_value};
use tokio::sync::Mutex;
use wade_http::{MatrixError, Result};
use wade_store::{Batch, Store};

pub use self::{ignored::IgnoredUsers, invites::check_takes_invites, parsing::parse_or_default};

/// Room for an `m.direct` that lists a few thousand rooms.
const MAX_ITEM_BYTES: usize = 512 << 10;
/// A first sync carries all of a user's account data, so these bound that too. They allow a few
/// items in each of several thousand rooms.
const MAX_ITEMS: u64 = 20_000;
const MAX_USER_BYTES: u64 = 16 << 20;

/// Users share the locks that put their changes in order. With this many, few wait for another's.
const LOCKS: usize = 1024;

/// Names one item of account data.
#[derive(Clone, Debug)]
pub struct Key {
    user: OwnedUserId,
    room: Option<OwnedRoomId>,
    event_type: String,
}

impl Key {
    pub fn global(user: &UserId, event_type: impl ToString) -> Self {
        Self { user: user.to_owned(), room: None, event_type: event_type.to_string() }
    }

    pub fn in_room(user: &UserId, room: &RoomId, event_type: impl ToString) -> Self {
        Self { room: Some(room.to_owned()), ..Self::global(user, event_type) }
    }

    /// Whether every database can keep it in an index.
    fn is_storable(&self) -> bool {
        let names = [self.room.as_deref().map_or("", RoomId::as_str), &self.event_type];
        names.iter().all(|name| name.len() <= ID_MAX_BYTES && !name.contains('\0'))
    }
}

/// Cheap to clone.
#[derive(Clone)]
pub struct AccountData {
    store: Store,
    locks: Arc<[Mutex<()>]>,
    hasher: RandomState,
}

impl AccountData {
    pub fn new(store: Store) -> Self {
        let locks = (0..LOCKS).map(|_| Mutex::new(())).collect();
        Self { store, locks, hasher: RandomState::new() }
    }

    pub async fn get(&self, key: &Key) -> Result<Option<Box<RawValue>>> {
        if !key.is_storable() {
            return Ok(None);
        }
        let Key { user, room, event_type } = key.clone();
        let read = move |store: &Store| store.account_data(&user, room.as_deref(), &event_type);
        Ok(self.store.read(read).await?)
    }

    /// Content that is missing, or is not a `T`, counts as the default.
    pub async fn get_as<T: DeserializeOwned + Default>(&self, key: &Key) -> Result<T> {
        Ok(parse_or_default(self.get(key).await?.as_deref()))
    }

    pub async fn set(&self, key: &Key, content: Box<RawValue>) -> Result<()> {
        self.replace(key, |_| Ok(content)).await
    }

    /// Changes what [`Self::get_as`] gives. No other change by the user comes in between.
    pub async fn update<T: Serialize + DeserializeOwned + Default>(
        &self,
        key: &Key,
        change: impl FnOnce(&mut T) -> Result<()>,
    ) -> Result<()> {
        self.replace(key, |old| {
            let mut content = parse_or_default(old);
            change(&mut content)?;
            let new = to_raw_value(&content).map_err(MatrixError::internal)?;
            // What is nested too deeply to be read back would not be kept whole.
            serde_json::from_str::<T>(new.get()).map_err(MatrixError::bad_json)?;
            Ok(new)
        })
        .await
    }

    async fn replace(
        &self,
        key: &Key,
        make: impl FnOnce(Option<&RawValue>) -> Result<Box<RawValue>>,
    ) -> Result<()> {
        if !key.is_storable() {
            return Err(MatrixError::invalid_param(
                "The type or room ID is too long, or has a NUL",
            ));
        }
        let _lock = self.locks[self.hasher.hash_one(&key.user) as usize % LOCKS].lock().await;
        let old = self.get(key).await?;
        let new = make(old.as_deref())?;
        self.require_space(&key.user, old.map(|old| old.get().len()), new.get().len()).await?;

        let mut batch = Batch::default();
        batch.set_account_data(&key.user, key.room.as_deref(), &key.event_type, &new);
        if key.room.is_none() && IgnoredUsers::goes_by(&key.event_type) {
            let Key { user, event_type, .. } = key.clone();
            let add = move |store: &Store| {
                IgnoredUsers::uncover_invites(store, &user, (&event_type, &new), &mut batch)
                    .map(|()| batch)
            };
            batch = self.store.read(add).await?;
        }
        Ok(self.store.commit(batch).await.map(drop)?)
    }

    /// A change that takes no more space is always allowed, so a user at a limit can clean up.
    async fn require_space(&self, user: &UserId, old: Option<usize>, new: usize) -> Result<()> {
        if old.is_some_and(|old| new <= old) {
            return Ok(());
        }
        if new > MAX_ITEM_BYTES {
            return Err(MatrixError::too_large(format!("The limit is {MAX_ITEM_BYTES} bytes")));
        }
        let user = user.to_owned();
        let (items, bytes) = self.store.read(move |store| store.account_data_usage(&user)).await?;
        let growth = (new - old.unwrap_or(0)) as u64;
        if bytes + growth > MAX_USER_BYTES || old.is_none() && items >= MAX_ITEMS {
            return Err(MatrixError::too_large("You have too much account data"));
        }
        Ok(())
    }
}
