//! The part of a [`Connection`] that outlasts a restart: which rooms it has been sent, and how far.
//!
//! A room that is up to date has no position of its own, so this changes only with the window. It is
//! saved before the answer that names it. Without it, the rooms are sent afresh.

use std::{
    collections::BTreeMap,
    hash::{DefaultHasher, Hash, Hasher},
    sync::Arc,
    time::Duration,
};

use ruma::OwnedRoomId;
use serde::{Deserialize, Serialize};
use serde_json::value::to_raw_value;
use tokio::time::timeout;
use wade_http::Result;
use wade_poll::Poller;
use wade_store::{Batch, Store, StreamPosition, sliding_connections::ConnectionKey};

use super::{
    connection::{Connection, SentRoom},
    request::Request,
};

/// A slow or full disk must not keep news from a client.
const PATIENCE: Duration = Duration::from_secs(2);

/// Rooms go by fingerprints, so that nothing is left of one that is purged.
#[derive(Hash, Serialize, Deserialize)]
struct Saved {
    rooms: BTreeMap<u64, SentRoom>,
    untold: BTreeMap<u64, StreamPosition>,
    forgotten_at: Option<StreamPosition>,
    has_global_account_data: bool,
}

impl Saved {
    fn of(connection: &Connection) -> Self {
        Self {
            rooms: connection.rooms.iter().map(|(id, &sent)| (fingerprint(id), sent)).collect(),
            untold: connection.untold.iter().map(|(id, &at)| (fingerprint(id), at)).collect(),
            forgotten_at: connection.forgotten_at,
            has_global_account_data: connection.has_global_account_data,
        }
    }
}

/// Another build may give others. Its records are then not found, since their keys are fingerprints too.
fn fingerprint(value: &impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish() >> 1
}

fn key(Request { session, body, .. }: &Request, id: u64) -> ConnectionKey<'_> {
    let (user, device) = (&*session.user_id, &*session.device_id);
    ConnectionKey { user, device, connection: fingerprint(&body.conn_id), id }
}

/// The ID under which `connection` is to be saved.
pub(super) fn id_of(connection: &Connection) -> u64 {
    fingerprint(&Saved::of(connection))
}

/// Saves what an answer has led to, if it differs from what its request began with. If that fails, the
/// next answer tries again.
pub(super) async fn save(
    store: &Store,
    request: &Request,
    before: &Connection,
    after: &mut Connection,
) {
    let Some(id) = after.saved.filter(|&id| Some(id) != before.saved) else { return };
    let content = to_raw_value(&Saved::of(after)).expect("it has only numbers");
    let mut batch = Batch::default();
    batch.set_sliding_connection(key(request, id), &content, before.saved.unwrap_or(0));
    if !matches!(timeout(PATIENCE, store.commit(batch)).await, Ok(Ok(_))) {
        after.saved = None;
    }
}

/// The connection that the request's `pos` names, if it was saved.
pub(super) async fn load(
    (store, poller): (&Store, &Poller),
    request: &Arc<Request>,
) -> Result<Option<Connection>> {
    let Some(id) = request.pos.and_then(|(resumed, _)| resumed.saved) else { return Ok(None) };
    let asked = request.clone();
    let content = store.read(move |store| store.sliding_connection(key(&asked, id))).await?;
    let saved = content.and_then(|content| serde_json::from_str::<Saved>(content.get()).ok());
    let Some(saved) = saved else { return Ok(None) };
    let (rooms, _) = poller.rooms_of(&request.session.user_id).await?;
    let mut connection = Connection::default();
    connection.rooms = by_id(&saved.rooms, rooms.by_id.keys()).into();
    connection.untold = by_id(&saved.untold, rooms.by_id.keys());
    connection.has_global_account_data = saved.has_global_account_data;
    (connection.saved, connection.forgotten_at) = (Some(id), saved.forgotten_at);
    Ok(Some(connection))
}

fn by_id<'r, T: Copy>(
    saved: &BTreeMap<u64, T>,
    ids: impl Iterator<Item = &'r OwnedRoomId>,
) -> BTreeMap<OwnedRoomId, T> {
    ids.filter_map(|id| Some((id.clone(), *saved.get(&fingerprint(id))?))).collect()
}
