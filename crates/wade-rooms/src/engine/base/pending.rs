//! The events that wait for others, and what they wait for.

mod holes;
pub(super) mod quotas;
mod ready;
mod seeking;
mod shared_id;
pub(super) mod waiting;

use std::{
    collections::{BTreeSet, HashMap, VecDeque},
    sync::Arc,
};

use ruma::{EventId, OwnedEventId, OwnedServerName, ServerName};
use wade_graph::{Body, Event, EventHash, Pdu, Verified};
use wade_store::{
    Batch,
    rooms::{HistoryIndex, PendingRecord},
};

use self::{
    holes::Holes,
    quotas::{Charge, Quotas, weight},
    ready::Ready,
    shared_id::SharedId,
    waiting::Waiting,
};
use super::{arrival::Arrival, present::room_heads::Bound, saved::Part};
use crate::{MissingEvent, NeededAs, cache::ReadCache};

/// How many of a server's refused events are kept at once. Any of them may lead nowhere.
const REFUSED_KEPT: usize = 4;

pub(crate) struct Pending {
    events: HashMap<OwnedEventId, Waiting>,
    pub(crate) quotas: Quotas,
    /// Who is to be looked at again when an event is stored or added to the graph.
    waiters: HashMap<SharedId, BTreeSet<SharedId>>,
    ready: Ready,
    changes_awaiting_a_state: BTreeSet<OwnedEventId>,
    /// Those that wait for the heads to be fewer, by [`Bound`].
    deferred: [BTreeSet<OwnedEventId>; 2],
    /// Pushed events are acknowledged, so they go to disk if they still wait at the commit.
    unsaved: Vec<OwnedEventId>,
    obsolete: Vec<EventHash>,
    /// Each server's last events that were [refused](Self::add_refused), oldest first.
    refused: HashMap<OwnedServerName, VecDeque<OwnedEventId>>,
    holes: Holes,
    /// The events that a peer has served, and that cannot be stored for want of their own key or of
    /// an auth event's.
    keyless: HashMap<OwnedEventId, KeySearch>,
    /// How many missing events have come since the [shelf](super::agenda::shelf) last looked.
    arrivals: usize,
    /// How many fetched events have been taken up since the last [review](crate::engine::told::stuck), and how many
    /// that were waiting then have been added to the graph. Each counts for the server that gave it to us,
    /// and a fetched one for its author too.
    progress: HashMap<OwnedServerName, usize>,
    /// The events that have come for the graph or been added to it, for [open gaps](crate::engine::timeline::open_gaps).
    moved_on: Vec<(Arc<Verified>, Arrival)>,

    pub(crate) missing: imbl::OrdMap<OwnedEventId, MissingEvent>,
    pub(crate) boundary_events: imbl::OrdMap<OwnedEventId, OwnedServerName>,
    /// See [`crate::Status::overdue`].
    pub(crate) overdue: imbl::OrdSet<EventHash>,
}

/// How far the search for an event's key has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum KeySearch {
    UnderWay,
    /// Its owner, the notaries and the witnesses have all had their time.
    Failed,
}

impl Pending {
    /// With the events that were pending at the last commit.
    pub(crate) fn load(mut records: Vec<PendingRecord>, quotas: Quotas) -> Self {
        let (events, waiters, ready, deferred, unsaved, obsolete) = Default::default();
        let (refused, holes, keyless, missing, boundary_events) = Default::default();
        let mut pending = Self {
            events,
            quotas,
            waiters,
            ready,
            changes_awaiting_a_state: BTreeSet::new(),
            deferred,
            unsaved,
            obsolete,
            refused,
            holes,
            keyless,
            arrivals: 0,
            progress: HashMap::new(),
            moved_on: Vec::new(),
            missing,
            boundary_events,
            overdue: imbl::OrdSet::new(),
        };
        records.sort_by_key(|record| record.event.depth());
        for PendingRecord { event, origin } in records {
            pending.add(event, &origin, NeededAs::Parent, Arrival::Pushed);
        }
        pending.unsaved.clear();
        for waiting in pending.events.values_mut() {
            (waiting.is_saved, waiting.hold_up.has_waited) = (true, true);
        }
        pending
    }

