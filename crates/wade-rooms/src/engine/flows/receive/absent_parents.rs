//! Going on without a parent that has no state (ruling 31; journal/derived-states.md).
//!
//! After our join the state before an event is the resolution of its parents' states, and never a peer's word.
//!
//! - A parent that nobody serves is *lost*, and has no say until it comes.
//! - One that cannot be stored for want of a key or an auth event changes nothing. Its own parents take its
//!   place, since its ID fixes them.
//! - An event that is left with no parent is *cut off*. It stays pending, and has no say either.
//! - Any other parent is awaited. If it is held and [gets no further](crate::engine::told::stuck), its child goes ahead, and
//!   the state is flagged until it has one.
//!
//! An event that goes ahead is a [bridge](crate::engine::told::bridges). So the order in which events come
//! and the moment at which one is given up change no state in the end.

use ruma::{EventId, OwnedEventId, ServerName};
use wade_graph::{Event, EventHash, Pdu};

use crate::{
    NeededAs, Result,
    ancestry::parents,
    engine::{
        Engine,
        base::{Arrival, AuthMode, KeySearch, MOST_PASSED, PassedThrough, Unstorable, WayBack},
    },
    who_reads::is_never_told,
};

/// Where the ways back from a pending event first meet a state, or end.
#[derive(Default)]
struct Survey {
    usable: Vec<OwnedEventId>,
    absent: Vec<EventHash>,
    passed_through: PassedThrough,
    /// Those of the absent that are held and get no further.
    stuck: Vec<EventHash>,
    is_awaiting: bool,
}

impl Engine {
    /// See [`crate::Room::report_lost`].
    pub(crate) fn report_lost(&mut self, events: &[OwnedEventId]) {
        let (lost, missing) =
            (&mut self.base.agenda.absent.lost, self.base.pending.missing.clone());
        lost.retain(|id| missing.contains_key(id));
        for id in events.iter().filter(|&id| missing.contains_key(id)) {
            if lost.insert(id.clone()) {
                tracing::info!(room = %self.base.buffer.cache.id, %id, "nobody serves an event");
                self.base.pending.wake_waiters_of(id);
            }
        }
    }

    /// See [`crate::Room::report_keyless`].
    pub(crate) fn report_keyless(&mut self, id: &EventId, search: KeySearch) -> bool {
        let needed_as = self.base.pending.missing.get(id).map(|it| it.needed_as);
        if needed_as.is_some() {
            self.base.pending.mark_keyless(id, search);
        }
        needed_as == Some(NeededAs::Parent) && !self.base.agenda.absent.keyless.contains_key(id)
    }

    /// See [`crate::Room::pass_through`].
    pub(crate) fn pass_through(&mut self, id: &EventId, event: Unstorable) {
        let (keyless, missing) = (&mut self.base.agenda.absent.keyless, &self.base.pending.missing);
        if keyless.len() > 2 * missing.len() {
            keyless.retain(|id, _| missing.contains_key(id));
        }
        if missing.contains_key(id) {
            keyless.insert(id.to_owned(), event);
            self.base.pending.wake_waiters_of(id);
        }
    }

    /// See [`crate::Room::pass_keyless_messages`].
    pub(crate) fn pass_keyless_messages(&mut self, events: &[Pdu]) {
        let is_passed = |it: &&Pdu| it.is_plain_message() && !self.base.is_boundary_event(it);
        let passed = Vec::from_iter(events.iter().filter(is_passed));
        passed.iter().for_each(|it| self.base.pending.wake_waiters_of(it.id()));
        let page = passed.into_iter().map(|it| (it.hash(), parents(it).collect()));
        self.base.agenda.absent.add_pulled_keyless(page.collect());
    }

    /// Says whether the pending `event`, some parent of which has no state, waits for no parent any more.
    pub(super) fn add_without_absent_parents(
        &mut self,
        event: &Event,
        origin: &ServerName,
        arrival: Arrival,
    ) -> Result<bool> {
        // Under partial state a key may be refused only for now. And peers are asked first for an old state.
        if self.base.join.is_partial()
            || self.base.follows_sealed_state(event)?
            || !is_never_told(&self.base.buffer.meta(event.index)?)
                && self.told().needs_a_told_state(event)?
        {
            return Ok(false);
        }
        let Survey { usable, absent, passed_through, stuck, is_awaiting } =
            self.survey(event, origin)?;
        if !absent.is_empty() {
            self.base.pending.wake_for_any_parent(event.id());
        }
        self.mark_cut_off(event, !is_awaiting && usable.is_empty() && stuck.is_empty())?;
        let parents = self.judge().parents_among(AuthMode::Full, &usable)?;
        let Some(parents) = parents.filter(|_| !is_awaiting && !usable.is_empty()) else {
            return Ok(false);
        };
        let Some(basis) = self.resolve_or_wait(event, parents, origin)? else { return Ok(true) };
        // What would allow it may be on its way, and clients cannot undo a withdrawal.
        if !stuck.is_empty()
            && self.judge().check_at(AuthMode::Full, event, &event.auth, basis.state)?.is_err()
        {
            return Ok(false);
        }
        match absent.len() > passed_through.len() {
            true => {
                tracing::info!(id = %event.id(), "took the state of those parents that have one")
            }
            false => {
                tracing::debug!(id = %event.id(), "passed through parents that cannot be stored")
            }
        }
        self.base.buffer.passed_through.add(passed_through);
        self.base.agenda.absent.unplaced.extend(stuck);
        self.told().bridge_over(event, absent);
        let auth_result = self.add_to_graph(event, basis, arrival)?;
        self.base.seek_holes(event, origin)?;
        self.outbox().push_out_if_lost(event, auth_result)?;
        Ok(true)
    }

