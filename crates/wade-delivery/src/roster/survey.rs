//! Fetching the keys of a large room's servers before they are needed.
//!
//! A cold key costs three round trips, which every event behind the one that needs it would share.
//! The answers also say who speaks Wade, and so who must be pushed our events (journal/keys-of-dead-servers.md).

use std::{collections::HashMap, sync::Arc, time::Duration};

use rand::seq::SliceRandom;
use ruma::{OwnedRoomId, OwnedServerName};
use tokio::{sync::Mutex, task::JoinHandle, time};
use wade_rooms::{Room, Rooms};
use wade_tasks::{Backoff, spawn_worker};

use super::{Roster, Rosters};

/// For all rooms together.
struct SurveyRate {
    interval: Duration,
    /// Nobody is asked while so many answers are awaited, whoever wanted them. So the survey gives
    /// way to keys that are needed now, and slows down when we or the others are busy.
    at_once: usize,
}

/// Each request is a TLS handshake, so this is about 3% of a core.
const LEISURE: SurveyRate = SurveyRate { interval: Duration::from_millis(40), at_once: 7 };
/// While plain servers are likely to be among those that wait for our events.
const HASTE: SurveyRate = SurveyRate { interval: Duration::from_millis(5), at_once: 128 };

/// A newcomer has better uses for its first seconds, and hears of the busiest servers anyway.
const NEWCOMERS_PAUSE: Duration = Duration::from_secs(3);

/// To answer, before a stranger is taken for plain. It may have been starting, as we were.
const CHANCES: usize = 2;

/// Between two passes over those that have not answered.
const BACKOFF: Backoff = Backoff::new(Duration::from_secs(10), Duration::from_hours(6));

pub struct Survey {
    surveyor: Surveyor,
    rooms: HashMap<OwnedRoomId, JoinHandle<()>>,
}

#[derive(Clone)]
struct Surveyor {
    rosters: Rosters,
    rooms: Rooms,
    turn: Arc<Mutex<()>>,
}

impl Survey {
    pub fn new(rosters: Rosters, rooms: Rooms) -> Self {
        let surveyor = Surveyor { rosters, rooms, turn: Arc::default() };
        Self { surveyor, rooms: HashMap::new() }
    }

    /// To be called whenever the room's audience may have changed.
    pub(crate) fn cover(&mut self, room: &Room) {
        let is_idle = self.rooms.get(room.id()).is_none_or(JoinHandle::is_finished);
        if is_idle && self.surveyor.has_work_in(room) {
            let asking = self.surveyor.clone().ask_around(room.clone());
            self.rooms.insert(room.id().to_owned(), spawn_worker("key survey", asking));
        }
    }
}

impl Surveyor {
    fn has_work_in(&self, room: &Room) -> bool {
        let roster = self.rosters.of(room);
        roster.is_large
            && room.status().is_live()
            && !(roster.is_surveyed && roster.unknown.is_empty())
    }

    async fn ask_around(self, room: Room) {
        if room.status().state.is_partial() {
            time::sleep(NEWCOMERS_PAUSE).await;
        }
        if !self.rosters.of(&room).is_surveyed {
            self.first_pass(&room).await;
        }
        let mut pause = BACKOFF.first;
        while self.has_work_in(&room) {
            time::sleep(pause).await;
            pause = BACKOFF.after(pause);
            self.ask(&room, self.rosters.of(&room).unknown).await;
        }
    }

    /// Gives each stranger its chances to answer, and then renews the keys that have expired.
    async fn first_pass(&self, room: &Room) {
        let Roster { wade, plain, unknown, .. } = self.rosters.of(room);
        let meet_strangers = async {
            for _ in 0..CHANCES {
                self.ask(room, unknown.clone()).await;
                for stranger in &unknown {
                    self.rosters.keys.answer_of(stranger).await;
                }
            }
        };
        tokio::select! {
            () = meet_strangers => {}
            () = self.report_plain_servers(room, plain.len()) => {}
        }
        self.rosters.mark_surveyed(room);
        self.rooms.reconsider_delivery(room);
        self.ask(room, wade.into_iter().chain(plain)).await;
    }

    /// A server that turns out to be plain may be owed events, and must not wait for our next.
    async fn report_plain_servers(&self, room: &Room, mut known: usize) {
        let mut announced = self.rosters.announced.clone();
        while announced.changed().await.is_ok() {
            let roster = self.rosters.of(room);
            if roster.plain.len() != std::mem::replace(&mut known, roster.plain.len()) {
                self.rooms.reconsider_delivery(room);
            }
        }
    }

    /// At random, so that the first servers to be known are a fair sample.
    async fn ask(&self, room: &Room, servers: impl IntoIterator<Item = OwnedServerName>) {
        let mut servers = Vec::from_iter(servers);
        servers.shuffle(&mut rand::rng());
        for server in servers {
            let _turn = self.turn.lock().await;
            if self.rosters.keys.ask_ahead(&server) {
                self.rest(room).await;
            }
        }
    }

    async fn rest(&self, room: &Room) {
        loop {
            let Roster { plain, likely_wade, .. } = self.rosters.of(room);
            let pace = if plain.is_empty() || likely_wade.is_empty() { LEISURE } else { HASTE };
            time::sleep(pace.interval).await;
            if self.rosters.keys.awaited_owners() < pace.at_once {
                return;
            }
        }
    }
}
