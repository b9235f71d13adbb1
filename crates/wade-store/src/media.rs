//! What is known of each file in the media folder. Times are in milliseconds since 1970.

use ruma::{OwnedServerName, OwnedUserId, ServerName, UserId};

use crate::{Batch, Result, Store, ledger_entry::Entry, value::params};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct MediaKey {
    pub server_name: OwnedServerName,
    pub media_id: String,
    /// Empty for an original, and otherwise the name of a thumbnail's size.
    pub variant: String,
}

impl MediaKey {
    pub(crate) fn original(server: &ServerName, id: &str) -> Self {
        Self { server_name: server.to_owned(), media_id: id.to_owned(), variant: String::new() }
    }
}

#[derive(Clone, Debug)]
pub struct MediaRecord {
    pub key: MediaKey,
    /// Its name in the media folder.
    pub file: String,
    pub size: u64,
    pub content_type: Option<String>,
    pub filename: Option<String>,
    /// For an upload, this is when it was made.
    pub last_used: u64,
}

/// How many files there are of some kind, and their bytes.
#[derive(Clone, Copy, Debug)]
pub struct MediaUsage {
    pub files: u64,
    pub bytes: u64,
}

/// The files of the newest uploads, the newest first, and then of some others, since an ID is random.
/// Those made until `?1` are left out.
pub(crate) const SOME_UPLOADS: [&str; 2] = [
    "SELECT file, last_used FROM media WHERE uploader IS NOT NULL AND last_used > ?1
     ORDER BY last_used DESC LIMIT 32",
    "SELECT file, last_used FROM media WHERE uploader IS NOT NULL AND last_used > ?1
     ORDER BY server_name, media_id LIMIT 32",
];

/// An upload's name in the media folder, and when it was made.
pub type UploadedFile = (String, u64);

type Row = (OwnedServerName, String, String, String, u64, Option<String>, Option<String>, u64);

fn record(row: Row) -> MediaRecord {
    let (server_name, media_id, variant, file, size, content_type, filename, last_used) = row;
    let key = MediaKey { server_name, media_id, variant };
    MediaRecord { key, file, size, content_type, filename, last_used }
}

fn usage(row: Option<(u64, u64)>) -> MediaUsage {
    let (files, bytes) = row.unwrap_or_default();
    MediaUsage { files, bytes }
}

impl Store {
    pub fn media(&self, key: &MediaKey) -> Result<Option<MediaRecord>> {
        let sql =
            "SELECT server_name, media_id, variant, file, size, content_type, filename, last_used
                   FROM media WHERE server_name = ?1 AND media_id = ?2 AND variant = ?3";
        Ok(self.row(sql, params![&*key.server_name, &*key.media_id, &*key.variant])?.map(record))
    }

    pub fn uploaded_media_usage(&self, user: &UserId) -> Result<MediaUsage> {
        let sql = "SELECT COUNT(*), CAST(COALESCE(SUM(size), 0) AS BIGINT) FROM media
                   WHERE uploader = ?1";
        self.row(sql, params![user]).map(usage)
    }

    pub fn media_usage(&self) -> Result<MediaUsage> {
        let sql = "SELECT COUNT(*), CAST(COALESCE(SUM(size), 0) AS BIGINT) FROM media";
        self.row(sql, params![]).map(usage)
    }

    pub fn usage_of_all_uploads(&self) -> Result<MediaUsage> {
        let sql = "SELECT COUNT(*), CAST(COALESCE(SUM(size), 0) AS BIGINT) FROM media
                   WHERE uploader IS NOT NULL";
        self.row(sql, params![]).map(usage)
    }

    pub fn cached_media_usage(&self) -> Result<MediaUsage> {
        let sql = "SELECT COUNT(*), CAST(COALESCE(SUM(size), 0) AS BIGINT) FROM media
                   WHERE uploader IS NULL";
        self.row(sql, params![]).map(usage)
    }

    /// The files in the cache that have been unused for longest.
    pub fn stalest_cached_media(&self, limit: u64) -> Result<Vec<MediaRecord>> {
        let sql =
            "SELECT server_name, media_id, variant, file, size, content_type, filename, last_used
                   FROM media WHERE uploader IS NULL ORDER BY last_used LIMIT ?1";
        Ok(self.rows(sql, params![limit])?.into_iter().map(record).collect())
    }

    /// The original, if it is here, and its thumbnails.
    pub fn media_variants(&self, key: &MediaKey) -> Result<Vec<MediaRecord>> {
        let sql =
            "SELECT server_name, media_id, variant, file, size, content_type, filename, last_used
                   FROM media WHERE server_name = ?1 AND media_id = ?2";
        let rows = self.rows(sql, params![&*key.server_name, &*key.media_id])?;
        Ok(rows.into_iter().map(record).collect())
    }

