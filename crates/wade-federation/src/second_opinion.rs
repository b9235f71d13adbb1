//! Showing a state that we have been told to some witnesses, before anything rests on it.
//!
//! The [checks](crate::checks) that follow are more thorough, but by then the room has turned full
//! and clients have taken its state for complete. Only Wade witnesses are asked here, since
//! agreeing costs them one short answer and plain peers may not be asked so soon (ruling 10).

use std::{
    collections::HashMap,
    sync::{Arc, Mutex},
    time::Duration,
};

use http::StatusCode;
use ruma::{EventId, OwnedServerName, ServerName};
use tokio::time::{self, Instant};
use wade_graph::FullState;
use wade_rooms::{Room, StateIds};

use crate::{
    failure::{Failure, Result},
    source::{Retrieval, Source},
    witnesses::Witnesses,
};

/// Beside every server that our user named, on which the resident has no influence.
const MODERATORS_HEARD: usize = 2;
/// The newest events may still be on their way to a witness.
const CATCHING_UP: Duration = Duration::from_millis(500);
const FIRST_BYTE: Duration = Duration::from_secs(3);
/// How long one witness may keep a room waiting, over all of its edges.
const ALLOWANCE: Duration = Duration::from_secs(60);

/// One room's witnesses, and how much of our time each has had. Cheap to clone.
#[derive(Clone)]
pub(crate) struct SecondOpinions {
    retrieval: Retrieval,
    room: Room,
    spent: Arc<Mutex<HashMap<OwnedServerName, Duration>>>,
}

impl SecondOpinions {
    pub(crate) fn new(retrieval: Retrieval, room: Room) -> Self {
        Self { retrieval, room, spent: Arc::default() }
    }

    /// `teller`'s word on the state before `event`, with whatever the witnesses prove it to lack.
    /// Those that fail to answer are passed over: their silence must not keep the room partial.
    pub(crate) async fn improve(
        &self,
        event: &EventId,
        mut state: FullState,
        teller: &ServerName,
    ) -> Result<FullState> {
        let (witnesses, mut heard) = (Witnesses::of(&self.room).await?, 0);
        for witness in witnesses.with_digests(&self.retrieval.keys, teller) {
            let left = ALLOWANCE.saturating_sub(self.charge(witness, Duration::ZERO));
            let is_chosen = witnesses.has_chosen(witness);
            if !is_chosen && heard == MODERATORS_HEARD || left.is_zero() {
                continue;
            }
            let (source, began) =
                (self.retrieval.source(&self.room, witness.clone()), Instant::now());
            let opinion = time::timeout(left, opinion(&source, event, state)).await;
            let cost = match opinion {
                Ok(Ok(Opinion::Given(improved))) => {
                    (state, heard) = (improved, heard + usize::from(!is_chosen));
                    began.elapsed()
                }
                Ok(Ok(Opinion::DoesNotKnow)) => began.elapsed(),
                Ok(Err(ours @ Failure::Room(_))) => return Err(ours),
                Ok(Ok(Opinion::Fruitless) | Err(_)) | Err(_) => {
                    let room = self.room.id();
                    tracing::info!(%room, %witness, "the resync goes on without this witness");
                    ALLOWANCE
                }
            };
            self.charge(witness, cost);
        }
        Ok(state)
    }

    /// Returns what the witness has had in all.
    fn charge(&self, witness: &ServerName, time: Duration) -> Duration {
        let mut spent = self.spent.lock().expect("nothing panics under this lock");
        let total = spent.entry(witness.to_owned()).or_default();
        *total += time;
        *total
    }
}

enum Opinion {
    Given(FullState),
    DoesNotKnow,
    /// It listed a whole state, and that proved nothing.
    Fruitless,
}

async fn opinion(witness: &Source, event: &EventId, ours: FullState) -> Result<Opinion> {
    let ask = async || match witness.state_ids_beside(event, Some(ours), FIRST_BYTE).await {
        Err(failure) if failure.status() == Some(StatusCode::NOT_FOUND) => Ok(None),
        answer => answer.map(Some),
    };
    let mut theirs = ask().await?;
    if theirs.is_none() {
        time::sleep(CATCHING_UP).await;
        theirs = ask().await?;
    }
    let Some(theirs) = theirs else { return Ok(Opinion::DoesNotKnow) };
    let is_long = matches!(*theirs, StateIds::Whole(_));
    let improved = witness.improve_state(event, ours, theirs, FIRST_BYTE).await?;
    Ok(if is_long && improved == ours { Opinion::Fruitless } else { Opinion::Given(improved) })
}
