//! Filters that a user uploads once and then names in each sync.

use std::sync::Arc;

use quick_cache::sync::Cache;
use ruma::{
    OwnedUserId, UserId,
    api::client::filter::{FilterDefinition, create_filter::v3 as create, get_filter::v3 as get},
};
use sha2::{Digest, Sha256};
use wade_http::{MatrixError, Result};
use wade_limits::disk::BYTES_BESIDE_A_REQUEST;
use wade_rooms::Rooms;
use wade_store::{Batch, Store};

use crate::session::Session;

const KEPT: usize = 256;
const MAX_KEPT_BYTES: usize = 4096;

#[derive(Clone)]
pub(crate) struct Filters {
    store: Store,
    rooms: Rooms,
    /// A filter never changes.
    recent: Arc<Cache<(OwnedUserId, String), FilterDefinition>>,
}

impl Filters {
    pub(crate) fn new(store: Store, rooms: Rooms) -> Self {
        Self { store, rooms, recent: Cache::new(KEPT).into() }
    }

    /// Clients upload the same filter at every start. Naming it by its content keeps one copy.
    async fn save(&self, user_id: &UserId, filter: &FilterDefinition) -> Result<String> {
        let json = serde_json::to_string(filter).map_err(MatrixError::internal)?;
        let filter_id = hex::encode(&Sha256::digest(&json)[..12]);
        // A user who is over their share of the disk must still be able to start a client.
        let (user, id) = (user_id.to_owned(), filter_id.clone());
        if self.store.read(move |store| store.filter(&user, &id)).await?.is_some() {
            return Ok(filter_id);
        }
        let bytes = BYTES_BESIDE_A_REQUEST + json.len();
        self.rooms.disk_shares().users.spend(&user_id.to_owned(), bytes)?;
        let mut batch = Batch::default();
        batch.add_filter(user_id, &filter_id, json);
        self.store.commit(batch).await?;
        Ok(filter_id)
    }

    pub(crate) async fn load(
        &self,
        user_id: &UserId,
        filter_id: String,
    ) -> Result<FilterDefinition> {
        let key = (user_id.to_owned(), filter_id);
        if let Some(filter) = self.recent.get(&key) {
            return Ok(filter);
        }
        let (user_id, filter_id) = key.clone();
        let json = self.store.read(move |store| store.filter(&user_id, &filter_id)).await?;
        let json = json.ok_or_else(|| MatrixError::not_found("No such filter"))?;
        let filter: FilterDefinition =
            serde_json::from_str(&json).map_err(MatrixError::internal)?;
        if json.len() <= MAX_KEPT_BYTES {
            self.recent.insert(key, filter.clone());
        }
        Ok(filter)
    }
}

pub(crate) async fn create(
    filters: Filters,
    session: Session,
    request: create::Request,
) -> Result<create::Response> {
    session.require_own(&request.user_id)?;
    Ok(create::Response::new(filters.save(&session.user_id, &request.filter).await?))
}

pub(crate) async fn get(
    filters: Filters,
    session: Session,
    request: get::Request,
) -> Result<get::Response> {
    session.require_own(&request.user_id)?;
    Ok(get::Response::new(filters.load(&session.user_id, request.filter_id).await?))
}
