//! Requests to web servers that are not homeservers, at addresses that users choose.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use http::{
    HeaderMap, Request, Response,
    header::{ACCEPT, CONTENT_TYPE},
};
use parking_lot::Mutex;
use serde_json::Value;
use tokio::time;
use url::{Origin, Position, Url};
use wade_graph::escaping::unescape;

use crate::{
    BodyStart, Error, Limits, Refusal, Settings, SetupError, body, check_receipt,
    connect::{Connection, Connector, Route},
    dns::Search,
};

/// Nearly all requests go to the few gateways of the popular apps.
const MAX_IDLE_CONNECTIONS: usize = 16;

/// It refuses private addresses as [`Transport`](crate::Transport) does, and follows no redirects.
/// Clones share their connections.
#[derive(Clone)]
pub struct WebClient(Arc<Shared>);

struct Shared {
    connector: Connector,
    /// The oldest first.
    idle: Mutex<VecDeque<(Origin, Connection)>>,
}

impl WebClient {
    pub fn new(settings: &Settings) -> Result<Self, SetupError> {
        Ok(Self(Arc::new(Shared {
            connector: Connector::new(settings, Search::AsConfigured)?,
            idle: Mutex::default(),
        })))
    }

    /// One that dials only ports 80 and 443, other than at the addresses that `settings` list.
    pub fn for_web_sites(settings: &Settings) -> Result<Self, SetupError> {
        let mut connector = Connector::new(settings, Search::Last)?;
        connector.policy.has_only_web_ports = true;
        Ok(Self(Arc::new(Shared { connector, idle: Mutex::default() })))
    }

    /// Returns the [receipt](check_receipt). The request may arrive twice.
    pub async fn post_json(&self, url: &Url, json: &Value, limits: Limits) -> Result<Bytes, Error> {
        let request = Request::post(url.as_str()).header(CONTENT_TYPE, "application/json");
        let request =
            request.body(unescape(&json.to_string()).into_owned().into()).map_err(Error::local)?;
        let (head, body) = self.send(request, limits).await?.into_parts();
        match head.status.is_success() {
            true => check_receipt(&body).map(|()| body),
            false => Err(Refusal::new(head.status, &head.headers, body).into()),
        }
    }

    /// Returns any answer to a request whose URI is a whole URL. The request may arrive twice.
    pub async fn send(
        &self,
        mut request: Request<Bytes>,
        limits: Limits,
    ) -> Result<Response<Bytes>, Error> {
        let url = Url::parse(&request.uri().to_string()).map_err(Error::local)?;
        *request.uri_mut() =
            url[Position::BeforePath..Position::AfterQuery].parse().map_err(Error::local)?;
        let answer = time::timeout(limits.timeout, self.exchange(&url, request, limits.max_bytes));
        answer.await.unwrap_or(Err(Error::TimedOut))
    }

    /// Returns any answer to a `GET`, with as much of its body as `max_bytes` allows for its headers.
    /// The caller sets the timeout. The connection is not kept, since the body may be left unread.
    pub async fn get_start(
        &self,
        url: &Url,
        max_bytes: impl FnOnce(&HeaderMap) -> u64,
    ) -> Result<Response<BodyStart>, Error> {
        let request = Request::get(&url[Position::BeforePath..Position::AfterQuery]);
        let request = request.header(ACCEPT, "*/*").body(Bytes::new()).map_err(Error::local)?;
        let mut connection = self.connect(url).await?;
        let response = connection.send(request).await?;
        let max_bytes = max_bytes(response.headers());
        body::read_start(response, max_bytes).await
    }

    async fn exchange(
        &self,
        url: &Url,
        request: Request<Bytes>,
        max_bytes: u64,
    ) -> Result<Response<Bytes>, Error> {
        // A server may close an idle connection just as we use it.
        let (response, connection) = if let Some(mut connection) = self.take_idle(url)
            && let Ok(response) = connection.send(request.clone()).await
        {
            (response, connection)
        } else {
            let mut connection = self.connect(url).await?;
            (connection.send(request).await?, connection)
        };
        let response = body::read(response, max_bytes, drop).await?;

        let mut idle = self.0.idle.lock();
        idle.push_back((url.origin(), connection));
        if idle.len() > MAX_IDLE_CONNECTIONS {
            idle.pop_front();
        }
        Ok(response)
    }

    fn take_idle(&self, url: &Url) -> Option<Connection> {
        let (mut idle, origin) = (self.0.idle.lock(), url.origin());
        idle.retain(|(_, connection)| connection.is_open());
        let newest = idle.iter().rposition(|(its, _)| *its == origin)?;
        idle.remove(newest).map(|(_, connection)| connection)
    }

    async fn connect(&self, url: &Url) -> Result<Connection, Error> {
        let (connector, route) = (&self.0.connector, Route::to(url, &self.0.connector).await?);
        match url.scheme() {
            "http" => connector.connect_without_tls(route).await,
            _ => connector.connect(route).await,
        }
    }
}
