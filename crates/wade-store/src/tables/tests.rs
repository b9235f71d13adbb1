#![allow(clippy::unwrap_used)]

use std::collections::{BTreeMap, BTreeSet};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use ruma::api::Direction;
use wade_graph::{EventHash, EventIndex, RoomVersion};

use super::{NamedTable, Table};
use crate::{Batch, Limits, Store, numbers::RoomNumber, tests::TestDatabase};

const ROOMS: [RoomNumber; 2] = [RoomNumber(1), RoomNumber(2)];

/// What one room should have.
#[derive(Default)]
struct Model {
    log: BTreeMap<u64, Vec<u8>>,
    pending: BTreeMap<u8, Vec<u8>>,
    hashes: Vec<EventHash>,
    citers: BTreeSet<(EventIndex, EventIndex)>,
}

impl Model {
    fn change(&mut self, room: RoomNumber, batch: &mut Batch, rng: &mut StdRng) {
        let record = Vec::from_iter((0..rng.random_range(9..11)).map(|_| rng.random_range(0..2)));
        let (log_index, name) =
            (rng.random_range(0..200) * [1, 7][rng.random_range(0..2)], rng.random_range(0..9));
        batch.changes.put(Table::Log, room, log_index, record.clone());
        self.log.insert(log_index, record.clone());
        let record = rng.random_bool(0.5).then_some(record);
        batch.changes.set(NamedTable::Pending, room, &[name], record.clone());
        self.pending.remove(&name);
        self.pending.extend(record.map(|record| (name, record)));

        // Many share their fingerprint.
        let (mut hash, index) = (EventHash(rng.random()), EventIndex(self.hashes.len() as u32 + 3));
        hash.0[1..4].fill(0);
        batch.changes.put(Table::Hashes, room, index.0.into(), hash.0.to_vec());
        self.hashes.push(hash);
        let cited = EventIndex(rng.random_range(0..3));
        batch.add_auth_edges(room, &[(cited, index)].into());
        self.citers.insert((cited, index));
    }

    fn assert_is_in(&self, store: &Store, room: RoomNumber, rng: &mut StdRng) {
        let start = rng.random_range(0..300);
        let range = start..start + rng.random_range(0..1200);
        let mut expected =
            Vec::from_iter(self.log.range(range.clone()).map(|(&n, r)| (n, r.clone())));
        assert_eq!(
            Vec::from_iter(store.records(Table::Log, room, range.clone()).unwrap()),
            expected
        );
        for direction in [Direction::Forward, Direction::Backward] {
            let (mut unread, mut found) = (range.clone(), Vec::new());
            while !unread.is_empty() {
                let most = rng.random_range(1..40);
                found
                    .extend(store.stretch(Table::Log, room, &mut unread, direction, most).unwrap());
            }
            assert_eq!(found, expected);
            expected.reverse();
        }
        assert!(
            store.all_named(NamedTable::Pending, room).unwrap().eq(self.pending.values().cloned())
        );
        for (index, &hash) in (3..).zip(&self.hashes).filter(|_| rng.random_bool(0.1)) {
            assert_eq!(store.index_of(room, hash).unwrap(), Some(EventIndex(index)));
            assert_eq!(store.index_of(RoomNumber(3 - room.0), hash).unwrap(), None);
        }
        let mut citers = BTreeSet::new();
        for cited in (0..3).map(EventIndex) {
            let mut after = Some(cited);
            while let Some(some) = after.map(|after| store.citers(room, cited, after).unwrap()) {
                after = some.last().copied();
                citers.extend(some.into_iter().map(|citer| (cited, citer)));
            }
        }
        assert_eq!(citers, self.citers);
    }
}

#[test]
fn what_is_read_does_not_depend_on_filings_sweeps_or_restarts() {
    // Each seed makes many thousands of reads, so only one runs on PostgreSQL.
    let on_sqlite = (0..8).map(|seed| (seed, TestDatabase::sqlite()));
    for (seed, database) in on_sqlite.chain([(0, TestDatabase::postgres())]) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let open = || database.open().within(Limits::TINY);
        let (mut store, mut batch, mut models) =
            (open(), Batch::default(), ROOMS.map(|_| Model::default()));
        for (room, version) in ROOMS.into_iter().zip(RoomVersion::ALL) {
            batch.add_room(room, ruma::room_id!("!room:hub"), version);
        }
        for _ in 0..100 {
            let which = rng.random_range(0..2);
            for _ in 0..[3, 3, 3, 80][rng.random_range(0..4)] {
                models[which].change(ROOMS[which], &mut batch, rng);
            }
            // Whole blocks go, and parts of others.
            if rng.random_bool(0.1) {
                let first = rng.random_range(0..200);
                for number in first..first + 70 {
                    batch.changes.remove(Table::Log, ROOMS[which], number);
                    models[which].log.remove(&number);
                }
            }
            // The cache must not go on saying so.
            let newest = *models[which].hashes.last().unwrap();
            assert_eq!(store.index_of(ROOMS[which], newest).unwrap(), None);
            store.commit_blocking(std::mem::take(&mut batch)).unwrap();
            if rng.random_bool(0.1) {
                drop(store);
                store = open();
            }
            ROOMS
                .iter()
                .zip(&models)
                .for_each(|(&room, model)| model.assert_is_in(&store, room, rng));
        }
        assert!(store.remembered(|memory| memory.ids.has_swept).unwrap());
    }
}

#[test]
fn a_purge_erases_one_room_whether_flushed_or_swept_and_leaves_the_other_and_its_number() {
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    for database in TestDatabase::of_each_kind() {
        let (rng, [kept, purged]) = (&mut StdRng::seed_from_u64(0), ROOMS);
        let (store, mut batch) = (database.open().within(Limits::TINY), Batch::default());
        let mut models = ROOMS.map(|_| Model::default());
        batch.add_room(kept, ruma::room_id!("!kept:hub"), RoomVersion::V12);
        batch.add_room(purged, ruma::room_id!("!purged:hub"), RoomVersion::V12);
        batch.purge_room(purged, ruma::room_id!("!purged:hub"));
        for changes in [600, 600, 600, 1] {
            for (room, model) in ROOMS.into_iter().zip(&mut models) {
                (0..changes).for_each(|_| model.change(room, &mut batch, rng));
            }
            store.commit_blocking(std::mem::take(&mut batch)).unwrap();
        }
        drop(store);
        let store = database.open();
        store.unlist_purged_rooms().unwrap();
        runtime.block_on(store.erase_unlisted_rooms()).unwrap();
        drop(store);

        let store = database.open();
        models[0].assert_is_in(&store, kept, rng);
        Model::default().assert_is_in(&store, purged, rng);
        assert!(store.records(Table::Hashes, purged, 0..2000).unwrap().is_empty());
        let is_found = |&hash| store.rooms_with_event(hash).unwrap().contains(&purged);
        assert!(!models[1].hashes.iter().step_by(20).any(is_found));
        assert!(store.unused_room_number().unwrap() > purged);
    }
}
