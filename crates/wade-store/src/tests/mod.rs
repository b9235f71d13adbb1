//! Tests of the store as a whole. A test of any table runs on both databases.

#![allow(clippy::unwrap_used, reason = "a failed step should fail its test, in helpers too")]

mod commits;
mod copy;
mod dropped_tables;
mod flushes;
mod groups;
mod lease;
mod statements;

use tempfile::TempDir;
use wade_lab_postgres::Cluster;

use crate::{
    Result, Store,
    postgres::{Address, Postgres},
};

/// A database that lasts while stores on it are opened and dropped, one at a time.
pub(crate) enum TestDatabase {
    Sqlite(TempDir),
    Postgres(Address),
}

impl TestDatabase {
    pub(crate) fn of_each_kind() -> [Self; 2] {
        [Self::sqlite(), Self::postgres()]
    }

    pub(crate) fn sqlite() -> Self {
        Self::Sqlite(tempfile::tempdir().unwrap())
    }

    pub(crate) fn postgres() -> Self {
        Self::Postgres(new_schema())
    }

    pub(crate) fn open(&self) -> Store {
        self.try_open().unwrap()
    }

    pub(crate) fn try_open(&self) -> Result<Store> {
        match self {
            Self::Sqlite(folder) => Store::open_in(folder.path()),
            Self::Postgres(address) => Store::new(Postgres::open(address)?),
        }
    }
}

fn new_schema() -> Address {
    Address::new(&Cluster::shared().new_schema().unwrap(), &[]).unwrap()
}
