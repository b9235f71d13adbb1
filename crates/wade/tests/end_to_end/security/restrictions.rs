//! Walks every route as a user, and as a server, whose ban we know of and cannot count (ruling 37).
//!
//! As in [`standing`](super::standing), a new route is tested without being named here.

use std::{collections::BTreeSet, time::Duration};

use serde_json::{Value, json};
use wade_graph::{Identity, Verified};

use super::{
    credentials::{PUBLIC, Route},
    standing::{call, needs_a_user, telling},
};
use crate::{
    ephemeral::send_edu,
    harness::{Dialler, Gate, Puppet, Server, Speaks, User, World, escape, eventually, x_matrix},
    joining::{Pen, converge, has_membership, is_interim, pdu, promote, push},
    push::pushers::{Gateway, set_pusher},
};

const RESTRICTED: &str = "ORG.RIVERBENDCOMMONS.RESTRICTED";
/// The requests by which a server fills a gap.
const FILLING: [&str; 5] = [".missed/", "/get_missing_events/", "/event/", "/state", "/backfill/"];
const SECRET: &str = "zqsecret";

/// How `home` knows of a change that it cannot count.
#[derive(Clone, Copy, PartialEq)]
enum Known {
    /// The hub has it, and nobody gives its key.
    Attested,
    /// It waits for a parent.
    Pending,
    /// The hub has told of it, from a long gap.
    Reported,
}

/// Ada's room. Bob and Carol are on `home`, Dan is a moderator, and Eve is alone on her server.
struct Scene {
    known: Known,
    world: World,
    hub: Server,
    hubs_gate: Gate,
    home: Server,
    homes_gate: Gate,
    dans: Server,
    dans_key: Identity,
    routes: Vec<Route>,
    room: String,
    ada: User,
    bob: User,
    carol: User,
    dan: User,
    eve: Puppet,
    /// A message that everybody may read.
    open: String,
}

impl Scene {
    async fn new(known: Known) -> Self {
        let world = World::new();
        let ((hub, hubs_gate), mut dans, eve) =
            tokio::join!(world.gated_wade(), world.wade(), Puppet::new(&world));
        let (mut home, homes_gate) = world.behind_a_gate(Speaks::Wade);
        home.set("federation.long_gap", 5).set("push.allow_ips", ["127.0.0.1"]);
        let routes = Route::all_of(&mut home).await;
        let (ada, dan, bob, carol) =
            tokio::join!(hub.user("ada"), dans.user("dan"), home.user("bob"), home.user("carol"));
        let levels = json!({ "invite": 0 });
        let room = ada.create_room(json!({ "preset": "public_chat", "name": "Weir", "power_level_content_override": levels })).await;
        promote(&ada, &room, &dan.id).await;
        dan.join(&room, hub.name()).await;
        converge(&dan, &ada, &room).await;
        eve.join(&room, hub.name()).await;
        let dans_key = dans.identity();
        if known == Known::Attested {
            dans.kill();
        }
        for user in [&bob, &carol] {
            user.join(&room, hub.name()).await;
        }
        converge(&carol, &ada, &room).await;
        // The witnesses are asked at once when another server wants to join.
        let other = Puppet::new(&world).await;
        let ask = async || (other.make_join(&room, home.name()).await.status == 200).then_some(());
        eventually("no witness is awaited", ask).await;
        let open = carol.say(&room, "zqopen").await;
        ada.sees(&room, &open).await;
        if known == Known::Pending {
            dan.sees(&room, &open).await;
        }
        // From here on, a request that would wait is refused at once.
        home.set("rooms.partial_state_wait_s", 0).crash_and_restart().await;
        Self {
            known,
            world,
            hub,
            hubs_gate,
            home,
            homes_gate,
            dans,
            dans_key,
            routes,
            room,
            ada,
            bob,
            carol,
            dan,
            eve,
            open,
        }
    }

