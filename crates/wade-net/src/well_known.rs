//! Fetching and remembering `/.well-known/matrix/server`.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use http::{HeaderMap, Request, Response, StatusCode, header};
use hyper::body::Incoming;
use quick_cache::unsync::Cache;
use ruma::{OwnedServerName, ServerName};
use serde::Deserialize;
use tokio::{
    sync::Mutex,
    time::{self, Instant},
};
use url::{Position, Url};
use wade_tasks::{Backoff, spawn};

use crate::{
    Error, body,
    connect::{Connector, Route},
};

const FETCH_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_BYTES: u64 = 50 * 1024;
const MAX_REDIRECTS: usize = 5;
const MAX_SERVERS: usize = 16_384;

const DEFAULT_LIFETIME: Duration = Duration::from_hours(24);
const MIN_LIFETIME: Duration = Duration::from_mins(1);
const MAX_LIFETIME: Duration = Duration::from_hours(48);
const ERROR_LIFETIME: Backoff = Backoff::new(Duration::from_secs(15), Duration::from_hours(1));

pub(crate) struct WellKnown {
    connector: Arc<Connector>,
    https_port: u16,
    answers: parking_lot::Mutex<Cache<OwnedServerName, Arc<Mutex<Answer>>>>,
}

#[derive(Default)]
struct Answer {
    delegate: Option<OwnedServerName>,
    expires: Option<Instant>,
    failures: u32,
}

impl WellKnown {
    pub(crate) fn new(connector: Arc<Connector>, https_port: u16) -> Self {
        Self { connector, https_port, answers: Cache::new(MAX_SERVERS).into() }
    }

    /// The name that `server` has delegated its federation traffic to, if any.
    pub(crate) async fn delegate(&self, server: &ServerName) -> Option<OwnedServerName> {
        let mut answer = self.answer(server).lock_owned().await;
        if answer.expires.is_some_and(|expiry| Instant::now() < expiry) {
            return answer.delegate.clone();
        }
        let url = format!("https://{server}:{}/.well-known/matrix/server", self.https_port);
        let connector = self.connector.clone();
        // A task of its own, so that a slow outcome is remembered even if every caller gives up.
        let refresh = spawn(async move {
            let outcome = time::timeout(FETCH_TIMEOUT, fetch(&connector, &url)).await;
            answer.record(outcome.unwrap_or(Err(Error::TimedOut)));
            answer.delegate.clone()
        });
        refresh.await.ok().flatten()
    }

    fn answer(&self, server: &ServerName) -> Arc<Mutex<Answer>> {
        let mut answers = self.answers.lock();
        let answer = answers.get(server).cloned().unwrap_or_default();
        answers.insert(server.to_owned(), Arc::clone(&answer));
        answer
    }
}

impl Answer {
    fn record(&mut self, outcome: Result<(OwnedServerName, Duration), Error>) {
        let (delegate, lifetime, failures) = match outcome {
            Ok((delegate, lifetime)) => (Some(delegate), lifetime, 0),
            Err(error) => {
                tracing::debug!(%error, "no delegation found");
                (None, ERROR_LIFETIME.nth(self.failures), self.failures + 1)
            }
        };
        *self = Self { delegate, expires: Some(Instant::now() + lifetime), failures };
    }
}

async fn fetch(connector: &Connector, url: &str) -> Result<(OwnedServerName, Duration), Error> {
    #[derive(Deserialize)]
    struct Document {
        #[serde(rename = "m.server")]
        server: OwnedServerName,
    }

    let mut url = Url::parse(url).map_err(Error::unreachable)?;
    for _ in 0..=MAX_REDIRECTS {
        let response = get(connector, &url).await?;
        let location = response.headers().get(header::LOCATION).and_then(|v| v.to_str().ok());
        match (response.status(), location) {
            (StatusCode::OK, _) => {
                let lifetime = lifetime(response.headers());
                let body = body::read(response, MAX_BYTES, |_| {}).await?.into_body();
                let document: Document =
                    serde_json::from_slice(&body).map_err(Error::bad_answer)?;
                return Ok((document.server, lifetime));
            }
            (status, Some(location)) if status.is_redirection() => {
                url = url.join(location).map_err(Error::bad_answer)?;
            }
            (status, _) => return Err(Error::bad_answer(status)),
        }
    }
    Err(Error::bad_answer("too many redirects"))
}

async fn get(connector: &Connector, url: &Url) -> Result<Response<Incoming>, Error> {
    if url.scheme() != "https" {
        return Err(Error::bad_answer("redirected away from HTTPS"));
    }
    let route = Route::to(url, connector).await?;
    let target = &url[Position::BeforePath..Position::AfterQuery];
    let request = Request::get(target).body(Bytes::new()).map_err(Error::bad_answer)?;
    connector.connect(route).await?.send(request).await
}

pub(crate) fn lifetime(headers: &HeaderMap) -> Duration {
    let stated = headers
        .get_all(header::CACHE_CONTROL)
        .iter()
        .filter_map(|value| value.to_str().ok())
        .flat_map(|value| value.split(','))
        .filter_map(|directive| match directive.trim().to_ascii_lowercase().as_str() {
            "no-store" | "no-cache" => Some(0),
            other => other.strip_prefix("max-age=")?.parse().ok(),
        })
        .min();
    stated.map_or(DEFAULT_LIFETIME, Duration::from_secs).clamp(MIN_LIFETIME, MAX_LIFETIME)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cache_control_is_respected_within_bounds() {
        let stated = |value: &str| {
            lifetime(&HeaderMap::from_iter([(header::CACHE_CONTROL, value.parse().unwrap())]))
        };
        assert_eq!(stated("public, Max-Age=600"), Duration::from_secs(600));
        assert_eq!(stated("max-age=99999999"), MAX_LIFETIME);
        assert_eq!(stated("no-store"), MIN_LIFETIME);
        assert_eq!(stated("public"), DEFAULT_LIFETIME);
    }
}
