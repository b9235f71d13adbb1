//! The key ring: other servers' signing keys, and whose word we have for them.
//!
//! [`KeyRing::check`] judges an event by the keys at hand and never waits, so it suits CPU threads.
//! What it lacks it names as [`KeyNeed`]s, any number of which go to one `fetch`.
//! `verify` does both for a single event.
//!
//! A missing key is never a verdict, and neither is a signature that fails under a key which we
//! know only second-hand.

mod bulk_query;
mod disputes;
mod document;
mod fetch;
mod held;
mod notary;
mod owners;
mod queries;
mod ring;
mod search;
mod testimony;
#[cfg(test)]
mod tests;

use std::{cell::RefCell, sync::Arc, time::Duration};

use parking_lot::Mutex;
use quick_cache::unsync::Cache;
use ruma::{MilliSecondsSinceUnixEpoch as Timestamp, OwnedServerName, RoomId, ServerName};
use serde_json::value::RawValue;
use tokio::{sync::watch, time::Instant};
use wade_graph::{Identity, SignatureError, Signatures, Unverified, Verified, VerifyKey};
use wade_net::Transport;
use wade_protocol::{Extension, ExtensionMode, Extensions};
use wade_store::Store;

pub use self::{bulk_query::BulkQuery, disputes::Dispute, fetch::Urgency};
use self::{
    held::{HeldKeys, Provenance},
    owners::Owners,
    queries::Queries,
    ring::Ring,
};
use crate::Witnesses;

const MAX_FRUITLESS_SEARCHES: usize = 4096;

/// An event may claim any number of signatures, and an honest one has a few at most.
const MAX_KEY_IDS: usize = 16;

/// The extensions of each server whose key document we have from itself.
pub type Announced = imbl::OrdMap<OwnedServerName, Extensions>;

/// Any one of a server's keys, as valid at some moment.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct KeyNeed {
    server: OwnedServerName,
    key_ids: Vec<String>,
    /// `None` if any key that the server has ever had will do.
    at: Option<Timestamp>,
    /// Second-hand keys under which a signature failed, and which therefore will not do.
    doubted: Vec<[u8; 32]>,
}

impl KeyNeed {
    pub fn new<'a>(
        server: &ServerName,
        ids: impl IntoIterator<Item = &'a str>,
        at: Timestamp,
    ) -> Self {
        let key_ids = ids.into_iter().take(MAX_KEY_IDS).map(str::to_owned).collect();
        Self { server: server.to_owned(), key_ids, at: Some(at), doubted: Vec::new() }
    }

    fn for_any_key_of(server: OwnedServerName) -> Self {
        Self { server, key_ids: Vec::new(), at: None, doubted: Vec::new() }
    }

    /// The keys that `event` must be checked with, held or not.
    pub fn of(event: &Unverified) -> impl Iterator<Item = Self> {
        let need = |by: &Signatures| Self::new(by.server(), by.key_ids(), event.origin_server_ts());
        event.required_signatures().iter().map(need)
    }

    pub(crate) fn is_for_a_better_key(&self) -> bool {
        !self.doubted.is_empty()
    }

    pub fn server(&self) -> &ServerName {
        &self.server
    }
}

/// Why an event did not verify.
#[derive(Debug, thiserror::Error)]
pub enum Unproven {
    /// This copy is no good. Another copy of the same event may be.
    #[error("the signature of {0} is missing or wrong")]
    BadSignature(OwnedServerName),
    /// Undecided until the `needs` are met.
    #[error("a key that signed {} is unavailable", event.id())]
    KeyUnavailable { event: Box<Unverified>, needs: Vec<KeyNeed> },
}

/// Clones share their keys.
#[derive(Clone)]
pub struct KeyRing(Arc<Shared>);

struct Shared {
    identity: Arc<Identity>,
    transport: Transport,
    notaries: Vec<OwnedServerName>,
    extensions: Extensions,
    ring: Arc<Ring>,
    owners: Owners,
    queries: Queries,
    /// How long owners have lately taken to answer.
    usual_wait: Mutex<Duration>,
    fruitless: Mutex<Cache<Search, Instant>>,
    /// Our own document, with when it was signed.
    published: Mutex<Option<(Instant, Box<RawValue>)>>,
}

/// A server, its key IDs, and the witnesses that were asked for them.
type Search = (OwnedServerName, Vec<String>, Witnesses);

