//! Attacks on our own servers, none of which may succeed or disturb the honest users.

pub(crate) mod attacker;
mod client_features;
mod client_reads;
mod costly_forks;
mod credentials;
mod early_messages;
mod ended_sessions;
mod false_joins;
mod false_witnesses;
mod floods;
mod framing;
mod hostile_members;
mod impersonation;
mod invites;
mod key_queries;
mod lookups;
mod members_word;
mod odd_events;
mod persistent_floods;
mod planted_keys;
mod rates;
mod slow_readers;
mod unauthenticated;
pub(crate) mod unstorable_events;
mod ways_in;
mod ways_out;
mod witnesses;