    async fn dans_pen(&self) -> Pen<'_> {
        Pen::forging(&self.dans_key, &self.dan.id, &self.ada, &self.room).await
    }

    async fn dans_ban(&self, target: &str, parent: &str) -> Verified {
        let pen = self.dans_pen().await.citing(&self.ada, target).await;
        // What lies far ahead of a server's heads waits on its disk, unseen.
        let pen = pen.at_depth(30);
        pen.event("m.room.member", Some(target), json!({ "membership": "ban" }), parent)
    }

    async fn dan_pushes(&self, to: &Server, event: &Verified) {
        push(&Puppet::in_place_of(&self.world, &self.dans), to, &[pdu(event)]).await.ok();
    }

    /// Has the hub take an `event` of Dan's, and `home` go on without it.
    async fn attest(&self, event: &Verified) {
        self.dan_pushes(&self.hub, event).await;
        self.ada.sees(&self.room, event.id().as_str()).await;
        let past = json!({ "past": event.id() });
        self.ada.set_state(&self.room, "org.example.progress", past.clone()).await;
        let read = async || self.carol.content(&self.room, "org.example.progress").await.body;
        eventually("it is passed", async || (read().await == past).then_some(())).await;
    }

    /// So that strangers are told nothing of it either.
    async fn close(&self) -> String {
        let rule = json!({ "join_rule": "invite" });
        let id = self.ada.set_state(&self.room, "m.room.join_rules", rule).await;
        self.carol.sees(&self.room, &id).await;
        id
    }

    /// Returns once `home` knows of the ban.
    async fn ban(&mut self, target: &str) {
        match self.known {
            Known::Attested => self.attest(&self.dans_ban(target, &self.close().await).await).await,
            Known::Pending => {
                let lost = self.dans_pen().await.message("Lost", &self.close().await);
                self.dan_pushes(&self.home, &self.dans_ban(target, lost.id().as_str()).await).await;
            }
            Known::Reported => {
                self.home.stop().await;
                self.dans.kill();
                self.eve.serve_no_events();
                self.homes_gate.hold("/send/");
                FILLING.iter().for_each(|request| self.hubs_gate.hold(request));
                let ban = format!("/rooms/{}/ban", self.room);
                self.ada.post(&ban, json!({ "user_id": target })).await.ok();
                for _ in 0..30 {
                    self.ada.say(&self.room, "Missed").await;
                }
                // A pull is no sign of a long gap unless the heads are this old.
                tokio::time::sleep(Duration::from_millis(3100)).await;
                self.home.start().await;
                self.carol.sees(&self.room, &self.ada.say(&self.room, "Good morning").await).await;
            }
        }
    }

    /// Has the secret said in every way, and gives the open message and those events.
    async fn say_secrets(&self) -> Vec<String> {
        let Self { room, ada, carol, .. } = self;
        let sticky = format!("/rooms/{room}/send/m.room.message/sticky?sticky_duration_ms=600000");
        let mut events = vec![self.open.clone(), ada.say(room, SECRET).await];
        carol.sees(room, &events[1]).await;
        events.push(carol.put(&sticky, json!({ "body": SECRET })).await.text("event_id"));
        if self.known != Known::Reported {
            events.push(ada.set_topic(room, SECRET).await);
            carol.sees(room, &events[3]).await;
        }
        carol.types(room, 600_000).await.ok();
        carol.reads(room, "m.read", &escape(&events[1]), json!({})).await.ok();
        events
    }

    async fn sync_at_once(&self, user: &User, since: &str) -> Value {
        user.get(&format!("/sync?timeout=0&since={since}")).await.ok()
    }
}

