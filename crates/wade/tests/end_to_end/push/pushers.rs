use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

use axum::{Json, Router, routing::post};
use http::StatusCode;
use serde_json::{Value, json};
use tokio::{
    net::TcpListener,
    sync::{mpsc, watch},
};
use tokio_util::task::AbortOnDropHandle;

use super::{Scene, unread};
use crate::{
    harness::{Answer, Puppet, Server, User, World, escape, eventually, in_time, texts},
    joining::{Pen, pdu, promote, public_room, push},
};

const PATH: &str = "/_matrix/push/v1/notify";
const UNLUCKY: &str = "Unlucky";

/// A push gateway that rejects the pushkey `stale`, and fails on a message whose body is no string.
pub(crate) struct Gateway {
    pub(crate) url: String,
    pub(crate) is_down: Arc<AtomicBool>,
    /// It fails on [`UNLUCKY`], as if that had gone to the dead one of two machines.
    is_unsteady: Arc<AtomicBool>,
    /// Each notification, and whether it was taken.
    calls: mpsc::UnboundedReceiver<(Value, bool)>,
    _serving: AbortOnDropHandle<std::io::Result<()>>,
}

impl Gateway {
    pub(crate) async fn start() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}{PATH}", listener.local_addr().unwrap());
        let (is_down, (sender, calls)) = (Arc::<AtomicBool>::default(), mpsc::unbounded_channel());
        let is_unsteady = Arc::<AtomicBool>::default();
        let (down, unsteady) = (is_down.clone(), is_unsteady.clone());
        let notify = async move |Json(body): Json<Value>| {
            let text = &body["notification"]["content"]["body"];
            let is_unlucky = unsteady.load(Ordering::SeqCst) && text == UNLUCKY;
            let is_taken = !down.load(Ordering::SeqCst) && !text.is_number() && !is_unlucky;
            sender.send((body["notification"].clone(), is_taken)).unwrap();
            let answer = Json(json!({ "rejected": ["stale"] }));
            is_taken.then_some(answer).ok_or(StatusCode::BAD_GATEWAY)
        };
        let serving = axum::serve(listener, Router::new().route(PATH, post(notify)));
        Self {
            url,
            is_down,
            is_unsteady,
            calls,
            _serving: AbortOnDropHandle::new(tokio::spawn(serving.into_future())),
        }
    }

    async fn call(&mut self) -> (Value, bool) {
        in_time("the gateway is called", self.calls.recv()).await.unwrap()
    }

    pub(crate) async fn taken(&mut self) -> Value {
        loop {
            if let (notification, true) = self.call().await {
                return notification;
            }
        }
    }
}

pub(crate) async fn set_pusher(user: &User, pushkey: &str, data: Value) -> Answer {
    let pusher = json!({
        "kind": "http", "app_id": "org.example.app", "pushkey": pushkey, "data": data,
        "app_display_name": "App", "device_display_name": "Phone", "lang": "en",
    });
    user.post("/pushers/set", pusher).await
}

async fn pushkeys(user: &User) -> Vec<String> {
    texts(&user.get("/pushers").await.ok()["pushers"], "/pushkey")
}

#[tokio::test]
async fn a_gateway_hears_of_messages_invites_and_what_has_been_read() {
    let (scene, mut gateway) = (Scene::new().await, Gateway::start().await);
    let Scene { room, ada, bob, .. } = &scene;
    ada.say(room, "Before the pusher").await;
    set_pusher(bob, "key", json!({ "url": gateway.url, "extra": 1 })).await.ok();
    let mention = scene.mention().await;

    let mut push = gateway.taken().await;
    push["devices"][0]["pushkey_ts"].take().as_u64().unwrap();
    let device = json!({
        "app_id": "org.example.app", "pushkey": "key", "pushkey_ts": null, "data": { "extra": 1 },
        "tweaks": { "highlight": true, "sound": "default" },
    });
    let expected = json!({
        "event_id": mention, "room_id": room, "room_name": "Weir", "type": "m.room.message",
        "sender": ada.id, "sender_display_name": "ada", "prio": "high", "counts": { "unread": 1 },
        "content": { "body": "Look", "m.mentions": { "user_ids": [bob.id] } }, "devices": [device],
    });
    assert_eq!(push, expected);

    let other = ada.create_room(json!({ "invite": [bob.id] })).await;
    let push = gateway.taken().await;
    assert_eq!((&push["room_id"], &push["user_is_target"]), (&json!(other), &json!(true)));
    assert_eq!(push["membership"], "invite");
    assert_eq!(push["counts"]["unread"], 2);
    bob.reads(room, "m.read", &mention, json!({})).await.ok();
    let push = gateway.taken().await;
    assert_eq!((push.get("event_id"), &push["counts"]["unread"]), (None, &json!(1)));
}

