//! The way from a request's head to an authenticated caller, which costs little until it ends well.
//!
//! A caller whose proof is in the head is authenticated before any of the body is read. A server's
//! signature covers the body, so that is read first, on a lease from the strangers' budget, and the
//! lease may be revoked at any moment until the signature has been checked.

use std::time::Duration;

use axum::body::{Body, HttpBody};
use http::StatusCode;
use http_body_util::BodyExt;
use ruma::api::error::ErrorCode;
use tokio::time;
use tokio_util::sync::CancellationToken;
use wade_limits::{Lease, Leases, Payer};

use crate::{Caller, Connection, Incoming, MatrixError, Result};

/// How long a caller may take over sending a body.
const BODY_TIMEOUT: Duration = Duration::from_secs(120);

/// How long we go on reading a body that has been refused.
const DISCARD_TIMEOUT: Duration = Duration::from_secs(2);

/// A request that may go to its handler.
pub(crate) struct Admitted<C> {
    pub(crate) caller: C,
    pub(crate) request: Incoming,
    pub(crate) payer: Payer,
    /// To be held until the handler ends.
    pub(crate) claim: crate::connection::Handling,
}

/// Authenticates the caller, and adds `body` to `request`, which has only its head so far.
pub(crate) async fn admit<S, C: Caller<S>>(
    state: &S,
    connection: &Connection,
    request: Incoming,
    mut body: Body,
    body_limit: usize,
) -> Result<Admitted<C>> {
    let outcome = try_admit(state, connection, request, &mut body, body_limit).await;
    if outcome.is_err() {
        discard(&mut body).await;
    }
    outcome
}

/// Reads what is left of a refused body. Closing a socket with unread data in it resets it, and the
/// caller would lose our answer.
pub(crate) async fn discard(body: &mut Body) {
    let reading = async { while let Some(Ok(_)) = body.frame().await {} };
    time::timeout(DISCARD_TIMEOUT, reading).await.ok();
}

async fn try_admit<S, C: Caller<S>>(
    state: &S,
    connection: &Connection,
    mut request: Incoming,
    body: &mut Body,
    body_limit: usize,
) -> Result<Admitted<C>> {
    let stranger = Payer::Stranger(request.address());
    let payer_for = |caller: Option<&C>| {
        caller.and_then(|caller| caller.payer(state)).unwrap_or_else(|| stranger.clone())
    };
    let known = if C::NEEDS_BODY { None } else { Some(C::authenticate(&request, state).await?) };

    let (payer, revoked) = (payer_for(known.as_ref()), CancellationToken::new());
    let budget = connection.arriving_bytes(&payer);
    let mut buffer = Buffer { budget, payer, revoked: &revoked, lease: None, bytes: Vec::new() };
    let has_body = !body.is_end_stream();
    let arrival = revoked.run_until_cancelled(async {
        time::timeout(BODY_TIMEOUT, buffer.fill(body, body_limit)).await.map_err(too_slow)??;
        request.set_body(std::mem::take(&mut buffer.bytes).into());
        match known {
            Some(caller) if has_body => caller.recheck(&request, state).await.map(|()| caller),
            Some(caller) => Ok(caller),
            None => C::authenticate(&request, state).await,
        }
    });
    let caller = arrival.await.ok_or_else(|| budget.exceeded())??;

    let payer = payer_for(Some(&caller));
    let claim = connection.admit(&payer, request.http().body().len())?;
    Ok(Admitted { caller, request, payer, claim })
}

/// A body as far as it has arrived, and the lease that pays for its memory.
struct Buffer<'a> {
    budget: &'a Leases<Payer>,
    payer: Payer,
    revoked: &'a CancellationToken,
    lease: Option<Lease<Payer>>,
    bytes: Vec<u8>,
}

impl Buffer<'_> {
    async fn fill(&mut self, body: &mut Body, limit: usize) -> Result<()> {
        let too_large = || MatrixError::too_large(format!("The body is over {limit} bytes"));
        let declared = body.size_hint().exact().map(|n| usize::try_from(n).unwrap_or(usize::MAX));
        if declared > Some(limit) {
            return Err(too_large());
        }
        while let Some(frame) = body.frame().await {
            let frame = frame.map_err(|e| MatrixError::bad_request(ErrorCode::Unknown, e))?;
            let chunk = frame.into_data().unwrap_or_default();
            let length = self.bytes.len() + chunk.len();
            if length > limit {
                return Err(too_large());
            }
            if length > self.bytes.capacity() {
                self.grow_to(declared.unwrap_or(limit).min(2 * length).max(length))?;
            }
            self.bytes.extend_from_slice(&chunk);
        }
        Ok(())
    }

    /// Memory is charged as the bytes come, so that merely declaring a large body displaces nobody.
    fn grow_to(&mut self, capacity: usize) -> Result<()> {
        self.lease = None;
        self.lease = Some(self.budget.take(self.payer.clone(), capacity, self.revoked));
        if self.revoked.is_cancelled() {
            return Err(self.budget.exceeded().into());
        }
        self.bytes.reserve_exact(capacity - self.bytes.len());
        Ok(())
    }
}

fn too_slow(_: time::error::Elapsed) -> MatrixError {
    let status = StatusCode::REQUEST_TIMEOUT;
    MatrixError::new(status, ErrorCode::Unknown, "The body took too long to arrive")
}
