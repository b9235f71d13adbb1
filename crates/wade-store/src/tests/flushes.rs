//! What a reader finds between a flush and the moment at which memory has followed it.

use std::sync::{Arc, OnceLock};

use ruma::api::Direction;

use crate::{
    Batch, Database, Limits, Result, Sqlite, Store, Transaction, Value, rooms::RoomNumber,
    tables::Table,
};

const ROOM: RoomNumber = RoomNumber(1);

type Reader = Box<dyn Fn() + Send + Sync>;

/// Lets a reader in just after each commit.
struct Watched {
    database: Sqlite,
    is_remote: bool,
    reader: Arc<OnceLock<Reader>>,
}

impl Database for Watched {
    fn query(&self, sql: &'static str, params: &[Value]) -> Result<Vec<Vec<Value>>> {
        self.database.query(sql, params)
    }

    fn is_remote(&self) -> bool {
        self.is_remote
    }

    fn bytes_in_use(&self) -> Result<u64> {
        self.database.bytes_in_use()
    }

    fn reclaim(&self) -> Result<bool> {
        self.database.reclaim()
    }

    fn transaction(&self, work: &mut dyn FnMut(&mut dyn Transaction) -> Result<()>) -> Result<()> {
        self.database.transaction(work).inspect(|()| self.reader.get().iter().for_each(|it| it()))
    }
}

#[test]
fn whoever_has_found_a_row_of_the_log_also_finds_its_event() {
    const TABLES: [Table; 3] = [Table::Events, Table::Hashes, Table::EventMeta];
    for is_remote in [false, true] {
        let (folder, reader) = (tempfile::tempdir().unwrap(), Arc::new(OnceLock::<Reader>::new()));
        let database = Sqlite::open(&folder.path().join(Sqlite::FILE)).unwrap();
        let store = Store::new(Watched { database, is_remote, reader: reader.clone() }).unwrap();
        let store = store.within(Limits { unflushed_bytes: 0, ..Limits::SERVING });
        let flush = |number| {
            let mut batch = Batch::default();
            for table in TABLES.into_iter().chain([Table::Log]) {
                batch.changes.put(table, ROOM, number, vec![number as u8; 32]);
            }
            store.commit_blocking(batch).unwrap();
        };
        flush(0);
        let (same, found) = (store.clone(), Arc::new(OnceLock::new()));
        let findings = found.clone();
        reader.get_or_init(|| {
            Box::new(move || {
                let mut all = 0..1 << 20;
                let rows = same.stretch(Table::Log, ROOM, &mut all, Direction::Backward, 1);
                let (last, _) = rows.unwrap()[0];
                let has = |table| {
                    same.record(table, ROOM, last).unwrap().is_some()
                        && same.records(table, ROOM, 0..=last).unwrap().contains_key(&last)
                };
                findings.set((last, TABLES.map(has))).unwrap();
            })
        });

        flush(1);

        assert_eq!(found.get(), Some(&(1, [true; 3])), "remote: {is_remote}");
    }
}
