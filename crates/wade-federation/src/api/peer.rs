//! The authenticated server behind a request.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use quick_cache::unsync::Cache;
use ruma::{OwnedServerName, ServerName, api::federation::authentication::ServerSignatures};
use tokio::{sync::Semaphore, task, time::Instant};
use wade_graph::VerifyKey;
use wade_http::{Caller, Incoming, MatrixError, Result, Satisfies};
use wade_limits::Payer;
use wade_net::XMatrix;
use wade_protocol::{ExtensionMode, digest::Landmark, manifest};
use wade_rooms::{Room, Rooms};

use super::Api;

/// Hashing and re-encoding more than this would hold up the other tasks on an async thread.
const MAX_INLINE_BYTES: usize = 128 * 1024;

/// More than the servers of the largest rooms.
const MEMBERS_REMEMBERED: usize = 8192;

/// For this long a server that has just joined may still be charged as a stranger.
const STRANGER_FOR: Duration = Duration::from_secs(1);

/// A server that signed the request, with a key that we have from it or from a notary.
#[derive(Clone, Debug)]
pub(crate) struct Peer(pub(crate) OwnedServerName);

impl Satisfies<ServerSignatures> for Peer {}

impl Caller<Api> for Peer {
    async fn authenticate(request: &Incoming, api: &Api) -> Result<Self> {
        let claim = XMatrix::of(request.http())
            .ok_or_else(|| MatrixError::unauthorized("No valid X-Matrix Authorization header"))?;
        let us = &api.identity.server_name;
        if claim.destination.as_ref().is_some_and(|destination| destination != us) {
            return Err(MatrixError::unauthorized(format!("This server is {us}")));
        }
        if claim.origin == *us {
            return Err(MatrixError::unauthorized("A server does not federate with itself"));
        }

        let held = api.keys.request_key(&claim.origin, &claim.key_id);
        if !api.callers.signed(&claim, request, us, held).await? {
            // Asked even if we hold the key: a reinstalled server may have reused its ID.
            let fresh = api
                .keys
                .refresh_request_key(&claim.origin, &claim.key_id, Some(request.address()))
                .await;
            if !api.callers.signed(&claim, request, us, fresh.filter(|_| fresh != held)).await? {
                return Err(MatrixError::unauthorized(match fresh {
                    Some(_) => "The signature is wrong".to_owned(),
                    None => format!("The key {} of {} is unavailable", claim.key_id, claim.origin),
                }));
            }
        }
        api.delivery.heard_from(&claim.origin);
        Ok(Self(claim.origin))
    }

    fn payer(&self, api: &Api) -> Option<Payer> {
        api.callers.is_member(&self.0).then(|| Payer::Member(self.0.clone()))
    }
}

/// What it takes to tell who is calling, and whether it is a stranger. Clones share it.
#[derive(Clone)]
pub(crate) struct Callers {
    rooms: Rooms,
    last_searches: Arc<Mutex<Cache<OwnedServerName, Search>>>,
    /// Large bodies are checked one at a time, so that strangers cannot take more than one core.
    /// The queue is short and fair, since all who wait hold leases on
    /// [`wade_limits::strangers::UNAUTHENTICATED_BYTES`], which takes under a second to check.
    checking: Arc<Semaphore>,
}

/// What came of looking through all rooms for a server, which is too slow for every request.
enum Search {
    FoundIn(Room),
    NotFoundAt(Instant),
}

impl Callers {
    pub(crate) fn new(rooms: Rooms) -> Self {
        let last_searches = Arc::new(Cache::new(MEMBERS_REMEMBERED).into());
        Self { rooms, last_searches, checking: Semaphore::new(1).into() }
    }

    /// Whether `server` is in any room that we are in.
    pub(crate) fn is_member(&self, server: &ServerName) -> bool {
        let is_shared = |room: &Room| {
            let status = room.watch();
            let status = status.borrow();
            status.is_live() && status.destinations.contains(server)
        };
        match self.last_searches.lock().get(server) {
            Some(Search::FoundIn(room)) if is_shared(room) => return true,
            Some(Search::NotFoundAt(then)) if then.elapsed() < STRANGER_FOR => return false,
            _ => {}
        }
        let found = self.rooms.all().into_iter().find(is_shared);
        let is_found = found.is_some();
        let search = found.map_or_else(|| Search::NotFoundAt(Instant::now()), Search::FoundIn);
        self.last_searches.lock().insert(server.to_owned(), search);
        is_found
    }

    /// Whether `key` signed the request.
    async fn signed(
        &self,
        claim: &XMatrix,
        request: &Incoming,
        us: &OwnedServerName,
        key: Option<VerifyKey>,
    ) -> Result<bool> {
        let Some(key) = key else { return Ok(false) };
        if request.http().body().len() <= MAX_INLINE_BYTES {
            return Ok(claim.holds(request.http(), us, key));
        }
        let turn = self.checking.clone().acquire_owned().await.map_err(MatrixError::internal)?;
        let (claim, request, us) = (claim.clone(), request.http().clone(), us.clone());
        let check = move || {
            let _turn = turn;
            claim.holds(&request, &us, key)
        };
        task::spawn_blocking(check).await.map_err(MatrixError::internal)
    }
}

/// A peer, and the landmark that its request names.
pub(crate) struct PeerAt(pub(crate) Peer, pub(crate) Option<Landmark>);

impl Satisfies<ServerSignatures> for PeerAt {}

impl Caller<Api> for PeerAt {
    async fn authenticate(request: &Incoming, api: &Api) -> wade_http::Result<Self> {
        let query =
            request.http().uri().query().filter(|_| api.extension_mode == ExtensionMode::Extended);
        Ok(Self(Peer::authenticate(request, api).await?, query.and_then(Landmark::in_query)))
    }

    fn payer(&self, api: &Api) -> Option<Payer> {
        self.0.payer(api)
    }
}

/// The caller of `/state_ids`.
pub(crate) struct Asker {
    pub(crate) peer: PeerAt,
    pub(crate) wants_manifest: bool,
}

impl Satisfies<ServerSignatures> for Asker {}

impl Caller<Api> for Asker {
    async fn authenticate(request: &Incoming, api: &Api) -> wade_http::Result<Self> {
        let query =
            request.http().uri().query().filter(|_| api.extension_mode == ExtensionMode::Extended);
        let wants_manifest =
            query.unwrap_or_default().split('&').any(|pair| pair == manifest::PARAMETER);
        Ok(Self { peer: PeerAt::authenticate(request, api).await?, wants_manifest })
    }

    fn payer(&self, api: &Api) -> Option<Payer> {
        self.peer.payer(api)
    }
}
