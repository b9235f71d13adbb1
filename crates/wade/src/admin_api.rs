//! Calling the running server's admin API as its operator.

use std::{fmt, net::SocketAddr, time::Duration};

use anyhow::{Context, Result, bail};
use http::{Method, Request, StatusCode, header::AUTHORIZATION};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use ruma::OwnedServerName;
use serde_json::Value;
use wade_net::{Limits, WebClient};

use crate::{data_dir::OPERATOR_TOKEN_FILE, settings::Settings, text_file};

/// Some requests read a room's whole history.
const LIMITS: Limits = Limits { timeout: Duration::from_hours(1), max_bytes: 1 << 30 };
/// A query that asks for a whole list as one page.
pub(crate) const EVERYTHING: &str = "limit=1000000000";

/// The server has answered that there is no such thing.
#[derive(Debug)]
pub(crate) struct NotFound(String);

impl fmt::Display for NotFound {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

pub(crate) struct Api {
    pub server_name: OwnedServerName,
    pub min_password_length: usize,
    address: SocketAddr,
    token: String,
    web: WebClient,
}

impl Api {
    pub(crate) fn new(settings: &Settings) -> Result<Self> {
        let file = settings.data_dir.join(OPERATOR_TOKEN_FILE);
        let token = text_file::read(&file).with_context(|| {
            format!(
                "cannot read {}; start the server, and run this as its user or as root",
                file.display()
            )
        })?;
        Ok(Self {
            server_name: settings.server_name.clone(),
            min_password_length: settings.min_password_length.into(),
            address: settings.client_listen,
            token: token.trim().to_owned(),
            web: WebClient::new(&wade_net::Settings::default().allowing_any_address())?,
        })
    }

    /// A user's whole ID. A bare name is taken for one of this server's.
    pub(crate) fn user_id(&self, name: &str) -> String {
        match name.contains(':') {
            true => name.to_owned(),
            false => format!("@{}:{}", name.trim_start_matches('@'), self.server_name),
        }
    }

    /// The same, escaped for a path.
    pub(crate) fn user(&self, name: &str) -> String {
        escape(&self.user_id(name))
    }

    pub(crate) async fn get(&self, path: &str) -> Result<Value> {
        self.call(Method::GET, path, Value::Null).await
    }

    /// A `path` that does not begin with a slash is under `/_synapse/admin/`.
    pub(crate) async fn call(&self, method: Method, path: &str, body: Value) -> Result<Value> {
        let base = if path.starts_with('/') { "" } else { "/_synapse/admin/" };
        let body = if body.is_null() { String::new() } else { body.to_string() };
        let request = Request::builder()
            .method(method)
            .uri(format!("http://{}{base}{path}", self.address))
            .header(AUTHORIZATION, format!("Bearer {}", self.token))
            .body(body.into())?;
        let answer = self.web.send(request, LIMITS).await;
        let answer =
            answer.with_context(|| format!("is the server running at {}?", self.address))?;
        let body: Value = serde_json::from_slice(answer.body()).unwrap_or_default();
        match (answer.status(), body["error"].as_str()) {
            (status, _) if status.is_success() => Ok(body),
            (StatusCode::NOT_FOUND, Some(why)) => bail!(NotFound(why.to_owned())),
            (_, Some(why)) => bail!("{why}"),
            (status, None) => bail!("the server answered {status}"),
        }
    }
}

pub(crate) fn escape(text: &str) -> String {
    utf8_percent_encode(text, NON_ALPHANUMERIC).to_string()
}

/// The items of a JSON array.
pub(crate) fn items(list: &Value) -> impl Iterator<Item = &Value> {
    list.as_array().into_iter().flatten()
}

/// For an argument of the command line, where an alias is the likely slip.
pub(crate) fn room_id(text: &str) -> Result<ruma::OwnedRoomId, &'static str> {
    text.try_into().map_err(|_| "a room's ID begins with `!`, and `wade rooms list` shows it")
}
