//! A bounded number of connections, shared by thousands of callers.
//!
//! While the budget allows, every caller keeps a connection of its own, so that a destination
//! carries as many as it would among real peers. Beyond that, callers take turns on them.

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
};

use bytes::Bytes;
use http_body_util::Full;
use hyper::client::conn::http1::SendRequest;
use parking_lot::Mutex;
use ruma::{OwnedServerName, ServerName};
use tokio::sync::Notify;

/// A destination's share of the budget, however many destinations there are.
const LEAST_SHARE: usize = 4;

pub(super) type Connection = SendRequest<Full<Bytes>>;

pub(super) struct Pool {
    budget: usize,
    destinations: Mutex<HashMap<OwnedServerName, Destination>>,
}

#[derive(Default)]
struct Destination {
    /// Longest unused first, each with its last caller.
    idle: VecDeque<(OwnedServerName, Connection)>,
    leased: usize,
    lease_ended: Arc<Notify>,
}

/// The right to one connection to a destination.
pub(super) struct Lease<'a> {
    pool: &'a Pool,
    to: &'a ServerName,
}

impl Pool {
    pub(super) fn new(budget: usize) -> Self {
        Self { budget, destinations: Mutex::default() }
    }

    /// Waits for a turn. Without a connection to go with it, the caller opens one.
    pub(super) async fn lease<'a>(
        &'a self,
        from: &ServerName,
        to: &'a ServerName,
    ) -> (Lease<'a>, Option<Connection>) {
        loop {
            match self.try_lease(from, to) {
                Ok(connection) => return (Lease { pool: self, to }, connection),
                Err(lease_ended) => lease_ended.notified().await,
            }
        }
    }

    fn try_lease(
        &self,
        from: &ServerName,
        to: &ServerName,
    ) -> Result<Option<Connection>, Arc<Notify>> {
        let mut destinations = self.destinations.lock();
        if !destinations.contains_key(to) {
            let share = self.share(destinations.len() + 1);
            destinations.values_mut().for_each(|destination| destination.shrink_to(share));
        }
        let share = self.share(destinations.len() + usize::from(!destinations.contains_key(to)));
        let destination = destinations.entry(to.to_owned()).or_default();
        if destination.leased >= share {
            return Err(destination.lease_ended.clone());
        }
        destination.leased += 1;

        let idle = &mut destination.idle;
        while idle.pop_front_if(|(_, connection)| connection.is_closed()).is_some() {}
        let own = idle.iter().rposition(|(caller, _)| caller == from);
        let borrowed = (destination.leased + idle.len() > share).then_some(0);
        Ok(own.or(borrowed).and_then(|at| idle.remove(at)).map(|(_, connection)| connection))
    }

    fn share(&self, destinations: usize) -> usize {
        LEAST_SHARE.max(self.budget / destinations)
    }
}

impl Destination {
    fn shrink_to(&mut self, share: usize) {
        let excess = (self.leased + self.idle.len()).saturating_sub(share);
        self.idle.drain(..excess.min(self.idle.len()));
    }
}

impl Lease<'_> {
    pub(super) fn give_back(self, caller: &ServerName, connection: Connection) {
        if let Some(destination) = self.pool.destinations.lock().get_mut(self.to) {
            destination.idle.push_back((caller.to_owned(), connection));
        }
    }
}

impl Drop for Lease<'_> {
    fn drop(&mut self) {
        let mut destinations = self.pool.destinations.lock();
        let share = self.pool.share(destinations.len());
        if let Some(destination) = destinations.get_mut(self.to) {
            destination.leased -= 1;
            destination.shrink_to(share);
            destination.lease_ended.notify_one();
        }
    }
}
