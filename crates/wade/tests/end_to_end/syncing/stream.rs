use futures_util::future::join_all;
use serde_json::{Value, json};

use super::follower::{Follower, assert_all_catch_up, sync_all};
use crate::harness::{User, World, escape, texts};

fn bodies(entry: &Value) -> Vec<String> {
    texts(&entry["timeline"]["events"], "/content/body")
}

fn members_in_state(entry: &Value) -> Vec<String> {
    let mut keys = texts(&entry["state"]["events"], "/state_key");
    keys.retain(|key| !key.is_empty());
    keys.sort();
    keys
}

#[tokio::test]
async fn a_gap_is_flagged_and_neither_its_state_nor_its_messages_are_lost() {
    let hub = World::new().wade().await;
    let ada = hub.user("ada").await;
    let room = ada.create_public_room().await;
    let mut follower = Follower::eager(&ada, &room);
    assert_eq!(follower.sync().await["timeline"]["limited"], false);
    assert!(follower.sync_with("timeout=1").await.is_null());

    let (mut follower, since) = (follower.limit(2), ada.token_now().await);
    ada.set_topic(&room, "Missed").await;
    for text in ["1", "2", "3"] {
        ada.say(&room, text).await;
    }
    let entry = follower.sync().await;
    assert_eq!(bodies(&entry), ["2", "3"]);
    assert_eq!(entry["timeline"]["limited"], true);
    follower.assert_agrees_with_server().await;
    let from = entry["timeline"]["prev_batch"].as_str().unwrap();
    let gap = ada.get(&format!("/rooms/{room}/messages?dir=b&from={from}&to={since}")).await.ok();
    assert_eq!(texts(&gap["chunk"], "/type"), ["m.room.message", "m.room.topic"]);

    ada.say(&room, "4").await;
    ada.say(&room, "5").await;
    assert_eq!(follower.sync().await["timeline"]["limited"], false, "exactly full is not limited");
    follower.state.clear();
    follower.sync_with("full_state=true&timeout=600000").await;
    follower.assert_agrees_with_server().await;
}

#[tokio::test]
async fn long_polls_miss_nothing_while_rooms_appear_and_many_speak() {
    let hub = World::new().wade().await;
    let (ada, bob) = (hub.user("ada").await, hub.user("bob").await);
    let mut since = bob.token_now().await;
    let speak = async |_| {
        let room = bob.create_public_room().await;
        ada.join(&room, hub.name()).await;
        for number in 0..10 {
            ada.say(&room, &number.to_string()).await;
        }
        room
    };
    let listen = async {
        let (mut heard, mut creates) = (Vec::new(), 0);
        while heard.len() < 80 {
            let sync = bob.sync(Some(&since)).await;
            since = sync["next_batch"].as_str().unwrap().to_owned();
            for (room, entry) in sync["rooms"]["join"].as_object().unwrap() {
                heard.extend(bodies(entry).into_iter().map(|body| (room.clone(), body)));
                creates += texts(&entry["timeline"]["events"], "/content/room_version").len();
            }
        }
        (heard, creates)
    };

    let (rooms, (heard, creates)) = tokio::join!(join_all((0..8).map(speak)), listen);
    assert_eq!(creates, rooms.len());
    for room in rooms {
        let said = heard.iter().filter(|(heard_in, _)| *heard_in == room).map(|(_, body)| &**body);
        assert_eq!(String::from_iter(said), "0123456789");
    }
}

#[tokio::test]
async fn a_token_outlives_a_crash_and_a_foreign_one_is_refused() {
    let mut hub = World::new().wade().await;
    let ada = hub.user("ada").await;
    let room = ada.create_public_room().await;
    let mut follower = Follower::lazy(&ada, &room);
    ada.say(&room, "Seen").await;
    follower.sync().await;
    ada.say(&room, "Unseen").await;

    hub.crash_and_restart().await;
    assert_eq!(bodies(&follower.sync().await), ["Unseen"]);
    for query in ["since=s999999", "since=t1_0_0", "since=s72594_4483_1934", "filter=%7Bbroken"] {
        ada.get(&format!("/sync?{query}")).await.refused(400, "M_INVALID_PARAM");
    }
}

#[tokio::test]
async fn coming_and_going_repeats_nothing_whichever_steps_a_client_sees() {
    let hub = World::new().wade().await;
    let (ada, bob) = (hub.user("ada").await, hub.user("bob").await);
    let room = ada.create_public_room().await;
    let steps = "invite leave invite join leave join kick ban unban invite join leave invite join";
    let mut groups = Vec::new();
    for _ in 0..4 {
        groups.push(Follower::of_every_kind(&bob, &room).await);
    }

    for (number, step) in steps.split(' ').enumerate() {
        match step {
            "join" => drop(bob.join(&room, hub.name()).await),
            "leave" => bob.leave(&room).await,
            _ => drop(ada.act(&room, step, &bob).await.ok()),
        }
        ada.set_topic(&room, &number.to_string()).await;
        for (period, group) in (1..).zip(&mut groups) {
            if number % period == 0 {
                sync_all(group).await;
            }
        }
    }
    for group in &mut groups {
        assert_all_catch_up(group).await;
    }
}

