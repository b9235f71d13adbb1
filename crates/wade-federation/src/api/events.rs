//! Single events and stretches of history, under the room's history visibility.

use std::{
    collections::{BTreeMap, HashSet},
    sync::Arc,
};

use ruma::{
    MilliSecondsSinceUnixEpoch, OwnedEventId, ServerName, UInt,
    api::federation::event::{get_event::v1 as event, get_missing_events::v1 as missing},
};
use serde_json::value::RawValue;
use wade_delivery::outbound::DelegateService;
use wade_graph::{Event, Identity};
use wade_http::MatrixError;
use wade_keys::KeyRing;
use wade_protocol::{Extension, backfill};
use wade_rooms::{Rooms, View};

use super::{
    gate::{Result, read_as_member},
    peer::Peer,
    read_limiter::{ReadKind, ReadLimiter},
    state::held,
};

/// The most events in one answer, and the most that a request may start from.
const MAX_EVENTS: usize = 100;

pub(crate) async fn event(
    (rooms, us): (Rooms, Arc<Identity>),
    Peer(origin): Peer,
    event::Request { event_id, .. }: event::Request,
) -> wade_http::Result<event::Response> {
    let unknown = || MatrixError::not_found("No such event is held here");
    let mut denial = unknown();
    for room in rooms.with_event(&event_id).await.map_err(MatrixError::internal)? {
        let id = event_id.clone();
        let read = move |view: &View, server: &_| as_seen_by(view, server, held(view, &id)?);
        match read_as_member(&rooms, room.id(), &origin, read).await {
            Ok(None) => denial = unknown(),
            Ok(Some(pdu)) => {
                let now = MilliSecondsSinceUnixEpoch::now();
                return Ok(event::Response::new(us.server_name.clone(), now, pdu));
            }
            Err(reason) => denial = reason.into(),
        }
    }
    Err(denial)
}

pub(crate) async fn missing_events(
    (rooms, delegate_service, read_limiter): (Rooms, DelegateService, ReadLimiter),
    Peer(origin): Peer,
    request: missing::Request,
) -> wade_http::Result<missing::Response> {
    let missing::Request { room_id, limit, min_depth, earliest_events, latest_events, .. } =
        request;
    delegate_service.has_placed(&latest_events[..latest_events.len().min(MAX_EVENTS)]).await;
    let read = move |view: &View, server: &_| {
        let mut parents = Vec::new();
        for id in latest_events.iter().take(MAX_EVENTS) {
            parents.extend(view.find(id)?.iter().flat_map(|event| event.prev_events()).cloned());
        }
        let theirs = earliest_events.into_iter().chain(latest_events).collect();
        let events = walk_back(view, &parents, theirs, limit)?.into_iter().rev();
        let events = events.filter(|event| event.depth() >= min_depth.into());
        events.filter_map(|event| as_seen_by(view, server, event).transpose()).collect()
    };
    let read = read_as_member(&rooms, &room_id, &origin, read);
    Ok(missing::Response::new(read_limiter.in_turn(ReadKind::Small, read).await?))
}

pub(crate) async fn backfill(
    (rooms, us, keys, read_limiter): (Rooms, Arc<Identity>, KeyRing, ReadLimiter),
    Peer(origin): Peer,
    backfill::Request { room_id, v: mut from, limit, .. }: backfill::Request,
) -> wade_http::Result<backfill::Response> {
    from.truncate(MAX_EVENTS);
    let hears_verdicts = keys.shares(&origin, Extension::StateDigests);
    let read = move |view: &View, server: &_| {
        let (mut pdus, mut rejected) = (Vec::new(), Vec::new());
        for event in walk_back(view, &from, HashSet::new(), limit)? {
            if hears_verdicts && view.meta(event.index)?.is_rejected() {
                rejected.push(event.id().to_owned());
            }
            pdus.extend(as_seen_by(view, server, event)?);
        }
        let (origin, origin_server_ts) =
            (us.server_name.clone(), MilliSecondsSinceUnixEpoch::now());
        Ok(backfill::Response { origin, origin_server_ts, pdus, rejected })
    };
    let read = read_as_member(&rooms, &room_id, &origin, read);
    Ok(read_limiter.in_turn(ReadKind::Small, read).await?)
}

/// The held events among `from` and their ancestors, the deepest first, never passing one in `seen`.
///
/// Rejected ones are included: others cite them, so the peer must judge them too.
pub(super) fn walk_back(
    view: &View,
    from: &[OwnedEventId],
    mut seen: HashSet<OwnedEventId>,
    limit: UInt,
) -> Result<Vec<Arc<Event>>> {
    let limit = usize::try_from(limit).unwrap_or(MAX_EVENTS).min(MAX_EVENTS);
    let (mut frontier, mut events) = (BTreeMap::new(), Vec::<Arc<Event>>::new());
    while events.len() < limit {
        let reached = events.last().map_or(from, |event| event.prev_events());
        for id in reached.iter().filter(|&id| seen.insert(id.clone())) {
            frontier.extend(view.find(id)?.map(|event| ((event.depth(), event.index), event)));
        }
        let Some((_, deepest)) = frontier.pop_last() else { break };
        events.push(deepest);
    }
    Ok(events)
}

/// What a server may not read it gets redacted, so that its graph still has no hole. Of a message
/// that has no place here yet we cannot say, and a redacted copy might be kept for good.
pub(super) fn as_seen_by(
    view: &View,
    server: &ServerName,
    event: Arc<Event>,
) -> Result<Option<Box<RawValue>>> {
    if view.server_may_see(server, &event)? {
        return Ok(Some(view.shown(event)?.event.json().to_owned()));
    }
    let standing = view.meta(event.index)?;
    let is_judged =
        standing.log_index.is_some() || standing.supplied_state.is_some() || standing.is_rejected();
    Ok(is_judged.then(|| event.redacted(view.version()).json().to_owned()))
}
