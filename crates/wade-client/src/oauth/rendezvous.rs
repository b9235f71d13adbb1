//! The mailbox through which two devices talk during a login by QR code (MSC4108).
//!
//! It holds one message, which they encrypt. Whoever knows its URL may read and replace that.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use axum::{
    body::{Body, Bytes},
    response::Response,
};
use http::{Method, StatusCode, header};
use httpdate::fmt_http_date;
use serde_json::json;
use wade_accounts::{Expiring, random_word};
use wade_http::{Anyone, Incoming, MatrixError, Reply, Result};
use wade_limits::Address;

use crate::{rate_limit::Limiters, settings::Settings};

pub(crate) const PATH: &str = "/_matrix/client/unstable/org.matrix.msc4108/rendezvous";
pub(crate) const MAILBOX_PATH: &str = "/_matrix/client/unstable/org.matrix.msc4108/rendezvous/{id}";

const LIFETIME: Duration = Duration::from_mins(2);
const MAX_BYTES: usize = 4096;

/// Cheap to clone.
#[derive(Clone)]
pub(crate) struct Mailboxes(Arc<Expiring<Mailbox>>);

impl Default for Mailboxes {
    fn default() -> Self {
        Self(Expiring::new(LIFETIME).into())
    }
}

struct Mailbox {
    message: Bytes,
    etag: String,
    modified: SystemTime,
    expires: SystemTime,
}

pub(crate) struct Answer(Response);

impl Reply for Answer {
    fn render(self) -> Result<Response> {
        Ok(self.0)
    }
}

impl Mailbox {
    fn holding(request: &Incoming, expires: SystemTime) -> Result<Self> {
        let body = request.http().body();
        if body.len() > MAX_BYTES {
            return Err(MatrixError::too_large(format!("A message may have {MAX_BYTES} bytes")));
        }
        // A copy, since the body may share a larger buffer.
        let (message, etag) = (Bytes::copy_from_slice(body), format!("\"{}\"", random_word()));
        Ok(Self { message, etag, modified: SystemTime::now(), expires })
    }

    fn answer(
        &self,
        status: StatusCode,
        content_type: &str,
        body: impl Into<Body>,
    ) -> Result<Answer> {
        // A proxy that compressed the answer would change its ETag.
        let response = Response::builder()
            .status(status)
            .header(header::CONTENT_TYPE, content_type)
            .header(header::X_CONTENT_TYPE_OPTIONS, "nosniff")
            .header(header::CACHE_CONTROL, "no-store, no-transform")
            .header(header::ETAG, &self.etag)
            .header(header::EXPIRES, fmt_http_date(self.expires))
            .header(header::LAST_MODIFIED, fmt_http_date(self.modified));
        response.body(body.into()).map(Answer).map_err(MatrixError::internal)
    }

    fn read_or_replace(&mut self, request: &Incoming) -> Result<Answer> {
        let is_current =
            |name| request.http().headers().get(name).is_some_and(|it| *it == self.etag);
        let (status, message) = match *request.http().method() {
            Method::PUT if is_current(header::IF_MATCH) => {
                *self = Self::holding(request, self.expires)?;
                (StatusCode::ACCEPTED, Bytes::new())
            }
            Method::PUT => {
                let why = "`If-Match` does not name the present message";
                return Err(MatrixError::new(
                    StatusCode::PRECONDITION_FAILED,
                    "M_CONCURRENT_WRITE",
                    why,
                ));
            }
            _ if is_current(header::IF_NONE_MATCH) => (StatusCode::NOT_MODIFIED, Bytes::new()),
            _ => (StatusCode::OK, self.message.clone()),
        };
        self.answer(status, "text/plain", message)
    }
}

pub(crate) async fn create(
    (mailboxes, limiters, settings): (Mailboxes, Arc<Limiters>, Arc<Settings>),
    address: Address,
    request: Incoming,
) -> Result<Answer> {
    limiters.device_logins.admit(&address)?;
    let (id, mailbox) = (random_word(), Mailbox::holding(&request, SystemTime::now() + LIFETIME)?);
    let body = json!({ "url": settings.url_of(&format!("{PATH}/{id}")) }).to_string();
    let answer = mailbox.answer(StatusCode::CREATED, "application/json", body);
    mailboxes.0.insert(id, mailbox);
    answer
}

pub(crate) async fn read_or_replace(
    mailboxes: Mailboxes,
    _: Anyone,
    request: Incoming,
) -> Result<Answer> {
    mailboxes
        .0
        .update(&request.path_args()[0], |it| it.read_or_replace(&request))
        .ok_or_else(unknown)?
}

pub(crate) async fn delete(mailboxes: Mailboxes, _: Anyone, request: Incoming) -> Result<Answer> {
    let mailbox = mailboxes.0.take(&request.path_args()[0]).ok_or_else(unknown)?;
    mailbox.answer(StatusCode::NO_CONTENT, "text/plain", Body::empty())
}

fn unknown() -> MatrixError {
    MatrixError::not_found("That login has ended or expired")
}
