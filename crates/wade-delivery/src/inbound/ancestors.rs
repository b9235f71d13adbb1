//! Taking a stranger's transaction that lacks something, when there is no room for it to wait in.
//!
//! What strangers have pushed is never dropped, so one outsider can fill their pool for good. But an
//! event that lacks nothing needs no place there. So while the request is open we ask its sender for
//! the nearest ancestors, and take each as if it had been pushed first. A newcomer's join is among them,
//! or else its events cite that as an auth event, perhaps by way of some changes of name.

use ruma::{
    OwnedEventId, OwnedServerName,
    api::federation::event::{get_event, get_missing_events::v1::Request},
};
use serde::Deserialize;
use serde_json::value::RawValue;
use wade_keys::Route;
use wade_limits::{Address, strangers};
use wade_net::Limits;
use wade_rooms::{Room, View};

use super::{Inbox, Report, ids_in};

const MOST_ANCESTORS: u16 = 16;
const MOST_AUTH_EVENTS: usize = 8;

fn claimed_depth(pdu: &RawValue) -> Option<u64> {
    #[derive(Deserialize)]
    struct Place {
        depth: u64,
    }
    serde_json::from_str(pdu.get()).ok().map(|Place { depth }| depth)
}

async fn unknown_auth_event(room: &Room, pdu: &RawValue) -> Option<OwnedEventId> {
    #[derive(Deserialize)]
    struct Citations {
        auth_events: Vec<OwnedEventId>,
    }
    let Citations { auth_events } = serde_json::from_str(pdu.get()).ok()?;
    let find = move |view: &View| -> wade_rooms::Result<_> {
        for id in auth_events {
            if view.find(&id)?.is_none() {
                return Ok(Some(id));
            }
        }
        Ok(None)
    };
    room.read(find).await.ok()?
}

impl Inbox {
    /// `None` if `pdus` are still refused.
    pub(super) async fn take_after_ancestors(
        &self,
        room: &Room,
        pdus: Vec<Box<RawValue>>,
        origin: &OwnedServerName,
        address: Address,
    ) -> Option<Report> {
        let mut chain = Vec::new();
        while chain.len() < MOST_AUTH_EVENTS
            && let Some(cited) = unknown_auth_event(room, chain.last().or(pdus.first())?).await
            && let Some(event) = self.fetch_auth_event(cited, origin, address).await
        {
            chain.push(event);
        }
        for event in chain.into_iter().rev() {
            let alone =
                self.take(Route::Transaction, room.id().into(), vec![event.clone()], origin);
            if alone.await.is_err() {
                self.take_after_nearest(room, vec![event], origin, address).await;
            }
        }
        self.take_after_nearest(room, pdus, origin, address).await
    }

    async fn fetch_auth_event(
        &self,
        id: OwnedEventId,
        origin: &OwnedServerName,
        address: Address,
    ) -> Option<Box<RawValue>> {
        self.pushed_by_strangers.spend(&address, strangers::AUTH_EVENT_BYTES).ok()?;
        let (request, limits) =
            (get_event::v1::Request::new(id), Limits::up_to(strangers::AUTH_EVENT_BYTES));
        Some(self.peer_clients.transport.send_within(origin, request, limits).await.ok()?.pdu)
    }

    async fn take_after_nearest(
        &self,
        room: &Room,
        pdus: Vec<Box<RawValue>>,
        origin: &OwnedServerName,
        address: Address,
    ) -> Option<Report> {
        // Charging in advance also bounds the answers that are on their way.
        self.pushed_by_strangers.spend(&address, strangers::ANCESTORS_BYTES).ok()?;
        let id = room.id();
        // Our heads are not for a server that is outside the room.
        let first = ids_in(&[room.version()], id, pdus.get(..1)?);
        let mut request = Request::new(id.to_owned(), Vec::new(), first);
        request.limit = MOST_ANCESTORS.into();
        let limits = Limits::up_to(strangers::ANCESTORS_BYTES);
        let answer = self.peer_clients.transport.send_within(origin, request, limits).await;
        let mut ancestors = answer.ok()?.events;
        ancestors.truncate(MOST_ANCESTORS.into());
        ancestors.sort_by_cached_key(|pdu| claimed_depth(pdu));

        let take = |pdus| self.take(Route::Transaction, id.to_owned(), pdus, origin);
        for ancestor in ancestors {
            // One that is refused may not be needed.
            take(vec![ancestor]).await.ok();
        }
        take(pdus).await.ok()
    }
}
