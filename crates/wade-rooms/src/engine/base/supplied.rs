//! The events whose states peers have supplied, and how far each has been checked.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use ruma::{OwnedServerName, ServerName};
use wade_graph::{EventHash, EventIndex};

use super::{
    flags::Flags,
    saved::{Saved, impl_part},
};
use crate::{
    Disputes, Guesses, Result, Unchecked,
    cache::ReadCache,
    room_fields::{SUPPLIED_FIELD, SuppliedAt},
    status::Suspects,
};

pub(crate) struct SuppliedStates {
    pub(crate) at: Saved<SuppliedAt>,
    /// Those that were supplied in a participation that has ended, each with its number.
    pub(crate) earlier: Saved<BTreeMap<EventIndex, u32>>,
    pub(crate) unchecked: Saved<Unchecked>,
    /// See [`crate::Status::awaits_witnesses`].
    pub(crate) awaits_witnesses: Saved<bool>,
    /// The servers that have joined through us while some state was unchecked, and so have it from us.
    pub(crate) told_by_us: Saved<Arc<BTreeSet<OwnedServerName>>>,
    /// Those that are [not checked until they are used](crate::engine::told::unused_states), each with its source.
    unused: Saved<BTreeMap<EventIndex, OwnedServerName>>,
    pub(crate) suspects: Saved<Suspects>,
    pub(crate) disputes: Saved<Disputes>,
    /// Whether one has been corrected since the last re-authorization ended.
    pub(crate) was_corrected: Saved<bool>,
    /// Those that an earlier participation only assumed, and that no peer has supplied yet.
    pub(crate) wanted: Saved<BTreeSet<EventIndex>>,
    /// Whether the events' grounds say which were a witness's word. Older databases do not.
    pub(crate) has_grounds: Saved<bool>,
    pub(crate) guesses: Saved<Guesses>,
    /// The changes of state that have a substitute, and for which the list of those had no room.
    pub(crate) further_substitutes: Flags,
    /// See [`crate::engine::told::forgone`].
    pub(crate) forgone: Saved<Arc<BTreeSet<EventHash>>>,
    /// The changes of the power levels that only a witness's state can make count.
    pub(crate) doubtful_levels: Saved<Arc<BTreeSet<EventIndex>>>,
    /// No peer tells any state behind the unconfirmed auth events. It is not saved, since a restart asks them again.
    pub(crate) has_given_up_on_auth: bool,
    /// Each parent of such an event, with the event. See [`crate::engine::told::known_parents`].
    pub(crate) children: Saved<BTreeSet<(EventHash, EventIndex)>>,
    /// The [bridges](crate::engine::told::bridges) of earlier participations, while the state is partial.
    pub(crate) left_bridges: Saved<BTreeSet<(EventHash, EventIndex)>>,
}

impl SuppliedStates {
    pub(crate) fn load(cache: &ReadCache) -> Result<Self> {
        Ok(Self {
            at: Saved::load(cache, SUPPLIED_FIELD)?,
            earlier: Saved::load(cache, "earlier supplied states")?,
            unchecked: Saved::load(cache, "unchecked states")?,
            awaits_witnesses: Saved::load(cache, "awaits witnesses")?,
            told_by_us: Saved::load(cache, "servers that were told unchecked states")?,
            unused: Saved::load(cache, "unused supplied states")?,
            suspects: Saved::load(cache, "suspect states")?,
            disputes: Saved::load(cache, "disputes")?,
            was_corrected: Saved::load(cache, "was a state corrected")?,
            wanted: Saved::load(cache, "wanted states")?,
            has_grounds: Saved::load(cache, "supplied states have grounds")?,
            guesses: Saved::load(cache, "guessed states")?,
            forgone: Saved::load(cache, "forgone events")?,
            doubtful_levels: Saved::load(cache, "doubtful levels")?,
            further_substitutes: Flags::named("further stand-ins"),
            has_given_up_on_auth: false,
            left_bridges: Saved::load(cache, "left bridges")?,
            children: Saved::load(cache, "parents of supplied states")?,
        })
    }

    pub(crate) fn at(&self) -> &SuppliedAt {
        &self.at
    }

    pub(crate) fn insert(&mut self, event: EventIndex) {
        self.at.insert(event);
        *self.has_grounds = true;
    }

    /// Whether the state before `event` was supplied for a participation that has ended.
    pub(crate) fn is_earlier(&self, event: EventIndex) -> bool {
        self.earlier.contains_key(&event)
    }

