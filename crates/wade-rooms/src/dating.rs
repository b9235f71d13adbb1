//! The dates of the events of state that we sign.
//!
//! Resolution orders two events that cite the same power levels by their dates. So even if our clock has
//! gone back, each is dated later than our last one in its slot. Another server's dates move none of ours.

use std::sync::Arc;

use ruma::{
    MilliSecondsSinceUnixEpoch as Date, OwnedUserId, RoomId, ServerName, UserId,
    events::StateEventType, uint,
};
use serde::Deserialize;
use wade_graph::{AuthEvents, Event, Graph, Slot, State};
use wade_store::Store;

use crate::{Error, Result, Status, Unproven};

/// No event is dated further ahead of our clock. That is well within the week for which our key is valid.
const MAX_LEAD_IN_MS: u32 = 24 * 3_600_000;
/// How many events of one slot are looked through for one of ours.
const REACH: usize = 32;

/// For an event in `slot` that follows `state`. Anybody could have dated an `unproven` event in our name.
pub(crate) fn of_state_event<G: Graph>(
    graph: &G,
    state: State,
    unproven: &Unproven,
    slot: Slot,
    us: &ServerName,
    now: Date,
) -> Result<Date, G::Error> {
    let last = our_last_in(graph, state, unproven, slot, us)?;
    Ok(after(last.map(|it| it.origin_server_ts()), now))
}

/// Whether an event in `slot` could not be dated after our last one there, and would lose to it in a fork.
/// One that cites later power levels wins whatever its date.
pub(crate) fn would_lose_by_its_date(
    graph: &impl Graph<Error = Error>,
    status: &Status,
    slot: Slot,
    now: Date,
) -> Result<bool> {
    let Status { state, unproven, us, unchecked, .. } = status;
    let last = our_last_in(graph, state.known(), unproven, slot, us)?;
    let levels = state.known().get(graph, Slot::of(StateEventType::RoomPowerLevels))?;
    // Until the state has been checked, our events may cite older levels than the present ones.
    let levels = levels.filter(|_| !state.is_partial() && unchecked.is_empty());
    Ok(last.is_some_and(|last| {
        after([last.origin_server_ts()], now) <= last.origin_server_ts()
            && levels.is_none_or(|levels| last.auth.contains(&levels.event))
    }))
}

/// The one with the latest date among our events that fill `slot`, or have lately been replaced there.
fn our_last_in<G: Graph>(
    graph: &G,
    state: State,
    unproven: &Unproven,
    slot: Slot,
    us: &ServerName,
) -> Result<Option<Arc<Event>>, G::Error> {
    let (mut replaced, mut ours) = (state.event(graph, slot)?, Vec::new());
    for _ in 0..REACH {
        // A join after a lost disk is dated without knowing the event before it, so that counts too.
        let Some(event) = replaced.filter(|_| ours.len() < 2) else { break };
        // A kick or an invite cites the membership that it replaces.
        replaced = AuthEvents::load(graph, &event.auth)?.in_slot(slot).cloned();
        if event.sender().server_name() == us && !unproven.contains(event.index) {
            ours.push(event);
        }
    }
    Ok(ours.into_iter().max_by_key(|event| event.origin_server_ts()))
}

/// For a member event that `user` sends from outside a room, of which we may have `held` a graph and a state.
pub(crate) fn from_outside(
    store: &Store,
    held: Option<(&impl Graph<Error = Error>, &Status)>,
    room: &RoomId,
    user: &UserId,
    now: Date,
) -> Result<Date> {
    #[derive(Deserialize)]
    struct Sent {
        sender: OwnedUserId,
        origin_server_ts: Date,
    }
    let (slot, us) = (Slot::member(user), user.server_name());
    let (record, mut in_room) = (store.membership(user, room)?, now);
    if let Some((graph, status)) = held {
        // A partial state may omit the user's leave. The state in which they departed has it.
        let departure = record.as_ref().and_then(|it| it.departure);
        let omitted = departure.map(|it| it.state).filter(|_| status.state.is_partial());
        for state in omitted.into_iter().chain([status.state]) {
            let date = of_state_event(graph, state.known(), &status.unproven, slot, us, now)?;
            in_room = in_room.max(date);
        }
    }
    let Some(outside) = record.and_then(|it| it.outside) else {
        return Ok(in_room);
    };
    let sent = serde_json::from_str::<Sent>(outside.pdu.get()).ok();
    let own = sent.filter(|it| it.sender == user).map(|it| it.origin_server_ts);
    Ok(after(own.into_iter().chain(outside.declined_at), now).max(in_room))
}

fn after(earlier: impl IntoIterator<Item = Date>, now: Date) -> Date {
    let limit = now.0.saturating_add(MAX_LEAD_IN_MS.into());
    let within_reach = earlier.into_iter().filter(|date| date.0 < limit);
    within_reach.map(|date| Date(date.0 + uint!(1))).fold(now, Date::max)
}
