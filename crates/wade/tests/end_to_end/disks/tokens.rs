//! A client whose token was lost with a disk carries on (ruling 15).

use std::{
    path::Path,
    time::{Duration, SystemTime},
};

use ruma::MilliSecondsSinceUnixEpoch;
use serde_json::{Value, json};
use tokio::time::sleep;
use wade_graph::{Citations, Draft, RoomVersion, Verified};

use super::{copy_disk, go_back_to, put_data_back};
use crate::{
    harness::{Gate, Puppet, Server, User, World, escape, eventually, texts},
    joining::{converge, pdu, push},
};

const PARTIAL: &str = "org.riverbendcommons.partial_state";

/// Bob's server has gone back to before "One", "Two" and a topic, which he was shown, and "Unseen".
/// The hub has them all, and is out of reach.
struct Scene {
    servers: [Server; 2],
    gates: [Gate; 2],
    room: String,
    ada: User,
    bob: User,
    token: String,
}

impl Scene {
    async fn new(is_told: bool) -> Self {
        let world = World::new();
        let ((hub, hub_gate), (mut home, home_gate)) =
            tokio::join!(world.gated_wade(), world.gated_wade());
        let (ada, bob) = (hub.user("ada").await, home.user("bob").await);
        let room = ada.create_public_room().await;
        bob.join(&room, hub.name()).await;
        bob.state(&room).await;
        let key = json!({ "messages": { &bob.id: { "*": { "body": "key" } } } });
        bob.put("/sendToDevice/org.example.key/1", key).await.ok();
        let copy = copy_disk(&world, &mut home).await;
        // The token is from a run of which the copy knows nothing.
        bob.sees(&room, &ada.say(&room, "One").await).await;
        ada.say(&room, "Two").await;
        bob.sees(&room, &ada.set_topic(&room, "Later").await).await;
        let token = bob.token_now().await;
        bob.sees(&room, &ada.say(&room, "Unseen").await).await;

        let gates = [hub_gate, home_gate];
        gates.iter().for_each(|gate| gate.hold("/"));
        go_back_to(&copy, &mut home).await;
        if is_told {
            home.kill();
            assert!(home.command("restored").output().unwrap().status.success());
            home.start().await;
        }
        Self { servers: [hub, home], gates, room, ada, bob, token }
    }

    async fn sync(&mut self) -> Value {
        let sync = self.bob.sync(Some(&self.token)).await;
        self.token = sync["next_batch"].as_str().unwrap().to_owned();
        sync
    }

    /// The room's next entry, and the messages in the gap before its timeline.
    async fn entry_and_gap(&mut self) -> (Value, Vec<String>) {
        let (Self { bob, room, .. }, since) = (&*self, self.token.clone());
        let has_room = async || {
            let sync = bob.sync(Some(&since)).await;
            sync["rooms"]["join"].get(room).is_some().then_some(())
        };
        eventually("Bob is given the room", has_room).await;
        let entry = self.sync().await["rooms"]["join"][&self.room].take();
        let from = entry["timeline"]["prev_batch"].as_str().unwrap();
        let path = format!("/rooms/{}/messages?dir=b&from={from}&to={since}", self.room);
        (entry, texts(&self.bob.get(&path).await.ok()["chunk"], "/content/body"))
    }

    async fn goes_on_as_usual(&mut self) {
        self.bob.sees(&self.room, &self.ada.say(&self.room, "New").await).await;
        let timeline = &self.sync().await["rooms"]["join"][&self.room]["timeline"];
        assert_eq!(texts(&timeline["events"], "/content/body"), ["New"]);
    }
}

#[tokio::test]
async fn a_lost_token_gets_a_restored_room_once_that_has_caught_up_and_nothing_twice() {
    let mut scene = Scene::new(true).await;

    let sync = scene.sync().await;
    assert_eq!(sync["rooms"]["join"], json!({}), "the old topic would be a step back");
    assert_eq!(sync["org.riverbendcommons.lost_token"], true);
    assert_eq!(texts(&sync["to_device"]["events"], "/content/body"), ["key"]);
    scene.gates.iter().for_each(Gate::release);
    let (entry, gap) = scene.entry_and_gap().await;

    assert_eq!(entry["timeline"]["events"], json!([]));
    assert_eq!(entry["timeline"]["limited"], true);
    assert_eq!(texts(&entry["state"]["events"], "/content/topic"), ["Later"]);
    assert!(texts(&entry["state"]["events"], "/type").contains(&"m.room.create".to_owned()));
    assert_eq!(gap, ["Unseen", "Two", "One"]);
    scene.goes_on_as_usual().await;
}