    pub(crate) fn len(&self) -> usize {
        self.events.len()
    }

    /// The state events that lack no ancestor, and wait for the state before one.
    pub(crate) fn changes_awaiting_a_state(&self) -> impl Iterator<Item = &Verified> {
        self.changes_awaiting_a_state.iter().filter_map(|id| Some(&*self.events.get(id)?.event))
    }

    /// Charges `id` to the overdraft.
    pub(crate) fn overdraw(&mut self, id: &EventId) {
        if let Some(waiting) = self.events.get_mut(id) {
            self.quotas.move_to_overdraft(&mut waiting.charge);
        }
    }

    pub(crate) fn get(&self, id: &EventId) -> Option<&Waiting> {
        self.events.get(id)
    }

    /// Keeps the `stored` form of a pending event while it waits, if that can share the pending copy's
    /// memory. Gives it unless it was kept already.
    pub(crate) fn keep_stored(&mut self, stored: &Arc<Event>) -> Option<&Arc<Event>> {
        let waiting = self.events.get_mut(stored.id())?;
        if waiting.stored.as_ref().is_some_and(|kept| Arc::ptr_eq(kept, stored)) {
            return None;
        }
        waiting.stored = stored.sharing(&waiting.event);
        waiting.stored.as_ref()
    }

    /// Whether the event is pending, or is sought or waited for.
    pub(crate) fn knows_of(&self, id: &EventId) -> bool {
        self.events.contains_key(id)
            || self.waiters.contains_key(id)
            || self.missing.contains_key(id)
    }

    /// Whether another event needs this pending one as a parent.
    pub(crate) fn is_needed(&self, id: &EventId) -> bool {
        self.get(id).is_some_and(|waiting| waiting.descendants.need_it)
    }

    /// Whether `child` has already [requested](Self::request) this pending event as a parent.
    pub(crate) fn is_needed_by(&self, id: &EventId, child: &EventId) -> bool {
        self.is_needed(id) && self.waiters.get(id).is_some_and(|waiters| waiters.contains(child))
    }

    /// Whether `event` is pending, and no pending event from the same server cites it as a parent.
    pub(crate) fn is_childless(&self, event: &Pdu) -> bool {
        let waiters = self.waiters.get(event.id()).into_iter().flatten();
        let is_its_child = |Waiting { event: child, .. }: &Waiting| {
            child.author() == event.author()
                && child.prev_events().iter().any(|parent| parent == event.id())
        };
        let has_child = || waiters.filter_map(|id| self.get(id)).any(is_its_child);
        self.get(event.id()).is_some_and(|waiting| !(waiting.descendants.cite_it && has_child()))
    }

    /// The events that wait for `parent` to be added to the graph, each with its origin.
    pub(crate) fn children_of(&self, parent: &EventId) -> Vec<(OwnedEventId, OwnedServerName)> {
        let children = self.waiting_children(parent);
        children.map(|child| (child.event.id().to_owned(), child.origin.clone())).collect()
    }

    pub(crate) fn waiting_children(&self, parent: &EventId) -> impl Iterator<Item = &Waiting> {
        let waiters = self.waiters.get(parent).into_iter().flatten().filter_map(|id| self.get(id));
        waiters.filter(|waiting| waiting.needed_as == NeededAs::Parent)
    }

    /// Adds an event, or improves on the copy that is waiting, and has it looked at.
    pub(crate) fn add(
        &mut self,
        event: Verified,
        origin: &ServerName,
        needed_as: NeededAs,
        arrival: Arrival,
    ) {
        let payer = match arrival {
            Arrival::Pushed => origin,
            Arrival::Fetched => {
                let citer = self.waiters.get(event.id()).and_then(|all| self.get(all.first()?));
                self.quotas.payer_for_fetched(&event, citer.map(|it| &it.charge), origin)
            }
        };
        let charge = self.quotas.open(payer, arrival);
        self.add_at_cost_of(charge, event, origin, needed_as, arrival);
    }

