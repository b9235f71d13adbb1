//! SQLite in WAL mode: one connection that writes, and a few that read beside it.

mod file;
mod frames;
mod recovery;
mod seal;
mod space;

use std::{
    cell::Cell,
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering},
};

use parking_lot::{Condvar, Mutex};
use rusqlite::{
    Connection, DEFAULT_NAME, ErrorCode, FileControl, OpenFlags, ToSql, TransactionBehavior,
    config::DbConfig,
    ffi, params_from_iter,
    types::{Assign, ValueRef},
};

pub use self::file::SqliteFile;
use crate::{Database, Error, Result, Transaction, Value, value::Row};

const MAX_READERS: usize = 4;

// With `secure_delete = FAST`, a freed page that is used again for the end of a long row keeps its old text.
const WRITER_SETTINGS: &str = "
    PRAGMA secure_delete = ON;
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    PRAGMA fullfsync = ON;
    PRAGMA cache_size = -4096;
    PRAGMA temp_store = MEMORY;
    PRAGMA wal_autocheckpoint = 1024;
    PRAGMA journal_size_limit = 8388608;";

// Any commit empties a reader's cache, so a large one would only hold memory. The last connection to close
// empties the log only if it has a limit.
const READER_SETTINGS: &str = "
    PRAGMA query_only = ON;
    PRAGMA journal_size_limit = 8388608;
    PRAGMA cache_size = -1024;";

pub struct Sqlite {
    /// `None` in memory, where the writer reads as well.
    path: Option<PathBuf>,
    writer: Mutex<Connection>,
    /// Keeps readers from taking the writer ahead of a commit.
    is_committing: AtomicBool,
    /// The readers not in use. `None` is one that has not been needed yet.
    readers: Mutex<Vec<Option<Connection>>>,
    reader_returned: Condvar,
}

impl Sqlite {
    /// Its name in a data folder. SQLite keeps further files beside it, whose names begin alike.
    pub const FILE: &str = "wade.sqlite";
    pub const LOG_FILE: &str = "wade.sqlite-wal";
    pub const LOG_INDEX_FILE: &str = "wade.sqlite-shm";

    pub fn open(path: &Path) -> Result<Self> {
        Ok(Self {
            path: Some(path.to_owned()),
            writer: Mutex::new(connect(path, WRITER_SETTINGS)?),
            is_committing: AtomicBool::new(false),
            readers: Mutex::new((0..MAX_READERS).map(|_| None).collect()),
            reader_returned: Condvar::new(),
        })
    }

    /// A database that lasts as long as this value, for simulations.
    pub fn in_memory() -> Result<Self> {
        Ok(Self { path: None, ..Self::open(Path::new(":memory:"))? })
    }

    /// A script that reads no row, and fails on a database that lacks any of this one's columns.
    pub(crate) fn select_every_column(&self) -> Result<String> {
        let sql = "SELECT 'SELECT ' || group_concat(c.name) || ' FROM ' || t.name || ' LIMIT 0;'
                   FROM sqlite_schema AS t, pragma_table_info(t.name) AS c
                   WHERE t.type = 'table' GROUP BY t.name";
        let rows = self.query(sql, &[])?.into_iter();
        rows.map(|row| Row::read(row).map(|(statement,): (String,)| statement)).collect()
    }

    fn with_reader<T>(&self, read: impl FnOnce(&Connection) -> Result<T>) -> Result<T> {
        let Some(path) = &self.path else { return read(&self.writer.lock()) };
        // Its cache is the only one that outlasts a commit.
        if !self.is_committing.load(Ordering::Relaxed)
            && !IS_SLOW.get()
            && let Some(writer) = self.writer.try_lock()
        {
            return read(&writer);
        }
        let mut idle = self.readers.lock();
        self.reader_returned.wait_while(&mut idle, |idle| idle.is_empty());
        let mut reader = idle.pop().flatten();
        drop(idle);

        let outcome = match &reader {
            Some(reader) => read(reader),
            None => connect(path, READER_SETTINGS).and_then(|new| read(reader.insert(new))),
        };
        self.readers.lock().push(reader);
        self.reader_returned.notify_one();
        outcome
    }
}

thread_local! {
    static IS_SLOW: Cell<bool> = const { Cell::new(false) };
}

/// For a thread that the kernel may keep waiting. Its reads never take what a commit needs.
pub fn read_slowly_on_this_thread() {
    IS_SLOW.set(true);
}

fn connect(path: &Path, settings: &str) -> Result<Connection> {
    let connection = seal::open(path, OpenFlags::default())?;
    // The log's index keeps its space while the server is stopped, since nothing is read without one.
    if connection.path().is_some_and(|path| !path.is_empty()) {
        connection.file_control(DEFAULT_NAME, FileControl::PersistWal(&mut 1))?;
    }
    space::make_shrinkable_if_new(&connection)?;
    connection.execute_batch(settings)?;
    // Otherwise a statement is compiled again whenever its `LIMIT` is bound.
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_QPSG, true)?;
    connection.set_prepared_statement_cache_capacity(128);
    Ok(connection)
}

