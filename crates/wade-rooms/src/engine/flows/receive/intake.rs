//! Taking events from peers, and moving each on as soon as what it waits for is there.

use std::{cmp::Reverse, collections::HashSet, sync::Arc};

use ruma::{EventId, OwnedEventId, ServerName};
use wade_graph::{Event, Graph, Membership, Pdu, Verified};
use wade_store::rooms::Verdict;

use crate::{
    NeededAs, Result,
    engine::{
        Engine,
        base::{
            Arrival, AuthMode, Basis, Bound, Demand, KeySearch, MISSING_WEIGHT, Payer, Waiter,
            weight,
        },
        judge::Parents,
        timeline::Finding,
    },
    history_gap::MOST_UNASKED,
};

/// After a restart or a resync, every pending event is ready at once.
const MOST_OWED_STEPS: usize = 1000;
/// An event that has to wait is looked at about three times before it is in the graph. With no more
/// steps than that for each new one, a backlog could only grow.
const STEPS_FOR_EACH_READY: usize = 5;

impl Engine {
    pub(crate) fn receive(
        &mut self,
        mut events: Vec<Verified>,
        origin: &ServerName,
        arrival: Arrival,
    ) -> Result<()> {
        events.retain(|event| event.room_id() == self.base.cache().id);
        if arrival == Arrival::Pushed && !events.is_empty() {
            self.outbox().record_contact_from(origin);
        }
        self.base.pending.quotas.set_members(self.audience.outbox.destinations());
        match arrival {
            Arrival::Pushed => self.take_all_pushed(events, origin),
            Arrival::Fetched => {
                let bytes = events.iter().map(|event| event.size()).sum();
                self.base.pending.quotas.check_fetched(origin, bytes)?;
                self.take_fetched(events, origin)?;
                // It looks at every fetched event, so the answers of one turn share that if they can.
                if self.base.pending.quotas.fetched_quarters() > 3 {
                    self.base.make_room()
                } else {
                    Ok(())
                }
            }
        }
    }

    /// Takes all of `events`, or none if they do not fit in the quota of `origin`.
    fn take_all_pushed(&mut self, events: Vec<Verified>, origin: &ServerName) -> Result<()> {
        events
            .iter()
            .try_for_each(|event| self.base.pending.quotas.check_rejected(origin, event))?;
        let own: usize = events.iter().map(|event| weight(event)).sum();
        let fits = |engine: &Self, missing| {
            engine.base.pending.quotas.has_room_for(origin, own + MISSING_WEIGHT * missing)
        };
        // Finding out what is really missing takes look-ups, so first assume that everything is.
        let cited = events.iter().map(|it| it.prev_events().len() + it.auth_events().len()).sum();
        let missing = if fits(self, cited) { cited } else { self.count_missing(&events)? };
        // Events that need nothing more are welcome beyond the quota, since the others may be
        // waiting for just these.
        let is_overdraft = missing == 0 && !fits(self, 0);
        if is_overdraft && !self.audience.outbox.destinations().contains(origin) {
            return self.take_without_waiting(events, origin);
        }
        let checked = match is_overdraft {
            true => self.base.pending.quotas.check_overdraft(origin, own),
            false => self.base.pending.quotas.check_pushed(origin, own + MISSING_WEIGHT * missing),
        };
        if checked.is_err() {
            return self.seek_what_they_lack(events, origin).and(checked);
        }
        for event in events {
            let new = is_overdraft.then(|| event.id().to_owned());
            let new = new.filter(|id| self.base.pending.get(id).is_none());
            if self.is_to_be_added(&event)? {
                self.base.pending.add(event, origin, NeededAs::Parent, Arrival::Pushed);
            } else {
                self.note_if_expired(&event, origin)?;
            }
            new.inspect(|id| self.base.pending.overdraw(id));
        }
        Ok(())
    }

    /// A quota may stay full for good. So we look for what the last of the refused `events` lacks, and
    /// they need nothing more when they come again.
    fn seek_what_they_lack(&mut self, events: Vec<Verified>, origin: &ServerName) -> Result<()> {
        for event in events.into_iter().rev() {
            if !self.base.is_boundary_event(&event) && self.is_to_be_added(&event)? {
                self.base.pending.add_refused(event, origin);
                break;
            }
        }
        Ok(())
    }

    /// See [`crate::Room::receive_held`].
    pub(crate) fn receive_held(&mut self, ids: &[OwnedEventId], origin: &ServerName) -> Result<()> {
        let mut events = Vec::new();
        for id in ids.iter().filter(|id| self.base.pending.get(id).is_none()).collect::<Vec<_>>() {
            if let Some(index) =
                self.base.buffer.find(id)?.filter(|&it| !self.base.agenda.shelf.has(it))
            {
                events.extend(self.base.stored_as_received(index)?);
            }
        }
        self.receive(events, origin, Arrival::Pushed)
    }