#[tokio::test]
#[should_panic(expected = "known issue: a lost token is not given a room that was just joined")]
async fn a_lost_token_gets_a_room_at_once_that_its_user_joins_after_the_restore() {
    let mut scene = Scene::new(true).await;
    let (hub, gate) = (&scene.servers[0], &scene.gates[0]);
    scene.gates.iter().for_each(Gate::release);
    gate.hold(".heads/");
    let room = scene.ada.create_public_room().await;
    scene.bob.join(&room, hub.name()).await;
    scene.bob.state(&room).await;
    assert!(scene.bob.sync(None).await["rooms"]["join"][&room].is_object());

    let is_given = scene.sync().await["rooms"]["join"][&room].is_object();

    assert!(is_given, "known issue: a lost token is not given a room that was just joined");
}

#[tokio::test]
async fn what_comes_back_long_after_a_lost_token_was_answered_is_not_in_a_timeline_again() {
    let mut scene = Scene::new(false).await;
    assert_eq!(scene.entry_and_gap().await.0["timeline"]["limited"], true);

    scene.gates.iter().for_each(Gate::release);
    let is_back = async || (scene.bob.history(&scene.room).await.len() == 3).then_some(());
    eventually("the lost messages are back", is_back).await;
    let (entry, gap) = scene.entry_and_gap().await;

    assert_eq!(entry["timeline"]["events"], json!([]));
    assert_eq!(entry["timeline"]["limited"], true);
    assert_eq!(texts(&entry["state"]["events"], "/content/topic"), ["Later"]);
    assert_eq!(gap, ["Unseen", "Two", "One"]);
    scene.goes_on_as_usual().await;
}

/// The peer joins Ada's room, and signs a message with that `date`.
async fn dated(
    date: SystemTime,
    peer: &Puppet,
    server: &Server,
    ada: &User,
    room: &str,
) -> Verified {
    peer.join(room, server.name()).await;
    let (state, user) = (ada.state(room).await, peer.user());
    let cited = [("m.room.power_levels", ""), ("m.room.member", user.as_str())];
    let cited = cited.map(|(kind, key)| state[&(kind.into(), key.into())].parse().unwrap());
    let citations = Citations {
        prev_events: vec![ada.say(room, "Welcome").await.parse().unwrap()],
        auth_events: cited.into(),
        depth: 100,
        origin_server_ts: MilliSecondsSinceUnixEpoch::from_system_time(date).unwrap(),
    };
    let content = serde_json::from_value(json!({ "body": "Once" })).unwrap();
    let draft = Draft { sender: user, kind: "m.room.message".into(), state_key: None, content };
    draft.sign(RoomVersion::V12, room.try_into().ok(), &citations, &peer.identity).unwrap()
}

/// How often Ada is shown a message that is dated so far `ahead`, and that comes back once her lost token has been answered.
async fn times_shown(ahead: Duration) -> usize {
    let world = World::new();
    let (mut server, peer) = tokio::join!(world.wade(), Puppet::new(&world));
    let ada = server.user("ada").await;
    let room = ada.create_public_room().await;
    let date = SystemTime::now() + ahead;
    let message = dated(date, &peer, &server, &ada, &room).await;
    let copy = copy_disk(&world, &mut server).await;
    let mut token = ada.token_now().await;
    let mut shown = Vec::new();
    for is_again in [false, true] {
        if is_again {
            go_back_to(&copy, &mut server).await;
            token = ada.sync(Some(&token)).await["next_batch"].as_str().unwrap().to_owned();
        }
        if is_again && ahead < Duration::from_mins(1) {
            sleep(date.duration_since(SystemTime::now()).unwrap_or_default()).await;
        }
        push(&peer, &server, &[pdu(&message)]).await.ok();
        ada.sees(&room, message.id().as_str()).await;
        let sync = ada.sync(Some(&token)).await;
        token = sync["next_batch"].as_str().unwrap().to_owned();
        shown.extend(texts(&sync["rooms"]["join"][&room]["timeline"]["events"], "/content/body"));
    }
    ada.say(&room, "News").await;
    let sync = ada.sync(Some(&token)).await;
    let timeline = &sync["rooms"]["join"][&room]["timeline"];
    assert_eq!(texts(&timeline["events"], "/content/body"), ["News"]);
    shown.len()
}

