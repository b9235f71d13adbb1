//! Short names for events, and for sets of them.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use sha2::{Digest, Sha256};

const ALPHABET: &[u8; 64] = b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";
const VALUES: [Option<u8>; 256] = {
    let (mut values, mut value) = ([None; 256], 0);
    while value < ALPHABET.len() {
        values[ALPHABET[value] as usize] = Some(value as u8);
        value += 1;
    }
    values
};
const LETTERS: usize = 10;

/// The first ten letters of an event ID, which is a hash already, or 60 bits of a hash of anything
/// else. Unlike an interned number it needs no table, and can be searched for in a server's log.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Id(u64);

impl Id {
    /// The short name of an event ID or a user ID.
    pub fn of(name: &str) -> Self {
        name.strip_prefix('$')
            .filter(|hash| hash.len() == 43)
            .and_then(|hash| Self::from_letters(&hash.as_bytes()[..LETTERS]))
            .unwrap_or_else(|| Self::from_hash(Sha256::new_with_prefix(name)))
    }

    /// The name of this event with `content`, which tells it from a stripped copy.
    #[must_use]
    pub fn with_content(self, mut content: serde_json::Value) -> Self {
        content.sort_all_objects();
        Self::from_hash(Sha256::new_with_prefix(format!("{self}{content}")))
    }

    /// The name of a set, given in ascending order.
    pub(crate) fn of_set(ids: &[Self]) -> Self {
        let mut hash = Sha256::new();
        ids.iter().for_each(|id| hash.update(id.0.to_be_bytes()));
        Self::from_hash(hash)
    }

    fn from_hash(hash: Sha256) -> Self {
        Self(hash.finalize()[..8].iter().fold(0, |bits, &byte| bits << 8 | u64::from(byte)) >> 4)
    }

    fn from_letters(letters: &[u8]) -> Option<Self> {
        let bits = letters.iter().try_fold(0, |bits: u64, &letter| {
            Some(bits << 6 | u64::from(VALUES[usize::from(letter)]?))
        });
        bits.filter(|_| letters.len() == LETTERS).map(Self)
    }

    fn letters(self) -> String {
        (0..LETTERS)
            .rev()
            .map(|at| char::from(ALPHABET[(self.0 >> (6 * at)) as usize % 64]))
            .collect()
    }
}

impl fmt::Display for Id {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "${}", self.letters())
    }
}

impl fmt::Debug for Id {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl Serialize for Id {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&self.letters())
    }
}

impl<'de> Deserialize<'de> for Id {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Letters;

        impl de::Visitor<'_> for Letters {
            type Value = Id;

            fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str("ten letters of URL-safe base64")
            }

            fn visit_str<E: de::Error>(self, text: &str) -> Result<Id, E> {
                Id::from_letters(text.as_bytes())
                    .ok_or_else(|| E::invalid_value(de::Unexpected::Str(text), &self))
            }
        }

        deserializer.deserialize_str(Letters)
    }
}

/// A set of any size, made by [`Recorder::set`](super::Recorder::set).
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(untagged)]
pub enum IdSet {
    Listed(Vec<Id>),
    /// The digest of a [`StoredSet`].
    Stored(Id),
}

impl IdSet {
    pub fn is_empty(&self) -> bool {
        matches!(self, Self::Listed(ids) if ids.is_empty())
    }
}

impl Default for IdSet {
    fn default() -> Self {
        Self::Listed(Vec::new())
    }
}

/// A large set, written once, as its difference from an earlier one where that is shorter.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoredSet {
    pub digest: Id,
    pub base: Option<Id>,
    pub added: Vec<Id>,
    pub removed: Vec<Id>,
}

/// What is in `these` and not in `those`. Both are in ascending order.
pub(crate) fn difference<'a>(these: &'a [Id], those: &'a [Id]) -> impl Iterator<Item = Id> + 'a {
    let mut those = those.iter().peekable();
    these.iter().copied().filter(move |id| {
        while those.next_if(|&other| other < id).is_some() {}
        those.peek() != Some(&id)
    })
}
