//! What we hold of one server's keys, and whose word counts for what (ruling 9).

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    sync::{Arc, OnceLock},
};

use ruma::{
    MilliSecondsSinceUnixEpoch as Timestamp, OwnedRoomId, OwnedServerName, RoomId, ServerName, UInt,
};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use wade_graph::{Identity, VerifyKey};
use wade_protocol::Extensions;

use super::{
    document::{Document, MAX_KEYS, repeats},
    key::{Key, Validity},
    testimony::{Account, Testimony},
};

/// The documents that are kept to be passed on. An honest one takes a few hundred bytes.
const MAX_DOCUMENTS: usize = 4;
const MAX_DOCUMENTS_BYTES: usize = 8 * 1024;
const MAX_ENDORSEMENTS: usize = 8;
const MAX_ENDORSEMENTS_PER_ROOM: usize = 3;
const MAX_ENDORSEMENT_BYTES: usize = 2 * 1024;

/// Whose word we have for a key, from the weakest to the strongest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Provenance {
    /// That of a room's witnesses. It verifies that room's events, and nothing else.
    Witnesses,
    /// That of a server which the operator trusts.
    Notary,
    /// That of the server itself, over TLS.
    Owner,
}

/// Which second-hand keys a look-up may use.
#[derive(Clone, Copy)]
pub(super) enum SecondHand<'a> {
    None,
    /// Those on which the room's witnesses have agreed so far.
    Agreed(&'a RoomId),
    /// Those on which they agreed when all had had their say, and which our own knowledge of the
    /// server does not contradict.
    Established(&'a RoomId),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct HeldKeys {
    /// The first-hand keys. For each key ID there is at most the owner's entry and then a notary's.
    entries: Vec<(Provenance, Key)>,
    /// Rooms are kept apart because anyone can make a room, be all of its witnesses, and invite one
    /// of our users.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    testimony: BTreeMap<OwnedRoomId, Testimony>,
    /// The rooms in which a second-hand key has been contradicted and not yet audited, and how often.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(super) disputed: BTreeMap<OwnedRoomId, u32>,
    /// The owner's last document for each set of keys that it has used, the newest first.
    documents: Vec<(Vec<String>, Arc<RawValue>)>,
    /// Such documents as other servers have [signed too](super::endorsements), the newest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    endorsements: Vec<(OwnedServerName, Arc<RawValue>)>,
    /// The room for whose sake each of those servers was asked.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    endorsed_in: BTreeMap<OwnedServerName, OwnedRoomId>,
    /// Both kinds with our signature, made once since anybody may ask for them.
    #[serde(skip)]
    countersigned: OnceLock<Arc<[Box<RawValue>]>>,
    /// Those that the newest document lists.
    #[serde(default, skip_serializing_if = "Extensions::is_empty")]
    pub(super) extensions: Extensions,
    /// Whether one of our rooms has use for these keys. Otherwise they are only cached.
    #[serde(skip)]
    pub(super) is_kept: bool,
    /// The room in whose reserve they are kept, if there was no other space for them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) in_reserve_of: Option<OwnedRoomId>,
}

impl HeldKeys {
    /// The key for an event that was signed `at` that time, and whose word we have for it.
    pub(super) fn for_event(
        &self,
        id: &str,
        at: Timestamp,
        second_hand: SecondHand<'_>,
    ) -> Option<(VerifyKey, Provenance)> {
        let first_hand = self.entries.iter().map(|(provenance, key)| (*provenance, key));
        let first_hand = first_hand.filter(|(_, key)| key.id == id);
        // We are a witness too. If we know the server and not this key, somebody may have made it up.
        let is_news_to_us = || !self.entries.is_empty() && first_hand.clone().next().is_none();
        let testimony = match second_hand {
            SecondHand::None => None,
            SecondHand::Agreed(room) => self.testimony.get(room),
            SecondHand::Established(room) => {
                self.testimony.get(room).filter(|it| it.is_complete && !is_news_to_us())
            }
        };
        let heard = testimony.into_iter().flat_map(Testimony::agreed).filter(|key| key.id == id);
        valid_at(first_hand.clone().chain(heard.map(|key| (Provenance::Witnesses, key))), at)
    }

    pub(super) fn is_corroborated(&self, room: &RoomId, id: &str, supplier: &ServerName) -> bool {
        self.entries.is_empty()
            && self.testimony.get(room).is_some_and(|heard| heard.is_listed_beside(id, supplier))
    }

    pub(super) fn has_any_for(&self, room: &RoomId) -> bool {
        self.has_first_hand()
            || self.testimony.get(room).is_some_and(|heard| heard.agreed().next().is_some())
    }

    pub(super) fn for_request(&self, id: &str, now: Timestamp) -> Option<VerifyKey> {
        let (key, _) = self.for_event(id, now, SecondHand::None)?;
        let is_in_use = self.entries.iter().any(|(_, entry)| {
            (&*entry.id, entry.key) == (id, key)
                && matches!(entry.validity, Validity::InUse { until } if now <= until)
        });
        is_in_use.then_some(key)
    }

    /// Whether the owner's own word for a key still holds.
    pub(super) fn is_current(&self, now: Timestamp) -> bool {
        self.owners_keys().any(|key| now <= key.validity.end())
    }

    /// Whether any first-hand key was valid `at` that time.
    pub(super) fn has_first_hand(&self) -> bool {
        !self.entries.is_empty()
    }

    pub(super) fn has_first_hand_at(&self, at: Timestamp) -> bool {
        self.entries.iter().any(|(_, key)| at <= key.validity.end())
    }

    /// `None` until the owner itself has answered.
    pub(super) fn announced(&self) -> Option<&Extensions> {
        self.owners_keys().next().map(|_| &self.extensions)
    }

    /// Whether these are our own keys, or witnesses have spoken of them.
    pub(super) fn must_be_kept(&self) -> bool {
        let is_ours = self.owners_keys().any(|key| key.validity.end() == Timestamp(UInt::MAX));
        is_ours || !self.testimony.is_empty() || !self.disputed.is_empty()
    }

    pub(super) fn is_only_second_hand(&self) -> bool {
        self.entries.is_empty() && !self.testimony.is_empty()
    }

    pub(super) fn owners_keys(&self) -> impl Iterator<Item = &Key> {
        self.entries.iter().filter(|(p, _)| *p == Provenance::Owner).map(|(_, key)| key)
    }

    /// The owner's documents, each as `countersign` gives it.
    pub(super) fn documents(
        &self,
        countersign: impl Fn(&RawValue) -> Option<Box<RawValue>>,
    ) -> Arc<[Box<RawValue>]> {
        let sign = || self.all_documents().filter_map(countersign).collect();
        self.countersigned.get_or_init(sign).clone()
    }

    fn all_documents(&self) -> impl Iterator<Item = &RawValue> {
        let endorsed = self.endorsements.iter().map(|(_, json)| &**json);
        self.documents.iter().map(|(_, json)| &**json).chain(endorsed)
    }

    pub(super) fn wants_endorsement_by(&self, server: &ServerName) -> bool {
        self.is_kept
            && !self.documents.is_empty()
            && self.endorsements.iter().all(|(by, _)| by != server)
    }

    /// We shall sign `document` too, so it may say only what its owner has last told us.
    pub(super) fn add_endorsement(&mut self, room: &RoomId, by: &ServerName, document: Document) {
        if self.wants_endorsement_by(by)
            && document.json.get().len() <= MAX_ENDORSEMENT_BYTES
            && self.documents.first().is_some_and(|(_, ours)| repeats(&document.json, ours))
        {
            self.endorsements.insert(0, (by.to_owned(), document.json));
            self.endorsed_in.insert(by.to_owned(), room.to_owned());
            if let Some(place) = self.spare_endorsement() {
                self.endorsements.remove(place);
            }
            self.endorsed_in
                .retain(|server, _| self.endorsements.iter().any(|(by, _)| by == server));
            self.countersigned = OnceLock::new();
        }
    }

    /// The place of one too many: the oldest of the room that has most. Anybody can be a moderator in a
    /// room of their own, so no room loses its last to another.
    fn spare_endorsement(&self) -> Option<usize> {
        let rooms = || self.endorsements.iter().map(|(by, _)| self.endorsed_in.get(by));
        let shares = rooms().map(|room| rooms().filter(|other| *other == room).count());
        let (share, place) = shares.zip(0..).max()?;
        let is_over =
            share > MAX_ENDORSEMENTS_PER_ROOM || self.endorsements.len() > MAX_ENDORSEMENTS;
        is_over.then_some(if share > 1 { place } else { 0 })
    }

    /// A first-hand key that its owner has not retired, however long ago it last said so.
    pub(super) fn unretired(&self, id: &str) -> Option<VerifyKey> {
        let (_, key) = self.entries.iter().find(|(_, key)| key.id == id)?;
        (!key.validity.is_retired()).then_some(key.key)
    }

    /// About how much memory it takes, counting the signed copies of its documents.
    pub(super) fn weight(&self) -> usize {
        let keys = self.entries.iter().map(|(_, key)| size_of::<Key>() + 2 * key.id.len());
        let documents = self.all_documents().map(|json| 2 * json.get().len());
        4 * size_of::<Self>() + keys.chain(documents).sum::<usize>()
    }

    /// Makes these our own keys: `identity`'s is in use for good, and any earlier one is retired.
    pub(super) fn adopt(&mut self, identity: &Identity, signed_until: Timestamp) {
        self.entries.retain(|(provenance, _)| *provenance == Provenance::Owner);
        for (_, key) in &mut self.entries {
            key.validity = Validity::Retired { at: key.validity.end().min(signed_until) };
        }
        let validity = Validity::InUse { until: Timestamp(UInt::MAX) };
        let (id, key) = (identity.key_id(), identity.verify_key());
        self.learn(Provenance::Owner, Key { id, key, validity });
    }

    /// Adds one of our own earlier keys, unless one with that ID is known.
    pub(super) fn add_retired(&mut self, id: String, key: VerifyKey, at: Timestamp) {
        if self.owners_keys().all(|own| own.id != id) {
            self.learn(Provenance::Owner, Key { id, key, validity: Validity::Retired { at } });
        }
    }

    /// Says whether that key had been retired later than `to`.
    pub(super) fn backdate_retirement(&mut self, id: &str, to: Timestamp) -> bool {
        let mut own =
            self.entries.iter_mut().filter(|(provenance, _)| *provenance == Provenance::Owner);
        let late = own
            .find(|(_, key)| key.id == id && key.validity.is_retired() && key.validity.end() > to);
        late.map(|(_, key)| key.validity = Validity::Retired { at: to }).is_some()
    }

    pub(super) fn learn_from_owner(&mut self, document: Document) {
        let in_use = document.keys.iter().filter(|key| !key.validity.is_retired());
        let ids: Vec<_> = in_use.map(|key| key.id.clone()).collect();
        // Those that have expired or are out of date are collected anew.
        let is_current = self.is_current(Timestamp::now());
        self.endorsements.retain(|(_, json)| is_current && repeats(json, &document.json));
        self.documents.retain(|(other, _)| *other != ids);
        self.documents.insert(0, (ids, document.json));
        self.documents.truncate(MAX_DOCUMENTS);
        while self.documents.iter().map(|(_, it)| it.get().len()).sum::<usize>()
            > MAX_DOCUMENTS_BYTES
        {
            self.documents.pop();
        }
        (self.countersigned, self.extensions) = (OnceLock::new(), document.extensions);

        if self.announced().is_none() {
            self.withdraw_testimony(|heard| !document.keys.iter().any(|own| own.is(heard)));
            self.testimony.clear();
        }
        document.keys.into_iter().for_each(|key| self.learn(Provenance::Owner, key));
    }

    /// Takes the word of the owner or of a notary.
    pub(super) fn learn(&mut self, provenance: Provenance, mut key: Key) {
        self.withdraw_testimony(|heard| heard.id == key.id && heard.key != key.key);
        let same = |(p, held): &mut (Provenance, Key)| held.id == key.id && *p == provenance;
        let replaced = self.entries.extract_if(.., same).last();
        if let Some((Provenance::Notary, held)) = replaced.filter(|(_, held)| held.key == key.key) {
            key.validity = key.validity.merged(held.validity);
        }
        self.entries.push((provenance, key));
        self.entries.sort_by_key(|(provenance, key)| Reverse((*provenance, key.validity.end())));
        self.entries.truncate(MAX_KEYS);
    }

    /// Drops what a room's witnesses have said if they agreed on a key that `is_false`, and notes
    /// that this key may have verified events there.
    fn withdraw_testimony(&mut self, is_false: impl Fn(&Key) -> bool) {
        for (room, _) in self.testimony.extract_if(.., |_, heard| heard.agreed().any(&is_false)) {
            *self.disputed.entry(room).or_default() += 1;
        }
    }

    /// Takes in what some of `room`'s witnesses say.
    pub(super) fn hear(&mut self, room: &RoomId, accounts: Vec<Account>) {
        let testimony = self.testimony.entry(room.to_owned()).or_default();
        let before = Vec::from_iter(testimony.agreed().cloned());
        accounts.into_iter().for_each(|account| testimony.hear(account));
        if before.iter().any(|old| !testimony.agreed().any(|key| key.is(old))) {
            *self.disputed.entry(room.to_owned()).or_default() += 1;
        }
    }

    /// [`Self::hear`] when there is no room for more keys. An account that contradicts one still
    /// counts, as if it listed none. Nothing is forgotten, so no other key can take that one's place.
    pub(super) fn hear_objections(&mut self, room: &RoomId, accounts: Vec<Account>) {
        let Some(heard) = self.testimony.get(room) else { return };
        let objects =
            |it: &Account| heard.agreed().any(|key| !it.keys.iter().any(|own| own.is(key)));
        let objections = accounts.into_iter().filter(objects);
        self.hear(room, objections.map(|it| Account { keys: Vec::new(), ..it }).collect());
    }

    /// About how much memory each room's witnesses take with what they have said.
    pub(super) fn testimony_weights(&self) -> impl Iterator<Item = (&OwnedRoomId, usize)> {
        self.testimony.iter().map(|(room, heard)| (room, heard.weight()))
    }

    pub(super) fn testimony_weight(&self, room: &RoomId) -> usize {
        self.testimony.get(room).map_or(0, Testimony::weight)
    }

    /// Notes that all of `room`'s witnesses have answered, failed or had their time.
    pub(super) fn close_hearing(&mut self, room: &RoomId) {
        self.testimony.get_mut(room).into_iter().for_each(|heard| heard.is_complete = true);
    }
}

/// The first of one key ID's `entries`, if it was valid `at` that time.
fn valid_at<'a>(
    mut entries: impl Iterator<Item = (Provenance, &'a Key)> + Clone,
    at: Timestamp,
) -> Option<(VerifyKey, Provenance)> {
    let (provenance, key) = entries.clone().next()?;
    // A weaker source may have seen a later document, but it cannot overrule a stronger one.
    let extends = |(_, other): (_, &Key)| other.key == key.key && at <= other.validity.end();
    let valid = match key.validity {
        Validity::Retired { at: retired } => at <= retired,
        Validity::InUse { .. } => entries.any(extends),
    };
    valid.then_some((key.key, provenance))
}
