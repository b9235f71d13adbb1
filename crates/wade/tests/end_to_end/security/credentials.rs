//! Walks the route tables of both APIs, as a running server lists them in its log.
//!
//! A new route is tested without being named here. It must refuse a caller without the right
//! credentials, unless it is added to one of the lists below.

use std::collections::BTreeSet;

use serde_json::json;

use crate::harness::{Dialler, Puppet, Server, Wire, World, x_matrix};

/// Routes that anyone may call. Client routes are written without `/_matrix/client/{version}`.
pub(super) const PUBLIC: &[&str] = &[
    "GET /.well-known/matrix/client",
    "GET /.well-known/matrix/server",
    "GET /.well-known/matrix/support",
    "GET /_matrix/federation/unstable/org.riverbendcommons.primer/{}",
    "GET /_matrix/federation/v1/version",
    "GET /_matrix/key/v2/server",
    "GET /_matrix/key/v2/query/{}",
    "POST /_matrix/key/v2/query",
    "GET /_matrix/client/versions",
    "GET /_matrix/media/r0/download/{}/{}",
    "GET /_matrix/media/r0/download/{}/{}/{}",
    "GET /_matrix/media/r0/thumbnail/{}/{}",
    "GET /_matrix/media/v3/download/{}/{}",
    "GET /_matrix/media/v3/download/{}/{}/{}",
    "GET /_matrix/media/v3/thumbnail/{}/{}",
    "GET /_synapse/admin/v1/register",
    "POST /_synapse/admin/v1/register",
    "GET /_wade/status",
    "GET /_wade/status/{}",
    "GET /directory/list/room/{}",
    "GET /directory/room/{}",
    "GET /_matrix/federation/v1/openid/userinfo",
    "POST /account/3pid/{}/requestToken",
    "POST /account/password/{}/requestToken",
    "POST /register/{}/requestToken",
    "POST /refresh",
    "POST /delayed_events/{}/cancel",
    "POST /delayed_events/{}/restart",
    "POST /delayed_events/{}/send",
    "GET /login",
    "POST /login",
    "GET /login/sso/redirect",
    "GET /login/sso/redirect/{}",
    "GET /auth/{}/fallback/web",
    "POST /auth/{}/fallback/web",
    "GET /auth_metadata",
    "POST /rendezvous",
    "GET /rendezvous/{}",
    "PUT /rendezvous/{}",
    "DELETE /rendezvous/{}",
    "GET /_wade/account",
    "POST /_wade/account",
    "GET /_wade/email/confirm",
    "POST /_wade/email/confirm",
    "GET /_wade/email/forgotten",
    "POST /_wade/email/forgotten",
    "GET /_wade/link",
    "POST /_wade/link",
    "GET /_wade/oauth/authorize",
    "POST /_wade/oauth/authorize",
    "POST /_wade/oauth/device",
    "POST /_wade/oauth/register",
    "POST /_wade/oauth/revoke",
    "POST /_wade/oauth/token",
    "GET /_wade/sso/login",
    "GET /_wade/sso/confirm",
    "GET /_wade/sso/callback/{}",
    "GET /profile/{}",
    "GET /profile/{}/avatar_url",
    "GET /profile/{}/displayname",
    "GET /profile/{}/{}",
    "GET /room_summary/{}",
    "GET /im.nheko.summary/summary/{}",
    "GET /im.nheko.summary/rooms/{}/summary",
    "POST /register",
    "GET /register/available",
    "GET /register/m.login.registration_token/validity",
    "GET /register/org.matrix.msc3231.login.registration_token/validity",
];

/// Routes that name a room or a user, and that may succeed for a user who has nothing to do with either.
const OPEN_TO_ANY_USER: &[&str] = &["POST /rooms/{}/forget"];

#[derive(Debug)]
pub(super) struct Route {
    pub(super) method: String,
    /// With its arguments in braces.
    pub(super) path: String,
}

impl Route {
    /// Starts `server`, and gives every route of both its APIs.
    pub(super) async fn all_of(server: &mut Server) -> Vec<Self> {
        server.set("login.oauth", true).set("client.public_url", "https://matrix.test");
        server.set("log", "info,wade_http=trace").start().await;
        let log = server.log();
        let lines = log.lines().filter_map(|line| line.split_once(": serving ")?.1.split_once(' '));
        lines.map(|(method, path)| Self { method: method.into(), path: path.into() }).collect()
    }

    pub(super) fn is_for_servers(&self) -> bool {
        ["/_matrix/federation/", "/_matrix/key/"].iter().any(|api| self.path.starts_with(api))
    }

