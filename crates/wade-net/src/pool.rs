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

use crate::connect::{Connection, MAX_CONNECTIONS};

/// Requests in flight to one server, so that a silent one cannot take every socket.
const MAX_PER_SERVER: usize = 32;

const MAX_IDLE_PER_SERVER: usize = 8;

/// When this many are idle, the next is closed in place of the oldest: fan-out visits servers in
/// a cycle, where evicting the least recently used would miss every time.
const MAX_IDLE: usize = MAX_CONNECTIONS / 2;

const IDLE_TIMEOUT: Duration = Duration::from_secs(90);

type Servers = Mutex<HashMap<OwnedServerName, Arc<Server>>>;

pub(crate) struct Pool {
    servers: Arc<Servers>,
    idle_places: Arc<Semaphore>,
    sweeper: Once,
}

struct Server {
    turns: Arc<Semaphore>,
    idle: Mutex<Vec<Idle>>,
}

struct Idle {
    connection: Connection,
    since: Instant,
    _place: OwnedSemaphorePermit,
}

/// The right to have one request in flight to a server.
pub(crate) struct Turn {
    server: Arc<Server>,
    _permit: OwnedSemaphorePermit,
}

impl Pool {
    pub(crate) fn new() -> Self {
        let idle_places = Arc::new(Semaphore::new(MAX_IDLE));
        Self { servers: Arc::default(), idle_places, sweeper: Once::new() }
    }

    pub(crate) async fn turn(&self, name: &ServerName) -> Turn {
        self.sweeper.call_once(|| {
            spawn_service("idle connections", sweep(Arc::downgrade(&self.servers)));
        });
        let server = Arc::clone(self.servers.lock().entry(name.to_owned()).or_insert_with(|| {
            Arc::new(Server {
                turns: Semaphore::new(MAX_PER_SERVER).into(),
                idle: Mutex::default(),
            })
        }));
        let permit = server.turns.clone().acquire_owned().await.expect("it is never closed");
        Turn { server, _permit: permit }
    }

    /// Ends a turn whose answer was read to its end, which leaves the connection fit for another.
    pub(crate) fn keep(&self, turn: Turn, connection: Connection) {
        let mut idle = turn.server.idle.lock();
        if idle.len() < MAX_IDLE_PER_SERVER
            && let Ok(place) = self.idle_places.clone().try_acquire_owned()
        {
            idle.push(Idle { connection, since: Instant::now(), _place: place });
        }
    }
}

impl Turn {
    /// The most recently used connection, so that the surplus of a burst goes idle and closes.
    pub(crate) fn idle_connection(&self) -> Option<Connection> {
        let mut idle = self.server.idle.lock();
        std::iter::from_fn(|| idle.pop()).map(|idle| idle.connection).find(Connection::is_open)
    }
}

async fn sweep(servers: Weak<Servers>) {
    loop {
        time::sleep(IDLE_TIMEOUT / 3).await;
        let Some(servers) = servers.upgrade() else { return };
        servers.lock().retain(|_, server| {
            let mut idle = server.idle.lock();
            idle.retain(|idle| idle.connection.is_open() && idle.since.elapsed() < IDLE_TIMEOUT);
            !idle.is_empty() || Arc::strong_count(server) > 1
        });
    }
}
