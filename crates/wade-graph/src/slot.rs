//! Keys of the state trie.

use ruma::{ServerName, UserId, events::StateEventType};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

const NIBBLES: u8 = 64;
const SERVER_END: usize = 13;

/// A hash of an event type and state key, laid out so that the questions that must not cost
/// time in proportion to the members are questions about a prefix:
///
/// ```text
/// members     1 | server (12 bytes) | user (19 bytes)
/// the rest    0 | type and state key (31 bytes)
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Slot(pub [u8; 32]);

impl Slot {
    pub fn new(kind: &str, state_key: &str) -> Self {
        let length = (kind.len() as u64).to_be_bytes();
        let hash = Sha256::new().chain_update(length).chain_update(kind).chain_update(state_key);
        let mut bytes: [u8; 32] = hash.finalize().into();
        bytes[0] = 0;
        if kind == "m.room.member" {
            let server = state_key.split_once(':').map_or("", |(_, server)| server);
            bytes[..SERVER_END].copy_from_slice(&Prefix::server_named(server).bytes[..SERVER_END]);
        }
        Self(bytes)
    }

    /// The slot of `kind` with the empty state key.
    pub fn of(kind: StateEventType) -> Self {
        Self::new(&kind.to_string(), "")
    }

    pub fn member(user: &UserId) -> Self {
        Self::new("m.room.member", user.as_str())
    }

    pub fn is_member(&self) -> bool {
        Prefix::MEMBERS.contains(self)
    }

    /// For a member's slot, all the members on the same server.
    pub fn server(&self) -> Prefix {
        Prefix::from(*self).cut(SERVER_END as u8 * 2)
    }

    pub(crate) fn nibble(&self, at: u8) -> usize {
        let byte = self.0[usize::from(at / 2)];
        usize::from(if at.is_multiple_of(2) { byte >> 4 } else { byte & 0xf })
    }
}

/// The slots that start with some nibbles. The bytes beyond them are zero, so prefixes are
/// ordered by their first slots.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Prefix {
    bytes: [u8; 32],
    nibbles: u8,
}

impl Prefix {
    pub const ALL: Self = Self { bytes: [0; 32], nibbles: 0 };
    pub const NOT_MEMBERS: Self = Self { bytes: [0; 32], nibbles: 2 };
    pub const MEMBERS: Self = {
        let mut bytes = [0; 32];
        bytes[0] = 1;
        Self { bytes, nibbles: 2 }
    };

    /// The members on one server.
    pub fn server(name: &ServerName) -> Self {
        Self::server_named(name.as_str())
    }

    fn server_named(name: &str) -> Self {
        let mut bytes: [u8; 32] = Sha256::digest(name).into();
        bytes[0] = 1;
        Slot(bytes).server()
    }

    pub fn first_slot(&self) -> Slot {
        Slot(self.bytes)
    }

    pub fn contains(&self, slot: &Slot) -> bool {
        self.covers(&Self::from(*slot))
    }

    /// A digit for each nibble.
    pub fn to_hex(self) -> String {
        (0..self.nibbles).map(|at| char::from(b"0123456789abcdef"[self.nibble(at)])).collect()
    }

    pub fn from_hex(hex: &str) -> Option<Self> {
        hex.chars().try_fold(Self::ALL, |prefix, digit| {
            let nibble = digit.to_digit(16).filter(|_| prefix.nibbles < NIBBLES)?;
            Some(prefix.then(nibble as u8))
        })
    }

    /// The slots that go on with `nibble`.
    pub(crate) fn then(mut self, nibble: u8) -> Self {
        let shift = if self.nibbles.is_multiple_of(2) { 4 } else { 0 };
        self.bytes[usize::from(self.nibbles / 2)] |= nibble << shift;
        Self { bytes: self.bytes, nibbles: self.nibbles + 1 }
    }

    pub(crate) fn len(&self) -> u8 {
        self.nibbles
    }

    pub(crate) fn nibble(&self, at: u8) -> usize {
        Slot(self.bytes).nibble(at)
    }

    /// Whether every slot under `other` is under this too.
    pub fn covers(&self, other: &Self) -> bool {
        self.shared_nibbles(other) == self.nibbles
    }

    /// The longest prefix that covers both.
    pub(crate) fn common(&self, other: &Self) -> Self {
        self.cut(self.shared_nibbles(other))
    }

    fn shared_nibbles(&self, other: &Self) -> u8 {
        let differing = (0..).zip(self.bytes.iter().zip(&other.bytes)).find(|(_, (a, b))| a != b);
        let shared = differing.map_or(NIBBLES, |(at, (a, b))| at * 2 + u8::from(a ^ b < 0x10));
        shared.min(self.nibbles).min(other.nibbles)
    }

    fn cut(mut self, nibbles: u8) -> Self {
        self.bytes[usize::from(nibbles.div_ceil(2))..].fill(0);
        if !nibbles.is_multiple_of(2) {
            self.bytes[usize::from(nibbles / 2)] &= 0xf0;
        }
        Self { bytes: self.bytes, nibbles }
    }
}

impl From<Slot> for Prefix {
    fn from(slot: Slot) -> Self {
        Self { bytes: slot.0, nibbles: NIBBLES }
    }
}
