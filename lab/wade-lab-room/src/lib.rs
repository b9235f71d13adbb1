//! The lab's rooms, and the crowd of servers in them.
//!
//! A [`RoomSpec`] describes a room and [`Room::generate`] makes it, validly signed and the same on
//! every machine. [`Room::write`] gives the file that `wade import` reads. [`StandIns`] play the
//! servers that are not real processes, and an [`Authority`] issues everybody's TLS certificates.
//!
//! This crate knows Matrix and nothing of Wade: it shares no code with the server under test.

mod authority;
mod client;
mod generate;
mod graph;
mod key;
mod pdu;
mod prose;
mod room;
mod server;
mod sockets;
mod spec;
mod standins;

pub use self::{
    authority::{Authority, CertificateError, Identity},
    client::{Call, CallError, Caller, Discovery, FederationClient},
    key::Key,
    room::{Room, StateEntry},
    server::{Fate, Server},
    sockets::{Socket, Sockets, Tcp},
    spec::{DeadKeys, Form, RoomSpec, SpecError, Standing},
    standins::{
        Conspiracy, Layout, Misbehaviour, Mischief, Raid, Scope, StandIns, StartError, Tally,
        Traffic,
    },
};
