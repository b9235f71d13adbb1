//! `/sync`: for each room that has changed, the difference between two marks.
//!
//! A token is a stream position, and a room's mark at any position can be looked up. So an answer
//! needs nothing but the token to be right, however many were lost and whatever was restarted.
//! What is kept in memory only says where to look, so that a sync costs what changed.
//!
//! [`poll`] waits for a change. [`answer`] then sorts the changed rooms by membership, and [`room`]
//! makes one room's entry, from a [`timeline`], a [`state`] and a [`summary`].

mod account_data;
mod answer;
mod ask;
mod poll;
mod response;
mod room;
mod sent_members;
mod state;
mod subscriptions;
mod summary;
mod timeline;
mod user_rooms;

use std::sync::Arc;

use futures_util::future::join_all;
use ruma::api::{Metadata, client::sync::sync_events::v3::Request, path_builder::PathBuilder};
use wade_http::{Incoming, JsonStream, Result, Routes};
use wade_rooms::Rooms;
use wade_store::Store;

use self::{
    ask::{Ask, Style},
    sent_members::SentMembers,
};
pub(crate) use self::{poll::Poller, sent_members::SentMembersCache};
use crate::{filters::Filters, services::Services, session::Session};

pub(crate) fn routes(routes: Routes<Services>) -> Routes<Services> {
    let paths = Request::PATH_BUILDER.all_paths();
    paths.fold(routes, |routes, path| routes.serve_raw(Request::METHOD, path, sync))
}

async fn sync(
    (store, rooms, filters, poller, cache): (Store, Rooms, Filters, Poller, SentMembersCache),
    session: Session,
    incoming: Incoming,
) -> Result<JsonStream> {
    let ask = Arc::new(Ask::parse(&store, &filters, session, &incoming).await?);
    // A client with a token that we accept has seen nothing that we lack. One without may have.
    if ask.since.is_none() {
        let (known, _) = poller.rooms_of(&ask.session.user_id).await?;
        join_all(known.by_id.keys().map(|id| rooms.caught_up(id))).await;
    }
    let sent = match ask.omits_known_members() {
        true => cache.recall(&ask.session, ask.since),
        false => SentMembers::default(),
    };
    let (poll, mut seen) = (poller.poll(&ask.session, ask.timeout), ask.since);
    loop {
        let (asked, mut sent) = (ask.clone(), sent.clone());
        let read = poll.next(seen, move |store, snapshot| {
            let response = answer::answer(store, snapshot, &asked, &mut sent)?;
            Ok((response.is_empty(), response.into_body()?, snapshot.cursor, sent))
        });
        let (is_empty, body, next_batch, sent) = read.await?;
        if !is_empty || poll.has_expired() {
            cache.keep(&ask.session, next_batch, sent);
            return Ok(body);
        }
        seen = Some(next_batch);
    }
}