#[tokio::test]
async fn a_message_that_its_reader_had_to_wait_for_is_pushed_once_they_may_read_it() {
    let world = World::new();
    let mut hub = Server::new(&world);
    hub.set("push.allow_ips", ["127.0.0.1"]).start().await;
    let (moderator, mut gateway) = tokio::join!(Puppet::new(&world), Gateway::start());
    let ((ada, room), bob) = tokio::join!(public_room(&hub), hub.user("bob"));
    bob.join(&room, hub.name()).await;
    promote(&ada, &room, moderator.user().as_str()).await;
    let pen = Pen::of(&moderator, &hub, &ada, &room).await;
    let slow = pen.event("org.example.silent", None, json!({}), &ada.say(&room, "Hello").await);
    let message = pen.message("Psst", slow.id().as_str());
    let lost = pen.message("Lost", slow.id().as_str());
    let (pen, leave) = (pen.citing(&ada, &bob.id).await, json!({ "membership": "leave" }));
    let kick = pen.event("m.room.member", Some(&bob.id), leave, lost.id().as_str());
    let mut levels = ada.content(&room, "m.room.power_levels").await.ok();
    levels["users"][moderator.user().as_str()] = 0.into();
    ada.set_state(&room, "m.room.power_levels", levels).await;
    set_pusher(&bob, "key", json!({ "url": gateway.url })).await.ok();

    // The kick waits for good, and holds nobody since its sender is demoted. Until its parent comes, the message may follow it.
    push(&moderator, &hub, &[pdu(&kick), pdu(&message)]).await.ok();
    ada.sees(&room, message.id().as_str()).await;
    let later = ada.say(&room, "Meanwhile").await;
    assert_eq!(gateway.taken().await["event_id"], later);
    assert_eq!(bob.event(&room, &escape(message.id().as_str())).await.status, 404);
    push(&moderator, &hub, &[pdu(&slow)]).await.ok();

    assert_eq!(gateway.taken().await["event_id"], message.id().as_str());
    let last = ada.say(&room, "Goodbye").await;
    assert_eq!(gateway.taken().await["event_id"], last);
}

#[tokio::test]
async fn nothing_is_lost_to_an_outage_and_a_crash_and_nothing_redacted_is_pushed() {
    let (mut scene, mut gateway) = (Scene::new().await, Gateway::start().await);
    let Scene { room, ada, bob, .. } = &scene;
    set_pusher(bob, "key", json!({ "url": gateway.url, "format": "event_id_only" })).await.ok();
    ada.say(room, "Pushed at once").await;
    assert!(gateway.taken().await.get("content").is_none());

    gateway.is_down.store(true, Ordering::SeqCst);
    let first = ada.say(room, "One").await;
    assert!(!gateway.call().await.1);
    let (regretted, last) = (ada.say(room, "Oops").await, ada.say(room, "Two").await);
    ada.put(&format!("/rooms/{room}/redact/{regretted}/1"), json!({})).await.ok();
    scene.server.crash_and_restart().await;
    // One failure after the restart, so that it is a retry that succeeds.
    while gateway.calls.try_recv().is_ok() {}
    assert!(!gateway.call().await.1);
    gateway.is_down.store(false, Ordering::SeqCst);
    assert_eq!(gateway.taken().await["event_id"], first);
    assert_eq!(gateway.taken().await["event_id"], last);
}

#[tokio::test]
async fn what_was_muted_or_ignored_during_an_outage_is_not_pushed_after_it() {
    let (mut scene, mut gateway) = (Scene::new().await, Gateway::start().await);
    let Scene { server, room, ada, bob } = &scene;
    let dan = server.user("dan").await;
    let elsewhere = dan.create_public_room().await;
    bob.join(&elsewhere, server.name()).await;
    set_pusher(bob, "key", json!({ "url": gateway.url })).await.ok();
    gateway.is_down.store(true, Ordering::SeqCst);
    let first = dan.say(&elsewhere, "Wanted").await;
    assert!(!gateway.call().await.1);
    let rule = format!("/pushrules/global/room/{room}");
    bob.put(&rule, json!({ "actions": [] })).await.ok();
    ada.say(room, "Muted").await;
    bob.delete(&rule).await.ok();
    let list = format!("/user/{}/account_data/m.ignored_user_list", bob.id);
    bob.put(&list, json!({ "ignored_users": { &ada.id: {} } })).await.ok();
    ada.say(room, "Ignored").await;
    ada.create_room(json!({ "invite": [bob.id] })).await;
    bob.put(&list, json!({ "ignored_users": {} })).await.ok();
    let second = ada.say(room, "Wanted too").await;
    scene.server.crash_and_restart().await;
    gateway.is_down.store(false, Ordering::SeqCst);

    // Pushes are in order only within a room.
    let taken = json!([gateway.taken().await["event_id"], gateway.taken().await["event_id"]]);
    assert!(taken == json!([first, second]) || taken == json!([second, first]), "{taken}");
    let last = scene.mention().await;
    assert_eq!(gateway.taken().await["event_id"], last);
}

