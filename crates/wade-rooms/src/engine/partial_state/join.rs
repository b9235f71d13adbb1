//! Joining with partial state, and learning the states that will end it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use ruma::{EventId, OwnedServerName, ServerName, UserId};
use serde::{Deserialize, Serialize};
use wade_graph::{Body, Draft, Event, EventIndex, Graph, Pdu, Slot, State, Verified};
use wade_store::{
    Batch,
    rooms::{LogIndex, Provenance},
};

use crate::{
    Error, NeededAs, Result, Resync,
    ancestry::{self, Next},
    cache::ReadCache,
    engine::{
        Engine,
        heads::room_heads::{Author, Behind, Heads},
        receive::{
            authorize::{AuthMode, Basis},
            intake::Arrival,
        },
        saved::{Part, Saved},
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

#[derive(Serialize, Deserialize)]
struct PartialJoin {
    join: EventIndex,
    resident: OwnedServerName,
    /// The state before the join, which stands in for the state at every boundary event.
    assumed_state: State,
    /// The resident's state with our own users' changes: nothing that a third server could have
    /// forged. Our users' events cite it (ruling 5).
    confirmed: State,
    /// The boundary events that were added on an assumed state and await the true one, with their
    /// origins.
    assumed: BTreeMap<EventIndex, OwnedServerName>,
    last_supplied: State,
    /// See [`super::gather`].
    gathered: State,
    unverified: BTreeSet<Slot>,
    has_only_settings: bool,
}

/// How the present participation began, and how far its resync has come.
pub(crate) struct Join {
    /// The resident, and then the other servers that the user named.
    via: Saved<Arc<[OwnedServerName]>>,
    /// `Some` exactly while the state is partial.
    partial: Saved<Option<PartialJoin>>,
    /// Whether an earlier participation had full state.
    had_full_state: Saved<bool>,
    /// Whether the last participation was given up while it lacked a parent, so that its states may be stale.
    follows_stale_states: Saved<bool>,
    /// What the status says of that.
    resync: Option<Resync>,
    /// Users for whom the resident has said that it has no member event. It is asked each time, so
    /// they are not saved.
    strangers: BTreeSet<Slot>,
}

impl Join {
    pub(crate) fn load(cache: &ReadCache) -> Result<Self> {
        let (via, partial) = (Saved::load(cache, "via")?, Saved::load(cache, "partial join")?);
        let had_full_state = Saved::load(cache, "had full state")?;
        let follows_stale_states = Saved::load(cache, "follows stale states")?;
        Ok(Self {
            via,
            partial,
            had_full_state,
            follows_stale_states,
            resync: None,
            strangers: BTreeSet::new(),
        })
    }

    pub(crate) fn via(&self) -> Arc<[OwnedServerName]> {
        self.via.clone()
    }

    pub(crate) fn is_partial(&self) -> bool {
        self.partial.is_some()
    }

    pub(crate) fn resync(&self) -> Option<&Resync> {
        self.resync.as_ref()
    }

    /// How new events are authorized.
    pub(crate) fn mode(&self) -> AuthMode {
        self.partial.as_ref().map_or(AuthMode::Full, |it| AuthMode::Provisional { join: it.join })
    }

    /// See [`PartialJoin::confirmed`]. Like the next three, it is `None` under full state.
    pub(crate) fn confirmed_state(&self) -> Option<State> {
        self.partial.as_ref().map(|partial| partial.confirmed)
    }

    pub(crate) fn assumed_state(&self) -> Option<State> {
        self.partial.as_ref().map(|partial| partial.assumed_state)
    }

    pub(crate) fn last_supplied(&self) -> Option<State> {
        self.partial.as_ref().map(|partial| partial.last_supplied)
    }

    pub(crate) fn gathered(&self) -> Option<State> {
        self.partial.as_ref().map(|partial| partial.gathered)
    }

    pub(crate) fn record_supplied(&mut self, state: State) {
        self.partial.iter_mut().for_each(|partial| partial.last_supplied = state);
    }

    pub(crate) fn set_gathered(&mut self, members: State) {
        self.partial.iter_mut().for_each(|partial| partial.gathered = members);
    }
}

impl Part for Join {
    fn save(&mut self, cache: &ReadCache, batch: &mut Batch) {
        self.via.save(cache, batch);
        self.partial.save(cache, batch);
        self.had_full_state.save(cache, batch);
        self.follows_stale_states.save(cache, batch);
    }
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
        self.departures.forget(join.sender());
        if !self.confirmation.is_refuted()
            && (self.announced.local_members() > 0 || self.resumes_participation(&join)?)
        {
            self.outbox.note_taken(join.hash(), resident.clone());
            return self.receive(vec![join], &resident, Arrival::Pushed);
        }
        let auth = self.stored_authorizers(&join)?;
        self.check_cited(&join, &auth)??;
        self.check_create(state)?;
        let mode = AuthMode::Provisional { join: EventIndex(u32::MAX) };
        self.check_at(mode, &join, &auth, state)??;
        let join = self.store_outlier(join)?;
        if self.buffer.meta(join.index)?.log_index.is_some() {
            // A peer has brought it before the answer, and a participation must begin with a new row.
            return Err(Error::PartialState);
        }

        self.record_last_sent()?;
        let (told, state) = (state, self.carry_exits_into(&join, state)?);
        self.record_end();
        let is_doubted = !self.forgeries.is_empty() || self.seals.unconfirmed().next().is_some();
        self.announced.doubted_end = is_doubted.then(|| self.mark());
        self.seal_what_we_hold(&join, &resident)?;
        *self.join.had_full_state = self.has_had_full_state();
        let (was_refuted, was_partial) = (self.confirmation.is_refuted(), self.join.is_partial());
        *self.join.follows_stale_states = was_refuted && self.has_bridges();
        self.begin_participation(&join, state)?;
        *self.heads = Heads::partial_since(join.depth());
        via.retain(|server| *server != resident);
        *self.join.via = [resident.clone()].into_iter().chain(via).collect();
        self.join.strangers.clear();
        *self.join.partial = Some(PartialJoin {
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
                self.list_unproven_behind(told)?;
                self.supply_state(join.id(), told, &resident)?;
                self.servers_in(state)?
            }
            Members::Doubted => self.servers_in(state)?,
            Members::Omitted { servers_in_room, .. } => servers_in_room.into_iter().collect(),
        };
        self.replace_destinations(listed.into_iter().chain([resident.clone()]).collect(), |_| true);
        self.confirmation.begin(join.index);
        // If nobody counted us in, nobody pushed us anything. And what put our users out under
        // partial state may have been a forgery, in which case they are owed all that came since.
        if was_refuted || was_partial {
            self.request_recent_history()?;
        }
        self.check_for_lost_room(state)?;
        self.reauthorize_from(self.log.floor());
        self.resume_resync()?;
        self.assume_state_at_last_events(state, &resident)?;
        self.announce()?;
        self.announced.doubted_end = None;
        self.repeat_if_dated_too_early(&join)?;
        self.catch_up_if_lately_restored()
    }

    /// Whether `event` is our join, and its parents would give it a state from the participation that we gave up.
    /// It was made to get the room's own, so a peer must tell that.
    pub(super) fn would_inherit_a_stale_state(&mut self, event: &Event) -> Result<bool> {
        if !*self.join.follows_stale_states
            || self.mode() != (AuthMode::Provisional { join: event.index })
        {
            return Ok(false);
        }
        let (start, mut is_stale) = (self.log.start(), false);
        ancestry::walk(&mut self.buffer, ancestry::parents(event), |_, _, meta| {
            let is_derived = meta.supplied_state.is_none() && meta.under_full_state.is_some();
            is_stale |= is_derived && meta.log_index.is_some_and(|row| row < start);
            Ok(if is_derived && !is_stale { Next::Parents } else { Next::NoFurther })
        })?;
        Ok(is_stale)
    }

    pub(crate) fn has_had_full_state(&self) -> bool {
        *self.join.had_full_state || self.log.end() != LogIndex::MIN && !self.join.is_partial()
    }

    /// See [`crate::Room::push_own_join`].
    pub(crate) fn push_own_join(&mut self) -> Result<()> {
        let Some(first) = self.buffer.log_row(self.log.start())? else { return Ok(()) };
        let join = self.buffer.event(first.event)?;
        // Whatever has replaced it was pushed, and leads to it.
        if self.current.state().get(&self.buffer, Slot::member(join.sender()))? == join.entry() {
            // Otherwise a later server would take our word for the states there, and then confirm it to us.
            if self.join.is_partial() {
                self.push_residents_parents_of(&join)?;
            }
            self.push_out(&join)?;
        }
        Ok(())
    }

    /// Nobody can place the `join` without them, and the silent resident may have told nobody else. A plain
    /// server would keep a blank copy for good.
    fn push_residents_parents_of(&mut self, join: &Event) -> Result<()> {
        for id in join.prev_events() {
            if let Some((index, Body::Intact)) = self.buffer.find_copy(id)?
                && let parent = self.buffer.event(index)?
                && parent.author() == self.join.via.first().map(|it| &**it)
            {
                self.push_out(&parent)?;
            }
        }
        Ok(())
    }

    /// Whether a join follows straight on from an unfinished resync that our last user left. A new
    /// participation would fetch the whole state again, at an event whose state we can work out.
    fn resumes_participation(&mut self, join: &Verified) -> Result<bool> {
        if !self.join.is_partial() {
            return Ok(false);
        }
        let mode = self.mode();
        // A peer has brought it before the answer. If it does not count yet, full state will decide.
        if self.buffer.find_meta(join.id())?.is_some_and(|(_, it)| mode.auth_result(&it).is_some())
        {
            return Ok(true);
        }
        let basis =
            self.derive_now(mode, join)?.filter(|basis| basis.provenance == Provenance::Join);
        let (Some(basis), Ok(auth)) = (basis, self.authorizers(join)?) else { return Ok(false) };
        Ok(self.check_at(mode, join, &auth, basis.state)?.is_ok())
    }

    /// Starts a stretch of the log whose first event is `first`. The old heads become tips.
    pub(crate) fn begin_participation(&mut self, first: &Event, state: State) -> Result<()> {
        let (participation, previous) = (self.log.participation() + 1, self.log.join_boundary());
        self.carry_sender_order_into(participation)?;
        self.supplied.end_participation(self.log.participation());
        self.log.begin_participation(first);
        self.outbox.begin_participation();
        self.reauth.start_over();
        self.current.set(state);
        for head in self.heads.replace(Heads::default(), Behind::new()).indexes() {
            self.add_lasting_tip(&self.buffer.event(head)?.pdu)?;
        }
        let boundary = self.log.join_boundary();
        self.clear_shelf();
        self.absent = Default::default();
        self.pending.start_over(|event| boundary.is_after(event));
        self.resume_asking_for_assumed_states()?;
        self.unlist_unproven();
        if !first.prev_events().is_empty() {
            self.record_skip(first);
        }
        self.open_gap(participation, previous, first, state)?;
        self.leave_holes_to_backfill()
    }

    /// Asks for whatever a resync still needs, at the join and again after each restart.
    pub(crate) fn resume_resync(&mut self) -> Result<()> {
        let Some(partial) = &*self.join.partial else { return Ok(()) };
        let (join, resident) = (self.buffer.event(partial.join)?, partial.resident.clone());
        for (&boundary_event, origin) in &partial.assumed {
            self.pending
                .boundary_events
                .insert(self.buffer.event(boundary_event)?.id().to_owned(), origin.clone());
        }

        self.join.resync = Some(Resync {
            has_only_settings: partial.has_only_settings,
            unverified: partial.unverified.iter().copied().collect(),
            join: join.id().to_owned(),
            join_parents: join.prev_events().to_vec(),
            resident,
        });
        self.request_join_parents()
    }

    pub(crate) fn request_join_parents(&mut self) -> Result<()> {
        let Some(partial) = &*self.join.partial else { return Ok(()) };
        let (join, resident) = (self.buffer.event(partial.join)?, partial.resident.clone());
        if self.buffer.meta(join.index)?.supplied_state.is_some() {
            return Ok(());
        }
        for parent in join.prev_events() {
            let found = self.buffer.find_meta(parent)?;
            if let Some((index, _)) = found {
                self.log.join_boundary_mut().correct_time_by(&*self.buffer.event(index)?);
            }
            // After a short absence we may know the state there already.
            if found.is_none_or(|(_, s)| s.under_full_state.is_none()) {
                self.request_parent(parent, &join, &resident)?;
            }
        }
        Ok(())
    }

    /// Whether a boundary event is added to the graph with an assumed state. The room cannot turn
    /// full until every assumption has been replaced, so they end once the state at the join is
    /// known. Otherwise a stream of invented events could keep the room partial for ever.
    pub(crate) fn may_assume_state(&self) -> bool {
        self.join.is_partial() && !self.has_state_at_join()
    }

    pub(crate) fn has_state_at_join(&self) -> bool {
        self.reauth.has_passed(self.log.floor())
    }

    pub(crate) fn has_assumed_state(&self, event: EventIndex) -> bool {
        self.join.partial.as_ref().is_some_and(|partial| partial.assumed.contains_key(&event))
    }

    pub(crate) fn close_boundary_event(&mut self, index: EventIndex, id: &EventId) {
        self.pending.boundary_events.remove(id);
        if let Some(partial) = &mut *self.join.partial {
            partial.assumed.remove(&index);
        }
        self.reauth.unblock();
    }

    /// Whether our users may build on an event even if assumed states lie behind it. Otherwise, in a
    /// busy room, each of their events would fork from the join, and cost every server a merge of all
    /// that has changed since. The resident has the ancestors of its own events, so we trust it here
    /// as we do for the join's parents. Only a message counts, since another server may sign an
    /// invite (journal/the-join-boundary.md).
    pub(crate) fn vouches_for_its_past(&self, pdu: &Pdu) -> bool {
        self.join
            .partial
            .as_ref()
            .is_some_and(|partial| pdu.sender().server_name() == partial.resident)
            && pdu.state_key().is_none()
            && self.log.end().0 - self.log.floor().0 >= self.cache().tuning.long_resync
    }

    /// Ends partial state, once all but the `without_state` events have been re-authorized.
    pub(crate) fn turn_full(&mut self, without_state: &[EventIndex]) -> Result<()> {
        let Some(partial) = self.join.partial.take() else { return Ok(()) };
        self.join.resync = None;
        let join = self.buffer.event(partial.join)?;
        self.pending.stop_waiting(&join);
        self.withdraw_early_messages_of_those_who_were_out()?;
        for &event in without_state {
            if self.buffer.meta(event)?.under_full_state.is_none() {
                self.keep_as_shown_early_or_withdraw(event)?;
                if let Some(stored) = self.stored_as_received(event)? {
                    self.pending.add(stored, &partial.resident, NeededAs::Parent, Arrival::Pushed);
                }
            }
        }

        let at_join = self.buffer.meta(join.index)?.under_full_state;
        let (before, after) =
            at_join.map_or((State::EMPTY, State::EMPTY), |it| (it.before, it.after));
        self.complete_destinations(after)?;
        self.check_for_lost_room(before)?;
        self.lift_seals_that_lead_to(after)?;
        self.add_leftovers_to_tips(after)?;
        self.reconsider_all_who_were_out()?;
        self.check_all_unconfirmed_auth()?;
        self.settle_all_anchors(join.index)?;
        self.reconsider_unknown_senders()?;
        (1..=self.log.participation()).try_for_each(|it| self.hand_backlog_to_backfill(it))?;
        let reauthorized = self.log.end().0 - self.log.floor().0;
        tracing::info!(room = %self.cache().id, reauthorized, set_aside = without_state.len(), "the room has full state");
        Ok(())
    }

    pub(crate) fn add_with_assumed_state(
        &mut self,
        event: &Event,
        origin: &ServerName,
        arrival: Arrival,
    ) -> Result<()> {
        let Some(partial) = &*self.join.partial else { return Ok(()) };
        let mut state = partial.assumed_state;
        // It takes the place of its parents among the heads, so it must have all that they have.
        let mut known = Vec::new();
        for parent in event.prev_events() {
            let parent = self.buffer.find_meta(parent)?.filter(|(_, it)| !it.below_join);
            known.extend(parent.and_then(|(_, it)| Some(self.mode().auth_result(&it)?.0.after)));
        }
        if !known.is_empty() {
            state = self.resolve_now(&self.merge_in(self.mode(), known))?;
        }
        // A parent of the join is treated like any other boundary event: a peer may supply the state
        // at the join itself, and the parent is then set aside with whatever else follows it.
        self.add_to_graph(event, Basis { state, provenance: Provenance::Assumed }, arrival)?;
        self.seek_true_state(event, origin)
    }

    /// For an event that has been added to the graph with an assumed state.
    pub(crate) fn seek_true_state(&mut self, event: &Event, origin: &ServerName) -> Result<()> {
        let meta = self.buffer.meta(event.index)?;
        if meta.state_before().is_some_and(|state| !state.is_partial())
            || self.parents(AuthMode::Full, event)?.is_some()
        {
            self.close_boundary_event(event.index, event.id());
        } else if let Some(partial) = &mut *self.join.partial {
            partial.assumed.insert(event.index, origin.to_owned());
            self.pending.boundary_events.insert(event.id().to_owned(), origin.to_owned());
        }
        Ok(())
    }

    /// Records what an accepted event of our own users changes, unless it is from an earlier
    /// participation.
    pub(crate) fn confirm(&mut self, event: &Event) -> Result<()> {
        if self.join.partial.as_ref().is_some_and(|partial| event.index >= partial.join)
            && self.author(event) == Author::Ours
            && let (Some(partial), Some(entry)) = (&mut *self.join.partial, event.entry())
        {
            partial.confirmed = partial.confirmed.with(&mut self.buffer, entry)?;
        }
        Ok(())
    }

    /// See [`crate::Room::confirm_member`].
    pub(crate) fn confirm_member(&mut self, user: &UserId, id: Option<&EventId>) -> Result<()> {
        let Some(id) = id else {
            if self.join.strangers.len() == MAX_STRANGERS {
                self.join.strangers.clear();
            }
            self.join.strangers.insert(Slot::member(user));
            return Ok(());
        };
        let (index, meta) =
            self.buffer.find_meta(id)?.ok_or_else(|| Error::Lacks(id.to_owned()))?;
        let entry = self.buffer.event(index)?.entry().filter(|it| it.slot == Slot::member(user));
        let entry = entry.filter(|_| !self.mode().rejects(&meta) && !self.unproven.contains(index));
        let entry =
            entry.ok_or_else(|| Error::invalid("that is no valid member event of the user"))?;
        if let Some(partial) = &mut *self.join.partial
            && partial.confirmed.get(&self.buffer, entry.slot)?.is_none()
        {
            partial.confirmed = partial.confirmed.with(&mut self.buffer, entry)?;
        }
        Ok(())
    }

    /// The slots whose events `draft` must cite. Under partial state that leaves out the membership of
    /// a target who, by the resident's word, has none.
    pub(crate) fn slots_to_cite(&self, draft: &Draft) -> Result<Vec<Slot>> {
        let mut slots = draft.auth_slots(self.version)?;
        if let (Some(confirmed), Some(target)) = (self.join.confirmed_state(), draft.slot())
            && target != Slot::member(&draft.sender)
            && self.join.strangers.contains(&target)
            && confirmed.get(&self.buffer, target)?.is_none()
        {
            slots.retain(|&slot| slot != target);
        }
        Ok(slots)
    }

    pub(crate) fn is_join_parent(&self, pdu: &Pdu) -> bool {
        self.join.resync.as_ref().is_some_and(|r| r.join_parents.iter().any(|id| id == pdu.id()))
    }

    pub(crate) fn precedes_join(&self, event: &Event) -> bool {
        // A message that was waiting when we joined again may still be news.
        let may_be_history = event.state_key().is_some() || self.is_boundary_event(event);
        self.is_join_parent(event)
            || self.log.join_boundary().ends_with(event.id()) && self.is_boundary_event(event)
            || may_be_history && self.join.partial.as_ref().is_some_and(|p| event.index < p.join)
    }
}
