//! A message that comes too late for the timeline is not kept from anybody.

use std::time::Duration;

use futures_util::{StreamExt, stream};
use ruma::MilliSecondsSinceUnixEpoch;
use serde_json::{Value, json};
use tokio::time::sleep;
use wade_graph::Verified;

use super::{follower::Follower, sliding::Slider};
use crate::{
    appservices::bridge::{self, Bridge},
    ephemeral::{ephemeral, send_edu},
    harness::{Puppet, Server, User, World, escape, eventually, texts},
    joining::{Pen, pdu, promote, public_room, push},
    push::unread,
};

/// Sam's "Three" has been shown, and his "One" and "Two" are still on their way.
struct Scene {
    _world: World,
    hub: Server,
    bridge: Bridge,
    sams_server: Puppet,
    other: Puppet,
    room: String,
    ada: User,
    late: [Verified; 2],
    aside: Verified,
    /// Sam's new name, which is as old as that.
    renamed: Verified,
    /// A token from just before Ada's "Go".
    before: String,
}

impl Scene {
    async fn new() -> Self {
        let world = World::new();
        let mut hub = Server::new(&world);
        let bridge = Bridge::start(hub.client()).await;
        hub.set("appservices.registrations", [bridge.register(&world, "")]).start().await;
        let ((ada, room), sams_server, other) =
            tokio::join!(public_room(&hub), Puppet::new(&world), Puppet::new(&world));
        let bot = hub.client().with_token(bridge::AS_TOKEN);
        bot.post(&format!("/rooms/{room}/join"), json!({})).await.ok();
        let sam = Pen::of(&sams_server, &hub, &ada, &room).await;
        let grace = Pen::of(&other, &hub, &ada, &room).await;
        let before = ada.token_now().await;
        let start = ada.say(&room, "Go").await;
        let [one, two] = ["One", "Two"].map(|text| sam.message(text, &start));
        let sam = sam.dated(MilliSecondsSinceUnixEpoch::now());
        let aside = sam.message("Aside", &start);
        let name = json!({ "membership": "join", "displayname": "Samuel" });
        let renamed = sam.event("m.room.member", Some(sams_server.user().as_str()), name, &start);
        let parents = [one.id().as_str(), two.id().as_str()];
        let three =
            sam.at_depth(1001).merge("m.room.message", None, json!({ "body": "Three" }), &parents);
        let reply = grace.at_depth(1002).message("Four", three.id().as_str());
        push(&sams_server, &hub, &[pdu(&three)]).await.ok();
        push(&other, &hub, &[pdu(&reply)]).await.ok();
        ada.sees(&room, reply.id().as_str()).await;
        Self {
            _world: world,
            hub,
            bridge,
            sams_server,
            other,
            room,
            ada,
            late: [one, two],
            aside,
            renamed,
            before,
        }
    }

    async fn deliver(&self, nth: usize) {
        push(&self.sams_server, &self.hub, &[pdu(&self.late[nth])]).await.ok();
    }

    /// What lies between two tokens, a message at a time.
    async fn between(&self, dir: &str, from: &str, to: &str) -> Vec<String> {
        let (mut bodies, mut from) = (Vec::new(), Some(from.to_owned()));
        while let Some(token) = from {
            let query = format!("dir={dir}&limit=1&from={}&to={}", escape(&token), escape(to));
            let page = self.ada.get(&format!("/rooms/{}/messages?{query}", self.room)).await.ok();
            bodies.extend(texts(&page["chunk"], "/content/body"));
            from = page["end"].as_str().map(str::to_owned);
        }
        bodies
    }
}

/// Follows the room as far as the present, and adds what timelines and gaps give to the event IDs that are `had`.
async fn fill(follower: &mut Follower, user: &User, room: &str, had: &mut Vec<String>) {
    let since = follower.since.clone().unwrap();
    let entry = follower.sync().await;
    if entry.is_null() {
        return;
    }
    had.extend(texts(&entry["timeline"]["events"], "/event_id"));
    let mut from = entry["timeline"]["prev_batch"].clone();
    while let Some(token) = from.as_str().filter(|_| is_limited(&entry)) {
        let query = format!("dir=b&from={}&to={}", escape(token), escape(&since));
        let mut page = user.get(&format!("/rooms/{room}/messages?{query}")).await.ok();
        had.extend(texts(&page["chunk"], "/event_id"));
        from = page["end"].take();
    }
}