#[tokio::test]
async fn what_comes_back_after_a_lost_token_is_not_in_a_timeline_again_though_a_fast_clock_dated_it()
 {
    assert_eq!(times_shown(Duration::from_hours(1)).await, 1);
}

#[tokio::test]
async fn a_postdated_event_that_comes_back_just_at_its_date_is_not_shown_twice() {
    // A slow machine may miss the moment.
    let [soon, later, last] = [5, 15, 45].map(|seconds| times_shown(Duration::from_secs(seconds)));
    assert_eq!(tokio::join!(soon, later, last), (1, 1, 1));
}

/// Her token says that she lost one two days ago, having been shown an event from the far future.
#[tokio::test]
async fn a_day_after_the_loss_a_fast_clock_keeps_nothing_out_of_a_timeline() {
    let world = World::new();
    let (server, peer) = tokio::join!(world.wade(), Puppet::new(&world));
    let ada = server.user("ada").await;
    let room = ada.create_public_room().await;
    let date = SystemTime::now() + Duration::from_mins(10);
    let message = dated(date, &peer, &server, &ada, &room).await;
    let loss = MilliSecondsSinceUnixEpoch::from_system_time(date - Duration::from_hours(48));
    let token = format!("{}L0_{}_{}", ada.token_now().await, loss.unwrap().get(), 1_u64 << 52);

    push(&peer, &server, &[pdu(&message)]).await.ok();
    ada.sees(&room, message.id().as_str()).await;

    let sync = ada.sync(Some(&token)).await;
    let timeline = &sync["rooms"]["join"][&room]["timeline"];
    assert_eq!(texts(&timeline["events"], "/content/body"), ["Once"]);
}

#[tokio::test]
async fn a_slow_clock_keeps_nothing_out_of_a_timeline_that_follows_our_message_since_the_loss() {
    let world = World::new();
    let (mut server, peer) = tokio::join!(world.wade(), Puppet::new(&world));
    let ada = server.user("ada").await;
    let room = ada.create_public_room().await;
    let copy = copy_disk(&world, &mut server).await;
    ada.say(&room, "Lost").await;
    let lost = ada.token_now().await;
    go_back_to(&copy, &mut server).await;
    let token = ada.sync(Some(&lost)).await["next_batch"].as_str().unwrap().to_owned();

    let date = SystemTime::now() - Duration::from_mins(10);
    let message = dated(date, &peer, &server, &ada, &room).await;
    let token = ada.sync(Some(&token)).await["next_batch"].as_str().unwrap().to_owned();
    push(&peer, &server, &[pdu(&message)]).await.ok();
    ada.sees(&room, message.id().as_str()).await;

    let sync = ada.sync(Some(&token)).await;
    let shown = texts(&sync["rooms"]["join"][&room]["timeline"]["events"], "/content/body");
    assert_eq!(shown, ["Once"]);
}

