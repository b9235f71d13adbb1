//! Reading a SQLite database without writing to any of its three files.

use std::{
    fs::File,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
};

use percent_encoding::{NON_ALPHANUMERIC, percent_encode};
use rusqlite::{Connection, OpenFlags, config::DbConfig, params_from_iter, types::ValueRef};
use rustix::process::{Flock, FlockType, fcntl_getlk};
use wade_store::Value;

use super::{Database, Visitor, failed};
use crate::{Error, Result};

pub(super) struct Sqlite {
    connection: Connection,
    path: PathBuf,
}

impl Sqlite {
    /// Synapse often leaves its last commits in the write-ahead log. An ordinary reader would
    /// rewrite the log's index, and an immutable one would miss those commits. One that takes no
    /// locks and believes that it is alone keeps the index in its own memory.
    pub(super) fn open(path: &Path) -> Result<Self> {
        let path = path.canonicalize().map_err(Error::file(path))?;
        let mut log = path.clone().into_os_string();
        log.push("-wal");
        let how = if Path::new(&log).exists() { "vfs=unix-none" } else { "immutable=1" };
        let name = percent_encode(path.as_os_str().as_bytes(), NON_ALPHANUMERIC);
        let open = || {
            let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_URI;
            let connection = Connection::open_with_flags(format!("file:{name}?{how}"), flags)?;
            connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
            connection
                .execute_batch("PRAGMA locking_mode = EXCLUSIVE; PRAGMA cache_size = -32768")?;
            Ok::<_, rusqlite::Error>(connection)
        };
        Ok(Self { connection: open().map_err(failed)?, path })
    }
}

impl Database for Sqlite {
    fn stream(&self, sql: &str, params: &[Value], visit: Visitor<'_>) -> Result<()> {
        let mut statement = self.connection.prepare_cached(sql).map_err(failed)?;
        let columns = statement.column_count();
        let mut rows = statement.query(params_from_iter(params)).map_err(failed)?;
        while let Some(row) = rows.next().map_err(failed)? {
            let values = (0..columns).map(|column| row.get_ref(column).map(from_sqlite));
            visit(values.collect::<Result<_, _>>().map_err(failed)?)?;
        }
        Ok(())
    }

    fn look_up(&self, sql: &str, params: &[Value], visit: Visitor<'_>) -> Result<()> {
        self.stream(sql, params, visit)
    }

    /// Every connection to a database with a write-ahead log holds a lock on it.
    fn is_in_use(&self) -> Result<bool> {
        let lock = File::open(&self.path)
            .and_then(|file| Ok(fcntl_getlk(file, &Flock::from(FlockType::WriteLock))?));
        Ok(lock.map_err(Error::file(&self.path))?.is_some())
    }
}

fn from_sqlite(value: ValueRef<'_>) -> Value {
    match value {
        ValueRef::Null => Value::Null,
        ValueRef::Integer(number) => Value::Integer(number),
        ValueRef::Real(number) => Value::Integer(number as i64),
        ValueRef::Text(bytes) | ValueRef::Blob(bytes) => String::from_utf8(bytes.to_vec())
            .map_or_else(|error| Value::Blob(error.into_bytes()), Value::Text),
    }
}
