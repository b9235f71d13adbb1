//! `/sync`: for each room that has changed, the difference between two marks.
//!
//! A token is a stream position, and a room's mark at any position can be looked up. So an answer
//! needs nothing but the token to be right, however many were lost and whatever was restarted.
//! What is kept in memory only says where to look, so that a sync costs what changed.
//!
//! [`wade_poll`] waits for a change. [`answer`] then visits the rooms that have changed, [`update`]
//! sorts each by membership, and [`room`] makes its entry from a [`timeline`], a [`state`] and a
//! [`summary`]. [`sliding`] sync shares everything from [`update`] down.

mod account_data;
mod answer;
mod ask;
mod echoes;
mod encryption;
mod held_back;
mod hidden_stay;
mod lazy_devices;
mod lost;
mod moderators;
mod outside;
mod presence;
mod receipts;
mod recounts;
mod redactions;
mod required_state;
mod response;
mod room;
mod sent_members;
pub(crate) mod sliding;
mod sources;
mod state;
mod summary;
mod timeline;
mod typing;
mod update;

use std::sync::Arc;

use ruma::api::client::sync::sync_events::v3::Request;
use wade_http::{Incoming, JsonStream, Result};
use wade_poll::{Poller, Snapshot};
use wade_store::Store;

use self::{
    ask::{Ask, Style},
    sent_members::SentMembers,
};
pub(crate) use self::{
    encryption::EncryptionSync, lazy_devices::LazyDevices, sent_members::SentMembersCache,
    sources::Sources,
};
use crate::{filters::Filters, session::Session};

type Services =
    (Store, Filters, Poller, SentMembersCache, (LazyDevices, Arc<crate::Settings>), Arc<Sources>);

pub(crate) async fn sync(
    (store, filters, poller, cache, (lazy_devices, settings), sources): Services,
    session: Session,
    request: Request,
    incoming: Incoming,
) -> Result<JsonStream> {
    let presence = request.set_presence.clone();
    // The request's head is dropped here, since it keeps one of the connection's buffers.
    let ask = Box::pin(async move {
        let ask = Ask::parse(&store, &filters, session, request, &incoming).await?;
        Result::<_>::Ok(Arc::new(Ask {
            crowd_above: Some(settings.max_members_for_browsers),
            ..ask
        }))
    });
    let ask = ask.await?;
    let Session { user_id, device_id, .. } = &ask.session;
    lazy_devices.record_sync(&ask.session, ask.is_lazy());
    let _syncing = Box::pin(sources.presence.syncing(user_id, device_id, presence)).await?;
    if ask.since.is_none() {
        poller.wait_for_catch_up(user_id).await?;
    } else if ask.is_lost() {
        poller.wait_for_old_disk(user_id).await?;
    }
    let sent = match ask.omits_known_members() {
        true => cache.recall(&ask.session, ask.since),
        false => SentMembers::default(),
    };
    let mut poll = poller.poll(user_id, Some(device_id), ask.since, ask.timeout);
    let mut is_due = ask.has_turned_lazy() || ask.held_back_by_synapse_after().is_some();
    loop {
        let (asked, sources, mut sent) = (ask.clone(), sources.clone(), sent.clone());
        let read = move |store: &Store, snapshot: &Snapshot| {
            let response = answer::answer(store, &sources, snapshot, &asked, &mut sent)?;
            let is_empty = response.is_empty();
            Ok((is_empty, response.into_body()?, snapshot.cursor, sent))
        };
        let (is_empty, body, next_batch, sent) = match std::mem::take(&mut is_due) {
            true => poll.now(read).await?,
            false => poll.next(read).await?,
        };
        if !is_empty || poll.has_expired() {
            cache.keep(&ask.session, next_batch, sent);
            return Ok(body);
        }
    }
}