    pub(crate) fn end_participation(&mut self, participation: u32) {
        self.at.iter().for_each(|&event| _ = self.earlier.entry(event).or_insert(participation));
        self.forget_whom_we_told();
    }

    pub(crate) fn note_join_through_us(&mut self, server: &ServerName) {
        if !self.unchecked.is_empty() && !self.told_by_us.contains(server) {
            Arc::make_mut(&mut self.told_by_us).insert(server.to_owned());
        }
    }

    pub(crate) fn mark_checked(&mut self, event: EventIndex) {
        Arc::make_mut(&mut self.unchecked).remove(&event);
        if self.unchecked.is_empty() {
            self.forget_whom_we_told();
        }
    }

    fn forget_whom_we_told(&mut self) {
        if !self.told_by_us.is_empty() {
            *self.told_by_us = Arc::default();
        }
    }

    /// The state before `event` is no longer a peer's word.
    pub(crate) fn remove(&mut self, event: EventIndex) {
        self.at.remove(&event);
        self.children.retain(|&(_, child)| child != event);
        self.unused.remove(&event);
        Arc::make_mut(&mut self.suspects).remove(&event);
        Arc::make_mut(&mut self.unchecked).remove(&event);
        if self.disputes.knows_of(event) {
            self.disputes.forget(event);
        }
    }

    /// `event` leaves the graph.
    pub(crate) fn forget(&mut self, event: EventIndex) {
        // Asking first spares us saving lists that have not changed.
        if self.at.contains(&event) || self.earlier.contains_key(&event) {
            self.remove(event);
            self.earlier.remove(&event);
        }
        if self.guesses.at.contains(&event) {
            Arc::make_mut(&mut self.guesses.at).remove(&event);
        }
        self.stop_wanting(event);
    }

    pub(crate) fn stop_wanting(&mut self, event: EventIndex) {
        if self.wanted.contains(&event) {
            self.wanted.remove(&event);
        }
    }

    pub(crate) fn was_corrected(&self) -> bool {
        *self.was_corrected
    }

    pub(crate) fn unchecked(&self) -> Unchecked {
        self.unchecked.clone()
    }

    pub(crate) fn awaits_witnesses(&self) -> bool {
        *self.awaits_witnesses
    }

    /// Has the state before `event` cross-checked with servers other than `source`.
    pub(crate) fn check(&mut self, event: EventIndex, source: &ServerName) {
        match self.is_unused(event) {
            true => self.check_later(event, source),
            false => _ = Arc::make_mut(&mut self.unchecked).insert(event, source.to_owned()),
        }
    }

    /// The same, once it is [marked as used](Self::mark_used).
    pub(crate) fn check_later(&mut self, event: EventIndex, source: &ServerName) {
        self.unused.insert(event, source.to_owned());
    }

    pub(crate) fn has_unused(&self) -> bool {
        !self.unused.is_empty()
    }

    pub(crate) fn is_unused(&self, event: EventIndex) -> bool {
        self.unused.contains_key(&event)
    }

    pub(crate) fn mark_used(&mut self, event: EventIndex) {
        if self.is_unused(event) {
            Arc::make_mut(&mut self.unchecked).extend(self.unused.remove_entry(&event));
        }
    }

    pub(crate) fn mark_all_used(&mut self) {
        Arc::make_mut(&mut self.unchecked).append(&mut self.unused);
    }

    pub(crate) fn in_use_and_unsuspected(&self) -> impl Iterator<Item = EventIndex> {
        self.at.difference(&self.suspects).copied().filter(|&event| !self.is_unused(event))
    }

    /// See [`crate::engine::told::suspect_states`]. The source of a state that has been checked is no longer known.
    pub(crate) fn suspect(&mut self, event: EventIndex, us: &ServerName) {
        Arc::make_mut(&mut self.suspects).insert(event);
        Arc::make_mut(&mut self.unchecked).entry(event).or_insert_with(|| us.to_owned());
    }
}

impl_part!(SuppliedStates {
    parts: [
        at,
        earlier,
        unchecked,
        awaits_witnesses,
        told_by_us,
        unused,
        suspects,
        disputes,
        was_corrected,
        wanted,
        has_grounds,
        guesses,
        forgone,
        doubtful_levels,
        further_substitutes,
        children,
        left_bridges,
    ],
    rest: [has_given_up_on_auth],
});
