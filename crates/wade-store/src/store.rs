//! The handle through which everything is read and written.

use std::{
    num::NonZero,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread,
};

use quick_cache::sync::Cache;
use tokio::sync::{Semaphore, watch};
use wade_graph::{EventHash, EventIndex};
use wade_tasks::Priority;

use crate::{
    Batch, Database, Error, Limits, Result, Sqlite, StreamPosition, Value,
    change_index::ChangeIndex,
    commit::Committer,
    damage::Guarded,
    numbers::RoomNumber,
    parallel,
    read_queue::ReadQueue,
    runs::{Loss, Moment, Run, SignOfLoss, last_position},
    schema,
    tables::Memory,
    value::{Column, Row},
};

const HASHES_KEPT: usize = 4096;

/// How many batches of async callers may wait for the disk. Any other caller is a thread.
const COMMITS_AT_ONCE: usize = 256;

/// Each read takes a thread. More than this would only wait for a connection, and an overloaded
/// server would start hundreds.
const READS_AT_ONCE: usize = 16;
/// Reads of a local database wait only for a core, and must leave some of the few threads to other work.
const READS_FOR_A_CORE: usize = 4;

/// Cheap to clone. Each table's module adds the methods that read it, and they all block:
/// from async code, call them inside [`Self::read`].
#[derive(Clone)]
pub struct Store {
    pub(crate) database: Arc<dyn Database>,
    /// Oldest first, and this one last.
    pub(crate) runs: Arc<[Run]>,
    pub(crate) damage: watch::Receiver<Option<Error>>,
    pub(crate) committer: Arc<Committer>,
    /// A few events are cited by nearly all others.
    pub(crate) hashes: Arc<Cache<(RoomNumber, EventIndex), EventHash>>,
    /// See [`Self::suspect_loss`].
    pub(crate) loss: Arc<watch::Sender<SignOfLoss>>,
    limits: Limits,
    commits: Arc<Semaphore>,
    reads: Arc<ReadQueue>,
    users_reads: Arc<ReadQueue>,
    joins_reads: Arc<ReadQueue>,
    has_more_to_reclaim: Arc<AtomicBool>,
}

impl Store {
    /// Opens the SQLite database in `folder`, creating it if need be.
    pub fn open_in(folder: &Path) -> Result<Self> {
        Self::new(Sqlite::open(&folder.join(Sqlite::FILE))?)
    }

    /// Brings the schema up to date.
    pub fn new(database: impl Database) -> Result<Self> {
        schema::migrate(&database)?;
        let position = last_position(&database)?;
        let (mut runs, run) = (Run::earlier(&database)?, Run::after(position));
        runs.push(run);
        let cores = thread::available_parallelism().map_or(1, NonZero::get);
        let reads = if database.is_remote() { READS_AT_ONCE } else { cores * READS_FOR_A_CORE };
        let (found, damage) = watch::channel(None);
        let database = Arc::new(Guarded { database, damage: found });
        Ok(Self {
            committer: Arc::new(Committer::new(database.clone(), position, run)?),
            hashes: Arc::new(Cache::new(HASHES_KEPT)),
            loss: Arc::default(),
            limits: Limits::SERVING,
            // The last run may have ended first. PostgreSQL gets to it by itself.
            has_more_to_reclaim: Arc::new(AtomicBool::new(!database.is_remote())),
            database,
            damage,
            runs: runs.into(),
            commits: Arc::new(Semaphore::new(COMMITS_AT_ONCE)),
            reads: ReadQueue::new(reads.min(READS_AT_ONCE)),
            users_reads: ReadQueue::new(reads.min(READS_AT_ONCE)),
            joins_reads: ReadQueue::new(reads.min(READS_AT_ONCE)),
        })
    }

    /// The same store, whose commits through this handle keep to other limits.
    pub fn within(&self, limits: Limits) -> Self {
        Self { limits, ..self.clone() }
    }

    /// The same store with a queue of its own for [`Self::read`], `at_once` reads wide. Work that
    /// comes in floods reads through such a handle, so that it delays nobody else.
    pub fn with_own_reads(&self, at_once: usize) -> Self {
        let reads = ReadQueue::new(at_once);
        Self { users_reads: reads.clone(), joins_reads: reads.clone(), reads, ..self.clone() }
    }

    /// Every batch up to this position is durable and can be read.
    pub fn position(&self) -> StreamPosition {
        self.committer.durable()
    }

    pub fn changes(&self) -> &ChangeIndex {
        &self.committer.change_index
    }

    pub fn moment(&self, position: StreamPosition) -> Moment {
        let begun = &self.runs[..self.runs.partition_point(|run| run.start <= position)];
        Moment { position, run: begun.last().map_or(0, |run| run.number) }
    }

    /// No earlier than anything that has been read, which [`Self::position`] may briefly be.
    pub fn latest_moment(&self) -> Result<Moment> {
        Ok(self.moment(last_position(&*self.database)?))
    }

    /// False if the moment came after the copy from which this database was restored.
    pub fn has_seen(&self, moment: Moment) -> bool {
        self.moment(moment.position) == moment
    }

    /// For a moment that the database [has not seen](Self::has_seen).
    pub fn loss_of(&self, lost: Moment) -> Loss {
        Loss::of(lost, &self.runs)
    }

