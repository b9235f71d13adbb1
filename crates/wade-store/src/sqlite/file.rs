//! A database as a whole, for backups and for moving to PostgreSQL.

use std::path::Path;

use rusqlite::{Connection, OpenFlags};

use super::{owned, seal};
use crate::{Error, Moment, Result, Value};

/// It is only read, and a server may be running on it meanwhile.
pub struct SqliteFile(Connection);

impl SqliteFile {
    pub fn open(path: &Path) -> Result<Self> {
        Ok(Self(seal::open(path, OpenFlags::SQLITE_OPEN_READ_ONLY)?))
    }

    /// The name of the server whose database it is.
    pub fn owner(&self) -> Result<String> {
        Ok(self.0.query_one("SELECT server_name FROM owner", (), |row| row.get(0))?)
    }

    /// Whether it has the commit of that moment.
    pub fn has_seen(&self, Moment { position, run }: Moment) -> Result<bool> {
        let sql = "SELECT ?1 <= (SELECT MAX(position) FROM recent) AND ?2 = COALESCE(
                       (SELECT run FROM runs WHERE start <= ?1 ORDER BY start DESC LIMIT 1), 0)";
        Ok(self.0.query_one(sql, [position.0, run].map(u64::cast_signed), |row| row.get(0))?)
    }

    pub fn has_unfinished_import(&self) -> Result<bool> {
        Ok(self.0.table_exists(None, "imports")?
            && self.0.prepare("SELECT 1 FROM imports WHERE is_complete = 0")?.exists(())?)
    }

    /// The file and the time of every upload, the newest first.
    pub fn uploads(&self) -> Result<Vec<(String, u64)>> {
        let sql =
            "SELECT file, last_used FROM media WHERE uploader IS NOT NULL ORDER BY last_used DESC";
        let mut uploads = self.0.prepare(sql)?;
        let uploads =
            uploads.query_map((), |row| Ok((row.get(0)?, row.get::<_, i64>(1)?.unsigned_abs())))?;
        Ok(uploads.collect::<Result<_, _>>()?)
    }

    /// Reads every page, and compares every index with its table.
    pub fn check(&self) -> Result<()> {
        let flaw: String = self.0.query_one("PRAGMA integrity_check(1)", (), |row| row.get(0))?;
        if flaw == "ok" { Ok(()) } else { Err(Error::Damaged(flaw.replace('\n', " "))) }
    }

    /// The name of every table, with its number of rows.
    pub(crate) fn tables(&self) -> Result<Vec<(String, u64)>> {
        let sql =
            "SELECT name FROM sqlite_schema WHERE type = 'table' AND name NOT GLOB 'sqlite_*'";
        let mut names = self.0.prepare(sql)?;
        let with_count = |name: rusqlite::Result<String>| {
            let name = name?;
            let sql = format!("SELECT COUNT(*) FROM \"{name}\"");
            let rows: i64 = self.0.query_one(&sql, (), |row| row.get(0))?;
            Ok((name, rows.unsigned_abs()))
        };
        names.query_map((), |row| row.get(0))?.map(with_count).collect()
    }

    /// For each of the table's indexes, the places of its columns in a row.
    pub(crate) fn indexes(&self, table: &str) -> Result<Vec<Vec<usize>>> {
        let sql = "SELECT list.name, info.cid FROM pragma_index_list(?1) list, pragma_index_info(list.name) info
                   WHERE info.cid >= 0 ORDER BY list.name";
        let mut columns = self.0.prepare(sql)?;
        let columns = columns.query_map([table], |row| Ok((row.get(0)?, row.get(1)?)))?;
        let columns: Vec<(String, u32)> = columns.collect::<Result<_, _>>()?;
        let indexes = columns.chunk_by(|one, other| one.0 == other.0);
        Ok(indexes.map(|index| index.iter().map(|&(_, place)| place as usize).collect()).collect())
    }

    pub(crate) fn each_row(
        &self,
        table: &str,
        mut visit: impl FnMut(Vec<Value>) -> Result<()>,
    ) -> Result<()> {
        let mut statement = self.0.prepare(&format!("SELECT * FROM \"{table}\""))?;
        let columns = statement.column_count();
        let mut rows = statement.query(())?;
        while let Some(row) = rows.next()? {
            visit((0..columns).map(|column| owned(row.get_ref(column)?)).collect::<Result<_>>()?)?;
        }
        Ok(())
    }

    /// Writes the database as it was at one commit into an empty file, and does not sync that.
    pub fn copy_to(&self, path: &Path) -> Result<()> {
        let name = path.as_os_str().as_encoded_bytes();
        Ok(self.0.execute("VACUUM INTO CAST(?1 AS TEXT)", [name]).map(drop)?)
    }
}
