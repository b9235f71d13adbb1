//! Taking a stranger's transaction that lacks something, when there is no room for it to wait in.
//!
//! What strangers have pushed is never dropped, so one outsider can fill their pool for good. But an
//! event that lacks nothing needs no place there. So while the request is open we ask its sender for
//! the nearest ancestors, and take each as if it had been pushed first. A newcomer's join is among them.

use ruma::{OwnedServerName, api::federation::event::get_missing_events::v1::Request};
use serde::Deserialize;
use serde_json::value::RawValue;
use wade_keys::Route;
use wade_limits::{Address, strangers};
use wade_net::Limits;
use wade_rooms::Room;

use super::{Inbox, Report, ids_in};

const MOST_ANCESTORS: u16 = 16;

fn claimed_depth(pdu: &RawValue) -> Option<u64> {
    #[derive(Deserialize)]
    struct Place {
        depth: u64,
    }
    serde_json::from_str(pdu.get()).ok().map(|Place { depth }| depth)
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