async fn a_banned_user_reads_nothing_and_does_nothing(known: Known) {
    let (mut scene, mut gateway) = (Scene::new(known).await, Gateway::start().await);
    let since = scene.bob.token_now().await;
    set_pusher(&scene.bob, "key", json!({ "url": gateway.url })).await.ok();
    scene.ban(&scene.bob.id.clone()).await;

    let events = scene.say_secrets().await;

    let Scene { routes, room, bob, carol, home, .. } = &scene;
    assert_eq!(telling(routes, bob, (room, carol), &events).await, [].into());
    let sync = scene.sync_at_once(bob, &since).await.to_string();
    assert!([SECRET, "m.receipt", &events[1]].iter().all(|it| !sync.contains(it)), "{sync}");
    assert!(!sync.contains(&json!([carol.id]).to_string()), "it tells who types: {sync}");
    // A pusher goes through its user's news in order.
    let other = carol.create_room(json!({ "invite": [bob.id] })).await;
    let mut pushed = Value::Null;
    while pushed["room_id"] != other {
        pushed = gateway.taken().await;
        assert!(!pushed.to_string().contains(SECRET), "{pushed}");
    }

    let (stranger, mut done) = (home.user("stranger").await, BTreeSet::new());
    let body =
        json!({ "user_id": stranger.id, "new_version": "12", "typing": true, "timeout": 1000 });
    for route in routes.iter().filter(needs_a_user).filter(|it| it.method != "GET") {
        let name = route.name();
        if ["/rooms/{}/", "/join/", "/knock/"].iter().any(|it| name.contains(&format!(" {it}")))
            && !["/leave", "/forget", "/report"].iter().any(|it| name.contains(it))
        {
            let target = route.target(room, &bob.id, &events[0]);
            let target = target
                .replace("m.room.create", "m.room.message")
                .replace("receipt/x", "receipt/m.read");
            done.extend((call(bob, route, &target, &body).await.status == 200).then_some(name));
        }
    }
    assert_eq!(done, [].into());
    bob.try_say(room, "Still here").await.refused(503, RESTRICTED);

    bob.leave(room).await;
    assert_eq!(telling(routes, bob, (room, carol), &events).await, [].into());
    assert!(!scene.sync_at_once(bob, &since).await.to_string().contains(SECRET));
}

#[tokio::test]
async fn no_route_serves_a_user_whose_ban_is_attested() {
    a_banned_user_reads_nothing_and_does_nothing(Known::Attested).await;
}

#[tokio::test]
async fn no_route_serves_a_user_whose_ban_is_pending() {
    a_banned_user_reads_nothing_and_does_nothing(Known::Pending).await;
}

#[tokio::test]
async fn no_route_serves_a_user_whose_ban_is_reported() {
    a_banned_user_reads_nothing_and_does_nothing(Known::Reported).await;
}

/// Has `peer` ask every route about each of `events`, which are in order. Gives each route's name with its whole answer.
pub(super) async fn ask_every_route(
    routes: &[Route],
    (peer, dialler, server): (&Puppet, &Dialler, &Server),
    room: &str,
    events: &[String],
) -> Vec<(String, String)> {
    let body = json!({
        "earliest_events": [], "latest_events": [events.last()], "limit": 50, "known": [events[0]], "heads": [],
        "horizon": wade_rooms::JoinBoundary::default(), "events": events,
    });
    let mut answers = Vec::new();
    for route in routes.iter().filter(|it| it.is_for_servers() && !it.is_in(PUBLIC)) {
        for event in events.iter().filter(|_| !route.path.contains(".relay/")) {
            let target = route.target(room, peer.user().as_str(), event);
            let target = format!("{target}?event_id={event}&v={event}&limit=50&ver=12");
            let body = Some(&body).filter(|_| route.method != "GET");
            let header = x_matrix(&peer.identity, server.name(), &route.method, &target, body);
            let (mut wire, headers) =
                (dialler.dial(0).await.unwrap(), format!("{header}\r\nConnection: close"));
            let body = body.map(Value::to_string).unwrap_or_default();
            wire.request(&route.method, &target, &headers, &body).await;
            answers
                .push((route.name().replace("/_matrix/federation", ""), wire.read_to_end().await));
        }
    }
    answers
}

/// Gives the routes that tell Eve's server the secret, once it is known to get no EDU of the room.
async fn routes_that_tell_a_banned_server(known: Known) -> BTreeSet<String> {
    let mut scene = Scene::new(known).await;
    scene.ban(scene.eve.user().as_str()).await;
    let events = scene.say_secrets().await;
    let Scene { routes, room, carol, eve, home, world, .. } = &scene;

    let last = carol.say(room, "That is all").await;
    let all = [&events[..], &[last]].concat();
    let answers =
        ask_every_route(routes, (eve, &Dialler::new(world, home), home), room, &all).await;
    let telling = answers.iter().filter(|(_, answer)| answer.contains(SECRET));
    let found = telling.map(|(route, _)| route.clone()).collect();
    assert!(answers.iter().any(|(_, answer)| answer.contains("zqopen")));

    // A server's EDUs are sent in order.
    let other = carol.create_public_room().await;
    eve.join(&other, home.name()).await;
    carol.types(&other, 600_000).await.ok();
    let edus = json!(eve.is_sent_edu_with(&other).await).to_string();
    assert!(!edus.contains(room), "{edus}");
    found
}