    /// See [`crate::Room::receive_tips`].
    pub(crate) fn receive_tips(&mut self, tips: Vec<Verified>, origin: &ServerName) -> Result<()> {
        self.base.pending.quotas.set_members(self.audience.outbox.destinations());
        for tip in tips {
            if tip.room_id() != self.base.cache().id {
                continue;
            } else if !self.base.is_boundary_event(&tip) {
                if self.is_to_be_added(&tip)? {
                    self.base.pending.add_tip(tip, origin, NeededAs::Parent);
                }
            } else {
                self.base.pending.add_tip(tip, origin, NeededAs::Auth);
            }
        }
        Ok(())
    }

    /// How many of the events that `events` cite they will have to wait for.
    fn count_missing(&mut self, events: &[Verified]) -> Result<usize> {
        let (mut earlier, mut missing) = (HashSet::new(), HashSet::new());
        for event in events {
            let stored = self.base.buffer.find_meta(event.id())?;
            if stored.is_some_and(|(_, meta)| self.base.mode().auth_result(&meta).is_some()) {
                continue;
            }
            for parent in event.prev_events().iter().filter(|&id| !earlier.contains(&**id)) {
                let found = self.base.buffer.find_meta(parent)?;
                // A parent that lacked nothing when it came is only waiting for its turn.
                if found.is_none_or(|(_, meta)| self.base.mode().auth_result(&meta).is_none())
                    && self.base.pending.get(parent).is_none_or(|it| !it.charge.is_overdraft())
                {
                    missing.insert(parent);
                }
            }
            for cited in event.auth_events().iter().filter(|&id| !earlier.contains(&**id)) {
                if self.base.buffer.find(cited)?.is_none()
                    && self.base.pending.get(cited).is_none_or(|it| !it.charge.is_overdraft())
                {
                    missing.insert(cited);
                }
            }
            earlier.insert(event.id());
        }
        Ok(missing.len())
    }

    /// Whether an event that comes as news is one that the graph still needs.
    pub(super) fn is_to_be_added(&mut self, event: &Verified) -> Result<bool> {
        if let Some(index) = self.judge().stored_copy(event)? {
            let is_in_graph =
                self.base.mode().auth_result(&self.base.buffer.meta(index)?).is_some();
            // It is in the state that we joined with, or in history. Adding it to the graph would
            // cost a request for the state before it.
            let is_past = self.base.log.join_boundary().is_after(event);
            if is_in_graph || is_past && self.base.pending.get(event.id()).is_none() {
                return Ok(false);
            }
        } else if self.base.participation.confirmation.is_refuted()
            && event.membership() == Some(Membership::Join)
            && event.sender().server_name() == self.base.identity.server_name
        {
            // We are joining again, and this has overtaken the resident's answer. It must begin a
            // new participation, and not continue the one that nobody counts.
            return Ok(false);
        }
        if self.is_too_old(event)? {
            return Ok(false);
        }
        self.check_for_lost_event(event)?;
        Ok(true)
    }

    fn is_too_old(&mut self, event: &Pdu) -> Result<bool> {
        // State events never expire, so one that we do not have is new, however old it looks.
        let is_wanted =
            event.state_key().is_some() || self.base.pending.needed_as(event.id()).is_some();
        Ok(!is_wanted && self.judge().has_expired(event)?)
    }

    /// Those of `events` that we do not have, and would not take because their like have expired.
    pub(crate) fn too_old_among(&mut self, events: &[Verified]) -> Result<Vec<OwnedEventId>> {
        let mut refused = Vec::new();
        for event in events {
            if self.is_too_old(event)? && self.base.buffer.find(event.id())?.is_none() {
                refused.push(event.id().to_owned());
            }
        }
        Ok(refused)
    }

    fn take_fetched(&mut self, mut events: Vec<Verified>, origin: &ServerName) -> Result<()> {
        // Each one makes its own parents and auth events needed, so the newest go first.
        events.sort_by_key(|event| Reverse(event.depth()));
        let mut unneeded = usize::MAX;
        while events.len() < unneeded {
            unneeded = events.len();
            for event in std::mem::take(&mut events) {
                let Some(needed_as) = self.base.pending.needed_as(event.id()) else {
                    events.push(event);
                    continue;
                };
                let id = event.id().to_owned();
                self.unapplied().note_progress();
                self.check_for_lost_event(&event)?;
                self.base.pending.add(event, origin, needed_as, Arrival::Fetched);
                self.advance(&id)?;
            }
        }
        Ok(())
    }

