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

use ruma::events::{StateEventType, TimelineEventType};

use crate::{
    AuthEvents, Edits, Entry, Event, EventIndex, Graph, GraphMut, Membership, Pdu, Prefix,
    RoomVersion, Slot, State, resolve,
};

/// What a peer is to the state that it speaks of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trust {
    /// A witness, on the state at our join. Where it differs from us, that state is disputed.
    Vouched,
    /// Anybody else.
    Stranger,
}

/// The edits that `theirs` proves `ours` to need. An event that its own auth events allow may yet never have been
/// in any state, so it is taken only if it is [allowed](allowed_on) on top of ours, whoever tells it.
pub fn reconcile<G: GraphMut>(
    graph: &mut G,
    version: RoomVersion,
    ours: State,
    theirs: State,
) -> Result<Edits, G::Error> {
    let newer = newer_entries(graph, version, ours, theirs)?;
    allowed_on(graph, version, ours, newer)
}

/// The entries of `theirs` that `ours` lacks, and that replace its own or win against them.
pub fn newer_entries<G: GraphMut>(
    graph: &mut G,
    version: RoomVersion,
    ours: State,
    theirs: State,
) -> Result<Edits, G::Error> {
    let (mut taken, mut disputed) = (Edits::new(), Edits::new());
    for change in ours.diff(graph, theirs, Prefix::ALL)? {
        let Some(new) = change.new else { continue };
        match change.old {
            Some(old) if replaces(graph, old, new)? && !may_lose(graph, old, new)? => {
                continue;
            }
            Some(old) if !replaces(graph, new, old)? => &mut disputed,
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
    Ok(taken)
}

/// `ours`, with what a peer's state across a gap adds to it.
pub fn filled<G: GraphMut>(
    graph: &mut G,
    version: RoomVersion,
    ours: State,
    theirs: State,
) -> Result<State, G::Error> {
    let edits = reconcile(graph, version, ours, theirs)?;
    ours.edited(graph, edits)
}

/// `state`, with the entry of `instead` wherever `present` does not allow its own.
///
/// That such an entry loses in a resolution with `present` is not enough. It may lose only because
/// `state` is stale, and from room version 12 it wins once `state` has been brought up to date.
pub fn without_forbidden<G: GraphMut>(
    graph: &mut G,
    version: RoomVersion,
    state: State,
    present: State,
    instead: State,
) -> Result<State, G::Error> {
    let mut edits = Edits::new();
    for change in instead.diff(graph, state, Prefix::ALL)? {
        // One at a time, or old join rules would speak for a forged join.
        let own = Edits::from([(change.slot, change.new)]);
        if change.new.is_some() && allowed_on(graph, version, present, own)?.is_empty() {
            edits.insert(change.slot, change.old);
        }
    }
    state.edited(graph, edits)
}

/// Whether `event` is a join that follows only the create event, by a user whom `state` has out of
/// the room. The authorization rules allow the room's creator such a join in every state.
pub fn repeats_first_join<G: Graph>(
    graph: &G,
    state: State,
    event: &Pdu,
) -> Result<bool, G::Error> {
    let ([parent], Some(Membership::Join)) = (event.prev_events(), event.membership()) else {
        return Ok(false);
    };
    let create = state.event(graph, Slot::of(StateEventType::RoomCreate))?;
    let member = state.get(graph, Slot::member(event.sender()))?;
    Ok(create.is_some_and(|create| create.id() == parent)
        && member.is_some_and(|member| member.membership != Some(Membership::Join)))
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
            Some(held) => {
                is_addition(entry)
                    || replaces(graph, entry, held)?
                    || is_as_deep_and_later(&event, &*graph.event(held.event)?)
            }
            None => true,
        };
        if is_new {
            unvisited.extend(&event.auth);
            events.insert(index, event);
        }
    }

    // Depths may have reached their limit or begun again, and clocks may be wrong. Either order will do.
    let claims: [fn(&Event) -> u64; 2] = [|it| it.depth(), |it| it.origin_server_ts().0.into()];
    for claim in claims {
        let passed = replay(graph, version, state, in_order_of_sending(&events, claim))?;
        let are_all = passed.len() == events.len();
        allowed
            .extend(passed.into_iter().filter(|&it| is_addition(it)).map(|it| (it.slot, Some(it))));
        if are_all {
            break;
        }
    }
    Ok(allowed)
}

