//! Attacks on our own servers, none of which may succeed or disturb the honest users.

pub(crate) mod attacker;
mod credentials;
mod invites;
mod lookups;
mod odd_events;
mod rates;
mod slow_readers;
mod unauthenticated;