    /// Looks at the events that are ready and at those that they set free. A long cascade must be no
    /// stall, so it stops when time is up, but not before it has done enough that senders, who wait
    /// for the turn's end, cannot outrun us. Nothing is owed unless it `may_go_on`.
    pub(crate) fn advance_within(
        &mut self,
        has_time: impl Fn() -> bool,
        may_go_on: impl Fn() -> bool,
    ) -> Result<()> {
        for bound in Bound::BOTH {
            self.base.pending.resume_deferred(bound, self.present.heads.room_below(bound));
        }
        let mut owed = 0..(STEPS_FOR_EACH_READY * self.base.pending.ready()).min(MOST_OWED_STEPS);
        while owed.next().is_some() && may_go_on() || has_time() {
            if let Some(id) = self.base.pending.next_ready() {
                self.advance(&id)?;
            } else if !self.base.resume_postponed()? {
                break;
            }
        }
        self.timeline().reconsider_filled_gaps()?;
        self.base.make_room()?;
        self.refresh_current()
    }

    /// A turn for which nobody else is waiting.
    #[cfg(test)]
    pub(crate) fn advance_while(&mut self, has_time: impl Fn() -> bool) -> Result<()> {
        self.advance_within(has_time, || true)
    }

    pub(super) fn advance(&mut self, id: &EventId) -> Result<()> {
        self.base.agenda.faults.clone().unless_failing(id, || self.take_further(id))
    }

    /// Takes a pending event as far as it can go, and says what it waits for.
    fn take_further(&mut self, id: &EventId) -> Result<()> {
        let Some(waiting) = self.base.pending.get(id) else { return Ok(()) };
        let (copy, origin) = (waiting.event.clone(), waiting.origin.clone());
        let payer = waiting.charge.payer().clone();
        let (needed_as, is_news) = (waiting.needed_as, waiting.arrival == Arrival::Pushed);
        // No peer tells the state before one whose parents are followed, so that may never count.
        let may_count = self.base.pending.generations_behind(id).is_none();
        let arrival = self.base.arrival_of(id).unwrap_or(waiting.arrival);

        let stored = self.store_or_request_auth(&copy, &origin)?;
        let index = stored.as_ref().map(|event| event.index);
        match stored {
            Some(event) if needed_as == NeededAs::Auth => {
                self.base.pending.remove(id);
                if is_news && self.heads().may_be_a_members(&event)? {
                    self.keep_as_history(&event)?;
                }
                // It was shown before we left. If it is rejected, no history leads to it.
                let meta = self.base.buffer.meta(event.index)?;
                if meta.shown_early.is_some() && meta.log_index.is_none() {
                    self.history().leave_to_backfill(&event)?;
                }
            }
            Some(event) => {
                self.note_if_expired(&event, &origin)?;
                self.add_or_request_parents(&event, &origin, arrival)?;
                if self.base.pending.get(id).is_some() {
                    self.timeline().record_unshown(&event);
                    self.flag_if_bridged(&event);
                    self.base
                        .pending
                        .keep_stored(&event)
                        .inspect(|it| self.base.buffer.keep_at_hand(it));
                }
            }
            // Asking for the parents meanwhile saves a round trip.
            None if needed_as == NeededAs::Parent
                && !self.base.is_boundary_event(&copy)
                && self.present.heads.vacancies() > 0 =>
            {
                self.base.request_parents(&copy, &origin)?
            }
            None => {}
        }
        if self.base.pending.get(id).is_some() {
            self.base.order_across(&copy);
            if needed_as != NeededAs::Auth {
                self.unapplied().note_waiting(&copy, &origin, is_news)?;
            }
            self.judge().note_waiting_restriction(&copy, index)?;
            let (is_stored, missing) = (index.is_some(), self.base.pending.missing.len());
            tracing::debug!(%id, ?needed_as, is_stored, missing, "an event waits");
        }
        if let Some(index) = index.filter(|_| self.base.pending.get(id).is_none())
            && (self.base.buffer.meta(index)?.is_rejected()
                || self.base.buffer.is_from_outside(index)?)
        {
            self.base.pending.quotas.charge_rejected(&payer, &copy);
        }
        if is_news {
            self.heads().add_tip_if_waiting(&copy)?;
            if may_count && self.base.pending.get(id).is_none() {
                self.unapplied().note_taken(&copy, &origin)?;
            }
        }
        Ok(())
    }

