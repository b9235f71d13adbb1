//! The world around the lab's servers, and the ways to break it.
//!
//! This crate owns processes, links, disks and clocks. It never knows Matrix, a scenario or a
//! timeline, and the server never knows it: there are no test switches. Nothing needs root. Linux only.
//!
//! - A [`Machine`] starts processes that cannot outlive the lab.
//! - A [`Server`] is one of them with a disk and a clock of its own, which a small preload library
//!   (`shim/`) puts between it and the C library.
//! - A [`Network`] delays, limits, counts and cuts the connections between servers, real or not.
//!   It is optional: without one, peers dial each other's listening addresses.
//!
//! Every fault reports how much it really touched, so that one without effect can fail a run.

mod disk;
mod machine;
mod network;
mod process;
mod server;
mod shared;
mod shim;

pub use self::{
    disk::{DiskCopy, DiskModel, Fsync, Lost, Unsynced, copy_folder, folder_bytes},
    machine::Machine,
    network::{
        Channel, Cut, Host, HostId, HostKind, Lag, Link, Network, Partition, Plan, Switchboard,
        Traffic, run_relay,
    },
    process::{Process, Usage},
    server::{Limits, Server, ServerSpec, Status, answers},
};

/// What the link model leaves out, in sentences for a report.
pub const LINK_MODEL_OMITS: &[&str] = &[
    "Links carry TCP streams, not packets: there is no loss, reordering or jitter, and no congestion control beyond slow start.",
    "Only each server's own link is limited, and its connections share it fairly. There is no shared backbone and no bloated buffer.",
    "Bytes include 52 of headers per segment, but not acknowledgements, TCP handshakes or retransmissions.",
    "A connection's first bytes pay for the TCP handshake, but connect() itself succeeds at once: a cut-off peer shows as a stalled TLS handshake, and a dead one as a reset.",
    "Traffic held by a partition flows as soon as it heals, without TCP's back-off.",
    "A server that loses power resets its connections, and what it had already handed to the kernel still arrives.",
    "Name look-ups cost nothing, and clients reach their own server without delay.",
    "Timers add up to 2 ms each way, more on a saturated machine. Between machines the real network's delay comes on top.",
];

/// What the models of processor, memory, disk and clock leave out, in sentences for a report.
pub const SERVER_MODEL_OMITS: &[&str] = &[
    "A server's cores are a ceiling, not a reservation: servers on one machine share them.",
    "Memory is the resident set, sampled. The page cache is not counted, and stays warm across restarts.",
    "Power loss drops every write since a file's last fsync and never tears one. Creating, renaming and removing a file are durable at once.",
    "Writes through mmap or C's stdio are not seen. Remembering unsynced writes costs the server some CPU time.",
    "A full disk refuses overwrites as well as growth, as a copy-on-write file system does.",
    "Skew moves the wall clock in steps. The monotonic clock and file times stay true.",
];
