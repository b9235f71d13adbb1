//! The last few minutes of rates and latencies, kept in memory for the page's plots.

use std::{
    collections::{HashMap, VecDeque},
    fs, mem,
    sync::Arc,
    time::{Duration, Instant},
};

use axum::{Router, response::Response};
use metrics::{counter, gauge};
use parking_lot::Mutex;
use ruma::OwnedRoomId;
use rustix::time::{ClockId, clock_gettime};
use serde::Serialize;
use tokio::time::sleep;
use tower::util::MapResponseLayer;
use wade_http::Served;
use wade_rooms::{LogIndex, Rooms};

const STEP: Duration = Duration::from_secs(2);
const POINTS_KEPT: usize = 150;
/// Of each kind in each step. That is enough for a median.
const LATENCIES_KEPT: usize = 1024;

/// Clones are the same.
#[derive(Clone, Default)]
pub struct Activity {
    current: Arc<Mutex<Step>>,
    points: Arc<Mutex<VecDeque<Point>>>,
}

#[derive(Default)]
struct Step {
    client_requests: u32,
    peer_requests: u32,
    /// From a user's request until its event ID.
    sends: Vec<Duration>,
    /// From a peer's transaction until our answer.
    transactions: Vec<Duration>,
}

#[derive(Clone, Serialize)]
struct Point {
    events_per_s: f32,
    client_requests_per_s: f32,
    peer_requests_per_s: f32,
    /// Medians, and `None` if there was no such request.
    send_ms: Option<f32>,
    transaction_ms: Option<f32>,
    cpu_cores: f32,
    memory_mib: Option<u64>,
}

#[derive(Serialize)]
pub(super) struct Plots {
    step_s: u64,
    /// The oldest first.
    points: VecDeque<Point>,
}

impl Activity {
    /// Counts what `api` serves.
    pub fn observe(&self, api: Router) -> Router {
        let current = self.current.clone();
        api.layer(MapResponseLayer::new(move |response: Response| {
            response.extensions().get().inspect(|served| current.lock().add(served));
            response
        }))
    }

    /// Adds a point at every step. It never returns.
    pub async fn sample(&self, rooms: &Rooms) {
        let (mut since, mut cpu, mut ends) = (Instant::now(), cpu_time(), log_ends(rooms));
        loop {
            sleep(STEP).await;
            let seconds = mem::replace(&mut since, Instant::now()).elapsed().as_secs_f32();
            let (cpu_before, ends_before) =
                (mem::replace(&mut cpu, cpu_time()), mem::replace(&mut ends, log_ends(rooms)));
            let events: u64 = ends.iter().map(|(id, &end)| growth(ends_before.get(id), end)).sum();
            let (step, memory) = (mem::take(&mut *self.current.lock()), resident_bytes());
            counter!("wade_events_total").increment(events);
            gauge!("process_cpu_seconds_total").set(cpu);
            memory.inspect(|&bytes| gauge!("process_resident_memory_bytes").set(bytes as f64));

            let mut points = self.points.lock();
            if points.len() == POINTS_KEPT {
                points.pop_front();
            }
            points.push_back(Point {
                events_per_s: events as f32 / seconds,
                client_requests_per_s: step.client_requests as f32 / seconds,
                peer_requests_per_s: step.peer_requests as f32 / seconds,
                send_ms: median_ms(step.sends),
                transaction_ms: median_ms(step.transactions),
                cpu_cores: (cpu - cpu_before).as_secs_f32() / seconds,
                memory_mib: memory.map(|bytes| bytes >> 20),
            });
        }
    }

    pub(super) fn plots(&self) -> Plots {
        Plots { step_s: STEP.as_secs(), points: self.points.lock().clone() }
    }
}

impl Step {
    fn add(&mut self, &Served { path, status, took, .. }: &Served) {
        let (requests, latencies) = match path.split('/').nth(2) {
            Some("client" | "media") => (&mut self.client_requests, &mut self.sends),
            Some("federation" | "key") => (&mut self.peer_requests, &mut self.transactions),
            _ => return,
        };
        *requests = requests.saturating_add(1);
        if path.contains("/send/") && status.is_success() && latencies.len() < LATENCIES_KEPT {
            latencies.push(took);
        }
    }
}

fn log_ends(rooms: &Rooms) -> HashMap<OwnedRoomId, LogIndex> {
    rooms.all().iter().map(|room| (room.id().to_owned(), room.status().log_end)).collect()
}

/// How many events a log has gained. Each join starts a new stretch of it.
fn growth(before: Option<&LogIndex>, end: LogIndex) -> u64 {
    let start = LogIndex::start_of(end.participation());
    end.0.saturating_sub(before.map_or(start, |&before| before.max(start)).0)
}

fn median_ms(mut latencies: Vec<Duration>) -> Option<f32> {
    latencies.sort_unstable();
    latencies.get(latencies.len() / 2).map(|median| median.as_secs_f32() * 1000.0)
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

/// `None` anywhere but on Linux.
fn resident_bytes() -> Option<u64> {
    let pages: u64 =
        fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(1)?.parse().ok()?;
    Some(pages * rustix::param::page_size() as u64)
}