    /// The same for every version of a client route, and whatever its arguments are called.
    pub(super) fn name(&self) -> String {
        let mut path = self.path.as_str();
        if let Some(versioned) = path.strip_prefix("/_matrix/client") {
            let version = if versioned.starts_with("/unstable/org.") { 2 } else { 1 };
            path =
                versioned.match_indices('/').nth(version).map_or(path, |(at, _)| &versioned[at..]);
        }
        let segments = path.split('/').map(|it| if it.starts_with('{') { "{}" } else { it });
        format!("{} {}", self.method, Vec::from_iter(segments).join("/"))
    }

    pub(super) fn is_in(&self, list: &[&str]) -> bool {
        list.contains(&self.name().as_str())
    }

    pub(super) fn target(&self, room: &str, user: &str, event: &str) -> String {
        let segments = self.path.split('/').map(|segment| match segment {
            "{room_id}" | "{room_id_or_alias}" => room,
            "{user_id}" => user,
            "{event_id}" => event,
            "{event_type}" => "m.room.create",
            "{state_key}" => "",
            argument if argument.starts_with('{') => "x",
            literal => literal,
        });
        Vec::from_iter(segments).join("/")
    }
}

async fn status(mut wire: Wire, method: &str, target: &str, header: &str) -> u16 {
    wire.request(method, target, header, if method == "GET" { "" } else { "{}" }).await;
    wire.answer().await.unwrap().status
}

#[tokio::test]
async fn every_route_that_is_not_public_refuses_a_caller_without_the_right_credentials() {
    let world = World::new();
    let mut server = Server::new(&world);
    let routes = Route::all_of(server.set("registration.shared_secret", "hush")).await;
    let (us, dialler) = (server.name(), Dialler::new(&world, &server));
    let (ada, peer) = (server.user("ada").await, Puppet::new(&world).await);
    let room = ada.create_public_room().await;
    peer.join(&room, us).await;
    let event = ada.say(&room, "Hello").await;
    let logged_out = ada.on_another_device().await;
    logged_out.post("/logout", json!({})).await.ok();
    let impostor = peer.impostor(&world);

    let is_served = |name: &&&str| routes.iter().any(|route| route.name() == **name);
    assert_eq!(PUBLIC.iter().find(|name| !is_served(name)), None, "it is listed and not served");
    let mut failures = BTreeSet::new();
    for route in routes.iter().filter(|route| !route.is_in(PUBLIC)) {
        let (method, target) = (&route.method, route.target(&room, &ada.id, &event));
        let body = (method != "GET").then(|| json!({}));
        let signed =
            |by: &Puppet, to, target| x_matrix(&by.identity, to, method, target, body.as_ref());
        let bearer = |token| format!("Authorization: Bearer {token}");
        let mut wrong = vec!["Accept: */*".to_owned()];
        if route.is_for_servers() {
            wrong.extend([bearer(&ada.token), signed(&impostor, us, &target)]);
            wrong.extend([signed(&peer, "other.test", &target), signed(&peer, us, "/other")]);
            wrong.push(x_matrix(&peer.identity, us, method, &target, Some(&json!({ "a": 1 }))));
        } else {
            wrong.extend([bearer(&logged_out.token), signed(&peer, us, &target)]);
        }
        for header in wrong {
            let wire = match route.is_for_servers() {
                true => dialler.dial(0).await.unwrap(),
                false => Wire::plain(ada.address()).await,
            };
            let status = status(wire, method, &target, &header).await;
            failures.extend((status != 401).then(|| (route.name(), status)));
        }
    }
    assert_eq!(failures, [].into(), "these did not answer 401, and are not listed as public");
}

#[tokio::test]
async fn no_client_route_lets_a_user_at_a_private_room_or_at_another_users_things() {
    let mut server = Server::new(&World::new());
    let routes = Route::all_of(&mut server).await;
    let (ada, eve) = (server.user("ada").await, server.user("eve").await);
    let room = ada.create_room(json!({ "preset": "private_chat" })).await;
    let event = ada.say(&room, "Secret").await;

    let is_about_ada =
        |route: &&Route| ["{room_id", "{user_id}"].iter().any(|a| route.path.contains(a));
    for route in routes.iter().filter(is_about_ada).filter(|route| !route.is_for_servers()) {
        let target = route.target(&room, &ada.id, &event) + "?dir=b";
        let header = format!("Authorization: Bearer {}", eve.token);
        let status =
            status(Wire::plain(eve.address()).await, &route.method, &target, &header).await;
        let is_refused = (400..500).contains(&status);
        assert!(
            is_refused || route.is_in(PUBLIC) || route.is_in(OPEN_TO_ANY_USER),
            "{}",
            route.name()
        );
    }
}
