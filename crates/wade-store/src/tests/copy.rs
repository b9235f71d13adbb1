//! Moving a database from SQLite to PostgreSQL.

use super::new_schema;
use crate::{Database, Sqlite, SqliteFile, Store, postgres::Postgres, value::params};

#[test]
fn every_table_is_copied_though_no_code_names_it_and_only_keys_too_long_to_index_are_left() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join(Sqlite::FILE);
    drop(Store::open_in(folder.path()).unwrap());
    let (sqlite, postgres) = (Sqlite::open(&path).unwrap(), Postgres::open(&new_schema()).unwrap());
    let schema = "CREATE TABLE novelties (id TEXT PRIMARY KEY, owner TEXT, kind TEXT, body TEXT);
                  CREATE INDEX novelties_by_owner ON novelties (owner, kind)";
    for database in [&sqlite as &dyn Database, &postgres] {
        database.transaction(&mut |transaction| transaction.define(schema)).unwrap();
    }
    // Random, so that PostgreSQL cannot compress it to fit its index.
    let text = |bytes: usize| hex::encode(rand::random::<[u8; 4096]>())[..bytes].to_owned();
    let kept = params!["kept", text(1300), text(1300), text(8192)];
    let too_long = [params![text(8192), "", "", ""], params!["sum", text(1400), text(1400), ""]];
    for row in too_long.iter().chain([&kept]) {
        let sql = "INSERT INTO novelties VALUES (?1, ?2, ?3, ?4)";
        sqlite.transaction(&mut |transaction| transaction.execute(sql, row)).unwrap();
    }
    drop(sqlite);

    let copied = postgres.copy_from(&SqliteFile::open(&path).unwrap(), |_| {}).unwrap();
    assert_eq!(copied.left_behind, [("novelties".to_owned(), 2)].into());
    assert_eq!(postgres.query("SELECT * FROM novelties", &[]).unwrap(), [kept]);
}
