//! Reading a room's state and members. No list is ever made from a partial state (ruling 7).

use std::sync::Arc;

use http::{StatusCode, header::USER_AGENT};
use ruma::{
    api::{
        client::{
            membership::{get_member_events::v3 as members, joined_members::v3 as joined_members},
            state::{
                get_state_event_for_key::v3::{self as get_one, StateEventFormat},
                get_state_events::v3 as get_all,
            },
        },
        error::ErrorCode,
    },
    events::StateEventType,
};
use serde::Serialize;
use serde_json::value::to_raw_value;
use wade_graph::{Entry, Graph, Lookup, Membership, Prefix, Resolution, Slot, State};
use wade_http::{Incoming, JsonStream, MatrixError, Result};
use wade_rooms::{Mark, Room, Rooms, View};
use wade_store::Store;

use super::{StateWait, find, interim::FromState, not_in_room, settled};
use crate::{
    reading::{Context, JoinedMembers, Listing, Token, Viewer, stream},
    session::Session,
    settings::Settings,
    sync::LazyDevices,
};

pub(crate) async fn get_one(
    (rooms, state_wait): (Rooms, StateWait),
    session: Session,
    request: get_one::Request,
) -> Result<FromState<get_one::Response>> {
    let room = state_wait.find(&rooms, &request.room_id, &session.user_id).await?;
    FromState::of(&room, one_entry(state_wait, &room, session, request)).await
}

async fn one_entry(
    state_wait: StateWait,
    room: &Room,
    session: Session,
    request: get_one::Request,
) -> Result<get_one::Response> {
    let slot = Slot::new(&request.event_type.to_string(), &request.state_key);
    let mark = reach(room, &session, None).await?;
    let state = match room.read(move |view| view.lookup(mark.state, slot)).await? {
        Lookup::Unknown => full_state(state_wait, room, &session, None).await?,
        Lookup::Found(_) | Lookup::Absent => mark.state.known().into(),
    };
    room.read(move |view| {
        let event = match state.edits.get(&slot) {
            Some(edit) => edit.map(|entry| view.event(entry.event)).transpose()?,
            None => state.base.event(view, slot)?,
        };
        let event = event.ok_or_else(|| MatrixError::not_found("The room has no such state"))?;
        let event = Viewer::new(view, session)?.present_state(event)?;
        Ok(get_one::Response::new(match request.format {
            StateEventFormat::Event => to_raw_value(&event).map_err(MatrixError::internal)?,
            _ => event.content().to_owned(),
        }))
    })
    .await
}

pub(crate) async fn get_all(
    (rooms, state_wait): (Rooms, StateWait),
    session: Session,
    request: get_all::Request,
) -> Result<FromState<JsonStream>> {
    let room = state_wait.find(&rooms, &request.room_id, &session.user_id).await?;
    FromState::of(&room, async {
        let state = full_state(state_wait, &room, &session, None).await?;
        Ok(stream(list(&room, session, state, Prefix::ALL, |_| true).await?))
    })
    .await
}

pub(crate) async fn members(
    (store, rooms, state_wait, settings, lazy_devices): (
        Store,
        Rooms,
        StateWait,
        Arc<Settings>,
        LazyDevices,
    ),
    session: Session,
    members::Request { room_id, at, membership, not_membership, .. }: members::Request,
    incoming: Incoming,
) -> Result<FromState<JsonStream>> {
    #[derive(Serialize)]
    struct Response {
        chunk: Listing,
    }
    let is_wanted = move |entry: &Entry| {
        let actual = entry.membership.map(Membership::as_str);
        membership.as_ref().is_none_or(|only| actual == Some(only.as_str()))
            && not_membership.as_ref().is_none_or(|not| actual != Some(not.as_str()))
    };
    let room = state_wait.find(&rooms, &room_id, &session.user_id).await?;
    FromState::of(&room, async {
        let state =
            full_state(state_wait, &room, &session, Token::parse(at.as_deref(), &store)?).await?;
        // Nobody else is refused, since matrix-rust-sdk cannot look up one member without the list.
        if is_a_browser(&incoming) && lazy_devices.includes(&session) {
            let (is_wanted, most) = (is_wanted.clone(), settings.max_members_for_browsers);
            let state = state.base;
            room.read(move |view| refuse_a_crowd(view, state, is_wanted, most)).await?;
        }
        Ok(stream(Response {
            chunk: list(&room, session, state, Prefix::MEMBERS, is_wanted).await?,
        }))
    })
    .await
}

fn is_a_browser(incoming: &Incoming) -> bool {
    let agent = incoming.http().headers().get(USER_AGENT);
    agent.is_some_and(|agent| agent.as_bytes().starts_with(b"Mozilla/"))
}

