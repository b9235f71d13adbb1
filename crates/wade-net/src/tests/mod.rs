//! The transport against real TLS listeners and a real DNS server, all on loopback.

mod answers;
mod discovery;
mod own_answers;
mod uplink;
mod web;
pub(crate) mod world;
