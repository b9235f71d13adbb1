//! Copying a whole SQLite database into PostgreSQL, and checking the copy.

use std::{collections::BTreeMap, fmt::Write, mem};

use bytes::Bytes;
use futures_util::SinkExt;
use sha2::{Digest, Sha256};

use super::{Postgres, dialect::escape, writer::Open};
use crate::{Database, Error, Result, SqliteFile, Value, schema};

/// How much of a table is in memory on its way in, and on its way back for the check.
const BYTES_AT_ONCE: usize = 1 << 20;
const ROWS_AT_ONCE: usize = 512;

/// What the columns of one index surely hold. PostgreSQL allows 2,704 bytes, compressed and with its own headers.
const MAX_KEY_BYTES: usize = 2600;

/// It is kept with the secrets, whose table a copy does not replace.
const UNFINISHED_MOVE: &str = "unfinished-move";

#[derive(Debug, Default)]
pub struct Copied {
    pub rows: u64,
    /// By table, the number of rows whose keys no index of PostgreSQL can hold.
    pub left_behind: BTreeMap<String, u64>,
}

/// How far a copy has come. Each row counts twice: when it is copied, and when it is checked.
#[derive(Clone, Copy, Debug)]
pub struct Progress<'a> {
    pub table: &'a str,
    pub done: u64,
    pub total: u64,
}

impl Postgres {
    /// Until [`Self::finish_move`] the database is only a copy, and `server_name` may have gone on without it.
    pub fn begin_move(&self, server_name: &str) -> Result<()> {
        self.set_secret(UNFINISHED_MOVE, server_name)
    }

    /// The name of the server whose move has begun and not finished.
    pub fn unfinished_move(&self) -> Result<Option<String>> {
        self.secret(UNFINISHED_MOVE)
    }

    pub fn finish_move(&self) -> Result<()> {
        let sql = "DELETE FROM wade_secrets WHERE name = ?1";
        self.transaction(&mut |transaction| transaction.execute(sql, &[UNFINISHED_MOVE.into()]))
    }