    /// Adds a tip that we fetched from `source`, if its author has room. Nothing else vouches for it.
    pub(crate) fn add_tip(&mut self, tip: Verified, source: &ServerName, needed_as: NeededAs) {
        let payer = tip.author().unwrap_or(source);
        if self.quotas.check_rejected(payer, &tip).is_ok()
            && self.quotas.check_pushed(payer, weight(&tip)).is_ok()
        {
            let charge = self.quotas.open(payer, Arrival::Pushed);
            self.add_at_cost_of(charge, tip, source, needed_as, Arrival::Pushed);
        }
    }

    /// Counts one more search for the state before an event that nothing in the graph needs, if the rate allows.
    pub(crate) fn may_seek_an_old_state(&self) -> bool {
        self.quotas.old_states.spend(&(), 1).is_ok()
    }

    /// Adds an event that `origin` is told to send again. It is not saved, and makes way for later ones.
    pub(crate) fn add_refused(&mut self, event: Verified, origin: &ServerName) {
        let id = event.id().to_owned();
        if self.get(&id).is_some() || !self.quotas.spend_on_refused(origin) {
            return;
        }
        // One that has been acknowledged since, or that another event needs, stays.
        let may_go = |it: &Waiting| !it.is_acknowledged() && !it.descendants.need_it;
        let kept = self.refused.entry(origin.to_owned()).or_default();
        kept.retain(|id| self.events.get(id).is_some_and(may_go));
        kept.push_back(id.clone());
        if let Some(oldest) = (kept.len() > REFUSED_KEPT).then(|| kept.pop_front()).flatten() {
            self.drop_refused(&oldest);
        }
        let is_wanted = self.needed_as(&id) == Some(NeededAs::Parent);
        let charge = self.quotas.open(origin, Arrival::Fetched);
        self.add_at_cost_of(charge, event, origin, NeededAs::Parent, Arrival::Fetched);
        self.events.entry(id).and_modify(|waiting| waiting.descendants.need_it = is_wanted);
    }

    /// For an event that nobody was told we have. Whatever waits for it says anew what it needs.
    pub(crate) fn drop_refused(&mut self, id: &EventId) {
        self.remove(id);
        self.boundary_events.remove(id);
        self.release_waiters(id);
    }

    fn add_at_cost_of(
        &mut self,
        charge: Charge,
        event: Verified,
        origin: &ServerName,
        needed_as: NeededAs,
        arrival: Arrival,
    ) {
        let id = event.id().to_owned();
        let event = Arc::new(event);
        let old = self.get(&id).map_or(0, |waiting| weight(&waiting.event));
        let waiting = self.events.entry(id.clone()).or_insert_with(|| {
            self.moved_on.extend((needed_as == NeededAs::Parent).then(|| (event.clone(), arrival)));
            Waiting::new(event.clone(), origin, needed_as, arrival, charge)
        });
        if event.body() == Body::Intact {
            (waiting.event, waiting.stored) = (event, None);
        }
        waiting.needed_as = waiting.needed_as.max(needed_as);
        waiting.descendants.need_it |= arrival == Arrival::Fetched && needed_as == NeededAs::Parent;
        if arrival == Arrival::Fetched {
            for server in
                waiting.event.author().filter(|&it| it != origin).into_iter().chain([origin])
            {
                *self.progress.entry(server.to_owned()).or_default() += 1;
            }
        }
        if arrival == Arrival::Pushed {
            waiting.arrival = arrival;
            self.quotas.move_to_pushed(&mut waiting.charge);
            self.unsaved.push(id.clone());
        }
        let growth = weight(&waiting.event).saturating_sub(old);
        self.quotas.add(&mut waiting.charge, growth);
        self.quotas.charge_for_staging(&mut waiting.charge, &waiting.event);
        if arrival == Arrival::Pushed && !std::mem::replace(&mut waiting.is_ready, true) {
            match self.waiters.contains_key(&id) {
                true => self.ready.push_woken(id.clone()),
                false => self.ready.push_new(id.clone()),
            }
        }
        self.stop_seeking(&id);
        self.look_again(&id);
    }

    pub(crate) fn remove(&mut self, id: &EventId) {
        let Some(mut waiting) = self.events.remove(id) else { return };
        self.quotas.release(&mut waiting.charge);
        self.overdue.remove(&waiting.event.hash());
        self.changes_awaiting_a_state.remove(id);
        self.obsolete.extend(waiting.is_saved.then(|| waiting.event.hash()));
        self.deferred.iter_mut().for_each(|deferred| _ = deferred.remove(id));
        self.stop_waiting(&waiting.event);
        self.stop_waiting_for(id, waiting.hold_up.further_ancestors.iter().map(|it| &**it));
    }

