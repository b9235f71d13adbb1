//! Whole states and auth chains.

use std::{io::Write, sync::Arc};

use ruma::{
    EventId, OwnedEventId, RoomId, ServerName,
    api::federation::{
        authorization::get_event_authorization::v1 as event_auth,
        event::{get_room_state::v1 as state, get_room_state_ids::v1 as state_ids},
    },
};
use serde_json::json;
use wade_graph::{Event, EventHash, EventIndex, FullState, Prefix};
use wade_http::{JsonStream, MatrixError};
use wade_protocol::{
    digest::{Difference, MAX_CHANGES},
    states::{self, SharedState},
};
use wade_resync::{
    snapshot::{Offer, Snapshots},
    state_digest::difference_since,
};
use wade_rooms::{Error, Rooms, StateAccess, View};

use super::{
    Streams,
    gate::{Result, not_a_member, read_as_member, read_event},
    large_answer::{Interrupted, Length, write_events},
    peer::{Asker, Peer, PeerAt},
    read_limiter::{ReadKind, ReadLimiter},
};

pub(crate) async fn state(
    (rooms, streams): (Rooms, Streams),
    Peer(origin): Peer,
    request: state::Request,
) -> wade_http::Result<JsonStream> {
    let (access, state) = state_for(&rooms, &request.room_id, &origin, request.event_id).await?;
    let write = move |out: &mut dyn Write| {
        let view = access.view();
        let events = events_of(view, state)?;
        write!(out, "{{")?;
        write_events(out, "auth_chain", &access, view.auth_chain(events.iter().copied())?)?;
        write!(out, ",")?;
        write_events(out, "pdus", &access, events)?;
        Ok(write!(out, "}}")?)
    };
    Ok(streams.turn(&request.room_id, &origin, Length::WholeState).await.answer(write))
}

