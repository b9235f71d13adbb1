//! Closing a gap of any length in bounded memory (journal/long-gaps.md).
//!
//! A gap is fetched from its newer end, and can be added to the graph only from its older. The events
//! in between are stored, and have nothing to do but wait. So they are *shelved*: they leave memory,
//! and each comes back when one of its parents has been added to the graph.
//!
//! A fetched event is thus never refused for want of memory, since it may be the one that all the
//! others wait for. If too many are left that still lack something, the newest of whoever has most
//! make way. Nothing that was acknowledged makes way, and a restart walks back from those again.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    sync::Arc,
};

use roaring::RoaringBitmap;
use ruma::{EventId, OwnedServerName, ServerName};
use wade_graph::{Event, EventHash, EventIndex, Pdu, Verified};
use wade_store::Batch;

use crate::{
    NeededAs, Result,
    cache::ReadCache,
    engine::base::{
        Base, arrival::Arrival, buffer::WriteBuffer, pending::quotas::weight, saved::Part,
    },
};

/// Shelved events, each after the parent that it waits for. The parents have nearby numbers.
type Page = BTreeSet<(EventIndex, EventIndex)>;

/// Anybody can give one parent any number of children.
const MOST_ON_A_PAGE: usize = 8192;
const PAGES_IN_MEMORY: usize = 8;

#[derive(Default)]
pub(crate) struct Shelf {
    /// The numbers of all that is shelved or postponed. They are dense, and take about a bit each.
    events: RoaringBitmap,
    pages: BTreeMap<u32, Page>,
    pages_on_disk: RoaringBitmap,
    /// The events that wait for memory and not for a parent, by payer, with a server to ask about them.
    postponed: BTreeMap<OwnedServerName, (OwnedServerName, RoaringBitmap)>,
    /// The least weight that fetched events have had since they were last searched for some to shelve.
    low_water: usize,
}

fn page_field(number: u32) -> String {
    format!("shelf {number}")
}

impl Shelf {
    pub(crate) fn has(&self, event: EventIndex) -> bool {
        self.events.contains(event.0)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.events.is_empty()
    }

    fn page_of(&mut self, parent: EventIndex, buffer: &mut WriteBuffer) -> Result<&mut Page> {
        let WriteBuffer { cache, batch, .. } = buffer;
        let number = parent.0 / cache.tuning.parents_on_a_page;
        if self.pages_on_disk.remove(number) {
            let page = cache.store.room_field(cache.number, &page_field(number))?;
            self.pages.insert(number, page.unwrap_or_default());
            batch.remove_room_field(cache.number, &page_field(number));
        }
        Ok(self.pages.entry(number).or_default())
    }
}

impl Part for Shelf {
    /// The pages are on disk only to spare memory. A restart does not read them, and writes over them.
    fn save(&mut self, cache: &ReadCache, batch: &mut Batch) {
        self.pages.retain(|_, page| !page.is_empty());
        if self.pages.len() > PAGES_IN_MEMORY {
            for (number, page) in std::mem::take(&mut self.pages) {
                batch.set_room_field(cache.number, &page_field(number), &page);
                self.pages_on_disk.insert(number);
            }
        }
    }
}

impl Base {
    /// Whether `event` is on its way into the graph, in memory or not.
    pub(crate) fn is_pending_or_shelved(&self, event: &Event) -> bool {
        self.pending.get(event.id()).is_some() || self.agenda.shelf.has(event.index)
    }

    /// Brings the fetched events in memory back within their bounds.
    pub(crate) fn make_room(&mut self) -> Result<()> {
        let (weight, kept) = (self.pending.quotas.fetched(), self.cache().tuning.fetched_in_memory);
        let low_water = self.agenda.shelf.low_water.min(weight);
        self.agenda.shelf.low_water = low_water;
        // Each search looks at them all, so it waits until enough are new or have got what they lacked.
        let has_grown = weight > low_water + kept.max(low_water / 4);
        let may_free_some = self.is_short_of_memory() && self.pending.have_many_come();
        let is_full = self.pending.quotas.fetched_quarters() > 3;
        if has_grown || may_free_some || is_full {
            self.shelve_the_idle()?;
            if self.pending.quotas.fetched_quarters() > 3 {
                self.evict_from_the_heaviest()?;
            }
            self.agenda.shelf.low_water = self.pending.quotas.fetched();
        }
        Ok(())
    }

