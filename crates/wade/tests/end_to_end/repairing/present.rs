//! Behind a long gap the present comes first (ruling 23).
//!
//! In each story a server comes back, and its peers' gates keep it from filling the gap until the story lets it.

mod bridges;
mod places;

use std::time::Duration;

use serde_json::{Value, json};

use super::Member;
use crate::{
    appservices::bridge::Bridge,
    harness::{Gate, Port, Puppet, Speaks, User, World, escape, eventually, metric},
    joining::{Pen, converge, has_membership, pdu, promote, push, until_unflagged},
    push::unread,
};

const LONG_GAP: usize = 5;
/// The requests by which a server fills a gap.
const FILLING: [&str; 5] = [".missed/", "/get_missing_events/", "/event/", "/state", "/backfill/"];

/// `home` has Ada, Bob and a bridge in the room. `hub` and `deputy` are its witnesses.
struct Scene {
    world: World,
    room: String,
    hub: Member,
    deputy: Member,
    home: Member,
    bob: User,
    bridge: Bridge,
    metrics: Port,
}

impl Scene {
    async fn new() -> Self {
        let (world, metrics) = (World::new(), Port::reserve());
        let (mut server, gate) = world.behind_a_gate(Speaks::Wade);
        let bridge = Bridge::start(server.client()).await;
        let all_rooms = "namespaces: { rooms: [{ regex: '!.*', exclusive: false }] }";
        server.set("appservices.registrations", [bridge.register(&world, all_rooms)]);
        server.set("federation.long_gap", LONG_GAP).set("metrics.listen", metrics.address());
        server.set("push.allow_ips", ["127.0.0.1"]).start().await;
        let (hub, deputy, home) = tokio::join!(
            Member::new(&world, Speaks::Wade),
            Member::new(&world, Speaks::Wade),
            Member::of(server, gate)
        );
        let options = json!({ "preset": "public_chat", "name": "Workshop", "room_version": "12" });
        let (room, bob) = (hub.user.create_room(options).await, home.server.user("bob").await);
        deputy.user.join(&room, hub.name()).await;
        // Of such a room, `home` cannot tell by itself that history was always shared.
        let shared = json!({ "history_visibility": "shared", "org.example.edited": true });
        hub.user.set_state(&room, "m.room.history_visibility", shared).await;
        promote(&hub.user, &room, &deputy.user.id).await;
        for user in [&home.user, &bob] {
            user.join(&room, hub.name()).await;
        }
        let last = hub.user.say(&room, "Good night").await;
        for member in [&deputy, &home] {
            member.gets(&room, &last).await;
            converge(&member.user, &hub.user, &room).await;
            until_unflagged(&member.user, &room).await;
        }
        Self { world, room, hub, deputy, home, bob, bridge, metrics }
    }

    /// Stops `home`, and has the hub say what it misses. Gives the texts.
    async fn night(&mut self) -> Vec<String> {
        self.home.server.stop().await;
        self.home.gate.hold("/send/");
        for gate in [&self.hub.gate, &self.deputy.gate] {
            FILLING.iter().for_each(|request| gate.hold(request));
        }
        // More than a first answer has. A pull is no sign of a long gap unless the heads are this old.
        let (missed, _) = tokio::join!(self.say_many("Missed", 30), time_passes());
        missed
    }

    async fn say_many(&self, text: &str, count: usize) -> Vec<String> {
        let texts = Vec::from_iter((1..=count).map(|number| format!("{text} {number}")));
        for text in &texts {
            self.hub.user.say(&self.room, text).await;
        }
        texts
    }

    /// Returns once Ada has seen a new message of the hub's.
    async fn ada_hears(&self, text: &str) -> String {
        let id = self.hub.user.say(&self.room, text).await;
        self.home.user.sees(&self.room, &id).await;
        id
    }

    fn let_the_gap_fill(&self) {
        [&self.hub, &self.deputy, &self.home].iter().for_each(|member| member.gate.release());
    }

