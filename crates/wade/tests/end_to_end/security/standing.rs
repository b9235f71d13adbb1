//! Walks every route as, or about, somebody whom the server has restricted.
//!
//! As in [`credentials`](super::credentials), a new route is tested without being named here.

use std::collections::BTreeSet;

use serde_json::{Value, json};
use wade_protocol::fast_join::PREFERENCE;

use super::credentials::{PUBLIC, Route};
use crate::{
    appservices::bridge::{AS_TOKEN, Bridge},
    encryption::upload_device_keys,
    harness::{Answer, Client, Dialler, Puppet, Server, User, Wire, World, escape, x_matrix},
    joining::has_membership,
};

/// The changes that a suspended user may ask for, by the beginnings of their paths.
const OPEN_TO_THE_SUSPENDED: &[&str] = &[
    "/account/deactivate",
    "/account/password",
    "/delete_devices",
    "/devices/",
    "/keys/",
    "/logout",
    "/publicRooms",
    "/pushers/",
    "/pushrules/",
    "/room_keys/",
    "/rooms/{}/forget",
    "/rooms/{}/leave",
    "/rooms/{}/read_markers",
    "/rooms/{}/receipt/",
    "/rooms/{}/redact/",
    "/search",
    "/sendToDevice/",
    "/sync",
    "/user/{}/account_data/",
    "/user/{}/filter",
    "/user/{}/rooms/",
    "/user_directory/",
];

pub(super) fn needs_a_user(route: &&Route) -> bool {
    !route.is_for_servers() && !route.is_in(PUBLIC) && !route.path.contains("/appservice/")
}

fn is_for_admins(route: &Route) -> bool {
    !route.path.starts_with("/_matrix/") || route.path.contains("/admin/")
}

pub(super) async fn call(client: &Client, route: &Route, target: &str, body: &Value) -> Answer {
    let body = if route.method == "GET" { String::new() } else { body.to_string() };
    client.request(route.method.parse().unwrap(), target, body).await
}

async fn operator_sets(server: &Server, path: &str, user: &User, body: Value) {
    let operator = server.client().with_token(&server.operator_token());
    operator.put(&format!("/_synapse/admin/{path}/{}", user.id), body).await.ok();
}

async fn signed(
    dialler: &Dialler,
    (peer, us): (&Puppet, &str),
    method: &str,
    target: &str,
    body: &Value,
) -> Answer {
    let (mut wire, body) = (dialler.dial(0).await.unwrap(), Some(body).filter(|_| method != "GET"));
    let header = x_matrix(&peer.identity, us, method, target, body);
    wire.request(method, target, &header, &body.map(Value::to_string).unwrap_or_default()).await;
    wire.answer().await.unwrap()
}

#[tokio::test]
async fn every_route_but_the_logouts_refuses_a_locked_user_and_a_bridge_that_acts_for_them() {
    let world = World::new();
    let mut server = Server::new(&world);
    let bridge = Bridge::start(server.client()).await;
    let file =
        bridge.register(&world, "namespaces: { users: [{ regex: '.*', exclusive: false }] }");
    let routes = Route::all_of(server.set("appservices.registrations", [file])).await;
    let (eve, bot) = (server.user("eve").await, server.client().with_token(AS_TOKEN));
    let room = eve.create_public_room().await;
    let event = eve.say(&room, "Hello").await;
    operator_sets(&server, "v2/users", &eve, json!({ "admin": true, "locked": true })).await;

    for route in routes.iter().filter(needs_a_user).filter(|it| !it.path.contains("/logout")) {
        let target = format!("{}?user_id={}", route.target(&room, &eve.id, &event), eve.id);
        let own = call(&eve, route, &target, &json!({})).await;
        assert_eq!(own.body["errcode"], "M_USER_LOCKED", "{route:?}");
        let bridged = call(&bot, route, &target, &json!({})).await;
        assert_eq!(bridged.status, 401, "{route:?}");
    }
}

#[tokio::test]
async fn every_route_that_changes_something_refuses_a_suspended_user_unless_it_is_listed() {
    let mut server = Server::new(&World::new());
    let routes = Route::all_of(&mut server).await;
    let eve = server.user("eve").await;
    let room = eve.create_public_room().await;
    let event = eve.say(&room, "Hello").await;
    operator_sets(&server, "v2/users", &eve, json!({ "admin": true })).await;
    operator_sets(&server, "v1/suspend", &eve, json!({ "suspend": true })).await;

    let mut failures = BTreeSet::new();
    for route in routes.iter().filter(needs_a_user) {
        let is_open =
            OPEN_TO_THE_SUSPENDED.iter().any(|it| route.name().contains(&format!(" {it}")));
        if is_for_admins(route) || route.method != "GET" && !is_open {
            let answer =
                call(&eve, route, &route.target(&room, "@bob:a.test", &event), &json!({})).await;
            let expected = if is_for_admins(route) { "M_FORBIDDEN" } else { "M_USER_SUSPENDED" };
            failures.extend(
                (answer.body["errcode"] != expected).then(|| (route.name(), answer.status)),
            );
        }
    }
    assert_eq!(failures, [].into());
}

