//! Joining with partial state, and learning the states that will end it.

use std::collections::{BTreeMap, BTreeSet};

use ruma::{EventId, OwnedServerName, ServerName, UserId};
use wade_graph::{Body, Draft, Event, EventIndex, Graph, Slot, State, Verified};
use wade_store::rooms::Provenance;

use crate::{
    Error, NeededAs, Result, Resync, ancestry,
    ancestry::Next,
    engine::{
        Engine,
        base::{Arrival, AuthMode, Author, Basis, Heads, PartialJoin},
    },
};

const MAX_STRANGERS: usize = 256;

/// What a resident said of the members.
#[derive(Clone, Debug)]
pub enum Members {
    Included,
    /// Included, by a word that is to be tested as the members of a partial join are.
    Doubted,
    Omitted {
        servers_in_room: Vec<OwnedServerName>,
        /// The events that it listed and that could not be verified in time fill these slots.
        unverified: BTreeSet<Slot>,
        /// Whether it left out all other state too, except the room's settings.
        has_only_settings: bool,
    },
}

impl Engine {
    pub(crate) fn join(
        &mut self,
        join: Verified,
        resident: OwnedServerName,
        mut via: Vec<OwnedServerName>,
        state: State,
        members: Members,
    ) -> Result<()> {
        self.outbox.departures.forget(join.sender());
        if !self.base.participation.confirmation.is_refuted()
            && (self.audience.announced.local_members() > 0 || self.resumes_participation(&join)?)
        {
            self.audience.outbox.note_taken(join.hash(), resident.clone());
            return self.receive(vec![join], &resident, Arrival::Pushed);
        }
        let auth = self.judge().stored_authorizers(&join)?;
        self.judge().check_cited(&join, &auth)??;
        self.judge().check_create(state)?;
        let mode = AuthMode::Provisional { join: EventIndex(u32::MAX) };
        self.judge().check_at(mode, &join, &auth, state)??;
        let join = self.judge().store_outlier(join)?;
        if self.base.buffer.meta(join.index)?.log_index.is_some() {
            // A peer has brought it before the answer, and a participation must begin with a new row.
            return Err(Error::PartialState);
        }

        self.outbox().record_last_sent()?;
        let (told, state) = (state, self.outbox().carry_exits_into(&join, state)?);
        self.record_end();
        let is_doubted = !self.base.evidence.forgeries.is_empty()
            || self.base.participation.seals.unconfirmed().next().is_some();
        self.audience.announced.doubted_end = is_doubted.then(|| self.base.mark(&self.present));
        self.seal_what_we_hold(&join, &resident)?;
        *self.base.join.had_full_state = self.base.has_had_full_state();
        let (was_refuted, was_partial) =
            (self.base.participation.confirmation.is_refuted(), self.base.join.is_partial());
        *self.base.join.follows_stale_states = was_refuted && self.base.has_bridges();
        self.begin_participation(&join, state)?;
        *self.present.heads = Heads::partial_since(join.depth());
        via.retain(|server| *server != resident);
        *self.base.join.via = [resident.clone()].into_iter().chain(via).collect();
        self.base.join.strangers.clear();
        *self.base.join.partial = Some(PartialJoin {
            join: join.index,
            resident: resident.clone(),
            assumed_state: state,
            confirmed: state,
            assumed: BTreeMap::new(),
            last_supplied: State::EMPTY,
            gathered: State::EMPTY,
            has_only_settings: matches!(members, Members::Omitted { has_only_settings: true, .. }),
            unverified: match &members {
                Members::Included | Members::Doubted => BTreeSet::new(),
                Members::Omitted { unverified, .. } => unverified.clone(),
            },
        });
        self.add_to_graph(&join, Basis::firm(state), Arrival::Pushed)?;
        let listed = match members {
            Members::Included => {
                self.judge().list_unproven_behind(told)?;
                self.told().supply_state(join.id(), told, &resident)?;
                self.outbox().servers_in(state)?
            }
            Members::Doubted => self.outbox().servers_in(state)?,
            Members::Omitted { servers_in_room, .. } => servers_in_room.into_iter().collect(),
        };
        self.outbox()
            .replace_destinations(listed.into_iter().chain([resident.clone()]).collect(), |_| true);
        self.base.participation.confirmation.begin(join.index);
        // If nobody counted us in, nobody pushed us anything. And what put our users out under
        // partial state may have been a forgery, in which case they are owed all that came since.
        if was_refuted || was_partial {
            self.base.request_recent_history()?;
        }
        self.outbox().check_for_lost_room(state)?;
        self.base.reauthorize_from(self.base.log.floor());
        self.resume_resync()?;
        self.assume_state_at_last_events(state, &resident)?;
        self.announce()?;
        self.audience.announced.doubted_end = None;
        self.repeat_if_dated_too_early(&join)?;
        self.outbox().catch_up_if_lately_restored()
    }