    /// Waits until Ada's history and the bridge both have just these `texts` after "Good night", in order.
    async fn ends_with(&self, texts: &[String]) {
        let all = [&["Good night".to_owned()], texts].concat();
        let has_all = async || (self.home.user.history(&self.room).await == all).then_some(());
        eventually("the history is whole and in order", has_all).await;
        let has_as_many = async || (self.bridge.messages().len() >= all.len()).then_some(());
        eventually("the bridge has as many messages", has_as_many).await;
        assert_eq!(self.bridge.messages(), all);
    }

    /// Waits until `home` has had some answers about the present, and so has acted on the first.
    async fn is_asked_again(&self, witness: &Gate) {
        let count = || witness.requests().iter().filter(|it| it.contains(".present/")).count();
        let enough = count() + 4;
        eventually("it is asked again", async || (count() >= enough).then_some(())).await;
    }

    /// No way of reading gives `user` the message `id`, which says `text`.
    async fn assert_unread(&self, user: &User, id: &str, text: &str) {
        let search = json!({ "search_categories": { "room_events": { "search_term": text } } });
        let room = &self.room;
        let answers = [
            user.sync(None).await,
            user.event(room, &escape(id)).await.body,
            user.get(&format!("/rooms/{room}/messages?dir=b&limit=3")).await.body,
            user.get(&format!("/rooms/{room}/context/{}?limit=0", escape(id))).await.body,
            user.get("/notifications").await.body,
            user.post("/search", search).await.body["search_categories"]["room_events"]["results"]
                .take(),
        ];
        for answer in answers {
            assert!(!answer.to_string().contains(text), "{} has read it: {answer}", user.id);
        }
    }
}

async fn time_passes() {
    tokio::time::sleep(Duration::from_millis(3100)).await;
}

fn with(mut texts: Vec<String>, more: &[&str]) -> Vec<String> {
    texts.extend(more.iter().map(|&text| text.to_owned()));
    texts
}

#[tokio::test]
async fn new_messages_are_shown_before_the_gap_and_bridges_get_the_gap_first() {
    let mut scene = Scene::new().await;
    let since = scene.home.user.token_now().await;
    let missed = scene.night().await;
    scene.home.server.start().await;
    let Scene { room, home, bridge, metrics, .. } = &scene;

    scene.ada_hears("Good morning").await;

    let timeline = &home.user.sync(Some(&since)).await["rooms"]["join"][room]["timeline"];
    assert_eq!(timeline["limited"], true);
    assert!(!timeline.to_string().contains("Missed 1\""), "{timeline}");
    assert_eq!(bridge.messages(), ["Good night"]);
    assert!(metric(metrics, "wade_gap_events").await >= 30.0);
    let operator = home.server.client().with_token(&home.server.operator_token());
    let status = operator.get("/_wade/admin/v1/status").await.ok();
    assert!(status["rooms"][0]["gap_events"].as_u64() >= Some(30), "{status}");

    let mut following = home.user.following(home.user.token_now().await);
    scene.let_the_gap_fill();

    let tells_of_the_gap = |sync: &Value| {
        let timeline = &sync["rooms"]["join"][room]["timeline"];
        assert!(!timeline.to_string().contains("Missed"), "{timeline}");
        timeline["limited"] == true
    };
    following.until(tells_of_the_gap).await;
    scene.ends_with(&with(missed, &["Good morning"])).await;
    let is_over = async || (metric(metrics, "wade_gap_events").await == 0.0).then_some(());
    eventually("no gap is left", is_over).await;
}

#[tokio::test]
async fn a_pushed_message_does_not_make_those_pending_that_were_shown_ahead_of_it() {
    let mut scene = Scene::new().await;
    let member = Puppet::new(&scene.world).await;
    let pen = Pen::of(&member, &scene.hub.server, &scene.hub.user, &scene.room).await;
    converge(&scene.home.user, &scene.hub.user, &scene.room).await;
    scene.night().await;
    scene.home.gate.release();
    [&scene.hub, &scene.deputy].iter().for_each(|it| scene.home.gate.shut_out(it.name()));
    scene.home.server.start().await;
    let last = scene.ada_hears("Good morning").await;
    let message = pen.at_depth(60).message("Pushed", &last);

    push(&member, &scene.home.server, &[pdu(&message)]).await.ok();

    scene.is_asked_again(&scene.hub.gate).await;
    // Besides that one, a comparison may have named the hub's head.
    assert!((1.0..5.0).contains(&metric(&scene.metrics, "wade_pending_events").await));
    scene.let_the_gap_fill();
    scene.bridge.receives_event(message.id().as_str()).await;
}

