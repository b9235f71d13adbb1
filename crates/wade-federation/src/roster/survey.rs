//! Fetching the keys of a large room's servers before they are needed.
//!
//! A cold key costs three round trips, which every event behind the one that needs it would share.

use std::{collections::HashMap, sync::Arc, time::Duration};

use rand::seq::SliceRandom;
use tokio::{sync::Mutex, task::JoinHandle, time};
use wade_rooms::{Room, Rooms};

use super::Rosters;

/// For all rooms together. Each request is a TLS handshake, so this is about 2% of a core.
const PACE: Duration = Duration::from_millis(40);

/// A newcomer has better uses for its first seconds, and hears of the busiest servers anyway.
const NEWCOMERS_PAUSE: Duration = Duration::from_secs(3);

/// Between two passes over those that have not answered. It doubles each time.
const SHORTEST_PAUSE: Duration = Duration::from_secs(10);
const LONGEST_PAUSE: Duration = Duration::from_hours(6);

impl Rosters {
    /// Runs for as long as the server does.
    pub(crate) async fn survey(self, rooms: Rooms) {
        let (turn, mut surveys) = (Arc::new(Mutex::new(())), HashMap::<_, JoinHandle<()>>::new());
        loop {
            for room in rooms.awaiting_roll_call().await {
                let is_idle = surveys.get(room.id()).is_none_or(JoinHandle::is_finished);
                if is_idle && self.is_worth_a_survey(&room) {
                    let id = room.id().to_owned();
                    surveys.insert(id, tokio::spawn(self.clone().ask_around(room, turn.clone())));
                }
            }
        }
    }

    fn is_worth_a_survey(&self, room: &Room) -> bool {
        let roster = self.of(room);
        roster.is_large && !roster.unknown.is_empty() && room.status().is_live()
    }

    async fn ask_around(self, room: Room, turn: Arc<Mutex<()>>) {
        if room.status().state.is_partial() {
            time::sleep(NEWCOMERS_PAUSE).await;
        }
        let mut pause = SHORTEST_PAUSE;
        while self.is_worth_a_survey(&room) {
            // At random, so that the first servers to be known are a fair sample.
            let mut unknown = Vec::from_iter(self.of(&room).unknown);
            unknown.shuffle(&mut rand::rng());
            for server in unknown {
                if !self.announced.borrow().contains_key(&server) {
                    let _turn = turn.lock().await;
                    self.keys.ask_ahead(&server);
                    time::sleep(PACE).await;
                }
            }
            time::sleep(pause).await;
            pause = LONGEST_PAUSE.min(pause * 2);
        }
    }
}
