//! Server-side key backups (Client-Server API, "Server-side key backups").

mod reader;

use std::collections::BTreeMap;

use http::StatusCode;
use ruma::{
    OwnedRoomId, UserId,
    api::{client::backup::RoomKeyBackup, error::ErrorCode},
};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json, value::RawValue};
use wade_http::{JsonStream, MatrixError, Result};
use wade_limits::encryption as limits;
use wade_store::{
    Batch, Store,
    encryption::{BackedUpKey, Backup, Selection},
};

use self::reader::Reader;
use crate::checks;

#[derive(Clone)]
pub struct Backups {
    store: Store,
}

/// How a backup is encrypted.
#[derive(Debug, Serialize, Deserialize)]
struct Algorithm {
    algorithm: String,
    auth_data: Map<String, Value>,
}

#[derive(Debug, Serialize)]
pub struct BackupInfo {
    #[serde(flatten)]
    algorithm: Algorithm,
    version: String,
    count: u32,
    etag: String,
}

impl Backups {
    pub(crate) fn new(store: Store) -> Self {
        Self { store }
    }

    /// Returns the new backup's version.
    pub async fn create(&self, user: &UserId, algorithm: &RawValue) -> Result<String> {
        let (algorithm, backups) = (Algorithm::parse(algorithm)?, self.all(user).await?);
        let (version, mut batch) =
            (backups.last().map_or(1, |last| last.version + 1), Batch::default());
        let live = Vec::from_iter(backups.iter().filter(|it| it.algorithm.is_some()));
        if live.len() >= limits::BACKUPS {
            // The latest may be taking keys at this moment.
            let empty = live[..live.len() - 1].iter().find(|it| it.key_count == 0);
            let why = "You have too many key backups. Delete one first";
            batch
                .remove_key_backup(user, empty.ok_or_else(|| MatrixError::forbidden(why))?.version);
        }
        batch.add_key_backup(user, version, json!(algorithm).to_string());
        match self.store.commit(batch).await {
            Err(wade_store::Error::Conflict) => Err(MatrixError::new(
                StatusCode::CONFLICT,
                ErrorCode::Unknown,
                "Another backup was just made",
            )),
            outcome => Ok(outcome.map(|_| version.to_string())?),
        }
    }

    /// Describes the backup with `version`, or the latest.
    pub async fn info(&self, user: &UserId, version: Option<&str>) -> Result<BackupInfo> {
        let Backup { version, algorithm, etag, key_count: count } =
            self.find(user, version).await?;
        let algorithm =
            serde_json::from_str(&algorithm.unwrap_or_default()).map_err(MatrixError::internal)?;
        Ok(BackupInfo { algorithm, version: version.to_string(), count, etag: etag.0.to_string() })
    }

    /// Replaces a backup's `auth_data`.
    pub async fn update(&self, user: &UserId, version: &str, body: &RawValue) -> Result<()> {
        let (new, old) = (Algorithm::parse(body)?, self.info(user, Some(version)).await?);
        let body: Value = serde_json::from_str(body.get()).map_err(MatrixError::bad_json)?;
        if new.algorithm != old.algorithm.algorithm
            || body.get("version").is_some_and(|it| it != version)
        {
            return Err(MatrixError::invalid_param("Only a backup's `auth_data` can be changed"));
        }
        let mut batch = Batch::default();
        batch.update_key_backup(
            user,
            self.find(user, Some(version)).await?.version,
            json!(new).to_string(),
        );
        Ok(self.store.commit(batch).await.map(drop)?)
    }

    pub async fn delete(&self, user: &UserId, version: &str) -> Result<()> {
        let mut batch = Batch::default();
        batch.remove_key_backup(user, self.find(user, Some(version)).await?.version);
        Ok(self.store.commit(batch).await.map(drop)?)
    }

