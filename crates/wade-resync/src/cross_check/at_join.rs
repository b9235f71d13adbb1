//! Showing the state at our join to the witnesses, before anything rests on it.
//!
//! The checks that follow are more thorough, but by then the room has turned full and clients have
//! taken its state for complete. Only Wade witnesses are asked here: agreeing costs them one short
//! answer, and plain servers do not expect to be asked so soon.

use std::{collections::HashMap, sync::Arc, time::Duration};

use futures_util::{StreamExt, future, stream::FuturesUnordered};
use http::StatusCode;
use parking_lot::Mutex;
use ruma::{EventId, OwnedServerName, ServerName};
use tokio::time::{self, Instant};
use wade_graph::FullState;
use wade_keys::Witnesses;
use wade_rooms::{Room, StateIds};

use crate::{
    failure::{Failure, Result},
    peer_client::{PeerClient, PeerClients, Precedent},
};

/// Every witness is heard, since any may be the honest one. If we were lied to, each of these
/// answers is a whole list.
const AT_ONCE: usize = 6;
/// The newest events may still be on their way to a witness.
const CATCHING_UP: Duration = Duration::from_millis(500);
const FIRST_BYTE: Duration = Duration::from_secs(3);
/// How long one witness may keep a room waiting, over all the parents of the join.
const ALLOWANCE: Duration = Duration::from_secs(60);
/// How long the witnesses may be silent, before another member's list will do (ruling 4).
const SILENCE: Duration = Duration::from_mins(2);
/// How long a witness has to list the state before the next is asked too. Each list may be 20 MB.
const HEAD_START: Duration = Duration::from_secs(3);

/// One room's witnesses, and how much of our time each has had. Cheap to clone.
#[derive(Clone)]
pub(crate) struct JoinCheck {
    peer_clients: PeerClients,
    room: Room,
    spent: Arc<Mutex<HashMap<OwnedServerName, Duration>>>,
    last_to_list: Arc<Mutex<Option<OwnedServerName>>>,
    began: Instant,
}

impl JoinCheck {
    pub(crate) fn new(peer_clients: PeerClients, room: Room) -> Self {
        let (spent, last_to_list) = Default::default();
        Self { peer_clients, room, spent, last_to_list, began: Instant::now() }
    }

    /// The state before `event` by the word of the first witness to list it, for when a mere member
    /// has answered first. That has brought the events, so the list is all that is needed. `None` if
    /// every witness fails or stays silent.
    pub(crate) async fn first_list(
        &self,
        event: &EventId,
        precedent: &Precedent,
    ) -> Result<Option<(OwnedServerName, FullState)>> {
        tracing::info!(room = %self.room.id(), %event, "a mere member has listed the state");
        let timeout = SILENCE.saturating_sub(self.began.elapsed()).max(FIRST_BYTE);
        let ask = async |witness: OwnedServerName| {
            let source = self.peer_clients.source(&self.room, witness.clone());
            let state = source.learn_state(event, precedent, timeout);
            (witness, time::timeout(timeout + ALLOWANCE, state).await)
        };
        let witnesses = Witnesses::of(&self.room).await?;
        let mut unasked = Vec::from_iter(witnesses.all().cloned());
        unasked.sort_by_cached_key(|it| self.last_to_list.lock().as_ref() != Some(it));
        let (mut unasked, mut answers) = (unasked.into_iter(), FuturesUnordered::new());
        loop {
            answers.extend(unasked.next().map(&ask));
            match time::timeout(HEAD_START, answers.next()).await {
                Ok(Some((witness, Ok(Ok(Ok(state)))))) => {
                    *self.last_to_list.lock() = Some(witness.clone());
                    return Ok(Some((witness, state)));
                }
                Ok(Some((_, Ok(Err(ours @ Failure::Room(_)))))) => return Err(ours),
                Ok(None) => return Ok(None),
                Ok(Some(_)) | Err(_) => {}
            }
        }
    }

    /// The `state` before `event` that `source_server` has supplied, with whatever the witnesses prove it to lack.
    /// Those that fail to answer are passed over: their silence must not keep the room partial.
    pub(crate) async fn correct(
        &self,
        event: &EventId,
        mut state: FullState,
        source_server: &ServerName,
    ) -> Result<FullState> {
        let witnesses = Witnesses::named_in(&self.room).await?;
        let mut witnesses = witnesses.with_digests(&self.peer_clients.keys, source_server);
        witnesses.retain(|witness| self.has_time_left(witness));
        for some in witnesses.chunks(AT_ONCE) {
            let (shown, source) =
                (state, |w: &ServerName| self.peer_clients.source(&self.room, w.into()));
            let ask = async |witness: &ServerName| {
                self.within_allowance(witness, opinion(&source(witness), event, shown)).await
            };
            let opinions = future::join_all(some.iter().map(|witness| ask(witness))).await;
            let mut lengthy = Vec::<&OwnedServerName>::new();
            for (&witness, theirs) in some.iter().zip(opinions) {
                let Some(theirs) = theirs?.flatten() else { continue };
                lengthy.extend(matches!(*theirs, StateIds::Whole(_)).then_some(witness));
                let source = source(witness);
                let improved = source.improve_state(event, state, theirs, FIRST_BYTE);
                state = self.within_allowance(witness, improved).await?.unwrap_or(state);
            }
            if state == shown {
                lengthy.into_iter().for_each(|witness| self.pass_over(witness));
            }
        }
        Ok(state)
    }

    /// `None` if the witness fails, or uses up its time.
    async fn within_allowance<T>(
        &self,
        witness: &ServerName,
        work: impl Future<Output = Result<T>>,
    ) -> Result<Option<T>> {
        let left = ALLOWANCE.saturating_sub(self.charge(witness, Duration::ZERO));
        let began = Instant::now();
        match time::timeout(left, work).await {
            Ok(Ok(outcome)) => {
                self.charge(witness, began.elapsed());
                Ok(Some(outcome))
            }
            Ok(Err(ours @ Failure::Room(_))) => Err(ours),
            Ok(Err(_)) | Err(_) => {
                self.pass_over(witness);
                Ok(None)
            }
        }
    }

    fn has_time_left(&self, witness: &ServerName) -> bool {
        self.charge(witness, Duration::ZERO) < ALLOWANCE
    }

    fn pass_over(&self, witness: &ServerName) {
        tracing::info!(room = %self.room.id(), %witness, "the resync goes on without this witness");
        self.charge(witness, ALLOWANCE);
    }

    /// Returns what the witness has had in all.
    fn charge(&self, witness: &ServerName, time: Duration) -> Duration {
        let mut spent = self.spent.lock();
        let total = spent.entry(witness.to_owned()).or_default();
        *total += time;
        *total
    }
}

/// `None` if the witness does not know the state there.
async fn opinion(
    witness: &PeerClient,
    event: &EventId,
    ours: FullState,
) -> Result<Option<Arc<StateIds>>> {
    let ask = async || match witness.state_ids_beside(event, Some(ours), FIRST_BYTE).await {
        Err(failure) if failure.denial() == Some(StatusCode::NOT_FOUND) => Ok(None),
        answer => answer.map(Some),
    };
    if let Some(theirs) = ask().await? {
        return Ok(Some(theirs));
    }
    time::sleep(CATCHING_UP).await;
    ask().await
}
