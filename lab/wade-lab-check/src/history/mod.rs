//! `history.jsonl`: what a run's clients and peers sent and got back, one [`Record`] a line.
//!
//! A history is about one room. Records are raw observations, never conclusions, and carry their
//! own times. Only the [`Synced`]s of one client must be written in order. Nothing in a record depends
//! on the file it is in, so the histories of several machines merge by concatenation.
//!
//! # What a runner must record
//!
//! Always: one [`Run`] and one [`Room`]; every [`Server`], [`Client`] and [`Fault`]; the [`Phase`]s;
//! [`Usage`] about once a second; each [`Lag`]; and, through [`Recorder::pdu`], every event made during the run,
//! from wherever it can be had (a stand-in's inbox, or federation `/event` and `/backfill`), with all
//! its ancestors back to the generated room.
//!
//! | promise | needs |
//! |---|---|
//! | `saved` | every [`Sent`], [`Publish`], [`Push`] and [`Delivery`]; an [`Audit`] of every real server |
//! | `join` | every attempt to [`Join`]; the joiner's [`Sent`] straight after it; a lazy-loading client of the joiner that syncs from then until the partial flag is lowered |
//! | `partial` | [`Probe`]s of each joiner from the moment its join returns until one is answered; now and then a client that asks for all members |
//! | `converge` | the [`Audit`]s; clients that keep syncing until [`Stage::Audit`] begins |
//! | `order` | every [`Synced`] of at least one client on each real server, kept going across restarts with the token it had |
//!
//! Before the audit, stop the load, end the faults, and wait until the servers have caught up or
//! the scenario's settling timeout has run out. What is missing then is a violation.

mod condense;
mod facts;
mod ids;
mod observations;
mod reader;
mod recorder;
mod time;

use serde::{Deserialize, Serialize};

pub(crate) use self::reader::{History, for_each_block};
pub use self::{
    condense::condense, facts::*, ids::*, observations::*, recorder::Recorder, time::*,
};

/// The history's name in a run's folder.
pub const FILE_NAME: &str = "history.jsonl";

macro_rules! records {
    ($($kind:ident),*) => {
        /// One line of a history.
        #[derive(Clone, Debug, Serialize, Deserialize)]
        #[serde(rename_all = "snake_case")]
        pub enum Record {
            $($kind($kind)),*
        }

        $(impl From<$kind> for Record {
            fn from(record: $kind) -> Self {
                Self::$kind(record)
            }
        })*
    };
}

records!(
    Run,
    Machine,
    Server,
    Room,
    KnownState,
    Client,
    Phase,
    Fault,
    Usage,
    Work,
    Upload,
    StoredSet,
    Pdu,
    Sent,
    Join,
    FirstScreen,
    Synced,
    Probe,
    Publish,
    Push,
    Delivery,
    Audit,
    SideSent,
    SideShown,
    Followed,
    Lag,
    Impersonation,
    Recovery,
    SpotCheck,
    Untold
);
