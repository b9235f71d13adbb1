//! Getting what a room lacks from other servers: missing events, and the state at its join.
//!
//! This crate decides whom to ask and when, and compares one server's answer with others'. It never
//! decides what is true of a room: that is for `wade-rooms`.

pub mod cross_check;
pub mod failure;
pub mod fetch;
#[cfg(any(test, fuzzing))]
pub mod fuzzing;
pub mod key_renewal;
pub mod key_revocation;
pub mod large_answer;
pub mod peer_client;
pub mod report;
pub mod snapshot;
pub mod state_digest;
pub mod waiting_quota;
pub mod walk;
