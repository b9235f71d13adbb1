//! Other servers' signing keys, and the one way in for their events.
//!
//! Every event from a peer arrives by a [`WayIn`] and passes [`Verifier::check`](verify::Verifier::check),
//! which is the only maker of a [`Verified`](wade_graph::Verified) from a peer's bytes. The
//! [`KeyRing`] decides whose word counts for a key (ruling 9). This crate never decides whether an
//! event is authorized.

mod key_ring;
pub mod threads;
pub mod verify;
mod way_in;
pub mod witnesses;

#[cfg(any(test, fuzzing))]
pub use self::key_ring::fuzzing;
pub use self::{
    key_ring::{Announced, BulkQuery, Dispute, ImportedKeys, KeyNeed, KeyQuery, KeyRing, Trusted},
    verify::Refused,
    way_in::{Route, WayIn},
    witnesses::Witnesses,
};