    /// For each review. What is in memory may never get further, and must not keep the rest out.
    pub(crate) fn give_the_postponed_a_turn(&mut self) -> Result<()> {
        if self.is_short_of_memory() {
            self.shelve_the_idle()?;
            self.evict_from_the_heaviest()?;
        }
        Ok(())
    }

    fn is_short_of_memory(&self) -> bool {
        !self.agenda.shelf.postponed.is_empty() || self.pending.quotas.fetched_quarters() > 3
    }

    fn shelve_the_idle(&mut self) -> Result<()> {
        self.pending.count_arrivals_anew();
        for (_, id) in self.pending.evictable() {
            // Otherwise it is worth its memory, since it may be shown early or need no work at all.
            let may_go = self.is_short_of_memory() || self.pending.only_waits_for_parents(&id);
            if may_go {
                self.shelve_if_idle(&id)?;
            }
        }
        Ok(())
    }

    /// For pushed events that the room has gone on without. They may wait for good, and would use their
    /// senders' quotas meanwhile. They are stored, and a restart walks back to them from the bridge.
    /// The shelf has [a quota of its own](super::shelf_quota) for them.
    pub(crate) fn shelve_behind_bridges(&mut self, overdue: &[Arc<Verified>]) -> Result<()> {
        let bridged = overdue.iter().filter(|event| self.is_bridged(event.hash()));
        let mut unvisited = Vec::from_iter(bridged.map(|event| event.id().to_owned()));
        let mut seen = HashSet::new();
        while let Some(id) = unvisited.pop() {
            if let Some(waiting) = self.pending.get(&id).filter(|_| self.pending.is_needed(&id))
                && !self.is_boundary_event(&waiting.event)
                && seen.insert(waiting.event.hash())
            {
                unvisited.extend_from_slice(waiting.event.prev_events());
                self.shelve_if_idle(&id)?;
            }
        }
        Ok(())
    }

    fn shelve_if_idle(&mut self, id: &EventId) -> Result<()> {
        if let Some(event) = self.pending.idle(id)
            && let Some(index) = self.buffer.find(id)?
            && let Some(parent) = self.parent_to_wait_for(&event)?
            && let page = self.agenda.shelf.page_of(parent, &mut self.buffer)?
            && page.len() < MOST_ON_A_PAGE
            && self.pending.get(id).is_none_or(|it| {
                !it.is_acknowledged()
                    || self.agenda.shelf_quota.charge(it.charge.member(), index, weight(&event))
            })
        {
            if self.pending.is_needed(id) {
                page.insert((parent, index));
                self.agenda.shelf.events.insert(index.0);
            }
            self.pending.remove(id);
        }
        Ok(())
    }

    /// The parent of `child` that is likely to be added to the graph last. `None` if it waits for
    /// no parent, or if one is still to be sought on its behalf.
    fn parent_to_wait_for(&mut self, child: &Pdu) -> Result<Option<EventIndex>> {
        let mut awaited = Vec::new();
        for id in child.prev_events() {
            let Some((index, meta)) = self.buffer.find_meta(id)? else { return Ok(None) };
            if self.mode().auth_result(&meta).is_some() {
                continue;
            } else if !self.pending.is_needed(id) && !self.agenda.shelf.has(index) {
                return Ok(None);
            }
            awaited.push((
                EventHash::of(id).is_some_and(|it| self.agenda.absent.is_cut_off(it)),
                index,
            ));
        }
        // They were stored from the newest to the oldest. One that is cut off may never move again.
        Ok(awaited.into_iter().min().map(|(_, index)| index))
    }