    /// It also has the parents of keyless ancestors sought. While a parent of `event` itself is awaited, the walk would
    /// only be made again, and by every event of a backlog. So then it passes only what is sought on behalf of `event`.
    fn survey(&mut self, event: &Event, origin: &ServerName) -> Result<Survey> {
        let may_go_ahead =
            self.base.pending.get(event.id()).is_some_and(|it| it.hold_up.may_go_ahead);
        let (mut survey, mut way, mut awaits_a_parent) =
            (Survey::default(), WayBack::from(event), false);
        loop {
            if awaits_a_parent {
                let missing = &self.base.pending.missing;
                way.pass_only(|it| {
                    missing.get(&it.event_id()).is_some_and(|it| it.cited_by == event.id())
                });
            }
            let Some(hash) = way.next(&self.base.buffer)? else { break };
            let (id, stored) = (hash.event_id(), self.base.buffer.find_meta_of(hash)?);
            if let Some((index, meta)) = stored
                && meta.under_full_state.is_some()
            {
                if !self.base.has_sealed_state(index)? {
                    survey.usable.push(id);
                    way.end_at(index);
                }
                continue;
            }
            // It has had its time, unless it has come since.
            let passed_before = (self.base.buffer.passed_through.get(&hash))
                .or_else(|| self.base.agenda.absent.parents_of_pulled_keyless(hash))
                .filter(|_| stored.is_none() && self.base.pending.get(&id).is_none())
                .map(|parents| (parents.clone(), true));
            let is_parent = event.prev_events().contains(&id);
            if !is_parent && passed_before.is_none() {
                self.base.request_parent(&id, event, origin)?;
                self.base.pending.note_further_ancestor(event.id(), &id);
            }
            if let Some((parents, is_settled)) = passed_before.or_else(|| self.as_unstorable(&id)) {
                survey.is_awaiting |= !is_settled;
                if survey.passed_through.len() < MOST_PASSED {
                    survey.passed_through.insert(hash, parents.clone());
                    way.pass_through(hash, parents);
                }
            } else if self.base.is_lost(&id) || self.base.agenda.absent.is_cut_off(hash) {
            } else if stored.is_some_and(|(_, meta)| may_go_ahead || is_never_told(&meta)) {
                survey.stuck.push(hash);
            } else {
                survey.is_awaiting = true;
                awaits_a_parent |= is_parent;
                continue;
            }
            survey.absent.push(hash);
        }
        Ok(survey)
    }

    /// The parents of the event `id`, if we have seen it and something keeps it from being stored. With them comes
    /// whether we have waited long enough for that. A change of state is given longer than a message.
    fn as_unstorable(&self, id: &EventId) -> Option<(Vec<EventHash>, bool)> {
        let has_failed = self.base.pending.key_search(id)? == KeySearch::Failed;
        let is_given_up =
            |id: &EventId| self.judge.keyless.contains_key(id) || self.base.is_lost(id);
        let (event, is_given_up) = match self.base.pending.get(id) {
            Some(waiting) => {
                let (parents, auth) = (waiting.event.prev_events(), waiting.event.auth_events());
                let is_change = waiting.event.state_key().is_some();
                let is_in_vain =
                    |id: &OwnedEventId| is_given_up(id) || self.base.pending.get(id).is_some();
                let lacking = auth.iter().filter(|&id| self.base.pending.key_search(id).is_some());
                (
                    Unstorable { parents: parents.to_vec(), is_change },
                    lacking.clone().all(is_in_vain),
                )
            }
            None => (self.base.agenda.absent.keyless.get(id)?.clone(), is_given_up(id)),
        };
        let is_settled = has_failed && (is_given_up || !event.is_change);
        Some((event.parents.iter().filter_map(|id| EventHash::of(id)).collect(), is_settled))
    }

    fn mark_cut_off(&mut self, event: &Event, is_cut_off: bool) -> Result<()> {
        let is_news = match is_cut_off {
            true => self
                .base
                .agenda
                .absent
                .cut_off
                .insert(event.hash(), event.state_key().is_some())
                .is_none(),
            false => self.base.agenda.absent.cut_off.remove(&event.hash()).is_some(),
        };
        if is_news {
            self.base.pending.wake_waiters_of(event.id());
            self.base.unshelve_children_of(event)?;
        }
        if is_news && is_cut_off {
            self.timeline().wait_for_state(event);
            self.timeline().go_by_known_ancestors(event)?;
            self.base.agenda.absent.unplaced.remove(&event.hash());
            self.told().correct_bridges_from(event)?;
        }
        Ok(())
    }

    /// `event` is stored, and has to wait before it is added to the graph.
    pub(super) fn flag_if_bridged(&mut self, event: &Event) {
        if self.base.is_bridged(event.hash()) && !self.base.agenda.absent.is_cut_off(event.hash()) {
            self.base.agenda.absent.unplaced.insert(event.hash());
        }
    }

    pub(crate) fn cut_off_changes(&self) -> Vec<EventHash> {
        self.base
            .agenda
            .absent
            .cut_off
            .iter()
            .filter(|(_, is_change)| **is_change)
            .map(|(it, _)| *it)
            .collect()
    }

    /// See [`crate::Room::are_cut_off`].
    pub(crate) fn are_cut_off(&self, events: &[OwnedEventId]) -> bool {
        let is_cut_off = |id: &OwnedEventId| {
            EventHash::of(id).is_some_and(|it| self.base.agenda.absent.is_cut_off(it))
        };
        !events.is_empty() && events.iter().all(is_cut_off)
    }
}