pub(crate) async fn state_ids(
    (rooms, streams, snapshots): (Rooms, Streams, Snapshots),
    Asker { peer: PeerAt(Peer(origin), landmark), wants_manifest }: Asker,
    request: state_ids::Request,
) -> wade_http::Result<JsonStream> {
    let (access, state) = state_for(&rooms, &request.room_id, &origin, request.event_id).await?;
    let view = access.view().clone();
    // The short cut leads to events that a removed server may not have.
    let is_member = view.status().destinations.contains(&origin);
    // A newcomer's state is as doubtful as the one that it is told.
    let doubt = view.status().keyless_from(&origin).filter(|_| wants_manifest && is_member);
    let doubt = doubt.map(|depth| format!(r#""org.riverbendcommons.keyless_from":{depth},"#));
    let opening = format!("{{{}", doubt.unwrap_or_default());
    if let Some(landmark) = landmark.filter(|_| is_member) {
        let diff = move |view: &View, _: &_| Ok(difference_since(view, &landmark, state)?);
        if let Some(difference) = read_as_member(&rooms, &request.room_id, &origin, diff).await? {
            let answer = json!({ "org.riverbendcommons.difference": difference });
            let write = move |out: &mut dyn Write| Ok(write!(out, "{answer}")?);
            return Ok(streams.turn(&request.room_id, &origin, Length::Modest).await.answer(write));
        }
    }
    if let Some(room) = rooms.get(&request.room_id).filter(|_| wants_manifest) {
        match snapshots.offer(&room, state, origin.clone()).await.map_err(MatrixError::internal)? {
            Offer::Manifest(manifest) => {
                let write = move |out: &mut dyn Write| {
                    write!(out, r#"{opening}"org.riverbendcommons.checkpoint":"#)?;
                    serde_json::to_writer(&mut *out, &manifest)?;
                    Ok(write!(out, "}}")?)
                };
                return Ok(streams
                    .turn(&request.room_id, &origin, Length::Modest)
                    .await
                    .answer(write));
            }
            Offer::Nothing => return Err(not_a_member().into()),
            Offer::List => {}
        }
    }
    let write = move |out: &mut dyn Write| {
        let mut events = Vec::new();
        write!(out, r#"{opening}"pdu_ids":["#)?;
        let entries = state.entries(&view, Prefix::ALL);
        write_ids(out, entries.map(|entry| Ok(entry.inspect(|e| events.push(e.event))?.hash)))?;
        write!(out, r#"],"auth_chain_ids":["#)?;
        write_ids(out, view.hashes(view.auth_chain(events)?)?.into_iter().map(Ok))?;
        Ok(write!(out, "]}}")?)
    };
    Ok(streams.turn(&request.room_id, &origin, Length::WholeState).await.answer(write))
}

pub(crate) async fn states(
    (rooms, read_limiter): (Rooms, ReadLimiter),
    Peer(origin): Peer,
    states::Request { room_id, landmark, events, .. }: states::Request,
) -> wade_http::Result<states::Response> {
    let read = move |view: &View, _: &_| {
        view.status().state.full().ok_or(Error::PartialState)?;
        let (mut alike, mut guessed) = (Vec::<(_, Vec<_>)>::new(), Vec::new());
        for id in events.into_iter().take(states::MAX_EVENTS) {
            let standing = view.find(&id)?.map(|event| view.meta(event.index)).transpose()?;
            if let Some(state) = standing.and_then(|standing| standing.state_before()?.full()) {
                if standing.is_some_and(|it| it.state_for_reading().known() != it.state_before()) {
                    guessed.push(id.clone());
                }
                match alike.iter_mut().find(|(same, _)| *same == state) {
                    Some((_, before)) => before.push(id),
                    None => alike.push((state, vec![id])),
                }
            }
        }
        // The whole answer may cost about what one difference may. The first that were asked for come first.
        let (mut states, mut changes) = (Vec::new(), 0);
        for (state, before) in alike {
            let mut difference = None;
            if changes < MAX_CHANGES {
                difference = difference_since(view, &landmark, state)?;
                changes += difference.as_ref().map_or(MAX_CHANGES, Difference::changes);
            }
            states.push(SharedState { before, difference });
        }
        Ok(states::Response { states, guessed })
    };
    Ok(read_limiter
        .in_turn(ReadKind::Small, read_as_member(&rooms, &room_id, &origin, read))
        .await?)
}

pub(crate) async fn event_auth(
    (rooms, streams): (Rooms, Streams),
    Peer(origin): Peer,
    request: event_auth::Request,
) -> wade_http::Result<JsonStream> {
    let find = |view: &View, server: &_, id: &_| access_at(view, server, id);
    let (access, event) =
        read_event(&rooms, &request.room_id, &origin, request.event_id, find).await?;
    let write = move |out: &mut dyn Write| {
        let view = access.view();
        let chain =
            view.auth_chain([event])?.filter(|&it| !view.is_discredited(it).unwrap_or(true));
        write!(out, "{{")?;
        write_events(out, "auth_chain", &access, chain)?;
        Ok(write!(out, "}}")?)
    };
    Ok(streams.turn(&request.room_id, &origin, Length::AuthChain).await.answer(write))
}

async fn state_for(
    rooms: &Rooms,
    room: &RoomId,
    origin: &ServerName,
    event: OwnedEventId,
) -> Result<(StateAccess, FullState)> {
    let read = |view: &View, server: &_, id: &_| {
        let (access, event) = access_at(view, server, id)?;
        if view.is_set_aside_on_a_guess(event)? {
            return Err(unknown_state().into());
        }
        Ok((access, state_before(view, event)?))
    };
    read_event(rooms, room, origin, event, read).await
}

fn access_at(view: &View, server: &ServerName, id: &EventId) -> Result<(StateAccess, EventIndex)> {
    let event = held(view, id)?.index;
    Ok((view.state_access(server, Some(event))?.ok_or_else(not_a_member)?, event))
}

pub(super) fn held(view: &View, id: &EventId) -> Result<Arc<Event>> {
    Ok(view.find(id)?.ok_or_else(|| MatrixError::not_found("No such event is held here"))?)
}

pub(super) fn state_before(view: &View, event: EventIndex) -> Result<FullState> {
    // A state that a peer supplied is passed on only once the room has checked it.
    if view.status().state.is_partial() {
        return Err(Error::PartialState.into());
    }
    match view.meta(event)?.state_before().and_then(|state| state.full()) {
        Some(state) => Ok(state),
        None => Ok(view.state_before_join_parent(event)?.ok_or_else(unknown_state)?),
    }
}

fn unknown_state() -> MatrixError {
    MatrixError::not_found("The state at that event is not known here")
}

/// In ascending order, which is the fastest to read and puts auth events first.
pub(super) fn events_of(view: &View, state: FullState) -> wade_rooms::Result<Vec<EventIndex>> {
    let events = state.entries(view, Prefix::ALL).map(|entry| Ok(entry?.event));
    let mut events = events.collect::<wade_rooms::Result<Vec<_>>>()?;
    events.sort_unstable();
    Ok(events)
}

fn write_ids(
    out: &mut dyn Write,
    hashes: impl Iterator<Item = wade_rooms::Result<EventHash>>,
) -> Result<(), Interrupted> {
    for (position, hash) in hashes.enumerate() {
        write!(out, r#"{}"{}""#, if position > 0 { "," } else { "" }, hash?.event_id())?;
    }
    Ok(())
}
