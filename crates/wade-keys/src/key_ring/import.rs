//! Taking over the keys that an earlier homeserver of our name has held. It is for a stopped server.

use ruma::{MilliSecondsSinceUnixEpoch as Timestamp, ServerName};
use serde_json::value::RawValue;
use wade_graph::{Identity, VerifyKey};
use wade_store::{Batch, Error, Result, Store};

use super::{
    document::Document,
    held::{HeldKeys, Provenance},
};

/// What is known of one server's keys.
pub struct ImportedKeys<'a> {
    server: &'a ServerName,
    held: HeldKeys,
}

impl<'a> ImportedKeys<'a> {
    pub fn of(server: &'a ServerName) -> Self {
        Self { server, held: HeldKeys::default() }
    }

    /// What `store` has already. This blocks.
    pub fn stored(server: &'a ServerName, store: &Store) -> Result<Self> {
        let stored = store.server_keys()?.into_iter().find(|(name, _)| name == server);
        let held = stored.map(|(_, json)| serde_json::from_str(&json)).transpose();
        Ok(Self { server, held: held.map_err(Error::damaged)?.unwrap_or_default() })
    }

    /// Whether the server itself has had a key with that ID.
    pub fn has(&self, id: &str) -> bool {
        self.held.owners_keys().any(|key| key.id == id)
    }

    /// Whether the server has given up that key for another.
    pub fn has_retired(&self, identity: &Identity) -> bool {
        let mut same = self.held.owners_keys().filter(|it| it.id == identity.key_id());
        same.any(|it| it.key == identity.verify_key() && it.validity.is_retired())
    }

    /// Takes a document that was `fetched` from `source`, which is the server itself or a notary that
    /// the operator trusted. Older ones must come first. False if it is not a document of the server.
    pub fn add_document(&mut self, json: &RawValue, source: &str, fetched: Timestamp) -> bool {
        match Document::check(json, fetched).filter(|it| it.server == self.server) {
            Some(document) if source == self.server => self.held.learn_from_owner(document),
            Some(document) => {
                document.keys.into_iter().for_each(|key| self.held.learn(Provenance::Notary, key));
            }
            None => return false,
        }
        true
    }

    /// Takes the operator's word for a key that the server signed with `until` then.
    pub fn add_retired(&mut self, id: String, key: VerifyKey, until: Timestamp) {
        self.held.add_retired(id, key, until);
    }

    /// Says whether that key had been retired later than `to`.
    pub fn backdate_retirement(&mut self, id: &str, to: Timestamp) -> bool {
        self.held.backdate_retirement(id, to)
    }

    /// When the server's keys other than `id` are retired, if that one takes over now. This blocks, and
    /// reads every event if one of them is still good.
    pub fn end_of_others(&self, id: &str, store: &Store) -> Result<Timestamp> {
        let (others, now) = (self.held.owners_keys().filter(|key| key.id != id), Timestamp::now());
        match others.map(|key| key.validity.end()).max() {
            Some(end) if end > now => Ok(end.min(store.signed_until(self.server)?)),
            end => Ok(end.unwrap_or(now)),
        }
    }

    /// Takes the key that the server signs with, and retires any other. This blocks.
    pub fn adopt(&mut self, identity: &Identity, store: &Store) -> Result<()> {
        let until = self.end_of_others(&identity.key_id(), store)?;
        self.held.adopt(identity, until);
        Ok(())
    }

    /// It replaces whatever is stored for the server.
    pub fn save(self, batch: &mut Batch) {
        let json = serde_json::to_string(&self.held).expect("the keys are plain data");
        batch.put_server_keys(self.server, json);
    }
}