/// Nor does a timeline show where a user was put out by resolution, or by a hidden kick.
#[tokio::test]
async fn leaving_a_second_time_repeats_nothing_though_the_first_leave_is_not_in_the_timeline() {
    let hub = World::new().wade().await;
    let (ada, bob) = (hub.user("ada").await, hub.user("bob").await);
    let room = ada.create_public_room().await;
    let mut follower = Follower::eager(&bob, &room);
    follower.filter["timeline"]["types"] = json!(["m.room.message"]);

    follower.sync().await;

    for words in ["First", "Second"] {
        bob.join(&room, hub.name()).await;
        ada.say(&room, words).await;
        bob.leave(&room).await;
        assert_eq!(bodies(&follower.sync().await), [words]);
    }
}

#[tokio::test]
async fn a_left_room_is_shown_up_to_the_leave_until_it_is_forgotten() {
    let hub = World::new().wade().await;
    let (ada, bob) = (hub.user("ada").await, hub.user("bob").await);
    let room = ada.create_public_room().await;
    bob.join(&room, hub.name()).await;
    let mut followers = Follower::of_every_kind(&bob, &room).await;
    sync_all(&mut followers).await;
    ada.say(&room, "Before").await;
    ada.act(&room, "kick", &bob).await.ok();
    ada.say(&room, "After").await;
    ada.set_topic(&room, "After").await;

    for follower in &mut followers {
        assert_eq!(bodies(&follower.sync().await), ["Before"]);
        follower.assert_agrees_with_server().await;
        assert!(follower.sync().await.is_null());
    }
    assert_eq!(bodies(&Follower::eager(&bob, &room).sync().await), ["Before"]);
    let archive = async || {
        let mut follower = Follower::eager(&bob, &room);
        follower.filter["include_leave"] = true.into();
        follower.sync().await
    };
    assert_eq!(bodies(&archive().await), ["Before"]);
    bob.post(&format!("/rooms/{room}/forget"), json!({})).await.ok();
    assert!(archive().await.is_null());
}

#[tokio::test]
async fn lazy_loading_gives_each_sender_once_unless_an_answer_was_lost() {
    let hub = World::new().wade().await;
    let (ada, bob, cat) = (hub.user("ada").await, hub.user("bob").await, hub.user("cat").await);
    let room = ada.create_room(json!({ "preset": "public_chat", "name": "Weir" })).await;
    bob.join(&room, hub.name()).await;
    cat.join(&room, hub.name()).await;
    let mut follower = Follower::lazy(&ada, &room).limit(1);
    let mut hear = async |speaker: &User| {
        speaker.say(&room, "Hello").await;
        let since = follower.since.clone();
        (members_in_state(&follower.sync().await), since)
    };

    assert_eq!(hear(&bob).await.0, [&*ada.id, &bob.id]);
    assert!(hear(&bob).await.0.is_empty());
    let (members, since) = hear(&cat).await;
    assert_eq!(members, [&*cat.id]);
    follower.since = since;
    follower.shown.clear();
    assert_eq!(members_in_state(&follower.sync().await), [&*cat.id]);

    follower.filter["state"]["include_redundant_members"] = true.into();
    cat.say(&room, "Again").await;
    assert_eq!(members_in_state(&follower.sync().await), [&*cat.id]);
}

#[tokio::test]
async fn a_summary_counts_members_and_names_heroes_for_a_nameless_room() {
    let hub = World::new().wade().await;
    let (ada, bob, cat) = (hub.user("ada").await, hub.user("bob").await, hub.user("cat").await);
    let room = ada.create_room(json!({ "invite": [bob.id, cat.id] })).await;
    bob.join(&room, hub.name()).await;
    ada.say(&room, "Hello").await;
    let mut follower = Follower::lazy(&ada, &room).limit(1);

    let entry = follower.sync().await;
    let counts = json!({ "m.joined_member_count": 2, "m.invited_member_count": 1 });
    let mut expected = counts.clone();
    expected["m.heroes"] = json!([cat.id, bob.id]);
    assert_eq!(entry["summary"], expected);
    assert_eq!(members_in_state(&entry), [&*ada.id, &bob.id, &cat.id]);
    ada.set_state(&room, "m.room.name", json!({ "name": "Weir" })).await;
    assert_eq!(follower.sync().await["summary"], counts);
}

#[tokio::test]
async fn a_stored_filter_chooses_rooms_and_events_and_state_still_arrives() {
    let hub = World::new().wade().await;
    let ada = hub.user("ada").await;
    let (room, ignored) = (ada.create_public_room().await, ada.create_public_room().await);
    let filter = json!({ "room": {
        "not_rooms": [ignored],
        "timeline": { "types": ["m.room.message"] },
        "state": { "not_types": ["m.room.name"] },
    }});
    let id = ada.post(&format!("/user/{}/filter", escape(&ada.id)), filter).await.text("filter_id");
    let since = ada.token_now().await;
    ada.say(&ignored, "Ignored").await;
    ada.say(&room, "Wanted").await;
    ada.set_topic(&room, "Tides").await;
    ada.set_state(&room, "m.room.name", json!({ "name": "Weir" })).await;

    let joined = &ada.get(&format!("/sync?filter={id}&since={since}")).await.ok()["rooms"]["join"];
    assert_eq!(joined.get(&ignored), None);
    assert_eq!(texts(&joined[&room]["timeline"]["events"], "/type"), ["m.room.message"]);
    assert_eq!(texts(&joined[&room]["state"]["events"], "/type"), ["m.room.topic"]);
}

