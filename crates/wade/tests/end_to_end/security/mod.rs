//! Attacks on our own servers, none of which may succeed or disturb the honest users.

mod credentials;
mod lookups;
mod odd_events;
mod unauthenticated;
