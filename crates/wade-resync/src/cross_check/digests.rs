//! Comparing states with other Wade servers, for the price of a digest.
//!
//! A request may name a [`Landmark`] in its query. With a transaction, the answer gives the
//! receiver's own digest there, so that both notice if they differ. With `/state_ids`, a server
//! that has the same state there answers with only the [`Difference`] from it.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use quick_cache::unsync::Cache;
use ruma::{OwnedEventId, OwnedRoomId, OwnedServerName, RoomId, ServerName};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use wade_keys::KeyRing;
use wade_protocol::{
    Extension,
    digest::{EncodedDigest, Landmark},
};
use wade_rooms::{Disclosed, Result, Room, Rooms, View};

use super::CrossChecks;
use crate::state_digest::digest_of;

/// For each peer in each room. A wrong state stays wrong, so there is no need to look at every event.
const COMPARE_EVERY: Duration = Duration::from_secs(5);
const REPORT_EVERY: Duration = Duration::from_mins(10);
const REMEMBERED: usize = 16_384;

/// Cheap to clone.
#[derive(Clone)]
pub struct Digests {
    keys: KeyRing,
    rooms: Rooms,
    checks: CrossChecks,
    compared: Arc<Throttle>,
    reported: Arc<Throttle>,
}

/// The answer to a transaction.
#[derive(Serialize, Deserialize)]
pub struct Receipt {
    #[serde(skip_deserializing)]
    pub pdus: BTreeMap<OwnedEventId, Value>,
    #[serde(rename = "org.riverbendcommons.state", skip_serializing_if = "Option::is_none")]
    pub digest: Option<EncodedDigest>,
}

impl Digests {
    pub fn new(keys: KeyRing, rooms: Rooms, checks: CrossChecks) -> Self {
        let (compared, reported) = (Throttle::new(COMPARE_EVERY), Throttle::new(REPORT_EVERY));
        Self { keys, rooms, checks, compared, reported }
    }

    /// What to name beside a transaction of `events`, if a comparison with `peer` is due.
    pub async fn landmark_for(&self, peer: &ServerName, events: &[Disclosed]) -> Option<Landmark> {
        if !self.keys.shares(peer, Extension::StateDigests) {
            return None;
        }
        let (room, event) = events.iter().rev().find_map(|event| {
            let room = self.rooms.get(event.room_id())?;
            let is_due = room.status().is_comparable() && self.compared.allows(room.id(), peer);
            is_due.then_some((room, event.id().to_owned()))
        })?;
        let digest = digest_before(&room, event.clone()).await.ok()??;
        Some(Landmark { event, digest })
    }

    /// Takes in `peer`'s answer to a transaction that named `landmark`.
    pub async fn hear(&self, peer: &ServerName, landmark: Landmark, answer: &[u8]) {
        let theirs = serde_json::from_slice(answer).ok().and_then(|r: Receipt| r.digest);
        if let Some(digest) = theirs.filter(|theirs| *theirs != landmark.digest) {
            // A store that fails here fails the next transaction too, which says so.
            self.compare(peer, Landmark { digest, ..landmark }).await.ok();
        }
    }

    /// Gives our own digest at `peer`'s landmark, and has any difference looked into.
    pub async fn compare(
        &self,
        peer: &ServerName,
        theirs: Landmark,
    ) -> Result<Option<EncodedDigest>> {
        // The peer need not be in the room as we know it, since a lie may have left it out.
        let rooms = self.rooms.with_event(&theirs.event).await?;
        let Some(room) = rooms.into_iter().find(|room| room.status().is_comparable()) else {
            return Ok(None);
        };
        let ours = digest_before(&room, theirs.event.clone()).await?;
        if ours.is_some_and(|ours| ours != theirs.digest) && self.reported.allows(room.id(), peer) {
            let event = &theirs.event;
            tracing::warn!(room = %room.id(), %peer, %event, "a peer has another state before this event");
            self.checks.dispute(room, peer.to_owned());
        }
        Ok(ours)
    }
}

async fn digest_before(room: &Room, event: OwnedEventId) -> Result<Option<EncodedDigest>> {
    let read = move |view: &View| {
        let Some(event) = view.find(&event)? else { return Ok(None) };
        view.steady_state_before(event.index)?.map(|state| digest_of(view, state)).transpose()
    };
    room.read(read).await
}

/// Lets something happen once in a while for each peer in each room.
struct Throttle {
    interval: Duration,
    last: Mutex<Cache<(OwnedRoomId, OwnedServerName), Instant>>,
}

impl Throttle {
    fn new(interval: Duration) -> Arc<Self> {
        Arc::new(Self { interval, last: Cache::new(REMEMBERED).into() })
    }

    fn allows(&self, room: &RoomId, peer: &ServerName) -> bool {
        let (key, mut last) = ((room.to_owned(), peer.to_owned()), self.last.lock());
        let is_due = last.get(&key).is_none_or(|last| last.elapsed() >= self.interval);
        if is_due {
            last.insert(key, Instant::now());
        }
        is_due
    }
}