    /// Forgets what the events wait for, and has them all looked at again. Those that are now `old`
    /// need only be stored.
    pub(crate) fn start_over(&mut self, is_old: impl Fn(&Pdu) -> bool) {
        (self.waiters, self.deferred, self.holes) = Default::default();
        (self.missing, self.boundary_events) = Default::default();
        for waiting in self.events.values_mut() {
            waiting.descendants.need_it = false;
            if is_old(&waiting.event) {
                waiting.needed_as = NeededAs::Auth;
            }
        }
        self.look_at_all();
    }

    pub(crate) fn stored(&mut self, id: &EventId) {
        self.stop_seeking(id);
        self.look_again(id);
        // Its children have said all that they need of it, and it has yet to be added to the graph.
        if self.only_waits_for_parents(id) {
            let waiters = self.waiters.get(id).into_iter().flatten().filter_map(|it| self.get(it));
            let is_auth = waiters.flat_map(|it| it.event.auth_events()).any(|cited| cited == id);
            if !is_auth && self.get(id).is_some_and(|it| it.event.state_key().is_none()) {
                return;
            }
        }
        self.release_waiters(id);
    }

    /// Has whatever waits for `id` looked at again, so that it says anew what it needs.
    pub(crate) fn release_waiters(&mut self, id: &EventId) {
        self.waiters.remove(id).iter().flatten().for_each(|waiter| self.look_again(waiter));
    }

    /// The events that nobody was told we have, oldest first, each with its payer.
    pub(super) fn evictable(&self) -> Vec<(OwnedServerName, OwnedEventId)> {
        let may_go = |it: &&Waiting| !it.is_acknowledged();
        let mut all = Vec::from_iter(self.events.values().filter(may_go));
        all.sort_by_cached_key(|it| (it.event.depth(), it.event.hash()));
        all.iter().map(|it| (it.charge.payer().clone(), it.event.id().to_owned())).collect()
    }

    /// The event, if it has been looked at and no state is being sought for it.
    pub(super) fn idle(&self, id: &EventId) -> Option<Arc<Verified>> {
        let waiting = self.get(id).filter(|it| !it.is_ready && it.needed_as == NeededAs::Parent)?;
        (!self.boundary_events.contains_key(id)).then(|| waiting.event.clone())
    }

    pub(super) fn only_waits_for_parents(&self, id: &EventId) -> bool {
        self.get(id).is_some_and(|it| {
            it.descendants.need_it && it.descendants.cite_it && !it.hold_up.is_waiting_for_state
        })
    }

    pub(crate) fn in_graph(&mut self, id: &EventId) {
        if let Some(waiting) = self.events.get(id).filter(|it| it.hold_up.reviews > 0) {
            *self.progress.entry(waiting.origin.clone()).or_default() += 1;
        }
        self.moved_on.extend(self.events.get(id).map(|it| (it.event.clone(), it.arrival)));
        self.boundary_events.remove(id);
        self.remove(id);
        self.waiters.remove(id).iter().flatten().for_each(|child| self.wake_unless_held_up(child));
    }

    /// For when one parent of `child` has got further. Nothing follows from that while another holds
    /// it up, and a look for each of its ten parents would make a backlog dearer than live events.
    fn wake_unless_held_up(&mut self, child: &EventId) {
        let Some(waiting) = self.get(child).filter(|waiting| !waiting.is_ready) else { return };
        let holds_it_up = |parent: &OwnedEventId| {
            // A child may also be listed as waiting for a parent that is in the graph already.
            (self.events.contains_key(parent) || self.missing.contains_key(parent))
                && self.waiters.get(parent).is_some_and(|waiters| waiters.contains(child))
                && (waiting.hold_up.is_waiting_for_state || !self.may_be_passed(parent))
        };
        if waiting.hold_up.has_absent_parent || !waiting.event.prev_events().iter().any(holds_it_up)
        {
            self.look_again(child);
        }
    }

