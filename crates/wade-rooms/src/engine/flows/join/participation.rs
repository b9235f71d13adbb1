//! Ending one participation and beginning the next.

use std::sync::Arc;

use ruma::ServerName;
use wade_graph::{Event, Graph, State, Verified};
use wade_store::rooms::{LogIndex, Provenance};

use crate::{
    Result,
    engine::{
        Engine,
        base::{Behind, Heads},
    },
    seal::{Seal, Seals, via_field},
    status::RECENT_ENDS,
};

impl Engine {
    /// Whether a join follows straight on from an unfinished resync that our last user left. A new
    /// participation would fetch the whole state again, at an event whose state we can work out.
    pub(super) fn resumes_participation(&mut self, join: &Verified) -> Result<bool> {
        if !self.base.join.is_partial() {
            return Ok(false);
        }
        let mode = self.base.mode();
        // A peer has brought it before the answer. If it does not count yet, full state will decide.
        if self
            .base
            .buffer
            .find_meta(join.id())?
            .is_some_and(|(_, it)| mode.auth_result(&it).is_some())
        {
            return Ok(true);
        }
        let basis = self
            .judge()
            .derive_now(mode, join)?
            .filter(|basis| basis.provenance == Provenance::Join);
        let (Some(basis), Ok(auth)) = (basis, self.judge().authorizers(join)?) else {
            return Ok(false);
        };
        Ok(self.judge().check_at(mode, join, &auth, basis.state)?.is_ok())
    }

    /// Starts a stretch of the log whose first event is `first`. The old heads become tips.
    pub(crate) fn begin_participation(&mut self, first: &Event, state: State) -> Result<()> {
        let (participation, previous) =
            (self.base.log.participation() + 1, self.base.log.join_boundary());
        self.timeline().carry_sender_order_into(participation)?;
        self.base.supplied.end_participation(self.base.log.participation());
        self.base.log.begin_participation(first);
        self.audience.outbox.begin_participation();
        self.base.agenda.reauth.start_over();
        self.present.current.set(state);
        for head in self.present.heads.replace(Heads::default(), Behind::new()).indexes() {
            let head = self.base.buffer.event(head)?;
            self.heads().add_lasting_tip(&head.pdu)?;
        }
        let boundary = self.base.log.join_boundary();
        self.base.clear_shelf();
        self.base.agenda.absent = Default::default();
        self.base.pending.start_over(|event| boundary.is_after(event));
        self.told().resume_asking_for_assumed_states()?;
        self.judge().unlist_unproven();
        if !first.prev_events().is_empty() {
            self.timeline().record_skip(first);
        }
        self.history().open_gap(participation, previous, first, state)?;
        self.told().leave_holes_to_backfill()
    }

    /// The present participation, if there is one, is about to give way to a new one.
    pub(super) fn record_end(&mut self) {
        if self.present.heads.indexes().next().is_some() {
            let (mark, ends) =
                (self.base.mark(&self.present), &mut self.base.participation.recent_ends.0);
            ends.push((mark, 0));
            let last_full = ends.iter().rposition(|(end, _)| !end.state.is_partial());
            ends.drain(..ends.len().saturating_sub(RECENT_ENDS).min(last_full.unwrap_or(0)));
        }
    }

    /// The present participation, if there is one, is about to give way to that of `join`. A public
    /// room has no past to keep from those who join it.
    pub(super) fn seal_what_we_hold(&mut self, join: &Event, resident: &ServerName) -> Result<()> {
        let state = self.base.join.confirmed_state().unwrap_or(self.present.current.state());
        let earlier = Seals::clone(&self.base.participation.seals);
        if self.base.log.end() != LogIndex::MIN && !self.base.is_public_in(state)? {
            let mut depth = 0;
            for head in self.present.heads.indexes() {
                depth = depth.max(self.base.buffer.event(head)?.depth());
            }
            let servers = self.audience.outbox.destinations().servers().cloned().collect();
            let (until, time, log_end) = (join.index, join.origin_server_ts(), self.base.log.end());
            let seals = Arc::make_mut(&mut self.base.participation.seals.0);
            seals.iter_mut().for_each(|seal| seal.confirmed_in = None);
            seals.push(Seal { until, time, state, servers, log_end, depth, confirmed_in: None });
            let (room, field) =
                (self.base.cache().number, via_field(self.base.log.participation()));
            self.base.buffer.batch.set_room_field(room, &field, &self.base.join.via());
        }
        self.base.lift_seals_of(resident, self.base.log.participation() + 1);
        self.base.look_again_at_unsealed(&earlier)
    }
}
