use std::net::SocketAddr;

use bytes::Bytes;
use http::{HeaderMap, Method, header};
use http_body_util::{BodyExt, Full};
use hyper_util::{client::legacy, rt::TokioExecutor};
use serde_json::Value;
use wade_graph::escaping;

use super::in_time;

/// Makes requests of one server's client API.
///
/// Paths are under `/_matrix/client/v3`, unless they start with `/_` or `/.`. Like the server,
/// a test holds its JSON [escaped](escaping).
#[derive(Clone, Debug)]
pub(crate) struct Client {
    address: SocketAddr,
    token: Option<String>,
    user_agent: Option<&'static str>,
}

#[derive(Debug)]
#[must_use = "say what the answer should be, with `ok` or `refused`"]
pub(crate) struct Answer {
    pub status: u16,
    pub headers: HeaderMap,
    pub body: Value,
}

impl Answer {
    pub(crate) fn parse(response: http::Response<Bytes>) -> anyhow::Result<Self> {
        let (parts, body) = response.into_parts();
        let body = serde_json::from_str(&escaping::escape(str::from_utf8(&body)?))?;
        Ok(Self { status: parts.status.as_u16(), headers: parts.headers, body })
    }

    #[track_caller]
    pub(crate) fn ok(self) -> Value {
        assert_eq!(self.status, 200, "{}", self.body);
        self.body
    }

    /// The string called `field` in a successful answer.
    #[track_caller]
    pub(crate) fn text(self, field: &str) -> String {
        let body = self.ok();
        body[field].as_str().unwrap_or_else(|| panic!("no `{field}` in {body}")).to_owned()
    }

    #[track_caller]
    pub(crate) fn refused(self, status: u16, errcode: &str) -> Value {
        let got = (self.status, self.body["errcode"].as_str());
        assert_eq!(got, (status, Some(errcode)), "{}", self.body);
        self.body
    }
}

impl Client {
    pub(crate) fn new(address: SocketAddr) -> Self {
        Self { address, token: None, user_agent: None }
    }

    pub(crate) fn with_token(&self, token: &str) -> Self {
        Self { token: Some(token.to_owned()), ..self.clone() }
    }

    pub(crate) fn in_a_browser(&self) -> Self {
        Self { user_agent: Some("Mozilla/5.0 (X11; Linux x86_64) Firefox/140.0"), ..self.clone() }
    }

    pub(crate) fn address(&self) -> SocketAddr {
        self.address
    }

    pub(crate) async fn get(&self, path: &str) -> Answer {
        self.request(Method::GET, path, String::new()).await
    }

    pub(crate) async fn post(&self, path: &str, body: Value) -> Answer {
        self.request(Method::POST, path, body.to_string()).await
    }

    pub(crate) async fn put(&self, path: &str, body: Value) -> Answer {
        self.request(Method::PUT, path, body.to_string()).await
    }

    pub(crate) async fn delete(&self, path: &str) -> Answer {
        self.request(Method::DELETE, path, String::new()).await
    }

    /// Sends any body, JSON or not.
    pub(crate) async fn request(&self, method: Method, path: &str, body: String) -> Answer {
        let what = format!("{method} {path} is answered");
        let answer = in_time(&what, self.try_request(method, path, body)).await;
        answer.unwrap_or_else(|error| panic!("failed before {what}: {error:#}"))
    }

    pub(crate) async fn is_ready(&self) -> bool {
        let answer = self.try_request(Method::GET, "/_matrix/client/versions", String::new()).await;
        answer.is_ok_and(|answer| answer.status == 200)
    }

    /// The status that a load balancer's check gets, if it gets one.
    pub(crate) async fn readiness(&self) -> Option<u16> {
        Some(self.try_request(Method::GET, "/_wade/ready", String::new()).await.ok()?.status)
    }

    pub(crate) async fn try_request(
        &self,
        method: Method,
        path: &str,
        body: String,
    ) -> anyhow::Result<Answer> {
        let body = Bytes::from(escaping::unescape(&body).into_owned());
        Answer::parse(self.exchange(method, path, None, body).await?)
    }

    /// Sends and receives bytes as they are. Each request has a connection of its own, so that none
    /// is left over from before a restart.
    pub(crate) async fn exchange(
        &self,
        method: Method,
        path: &str,
        content_type: Option<&str>,
        body: Bytes,
    ) -> anyhow::Result<http::Response<Bytes>> {
        let prefix = if path.starts_with("/_") || path.starts_with("/.") || path == "/metrics" {
            ""
        } else {
            "/_matrix/client/v3"
        };
        let mut request = http::Request::builder()
            .method(method)
            .uri(format!("http://{}{prefix}{path}", self.address));
        if let Some(token) = &self.token {
            request = request.header(header::AUTHORIZATION, format!("Bearer {token}"));
        }
        if let Some(user_agent) = self.user_agent {
            request = request.header(header::USER_AGENT, user_agent);
        }
        if let Some(content_type) = content_type {
            request = request.header(header::CONTENT_TYPE, content_type);
        }
        let client = legacy::Client::builder(TokioExecutor::new()).build_http();
        let (parts, body) = client.request(request.body(Full::new(body))?).await?.into_parts();
        Ok(http::Response::from_parts(parts, body.collect().await?.to_bytes()))
    }
}

/// Makes an alias, a filter or anything else safe in a path or a query.
pub(crate) fn escape(text: &str) -> String {
    let escaped = text.bytes().map(|byte| match byte {
        byte if byte.is_ascii_alphanumeric() => char::from(byte).to_string(),
        byte => format!("%{byte:02X}"),
    });
    escaped.collect()
}

/// The string at the JSON `pointer` in each item of `list` that has one.
#[track_caller]
pub(crate) fn texts(list: &Value, pointer: &str) -> Vec<String> {
    let items = list.as_array().unwrap_or_else(|| panic!("not a list: {list}")).iter();
    items.filter_map(|item| Some(item.pointer(pointer)?.as_str()?.to_owned())).collect()
}

/// The content of the event of `event_type` in a section of a sync, or null.
pub(crate) fn content<'s>(section: &'s Value, event_type: &str) -> &'s Value {
    let mut events = section["events"].as_array().into_iter().flatten();
    events.find(|event| event["type"] == event_type).map_or(&Value::Null, |event| &event["content"])
}
