//! Our users' uploads, and as much of other servers' files as the cache holds. Thumbnails are made
//! again when they are asked for.

use std::{
    fs::File,
    io,
    path::{Path, PathBuf},
};

use ruma::{MilliSecondsSinceUnixEpoch, OwnedServerName, OwnedUserId, UserId};
use wade_media::{Labels, MediaUri};
use wade_store::{Batch, media::MediaKey};

use crate::{Error, Result, steps::Steps};

#[derive(Clone, Copy)]
pub(crate) struct MediaTarget<'a> {
    /// `None` if the files are only to be looked for.
    pub folder: Option<&'a Path>,
    pub cache_bytes: u64,
}

/// Each cached file, with the bytes of all that have been used since.
const CACHED: &str = "(SELECT *, SUM(media_length) OVER (
        ORDER BY COALESCE(last_access_ts, created_ts) DESC, media_origin, media_id) AS total
    FROM remote_media_cache WHERE quarantined_by IS NULL) AS cached";

pub(super) fn copy(steps: Steps<'_>, target: MediaTarget<'_>) -> Result<()> {
    uploads(steps, target)?;
    reservations(steps)?;
    cache(steps, target)?;

    let sql = "SELECT media_id, NULL FROM local_media_repository WHERE quarantined_by IS NOT NULL
        UNION ALL SELECT media_id, media_origin FROM remote_media_cache WHERE quarantined_by IS NOT NULL
        ORDER BY 1, 2";
    steps.copy("quarantined files", sql, |(media_id, origin): (_, Option<_>), batch| {
        let server_name = origin.unwrap_or_else(|| steps.config.server_name.clone());
        batch.set_quarantined(&MediaKey { server_name, media_id, variant: String::new() }, true);
        Ok(())
    })
}

fn uploads(steps: Steps<'_>, target: MediaTarget<'_>) -> Result<()> {
    type Row = (String, Option<String>, Option<String>, u64, Option<OwnedUserId>);
    let (folder, unknown) = (steps.config.media.join("local_content"), steps.unknown_user()?);
    let sql = "SELECT media_id, media_type, upload_name, created_ts, user_id
               FROM local_media_repository WHERE url_cache IS NULL AND media_length IS NOT NULL
               ORDER BY media_id";
    steps.copy("uploaded files", sql, |(id, kind, name, time, uploader): Row, batch| {
        // A wrong path must not pass for a server that has lost all its files.
        folder.metadata().map_err(Error::file(&folder))?;
        let uri = MediaUri::new(steps.config.server_name.clone(), id.clone());
        let file = Original {
            uri: uri.map_err(Error::malformed)?,
            path: path_in(&folder, &id)?,
            labels: Labels::new(kind.as_deref(), name.as_deref()),
            time,
        };
        file.copy(target, Some(uploader.as_ref().unwrap_or(&unknown)), batch)
    })
}

/// A row without a length is an ID that was handed out for a later upload. The query leaves the time out,
/// so that an import which is resumed finds the same rows.
fn reservations(steps: Steps<'_>) -> Result<()> {
    let now = MilliSecondsSinceUnixEpoch::now().get().into();
    let sql = "SELECT media_id, user_id, created_ts FROM local_media_repository
               WHERE url_cache IS NULL AND media_length IS NULL ORDER BY media_id";
    steps.copy("reserved uploads", sql, |(id, user, time): (String, OwnedUserId, u64), batch| {
        let expires = time.saturating_add_signed(steps.config.reservation_lifetime_ms);
        if expires <= now {
            return Err(Error::unfit("they have expired", ""));
        }
        batch.reserve_media(&id, &user, now, expires);
        Ok(())
    })
}

fn cache(steps: Steps<'_>, target: MediaTarget<'_>) -> Result<()> {
    type Row = (OwnedServerName, String, Option<String>, Option<String>, u64, String);
    let limit = target.cache_bytes;
    let sql = format!(
        "SELECT media_origin, media_id, media_type, upload_name,
            COALESCE(last_access_ts, created_ts), filesystem_id
         FROM {CACHED} WHERE total <= {limit} ORDER BY total, media_origin, media_id"
    );
    steps.copy(
        "other servers' files",
        &sql,
        |(origin, id, kind, name, time, file): Row, batch| {
            let folder = steps.config.media.join("remote_content").join(origin.as_str());
            let file = Original {
                uri: MediaUri::new(origin, id).map_err(Error::malformed)?,
                path: path_in(&folder, &file)?,
                labels: Labels::new(kind.as_deref(), name.as_deref()),
                time,
            };
            file.copy(target, None, batch)
        },
    )?;

    let sql = format!(
        "SELECT COUNT(*) || ' from ' || media_origin FROM {CACHED} WHERE total > {limit}
         GROUP BY media_origin ORDER BY media_origin"
    );
    steps.leave_behind("cached files", "the cache is full, so they are fetched when wanted", &sql)
}

/// Synapse keeps the file `abcdef` as `ab/cd/ef`. The folder may be a link. A link that leads out of it
/// could have any file published that the import can read.
fn path_in(folder: &Path, name: &str) -> Result<PathBuf> {
    let is_plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte));
    if !is_plain || name.len() <= 4 {
        return Err(Error::malformed("that is not the name of a file"));
    }
    let path = folder.join(&name[..2]).join(&name[2..4]).join(&name[4..]);
    match (path.canonicalize(), folder.canonicalize()) {
        (Ok(real), Ok(folder)) if real.starts_with(&folder) => Ok(real),
        (Ok(_), _) => Err(Error::unfit("they are links out of their folder", path.display())),
        // Opening it will say what is wrong.
        (Err(_), _) => Ok(path),
    }
}

struct Original {
    uri: MediaUri,
    path: PathBuf,
    labels: Labels,
    time: u64,
}

impl Original {
    fn copy(self, to: MediaTarget<'_>, uploader: Option<&UserId>, batch: &mut Batch) -> Result<()> {
        let Self { uri, path, labels, time } = self;
        let file = File::open(&path).map_err(|error| match error.kind() {
            io::ErrorKind::NotFound => Error::unfit("they are not on the disk", path.display()),
            _ => Error::file(&path)(error),
        })?;
        if let Some(folder) = to.folder {
            let record = wade_media::copy_into(folder, file, &uri, labels, time);
            batch.add_media(&record.map_err(Error::file(folder))?, uploader);
        }
        Ok(())
    }
}
