//! Fetching and remembering `/.well-known/matrix/server`.

use std::{
    future,
    sync::Arc,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use http::{HeaderMap, Request, Response, StatusCode, header};
use hyper::body::Incoming;
use parking_lot::Mutex;
use quick_cache::unsync::Cache;
use ruma::{OwnedServerName, ServerName};
use serde::Deserialize;
use tokio::{
    sync::watch,
    time::{self, Instant},
};
use url::{Position, Url};
use wade_tasks::{Backoff, spawn};

use crate::{
    Error, body,
    connect::{Connector, Route},
};

/// Generous, since a website that always takes longer cuts its server off. Nobody waits for it who
/// can find the server without.
const FETCH_TIMEOUT: Duration = Duration::from_mins(1);
const MAX_BYTES: u64 = 50 * 1024;
const MAX_REDIRECTS: usize = 5;
const MAX_SERVERS: usize = 16_384;

const DEFAULT_LIFETIME: Duration = Duration::from_hours(24);
const MIN_LIFETIME: Duration = Duration::from_mins(1);
const MAX_LIFETIME: Duration = Duration::from_hours(48);
const ERROR_LIFETIME: Backoff = Backoff::new(Duration::from_secs(15), Duration::from_hours(1));

/// For how long after its expiry a delegate is still tried, if the website gives no valid answer.
const MAX_STALENESS: Duration = Duration::from_hours(7 * 24);

/// How soon a look-up that has failed is made again, if the server was not to be found without it.
const LIFETIME_IF_UNREACHABLE: Duration = Duration::from_secs(2);

/// How long a look-up has before the last answer, or the name itself, is tried beside it.
const HEAD_START: Duration = Duration::from_secs(1);

pub(crate) struct WellKnown {
    connector: Arc<Connector>,
    https_port: u16,
    answers: Mutex<Cache<OwnedServerName, watch::Sender<Answer>>>,
}

#[derive(Default)]
struct Answer {
    /// The last that the website has named, and until when that was valid.
    delegate: Option<(OwnedServerName, Instant)>,
    expires: Option<Instant>,
    failures: u32,
    /// When the look-up began, if one is under way.
    asked: Option<Instant>,
}

/// Where a server's federation traffic goes.
pub(crate) enum Delegate {
    None,
    Named(OwnedServerName),
    /// Its website named this one, and gives no valid answer now. The server may have moved since.
    Former(OwnedServerName),
}

/// What a website says of its delegate.
enum Said {
    Delegate(OwnedServerName, Duration),
    HasNone,
}

impl WellKnown {
    pub(crate) fn new(connector: Arc<Connector>, https_port: u16) -> Self {
        Self { connector, https_port, answers: Cache::new(MAX_SERVERS).into() }
    }

    pub(crate) async fn delegate(&self, server: &ServerName) -> Delegate {
        let (answer, now) = (self.answer(server), Instant::now());
        let is_ours_to_ask = answer.send_if_modified(|answer| {
            let is_due = answer.asked.is_none() && answer.expires.is_none_or(|it| it <= now);
            answer.asked = answer.asked.or(is_due.then_some(now));
            is_due
        });
        if is_ours_to_ask {
            let url = format!("https://{server}:{}/.well-known/matrix/server", self.https_port);
            let (connector, answer) = (self.connector.clone(), answer.clone());
            // A task of its own, so that a slow outcome is remembered even if every caller gives up.
            spawn(async move {
                let outcome = time::timeout(FETCH_TIMEOUT, fetch(&connector, &url)).await;
                answer.send_modify(|it| it.record(outcome.unwrap_or(Err(Error::TimedOut))));
            });
        }
        let mut answer = answer.subscribe();
        match answer.wait_for(|answer| answer.asked.is_none()).await.as_deref() {
            Ok(Answer { delegate: Some((name, _)), failures: 0, .. }) => {
                Delegate::Named(name.clone())
            }
            Ok(Answer { delegate: Some((name, _)), .. }) => Delegate::Former(name.clone()),
            _ => Delegate::None,
        }
    }

    /// The former delegate, if any, once a look-up that is under way has had its head start.
    /// Otherwise it never ends.
    pub(crate) async fn guess_if_slow(&self, server: &ServerName) -> Option<OwnedServerName> {
        let answer = self.answers.lock().get(server).cloned();
        if let Some(answer) = answer {
            let asked = answer.borrow().asked;
            if let Some(asked) = asked {
                time::sleep_until(asked + HEAD_START).await;
                if answer.borrow().asked.is_some() {
                    return answer.borrow().delegate.clone().map(|(name, _)| name);
                }
            }
        }
        future::pending().await
    }

    /// No connection to `server` could be made. If its website has failed too, they may be one
    /// machine, and that failure must not be remembered once it is back.
    pub(crate) fn note_unreachable(&self, server: &ServerName) {
        let Some(answer) = self.answers.lock().get(server).cloned() else { return };
        answer.send_modify(|answer| {
            if answer.failures > 0 {
                answer.expires = answer.expires.min(Some(Instant::now() + LIFETIME_IF_UNREACHABLE));
                answer.failures = 1;
            }
        });
    }

    fn answer(&self, server: &ServerName) -> watch::Sender<Answer> {
        let mut answers = self.answers.lock();
        let answer = answers.get(server).cloned().unwrap_or_default();
        answers.insert(server.to_owned(), answer.clone());
        answer
    }
}

impl Answer {
    fn record(&mut self, outcome: Result<Said, Error>) {
        let (now, failures) = (Instant::now(), self.failures);
        let expires = Some(now + ERROR_LIFETIME.nth(failures));
        let nothing = Self { expires, failures: failures.saturating_add(1), ..Self::default() };
        *self = match outcome {
            Ok(Said::Delegate(name, lifetime)) => Self {
                delegate: Some((name, now + lifetime)),
                expires: Some(now + lifetime),
                ..Self::default()
            },
            Ok(Said::HasNone) => nothing,
            Err(error) => {
                tracing::debug!(%error, "no delegation found");
                let delegate = self.delegate.take_if(|(_, until)| now < *until + MAX_STALENESS);
                Self { delegate, ..nothing }
            }
        };
    }
}

async fn fetch(connector: &Connector, url: &str) -> Result<Said, Error> {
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
                return Ok(Said::Delegate(document.server, lifetime));
            }
            (status, Some(location)) if status.is_redirection() => {
                url = url.join(location).map_err(Error::bad_answer)?;
            }
            (StatusCode::NOT_FOUND, _) => return Ok(Said::HasNone),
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
    let stated = stated.map(Duration::from_secs).or_else(|| until_it_expires(headers));
    stated.unwrap_or(DEFAULT_LIFETIME).clamp(MIN_LIFETIME, MAX_LIFETIME)
}