    /// The oldest events stay, so that every gap goes on closing from its older end.
    fn evict_from_the_heaviest(&mut self) -> Result<()> {
        let mut by_payer = BTreeMap::<_, Vec<_>>::new();
        for (payer, id) in self.pending.evictable() {
            by_payer.entry(payer).or_default().push(id);
        }
        let weighed = |engine: &Self, payer: OwnedServerName| {
            (engine.pending.quotas.fetched_for(&payer), payer)
        };
        let mut payers = BTreeSet::from_iter(by_payer.keys().map(|it| weighed(self, it.clone())));
        while self.pending.quotas.fetched_quarters() > 1
            && let Some((1.., payer)) = payers.pop_last()
        {
            if let Some(newest) = by_payer.get_mut(&payer).and_then(Vec::pop) {
                self.evict(&newest, &payer)?;
                payers.insert(weighed(self, payer));
            }
        }
        Ok(())
    }

    /// A stored parent is postponed. Any other is missing again, for whatever waits for it.
    fn evict(&mut self, id: &EventId, payer: &ServerName) -> Result<()> {
        let Some(waiting) = self.pending.get(id) else { return Ok(()) };
        let (event, origin) = (waiting.event.clone(), waiting.origin.clone());
        let is_parent = self.pending.is_needed(id);
        self.pending.remove(id);
        match self.buffer.find(id)? {
            Some(index) if is_parent => {
                self.pending.boundary_events.remove(id);
                let postponed = self.agenda.shelf.postponed.entry(payer.to_owned());
                postponed.or_insert_with(|| (origin, RoaringBitmap::new())).1.insert(index.0);
                self.agenda.shelf.events.insert(index.0);
                Ok(())
            }
            _ => {
                self.pending.release_waiters(id);
                self.seek_if_bridged(&event)
            }
        }
    }

    /// Whose postponed events there is room for. A light payer does not wait for a heavy one.
    pub(crate) fn payer_to_resume(&self) -> Option<&OwnedServerName> {
        self.agenda
            .shelf
            .postponed
            .keys()
            .find(|payer| self.pending.quotas.has_room_to_resume(payer))
    }

    /// Takes up one postponed event again, the oldest first, and says whether there was one.
    pub(crate) fn resume_postponed(&mut self) -> Result<bool> {
        let Some(payer) = self.payer_to_resume().cloned() else { return Ok(false) };
        if let Some((origin, mut events)) = self.agenda.shelf.postponed.remove(&payer)
            && let Some(oldest) = events.max()
        {
            events.remove(oldest);
            self.unshelve(EventIndex(oldest), &origin)?;
            self.agenda
                .shelf
                .postponed
                .extend((!events.is_empty()).then_some((payer, (origin, events))));
        }
        Ok(true)
    }

    /// Brings back the shelved events that wait for `parent`, which is pending or in the graph.
    pub(crate) fn unshelve_children_of(&mut self, parent: &Event) -> Result<()> {
        if self.agenda.shelf.is_empty() {
            return Ok(());
        }
        self.agenda.shelf.events.remove(parent.index.0);
        let origin = self.pending.get(parent.id()).map(|waiting| waiting.origin.clone());
        let origin = origin.unwrap_or_else(|| self.author_or_us(parent));
        let range = (parent.index, EventIndex(0))..=(parent.index, EventIndex(u32::MAX));
        let page = self.agenda.shelf.page_of(parent.index, &mut self.buffer)?;
        let children = Vec::from_iter(page.extract_if(range, |_| true));
        children.into_iter().try_for_each(|(_, child)| self.unshelve(child, &origin))
    }

    pub(crate) fn unshelve(&mut self, index: EventIndex, origin: &ServerName) -> Result<()> {
        if self.agenda.shelf.events.remove(index.0)
            && let Some(event) = self.stored_as_received(index)?
        {
            let id = event.id().to_owned();
            self.pending.add(event, origin, NeededAs::Parent, Arrival::Fetched);
            self.pending.mark_cited(&id);
        }
        Ok(())
    }

    /// Forgets what is shelved, for when all pending events are about to be looked at again. They
    /// lead back to whatever is still needed. Says whether there was anything.
    pub(crate) fn clear_shelf(&mut self) -> bool {
        let (Shelf { events, pages_on_disk, .. }, room) =
            (std::mem::take(&mut self.agenda.shelf), self.cache().number);
        for number in pages_on_disk {
            self.buffer.batch.remove_room_field(room, &page_field(number));
        }
        !events.is_empty()
    }
}
