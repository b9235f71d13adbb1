//! Opening and ending [disputes](crate::Disputes).

use ruma::{OwnedServerName, ServerName};
use wade_graph::{EventIndex, Pdu};

use super::Corrections;
use crate::Dispute;

impl Corrections<'_> {
    /// See [`crate::Room::note_dispute`].
    pub(crate) fn note_dispute(
        &mut self,
        event: EventIndex,
        by: &ServerName,
        it: Option<Dispute>,
        restrictions: Vec<Pdu>,
    ) {
        let is_bound =
            self.base.supplied.disputes.parties(event).is_some_and(|all| all.contains(by));
        let is_open = self.base.supplied.at().contains(&event) && !is_bound;
        self.base.supplied.disputes.set(event, by, it.filter(|_| is_open));
        for restriction in restrictions.into_iter().filter(|_| is_open && it.is_some()) {
            self.attest_disputed(restriction, by);
        }
    }

    /// A peer's word has changed the state before `event`, on which the other `witnesses` are now to be heard.
    pub(crate) fn reopen_state(&mut self, event: EventIndex, witnesses: &[OwnedServerName]) {
        self.base.supplied.disputes.reopen(event, witnesses);
    }

    /// See [`crate::Room::let_disputes_lapse`].
    pub(crate) fn let_disputes_lapse(&mut self, witness: &ServerName) {
        for (event, _, dispute) in
            self.base.supplied.disputes.clone().iter().filter(|it| it.1 == witness)
        {
            self.base.supplied.disputes.set(event, witness, None);
            if dispute != Dispute::Unheard {
                self.base.supplied.check(event, &self.base.identity.server_name);
            }
        }
    }
}
