//! Which servers may have an event for which we know no state.

use std::{collections::BTreeSet, mem, sync::Arc};

use ruma::{OwnedEventId, ServerName, events::StateEventType};
use wade_graph::{
    Event, EventHash, EventIndex, Graph, HistoryVisibility, Membership, Pdu, Prefix, RoomState,
    Slot, State,
};

use crate::{
    Disclosed, HeadStatus, JoinBoundary, Result, TipCursor, Tips, View,
    engine::{entry_time_field, is_public_in},
};

/// How many of a server's members, and how many changes to each, show how long it has been here.
const MAX_MEMBERS: usize = 4;
const MAX_FORMER_MEMBERS: usize = 32;
const MAX_CHANGES: usize = 16;
/// Among how many ancestors of an event without a state its history visibility and removals are sought.
const MAX_ANCESTORS: usize = 32;
/// With so few members, the IDs of a whole state are smaller than one event may be.
const SMALL_STATE: u32 = 1000;
/// How many heads, and how many changes of state, go with a join.
const LATEST: usize = 20;
/// Of each of the two kinds.
const SPARE_AT_ONCE: usize = 25;

/// What the nearest ancestors of an event without a state tell of that state.
#[derive(Default)]
struct Lineage {
    /// Those that have no state either, and that their own auth events allow.
    stateless: Vec<Arc<Event>>,
    /// The states after the first that have one.
    states: Vec<State>,
    /// There are more than were looked at.
    goes_on: bool,
}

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
        let (joins, mut owed, mut put_off) = (self.joins_of(server)?, Vec::new(), Vec::new());
        let is_small =
            self.status.state.known().tally(self, Prefix::MEMBERS)?.entries <= SMALL_STATE;
        let mut may_cost_a_state = true;
        for tip in tips {
            let Some(copy) = self.find_copy_for(server, &tip.event_id())? else {
                put_off.extend(self.status.unjudged.contains(tip).then_some(*tip));
                continue;
            };
            let is_pending = self.cache.store.pending_event(self.cache.number, *tip)?.is_some();
            if is_pending || joins.iter().any(|it| !JoinBoundary::at(it).is_after(&copy)) {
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

    /// Whether history has been shared, or `server` has been in the room, since before `event`,
    /// and none of the ancestors that we have puts an end to that. That is a guess, so while we are
    /// [about to know better](crate::Status::unjudged) it will do only for what is public.
    pub(super) fn may_see_without_state(&self, server: &ServerName, event: &Pdu) -> Result<bool> {
        if !self.status.destinations.contains(server)
            || self.seems_out_in(self.status.state, server)?
        {
            return Ok(false);
        }
        let slot = Slot::of(StateEventType::RoomHistoryVisibility);
        let setting = self.status.confirmed_state.event(self, slot)?;
        let is_history = self.status.join_boundary.is_after(event);
        // Resolution can leave a room without a setting, which then says nothing of its history.
        if setting.is_none() && is_history && !self.has_joined_before(server, event)? {
            return Ok(false);
        }
        let is_shared = setting.is_none_or(|setting| {
            // One from a short branch can be shallower than a message that was sent before it.
            HistoryVisibility::set_by(&setting) >= HistoryVisibility::Shared
                && setting.depth() < event.depth()
                && !(is_history && event.origin_server_ts() < setting.origin_server_ts())
        });
        let Lineage { mut stateless, states, goes_on } = self.lineage(event)?;
        let is_unjudged =
            self.status.unjudged.contains(&event.hash()) && event.author() != Some(&self.status.us);
        // A closer may also lie behind an ancestor that is still sought.
        for key in [None, Some(server)].into_iter().filter(|_| goes_on || is_unjudged) {
            let listed = Vec::from_iter(self.status.closers.of(key).take(MAX_ANCESTORS + 1));
            // Those that are looked at could not put out a server with more members.
            if listed.len() > MAX_ANCESTORS
                && (key.is_none() || self.members_on(server, listed.len())?.len() < listed.len())
            {
                return Ok(false);
            }
            for index in listed {
                let closer = self.event(index)?;
                let may_precede = closer.depth() < event.depth()
                    || closer.origin_server_ts() < event.origin_server_ts();
                stateless.extend(may_precede.then_some(closer));
            }
        }
        let denies_it = |it: &Arc<Event>| {
            it.slot() == Some(Slot::of(StateEventType::RoomServerAcl))
                && !self.cache.caches.acl_allows(it, server)
        };
        if stateless.iter().any(denies_it) || self.is_put_out_by(server, &stateless)? {
            return Ok(false);
        }
        let mut settings = stateless;
        settings.retain(|it| it.slot() == Some(slot));
        for state in states {
            settings.extend(state.event(self, slot)?);
        }
        let is_open = |it: &Arc<Event>| HistoryVisibility::set_by(it) >= HistoryVisibility::Shared;
        let is_shared = is_shared && settings.iter().all(is_open);
        if is_unjudged {
            return Ok(is_shared && self.is_as_good_as_public_to(server, event)?);
        }
        Ok(is_shared || self.has_joined_before(server, event)?)
    }

    /// Whether anybody may join, and `server` is not known to have come after `event`. Gossip in a large
    /// room then need not stop at each gap, and a server that the gap puts out could join again anyway.
    fn is_as_good_as_public_to(&self, server: &ServerName, event: &Pdu) -> Result<bool> {
        let (state, confirmed) = (self.status.state, self.status.confirmed_state);
        let is_omitted = state.is_partial() && state.known_on(self, server)?.entries == 0;
        Ok(is_public_in(self, state.known())?
            && is_public_in(self, confirmed)?
            && (is_omitted || self.has_joined_before(server, event)?))
    }

    fn lineage(&self, event: &Pdu) -> Result<Lineage> {
        let (mut lineage, mut ancestors) = (Lineage::default(), event.prev_events().to_vec());
        for next in 0..MAX_ANCESTORS {
            let Some(id) = ancestors.get(next) else { break };
            let Some(ancestor) = self.find(id)? else { continue };
            let meta = self.meta(ancestor.index)?;
            if let Some(state) = meta.state_after() {
                lineage.states.push(state);
                continue;
            }
            for parent in ancestor.prev_events() {
                ancestors.extend((!ancestors.contains(parent)).then(|| parent.clone()));
            }
            lineage.stateless.extend((!meta.fails_auth_events).then_some(ancestor));
        }
        Ok(Lineage { goes_on: ancestors.len() > MAX_ANCESTORS, ..lineage })
    }

    /// Whether `events`, which do not count yet, would leave `server` with no member that we know of.
    fn is_put_out_by(&self, server: &ServerName, events: &[Arc<Event>]) -> Result<bool> {
        let is_join = |it: &Arc<Event>| it.membership() == Some(Membership::Join);
        let its =
            events.iter().filter(|it| it.target().is_some_and(|it| it.server_name() == server));
        let (mut joins, exits): (Vec<_>, Vec<_>) = its.cloned().partition(is_join);
        if !exits
            .iter()
            .any(|it| matches!(it.membership(), Some(Membership::Leave | Membership::Ban)))
        {
            return Ok(false);
        }
        joins.extend(self.members_on(server, exits.len() + 1)?);
        // An event is numbered after its auth events.
        let is_ended = |join: &Arc<Event>| {
            exits.iter().any(|exit| exit.slot() == join.slot() && exit.index > join.index)
        };
        Ok(joins.iter().all(is_ended))
    }

    /// A join can claim to be older than it is. So either our own clock must agree, or the state at a
    /// parent of `event` must have the join.
    pub(super) fn has_joined_before(&self, server: &ServerName, event: &Pdu) -> Result<bool> {
        let mut joins = self.joins_of(server)?;
        joins.retain(|join| JoinBoundary::at(event).is_after(join));
        let entered = self.store().room_field(self.number(), &entry_time_field(server))?;
        if entered <= Some(event.origin_server_ts()) {
            return Ok(!joins.is_empty() || self.had_a_member_who_left_after(server, event)?);
        }
        for parent in event.prev_events() {
            let Some(parent) = self.find(parent)? else { continue };
            let Some((_, after)) = self.meta(parent.index)?.full_states() else { continue };
            for join in joins.iter().filter_map(|join| join.entry()) {
                if after.state().get(self, join.slot)? == Some(join) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// A server can stay in the room while all its members change.
    fn had_a_member_who_left_after(&self, server: &ServerName, event: &Pdu) -> Result<bool> {
        let Some(state) = self.status.state.full() else { return Ok(false) };
        for entry in state.state().entries(self, Prefix::server(server)).take(MAX_FORMER_MEMBERS) {
            let line = self.member_line(self.event(entry?.event)?, MAX_CHANGES)?;
            let spans_it = |[end, join]: &[Arc<Event>; 2]| {
                join.membership() == Some(Membership::Join)
                    && JoinBoundary::at(event).is_after(join)
                    && JoinBoundary::at(end).is_after(event)
            };
            if line.array_windows().any(spans_it) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The joins since which some of the server's members have been joined without a break.
    fn joins_of(&self, server: &ServerName) -> Result<Vec<Arc<Event>>> {
        let mut joins = Vec::new();
        for member in self.members_on(server, MAX_MEMBERS)? {
            let line = self.member_line(member, MAX_CHANGES)?.into_iter();
            joins.extend(line.take_while(|it| it.membership() == Some(Membership::Join)));
        }
        Ok(joins)
    }
}