#[tokio::test]
async fn no_route_serves_a_request_whose_body_comes_after_its_logout() {
    let mut server = Server::new(&World::new());
    let routes = Route::all_of(&mut server).await;
    let ada = server.user("ada").await;
    let room = ada.create_public_room().await;
    let event = ada.say(&room, "Hello").await;
    operator_sets(&server, "v2/users", &ada, json!({ "admin": true })).await;
    let reserved = ada.post("/_matrix/media/v1/create", json!({})).await.text("content_uri");

    let (mut seen, mut failures) = (BTreeSet::new(), BTreeSet::new());
    for route in
        routes.iter().filter(needs_a_user).filter(|it| it.method != "GET" && seen.insert(it.name()))
    {
        let (thief, mut wire) = (ada.on_another_device().await, Wire::plain(ada.address()).await);
        let target = route
            .target(&room, &ada.id, &event)
            .replace("upload/x/x", &reserved.replace("mxc:/", "upload"));
        let token = format!("Authorization: Bearer {}", thief.token);
        wire.send_head(
            &route.method,
            &target,
            &[&token, "Content-Length: 2", "Expect: 100-continue"],
        )
        .await;
        let mut status = wire.answer().await.unwrap().status;
        thief.post("/logout", json!({})).await.ok();
        if status == 100 {
            wire.send(b"{}").await;
            status = wire.answer().await.unwrap().status;
        }
        failures.extend((status != 401).then(|| (route.name(), status)));
    }
    assert_eq!(failures, [].into());
}

#[tokio::test]
async fn every_route_that_servers_sign_refuses_a_denied_member() {
    let world = World::new();
    let (mut server, denied) = (Server::new(&world), Puppet::on_another_host(&world).await);
    let routes = Route::all_of(&mut server).await;
    let ada = server.user("ada").await;
    let room = ada.create_public_room().await;
    denied.join(&room, server.name()).await;
    let event = ada.say(&room, "Hello").await;
    server.set("federation.denied_servers", ["localhost"]).crash_and_restart().await;

    let dialler = Dialler::new(&world, &server);
    for route in routes.iter().filter(|it| it.is_for_servers() && !it.is_in(PUBLIC)) {
        let target = route.target(&room, &ada.id, &event);
        let answer =
            signed(&dialler, (&denied, server.name()), &route.method, &target, &json!({})).await;
        assert_eq!(answer.status, 403, "{route:?}");
    }

    // An open room answers a fast join before it has the applicant's key.
    let stranger = Puppet::on_another_host(&world).await;
    let target = format!("/_matrix/federation/v1/make_join/{room}/{}?ver=12", stranger.user());
    let header = x_matrix(&stranger.identity, server.name(), "GET", &target, None);
    let mut wire = dialler.dial(0).await.unwrap();
    wire.request("GET", &target, &format!("{header}\r\nPrefer: {PREFERENCE}"), "").await;
    assert_eq!(wire.answer().await.unwrap().status, 403);
}

#[tokio::test]
async fn no_route_tells_another_server_the_name_of_a_device() {
    let world = World::new();
    let (mut server, peer) = (Server::new(&world), Puppet::new(&world).await);
    let routes = Route::all_of(&mut server).await;
    let ada = server.user("ada").await;
    let room = ada.create_public_room().await;
    peer.join(&room, server.name()).await;
    let event = ada.say(&room, "Hello").await;
    let rename = async |name| {
        ada.put(&format!("/devices/{}", ada.device_id), json!({ "display_name": name })).await.ok()
    };
    rename("zq-secret").await;
    upload_device_keys(&ada, "zq-key").await;

    let (dialler, mut told) = (Dialler::new(&world, &server), String::new());
    let body = json!({ "device_keys": { &ada.id: [] } });
    for route in routes.iter().filter(|it| it.is_for_servers()) {
        let target = route.target(&room, &ada.id, &event);
        told += &signed(&dialler, (&peer, server.name()), &route.method, &target, &body)
            .await
            .body
            .to_string();
    }
    upload_device_keys(&ada, "zq-next").await;
    told += &json!(peer.is_sent_edu_with("zq-next").await).to_string();
    assert!(told.contains("zq-key") && !told.contains("zq-secret"), "{told}");
}

