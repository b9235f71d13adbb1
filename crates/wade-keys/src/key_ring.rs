//! The key ring: other servers' signing keys, and whose word we have for them (ruling 9).
//!
//! A key is *first-hand* if it came from its owner or from a configured notary, and *second-hand*
//! if it came from a room's [`Witnesses`].
//!
//! - Only a first-hand key authenticates a request.
//! - A second-hand key counts in that one room, and only while every witness that knows its owner
//!   lists it. Witnesses are never counted, so one honest witness outweighs any number of liars.
//! - A second-hand key gives no power, and verifies no new event (ruling 32). If the operator trusts the
//!   witnesses it does both. Even then it verifies a new event only while its owner cannot be reached, and
//!   never if we know the owner's keys first-hand and it is not among them.
//! - An ordinary member's word counts for no key, though it may carry a witness's. Nobody's counts
//!   for our own.

mod arrivals;
mod bulk_query;
mod disputes;
mod document;
mod endorsements;
mod first_hand;
#[cfg(any(test, fuzzing))]
pub mod fuzzing;
mod held;
mod import;
mod key;
mod need;
mod notary;
mod owners;
mod queries;
mod ring;
mod search;
mod silent_signers;
mod testimony;
#[cfg(test)]
mod tests;

use std::sync::{Arc, Once};

use ruma::{MilliSecondsSinceUnixEpoch as Timestamp, OwnedServerName, RoomId, ServerName};
use tokio::sync::watch;
use wade_graph::{Identity, Unverified, VerifyKey};
use wade_net::Transport;
use wade_protocol::{Extension, ExtensionMode, Extensions};
use wade_store::Store;

pub use self::{
    bulk_query::BulkQuery, disputes::Dispute, import::ImportedKeys, need::KeyNeed, notary::KeyQuery,
};
pub(crate) use self::{held::Provenance, owners::Asker};
use self::{
    held::{HeldKeys, SecondHand},
    notary::Notary,
    owners::Owners,
    queries::Queries,
    ring::Ring,
    search::Fruitless,
    silent_signers::SilentSigners,
};
use crate::Witnesses;

/// The extensions of each server whose key document we have from itself.
pub type Announced = imbl::OrdMap<OwnedServerName, Extensions>;

/// What a key is wanted for, which decides whether a second-hand one will do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum KeyUse {
    FirstHandOnly,
    /// Events that may have been made up just now, whatever time they state.
    NewEvents,
    /// The state at our join, and the history before it.
    OldEvents,
}

/// Whose word the operator takes for other servers' keys.
#[derive(Clone, Debug, Default)]
pub struct Trusted {
    pub notaries: Vec<OwnedServerName>,
    /// Whether a room's witnesses can stand in for a notary there.
    pub witnesses: bool,
}

/// Clones share their keys.
#[derive(Clone)]
pub struct KeyRing(Arc<Shared>);

struct Shared {
    identity: Arc<Identity>,
    transport: Transport,
    trusted: Trusted,
    extensions: Extensions,
    ring: Arc<Ring>,
    owners: Owners,
    queries: Queries,
    fruitless: Fruitless,
    silent_signers: SilentSigners,
    as_notary: Notary,
    /// Anybody can claim one, so the operator is told only of the first.
    unknown_own_key: Once,
}

impl KeyRing {
    /// Loads the keys in `store`.
    pub async fn open(
        identity: Arc<Identity>,
        store: Store,
        transport: Transport,
        trusted: Trusted,
        extension_mode: ExtensionMode,
    ) -> wade_store::Result<Self> {
        let us = identity.clone();
        let signed_until = move |store: &Store| {
            ImportedKeys::stored(&us.server_name, store)?.end_of_others(&us.key_id(), store)
        };
        let signed_until = store.read(signed_until).await?;
        let ring = Ring::load(store).await?;
        ring.update(&identity.server_name, |held| held.adopt(&identity, signed_until));
        Ok(Self(Arc::new(Shared {
            queries: Queries::new(transport.clone()),
            identity,
            transport,
            trusted,
            extensions: extension_mode.extensions(),
            ring,
            owners: Owners::new(),
            fruitless: Fruitless::new(),
            silent_signers: SilentSigners::new(),
            as_notary: Notary::new(),
            unknown_own_key: Once::new(),
        })))
    }

    pub(crate) fn trusts_witnesses(&self) -> bool {
        self.0.trusted.witnesses
    }

