//! The metrics that cost too much to keep up to date, and are measured at each scrape.

use std::{cmp::Reverse, time::Duration};

use metrics::gauge;
use wade_rooms::{Result, Room};

use super::{Monitor, disk, peers::Peers, rooms::backlog};

/// Each name is a series of its own in Prometheus.
const ROOMS_NAMED: usize = 30;

impl Monitor {
    /// Sets the gauges. Returns the text of those that name a room or a peer, since the recorder would
    /// keep each name for ever.
    pub async fn update_metrics(&self) -> String {
        let rooms = self.rooms.all();
        let statuses = Vec::from_iter(rooms.iter().map(Room::status));
        let partial = statuses.iter().filter(|status| status.state.is_partial()).count();
        let gaps = rooms.iter().map(|room| room.lag().events_left() as f64).sum::<f64>();
        let pending: usize = statuses.iter().map(|status| status.pending).sum();
        gauge!("wade_rooms", "state" => "partial").set(partial as f64);
        gauge!("wade_rooms", "state" => "full").set((statuses.len() - partial) as f64);
        gauge!("wade_pending_events").set(pending as f64);
        gauge!("wade_gap_events").set(gaps);
        if let Ok(free) = disk::free_bytes(&self.data_dir) {
            gauge!("wade_disk_free_bytes").set(free as f64);
        }

        let peers = Peers::of(&self.reports).await;
        gauge!("wade_peers").set(peers.count as f64);
        gauge!("wade_peers_failing").set(peers.failing as f64);
        gauge!("wade_delivery_backlog_events").set(peers.backlog as f64);
        let named = || peers.listed.iter().map(|it| (it.server_name.as_str(), it));
        let failing = named().filter_map(|(name, it)| Some((name, it.failing_for_s?)));
        let owed = named().map(|(name, it)| (name, it.backlog)).filter(|(_, owed)| *owed > 0);
        let mut text = series("wade_peer_failing_seconds", "server", failing);
        text += &series("wade_peer_backlog_events", "server", owed);

        if let Ok(behind) = self.store.read(move |_| catching_up(rooms)).await {
            let worst = behind.first().map_or(0.0, |(_, lag)| lag.as_secs_f64());
            let mut ids = self.rooms.lost();
            ids.extend(behind.iter().map(|(room, _)| room.id().to_owned()));
            gauge!("wade_rooms_catching_up").set(ids.len() as f64);
            gauge!("wade_worst_room_lag_seconds").set(worst);
            let lags = behind.iter().map(|(room, lag)| (room.id().as_str(), lag.as_secs()));
            text += &series("wade_room_lag_seconds", "room", lags.take(ROOMS_NAMED));
        }
        text
    }
}

/// The rooms that have lost events or are taking in a backlog, the furthest behind first. This blocks.
fn catching_up(rooms: Vec<Room>) -> Result<Vec<(Room, Duration)>> {
    let mut behind = Vec::new();
    for room in rooms {
        let view = room.view();
        let lag = backlog(&view, room.lag())?;
        if lag.is_some() || view.status().catching_up.is_some() {
            behind.push((room, lag.unwrap_or_default()));
        }
    }
    behind.sort_by_key(|(_, lag)| Reverse(*lag));
    Ok(behind)
}

/// In Prometheus's text format. A room's ID may have any character in it.
fn series<'a>(name: &str, label: &str, values: impl Iterator<Item = (&'a str, u64)>) -> String {
    let lines = values.map(|(of, value)| {
        let of = of.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n");
        format!("{name}{{{label}=\"{of}\"}} {value}\n")
    });
    format!("# TYPE {name} gauge\n{}\n", String::from_iter(lines))
}

#[cfg(test)]
mod tests {
    #[test]
    fn an_odd_room_id_cannot_add_a_line_to_the_metrics() {
        let text = super::series("lag", "room", [("!a\"} 1\nup\\:b", 7)].into_iter());
        assert_eq!(text, "# TYPE lag gauge\nlag{room=\"!a\\\"} 1\\nup\\\\:b\"} 7\n\n");
    }
}
