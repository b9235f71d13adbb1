//! Fetching the keys of a large room's servers before they are needed.
//!
//! A cold key costs three round trips, which every event behind the one that needs it would share.

use std::{collections::HashMap, sync::Arc, time::Duration};

use rand::seq::SliceRandom;
use ruma::OwnedRoomId;
use tokio::{sync::Mutex, task::JoinHandle, time};
use wade_rooms::Room;

use super::Rosters;

/// For all rooms together. Each request is a TLS handshake, so this is about 2% of a core.
const PACE: Duration = Duration::from_millis(40);

/// A newcomer has better uses for its first seconds, and hears of the busiest servers anyway.
const NEWCOMERS_PAUSE: Duration = Duration::from_secs(3);

/// Between two passes over those that have not answered. It doubles each time.
const SHORTEST_PAUSE: Duration = Duration::from_secs(10);
const LONGEST_PAUSE: Duration = Duration::from_hours(6);

pub(crate) struct Survey {
    rosters: Rosters,
    turn: Arc<Mutex<()>>,
    rooms: HashMap<OwnedRoomId, JoinHandle<()>>,
}

impl Survey {
    /// To be called whenever the room's audience may have changed.
    pub(crate) fn cover(&mut self, room: &Room) {
        let is_idle = self.rooms.get(room.id()).is_none_or(JoinHandle::is_finished);
        if is_idle && self.rosters.is_worth_a_survey(room) {
            let asking = self.rosters.clone().ask_around(room.clone(), self.turn.clone());
            self.rooms.insert(room.id().to_owned(), tokio::spawn(asking));
        }
    }
}

impl Rosters {
    pub(crate) fn survey(&self) -> Survey {
        Survey { rosters: self.clone(), turn: Arc::default(), rooms: HashMap::new() }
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
                let _turn = turn.lock().await;
                if self.keys.ask_ahead(&server) {
                    time::sleep(PACE).await;
                }
            }
            time::sleep(pause).await;
            pause = LONGEST_PAUSE.min(pause * 2);
        }
    }
}
