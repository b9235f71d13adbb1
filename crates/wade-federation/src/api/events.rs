//! Single events and stretches of history, under the room's history visibility.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    slice,
    sync::Arc,
};

use ruma::{
    EventId, MilliSecondsSinceUnixEpoch, OwnedEventId, OwnedServerName, ServerName, UInt,
    api::federation::event::{get_event::v1 as event, get_missing_events::v1 as missing},
};
use serde_json::value::RawValue;
use wade_delivery::{blank_copies::BlankCopies, outbound::DelegateService};
use wade_graph::{Event, EventHash, Identity};
use wade_http::MatrixError;
use wade_protocol::backfill;
use wade_resync::cross_check::CrossChecks;
use wade_rooms::{Disclosed, Removal, Room, Rooms, View};
use wade_store::Store;

use super::{
    gate::{Denial, Result, check_covered, read_as_member, read_event, read_until_removal},
    peer::Peer,
    read_limiter::{ReadKind, ReadLimiter},
};

/// The most events in one answer, and the most that a request may start from.
const MAX_EVENTS: usize = 100;

pub(crate) async fn event(
    (rooms, us, cross_checks, store, blank_copies): (
        Rooms,
        Arc<Identity>,
        CrossChecks,
        Store,
        BlankCopies,
    ),
    Peer(origin): Peer,
    event::Request { event_id, .. }: event::Request,
) -> wade_http::Result<event::Response> {
    let unknown = || MatrixError::not_found("No such event is held here");
    let answer = |pdu: Disclosed| {
        let now = MilliSecondsSinceUnixEpoch::now();
        event::Response::new(us.server_name.clone(), now, pdu.json().to_owned())
    };
    // In the order in which an event moves: spooled, pending, stored.
    let hash = EventHash::of(&event_id).ok_or_else(unknown)?;
    let spooling = store.read(move |store| store.room_spooling(hash)).await?;
    let with_pending = Vec::from_iter(rooms.shared_with(&origin).filter(Room::may_have_pending));
    let mut denial = unknown();
    let mut candidates = rooms.with_event(&event_id).await.map_err(MatrixError::internal)?;
    if candidates.is_empty() {
        let leftover = rooms.leftover_for(&origin, &event_id).await;
        if let Some(pdu) = leftover.map_err(MatrixError::internal)? {
            return Ok(answer(pdu));
        }
        // No index has the events that still wait for their auth events.
        candidates = with_pending;
    }
    for room in candidates {
        match find_copy(&rooms, &room, &cross_checks, &origin, &event_id).await {
            Ok(None) => denial = unknown(),
            Ok(Some(pdu)) => {
                refuse_blank(&blank_copies, &origin, &room, vec![event_id]).await?;
                return Ok(answer(pdu));
            }
            Err(reason) => denial = reason.into(),
        }
    }
    if spooling
        .is_some_and(|number| rooms.shared_with(&origin).any(|it| it.view().number() == number))
    {
        denial = Denial::from(wade_rooms::Error::PartialState).into();
    }
    Err(denial)
}

/// Has `server` ask again, or elsewhere, if one of `events` would be blank for good there.
async fn refuse_blank(
    blank_copies: &BlankCopies,
    server: &ServerName,
    room: &Room,
    events: Vec<OwnedEventId>,
) -> Result<()> {
    match blank_copies.withheld_from(server, room, events).await?.is_empty() {
        true => Ok(()),
        false => Err(wade_rooms::Error::PartialState.into()),
    }
}

/// A peer may give up an event that is denied. So if one only awaits the room's witnesses, they are
/// asked at once, and until they have answered the peer is told to ask again.
async fn find_copy(
    rooms: &Rooms,
    room: &Room,
    cross_checks: &CrossChecks,
    server: &ServerName,
    id: &EventId,
) -> Result<Option<Disclosed>> {
    let read = |view: &View, server: &_, id: &_| {
        let copy = view.find_copy_for(server, id)?;
        let held = (copy.is_none() && view.status().awaits_witnesses).then(|| view.find(id));
        let held = held.transpose()?.flatten();
        Ok((copy, held.map_or(Ok(false), |event| view.is_withheld_for_now(server, &event))?))
    };
    let find = || read_event(rooms, room.id(), server, id.to_owned(), read);
    let (mut copy, mut awaits_witnesses) = find().await?;
    if copy.is_none() {
        // The answer is the same if the disk is full.
        seek_state_if_owed(room, server.to_owned(), id.to_owned()).await.ok();
    }
    if awaits_witnesses && cross_checks.hear_witnesses(room).await {
        (copy, awaits_witnesses) = find().await?;
    }
    if awaits_witnesses { Err(wade_rooms::Error::PartialState.into()) } else { Ok(copy) }
}

