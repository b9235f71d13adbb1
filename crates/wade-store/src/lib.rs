//! What Wade keeps.
//!
//! Every table is described once, in SQL that SQLite and PostgreSQL share, above the small
//! [`Database`] trait. Reads are blocking methods of [`Store`]. Writes are methods of [`Batch`],
//! and a batch is visible to nobody until it is on disk (ruling 8).
//!
//! The busiest tables are written later and in bulk, so that a commit is one row (see the module
//! `tables`). So only this crate's methods can say what a room has, and never SQL alone.
//!
//! This crate knows what the records are, and never what they mean for a room or a user.

pub mod account_data;
pub mod accounts;
pub mod aliases;
pub mod appservices;
mod batch;
mod blocked_rooms;
mod carried_settings;
pub mod change_index;
mod checked_rooms;
mod commit;
mod damage;
mod database;
pub mod delayed_events;
mod delivery;
pub mod devices;
pub mod earlier_push_settings;
pub mod edus;
pub mod email_links;
pub mod emails;
pub mod encryption;
mod error;
mod external_ids;
mod held_invites;
pub mod imports;
mod invites;
pub mod joins;
mod keys;
pub mod knocks;
mod ledger;
mod ledger_entry;
pub mod log_index;
mod lost_entries;
pub mod media;
mod notice_rooms;
mod numbers;
mod owed_presence;
mod owed_receipts;
mod parallel;
pub mod parked;
mod pending_restore;
pub mod postgres;
mod precautions;
mod profile_fields;
mod published_rooms;
mod pushed_backlogs;
pub mod pushers;
mod read_queue;
pub mod receipts;
mod records;
mod redaction_jobs;
mod redaction_targets;
pub mod registration_tokens;
pub mod reports;
mod restores;
pub mod rooms;
mod runs;
mod schema;
pub mod seen_users;
pub mod sliding_connections;
mod sqlite;
mod store;
mod stream_times;
mod tables;
#[cfg(test)]
mod tests;
pub mod unannounced_profiles;
mod unconfirmed_removals;
mod unfinished_upgrades;
mod value;

pub use self::{
    batch::Batch,
    database::{Database, Succession, Transaction},
    delivery::Cursors,
    error::{Error, Result},
    lost_entries::{
        BridgedEvent, LostExit, LostJoin, LostName, LostPrecautions, LostRedaction, LostRemovals,
    },
    numbers::StreamPosition,
    pending_restore::{Credentials, PendingRestore},
    runs::{Loss, Moment},
    sqlite::{Sqlite, SqliteFile, read_slowly_on_this_thread},
    store::Store,
    stream_times::{ClockReading, Uptime},
    tables::Limits,
    value::Value,
};
