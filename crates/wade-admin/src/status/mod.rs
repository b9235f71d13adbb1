//! The live state of the server: as JSON for admins, as a page that shows that JSON, and as metrics.

mod activity;
pub(crate) mod disk;
pub(crate) mod page;
mod peers;
mod resync;
mod rooms;

use std::{path::PathBuf, sync::Arc, time::Instant};

use metrics::gauge;
use ruma::OwnedServerName;
use serde::Serialize;
use wade_federation::Reports;
use wade_http::{Incoming, Json, Result};
use wade_rooms::Rooms;
use wade_store::Store;

pub use self::activity::Activity;
use self::{activity::Plots, peers::Peers, rooms::RoomLine};
use crate::{admin::Admin, history};

/// Looks at the server's parts, and changes none of them.
pub struct Monitor {
    pub server_name: OwnedServerName,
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
        version: env!("CARGO_PKG_VERSION"),
        uptime_s: monitor.started.elapsed().as_secs(),
        room_count: all.len(),
        rooms: monitor.store.read(move |_| rooms::describe(&all, &reports)).await?,
        peers: Peers::of(monitor.reports.peers().await),
        plots: monitor.activity.plots(),
    }))
}

impl Monitor {
    /// Sets the gauges that cost too much to keep up to date. Call it before each scrape.
    pub async fn update_metrics(&self) {
        let statuses = Vec::from_iter(self.rooms.all().iter().map(|room| room.status()));
        let partial = statuses.iter().filter(|status| status.state.is_partial()).count();
        let rooms = self.rooms.all();
        let gaps = rooms.iter().map(|room| room.lag().events_left() as f64).sum::<f64>();
        let count = move |_: &Store| -> wade_rooms::Result<usize> {
            rooms
                .iter()
                .map(|it| history::is_catching_up(&it.view(), it.lag()).map(usize::from))
                .sum()
        };
        let pending: usize = statuses.iter().map(|status| status.pending).sum();
        let peers = Peers::of(self.reports.peers().await);
        gauge!("wade_rooms", "state" => "partial").set(partial as f64);
        gauge!("wade_rooms", "state" => "full").set((statuses.len() - partial) as f64);
        if let Ok(catching_up) = self.store.read(count).await {
            gauge!("wade_rooms_catching_up").set(catching_up as f64);
        }
        gauge!("wade_pending_events").set(pending as f64);
        gauge!("wade_gap_events").set(gaps);
        gauge!("wade_peers").set(peers.count as f64);
        gauge!("wade_peers_failing").set(peers.failing as f64);
        gauge!("wade_delivery_backlog_events").set(peers.backlog as f64);
        if let Ok(free) = disk::free_bytes(&self.data_dir) {
            gauge!("wade_disk_free_bytes").set(free as f64);
        }
    }
}