#[tokio::test]
async fn a_client_that_was_told_of_partial_state_in_the_lost_time_is_told_that_it_is_over() {
    let world = World::new();
    let ((hub, gate), mut home) = tokio::join!(world.gated_wade(), world.wade());
    let (ada, bob) = (hub.user("ada").await, home.user("bob").await);
    let room = ada.create_public_room().await;
    let lazy = escape(r#"{"room":{"state":{"lazy_load_members":true}}}"#);
    let sync = async |since: &str| bob.get(&format!("/sync?filter={lazy}{since}")).await.ok();
    let flag = |sync: &Value| sync["rooms"]["join"][&room][PARTIAL].clone();
    let copy = copy_disk(&world, &mut home).await;
    gate.hold("/state");
    bob.join(&room, hub.name()).await;
    let in_the_lost_time = sync("").await;
    assert_eq!(flag(&in_the_lost_time), true);

    go_back_to(&copy, &mut home).await;
    gate.release();
    bob.join(&room, hub.name()).await;
    bob.sees(&room, &ada.say(&room, "Welcome back").await).await;
    converge(&ada, &bob, &room).await;

    let since = format!("&since={}", in_the_lost_time["next_batch"].as_str().unwrap());
    let has_room =
        async || Some(sync(&since).await).filter(|it| it["rooms"]["join"][&room].is_object());
    let sync = eventually("Bob is given the room", has_room).await;
    assert_eq!(flag(&sync), false);
}

/// The state that the holder of a lost `token` is given, once the room has caught up.
async fn state_after(user: &User, token: &str, room: &str) -> Vec<Value> {
    let state = async || {
        user.sync(Some(token)).await["rooms"]["join"][room]["state"]["events"].as_array().cloned()
    };
    eventually("the room is given", state).await
}

/// Whether Ada is told that a slot is empty, which she filled only in the lost time.
async fn is_emptied(kind: &str, go_back: impl AsyncFn(&Path, &mut Server)) -> bool {
    let world = World::new();
    let mut server = world.wade().await;
    let ada = server.user("ada").await;
    let room = ada.create_public_room().await;
    let copy = copy_disk(&world, &mut server).await;
    ada.set_state(&room, kind, json!({ "topic": "Lost" })).await;
    let token = ada.token_now().await;
    go_back(&copy, server.set("federation.restored_wait_s", 0)).await;

    let state = state_after(&ada, &token, &room).await;
    state.iter().any(|event| event["type"] == kind && event["content"] == json!({}))
}

#[tokio::test]
async fn a_topic_that_was_lost_for_good_is_taken_from_the_client() {
    assert!(is_emptied("m.room.topic", go_back_to).await);
}

#[tokio::test]
async fn state_of_a_type_that_no_server_knows_of_any_more_is_taken_from_the_client() {
    assert!(is_emptied("org.example.widget", put_data_back).await);
}

#[tokio::test]
async fn joins_that_were_lost_for_good_are_taken_from_the_clients() {
    let world = World::new();
    let mut server = world.wade().await;
    let (ada, bob) = tokio::join!(server.user("ada"), server.user("bob"));
    let (kept, visited, invited) =
        tokio::join!(ada.create_public_room(), ada.create_public_room(), ada.create_public_room());
    bob.join(&visited, server.name()).await;
    bob.leave(&visited).await;
    ada.act(&invited, "invite", &bob).await.ok();
    let copy = copy_disk(&world, &mut server).await;
    for room in [&kept, &visited, &invited] {
        bob.join(room, server.name()).await;
    }
    let lost = bob.create_public_room().await;
    let (adas_token, bobs_token) = (ada.token_now().await, bob.token_now().await);
    put_data_back(&copy, server.set("federation.restored_wait_s", 0)).await;

    let sync = bob.sync(Some(&bobs_token)).await;
    for (section, room) in
        [("leave", &kept), ("leave", &visited), ("leave", &lost), ("invite", &invited)]
    {
        assert!(sync["rooms"][section][room].is_object(), "{room}: {sync}");
    }
    let state = state_after(&ada, &adas_token, &kept).await;
    let bobs = state.iter().find(|event| event["state_key"] == *bob.id);
    assert_eq!(bobs.map(|event| &event["content"]["membership"]), Some(&json!("leave")));

    server.crash_and_restart().await;
    let next = bob.sync(sync["next_batch"].as_str()).await;
    assert!(next["rooms"]["leave"][&lost].is_null() && next["rooms"]["invite"][&invited].is_null());
    bob.join(&kept, server.name()).await;
    ada.sees(&kept, &bob.say(&kept, "Back").await).await;
}

#[tokio::test]
async fn a_lazy_client_is_given_back_a_member_whose_change_was_lost_for_good() {
    let world = World::new();
    let mut server = world.wade().await;
    let (ada, bob) = tokio::join!(server.user("ada"), server.user("bob"));
    let room = ada.create_room(json!({ "preset": "public_chat", "name": "No heroes" })).await;
    bob.join(&room, server.name()).await;
    let copy = copy_disk(&world, &mut server).await;
    bob.leave(&room).await;
    let token = ada.token_now().await;
    go_back_to(&copy, &mut server).await;

    let lazy = escape(r#"{"room":{"state":{"lazy_load_members":true}}}"#);
    let sync = ada.get(&format!("/sync?since={token}&filter={lazy}")).await.ok();
    assert!(
        texts(&sync["rooms"]["join"][&room]["state"]["events"], "/state_key").contains(&bob.id)
    );
}

/// Our server holds the join again, but it never enters the state, so no sync sees it go.
#[tokio::test]
async fn a_member_whose_join_counted_only_in_the_lost_time_is_taken_from_the_client() {
    let world = World::new();
    let (mut server, peer) = tokio::join!(world.wade(), Puppet::new(&world));
    let (ada, member) = (server.user("ada").await, peer.user().to_string());
    let room = ada.create_public_room().await;
    let copy = copy_disk(&world, &mut server).await;
    let template = peer.make_join(&room, server.name()).await.ok();
    peer.ask(server.name(), peer.send_join(&room, &template)).await.ok();
    let (id, join) = peer.sign(&template);
    ada.sees(&room, id.as_str()).await;
    let token = ada.token_now().await;

    go_back_to(&copy, &mut server).await;
    ada.set_state(&room, "m.room.join_rules", json!({ "join_rule": "invite" })).await;
    push(&peer, &server, &[json!(join)]).await.ok();
    assert!(!ada.state(&room).await.contains_key(&("m.room.member".into(), member.clone())));

    let sync = ada.sync(Some(&token)).await;
    let state = sync["rooms"]["join"][&room]["state"]["events"].as_array().unwrap();
    let has_left =
        state.iter().any(|it| it["state_key"] == member && it["content"]["membership"] == "leave");
    assert!(has_left);
}

#[tokio::test]
async fn a_message_from_between_two_losses_is_not_in_a_timeline_again_after_the_second() {
    let world = World::new();
    let mut server = world.wade().await;
    let ada = server.user("ada").await;
    let room = ada.create_public_room().await;
    let (mut token, mut shown) = (ada.token_now().await, Vec::new());
    let mut say_and_sync = async |text| {
        ada.say(&room, text).await;
        let sync = ada.sync(Some(&token)).await;
        shown.extend(texts(&sync["rooms"]["join"][&room]["timeline"]["events"], "/content/body"));
        token = sync["next_batch"].as_str().unwrap().to_owned();
    };

    for [lost, kept] in [["One", "Two"], ["Three", "Four"]] {
        let copy = copy_disk(&world, &mut server).await;
        say_and_sync(lost).await;
        go_back_to(&copy, &mut server).await;
        std::fs::remove_dir_all(copy).unwrap();
        say_and_sync(kept).await;
    }

    assert_eq!(shown, ["One", "Two", "Three", "Four"]);
}

#[tokio::test]
async fn a_to_device_message_does_not_come_again_from_a_copy_that_is_many_starts_old() {
    let world = World::on_sqlite();
    let mut server = world.wade().await;
    let ada = server.user("ada").await;
    let key = json!({ "messages": { &ada.id: { "*": { "body": "key" } } } });
    ada.put("/sendToDevice/org.example.key/1", key).await.ok();
    let copy = copy_disk(&world, &mut server).await;
    for _ in 0..17 {
        server.crash_and_restart().await;
        ada.create_room(json!({})).await;
    }
    let keys = |sync: &Value| texts(&sync["to_device"]["events"], "/content/body");
    let first = ada.sync(None).await;
    assert_eq!(keys(&first), ["key"]);
    ada.sync(first["next_batch"].as_str()).await;
    // The acknowledgement is on disk by the time a later change is.
    ada.create_room(json!({})).await;

    put_data_back(&copy, &mut server).await;

    assert_eq!(keys(&ada.sync(None).await), [""; 0]);
}
