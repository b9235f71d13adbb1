//! What every table relies on.

use ruma::room_id;
use wade_graph::{EventHash, EventIndex, RoomVersion};

use super::TestDatabase;
use crate::{
    Batch, Error, Store,
    rooms::{ClientTransaction, RoomNumber},
    value::params,
};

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
    for database in TestDatabase::of_each_kind() {
        let store = database.open();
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
}

#[test]
fn every_one_of_many_threads_that_commit_at_once_gets_its_own_outcome() {
    for database in TestDatabase::of_each_kind() {
        let store = &database.open();
        std::thread::scope(|scope| {
            for thread in 0..16 {
                scope.spawn(move || {
                    for room in thread * 10 + 1..thread * 10 + 11 {
                        assert!(
                            store.commit_blocking(adding(room, room)).unwrap() <= store.position()
                        );
                        assert_eq!(store.room_field(RoomNumber(room), "note").unwrap(), Some(room));
                        assert!(matches!(
                            store.commit_blocking(adding(room, 0)),
                            Err(Error::Conflict)
                        ));
                    }
                });
            }
        });
    }
}

#[test]
fn positions_go_on_after_a_restart() {
    for database in TestDatabase::of_each_kind() {
        let before = database.open().commit_blocking(adding(1, 1)).unwrap();

        let store = database.open();
        assert_eq!(store.position(), before);
        assert_eq!(store.rooms().unwrap()[0].id, room_id!("!1:hub"));
        assert!(store.commit_blocking(adding(2, 2)).unwrap() > before);
    }
}

#[test]
fn a_database_from_a_newer_build_is_refused() {
    for database in TestDatabase::of_each_kind() {
        let mut batch = Batch::default();
        batch.push("INSERT INTO migrations VALUES (1000)", params![]);
        database.open().commit_blocking(batch).unwrap();

        assert!(matches!(database.try_open(), Err(Error::TooNew { .. })));
    }
}

/// The database as a build with so many scripts left it, after `change`.
fn make_earlier(database: &impl crate::Database, scripts: usize, change: &'static str) {
    let mut make = |transaction: &mut dyn crate::Transaction| {
        transaction.define("CREATE TABLE migrations (version INTEGER PRIMARY KEY)")?;
        for (version, script) in (1_u64..).zip(&crate::schema::SCRIPTS[..scripts]) {
            transaction.define(script)?;
            transaction.execute("INSERT INTO migrations VALUES (?1)", &[version.into()])?;
        }
        transaction.define(change)
    };
    database.transaction(&mut make).unwrap();
}

#[test]
fn a_database_from_an_early_build_is_refused_and_left_as_it_was() {
    for (scripts, change) in [(22, ""), (23, "ALTER TABLE devices DROP COLUMN last_address")] {
        let database = crate::Sqlite::in_memory().unwrap();
        make_earlier(&database, scripts, change);
        let schema = || crate::Database::query(&database, "SELECT sql FROM sqlite_schema", &[]);
        let before = schema().unwrap();

        let refusal = crate::schema::migrate(&database).unwrap_err();

        assert!(refusal.to_string().contains("an early build"), "{refusal}");
        assert_eq!(schema().unwrap(), before);
    }
}

#[test]
fn an_upgrade_locks_the_accounts_that_only_an_import_had_deactivated() {
    let database = crate::Sqlite::in_memory().unwrap();
    let imported = "
        INSERT INTO accounts (user_id, displayname, is_deactivated)
        VALUES ('@expired:a', 'Ada', 1), ('@closed_since:a', NULL, 1), ('@closed_before:a', 'Bob', 1),
            ('@reopened:a', 'Cy', 0);
        INSERT INTO import_notes VALUES (1, 'accounts that are now deactivated', '@expired:a (expired)'),
            (2, 'accounts that are now deactivated', '@closed_since:a (locked)'),
            (3, 'accounts that are now deactivated', '@reopened:a (locked)')";
    make_earlier(&database, 60, imported);

    let accounts = Store::new(database).unwrap().account_summaries(None).unwrap();

    let mut found = Vec::from_iter(
        accounts.iter().map(|it| (it.user_id.localpart(), it.is_deactivated, it.is_locked)),
    );
    found.sort_unstable();
    let expected = [
        ("closed_before", true, false),
        ("closed_since", true, false),
        ("expired", false, true),
        ("reopened", false, false),
    ];
    assert_eq!(found, expected);
}

#[test]
fn a_file_that_is_no_database_is_named_as_damaged() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("wade.sqlite"), [7; 8192]).unwrap();
    assert!(matches!(Store::open_in(folder.path()), Err(Error::Damaged(_))));
}

#[test]
fn every_redaction_is_found_before_and_after_a_restart() {
    for database in TestDatabase::of_each_kind() {
        let room = RoomNumber(1);
        let target = |n: u32| EventHash(std::array::from_fn(|at| n.to_le_bytes()[at % 4]));
        let finds_all = |store: Store| {
            (0..5000).all(|n| store.redactions(room, target(n)).unwrap() == [EventIndex(n)])
        };
        let (store, mut batch) = (database.open(), Batch::default());
        (0..5000).for_each(|n| batch.add_redaction(room, target(n), EventIndex(n)));
        store.commit_blocking(batch).unwrap();

        assert!(finds_all(store));
        assert!(finds_all(database.open()));
    }
}

#[test]
fn a_value_that_the_database_refuses_fails_its_own_batch_and_no_other() {
    for database in TestDatabase::of_each_kind() {
        let store = database.open();
        let mut bad = adding(2, 2);
        bad.push("INSERT INTO owner VALUES (?1)", params![None::<String>]);
        // Queued together, they are sure to share one commit.
        let [mut first, mut bad] =
            [adding(1, 1), bad].map(|batch| store.committer.enqueue(batch).0);
        store.commit_blocking(adding(3, 3)).unwrap();

        assert!(first.try_recv().unwrap().is_ok());
        assert!(matches!(bad.try_recv().unwrap(), Err(Error::Refused(_))));
        let mut rooms = Vec::from_iter(store.rooms().unwrap().iter().map(|room| room.number.0));
        rooms.sort();
        assert_eq!(rooms, [1, 3]);
    }
}

#[test]
fn transaction_ids_of_any_length_and_with_any_character_are_kept_apart() {
    for database in TestDatabase::of_each_kind() {
        let room = RoomNumber(1);
        let store = database.open();
        // Random, so that PostgreSQL cannot compress it to fit its index.
        let long = hex::encode(rand::random::<[u8; 8192]>());
        let texts =
            ["", "\0", "\u{1}", "\u{1}\u{1}", &"\0".repeat(255), &long, &(long.clone() + "\0")];
        let transactions = texts.map(|text| ClientTransaction {
            user: ruma::owned_user_id!("@ada:hub"),
            device: text.into(),
            scope: text.into(),
            id: text.into(),
        });
        let (events, mut batch) = ((0..).map(EventIndex).zip(transactions), Batch::default());
        events.clone().for_each(|(event, made_by)| batch.add_transaction(room, event, made_by));
        store.commit_blocking(batch).unwrap();

        for (event, made_by) in events {
            assert_eq!(store.event_of_transaction(room, &made_by).unwrap(), Some(event));
            assert_eq!(store.transaction_of_event(room, event).unwrap(), Some(made_by));
        }
    }
}
