//! Every way in which an event can leave for a peer, against history visibility, a ban and the ACL.
//!
//! The routes come from the server's own table. One that is neither in [`Scene::ways`] nor in
//! [`WITHOUT_EVENTS`] fails the test, so a new way cannot go untested.

use std::{
    slice,
    sync::{Arc, OnceLock},
};

use axum::{Json, Router, routing::get};
use ruma::api::federation::event::get_event::v1 as get_event;
use serde_json::{Value, json};
use wade_net::Listening;
use wade_protocol::delegation::{self, Delegation, Task};

use super::{
    attacker::{Member, event, push},
    credentials::Route,
};
use crate::harness::{Dialler, Puppet, Server, User, Victim, World, escape, in_time, x_matrix};

/// Routes that give nothing of a room's events, or only what any server may have that its user is
/// about to join or knock at. Paths are without `/_matrix/federation`.
const WITHOUT_EVENTS: &[&str] = &[
    "GET /v1/hierarchy/{}",
    "GET /v1/make_join/{}/{}",
    "GET /v1/make_knock/{}/{}",
    "GET /v1/make_leave/{}/{}",
    "GET /v1/media/download/{}",
    "GET /v1/media/thumbnail/{}",
    "GET /v1/openid/userinfo",
    "GET /v1/publicRooms",
    "GET /v1/query/directory",
    "GET /v1/query/profile",
    "GET /v1/user/devices/{}",
    "GET /v1/version",
    "POST /unstable/org.riverbendcommons.carry/{}",
    "POST /unstable/org.riverbendcommons.head_digests",
    "POST /v1/publicRooms",
    "POST /v1/user/keys/claim",
    "POST /v1/user/keys/query",
    "PUT /v1/send/{}",
    "PUT /v1/send_knock/{}/{}",
    "PUT /v1/send_leave/{}/{}",
    "PUT /v2/invite/{}/{}",
    "PUT /v2/send_leave/{}/{}",
];

/// Routes that are tested below, each in a way of its own.
const TESTED_APART: &[&str] = &[
    "GET /unstable/org.riverbendcommons.relay/{}",
    "PUT /v1/send_join/{}/{}",
    "PUT /v2/send_join/{}/{}",
    // In `joining::primers`.
    "GET /unstable/org.riverbendcommons.primer/{}",
];

const BEFORE_THE_LATECOMER: &str = "said before the latecomer came";
const AFTER_THE_BAN: &str = "said after the ban";

/// One request, and what its answer holds for a server that has been in the room all along.
struct Way {
    route: &'static str,
    target: String,
    body: Option<Value>,
    /// Without this the request might be leaking nothing only because it is wrong.
    gives: String,
}

/// A room in which only those who were there may read a message.
struct Scene {
    world: World,
    server: Server,
    routes: Vec<Route>,
    ada: User,
    room: String,
    old_member: Member,
    latecomer: Member,
    banned: Member,
    denied_by_acl: Member,
    /// The last event before anything secret was said.
    start: String,
    early_secret: String,
    /// A message and then a topic.
    late_secrets: [String; 2],
    last: String,
}

/// Tells repair that the server has nothing after `head`.
fn with_head(head: Arc<OnceLock<String>>) -> Router {
    let template = async move || Json(json!({ "event": { "prev_events": [head.get()] } }));
    Router::new().route("/_matrix/federation/v1/make_join/{room}/{user}", get(template))
}

impl Scene {
    async fn new() -> Self {
        let world = World::new();
        let mut server = Server::new(&world);
        server.set("federation.chunks_above", 1).set("federation.relay_above", 0);
        let routes = Route::all_of(&mut server).await;
        let ada = server.user("ada").await;
        let room = ada.create_public_room().await;
        let join = async |puppet| Member::join_through(puppet, &server, &ada, &room).await;
        let head = Arc::new(OnceLock::new());
        let lagging = async || Puppet::serving(&world, with_head(head.clone())).await;
        let (old_member, banned) = (join(lagging().await).await, join(lagging().await).await);
        let denied_by_acl = join(Puppet::on_another_host(&world).await).await;
        let visibility = json!({ "history_visibility": "joined" });
        let start = ada.set_state(&room, "m.room.history_visibility", visibility).await;

        let early_secret = ada.say(&room, BEFORE_THE_LATECOMER).await;
        head.set(start.clone()).unwrap();
        let latecomer = join(lagging().await).await;
        ada.post(&format!("/rooms/{room}/ban"), json!({ "user_id": banned.server.user() }))
            .await
            .ok();
        ada.set_state(&room, "m.room.server_acl", json!({ "allow": ["127.0.0.1"] })).await;
        // Under `shared` nothing but the ban and the ACL keeps these from anybody.
        let visibility = json!({ "history_visibility": "shared" });
        ada.set_state(&room, "m.room.history_visibility", visibility).await;
        let late_secrets =
            [ada.say(&room, AFTER_THE_BAN).await, ada.set_topic(&room, AFTER_THE_BAN).await];
        let last = ada.say(&room, "That is all").await;
        Self {
            world,
            server,
            routes,
            ada,
            room,
            old_member,
            latecomer,
            banned,
            denied_by_acl,
            start,
            early_secret,
            late_secrets,
            last,
        }
    }

