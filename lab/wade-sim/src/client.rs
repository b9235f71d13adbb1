//! Requests to a server's client API, as one user.

use std::{cell::RefCell, fmt, time::Duration};

use anyhow::{Result, anyhow};
use bytes::Bytes;
use http::{Method, Request, Response, header};
use http_body_util::{BodyExt, Full};
use hyper::client::conn::http1;
use hyper_util::rt::TokioIo;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::{
    kernel::Process,
    network::{Api, Host, Network, Route, name_of},
};

/// Longer than any sync waits.
const TIMEOUT: Duration = Duration::from_mins(11);
const INTERIM: &str = "org.riverbendcommons.interim_state";
pub(crate) const OPERATOR_TOKEN: &str = "operator";

#[derive(Debug)]
pub(crate) enum Failure {
    Refused { status: u16, errcode: String, error: String },
    Unanswered(anyhow::Error),
}

impl Failure {
    pub(crate) fn is(&self, code: &str) -> bool {
        matches!(self, Self::Refused { errcode, .. } if errcode == code)
    }

    /// Whether the request is known to have done nothing, and would do no better next time.
    pub(crate) fn is_final(&self) -> bool {
        matches!(self, Self::Refused { status: 400..500, .. })
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Refused { status, errcode, error } => write!(f, "{status} {errcode} ({error})"),
            Self::Unanswered(cause) => write!(f, "no answer ({cause})"),
        }
    }
}

impl std::error::Error for Failure {}

pub(crate) type Answer = Result<Value, Failure>;

pub(crate) struct Client {
    pub host: Host,
    pub id: String,
    localpart: String,
    network: Network,
    device: &'static Process,
    token: RefCell<String>,
}

impl Client {
    pub(crate) fn new(localpart: &str, host: Host, network: &Network) -> Self {
        let id = format!("@{localpart}:{}", name_of(host));
        let (localpart, network, device) = (localpart.into(), network.clone(), Process::new(&id));
        Self { host, id, localpart, network, device, token: RefCell::default() }
    }

    /// Without a password, whose hash would cost more than all else.
    pub(crate) async fn register(&self) -> Result<(), Failure> {
        let request = json!({ "username": self.localpart, "auth": { "type": "m.login.dummy" } });
        let session = match self.post("/register", request).await {
            Err(Failure::Refused { error, .. }) if error.contains("was lost") => {
                self.reclaim().await?
            }
            answer => answer?,
        };
        self.token.replace(text(&session["access_token"]));
        Ok(())
    }

    /// Has the operator make an account anew that was lost with a disk, and logs in.
    async fn reclaim(&self) -> Answer {
        let (operator, password) =
            (Self::new("operator", self.host, &self.network), "a new password");
        operator.token.replace(OPERATOR_TOKEN.to_owned());
        let path = format!("/_synapse/admin/v2/users/{}", escape(&self.id));
        operator.put(&path, json!({ "password": password })).await?;
        let user = json!({ "type": "m.id.user", "user": self.id });
        self.post(
            "/login",
            json!({ "type": "m.login.password", "identifier": user, "password": password }),
        )
        .await
    }

    pub(crate) async fn get(&self, path: &str) -> Answer {
        self.request(Method::GET, path, Bytes::new()).await
    }

    /// Whether the answer is flagged as coming from an interim state.
    pub(crate) async fn is_flagged(&self, path: &str) -> Result<bool> {
        Ok(self.exchange(Method::GET, path, Bytes::new()).await?.headers().contains_key(INTERIM))
    }

    pub(crate) async fn post(&self, path: &str, body: Value) -> Answer {
        self.request(Method::POST, path, body.to_string().into()).await
    }

    pub(crate) async fn put(&self, path: &str, body: Value) -> Answer {
        self.request(Method::PUT, path, body.to_string().into()).await
    }

    async fn request(&self, method: Method, path: &str, body: Bytes) -> Answer {
        let exchange = timeout(TIMEOUT, self.exchange(method, path, body)).await;
        let answer = exchange.unwrap_or_else(|_| Err(anyhow!("timed out")));
        let (head, body) = answer.map_err(Failure::Unanswered)?.into_parts();
        match (head.status.as_u16(), body) {
            (200, body) => Ok(body),
            (status, body) => Err(Failure::Refused {
                status,
                errcode: text(&body["errcode"]),
                error: text(&body["error"]),
            }),
        }
    }

    async fn exchange(&self, method: Method, path: &str, body: Bytes) -> Result<Response<Value>> {
        let api = if path.starts_with("/_") { "" } else { "/_matrix/client/v3" };
        let request = Request::builder()
            .method(method)
            .uri(format!("{api}{path}"))
            .header(header::AUTHORIZATION, format!("Bearer {}", self.token.borrow()))
            .body(Full::new(body))?;
        let socket = self.network.open(self.device, Route::Local, (self.host, Api::Client))?;
        let (mut sender, connection) = http1::handshake(TokioIo::new(socket)).await?;
        tokio::spawn(connection);
        let (head, body) = sender.send_request(request).await?.into_parts();
        Ok(Response::from_parts(head, serde_json::from_slice(&body.collect().await?.to_bytes())?))
    }
}

pub(crate) fn escape(text: &str) -> impl fmt::Display {
    utf8_percent_encode(text, NON_ALPHANUMERIC)
}

pub(crate) fn text(value: &Value) -> String {
    value.as_str().unwrap_or_default().to_owned()
}

pub(crate) fn items(value: &Value) -> &[Value] {
    value.as_array().map_or(&[], Vec::as_slice)
}
