//! What Wade servers say to each other beyond the specification: the wire formats of the extensions.
//!
//! This crate has no I/O and never knows a room. `docs/extensions.md` describes each exchange.

pub mod auth_events;
pub mod backfill;
pub mod chunk;
pub mod delegation;
pub mod digest;
mod extension;
pub mod failed_invite;
pub mod fast_join;
pub mod feed;
pub mod gossip;
pub mod head_digests;
pub mod heads;
pub mod manifest;
pub mod member;
pub mod missed;
pub mod present;
pub mod primer;
pub mod referral;
pub mod servers;
pub mod states;

pub use self::extension::{Extended, Extension, ExtensionMode, Extensions, PREFER};
