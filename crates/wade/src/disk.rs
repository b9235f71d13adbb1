//! Measuring the rooms against their [shares of the disk](wade_limits::disk).

use std::{sync::Arc, time::Duration};

use wade_admin::{Monitor, free_bytes};
use wade_limits::disk::Growth;
use wade_store::Store;

/// Peers can add some tens of mebibytes in this time.
const MEASURE_EVERY: Duration = Duration::from_secs(5);

/// For a database in the data folder.
pub(crate) async fn measure(monitor: Arc<Monitor>) {
    let mut was_short = false;
    loop {
        match share(&monitor, was_short).await {
            Ok(is_short) => was_short = is_short,
            Err(error) => tracing::warn!("the disk cannot be measured: {error}"),
        }
        tokio::time::sleep(MEASURE_EVERY).await;
    }
}

/// Whether space is short. The rooms are not read while the whole database is within one room's share.
async fn share(monitor: &Monitor, was_short: bool) -> anyhow::Result<bool> {
    let (rooms, free) = (monitor.rooms.clone(), free_bytes(&monitor.data_dir)?);
    let is_short = Growth::of(monitor.store.read(Store::bytes_in_use).await?, free) != Growth::Free;
    if is_short || was_short {
        monitor.store.read(move |store| rooms.share_disk(store, free)).await?;
    }
    Ok(is_short)
}
