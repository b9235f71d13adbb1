//! Which old events are as old as they claim.
//!
//! Anybody who once could send can make an event on old parents at any time, and the state before it
//! allows it. So an event from before our join is *unanchored* until somebody vouches for it: our join
//! descends from it, or a member sent it, or a member's event descends from it. A partial state
//! does not say who is a member, so that is settled when the state is full.

use std::collections::BTreeSet;

use ruma::api::Direction::Forward;
use wade_graph::{Event, EventHash, EventIndex, Graph};
use wade_store::rooms::Display;

use super::{Timeline, standing::Standing};
use crate::{
    Result,
    cache::ReadCache,
    engine::base::{FRONTIER_LIMIT, Flags, Saved, impl_part},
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

    pub(crate) fn stop_awaiting(&mut self, event: &Event) -> bool {
        // Asking first spares us saving a list that has not changed.
        self.awaited.contains(&event.hash()) && self.awaited.remove(&event.hash())
    }

    pub(crate) fn await_all(&mut self, ids: &[ruma::OwnedEventId]) {
        self.awaited.extend(ids.iter().filter_map(|id| EventHash::of(id)));
    }
}

impl_part!(Anchors { parts: [unanchored, citing, first_unsettled, awaited] });

impl Timeline<'_> {
    pub(crate) fn is_unanchored(&mut self, event: EventIndex) -> Result<bool> {
        self.own.anchors.unanchored.has(&self.base.buffer.cache, event)
    }

    /// For an event that is about to get a row and is no known ancestor of our join. It seems older than
    /// that, or comes from an unlisted server under partial state.
    pub(crate) fn note_old(&mut self, event: &Event) -> Result<()> {
        // One that has a row may have been anchored.
        if self.base.row_of(event.index)?.is_none() && !self.own.anchors.awaits(event.id()) {
            self.unanchor(event.index)?;
        }
        Ok(())
    }

    pub(super) fn unanchor(&mut self, event: EventIndex) -> Result<()> {
        self.own.anchors.unanchored.add(&self.base.buffer.cache, event)
    }

    /// Says whether `event` was unanchored.
    pub(crate) fn anchor(&mut self, event: EventIndex) -> Result<bool> {
        let was_unanchored = self.own.anchors.unanchored.remove(&self.base.buffer.cache, event)?;
        if was_unanchored {
            self.release_unless_backdated(&*self.base.buffer.event(event)?)?;
        }
        Ok(was_unanchored)
    }

    /// For any event that has just got a row, or that leads backfill to its parents without one.
    pub(crate) fn settle_anchors(&mut self, event: &Event) -> Result<()> {
        if self.own.anchors.stop_awaiting(event) {
            self.anchor(event.index)?;
            return self.anchor_ancestors(event);
        }
        let is_unanchored = self.is_unanchored(event.index)?;
        if !is_unanchored && !self.may_anchor_a_parent(event)? {
            return Ok(());
        } else if !is_unanchored {
            self.own.anchors.citing.add(&self.base.buffer.cache, event.index)?;
        }
        if self.base.join.is_partial() {
            if self.own.anchors.first_unsettled.is_none_or(|first| event.index < first) {
                *self.own.anchors.first_unsettled = Some(event.index);
            }
            return Ok(());
        }
        self.anchor_if_a_members(event)?;
        self.hold_back_if_backdated(event)
    }

    /// The state has become full.
    pub(crate) fn settle_all_anchors(&mut self, join: EventIndex) -> Result<()> {
        let first = self.own.anchors.first_unsettled.take().map_or(join, |first| first.min(join));
        let (cache, all) = (&self.base.buffer.cache, first..self.base.buffer.events_end());
        let citing = self.own.anchors.citing.within(cache, all.clone())?;
        let unanchored = self.own.anchors.unanchored.within(cache, all)?;
        let unanchored = self.unexpired(unanchored)?;
        for &index in citing.iter().chain(&unanchored) {
            self.anchor_if_a_members(&*self.base.buffer.event(index)?)?;
        }
        self.follow_citing(&citing)?;
        unanchored
            .into_iter()
            .try_for_each(|it| self.hold_back_if_backdated(&*self.base.buffer.event(it)?))
    }

    /// Nothing is noted of what follows an accepted event under partial state. If one of `citing` has
    /// proved not to be a member's, a later event may still vouch through it.
    fn follow_citing(&mut self, citing: &[EventIndex]) -> Result<()> {
        let (cache, mut rest) =
            (self.base.cache().clone(), self.base.log.end()..self.base.log.end());
        for &index in citing {
            if self.own.anchors.citing.has(&cache, index)?
                && let Some(row) = self.base.buffer.meta(index)?.log_index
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
                let event = self.base.buffer.event(row.event)?;
                // One that is set aside is settled when it comes back, with what it knew.
                let is_settled = row.log_index < self.base.log.start()
                    || self.base.buffer.meta(row.event)?.under_full_state.is_some();
                if is_settled && self.follows_citing(&event)? {
                    self.own.anchors.citing.add(&cache, event.index)?;
                    self.anchor_if_a_members(&event)?;
                }
            }
        }
        Ok(())
    }

    fn follows_citing(&mut self, event: &Event) -> Result<bool> {
        for id in event.prev_events() {
            if let Some(parent) = self.base.buffer.find(id)?
                && self.own.anchors.citing.has(&self.base.buffer.cache, parent)?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// For an ancestor of our join, which may have come as news in an earlier participation.
    pub(crate) fn anchor_through(&mut self, event: EventIndex) -> Result<()> {
        if self.own.anchors.citing.has(&self.base.buffer.cache, event)? {
            self.anchor_ancestors(&*self.base.buffer.event(event)?)?;
        }
        Ok(())
    }

    /// Those of some events with rows that still have them. The others may be gone from the disk.
    pub(super) fn unexpired(
        &mut self,
        events: impl IntoIterator<Item = EventIndex>,
    ) -> Result<Vec<EventIndex>> {
        let rows = events.into_iter().map(|it| Ok(self.base.row_of(it)?.map(|_| it)));
        rows.filter_map(Result::transpose).collect()
    }

    /// `message` is about to be removed from the disk.
    pub(crate) fn forget_anchors(&mut self, message: &Event) -> Result<()> {
        self.own.anchors.citing.remove(&self.base.buffer.cache, message.index)?;
        self.own.anchors.unanchored.remove(&self.base.buffer.cache, message.index)?;
        self.forget_held_back(message).map(drop)
    }

    pub(super) fn anchor_if_a_members(&mut self, event: &Event) -> Result<()> {
        if !self.base.buffer.meta(event.index)?.is_rejected()
            && self.standing(event)? == Standing::Member
        {
            self.anchor(event.index)?;
            self.anchor_ancestors(event)?;
        }
        Ok(())
    }

    fn may_anchor_a_parent(&mut self, event: &Event) -> Result<bool> {
        for id in event.prev_events() {
            match self.base.buffer.find_meta(id)?.filter(|(_, meta)| meta.log_index.is_some()) {
                Some((parent, meta)) => {
                    // Under partial state nearly every event leads to one that awaits full state.
                    let cannot_vouch = !self.base.join.is_partial()
                        || self.base.mode().rejects(&meta)
                        || self.base.buffer.is_from_outside(parent)?;
                    if self.is_unanchored(parent)?
                        || cannot_vouch
                            && self.own.anchors.citing.has(&self.base.buffer.cache, parent)?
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
            self.own.anchors.citing.remove(&self.base.buffer.cache, child)?;
            let known = self.base.buffer.meta(child)?.under_full_state.map(|it| it.before);
            for id in self.base.buffer.event(child)?.prev_events() {
                let stored = self.base.buffer.find_meta(id)?;
                if let Some(((parent, _), state)) = stored.zip(known)
                    && let Standing::ShutOut(_) =
                        self.standing_in(state, &*self.base.buffer.event(parent)?)?
                {
                    continue;
                }
                if let Some((parent, _)) = stored
                    && (self.anchor(parent)?
                        || self.own.anchors.citing.remove(&self.base.buffer.cache, parent)?)
                {
                    unvisited.push(parent);
                }
                if stored.is_none_or(|(_, meta)| meta.log_index.is_none()) {
                    self.own.anchors.awaited.extend(EventHash::of(id));
                }
            }
        }
        // Those that no frontier has are invented, or are sought by other means.
        if self.own.anchors.awaited.len() > 8 * FRONTIER_LIMIT {
            let mut sought = self.base.agenda.gaps.frontiers();
            sought.extend(event.prev_events().iter().filter_map(|id| EventHash::of(id)));
            self.own.anchors.awaited.retain(|it| sought.contains(it));
        }
        Ok(())
    }
}