    async fn ways(&self, asker: &Member) -> Vec<Way> {
        let Self { room, start, early_secret, late_secrets: [late_message, topic], last, .. } =
            self;
        let way = |route: &'static str, arguments: &[&str], query: &str, body, gives: &str| {
            let path = route.split_once(' ').unwrap().1.to_owned();
            let path = arguments.iter().fold(path, |path, it| path.replacen("{}", it, 1));
            let target = format!("/_matrix/federation{path}{query}");
            Way { route, target, body, gives: gives.to_owned() }
        };
        let (early, late, at_last) =
            (BEFORE_THE_LATECOMER, AFTER_THE_BAN, format!("?event_id={last}"));
        let with_snapshot = format!("{at_last}&org.riverbendcommons.checkpoint=1");
        let manifest = way("GET /v1/state_ids/{}", &[room], &with_snapshot, None, topic);
        let (snapshot, digest) = self.first_chunk(&manifest).await;
        let gap = json!({ "earliest_events": [], "latest_events": [last], "limit": 50 });
        let everything =
            json!({ "known": [start], "horizon": wade_rooms::JoinBoundary::default() });
        let mut each_row = everything.clone();
        each_row["choice"] = json!({ "from": 0, "lacks": vec![true; 500] });
        let states =
            json!({ "landmark": { "event": start, "digest": "A".repeat(43) }, "events": [last] });
        // The feed begins with what came just before the asker's own join.
        let feed = json!({ "join": asker.join, "from": 0 });
        vec![
            way("GET /v1/event/{}", &[early_secret], "", None, early),
            way("GET /v1/event/{}", &[late_message], "", None, late),
            way("GET /v1/event/{}", &[topic], "", None, late),
            way("GET /v1/backfill/{}", &[room], &format!("?v={last}&limit=50"), None, early),
            way("POST /v1/get_missing_events/{}", &[room], "", Some(gap), early),
            way("GET /v1/state/{}", &[room], &at_last, None, late),
            way("GET /v1/state_ids/{}", &[room], &at_last, None, topic),
            way("GET /v1/timestamp_to_event/{}", &[room], "?ts=9999999999999&dir=b", None, last),
            way("GET /v1/event_auth/{}/{}", &[room, last], "", None, "m.room.create"),
            way(
                "POST /unstable/org.riverbendcommons.missed/{}",
                &[room],
                "",
                Some(everything),
                early,
            ),
            way(
                "POST /unstable/org.riverbendcommons.missed/{}",
                &[room],
                "",
                Some(each_row),
                early,
            ),
            way(
                "POST /unstable/org.riverbendcommons.heads/{}",
                &[room],
                "",
                Some(json!({ "heads": [] })),
                last,
            ),
            way(
                "POST /unstable/org.riverbendcommons.present/{}",
                &[room],
                "",
                Some(json!({ "known": [asker.join] })),
                last,
            ),
            way("GET /unstable/org.riverbendcommons.servers/{}", &[room], "", None, "servers"),
            way(
                "GET /unstable/org.riverbendcommons.member/{}/{}",
                &[room, "@nobody:nowhere"],
                "",
                None,
                "event_id",
            ),
            way(
                "POST /unstable/org.riverbendcommons.auth_events/{}",
                &[room],
                "",
                Some(json!({ "events": [early_secret, late_message, topic] })),
                late,
            ),
            way("POST /unstable/org.riverbendcommons.states/{}", &[room], "", Some(states), last),
            way(
                "POST /unstable/org.riverbendcommons.feed/{}",
                &[room],
                "",
                Some(feed),
                "m.room.member",
            ),
            way(
                "GET /unstable/org.riverbendcommons.chunk/{}/{}/{}",
                &[room, &snapshot, &digest],
                "",
                None,
                "200 OK",
            ),
            manifest,
        ]
    }

    async fn first_chunk(&self, manifest: &Way) -> (String, String) {
        let answer = self.ask(&self.old_member.server, manifest).await;
        let json = &answer[answer.find('{').unwrap()..=answer.rfind('}').unwrap()];
        let manifest =
            &serde_json::from_str::<Value>(json).unwrap()["org.riverbendcommons.checkpoint"];
        (manifest["id"].to_string(), escape(manifest["chunks"][0][1].as_str().unwrap()))
    }

    /// The whole answer as text, head included. HTTP/1.0 keeps a streamed body in one piece.
    async fn ask(&self, asker: &Puppet, way: &Way) -> String {
        let (method, us) = (way.route.split_once(' ').unwrap().0, self.server.name());
        let header = x_matrix(&asker.identity, us, method, &way.target, way.body.as_ref());
        let body = way.body.as_ref().map(Value::to_string).unwrap_or_default();
        let (target, length) = (&way.target, body.len());
        let mut wire = Dialler::new(&self.world, &self.server).dial(0).await.unwrap();
        let request = format!(
            "{method} {target} HTTP/1.0\r\n{header}\r\nContent-Length: {length}\r\n\r\n{body}"
        );
        wire.send(request.as_bytes()).await;
        wire.read_to_end().await
    }

    /// What a server that is out must not hear: any content or ID from after it went.
    #[track_caller]
    fn assert_nothing_late(&self, text: &str, way: &str) {
        let [message, topic] = &self.late_secrets;
        for secret in [AFTER_THE_BAN, message, topic, &self.last] {
            assert!(!text.contains(secret), "{way} gave away {secret}: {text}");
        }
    }

    #[track_caller]
    fn assert_nothing_is_pushed_to_those_that_are_out(&self, way: &str) {
        for out in [&self.banned, &self.denied_by_acl] {
            self.assert_nothing_late(&json!(out.server.pushed()).to_string(), way);
        }
    }
}