fn query<'a>(
    connection: &Connection,
    sql: &str,
    each: impl IntoIterator<Item = &'a [Value]>,
) -> Result<Vec<Vec<Value>>> {
    let (mut statement, mut all) = (connection.prepare_cached(sql)?, Vec::new());
    let columns = statement.column_count();
    for params in each {
        let mut rows = statement.query(params_from_iter(params))?;
        while let Some(row) = rows.next()? {
            all.push(
                (0..columns).map(|column| owned(row.get_ref(column)?)).collect::<Result<_>>()?,
            );
        }
    }
    Ok(all)
}

impl Database for Sqlite {
    fn query(&self, sql: &'static str, params: &[Value]) -> Result<Vec<Vec<Value>>> {
        self.with_reader(|reader| query(reader, sql, [params]))
    }

    fn query_each(&self, sql: &'static str, each: &[Vec<Value>]) -> Result<Vec<Vec<Value>>> {
        match each {
            [] => return Ok(Vec::new()),
            [params] => return self.query(sql, params),
            _ => {}
        }
        self.with_reader(|reader| {
            // Otherwise each query takes and gives back a lock on the file.
            let once = |sql| reader.prepare_cached(sql)?.execute(());
            once("BEGIN")?;
            let rows = query(reader, sql, each.iter().map(Vec::as_slice));
            let ended = once("ROLLBACK");
            rows.and_then(|rows| Ok(ended.map(|_| rows)?))
        })
    }

    fn bytes_in_use(&self) -> Result<u64> {
        self.with_reader(space::bytes_in_use)
    }

    fn bytes_beside(&self, tables: &[&str]) -> Result<u64> {
        self.with_reader(|reader| space::bytes_beside(reader, tables))
    }

    fn reclaim(&self) -> Result<bool> {
        space::reclaim(&self.writer, self.path.as_deref())
    }

    fn make_room_to_delete(&self, most: usize) -> Result<usize> {
        space::make_room_to_delete(&self.writer, self.path.as_deref(), most)
    }

    fn transaction(&self, work: &mut dyn FnMut(&mut dyn Transaction) -> Result<()>) -> Result<()> {
        self.is_committing.store(true, Ordering::Relaxed);
        let mut writer = self.writer.lock();
        self.is_committing.store(false, Ordering::Relaxed);
        let mut transaction = writer.transaction_with_behavior(TransactionBehavior::Immediate)?;
        work(&mut transaction)?;
        Ok(transaction.commit()?)
    }
}

impl Transaction for rusqlite::Transaction<'_> {
    fn execute(&mut self, sql: &'static str, params: &[Value]) -> Result<()> {
        self.prepare_cached(sql)?.execute(params_from_iter(params))?;
        Ok(())
    }

    fn execute_each(&mut self, sql: &'static str, each: &[Vec<Value>]) -> Result<()> {
        let mut statement = self.prepare_cached(sql)?;
        Ok(each
            .iter()
            .try_for_each(|params| statement.execute(params_from_iter(params)).map(drop))?)
    }

    fn query(&mut self, sql: &'static str, params: &[Value]) -> Result<Vec<Vec<Value>>> {
        query(self, sql, [params])
    }

    fn define(&mut self, script: &'static str) -> Result<()> {
        Ok(self.execute_batch(script)?)
    }
}

impl ToSql for Value {
    fn to_sql(&self, param: Assign<'_>) -> rusqlite::Result<()> {
        match self {
            Self::Null => param.assign_null(),
            Self::Integer(n) => n.to_sql(param),
            Self::Text(text) => text.to_sql(param),
            Self::Blob(bytes) => bytes.to_sql(param),
        }
    }
}

fn owned(value: ValueRef<'_>) -> Result<Value> {
    Ok(match value {
        ValueRef::Null => Value::Null,
        ValueRef::Integer(n) => Value::Integer(n),
        ValueRef::Text(text) => str::from_utf8(text).map_err(Error::damaged)?.into(),
        ValueRef::Blob(bytes) => bytes.into(),
        ValueRef::Real(_) => return Err(Error::damaged("no column holds a fraction")),
    })
}

impl From<rusqlite::Error> for Error {
    fn from(error: rusqlite::Error) -> Self {
        const DUPLICATE: [i32; 2] =
            [ffi::SQLITE_CONSTRAINT_PRIMARYKEY, ffi::SQLITE_CONSTRAINT_UNIQUE];
        match error.sqlite_error().map(|cause| (cause.code, cause.extended_code)) {
            Some((_, code)) if DUPLICATE.contains(&code.get()) => Self::Conflict,
            Some((_, code)) if code.get() == seal::BROKEN => {
                Self::damaged("a page does not match its checksum")
            }
            Some((ErrorCode::ConstraintViolation | ErrorCode::TooBig, _)) => {
                Self::Refused(error.to_string())
            }
            // The log's index could not grow.
            Some((_, code)) if code.get() == ffi::SQLITE_IOERR_SHMSIZE => Self::Full,
            Some((ErrorCode::DiskFull, _)) => Self::Full,
            Some((ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase, _)) => Self::damaged(error),
            _ => Self::Failed(error.to_string()),
        }
    }
}
