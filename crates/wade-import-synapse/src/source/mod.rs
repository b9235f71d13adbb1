//! Reading Synapse's database, whichever kind it is. Every query here runs on both.

mod postgres;
mod row;
mod sqlite;

use wade_store::Value;

pub(crate) use self::row::{Json, Row};
use self::{postgres::Postgres, sqlite::Sqlite};
use crate::{Error, Result, config::DatabaseLocation};

type Visitor<'v> = &'v mut dyn FnMut(Vec<Value>) -> Result<()>;

/// Parameters are `$1`, `$2` and so on, and must first appear in that order.
trait Database {
    /// Holds only a few rows at a time. `visit` may make other queries.
    fn stream(&self, sql: &str, params: &[Value], visit: Visitor<'_>) -> Result<()>;

    /// [`Self::stream`] for a query that is made often, and has few rows.
    fn look_up(&self, sql: &str, params: &[Value], visit: Visitor<'_>) -> Result<()>;

    /// Whether another program has the database open, as a running Synapse would.
    fn is_in_use(&self) -> Result<bool>;
}

pub(crate) struct Source(Box<dyn Database>);

impl Source {
    pub(crate) fn open(location: &DatabaseLocation) -> Result<Self> {
        Ok(Self(match location {
            DatabaseLocation::Sqlite(path) => Box::new(Sqlite::open(path)?),
            DatabaseLocation::Postgres { url } => Box::new(Postgres::open(url)?),
        }))
    }

    pub(crate) fn is_in_use(&self) -> Result<bool> {
        self.0.is_in_use()
    }

    /// Visits any number of rows. `visit` may make other queries.
    pub(crate) fn each<R: Row>(
        &self,
        sql: &str,
        params: &[Value],
        mut visit: impl FnMut(R) -> Result<()>,
    ) -> Result<()> {
        self.0.stream(sql, params, &mut |row| visit(R::read(row)?))
    }

    pub(crate) fn all<R: Row>(&self, sql: &str, params: &[Value]) -> Result<Vec<R>> {
        let mut rows = Vec::new();
        self.0.look_up(sql, params, &mut |row| R::read(row).map(|row| rows.push(row)))?;
        Ok(rows)
    }

    pub(crate) fn first<R: Row>(&self, sql: &str, params: &[Value]) -> Result<Option<R>> {
        Ok(self.all(sql, params)?.into_iter().next())
    }

    /// The result of a query for one number, or zero if there is none.
    pub(crate) fn number(&self, sql: &str) -> Result<i64> {
        Ok(self.first::<(Option<i64>,)>(sql, &[])?.and_then(|(number,)| number).unwrap_or(0))
    }
}

fn failed(error: impl std::error::Error) -> Error {
    Error::Source(match error.source() {
        Some(cause) => format!("{error}: {cause}"),
        None => error.to_string(),
    })
}
