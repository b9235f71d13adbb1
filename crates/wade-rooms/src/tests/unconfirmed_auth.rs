//! Commits that fail, and are on the disk all the same.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use futures_util::future::join_all;
use ruma::{UserId, room_id, server_name};
use wade_graph::{Draft, Membership, RoomVersion};
use wade_store::{Database, Error, Result, Sqlite, Store, Transaction, Value};

use super::{
    model::{FOUNDER, Model, identity, message},
    server::Server,
};
use crate::{Arrival, Rooms};

struct Disk {
    database: Sqlite,
    fails_next: Arc<AtomicBool>,
}

impl Database for Disk {
    fn query(&self, sql: &'static str, params: &[Value]) -> Result<Vec<Vec<Value>>> {
        self.database.query(sql, params)
    }

    fn bytes_in_use(&self) -> Result<u64> {
        self.database.bytes_in_use()
    }

    fn reclaim(&self) -> Result<bool> {
        self.database.reclaim()
    }

    fn transaction(&self, work: &mut dyn FnMut(&mut dyn Transaction) -> Result<()>) -> Result<()> {
        self.database.transaction(work)?;
        if self.fails_next.swap(false, Relaxed) {
            Err(Error::Failed("no sync".into()))
        } else {
            Ok(())
        }
    }
}

async fn server() -> (Rooms, Store, Arc<AtomicBool>) {
    let fails_next = Arc::<AtomicBool>::default();
    let disk = Disk { database: Sqlite::in_memory().unwrap(), fails_next: fails_next.clone() };
    let store = Store::new(disk).unwrap();
    let rooms = Rooms::open(store.clone(), identity(server_name!("hub")).into()).await.unwrap();
    (rooms, store, fails_next)
}

#[tokio::test]
async fn equal_rooms_that_are_created_at_once_each_run_once_though_a_commit_fails() {
    let (rooms, store, fails_next) = server().await;
    let founder = UserId::parse(FOUNDER).unwrap();
    let join = Draft::membership(&founder, &founder, Membership::Join, Default::default());
    let create =
        |_| rooms.create(RoomVersion::V12, founder.clone(), Default::default(), vec![join.clone()]);
    fails_next.store(true, Relaxed);
    let created = Vec::from_iter(join_all((0..40).map(create)).await.into_iter().flatten());
    assert!((1..40).contains(&created.len()));

    let on_disk = store.rooms().unwrap();
    assert_eq!(BTreeSet::from_iter(on_disk.iter().map(|room| &room.id)).len(), 40);
    for record in on_disk {
        assert_eq!(rooms.get(&record.id).unwrap().number(), record.number);
    }
    for room in created {
        room.send(message(FOUNDER, "Hello"), None).await.unwrap();
        for running in [rooms.get(room.id()), rooms.numbered(room.number())] {
            assert_eq!(running.unwrap().status().position, room.status().position);
        }
    }
}

#[tokio::test]
async fn a_room_never_shows_a_position_that_the_store_has_not_reached() {
    let (rooms, store, fails_next) = server().await;
    let founder = UserId::parse(FOUNDER).unwrap();
    let join = Draft::membership(&founder, &founder, Membership::Join, Default::default());
    let room =
        rooms.create(RoomVersion::V12, founder, Default::default(), vec![join]).await.unwrap();
    let before = room.status().position;

    fails_next.store(true, Relaxed);
    room.send(message(FOUNDER, "Hello"), None).await.unwrap_err();
    let status = room.until(|status| status.position > before).await;
    assert!(status.position <= store.position());
}

#[tokio::test]
async fn a_room_whose_first_commit_failed_can_still_be_joined() {
    let (rooms, _, fails_next) = server().await;
    fails_next.store(true, Relaxed);
    assert!(rooms.prepare(room_id!("!room:far"), RoomVersion::V12).await.is_err());
    assert!(rooms.prepare(room_id!("!room:far"), RoomVersion::V12).await.is_ok());
}

#[test]
fn content_that_a_commit_has_restored_is_shown_though_the_commit_reported_a_failure() {
    let (mut model, fails_next) = (Model::new(RoomVersion::V11, 1), Arc::<AtomicBool>::default());
    let disk = Disk { database: Sqlite::in_memory().unwrap(), fails_next: fails_next.clone() };
    let mut server = Server::founding(&Store::new(disk).unwrap(), "elsewhere", &model);
    model.order[1..].iter().for_each(|id| server.push(&model, id));
    let hello = model.add(message(FOUNDER, "Hello"));
    server.push_redacted(&model, &hello);

    let intact = vec![model[&hello].event.clone()];
    server.engine.receive(intact, server_name!("hub"), Arrival::Pushed).unwrap();
    fails_next.store(true, Relaxed);
    server.engine.commit().unwrap_err();

    assert!(server.view().find(&hello).unwrap().unwrap().content().get().contains("Hello"));
}
