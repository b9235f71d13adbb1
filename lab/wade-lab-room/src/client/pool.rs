//! Each caller's idle connections to each destination, kept as a server of its own would keep them.

use std::{
    collections::HashMap,
    hash::{BuildHasher, RandomState},
};

use bytes::Bytes;
use http_body_util::Full;
use hyper::client::conn::http1::SendRequest;
use parking_lot::Mutex;
use ruma::{OwnedServerName, ServerName};

/// As many as Synapse keeps.
const MAX_IDLE: usize = 5;
/// Every thread is here for every request, so they do not all share one lock.
const SHELVES: usize = 256;

pub(super) type Connection = SendRequest<Full<Bytes>>;

/// The caller, and the destination.
pub(super) type Pair = (OwnedServerName, OwnedServerName);

type Shelf = Mutex<HashMap<Pair, Vec<Connection>>>;

pub(super) struct Pool {
    shelves: Vec<Shelf>,
    hasher: RandomState,
}

impl Pool {
    pub(super) fn new() -> Self {
        let shelves = Vec::from_iter((0..SHELVES).map(|_| Shelf::default()));
        Self { shelves, hasher: RandomState::new() }
    }

    pub(super) fn take(&self, pair: &Pair) -> Option<Connection> {
        let mut shelf = self.shelf(&pair.0).lock();
        let idle = shelf.get_mut(pair)?;
        idle.retain(|connection| !connection.is_closed());
        idle.pop()
    }

    pub(super) fn keep(&self, pair: Pair, connection: Connection) {
        let mut shelf = self.shelf(&pair.0).lock();
        let idle = shelf.entry(pair).or_default();
        if idle.len() < MAX_IDLE {
            idle.push(connection);
        }
    }

    fn shelf(&self, caller: &ServerName) -> &Shelf {
        &self.shelves[self.hasher.hash_one(caller) as usize % SHELVES]
    }
}
