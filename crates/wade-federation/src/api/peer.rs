//! The authenticated server behind a request.

use std::sync::Arc;

use futures_util::future::OptionFuture;
use http::StatusCode;
use ruma::{
    OwnedServerName,
    api::{error::ErrorCode, federation::authentication::ServerSignatures},
};
use tokio::{sync::Semaphore, task};
use wade_graph::VerifyKey;
use wade_http::{Caller, Incoming, MatrixError, Result, Satisfies};
use wade_limits::{Address, Payer};
use wade_net::XMatrix;
use wade_protocol::{ExtensionMode, digest::Landmark, manifest};

use super::Api;

/// Hashing and re-encoding more than this would hold up the other tasks on an async thread.
const MAX_INLINE_BYTES: usize = 128 * 1024;

/// A server that signed the request, with a key that we have from it or from a notary.
#[derive(Clone, Debug)]
pub(crate) struct Peer(pub(crate) OwnedServerName);

impl Satisfies<ServerSignatures> for Peer {}

impl Peer {
    /// Who `request` says that it is from, if we would talk to them.
    pub(super) fn claimed_by(request: &Incoming, api: &Api) -> Result<XMatrix> {
        let claim = XMatrix::of(request.http())
            .ok_or_else(|| MatrixError::unauthorized("No valid X-Matrix Authorization header"))?;
        let us = &api.identity.server_name;
        if claim.destination.as_ref().is_some_and(|destination| destination != us) {
            return Err(MatrixError::unauthorized(format!("This server is {us}")));
        }
        if claim.origin == *us {
            return Err(MatrixError::unauthorized("A server does not federate with itself"));
        }
        if !api.servers.allows(&claim.origin) {
            return Err(MatrixError::forbidden("This server does not federate with yours"));
        }
        Ok(claim)
    }

    pub(super) async fn proven<F: Future<Output = Result<bool>>>(
        claim: &XMatrix,
        address: Address,
        api: &Api,
        is_signed_by: impl Fn(VerifyKey) -> F,
    ) -> Result<Self> {
        let XMatrix { origin, key_id, .. } = claim;
        let check = |key: Option<VerifyKey>| OptionFuture::from(key.map(&is_signed_by));
        let held = api.keys.request_key(origin, key_id);
        if check(held).await.transpose()? != Some(true) {
            // Asked even if we hold the key: a reinstalled server may have reused its ID.
            // Boxed, like other rare steps, since every request pays for the size of this future.
            let fresh = Box::pin(api.keys.refresh_request_key(origin, key_id, Some(address))).await;
            if check(fresh.filter(|_| fresh != held)).await.transpose()? != Some(true) {
                // Synapse repeats a request that gets 503. After a 401 it sends nothing for ten minutes.
                if api.keys.is_late(origin) {
                    let message = format!("The key {key_id} of {origin} has yet to come");
                    let status = StatusCode::SERVICE_UNAVAILABLE;
                    return Err(MatrixError::new(status, ErrorCode::Unknown, message));
                }
                return Err(MatrixError::unauthorized(match fresh {
                    Some(_) => "The signature is wrong".to_owned(),
                    None => format!("The key {key_id} of {origin} is unavailable"),
                }));
            }
        }
        api.delivery.heard_from(origin);
        Ok(Self(origin.clone()))
    }
}

impl Caller<Api> for Peer {
    async fn authenticate(request: &Incoming, api: &Api) -> Result<Self> {
        let (claim, us) = (Self::claimed_by(request, api)?, &api.identity.server_name);
        let is_signed_by = |key| api.request_checker.signed(&claim, request, us, key);
        Self::proven(&claim, request.address(), api, is_signed_by).await
    }

    fn payer(&self, api: &Api) -> Option<Payer> {
        (!api.rooms.is_stranger(&self.0)).then(|| Payer::Member(self.0.clone()))
    }
}

/// Checks the signatures of requests. Clones share their turns.
#[derive(Clone)]
pub(crate) struct RequestChecker {
    /// Large bodies are checked one at a time, so that strangers cannot take more than one core.
    /// The queue is short and fair, since all who wait hold leases on
    /// [`wade_limits::strangers::UNAUTHENTICATED_BYTES`], which takes under a second to check.
    checking: Arc<Semaphore>,
}

impl RequestChecker {
    pub(crate) fn new() -> Self {
        Self { checking: Semaphore::new(1).into() }
    }

    /// Whether `key` signed the request.
    async fn signed(
        &self,
        claim: &XMatrix,
        request: &Incoming,
        us: &OwnedServerName,
        key: VerifyKey,
    ) -> Result<bool> {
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
