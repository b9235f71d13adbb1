//! The nodes of the state trie.
//!
//! The shape depends only on the entries: up to [`LEAF_ENTRIES`] of them make a leaf, and more
//! make a branch at their longest common prefix. So equal states have equal digests on every
//! server, however they came about.

use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

use crate::{EventHash, EventIndex, Membership, NodeId, Prefix, Slot};

pub(super) const LEAF_ENTRIES: usize = 16;

pub(super) type Children = [Option<NodeId>; 16];

/// One event in a state, with what can be known about it without loading it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub slot: Slot,
    pub event: EventIndex,
    pub hash: EventHash,
    pub membership: Option<Membership>,
}

/// A hash of a state's event IDs and of nothing local.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Digest(pub [u8; 32]);

/// How many entries of some part of a state there are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    pub entries: u32,
    pub joined: u32,
    pub invited: u32,
}

impl std::iter::Sum for Tally {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |sum, part| Self {
            entries: sum.entries + part.entries,
            joined: sum.joined + part.joined,
            invited: sum.invited + part.invited,
        })
    }
}

impl From<&Entry> for Tally {
    fn from(entry: &Entry) -> Self {
        let is = |membership| u32::from(entry.membership == Some(membership));
        Self { entries: 1, joined: is(Membership::Join), invited: is(Membership::Invite) }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Node {
    pub(super) digest: Digest,
    pub(super) tally: Tally,
    pub(super) shape: Shape,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Shape {
    /// In slot order.
    Leaf(Vec<Entry>),
    Branch(Box<Branch>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Branch {
    pub(super) prefix: Prefix,
    /// By the nibble that follows the prefix.
    pub(super) children: Children,
}

impl Node {
    pub(super) fn leaf(entries: &[Entry]) -> Self {
        let mut hasher = Sha256::new_with_prefix(b"leaf");
        entries.iter().for_each(|entry| hasher.update(entry.hash.0));
        let tally = entries.iter().map(Tally::from).sum();
        let shape = Shape::Leaf(entries.to_vec());
        Self { digest: Digest(hasher.finalize().into()), tally, shape }
    }

    /// `loaded` are the nodes that `branch` points to, in order.
    pub(super) fn branch(branch: Branch, loaded: &[impl AsRef<Self>]) -> Self {
        let mut hasher = Sha256::new_with_prefix(b"fork");
        loaded.iter().for_each(|child| hasher.update(child.as_ref().digest.0));
        let tally = loaded.iter().map(|child| child.as_ref().tally).sum();
        let shape = Shape::Branch(Box::new(branch));
        Self { digest: Digest(hasher.finalize().into()), tally, shape }
    }

    /// Equal for nodes that have the same entries under them.
    pub fn digest(&self) -> Digest {
        self.digest
    }

    /// Each has a lower number than this node, since it was made first.
    pub fn children(&self) -> impl Iterator<Item = NodeId> {
        let children = match &self.shape {
            Shape::Leaf(_) => &[][..],
            Shape::Branch(branch) => &branch.children,
        };
        children.iter().copied().flatten()
    }

    /// Roughly the memory that the node takes, for caches.
    pub fn weight(&self) -> usize {
        size_of::<Self>()
            + match &self.shape {
                Shape::Leaf(entries) => size_of_val(entries.as_slice()),
                Shape::Branch(_) => size_of::<Branch>(),
            }
    }
}

impl Branch {
    /// The children of a branch at `prefix` that would hold just what this one, `id`, holds.
    pub(super) fn children_at(&self, id: NodeId, prefix: &Prefix) -> Children {
        if *prefix == self.prefix {
            return self.children;
        }
        let mut children = Children::default();
        children[self.prefix.nibble(prefix.len())] = Some(id);
        children
    }

    /// The children that may hold slots under `within`.
    pub(super) fn children_within(&self, within: &Prefix) -> &[Option<NodeId>] {
        if within.covers(&self.prefix) {
            &self.children
        } else if self.prefix.covers(within) {
            let nibble = within.nibble(self.prefix.len());
            &self.children[nibble..=nibble]
        } else {
            &[]
        }
    }
}
