//! Telling the other program's own answer from that of a proxy in front of it (ruling 21, "only the
//! other program's own answer is an answer").
//!
//! A proxy that has lost its route, or takes us for a robot, answers with any status from 200 to
//! 404. So a refusal needs Matrix's `errcode`, and a success a body of the right form. Anything
//! else means that the other program is out of reach.

use std::time::Duration;

use bytes::Bytes;
use http::{HeaderMap, Response, StatusCode, header::CONTENT_TYPE};
use hyper::body::{Body, Incoming};
use parking_lot::Mutex;
use quick_cache::unsync::Cache;
use rand::seq::IteratorRandom;
use ruma::{OwnedServerName, ServerName};
use serde::de::IgnoredAny;
use tokio::time::Instant;

use crate::{Error, Refusal};

/// For how long after a proper answer a server is taken to be the one that answers.
const PRESENCE_LASTS: Duration = Duration::from_secs(10);
const MAX_SERVERS: usize = 4096;

const EVENT_PATH: &str = "/_matrix/federation/v1/event/";

/// Fails unless `body` is a JSON object, which every receipt in Matrix's APIs is.
pub fn check_receipt(body: &[u8]) -> Result<(), Error> {
    check_start(body)?;
    serde_json::from_slice::<IgnoredAny>(body).map(drop).map_err(Error::bad_answer)
}

/// Fails unless `body` begins as a JSON object does.
pub(crate) fn check_start(body: &[u8]) -> Result<(), Error> {
    body.trim_ascii_start().starts_with(b"{").then_some(()).ok_or_else(not_its_success)
}

/// Fails if the headers of a successful answer show it to be empty, or a web page.
pub(crate) fn check_head(response: &Response<Incoming>) -> Result<(), Error> {
    let kind = response.headers().get(CONTENT_TYPE);
    let is_page = kind.is_some_and(|kind| kind.as_bytes().starts_with(b"text/html"));
    if is_page || response.body().is_end_stream() { Err(not_its_success()) } else { Ok(()) }
}

fn not_its_success() -> Error {
    Error::Bare(Refusal::new(StatusCode::OK, &HeaderMap::new(), Bytes::new()))
}

impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Self {
        if refusal.errcode.is_some() { Self::Refused(refusal) } else { Self::Bare(refusal) }
    }
}

/// When each homeserver last answered for itself, unless a proxy may have answered for it since.
pub(crate) struct LastAnswers(Mutex<Cache<OwnedServerName, Instant>>);

impl LastAnswers {
    pub(crate) fn new() -> Self {
        Self(Cache::new(MAX_SERVERS).into())
    }

    /// Passes on the outcome of a request, having noted whose answer it was.
    pub(crate) fn note<T>(
        &self,
        server: &ServerName,
        outcome: Result<T, Error>,
    ) -> Result<T, Error> {
        match &outcome {
            Ok(_) | Err(Error::Refused(Refusal { errcode: Some(_), .. })) => {
                self.0.lock().insert(server.to_owned(), Instant::now());
            }
            Err(Error::Bare(_) | Error::Unreachable(_)) => drop(self.0.lock().remove(server)),
            Err(_) => {}
        }
        outcome
    }

    pub(crate) fn is_within(&self, server: &ServerName, time: Duration) -> bool {
        self.0.lock().get(server).is_some_and(|at| at.elapsed() < time)
    }

    /// Up to `count` servers that have answered in the last minute, drawn at random.
    pub(crate) fn some_others(
        &self,
        count: usize,
        excluded: &[OwnedServerName],
    ) -> Vec<OwnedServerName> {
        if count == 0 {
            return Vec::new();
        }
        let (answers, now) = (self.0.lock(), Instant::now());
        let lately = answers.iter().filter(|(_, at)| now < **at + Duration::from_mins(1));
        let others = lately.map(|(server, _)| server).filter(|it| !excluded.contains(it));
        others.sample(&mut rand::rng(), count).into_iter().cloned().collect()
    }

    /// What `refusal` amounts to. Homeservers deny `/event` without an `errcode`: Synapse with an
    /// empty JSON string, and others with whatever they like.
    pub(crate) fn judge(&self, server: &ServerName, path: &str, refusal: Refusal) -> Error {
        let is_there = || self.is_within(server, PRESENCE_LASTS);
        let denies_event = path.starts_with(EVENT_PATH)
            && refusal.status == StatusCode::NOT_FOUND
            && (refusal.body.trim_ascii() == br#""""# || is_there());
        if denies_event { Error::Refused(refusal) } else { refusal.into() }
    }
}