/// By the website's own clock. A date that cannot be read is in the past (RFC 9111).
fn until_it_expires(headers: &HeaderMap) -> Option<Duration> {
    let date = |name| httpdate::parse_http_date(headers.get(name)?.to_str().ok()?).ok();
    let now = date(header::DATE).unwrap_or_else(SystemTime::now);
    let left = date(header::EXPIRES).and_then(|expiry| expiry.duration_since(now).ok());
    headers.contains_key(header::EXPIRES).then_some(left.unwrap_or_default())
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

    #[test]
    fn expires_counts_from_the_websites_date_unless_there_is_a_max_age() {
        let mut headers = HeaderMap::from_iter([
            (header::DATE, "Sun, 06 Nov 1994 08:00:00 GMT".parse().unwrap()),
            (header::EXPIRES, "Sun, 06 Nov 1994 08:10:00 GMT".parse().unwrap()),
        ]);
        assert_eq!(lifetime(&headers), Duration::from_mins(10));
        headers.insert(header::EXPIRES, "0".parse().unwrap());
        assert_eq!(lifetime(&headers), MIN_LIFETIME);
        headers.insert(header::CACHE_CONTROL, "max-age=300".parse().unwrap());
        assert_eq!(lifetime(&headers), Duration::from_mins(5));
    }
}
