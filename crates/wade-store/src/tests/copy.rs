//! Moving a database from SQLite to PostgreSQL.

use super::new_schema;
use crate::{Database, Error, Sqlite, SqliteFile, Store, postgres::Postgres, value::params};

#[test]
fn every_table_is_copied_though_no_code_names_it_and_no_row_is_left_unasked() {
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
    let kept = [
        params!["compressible", "a".repeat(8192), "", ""],
        params!["kept", text(1300), text(1300), text(8192)],
    ];
    let too_long = [params![text(8192), "", "", ""], params!["sum", text(1400), text(1400), ""]];
    for row in too_long.iter().chain(&kept) {
        let sql = "INSERT INTO novelties VALUES (?1, ?2, ?3, ?4)";
        sqlite.transaction(&mut |transaction| transaction.execute(sql, row)).unwrap();
    }
    drop(sqlite);

    let source = SqliteFile::open(&path).unwrap();
    let rows = || postgres.query("SELECT * FROM novelties ORDER BY id", &[]).unwrap();
    let refusal = postgres.copy_from(&source, false, |_| {});
    assert!(matches!(refusal, Err(Error::Refused(why)) if why.contains("2 in `novelties`")));
    assert!(rows().is_empty());

    let copied = postgres.copy_from(&source, true, |_| {}).unwrap();
    assert_eq!(copied.left_behind, [("novelties".to_owned(), 2)].into());
    assert_eq!(rows(), kept);
}
