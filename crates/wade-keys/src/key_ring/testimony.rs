//! What a room's witnesses say of one server's keys.
//!
//! A key counts if every witness that knows the server lists it. Witnesses are asked for all of a
//! server's keys, so an honest one contradicts an invented key ID as well as a false key. Since
//! nothing is counted, a liar gains nothing by having more names.

use std::collections::BTreeSet;

use ruma::{OwnedServerName, ServerName};
use serde::{Deserialize, Serialize};

use super::{document::MAX_KEYS, key::Key};

/// A room has sixteen witnesses at a time, but its moderators can change without end.
const MAX_WITNESSES: usize = 64;

/// All the keys that one witness has for the server.
pub(super) struct Account {
    pub(super) witness: OwnedServerName,
    pub(super) keys: Vec<Key>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Testimony {
    /// The witnesses that know any key of the server.
    acquainted: BTreeSet<OwnedServerName>,
    /// Each key, with the witnesses that list it.
    keys: Vec<(Key, BTreeSet<OwnedServerName>)>,
    /// Whether every witness has had its say.
    pub(super) is_complete: bool,
}

impl Testimony {
    /// A witness's new account replaces its last.
    pub(super) fn hear(&mut self, Account { witness, keys }: Account) {
        if self.acquainted.len() == MAX_WITNESSES && !self.acquainted.contains(&witness) {
            return;
        }
        self.keys.retain_mut(|(_, listed_by)| {
            listed_by.remove(&witness);
            !listed_by.is_empty()
        });
        for key in keys.into_iter().take(MAX_KEYS) {
            match self.keys.iter_mut().find(|(known, _)| known.is(&key)) {
                Some((known, listed_by)) => {
                    known.validity = known.validity.merged(key.validity);
                    listed_by.insert(witness.clone());
                }
                None => self.keys.push((key, [witness.clone()].into())),
            }
        }
        self.acquainted.insert(witness);
    }

    /// About how much memory it takes.
    pub(super) fn weight(&self) -> usize {
        /// The first node of a set, and a server's or a room's entry in a map.
        const NODE: usize = 256;
        let names = |set: &BTreeSet<OwnedServerName>| {
            NODE + set.iter().map(|name| 32 + name.as_str().len()).sum::<usize>()
        };
        let keys = self.keys.iter().map(|(key, by)| size_of::<Key>() + key.id.len() + names(by));
        4 * NODE + names(&self.acquainted) + keys.sum::<usize>()
    }

    /// Whether another than this `witness` lists a key with that `id`.
    pub(super) fn is_listed_beside(&self, id: &str, witness: &ServerName) -> bool {
        self.keys.iter().any(|(key, by)| key.id == id && by.iter().any(|it| it != witness))
    }

    /// The keys that no witness contradicts.
    pub(super) fn agreed(&self) -> impl Iterator<Item = &Key> + Clone {
        let is_unanimous = |listed_by: &BTreeSet<_>| listed_by.len() == self.acquainted.len();
        self.keys.iter().filter(move |(_, listed_by)| is_unanimous(listed_by)).map(|(key, _)| key)
    }
}