fn is_limited(entry: &Value) -> bool {
    entry["timeline"]["limited"] == true
}

#[tokio::test]
async fn a_late_message_makes_each_kind_of_sync_limited_notifies_and_reaches_a_bridge() {
    let scene = Scene::new().await;
    let Scene { bridge, room, ada, late, .. } = &scene;
    let (mut follower, mut slider) = (Follower::lazy(ada, room), Slider::new(ada, 1));
    let unread = |entry: &Value| entry["unread_notifications"]["notification_count"].as_u64();
    let before = unread(&follower.sync().await).unwrap();
    slider.now().await;

    scene.deliver(0).await;

    let entry = follower.sync().await;
    assert!(is_limited(&entry), "{entry}");
    assert_eq!(texts(&entry["timeline"]["events"], "/event_id"), [""; 0]);
    assert_eq!(unread(&entry), Some(before + 1));
    assert_eq!(slider.now().await["rooms"][room]["limited"], true);
    assert!(follower.sync().await.is_null());
    bridge.receives_event(late[0].id().as_str()).await;
}

#[tokio::test]
async fn a_late_change_of_state_comes_in_a_gap() {
    let Scene { hub, sams_server, room, ada, renamed, .. } = &Scene::new().await;
    let (mut follower, mut had) = (Follower::lazy(ada, room), Vec::new());
    follower.sync().await;
    let before = ada.say(room, "Five").await;

    push(sams_server, hub, &[pdu(renamed)]).await.ok();

    let after = ada.say(room, "Six").await;
    fill(&mut follower, ada, room, &mut had).await;
    let mut expected = [before, renamed.id().to_string(), after];
    [&mut had[..], &mut expected].into_iter().for_each(|it| it.sort());
    assert_eq!(had, expected);
}

#[tokio::test]
async fn the_status_page_does_not_count_a_late_message_as_withdrawn() {
    let scene = Scene::new().await;
    let mut follower = Follower::lazy(&scene.ada, &scene.room);
    follower.sync().await;

    scene.deliver(0).await;

    assert!(is_limited(&follower.sync().await));
    let operator = scene.hub.client().with_token(&scene.hub.operator_token());
    let status = operator.get("/_wade/admin/v1/status").await.ok();
    assert_eq!(status["rooms"][0]["corrections"]["withdrawn"], 0);
}

#[tokio::test]
async fn the_notice_for_a_second_one_outlasts_a_crash_and_filling_the_gap_finds_it() {
    for crashes in [false, true] {
        let mut scene = Scene::new().await;
        let mut follower = Follower::lazy(&scene.ada, &scene.room);
        scene.deliver(0).await;
        follower.sync().await;

        scene.deliver(1).await;
        scene.ada.say(&scene.room, "Five").await;
        let mut since = follower.since.clone().unwrap();
        let mut entry = follower.sync().await;
        if crashes {
            scene.hub.crash_and_restart().await;
        }
        // Unless this machine is slow, the notice has had to wait and the token is past the message.
        if !is_limited(&entry) {
            since = follower.since.clone().unwrap();
            entry = follower.until(is_limited).await;
        }

        let prev_batch = entry["timeline"]["prev_batch"].as_str().unwrap();
        assert_eq!(scene.between("b", prev_batch, &since).await, ["Two"]);
        assert_eq!(scene.between("f", &since, prev_batch).await, ["Two"]);
        let has_both = async || {
            let messages = scene.bridge.messages();
            ["One", "Two"].iter().all(|text| messages.iter().any(|it| it == text)).then_some(())
        };
        eventually("the bridge has both", has_both).await;
    }
}

#[tokio::test]
async fn a_timeline_begins_after_the_late_messages_so_that_scrolling_back_finds_them() {
    let scene = Scene::new().await;
    let Scene { room, ada, .. } = &scene;
    scene.deliver(0).await;
    scene.deliver(1).await;
    let is_whole = async || (ada.history(room).await[3..] == ["Three", "Four"]).then_some(());
    eventually("both are in their places", is_whole).await;

    let entry = Follower::lazy(ada, room).sync().await;

    assert!(is_limited(&entry), "{entry}");
    assert_eq!(texts(&entry["timeline"]["events"], "/content/body"), ["Three", "Four"]);
    let mut earlier =
        scene.between("b", entry["timeline"]["prev_batch"].as_str().unwrap(), "").await;
    earlier.sort();
    assert_eq!(earlier, ["Go", "One", "Two"]);
}