    pub(crate) fn refuse_if_damaged(&self) -> Result<()> {
        self.damage.borrow().clone().map_or(Ok(()), Err)
    }

    /// Waits until the database is found to be damaged, from when on every call fails.
    pub async fn damage(&self) -> Error {
        let found = self.damage.clone().wait_for(Option::is_some).await.map(|found| found.clone());
        found.ok().flatten().expect("the database lives as long as the store")
    }

    /// Returns once the batch is on disk.
    pub async fn commit(&self, batch: Batch) -> Result<StreamPosition> {
        let _place = self.commits.acquire().await.map_err(stopped)?;
        let (outcome, is_first) = self.committer.enqueue(batch);
        if is_first {
            let (committer, limits) = (self.committer.clone(), self.limits);
            Priority::Writer.start_blocking(move || committer.flush(limits));
        }
        outcome.await.map_err(stopped)?
    }

    /// [`Self::commit`] for threads that may block.
    pub fn commit_blocking(&self, batch: Batch) -> Result<StreamPosition> {
        let (outcome, _) = self.committer.enqueue(batch);
        self.committer.flush_unless_another_will(self.limits);
        futures_executor::block_on(tokio::task::unconstrained(outcome)).map_err(stopped)?
    }

    /// See [`Database::bytes_in_use`].
    pub fn bytes_in_use(&self) -> Result<u64> {
        self.database.bytes_in_use()
    }

    /// See [`Database::make_room_to_delete`].
    pub fn make_room_to_delete(&self, most: usize) -> Result<usize> {
        self.database.make_room_to_delete(most)
    }

    /// See [`Database::reclaim`].
    pub fn reclaim(&self) -> Result<()> {
        self.has_more_to_reclaim.store(false, Ordering::Relaxed);
        self.committer.ledger.get().inspect(|ledger| ledger.tidy());
        let is_done = self.database.reclaim();
        self.has_more_to_reclaim.fetch_or(!matches!(is_done, Ok(true)), Ordering::Relaxed);
        is_done.map(drop)
    }

    /// Whether a reader, an error or a crash may have cut [`Self::reclaim`] short.
    pub fn has_more_to_reclaim(&self) -> bool {
        self.has_more_to_reclaim.load(Ordering::Relaxed)
    }

    pub(crate) fn remembered<T>(&self, look: impl FnOnce(&Memory) -> T) -> Result<T> {
        self.refuse_if_damaged()?;
        self.committer.remembered(look)
    }

    /// Runs blocking reads away from the async threads. Our users' have a queue of their own, and so have those of joins.
    pub async fn read<T: Send + 'static, E: From<Error> + Send + 'static>(
        &self,
        read: impl FnOnce(&Self) -> Result<T, E> + Send + 'static,
    ) -> Result<T, E> {
        let store = self.clone();
        let queue = match Priority::current() {
            Priority::User => &self.users_reads,
            Priority::Join => &self.joins_reads,
            Priority::Common | Priority::Writer => &self.reads,
        };
        let outcome = queue.run(move || read(&store)).await;
        outcome.unwrap_or_else(|| Err(Error::Failed("a read has panicked".to_owned()).into()))
    }

    /// See [`Database::is_remote`].
    pub fn is_remote(&self) -> bool {
        self.database.is_remote()
    }

    /// Applies `read` to every item, such as each of a user's rooms, and keeps their order. It blocks.
    /// On PostgreSQL several items are read at once, so that their round trips overlap.
    pub fn map_in_parallel<T: Send, U: Send, E: Send>(
        &self,
        items: impl IntoIterator<Item = T>,
        read: impl Fn(T) -> Result<U, E> + Sync,
    ) -> Result<Vec<U>, E> {
        parallel::map(&*self.database, items, read)
    }

    pub(crate) fn rows<R: Row>(&self, sql: &'static str, params: Vec<Value>) -> Result<Vec<R>> {
        self.database.query(sql, &params)?.into_iter().map(R::read).collect()
    }

    /// The rows for each list of parameters in turn, in one round trip.
    pub(crate) fn rows_of_each<R: Row>(
        &self,
        sql: &'static str,
        each: impl IntoIterator<Item = Vec<Value>>,
    ) -> Result<Vec<R>> {
        self.database.query_each(sql, &Vec::from_iter(each))?.into_iter().map(R::read).collect()
    }

    /// The first row, if there is one.
    pub(crate) fn row<R: Row>(&self, sql: &'static str, params: Vec<Value>) -> Result<Option<R>> {
        Ok(self.rows(sql, params)?.into_iter().next())
    }

    /// The rows of a query with one column.
    pub(crate) fn values<C: Column>(
        &self,
        sql: &'static str,
        params: Vec<Value>,
    ) -> Result<Vec<C>> {
        Ok(self.rows(sql, params)?.into_iter().map(|(value,)| value).collect())
    }

    pub(crate) fn value<C: Column>(
        &self,
        sql: &'static str,
        params: Vec<Value>,
    ) -> Result<Option<C>> {
        Ok(self.row(sql, params)?.map(|(value,)| value))
    }
}

fn stopped<E>(_: E) -> Error {
    Error::Failed("the commit was abandoned".to_owned())
}
