//! Two paths for whatever supervises the server. Neither needs a token.

use std::sync::Arc;

use axum::{Json, Router, routing::get};
use http::StatusCode;
use ruma::api::error::ErrorCode;
use serde_json::json;
use wade_http::MatrixError;

use crate::tls::Presented;

/// 200 for as long as the process answers at all. Restart it if this fails.
const HEALTH_PATH: &str = "/_wade/health";
/// 200 if the process should be given traffic, and otherwise 503 with the reason.
pub(crate) const READINESS_PATH: &str = "/_wade/ready";

pub(crate) fn with_health(api: Router) -> Router {
    api.route(HEALTH_PATH, get(async || Json(json!({}))))
}

/// `presented` is `None` behind a reverse proxy, whose certificate is its own affair.
pub(crate) fn with_readiness(api: Router, presented: Option<Arc<Presented>>) -> Router {
    let readiness = async move || match presented.as_deref().map_or(Ok(()), Presented::check) {
        Ok(()) => Ok(Json(json!({}))),
        Err(why) => Err(MatrixError::new(StatusCode::SERVICE_UNAVAILABLE, ErrorCode::Unknown, why)),
    };
    api.route(READINESS_PATH, get(readiness))
}
