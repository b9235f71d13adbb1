//! The checks that need no network.

use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::Path,
    time::{Duration, SystemTime},
};

use wade_admin::free_bytes;

use super::finding::Finding;
use crate::{
    ledger,
    settings::{Settings, Tls},
};

const GB: u64 = 1_000_000_000;
/// Joining the largest known room takes about this much.
const NEEDED_BYTES: u64 = GB;
/// About a day of that room at its peak.
const COMFORTABLE_BYTES: u64 = 8 * GB;
const DAY: Duration = Duration::from_hours(24);

pub(super) fn disk(settings: &Settings) -> Finding {
    let path = settings.data_dir.display();
    let free = match free_bytes(&settings.data_dir) {
        Ok(free) => free,
        Err(error) => {
            return Finding::failure(
                format!("cannot use the data folder {path}: {error}"),
                "Check `data_dir`, start the server once, and run this as its user or as root.",
            );
        }
    };
    let what = format!("{:.1} GB are free for {path}", free as f64 / GB as f64);
    let fix = "Make room. Joining a huge room takes 1 GB, and a day of its traffic up to 8 GB.";
    match free {
        ..NEEDED_BYTES => Finding::failure(what, fix),
        NEEDED_BYTES..COMFORTABLE_BYTES => Finding::warning(what, fix),
        _ => Finding::fine(what),
    }
}

pub(super) fn ledger(settings: &Settings) -> Finding {
    let disk_of = |path: &Path| fs::metadata(path).ok().map(|it| it.dev());
    let Some(place) = ledger::places(&settings.data_dir).into_iter().find(|it| it.is_dir()) else {
        return Finding::fine("the first start makes it");
    };
    Finding::fine(match disk_of(&place) == disk_of(&settings.data_dir) {
        true => format!(
            "{} is on the data folder's disk; if that is lost, a restore ends all sessions and passwords",
            place.display()
        ),
        false => format!("{} is on another file system than the data folder", place.display()),
    })
}

pub(super) fn certificate(settings: &Settings) -> Finding {
    let host = settings.peers_host();
    let (found, fix) = match &settings.federation.tls {
        None => return Finding::fine("none is set, so it is left to your reverse proxy"),
        Some(Tls::Files(files)) => (
            files.load(),
            format!(
                "Put a current certificate for {host} in `federation.tls_cert`. \
                 If peers use another name, set `federation.well_known`."
            ),
        ),
        Some(Tls::Acme(acme)) => (
            acme.stored(&settings.data_dir)
                .ok_or_else(|| anyhow::anyhow!("none has been obtained")),
            format!(
                "The authority must reach the running server at {host}:443. \
                 The log has its reason, and SIGHUP tries again."
            ),
        ),
    };
    match found.and_then(|certificate| certificate.check(host).map(|()| certificate)) {
        Err(error) => Finding::failure(format!("{error:#}"), fix),
        Ok(certificate) => {
            let left = certificate.not_after.duration_since(SystemTime::now()).unwrap_or_default();
            let what =
                format!("it is for {host}, for {} more days", left.as_secs() / DAY.as_secs());
            match certificate.time_until_renewal().is_zero() {
                true => Finding::warning(what + ", and is due for renewal", fix),
                false => Finding::fine(what),
            }
        }
    }
}