/// A failure ends an attempt, so a gateway that fails now and then might never get past the busy room.
#[tokio::test]
async fn a_quiet_rooms_message_is_pushed_before_a_busy_rooms_many() {
    let (mut scene, mut gateway) = (Scene::new().await, Gateway::start().await);
    let Scene { server, room, ada, bob } = &scene;
    let mut rooms = [room.clone(), ada.create_public_room().await];
    bob.join(&rooms[1], server.name()).await;
    rooms.sort();
    gateway.is_down.store(true, Ordering::SeqCst);
    set_pusher(bob, "key", json!({ "url": gateway.url })).await.ok();
    for text in ["One", "Two", "Three"] {
        ada.say(&rooms[0], text).await;
    }
    let alone = ada.say(&rooms[1], "The building is on fire").await;

    scene.server.stop().await;
    gateway.is_down.store(false, Ordering::SeqCst);
    scene.server.start().await;

    assert_eq!(gateway.taken().await["event_id"], alone);
}

#[tokio::test]
async fn a_badge_is_cleared_despite_an_outage_and_a_crash() {
    let (mut scene, mut gateway) = (Scene::new().await, Gateway::start().await);
    set_pusher(&scene.bob, "key", json!({ "url": gateway.url })).await.ok();
    let mention = scene.mention().await;
    assert_eq!(gateway.taken().await["counts"]["unread"], 1);

    gateway.is_down.store(true, Ordering::SeqCst);
    scene.bob.reads(&scene.room, "m.read", &mention, json!({})).await.ok();
    assert!(!gateway.call().await.1);
    scene.server.crash_and_restart().await;
    gateway.is_down.store(false, Ordering::SeqCst);

    assert_eq!(gateway.taken().await["counts"]["unread"], 0);
}

#[tokio::test]
async fn a_notification_that_the_gateway_always_fails_on_holds_up_no_other() {
    let (scene, mut gateway) = (Scene::new().await, Gateway::start().await);
    let Scene { room, ada, bob, .. } = &scene;
    set_pusher(bob, "key", json!({ "url": gateway.url })).await.ok();
    for id in ["a", "b"] {
        let path = format!("/rooms/{room}/send/m.room.message/{id}");
        ada.put(&path, json!({ "msgtype": "m.text", "body": 7 })).await.ok();
    }

    let later = ada.say(room, "Are you there?").await;
    assert_eq!(gateway.taken().await["event_id"], later);
    let last = ada.say(room, "Hello?").await;
    assert_eq!(gateway.taken().await["event_id"], last);
}

#[tokio::test]
async fn a_notification_that_the_gateway_fails_on_for_a_while_is_not_given_up_because_it_takes_another()
 {
    let (scene, mut gateway) = (Scene::new().await, Gateway::start().await);
    let Scene { room, ada, bob, .. } = &scene;
    set_pusher(bob, "key", json!({ "url": gateway.url })).await.ok();
    gateway.is_unsteady.store(true, Ordering::SeqCst);
    let unlucky = ada.say(room, UNLUCKY).await;
    let later = ada.say(room, "Are you there?").await;
    assert_eq!(gateway.taken().await["event_id"], later);
    assert!(!gateway.call().await.1);

    gateway.is_unsteady.store(false, Ordering::SeqCst);

    assert_eq!(gateway.taken().await["event_id"], unlucky);
}

#[tokio::test]
async fn a_notification_is_pushed_again_after_a_proxys_empty_200_and_its_bare_400() {
    let (scene, listener) = (Scene::new().await, TcpListener::bind("127.0.0.1:0").await.unwrap());
    let url = format!("http://{}{PATH}", listener.local_addr().unwrap());
    let (calls, mut seen) = watch::channel(Vec::new());
    let notify = async move |Json(body): Json<Value>| {
        calls.send_modify(|calls| calls.push(body["notification"]["event_id"].clone()));
        match calls.borrow().len() {
            1 => (StatusCode::OK, ""),
            2 => (StatusCode::BAD_REQUEST, "Bad Request"),
            _ => (StatusCode::OK, "{}"),
        }
    };
    let serving = axum::serve(listener, Router::new().route(PATH, post(notify)));
    let _serving = AbortOnDropHandle::new(tokio::spawn(serving.into_future()));
    set_pusher(&scene.bob, "key", json!({ "url": url })).await.ok();

    let mention = scene.mention().await;

    let calls = in_time("it is pushed three times", seen.wait_for(|calls| calls.len() == 3)).await;
    assert_eq!(*calls.unwrap(), [&*mention; 3]);
}

