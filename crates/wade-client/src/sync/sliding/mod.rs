//! Simplified sliding sync (MSC4186), which Element X uses in place of `/sync`.
//!
//! A client asks for a window of its room list, and each room in it is brought up to date by the
//! same code as in `/sync`, from the position that the [`connection`] has for that room. So the order
//! of events, partial state and corrections are the same in both.
//!
//! [`lists`] selects the rooms, [`rooms`] makes their entries, and [`extensions`] adds the rest.

mod connection;
mod extensions;
mod filters;
mod lists;
mod request;
mod rooms;
mod saved;

use std::{collections::BTreeMap, sync::Arc};

use ruma::OwnedRoomId;
use serde::Serialize;
use wade_account_data::IgnoredUsers;
use wade_http::{Incoming, JsonStream, Result};
use wade_poll::{Poller, Snapshot};
use wade_store::{Store, change_index::Cursor};

pub(crate) use self::connection::Connections;
use self::{
    connection::{Connection, Pos},
    extensions::Extensions,
    filters::RoomFacts,
    lists::Selection,
    request::Request,
    rooms::RoomResult,
};
use super::{Sources, response::into_body};
use crate::{reading::Token, session::Session};

pub(crate) async fn sync(
    (store, poller, connections, sources): (Store, Poller, Connections, Arc<Sources>),
    session: Session,
    incoming: Incoming,
) -> Result<JsonStream> {
    let request = Arc::new(Request::parse(&store, session, &incoming)?);
    // It keeps one of the connection's buffers.
    drop(incoming);
    let Session { user_id, device_id, .. } = &request.session;
    let _syncing =
        Box::pin(sources.presence.syncing(user_id, device_id, request.presence.clone())).await?;
    if request.pos.is_none() {
        poller.wait_for_catch_up(user_id).await?;
    }
    let before = Box::pin(connections.recall((&store, &poller), &request)).await?;
    let mut poll = poller.poll(user_id, Some(device_id), request.since(), request.timeout);
    // A request that asks for more than the last one may have an answer though nothing has changed.
    let mut may_wait = before.asked == Some(request.fingerprint())
        && request.is_level()
        && before.unsent_receipts_after.is_none();
    loop {
        let (asked, sources, mut after) = (request.clone(), sources.clone(), before.clone());
        let read = move |store: &Store, snapshot: &Snapshot| {
            let (is_empty, response) = answer(store, &sources, snapshot, &asked, &mut after)?;
            let events = response.rooms.values().map(RoomResult::event_count).sum();
            Ok((is_empty, into_body(response, events)?, after))
        };
        let (is_empty, body, mut after) = match may_wait {
            true => poll.next(read).await?,
            false => poll.now(read).await?,
        };
        if !is_empty || poll.has_expired() {
            Box::pin(saved::save(&store, &request, &before, &mut after)).await;
            connections.keep(&request, before, after);
            return Ok(body);
        }
        may_wait = true;
    }
}

/// It never repeats the request's `txn_id`. That would tell the client that we keep its parameters.
#[derive(Serialize)]
struct Response {
    pos: Pos,
    lists: BTreeMap<String, ListResult>,
    rooms: BTreeMap<OwnedRoomId, RoomResult>,
    extensions: Extensions,
}

#[derive(Serialize)]
struct ListResult {
    count: usize,
}

/// What all parts of one answer share.
struct Context<'c> {
    store: &'c Store,
    sources: &'c Sources,
    snapshot: &'c Snapshot,
    request: &'c Request,
    since: Option<Cursor>,
    ignored: IgnoredUsers,
    facts: RoomFacts<'c>,
}

/// Brings `connection` up to the answer, and also says whether that has no news. This blocks.
fn answer(
    store: &Store,
    sources: &Sources,
    snapshot: &Snapshot,
    request: &Request,
    connection: &mut Connection,
) -> Result<(bool, Response)> {
    let ignored = sources.notifications.ignored_by(&request.session.user_id)?;
    let facts = RoomFacts::new(store, &request.session.user_id, &snapshot.rooms);
    let context =
        Context { store, sources, snapshot, request, since: request.since(), ignored, facts };
    let Selection { counts, rooms: selected } = Selection::of(&context, connection)?;
    connection.asked = Some(request.fingerprint());
    let mut rooms = rooms::results(&context, &selected, connection)?;
    let sticky = rooms.iter_mut().filter(|(_, room)| !room.sticky.is_empty());
    let sticky = sticky.map(|(id, room)| (id.clone(), std::mem::take(&mut room.sticky))).collect();
    let extensions = Extensions::of(&context, &selected, sticky, connection)?;
    let is_empty = rooms.is_empty()
        && extensions.is_empty()
        && connection.counts == counts
        && connection.unsent_receipts_after.is_none();

    let names = request.body.lists.keys().cloned();
    let lists = names.zip(&counts).map(|(name, &count)| (name, ListResult { count })).collect();
    (connection.id, connection.counts) = (rand::random(), counts);
    connection.saved = Some(saved::id_of(connection));
    let pos = connection.pos(Token::Stream(snapshot.now, snapshot.cursor.memory));
    Ok((is_empty, Response { pos, lists, rooms, extensions }))
}
