//! One connection, which sends any number of statements in a single round trip.

use std::{collections::HashMap, future::poll_fn, sync::LazyLock};

use futures_util::{TryStreamExt, future::maybe_done, poll};
use tokio::{
    runtime::{self, Runtime},
    task::{self, AbortHandle},
};
use tokio_postgres::{AsyncMessage, Client, Statement, types::Type};

use super::{
    address::Address,
    dialect::{describe, translate, type_of},
};
use crate::{Error, Result, Value};

pub(super) type Rows = Vec<Vec<Value>>;

/// Every statement is written for an index, so its plan must not depend on how small the table was
/// when it was prepared. An acknowledgement means "saved", so commits may not be asynchronous. That is set
/// even if it is so already, since a session without a value of its own follows a reload of the cluster's.
const SESSION_SETTINGS: &str = "
    SET plan_cache_mode = force_generic_plan;
    SET enable_seqscan = off;
    SET jit = off;
    SET default_transaction_isolation = 'read committed';
    SET client_min_messages = warning;
    SELECT set_config('synchronous_commit',
        CASE current_setting('synchronous_commit') WHEN 'remote_apply' THEN 'remote_apply' ELSE 'on' END,
        false)";

/// The sockets and the lease have a thread of their own. The store's methods block, and may do so
/// on any thread, so they must not depend on the caller's runtime making progress.
pub(super) static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = runtime::Builder::new_multi_thread();
    let runtime = builder.worker_threads(1).thread_name("postgres").enable_all().build();
    runtime.expect("a thread can be started")
});

/// Unlike the runtime's own method, this also works on a thread of another runtime.
pub(super) fn block_on<T>(future: impl Future<Output = T>) -> T {
    let _sockets_and_timers = RUNTIME.enter();
    futures_executor::block_on(task::unconstrained(future))
}

/// Dropping it closes the socket at once, which rolls back an open transaction.
pub(super) struct Connection {
    pub(super) client: Client,
    socket: AbortHandle,
    prepared: HashMap<String, Vec<(Vec<Type>, Statement)>>,
}

impl Connection {
    pub(super) async fn open(address: &Address) -> Result<Self> {
        let (client, mut socket) = address.config.connect(address.tls.clone()).await?;
        let serve = async move {
            while let Some(Ok(message)) = poll_fn(|context| socket.poll_message(context)).await {
                // The success that follows must reach nobody. With the socket closed, this is a commit
                // whose answer was lost, and counts only once a later one has been replicated.
                if ends_wait_for_replica(&message) {
                    tracing::warn!("a commit's wait for the database's replica was cancelled");
                    break;
                }
            }
        };
        let socket = RUNTIME.spawn(serve).abort_handle();
        let connection = Self { client, socket, prepared: HashMap::new() };
        connection.client.batch_execute(SESSION_SETTINGS).await?;
        Ok(connection)
    }

    pub(super) async fn run_one(&mut self, sql: &str, params: &[Value]) -> Result<Rows> {
        self.run(&[(sql, params)]).await
    }

    /// Runs the statements in order, and returns all their rows or the first error.
    pub(super) async fn run(&mut self, statements: &[(&str, &[Value])]) -> Result<Rows> {
        let mut prepared = Vec::new();
        for &(sql, params) in statements {
            prepared.push((self.prepare(sql, params).await?, params));
        }
        if let Some((first, _)) = statements.first() {
            tracing::trace!(statements = statements.len(), first, "round trip");
        }

        // The driver sends a statement when its future is first polled.
        let mut sent = Vec::new();
        for (statement, params) in &prepared {
            let mut answer = Box::pin(maybe_done(self.client.query_raw(statement, *params)));
            _ = poll!(&mut answer);
            sent.push(answer);
        }
        let mut rows = Vec::new();
        for mut answer in sent {
            answer.as_mut().await;
            let stream = answer.as_mut().take_output().expect("it has been awaited")?;
            for row in stream.try_collect::<Vec<_>>().await? {
                let values: Result<_, _> =
                    (0..row.len()).map(|n| row.try_get::<_, Value>(n)).collect();
                rows.push(values.map_err(|error| Error::Failed(describe(&error)))?);
            }
        }
        Ok(rows)
    }

    async fn prepare(&mut self, sql: &str, params: &[Value]) -> Result<Statement> {
        let types = Vec::from_iter(params.iter().map(type_of));
        let mut known = self.prepared.get(sql).into_iter().flatten();
        if let Some((_, statement)) = known.find(|(its_types, _)| *its_types == types) {
            return Ok(statement.clone());
        }
        let statement = match self.client.prepare_typed(&translate(sql), &types).await {
            Ok(statement) => statement,
            // This happens outside any batch's savepoint, so it is no batch's own failure.
            Err(error) => match error.into() {
                Error::Refused(message) => return Err(Error::Failed(message)),
                error => return Err(error),
            },
        };
        self.prepared.entry(sql.to_owned()).or_default().push((types, statement.clone()));
        Ok(statement)
    }
}

/// The warning has no code of its own, and its text is translated.
fn ends_wait_for_replica(message: &AsyncMessage) -> bool {
    matches!(message, AsyncMessage::Notice(it) if it.routine() == Some("SyncRepWaitForLSN"))
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.socket.abort();
    }
}
