use std::{
    convert::Infallible,
    sync::{Arc, OnceLock, Weak},
    time::Duration,
};

use axum::{
    Json, Router,
    body::Body,
    extract::{Path, State},
    routing::{any, get, put},
};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use http::{HeaderMap, StatusCode, Uri, header};
use ruma::{
    CanonicalJsonObject, MilliSecondsSinceUnixEpoch, OwnedEventId, OwnedUserId,
    api::federation::membership::{create_join_event, prepare_join_event},
    serde::Base64,
    signatures::{hash_and_sign_event, sign_json},
};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use serde_json::{
    Value, json,
    value::{RawValue, to_raw_value},
};
use tokio::sync::watch;
use wade_graph::{Identity, RoomVersion, Unverified};
use wade_net::{FederationRequest, Limits, Listening, Settings, Transport, testing::Site};
use wade_protocol::gossip;

use super::{Answer, Server, TIMEOUT, World, backstage, in_time};

const STREAM: &str = "/_matrix/federation/unstable/org.riverbendcommons.relay/{room}";

/// A peer whose every request the test writes, and which records the events pushed to it.
pub(crate) struct Puppet {
    pub identity: Arc<Identity>,
    transport: Transport,
    inbox: watch::Sender<Inbox>,
}

#[derive(Default)]
struct Inbox {
    events: Vec<Value>,
    /// Their IDs, as far as a request for an event has needed them.
    ids: Vec<Option<String>>,
    /// The server that pushed each of them.
    pushers: Vec<String>,
    edus: Vec<Value>,
    is_down: bool,
    shut_out: Option<String>,
    refused: usize,
    /// It answers with this status to any transaction that has this text in it.
    fails_on: Option<(String, StatusCode)>,
    stream: String,
    /// Every request for an event, and every one that it does not serve, with its body.
    requests: Vec<String>,
    is_stream_paused: bool,
    /// The signature of the request for each of its empty streams, while that is open.
    readers: Vec<Weak<String>>,
    serves_no_events: bool,
    /// How many more events it acknowledges without keeping them.
    to_discard: usize,
}

impl Puppet {
    pub(crate) async fn new(world: &World) -> Self {
        Self::serving(world, Router::new()).await
    }

    /// One that serves `more` beside its usual routes.
    pub(crate) async fn serving(world: &World, more: Router) -> Self {
        Self::on_host(world, "127.0.0.1", more).await
    }

    /// One that an ACL can tell from all the others, though ACLs ignore ports.
    pub(crate) async fn on_another_host(world: &World) -> Self {
        Self::on_host(world, "localhost", Router::new()).await
    }

    /// One that announces gossip. Its streams stay open, and pass nothing on.
    pub(crate) async fn censoring_gossip(world: &World) -> Self {
        Self::announcing(world, &["relay"]).await
    }

    /// One whose key lists these `extensions`, though it serves none of them.
    pub(crate) async fn announcing(world: &World, extensions: &[&str]) -> Self {
        Self::start(world, "127.0.0.1", Router::new(), extensions).await
    }

    pub(super) async fn on_host(world: &World, host: &str, more: Router) -> Self {
        Self::start(world, host, more, &[]).await
    }

    async fn start(world: &World, host: &str, more: Router, extensions: &[&str]) -> Self {
        // The name has the port in it, which is known only once the router is listening.
        let (keys, inbox) = (Arc::new(OnceLock::new()), watch::Sender::default());
        let publish = async |State(keys): State<Arc<OnceLock<Value>>>| Json(keys.get().cloned());
        let stream = async |State(it): State<watch::Sender<Inbox>>| {
            it.subscribe().wait_for(|inbox| !inbox.is_stream_paused).await.unwrap().stream.clone()
        };
        let stream = if extensions.contains(&"relay") { get(empty_stream) } else { get(stream) };
        let router = more
            .route(STREAM, stream.with_state(inbox.clone()))
            .route("/_matrix/key/v2/server", get(publish).with_state(keys.clone()))
            .route("/_matrix/federation/v1/event/{id}", get(show).with_state(inbox.clone()))
            .route("/_matrix/federation/v1/send/{id}", put(receive).with_state(inbox.clone()))
            .fallback_service(any(record).with_state(inbox.clone()));
        let certificate = CertificateDer::from_pem_file(world.certificate()).unwrap();
        let key = PrivateKeyDer::from_pem_file(world.private_key()).unwrap();
        let site = backstage::run(Site::open(certificate, key, router)).await;
        let name = format!("{host}:{}", site.port());

        let identity = Identity::from_seed(name.parse().unwrap(), "1".into(), &rand::random());
        keys.set(announcing(&identity, extensions)).unwrap();
        Self::with_identity(world, identity, inbox)
    }

