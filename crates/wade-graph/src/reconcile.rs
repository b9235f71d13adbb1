//! What to believe when a peer tells another state than ours (ruling 9).
//!
//! Resolving the two is not enough. Resolution drops an event whose sender has since lost the
//! right to send it, so a peer could remove such an event from our state merely by omitting it. And
//! from room version 12 it ignores what both states have, such as the ban of an event's sender.
//! Here a peer can only *add* signed events, never take one away.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
};

use ruma::events::TimelineEventType;

use crate::{
    AuthEvents, Edits, Entry, Event, EventIndex, Graph, GraphMut, Prefix, RoomVersion, Slot, State,
    resolve,
};

/// How far a peer's additions are believed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trust {
    /// A witness, on the state at our join. Whatever it has that is newer than ours is taken, since
    /// we cannot know what the room allowed in its past.
    Vouched,
    /// Any other word. An event that its own auth events allow may yet never have been in any
    /// state, so it is taken only if it is [allowed](allowed_on) on top of ours.
    Stranger,
}

/// The edits that `theirs` proves `ours` to need.
pub fn reconcile<G: GraphMut>(
    graph: &mut G,
    version: RoomVersion,
    ours: State,
    theirs: State,
    trust: Trust,
) -> Result<Edits, G::Error> {
    let (mut taken, mut disputed) = (Edits::new(), Edits::new());
    for change in ours.diff(graph, theirs, Prefix::ALL)? {
        let Some(new) = change.new else { continue };
        match change.old {
            Some(old) if replaces(graph, old, new, trust)? => continue,
            Some(old) if !replaces(graph, new, old, trust)? => &mut disputed,
            _ => &mut taken,
        }
        .insert(change.slot, Some(new));
    }
    let without = ours.edited(graph, taken.clone())?;
    let with = without.edited(graph, disputed.clone())?;
    let resolved = resolve(graph, version, &[without, with])?.write(graph)?;
    for (slot, entry) in disputed {
        if resolved.get(graph, slot)? == entry {
            taken.insert(slot, entry);
        }
    }
    match trust {
        Trust::Vouched => Ok(taken),
        Trust::Stranger => allowed_on(graph, version, ours, taken),
    }
}

/// `ours`, with what a peer's state across a gap adds to it.
pub fn filled<G: GraphMut>(
    graph: &mut G,
    version: RoomVersion,
    ours: State,
    theirs: State,
) -> Result<State, G::Error> {
    let edits = reconcile(graph, version, ours, theirs, Trust::Stranger)?;
    ours.edited(graph, edits)
}

/// Those of `additions` that pass the authorization rules when they are replayed onto `state`,
/// together with what is new to it in their auth chains.
pub fn allowed_on<G: Graph>(
    graph: &G,
    version: RoomVersion,
    state: State,
    additions: Edits,
) -> Result<Edits, G::Error> {
    let (mut allowed, mut unvisited) = (Edits::new(), BTreeSet::new());
    for &entry in additions.values().flatten() {
        match state.get(graph, entry.slot)? {
            Some(held) if held == entry || cites(graph, held, entry)? => {
                allowed.insert(entry.slot, Some(entry));
            }
            _ => _ = unvisited.insert(entry.event),
        }
    }
    let is_addition = |entry: Entry| additions.get(&entry.slot) == Some(&Some(entry));
    let mut events = BTreeMap::new();
    while let Some(index) = unvisited.pop_last() {
        let event = graph.event(index)?;
        let Some(entry) = event.entry() else { continue };
        let is_new = match state.get(graph, entry.slot)? {
            Some(held) if held == entry => false,
            Some(held) => is_addition(entry) || replaces(graph, entry, held, Trust::Stranger)?,
            None => true,
        };
        if is_new {
            unvisited.extend(&event.auth);
            events.insert(index, event);
        }
    }

    let mut passed = HashMap::<Slot, Arc<Event>>::new();
    for event in in_order_of_sending(events) {
        let (Some(entry), Ok(slots)) = (event.entry(), event.auth_slots(version)) else { continue };
        let in_force = slots.iter().filter_map(|&slot| match passed.get(&slot) {
            Some(event) => Some(Ok(event.clone())),
            None => state.event(graph, slot).transpose(),
        });
        if in_force.collect::<Result<AuthEvents, _>>()?.check(version, &event).is_ok() {
            allowed.extend(is_addition(entry).then_some((entry.slot, Some(entry))));
            passed.insert(entry.slot, event);
        }
    }
    Ok(allowed)
}

/// By depth, and each after its auth events whatever it claims.
///
/// Resolution's own order, with the power events first, would drop whoever joined during a gap at
/// whose end the room was closed.
fn in_order_of_sending(events: BTreeMap<EventIndex, Arc<Event>>) -> Vec<Arc<Event>> {
    // An event is stored after its auth events, so theirs are known by its turn.
    let mut depths = HashMap::<EventIndex, u64>::new();
    for event in events.values() {
        let below = event.auth.iter().filter_map(|cited| depths.get(cited)).max();
        depths.insert(event.index, below.map_or(0, |it| it.saturating_add(1)).max(event.depth()));
    }
    let mut events = Vec::from_iter(events.into_values());
    events.sort_by_key(|event| (depths[&event.index], event.origin_server_ts(), event.hash()));
    events
}

/// Whether `later` came after `earlier` in their slot.
fn replaces<G: Graph>(
    graph: &G,
    later: Entry,
    earlier: Entry,
    trust: Trust,
) -> Result<bool, G::Error> {
    let event = graph.event(later.event)?;
    if cites_what_it_replaces(&event) {
        return cites(graph, later, earlier);
    }
    // For the rest there is only the senders' claim. Any member can make the depths start again
    // from nothing, so against a stranger the times must agree.
    let earlier = graph.event(earlier.event)?;
    Ok(event.depth() > earlier.depth()
        && (trust == Trust::Vouched || event.origin_server_ts() >= earlier.origin_server_ts()))
}

fn cites_what_it_replaces(event: &Event) -> bool {
    matches!(event.kind(), TimelineEventType::RoomMember | TimelineEventType::RoomPowerLevels)
}

/// Whether `earlier` is among the events that `later` has replaced, going by their auth events.
fn cites<G: Graph>(graph: &G, later: Entry, earlier: Entry) -> Result<bool, G::Error> {
    let mut event = graph.event(later.event)?;
    while event.index > earlier.event {
        match AuthEvents::load(graph, &event.auth)?.in_slot(later.slot) {
            Some(replaced) => event = replaced.clone(),
            None => return Ok(false),
        }
    }
    Ok(event.index == earlier.event)
}
