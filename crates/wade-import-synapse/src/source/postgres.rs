//! Reading a PostgreSQL database, in one read-only transaction.

use std::{
    cell::{Cell, RefCell},
    collections::HashMap,
};

use tokio::runtime::{self, Runtime};
use tokio_postgres::{
    Client, Row, Statement,
    types::{ToSql, Type},
};
use wade_store::{Value, postgres::Address};

use super::{Database, Visitor, failed};
use crate::{Error, Result};

const ROWS_AT_ONCE: usize = 512;

/// A cursor is read to its end, so it is not to be planned for a fast start.
const BEGIN: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY;
    SET LOCAL statement_timeout = 0;
    SET LOCAL idle_in_transaction_session_timeout = 0;
    SET LOCAL cursor_tuple_fraction = 1;
    SET LOCAL jit = off";

pub(super) struct Postgres {
    client: Client,
    statements: RefCell<HashMap<String, Statement>>,
    /// How many have been opened, which gives each its name.
    cursors: Cell<u64>,
    runtime: Runtime,
}

impl Postgres {
    pub(super) fn open(url: &str) -> Result<Self> {
        let address = Address::new(url, &[]).map_err(Error::Source)?;
        let runtime =
            runtime::Builder::new_current_thread().enable_all().build().map_err(failed)?;
        let (config, tls) = address.parts();
        let (client, connection) = runtime.block_on(config.connect(tls)).map_err(failed)?;
        runtime.spawn(connection);
        runtime.block_on(client.batch_execute(BEGIN)).map_err(failed)?;
        Ok(Self { client, statements: RefCell::default(), cursors: Cell::new(0), runtime })
    }

    fn wait<T>(
        &self,
        request: impl Future<Output = Result<T, tokio_postgres::Error>>,
    ) -> Result<T> {
        self.runtime.block_on(request).map_err(failed)
    }

    fn prepared(&self, sql: &str) -> Result<Statement> {
        if let Some(statement) = self.statements.borrow().get(sql) {
            return Ok(statement.clone());
        }
        let statement = self.wait(self.client.prepare(sql))?;
        self.statements.borrow_mut().insert(sql.to_owned(), statement.clone());
        Ok(statement)
    }
}

impl Database for Postgres {
    fn stream(&self, sql: &str, params: &[Value], visit: Visitor<'_>) -> Result<()> {
        let name = format!("cursor_{}", self.cursors.replace(self.cursors.get() + 1));
        let declare = format!("DECLARE {name} NO SCROLL CURSOR FOR {sql}");
        self.wait(self.client.execute(&declare, &to_postgres(params)))?;
        let fetch = self.wait(self.client.prepare(&format!("FETCH {ROWS_AT_ONCE} FROM {name}")))?;
        loop {
            let rows = self.wait(self.client.query(&fetch, &[]))?;
            rows.iter().try_for_each(|row| visit(from_postgres(row)?))?;
            if rows.len() < ROWS_AT_ONCE {
                return self.wait(self.client.batch_execute(&format!("CLOSE {name}")));
            }
        }
    }

    fn look_up(&self, sql: &str, params: &[Value], visit: Visitor<'_>) -> Result<()> {
        let rows = self.wait(self.client.query(&self.prepared(sql)?, &to_postgres(params)))?;
        rows.iter().try_for_each(|row| visit(from_postgres(row)?))
    }

    /// Other roles, such as a monitor's, are not Synapse. Wade's own database may be the same one.
    fn is_in_use(&self) -> Result<bool> {
        self.wait(self.client.batch_execute("SELECT pg_stat_clear_snapshot()"))?;
        let sql = "SELECT 1 FROM pg_stat_activity
                   WHERE datname = current_database() AND usename = session_user
                   AND backend_type = 'client backend' AND pid <> pg_backend_pid()
                   AND application_name <> 'wade'";
        Ok(!self.wait(self.client.query(sql, &[]))?.is_empty())
    }
}

fn to_postgres(params: &[Value]) -> Vec<&(dyn ToSql + Sync)> {
    fn param(value: &Value) -> &(dyn ToSql + Sync) {
        match value {
            Value::Null => &None::<String>,
            Value::Integer(number) => number,
            Value::Text(text) => text,
            Value::Blob(bytes) => bytes,
        }
    }
    params.iter().map(param).collect()
}

fn from_postgres(row: &Row) -> Result<Vec<Value>> {
    let value = |(at, column): (usize, &tokio_postgres::Column)| match *column.type_() {
        Type::BOOL => row.try_get::<_, Option<bool>>(at).map(Value::from),
        Type::INT2 => row.try_get::<_, Option<i16>>(at).map(|it| it.map(i64::from).into()),
        Type::INT4 => row.try_get::<_, Option<i32>>(at).map(|it| it.map(i64::from).into()),
        Type::INT8 => row.try_get::<_, Option<i64>>(at).map(Value::from),
        Type::BYTEA => row.try_get::<_, Option<Vec<u8>>>(at).map(Value::from),
        _ => row.try_get::<_, Option<String>>(at).map(Value::from),
    };
    row.columns().iter().enumerate().map(value).collect::<Result<_, _>>().map_err(failed)
}