#[tokio::test]
async fn a_timeline_begins_after_a_late_message_that_has_no_descendant_to_be_put_before() {
    let scene = Scene::new().await;
    let Scene { hub, sams_server, room, ada, .. } = &scene;
    let mut follower = Follower::lazy(ada, room);
    follower.sync().await;
    let since = follower.since.clone().unwrap();
    ada.say(room, "Five").await;
    // It is shallower than "Three", and nothing that we hold descends from it. It has the same time: an
    // earlier one would put it into the gap before "Three".
    push(sams_server, hub, &[pdu(&scene.aside)]).await.ok();

    let entry = follower.sync().await;

    assert!(is_limited(&entry), "{entry}");
    assert_eq!(texts(&entry["timeline"]["events"], "/event_id"), [""; 0]);
    let prev_batch = entry["timeline"]["prev_batch"].as_str().unwrap();
    assert_eq!(scene.between("b", prev_batch, &since).await, ["Aside", "Five"]);
}

#[tokio::test]
async fn a_late_message_that_is_the_last_in_history_moves_the_room_up() {
    let scene = Scene::new().await;
    let Scene { hub, sams_server, room, ada, aside, .. } = &scene;
    let mut slider = Slider::new(ada, 1);
    let before = slider.now().await["rooms"][room]["bump_stamp"].as_u64();

    push(sams_server, hub, &[pdu(aside)]).await.ok();

    let entry = slider.until(room, |entry| entry["limited"] == true).await;
    let date = u64::from(aside.origin_server_ts().get());
    assert!(entry["bump_stamp"].as_u64() >= before.max(Some(date)), "{entry}");
}

#[tokio::test]
async fn a_user_who_leaves_before_the_notice_is_due_finds_it_in_the_last_gap() {
    let scene = Scene::new().await;
    let Scene { room, ada, .. } = &scene;
    let mut follower = Follower::lazy(ada, room);
    scene.deliver(0).await;
    follower.sync().await;
    scene.deliver(1).await;
    let mut since = follower.since.clone().unwrap();
    let mut entry = follower.sync().await;

    // Unless this machine is slow, the notice has had to wait and the token is past the message.
    if !is_limited(&entry) {
        ada.leave(room).await;
        since = follower.since.clone().unwrap();
        entry = follower.sync().await;
    }

    assert!(is_limited(&entry), "{entry}");
    let prev_batch = entry["timeline"]["prev_batch"].as_str().unwrap();
    assert_eq!(scene.between("b", prev_batch, &since).await, ["Two"]);
}

#[tokio::test]
async fn a_filtered_first_sync_does_not_claim_to_be_whole_if_a_late_message_precedes_it() {
    let scene = Scene::new().await;
    let Scene { hub, sams_server, room, ada, aside, .. } = &scene;
    push(sams_server, hub, &[pdu(aside)]).await.ok();
    let mut follower = Follower::lazy(ada, room);
    follower.filter["timeline"] = json!({ "senders": [ada.id], "types": ["org.example.note"] });
    ada.send(room, "org.example.note", json!({})).await;

    let entry = follower.sync().await;

    assert!(is_limited(&entry), "{entry}");
    assert_eq!(texts(&entry["timeline"]["events"], "/type"), ["org.example.note"]);
}

#[tokio::test]
async fn a_receipt_for_the_last_message_covers_the_late_ones_that_belong_before_it() {
    let scene = Scene::new().await;
    let Scene { hub, room, ada, .. } = &scene;
    let bob = hub.user("bob").await;
    bob.join(room, hub.name()).await;
    let last = bob.say(room, "Five").await;
    scene.deliver(0).await;
    scene.deliver(1).await;
    let is_whole =
        async || (ada.history(room).await[3..] == ["Three", "Four", "Five"]).then_some(());
    eventually("both are in their places", is_whole).await;

    ada.reads(room, "m.read", &last, json!({})).await.ok();

    let entry = Follower::lazy(ada, room).sync().await;
    assert_eq!(entry["unread_notifications"]["notification_count"], 0);
}

