//! Group commit: whatever arrives while the disk is syncing shares the next sync.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};

use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};

use crate::{Batch, Database, Error, Result, Transaction, runs::Run, value::column_type};

pub(crate) const QUEUE_LIMIT: usize = 256;

/// A place in the order of commits, which is the order that clients see. It only grows.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct StreamPosition(pub u64);

column_type!(StreamPosition as Integer:
    |position| position.0.try_into().unwrap_or(i64::MAX), |n| n.try_into().ok().map(Self));

pub(crate) type Request = (Batch, oneshot::Sender<Result<StreamPosition>>);

pub(crate) struct Committer {
    pub(crate) database: Arc<dyn Database>,
    /// Everything up to here is on disk.
    pub(crate) durable: Arc<AtomicU64>,
}

impl Committer {
    /// Runs until every [`crate::Store`] is gone.
    pub(crate) fn run(self, run: Run, mut requests: mpsc::Receiver<Request>) {
        let mut given = self.durable.load(Ordering::Acquire);
        let (mut group, mut unrecorded) = (Vec::new(), Some(run));
        while requests.blocking_recv_many(&mut group, QUEUE_LIMIT) > 0 {
            let (mut batches, replies): (Vec<_>, Vec<_>) = group.drain(..).unzip();
            let mut outcomes = Vec::with_capacity(replies.len());
            // Positions are not reused after a failure, since a failed commit may yet be on disk.
            let committed = self.database.transaction(&mut |transaction| {
                unrecorded.map(|run| run.record(transaction)).transpose()?;
                for batch in batches.drain(..) {
                    given += 1;
                    outcomes.push(apply_alone(transaction, batch, StreamPosition(given))?);
                }
                transaction.execute("UPDATE stream SET position = ?1", &[given.into()])
            });
            match committed {
                Ok(()) => {
                    unrecorded = None;
                    self.durable.store(given, Ordering::Release);
                }
                Err(error) => outcomes = vec![Err(error); replies.len()],
            }
            for (reply, outcome) in replies.into_iter().zip(outcomes) {
                // A caller that has gone away no longer needs to know.
                let _ = reply.send(outcome);
            }
        }
    }
}

/// Applies a batch so that its conflict is its own failure, and anything worse is the group's.
fn apply_alone(
    transaction: &mut dyn Transaction,
    batch: Batch,
    position: StreamPosition,
) -> Result<Result<StreamPosition>> {
    transaction.execute("SAVEPOINT batch", &[])?;
    let outcome = batch.apply(transaction, position);
    match &outcome {
        Ok(()) => {}
        Err(Error::Conflict) => transaction.execute("ROLLBACK TO SAVEPOINT batch", &[])?,
        Err(error) => return Err(error.clone()),
    }
    transaction.execute("RELEASE SAVEPOINT batch", &[])?;
    Ok(outcome.map(|()| position))
}
