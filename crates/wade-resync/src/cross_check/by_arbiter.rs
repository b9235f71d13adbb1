//! Taking an [arbiter's](wade_rooms::View::arbiters) states behind the gaps that last (journal/told-states.md).
//!
//! Nothing is asked about a gap that closes within half a minute. An arbiter may correct its own state when it
//! hears its peers, so it is asked again at growing intervals, which end after an hour (ruling 24, checking has an end).

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use ruma::OwnedEventId;
use tokio::{
    sync::Notify,
    time::{self, Instant},
};
use wade_graph::{State, Trust};
use wade_keys::Witnesses;
use wade_rooms::{Room, StateBehindGap, StateIds, SuppliedState, View};
use wade_tasks::{Backoff, spawn_worker};

use super::{
    comparison::{ASKED_TOGETHER, FIRST_BYTE, has_small_state},
    machine::PLAIN_PEERS_WAIT,
};
use crate::{
    failure::{Failure, Result},
    peer_client::{PeerClient, PeerClients, Sighting},
};

const BETWEEN_QUESTIONS: Backoff = Backoff::new(PLAIN_PEERS_WAIT, Duration::from_hours(1));

/// A handle on one room's worker.
#[derive(Default)]
pub(super) struct Arbitration {
    news: Notify,
    has_differed: AtomicBool,
    is_disputed: AtomicBool,
}

impl Arbitration {
    pub(super) fn spawn(room: Room, clients: PeerClients) -> Arc<Self> {
        let handle = Arc::new(Self::default());
        let worker = Worker { room, clients, questions: BTreeMap::new() };
        spawn_worker("ask an arbiter", worker.run(handle.clone()));
        handle
    }

    /// A state may have been supplied.
    pub(super) fn wake(&self) {
        self.news.notify_one();
    }

    /// A peer has told another supplied state than ours. Until then no state from before our join is asked about.
    pub(super) fn note_difference(&self) {
        self.has_differed.store(true, Relaxed);
        self.wake();
    }

    /// A peer has shown another present state than ours, so the arbiter's may have changed too.
    pub(super) fn dispute(&self) {
        self.is_disputed.store(true, Relaxed);
        self.note_difference();
    }
}

struct Worker {
    room: Room,
    clients: PeerClients,
    questions: BTreeMap<OwnedEventId, Question>,
}

/// When to ask for the state before one event.
struct Question {
    /// The asking begins again whenever that changes.
    ours: State,
    /// `None` once it has ended.
    due: Option<Instant>,
    pause: Duration,
}

impl Question {
    /// Says whether it is due, and if so schedules the next.
    fn take_turn(&mut self, now: Instant) -> bool {
        let is_due = self.due.is_some_and(|due| due <= now);
        if is_due {
            self.pause = BETWEEN_QUESTIONS.after(self.pause);
            self.due = (self.pause < BETWEEN_QUESTIONS.longest).then(|| now + self.pause);
        }
        is_due
    }
}

impl Worker {
    async fn run(mut self, handle: Arc<Arbitration>) {
        loop {
            if self.questions.values().all(|it| it.due.is_none()) {
                handle.news.notified().await;
            }
            self.room.until(|status| !status.state.is_partial()).await;
            time::sleep(PLAIN_PEERS_WAIT).await;
            if handle.is_disputed.swap(false, Relaxed) {
                self.questions.clear();
            }
            if let Err(error) = self.round(handle.has_differed.load(Relaxed)).await {
                tracing::warn!(room = %self.room.id(), "its arbiter cannot be asked: {error}");
                self.questions.clear();
            }
        }
    }