#[tokio::test]
async fn a_receipt_covers_the_late_messages_that_belong_before_it_though_they_come_after_it() {
    let scene = Scene::new().await;
    let Scene { hub, room, ada, .. } = &scene;
    let bob = hub.user("bob").await;
    bob.join(room, hub.name()).await;
    ada.reads(room, "m.read", &bob.say(room, "Five").await, json!({})).await.ok();
    let unread = async || {
        Follower::lazy(ada, room).sync().await["unread_notifications"]["notification_count"].take()
    };

    scene.deliver(0).await;
    scene.deliver(1).await;

    let is_whole =
        async || (ada.history(room).await[3..] == ["Three", "Four", "Five"]).then_some(());
    eventually("both are in their places", is_whole).await;
    assert_eq!(unread().await, 0);
    bob.say(room, "Six").await;
    assert_eq!(unread().await, 1);
}

#[tokio::test]
async fn a_late_mention_is_unread_until_a_receipt_is_sent_after_it_has_come() {
    let scene = Scene::new().await;
    let Scene { hub, room, ada, .. } = &scene;
    let keyword = json!({ "pattern": "Two", "actions": ["notify", { "set_tweak": "highlight" }] });
    ada.put("/pushrules/global/content/two", keyword).await.ok();
    let bob = hub.user("bob").await;
    bob.join(room, hub.name()).await;
    let newest = bob.say(room, "Five").await;
    ada.reads(room, "m.read", &newest, json!({})).await.ok();

    scene.deliver(0).await;
    scene.deliver(1).await;

    let is_whole =
        async || (ada.history(room).await[3..] == ["Three", "Four", "Five"]).then_some(());
    eventually("both are in their places", is_whole).await;
    assert_eq!(unread(ada, room).await, [1, 1]);
    ada.reads(room, "m.read", &newest, json!({})).await.ok();
    assert_eq!(unread(ada, room).await, [0, 0]);
}

#[tokio::test]
async fn another_servers_receipt_goes_on_from_a_late_message_and_never_back_to_it() {
    let scene = Scene::new().await;
    let Scene { hub, other, room, ada, late, .. } = &scene;
    let newest = ada.say(room, "Five").await;
    scene.deliver(0).await;
    scene.deliver(1).await;
    let is_whole =
        async || (ada.history(room).await[3..] == ["Three", "Four", "Five"]).then_some(());
    eventually("both are in their places", is_whole).await;

    for event in [late[0].id().as_str(), &newest, late[1].id().as_str()] {
        let read = json!({ other.user(): { "event_ids": [event], "data": { "ts": 1 } } });
        send_edu(other, hub, "m.receipt", json!({ room: { "m.read": read } })).await;
    }

    let expected = json!({ newest: { "m.read": { other.user(): { "ts": 1 } } } });
    assert_eq!(*ephemeral(&ada.sync(None).await, room, "m.receipt"), expected);
}

/// It has no token at which to stop, so it stops at a page of which it knows every event.
#[tokio::test]
async fn the_first_page_of_a_sliding_clients_gap_reaches_the_late_messages() {
    let scene = Scene::new().await;
    let Scene { room, ada, .. } = &scene;
    for text in ["Five", "Six", "Seven"] {
        ada.say(room, text).await;
    }
    let mut slider = Slider::new(ada, 1);
    slider.now().await;

    scene.deliver(0).await;

    let entry = slider.until(room, |entry| entry["limited"] == true).await;
    let page = async |from: &Value| {
        let query = format!("dir=b&limit=1&from={}", escape(from.as_str().unwrap()));
        ada.get(&format!("/rooms/{room}/messages?{query}")).await.ok()
    };
    // A page ends where a message is still missing.
    scene.deliver(1).await;
    let is_whole = async || (ada.history(room).await.len() == 8).then_some(());
    eventually("both have come", is_whole).await;
    let first = page(&entry["prev_batch"]).await;
    let expected = Vec::from_iter(ada.history(room).await.into_iter().skip(1).rev());
    assert_eq!(texts(&first["chunk"], "/content/body"), expected);
    assert_eq!(texts(&page(&first["end"]).await["chunk"], "/content/body"), ["Go"]);
}

#[tokio::test]
async fn a_late_message_beyond_the_longest_page_has_a_sliding_client_begin_afresh() {
    let scene = Scene::new().await;
    let Scene { room, ada, .. } = &scene;
    stream::iter(0..1000).map(|_| ada.say(room, "More")).buffer_unordered(16).count().await;
    ada.set_topic(room, "Weirs").await;
    let mut slider = Slider::new(ada, 1);
    slider.now().await;

    scene.deliver(0).await;

    let entry = slider.until(room, |entry| entry["limited"] == true).await;
    assert_eq!(entry["initial"], true, "{entry}");
    assert_eq!(texts(&entry["timeline"], "/content/body"), ["More"; 4]);
    assert_eq!(texts(&entry["required_state"], "/content/topic"), ["Weirs"]);
    assert_eq!(texts(&entry["required_state"], "/content/membership"), ["join"]);
}

