//! Retention: when old messages and other servers' files expire, and when redacted content is erased.
//!
//! This crate owns the operator's [`Policy`] and the clock. It never knows what a room still needs:
//! it names a row, and the room keeps what it must. docs/retention.md is the operator's guide.

mod budget;
mod clock;
mod policy;
mod service;
mod sweeper;

pub use self::{
    clock::Clock,
    policy::{Budget, Policy},
    service::{Parts, start},
};
