//! The right to write is checked in the database, whatever a process believes about its lease.

use std::iter;

use wade_lab_postgres::Cluster;

use super::new_schema;
use crate::{
    Database, Error, Result, Store, Transaction,
    postgres::{Address, Candidate, Postgres},
};

fn write(transaction: &mut dyn Transaction) -> Result<()> {
    transaction.execute("INSERT INTO wade_secrets VALUES ('name', 'secret')", &[])?;
    transaction.wait()
}

/// Takes the lease at once, as if the holder's clock had stood still while it ran out.
fn take_over(url: &str) -> Postgres {
    Cluster::shared().sql(url, "UPDATE wade_lease SET is_held = false").unwrap();
    open(url)
}

fn open(url: &str) -> Postgres {
    Postgres::open(&Address::new(url, &[]).unwrap()).unwrap()
}

#[test]
fn a_database_in_use_is_not_opened_until_it_is_released() {
    let address = new_schema();
    let first = Postgres::open(&address).unwrap();
    assert!(matches!(Postgres::open(&address), Err(Error::NotActive)));
    drop(first);
    assert!(Postgres::open(&address).is_ok());
}

#[test]
fn a_process_that_has_been_replaced_cannot_commit() {
    let url = Cluster::shared().new_schema().unwrap();
    let (old, new) = (open(&url), take_over(&url));
    assert!(matches!(old.transaction(&mut write), Err(Error::NotActive)));
    assert_eq!(new.secret("name").unwrap(), None);
}

#[test]
fn a_transaction_that_is_open_during_a_takeover_neither_delays_it_nor_commits() {
    let url = Cluster::shared().new_schema().unwrap();
    let mut new = None;
    let outcome = open(&url).transaction(&mut |transaction| {
        write(transaction)?;
        new = Some(take_over(&url));
        Ok(())
    });
    assert!(matches!(outcome, Err(Error::NotActive)));
    assert_eq!(new.unwrap().secret("name").unwrap(), None);
}

#[test]
fn a_process_steps_down_when_the_database_has_lost_a_commit() {
    let url = Cluster::shared().new_schema().unwrap();
    let postgres = open(&url);
    postgres.set_secret("lost", "secret").unwrap();
    Cluster::shared().sql(&url, "UPDATE wade_writer SET last_commit = last_commit - 1").unwrap();
    assert!(matches!(postgres.transaction(&mut write), Err(Error::NotActive)));
}

/// To a reader, that is how a former primary looks once its successor has had a commit.
#[test]
fn nothing_is_read_from_a_server_that_lacks_the_last_commit() {
    let url = Cluster::shared().new_schema().unwrap();
    let postgres = open(&url);
    assert_eq!(postgres.secret("new").unwrap(), None);
    postgres.set_secret("new", "secret").unwrap();
    // The lease is renewed at the successor. A renewal that met the loss would end it before the read.
    let undo = "BEGIN;
        ALTER TABLE wade_writer RENAME TO successor;
        CREATE VIEW wade_writer AS SELECT term,
            last_commit - (current_query() NOT LIKE 'UPDATE wade_lease%')::INT AS last_commit
            FROM successor;
        DELETE FROM wade_secrets;
        COMMIT";
    Cluster::shared().sql(&url, undo).unwrap();
    let read = postgres.secret("new");
    assert!(matches!(read, Err(Error::Unavailable(_))), "{read:?}");
}

#[tokio::test]
async fn only_a_process_that_saw_its_predecessor_at_work_inherits_its_checks() {
    let (address, room) = (new_schema(), ruma::room_id!("!room:hub"));
    let first = Postgres::open(&address).unwrap();
    Store::new(first.clone()).unwrap().mark_as_checked(room).await.unwrap();

    let mut standby = Candidate::new(&address);
    assert!(standby.try_acquire().unwrap().is_none());
    first.lease().release();
    let lease = iter::repeat_with(|| standby.try_acquire().unwrap()).flatten().next().unwrap();
    assert!(Store::new(Postgres::new(lease.clone()).unwrap()).unwrap().is_checked(room).unwrap());

    // While nobody was watching, the database may have been put back.
    lease.release();
    assert!(!Store::new(Postgres::open(&address).unwrap()).unwrap().is_checked(room).unwrap());
}