/// A Wade server asks for the tips and the parents that it lacks, and asks again until it has them.
async fn seek_state_if_owed(
    room: &Room,
    server: OwnedServerName,
    id: OwnedEventId,
) -> wade_rooms::Result<()> {
    let find = move |view: &View| -> wade_rooms::Result<_> {
        let Some(event) = view.find(&id)? else { return Ok(None) };
        Ok(view.seeks_state_on_request(&server, &event)?.then_some(event.index))
    };
    match room.read(find).await? {
        Some(tip) => room.seek_state_before(tip).await,
        None => Ok(()),
    }
}

pub(crate) async fn missing_events(
    (rooms, delegate_service, read_limiter, blank_copies): (
        Rooms,
        DelegateService,
        ReadLimiter,
        BlankCopies,
    ),
    Peer(origin): Peer,
    request: missing::Request,
) -> wade_http::Result<missing::Response> {
    let missing::Request { room_id, limit, min_depth, earliest_events, latest_events, .. } =
        request;
    delegate_service.until_in_graph(&latest_events[..latest_events.len().min(MAX_EVENTS)]).await;
    let read = move |view: &View, server: &_, removal: Option<Removal>| {
        latest_events
            .iter()
            .take(MAX_EVENTS)
            .try_for_each(|id| check_covered(view, removal.as_ref(), id))?;
        let mut parents = Vec::new();
        for id in latest_events.iter().take(MAX_EVENTS) {
            parents.extend(view.find(id)?.iter().flat_map(|event| event.prev_events()).cloned());
        }
        let theirs = earliest_events.into_iter().chain(latest_events).collect();
        let events = walk_back(view, &parents, theirs, limit)?;
        let is_too_shallow = |event: &Event| event.depth() < u64::from(min_depth);
        // After a purge Synapse names the depth that it kept, and yet drops an event without its parents.
        let needs_more =
            events.iter().any(|it| is_too_shallow(it) && parents.iter().any(|id| id == it.id()));
        let events = events.into_iter().rev().filter(|it| needs_more || !is_too_shallow(it));
        let copies = events.filter_map(|event| view.copy_for(server, event).transpose());
        Ok(copies.collect::<wade_rooms::Result<Vec<_>>>()?)
    };
    let read = read_until_removal(&rooms, &room_id, &origin, read);
    let mut copies = read_limiter.in_turn(ReadKind::Small, read).await?;
    if let Some(room) = rooms.get(&room_id) {
        let ids = copies.iter().map(|copy| copy.id().to_owned()).collect();
        let withheld =
            blank_copies.withheld_from(&origin, &room, ids).await.map_err(Denial::from)?;
        copies.retain(|copy| !withheld.contains(copy.id()));
    }
    Ok(missing::Response::new(copies.iter().map(|copy| copy.json().to_owned()).collect()))
}