#[tokio::test]
async fn no_route_gives_a_server_more_than_its_membership_the_acl_and_history_visibility_allow() {
    let scene = Scene::new().await;
    let ways = scene.ways(&scene.old_member).await;
    for route in scene.routes.iter().filter(|route| route.path.starts_with("/_matrix/federation/"))
    {
        let name = route.name().replace("/_matrix/federation", "");
        let is_listed = WITHOUT_EVENTS.contains(&&*name) || TESTED_APART.contains(&&*name);
        assert!(is_listed || ways.iter().any(|way| way.route == name), "nothing tests {name}");
    }

    let outsider = Puppet::new(&scene.world).await;
    for way in &ways {
        let answer = scene.ask(&scene.old_member.server, way).await;
        assert!(answer.contains(&way.gives), "{} gave a member {answer}", way.target);
        assert!(scene.ask(&outsider, way).await.starts_with("HTTP/1.0 403"), "{}", way.target);
    }
    for way in scene.ways(&scene.latecomer).await {
        let answer = scene.ask(&scene.latecomer.server, &way).await;
        assert!(answer.starts_with("HTTP/1.0 200"), "{}: {answer}", way.target);
        assert!(!answer.contains(BEFORE_THE_LATECOMER), "{} ignores history visibility", way.route);
    }
    for out in [&scene.banned, &scene.denied_by_acl] {
        for way in scene.ways(out).await {
            let answer = scene.ask(&out.server, &way).await;
            scene.assert_nothing_late(&answer, way.route);
            let is_chunk = way.route.contains(".chunk/");
            assert!(!is_chunk || answer.starts_with("HTTP/1.0 403"), "{answer}");
        }
    }
}

#[tokio::test]
async fn pushes_keep_to_the_same_rules() {
    let scene = Scene::new().await;
    let is_last = |event: &Value| event["content"]["body"] == "That is all";
    let pushed = json!(scene.old_member.server.is_pushed(is_last).await).to_string();
    assert!(pushed.contains(BEFORE_THE_LATECOMER) && pushed.contains(AFTER_THE_BAN));
    let pushed = json!(scene.latecomer.server.is_pushed(is_last).await).to_string();
    assert!(!pushed.contains(BEFORE_THE_LATECOMER));

    scene.banned.server.is_pushed(|event| event["content"]["membership"] == "ban").await;
    scene.denied_by_acl.server.is_pushed(|event| event["type"] == "m.room.server_acl").await;
    for out in [&scene.banned, &scene.denied_by_acl] {
        scene.assert_nothing_late(&json!(out.server.pushed()).to_string(), "a push");
    }
}