    pub(crate) fn wake_for_any_parent(&mut self, id: &EventId) {
        self.events
            .get_mut(id)
            .into_iter()
            .for_each(|waiting| waiting.hold_up.has_absent_parent = true);
    }

    pub(crate) fn note_further_ancestor(&mut self, id: &EventId, ancestor: &EventId) {
        if let Some(waiting) = self.events.get_mut(id) {
            let shared = self.waiters.get_key_value(ancestor).map(|(shared, _)| shared.clone());
            waiting.hold_up.further_ancestors.insert(shared.unwrap_or_else(|| ancestor.into()));
        }
    }

    /// Where each ID lies by which one event waits for another.
    #[cfg(test)]
    pub(crate) fn addresses_of_awaited_ids(&self) -> Vec<*const u8> {
        let further = self.events.values().flat_map(|it| &it.hold_up.further_ancestors);
        self.waiters.values().flatten().chain(further).map(|id| id.as_str().as_ptr()).collect()
    }

    pub(crate) fn let_go_ahead(&mut self, id: &EventId) {
        self.events.get_mut(id).into_iter().for_each(|waiting| waiting.hold_up.may_go_ahead = true);
        self.look_again(id);
    }

    pub(crate) fn mark_told(&mut self, id: &EventId) {
        self.events.get_mut(id).into_iter().for_each(|waiting| waiting.hold_up.was_told = true);
    }

    pub(crate) fn look_again(&mut self, id: &EventId) {
        if let Some(waiting) = self.events.get_mut(id).filter(|waiting| !waiting.is_ready) {
            waiting.is_ready = true;
            self.ready.push_woken(id.to_owned());
        }
    }

    /// Whether an event that passes its own auth events descends from this pending one.
    pub(crate) fn is_cited(&self, id: &EventId) -> bool {
        self.get(id).is_some_and(|waiting| waiting.descendants.cite_it)
    }

    pub(crate) fn mark_cited(&mut self, id: &EventId) {
        if let Some(waiting) =
            self.events.get_mut(id).filter(|waiting| !waiting.descendants.cite_it)
        {
            waiting.descendants.cite_it = true;
            self.look_again(id);
        }
    }

    /// Whether it waits for nothing but a state or a key, so that its children may be shown early.
    pub(crate) fn may_be_passed(&self, id: &EventId) -> bool {
        self.get(id).is_some_and(|waiting| waiting.hold_up.is_waiting_for_state)
            || self.key_search(id).is_some()
    }

    /// Says whether that is news. If so, its children may now be waiting for a state too.
    pub(crate) fn mark_waiting_for_state(&mut self, id: &EventId) -> bool {
        let Some(waiting) = self.events.get_mut(id) else { return false };
        let is_news = !std::mem::replace(&mut waiting.hold_up.is_waiting_for_state, true);
        if is_news {
            self.changes_awaiting_a_state.extend(waiting.event.state_key().map(|_| id.to_owned()));
            self.children_of(id).iter().for_each(|(child, _)| self.wake_unless_held_up(child));
        }
        is_news
    }

    /// Gives the event if that is news.
    pub(crate) fn put_before(
        &mut self,
        id: &EventId,
        place: HistoryIndex,
    ) -> Option<Arc<Verified>> {
        let waiting = self
            .events
            .get_mut(id)
            .filter(|it| it.descendants.before.is_none_or(|it| place < it))?;
        waiting.descendants.before = Some(place);
        Some(waiting.event.clone())
    }

    pub(crate) fn generations_behind(&self, id: &EventId) -> Option<u32> {
        self.get(id)?.descendants.generations_behind
    }

    /// The first way that leads to the event counts.
    pub(crate) fn put_behind(&mut self, id: &EventId, generations: u32) {
        if let Some(waiting) = self.events.get_mut(id) {
            waiting.descendants.generations_behind.get_or_insert(generations);
        }
    }

    /// Says whether that is news.
    pub(crate) fn mark_stalled(&mut self, id: &EventId) -> bool {
        self.events
            .get_mut(id)
            .is_some_and(|it| !std::mem::replace(&mut it.hold_up.is_stalled, true))
    }

