//! Fetching the keys of our rooms' servers while they live (ruling 32).
//!
//! Any server can name us as its notary without our knowing, and we sign only for what an owner has told us itself.

use std::{collections::HashMap, time::Duration};

use tokio::time::{self, Instant};
use wade_keys::KeyRing;
use wade_rooms::Rooms;
use wade_tasks::Backoff;

/// How soon a room is noticed that we have just joined.
const LOOK_EVERY: Duration = Duration::from_secs(10);
/// Between two passes over a room. Only those are asked whose keys we lack or hold only for the past.
const BACKOFF: Backoff = Backoff::new(LOOK_EVERY, Duration::from_hours(1));
/// Each request is a TLS handshake.
const BETWEEN_REQUESTS: Duration = Duration::from_millis(200);

pub async fn supervise(rooms: Rooms, keys: KeyRing) {
    let mut passes = HashMap::<_, (Instant, Duration)>::new();
    loop {
        time::sleep(LOOK_EVERY).await;
        passes.retain(|_, (ended, _)| ended.elapsed() < 2 * BACKOFF.longest);
        for room in rooms.all() {
            let (is_full, participation) = {
                let status = room.watch();
                let status = status.borrow();
                (status.is_comparable(), (room.id().to_owned(), status.log_end.participation()))
            };
            let last = passes.get(&participation).copied();
            if !is_full || last.is_some_and(|(ended, pause)| ended.elapsed() < pause) {
                continue;
            }
            for server in Vec::from_iter(room.status().destinations.servers().cloned()) {
                if keys.ask_ahead(&server) {
                    time::sleep(BETWEEN_REQUESTS).await;
                }
            }
            let pause = BACKOFF.after(last.map_or(Duration::ZERO, |(_, pause)| pause));
            passes.insert(participation, (Instant::now(), pause));
        }
    }
}
