//! What we hold of one server's keys, and whose word counts for what (ruling 9).

use std::{cmp::Reverse, mem::discriminant, sync::Arc};

use ruma::{MilliSecondsSinceUnixEpoch as Timestamp, UInt, serde::Base64};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use serde_json::value::RawValue;
use wade_graph::{Identity, VerifyKey};

use super::document::Document;

const MAX_KEYS: usize = 256;
const MAX_DOCUMENTS: usize = 4;

/// How many witnesses it takes to establish a key that its owner, when asked, did not list. Servers
/// do lose keys, but on one witness's word anybody could invent a key for any live server.
const WITNESSES_AGAINST_OWNER: u8 = 2;

/// Whose word we have for a key, from the weakest to the strongest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Provenance {
    /// That of this many peers. It verifies events, and never authenticates a request.
    SecondHand { witnesses: u8 },
    /// That of a server which the operator trusts.
    Notary,
    /// That of the server itself, over TLS.
    Owner,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Validity {
    /// A later document may extend it.
    InUse { until: Timestamp },
    /// Good for the events before then, and for no request.
    Retired { at: Timestamp },
}

impl Validity {
    pub(super) fn end(self) -> Timestamp {
        match self {
            Self::InUse { until } => until,
            Self::Retired { at } => at,
        }
    }

    pub(super) fn is_retired(self) -> bool {
        matches!(self, Self::Retired { .. })
    }

    /// What two documents of unknown order say together.
    pub(super) fn merged(self, other: Self) -> Self {
        std::cmp::max_by_key(self, other, |validity| (validity.is_retired(), validity.end()))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Key {
    pub(super) id: String,
    #[serde(serialize_with = "to_base64", deserialize_with = "from_base64")]
    pub(super) key: VerifyKey,
    pub(super) validity: Validity,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct HeldKeys {
    /// For each key ID at most one entry of each kind of provenance, the strongest first.
    entries: Vec<(Provenance, Key)>,
    /// The owner's last document for each set of keys that it has used, the newest first.
    documents: Vec<(Vec<String>, Arc<RawValue>)>,
}

impl HeldKeys {
    /// The key for an event sent `at`, and whose word we have for its bytes.
    pub(super) fn for_event(&self, id: &str, at: Timestamp) -> Option<(VerifyKey, Provenance)> {
        let (provenance, key) = self.entries_for(id).next()?;
        // A weaker source may have seen a later document, but it cannot overrule a stronger one.
        let extends = |(_, other): &(_, Key)| other.key == key.key && at <= other.validity.end();
        let valid = match key.validity {
            Validity::Retired { at: retired } => at <= retired,
            Validity::InUse { .. } => self.entries_for(id).any(extends),
        };
        valid.then_some((key.key, *provenance))
    }

    pub(super) fn for_request(&self, id: &str, now: Timestamp) -> Option<VerifyKey> {
        let (key, _) = self.for_event(id, now)?;
        let vouched = self.entries_for(id).any(|(provenance, entry)| {
            *provenance >= Provenance::Notary
                && entry.key == key
                && matches!(entry.validity, Validity::InUse { until } if now <= until)
        });
        vouched.then_some(key)
    }

    pub(super) fn documents(&self) -> impl Iterator<Item = &Arc<RawValue>> {
        self.documents.iter().map(|(_, json)| json)
    }

    pub(super) fn owners_keys(&self) -> impl Iterator<Item = &Key> {
        self.entries.iter().filter(|(p, _)| *p == Provenance::Owner).map(|(_, key)| key)
    }

    /// Makes these our own keys: `identity`'s is in use for good, and any earlier one is retired.
    pub(super) fn adopt(&mut self, identity: &Identity, now: Timestamp) {
        for (_, key) in &mut self.entries {
            key.validity = Validity::Retired { at: key.validity.end().min(now) };
        }
        let validity = Validity::InUse { until: Timestamp(UInt::MAX) };
        let (id, key) = (identity.key_id(), identity.verify_key());
        self.learn(Provenance::Owner, Key { id, key, validity });
    }

    pub(super) fn learn_from_owner(&mut self, document: Document) {
        let in_use = document.keys.iter().filter(|key| !key.validity.is_retired());
        let ids: Vec<_> = in_use.map(|key| key.id.clone()).collect();
        self.documents.retain(|(other, _)| *other != ids);
        self.documents.insert(0, (ids, document.json));
        self.documents.truncate(MAX_DOCUMENTS);

        self.entries.retain(|(provenance, _)| withstands_owner(*provenance));
        document.keys.into_iter().for_each(|key| self.learn(Provenance::Owner, key));
    }

    pub(super) fn learn(&mut self, mut provenance: Provenance, mut key: Key) {
        let owner_listed_it = self.owners_keys().any(|own| own.id == key.id && own.key == key.key);
        if self.owners_keys().next().is_some() && !owner_listed_it && !withstands_owner(provenance)
        {
            return;
        }
        let same_kind = |(p, held): &(Provenance, Key)| {
            held.id == key.id && discriminant(p) == discriminant(&provenance)
        };
        if let Some(position) = self.entries.iter().position(same_kind) {
            let (held_provenance, held) = &self.entries[position];
            match provenance {
                Provenance::Owner => {}
                _ if held.key == key.key => {
                    key.validity = key.validity.merged(held.validity);
                    provenance = provenance.max(*held_provenance);
                }
                // Otherwise whoever spoke last could replace a dead server's key.
                Provenance::SecondHand { .. } if provenance <= *held_provenance => return,
                _ => {}
            }
            self.entries.remove(position);
        }
        self.entries.push((provenance, key));
        self.entries.sort_by_key(|(provenance, key)| Reverse((*provenance, key.validity.end())));
        self.entries.truncate(MAX_KEYS);
    }

    fn entries_for(&self, id: &str) -> impl Iterator<Item = &(Provenance, Key)> {
        self.entries.iter().filter(move |(_, key)| key.id == id)
    }
}

fn withstands_owner(provenance: Provenance) -> bool {
    provenance >= Provenance::SecondHand { witnesses: WITNESSES_AGAINST_OWNER }
}

fn to_base64<S: Serializer>(key: &VerifyKey, serializer: S) -> Result<S::Ok, S::Error> {
    <Base64>::new(key.as_bytes().to_vec()).serialize(serializer)
}

fn from_base64<'de, D: Deserializer<'de>>(deserializer: D) -> Result<VerifyKey, D::Error> {
    let bytes = <Base64>::deserialize(deserializer)?;
    VerifyKey::from_bytes(bytes.as_bytes()).ok_or_else(|| D::Error::custom("not an Ed25519 key"))
}
