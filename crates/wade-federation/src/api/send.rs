//! `PUT /send`: a transaction from another server.

use std::time::Duration;

use ruma::{
    OwnedEventId, OwnedServerName,
    api::federation::transactions::send_transaction_message::v1 as send, serde::Raw,
};
use serde_json::{Value, json, value::RawValue};
use wade_delivery::{
    inbound::{Inbox, Report},
    repair::Repair,
};
use wade_edus::{EduHandlers, MAX_EDUS};
use wade_http::{Json, MatrixError};
use wade_limits::Address;
use wade_protocol::digest::Landmark;
use wade_resync::cross_check::digests::{Digests, Receipt};
use wade_rooms::Error;

use super::{gate::Denial, peer::PeerAt};

const MAX_PDUS: usize = 50;
const RETRY_AFTER: Duration = Duration::from_secs(1);

/// Takes the transaction, and then compares state digests if its sender asks for that.
pub(crate) async fn send(
    (inbox, edu_handlers, digests, repair): (Inbox, EduHandlers, Digests, Repair),
    (PeerAt(peer, landmark), address): (PeerAt, Address),
    request: send::Request,
) -> wade_http::Result<Json<Receipt>> {
    // A busy room has hundreds under way, and one that waits is followed by a fuller one.
    wade_tasks::give_way(true);
    check_counts(request.pdus.len(), request.edus.len())?;
    repair.note_transaction(&request.pdus, &peer.0).await;
    let report = take_events(&inbox, request.pdus, &peer.0, address).await;
    let edus = Vec::from_iter(request.edus.into_iter().map(Raw::into_json));
    take_edus(&inbox, &edu_handlers, edus, &peer.0).await?;
    let report = report?;
    let was_taken = |landmark: &Landmark| report.get(&landmark.event).is_some_and(Result::is_ok);
    let digest = match landmark.filter(was_taken) {
        Some(landmark) => Box::pin(digests.compare(&peer.0, landmark)).await?,
        None => None,
    };
    Ok(Json(Receipt { pdus: report.into_iter().map(render).collect(), digest }))
}

pub(super) fn check_counts(pdus: usize, edus: usize) -> wade_http::Result<()> {
    if pdus > MAX_PDUS || edus > MAX_EDUS {
        let limits = format!("A transaction has at most {MAX_PDUS} PDUs and {MAX_EDUS} EDUs");
        return Err(MatrixError::bad_json(limits));
    }
    Ok(())
}

pub(super) async fn take_events(
    inbox: &Inbox,
    pdus: Vec<Box<RawValue>>,
    origin: &OwnedServerName,
    address: Address,
) -> wade_http::Result<Report> {
    inbox.take_all(pdus, origin, address).await.map_err(|error| match error {
        Error::Busy => MatrixError::limit_exceeded(RETRY_AFTER),
        Error::Store(error) => error.into(),
        error => MatrixError::internal(error),
    })
}

/// After the events, since an EDU may be about a user whose join is among them. They are taken
/// even if a room has refused its events, since a plain server may never send them again.
pub(super) async fn take_edus(
    inbox: &Inbox,
    handlers: &EduHandlers,
    edus: Vec<Box<RawValue>>,
    origin: &OwnedServerName,
) -> wade_http::Result<()> {
    if edus.is_empty() {
        return Ok(());
    }
    inbox.look_for_lost_rooms(&edus, origin);
    Box::pin(inbox.look_for_a_failed_invite(&edus, origin)).await.map_err(Denial::from)?;
    Box::pin(handlers.dispatch(origin, edus)).await
}

pub(super) fn render((id, taken): (OwnedEventId, Result<(), String>)) -> (OwnedEventId, Value) {
    (id, taken.err().map_or(json!({}), |error| json!({ "error": error })))
}
