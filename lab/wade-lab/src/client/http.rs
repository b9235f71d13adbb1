//! JSON over plain HTTP to one server's client listener.

use std::{error::Error, net::SocketAddr, time::Duration};

use axum::body::Body;
use bytes::Bytes;
use http::{Method, Request, StatusCode, header};
use http_body_util::{BodyExt, Full};
use hyper_util::{
    client::legacy::{Client, connect::HttpConnector},
    rt::{TokioExecutor, TokioTimer},
};
use percent_encoding::{NON_ALPHANUMERIC, PercentEncode, utf8_percent_encode};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::Value;
use wade_lab_check::history::Failure;

/// Longer than any wait that a server may rightly impose, such as the 55 s before it refuses to
/// list the members of a partial room.
const TIMEOUT: Duration = Duration::from_secs(90);
/// With a thousand servers, idle connections are most of the lab's open files.
const IDLE_CONNECTIONS: usize = 4;

/// A server's client API. Clones share its connections.
#[derive(Clone)]
pub(crate) struct Http {
    pub(super) address: SocketAddr,
    client: Client<HttpConnector, Full<Bytes>>,
}

/// A response of any status, read to its end.
pub(super) struct Response {
    pub(super) status: StatusCode,
    pub(super) body: Bytes,
}

impl Http {
    pub(crate) fn new(address: SocketAddr) -> Self {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        let client = Client::builder(TokioExecutor::new())
            .pool_max_idle_per_host(IDLE_CONNECTIONS)
            .pool_idle_timeout(Duration::from_secs(20))
            .pool_timer(TokioTimer::new())
            .build(connector);
        Self { address, client }
    }

    pub(crate) fn address(&self) -> SocketAddr {
        self.address
    }

    /// Passes somebody else's request on.
    pub(crate) async fn forward(
        &self,
        request: Request<Body>,
    ) -> anyhow::Result<http::Response<Body>> {
        let (mut head, body) = request.into_parts();
        head.uri = format!("http://{}{}", self.address, head.uri).parse()?;
        let request = Request::from_parts(head, Full::new(body.collect().await?.to_bytes()));
        Ok(self.client.request(request).await?.map(Body::new))
    }

    /// `path` follows `/_matrix/client`, unless it starts with `/_`.
    pub(super) async fn request(
        &self,
        method: Method,
        path: &str,
        token: Option<&str>,
        body: Option<&Value>,
    ) -> Result<Response, Failure> {
        let prefix = if path.starts_with("/_") { "" } else { "/_matrix/client" };
        let mut request = Request::builder()
            .method(method)
            .uri(format!("http://{}{prefix}{path}", self.address))
            .header(header::CONTENT_TYPE, "application/json");
        if let Some(token) = token {
            request = request.header(header::AUTHORIZATION, format!("Bearer {token}"));
        }
        let body = Full::from(body.map(Value::to_string).unwrap_or_default());
        let exchange = async {
            let (head, body) = self.client.request(request.body(body)?).await?.into_parts();
            anyhow::Ok(Response { status: head.status, body: body.collect().await?.to_bytes() })
        };
        match tokio::time::timeout(TIMEOUT, exchange).await {
            Ok(answer) => answer.map_err(|error| no_answer(error.root_cause())),
            Err(elapsed) => Err(no_answer(&elapsed)),
        }
    }
}

impl Response {
    /// The body of a 200.
    pub(super) fn json<T: DeserializeOwned>(&self) -> Result<T, Failure> {
        #[derive(Default, Deserialize)]
        struct Refusal {
            errcode: String,
        }

        if self.status == StatusCode::OK {
            return serde_json::from_slice(&self.body).map_err(|error| no_answer(&error));
        }
        let Refusal { errcode } = serde_json::from_slice(&self.body).unwrap_or_default();
        Err(Failure::Refused { status: self.status.as_u16(), errcode })
    }

    /// As [`Response::json`]. Parsing a whole room's members takes long enough to delay other
    /// clients, and so to show in their latencies, unless it has a thread of its own.
    pub(super) async fn json_aside<T>(self) -> Result<T, Failure>
    where
        T: DeserializeOwned + Send + 'static,
    {
        if self.body.len() < 1 << 20 {
            return self.json();
        }
        tokio::task::spawn_blocking(move || self.json()).await.map_err(|error| no_answer(&error))?
    }
}

/// Escapes one segment of a path, or one value of a query.
pub(crate) fn escape(text: &str) -> PercentEncode<'_> {
    utf8_percent_encode(text, NON_ALPHANUMERIC)
}

fn no_answer(error: &dyn Error) -> Failure {
    Failure::NoAnswer(error.to_string())
}
