//! What we hold of one server's keys, and whose word counts for what (ruling 9).

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc};

use ruma::{MilliSecondsSinceUnixEpoch as Timestamp, OwnedRoomId, RoomId, UInt, serde::Base64};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use serde_json::value::RawValue;
use wade_graph::{Identity, VerifyKey};
use wade_protocol::Extensions;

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
    /// That of this many of a room's witnesses. It verifies that room's events, and nothing else.
    SecondHand { witnesses: u8 },
    /// That of a server which the operator trusts.
    Notary,
    /// That of the server itself, over TLS.
    Owner,
}

/// A lone witness's word while others are still to be heard. Any other word prevails over it.
pub(super) const ON_APPROVAL: Provenance = Provenance::SecondHand { witnesses: 0 };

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
    /// For each key ID at most the owner's entry and then a notary's.
    entries: Vec<(Provenance, Key)>,
    /// At most one entry for each key ID. Rooms are kept apart because anyone can make a room, be
    /// all of its witnesses, and invite one of our users.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    second_hand: BTreeMap<OwnedRoomId, Vec<(Provenance, Key)>>,
    /// The rooms in which a second-hand key has been contradicted and not yet audited, and how often.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(super) disputed: BTreeMap<OwnedRoomId, u32>,
    /// The owner's last document for each set of keys that it has used, the newest first.
    documents: Vec<(Vec<String>, Arc<RawValue>)>,
    /// Those that the newest of them lists.
    #[serde(default, skip_serializing_if = "Extensions::is_empty")]
    pub(super) extensions: Extensions,
}

impl HeldKeys {
    /// The key for an event sent `at` in `room`, and whose word we have for its bytes.
    pub(super) fn for_event(
        &self,
        room: &RoomId,
        id: &str,
        at: Timestamp,
    ) -> Option<(VerifyKey, Provenance)> {
        let entries = self.entries.iter().chain(self.second_hand.get(room).into_iter().flatten());
        valid_at(entries.filter(|(_, key)| key.id == id), at)
    }

    pub(super) fn has_any_for(&self, room: &RoomId) -> bool {
        !self.entries.is_empty()
            || self.second_hand.get(room).is_some_and(|heard| !heard.is_empty())
    }

    pub(super) fn for_request(&self, id: &str, now: Timestamp) -> Option<VerifyKey> {
        let mut entries = self.entries.iter().filter(|(_, key)| key.id == id);
        let (key, _) = valid_at(entries.clone(), now)?;
        let is_in_use = entries.any(|(_, entry)| {
            entry.key == key && matches!(entry.validity, Validity::InUse { until } if now <= until)
        });
        is_in_use.then_some(key)
    }

    /// Whether the owner's own word for a key still holds.
    pub(super) fn is_current(&self, now: Timestamp) -> bool {
        self.owners_keys().any(|key| now <= key.validity.end())
    }

    /// `None` until the owner itself has answered.
    pub(super) fn announced(&self) -> Option<&Extensions> {
        (!self.documents.is_empty()).then_some(&self.extensions)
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
        self.extensions = document.extensions;

        let is_listed = |heard: &Key| document.keys.iter().any(|own| own.id == heard.id);
        self.dispute(|provenance, heard| !withstands_owner(provenance) && !is_listed(heard));
        document.keys.into_iter().for_each(|key| self.learn(Provenance::Owner, key));
        self.second_hand.retain(|_, entries| {
            entries.retain(|(provenance, _)| withstands_owner(*provenance));
            !entries.is_empty()
        });
    }

    /// Drops the a second-hand key that `is_false`, and notes the rooms in which it may have verified events.
    fn dispute(&mut self, is_false: impl Fn(Provenance, &Key) -> bool) {
        for (room, entries) in &mut self.second_hand {
            if entries.extract_if(.., |(provenance, key)| is_false(*provenance, key)).count() > 0 {
                *self.disputed.entry(room.clone()).or_default() += 1;
            }
        }
    }

    /// Disputes the keys that are still [`ON_APPROVAL`].
    pub(super) fn withdraw_unapproved(&mut self) {
        self.dispute(|provenance, _| provenance == ON_APPROVAL);
    }

    pub(super) fn is_only_second_hand(&self) -> bool {
        self.entries.is_empty() && !self.second_hand.is_empty()
    }

    /// Takes the word of the owner or of a notary.
    pub(super) fn learn(&mut self, provenance: Provenance, mut key: Key) {
        self.dispute(|_, heard| heard.id == key.id && heard.key != key.key);
        let same = |(p, held): &mut (Provenance, Key)| held.id == key.id && *p == provenance;
        let replaced = self.entries.extract_if(.., same).last();
        if let Some((Provenance::Notary, held)) = replaced.filter(|(_, held)| held.key == key.key) {
            key.validity = key.validity.merged(held.validity);
        }
        insert(&mut self.entries, provenance, key);
    }

    /// Takes the word of some of `room`'s witnesses.
    pub(super) fn hear(&mut self, room: &RoomId, mut provenance: Provenance, mut key: Key) {
        let owner_listed_it = self.owners_keys().any(|own| own.id == key.id && own.key == key.key);
        if self.owners_keys().next().is_some() && !owner_listed_it && !withstands_owner(provenance)
        {
            return;
        }
        let entries = self.second_hand.entry(room.to_owned()).or_default();
        if let Some(position) = entries.iter().position(|(_, held)| held.id == key.id) {
            let (held_provenance, held) = &entries[position];
            if held.key == key.key {
                key.validity = key.validity.merged(held.validity);
                provenance = provenance.max(*held_provenance);
            } else if provenance <= *held_provenance {
                // Otherwise whoever spoke last could replace a dead server's key.
                return;
            } else {
                *self.disputed.entry(room.to_owned()).or_default() += 1;
            }
            entries.remove(position);
        }
        insert(entries, provenance, key);
    }
}

/// Keeps the strongest first.
fn insert(entries: &mut Vec<(Provenance, Key)>, provenance: Provenance, key: Key) {
    entries.push((provenance, key));
    entries.sort_by_key(|(provenance, key)| Reverse((*provenance, key.validity.end())));
    entries.truncate(MAX_KEYS);
}

/// The first of one key ID's `entries`, if it was valid `at` that time.
fn valid_at<'a>(
    mut entries: impl Iterator<Item = &'a (Provenance, Key)> + Clone,
    at: Timestamp,
) -> Option<(VerifyKey, Provenance)> {
    let (provenance, key) = entries.clone().next()?;
    // A weaker source may have seen a later document, but it cannot overrule a stronger one.
    let extends = |(_, other): &(_, Key)| other.key == key.key && at <= other.validity.end();
    let valid = match key.validity {
        Validity::Retired { at: retired } => at <= retired,
        Validity::InUse { .. } => entries.any(extends),
    };
    valid.then_some((key.key, *provenance))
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
