//! The requests that we make of an application service (Application Service API).

use std::time::Duration;

use bytes::Bytes;
use http::{
    Method, Request, Response, StatusCode,
    header::{AUTHORIZATION, CONTENT_TYPE},
};
use ruma::{TransactionId, UserId, api::error::ErrorCode};
use serde_json::{Value, json};
use tokio::time::Instant;
use wade_graph::escaping::{escape, unescape};
use wade_http::MatrixError;
use wade_net::{Limits, Url, check_receipt};
use wade_store::Store;

use crate::Appservice;

/// A bridge may create and fill a room before it answers, and some handle each event of a
/// transaction before they acknowledge it.
const LIMITS: Limits = Limits { timeout: Duration::from_secs(60), max_bytes: 1 << 20 };

/// Why an application service gave no successful answer.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Failure {
    #[error("its registration has no `url`")]
    NoUrl,
    #[error("it answered with status {}", .0.status().as_u16())]
    Refused(Box<Response<Bytes>>),
    #[error(transparent)]
    Network(#[from] wade_net::Error),
}

/// How a service has answered a body that it may never take.
pub(crate) enum Rejection {
    BadBody,
    /// That may also mean that something is away which the service needs for every item.
    InternalError,
}

impl Failure {
    pub(crate) fn rejection(&self) -> Option<Rejection> {
        let Self::Refused(answer) = self else { return None };
        match answer.status() {
            StatusCode::BAD_REQUEST | StatusCode::PAYLOAD_TOO_LARGE => Some(Rejection::BadBody),
            StatusCode::INTERNAL_SERVER_ERROR => Some(Rejection::InternalError),
            _ => None,
        }
    }
}

impl Appservice {
    /// Asks it to confirm that we can reach it, and says how long that took.
    pub async fn ping(&self, id: Option<&TransactionId>) -> Result<Duration, MatrixError> {
        let body = Value::from_iter(id.map(|id| ("transaction_id", json!(id)))).to_string();
        let started = Instant::now();
        let answer =
            async { self.request_receipt(Method::POST, self.url(&["ping"])?, &body).await };
        answer.await.map_err(ping_error)?;
        self.is_back.notify_one();
        Ok(started.elapsed())
    }

    /// Asks it about `user`, unless they have an account. It may create one before it answers.
    pub(crate) async fn provision(&self, store: &Store, user: &UserId) -> wade_store::Result<()> {
        let id = user.to_owned();
        if store.read(move |store| store.account(&id)).await?.is_none() {
            self.query(&["users", user.as_str()], &[]).await;
        }
        Ok(())
    }

    pub(crate) async fn send_transaction(&self, id: &str, body: &str) -> Result<(), Failure> {
        let url = self.url(&["transactions", id])?;
        self.request_receipt(Method::PUT, url, body).await
    }

    /// `None` if it knows of no such thing, or cannot say. Whoever asked is served without it.
    pub(crate) async fn query(&self, path: &[&str], fields: &[(String, String)]) -> Option<Value> {
        let mut url = self.url(path).ok()?;
        if !fields.is_empty() {
            url.query_pairs_mut().extend_pairs(fields);
        }
        match self.request(Method::GET, url, "").await {
            Ok(body) => {
                let json = escape(&String::from_utf8_lossy(&body)).into_owned();
                serde_json::from_str(&json).ok()
            }
            Err(Failure::Refused(answer)) if answer.status() == StatusCode::NOT_FOUND => None,
            Err(failure) => {
                tracing::info!(appservice = self.id(), "a query has failed: {failure}");
                None
            }
        }
    }

    fn url(&self, path: &[&str]) -> Result<Url, Failure> {
        Ok(self.registration.url.as_ref().ok_or(Failure::NoUrl)?.of(path))
    }

    async fn request_receipt(&self, method: Method, url: Url, body: &str) -> Result<(), Failure> {
        Ok(check_receipt(&self.request(method, url, body).await?)?)
    }

    async fn request(&self, method: Method, url: Url, body: &str) -> Result<Bytes, Failure> {
        let request = Request::builder()
            .method(method)
            .uri(url.as_str())
            .header(AUTHORIZATION, &self.registration.hs_token.0)
            .header(CONTENT_TYPE, "application/json")
            .body(unescape(body).into_owned().into())
            .map_err(|error| wade_net::Error::Local(std::io::Error::other(error)))?;
        let answer = self.web.send(request, LIMITS).await?;
        match answer.status().is_success() {
            true => Ok(answer.into_body()),
            false => Err(Failure::Refused(answer.into())),
        }
    }
}

/// Only the application service itself sees this, so it may say exactly what went wrong.
fn ping_error(failure: Failure) -> MatrixError {
    let why = format!("The ping has failed: {failure}");
    match failure {
        Failure::NoUrl => MatrixError::bad_request(ErrorCode::UrlNotSet, why),
        Failure::Refused(answer) => {
            MatrixError::new(StatusCode::BAD_GATEWAY, ErrorCode::BadStatus, why)
                .with_field("status", answer.status().as_u16())
                .with_field("body", String::from_utf8_lossy(answer.body()))
        }
        Failure::Network(wade_net::Error::TimedOut) => {
            MatrixError::new(StatusCode::GATEWAY_TIMEOUT, ErrorCode::ConnectionTimeout, why)
        }
        Failure::Network(_) => {
            MatrixError::new(StatusCode::BAD_GATEWAY, ErrorCode::ConnectionFailed, why)
        }
    }
}
