//! States that do not follow from the timeline, made by a peer that forks the graph.

use ruma::{
    MilliSecondsSinceUnixEpoch, TransactionId,
    api::federation::{
        membership::{create_leave_event::v2 as send_leave, prepare_leave_event::v1 as make_leave},
        transactions::send_transaction_message::v1 as send,
    },
    uint,
};
use serde_json::{Value, json};
use wade_graph::{Citations, Draft, RoomVersion};

use super::{
    follower::{Follower, assert_all_catch_up, sync_all},
    partial::Scene,
    sliding::Slider,
};
use crate::{
    disks::{copy_disk, go_back_to},
    harness::{Puppet, Server, User, World, eventually, texts},
    joining::{Pen, pdu, push},
    push::unread,
};

/// A peer's user with the power to set state, who cites whatever the test says.
struct Moderator {
    puppet: Puppet,
    room: String,
    join: String,
    levels: String,
}

impl Moderator {
    async fn appoint(world: &World, hub: &Server, owner: &User, room: &str) -> Self {
        let puppet = Puppet::new(world).await;
        puppet.join(room, hub.name()).await;
        let users = json!({ "users": { puppet.user(): 50 } });
        let levels = owner.set_state(room, "m.room.power_levels", users).await;
        let join = owner.state(room).await[&("m.room.member".into(), puppet.user().into())].clone();
        Self { puppet, room: room.to_owned(), join, levels }
    }

    /// Pushes a state event that follows `parent`, and returns its ID.
    async fn set(&self, server: &Server, kind: &str, content: Value, parent: &str) -> String {
        let draft = Draft {
            sender: self.puppet.user(),
            kind: kind.into(),
            state_key: Some(String::new()),
            content: serde_json::from_value(content).unwrap(),
        };
        let citations = Citations {
            prev_events: vec![parent.parse().unwrap()],
            auth_events: [&self.join, &self.levels].map(|id| id.parse().unwrap()).into(),
            depth: 100,
            // Resolution puts it before whatever it is concurrent with.
            origin_server_ts: MilliSecondsSinceUnixEpoch(uint!(1)),
        };
        let (room, identity) = (self.room.as_str().try_into().ok(), &self.puppet.identity);
        let event = draft.sign(RoomVersion::V12, room, &citations, identity).unwrap();
        let origin = identity.server_name.clone();
        let mut request =
            send::Request::new(TransactionId::new(), origin, MilliSecondsSinceUnixEpoch::now());
        request.pdus = vec![event.json().to_owned()];
        self.puppet.ask(server.name(), request).await.ok();
        event.id().to_string()
    }
}

async fn until_held(user: &User, room: &str, event: &str) {
    let is_held = async || (user.event(room, event).await.status == 200).then_some(());
    eventually("the event has arrived", is_held).await;
}

#[tokio::test]
async fn a_state_event_that_loses_in_resolution_misleads_no_client() {
    let world = World::new();
    let hub = world.wade().await;
    let ada = hub.user("ada").await;
    let room = ada.create_public_room().await;
    let rival = Moderator::appoint(&world, &hub, &ada, &room).await;
    let mut followers = Follower::of_every_kind(&ada, &room).await;
    let winner = ada.set_topic(&room, "Newer").await;
    sync_all(&mut followers).await;

    let loser = rival.set(&hub, "m.room.topic", json!({ "topic": "Older" }), &rival.levels).await;
    until_held(&ada, &room, &loser).await;
    let next = ada.say(&room, "Carry on").await;

    assert_eq!(ada.state(&room).await[&("m.room.topic".into(), String::new())], winner);
    for follower in &mut followers {
        let is_cut = follower.field == "state";
        assert_eq!(follower.sync().await["timeline"]["limited"], is_cut);
        assert_eq!(
            (follower.shown.contains(&loser), follower.shown.contains(&next)),
            (!is_cut, true)
        );
        follower.assert_agrees_with_server().await;
    }
}

