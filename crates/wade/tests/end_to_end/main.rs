//! Tests that start real `wade` processes and use them as clients and peers would.
//!
//! They share one binary, since linking costs more than running them.

#![allow(clippy::unwrap_used, reason = "a failed step should fail its test, in helpers too")]

mod accounts;
mod appservices;
mod delegates;
mod devices;
mod directory;
mod disks;
mod encryption;
mod ephemeral;
mod exporting;
mod finding;
mod gossip;
mod harness;
mod importing;
mod interop;
mod joining;
mod media;
mod moderating;
mod oauth;
mod operating;
mod postgres;
mod profiles;
mod proxies;
mod push;
mod repairing;
mod retention;
mod rooms;
mod security;
mod serving;
mod single_sign_on;
mod syncing;
mod waiting;