#[tokio::test]
async fn an_openid_token_proves_nothing_while_its_user_is_restricted() {
    let world = World::new();
    let (server, peer) = tokio::join!(world.wade(), Puppet::new(&world));
    let (eve, dialler) = (server.user("eve").await, Dialler::new(&world, &server));
    let token = eve.post(&format!("/user/{}/openid/request_token", eve.id), json!({})).await;
    let target = format!(
        "/_matrix/federation/v1/openid/userinfo?access_token={}",
        token.text("access_token")
    );
    for (path, change, status) in [
        ("v2/users", json!({ "locked": true }), 401),
        ("v2/users", json!({ "locked": false }), 200),
        ("v1/suspend", json!({ "suspend": true }), 401),
        ("v1/suspend", json!({ "suspend": false }), 200),
        ("v2/users", json!({ "deactivated": true }), 401),
    ] {
        operator_sets(&server, path, &eve, change).await;
        let answer = signed(&dialler, (&peer, server.name()), "GET", &target, &Value::Null).await;
        assert_eq!(answer.status, status);
    }
}

/// Has `eve` say a secret in every kind of message, and returns `root` with the IDs of those.
async fn say_secrets(eve: &User, room: &str, root: String) -> Vec<String> {
    let related = |kind| json!({ "msgtype": "m.text", "body": "zqsecret", "m.relates_to": { "rel_type": kind, "event_id": root, "key": "zqsecret" } });
    let (plain, slip) = (eve.say(room, "zqsecret").await, eve.say(room, "Slip").await);
    let redact = format!("/rooms/{room}/redact/{}/1", escape(&slip));
    let mut events =
        vec![plain, slip, eve.put(&redact, json!({ "reason": "zqsecret" })).await.text("event_id")];
    for (kind, relation) in [("m.room.message", "m.thread"), ("m.reaction", "m.annotation")] {
        events.push(eve.send(room, kind, related(relation)).await);
    }
    events.insert(0, root);
    events
}

/// The routes that tell `reader` the secret. They must tell the text of the first event.
pub(super) async fn telling(
    routes: &[Route],
    reader: &User,
    (room, eve): (&str, &User),
    events: &[String],
) -> BTreeSet<String> {
    let search = |term| {
        json!({
            "search_categories": { "room_events": {
                "search_term": term, "include_state": true, "event_context": { "include_profile": true },
            } },
            "search_term": "eve",
            "lists": { "all": { "ranges": [[0, 9]], "timeline_limit": 50, "required_state": [["*", "*"]] } },
        })
    };
    let reads = |it: &&Route| {
        it.method == "GET" || ["/search", "/sync"].iter().any(|end| it.path.ends_with(end))
    };
    let (mut found, mut is_read) = (BTreeSet::new(), false);
    for route in routes.iter().filter(|it| it.path.starts_with("/_matrix/client/")).filter(reads) {
        for (event, term) in events.iter().zip(["zqopen", "zqsecret"].iter().cycle()) {
            let target = route.target(room, &eve.id, event) + "?dir=b&limit=50";
            let mut wire = Wire::plain(reader.address()).await;
            let headers = format!("Authorization: Bearer {}\r\nConnection: close", reader.token);
            let body = if route.method == "GET" { String::new() } else { search(term).to_string() };
            wire.request(&route.method, &target, &headers, &body).await;
            let answer = wire.read_to_end().await.replace(r#""highlights":["zqsecret"]"#, "");
            is_read |= answer.contains("zqopen");
            found.extend(answer.contains("zqsecret").then(|| route.name()));
        }
    }
    assert!(is_read);
    found
}

#[tokio::test]
async fn no_route_tells_a_newcomer_an_erased_users_words_or_name() {
    let mut server = Server::new(&World::new());
    let routes = Route::all_of(&mut server).await;
    let (ada, eve, bob) = tokio::join!(server.user("ada"), server.user("eve"), server.user("bob"));
    let room = ada.create_public_room().await;
    let name = json!({ "displayname": "zqsecret" });
    eve.put(&format!("/profile/{}/displayname", eve.id), name).await.ok();
    eve.join(&room, server.name()).await;
    let events = say_secrets(&eve, &room, ada.say(&room, "zqopen").await).await;
    let operator = server.client().with_token(&server.operator_token());
    let erase = format!("/_synapse/admin/v1/deactivate/{}", eve.id);
    operator.post(&erase, json!({ "erase": true })).await.ok();
    bob.join(&room, server.name()).await;

    assert_eq!(telling(&routes, &bob, (&room, &eve), &events).await, [].into());
}

#[tokio::test]
async fn no_route_tells_a_user_what_a_denied_servers_user_has_said() {
    let world = World::new();
    let (mut home, hostile) =
        (Server::new(&world), Server::new(&world).on_another_host().started().await);
    let routes = Route::all_of(&mut home).await;
    let (ada, eve) = tokio::join!(home.user("ada"), hostile.user("eve"));
    let room = ada.create_public_room().await;
    eve.join(&room, home.name()).await;
    has_membership(&ada, &room, &eve, "join").await;
    let root = ada.say(&room, "zqopen").await;
    eve.sees(&room, &root).await;
    let events = say_secrets(&eve, &room, root).await;
    ada.sees(&room, events.last().unwrap()).await;
    home.set("federation.denied_servers", ["localhost"]).crash_and_restart().await;

    assert_eq!(telling(&routes, &ada, (&room, &eve), &events).await, [].into());
}