#[tokio::test]
async fn a_state_event_that_loses_comes_before_its_winner_if_one_timeline_has_both() {
    let world = World::new();
    let hub = world.wade().await;
    let ada = hub.user("ada").await;
    let room = ada.create_public_room().await;
    let rival = Moderator::appoint(&world, &hub, &ada, &room).await;
    let mut follower = Follower::lazy(&ada, &room);
    follower.sync().await;

    let first = ada.say(&room, "Before").await;
    let winner = ada.set_topic(&room, "Newer").await;
    let loser = rival.set(&hub, "m.room.topic", json!({ "topic": "Older" }), &rival.levels).await;
    until_held(&ada, &room, &loser).await;
    let last = ada.say(&room, "After").await;

    let timeline = follower.sync().await["timeline"].take();
    assert_eq!(
        crate::harness::texts(&timeline["events"], "/event_id"),
        [first, loser, winner, last]
    );
    assert_eq!(timeline["limited"], false);
    follower.assert_agrees_with_server().await;
}

#[tokio::test]
#[should_panic(expected = "known issue: the loser is in neither")]
async fn a_loser_in_the_middle_of_a_timeline_is_in_that_or_in_its_gap() {
    let world = World::new();
    let hub = world.wade().await;
    let ada = hub.user("ada").await;
    let room = ada.create_public_room().await;
    let rival = Moderator::appoint(&world, &hub, &ada, &room).await;
    ada.set_topic(&room, "Newer").await;
    let mut follower = Follower::lazy(&ada, &room);
    follower.sync().await;

    ada.say(&room, "Before").await;
    let loser = rival.set(&hub, "m.room.topic", json!({ "topic": "Older" }), &rival.levels).await;
    until_held(&ada, &room, &loser).await;

    let timeline = follower.sync().await["timeline"].take();
    let from = timeline["prev_batch"].as_str().unwrap();
    let gap = ada.get(&format!("/rooms/{room}/messages?dir=b&from={from}")).await.ok();
    let has_it = follower.shown.contains(&loser) || gap["chunk"].to_string().contains(&loser);
    assert!(has_it, "known issue: the loser is in neither");
}

#[tokio::test]
async fn state_events_that_lose_keep_nothing_else_from_a_client() {
    let world = World::new();
    let hub = world.wade().await;
    let ada = hub.user("ada").await;
    let room = ada.create_public_room().await;
    let rival = Moderator::appoint(&world, &hub, &ada, &room).await;
    let mut followers = Follower::of_every_kind(&ada, &room).await;
    // A timeline that had the winner too would put the losers before it.
    let winner = ada.set_topic(&room, "Newer").await;
    sync_all(&mut followers).await;

    let echo = ada.say(&room, "Can anyone hear me?").await;
    let first = rival.set(&hub, "m.room.topic", json!({ "topic": "Old" }), &rival.levels).await;
    let second = rival.set(&hub, "m.room.topic", json!({ "topic": "Older" }), &first).await;
    until_held(&ada, &room, &second).await;

    for follower in followers.iter_mut().filter(|follower| follower.field == "state") {
        let timeline = &follower.sync().await["timeline"];
        let shown = [&winner, &echo, &first, &second].map(|id| follower.shown.contains(id));
        assert_eq!(shown, [true, true, false, false]);
        follower.assert_agrees_with_server().await;

        assert_eq!(timeline["limited"], true);
        let from = timeline["prev_batch"].as_str().unwrap();
        let page = async |dir: &str| {
            let page = ada.get(&format!("/rooms/{room}/messages?dir={dir}&from={from}")).await;
            crate::harness::texts(&page.ok()["chunk"], "/event_id")
        };
        let earlier = page("b").await;
        assert!(earlier[0] == winner && !earlier.contains(&echo));
        assert_eq!(page("f").await, [&*echo, &*first, &*second]);
    }
}

#[tokio::test]
async fn a_returning_client_loses_a_name_that_resolution_removed_meanwhile() {
    let world = World::new();
    let hub = world.wade().await;
    let (ada, bob) = (hub.user("ada").await, hub.user("bob").await);
    let room = ada.create_public_room().await;
    let mut senior = Moderator::appoint(&world, &hub, &ada, &room).await;
    let levels = |bobs: u8| json!({ "users": { senior.puppet.user(): 100, &bob.id: bobs } });
    bob.join(&room, hub.name()).await;
    senior.levels = ada.set_state(&room, "m.room.power_levels", levels(50)).await;
    bob.set_state(&room, "m.room.name", json!({ "name": "Bob's" })).await;
    let mut followers = Follower::of_every_kind(&bob, &room).await;
    followers.push(Follower::lazy(&bob, &room));
    sync_all(&mut followers).await;
    bob.leave(&room).await;
    let demotion = senior.set(&hub, "m.room.power_levels", levels(0), &senior.levels).await;
    until_held(&ada, &room, &demotion).await;
    ada.content(&room, "m.room.name").await.refused(404, "M_NOT_FOUND");
    sync_all(&mut followers).await;
    let mut sleeper = followers.pop().unwrap();

    bob.join(&room, hub.name()).await;
    assert_all_catch_up(&mut followers).await;

    bob.leave(&room).await;
    bob.join(&room, hub.name()).await;
    sleeper.sync().await;
    sleeper.assert_agrees_with_server().await;
}

