//! The live state of the server: as JSON for admins, as a page that shows that JSON, and as metrics.

mod activity;
pub(crate) mod disk;
mod metrics;
pub(crate) mod page;
pub(crate) mod peers;
mod resync;
mod rooms;

use std::{path::PathBuf, sync::Arc, time::Instant};

use ruma::OwnedServerName;
use serde::Serialize;
use wade_federation::Reports;
use wade_http::{Incoming, Json, Result};
use wade_rooms::Rooms;
use wade_store::Store;

pub use self::activity::Activity;
use self::{activity::Plots, peers::Peers, rooms::RoomLine};
use crate::admin::Admin;

/// Looks at the server's parts, and changes none of them.
pub struct Monitor {
    pub server_name: OwnedServerName,
    /// As `wade --version` gives it.
    pub version: &'static str,
    pub data_dir: PathBuf,
    pub started: Instant,
    pub store: Store,
    pub rooms: Rooms,
    pub reports: Reports,
    pub activity: Activity,
}

#[derive(Serialize)]
pub(crate) struct Status {
    server_name: OwnedServerName,
    version: &'static str,
    uptime_s: u64,
    room_count: usize,
    /// Those that need attention, and then the largest.
    rooms: Vec<RoomLine>,
    peers: Peers,
    plots: Plots,
}

pub(crate) async fn status(monitor: Arc<Monitor>, _: Admin, _: Incoming) -> Result<Json<Status>> {
    let (all, reports) = (monitor.rooms.all(), monitor.reports.clone());
    Ok(Json(Status {
        server_name: monitor.server_name.clone(),
        version: monitor.version,
        uptime_s: monitor.started.elapsed().as_secs(),
        room_count: all.len(),
        rooms: monitor.store.read(move |_| rooms::describe(&all, &reports)).await?,
        peers: Peers::of(&monitor.reports).await,
        plots: monitor.activity.plots(),
    }))
}