/// A list of over `most` members would freeze a browser (ruling 7). It is needed all the same to encrypt,
/// or to know who reads a closed room.
fn refuse_a_crowd(
    view: &View,
    state: State,
    is_wanted: impl Fn(&Entry) -> bool,
    most: u32,
) -> Result<()> {
    let encryption = view.status().state.event(view, StateEventType::RoomEncryption)?;
    if encryption.is_some() || !view.is_public()? {
        return Ok(());
    }
    let mut wanted =
        state.entries(view, Prefix::MEMBERS).filter(|it| it.as_ref().map_or(true, &is_wanted));
    match wanted.nth(most as usize).transpose()? {
        None => Ok(()),
        Some(_) => {
            let why = format!(
                "This room has over {most} members, which is too many to list in a browser"
            );
            Err(MatrixError::new(StatusCode::FORBIDDEN, ErrorCode::TooLarge, why))
        }
    }
}

pub(crate) async fn joined_members(
    (rooms, state_wait): (Rooms, StateWait),
    mut session: Session,
    request: joined_members::Request,
) -> Result<FromState<JsonStream>> {
    #[derive(Serialize)]
    struct Response {
        joined: JoinedMembers,
    }
    let room = find(&rooms, &request.room_id).await?;
    // An application service may ask about a room that any of its users is in.
    if let Some(appservice) = session.appservice().cloned()
        && let Some(member) = room.read(move |view| appservice.a_member_of(view)).await?
    {
        session.user_id = member;
    }
    state_wait.require_joined(&room, &session.user_id).await?;
    FromState::of(&room, async {
        let state = full_state(state_wait, &room, &session, None).await?;
        let is_joined = |entry: &Entry| entry.membership == Some(Membership::Join);
        let joined = JoinedMembers(list(&room, session, state, Prefix::MEMBERS, is_joined).await?);
        Ok(stream(Response { joined }))
    })
    .await
}

async fn list(
    room: &Room,
    session: Session,
    Resolution { base, edits }: Resolution,
    within: Prefix,
    is_wanted: impl Fn(&Entry) -> bool + Send + 'static,
) -> Result<Listing> {
    room.read(move |view| {
        let mut events = Vec::new();
        for entry in base.entries(view, within) {
            let entry = Some(entry?).filter(|entry| !edits.contains_key(&entry.slot));
            events.extend(entry.filter(&is_wanted).map(|entry| entry.event));
        }
        let edited = edits.into_values().flatten().filter(|entry| within.contains(&entry.slot));
        events.extend(edited.filter(&is_wanted).map(|entry| entry.event));
        Ok(Listing::new(&Viewer::new(view, session)?, events, Context::Alone))
    })
    .await
}

/// Where the room stood at `at`, or as late as the user may know.
async fn reach(room: &Room, session: &Session, at: Option<Token>) -> Result<Mark> {
    let session = session.clone();
    room.read(move |view| {
        let viewer = Viewer::new(view, session)?;
        let reach = viewer.reach()?.ok_or_else(not_in_room)?;
        let asked = at.map(|at| mark_with_members(view, at)).transpose()?.flatten();
        match asked.filter(|asked| asked.log_end < reach.log_end) {
            None => Ok(reach),
            Some(asked) if viewer.may_see_state_at(asked)? => Ok(asked),
            Some(_) => Err(MatrixError::forbidden("You may not see the room as it was then")),
        }
    })
    .await
}

/// A timeline that begins with the create event has a `prev_batch` from before anybody had joined.
/// Clients ask for the members there, and are given the room as it was once its creator was in it.
fn mark_with_members(view: &View, at: Token) -> wade_rooms::Result<Option<Mark>> {
    match (at, at.mark(view)?) {
        (Token::Place(place, moment), Some(mark)) if mark.state.known() == State::EMPTY => {
            Token::Place(place.next().next(), moment).mark(view)
        }
        (Token::Page(bookmark, moment), _) => {
            mark_with_members(view, Token::Place(bookmark.at.anchor, moment))
        }
        (_, mark) => Ok(mark),
    }
}

async fn full_state(
    state_wait: StateWait,
    room: &Room,
    session: &Session,
    at: Option<Token>,
) -> Result<Resolution> {
    if let Some(state) = reach(room, session, at).await?.state.full() {
        return Ok(state.state().into());
    }
    state_wait.full_state(room).await?;
    // The correction may have changed what the user may know.
    let mark = reach(room, session, at).await?;
    match mark.state.full() {
        Some(state) => Ok(state.state().into()),
        None => Ok(room.read(move |view| settled::of_all_heads(view, mark.log_end)).await?),
    }
}
