//! Settling at one stroke all the edges on whose states the Wade witnesses agree.

use std::sync::Arc;

use futures_util::future;
use ruma::{OwnedEventId, OwnedServerName};
use tokio::time;
use wade_keys::Witnesses;
use wade_protocol::states;
use wade_rooms::{Error, StateIds, SuppliedState};

use super::{CATCHING_UP, CheckBeforeUse, FIRST_BYTE};
use crate::{failure::Result, peer_client::Accounts};

impl CheckBeforeUse {
    /// Puts the room's edges to all the witnesses, and tells it the states that none disputes.
    /// Says whether `edge` has been dealt with. The rest need an inquiry each.
    pub(crate) async fn settle_undisputed(&self, edge: &OwnedEventId) -> Result<bool> {
        if !self.room.status().boundary_events.contains_key(edge) {
            return Ok(false);
        }
        let _turn = self.settling.lock().await;
        let open = self.room.status().boundary_events;
        let Some(first) = open.get_key_value(edge) else { return Ok(true) };
        let edges = [first].into_iter().chain(open.iter().filter(|(other, _)| *other != edge));
        let edges = Vec::from_iter(edges.take(states::MAX_EVENTS));
        let ids = Vec::from_iter(edges.iter().map(|&(id, _)| id.clone()));

        let witnesses = Witnesses::of(&self.room).await?;
        let heard = self.hear_all(&witnesses, &ids).await?;
        let mut undisputed = Vec::<(_, Vec<_>)>::new();
        for (edge, origin) in edges {
            let said = Vec::from_iter(heard.iter().filter_map(|(w, of)| Some((w, of.get(edge)?))));
            // An event's origin could make up a state to suit it, unless our user named that server.
            let teller = said.iter().find(|(w, _)| *w != origin || witnesses.has_chosen(w));
            if let Some(&(teller, word @ Some(state))) = teller
                && said.iter().all(|(_, other)| *other == word)
            {
                match undisputed.iter_mut().find(|(same, _)| *same == (teller, state)) {
                    Some((_, before)) => before.push(edge.clone()),
                    None => undisputed.push(((teller, state), vec![edge.clone()])),
                }
            }
        }

        let mut told = Vec::new();
        for ((teller, state), before) in undisputed {
            told.extend(self.assemble(teller, state, before).await?);
        }
        let is_settled = told.iter().any(|told| told.before.contains(edge));
        let (room, edges) = (self.room.id(), told.iter().map(|t| t.before.len()).sum::<usize>());
        if edges == 0 {
            return Ok(false);
        }
        tracing::info!(%room, edges, states = told.len(), "the witnesses agree");
        match self.room.supply_states(told).await {
            // An inquiry of its own will find somebody with a better answer.
            Err(Error::Invalid(_)) => Ok(false),
            outcome => Ok(outcome.map(|()| is_settled)?),
        }
    }

    async fn hear_all(
        &self,
        witnesses: &Witnesses,
        edges: &[OwnedEventId],
    ) -> Result<Vec<(OwnedServerName, Accounts)>> {
        let hear = async |witness: &OwnedServerName| -> Result<_> {
            let source = self.peer_clients.source(&self.room, witness.clone());
            let ask = async {
                match source.states_before(edges).await? {
                    Some(some) if some.len() < edges.len() => time::sleep(CATCHING_UP).await,
                    all => return Ok(all),
                }
                source.states_before(edges).await
            };
            let accounts = self.within_allowance(witness, ask).await?.flatten();
            Ok(accounts.map(|accounts| (witness.clone(), accounts)))
        };
        let us = self.room.status().us;
        let mut witnesses = witnesses.with_digests(&self.peer_clients.keys, &us);
        witnesses.retain(|witness| self.has_time_left(witness));
        let heard = future::try_join_all(witnesses.into_iter().map(hear)).await?;
        Ok(heard.into_iter().flatten().collect())
    }

    async fn assemble(
        &self,
        teller: &OwnedServerName,
        state: &Arc<StateIds>,
        before: Vec<OwnedEventId>,
    ) -> Result<Option<SuppliedState>> {
        let source = self.peer_clients.source(&self.room, teller.clone());
        let state = self.within_allowance(teller, source.assemble(&before[0], state, FIRST_BYTE));
        let state = state.await?.and_then(|state| state.ok());
        Ok(state.map(|state| SuppliedState { before, state, source: teller.clone() }))
    }
}