    /// Keeps news that seems older than our join, without asking for the state before it. If it
    /// matters to the state, a server that was there will merge it.
    pub(crate) fn keep_as_history(&mut self, event: &Event) -> Result<()> {
        self.heads().add_lasting_tip(event)?;
        if event.depth_after(MOST_UNASKED) >= self.base.log.join_boundary().depth {
            self.history().widen_gap(event)?;
            if !self.timeline.anchors.awaits(event.id()) {
                self.timeline().settle_anchors(event)?;
            }
        }
        Ok(())
    }

    fn store_or_request_auth(
        &mut self,
        copy: &Verified,
        origin: &ServerName,
    ) -> Result<Option<Arc<Event>>> {
        if let Some(index) = self.judge().stored_copy(copy)? {
            return self.base.buffer.event(index).map(Some);
        }
        match self.judge().authorizers_or_substitutes(copy)? {
            Ok(auth) => self.judge().store_event(copy.clone(), auth, Demand::Soon).map(Some),
            Err(lacking) => {
                let request = self.base.request(NeededAs::Auth, copy, origin);
                lacking.iter().for_each(|id| self.base.pending.request(id, request.clone()));
                // An auth event that is lost is of no more use than one whose key is.
                let search = |id: &OwnedEventId| {
                    self.base
                        .is_lost(id)
                        .then_some(KeySearch::Failed)
                        .or(self.base.pending.key_search(id))
                };
                if let Some(search) = lacking.iter().filter_map(search).max() {
                    self.base.pending.mark_keyless(copy.id(), search);
                }
                Ok(None)
            }
        }
    }

    fn add_or_request_parents(
        &mut self,
        event: &Event,
        origin: &ServerName,
        arrival: Arrival,
    ) -> Result<()> {
        // What it cites may have been cleared since, and no index leads from there to a message.
        if self.base.buffer.meta(event.index)?.fails_auth_events && self.judge().reassess(event)? {
            self.judge().cascade(event.index)?;
        }
        let (mode, meta) = (self.base.mode(), self.base.buffer.meta(event.index)?);
        if mode.auth_result(&meta).is_some() {
            self.base.unshelve_children_of(event)?;
            self.base.pending.remove(event.id());
            self.base.agenda.tips.remove_waiting(event.hash());
            return Ok(());
        }
        if meta.fails_auth_events {
            self.timeline()
                .reconcile(event, Finding::Verdict { verdict: Verdict::Rejected, earlier: None })?;
        }
        // Anyone can send an event that fails its own auth events. It gets no work done for it
        // until one that passes them descends from it.
        let deserves_work = !meta.fails_auth_events
            || self.base.pending.is_cited(event.id())
            || self.base.is_bridged(event.hash());
        if meta.supplied_state.is_none()
            && let Some(bound) = self.bound_on_heads_for(event)?
        {
            self.base.pending.defer(event.id(), bound);
            if self.timeline().lacks_only_state(event)? {
                self.timeline().wait_for_state(event);
            }
            return Ok(());
        }
        let parents = if self.base.is_join_parent(event) {
            None
        } else {
            self.judge().parents(mode, event)?
        };
        if let Some(parents) = parents {
            if !deserves_work && self.base.agenda.merges.known(&parents.states).is_none() {
                return Ok(());
            }
            let Some(basis) = self.resolve_or_wait(event, parents, origin)? else { return Ok(()) };
            if !self.base.join.is_partial() {
                self.told().forget_supplied_state(event.index)?;
            }
            let auth_result = self.add_to_graph(event, basis, arrival)?;
            self.outbox().push_out_if_lost(event, auth_result)?;
        } else if let Some(state) = meta.supplied_state.filter(|_| !self.base.join.is_partial()) {
            self.told().bridge(event);
            let auth_result = self.add_to_graph(event, Basis::firm(state), arrival)?;
            self.base.seek_holes(event, origin)?;
            self.outbox().push_out_if_lost(event, auth_result)?;
        } else if !deserves_work {
            event
                .prev_events()
                .iter()
                .for_each(|parent| self.base.pending.wait(event.id(), parent));
        } else if self.add_without_absent_parents(event, origin, arrival)? {
        } else if !self.base.join.is_partial() && self.judge().is_passed_on_the_way_back(event) {
            self.judge().follow_parents(event, origin)?;
        } else if self.history().is_backlog(event, &meta)
            && self.history().may_join_backlog(event)?
        {
            self.base.pending.remove(event.id());
            self.base.pending.release_waiters(event.id());
            if self.heads().may_be_a_members(event)? {
                self.heads().add_lasting_tip(event)?;
                self.history().add_to_backlog(event)?;
            }
        } else if meta.supplied_state.is_some()
            // An earlier participation may have left us the state there, and no peer can add to that.
            || self.base.is_boundary_event(event)
                && (self.may_assume_state() || meta.under_full_state.is_some())
        {
            self.told().bridge(event);
            self.add_with_assumed_state(event, origin, arrival)?;
            self.base.seek_holes(event, origin)?;
        } else if self.told().needs_a_told_state(event)? {
            for parent in event.prev_events() {
                self.base.pending.wait(event.id(), parent);
                self.base.pending.mark_cited(parent);
            }
            // Our users wait for their last event, and the server that has given it back did not write it.
            let last = self.base.participation.catching_up.and_then(|it| it.latest_found);
            let is_our_last = last.is_some_and(|(_, hash)| hash == event.hash());
            let origin = if is_our_last { &self.base.identity.server_name } else { origin };
            self.base.pending.boundary_events.insert(event.id().to_owned(), origin.to_owned());
            self.timeline().wait_for_state(event);
        } else {
            self.base.request_parents(event, origin)?;
            if self.base.follows_sealed_state(event)? && self.timeline().lacks_only_state(event)? {
                self.base.pending.boundary_events.insert(event.id().to_owned(), origin.to_owned());
            }
            if self.base.pending.boundary_events.contains_key(event.id())
                || self.timeline().lacks_only_state(event)?
            {
                self.timeline().wait_for_state(event);
            } else if arrival == Arrival::Pushed {
                self.timeline().wait_for_missing_events(event);
            }
        }
        self.announce()
    }

