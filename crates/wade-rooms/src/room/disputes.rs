//! Keeping track of the witnesses that differ from us, and settling that by the room's history.

use std::{collections::BTreeSet, sync::Arc};

use ruma::OwnedServerName;
use wade_graph::{EventIndex, Graph, Pdu, Resolution, resolve};

use super::Room;
use crate::{
    Dispute, Replay, Replayed, Result, View,
    engine::{Engine, ReplayTurn},
};

impl Room {
    /// Records where `witness` stands on the state before `event`, and the `restrictions` that only it has there. `None` ends its dispute.
    pub async fn note_dispute(
        &self,
        event: EventIndex,
        witness: OwnedServerName,
        dispute: Option<Dispute>,
        restrictions: Vec<EventIndex>,
    ) -> Result<()> {
        if self.status.borrow().disputes.get(event, &witness) == dispute
            && (dispute.is_none() || restrictions.is_empty())
        {
            return Ok(());
        }
        let read = move |view: &View| -> Result<Vec<Pdu>> {
            restrictions.into_iter().map(|it| Ok(view.event(it)?.pdu.clone())).collect()
        };
        let restrictions = self.read(read).await?;
        self.update(move |engine| {
            engine.told().note_dispute(event, &witness, dispute, restrictions)
        })
        .await
    }

    /// Ends the disputes of a `witness` that has fallen silent. Those states are cross-checked again, in case it returns.
    pub async fn let_disputes_lapse(&self, witness: OwnedServerName) -> Result<()> {
        self.update(move |engine| engine.told().let_disputes_lapse(&witness)).await
    }

    /// Plays `replay` to its end, between live events. `parties` have told the states that it begins with.
    pub async fn replay(
        &self,
        mut replay: Replay,
        parties: BTreeSet<OwnedServerName>,
    ) -> Result<Replayed> {
        let parties = Arc::new(parties);
        loop {
            let parties = parties.clone();
            let play = move |engine: &mut Engine| {
                Ok((engine.told().replay(&mut replay, &parties)?, replay))
            };
            let turn;
            (turn, replay) = self.writer.call(play).await?;
            match turn {
                ReplayTurn::Unfinished => {}
                ReplayTurn::Costly(event, states) => {
                    let merge = move |view: &View| resolve(view, view.version(), &states);
                    let Resolution { base, edits } = self.read(merge).await?;
                    replay.resolved(event, self.write_state(base, edits).await?);
                }
                ReplayTurn::Over(outcome) => return Ok(outcome),
            }
        }
    }
}
