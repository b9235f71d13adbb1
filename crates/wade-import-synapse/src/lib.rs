//! Filling a new server from a stopped Synapse (docs/leaving-synapse.md).
//!
//! This crate is the only one that knows Synapse's settings, tables and files. It only ever reads
//! them, and never uses the network except to reach a database. Everything here blocks.
//!
//! An import is a list of [`steps`]. Each goes through the rows of one query in a fixed order, and
//! commits how far it has come together with what it has written. So an import that is interrupted
//! goes on where it stopped, and holds only a few rows at a time. [`rooms`] is the step in which a
//! row is a whole room, and [`tables`] has all the others.

mod config;
mod error;
mod progress;
mod report;
mod rooms;
mod source;
mod steps;
mod synapse;
mod tables;

pub use self::{
    config::Locations,
    error::{Error, Result},
    report::Report,
    rooms::UnfitRooms,
    synapse::{Purpose, Synapse, Target},
};