    /// Only the latest backup takes keys.
    pub async fn add_keys(
        &self,
        user: &UserId,
        version: &str,
        rooms: BTreeMap<OwnedRoomId, RoomKeyBackup>,
    ) -> Result<BackupInfo> {
        let latest = self.find(user, None).await?.version;
        if version != latest.to_string() {
            let why = "That is not the latest backup";
            let refusal =
                MatrixError::new(StatusCode::FORBIDDEN, ErrorCode::WrongRoomKeysVersion, why);
            return Err(refusal.with_field("current_version", latest.to_string()));
        }
        let mut keys = Vec::new();
        for (room_id, RoomKeyBackup { sessions, .. }) in rooms {
            for (session_id, key) in sessions {
                let (room_id, json) = (room_id.clone(), key.json().get().to_owned());
                keys.push(ranked(BackedUpKey { room_id, session_id, json })?);
            }
        }
        let held: u32 = self.all(user).await?.iter().map(|backup| backup.key_count).sum();
        if held >= limits::BACKED_UP_KEYS {
            return Err(MatrixError::too_large("Your key backups are full"));
        }
        let mut batch = Batch::default();
        batch.back_up_keys(user, latest, keys);
        self.store.commit(batch).await?;
        self.info(user, Some(version)).await
    }

    pub async fn delete_keys(
        &self,
        user: &UserId,
        version: &str,
        selection: Selection,
    ) -> Result<BackupInfo> {
        if let Selection::Room(room) | Selection::Session(room, _) = &selection {
            checks::name("room ID", room.as_str())?;
        }
        if let Selection::Session(_, session) = &selection {
            checks::name("session ID", session)?;
        }
        let mut batch = Batch::default();
        batch.remove_backed_up_keys(
            user,
            self.find(user, Some(version)).await?.version,
            &selection,
        );
        self.store.commit(batch).await?;
        self.info(user, Some(version)).await
    }

    /// The keys in the form that clients expect. A backup may be too large to hold in memory, so
    /// it is read while it is sent.
    pub async fn keys(
        &self,
        user: &UserId,
        version: &str,
        selection: Selection,
    ) -> Result<JsonStream> {
        let version = self.find(user, Some(version)).await?.version;
        let reader = Reader { store: self.store.clone(), user: user.to_owned(), version };
        Ok(match selection {
            Selection::All => JsonStream::spawn(move |out| reader.write_all(out)),
            Selection::Room(room) => JsonStream::spawn(move |out| reader.write_room(out, &room)),
            Selection::Session(room, session) => JsonStream::whole(
                self.store.read(move |_| reader.key(&room, &session)).await?.into(),
            ),
        })
    }

    async fn all(&self, user: &UserId) -> Result<Vec<Backup>> {
        let user = user.to_owned();
        Ok(self.store.read(move |store| store.key_backups(&user)).await?)
    }

    async fn find(&self, user: &UserId, version: Option<&str>) -> Result<Backup> {
        let is_wanted = |backup: &Backup| {
            backup.algorithm.is_some() && version.is_none_or(|it| it == backup.version.to_string())
        };
        let found = self.all(user).await?.into_iter().rfind(is_wanted);
        found.ok_or_else(|| MatrixError::not_found("No such backup"))
    }
}

impl Algorithm {
    fn parse(json: &RawValue) -> Result<Self> {
        checks::size("A backup's description", json.get(), limits::IDENTITY_KEY_BYTES)?;
        serde_json::from_str(json.get()).map_err(MatrixError::bad_json)
    }
}

/// A key with its inferiority. Of two copies of a key, the better is the verified one, then that
/// with the lower first message index, and then that which was forwarded less often.
pub fn ranked(key: BackedUpKey) -> Result<(BackedUpKey, u64)> {
    #[derive(Deserialize)]
    struct Quality {
        is_verified: bool,
        first_message_index: u32,
        forwarded_count: u16,
    }
    checks::name("room ID", key.room_id.as_str())?;
    checks::name("session ID", &key.session_id)?;
    checks::size("A key in a backup", &key.json, limits::BACKUP_ITEM_BYTES)?;
    let Quality { is_verified, first_message_index, forwarded_count } =
        serde_json::from_str(&key.json).map_err(MatrixError::bad_json)?;
    let inferiority = u64::from(!is_verified) << 48
        | u64::from(first_message_index) << 16
        | u64::from(forwarded_count);
    Ok((key, inferiority))
}