    /// One that has this one's name and key ID, and another key.
    pub(crate) fn impostor(&self, world: &World) -> Self {
        let identity = Identity::from_seed(self.name().parse().unwrap(), "1".into(), &[0; 32]);
        Self::with_identity(world, identity, watch::Sender::default())
    }

    /// One that nobody can reach, so that its key is not to be had.
    pub(crate) fn unreachable(world: &World) -> Self {
        let identity = Identity::from_seed("127.0.0.1:1".parse().unwrap(), "1".into(), &[1; 32]);
        Self::with_identity(world, identity, watch::Sender::default())
    }

    /// One that signs with a real server's own key.
    pub(crate) fn in_place_of(world: &World, server: &Server) -> Self {
        Self::signing_as(world, server.identity())
    }

    /// One that signs with any key, under any name.
    pub(crate) fn signing_as(world: &World, identity: Identity) -> Self {
        Self::with_identity(world, identity, watch::Sender::default())
    }

    fn with_identity(world: &World, identity: Identity, inbox: watch::Sender<Inbox>) -> Self {
        let settings = Settings {
            extra_ca: vec![world.authority()],
            allow_ips: vec!["127.0.0.1/32".parse().unwrap()],
            ..Settings::default()
        };
        let identity = Arc::new(identity);
        Self { transport: Transport::new(identity.clone(), settings).unwrap(), identity, inbox }
    }

    pub(crate) fn name(&self) -> &str {
        self.identity.server_name.as_str()
    }

    /// Its one user.
    pub(crate) fn user(&self) -> OwnedUserId {
        format!("@puppet:{}", self.name()).parse().unwrap()
    }

    pub(crate) async fn ask(&self, server: &str, request: impl FederationRequest) -> Answer {
        let limits = Limits { timeout: TIMEOUT, ..Limits::up_to(wade_limits::sizes::PAGE_ANSWER) };
        let outcome =
            self.transport.send_for_bytes(server.try_into().unwrap(), request, limits).await;
        Self::answer_of(server, outcome)
    }

    /// A signed `PUT` of any text, which is not parsed on the way.
    pub(crate) async fn put(&self, server: &str, target: &str, body: String) -> Answer {
        let limits = Limits { timeout: TIMEOUT, ..Limits::up_to(wade_limits::sizes::PAGE_ANSWER) };
        let name = server.try_into().unwrap();
        Self::answer_of(
            server,
            self.transport.put_canonical(name, target, body.into(), limits).await,
        )
    }

    fn answer_of(server: &str, outcome: Result<http::Response<Bytes>, wade_net::Error>) -> Answer {
        let (status, body) = match outcome {
            Ok(answer) => (answer.status(), answer.into_body()),
            Err(wade_net::Error::Refused(refusal) | wade_net::Error::Bare(refusal)) => {
                (refusal.status, refusal.body)
            }
            Err(error) => panic!("{server} did not answer: {error}"),
        };
        let body = serde_json::from_slice(&body).unwrap();
        Answer { status: status.as_u16(), headers: HeaderMap::new(), body }
    }

    /// Becomes a guest of `server`, and streams it `pdus`. Gives the server's own stream.
    pub(crate) async fn visit(&self, server: &str, room: &str, pdus: &[Value]) -> Listening {
        let lines = pdus.iter().map(|pdu| format!("data: pdu {pdu}\n\n")).collect();
        self.visit_with(server, room, lines).await
    }

    /// The same with any stream.
    pub(crate) async fn visit_with(&self, server: &str, room: &str, lines: String) -> Listening {
        self.inbox.send_modify(|inbox| inbox.stream = lines);
        let request = gossip::Request::new(room.parse().unwrap(), gossip::Role::Guest);
        self.listen(server, request).await
    }

    pub(crate) async fn listen(&self, server: &str, request: gossip::Request) -> Listening {
        let server = server.try_into().unwrap();
        self.transport.listen(server, request, TIMEOUT, TIMEOUT).await.unwrap()
    }

    /// Whether `server` is reading one of its empty streams.
    pub(crate) fn streams_to(&self, server: &str) -> bool {
        let origin = format!("origin=\"{server}\"");
        self.inbox.borrow().readers.iter().filter_map(Weak::upgrade).any(|it| it.contains(&origin))
    }

    /// From now on it serves `event`, as if that had been pushed to it.
    pub(crate) fn keep(&self, event: Value) {
        self.inbox.send_modify(|inbox| inbox.events.push(event));
    }

    /// From now on it denies having the events that it was pushed.
    pub(crate) fn serve_no_events(&self) {
        self.inbox.send_modify(|inbox| inbox.serves_no_events = true);
    }

