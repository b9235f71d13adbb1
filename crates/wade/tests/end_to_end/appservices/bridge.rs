//! An application service that records what it is sent, and answers queries as a bridge to IRC would.

use std::{
    collections::BTreeMap,
    fs,
    path::PathBuf,
    sync::{Arc, Mutex},
    time::Duration,
};

use axum::{
    Json, Router,
    extract::{Path, Query, Request},
    middleware::{self, Next},
    response::IntoResponse,
    routing::{get, post, put},
};
use http::{HeaderMap, StatusCode, header::AUTHORIZATION};
use serde_json::{Value, json};
use tokio::net::TcpListener;
use tokio_util::task::AbortOnDropHandle;

use crate::harness::{Client, World, eventually, texts};

pub(crate) const AS_TOKEN: &str = "the_bridges_secret";
pub(crate) const HS_TOKEN: &str = "the_servers_secret";
pub(crate) const LOGIN_TYPE: &str = "m.login.application_service";

pub(crate) struct Bridge {
    url: String,
    record: Arc<Mutex<Record>>,
    _serving: AbortOnDropHandle<std::io::Result<()>>,
}

#[derive(Default)]
struct Record {
    /// It stands in for [`HS_TOKEN`].
    new_token: Option<&'static str>,
    /// From the transaction with this place on, it takes each in and fails to acknowledge it.
    fails_from: Option<usize>,
    failures: usize,
    /// A proxy answers for it with an empty 200.
    is_unrouted: bool,
    /// It cannot parse a transaction that has this text.
    cannot_parse: Option<&'static str>,
    /// A transaction that has this text causes an internal error.
    throws_on: Option<&'static str>,
    /// How long it takes to answer with one.
    throws_after: Duration,
    /// The internal errors end as a transaction comes that has this text.
    recovers_at: Option<&'static str>,
    /// By their IDs, in the order in which they first came.
    transactions: Vec<(String, Value)>,
    /// Transactions that came again with the same ID and another body.
    altered: Vec<String>,
}

impl Record {
    fn admits(&self, headers: &HeaderMap) -> bool {
        headers[AUTHORIZATION] == format!("Bearer {}", self.new_token.unwrap_or(HS_TOKEN))
    }

    fn take(&mut self, id: String, body: Value) -> StatusCode {
        if self.cannot_parse.is_some_and(|text| body.to_string().contains(text)) {
            return StatusCode::BAD_REQUEST;
        }
        if self.recovers_at.is_some_and(|text| body.to_string().contains(text)) {
            self.throws_on = None;
        }
        if self.throws_on.is_some_and(|text| body.to_string().contains(text)) {
            return StatusCode::INTERNAL_SERVER_ERROR;
        }
        let place = self.transactions.iter().take_while(|(known, _)| *known != id).count();
        match self.transactions.get(place) {
            Some((_, first)) => self.altered.extend((*first != body).then_some(id)),
            None => self.transactions.push((id, body)),
        }
        let fails = self.fails_from.is_some_and(|from| place >= from);
        self.failures += usize::from(fails);
        if fails { StatusCode::BAD_GATEWAY } else { StatusCode::OK }
    }
}