    /// The state before the pending `event`. If that is costly, it waits while that is worked out.
    pub(super) fn resolve_or_wait(
        &mut self,
        event: &Event,
        parents: Parents,
        origin: &ServerName,
    ) -> Result<Option<Basis>> {
        if let Some(state) = self.base.resolve_if_cheap(&parents.states)? {
            return Ok(Some(parents.resolved_to(state)));
        }
        let payer = Payer::Server(event.author().unwrap_or(origin).to_owned());
        self.base.agenda.merges.request(
            payer,
            parents.states,
            Some(Waiter::Pending(event.id().to_owned())),
        );
        self.timeline().wait_for_state(event);
        Ok(None)
    }

    /// `Some` if `event` must wait until something cites it, or until the heads are fewer than that.
    ///
    /// A banned user can make new heads on old parents for ever, and no plain peer merges them
    /// away. So in a crowd, an event that the current state would hide is not taken in. And since
    /// resolving the heads takes memory in proportion to the square of their number, there is a
    /// limit even for valid events. That is the only one while we are out of the room, since we could then
    /// never merge the crowd, and our current state may lack an honest sender for good.
    fn bound_on_heads_for(&mut self, event: &Event) -> Result<Option<Bound>> {
        if self.present.heads.vacancies() > 0 || self.base.pending.is_needed(event.id()) {
            return Ok(None);
        }
        let (mode, current) = (self.base.mode(), self.present.current.state());
        if mode == AuthMode::Full
            && !self.judge().is_absent()
            && self.judge().check_at(mode, event, &event.auth, current)?.is_err()
        {
            return Ok(Some(Bound::Crowd));
        }
        let is_full =
            match self.base.pending.get(event.id()).is_some_and(|it| it.hold_up.has_waited) {
                true => self.present.heads.room_below(Bound::MaxHeads) == 0,
                false => self.present.heads.is_full(),
            };
        Ok((is_full && self.would_add_a_head(event)?).then_some(Bound::MaxHeads))
    }

    /// Whether all the parents of `event` are in the graph, and none of them is a head.
    fn would_add_a_head(&mut self, event: &Event) -> Result<bool> {
        for parent in event.prev_events() {
            if self
                .base
                .buffer
                .find(parent)?
                .is_some_and(|parent| self.present.heads.contains(parent))
            {
                return Ok(false);
            }
        }
        let mode = self.base.mode();
        Ok(self.judge().parents(mode, event)?.is_some())
    }

    /// Notices if `event`, which a peer has given us, is one of ours that we have lost.
    fn check_for_lost_event(&mut self, event: &Pdu) -> Result<()> {
        // A member event may have been signed here and sent into the room by another server.
        if event.sender().server_name() == self.base.identity.server_name
            && event.membership().is_none()
            && (self.base.participation.catching_up.is_some()
                || !self.base.log.join_boundary().is_after(event))
            && self.base.pending.get(event.id()).is_none()
            && self.base.buffer.find(event.id())?.is_none()
            && !self.timeline().is_unsent(event.id())?
        {
            self.outbox().record_lost_event(event);
        }
        Ok(())
    }
}
