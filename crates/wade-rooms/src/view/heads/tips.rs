//! The events that no head leads to, and which of them a peer is pushed.

use std::{collections::BTreeSet, mem, sync::Arc};

use ruma::{OwnedEventId, ServerName};
use wade_graph::{Event, EventHash, EventIndex, Graph, Membership, Pdu, Prefix, RoomState};

use crate::{
    Disclosed, HeadStatus, JoinBoundary, Result, TipCursor, Tips, View, view::readers::Share,
    who_reads::is_never_told,
};

/// With so few members, the IDs of a whole state are smaller than one event may be.
const SMALL_STATE: u32 = 1000;
/// How many heads, and how many changes of state, go with a join.
const LATEST: usize = 20;
/// Of each of the two kinds.
const SPARE_AT_ONCE: usize = 25;

impl View {
    /// Those of `tips` that were sent while `server` was in the room, in the form that it may have.
    /// A later comer would have to ask for the state at each, so it gets only those that no history
    /// may ever lead to: the ones still pending here, and those that are rejected or set aside.
    /// Where a state is costly it gets one of the latter, and the others are returned for another time.
    /// So are those that it may not have yet.
    pub fn tips_for(
        &self,
        server: &ServerName,
        tips: &[EventHash],
    ) -> Result<(Vec<Disclosed>, Vec<EventHash>)> {
        if tips.is_empty() {
            return Ok(Default::default());
        }
        let (mut owed, mut put_off) = (Vec::new(), Vec::new());
        let is_small =
            self.status.state.known().tally(self, Prefix::MEMBERS)?.entries <= SMALL_STATE;
        let mut may_cost_a_state = true;
        for tip in tips {
            let is_pending = self.cache.store.pending_event(self.cache.number, *tip)?.is_some();
            let Some(copy) = self.find_copy_for(server, &tip.event_id())? else {
                let is_undecided = match self.find(&tip.event_id())? {
                    Some(event) => {
                        (is_pending
                            || self.seems_to_have_stayed_since(server, &event)?
                            || self.meta(event.index)?.state_before().is_some())
                            && self.share(server, &event, &self.basis(&event)?)? == Share::Undecided
                    }
                    None => is_pending && self.is_open_to(server)?,
                };
                put_off.extend(is_undecided.then_some(*tip));
                continue;
            };
            if is_pending || self.seems_to_have_stayed_since(server, &copy)? {
                owed.push(copy);
            } else if let Some(event) = self.find(&tip.event_id())?
                && (self.meta(event.index)?.is_rejected() || self.is_set_aside(&event)?)
            {
                match mem::replace(&mut may_cost_a_state, is_small) {
                    true => owed.push(copy),
                    false => put_off.push(*tip),
                }
            }
        }
        Ok((owed, put_off))
    }

    /// Whether a request of `server` for `event` is to have its state sought. A Wade server asks for every tip
    /// that it lacks, however old, so that alone shows no [need](Self::needs_state_for).
    pub fn seeks_state_on_request(&self, server: &ServerName, event: &Event) -> Result<bool> {
        match self.status.tips.lasting.server_of(event.hash()) {
            Some(_) => self.needs_state_for(server, event),
            None => self.lacks_state_for(server, event),
        }
    }

    /// Whether we withhold `event` from `server` for want of a state that can still be
    /// [sought](crate::Room::seek_state_before).
    pub fn lacks_state_for(&self, server: &ServerName, event: &Event) -> Result<bool> {
        let meta = self.meta(event.index)?;
        if self.status.state.is_partial()
            || meta.under_full_state.is_some()
            || self.status.unproven.contains(event.index)
            || self.share(server, event, &self.basis(event)?)? != Share::Undecided
        {
            return Ok(false);
        }
        // A search that was given up begins anew after a rejoin, since peers tell nothing to a server that is out.
        Ok(!is_never_told(&meta) || !self.is_pending(event)?)
    }

