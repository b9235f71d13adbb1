//! What the pending events wait for, and which of that is to be fetched.

use ruma::{EventId, OwnedEventId};
use wade_graph::{EventHash, Pdu};

use super::{KeySearch, Pending, quotas::MISSING_WEIGHT};
use crate::{MissingEvent, NeededAs};

impl Pending {
    /// Has `waiter` looked at again when `awaited` gets further.
    pub(crate) fn wait(&mut self, waiter: &EventId, awaited: &EventId) {
        let waiter = match self.events.get_mut(waiter) {
            Some(it) => it.hold_up.as_a_waiter.get_or_insert_with(|| waiter.into()).clone(),
            None => waiter.into(),
        };
        match self.waiters.get_mut(awaited) {
            Some(waiters) => _ = waiters.insert(waiter),
            None => _ = self.waiters.insert(awaited.into(), [waiter].into()),
        }
    }

    /// As [`Self::wait`], and also has `awaited` fetched if it is missing.
    pub(crate) fn request(&mut self, awaited: &EventId, request: MissingEvent) {
        self.wait(&request.cited_by, awaited);
        if let Some(waiting) = self.events.get_mut(awaited) {
            if request.needed_as == NeededAs::Parent && !waiting.descendants.need_it {
                (waiting.needed_as, waiting.descendants.need_it) = (NeededAs::Parent, true);
                self.look_again(awaited);
            }
        } else if self.missing.get(awaited).is_none_or(|known| known.needed_as < request.needed_as)
        {
            let citer = self.events.get_mut(&request.cited_by);
            if let Some(citer) = citer.filter(|_| !self.missing.contains_key(awaited)) {
                self.quotas.add(&mut citer.charge, MISSING_WEIGHT);
            }
            self.missing.insert(awaited.to_owned(), request);
        }
    }

    /// Has `hole` sought until it is found, in turn with the other [holes](super::holes).
    pub(crate) fn seek(&mut self, hole: &EventId, request: MissingEvent) {
        if EventHash::of(hole).is_none() {
            return;
        }
        self.missing.entry(hole.to_owned()).or_insert_with(|| request.clone());
        if let Some(displaced) = self.holes.insert(hole, request)
            && !self.waiters.contains_key(&displaced)
        {
            self.missing.remove(&displaced);
        }
    }

    /// Stops seeking `hole`, unless a pending event waits for it too.
    pub(crate) fn give_up_hole(&mut self, hole: &EventId) {
        if !self.waiters.contains_key(hole) {
            self.stop_seeking(hole);
        }
    }

    pub(super) fn stop_seeking(&mut self, id: &EventId) {
        self.arrivals += usize::from(self.missing.contains_key(id));
        if let Some(citer) =
            self.missing.remove(id).and_then(|it| self.events.get_mut(&it.cited_by))
        {
            self.quotas.refund_search(&mut citer.charge, &citer.event);
        }
        self.keyless.remove(id);
        if let Some((next, request)) = self.holes.remove(id) {
            self.seek(&next, request);
        }
    }

    /// What a fetched event is kept as, if at all.
    pub(crate) fn needed_as(&self, id: &EventId) -> Option<NeededAs> {
        let is_hole = self.holes.sought(id).is_some();
        is_hole.then_some(NeededAs::Parent).or_else(|| Some(self.missing.get(id)?.needed_as))
    }

    pub(crate) fn stop_waiting(&mut self, waiter: &Pdu) {
        self.stop_waiting_for(waiter.id(), waiter.prev_events().iter().chain(waiter.auth_events()));
    }

    pub(super) fn stop_waiting_for<'a>(
        &mut self,
        waiter: &EventId,
        events: impl IntoIterator<Item = &'a OwnedEventId>,
    ) {
        for awaited in events {
            let Some(waiters) = self.waiters.get_mut(awaited) else { continue };
            waiters.remove(waiter);
            let Some(other) = waiters.first().map(|it| &**it) else {
                self.waiters.remove(awaited);
                match self.holes.sought(awaited) {
                    Some(hole) => self.missing.insert(awaited.clone(), hole.clone()),
                    None => self.missing.remove(awaited),
                };
                continue;
            };
            // Whoever fetches it asks about `cited_by`, which must therefore still be waiting.
            if let Some(request) = self.missing.get_mut(awaited).filter(|w| w.cited_by == waiter) {
                request.cited_by = other.clone();
                request.origin =
                    self.events.get(other).map_or(&request.origin, |w| &w.origin).clone();
            }
        }
    }

    /// Whether a good part of the missing events have come since the count began.
    pub(crate) fn have_many_come(&self) -> bool {
        self.arrivals > self.missing.len() / 8
    }

    /// The events that are ready cannot be shelved yet, so they count as news for the next time.
    pub(crate) fn count_arrivals_anew(&mut self) {
        self.arrivals = usize::from(!self.ready.is_empty());
    }

    /// `None` unless the event is known to lack a key.
    pub(crate) fn key_search(&self, id: &EventId) -> Option<KeySearch> {
        self.keyless.get(id).copied()
    }

    /// Has whatever waits for the event looked at again, if this is news.
    pub(crate) fn mark_keyless(&mut self, id: &EventId, search: KeySearch) {
        if self.keyless.len() > 2 * self.waiters.len() {
            self.keyless.retain(|id, _| self.waiters.contains_key(id));
        }
        if self.key_search(id) < Some(search)
            && let Some(waiters) = self.waiters.get(id).cloned()
        {
            self.keyless.insert(id.to_owned(), search);
            waiters.iter().for_each(|waiter| self.look_again(waiter));
        }
    }
}