    /// Whether `event` is our join, and its parents would give it a state from the participation that we gave up.
    /// It was made to get the room's own, so a peer must tell that.
    pub(crate) fn would_inherit_a_stale_state(&mut self, event: &Event) -> Result<bool> {
        if !*self.base.join.follows_stale_states
            || self.base.mode() != (AuthMode::Provisional { join: event.index })
        {
            return Ok(false);
        }
        let (start, mut is_stale) = (self.base.log.start(), false);
        ancestry::walk(&mut self.base.buffer, ancestry::parents(event), |_, _, meta| {
            let is_derived = meta.supplied_state.is_none() && meta.under_full_state.is_some();
            is_stale |= is_derived && meta.log_index.is_some_and(|row| row < start);
            Ok(if is_derived && !is_stale { Next::Parents } else { Next::NoFurther })
        })?;
        Ok(is_stale)
    }

    /// See [`crate::Room::push_own_join`].
    pub(crate) fn push_own_join(&mut self) -> Result<()> {
        let Some(first) = self.base.latest_join()? else { return Ok(()) };
        let join = self.base.buffer.event(first)?;
        // Whatever has replaced it was pushed, and leads to it.
        if self.present.current.state().get(&self.base.buffer, Slot::member(join.sender()))?
            == join.entry()
        {
            // Otherwise a later server would take our word for the states there, and then confirm it to us.
            if self.base.join.is_partial() {
                self.push_residents_parents_of(&join)?;
            }
            self.outbox().push_out(&join)?;
        }
        Ok(())
    }

    /// Nobody can place the `join` without them, and the silent resident may have told nobody else. A plain
    /// server would keep a blank copy for good.
    fn push_residents_parents_of(&mut self, join: &Event) -> Result<()> {
        for id in join.prev_events() {
            if let Some((index, Body::Intact)) = self.base.buffer.find_copy(id)?
                && let parent = self.base.buffer.event(index)?
                && parent.author() == self.base.join.via.first().map(|it| &**it)
            {
                self.outbox().push_out(&parent)?;
            }
        }
        Ok(())
    }

    /// Asks for whatever a resync still needs, at the join and again after each restart.
    pub(crate) fn resume_resync(&mut self) -> Result<()> {
        let Some(partial) = &*self.base.join.partial else { return Ok(()) };
        let (join, resident) = (self.base.buffer.event(partial.join)?, partial.resident.clone());
        for (&boundary_event, origin) in &partial.assumed {
            self.base
                .pending
                .boundary_events
                .insert(self.base.buffer.event(boundary_event)?.id().to_owned(), origin.clone());
        }

        self.base.join.resync = Some(Resync {
            has_only_settings: partial.has_only_settings,
            unverified: partial.unverified.iter().copied().collect(),
            join: join.id().to_owned(),
            join_parents: join.prev_events().to_vec(),
            resident,
        });
        self.base.request_join_parents()
    }

    /// Whether a boundary event is added to the graph with an assumed state. The room cannot turn
    /// full until every assumption has been replaced, so they end once the state at the join is
    /// known. Otherwise a stream of invented events could keep the room partial for ever.
    pub(crate) fn may_assume_state(&self) -> bool {
        self.base.join.is_partial() && !self.has_state_at_join()
    }

    fn has_state_at_join(&self) -> bool {
        self.base.agenda.reauth.has_passed(self.base.log.floor())
    }

