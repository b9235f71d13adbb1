//! A database as a whole, for backups.

use std::path::Path;

use rusqlite::{Connection, OpenFlags};

use super::seal;
use crate::{Error, Result};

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

    /// Reads every page, and compares every index with its table.
    pub fn check(&self) -> Result<()> {
        let flaw: String = self.0.query_one("PRAGMA integrity_check(1)", (), |row| row.get(0))?;
        if flaw == "ok" { Ok(()) } else { Err(Error::Damaged(flaw.replace('\n', " "))) }
    }

    /// Writes the database as it was at one commit into an empty file, and does not sync that.
    pub fn copy_to(&self, path: &Path) -> Result<()> {
        let name = path.as_os_str().as_encoded_bytes();
        Ok(self.0.execute("VACUUM INTO CAST(?1 AS TEXT)", [name]).map(drop)?)
    }
}