    /// Whether `id` is pending, and so is an event that another server of the room answers for.
    pub(crate) fn waits_with_other_servers(&self, id: &EventId) -> bool {
        self.get(id).is_some_and(|it| self.quotas.has_charged_others_than(it.charge.payer()))
    }

    pub(crate) fn wake_waiters_of(&mut self, id: &EventId) {
        self.waiters.get(id).cloned().iter().flatten().for_each(|waiter| self.look_again(waiter));
    }

    /// Has a fetched event saved at the commit, as pushed ones are.
    pub(crate) fn keep_on_disk(&mut self, id: &EventId) {
        if let Some(waiting) = self.events.get_mut(id).filter(|waiting| !waiting.is_saved) {
            waiting.is_kept = true;
            self.quotas.move_to_pushed(&mut waiting.charge);
            self.unsaved.push(id.to_owned());
        }
    }

    /// Whether the event is saved anyway, or its payer has room for it to be.
    pub(crate) fn may_keep_on_disk(&self, id: &EventId) -> bool {
        self.get(id).is_some_and(|Waiting { arrival, charge, event, .. }| {
            *arrival == Arrival::Pushed || self.quotas.has_room_for(charge.payer(), weight(event))
        })
    }

    pub(crate) fn take_moved_on(&mut self) -> Vec<(Arc<Verified>, Arrival)> {
        std::mem::take(&mut self.moved_on)
    }

    pub(crate) fn take_progress(&mut self) -> HashMap<OwnedServerName, usize> {
        std::mem::take(&mut self.progress)
    }

    /// Counts a review, and gives the pushed events that have now seen as many as their origin's
    /// `patience`.
    pub(crate) fn count_review(
        &mut self,
        patience: impl Fn(&ServerName) -> u8,
    ) -> Vec<Arc<Verified>> {
        if let Some((hole, request)) = self.holes.count_review() {
            self.seek(&hole, request);
        }
        let pushed = self.events.values_mut().filter(|it| it.arrival == Arrival::Pushed);
        let overdue = pushed.filter_map(|waiting| {
            waiting.hold_up.reviews = waiting.hold_up.reviews.saturating_add(1);
            (waiting.hold_up.reviews >= patience(&waiting.origin)).then(|| waiting.event.clone())
        });
        overdue.collect()
    }

    pub(crate) fn defer(&mut self, id: &EventId, bound: Bound) {
        self.deferred[bound as usize].insert(id.to_owned());
        if let Some(waiting) = self.events.get_mut(id) {
            self.quotas.charge_for_crowding(&mut waiting.charge, &waiting.event);
            waiting.hold_up.has_waited = true;
        }
    }

    pub(crate) fn has_deferred(&self, bound: Bound) -> bool {
        !self.deferred[bound as usize].is_empty()
    }

    pub(crate) fn resume_deferred(&mut self, bound: Bound, at_most: usize) {
        for _ in 0..at_most {
            let Some(id) = self.deferred[bound as usize].pop_first() else { break };
            self.look_again(&id);
        }
    }

    pub(crate) fn ids(&self) -> Vec<OwnedEventId> {
        self.events.keys().cloned().collect()
    }

    pub(crate) fn look_at_all(&mut self) {
        let mut all: Vec<_> =
            self.events.iter().map(|(id, w)| (w.event.depth(), id.clone())).collect();
        all.sort_unstable();
        all.iter().for_each(|(_, id)| self.look_again(id));
    }

    pub(crate) fn ready(&self) -> usize {
        self.ready.len()
    }

    pub(crate) fn next_ready(&mut self) -> Option<OwnedEventId> {
        let id = self.ready.pop()?;
        if let Some(waiting) = self.events.get_mut(&id) {
            waiting.is_ready = false;
        }
        Some(id)
    }
}

impl Part for Pending {
    fn save(&mut self, cache: &ReadCache, batch: &mut Batch) {
        let room = cache.number;
        self.obsolete.drain(..).for_each(|hash| batch.remove_pending(room, hash));
        for id in self.unsaved.drain(..) {
            if let Some(waiting) = self.events.get_mut(&id) {
                waiting.is_saved = true;
                batch.set_pending(room, &waiting.event, &waiting.origin);
            }
        }
    }
}