    /// Ends partial state, once all but the `without_state` events have been re-authorized.
    pub(crate) fn turn_full(&mut self, without_state: &[EventIndex]) -> Result<()> {
        let Some(partial) = self.base.join.partial.take() else { return Ok(()) };
        self.base.join.resync = None;
        let join = self.base.buffer.event(partial.join)?;
        self.base.pending.stop_waiting(&join);
        self.timeline().withdraw_early_messages_of_those_who_were_out()?;
        for &event in without_state {
            if self.base.buffer.meta(event)?.under_full_state.is_none() {
                self.timeline().keep_as_shown_early_or_withdraw(event)?;
                if let Some(stored) = self.base.stored_as_received(event)? {
                    self.base.pending.add(
                        stored,
                        &partial.resident,
                        NeededAs::Parent,
                        Arrival::Pushed,
                    );
                }
            }
        }

        let at_join = self.base.buffer.meta(join.index)?.under_full_state;
        let (before, after) =
            at_join.map_or((State::EMPTY, State::EMPTY), |it| (it.before, it.after));
        self.told().attest_earlier_removals()?;
        self.outbox().complete_destinations(after)?;
        self.outbox().check_for_lost_room(before)?;
        self.base.lift_seals_that_lead_to(after)?;
        self.add_leftovers_to_tips(after)?;
        self.timeline().reconsider_all_who_were_out()?;
        self.judge().check_all_unconfirmed_auth()?;
        self.timeline().settle_all_anchors(join.index)?;
        self.history().reconsider_unknown_senders()?;
        (1..=self.base.log.participation())
            .try_for_each(|it| self.history().hand_backlog_to_backfill(it))?;
        let reauthorized = self.base.log.end().0 - self.base.log.floor().0;
        tracing::info!(room = %self.base.cache().id, reauthorized, set_aside = without_state.len(), "the room has full state");
        Ok(())
    }

    pub(crate) fn add_with_assumed_state(
        &mut self,
        event: &Event,
        origin: &ServerName,
        arrival: Arrival,
    ) -> Result<()> {
        let Some(partial) = &*self.base.join.partial else { return Ok(()) };
        let mut state = partial.assumed_state;
        // It takes the place of its parents among the heads, so it must have all that they have.
        let mut known = Vec::new();
        for parent in event.prev_events() {
            let parent = self.base.buffer.find_meta(parent)?.filter(|(_, it)| !it.below_join);
            known.extend(
                parent.and_then(|(_, it)| Some(self.base.mode().auth_result(&it)?.0.after)),
            );
        }
        if !known.is_empty() {
            state = self.base.resolve_now(&self.base.merge_in(self.base.mode(), known))?;
        }
        // A parent of the join is treated like any other boundary event: a peer may supply the state
        // at the join itself, and the parent is then set aside with whatever else follows it.
        self.add_to_graph(event, Basis { state, provenance: Provenance::Assumed }, arrival)?;
        self.seek_true_state(event, origin)
    }

    /// For an event that has been added to the graph with an assumed state.
    pub(super) fn seek_true_state(&mut self, event: &Event, origin: &ServerName) -> Result<()> {
        let meta = self.base.buffer.meta(event.index)?;
        if meta.state_before().is_some_and(|state| !state.is_partial())
            || self.judge().parents(AuthMode::Full, event)?.is_some()
        {
            self.base.close_boundary_event(event.index, event.id());
        } else if let Some(partial) = &mut *self.base.join.partial {
            partial.assumed.insert(event.index, origin.to_owned());
            self.base.pending.boundary_events.insert(event.id().to_owned(), origin.to_owned());
        }
        Ok(())
    }

    /// Records what an accepted event of our own users changes, unless it is from an earlier
    /// participation.
    pub(crate) fn confirm(&mut self, event: &Event) -> Result<()> {
        if self.base.join.partial.as_ref().is_some_and(|partial| event.index >= partial.join)
            && self.base.author(event) == Author::Ours
            && let (Some(partial), Some(entry)) = (&mut *self.base.join.partial, event.entry())
        {
            partial.confirmed = partial.confirmed.with(&mut self.base.buffer, entry)?;
        }
        Ok(())
    }

