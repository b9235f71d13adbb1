//! Which old events are as old as they claim.
//!
//! Anybody who once could send can make an event on old parents at any time, and the state before it
//! allows it. So an event from before our join is *unanchored* until somebody vouches for it: our join
//! descends from it, or a member sent it, or a member's event descends from it. A partial state
//! does not say who is a member, so that is settled when the state is full.

use std::collections::BTreeSet;

use ruma::api::Direction::Forward;
use wade_graph::{Event, EventHash, EventIndex, Graph};
use wade_store::{Batch, rooms::Display};

use super::{history::FRONTIER_LIMIT, standing::Standing};
use crate::{
    Result,
    cache::ReadCache,
    engine::{
        Engine,
        flags::Flags,
        saved::{Part, Saved},
    },
};

pub(crate) struct Anchors {
    unanchored: Flags,
    /// The events that came as news and lead to unanchored ones, until they are known to vouch for those.
    citing: Flags,
    /// The first event of either kind that awaits full state.
    first_unsettled: Saved<Option<EventIndex>>,
    /// The parents of anchored events, until they have rows.
    awaited: Saved<BTreeSet<EventHash>>,
}

impl Anchors {
    pub(crate) fn load(cache: &ReadCache) -> Result<Self> {
        Ok(Self {
            unanchored: Flags::named("no known ancestor"),
            citing: Flags::named("cites old events"),
            first_unsettled: Saved::load(cache, "first unsettled old event")?,
            awaited: Saved::load(cache, "awaited anchored events")?,
        })
    }

    pub(crate) fn awaits(&self, id: &ruma::EventId) -> bool {
        EventHash::of(id).is_some_and(|hash| self.awaited.contains(&hash))
    }

    pub(super) fn stop_awaiting(&mut self, event: &Event) -> bool {
        // Asking first spares us saving a list that has not changed.
        self.awaited.contains(&event.hash()) && self.awaited.remove(&event.hash())
    }

    pub(super) fn await_all(&mut self, ids: &[ruma::OwnedEventId]) {
        self.awaited.extend(ids.iter().filter_map(|id| EventHash::of(id)));
    }
}

impl Part for Anchors {
    fn save(&mut self, cache: &ReadCache, batch: &mut Batch) {
        self.unanchored.save(cache, batch);
        self.citing.save(cache, batch);
        self.first_unsettled.save(cache, batch);
        self.awaited.save(cache, batch);
    }
}

impl Engine {
    pub(crate) fn is_unanchored(&mut self, event: EventIndex) -> Result<bool> {
        self.anchors.unanchored.has(&self.buffer.cache, event)
    }

    /// For an event that is about to get a row and is no known ancestor of our join. It seems older than
    /// that, or comes from an unlisted server under partial state.
    pub(crate) fn note_old(&mut self, event: &Event) -> Result<()> {
        // One that has a row may have been anchored.
        if self.row_of(event.index)?.is_none() && !self.anchors.awaits(event.id()) {
            self.unanchor(event.index)?;
        }
        Ok(())
    }

    pub(super) fn unanchor(&mut self, event: EventIndex) -> Result<()> {
        self.anchors.unanchored.add(&self.buffer.cache, event)
    }

    /// Says whether `event` was unanchored.
    pub(crate) fn anchor(&mut self, event: EventIndex) -> Result<bool> {
        let was_unanchored = self.anchors.unanchored.remove(&self.buffer.cache, event)?;
        if was_unanchored {
            self.release_unless_backdated(&*self.buffer.event(event)?)?;
        }
        Ok(was_unanchored)
    }

    /// For any event that has just got a row, or that leads backfill to its parents without one.
    pub(crate) fn settle_anchors(&mut self, event: &Event) -> Result<()> {
        if self.anchors.stop_awaiting(event) {
            self.anchor(event.index)?;
            return self.anchor_ancestors(event);
        }
        let is_unanchored = self.is_unanchored(event.index)?;
        if !is_unanchored && !self.may_anchor_a_parent(event)? {
            return Ok(());
        } else if !is_unanchored {
            self.anchors.citing.add(&self.buffer.cache, event.index)?;
        }
        if self.join.is_partial() {
            if self.anchors.first_unsettled.is_none_or(|first| event.index < first) {
                *self.anchors.first_unsettled = Some(event.index);
            }
            return Ok(());
        }
        self.anchor_if_a_members(event)?;
        self.hold_back_if_backdated(event)
    }

    /// The state has become full.
    pub(crate) fn settle_all_anchors(&mut self, join: EventIndex) -> Result<()> {
        let first = self.anchors.first_unsettled.take().map_or(join, |first| first.min(join));
        let (cache, all) = (&self.buffer.cache, first..self.buffer.events_end());
        let citing = self.anchors.citing.within(cache, all.clone())?;
        let unanchored = self.anchors.unanchored.within(cache, all)?;
        let unanchored = self.unexpired(unanchored)?;
        for &index in citing.iter().chain(&unanchored) {
            self.anchor_if_a_members(&*self.buffer.event(index)?)?;
        }
        self.follow_citing(&citing)?;
        unanchored
            .into_iter()
            .try_for_each(|it| self.hold_back_if_backdated(&*self.buffer.event(it)?))
    }