/// Those of `events` that pass the authorization rules when each is applied to `state` in its turn.
fn replay<G: Graph>(
    graph: &G,
    version: RoomVersion,
    state: State,
    events: Vec<Arc<Event>>,
) -> Result<Vec<Entry>, G::Error> {
    let (mut passed, mut applied) = (Vec::new(), HashMap::<Slot, Arc<Event>>::new());
    for event in events {
        let (Some(entry), Ok(slots)) = (event.entry(), event.auth_slots(version)) else { continue };
        let in_force = slots.iter().filter_map(|&slot| match applied.get(&slot) {
            Some(event) => Some(Ok(event.clone())),
            None => state.event(graph, slot).transpose(),
        });
        if in_force.collect::<Result<AuthEvents, _>>()?.check(version, &event).is_err()
            || repeats_first_join(graph, state, &event)?
        {
            continue;
        }
        passed.push(entry);
        match state.get(graph, entry.slot)? {
            // What has been replaced allows nothing more.
            Some(held) if replaces(graph, held, entry)? => {}
            _ => _ = applied.insert(entry.slot, event),
        }
    }
    Ok(passed)
}

/// By their senders' `claim`, and each after its auth events whatever it claims.
///
/// Resolution's own order, with the power events first, would drop whoever joined during a gap at
/// whose end the room was closed.
fn in_order_of_sending(
    events: &BTreeMap<EventIndex, Arc<Event>>,
    claim: fn(&Event) -> u64,
) -> Vec<Arc<Event>> {
    // An event is stored after its auth events, so theirs are known by its turn.
    let mut places = HashMap::<EventIndex, u64>::new();
    for event in events.values() {
        let below = event.auth.iter().filter_map(|cited| places.get(cited)).max();
        places.insert(event.index, below.map_or(0, |it| it.saturating_add(1)).max(claim(event)));
    }
    let mut events = Vec::from_iter(events.values().cloned());
    events.sort_by_key(|event| (places[&event.index], event.origin_server_ts(), event.hash()));
    events
}

/// Whether `later` came after `earlier` in their slot.
fn replaces<G: Graph>(graph: &G, later: Entry, earlier: Entry) -> Result<bool, G::Error> {
    let event = graph.event(later.event)?;
    if cites_what_it_replaces(&event) {
        return cites(graph, later, earlier);
    }
    // For the rest there is only the senders' claim. Any member can make the depths start again
    // from nothing, so the times must agree.
    let earlier = graph.event(earlier.event)?;
    Ok(event.depth() > earlier.depth() && event.origin_server_ts() >= earlier.origin_server_ts())
}

/// Whether `ours` knew nothing of the power levels that `theirs` cites. Then it has probably crossed
/// `theirs`, however deep and late it is, and resolution orders the two by their levels first.
fn may_lose<G: Graph>(graph: &G, ours: Entry, theirs: Entry) -> Result<bool, G::Error> {
    let levels = |event: &Event| {
        let cited = AuthEvents::load(graph, &event.auth)?;
        Ok(cited.in_slot(Slot::of(StateEventType::RoomPowerLevels)).and_then(|it| it.entry()))
    };
    let (ours, theirs) = (graph.event(ours.event)?, graph.event(theirs.event)?);
    if cites_what_it_replaces(&ours) {
        return Ok(false);
    }
    match (levels(&ours)?, levels(&theirs)?) {
        (Some(ours), Some(theirs)) => Ok(!cites(graph, ours, theirs)?),
        (_, theirs) => Ok(theirs.is_some()),
    }
}

/// Where the depths have reached their limit, only the time tells which of two join rules is newer.
fn is_as_deep_and_later(event: &Event, held: &Event) -> bool {
    !cites_what_it_replaces(event)
        && event.depth() == held.depth()
        && event.origin_server_ts() > held.origin_server_ts()
}

fn cites_what_it_replaces(event: &Event) -> bool {
    matches!(event.kind(), TimelineEventType::RoomMember | TimelineEventType::RoomPowerLevels)
}

/// Whether `earlier` is among the events that `later` has replaced, going by their auth events.
pub fn cites<G: Graph>(graph: &G, later: Entry, earlier: Entry) -> Result<bool, G::Error> {
    let mut event = graph.event(later.event)?;
    while event.index > earlier.event {
        match AuthEvents::load(graph, &event.auth)?.in_slot(later.slot) {
            Some(replaced) => event = replaced.clone(),
            None => return Ok(false),
        }
    }
    Ok(event.index == earlier.event)
}
