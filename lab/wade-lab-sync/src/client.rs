//! A user, who looks at no more of an answer than they must.

use anyhow::{Context, Result};
use bytes::Bytes;
use http::{Method, Request, header};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde_json::{Value, json};

use crate::site::Site;

#[derive(Clone)]
pub(crate) struct Client {
    pub id: String,
    pub device: String,
    site: Site,
    token: String,
    /// The query that a sync goes on with.
    filter: String,
    since: Option<String>,
}

impl Client {
    /// Its syncs load members lazily, and show up to `limit` events of a room.
    pub(crate) async fn register(site: impl Into<Site>, limit: u32) -> Result<Self> {
        let room =
            json!({ "state": { "lazy_load_members": true }, "timeline": { "limit": limit } });
        let filter = format!("filter={}", escape(&json!({ "room": room }).to_string()));
        let (site, [id, device, token]) = (site.into(), Default::default());
        let stranger = Self { id, device, site, token, filter, since: None };

        let name = format!("u{}", rand::random::<u64>());
        let mut body = json!({ "username": name, "auth": { "type": "m.login.dummy" } });
        if stranger.site.needs_passwords {
            body["password"] = rand::random::<u64>().to_string().into();
        }
        let answer = stranger.call(Method::POST, "/v3/register", body).await?;
        let [id, device, token] =
            ["user_id", "device_id", "access_token"].map(|it| field(&answer, it).map(String::from));
        Ok(Self { id: id?, device: device?, token: token?, ..stranger })
    }

    pub(crate) async fn create_room(&self) -> Result<String> {
        self.create_room_with(json!({ "name": "A room" })).await
    }

    /// Anybody may join it.
    pub(crate) async fn create_room_with(&self, mut options: Value) -> Result<String> {
        options["preset"] = "public_chat".into();
        // From version 12, equal create events are one room.
        options["creation_content"]["serial"] = rand::random::<u32>().into();
        let answer = self.call(Method::POST, "/v3/createRoom", options).await?;
        Ok(field(&answer, "room_id")?.to_owned())
    }

    pub(crate) async fn join(&self, room: &str) -> Result<()> {
        self.call(Method::POST, &format!("/v3/rooms/{room}/join"), json!({})).await.map(drop)
    }

    /// Gives the event's ID.
    pub(crate) async fn say(&self, room: &str, text: &str) -> Result<String> {
        let content = json!({ "msgtype": "m.text", "body": text, "m.mentions": {} });
        self.send(room, "m.room.message", content).await
    }

    pub(crate) async fn send(&self, room: &str, kind: &str, content: Value) -> Result<String> {
        let path = format!("/v3/rooms/{room}/send/{kind}/{}", rand::random::<u64>());
        Ok(field(&self.call(Method::PUT, &path, content).await?, "event_id")?.to_owned())
    }

    pub(crate) async fn first_sync(&mut self) -> Result<String> {
        self.since = None;
        self.sync(0).await
    }

    pub(crate) async fn sync(&mut self, timeout_ms: u32) -> Result<String> {
        let since = self.since.as_ref().map(|it| format!("&since={it}")).unwrap_or_default();
        let path = format!("/v3/sync?{}&timeout={timeout_ms}{since}", self.filter);
        let answer = self.call(Method::GET, &path, Value::Null).await?;
        self.since = Some(field(&answer, "next_batch")?.to_owned());
        Ok(answer)
    }

    /// Paths begin after `/_matrix/client`.
    pub(crate) async fn get(&self, path: &str) -> Result<Value> {
        Ok(serde_json::from_str(&self.call(Method::GET, path, Value::Null).await?)?)
    }

    pub(crate) async fn post(&self, path: &str, body: Value) -> Result<Value> {
        Ok(serde_json::from_str(&self.call(Method::POST, path, body).await?)?)
    }

    pub(crate) async fn call(&self, method: Method, path: &str, body: Value) -> Result<String> {
        let body = if body.is_null() { String::new() } else { body.to_string() };
        let answer =
            self.raw(method, &format!("/client{path}"), ("application/json", body.into())).await?;
        Ok(String::from_utf8(answer.into())?)
    }

    /// Here they begin after `/_matrix`.
    pub(crate) async fn raw(
        &self,
        method: Method,
        path: &str,
        (kind, body): (&str, Bytes),
    ) -> Result<Bytes> {
        let mut request = Request::builder().method(method).uri(format!("/_matrix{path}"));
        if !self.token.is_empty() {
            request = request.header(header::AUTHORIZATION, format!("Bearer {}", self.token));
        }
        self.site.exchange(request.header(header::CONTENT_TYPE, kind), body).await
    }
}

pub(crate) fn escape(text: &str) -> String {
    utf8_percent_encode(text, NON_ALPHANUMERIC).to_string()
}

/// The first string called `name` in some JSON, which is far cheaper than parsing it.
fn field<'j>(json: &'j str, name: &str) -> Result<&'j str> {
    let after = json.split_once(&format!("\"{name}\":\"")).and_then(|(_, it)| it.split_once('"'));
    Ok(after.with_context(|| format!("no `{name}` in {json}"))?.0)
}