    /// While its stream is paused, whoever asks for it has to wait.
    pub(crate) fn pause_stream(&self, is_paused: bool) {
        self.inbox.send_modify(|inbox| inbox.is_stream_paused = is_paused);
    }

    /// Signs the `event` of an answer to `make_join` or its like.
    pub(crate) fn sign(&self, template: &Value) -> (OwnedEventId, Box<RawValue>) {
        let version: RoomVersion = template["room_version"].as_str().unwrap().parse().unwrap();
        let mut event = serde_json::from_value(template["event"].clone()).unwrap();
        let (key, rules) = (&self.identity.key_pair, &version.rules().redaction);
        hash_and_sign_event(self.name(), key, &mut event, rules).unwrap();
        let json = to_raw_value(&event).unwrap();
        (Unverified::parse(version, &json).unwrap().id().to_owned(), json)
    }

    pub(crate) async fn make_join(&self, room: &str, via: &str) -> Answer {
        let mut request = prepare_join_event::v1::Request::new(room.parse().unwrap(), self.user());
        request.ver = RoomVersion::ALL.map(RoomVersion::id).into();
        self.ask(via, request).await
    }

    /// The `send_join` for a template, with members omitted.
    pub(crate) fn send_join(&self, room: &str, template: &Value) -> create_join_event::v2::Request {
        let (id, event) = self.sign(template);
        let mut request = create_join_event::v2::Request::new(room.parse().unwrap(), id, event);
        request.omit_members = true;
        request
    }

    /// Returns the answer to `send_join`.
    pub(crate) async fn join(&self, room: &str, via: &str) -> Value {
        let template = self.make_join(room, via).await.ok();
        self.ask(via, self.send_join(room, &template)).await.ok()
    }

    /// Refuses transactions until [`Self::come_back`].
    pub(crate) fn go_down(&self) {
        self.inbox.send_modify(|inbox| inbox.is_down = true);
    }

    /// Acknowledges the next `count` events and throws them away, as Synapse does when its queue is long.
    pub(crate) fn discard(&self, count: usize) {
        self.inbox.send_modify(|inbox| inbox.to_discard = count);
    }

    /// From now on it answers `status` to any transaction that has `text` in it.
    pub(crate) fn fail_on(&self, text: &str, status: u16) {
        let status = status.try_into().unwrap();
        self.inbox.send_modify(|inbox| inbox.fails_on = Some((text.to_owned(), status)));
    }

    /// Refuses that server's transactions from now on.
    pub(crate) fn shut_out(&self, server: &str) {
        self.inbox.send_modify(|inbox| inbox.shut_out = Some(server.to_owned()));
    }

    /// The server behind each push so far of an event that is `wanted`.
    pub(crate) fn pushers_of(&self, wanted: impl Fn(&Value) -> bool) -> Vec<String> {
        let Inbox { events, pushers, .. } = &*self.inbox.borrow();
        events.iter().zip(pushers).filter(|(it, _)| wanted(it)).map(|(_, by)| by.clone()).collect()
    }

    /// What it has been asked, other than for its key, for its stream and to take a transaction.
    pub(crate) fn requests(&self) -> Vec<String> {
        self.inbox.borrow().requests.clone()
    }

    /// Every event that has been pushed to it so far.
    pub(crate) fn pushed(&self) -> Vec<Value> {
        self.inbox.borrow().events.clone()
    }

    pub(crate) fn come_back(&self) {
        self.inbox.send_modify(|inbox| (inbox.is_down, inbox.fails_on) = (false, None));
    }

    pub(crate) async fn refuses_a_transaction(&self) {
        self.refuses_transactions(1).await;
    }

    pub(crate) async fn refuses_transactions(&self, count: usize) {
        let mut inbox = self.inbox.subscribe();
        in_time("a transaction comes", inbox.wait_for(|inbox| inbox.refused >= count))
            .await
            .unwrap();
    }

    /// Waits for an event that is `wanted`. Use this for a crowd: gates share the test's
    /// thread, and answer nobody while [`Self::is_pushed`] copies every inbox.
    pub(crate) async fn hears(&self, wanted: impl Fn(&Value) -> bool) {
        let mut inbox = self.inbox.subscribe();
        let arrival = inbox.wait_for(|inbox| inbox.events.iter().any(&wanted));
        in_time("an event is pushed", arrival).await.unwrap();
    }

    /// Waits for an event that is `wanted`, and returns all that were pushed so far.
    pub(crate) async fn is_pushed(&self, wanted: impl Fn(&Value) -> bool) -> Vec<Value> {
        self.hears(wanted).await;
        self.pushed()
    }

    /// Waits for an EDU that has `text` in it, and returns all that were sent so far.
    pub(crate) async fn is_sent_edu_with(&self, text: &str) -> Vec<Value> {
        let mut inbox = self.inbox.subscribe();
        let arrival =
            inbox.wait_for(|inbox| inbox.edus.iter().any(|edu| edu.to_string().contains(text)));
        in_time(&format!("{text} is sent"), arrival).await.unwrap().edus.clone()
    }