#[tokio::test]
async fn a_mention_from_the_gap_notifies() {
    let mut scene = Scene::new().await;
    scene.night().await;
    let mention = json!({ "body": "Look", "m.mentions": { "user_ids": [scene.bob.id] } });
    scene.hub.user.send(&scene.room, "m.room.message", mention).await;
    scene.say_many("Later", 30).await;
    scene.home.server.start().await;
    scene.ada_hears("Good morning").await;
    assert_eq!(unread(&scene.bob, &scene.room).await[1], 0);

    scene.let_the_gap_fill();

    let is_counted = async || (unread(&scene.bob, &scene.room).await == [63, 1]).then_some(());
    eventually("each message has notified once", is_counted).await;
}

#[tokio::test]
async fn a_receipt_for_a_message_that_was_shown_ahead_covers_no_later_one() {
    let mut scene = Scene::new().await;
    let missed = scene.night().await;
    scene.home.server.start().await;
    let Scene { hub, room, bob, .. } = &scene;
    let first = scene.ada_hears("Good morning").await;
    let mention = json!({ "body": "Look", "m.mentions": { "user_ids": [bob.id] } });
    let last = hub.user.send(room, "m.room.message", mention).await;
    bob.sees(room, &last).await;
    scene.let_the_gap_fill();
    scene.ends_with(&with(missed, &["Good morning", "Look"])).await;

    bob.reads(room, "m.read", &escape(&first), json!({})).await.ok();
    assert_eq!(unread(bob, room).await[1], 1);
    bob.reads(room, "m.read", &escape(&last), json!({})).await.ok();
    assert_eq!(unread(bob, room).await, [0, 0]);
}

#[tokio::test]
async fn a_server_whose_users_were_all_banned_in_the_gap_is_given_nothing_of_the_present() {
    let mut scene = Scene::new().await;
    scene.night().await;
    for user in [&scene.home.user, &scene.bob] {
        scene.hub.user.act(&scene.room, "ban", user).await.ok();
    }
    let secret = scene.hub.user.say(&scene.room, "Secret").await;
    scene.deputy.gets(&scene.room, &secret).await;
    scene.home.server.start().await;
    scene.home.user.sync(None).await;
    scene.hub.gate.is_asked(".present/").await;

    scene.let_the_gap_fill();

    scene
        .home
        .user
        .sync_until("Ada is out", |sync| sync["rooms"]["join"][&scene.room].is_null().then_some(()))
        .await;
    assert!(!scene.home.server.stored_text().contains("Secret"));
}

#[tokio::test]
async fn a_user_who_was_put_out_in_the_gap_reads_nothing_of_the_present_even_after_a_crash() {
    for action in ["ban", "kick"] {
        let mut scene = Scene::new().await;
        let mut said = scene.night().await;
        scene.hub.user.act(&scene.room, action, &scene.bob).await.ok();
        said.extend(scene.say_many("Later", 30).await);
        scene.home.server.start().await;

        let secret = scene.ada_hears("Secret").await;
        scene.assert_unread(&scene.bob, &secret, "Secret").await;

        [&scene.hub, &scene.deputy].iter().for_each(|it| it.gate.hold(".present/"));
        scene.home.server.crash_and_restart().await;
        scene.home.user.sees(&scene.room, &secret).await;
        scene.assert_unread(&scene.bob, &secret, "Secret").await;

        scene.let_the_gap_fill();
        scene.ends_with(&with(said, &["Secret"])).await;
        scene.assert_unread(&scene.bob, &secret, "Secret").await;
        let history = scene.bob.history(&scene.room).await;
        assert_eq!(history.last().unwrap(), "Missed 30");
    }
}

