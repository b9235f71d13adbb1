//! Taking a stranger's events that lack nothing, when the strangers' pool is full.
//!
//! Strangers have no overdraft, since they could fill that for good too. So an event is refused unless
//! it goes straight into the graph. No quota counts what a refused event leaves behind, so as far as
//! possible that is decided before it is stored.

use ruma::ServerName;
use wade_graph::{Pdu, Verified};

use super::{intake::Arrival, pending::Waiting};
use crate::{
    Error, NeededAs, Result,
    engine::{
        Engine,
        heads::{merge_queue::Payer, tips::strangers},
    },
};

impl Engine {
    pub(super) fn take_without_waiting(
        &mut self,
        events: Vec<Verified>,
        origin: &ServerName,
    ) -> Result<()> {
        for event in events {
            let (id, hash) = (event.id().to_owned(), event.hash());
            if !self.is_to_be_added(&event)? {
                continue;
            }
            let known = self.pending.get(&id).map(Waiting::is_acknowledged);
            if known == Some(false) || known.is_none() && self.would_wait(&event)? {
                return Err(Error::Busy);
            }
            self.pending.add(event, origin, NeededAs::Parent, Arrival::Pushed);
            self.advance(&id)?;
            if known.is_none() && self.pending.get(&id).is_some() {
                self.pending.drop_refused(&id);
                self.tips.remove_waiting(hash);
                return Err(Error::Busy);
            }
        }
        Ok(())
    }

    /// If `event` needs a costly merge, that is begun for its next try. Names are free, so all these
    /// merges have one payer, and none is queued behind another.
    fn would_wait(&mut self, event: &Pdu) -> Result<bool> {
        let Some(parents) = self.parents(self.mode(), event)? else { return Ok(true) };
        let Ok(auth) = self.authorizers_or_substitutes(event)? else { return Ok(true) };
        if self.merges.known(&parents.states).is_none() {
            if self.check_cited(event, &auth)?.is_err() {
                return Ok(true);
            } else if self.resolve_if_cheap(&parents.states)?.is_none() {
                let payer = Payer::Server(strangers().to_owned());
                if self.merges.is_idle(&payer) {
                    self.merges.request(payer, parents.states, None);
                }
                return Ok(true);
            }
        }
        // A crowd of heads may keep it out. Once it is stored, an old event would pass for history.
        Ok(self.heads.vacancies() == 0 && self.is_boundary_event(event))
    }
}