    /// Takes the operator's word for a key that this server once signed with.
    pub fn add_own_old_key(&self, id: String, key: VerifyKey) {
        let us = &self.0.identity.server_name;
        self.0.ring.update(us, |held| held.add_retired(id, key, Timestamp::now()));
    }

    /// The key at hand for an event of `room` that was signed `at` that time.
    pub(crate) fn event_key(
        &self,
        room: &RoomId,
        server: &ServerName,
        id: &str,
        at: Timestamp,
        key_use: KeyUse,
        asker: Asker,
    ) -> Option<(VerifyKey, Provenance)> {
        let (found, is_kept) = self.0.ring.read(server, |held| {
            Some((self.key_in(held, room, server, id, at, key_use)?, held.is_kept))
        })?;
        if !is_kept && asker == Asker::Rooms {
            self.keep(room, server);
        }
        Some(found)
    }

    fn key_in(
        &self,
        held: &HeldKeys,
        room: &RoomId,
        server: &ServerName,
        id: &str,
        at: Timestamp,
        key_use: KeyUse,
    ) -> Option<(VerifyKey, Provenance)> {
        held.for_event(id, at, SecondHand::None).or_else(|| match key_use {
            KeyUse::FirstHandOnly => None,
            KeyUse::OldEvents => held.for_event(id, at, SecondHand::Agreed(room)),
            KeyUse::NewEvents => held
                .for_event(id, at, SecondHand::Established(room))
                .filter(|_| self.0.owners.is_unreachable(server)),
        })
    }

    /// Whether a second-hand key rests on more than the word of the `supplier` of the events that it
    /// verifies, and does not go against what we know of `server` ourselves.
    pub(crate) fn is_corroborated(
        &self,
        room: &RoomId,
        server: &ServerName,
        id: &str,
        supplier: &ServerName,
    ) -> bool {
        self.0.ring.read(server, |held| Some(held.is_corroborated(room, id, supplier)))
            == Some(true)
    }

    /// Whether the keys at hand verify `event`.
    pub(crate) fn verifies(&self, room: &RoomId, event: &Unverified, key_use: KeyUse) -> bool {
        let at = event.origin_server_ts();
        event.is_signed(|server, id| {
            Some(
                self.0
                    .ring
                    .read(server, |held| self.key_in(held, room, server, id, at, key_use))?
                    .0,
            )
        })
    }

    /// Whether `event` is of `room`, and bears our own signature.
    pub(crate) fn have_we_signed(&self, room: &RoomId, event: &Unverified) -> bool {
        let (us, at) = (&self.0.identity.server_name, event.origin_server_ts());
        let key = |id: &str| self.0.ring.read(us, |held| held.for_event(id, at, SecondHand::None));
        event.room_id() == room && event.is_signed_by(us, |id| Some(key(id)?.0))
    }

    /// Whether a key at hand meets `need` for an event of `room`.
    pub(crate) fn meets(&self, need: &KeyNeed, room: &RoomId, key_use: KeyUse) -> bool {
        let is_good = |(key, provenance): (VerifyKey, Provenance)| {
            provenance > Provenance::Witnesses || !need.doubted.contains(key.as_bytes())
        };
        let is_met = |held: &HeldKeys| match need.at {
            Some(at) => (need.key_ids.iter())
                .filter_map(|id| self.key_in(held, room, &need.server, id, at, key_use))
                .any(is_good),
            None => held.has_any_for(room),
        };
        self.0.ring.read(&need.server, |held| Some(is_met(held))) == Some(true)
    }

    /// The key at hand that may authenticate a request now.
    pub fn request_key(&self, server: &ServerName, key_id: &str) -> Option<VerifyKey> {
        self.0.ring.read(server, |held| held.for_request(key_id, Timestamp::now()))
    }

    /// Saves the keys of a server that has entered one of our rooms. A stranger's are only cached.
    pub fn keep(&self, room: &RoomId, server: &ServerName) {
        self.0.ring.keep_for(room, server);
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
}

impl Witnesses {
    /// Those that can confirm the state that `source` supplied, at the cost of one short answer.
    pub fn with_digests(&self, keys: &KeyRing, source: &ServerName) -> Vec<&OwnedServerName> {
        let others = self.all().filter(|server| **server != *source);
        others.filter(|server| keys.shares(server, Extension::StateDigests)).collect()
    }
}