#[tokio::test]
async fn a_user_who_is_banned_during_the_fill_reads_nothing_after_that() {
    let mut scene = Scene::new().await;
    scene.night().await;
    scene.home.server.start().await;
    let first = scene.ada_hears("Good morning").await;
    scene.bob.sees(&scene.room, &first).await;

    scene.hub.user.act(&scene.room, "ban", &scene.bob).await.ok();
    let secret = scene.ada_hears("Secret").await;

    scene.assert_unread(&scene.bob, &secret, "Secret").await;
    scene.let_the_gap_fill();
    has_membership(&scene.home.user, &scene.room, &scene.bob, "ban").await;
    scene.assert_unread(&scene.bob, &secret, "Secret").await;
}

#[tokio::test]
async fn a_room_that_was_closed_in_the_gap_waits_for_the_fill() {
    for (kind, content) in [
        ("m.room.join_rules", json!({ "join_rule": "invite" })),
        ("m.room.history_visibility", json!({ "history_visibility": "joined" })),
    ] {
        let mut scene = Scene::new().await;
        let missed = scene.night().await;
        scene.hub.user.set_state(&scene.room, kind, content).await;
        let secret = scene.hub.user.say(&scene.room, "Secret").await;
        scene.deputy.gets(&scene.room, &secret).await;
        scene.home.server.start().await;
        // The first request has a room ask its peers.
        scene.home.user.sync(None).await;

        scene.is_asked_again(&scene.hub.gate).await;

        scene.assert_unread(&scene.home.user, &secret, "Secret").await;
        scene.let_the_gap_fill();
        scene.ends_with(&with(missed, &["Secret"])).await;
    }
}

#[tokio::test]
async fn a_server_that_is_killed_while_filling_goes_on_with_the_present_and_loses_nothing() {
    let mut scene = Scene::new().await;
    let mut said = with(scene.night().await, &["Good morning"]);
    scene.home.server.start().await;
    scene.ada_hears("Good morning").await;

    scene.home.server.kill();
    said.extend(scene.say_many("Missed again", 30).await);
    scene.home.server.start().await;

    scene.ada_hears("Good afternoon").await;
    scene.let_the_gap_fill();
    scene.ends_with(&with(said, &["Good afternoon"])).await;
}

#[tokio::test]
async fn another_witness_takes_the_place_of_one_that_dies() {
    let mut scene = Scene::new().await;
    let missed = scene.night().await;
    scene.deputy.gate.hold(".present/");
    scene.home.server.start().await;
    let last = scene.ada_hears("Good morning").await;
    scene.deputy.gets(&scene.room, &last).await;

    scene.deputy.gate.stop_holding(".present/");
    scene.hub.server.kill();

    let news = scene.deputy.user.say(&scene.room, "The hub is down").await;
    scene.home.user.sees(&scene.room, &news).await;
    scene.let_the_gap_fill();
    scene.ends_with(&with(missed, &["Good morning", "The hub is down"])).await;
}

#[tokio::test]
async fn another_witness_takes_the_place_of_one_that_withholds_the_present() {
    let mut scene = Scene::new().await;
    scene.night().await;
    scene.deputy.gate.hold(".present/");
    scene.hub.gate.falsify(".present/", |answer| answer["pdus"] = json!([]));
    scene.home.server.start().await;
    scene.home.user.sync(None).await;
    scene.is_asked_again(&scene.hub.gate).await;

    scene.deputy.gate.stop_holding(".present/");

    scene.ada_hears("Good morning").await;
}

