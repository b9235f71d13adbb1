//! A second-hand key verifies a new event only if it also fits what its server has signed in our
//! state (ruling 9).
//!
//! An honest witness contradicts an invented key only if it knows the server. But a signature fits
//! only one key, so the server's own member events are a veto that needs nobody's word.

use std::{collections::HashSet, sync::Arc};

use quick_cache::sync::Cache;
use ruma::{OwnedRoomId, OwnedServerName, ServerName};
use wade_graph::{Graph, Membership, Prefix, Unverified, VerifyKey};
use wade_rooms::{Result, Room, View};

use super::{Outcome, Refused, Verifier};
use crate::{
    WayIn,
    key_ring::{KeyUse, Provenance},
};

/// How many of a server's users are looked at, and how many member events of each.
const MEMBERS: usize = 16;
const EVENTS_EACH: usize = 4;
const REMEMBERED: usize = 4096;

/// A key of a server, in one participation in a room.
type Entry = (OwnedRoomId, u32, OwnedServerName, [u8; 32]);

/// The keys that have been found to fit. Clones share them.
#[derive(Clone)]
pub(super) struct FittingKeys(Arc<Cache<Entry, ()>>);

impl FittingKeys {
    pub(super) fn new() -> Self {
        Self(Cache::new(REMEMBERED).into())
    }

    /// Whether a second-hand `key` of `server` may verify `event`. This reads nothing from the store.
    pub(super) fn allow(
        &self,
        way: &WayIn,
        event: &Unverified,
        server: &ServerName,
        key: VerifyKey,
    ) -> bool {
        let Some(room) = room_to_fit(way) else { return true };
        way.is_parent_of_our_join(event) || self.0.contains_key(&entry(room, server, key))
    }
}

fn room_to_fit(way: &WayIn) -> Option<&Room> {
    way.room.as_ref().filter(|_| way.route.key_use() == KeyUse::NewEvents)
}

fn entry(room: &Room, server: &ServerName, key: VerifyKey) -> Entry {
    let participation = room.watch().borrow().log_end.participation();
    (room.id().to_owned(), participation, server.to_owned(), *key.as_bytes())
}

impl Verifier {
    /// Tries the second-hand keys that the `outcomes` are waiting for against the room's state.
    pub(super) async fn find_fitting_keys(&self, way: &WayIn, outcomes: &[Outcome]) {
        let Some(room) = room_to_fit(way) else { return };
        let mut tried = HashSet::new();
        for outcome in outcomes {
            let Err(Refused::KeyUnavailable { event, .. }) = outcome else { continue };
            let at = event.origin_server_ts();
            for signatures in event.required_signatures() {
                let server = signatures.server();
                let keys = Vec::from_iter(signatures.key_ids().filter_map(|id| {
                    self.keys.event_key(room.id(), server, id, at, KeyUse::NewEvents, way.asker())
                }));
                for (key, _) in keys.into_iter().filter(|(_, by)| *by == Provenance::Witnesses) {
                    let (entry, owner) = (entry(room, server, key), server.to_owned());
                    if tried.insert(entry.clone())
                        && room.read(move |view| fits(view, &owner, key)).await.unwrap_or(false)
                    {
                        self.fitting.0.insert(entry, ());
                    }
                }
            }
        }
    }
}

/// Whether `key` verifies one of the member events that `server` has signed, or there are none.
/// Partial state cannot tell that.
fn fits(view: &View, server: &ServerName, key: VerifyKey) -> Result<bool> {
    let Some(state) = view.latest_full_state()? else { return Ok(false) };
    let mut has_signed = false;
    for entry in state.entries(view, Prefix::server(server)).take(MEMBERS) {
        for event in view.member_line(view.event(entry?.event)?, EVENTS_EACH)? {
            if event.is_signed_by(view.version(), server, |_| Some(key)) {
                return Ok(true);
            }
            // A server signs the invites of its users too.
            has_signed |= event.sender().server_name() == server
                || event.membership() == Some(Membership::Invite);
        }
    }
    Ok(!has_signed)
}