#[tokio::test]
async fn a_first_sync_tells_of_a_kick_or_a_ban_until_the_room_is_forgotten() {
    let server = World::new().wade().await;
    let (ada, bob) = (server.user("ada").await, server.user("bob").await);
    for (action, is_told) in [("leave", false), ("kick", true), ("ban", true)] {
        let room = ada.create_public_room().await;
        bob.join(&room, server.name()).await;
        (if is_told { &ada } else { &bob }).act(&room, action, &bob).await.ok();
        let is_listed = async || bob.sync(None).await["rooms"]["leave"].get(&room).is_some();

        assert_eq!(is_listed().await, is_told, "after a {action}");
        bob.post(&format!("/rooms/{room}/forget"), json!({})).await.ok();
        assert!(!is_listed().await);
    }
}

#[tokio::test]
async fn a_timeline_does_not_go_back_behind_an_unban_that_history_visibility_hides() {
    let hub = World::new().wade().await;
    let (ada, bob) = (hub.user("ada").await, hub.user("bob").await);
    for steps in [&["ban", "unban"][..], &["ban", "unban", "invite"]] {
        let room = ada.create_public_room().await;
        ada.say(&room, "While history was shared").await;
        let setting = json!({ "history_visibility": "joined" });
        ada.set_state(&room, "m.room.history_visibility", setting).await;
        let mut follower = Follower::eager(&bob, &room);
        follower.sync().await;
        for step in steps {
            ada.act(&room, step, &bob).await.ok();
            follower.sync().await;
        }

        bob.join(&room, hub.name()).await;

        let entry = follower.sync().await;
        assert_eq!(texts(&entry["timeline"]["events"], "/sender"), [&*bob.id], "{entry}");
        assert_eq!(entry["timeline"]["limited"], true);
        follower.assert_agrees_with_server().await;
    }
}

#[tokio::test]
async fn an_invite_opens_only_history_that_is_for_the_invited() {
    let hub = World::new().wade().await;
    let (ada, bob) = (hub.user("ada").await, hub.user("bob").await);
    for setting in ["shared", "invited"] {
        let room = ada.create_public_room().await;
        let content = json!({ "history_visibility": setting });
        ada.set_state(&room, "m.room.history_visibility", content).await;
        ada.act(&room, "invite", &bob).await.ok();
        let said = ada.say(&room, "Bob has not answered yet").await;

        let invite = &ada.state(&room).await[&("m.room.member".into(), bob.id.clone())];
        bob.event(&room, invite).await.ok();
        assert_eq!(bob.event(&room, &said).await.status == 200, setting == "invited");
        bob.join(&room, hub.name()).await;
        bob.event(&room, &said).await.ok();
    }
}

#[tokio::test]
async fn a_room_whose_name_is_redacted_has_heroes() {
    let hub = World::new().wade().await;
    let (ada, bob) = (hub.user("ada").await, hub.user("bob").await);
    let room = ada.create_public_room().await;
    bob.join(&room, hub.name()).await;
    let name = ada.set_state(&room, "m.room.name", json!({ "name": "Rude" })).await;
    let before = ada.token_now().await;
    ada.put(&format!("/rooms/{room}/redact/{}/1", escape(&name)), json!({})).await.ok();
    for since in [None, Some(&*before)] {
        let summary = &ada.sync(since).await["rooms"]["join"][&room]["summary"];
        assert_eq!(summary["m.heroes"], json!([bob.id]), "{since:?}");
    }
}

#[tokio::test]
async fn a_timeline_without_a_limit_reaches_back_to_the_devices_own_event() {
    let server = World::new().wade().await;
    let (ada, bob) = (server.user("ada").await, server.user("bob").await);
    let (room, phone) = (ada.create_public_room().await, bob.on_another_device().await);
    bob.join(&room, server.name()).await;
    let since = bob.token_now().await;
    for n in 0..130 {
        [&ada, &bob][usize::from(n == 10)].say(&room, &n.to_string()).await;
    }

    for (device, query, first) in
        [(&bob, "{}", 10), (&phone, "{}", 80), (&bob, r#"{"room":{"timeline":{"limit":5}}}"#, 125)]
    {
        let filter = crate::harness::escape(query);
        let answer = device.get(&format!("/sync?since={since}&filter={filter}")).await.ok();
        let timeline = &answer["rooms"]["join"][&room]["timeline"];
        let expected = Vec::from_iter((first..130).map(|n| n.to_string()));
        assert_eq!(crate::harness::texts(&timeline["events"], "/content/body"), expected);
        assert_eq!(timeline["limited"], true);
    }
}