/// Only repair pushes a plain peer another server's message, and only after half a minute.
#[tokio::test]
async fn repair_keeps_to_the_same_rules_with_a_plain_peer_that_claims_to_lack_everything() {
    let scene = Scene::new().await;
    let Scene { server, room, old_member, latecomer, .. } = &scene;
    let early =
        old_member.message(room, slice::from_ref(&scene.early_secret), BEFORE_THE_LATECOMER);
    let recent = old_member.message(room, &[early.0.clone(), scene.last.clone()], "for everybody");
    push(&old_member.server, server.name(), [early, recent]).await.ok();

    let pushed = latecomer.server.is_pushed(|it| it["content"]["body"] == "for everybody").await;

    assert!(!json!(pushed).to_string().contains(BEFORE_THE_LATECOMER));
    scene.assert_nothing_is_pushed_to_those_that_are_out("repair");
}

#[tokio::test]
async fn a_delegate_keeps_to_the_same_rules() {
    let scene = Scene::new().await;
    let Scene { server, room, old_member, latecomer, banned, denied_by_acl, .. } = &scene;
    let all = [latecomer, banned, denied_by_acl].map(|it| it.server.identity.server_name.clone());
    for (parent, text, task) in [
        (&scene.early_secret, BEFORE_THE_LATECOMER, Task::ShareOutAllBut(Vec::new())),
        (&scene.last, "shared out", Task::ShareOutAllBut(Vec::new())),
        (&scene.last, "pushed", Task::PushTo(all.into())),
    ] {
        let (id, pdu) = old_member.message(room, slice::from_ref(parent), text);
        let delegations = vec![Delegation { ticket: 7, pdus: vec![pdu], task }];
        let request = delegation::Request::new(room.parse().unwrap(), delegations);
        old_member.server.ask(server.name(), request).await.ok();
        scene.ada.sees(room, &id).await;
    }

    for text in ["shared out", "pushed"] {
        latecomer.server.is_pushed(|event| event["content"]["body"] == text).await;
    }
    assert!(!json!(latecomer.server.pushed()).to_string().contains(BEFORE_THE_LATECOMER));
    scene.assert_nothing_is_pushed_to_those_that_are_out("a delegate");
}

#[tokio::test]
async fn a_join_on_its_old_membership_gives_a_server_that_is_out_nothing() {
    let scene = Scene::new().await;
    for out in [&scene.banned, &scene.denied_by_acl] {
        for (route, parent) in TESTED_APART[1..].iter().zip([&scene.last, &scene.start]) {
            let (id, join) = out.join_again(&scene.room, parent);
            let path = route.replacen("{}", &scene.room, 1).replacen("{}", &id, 1);
            let target = path.replace("PUT ", "/_matrix/federation");
            let way = Way { route, target, body: Some(json!(join)), gives: String::new() };
            let answer = scene.ask(&out.server, &way).await;
            assert!(answer.starts_with("HTTP/1.0 403"), "{answer}");
        }
    }
}

/// All that the stream says until it holds `text`, or ends.
async fn read_until(stream: &mut Listening, text: &str) -> String {
    let mut heard = String::new();
    while !heard.contains(text)
        && let Some(chunk) = in_time("the stream goes on", stream.chunk()).await.unwrap()
    {
        heard += str::from_utf8(&chunk).unwrap();
    }
    heard
}

#[tokio::test]
async fn the_gossip_stream_keeps_to_the_same_rules() {
    let scene = Scene::new().await;
    let Scene { server, ada, room, old_member, latecomer, .. } = &scene;
    let mut stream = latecomer.server.visit(server.name(), room, &[]).await;
    read_until(&mut stream, "heads").await;

    // These reach us only now. One is from before the latecomer came, and the other is not.
    let early =
        old_member.message(room, slice::from_ref(&scene.early_secret), BEFORE_THE_LATECOMER);
    let recent = old_member.message(room, slice::from_ref(&scene.last), "for everybody");
    let pdus = [json!(early.1), json!(recent.1)];
    let _its_own = old_member.server.visit(server.name(), room, &pdus).await;
    assert!(!read_until(&mut stream, "for everybody").await.contains(BEFORE_THE_LATECOMER));
    ada.event(room, &early.0).await.ok();

    ada.post(&format!("/rooms/{room}/ban"), json!({ "user_id": latecomer.server.user() }))
        .await
        .ok();
    ada.say(room, AFTER_THE_BAN).await;
    assert!(!read_until(&mut stream, AFTER_THE_BAN).await.contains(AFTER_THE_BAN));
}

