//! The federation API, as every stand-in serves it.

mod events;
mod join;
mod keys;
mod reply;
mod request;
mod send;

use std::sync::Arc;

use futures_util::{StreamExt, TryStreamExt};
use http::{Method, Response, StatusCode};
use hyper::body::{Frame, Incoming};
use parking_lot::RwLock;
use ruma::OwnedServerName;
use serde_json::json;

use self::{
    reply::{Body, Refusal, Reply},
    request::{Query, Request},
};
use super::{
    Scope, StandIn,
    intake::{Handover, Intake},
    keyring::Keyring,
    light_origins,
    misbehaviour::Conduct,
    outbox::Outbox,
    replica::Replica,
    tally::Counter,
};

pub(super) struct Api {
    pub(super) replica: Arc<RwLock<Replica>>,
    pub(super) keyring: Arc<Keyring>,
    pub(super) intake: Arc<Intake>,
    pub(super) outbox: Arc<Outbox>,
    pub(super) counter: Counter,
}

/// An authenticated request, less its path and body.
#[derive(Clone)]
struct Visit {
    parties: Handover,
    query: Query,
    conduct: Conduct,
}

impl Api {
    pub(super) async fn answer(
        &self,
        request: http::Request<Incoming>,
        at: &Arc<StandIn>,
    ) -> Response<Body> {
        let request = match Request::read(request).await {
            Ok(request) => request,
            Err(refusal) => return Reply::from(refusal).whole(),
        };
        let conduct = match request.claimed_origin() {
            Some(origin) if self.intake.stand_ins.contains(origin) => Conduct::default(),
            _ => at.conduct.clone(),
        };
        let scope = match request.path()[..] {
            [_, "federation", _, "state" | "state_ids", ..] => Scope::State,
            _ => Scope::Everything,
        };

        conduct.stall(scope).await;
        conduct.crawl().await;
        if let ["_matrix", "federation", "unstable", light_origins::EXTENSION, _] =
            request.path()[..]
            && let Ok(host) = request.authenticate(at, &self.keyring).await
            && let Some(stream) = self.outbox.light_origins.stream(&at.caller.name, &host)
        {
            return Response::new(Body::new(stream.map_ok(Frame::data).boxed()));
        }
        let reply = self.route(&request, at, &conduct).await.unwrap_or_else(Reply::from);
        if conduct.truncates(scope) { reply.cut_short() } else { reply.whole() }
    }

    async fn route(
        &self,
        request: &Request,
        at: &Arc<StandIn>,
        conduct: &Conduct,
    ) -> Result<Reply, Refusal> {
        match (request.method(), &request.path()[..]) {
            (&Method::GET, [".well-known", "matrix", "server"]) => {
                let name = &at.caller.name;
                let address = self.intake.client.address(name).ok_or_else(Refusal::unrecognized)?;
                Ok(json!({ "m.server": format!("{}:{}", name.host(), address.port()) }).into())
            }
            (&Method::GET, ["_matrix", "key", "v2", "server"]) => self.own_keys(at),
            (&Method::GET, ["_matrix", "key", "v2", "query", server]) => {
                Ok(self.notarize(at, OwnedServerName::try_from(*server).into_iter()).await)
            }
            (&Method::POST, ["_matrix", "key", "v2", "query"]) => {
                self.query_keys(at, request.json()?).await
            }
            (&Method::GET, ["_matrix", "federation", "v1", "version"]) => {
                let version = env!("CARGO_PKG_VERSION");
                Ok(json!({ "server": { "name": "stand-in", "version": version } }).into())
            }
            (_, ["_matrix", "federation", path @ ..]) => {
                let from = request.authenticate(at, &self.keyring).await.map_err(|why| {
                    self.counter.complain(|tally| &mut tally.unauthenticated, why.clone());
                    Refusal::new(StatusCode::UNAUTHORIZED, "M_UNAUTHORIZED", why)
                })?;
                let parties = Handover { from, to: at.clone() };
                let visit = Visit { parties, query: request.query(), conduct: conduct.clone() };
                self.route_signed(request, path, visit).await
            }
            _ => Err(Refusal::unrecognized()),
        }
    }

    async fn route_signed(
        &self,
        request: &Request,
        path: &[&str],
        visit: Visit,
    ) -> Result<Reply, Refusal> {
        match (request.method(), path) {
            (&Method::PUT, ["v1", "send", _]) => self.send(&visit, request.json()?).await,
            (&Method::GET, ["v1", "make_join", room, user]) => {
                self.room(room)?;
                self.make_join(&visit, user)
            }
            (&Method::PUT, ["v2", "send_join", room, event]) => {
                self.room(room)?;
                self.send_join(visit, event, request.json()?).await
            }
            (&Method::GET, ["v1", "event", event]) => {
                events::event(&self.replica.read(), &visit, event)
            }
            (&Method::GET, ["v1", "event_auth", room, event]) => {
                events::event_auth(&self.room(room)?.read(), &visit, event)
            }
            (&Method::POST, ["v1", "get_missing_events", room]) => {
                events::missing(&self.room(room)?.read(), &visit, request.json()?)
            }
            (&Method::GET, ["v1", "backfill", room]) => {
                events::backfill(&self.room(room)?.read(), &visit)
            }
            (&Method::GET, ["v1", "state", room]) => {
                at_length(self.room(room)?, move |it| events::state(&it.read(), &visit)).await
            }
            (&Method::GET, ["v1", "state_ids", room]) => {
                at_length(self.room(room)?, move |it| events::state_ids(it, &visit)).await
            }
            // The stand-ins' users have neither profiles nor devices.
            (&Method::GET, ["v1", "query", "profile"]) => Ok(json!({}).into()),
            (&Method::GET, ["v1", "user", "devices", user]) => {
                Ok(json!({ "user_id": user, "stream_id": 0, "devices": [] }).into())
            }
            (&Method::POST, ["v1", "user", "keys", "query" | "claim"]) => {
                Ok(json!({ "device_keys": {}, "one_time_keys": {} }).into())
            }
            _ => Err(Refusal::unrecognized()),
        }
    }

    fn room(&self, id: &str) -> Result<&Arc<RwLock<Replica>>, Refusal> {
        let is_ours = self.replica.read().graph.room_id() == id;
        is_ours.then_some(&self.replica).ok_or_else(|| Refusal::not_found("unknown room"))
    }
}

/// Runs work that takes time in proportion to the room's state, off the threads that serve.
async fn at_length(
    replica: &Arc<RwLock<Replica>>,
    work: impl FnOnce(&RwLock<Replica>) -> Result<Reply, Refusal> + Send + 'static,
) -> Result<Reply, Refusal> {
    let replica = replica.clone();
    let done = tokio::task::spawn_blocking(move || work(&replica)).await;
    done.map_err(|why| Refusal::new(StatusCode::INTERNAL_SERVER_ERROR, "M_UNKNOWN", why))?
}
