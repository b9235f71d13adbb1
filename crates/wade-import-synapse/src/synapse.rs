//! The Synapse that is imported: whether it can be, and in what order.

use std::{ops::RangeInclusive, path::Path, sync::Arc};

use ruma::{OwnedEventId, RoomId, ServerName};
use wade_graph::Identity;
use wade_store::{Batch, Limits, Store, StreamPosition};

use crate::{
    Error, Locations, Result,
    config::{Config, DatabaseLocation},
    rooms::{self, UnfitRooms},
    source::Source,
    steps::Steps,
    tables::{self, MediaTarget},
};

/// The versions of Synapse's schema that the queries have been run against.
const SCHEMAS: RangeInclusive<i64> = 93..=96;

/// A token may be ahead of every event that is left, since events can be purged.
const SPARE_POSITIONS: u64 = 1 << 28;

/// Nearly anything that a user or a peer does changes one of these.
const SIGNS_OF_LIFE: &[&str] = &[
    "SELECT MAX(stream_ordering) FROM events",
    "SELECT MIN(stream_ordering) FROM events",
    "SELECT MAX(stream_id) FROM account_data",
    "SELECT MAX(stream_id) FROM device_inbox",
    "SELECT MAX(stream_id) FROM device_lists_stream",
    "SELECT MAX(stream_id) FROM push_rules_stream",
    "SELECT MAX(stream_id) FROM receipts_linearized",
    "SELECT MAX(stream_id) FROM room_account_data",
    "SELECT MAX(id) FROM access_tokens",
    "SELECT MAX(last_seen) FROM devices",
    "SELECT COUNT(*) FROM device_federation_outbox",
    "SELECT COUNT(*) FROM device_inbox",
    "SELECT COUNT(*) FROM e2e_one_time_keys_json",
    "SELECT COUNT(*) FROM local_media_repository",
    "SELECT COUNT(*) FROM remote_media_cache",
    "SELECT COUNT(*) FROM rooms",
    "SELECT COUNT(*) FROM users",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    Move,
    /// The store will be thrown away. Files are looked for, and not copied.
    DryRun,
}

/// Where things go.
#[derive(Clone, Copy)]
pub struct Target<'a> {
    /// It must have been opened with [`Synapse::last_position`] reserved.
    pub store: &'a Store,
    pub media: &'a wade_media::Settings,
}

pub struct Synapse {
    config: Config,
    source: Source,
    purpose: Purpose,
    unfit_rooms: UnfitRooms,
}

impl Synapse {
    /// Refuses one that is running, or whose schema we do not know.
    pub fn open(locations: &Locations, purpose: Purpose, unfit_rooms: UnfitRooms) -> Result<Self> {
        let config = Config::read(locations)?;
        let synapse =
            Self { source: Source::open(&config.database)?, config, purpose, unfit_rooms };
        synapse.check_stopped()?;
        let version = synapse.source.number("SELECT version FROM schema_version")?;
        if !SCHEMAS.contains(&version) {
            let advice = match version < *SCHEMAS.start() {
                true => "upgrade Synapse, and let it run once",
                false => "use a later version of Wade",
            };
            return Err(Error::Refused(format!(
                "Synapse's database has schema version {version}, and only {} to {} can be \
                 imported; {advice}",
                SCHEMAS.start(),
                SCHEMAS.end()
            )));
        }
        rooms::check_all(&synapse.source, unfit_rooms)?;
        Ok(synapse)
    }

    pub fn server_name(&self) -> &ServerName {
        &self.config.server_name
    }

    /// The key that it signs with, as the line of a key file.
    pub fn signing_key(&self) -> &str {
        &self.config.signing_keys[0].0
    }

    /// What it adds to each password before hashing it. It is usually empty.
    pub fn pepper(&self) -> &str {
        &self.config.pepper
    }

    /// The servers whose word it takes for others' keys.
    pub fn notaries(&self) -> &[ruma::OwnedServerName] {
        &self.config.notaries
    }

    /// No sync token that it has given out is later than this.
    pub fn last_position(&self) -> Result<StreamPosition> {
        let last = self.source.number("SELECT MAX(stream_ordering) FROM events")?;
        Ok(StreamPosition(last.max(0) as u64 + SPARE_POSITIONS))
    }

    /// The events of `room` that it shows redacted.
    pub fn redacted_events(&self, room: &RoomId) -> Result<Vec<OwnedEventId>> {
        let redactions = rooms::redactions::in_force(&self.source, room)?;
        Ok(redactions.into_iter().map(|(_, target)| target).collect())
    }

    /// Makes a new store this import's, or checks that it is. True if there is more to copy.
    pub fn claim(&self, store: &Store) -> Result<bool> {
        let signs = SIGNS_OF_LIFE.iter().map(|sql| self.source.number(sql));
        let source = format!("{} {:?}", self.server_name(), signs.collect::<Result<Vec<_>>>()?);
        let refusal = match (store.import()?, store.owner()?) {
            (Some(import), _) if import.source == source => return Ok(!import.is_complete),
            (Some(_), _) => "Synapse has run since the import into it began",
            (None, Some(_)) => "a server has run on it",
            (None, None) => {
                let mut batch = Batch::default();
                batch.set_owner(self.server_name());
                batch.begin_import(&source);
                return Ok(store.commit_blocking(batch).map(|_| true)?);
            }
        };
        Err(Error::Refused(format!("Wade's database must be new, and {refusal}")))
    }

    /// Copies all that has not been copied yet into a store that it has [claimed](Self::claim).
    pub fn copy(&self, identity: &Arc<Identity>, target: Target<'_>) -> Result<()> {
        let store = &target.store.within(Limits::IMPORTING);
        let steps = Steps::new(&self.config, &self.source, store);
        let folder: Option<&Path> = (self.purpose == Purpose::Move).then_some(&target.media.folder);
        tables::before_rooms(steps)?;
        rooms::copy(steps, identity, self.unfit_rooms)?;
        tables::after_rooms(steps, MediaTarget { folder, cache_bytes: target.media.cache_bytes })?;
        store.tidy()?;
        // The log still has what was erased.
        store.reclaim()?;
        self.check_stopped()?;
        let mut batch = Batch::default();
        batch.complete_import();
        Ok(store.commit_blocking(batch).map(drop)?)
    }

    /// PostgreSQL gives a dry run a snapshot, so there Synapse may go on running.
    fn check_stopped(&self) -> Result<()> {
        let has_snapshot = matches!(self.config.database, DatabaseLocation::Postgres { .. });
        if !(has_snapshot && self.purpose == Purpose::DryRun) && self.source.is_in_use()? {
            let why = "another program has Synapse's database open; stop Synapse and its workers";
            return Err(Error::Refused(why.to_owned()));
        }
        Ok(())
    }
}