#[tokio::test]
async fn a_pusher_ends_when_it_is_rejected_replaced_or_logged_out() {
    let (scene, gateway) = (Scene::new().await, Gateway::start().await);
    let (Scene { ada, bob, .. }, data) = (&scene, json!({ "url": gateway.url }));
    let phone = bob.on_another_device().await;
    for (user, pushkey) in [(bob, "stale"), (bob, "shared"), (&phone, "phone"), (bob, "kept")] {
        set_pusher(user, pushkey, data.clone()).await.ok();
    }
    set_pusher(ada, "shared", data).await.ok();
    phone.post("/logout", json!({})).await.ok();
    assert_eq!(pushkeys(bob).await, ["kept", "stale"]);
    scene.mention().await;
    eventually("the pusher is removed", async || (pushkeys(bob).await == ["kept"]).then_some(()))
        .await;
}

#[tokio::test]
async fn a_user_cannot_make_the_server_call_a_private_address() {
    let (server, mut gateway) = (World::new().wade().await, Gateway::start().await);
    let (ada, bob) = (server.user("ada").await, server.user("bob").await);
    let elsewhere = json!({ "url": gateway.url.replace(PATH, "/admin") });
    set_pusher(&bob, "key", elsewhere).await.refused(400, "M_INVALID_PARAM");
    set_pusher(&bob, "key", json!({ "url": gateway.url })).await.ok();
    ada.create_room(json!({ "invite": [bob.id] })).await;
    server.logs("127.0.0.1 is private").await;
    assert!(gateway.calls.try_recv().is_err());
}

#[tokio::test]
async fn full_state_pushes_nothing_that_earlier_rules_have_pushed_or_muted() {
    let world = World::new();
    let mut home = Server::new(&world);
    home.set("push.allow_ips", ["127.0.0.1"]).start().await;
    let ((hub, gate), mut gateway) = tokio::join!(world.gated_wade(), Gateway::start());
    let (ada, bob) = (hub.user("ada").await, home.user("bob").await);
    super::watch_own_name(&bob).await;
    let room = ada.create_public_room().await;
    gate.hold("/state");
    bob.join(&room, hub.name()).await;
    set_pusher(&bob, "key", json!({ "url": gateway.url })).await.ok();
    let pushed = ada.say(&room, "Hello").await;
    assert_eq!(gateway.taken().await["event_id"], pushed);
    let mute = format!("/pushrules/global/room/{}", escape(&room));
    bob.put(&mute, json!({ "actions": [] })).await.ok();
    ada.say(&room, "Muted").await;
    let mention = ada.say(&room, "Bob?").await;
    assert_eq!(gateway.taken().await["event_id"], mention);
    let groups = "/pushrules/global/underride/.m.rule.message/actions";
    bob.put(groups, json!({ "actions": [] })).await.ok();
    bob.put(&format!("{mute}/enabled"), json!({ "enabled": false })).await.ok();
    let (wanted, mention) = (ada.say(&room, "Wanted").await, ada.say(&room, "Bob!").await);
    assert_eq!(gateway.taken().await["event_id"], mention);

    gate.release();
    bob.state(&room).await;
    let last = ada.say(&room, "Are you there?").await;

    assert_eq!(gateway.taken().await["event_id"], wanted);
    assert_eq!(gateway.taken().await["event_id"], last);
}

#[tokio::test]
async fn the_first_words_of_a_direct_chat_notify_once_its_members_are_known() {
    let world = World::new();
    let mut home = Server::new(&world);
    home.set("push.allow_ips", ["127.0.0.1"]).start().await;
    let ((hub, gate), mut gateway) = tokio::join!(world.gated_wade(), Gateway::start());
    let (ada, bob) = (hub.user("ada").await, home.user("bob").await);
    let groups = "/pushrules/global/underride/.m.rule.message/actions";
    bob.put(groups, json!({ "actions": [] })).await.ok();
    super::watch_own_name(&bob).await;
    let room = ada.create_public_room().await;
    gate.hold("/state");
    bob.join(&room, hub.name()).await;
    set_pusher(&bob, "key", json!({ "url": gateway.url })).await.ok();
    let (greeting, mention) = (ada.say(&room, "Hello").await, ada.say(&room, "Bob?").await);
    assert_eq!(gateway.taken().await["event_id"], mention);

    gate.release();
    bob.state(&room).await;
    let last = ada.say(&room, "Are you there?").await;

    assert_eq!(gateway.taken().await["event_id"], greeting);
    assert_eq!(gateway.taken().await["event_id"], last);
    assert_eq!(unread(&bob, &room).await, [3, 1]);
    home.crash_and_restart().await;
    assert_eq!(unread(&bob, &room).await, [3, 1]);
}