    async fn round(&mut self, has_differed: bool) -> wade_rooms::Result<()> {
        let (now, mut earlier) = (Instant::now(), std::mem::take(&mut self.questions));
        let (arbiters, mut open) = (self.room.read(View::arbiters).await?, Vec::new());
        let mut states = self.room.read(View::states_behind_gaps).await?;
        states.retain(|it| has_differed || it.unsought_parents.is_empty());
        for StateBehindGap { event, state: ours, unsought_parents } in states {
            let new = Question { ours, due: Some(now), pause: Duration::ZERO };
            let mut question = earlier.remove(&event).filter(|it| it.ours == ours).unwrap_or(new);
            if question.take_turn(now) {
                if unsought_parents.is_empty()
                    || !arbiters.is_empty() && self.is_any_lost(&unsought_parents).await?
                {
                    open.push(event.clone());
                } else {
                    question.due = None;
                }
            }
            self.questions.insert(event, question);
        }
        for arbiter in arbiters {
            let arbiter = self.clients.source(&self.room, arbiter);
            if let Err(failure) = self.hear(&arbiter, &mut open).await {
                tracing::info!(room = %self.room.id(), "an arbiter is not heard: {failure}");
            }
        }
        for event in open {
            self.room.derive_behind_guess(event).await?;
        }
        Ok(())
    }

    /// Whether there is one of `events` that no witness serves.
    async fn is_any_lost(&self, events: &[OwnedEventId]) -> wade_rooms::Result<bool> {
        let witnesses = Witnesses::of(&self.room).await?;
        'events: for event in events {
            for witness in witnesses.all() {
                let sighting =
                    self.clients.source(&self.room, witness.clone()).sighting(event).await;
                if !matches!(sighting, Sighting::Denied | Sighting::Useless | Sighting::Silent) {
                    continue 'events;
                }
            }
            return Ok(true);
        }
        Ok(false)
    }

    /// Leaves in `open` the events whose states `arbiter` does not tell.
    async fn hear(&mut self, arbiter: &PeerClient, open: &mut Vec<OwnedEventId>) -> Result<()> {
        let is_small = self.room.read(has_small_state).await?;
        for some in open.clone().chunks(ASKED_TOGETHER) {
            let accounts =
                if arbiter.has_digests() { arbiter.states_before(some).await? } else { None };
            for event in some {
                let brief = match accounts.as_ref().map(|all| all.get(event)) {
                    Some(None) => continue,
                    account => account.flatten().and_then(|it| it.ids.clone()),
                };
                let ids = match brief {
                    Some(ids) => ids,
                    None => match arbiter.state_ids(event, FIRST_BYTE).await {
                        Err(failure) if failure.denial().is_some() => continue,
                        answer => answer?,
                    },
                };
                let ours = self.adopt(arbiter, event, &ids).await?;
                open.retain(|it| it != event);
                // Synapse never changes the state that it has for an event, and any member can cause a gap.
                if !is_small && matches!(*ids, StateIds::Whole(_)) {
                    if let Some(question) = self.questions.get_mut(event) {
                        (question.ours, question.due) = (ours.unwrap_or(question.ours), None);
                    }
                    drop(ids);
                    time::sleep(PLAIN_PEERS_WAIT).await;
                }
            }
        }
        Ok(())
    }

    /// Gives the state before `event` if that has changed.
    async fn adopt(
        &self,
        arbiter: &PeerClient,
        event: &OwnedEventId,
        ids: &Arc<StateIds>,
    ) -> Result<Option<State>> {
        let state = arbiter.assemble(event, ids, FIRST_BYTE).await?;
        let state = state.map_err(|why| Failure::bad_answer(&arbiter.server, why))?;
        let word = SuppliedState { before: event.clone(), state, source: arbiter.server.clone() };
        let trust = if arbiter.has_digests() { Trust::Vouched } else { Trust::Stranger };
        if !self.room.adopt_state(word, trust).await? {
            return Ok(None);
        }
        let (room, arbiter) = (self.room.id(), &arbiter.server);
        tracing::warn!(%room, %arbiter, %event, "took an administrator's state behind a missing parent");
        Ok(Some(state.state()))
    }
}
