//! PostgreSQL lists a table that is being dropped, and then has no size for it.

use std::thread;

use super::new_schema;
use crate::{Database, postgres::Postgres};

const IS_AWAITED: &str = "SELECT 1 FROM pg_locks
    WHERE NOT granted AND pg_backend_pid() = ANY (pg_blocking_pids(pid))";

#[test]
fn a_table_that_is_dropped_while_it_is_measured_is_no_damage() {
    let database = Postgres::open(&new_schema()).unwrap();
    database.transaction(&mut |it| it.define("CREATE TABLE scratch (note TEXT)")).unwrap();

    thread::scope(|scope| {
        let mut measuring = None;
        let dropped = database.transaction(&mut |transaction| {
            transaction.define("DROP TABLE scratch")?;
            measuring = Some(scope.spawn(|| database.bytes_in_use()));
            while transaction.query(IS_AWAITED, &[])?.is_empty() {}
            Ok(())
        });
        dropped.unwrap();
        assert!(measuring.unwrap().join().unwrap().unwrap() > 0);
    });
}
