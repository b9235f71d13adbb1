//! The lab's rooms, and the crowd of servers in them.
//!
//! A [`RoomSpec`] describes a room and [`Room::generate`] makes it, validly signed and the same on
//! every machine. [`Room::write`] gives the file that `wade import` reads. An [`Authority`] issues
//! everybody's TLS certificates.
//!
//! This crate knows Matrix and nothing of Wade: it shares no code with the server under test.

#![allow(dead_code, reason = "the stand-ins, which come next, use the rest")]

mod authority;
mod draft;
mod generate;
mod graph;
mod key;
mod pdu;
mod room;
mod server;
mod spec;

pub use self::{
    authority::{Authority, CertificateError, Identity},
    key::Key,
    room::{Form, Room, StateEntry},
    server::{Fate, Server},
    spec::{RoomSpec, SpecError},
};