    /// Nothing is noted of what follows an accepted event under partial state. If one of `citing` has
    /// proved not to be a member's, a later event may still vouch through it.
    fn follow_citing(&mut self, citing: &[EventIndex]) -> Result<()> {
        let (cache, mut rest) = (self.cache().clone(), self.log.end()..self.log.end());
        for &index in citing {
            if self.anchors.citing.has(&cache, index)?
                && let Some(row) = self.buffer.meta(index)?.log_index
            {
                rest.start = rest.start.min(row);
            }
        }
        while !rest.is_empty() {
            let most = cache.tuning.reauth_rows;
            let rows =
                cache.store.log(cache.number, rest.clone(), Forward, Display::Hidden, most)?;
            rest.start = rows.last().map_or(rest.end, |row| row.log_index.next());
            cache.preload(rows.iter().map(|row| row.event))?;
            for row in rows {
                let event = self.buffer.event(row.event)?;
                // One that is set aside is settled when it comes back, with what it knew.
                let is_settled = row.log_index < self.log.start()
                    || self.buffer.meta(row.event)?.under_full_state.is_some();
                if is_settled && self.follows_citing(&event)? {
                    self.anchors.citing.add(&cache, event.index)?;
                    self.anchor_if_a_members(&event)?;
                }
            }
        }
        Ok(())
    }

    fn follows_citing(&mut self, event: &Event) -> Result<bool> {
        for id in event.prev_events() {
            if let Some(parent) = self.buffer.find(id)?
                && self.anchors.citing.has(&self.buffer.cache, parent)?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// For an ancestor of our join, which may have come as news in an earlier participation.
    pub(super) fn anchor_through(&mut self, event: EventIndex) -> Result<()> {
        if self.anchors.citing.has(&self.buffer.cache, event)? {
            self.anchor_ancestors(&*self.buffer.event(event)?)?;
        }
        Ok(())
    }

    /// Those of some events with rows that still have them. The others may be gone from the disk.
    pub(super) fn unexpired(
        &mut self,
        events: impl IntoIterator<Item = EventIndex>,
    ) -> Result<Vec<EventIndex>> {
        let rows = events.into_iter().map(|it| Ok(self.row_of(it)?.map(|_| it)));
        rows.filter_map(Result::transpose).collect()
    }

    /// `message` is about to be removed from the disk.
    pub(crate) fn forget_anchors(&mut self, message: &Event) -> Result<()> {
        self.anchors.citing.remove(&self.buffer.cache, message.index)?;
        self.anchors.unanchored.remove(&self.buffer.cache, message.index)?;
        self.forget_held_back(message).map(drop)
    }

    pub(super) fn anchor_if_a_members(&mut self, event: &Event) -> Result<()> {
        if !self.buffer.meta(event.index)?.is_rejected()
            && self.standing(event)? == Standing::Member
        {
            self.anchor(event.index)?;
            self.anchor_ancestors(event)?;
        }
        Ok(())
    }

    fn may_anchor_a_parent(&mut self, event: &Event) -> Result<bool> {
        for id in event.prev_events() {
            match self.buffer.find_meta(id)?.filter(|(_, meta)| meta.log_index.is_some()) {
                Some((parent, meta)) => {
                    // Under partial state nearly every event leads to one that awaits full state.
                    let cannot_vouch = !self.join.is_partial()
                        || self.mode().rejects(&meta)
                        || self.buffer.is_from_outside(parent)?;
                    if self.is_unanchored(parent)?
                        || cannot_vouch && self.anchors.citing.has(&self.buffer.cache, parent)?
                    {
                        return Ok(true);
                    }
                }
                None => return Ok(true),
            }
        }
        Ok(false)
    }

    /// Honest servers cite what they hide, in order to merge it away. So an event does not vouch for a
    /// parent whose sender it knows to be shut out.
    fn anchor_ancestors(&mut self, event: &Event) -> Result<()> {
        let mut unvisited = vec![event.index];
        while let Some(child) = unvisited.pop() {
            self.anchors.citing.remove(&self.buffer.cache, child)?;
            let known = self.buffer.meta(child)?.under_full_state.map(|it| it.before);
            for id in self.buffer.event(child)?.prev_events() {
                let stored = self.buffer.find_meta(id)?;
                if let Some(((parent, _), state)) = stored.zip(known)
                    && let Standing::ShutOut(_) =
                        self.standing_in(state, &*self.buffer.event(parent)?)?
                {
                    continue;
                }
                if let Some((parent, _)) = stored
                    && (self.anchor(parent)?
                        || self.anchors.citing.remove(&self.buffer.cache, parent)?)
                {
                    unvisited.push(parent);
                }
                if stored.is_none_or(|(_, meta)| meta.log_index.is_none()) {
                    self.anchors.awaited.extend(EventHash::of(id));
                }
            }
        }
        // Those that no frontier has are invented, or are sought by other means.
        if self.anchors.awaited.len() > 8 * FRONTIER_LIMIT {
            let mut sought = self.gaps.frontiers();
            sought.extend(event.prev_events().iter().filter_map(|id| EventHash::of(id)));
            self.anchors.awaited.retain(|it| sought.contains(it));
        }
        Ok(())
    }
}
