//! The connection for statements about the lease.

use std::time::Duration;

use tokio::time::timeout;

use super::{
    address::Address,
    connection::{Connection, Rows},
};
use crate::{Error, Result, Value};

/// A database that takes longer than this over a statement about the lease counts as away.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);

/// It is replaced when it fails or is slow.
pub(super) struct Link {
    pub(super) address: Address,
    connection: Option<Connection>,
}

impl Link {
    pub(super) fn new(address: &Address) -> Self {
        Self { address: address.clone(), connection: None }
    }

    /// Has the next statement open a new connection, if the database has closed this one.
    pub(super) fn forget_if_closed(&mut self) {
        self.connection.take_if(|connection| connection.client.is_closed());
    }

    /// Runs a script of several statements.
    pub(super) async fn define(&mut self, script: &str) -> Result<()> {
        self.with(async |connection| Ok(connection.client.batch_execute(script).await?)).await
    }

    pub(super) async fn run(&mut self, sql: &str, params: Vec<Value>) -> Result<Rows> {
        self.with(async |connection| connection.run_one(sql, &params).await).await
    }

    /// After an error the next statement has a new connection.
    async fn with<T>(&mut self, work: impl AsyncFnOnce(&mut Connection) -> Result<T>) -> Result<T> {
        let attempt = async {
            let mut connection = match self.connection.take() {
                Some(connection) => connection,
                None => Connection::open(&self.address).await?,
            };
            let answer = work(&mut connection).await?;
            self.connection = Some(connection);
            Ok(answer)
        };
        let late = |_| Error::Unavailable("it does not answer".to_owned());
        timeout(ANSWER_TIMEOUT, attempt).await.map_err(late)?
    }
}
