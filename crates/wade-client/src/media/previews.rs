//! Previews of links. `ts` is ignored, since only the latest preview of a link is kept.

#![allow(deprecated, reason = "the endpoint from before Matrix 1.11 is served for old clients")]

use http::StatusCode;
use ruma::{
    api::{
        client::{
            authenticated_media::get_media_preview::v1 as preview,
            media::get_media_preview::v3 as deprecated_preview,
        },
        error::ErrorCode,
    },
    serde::JsonObject,
};
use wade_http::{Json, MatrixError, Result};
use wade_media::Previews;

use crate::session::Session;

pub(crate) async fn get(
    previews: Option<Previews>,
    session: Session,
    request: preview::Request,
) -> Result<Json<JsonObject>> {
    let why = "This server does not preview links";
    let previews = previews
        .ok_or_else(|| MatrixError::new(StatusCode::NOT_FOUND, ErrorCode::Unrecognized, why))?;
    previews.get(&request.url, &session.user_id).await.map(Json)
}

pub(crate) async fn get_deprecated(
    previews: Option<Previews>,
    session: Session,
    request: deprecated_preview::Request,
) -> Result<Json<JsonObject>> {
    get(previews, session, preview::Request::new(request.url)).await
}