/// A page ends before an event that we have yet to store, or a message whose state we have yet to learn. If that
/// is its first, the peer is to ask again.
pub(crate) async fn backfill(
    (rooms, us, read_limiter, mode, blank_copies): (
        Rooms,
        Arc<Identity>,
        ReadLimiter,
        wade_protocol::ExtensionMode,
        BlankCopies,
    ),
    Peer(origin): Peer,
    backfill::Request { room_id, v: mut from, limit, .. }: backfill::Request,
) -> wade_http::Result<backfill::Response> {
    from.truncate(MAX_EVENTS);
    let read = move |view: &View, server: &_| {
        if is_any_yet_to_be_stored(view, &from)? {
            return Err(wade_rooms::Error::PartialState.into());
        }
        let (mut pdus, mut rejected, mut stateless) = (Vec::new(), Vec::new(), None);
        let (mut cited, mut lacking) = (BTreeSet::from_iter(from.iter().cloned()), Vec::new());
        let (mut blank, mut withholds_any) = (Vec::new(), false);
        for event in walk_back(view, &from, HashSet::new(), limit)? {
            // What a page lacks, the peer takes for lost, and it goes on without.
            if view.is_withheld_for_now(server, &event)? {
                return Err(wade_rooms::Error::PartialState.into());
            }
            let copy = as_seen_by(view, server, event.clone())?;
            if copy.is_none() && view.awaits_state_for(server, &event)? {
                stateless = Some(event.index);
                break;
            }
            if view.meta(event.index)?.is_rejected() {
                rejected.push(event.id().to_owned());
            }
            cited.remove(event.id());
            cited.extend(event.prev_events().iter().cloned());
            withholds_any |= copy.is_none();
            match copy {
                Some(json) => {
                    pdus.push(json);
                    blank.extend(view.is_blank_for(server, &event)?.then(|| event.id().to_owned()));
                }
                None => lacking.push(event.id().to_owned()),
            }
            if is_any_yet_to_be_stored(view, event.prev_events())? {
                break;
            }
        }
        for id in cited {
            if !is_any_yet_to_be_stored(view, slice::from_ref(&id))? && view.find(&id)?.is_none() {
                lacking.push(id);
            }
        }
        let lacking = (mode == wade_protocol::ExtensionMode::Extended).then_some(lacking);
        let (origin, origin_server_ts) =
            (us.server_name.clone(), MilliSecondsSinceUnixEpoch::now());
        Ok((
            backfill::Response { origin, origin_server_ts, pdus, rejected, lacking },
            blank,
            stateless,
            withholds_any,
        ))
    };
    let read = async {
        let first = read_as_member(&rooms, &room_id, &origin, read.clone()).await?;
        let (.., withholds_any) = first;
        let Some(room) = rooms.get(&room_id).filter(|_| withholds_any) else { return Ok(first) };
        // It takes several looks to tell "never" from "not yet", and a commit may have come between them.
        let server = origin.clone();
        room.read_between_commits(move |view| read(view, &server)).await?
    };
    let (page, blank, stateless, _) = read_limiter.in_turn(ReadKind::Small, read).await?;
    // As a rule nothing waits from here on. No turn or budget would limit how many pages do.
    if let Some(room) = rooms.get(&room_id) {
        refuse_blank(&blank_copies, &origin, &room, blank).await?;
    }
    if let Some((room, event)) = rooms.get(&room_id).zip(stateless) {
        // The answer is the same if the disk is full.
        room.seek_state_before(event).await.ok();
        if page.pdus.is_empty() {
            return Err(Denial::from(wade_rooms::Error::PartialState).into());
        }
    }
    Ok(page)
}

/// Whether we have acknowledged one of `events`, and expect to store it soon.
fn is_any_yet_to_be_stored(view: &View, events: &[OwnedEventId]) -> Result<bool> {
    let (store, room) = (view.store(), view.number());
    for hash in events.iter().filter_map(|id| EventHash::of(id)) {
        // In the order in which an event moves, so that it cannot slip between two looks.
        if !view.has(hash)?
            && (store.room_spooling(hash)? == Some(room)
                || store.pending_event(room, hash)?.is_some()
                    && !view.status().overdue.contains(&hash))
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The held events among `from` and their ancestors, the deepest first, never passing one in `seen`.
///
/// Rejected ones are included: others cite them, so the peer must authorize them too.
pub(super) fn walk_back(
    view: &View,
    from: &[OwnedEventId],
    seen: HashSet<OwnedEventId>,
    limit: UInt,
) -> Result<Vec<Arc<Event>>> {
    let limit = usize::try_from(limit).unwrap_or(MAX_EVENTS).min(MAX_EVENTS);
    Ok(walk_back_while(view, from, seen, |events| events.len() < limit)?)
}

pub(super) fn walk_back_while(
    view: &View,
    from: &[OwnedEventId],
    mut seen: HashSet<OwnedEventId>,
    are_too_few: impl Fn(&[Arc<Event>]) -> bool,
) -> wade_rooms::Result<Vec<Arc<Event>>> {
    let (mut frontier, mut events) = (BTreeMap::new(), Vec::<Arc<Event>>::new());
    while are_too_few(&events) {
        let reached = events.last().map_or(from, |event| event.prev_events());
        for id in reached.iter().filter(|&id| seen.insert(id.clone())) {
            let Some(event) = view.find(id)? else { continue };
            // One that claims too small a depth would come pages after its ancestors.
            let mut depth = event.depth();
            for parent in event.prev_events() {
                depth = depth.max(view.find(parent)?.map_or(0, |parent| parent.depth() + 1));
            }
            frontier.insert((depth, event.index), event);
        }
        let Some((_, deepest)) = frontier.pop_last() else { break };
        events.push(deepest);
    }
    Ok(events)
}

pub(super) fn as_seen_by(
    view: &View,
    server: &ServerName,
    event: Arc<Event>,
) -> Result<Option<Box<RawValue>>> {
    Ok(view.copy_for(server, event)?.map(|copy| copy.json().to_owned()))
}
