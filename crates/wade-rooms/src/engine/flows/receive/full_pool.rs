//! Taking a stranger's events that lack nothing, when the strangers' pool is full.
//!
//! Strangers have no overdraft, since they could fill that for good too. So an event is refused unless
//! it goes straight into the graph. No quota counts what a refused event leaves behind, so as far as
//! possible that is decided before it is stored.

use ruma::ServerName;
use wade_graph::{Pdu, Verified};

use crate::{
    Error, NeededAs, Result,
    engine::{
        Engine,
        base::{Arrival, Payer, Waiting},
        heads::strangers,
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
            let known = self.base.pending.get(&id).map(Waiting::is_acknowledged);
            if known == Some(false) || known.is_none() && self.would_wait(&event)? {
                return Err(Error::Busy);
            }
            self.base.pending.add(event, origin, NeededAs::Parent, Arrival::Pushed);
            self.advance(&id)?;
            if known.is_none() && self.base.pending.get(&id).is_some() {
                self.base.pending.drop_refused(&id);
                self.base.agenda.tips.remove_waiting(hash);
                return Err(Error::Busy);
            }
        }
        Ok(())
    }

    /// If `event` needs a costly merge, that is begun for its next try. Names are free, so all these
    /// merges have one payer, and none is queued behind another.
    fn would_wait(&mut self, event: &Pdu) -> Result<bool> {
        let mode = self.base.mode();
        let Some(parents) = self.judge().parents(mode, event)? else { return Ok(true) };
        let Ok(auth) = self.judge().authorizers_or_substitutes(event)? else { return Ok(true) };
        if self.base.agenda.merges.known(&parents.states).is_none() {
            if self.judge().check_cited(event, &auth)?.is_err() {
                return Ok(true);
            } else if self.base.resolve_if_cheap(&parents.states)?.is_none() {
                let payer = Payer::Server(strangers().to_owned());
                if self.base.agenda.merges.is_idle(&payer) {
                    self.base.agenda.merges.request(payer, parents.states, None);
                }
                return Ok(true);
            }
        }
        // A crowd of heads may keep it out. Once it is stored, an old event would pass for history.
        Ok(self.present.heads.vacancies() == 0 && self.base.is_boundary_event(event))
    }
}