#[tokio::test]
async fn a_provisional_join_gives_no_right_to_read_a_private_room() {
    let victim = Victim::new().await;
    let Victim { world, server: newcomer, .. } = &victim;
    let (hub, gate) = world.gated_wade().await;
    let (ada, bob) = tokio::join!(hub.user("ada"), newcomer.user("bob"));
    let room = ada.create_room(json!({ "preset": "private_chat", "name": "Private" })).await;
    let puppet = Puppet::new(world).await;
    let its_user = json!({ "user_id": puppet.user() });
    ada.set_state(&room, "m.room.join_rules", json!({ "join_rule": "public" })).await;
    let mut banned = Member::join_through(puppet, &hub, &ada, &room).await;
    let accomplice = Member::join_through(Puppet::new(world).await, &hub, &ada, &room).await;
    banned.rules[1] =
        ada.set_state(&room, "m.room.join_rules", json!({ "join_rule": "invite" })).await;
    ada.post(&format!("/rooms/{room}/ban"), its_user).await.ok();

    ["/state_ids/", "/state/"].iter().for_each(|path| gate.hold(path));
    ada.act(&room, "invite", &bob).await.ok();
    bob.join(&room, hub.name()).await;
    let secret = bob.say(&room, AFTER_THE_BAN).await;
    // Without a member's invite, the join would be set aside and not even count provisionally.
    let fields = json!({
        "type": "m.room.member", "state_key": banned.server.user(), "depth": 999,
        "content": { "membership": "invite" }, "prev_events": [secret],
        "auth_events": [accomplice.join, banned.rules[0], banned.rules[1]],
    });
    let invite = event(&accomplice.server, &room, fields);
    banned.join.clone_from(&invite.0);
    let join = banned.join_again(&room, &invite.0);
    victim.withstands(push(&banned.server, newcomer.name(), [invite, join.clone()])).await.ok();
    bob.sees(&room, &join.0).await;

    let request = get_event::Request::new(secret.parse().unwrap());
    assert_eq!(banned.server.ask(newcomer.name(), request).await.status, 403);
    ada.sees(&room, &bob.say(&room, AFTER_THE_BAN).await).await;
    assert!(!json!(banned.server.pushed()).to_string().contains(AFTER_THE_BAN));
}

#[tokio::test]
async fn a_provisional_acl_lets_in_nobody_whom_the_confirmed_one_shuts_out() {
    let world = World::new();
    let ((hub, gate), newcomer) = tokio::join!(world.gated_wade(), world.wade());
    let (ada, bob) = tokio::join!(hub.user("ada"), newcomer.user("bob"));
    let room = ada.create_room(json!({ "preset": "public_chat", "name": "Open" })).await;
    let denied =
        Member::join_through(Puppet::on_another_host(&world).await, &hub, &ada, &room).await;
    let mut moderator = Member::join_through(Puppet::new(&world).await, &hub, &ada, &room).await;
    let levels = json!({ "users": { moderator.server.user(): 50 } });
    moderator.rules[0] = ada.set_state(&room, "m.room.power_levels", levels).await;
    ada.post(&format!("/rooms/{room}/ban"), json!({ "user_id": moderator.server.user() }))
        .await
        .ok();
    ada.set_state(&room, "m.room.server_acl", json!({ "allow": ["127.0.0.1"] })).await;

    ["/state_ids/", "/state/"].iter().for_each(|path| gate.hold(path));
    bob.join(&room, hub.name()).await;
    let secret = bob.say(&room, AFTER_THE_BAN).await;
    let join = moderator.join_again(&room, &secret);
    let fields = json!({
        "type": "m.room.server_acl", "state_key": "", "content": { "allow": ["*"] }, "depth": 1001,
        "auth_events": [join.0, moderator.rules[0]], "prev_events": [join.0],
    });
    let acl = event(&moderator.server, &room, fields);
    push(&moderator.server, newcomer.name(), [join, acl.clone()]).await.ok();
    bob.sees(&room, &acl.0).await;

    let request = get_event::Request::new(secret.parse().unwrap());
    assert_eq!(denied.server.ask(newcomer.name(), request).await.status, 403);
}