    /// The same, or the state is a guess on which the witnesses are yet to be heard.
    pub fn awaits_state_for(&self, server: &ServerName, event: &Event) -> Result<bool> {
        let meta = self.meta(event.index)?;
        if meta.under_full_state.is_none() {
            return self.lacks_state_for(server, event);
        }
        Ok(!meta.has_known_full_state()
            && !self.no_witness_can_tell(event.index)?
            && self.has_unsettled_guess()?
            && self.share(server, event, &self.basis(event)?)? == Share::Undecided)
    }

    fn is_pending(&self, event: &Event) -> Result<bool> {
        Ok(self.cache.store.pending_event(self.cache.number, event.hash())?.is_some())
    }

    /// Whether one of the present stays of `server` seems no later than `event`, by depth or by time.
    pub(in crate::view) fn seems_to_have_stayed_since(
        &self,
        server: &ServerName,
        event: &Pdu,
    ) -> Result<bool> {
        for member in self.status.state.known().entries(self, Prefix::server(server)) {
            let member = Some(member?).filter(|it| it.membership == Some(Membership::Join));
            let member = member.map(|it| self.event(it.event)).transpose()?;
            if self.last_of_stay(member, |join| !JoinBoundary::at(join).is_after(event))?.is_some()
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether `server` is owed `tip`, and we withhold it because we never learnt the state before it. Most such
    /// tips are everywhere already, and a state is costly. So it is sought only once the server proves to lack it.
    pub fn needs_state_for(&self, server: &ServerName, tip: &Event) -> Result<bool> {
        Ok(self.lacks_state_for(server, tip)?
            && !self.is_pending(tip)?
            && self.seems_to_have_stayed_since(server, tip)?)
    }

    /// The next tips that are not among [`crate::Tips::iter`], each with the cursor that is past it.
    pub fn spare_tips(&self, from: TipCursor) -> Result<Vec<(EventHash, TipCursor)>> {
        self.status.tips.spare.after(&self.cache, from, SPARE_AT_ONCE)
    }

    /// A few of those that we still have, from `fraction` of the way through them.
    pub fn some_spare_tips(&self, fraction: f64) -> Result<Vec<EventHash>> {
        let mut held = Vec::new();
        for (tip, _) in
            self.spare_tips(self.status.tips.spare.cursor_at(fraction, SPARE_AT_ONCE))?
        {
            if self.has(tip)? || self.cache.store.pending_event(self.cache.number, tip)?.is_some() {
                held.push(tip);
            }
        }
        Ok(held)
    }

    /// Our `join`, our heads, and the last changes of state before the join, in one transaction's
    /// worth. No head need lead to those changes, since the events in between may be lost.
    pub fn latest_around(&self, join: EventIndex) -> Result<Vec<Arc<Event>>> {
        let mut before = BTreeSet::new();
        if let Some(state) = self.meta(join)?.state_before().map(RoomState::known)
            && state.tally(self, Prefix::ALL)?.entries <= SMALL_STATE
        {
            for entry in state.entries(self, Prefix::ALL) {
                before.insert(entry?.event);
            }
        }
        before.extend(self.auth_chain(before.clone().into_iter().chain([join]))?);
        let mut before = before.into_iter().map(|it| self.event(it)).collect::<Result<Vec<_>>>()?;
        // From version 12 on the create event names no room, and so cannot be pushed.
        before.retain(|event| !event.prev_events().is_empty());
        before.sort_by_key(|event| event.depth());
        let mut latest = before.split_off(before.len().saturating_sub(LATEST));
        let heads = self.status.heads.iter().rev().take(LATEST).filter(|&&head| head != join);
        for &index in [&join].into_iter().chain(heads) {
            latest.push(self.event(index)?);
        }
        Ok(latest)
    }

    /// Those of a peer's `tips` that we should fetch.
    pub fn lacking(&self, tips: Vec<OwnedEventId>) -> Result<Vec<OwnedEventId>> {
        let mut lacking = Vec::new();
        for id in tips {
            let Tips { lasting, waiting, spare } = &self.status.tips;
            let is_ours = EventHash::of(&id).is_some_and(|tip| {
                lasting.server_of(tip).or(waiting.server_of(tip)).is_some() || spare.is_waiting(tip)
            });
            if !is_ours && matches!(self.head_status(&id)?, HeadStatus::Lacking) {
                lacking.push(id);
            }
        }
        Ok(lacking)
    }
}