#[tokio::test]
async fn no_route_serves_a_server_whose_ban_is_attested() {
    assert_eq!(routes_that_tell_a_banned_server(Known::Attested).await, [].into());
}

#[tokio::test]
async fn no_route_serves_a_server_whose_ban_is_pending() {
    assert_eq!(routes_that_tell_a_banned_server(Known::Pending).await, [].into());
}

#[tokio::test]
#[should_panic(expected = "known issue: a ban in the spool holds no server")]
async fn a_server_is_given_nothing_while_its_ban_is_in_the_spool() {
    let scene = Scene::new(Known::Pending).await;
    let Scene { room, ada, carol, eve, home, open, .. } = &scene;
    let pen = scene.dans_pen().await.citing(ada, eve.user().as_str()).await.at_depth(100_000);
    let (ban, far_off) = (json!({ "membership": "ban" }), pen.message("Far off", open));
    let ban = pen.event("m.room.member", Some(eve.user().as_str()), ban, far_off.id().as_str());
    scene.dan_pushes(home, &ban).await;

    let said = carol.say(room, SECRET).await;

    let request = ruma::api::federation::event::get_event::v1::Request::new(said.parse().unwrap());
    let leaks = eve.ask(home.name(), request).await.body.to_string().contains(SECRET);
    assert!(!leaks, "known issue: a ban in the spool holds no server");
}

#[tokio::test]
async fn a_newcomer_is_not_told_to_send_to_a_server_whose_ban_its_resident_cannot_count() {
    for known in [Known::Pending, Known::Attested] {
        let scene = Scene::new(known).await;
        let Scene { room, eve, home, hub, world, open, .. } = &scene;
        let lost = scene.dans_pen().await.message("Lost", open);
        let banned = eve.user();
        match known {
            Known::Pending => {
                let ban = scene.dans_ban(banned.as_str(), lost.id().as_str()).await;
                scene.dan_pushes(home, &ban).await;
            }
            _ => scene.attest(&scene.dans_ban(banned.as_str(), open).await).await,
        }
        let newcomer = Puppet::new(world).await;

        let welcome = newcomer.join(room, home.name()).await;
        let request = wade_protocol::servers::Request::new(room.parse().unwrap());
        let second = newcomer.ask(home.name(), request).await.ok();

        for list in [&welcome["servers_in_room"], &second["servers"]] {
            let has = |name: &str| list.as_array().unwrap().contains(&name.into());
            assert!(has(hub.name()) && !has(eve.name()), "{list}");
        }
    }
}

#[tokio::test]
async fn a_server_is_pushed_what_a_false_ban_has_kept_back() {
    let mut scene = Scene::new(Known::Pending).await;
    let (dan, content) = (&scene.dan.id, json!({ "membership": "leave" }));
    let leave = scene.dans_pen().await.event("m.room.member", Some(dan), content, &scene.open);
    let ban = scene.dans_ban(scene.eve.user().as_str(), leave.id().as_str()).await;
    scene.dan_pushes(&scene.home, &ban).await;
    scene.home.crash_and_restart().await;
    let Scene { room, carol, eve, home, .. } = &scene;
    let is_from_us = || {
        let pushers = eve.pushers_of(|it| it["content"]["body"] == SECRET);
        pushers.iter().any(|it| it == home.name())
    };
    scene.ada.sees(room, &carol.say(room, SECRET).await).await;
    assert!(!is_from_us());

    scene.dan_pushes(home, &leave).await;

    eventually("its own server pushes it", async || is_from_us().then_some(())).await;
}

