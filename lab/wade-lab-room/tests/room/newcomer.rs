//! The least that passes for a real server: it serves its key, keeps what it is sent, and asks.

use std::{collections::BTreeMap, convert::Infallible, sync::Arc};

use bytes::Bytes;
use http::{Request, Response, StatusCode};
use http_body_util::{BodyExt, Full};
use hyper::{body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use percent_encoding::percent_decode_str;
use ruma::{CanonicalJsonObject, OwnedEventId, OwnedRoomId, RoomVersionId, ServerName, signatures};
use serde_json::{Value, json, value::to_raw_value};
use tokio::net::TcpListener;
use tokio_rustls::TlsAcceptor;
use wade_lab_room::{Call, CallError, Caller, FederationClient, Key, Tcp};

use crate::{
    oracle::Oracle,
    world::{World, name},
};

/// The events that it serves: one chain, oldest first.
type Shelf = Arc<Mutex<Vec<(OwnedEventId, Value)>>>;

pub(crate) struct Newcomer {
    pub(crate) caller: Caller,
    pub(crate) client: FederationClient,
    pub(crate) inbox: Arc<Mutex<Vec<Value>>>,
    pub(crate) shelf: Shelf,
    room: OwnedRoomId,
    version: RoomVersionId,
}

impl Newcomer {
    pub(crate) async fn start(world: &World) -> Self {
        let name = name(world.spare_address());
        let key = Key::current(1, &name);
        let mut keys = object(json!({
            "server_name": name,
            "valid_until_ts": 1u64 << 50,
            "verify_keys": { key.id().as_str(): { "key": key.public() } },
        }));
        signatures::sign_json(name.as_str(), &key, &mut keys).unwrap();

        let tls = world.authority.issue(&name).unwrap().server_config().unwrap();
        let listener = TcpListener::bind(world.spare_address()).await.unwrap();
        let (inbox, shelf) = (Arc::default(), Shelf::default());
        tokio::spawn(serve(
            listener,
            Arc::new(tls).into(),
            json!(keys),
            Arc::clone(&inbox),
            shelf.clone(),
        ));
        Self {
            caller: Caller { name, key },
            client: FederationClient::new(&world.authority, BTreeMap::new(), Arc::new(Tcp))
                .unwrap(),
            inbox,
            shelf,
            room: world.room.id().to_owned(),
            version: world.room.spec().version.clone(),
        }
    }

    pub(crate) fn introduce_to(&self, oracle: &mut Oracle) {
        let Caller { name, key } = &self.caller;
        oracle.keys.insert(name.to_string(), [(key.id().to_string(), key.public())].into());
    }

    pub(crate) async fn ask(
        &self,
        server: &ServerName,
        call: Call<'_>,
    ) -> Result<(StatusCode, Value), CallError> {
        let answer = self.client.call(&self.caller, server, call).await?;
        Ok((answer.status(), serde_json::from_slice(answer.body()).unwrap()))
    }

    /// Asks for `/_matrix/federation/v1/{endpoint}/{room}{rest}`.
    pub(crate) async fn get(&self, server: &ServerName, endpoint: &str, rest: &str) -> Value {
        ok(self.ask(server, Call::get(&self.uri(endpoint, rest))).await)
    }

    pub(crate) fn uri(&self, endpoint: &str, rest: &str) -> String {
        format!("/_matrix/federation/v1/{endpoint}/{}{rest}", self.room)
    }

    /// Joins with or without members, and returns the join with the resident's answer.
    pub(crate) async fn join(&self, via: &ServerName, query: &str) -> (Signed, Value) {
        let rest = format!("/@ada:{}?ver={}", self.caller.name, self.version);
        let join = self.sign(self.get(via, "make_join", &rest).await["event"].take());
        let uri = format!("/_matrix/federation/v2/send_join/{}/{}?{query}", self.room, join.id);
        let answer = ok(self.ask(via, Call::put(&uri, &to_raw_value(&join.pdu).unwrap())).await);
        (join, answer)
    }

    /// A message that follows one of our own events, authorized by our join.
    pub(crate) fn message(&self, join: &Signed, after: &Signed, levels: &OwnedEventId) -> Signed {
        self.sign(json!({
            "auth_events": [join.id, levels],
            "content": { "body": "hello", "msgtype": "m.text" },
            "depth": after.pdu["depth"].as_u64().unwrap() + 1,
            "origin_server_ts": after.pdu["origin_server_ts"],
            "prev_events": [after.id],
            "room_id": self.room,
            "sender": join.pdu["sender"],
            "type": "m.room.message",
        }))
    }

    /// Pushes one event, and returns the verdict on it.
    pub(crate) async fn send(&self, to: &ServerName, event: &Signed) -> Value {
        let body =
            json!({ "origin": self.caller.name, "origin_server_ts": 0, "pdus": [event.pdu] });
        let uri = format!("/_matrix/federation/v1/send/{}", &event.id.as_str()[1..]);
        let answer = self.ask(to, Call::put(&uri, &to_raw_value(&object(body)).unwrap())).await;
        ok(answer)["pdus"][event.id.as_str()].take()
    }

    pub(crate) fn sign(&self, pdu: Value) -> Signed {
        self.sign_as(&self.caller, pdu)
    }

    pub(crate) fn sign_as(&self, Caller { name, key }: &Caller, pdu: Value) -> Signed {
        let rules = self.version.rules().unwrap();
        let mut pdu = object(pdu);
        signatures::hash_and_sign_event(name.as_str(), key, &mut pdu, &rules.redaction).unwrap();
        let id = format!("${}", signatures::reference_hash(&pdu, &rules).unwrap());
        Signed { id: id.try_into().unwrap(), pdu: json!(pdu) }
    }
}

pub(crate) struct Signed {
    pub(crate) id: OwnedEventId,
    pub(crate) pdu: Value,
}

pub(crate) fn ok(answer: Result<(StatusCode, Value), CallError>) -> Value {
    let (status, body) = answer.unwrap();
    assert_eq!(status, StatusCode::OK, "{body}");
    body
}

pub(crate) fn object(value: Value) -> CanonicalJsonObject {
    serde_json::from_value(value).unwrap()
}

async fn serve(
    listener: TcpListener,
    tls: TlsAcceptor,
    keys: Value,
    inbox: Arc<Mutex<Vec<Value>>>,
    shelf: Shelf,
) {
    while let Ok((stream, _)) = listener.accept().await {
        let (tls, keys, inbox, shelf) = (tls.clone(), keys.clone(), inbox.clone(), shelf.clone());
        tokio::spawn(async move {
            let service = service_fn(async |request: Request<Incoming>| {
                let path =
                    percent_decode_str(request.uri().path()).decode_utf8_lossy().into_owned();
                let body = request.into_body().collect().await.unwrap().to_bytes();
                let answer = match serde_json::from_slice::<Value>(&body) {
                    Ok(gap) if path.contains("/get_missing_events/") => {
                        let shelf = shelf.lock();
                        let before = shelf
                            .iter()
                            .rev()
                            .skip_while(|(id, _)| gap["latest_events"][0] != id.as_str());
                        let events = before.skip(1).take(gap["limit"].as_u64().unwrap() as usize);
                        json!({ "events": Vec::from_iter(events.map(|(_, pdu)| pdu)) })
                    }
                    Ok(transaction) => {
                        inbox.lock().extend_from_slice(transaction["pdus"].as_array().unwrap());
                        json!({ "pdus": {} })
                    }
                    Err(_) => match shelf.lock().iter().find(|(id, _)| path.ends_with(id.as_str()))
                    {
                        Some((_, pdu)) => json!({ "pdus": [pdu] }),
                        None => keys.clone(),
                    },
                };
                Ok::<_, Infallible>(Response::new(Full::new(Bytes::from(answer.to_string()))))
            });
            let stream = TokioIo::new(tls.accept(stream).await.ok()?);
            http1::Builder::new().serve_connection(stream, service).await.ok()
        });
    }
}
