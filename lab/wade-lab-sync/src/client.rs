//! A user with one connection, who looks at no more of an answer than it must.

use std::net::SocketAddr;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use http::{Method, Request, header};
use http_body_util::{BodyExt, Full};
use hyper::client::conn::http1::{self, SendRequest};
use hyper_util::rt::TokioIo;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde_json::{Value, json};
use tokio::net::TcpStream;

pub(crate) struct Client {
    connection: SendRequest<Full<Bytes>>,
    token: String,
    /// The query that a sync goes on with.
    filter: String,
    since: Option<String>,
}

impl Client {
    /// Without a password, whose hashing would be most of the time that a crowd takes to gather.
    /// Its syncs load members lazily, and show up to `limit` events of a room.
    pub(crate) async fn register(server: SocketAddr, limit: u32) -> Result<Self> {
        let stream = TcpStream::connect(server).await?;
        stream.set_nodelay(true)?;
        let (connection, driver) = http1::handshake(TokioIo::new(stream)).await?;
        tokio::spawn(driver);
        let room =
            json!({ "state": { "lazy_load_members": true }, "timeline": { "limit": limit } });
        let filter = json!({ "room": room }).to_string();
        let filter = format!("filter={}", utf8_percent_encode(&filter, NON_ALPHANUMERIC));
        let mut client = Self { connection, token: String::new(), filter, since: None };

        let name = format!("u{}", rand::random::<u64>());
        let body = json!({ "username": name, "auth": { "type": "m.login.dummy" } });
        client.token =
            field(&client.call(Method::POST, "/register", body).await?, "access_token")?.into();
        Ok(client)
    }

    pub(crate) async fn create_room(&mut self) -> Result<String> {
        let options = json!({ "preset": "public_chat", "name": "A room" });
        Ok(field(&self.call(Method::POST, "/createRoom", options).await?, "room_id")?.to_owned())
    }

    pub(crate) async fn join(&mut self, room: &str) -> Result<()> {
        self.call(Method::POST, &format!("/rooms/{room}/join"), json!({})).await.map(drop)
    }

    pub(crate) async fn say(&mut self, room: &str, text: &str) -> Result<()> {
        let path = format!("/rooms/{room}/send/m.room.message/{}", rand::random::<u64>());
        let content = json!({ "msgtype": "m.text", "body": text, "m.mentions": {} });
        self.call(Method::PUT, &path, content).await.map(drop)
    }

    pub(crate) async fn first_sync(&mut self) -> Result<String> {
        self.since = None;
        self.sync(0).await
    }

    pub(crate) async fn sync(&mut self, timeout_ms: u32) -> Result<String> {
        let since = self.since.as_ref().map(|it| format!("&since={it}")).unwrap_or_default();
        let path = format!("/sync?{}&timeout={timeout_ms}{since}", self.filter);
        let answer = self.call(Method::GET, &path, Value::Null).await?;
        self.since = Some(field(&answer, "next_batch")?.to_owned());
        Ok(answer)
    }

    async fn call(&mut self, method: Method, path: &str, body: Value) -> Result<String> {
        let body = if body.is_null() { String::new() } else { body.to_string() };
        let request = Request::builder()
            .method(method)
            .uri(format!("/_matrix/client/v3{path}"))
            .header(header::HOST, "lab.test")
            .header(header::AUTHORIZATION, format!("Bearer {}", self.token));
        self.connection.ready().await?;
        let response = self.connection.send_request(request.body(body.into())?).await?;
        let status = response.status();
        let text = String::from_utf8(response.collect().await?.to_bytes().into())?;
        ensure!(status.is_success(), "{path}: {status} {text}");
        Ok(text)
    }
}

/// The first string called `name` in some JSON, which is far cheaper than parsing it.
fn field<'j>(json: &'j str, name: &str) -> Result<&'j str> {
    let after = json.split_once(&format!("\"{name}\":\"")).and_then(|(_, it)| it.split_once('"'));
    Ok(after.with_context(|| format!("no `{name}` in {json}"))?.0)
}
