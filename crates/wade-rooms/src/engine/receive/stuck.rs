//! Going on without a pending event that gets no further (journal/long-gaps.md).
//!
//! Its descendants need nothing from it but a state, which a peer can supply. They are then
//! [bridges](crate::engine::told_states::bridges), and what lies behind them is still sought.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use ruma::{EventId, OwnedEventId, ServerName};
use wade_graph::{EventHash, Graph};

use super::{pending::Waiting, quotas::weight};
use crate::{
    Result,
    engine::{Engine, send::merge::moderators_in},
};

/// An honest gap closes within this many [reviews](Engine::review_waiting), unless it is huge. To
/// fill it is better than to bridge it, since that takes nobody's word.
const PATIENCE: u8 = 8;
/// With fewer events than this getting further between two reviews, no long gap is being filled.
const FLOWING: usize = 100;
/// Then an event waits for about as long as it would for a parent that nobody serves.
const PATIENCE_AT_A_STANDSTILL: u8 = 2;
const ASKED_IN_A_REVIEW: usize = 16;

impl Engine {
    /// A peer has denied the state before `id`, so the messages that follow it do not wait for that.
    pub(crate) fn report_denied(&mut self, id: &EventId) -> Result<()> {
        if self.pending.get(id).is_some()
            && let Some(index) = self.buffer.find(id)?
        {
            self.wait_for_state(&*self.buffer.event(index)?);
        }
        Ok(())
    }

    /// Asks for the state before the newest descendant of `id`. A peer that has let the state before
    /// `id` expire has none for its children either, and there may be thousands of generations.
    pub(crate) fn ask_at_newest_descendant(&mut self, id: &EventId) -> Result<()> {
        let Some(Waiting { event, origin, .. }) = self.pending.get(id) else { return Ok(()) };
        // The first time, its children may well have a state, and then nothing need be skipped.
        let is_first = event.prev_events().iter().all(|parent| self.pending.get(parent).is_none());
        if is_first && self.shelf.is_empty() {
            return Ok(());
        }
        let origin = origin.clone();
        // No list leads through the shelf, so any event may be a descendant then.
        let mut unvisited = if self.shelf.is_empty() { Vec::new() } else { self.pending.ids() };
        let (mut seen, mut newest, mut newest_from_origin) = (HashSet::new(), None, None);
        unvisited.push(id.to_owned());
        while let Some(next) = unvisited.pop() {
            let Some(waiting) = self.pending.get(&next) else { continue };
            if seen.insert(waiting.event.hash()) {
                let its = Some((waiting.event.depth(), waiting.event.hash()));
                newest = newest.max(its);
                // Anybody can add a descendant whose state nobody knows.
                newest_from_origin =
                    newest_from_origin.max(its.filter(|_| waiting.origin == origin));
                unvisited.extend(self.pending.children_of(&next).into_iter().map(|it| it.0));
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
        let progress = self.pending.take_progress();
        let of = |server: &ServerName| progress.get(server).copied().unwrap_or(0);
        let moderators = moderators_in(&self.buffer, self.version, self.current.state())?;
        let trusted = BTreeSet::from_iter(moderators.iter().map(|user| user.server_name()));
        // Any member can make up ancestors, so what else it serves buys time only for its own events.
        let in_room: usize = trusted.into_iter().map(of).sum();
        let patience = |origin: &ServerName| match in_room.max(of(origin)) {
            FLOWING.. => PATIENCE,
            _ => PATIENCE_AT_A_STANDSTILL,
        };
        self.give_the_postponed_a_turn()?;
        let mut first = BTreeMap::new();
        let overdue = self.pending.count_review(patience);
        for event in &overdue {
            self.pending.overdue.insert(event.hash());
            if self.may_be_bridge(event.hash())? {
                let (server, its) =
                    (self.author_or_us(event), (event.depth(), event.id().to_owned()));
                let known = first.entry(server).or_insert_with(|| its.clone());
                *known = its.min(known.clone());
            }
        }
        let is_new = |(_, id): &(_, OwnedEventId)| !self.pending.boundary_events.contains_key(id);
        let oldest_first = BTreeSet::from_iter(first.into_values().filter(is_new));
        oldest_first.iter().take(ASKED_IN_A_REVIEW).for_each(|(_, id)| self.ask_for_state_at(id));
        // A few do no harm, and are better off in memory, where they are shown and passed on.
        let weight: usize = overdue.iter().map(|event| weight(event)).sum();
        if weight > self.cache().tuning.fetched_in_memory && !self.join.is_partial() {
            self.shelve_behind_bridges(&overdue)?;
        }
        Ok(())
    }

    /// Whether the event lacks a parent, and the room would go on with the state before it.
    fn may_be_bridge(&mut self, event: EventHash) -> Result<bool> {
        let Some((index, meta)) = self.buffer.find_meta_of(event)? else { return Ok(false) };
        Ok(meta.supplied_state.is_none()
            && !meta.fails_auth_events
            && !self.is_bridged(event)
            && self.parents(self.mode(), &*self.buffer.event(index)?)?.is_none())
    }

    fn ask_for_state_at(&mut self, id: &EventId) {
        if let Some(origin) = self.pending.get(id).map(|waiting| waiting.origin.clone()) {
            self.pending.boundary_events.insert(id.to_owned(), origin);
        }
    }
}
