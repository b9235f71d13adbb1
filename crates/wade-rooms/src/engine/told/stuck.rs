//! Going on without a pending event that gets no further (journal/long-gaps.md).
//!
//! A descendant that has another parent [goes ahead](crate::engine::flows::receive::absent_parents)
//! on that, and what lies behind it is still sought. The peers are asked for the state there too, since that
//! may name events which lead back to ours.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use ruma::{EventId, OwnedEventId, ServerName};
use wade_graph::{EventHash, Graph};

use super::Corrections;
use crate::{
    Result, ancestry,
    ancestry::Next,
    engine::base::{Waiting, weight},
};

/// An honest gap closes within this many [reviews](Corrections::review_waiting), unless it is huge. To
/// fill it is better than to bridge it, since the state is then right at once.
const PATIENCE: u8 = 8;
/// With fewer events than this getting further between two reviews, no long gap is being filled.
const FLOWING: usize = 100;
/// Then an event waits for about as long as it would for a parent that nobody serves.
const PATIENCE_AT_A_STANDSTILL: u8 = 2;
const ASKED_IN_A_REVIEW: usize = 16;

impl Corrections<'_> {
    /// A peer has denied the state before `id`, so the messages that follow it do not wait for that.
    pub(crate) fn report_denied(&mut self, id: &EventId) -> Result<()> {
        if self.base.pending.get(id).is_some()
            && let Some(index) = self.base.buffer.find(id)?
        {
            let event = self.base.buffer.event(index)?;
            self.timeline().wait_for_state(&event);
        }
        Ok(())
    }

    /// See [`crate::Room::waiting_for`].
    pub(crate) fn waiting_for(&mut self, missing: &[OwnedEventId]) -> Result<Vec<OwnedEventId>> {
        let mut children = BTreeSet::new();
        for id in missing.iter().filter(|id| !self.base.is_lost(id)) {
            children.extend(self.base.pending.children_of(id).into_iter().map(|(child, _)| child));
        }
        let mut stored = Vec::new();
        for child in children {
            stored.extend(self.base.buffer.find(&child)?.and(Some(child)));
        }
        Ok(stored)
    }

    /// Asks for the state before the newest descendant of `id`. A peer that has let the state before
    /// `id` expire has none for its children either, and there may be thousands of generations.
    pub(crate) fn ask_at_newest_descendant(&mut self, id: &EventId) -> Result<()> {
        let Some(Waiting { event, origin, .. }) = self.base.pending.get(id) else { return Ok(()) };
        // The first time, its children may well have a state, and then nothing need be skipped.
        let is_first =
            event.prev_events().iter().all(|parent| self.base.pending.get(parent).is_none());
        if is_first && self.base.agenda.shelf.is_empty() {
            return Ok(());
        }
        let origin = origin.clone();
        // No list leads through the shelf, so any event may be a descendant then.
        let mut unvisited =
            if self.base.agenda.shelf.is_empty() { Vec::new() } else { self.base.pending.ids() };
        let (mut seen, mut newest, mut newest_from_origin) = (HashSet::new(), None, None);
        unvisited.push(id.to_owned());
        while let Some(next) = unvisited.pop() {
            let Some(waiting) = self.base.pending.get(&next) else { continue };
            if seen.insert(waiting.event.hash()) {
                let its = Some((waiting.event.depth(), waiting.event.hash()));
                newest = newest.max(its);
                // Anybody can add a descendant whose state nobody knows.
                newest_from_origin =
                    newest_from_origin.max(its.filter(|_| waiting.origin == origin));
                unvisited.extend(self.base.pending.children_of(&next).into_iter().map(|it| it.0));
            }
        }
        for (_, event) in newest.into_iter().chain(newest_from_origin) {
            if event.event_id() != id && self.may_be_bridge(event)? {
                self.ask_for_state_at(&event.event_id());
            }
        }
        Ok(())
    }

    /// Call it about once a minute while peers answer. An ancestor may be served and still lead
    /// nowhere: its own ancestors are endless, or it cites an auth event that nobody has. So each
    /// server's first pushed event that has waited for too long is asked about, whatever it waits for.
    pub(crate) fn review_waiting(&mut self) -> Result<()> {
        let progress = self.base.pending.take_progress();
        let of = |server: &ServerName| progress.get(server).copied().unwrap_or(0);
        let moderators = self.base.moderators_in(self.present.current.state())?;
        let trusted = BTreeSet::from_iter(moderators.iter().map(|user| user.server_name()));
        // Any member can make up ancestors, so what else it serves buys time only for its own events.
        let in_room: usize = trusted.into_iter().map(of).sum();
        let patience = |origin: &ServerName| match in_room.max(of(origin)) {
            FLOWING.. => PATIENCE,
            _ => PATIENCE_AT_A_STANDSTILL,
        };
        self.base.give_the_postponed_a_turn()?;
        let mut first = BTreeMap::new();
        let overdue = self.base.pending.count_review(patience);
        for event in &overdue {
            self.base.pending.overdue.insert(event.hash());
            if self.may_be_bridge(event.hash())? {
                let (server, its) =
                    (self.base.author_or_us(event), (event.depth(), event.id().to_owned()));
                let known = first.entry(server).or_insert_with(|| its.clone());
                *known = its.min(known.clone());
            }
        }
        first.values().try_for_each(|(_, id)| self.let_nearest_merge_go_ahead(id))?;
        let is_new = |(_, id): &(_, OwnedEventId)| {
            !self.base.pending.boundary_events.contains_key(id)
                && self.base.pending.get(id).is_some_and(|it| !it.hold_up.was_told)
        };
        let oldest_first = BTreeSet::from_iter(first.into_values().filter(is_new));
        oldest_first.iter().take(ASKED_IN_A_REVIEW).for_each(|(_, id)| self.ask_for_state_at(id));
        // A few do no harm, and are better off in memory, where they are shown and passed on.
        let weight: usize = overdue.iter().map(|event| weight(event)).sum();
        if weight > self.base.cache().tuning.fetched_in_memory && !self.base.join.is_partial() {
            self.base.shelve_behind_bridges(&overdue)?;
        }
        Ok(())
    }

    /// Of `id` and its waiting ancestors, the nearest that has a parent in the graph waits no longer for the others.
    fn let_nearest_merge_go_ahead(&mut self, id: &EventId) -> Result<()> {
        let (mode, mut nearest) = (self.base.mode(), None);
        ancestry::walk(&mut self.base.buffer, EventHash::of(id), |buffer, event, meta| {
            if nearest.is_some() || mode.auth_result(meta).is_some() {
                return Ok(Next::NoFurther);
            }
            for parent in event.prev_events() {
                if buffer.find_meta(parent)?.is_some_and(|(_, it)| mode.auth_result(&it).is_some())
                {
                    nearest = Some(event.clone());
                }
            }
            Ok(Next::Parents)
        })?;
        if let Some(event) = nearest {
            self.base.unshelve(event.index, &self.base.author_or_us(&event))?;
            self.base.pending.let_go_ahead(event.id());
        }
        Ok(())
    }

    /// Whether the event lacks a parent, and the room would go on with the state before it.
    fn may_be_bridge(&mut self, event: EventHash) -> Result<bool> {
        let Some((index, meta)) = self.base.buffer.find_meta_of(event)? else { return Ok(false) };
        if meta.supplied_state.is_some()
            || meta.fails_auth_events
            || self.base.is_bridged(event)
            || self.base.agenda.absent.is_cut_off(event)
        {
            return Ok(false);
        }
        let (mode, event) = (self.base.mode(), self.base.buffer.event(index)?);
        Ok(self.judge().parents(mode, &event)?.is_none())
    }

    pub(crate) fn ask_for_state_at(&mut self, id: &EventId) {
        if let Some(origin) =
            self.base.pending.get(id).filter(|it| !it.hold_up.was_told).map(|it| it.origin.clone())
        {
            self.base.pending.boundary_events.insert(id.to_owned(), origin);
        }
    }
}
