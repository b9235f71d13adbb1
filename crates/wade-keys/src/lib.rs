//! Other servers' signing keys, and the checks on received events that use them.
//!
//! This crate decides whose word counts for a key. It never decides whether an event is authorized.

mod key_ring;
pub mod threads;
pub mod verify;
pub mod witnesses;

pub use self::{
    key_ring::{Announced, BulkQuery, Dispute, KeyNeed, KeyRing, Unproven, Urgency},
    witnesses::Witnesses,
};