#[tokio::test]
async fn what_only_a_lying_witness_has_shown_gets_its_verdict() {
    let mut scene = Scene::new().await;
    let spammer = Puppet::new(&scene.world).await;
    let pen = Pen::of(&spammer, &scene.hub.server, &scene.hub.user, &scene.room).await;
    for member in [&scene.home, &scene.deputy] {
        converge(&member.user, &scene.hub.user, &scene.room).await;
    }
    let missed = scene.night().await;
    let ban = json!({ "user_id": spammer.user() });
    scene.hub.user.post(&format!("/rooms/{}/ban", scene.room), ban).await.ok();
    let last = scene.hub.user.say(&scene.room, "Banned").await;
    let spam = pen.at_depth(100).message("Spam", &last);
    let mut forged = pdu(&spam);
    forged["sender"] = json!(scene.hub.user.id);
    forged["content"]["body"] = json!("Forged");
    let lies = [pdu(&spam), forged];
    scene.deputy.gate.hold(".present/");
    scene.hub.gate.falsify(".present/", move |answer| answer["pdus"] = json!(lies));
    scene.home.server.start().await;
    let Scene { home, room, .. } = &scene;
    home.user.sees(room, spam.id().as_str()).await;
    assert!(!home.user.sync(None).await.to_string().contains("Forged"));

    scene.let_the_gap_fill();

    scene.ends_with(&with(missed, &["Banned"])).await;
}

#[tokio::test]
async fn a_witness_that_reports_a_false_removal_only_makes_that_user_wait_for_the_fill() {
    let mut scene = Scene::new().await;
    let missed = scene.night().await;
    let lie = json!([{ "user_id": scene.bob.id, "event_id": format!("${}", "A".repeat(43)) }]);
    scene.deputy.gate.hold(".present/");
    scene.hub.gate.falsify(".present/", move |answer| answer["removals"] = lie.clone());
    scene.home.server.start().await;
    let news = scene.ada_hears("Good morning").await;
    scene.assert_unread(&scene.bob, &news, "Good morning").await;

    scene.let_the_gap_fill();

    scene.ends_with(&with(missed, &["Good morning"])).await;
    scene.bob.event(&scene.room, &escape(&news)).await.ok();
}

/// The bridge must not wait for ever for a verdict that cannot come.
#[tokio::test]
async fn a_message_with_an_invented_parent_reaches_the_bridge_after_the_gap() {
    let mut scene = Scene::new().await;
    let inventor = Puppet::new(&scene.world).await;
    let pen = Pen::of(&inventor, &scene.hub.server, &scene.hub.user, &scene.room).await;
    for member in [&scene.home, &scene.deputy] {
        converge(&member.user, &scene.hub.user, &scene.room).await;
    }
    let missed = scene.night().await;
    let orphan = pen.at_depth(100).message("Orphan", &format!("${}", "A".repeat(43)));
    let lie = json!([pdu(&orphan)]);
    scene.deputy.gate.hold(".present/");
    scene.hub.gate.falsify(".present/", move |answer| answer["pdus"] = lie.clone());
    scene.home.server.start().await;
    scene.home.user.sees(&scene.room, orphan.id().as_str()).await;

    scene.let_the_gap_fill();

    scene.bridge.receives_event(orphan.id().as_str()).await;
    assert_eq!(scene.bridge.messages()[1..], with(missed, &["Orphan"]));
}

#[tokio::test]
async fn witnesses_that_do_not_know_the_endpoint_leave_the_gap_to_come_in_order() {
    let mut scene = Scene::new().await;
    let since = scene.home.user.token_now().await;
    let missed = scene.night().await;
    for witness in [&scene.hub, &scene.deputy] {
        let unknown = (404, r#"{"errcode":"M_UNRECOGNIZED"}"#);
        witness.gate.answer_some(move |request| request.contains(".present/").then_some(unknown));
    }
    scene.home.server.start().await;
    scene.home.user.sync(None).await;
    scene.hub.gate.is_asked(".present/").await;

    for witness in [&scene.hub, &scene.deputy] {
        FILLING.iter().for_each(|request| witness.gate.stop_holding(request));
    }

    scene.ends_with(&missed).await;
    let sync = scene.home.user.sync(Some(&since)).await;
    let timeline = &sync["rooms"]["join"][&scene.room]["timeline"];
    assert_eq!(timeline["limited"], false);
    assert_eq!(timeline["events"].as_array().unwrap().len(), missed.len());
}
