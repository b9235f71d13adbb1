//! What every table relies on.

#![allow(clippy::unwrap_used)]

use ruma::room_id;
use wade_graph::{EventHash, EventIndex, RoomVersion};
use wade_store::{Batch, Database, Error, Sqlite, Store, rooms::RoomNumber};

fn adding(number: u32, field: u32) -> Batch {
    let mut batch = Batch::default();
    batch.set_room_field(RoomNumber(field), "note", &field);
    batch.add_room(
        RoomNumber(number),
        &ruma::RoomId::parse(format!("!{number}:hub")).unwrap(),
        RoomVersion::V11,
    );
    batch
}

#[tokio::test]
async fn a_conflict_undoes_its_own_batch_and_no_other() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open_in(folder.path()).unwrap();
    let (first, clash, last) = tokio::join!(
        store.commit(adding(1, 1)),
        store.commit(adding(1, 2)),
        store.commit(adding(3, 3))
    );

    assert!(matches!(clash, Err(Error::Conflict)));
    assert!(first.unwrap() < *last.as_ref().unwrap());
    assert_eq!(store.position(), last.unwrap());
    let fields = [1, 2, 3].map(|n| store.room_field::<u32>(RoomNumber(n), "note").unwrap());
    assert_eq!(fields, [Some(1), None, Some(3)]);
}

#[test]
fn positions_go_on_after_a_restart() {
    let folder = tempfile::tempdir().unwrap();
    let before = Store::open_in(folder.path()).unwrap().commit_blocking(adding(1, 1)).unwrap();

    let store = Store::open_in(folder.path()).unwrap();
    assert_eq!(store.position(), before);
    assert_eq!(store.rooms().unwrap()[0].id, room_id!("!1:hub"));
    assert!(store.commit_blocking(adding(2, 2)).unwrap() > before);
}

#[test]
fn a_database_from_a_newer_build_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    drop(Store::open_in(folder.path()).unwrap());
    let database = Sqlite::open(&folder.path().join("wade.sqlite")).unwrap();
    database.transaction(&mut |t| t.execute("INSERT INTO migrations VALUES (1000)", &[])).unwrap();

    assert!(matches!(Store::new(database), Err(Error::TooNew { .. })));
}

#[test]
fn a_file_that_is_no_database_is_named_as_damaged() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("wade.sqlite"), [7; 8192]).unwrap();
    assert!(matches!(Store::open_in(folder.path()), Err(Error::Damaged(_))));
}

#[test]
fn every_redaction_is_found_before_and_after_a_restart() {
    let (folder, room) = (tempfile::tempdir().unwrap(), RoomNumber(1));
    let target = |n: u32| EventHash(std::array::from_fn(|at| n.to_le_bytes()[at % 4]));
    let finds_all = |store: Store| {
        (0..5000).all(|n| store.redactions(room, target(n)).unwrap() == [EventIndex(n)])
    };
    let (store, mut batch) = (Store::open_in(folder.path()).unwrap(), Batch::default());
    (0..5000).for_each(|n| batch.add_redaction(room, target(n), EventIndex(n)));
    store.commit_blocking(batch).unwrap();

    assert!(finds_all(store));
    assert!(finds_all(Store::open_in(folder.path()).unwrap()));
}