    /// See [`crate::Room::confirm_member`].
    pub(crate) fn confirm_member(&mut self, user: &UserId, id: Option<&EventId>) -> Result<()> {
        let Some(id) = id else {
            if self.base.join.strangers.len() == MAX_STRANGERS {
                self.base.join.strangers.clear();
            }
            self.base.join.strangers.insert(Slot::member(user));
            return Ok(());
        };
        let (index, meta) =
            self.base.buffer.find_meta(id)?.ok_or_else(|| Error::Lacks(id.to_owned()))?;
        let entry =
            self.base.buffer.event(index)?.entry().filter(|it| it.slot == Slot::member(user));
        let entry = entry.filter(|_| {
            !self.base.mode().rejects(&meta) && !self.base.evidence.unproven.contains(index)
        });
        let entry =
            entry.ok_or_else(|| Error::invalid("that is no valid member event of the user"))?;
        if let Some(partial) = &mut *self.base.join.partial
            && partial.confirmed.get(&self.base.buffer, entry.slot)?.is_none()
        {
            partial.confirmed = partial.confirmed.with(&mut self.base.buffer, entry)?;
        }
        Ok(())
    }

    /// The slots whose events `draft` must cite. Under partial state that leaves out the membership of
    /// a target who, by the resident's word, has none.
    pub(crate) fn slots_to_cite(&self, draft: &Draft) -> Result<Vec<Slot>> {
        let mut slots = draft.auth_slots(self.base.version)?;
        if let (Some(confirmed), Some(target)) = (self.base.join.confirmed_state(), draft.slot())
            && target != Slot::member(&draft.sender)
            && self.base.join.strangers.contains(&target)
            && confirmed.get(&self.base.buffer, target)?.is_none()
        {
            slots.retain(|&slot| slot != target);
        }
        Ok(slots)
    }

    pub(crate) fn set_aside(&mut self, id: &EventId) -> Result<()> {
        let Some(index) = self.base.buffer.find(id)? else { return Ok(()) };
        let boundary_event = self.base.buffer.event(index)?;
        // Once the state at the join is known, its parents are ordinary boundary events.
        if self.base.has_assumed_state(index)
            && (self.has_state_at_join() || !self.base.is_join_parent(&boundary_event))
        {
            self.base.close_boundary_event(index, id);
        }
        let is_old =
            self.base.is_boundary_event(&boundary_event) && self.base.pending.get(id).is_some();
        if is_old && !self.base.join.is_partial() {
            self.base.pending.put_behind(id, 0);
        }
        let sought = self.base.pending.len() + self.base.pending.missing.len();
        self.judge().look_behind(&boundary_event)?;
        let has_new_leads = self.base.pending.len() + self.base.pending.missing.len() > sought;
        self.told().add_auth_events_to_graph(&boundary_event)?;
        if is_old {
            // Its branch may be cut off by a lost event, and then nothing else leads to its parents.
            self.keep_as_history(&boundary_event)?;
        }
        // To give up is to serve it redacted, and Synapse keeps the first copy that it gets.
        if !(is_old && (has_new_leads || self.told().asks_at_an_ancestor(&boundary_event)?)) {
            self.timeline().go_by_known_ancestors(&boundary_event)?;
        }
        // Before our join that is often an auth event without a state, by which nobody could be given it.
        if let Some(ancestor) = self.base.buffer.meta(index)?.grounds.known_ancestor
            && is_old
            && boundary_event.state_key().is_none()
        {
            self.history().seek_state_before(ancestor)?;
        }
        self.told().ask_at_newest_descendant(id)?;
        if self.base.pending.get(id).is_some() {
            self.base.unshelve_children_of(&boundary_event)?;
        }
        for (child, _) in self.base.pending.children_of(id) {
            let stored = self.base.buffer.find_meta(&child)?;
            if stored
                .is_some_and(|(_, meta)| meta.supplied_state.is_none() && !meta.fails_auth_events)
            {
                self.told().ask_for_state_at(&child);
            }
        }
        self.judge().give_up_on_unconfirmed_auth()
    }
}