    /// A sample of the uploads made after a time. It begins with the newest.
    pub fn some_uploads(&self, after: u64) -> Result<Vec<UploadedFile>> {
        let [newest, others] = SOME_UPLOADS.map(|sql| self.rows(sql, params![after]));
        Ok([newest?, others?].concat())
    }

    /// The newest first.
    pub fn uploads_of(&self, user: &UserId) -> Result<Vec<MediaRecord>> {
        let sql =
            "SELECT server_name, media_id, variant, file, size, content_type, filename, last_used
                   FROM media WHERE uploader = ?1 ORDER BY last_used DESC";
        Ok(self.rows(sql, params![user])?.into_iter().map(record).collect())
    }

    /// Those of the user's uploads and reservations.
    pub fn media_ids_of(&self, user: &UserId, now: u64) -> Result<Vec<String>> {
        let sql = "SELECT media_id FROM media WHERE uploader = ?1
                   UNION SELECT media_id FROM media_reservations WHERE user_id = ?1 AND expires > ?2";
        self.values(sql, params![user, now])
    }

    pub fn is_quarantined(&self, key: &MediaKey) -> Result<bool> {
        let sql = "SELECT 1 FROM quarantined_media WHERE server_name = ?1 AND media_id = ?2";
        Ok(self.value::<i64>(sql, params![&*key.server_name, &*key.media_id])?.is_some())
    }

    /// Who may upload to `media_id`.
    pub fn media_reserver(&self, media_id: &str, now: u64) -> Result<Option<OwnedUserId>> {
        let sql = "SELECT user_id FROM media_reservations WHERE media_id = ?1 AND expires > ?2";
        self.value(sql, params![media_id, now])
    }

    /// When each of the user's open reservations expires, the earliest first.
    pub fn media_reservation_expiries(&self, user: &UserId, now: u64) -> Result<Vec<u64>> {
        let sql = "SELECT expires FROM media_reservations WHERE user_id = ?1 AND expires > ?2
                   ORDER BY expires";
        self.values(sql, params![user, now])
    }
}

impl Batch {
    /// Without an `uploader`, the file is in the cache.
    pub fn add_media(&mut self, record: &MediaRecord, uploader: Option<&UserId>) {
        let MediaRecord { key, file, size, content_type, filename, last_used } = record.clone();
        self.push(
            "INSERT INTO media VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8, ?9)",
            params![
                key.server_name,
                key.media_id,
                key.variant,
                file,
                size,
                content_type,
                filename,
                last_used,
                uploader
            ],
        );
    }

    pub fn set_media_last_used(&mut self, key: &MediaKey, now: u64) {
        self.push(
            "UPDATE media SET last_used = ?4 WHERE server_name = ?1 AND media_id = ?2 AND variant = ?3",
            params![&*key.server_name, &*key.media_id, &*key.variant, now],
        );
    }

    pub fn remove_media(&mut self, key: &MediaKey) {
        self.push(
            "DELETE FROM media WHERE server_name = ?1 AND media_id = ?2 AND variant = ?3",
            params![&*key.server_name, &*key.media_id, &*key.variant],
        );
    }

    /// Keeps a restore from bringing it back.
    pub fn note_deleted_upload(&mut self, key: &MediaKey) {
        self.entries.push(Entry::UploadDeleted(key.server_name.clone(), key.media_id.clone()));
    }

    pub fn set_quarantined(&mut self, key: &MediaKey, is_quarantined: bool) {
        let MediaKey { server_name, media_id, .. } = key.clone();
        self.entries.push(Entry::Quarantined(server_name, media_id, is_quarantined));
        let sql = match is_quarantined {
            true => "INSERT INTO quarantined_media VALUES (?1, ?2) ON CONFLICT DO NOTHING",
            false => "DELETE FROM quarantined_media WHERE server_name = ?1 AND media_id = ?2",
        };
        self.push(sql, params![&*key.server_name, &*key.media_id]);
    }

    /// It also removes the user's expired reservations.
    pub fn reserve_media(&mut self, media_id: &str, user: &UserId, now: u64, expires: u64) {
        self.push(
            "DELETE FROM media_reservations WHERE user_id = ?1 AND expires <= ?2",
            params![user, now],
        );
        self.push(
            "INSERT INTO media_reservations VALUES (?1, ?2, ?3)",
            params![media_id, user, expires],
        );
    }

    pub fn remove_media_reservation(&mut self, media_id: &str) {
        self.push("DELETE FROM media_reservations WHERE media_id = ?1", params![media_id]);
    }
}
