//! How often a room's writer waits for the database, which may be milliseconds away.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use wade_graph::RoomVersion;
use wade_store::{Database, Limits, Result, Sqlite, Store, Transaction, Value};

use super::{
    model::{FOUNDER, Model, message},
    server::{SMALL_STEPS, Server},
};
use crate::{cache::ReadCache, engine::Engine, tuning::Tuning};

/// Counts the reads that would each be a round trip.
struct Counted(Sqlite, Arc<AtomicUsize>);

impl Database for Counted {
    fn query(&self, sql: &'static str, params: &[Value]) -> Result<Vec<Vec<Value>>> {
        self.1.fetch_add(1, Relaxed);
        self.0.query(sql, params)
    }

    fn query_each(&self, sql: &'static str, each: &[Vec<Value>]) -> Result<Vec<Vec<Value>>> {
        self.1.fetch_add(usize::from(!each.is_empty()), Relaxed);
        self.0.query_each(sql, each)
    }

    fn bytes_in_use(&self) -> Result<u64> {
        self.0.bytes_in_use()
    }

    fn reclaim(&self) -> Result<bool> {
        self.0.reclaim()
    }

    fn transaction(&self, work: &mut dyn FnMut(&mut dyn Transaction) -> Result<()>) -> Result<()> {
        self.0.transaction(work)
    }
}

fn counted_store() -> (tempfile::TempDir, Store, Arc<AtomicUsize>) {
    let (folder, reads) = (tempfile::tempdir().unwrap(), Arc::<AtomicUsize>::default());
    let sqlite = Sqlite::open(&folder.path().join(Sqlite::FILE)).unwrap();
    let store = Store::new(Counted(sqlite, reads.clone())).unwrap().within(Limits::TINY);
    (folder, store, reads)
}

#[test]
fn the_first_event_after_a_start_does_not_read_those_since_a_gap_one_by_one() {
    const MESSAGES: usize = 300;
    const RARE_FLUSHES: Tuning = Tuning { sender_order_flush_every: 8192, ..SMALL_STEPS };
    let (_folder, store, reads) = counted_store();
    let mut model = Model::new(RoomVersion::V12, 1);
    let Server { engine, .. } = Server::founding(&store, "watcher", &model);
    let cache = ReadCache { tuning: &RARE_FLUSHES, ..engine.base.cache().clone() };
    let mut server = Server::from(Engine::load(cache, engine.identity().clone()).unwrap());
    model.order.iter().for_each(|id| server.push(&model, id));

    model.add(message(FOUNDER, "served by nobody"));
    let skip = model.add(message(FOUNDER, "across"));
    server.push(&model, &skip);
    server.supply_state(&model, &skip);
    for _ in 0..MESSAGES {
        let id = model.add(message(FOUNDER, "hello"));
        server.push(&model, &id);
    }

    server.restart();
    reads.store(0, Relaxed);
    let first = model.add(message(FOUNDER, "hello again"));
    server.push(&model, &first);

    let reads = reads.load(Relaxed);
    assert!(reads < MESSAGES / 5, "{reads} reads");
}

#[test]
fn pending_events_that_overflow_the_cache_are_not_read_back() {
    const MESSAGES: usize = 160;
    let (_folder, store, reads) = counted_store();
    let mut model = Model::new(RoomVersion::V12, 1);
    let mut server = Server::founding(&store, "watcher", &model);
    model.order.iter().for_each(|id| server.push(&model, id));
    let lost = model.add(message(FOUNDER, "served by nobody"));
    for _ in 0..MESSAGES {
        let id = model.add(message(FOUNDER, &"x".repeat(60_000)));
        server.push(&model, &id);
    }

    for when in ["before", "after"] {
        reads.store(0, Relaxed);
        server.engine.report_lost(std::slice::from_ref(&lost));
        server.engine.advance_while(|| true).unwrap();
        assert_eq!(server.engine.status().cut_off, MESSAGES);
        let reads = reads.load(Relaxed);
        assert!(reads < MESSAGES / 10, "{reads} reads {when} a restart");
        server.restart();
    }
}