#[tokio::test]
async fn a_soft_failed_event_reaches_the_state_but_not_the_timeline() {
    let world = World::new();
    let hub = world.wade().await;
    let ada = hub.user("ada").await;
    let room = ada.create_public_room().await;
    let leaver = Moderator::appoint(&world, &hub, &ada, &room).await;
    // The server stays in the room. Otherwise the topic would be set aside.
    let mut template = leaver.puppet.make_join(&room, hub.name()).await.ok();
    let other = json!(format!("@other:{}", leaver.puppet.name()));
    (template["event"]["sender"], template["event"]["state_key"]) = (other.clone(), other);
    template["event"]["auth_events"].as_array_mut().unwrap().retain(|id| *id != leaver.join);
    leaver.puppet.ask(hub.name(), leaver.puppet.send_join(&room, &template)).await.ok();
    let leave = make_leave::Request::new(room.parse().unwrap(), leaver.puppet.user());
    let (id, leave) = leaver.puppet.sign(&leaver.puppet.ask(hub.name(), leave).await.ok());
    leaver
        .puppet
        .ask(hub.name(), send_leave::Request::new(room.parse().unwrap(), id, leave))
        .await
        .ok();
    let mut followers = Follower::of_every_kind(&ada, &room).await;
    sync_all(&mut followers).await;

    let topic =
        leaver.set(&hub, "m.room.topic", json!({ "topic": "Parting" }), &leaver.levels).await;

    for follower in &mut followers {
        let entry = follower.until(|_| true).await;
        assert_eq!(entry["timeline"]["events"], json!([]));
        assert!(follower.state.values().any(|event| *event == topic));
        follower.assert_agrees_with_server().await;
    }
}

#[tokio::test]
async fn a_moderator_does_not_make_forged_power_levels_valid_by_editing_them() {
    let Scene { world, hub, gate, newcomer, room, ada, bob, .. } = Scene::new(600).await;
    let rogue = Moderator::appoint(&world, &hub, &ada, &room).await;
    let users = json!({ rogue.puppet.user(): 50, &bob.id: 50 });
    ada.set_state(&room, "m.room.power_levels", json!({ "users": users })).await;
    ada.post(&format!("/rooms/{room}/ban"), json!({ "user_id": rogue.puppet.user() })).await.ok();
    ada.say(&room, "Good riddance").await;
    bob.join(&room, hub.name()).await;
    let (parent, mut levels) = (bob.say(&room, "Hello").await, json!({ "users": users }));
    levels["events_default"] = 50.into();
    let forged = rogue.set(&newcomer, "m.room.power_levels", levels.clone(), &parent).await;
    until_held(&bob, &room, &forged).await;

    levels["invite"] = 10.into();
    let path = format!("/rooms/{room}/state/m.room.power_levels");
    let release = async {
        // Long enough for the edit to be waiting.
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        gate.release();
    };
    let (edit, ()) = tokio::join!(bob.put(&path, levels), release);

    edit.refused(409, "M_UNKNOWN");
    assert_eq!(bob.content(&room, "m.room.power_levels").await.ok()["events_default"], Value::Null);
}

