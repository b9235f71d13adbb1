//! What peers have lately told backfill about states.
//!
//! A page can need hundreds of states, and the next page needs most of them again. So does the next try
//! at the same page, if one of the requests has failed. A page that is judged by an answer from here is
//! judged as it would have been if the user had scrolled a few minutes earlier.

use std::{sync::Arc, time::Duration};

use quick_cache::sync::Cache;
use ruma::{EventId, OwnedEventId, OwnedServerName};
use tokio::time::Instant;
use wade_graph::FullState;
use wade_resync::{
    failure::{Failure, Result},
    peer_client::{PeerClient, Precedent},
};
use wade_rooms::{Lacking, StateEpoch, Status};

const STATE_TIMEOUT: Duration = Duration::from_secs(90);
/// Meanwhile the peer may have corrected its own state.
const REMEMBERED_FOR: Duration = Duration::from_mins(10);
/// Twice as many as one page can need. The states themselves are on disk.
const MOST_REMEMBERED: usize = 4096;

#[derive(PartialEq, Eq, Hash)]
struct Question {
    /// It stands for the room too.
    epoch: StateEpoch,
    /// A state leaves out what we reject, and partial state may have rejected what is true.
    is_partial: bool,
    server: OwnedServerName,
    before: OwnedEventId,
    /// The participation, if only a state that is stricter than its first is wanted.
    if_strict: Option<u32>,
}

/// Only answers are remembered. A server that has failed or refused is asked again.
#[derive(Clone)]
pub(super) struct ToldStates(Arc<Cache<Question, (Option<FullState>, Instant)>>);

impl ToldStates {
    pub(super) fn new() -> Self {
        Self(Cache::new(MOST_REMEMBERED).into())
    }

    /// As [`learn_state`].
    pub(super) async fn state_before(
        &self,
        source: &PeerClient,
        event: &EventId,
    ) -> Result<Option<FullState>> {
        self.recall_or(source, event, None, learn_state(source, event)).await
    }

    /// See [`PeerClient::strict_state_before`].
    pub(super) async fn strict_state_before(
        &self,
        source: &PeerClient,
        event: &EventId,
        participation: u32,
    ) -> Result<Option<FullState>> {
        let ask = source.strict_state_before(event, participation, STATE_TIMEOUT);
        self.recall_or(source, event, Some(participation), ask).await
    }

    async fn recall_or(
        &self,
        source: &PeerClient,
        event: &EventId,
        if_strict: Option<u32>,
        ask: impl Future<Output = Result<Option<FullState>>>,
    ) -> Result<Option<FullState>> {
        // Read before asking, so that an answer whose assembly ends the epoch is never recalled.
        let Status { state_epoch: epoch, state, .. } = source.room.status();
        let (server, before) = (source.server.clone(), event.to_owned());
        let question =
            Question { epoch, is_partial: state.is_partial(), server, before, if_strict };
        if let Some((answer, since)) = self.0.get(&question)
            && since.elapsed() < REMEMBERED_FOR
        {
            return Ok(answer);
        }
        let answer = ask.await?;
        self.0.insert(question, (answer, Instant::now()));
        Ok(answer)
    }
}

/// The server's word on the state before `event`, asked for anew. `None` if we could use it only without
/// an event that keeps readers out. What follows that event then has no state until its key comes.
pub(super) async fn learn_state(source: &PeerClient, event: &EventId) -> Result<Option<FullState>> {
    let state =
        source.before_our_join().learn_state(event, &Precedent::default(), STATE_TIMEOUT).await?;
    match state {
        Ok(state) => Ok(Some(state)),
        Err(Lacking::Restriction) => Ok(None),
        Err(why) => Err(Failure::bad_answer(&source.server, why)),
    }
}