#[tokio::test]
async fn a_user_keeps_the_state_from_before_an_attested_ban_once_it_counts() {
    let mut scene = Scene::new(Known::Attested).await;
    let since = scene.bob.token_now().await;
    scene.ban(&scene.bob.id.clone()).await;
    let events = scene.say_secrets().await;

    scene.dans.start().await;

    let Scene { routes, room, bob, carol, .. } = &scene;
    has_membership(carol, room, bob, "ban").await;
    let sync = scene.sync_at_once(bob, &since).await;
    assert!(sync["rooms"]["leave"][room].to_string().contains(r#""ban""#), "{sync}");
    assert!(!sync.to_string().contains(SECRET), "{sync}");
    assert_eq!(telling(routes, bob, (room, carol), &events).await, [].into());
}

#[tokio::test]
async fn a_sync_and_a_pusher_give_all_that_a_false_ban_has_kept_back() {
    let (mut scene, mut gateway) = (Scene::new(Known::Pending).await, Gateway::start().await);
    scene.home.set("presence.enabled", true).crash_and_restart().await;
    let Scene { room, ada, bob, carol, dan, home, .. } = &scene;
    set_pusher(bob, "key", json!({ "url": gateway.url })).await.ok();
    let content = json!({ "membership": "leave" });
    let leave = scene.dans_pen().await.event("m.room.member", Some(&dan.id), content, &scene.open);
    scene.dan_pushes(home, &scene.dans_ban(&bob.id, leave.id().as_str()).await).await;
    let kept_back = [ada.set_topic(room, SECRET).await, ada.say(room, SECRET).await];
    carol.sees(room, &kept_back[1]).await;
    let since = bob.token_now().await;
    let status = json!({ "presence": "online", "status_msg": SECRET });
    carol.put(&format!("/presence/{}/status", carol.id), status).await.ok();
    let held = scene.sync_at_once(bob, &since).await;
    assert!(!held.to_string().contains(SECRET), "{held}");

    scene.dan_pushes(home, &leave).await;

    let sync = bob.sync(held["next_batch"].as_str()).await;
    let timeline = sync["rooms"]["join"][room]["timeline"].to_string();
    assert!(
        kept_back.iter().all(|id| timeline.contains(id)) && !timeline.contains("zqopen"),
        "{sync}"
    );
    assert!(sync["presence"].to_string().contains(SECRET), "{sync}");
    assert_eq!(gateway.taken().await["event_id"], kept_back[1]);
    bob.say(room, "Back again").await;
}

#[tokio::test]
async fn an_invite_is_shown_whole_though_a_ban_of_its_target_is_pending() {
    let scene = Scene::new(Known::Pending).await;
    let Scene { room, carol, home, open, .. } = &scene;
    let (guest, pen) = (home.user("guest").await, scene.dans_pen().await.at_depth(30));
    let (ban, lost) = (json!({ "membership": "ban" }), pen.message("Lost", open));
    scene
        .dan_pushes(home, &pen.event("m.room.member", Some(&guest.id), ban, lost.id().as_str()))
        .await;

    carol.act(room, "invite", &guest).await.ok();

    let shown = guest.sync(None).await["rooms"]["invite"][room].to_string();
    assert!(shown.contains(r#""membership":"invite""#), "{shown}");
}

#[tokio::test]
async fn a_closed_rooms_first_message_goes_out_though_a_witness_never_gives_its_list() {
    let world = World::new();
    let ((hub, hubs_gate), (dans, dans_gate), home, eve) =
        tokio::join!(world.gated_wade(), world.gated_wade(), world.wade(), Puppet::new(&world));
    let (ada, dan, bob) = tokio::join!(hub.user("ada"), dans.user("dan"), home.user("bob"));
    let room = ada.create_public_room().await;
    promote(&ada, &room, &dan.id).await;
    dan.join(&room, hub.name()).await;
    eve.join(&room, hub.name()).await;
    converge(&dan, &ada, &room).await;
    ada.set_state(&room, "m.room.join_rules", json!({ "join_rule": "invite" })).await;
    ada.act(&room, "invite", &bob).await.ok();
    // So the state stays partial, and only the end of the wait lets the message go.
    [&hubs_gate, &dans_gate].iter().for_each(|gate| gate.hold("/state"));
    dans_gate.hold(".servers/");
    bob.join(&room, hub.name()).await;

    bob.say(&room, "Hello").await;

    let is_from_us = || {
        let pushers = eve.pushers_of(|it| it["content"]["body"] == "Hello");
        pushers.iter().any(|it| it == home.name()).then_some(())
    };
    eventually("the newcomer pushes it", async || is_from_us()).await;
}

/// Carol and Eve each read a message while a ban of Eve is pending, which then proves false.
async fn receipts_cross_a_false_ban() -> Scene {
    let scene = Scene::new(Known::Pending).await;
    let Scene { room, carol, dan, eve, home, open, .. } = &scene;
    let content = json!({ "membership": "leave" });
    let leave = scene.dans_pen().await.event("m.room.member", Some(&dan.id), content, open);
    scene.dan_pushes(home, &scene.dans_ban(eve.user().as_str(), leave.id().as_str()).await).await;
    carol.reads(room, "m.read", &escape(open), json!({})).await.ok();
    let read = json!({ eve.user(): { "event_ids": [open], "data": { "ts": 1 } } });
    send_edu(eve, home, "m.receipt", json!({ room: { "m.read": read } })).await;
    scene.dan_pushes(home, &leave).await;
    scene
}

#[tokio::test]
async fn a_receipt_is_kept_though_its_users_ban_is_pending() {
    let Scene { room, carol, eve, .. } = &receipts_cross_a_false_ban().await;

    let sync = carol.sync(None).await;

    let ephemeral = sync["rooms"]["join"][room]["ephemeral"].to_string();
    assert!(ephemeral.contains(eve.user().as_str()), "{sync}");
}

#[tokio::test]
async fn a_server_is_sent_the_receipts_that_a_false_ban_has_kept_back() {
    let Scene { carol, eve, .. } = &receipts_cross_a_false_ban().await;

    let edus = json!(eve.is_sent_edu("m.receipt").await).to_string();

    assert!(edus.contains(&carol.id), "{edus}");
}

#[tokio::test]
async fn a_witness_is_asked_who_is_out_while_a_parent_is_missing() {
    let mut scene = Scene::new(Known::Pending).await;
    scene.dans.kill();
    let Scene { room, ada, bob, carol, hubs_gate, home, homes_gate, .. } = &scene;
    homes_gate.shut_out(scene.hub.name());
    hubs_gate.hold(".relay/");
    scene.eve.serve_no_events();
    FILLING.iter().for_each(|request| hubs_gate.hold(request));
    let key = format!("m.room.member/{}", bob.id);
    let ban = ada.put(&format!("/rooms/{room}/state/{key}"), json!({ "membership": "ban" })).await;
    let eve = scene.eve.user();
    let pen = Pen::forging(&scene.eve.identity, eve.as_str(), ada, room).await;
    let after = pen.message("After the ban", &ban.text("event_id"));

    push(&scene.eve, home, &[pdu(&after)]).await.ok();

    let is_refused = async || (bob.types(room, 1).await.status == 503).then_some(());
    eventually("Bob is held", is_refused).await;
    carol.say(room, "The others go on").await;
}

#[tokio::test]
async fn a_pending_ban_by_a_former_moderator_keeps_nobody_from_anything() {
    let scene = Scene::new(Known::Pending).await;
    let Scene { room, ada, bob, dan, home, .. } = &scene;
    let lost = scene.dans_pen().await.message("Lost", &scene.open);
    let ban = scene.dans_ban(&bob.id, lost.id().as_str()).await;
    let mut levels = ada.content(room, "m.room.power_levels").await.ok();
    levels["users"][&dan.id] = 0.into();
    bob.sees(room, &ada.set_state(room, "m.room.power_levels", levels).await).await;

    scene.dan_pushes(home, &ban).await;

    bob.sees(room, &ada.set_topic(room, "For all").await).await;
    ada.sees(room, &bob.say(room, "Still here").await).await;
}

#[tokio::test]
async fn an_attested_ban_keeps_out_whom_its_target_has_invited_since() {
    let scene = Scene::new(Known::Attested).await;
    let Scene { routes, room, bob, carol, home, hub, .. } = &scene;
    let (stranger, closing) = (home.user("stranger").await, scene.close().await);
    // It has the depth of the invite that crosses it.
    let request =
        ruma::api::federation::event::get_event::v1::Request::new(closing.parse().unwrap());
    let depth = scene.eve.ask(hub.name(), request).await.ok()["pdus"][0]["depth"].as_u64().unwrap();
    let pen = scene.dans_pen().await.citing(&scene.ada, &bob.id).await.at_depth(depth + 1);
    let ban = pen.event("m.room.member", Some(&bob.id), json!({ "membership": "ban" }), &closing);
    scene.dan_pushes(hub, &ban).await;
    bob.act(room, "invite", &stranger).await.ok();
    stranger.join(room, home.name()).await;
    scene.attest(&ban).await;

    let events = scene.say_secrets().await;

    assert_eq!(telling(routes, &stranger, (room, carol), &events).await, [].into());
}

#[tokio::test]
async fn nobody_walks_into_a_room_whose_closing_is_attested() {
    let scene = Scene::new(Known::Attested).await;
    let Scene { room, carol, home, hub, .. } = &scene;
    let rule = json!({ "join_rule": "invite" });
    scene
        .attest(&scene.dans_pen().await.event("m.room.join_rules", Some(""), rule, &scene.open))
        .await;
    assert!(is_interim(carol, room).await);

    let stranger = home.user("stranger").await;

    stranger.try_join(room, hub.name()).await.refused(403, "M_FORBIDDEN");
    assert_ne!(stranger.get(&format!("/_matrix/client/v1/room_summary/{room}")).await.status, 200);
    carol.say(room, "The members go on").await;
}

async fn an_upgrade_keeps_out_whom_the_old_room_did(known: Known) {
    let scene = Scene::new(known).await;
    let mut levels = scene.ada.content(&scene.room, "m.room.power_levels").await.ok();
    levels["users"][&scene.carol.id] = 150.into();
    let (ada, room) = (&scene.ada, &scene.room.clone());
    let policy = json!({ "via": "policy.example", "public_keys": { "ed25519": "A".repeat(43) } });
    ada.set_state(room, "m.room.policy", policy.clone()).await;
    scene.carol.sees(room, &ada.set_state(room, "m.room.power_levels", levels).await).await;
    let (pen, closed) = (scene.dans_pen().await.at_depth(30), json!({ "join_rule": "invite" }));
    let lost = pen.message("Lost", &scene.open);
    let parent = if known == Known::Pending { lost.id().as_str() } else { &scene.open };
    let closing = pen.event("m.room.join_rules", Some(""), closed.clone(), parent);
    for change in [closing, scene.dans_ban(&scene.bob.id, parent).await] {
        match known {
            Known::Pending => scene.dan_pushes(&scene.home, &change).await,
            _ => scene.attest(&change).await,
        }
    }
    // A moderator's pending event holds up an upgrade until its parent is given up.
    let (carol, path) = (&scene.carol, format!("/rooms/{room}/upgrade"));
    let upgrade = async || {
        let answer = carol.post(&path, json!({ "new_version": "12" })).await;
        (answer.status != 503).then(|| answer.text("replacement_room"))
    };

    let new = eventually("it is upgraded", upgrade).await;

    let member = carol.content(&new, &format!("m.room.member/{}", scene.bob.id)).await;
    assert_eq!(member.body["membership"], "ban");
    assert_eq!(carol.content(&new, "m.room.join_rules").await.ok(), closed);
    assert_eq!(carol.content(&new, "m.room.policy").await.ok(), policy);
}

#[tokio::test]
async fn an_upgrade_keeps_a_ban_and_a_closing_that_are_attested() {
    an_upgrade_keeps_out_whom_the_old_room_did(Known::Attested).await;
}

#[tokio::test]
async fn an_upgrade_keeps_a_ban_and_a_closing_that_are_pending() {
    an_upgrade_keeps_out_whom_the_old_room_did(Known::Pending).await;
}

#[tokio::test]
async fn nobody_is_vouched_for_by_a_room_from_which_their_ban_is_attested() {
    let mut scene = Scene::new(Known::Attested).await;
    scene.ban(&scene.bob.id.clone()).await;
    let Scene { room, bob, carol, home, .. } = &scene;
    let rule = json!({ "join_rule": "restricted", "allow": [{ "type": "m.room_membership", "room_id": room }] });
    let state = [json!({ "type": "m.room.join_rules", "state_key": "", "content": rule })];
    let inner = home.user("owner").await.create_room(json!({ "initial_state": state })).await;

    assert_ne!(bob.try_join(&inner, home.name()).await.status, 200);
    carol.join(&inner, home.name()).await;
}
