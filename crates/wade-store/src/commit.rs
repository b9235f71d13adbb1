//! Group commit: whatever arrives while the disk is syncing shares the next sync.
//!
//! There is no thread for it. Whoever gets the turn commits all that is waiting, so a lone writer
//! wakes nobody.

use std::{
    collections::HashSet,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering},
    },
};

use parking_lot::{Mutex, RwLock};
use tokio::sync::oneshot;

use crate::{
    Batch, Database, Limits, Result, StreamPosition,
    batch::run_statements,
    change_index::{ChangeIndex, Kind, Subject},
    ledger::Ledger,
    redaction_targets::Targets,
    runs::{Run, last_position},
    tables::{Changes, Memory},
};

type Outcome = Result<StreamPosition>;

pub(crate) struct Committer {
    database: Arc<dyn Database>,
    waiting: Mutex<Waiting>,
    /// Held from before a transaction until `memory` has followed it.
    turn: Mutex<Turn>,
    /// `None` after a failure, since a failed commit may yet be on disk.
    memory: RwLock<Option<Memory>>,
    /// Everything up to here is on disk.
    durable: AtomicU64,
    pub(crate) targets: Targets,
    pub(crate) change_index: ChangeIndex,
    pub(crate) ledger: OnceLock<Ledger>,
}

#[derive(Default)]
struct Waiting {
    batches: Vec<(Batch, oneshot::Sender<Outcome>)>,
    /// Whether a thread is already waiting for the turn in order to commit them.
    has_thread: bool,
}

struct Turn {
    /// Positions are not reused after a failure, for the same reason.
    given: StreamPosition,
    unrecorded: Option<Run>,
    /// The memory as it was before a failure. Loading it anew each time would stall a full disk.
    doubted: Option<Memory>,
    /// What is not yet in the index of changes. That of a failed commit goes in with the next.
    touched: HashSet<(Subject, Kind)>,
}

impl Committer {
    pub(crate) fn new(database: Arc<dyn Database>, last: StreamPosition, run: Run) -> Result<Self> {
        Ok(Self {
            memory: RwLock::new(Some(Memory::load(&*database)?)),
            targets: Targets::load(&*database)?,
            database,
            waiting: Mutex::default(),
            turn: Mutex::new(Turn {
                given: last,
                unrecorded: Some(run),
                doubted: None,
                touched: HashSet::new(),
            }),
            change_index: ChangeIndex::new(last, run.number),
            durable: last.0.into(),
            ledger: OnceLock::new(),
        })
    }

    pub(crate) fn durable(&self) -> StreamPosition {
        StreamPosition(self.durable.load(Ordering::Acquire))
    }

    /// Also says whether it is the first in the queue, whose sender must see to a [`Self::flush`].
    pub(crate) fn enqueue(&self, batch: Batch) -> (oneshot::Receiver<Outcome>, bool) {
        batch.targets.iter().for_each(|&target| self.targets.add(target));
        batch.owed_targets.iter().for_each(|&target| self.targets.add_owed(target));
        let ((reply, outcome), mut waiting) = (oneshot::channel(), self.waiting.lock());
        waiting.batches.push((batch, reply));
        (outcome, waiting.batches.len() == 1)
    }

    /// [`Self::flush`], unless another thread is about to. Threads that all waited for the turn would
    /// still be waiting when their batches were on disk, and would then commit one new batch each.
    pub(crate) fn flush_unless_another_will(&self, limits: Limits) {
        let is_another = std::mem::replace(&mut self.waiting.lock().has_thread, true);
        if !is_another {
            self.flush(limits);
        }
    }

    /// Returns once all that was enqueued before has its outcome.
    pub(crate) fn flush(&self, limits: Limits) {
        let mut turn = self.turn.lock();
        let waiting = std::mem::take(&mut *self.waiting.lock());
        let (batches, replies): (Vec<_>, Vec<_>) = waiting.batches.into_iter().unzip();
        if batches.is_empty() {
            return;
        }
        let outcomes = self.commit(&mut turn, batches, limits).unwrap_or_else(|error| {
            turn.doubted = self.memory.write().take().or(turn.doubted.take());
            vec![Err(error); replies.len()]
        });
        for (reply, outcome) in replies.into_iter().zip(outcomes) {
            // A caller that has gone away no longer needs to know.
            let _ = reply.send(outcome);
        }
    }

    fn commit(
        &self,
        turn: &mut Turn,
        mut batches: Vec<Batch>,
        limits: Limits,
    ) -> Result<Vec<Outcome>> {
        self.recall(turn)?;
        batches.iter_mut().for_each(|batch| turn.touched.extend(batch.touched.drain(..)));
        let (mut outcomes, mut changes, mut written) = (Vec::new(), Changes::default(), None);
        let (ledger, mut lines) = (self.ledger.get(), Vec::new());
        let take = |batch| ledger.map_or_else(Vec::new, |it| it.take_entries(batch));
        let mut entries = Vec::from_iter(batches.iter_mut().map(take));
        self.database.transaction(&mut |transaction| {
            turn.unrecorded.map(|run| run.record(transaction)).transpose()?;
            let placed = Vec::from_iter(batches.drain(..).map(|batch| {
                turn.given.0 += 1;
                (batch, turn.given)
            }));
            let ran = run_statements(&placed, transaction)?;
            for (((batch, position), outcome), entries) in
                placed.into_iter().zip(ran).zip(&mut entries)
            {
                if outcome.is_ok() {
                    lines.append(entries);
                    changes.extend(batch.into_changes(position));
                }
                outcomes.push(outcome.map(|()| position));
            }
            let memory = self.memory.read();
            let memory = memory.as_ref().expect("only the holder of the turn forgets it");
            written = Some(memory.write(&changes, turn.given, limits, transaction)?);
            Ok(())
        })?;
        if let Some((memory, written)) = self.memory.write().as_mut().zip(written) {
            memory.follow(changes, written);
        }
        turn.unrecorded = None;
        // First, so that the ledger's note never names a commit whose entries it lacks.
        if let Some(ledger) = ledger {
            ledger.append(&lines, StreamPosition(self.durable().0 + 1));
        }
        self.durable.store(turn.given.0, Ordering::Release);
        self.change_index.record(turn.given, std::mem::take(&mut turn.touched));
        Ok(outcomes)
    }

    /// `look` must be quick, since a commit waits for it.
    pub(crate) fn remembered<T>(&self, look: impl FnOnce(&Memory) -> T) -> Result<T> {
        loop {
            if let Some(memory) = &*self.memory.read() {
                return Ok(look(memory));
            }
            self.recall(&mut self.turn.lock())?;
        }
    }

    /// For a reader who has found `position` in a table, which memory follows a moment later.
    pub(crate) fn catch_up_with(&self, position: StreamPosition) {
        if position > self.change_index.head().position {
            drop(self.turn.lock());
        }
    }

    /// For when the rooms' tables have been changed directly.
    pub(crate) fn reload(&self) {
        let mut turn = self.turn.lock();
        (*self.memory.write(), turn.doubted) = (None, None);
    }

    fn recall(&self, turn: &mut Turn) -> Result<()> {
        if self.memory.read().is_none() {
            let last = last_position(&*self.database)?;
            let unchanged = turn.doubted.take().filter(|memory| memory.position == last);
            let memory = unchanged.map_or_else(|| Memory::load(&*self.database), Ok)?;
            *self.memory.write() = Some(memory);
        }
        Ok(())
    }
}
