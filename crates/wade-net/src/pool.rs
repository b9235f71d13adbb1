//! Keeping connections between requests, within bounds.

use std::{
    collections::HashMap,
    sync::{Arc, Once, Weak},
    time::Duration,
};

use parking_lot::Mutex;
use ruma::{OwnedServerName, ServerName};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{self, Instant},
};
use wade_tasks::spawn_service;

use crate::{
    Error,
    connect::{Connection, MAX_CONNECTIONS, Parked},
};

/// How long an answer may go on. Each kind has turns of its own, so that no request waits for an
/// answer that lasts far longer than its own.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Length {
    Short,
    Spooled,
    Download,
    Endless,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Urgency {
    Usual,
    High,
}

/// Requests in flight to one server, by [`Length`], so that a silent one cannot take every socket.
/// Together they stay well below the connections that a Wade server allows a member.
const MAX_PER_SERVER: [usize; 4] = [32, 32, 16, 64];

/// Endless answers from all servers together, which must leave sockets for everything else.
const MAX_ENDLESS: usize = MAX_CONNECTIONS / 4;

const MAX_IDLE_PER_SERVER: usize = 8;

/// When this many are idle, the next is closed in place of the oldest: fan-out visits servers in
/// a cycle, where evicting the least recently used would miss every time.
const MAX_IDLE: usize = MAX_CONNECTIONS / 2;

const IDLE_TIMEOUT: Duration = Duration::from_secs(90);

type Servers = Mutex<HashMap<OwnedServerName, Arc<Server>>>;

pub(crate) struct Pool {
    servers: Arc<Servers>,
    idle_places: Arc<Semaphore>,
    endless_places: Arc<Semaphore>,
    sweeper: Once,
}

struct Server {
    turns: [Arc<Semaphore>; 4],
    idle: Mutex<Vec<Idle>>,
}

struct Idle {
    connection: Parked,
    since: Instant,
    /// Only a request that is at least so urgent may take it.
    kept_for: Urgency,
    _place: OwnedSemaphorePermit,
}

/// The right to have one request in flight to a server.
pub(crate) struct Turn {
    server: Arc<Server>,
    _permit: OwnedSemaphorePermit,
    _endless_place: Option<OwnedSemaphorePermit>,
}

impl Pool {
    pub(crate) fn new() -> Self {
        let idle_places = Arc::new(Semaphore::new(MAX_IDLE));
        let endless_places = Arc::new(Semaphore::new(MAX_ENDLESS));
        Self { servers: Arc::default(), idle_places, endless_places, sweeper: Once::new() }
    }

    /// An endless answer gets a turn at once or not at all, since none may ever come free.
    pub(crate) async fn turn(&self, name: &ServerName, length: Length) -> Result<Turn, Error> {
        self.sweeper.call_once(|| {
            spawn_service("idle connections", sweep(Arc::downgrade(&self.servers)));
        });
        let server = Arc::clone(self.servers.lock().entry(name.to_owned()).or_insert_with(|| {
            Arc::new(Server {
                turns: MAX_PER_SERVER.map(|turns| Semaphore::new(turns).into()),
                idle: Mutex::default(),
            })
        }));
        let turns = server.turns[length as usize].clone();
        if length == Length::Endless {
            let take = |places: Arc<Semaphore>| {
                places.try_acquire_owned().map_err(|_| Error::local("too many streams are open"))
            };
            let _endless_place = Some(take(self.endless_places.clone())?);
            return Ok(Turn { server, _permit: take(turns)?, _endless_place });
        }
        let permit = turns.acquire_owned().await.expect("it is never closed");
        Ok(Turn { server, _permit: permit, _endless_place: None })
    }

    /// Ends a turn whose answer was read to its end, which leaves the connection fit for another.
    pub(crate) fn keep(&self, turn: Turn, connection: Connection, kept_for: Urgency) {
        let mut idle = turn.server.idle.lock();
        if idle.len() < MAX_IDLE_PER_SERVER
            && let Ok(place) = self.idle_places.clone().try_acquire_owned()
            && let Some(connection) = connection.park()
        {
            idle.push(Idle { connection, since: Instant::now(), kept_for, _place: place });
        }
    }
}

impl Turn {
    /// The most recently used connection, so that the surplus of a burst goes idle and closes.
    pub(crate) fn idle_connection(&self, urgency: Urgency) -> Option<Parked> {
        let mut idle = self.server.idle.lock();
        let next = || {
            let place = (0..idle.len())
                .filter(|&at| idle[at].kept_for <= urgency)
                .max_by_key(|&at| idle[at].kept_for)?;
            Some(idle.remove(place))
        };
        std::iter::from_fn(next)
            .find_map(|mut idle| idle.connection.is_open().then_some(idle.connection))
    }
}

async fn sweep(servers: Weak<Servers>) {
    loop {
        time::sleep(IDLE_TIMEOUT / 3).await;
        let Some(servers) = servers.upgrade() else { return };
        servers.lock().retain(|_, server| {
            let mut idle = server.idle.lock();
            idle.retain_mut(|idle| {
                idle.connection.is_open() && idle.since.elapsed() < IDLE_TIMEOUT
            });
            !idle.is_empty() || Arc::strong_count(server) > 1
        });
    }
}