    /// Replaces the content of every table with that in `source`, whose schema must be up to date.
    /// It is one transaction, which commits only if every table reads back as it was written.
    /// Unless it `may_leave_rows`, one whose key is too long for an index ends it in [`Error::Refused`].
    pub fn copy_from(
        &self,
        source: &SqliteFile,
        may_leave_rows: bool,
        mut report: impl FnMut(Progress<'_>),
    ) -> Result<Copied> {
        schema::migrate(self)?;
        let tables = source.tables()?;
        let rows: u64 = tables.iter().map(|(_, rows)| rows).sum();
        let (mut done, mut copied) = (0, Copied { rows, ..Copied::default() });
        self.0.writer.lock().transaction(|to| {
            for (table, _) in &tables {
                let mut count_row = || {
                    done += 1;
                    report(Progress { table, done, total: 2 * rows });
                };
                let in_table = |error| Error::Failed(format!("table `{table}`: {error}"));
                let (written, left_behind) =
                    write(source, table, to, &mut count_row).map_err(in_table)?;
                copied.rows -= left_behind;
                copied.left_behind.extend((left_behind > 0).then(|| (table.clone(), left_behind)));
                if read_back(table, to, &mut count_row).map_err(in_table)? != written {
                    return Err(Error::Failed(format!(
                        "the copy of `{table}` differs from the original"
                    )));
                }
            }
            if may_leave_rows || copied.left_behind.is_empty() {
                return Ok(());
            }
            let tables = copied.left_behind.iter().map(|(it, rows)| format!("{rows} in `{it}`"));
            let tables = Vec::from_iter(tables).join(", ");
            Err(Error::Refused(format!("some rows' keys are too long for PostgreSQL ({tables})")))
        })?;
        Ok(copied)
    }
}

/// A checksum of a table's rows that does not depend on their order.
#[derive(Default, PartialEq, Eq)]
struct Checksum(u128);

impl Checksum {
    fn add(&mut self, row: &[Value]) {
        let hash: [u8; 32] = Sha256::digest(crate::value::pack(&row)).into();
        let half = hash.first_chunk().expect("a hash has 32 bytes");
        self.0 = self.0.wrapping_add(u128::from_le_bytes(*half));
    }
}

/// Also returns how many rows it left behind.
fn write(
    source: &SqliteFile,
    table: &str,
    to: &mut Open<'_>,
    count_row: &mut impl FnMut(),
) -> Result<(Checksum, u64)> {
    let (lease, client) = (to.lease, &to.connection.client);
    let mut sink = lease.run(async {
        // The schema's own scripts have put rows into some tables.
        client.batch_execute(&format!("DELETE FROM \"{table}\"")).await?;
        Ok(Box::pin(client.copy_in(&format!("COPY \"{table}\" FROM STDIN")).await?))
    })?;
    let (mut checksum, mut lines) = (Checksum::default(), String::new());
    let (indexes, mut has_long_keys, mut left_behind) = (source.indexes(table)?, false, 0);
    let has_long_key = |row: &[Value]| {
        let key_bytes = |index: &Vec<usize>| index.iter().map(|&at| size(&row[at])).sum::<usize>();
        indexes.iter().any(|index| key_bytes(index) > MAX_KEY_BYTES)
    };
    source.each_row(table, |row| {
        if has_long_key(&row) {
            has_long_keys = true;
            return Ok(());
        }
        checksum.add(&row);
        add_line(&mut lines, &row);
        count_row();
        if lines.len() >= BYTES_AT_ONCE {
            lease.run(async { Ok(sink.send(Bytes::from(mem::take(&mut lines))).await?) })?;
        }
        Ok(())
    })?;
    lease.run(async {
        sink.send(Bytes::from(lines)).await?;
        Ok(sink.as_mut().finish().await?)
    })?;
    if has_long_keys {
        source.each_row(table, |row| {
            if has_long_key(&row) {
                match insert_if_it_fits(table, &row, to)? {
                    true => checksum.add(&row),
                    false => left_behind += 1,
                }
                count_row();
            }
            Ok(())
        })?;
    }
    Ok((checksum, left_behind))
}

fn insert_if_it_fits(table: &str, row: &[Value], to: &mut Open<'_>) -> Result<bool> {
    let mut run = |sql: &str, params| to.lease.run(to.connection.run_one(sql, params));
    let values = Vec::from_iter((1..=row.len()).map(|number| format!("?{number}"))).join(", ");
    run("SAVEPOINT long_key", &[])?;
    let fits = match run(&format!("INSERT INTO \"{table}\" VALUES ({values})"), row) {
        Err(Error::Refused(_)) => run("ROLLBACK TO SAVEPOINT long_key", &[]).map(|_| false),
        outcome => outcome.map(|_| true),
    }?;
    run("RELEASE SAVEPOINT long_key", &[]).map(|_| fits)
}

fn size(value: &Value) -> usize {
    match value {
        Value::Null | Value::Integer(_) => size_of::<i64>(),
        Value::Text(text) => escape(text).len(),
        Value::Blob(bytes) => bytes.len(),
    }
}

/// Appends a row in the text format of `COPY`.
fn add_line(lines: &mut String, row: &[Value]) {
    for (column, value) in row.iter().enumerate() {
        if column > 0 {
            lines.push('\t');
        }
        match value {
            Value::Null => lines.push_str("\\N"),
            Value::Integer(n) => _ = write!(lines, "{n}"),
            Value::Blob(bytes) => _ = write!(lines, "\\\\x{}", hex::encode(bytes)),
            Value::Text(text) => escape(text).chars().for_each(|letter| match letter {
                '\\' | '\t' | '\n' | '\r' => lines.extend(letter.escape_default()),
                _ => lines.push(letter),
            }),
        }
    }
    lines.push('\n');
}

/// Reads the table as the server will, and not through `COPY`, so that no mistake cancels out.
fn read_back(table: &str, from: &mut Open<'_>, count_row: &mut impl FnMut()) -> Result<Checksum> {
    let mut run = |sql: &str| from.lease.run(from.connection.run_one(sql, &[]));
    run(&format!("DECLARE \"{table}\" CURSOR FOR SELECT * FROM \"{table}\""))?;
    let mut checksum = Checksum::default();
    loop {
        let rows = run(&format!("FETCH {ROWS_AT_ONCE} FROM \"{table}\""))?;
        if rows.is_empty() {
            return Ok(checksum);
        }
        for row in rows {
            checksum.add(&row);
            count_row();
        }
    }
}