    /// Waits for an EDU of `edu_type`, and returns all that were sent so far.
    pub(crate) async fn is_sent_edu(&self, edu_type: &str) -> Vec<Value> {
        let mut inbox = self.inbox.subscribe();
        let arrival =
            inbox.wait_for(|inbox| inbox.edus.iter().any(|edu| edu["edu_type"] == edu_type));
        in_time(&format!("{edu_type} is sent"), arrival).await.unwrap().edus.clone()
    }
}

pub(crate) fn key_document(identity: &Identity) -> Value {
    announcing(identity, &[])
}

fn announcing(identity: &Identity, extensions: &[&str]) -> Value {
    let key: Base64 = Base64::new(identity.verify_key().as_bytes().to_vec());
    let mut document: CanonicalJsonObject = serde_json::from_value(json!({
        "server_name": identity.server_name,
        "valid_until_ts": u64::from(MilliSecondsSinceUnixEpoch::now().0) + 86_400_000,
        "verify_keys": { identity.key_id(): { "key": key } },
    }))
    .unwrap();
    if !extensions.is_empty() {
        let extensions = json!(extensions).try_into().unwrap();
        document.insert("org.riverbendcommons.extensions".to_owned(), extensions);
    }
    sign_json(identity.server_name.as_str(), &identity.key_pair, &mut document).unwrap();
    json!(document)
}

/// Knows only what it was pushed, and only in rooms of version 12.
async fn show(
    State(inbox): State<watch::Sender<Inbox>>,
    Path(id): Path<String>,
) -> Result<Json<Value>, (StatusCode, Json<Value>)> {
    let id_of = |event: &Value| {
        let event = Unverified::parse(RoomVersion::V12, &to_raw_value(event).unwrap());
        event.ok().map(|it| it.id().to_string())
    };
    inbox.send_modify(|Inbox { requests, events, ids, .. }| {
        requests.push(format!("/event/{id}"));
        ids.extend(events[ids.len()..].iter().map(id_of));
    });
    let Inbox { events, ids, serves_no_events, .. } = &*inbox.borrow();
    let event = (ids.iter().position(|it| it.as_ref() == Some(&id)))
        .map(|at| &events[at])
        .filter(|_| !serves_no_events)
        .ok_or((StatusCode::NOT_FOUND, Json(json!(""))))?;
    Ok(Json(json!({ "origin": "puppet", "origin_server_ts": 0, "pdus": [event] })))
}

async fn empty_stream(State(inbox): State<watch::Sender<Inbox>>, headers: HeaderMap) -> Body {
    let reader = Arc::new(headers[header::AUTHORIZATION].to_str().unwrap().to_owned());
    inbox.send_modify(|inbox| inbox.readers.push(Arc::downgrade(&reader)));
    Body::from_stream(stream::repeat(reader).then(async |_reader| {
        tokio::time::sleep(Duration::from_millis(200)).await;
        Ok::<_, Infallible>(":\n\n")
    }))
}

async fn record(
    State(inbox): State<watch::Sender<Inbox>>,
    uri: Uri,
    body: String,
) -> (StatusCode, Json<Value>) {
    inbox.send_modify(|inbox| inbox.requests.push(format!("{uri} {body}")));
    (StatusCode::NOT_FOUND, Json(json!({ "errcode": "M_UNRECOGNIZED" })))
}

async fn receive(
    State(inbox): State<watch::Sender<Inbox>>,
    Json(transaction): Json<Value>,
) -> (StatusCode, Json<Value>) {
    let mut status = StatusCode::OK;
    inbox.send_modify(|inbox| {
        let origin = transaction["origin"].as_str().unwrap().to_owned();
        if inbox.is_down || inbox.shut_out.as_ref() == Some(&origin) {
            (status, inbox.refused) = (StatusCode::BAD_GATEWAY, inbox.refused + 1);
        } else if let Some((text, refusal)) = &inbox.fails_on
            && transaction.to_string().contains(text)
        {
            (status, inbox.refused) = (*refusal, inbox.refused + 1);
        } else {
            let pdus = transaction["pdus"].as_array().map_or(&[][..], |it| it);
            inbox.events.extend(pdus.iter().skip(inbox.to_discard).cloned());
            inbox.to_discard = inbox.to_discard.saturating_sub(pdus.len());
            inbox.edus.extend(transaction["edus"].as_array().into_iter().flatten().cloned());
            inbox.pushers.resize(inbox.events.len(), origin);
        }
    });
    (status, Json(json!({ "pdus": {} })))
}
