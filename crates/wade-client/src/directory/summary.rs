//! The summary that a client shows when its user follows a link to a room.

use ruma::api::client::room::get_summary::v1 as get_summary;
use serde::Serialize;
use wade_directory::{Asker, Directory, Summary};
use wade_graph::Membership;
use wade_http::{Incoming, Json, MatrixError, Result};

use crate::{lookups::Enquirer, rooms::Aliases};

/// The second of MSC3266's paths, which ruma does not know and matrix-js-sdk asks first.
pub(crate) const UNSTABLE_PATH: &str =
    "/_matrix/client/unstable/im.nheko.summary/summary/{room_id_or_alias}";

#[derive(Serialize)]
pub(crate) struct Response {
    #[serde(flatten)]
    summary: Summary,
    #[serde(skip_serializing_if = "Option::is_none")]
    membership: Option<&'static str>,
}

pub(crate) async fn summary(
    (directory, aliases): (Directory, Aliases),
    enquirer: Enquirer,
    request: get_summary::Request,
) -> Result<Json<Response>> {
    let asker = enquirer.user_id().cloned().map_or(Asker::Anonymous, Asker::User);
    if asker == Asker::Anonymous && aliases.is_remote(&request.room_id_or_alias) {
        return Err(MatrixError::not_found("Log in to look up another server's alias"));
    }
    let (room_id, via) = aliases.locate(enquirer, request.room_id_or_alias, request.via).await?;
    let summary = directory.summary(&room_id, &via, &asker).await?;
    let membership = directory.membership(&asker, &room_id).await?.unwrap_or(Membership::Leave);
    let membership = (asker != Asker::Anonymous).then(|| membership.as_str());
    Ok(Json(Response { summary, membership }))
}

pub(crate) async fn unstable_summary(
    parts: (Directory, Aliases),
    enquirer: Enquirer,
    request: Incoming,
) -> Result<Json<Response>> {
    summary(parts, enquirer, request.parse()?).await
}