impl Bridge {
    pub(crate) async fn start(homeserver: Client) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let record = Arc::<Mutex<Record>>::default();
        let routes = routes(record.clone(), homeserver.with_token(AS_TOKEN));
        let serving = axum::serve(listener, Router::new().nest("/_matrix/app/v1", routes));
        Self { url, record, _serving: AbortOnDropHandle::new(tokio::spawn(serving.into_future())) }
    }

    /// Writes its registration file. A key in `options` replaces the usual one.
    pub(crate) fn register(&self, world: &World, options: &str) -> PathBuf {
        let file = world.folder(&format!("bridge-{}", rand::random::<u32>())).join("irc.yaml");
        let yaml = format!(
            "id: irc\nurl: {}\nas_token: {AS_TOKEN}\nhs_token: {HS_TOKEN}\n\
             sender_localpart: ircbot\nprotocols: [irc]\n\
             namespaces:\n  users: [{{ regex: '@irc_.*', exclusive: true }}]\n  \
             aliases: [{{ regex: '#irc_.*', exclusive: true }}]\n{options}",
            self.url
        );
        fs::write(&file, yaml).unwrap();
        file
    }

    /// Registers it again with another token for the server. A request that a killed server has left
    /// in a socket is then refused, and cannot be taken for one of the next process.
    pub(crate) fn register_with_new_token(&self, world: &World) -> PathBuf {
        let token = *self.record.lock().unwrap().new_token.insert("the_servers_new_secret");
        self.register(world, &format!("hs_token: {token}"))
    }

    pub(crate) fn set_failing(&self, is_failing: bool) {
        self.record.lock().unwrap().fails_from = is_failing.then_some(0);
    }

    pub(crate) fn set_unrouted(&self, is_unrouted: bool) {
        self.record.lock().unwrap().is_unrouted = is_unrouted;
    }

    pub(crate) fn set_unparsable(&self, text: Option<&'static str>) {
        self.record.lock().unwrap().cannot_parse = text;
    }

    pub(crate) fn set_throwing(&self, text: Option<&'static str>) {
        self.record.lock().unwrap().throws_on = text;
    }

    pub(crate) fn throw_only_after(&self, time: Duration) {
        self.record.lock().unwrap().throws_after = time;
    }

    pub(crate) fn recover_at(&self, text: &'static str) {
        self.record.lock().unwrap().recovers_at = Some(text);
    }

    /// It acknowledges only the first so many transactions.
    pub(crate) fn fail_from(&self, transactions: usize) {
        self.record.lock().unwrap().fails_from = Some(transactions);
    }

    pub(crate) async fn fails_once_more(&self) {
        let failures = || self.record.lock().unwrap().failures;
        let before = failures();
        eventually("a transaction fails", async || (failures() > before).then_some(())).await;
    }

    /// Synapse changes the events' ages whenever it repeats a transaction.
    pub(crate) fn forget_altered_transactions(&self) {
        self.record.lock().unwrap().altered.clear();
    }

    pub(crate) fn transactions(&self) -> Vec<Value> {
        let record = self.record.lock().unwrap();
        assert_eq!(record.altered, [""; 0], "a transaction must never change");
        record.transactions.iter().map(|(_, body)| body.clone()).collect()
    }

    /// All that it has been sent in one list of the transactions.
    pub(crate) fn all(&self, list: &str) -> Vec<Value> {
        let transactions = self.transactions();
        transactions.iter().filter_map(|body| body[list].as_array()).flatten().cloned().collect()
    }

    /// The length of [`Self::all`]. It copies nothing, since the bridge answers on the caller's thread.
    pub(crate) fn count(&self, list: &str) -> usize {
        let record = self.record.lock().unwrap();
        record.transactions.iter().filter_map(|(_, body)| body[list].as_array()).map(Vec::len).sum()
    }

    pub(crate) async fn receives(&self, list: &str, is_it: impl Fn(&Value) -> bool) -> Value {
        let find = async || self.all(list).into_iter().find(&is_it);
        eventually(&format!("the bridge gets what is expected in `{list}`"), find).await
    }

    pub(crate) async fn receives_event(&self, id: &str) -> Value {
        self.receives("events", |event| event["event_id"] == id).await
    }

    /// The texts of the messages that it has been sent.
    pub(crate) fn messages(&self) -> Vec<String> {
        texts(&self.all("events").into(), "/content/body")
    }
}

fn routes(record: Arc<Mutex<Record>>, homeserver: Client) -> Router {
    let guard = record.clone();
    let transaction = async move |Path(id), headers: HeaderMap, Json(body): Json<Value>| {
        let (status, throws_after) = {
            let mut record = record.lock().unwrap();
            // The token may have changed while the body was read.
            if !record.admits(&headers) {
                return StatusCode::FORBIDDEN.into_response();
            } else if record.is_unrouted {
                record.failures += 1;
                return StatusCode::OK.into_response();
            }
            (record.take(id, body), record.throws_after)
        };
        if status == StatusCode::INTERNAL_SERVER_ERROR {
            tokio::time::sleep(throws_after).await;
        }
        (status, Json(json!({}))).into_response()
    };
    let creating = |path: &'static str, body: fn(&str) -> Value| {
        let homeserver = homeserver.clone();
        get(async move |Path(id): Path<String>| {
            let localpart = id[1..].split(':').next().unwrap();
            if localpart.ends_with("_unknown") {
                return Err(StatusCode::NOT_FOUND);
            }
            homeserver.post(path, body(localpart)).await.ok();
            Ok(Json(json!({})))
        })
    };
    let location = async |Query(fields): Query<BTreeMap<String, String>>| {
        Json(json!([{ "alias": "#irc_weir:a.test", "protocol": "irc", "fields": fields }, 7]))
    };
    let protocol = json!({ "icon": "", "instances": [{ "desc": "Lab", "network_id": "lab" }] });
    Router::new()
        .route("/transactions/{id}", put(transaction))
        .route("/ping", post(async || Json(json!({}))))
        .route("/users/{id}", creating("/register", |it| json!({ "type": LOGIN_TYPE, "user": it })))
        .route(
            "/rooms/{id}",
            creating("/createRoom", |it| json!({ "room_alias_name": it, "preset": "public_chat" })),
        )
        .route("/thirdparty/protocol/irc", get(async || Json(protocol)))
        .route("/thirdparty/location/irc", get(location))
        .layer(middleware::from_fn(move |request: Request, next: Next| {
            let is_admitted = guard.lock().unwrap().admits(request.headers());
            async move {
                match is_admitted {
                    true => next.run(request).await,
                    false => StatusCode::FORBIDDEN.into_response(),
                }
            }
        }))
}
