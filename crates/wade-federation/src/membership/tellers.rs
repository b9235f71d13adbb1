//! Who tells the states that a page of history needs (journal/authorizing-history.md).
//!
//! No peer is trusted alone (ruling 9). Where a state decides who reads, a second witness is asked, and only what both
//! allow is shown. If a state rejects an event that the page gave as accepted, it is another witness's turn.

use ruma::{EventId, OwnedServerName};
use tokio::time;
use wade_graph::FullState;
use wade_resync::failure::{Failure, Result};
use wade_rooms::{History, Room, View};

use super::{Remote, backfill::DEADLINE, history_sources::SERVERS_TO_TRY};

/// The servers that have told states for one page.
#[derive(Default)]
pub(super) struct Tellers {
    heard: Vec<OwnedServerName>,
    /// The last whose word has replaced another's. It is asked first for further states.
    corrector: Option<OwnedServerName>,
    /// The witnesses that could give no second word.
    unable: Vec<OwnedServerName>,
}

impl Remote {
    /// The state before `event`. `None` if none of the `servers` knows it.
    pub(super) async fn told_state(
        &self,
        room: &Room,
        tellers: &mut Tellers,
        mut servers: Vec<OwnedServerName>,
        event: &EventId,
    ) -> Result<Option<FullState>> {
        let mut outcome = Ok(None);
        servers.sort_by_cached_key(|server| self.silent.includes(server));
        for server in tellers.corrector.clone().into_iter().chain(servers).take(SERVERS_TO_TRY) {
            let source = self.peer_clients.source(room, server);
            match self.told.state_before(&source, event).await {
                Err(failure) if failure.refusal().is_some() => {}
                Err(failure) => {
                    self.silent.note(&failure);
                    outcome = Err(failure);
                }
                state => {
                    tellers.heard.push(source.server);
                    return state;
                }
            }
        }
        outcome
    }

    /// The state that has just been `told` before `event`, less the readers whom a second witness keeps out.
    pub(super) async fn with_second_word(
        &self,
        room: &Room,
        tellers: &mut Tellers,
        event: &EventId,
        told: FullState,
    ) -> Result<FullState> {
        let mut witnesses = room.read(View::tellers_of_verdicts).await?;
        witnesses.retain(|it| tellers.heard.last() != Some(it) && !tellers.unable.contains(it));
        for witness in witnesses.into_iter().filter(|it| !self.silent.includes(it)) {
            let source = self.peer_clients.source(room, witness);
            match time::timeout(DEADLINE, self.told.state_before(&source, event)).await {
                Ok(Ok(Some(other))) => return Ok(room.close_to(told, other).await?),
                Ok(Err(failure @ Failure::Room(_))) => return Err(failure),
                Ok(Err(failure)) => self.silent.note(&failure),
                Ok(Ok(None)) => {}
                Err(_) => self.silent.insert(source.server.clone()),
            }
            tellers.unable.push(source.server);
        }
        Ok(told)
    }

    /// Replaces the states of `history` with those of a witness that has not been heard. Says whether one told any.
    pub(super) async fn retell(
        &self,
        room: &Room,
        tellers: &mut Tellers,
        history: &mut History,
    ) -> Result<bool> {
        let mut witnesses = room.read(View::tellers_of_verdicts).await?;
        witnesses.retain(|server| !self.silent.includes(server) && *server != room.status().us);
        witnesses.retain(|server| !tellers.heard.contains(server));
        for witness in witnesses {
            tellers.heard.push(witness.clone());
            let (source, mut has_told) = (self.peer_clients.source(room, witness), false);
            for (event, state) in &mut history.states {
                let Some(earlier) = *state else { continue };
                match self.told.state_before(&source, event).await {
                    Ok(Some(told)) => {
                        (*state, has_told) = (Some(room.close_to(told, earlier).await?), true)
                    }
                    Ok(None) => {}
                    Err(failure @ Failure::Room(_)) => return Err(failure),
                    Err(failure) if failure.denial().is_some() => {}
                    Err(failure) => {
                        self.silent.note(&failure);
                        break;
                    }
                }
            }
            if has_told {
                tellers.corrector = Some(source.server);
                return Ok(true);
            }
        }
        Ok(false)
    }
}
