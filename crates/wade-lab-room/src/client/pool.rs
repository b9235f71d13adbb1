//! A bounded number of connections, shared by thousands of callers.
//!
//! While the budget allows, every caller keeps a connection of its own, so that a destination
//! carries as many as it would among real peers. Beyond that, callers take turns on them. A
//! destination that is slow to answer may outgrow its share at the cost of others' idle connections,
//! or the very event that it is waiting for could be kept from it.

use std::{
    collections::{HashMap, VecDeque},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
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
    waits: AtomicU64,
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
        Self { budget, waits: AtomicU64::new(0), destinations: Mutex::default() }
    }

    /// How often a caller has had to wait for a turn.
    pub(super) fn waits(&self) -> u64 {
        self.waits.load(Ordering::Relaxed)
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
                Err(lease_ended) => {
                    self.waits.fetch_add(1, Ordering::Relaxed);
                    lease_ended.notified().await;
                }
            }
        }
    }

    fn try_lease(
        &self,
        from: &ServerName,
        to: &ServerName,
    ) -> Result<Option<Connection>, Arc<Notify>> {
        let mut destinations = self.destinations.lock();
        let count = destinations.len() + usize::from(!destinations.contains_key(to));
        let share = LEAST_SHARE.max(self.budget / count);
        if let Some(full) = destinations.get(to).filter(|it| it.leased >= share)
            && destinations.values().map(|it| it.leased).sum::<usize>() >= self.budget / 2
        {
            return Err(full.lease_ended.clone());
        }
        let Destination { idle, leased, .. } = destinations.entry(to.to_owned()).or_default();
        *leased += 1;

        while idle.pop_front_if(|(_, connection)| connection.is_closed()).is_some() {}
        let own = idle.iter().rposition(|(caller, _)| caller == from);
        let borrowed = (*leased + idle.len() > share).then_some(0);
        let connection = own.or(borrowed).and_then(|at| idle.remove(at));
        if connection.is_none() {
            let open: usize = destinations.values().map(|it| it.leased + it.idle.len()).sum();
            for _ in self.budget.max(share * count)..open {
                let richest = destinations.values_mut().max_by_key(|it| it.idle.len());
                richest.and_then(|it| it.idle.pop_front());
            }
        }
        Ok(connection.map(|(_, connection)| connection))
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
        if let Some(destination) = self.pool.destinations.lock().get_mut(self.to) {
            destination.leased -= 1;
            destination.lease_ended.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_destination_outgrows_its_share_but_takes_nobody_elses() {
        let pool = Pool::new(100);
        let names: Vec<OwnedServerName> =
            (0..10).map(|n| format!("server{n}").try_into().unwrap()).collect();
        let lease = |to: usize| pool.try_lease(&names[0], &names[to]).is_ok();
        assert!((0..10).all(lease));

        let further = |to| (0..100).take_while(|_| lease(to)).count();
        assert_eq!([1, 2].map(further), [40, 9]);
    }
}