#[tokio::test]
async fn what_a_banned_user_slipped_into_a_partial_state_is_withdrawn() {
    let Scene { world, hub, gate, newcomer, room, ada, bob, .. } = Scene::new(600).await;
    let rogue = Moderator::appoint(&world, &hub, &ada, &room).await;
    // This puts the rogue's old join among the auth events that a newcomer is given.
    let avatar = rogue.set(&hub, "m.room.avatar", json!({}), &rogue.levels).await;
    until_held(&ada, &room, &avatar).await;
    ada.post(&format!("/rooms/{room}/ban"), json!({ "user_id": rogue.puppet.user() })).await.ok();
    ada.say(&room, "Good riddance").await;
    bob.join(&room, hub.name()).await;
    let mut followers = Follower::of_every_kind(&bob, &room).await;
    sync_all(&mut followers).await;

    let dan = newcomer.user("dan").await;
    dan.join(&room, hub.name()).await;
    let notify = json!({ "actions": ["notify"], "conditions": [
        { "kind": "event_match", "key": "content.topic", "pattern": "Spam" },
    ] });
    bob.put("/pushrules/global/override/spam", notify).await.ok();
    let parent = bob.say(&room, "Hello").await;
    let name = rogue.set(&newcomer, "m.room.name", json!({ "name": "Spam" }), &parent).await;
    let topic = rogue.set(&newcomer, "m.room.topic", json!({ "topic": "Spam" }), &name).await;
    until_held(&bob, &room, &topic).await;
    sync_all(&mut followers).await;
    for misled in followers.iter().filter(|follower| follower.is_lazy()) {
        let believes = |event: &String| misled.state.values().any(|held| held == event);
        assert!([&name, &topic, &rogue.join].into_iter().all(believes));
    }

    assert_eq!(unread(&bob, &room).await, [1, 0]);

    let mut slider = Slider::new(&bob, 1);
    assert_eq!(
        texts(&slider.now().await["rooms"][&room]["required_state"], "/content/topic"),
        ["Spam"]
    );

    dan.leave(&room).await;
    let mut departed = Follower::lazy(&dan, &room);
    departed.filter["include_leave"] = true.into();
    departed.sync().await;
    assert!(departed.shown.contains(&topic));

    gate.release();
    let state = bob.state(&room).await;
    let agrees = async || (ada.state(&room).await == state).then_some(());
    eventually("the hub has Dan's leave, and the same state", agrees).await;
    departed.sync().await;
    assert!(departed.withdrawn.contains(&topic), "leaving does not keep the notice from a user");
    assert_all_catch_up(&mut followers).await;
    for follower in &followers {
        assert_eq!(follower.withdrawn, [name.clone(), topic.clone()].into());
        assert_eq!(follower.withdrawn, follower.redacted.values().cloned().collect());
        assert_eq!(follower.shown.contains(&topic), follower.is_lazy());
    }
    bob.reads(&room, "m.read", followers[0].redacted.keys().next().unwrap(), json!({})).await.ok();
    bob.event(&room, &topic).await.refused(404, "M_NOT_FOUND");
    assert_eq!(unread(&bob, &room).await, [0, 0]);
    let slid = &slider.now().await["rooms"][&room];
    assert!(texts(&slid["timeline"], "/content/redacts").contains(&topic), "{slid}");
    let is_emptied = |it: &Value| it["type"] == "m.room.topic" && it["content"] == json!({});
    assert!(slid["required_state"].as_array().unwrap().iter().any(is_emptied), "{slid}");
    let notice = &slid["org.riverbendcommons.withdrawn"];
    assert!(texts(&notice["events"], "").contains(&topic), "{notice}");
    assert!(notice["state"].as_array().unwrap().contains(&json!(["m.room.topic", ""])), "{notice}");
    let history = bob.get(&format!("/rooms/{room}/messages?dir=b")).await.ok();
    assert!(!history.to_string().contains(r#""Spam""#));
}

#[tokio::test]
async fn a_sliding_client_is_told_that_state_is_gone_though_it_no_longer_asks_for_that() {
    let Scene { world, hub, gate, newcomer, room, ada, bob, .. } = Scene::new(600).await;
    let rogue = Moderator::appoint(&world, &hub, &ada, &room).await;
    ada.post(&format!("/rooms/{room}/ban"), json!({ "user_id": rogue.puppet.user() })).await.ok();
    ada.say(&room, "Good riddance").await;
    bob.join(&room, hub.name()).await;
    let parent = bob.say(&room, "Hello").await;
    let topic = rogue.set(&newcomer, "m.room.topic", json!({ "topic": "Spam" }), &parent).await;
    until_held(&bob, &room, &topic).await;
    let mut slider = Slider::new(&bob, 1);
    let state = &slider.now().await["rooms"][&room]["required_state"];
    assert!(texts(state, "/event_id").contains(&topic), "{state}");

    slider.body["lists"]["all"]["required_state"] = json!([["m.room.name", ""]]);
    gate.release();
    bob.state(&room).await;

    let state = &slider.now().await["rooms"][&room]["required_state"];
    let is_emptied = |it: &Value| it["type"] == "m.room.topic" && it["content"] == json!({});
    assert!(state.as_array().into_iter().flatten().any(is_emptied), "{state}");
}

#[tokio::test]
async fn a_sliding_sync_is_told_of_a_withdrawal_though_a_restart_has_come_between() {
    assert!(is_slid_one_redaction(0, true).await);
}

#[tokio::test]
async fn a_sliding_sync_is_told_of_a_withdrawal_behind_its_window_though_a_restart_has_come_between()
 {
    assert!(is_slid_one_redaction(1, true).await);
}

#[tokio::test]
async fn a_withdrawal_in_a_room_of_no_list_outlasts_a_restart() {
    let is_told = is_slid_one_redaction(1, false).await;
    assert!(is_told, "a restart loses a withdrawal in a room of no list");
}

/// Bob syncs so many times between the withdrawal and the restart. Dan, who has left, never does.
async fn is_slid_one_redaction(syncs: usize, with_lists: bool) -> bool {
    let Scene { world, hub, gate, mut newcomer, room, ada, bob, .. } = Scene::new(600).await;
    let rogue = Moderator::appoint(&world, &hub, &ada, &room).await;
    ada.post(&format!("/rooms/{room}/ban"), json!({ "user_id": rogue.puppet.user() })).await.ok();
    ada.say(&room, "Good riddance").await;
    let dan = newcomer.user("dan").await;
    bob.join(&room, hub.name()).await;
    dan.join(&room, hub.name()).await;
    let parent = bob.say(&room, "Hello").await;
    let topic = rogue.set(&newcomer, "m.room.topic", json!({ "topic": "Spam" }), &parent).await;
    until_held(&bob, &room, &topic).await;
    let mut sliders = [Slider::new(&bob, 1), Slider::new(&dan, 1)];
    for slider in &mut sliders {
        let entry = &slider.now().await["rooms"][&room];
        assert!(texts(&entry["timeline"], "/event_id").contains(&topic));
    }

    dan.leave(&room).await;
    gate.release();
    bob.state(&room).await;
    let ([bobs, dans], own) = (&mut sliders, bob.create_public_room().await);
    let redacted = |sync: Value| match &sync["rooms"][&room]["timeline"] {
        Value::Null => Vec::new(),
        timeline => texts(timeline, "/content/redacts"),
    };
    let mut told = Vec::new();
    let body = bobs.body.clone();
    if !with_lists {
        bobs.body = json!({});
    }
    for _ in 0..syncs {
        told.extend(redacted(bobs.now().await));
    }
    bobs.body = body;
    newcomer.crash_and_restart().await;

    assert_eq!(redacted(dans.now().await), [&*topic]);
    bob.say(&room, "Caught up").await;
    bob.say(&own, "This fills the window at first").await;
    let sync = bobs.now().await;
    assert!(sync["rooms"].get(&own).is_some());
    told.extend(redacted(sync));
    newcomer.crash_and_restart().await;
    bob.say(&room, "Up you come").await;
    told.extend(redacted(bobs.now().await));
    told == [topic]
}

#[tokio::test]
async fn a_sliding_sync_is_told_of_a_withdrawal_that_fell_while_the_room_was_an_invite() {
    assert!(is_slid_a_redaction_after_an_invite(false).await);
}

#[tokio::test]
async fn a_withdrawal_in_a_room_that_was_an_invite_outlasts_a_restart() {
    let is_told = is_slid_a_redaction_after_an_invite(true).await;
    assert!(is_told, "a restart loses a withdrawal in a room that was an invite");
}

async fn is_slid_a_redaction_after_an_invite(restarts: bool) -> bool {
    let Scene { world, hub, gate, mut newcomer, room, ada, bob, .. } = Scene::new(600).await;
    let rogue = Moderator::appoint(&world, &hub, &ada, &room).await;
    ada.post(&format!("/rooms/{room}/ban"), json!({ "user_id": rogue.puppet.user() })).await.ok();
    ada.say(&room, "Good riddance").await;
    let dan = newcomer.user("dan").await;
    bob.join(&room, hub.name()).await;
    dan.join(&room, hub.name()).await;
    let parent = bob.say(&room, "Hello").await;
    let topic = rogue.set(&newcomer, "m.room.topic", json!({ "topic": "Spam" }), &parent).await;
    until_held(&dan, &room, &topic).await;
    let mut slider = Slider::new(&dan, 1);
    assert!(texts(&slider.now().await["rooms"][&room]["timeline"], "/event_id").contains(&topic));
    let is_told = |sync: &Value| {
        let events = sync["rooms"][&room]["timeline"].as_array().into_iter().flatten();
        events.into_iter().any(|event| event["content"]["redacts"] == *topic)
    };

    dan.leave(&room).await;
    bob.act(&room, "invite", &dan).await.ok();
    slider.until(&room, |entry| entry["invite_state"].is_array()).await;
    gate.release();
    bob.state(&room).await;
    let mut syncs = vec![slider.now().await];
    dan.join(&room, hub.name()).await;
    dan.create_public_room().await;
    syncs.push(slider.now().await);
    if restarts {
        newcomer.crash_and_restart().await;
    }

    let last = bob.say(&room, "Up you come").await;
    syncs.push(slider.now().await);
    assert!(texts(&syncs[2]["rooms"][&room]["timeline"], "/event_id").contains(&last));
    syncs.iter().any(is_told)
}

#[tokio::test]
async fn a_resumed_sliding_sync_is_told_of_no_withdrawal_from_before_its_user_joined() {
    let Scene { world, hub, gate, mut newcomer, room, ada, bob, .. } = Scene::new(600).await;
    let dan = newcomer.user("dan").await;
    let mut dans = Slider::new(&dan, 1);
    dans.now().await;
    newcomer.crash_and_restart().await;
    let rogue = Moderator::appoint(&world, &hub, &ada, &room).await;
    ada.post(&format!("/rooms/{room}/ban"), json!({ "user_id": rogue.puppet.user() })).await.ok();
    ada.say(&room, "Good riddance").await;
    bob.join(&room, hub.name()).await;
    let parent = bob.say(&room, "Hello").await;
    let topic = rogue.set(&newcomer, "m.room.topic", json!({ "topic": "Spam" }), &parent).await;
    until_held(&bob, &room, &topic).await;
    gate.release();
    bob.state(&room).await;
    dans.now().await;

    dan.join(&room, hub.name()).await;

    let entry = dans.until(&room, |_| true).await;
    assert!(!entry.to_string().contains(&topic), "{entry}");
}

#[tokio::test]
async fn a_client_gets_back_what_it_redacted_on_the_word_of_a_withdrawn_event() {
    let Scene { world, hub, gate, newcomer, room, ada, bob, .. } = Scene::new(600).await;
    let rogue = Moderator::appoint(&world, &hub, &ada, &room).await;
    let topic = ada.set_topic(&room, "True").await;
    let user = rogue.puppet.user();
    let pen = Pen::forging(&rogue.puppet.identity, user.as_str(), &ada, &room).await;
    ada.post(&format!("/rooms/{room}/ban"), json!({ "user_id": user })).await.ok();
    ada.say(&room, "Good riddance").await;
    bob.join(&room, hub.name()).await;
    let mut follower = Follower::lazy(&bob, &room);
    let said = bob.say(&room, "Hello").await;
    follower.sync().await;
    let pen = pen.at_depth(2000);
    for target in [&said, &topic] {
        let forged = pen.event("m.room.redaction", None, json!({ "redacts": target }), &said);
        push(&rogue.puppet, &newcomer, &[pdu(&forged)]).await.ok();
        follower.until(|it| texts(&it["timeline"]["events"], "/redacts").contains(target)).await;
    }

    gate.release();
    bob.state(&room).await;

    let entry = follower.sync().await;
    assert_eq!(entry["timeline"]["limited"], true);
    assert_eq!(texts(&entry["state"]["events"], "/content/topic"), ["True"]);
    assert_eq!(bob.history(&room).await.last().unwrap(), "Hello");
}

#[tokio::test]
async fn a_correction_tells_nothing_of_later_times_to_a_user_who_has_gone() {
    let Scene { world, hub, gate, newcomer, room, ada, bob, .. } = Scene::new(600).await;
    let rogue = Moderator::appoint(&world, &hub, &ada, &room).await;
    let user = rogue.puppet.user();
    let pen = Pen::forging(&rogue.puppet.identity, user.as_str(), &ada, &room).await;
    ada.post(&format!("/rooms/{room}/ban"), json!({ "user_id": user })).await.ok();
    ada.say(&room, "Good riddance").await;
    let dan = newcomer.user("dan").await;
    for member in [&bob, &dan] {
        member.join(&room, hub.name()).await;
    }
    let mut departed = Follower::lazy(&dan, &room);
    departed.sync().await;
    dan.leave(&room).await;
    departed.sync().await;

    let secret = ada.set_topic(&room, "Secret").await;
    until_held(&bob, &room, &secret).await;
    let content = json!({ "redacts": secret });
    let forged = pen.at_depth(2000).event("m.room.redaction", None, content, &secret);
    push(&rogue.puppet, &newcomer, &[pdu(&forged)]).await.ok();
    until_held(&bob, &room, forged.id().as_str()).await;
    departed.sync().await;
    gate.release();
    bob.state(&room).await;

    let entry = departed.sync().await.to_string();
    assert!(!entry.contains("Secret") && !entry.contains(user.as_str()), "{entry}");
}

#[tokio::test]
async fn what_was_shown_only_in_a_lost_time_is_redacted_when_it_comes_back_rejected() {
    let Scene { world, hub, gate, mut newcomer, room, ada, bob, .. } = Scene::new(600).await;
    let rogue = Moderator::appoint(&world, &hub, &ada, &room).await;
    ada.post(&format!("/rooms/{room}/ban"), json!({ "user_id": rogue.puppet.user() })).await.ok();
    ada.say(&room, "Good riddance").await;
    bob.join(&room, hub.name()).await;
    let parent = bob.say(&room, "Hello").await;
    let copy = copy_disk(&world, &mut newcomer).await;
    let spam = async |server: &Server| {
        rogue.set(server, "m.room.topic", json!({ "topic": "Spam" }), &parent).await
    };
    let topic = spam(&newcomer).await;
    until_held(&bob, &room, &topic).await;
    let mut follower = Follower::lazy(&bob, &room);
    follower.sync().await;
    assert!(follower.shown.contains(&topic));

    go_back_to(&copy, &mut newcomer).await;
    gate.release();
    bob.state(&room).await;
    spam(&newcomer).await;

    let sync = bob.sync(follower.since.as_deref()).await;
    assert_eq!(texts(&sync["rooms"]["join"][&room]["timeline"]["events"], "/redacts"), [topic]);
}

#[tokio::test]
async fn a_notice_that_falls_while_the_room_is_an_invite_comes_with_the_join() {
    assert_notice_comes_with_the_join(Leaves::BeforeTheWithdrawal).await;
}

#[tokio::test]
async fn a_notice_that_fell_between_the_last_sync_and_the_leave_comes_with_the_next_join() {
    assert_notice_comes_with_the_join(Leaves::AfterTheWithdrawal).await;
}

enum Leaves {
    BeforeTheWithdrawal,
    AfterTheWithdrawal,
}

async fn assert_notice_comes_with_the_join(leaves: Leaves) {
    let Scene { world, hub, gate, newcomer, room, ada, bob, .. } = Scene::new(600).await;
    let rogue = Moderator::appoint(&world, &hub, &ada, &room).await;
    ada.post(&format!("/rooms/{room}/ban"), json!({ "user_id": rogue.puppet.user() })).await.ok();
    ada.say(&room, "Good riddance").await;
    let dan = newcomer.user("dan").await;
    for user in [&bob, &dan] {
        user.join(&room, hub.name()).await;
    }
    let parent = bob.say(&room, "Hello").await;
    let topic = rogue.set(&newcomer, "m.room.topic", json!({ "topic": "Spam" }), &parent).await;
    until_held(&dan, &room, &topic).await;
    let mut follower = Follower::lazy(&dan, &room);
    follower.sync().await;
    if matches!(leaves, Leaves::AfterTheWithdrawal) {
        gate.release();
        bob.state(&room).await;
    }
    dan.leave(&room).await;
    bob.act(&room, "invite", &dan).await.ok();

    gate.release();
    bob.state(&room).await;
    follower.sync().await;
    dan.join(&room, hub.name()).await;
    follower.sync().await;

    assert!(follower.shown.contains(&topic) && follower.withdrawn.contains(&topic));
}
