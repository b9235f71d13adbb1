//! Measuring rooms and users against their [shares of the disk](wade_limits::disk).

use std::{
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Result, bail};
use wade_admin::{Monitor, free_bytes};
use wade_limits::disk::{Growth, spare};
use wade_store::Store;

use crate::settings::Settings;

/// Sooner if peers have added much.
const MEASURE_EVERY: Duration = Duration::from_secs(5);
/// A large database on PostgreSQL is slow to measure, and gets a hundredth of the time, up to this pause.
const MEASURE_AT_LEAST_EVERY: Duration = Duration::from_secs(20);

/// Where Debian and Red Hat keep PostgreSQL's files, which may be on a disk of their own.
const POSTGRESQL_FOLDERS: [&str; 2] = ["/var/lib/postgresql", "/var/lib/pgsql"];

/// What bounds the database.
pub(crate) struct Space {
    file_system_of: Option<PathBuf>,
    stated_bytes: Option<u64>,
}

impl Space {
    pub(crate) fn of(settings: &Settings) -> Result<Self> {
        let data_dir = settings.data_dir.clone();
        let file_system_of = match (settings.database_bytes, &settings.postgres) {
            (_, None) => Some(data_dir),
            (Some(_), Some(_)) => None,
            (None, Some(address)) if address.is_on_this_machine() => {
                let folder = POSTGRESQL_FOLDERS.iter().map(PathBuf::from).find(|it| it.exists());
                Some(folder.unwrap_or(data_dir))
            }
            (None, Some(address)) => bail!(
                "the disk of {address} cannot be measured from here; set `storage.space_mib` \
                 to how large the database may become, so that no room can fill that disk"
            ),
        };
        Ok(Self { file_system_of, stated_bytes: settings.database_bytes })
    }

    fn left_beside(&self, in_use: u64) -> Result<u64> {
        let free = self.file_system_of.as_deref().map_or(Ok(u64::MAX), free_bytes)?;
        Ok(self.stated_bytes.map_or(free, |all| free.min(all.saturating_sub(in_use))))
    }
}

pub(crate) async fn measure(space: Space, monitor: Arc<Monitor>) {
    let (unmeasured, mut is_short) = (monitor.rooms.unmeasured(), false);
    loop {
        let began = Instant::now();
        let measurement = async {
            let free = share(&space, &monitor, &mut is_short).await;
            free.inspect_err(|error| tracing::warn!("the disk cannot be measured: {error}")).ok()
        };
        unmeasured.measure(measurement).await;
        let pause = (100 * began.elapsed()).clamp(MEASURE_EVERY, MEASURE_AT_LEAST_EVERY);
        tokio::time::timeout(pause, unmeasured.until_due()).await.ok();
    }
}

/// Gives the free bytes. The rooms are not read while the whole database is within one room's share.
async fn share(space: &Space, monitor: &Monitor, was_short: &mut bool) -> Result<u64> {
    let in_use = monitor.store.read(Store::bytes_in_use).await?;
    let (rooms, free) = (monitor.rooms.clone(), space.left_beside(in_use)?);
    rooms.disk_shares().set_spare(spare(free, in_use + free));
    let is_short = Growth::of(in_use, free) != Growth::Free;
    if is_short || *was_short {
        monitor.store.read(move |store| rooms.share_disk(store, free)).await?;
    }
    *was_short = is_short;
    Ok(free)
}