impl KeyRing {
    /// Loads the keys in `store`. The word of `notaries` is taken for any server's keys.
    pub async fn open(
        identity: Arc<Identity>,
        store: Store,
        transport: Transport,
        notaries: Vec<OwnedServerName>,
        extension_mode: ExtensionMode,
    ) -> wade_store::Result<Self> {
        let ring = Ring::load(store).await?;
        ring.update(&identity.server_name, |held| held.adopt(&identity, Timestamp::now()));
        let (owners, fruitless) = (Owners::new(), Cache::new(MAX_FRUITLESS_SEARCHES).into());
        let (extensions, queries) = (extension_mode.extensions(), Queries::new(transport.clone()));
        let shared = Shared {
            identity,
            transport,
            notaries,
            extensions,
            ring,
            owners,
            queries,
            usual_wait: Mutex::default(),
            fruitless,
            published: Mutex::default(),
        };
        Ok(Self(Arc::new(shared)))
    }

    /// Checks the signatures on `event` with the keys at hand.
    pub fn check(&self, event: Unverified) -> Result<Verified, Unproven> {
        let (at, room) = (event.origin_server_ts(), event.room_id().to_owned());
        // Remembered as they are used, since a better key may arrive while we judge.
        let second_hand = RefCell::new(Vec::new());
        let (event, error) = match event.verify(|server, id| {
            let (key, provenance) =
                self.0.ring.read(server, |held| held.for_event(&room, id, at))?;
            if provenance < Provenance::Notary {
                second_hand.borrow_mut().push((server.to_owned(), *key.as_bytes()));
            }
            Some(key)
        }) {
            Ok(verified) => return Ok(verified),
            Err(failure) => failure,
        };

        let mut needs: Vec<_> = KeyNeed::of(&event).collect();
        if let SignatureError::Bad(server) = error {
            let used = second_hand.into_inner().into_iter();
            let doubted: Vec<_> = used.filter(|(s, _)| *s == server).map(|(_, key)| key).collect();
            match needs.iter_mut().find(|need| need.server == server) {
                Some(need) if !doubted.is_empty() => need.doubted = doubted,
                _ => return Err(Unproven::BadSignature(server)),
            }
        }
        Err(Unproven::KeyUnavailable { event, needs })
    }

    /// [`Self::check`] for each of `events`, at less cost.
    pub fn check_all(&self, events: Vec<Unverified>) -> Vec<Result<Verified, Unproven>> {
        let outcomes = Unverified::verify_usual(events, |event, server, id| {
            let (room, at) = (event.room_id(), event.origin_server_ts());
            self.0.ring.read(server, |held| held.for_event(room, id, at)).map(|(key, _)| key)
        });
        outcomes.into_iter().map(|outcome| outcome.or_else(|event| self.check(*event))).collect()
    }

    /// Checks the signatures on `event`, fetching keys as `fetch` does if it must.
    pub async fn verify(
        &self,
        event: Unverified,
        witnesses: &Witnesses,
    ) -> Result<Verified, Unproven> {
        self.fetch(KeyNeed::of(&event).collect::<Vec<_>>(), witnesses).await;
        match self.check(event) {
            Err(Unproven::KeyUnavailable { event, needs })
                if needs.iter().any(KeyNeed::is_for_a_better_key) =>
            {
                self.fetch(needs, witnesses).await;
                self.check(*event)
            }
            outcome => outcome,
        }
    }

    /// Whether a key at hand meets `need` for an event of `room`.
    pub fn meets(&self, need: &KeyNeed, room: &RoomId) -> bool {
        let good = |(key, provenance): (VerifyKey, Provenance)| {
            provenance >= Provenance::Notary || !need.doubted.contains(key.as_bytes())
        };
        let is_met = |held: &HeldKeys| match need.at {
            Some(at) => need.key_ids.iter().filter_map(|id| held.for_event(room, id, at)).any(good),
            None => held.has_any_for(room),
        };
        self.0.ring.read(&need.server, |held| Some(is_met(held))) == Some(true)
    }

    /// Whether both `server` and we have announced `extension`.
    pub fn shares(&self, server: &ServerName, extension: Extension) -> bool {
        let is_theirs = self.0.ring.read(server, |held| Some(held.extensions.contains(&extension)));
        is_theirs == Some(true) && self.announces(extension)
    }

    /// Whether we have announced `extension`.
    pub fn announces(&self, extension: Extension) -> bool {
        self.0.extensions.contains(&extension)
    }

    /// Whether we have ever had a key document from `server` itself.
    pub fn has_met(&self, server: &ServerName) -> bool {
        self.0.ring.read(server, |held| held.announced().map(drop)).is_some()
    }

    pub fn announced(&self) -> watch::Receiver<Announced> {
        self.0.ring.announced.subscribe()
    }

    /// The key at hand that may authenticate a request now.
    pub fn request_key(&self, server: &ServerName, key_id: &str) -> Option<VerifyKey> {
        self.0.ring.read(server, |held| held.for_request(key_id, Timestamp::now()))
    }
}