/// Two messages are shown ahead of their missing parent, and Bob's page waits for that.
#[tokio::test]
async fn a_page_that_has_waited_for_its_readers_ban_has_nothing_that_follows_it() {
    let world = World::new();
    let (hub, sams_server, other) =
        tokio::join!(world.wade(), Puppet::new(&world), Puppet::new(&world));
    let ((ada, room), bob) = tokio::join!(public_room(&hub), hub.user("bob"));
    bob.join(&room, hub.name()).await;
    promote(&ada, &room, sams_server.user().as_str()).await;
    let sam = Pen::of(&sams_server, &hub, &ada, &room).await;
    let grace = Pen::of(&other, &hub, &ada, &room).await;
    let banning =
        Pen::forging(&sams_server.identity, sams_server.user().as_str(), &ada, &room).await;
    let (banning, start) = (banning.citing(&ada, &bob.id).await, ada.say(&room, "Go").await);
    let ban = banning.event("m.room.member", Some(&bob.id), json!({ "membership": "ban" }), &start);
    let secret = sam.at_depth(1001).message("zq-secret", ban.id().as_str());
    let reply = grace.at_depth(1002).message("zq-reply", secret.id().as_str());
    push(&sams_server, &hub, &[pdu(&secret)]).await.ok();
    push(&other, &hub, &[pdu(&reply)]).await.ok();
    ada.sees(&room, reply.id().as_str()).await;

    let path = format!("/rooms/{room}/messages?dir=b&limit=50");
    let (page, _) = tokio::join!(bob.get(&path), async {
        sleep(Duration::from_millis(500)).await;
        push(&sams_server, &hub, &[pdu(&ban)]).await.ok()
    });

    // On a slow machine it may not have waited long enough.
    let page = page.ok().to_string();
    let has_either = page.contains("zq-secret") || page.contains("zq-reply");
    assert!(!page.contains(ban.id().as_str()) || !has_either, "{page}");
}

#[tokio::test]
async fn a_page_that_passes_missing_messages_is_flagged_until_they_have_come() {
    let scene = Scene::new().await;
    let path = format!("/rooms/{}/messages?dir=f&limit=100", scene.room);
    let flag = async || scene.ada.get(&path).await.ok()["org.riverbendcommons.incomplete"].take();
    assert_eq!(flag().await, true);

    scene.deliver(0).await;
    scene.deliver(1).await;

    eventually("the page is whole", async || flag().await.is_null().then_some(())).await;
}

#[tokio::test]
async fn a_late_message_does_not_put_the_devices_own_event_into_a_gap() {
    let scene = Scene::new().await;
    let Scene { room, ada, before, .. } = &scene;
    scene.deliver(0).await;

    let answer = ada.get(&format!("/sync?since={before}")).await.ok();

    let timeline = &answer["rooms"]["join"][room]["timeline"];
    assert_eq!(texts(&timeline["events"], "/content/body"), ["Go", "One", "Three", "Four"]);
    assert_eq!(scene.between("b", timeline["prev_batch"].as_str().unwrap(), before).await, [""; 0]);
}

#[tokio::test]
async fn a_late_message_among_the_devices_own_leaves_a_loser_before_its_winner() {
    let scene = Scene::new().await;
    let Scene { hub, other, room, ada, before, .. } = &scene;
    let levels = promote(ada, room, other.user().as_str()).await;
    let rival = Pen::forging(&other.identity, other.user().as_str(), ada, room).await;
    let rival = rival.at_depth(1003).dated(MilliSecondsSinceUnixEpoch::now());
    let loser = rival.event("m.room.topic", Some(""), json!({ "topic": "Lost" }), &levels);
    // The later date wins.
    sleep(Duration::from_millis(2)).await;
    ada.set_topic(room, "Won").await;
    push(other, hub, &[pdu(&loser)]).await.ok();
    scene.deliver(0).await;

    let answer = ada.get(&format!("/sync?since={before}")).await.ok();

    let timeline = &answer["rooms"]["join"][room]["timeline"]["events"];
    assert_eq!(texts(timeline, "/content/body"), ["Go", "One", "Three", "Four"]);
    assert_eq!(texts(timeline, "/content/topic"), ["Lost", "Won"]);
}
