//! Simplified sliding sync.

use serde_json::{Value, json};
use wade_http::SLIDING_SYNC_PATH;

use super::{follower::PARTIAL, partial::Scene};
use crate::{
    harness::{Answer, Puppet, User, World, in_time, texts},
    joining::{Pen, has_membership, pdu, push},
};

/// One connection, which repeats `body` with each request.
pub(super) struct Slider<'u> {
    user: &'u User,
    pub(super) body: Value,
    pos: Option<String>,
}

impl<'u> Slider<'u> {
    /// One list of the `rooms` most recent rooms, with their topics and lazily loaded members.
    pub(super) fn new(user: &'u User, rooms: usize) -> Self {
        let state = json!([["m.room.topic", ""], ["m.room.member", "$LAZY"]]);
        let list =
            json!({ "ranges": [[0, rooms - 1]], "required_state": state, "timeline_limit": 5 });
        Self { user, body: json!({ "lists": { "all": list } }), pos: None }
    }

    async fn ask(&self, timeout_ms: u32) -> Answer {
        let pos = self.pos.as_ref().map(|pos| format!("&pos={pos}")).unwrap_or_default();
        self.user
            .post(&format!("{SLIDING_SYNC_PATH}?timeout={timeout_ms}{pos}"), self.body.clone())
            .await
    }

    async fn sync(&mut self, timeout_ms: u32) -> Value {
        let answer = self.ask(timeout_ms).await.ok();
        self.pos = answer["pos"].as_str().map(str::to_owned);
        if let Some(token) = answer.pointer("/extensions/to_device/next_batch") {
            self.body["extensions"]["to_device"]["since"] = token.clone();
        }
        answer
    }

    pub(super) async fn now(&mut self) -> Value {
        self.sync(0).await
    }

    /// Waits for longer than a test may, so the answer must come of a wake-up.
    pub(super) async fn wait(&mut self) -> Value {
        self.sync(600_000).await
    }

    pub(super) async fn until(&mut self, room: &str, is_it: impl Fn(&Value) -> bool) -> Value {
        let waiting = async {
            loop {
                if let Some(entry) = self.wait().await["rooms"].get(room).filter(|it| is_it(it)) {
                    return entry.clone();
                }
            }
        };
        in_time("the room has what is expected", waiting).await
    }
}

fn rooms(answer: &Value) -> Vec<&str> {
    answer["rooms"].as_object().unwrap().keys().map(String::as_str).collect()
}

fn bodies(entry: &Value) -> Vec<String> {
    texts(&entry["timeline"], "/content/body")
}

#[tokio::test]
async fn a_room_that_comes_back_into_the_window_goes_on_from_where_it_left() {
    let server = World::new().wade().await;
    let ada = server.user("ada").await;
    let (old, new) = (ada.create_public_room().await, ada.create_public_room().await);
    let mut slider = Slider::new(&ada, 1);
    let first = slider.now().await;
    assert_eq!((rooms(&first), &first["lists"]["all"]["count"]), (vec![&*new], &json!(2)));

    let (second, _) = tokio::join!(slider.wait(), ada.say(&old, "Up you come"));
    let entry = &second["rooms"][&old];
    assert_eq!(
        (rooms(&second), &entry["initial"], &entry["num_live"]),
        (vec![&*old], &json!(true), &json!(1))
    );
    assert!(entry["bump_stamp"].as_u64() >= first["rooms"][&new]["bump_stamp"].as_u64());

    ada.say(&new, "Unseen").await;
    ada.set_topic(&new, "Unseen too").await;
    ada.say(&old, "Still on top").await;
    assert_eq!(rooms(&slider.now().await), [&old]);
    slider.body["lists"]["all"]["ranges"] = json!([[0, 9]]);
    let entry = &slider.wait().await["rooms"][&new];
    assert_eq!((bodies(entry), entry.get("initial")), (vec!["Unseen".to_owned()], None));
    assert_eq!(texts(&entry["required_state"], "/content/topic"), ["Unseen too"]);
    assert_eq!((&entry["limited"], &entry["num_live"]), (&json!(false), &json!(0)));
    assert!(rooms(&slider.now().await).is_empty());
}

#[tokio::test]
async fn a_lost_answer_is_repeated_and_a_restart_loses_no_departure() {
    let mut server = World::new().wade().await;
    let ada = server.user("ada").await;
    let (kept, left) = (ada.create_public_room().await, ada.create_public_room().await);
    let mut slider = Slider::new(&ada, 1);
    slider.now().await;
    ada.say(&left, "Once").await;
    let lost = slider.ask(0).await.ok();
    let repeated = slider.now().await;
    assert_eq!([&lost, &repeated].map(|it| bodies(&it["rooms"][&left])), [["Once"], ["Once"]]);

    ada.leave(&left).await;
    ada.post(&format!("/rooms/{left}/forget"), json!({})).await.ok();
    server.crash_and_restart().await;
    let rooms = &slider.now().await["rooms"];
    assert_eq!(texts(&rooms[&left]["timeline"], "/content/membership"), ["leave"]);
    assert_eq!(rooms[&kept]["initial"], true);
    slider.pos = Some("1.s999999_1".to_owned());
    slider.ask(0).await.refused(400, "M_UNKNOWN_POS");
}

#[tokio::test]
async fn required_state_and_filters_select_what_they_name() {
    let server = World::new().wade().await;
    let (ada, bob) = (server.user("ada").await, server.user("bob").await);
    let space = ada.create_room(json!({ "creation_content": { "type": "m.space" } })).await;
    let direct = ada.create_room(json!({ "invite": [bob.id] })).await;
    let invited = bob.create_room(json!({ "invite": [ada.id] })).await;
    let child = format!("m.space.child/{direct}");
    ada.set_state(&space, &child, json!({ "via": [server.name()] })).await;
    ada.set_state(&direct, "m.room.encryption", json!({ "algorithm": "x" })).await;
    let own = |path: &str| format!("/user/{}/{path}", ada.id);
    ada.put(&own("account_data/m.direct"), json!({ &bob.id: [direct] })).await.ok();
    ada.put(&own(&format!("rooms/{space}/tags/m.favourite")), json!({})).await.ok();

    for (filters, room) in [
        (json!({ "is_dm": true }), &direct),
        (json!({ "is_encrypted": true }), &direct),
        (json!({ "spaces": [space] }), &direct),
        (json!({ "is_invite": true }), &invited),
        (json!({ "is_invite": false, "room_types": [null] }), &direct),
        (json!({ "not_room_types": [null] }), &space),
        (json!({ "tags": ["m.favourite"] }), &space),
    ] {
        let mut slider = Slider::new(&ada, 9);
        slider.body["lists"]["all"]["filters"] = filters.clone();
        assert_eq!(rooms(&slider.now().await), [room], "{filters}");
    }

    let mut slider = Slider::new(&ada, 1);
    let mut state = async |room: &str, required: Value| {
        slider.body = json!({ "room_subscriptions": { room: { "required_state": required } } });
        let entry = slider.now().await["rooms"][room].take();
        (texts(&entry["required_state"], "/state_key"), entry)
    };
    assert_eq!(state(&space, json!([["m.space.child", "*"]])).await.0, [&*direct]);
    assert_eq!(state(&space, json!([["m.room.member", "$ME"]])).await.0, [&*ada.id]);
    let (keys, entry) = state(&direct, json!([["*", "*"], ["m.room.member", bob.id]])).await;
    assert!(keys.contains(&bob.id) && !keys.contains(&ada.id) && keys.len() > 4, "{keys:?}");
    assert_eq!(entry["heroes"], json!([{ "user_id": bob.id, "displayname": "bob" }]));
    assert_eq!([&entry["joined_count"], &entry["invited_count"]], [1, 1]);
}

#[tokio::test]
async fn each_extension_wakes_a_waiting_client() {
    let server = World::new().wade().await;
    let (ada, bob) = (server.user("ada").await, server.user("bob").await);
    let room = &ada.create_public_room().await;
    bob.join(room, server.name()).await;
    let message = bob.say(room, "Hello").await;
    let mut slider = Slider::new(&ada, 9);
    for name in ["to_device", "e2ee", "account_data", "receipts", "typing"] {
        slider.body["extensions"][name] = json!({ "enabled": true });
    }
    let first = slider.now().await;
    assert_eq!(first["rooms"][room]["notification_count"], 1);
    assert_eq!(texts(&first["extensions"]["account_data"]["global"], "/type"), ["m.push_rules"]);

    let (answer, _) = tokio::join!(slider.wait(), bob.types(room, 60_000));
    assert_eq!(
        answer["extensions"]["typing"]["rooms"][room]["content"]["user_ids"],
        json!([bob.id])
    );
    let (answer, _) =
        tokio::join!(slider.wait(), ada.reads(room, "m.read.private", &message, json!({})));
    assert!(answer["extensions"]["receipts"]["rooms"][room]["content"][&message].is_object());
    assert_eq!(answer["rooms"][room]["notification_count"], 0);
    let tag = format!("/user/{}/rooms/{room}/tags/m.favourite", ada.id);
    let (answer, _) = tokio::join!(slider.wait(), ada.put(&tag, json!({})));
    assert_eq!(texts(&answer["extensions"]["account_data"]["rooms"][room], "/type"), ["m.tag"]);

    let messages = json!({ "messages": { &ada.id: { "*": { "n": 1 } } } });
    let (answer, _) =
        tokio::join!(slider.wait(), bob.put("/sendToDevice/org.example.ping/1", messages));
    assert_eq!(texts(&answer["extensions"]["to_device"]["events"], "/sender"), [&*bob.id]);
    let rename = format!("/devices/{}", bob.device_id);
    let (answer, _) =
        tokio::join!(slider.wait(), bob.put(&rename, json!({ "display_name": "Phone" })));
    assert_eq!(answer["extensions"]["e2ee"]["device_lists"]["changed"], json!([bob.id]));
    assert_eq!(answer["extensions"]["to_device"]["events"], json!([]));
}

#[tokio::test]
async fn a_partial_room_is_flagged_and_kept_from_whoever_asks_for_all_its_members() {
    let Scene { hub, gate, newcomer: _running, room, cat, bob, .. } = Scene::new(600).await;
    let (mut lazy, mut eager) = (Slider::new(&bob, 9), Slider::new(&bob, 9));
    eager.body["conn_id"] = "eager".into();
    eager.body["lists"]["all"]["required_state"] = json!([["m.room.member", "*"]]);
    bob.join(&room, hub.name()).await;
    let entry = &lazy.now().await["rooms"][&room];
    assert_eq!((&entry[PARTIAL], &entry["name"]), (&json!(true), &json!("Weir")));
    assert!(entry.get("joined_count").is_none() && rooms(&eager.now().await).is_empty());

    cat.say(&room, "Hello").await;
    let entry = lazy.until(&room, |entry| bodies(entry) == ["Hello"]).await;
    assert_eq!(texts(&entry["required_state"], "/state_key"), [&*cat.id]);
    gate.release();
    let entry = lazy.until(&room, |entry| entry[PARTIAL] == false).await;
    assert_eq!((&entry["joined_count"], bodies(&entry)), (&json!(3), vec![]));
    let entry = eager.until(&room, |_| true).await;
    assert_eq!(
        (&entry["initial"], texts(&entry["required_state"], "/type").len()),
        (&json!(true), 3)
    );
}

#[tokio::test]
async fn what_is_said_while_a_subscription_keeps_a_partial_room_back_is_not_missed() {
    let Scene { hub, gate: _held, newcomer: _running, room, cat, bob, .. } = Scene::new(600).await;
    let mut slider = Slider::new(&bob, 9);
    bob.join(&room, hub.name()).await;
    slider.now().await;

    let members = json!({ "required_state": [["m.room.member", "*"]], "timeline_limit": 5 });
    slider.body["room_subscriptions"] = json!({ &room: members });
    bob.sees(&room, &cat.say(&room, "Meanwhile").await).await;
    assert!(rooms(&slider.now().await).is_empty());
    assert!(rooms(&slider.now().await).is_empty());
    slider.body["room_subscriptions"] = json!({});

    let entry = &slider.now().await["rooms"][&room];
    assert_eq!((bodies(entry), entry.get("initial")), (vec!["Meanwhile".to_owned()], None));
    assert!(rooms(&slider.now().await).is_empty());
}

#[tokio::test]
async fn a_room_that_was_left_behind_the_window_has_a_gap_after_a_restart() {
    let mut server = World::new().wade().await;
    let (ada, bob) = (server.user("ada").await, server.user("bob").await);
    let (room, own) = (ada.create_public_room().await, bob.create_public_room().await);
    bob.join(&room, server.name()).await;
    let mut slider = Slider::new(&bob, 1);
    slider.now().await;
    ada.say(&room, "Unseen").await;
    bob.say(&own, "On top").await;
    assert_eq!(rooms(&slider.now().await), [&own]);

    ada.act(&room, "kick", &bob).await.ok();
    ada.act(&room, "invite", &bob).await.ok();
    server.crash_and_restart().await;

    let entry = &slider.now().await["rooms"][&room];
    assert_eq!(texts(&entry["timeline"], "/content/membership"), ["leave"]);
    assert!(entry["limited"] == true || bodies(entry) == ["Unseen"], "{entry}");
}

#[tokio::test]
async fn the_end_of_a_stay_is_told_once_while_the_next_is_kept_back() {
    let Scene { hub, gate, newcomer: _running, room, ada, bob, .. } = Scene::new(600).await;
    let mut eager = Slider::new(&bob, 9);
    eager.body["lists"]["all"]["required_state"] = json!([["m.room.member", "*"]]);
    gate.release();
    bob.join(&room, hub.name()).await;
    eager.until(&room, |_| true).await;

    bob.leave(&room).await;
    has_membership(&ada, &room, &bob, "leave").await;
    hub.user("dan").await.join(&room, hub.name()).await;
    // More than a joiner fetches, so that the state at the join must be asked for.
    for _ in 0..130 {
        ada.say(&room, "Meanwhile").await;
    }
    gate.hold("/state");
    bob.join(&room, hub.name()).await;
    let entry = &eager.now().await["rooms"][&room];
    assert_eq!(texts(&entry["timeline"], "/content/membership"), ["leave"]);
    assert!(rooms(&eager.now().await).is_empty());

    gate.release();
    assert_eq!(eager.until(&room, |_| true).await["initial"], true);
}

#[tokio::test]
async fn a_longer_timeline_limit_brings_the_earlier_events_at_once() {
    let server = World::new().wade().await;
    let (ada, bob) = (server.user("ada").await, server.user("bob").await);
    let room = ada.create_room(json!({ "preset": "public_chat", "name": "Weir" })).await;
    bob.join(&room, server.name()).await;
    bob.say(&room, "0").await;
    for number in 1..8 {
        ada.say(&room, &number.to_string()).await;
    }
    let mut slider = Slider::new(&ada, 1);
    assert_eq!(bodies(&slider.now().await["rooms"][&room]).len(), 5);

    let state = slider.body["lists"]["all"]["required_state"].clone();
    slider.body["room_subscriptions"] =
        json!({ &room: { "timeline_limit": 8, "required_state": state } });
    let entry = slider.until(&room, |_| true).await;

    assert_eq!(bodies(&entry), ["0", "1", "2", "3", "4", "5", "6", "7"]);
    assert_eq!(
        (&entry["unstable_expanded_timeline"], &entry["num_live"]),
        (&json!(true), &json!(0))
    );
    assert!(texts(&entry["required_state"], "/state_key").contains(&bob.id), "{entry}");
    ada.say(&room, "8").await;
    assert_eq!(bodies(&slider.now().await["rooms"][&room]), ["8"]);
}

#[tokio::test]
async fn a_new_connection_lists_a_room_that_its_user_was_kicked_from_and_none_that_they_left() {
    let server = World::new().wade().await;
    let (ada, bob) = (server.user("ada").await, server.user("bob").await);
    let (kicked, left) = (ada.create_public_room().await, ada.create_public_room().await);
    for room in [&kicked, &left] {
        bob.join(room, server.name()).await;
    }
    ada.act(&kicked, "kick", &bob).await.ok();
    bob.leave(&left).await;

    let answer = Slider::new(&bob, 10).now().await;

    assert_eq!(rooms(&answer), [&*kicked]);
    assert_eq!(
        texts(&answer["rooms"][&kicked]["timeline"], "/content/membership").last().unwrap(),
        "leave"
    );
    bob.post(&format!("/rooms/{kicked}/forget"), json!({})).await.ok();
    assert_eq!(rooms(&Slider::new(&bob, 10).now().await), [""; 0]);
}

#[tokio::test]
async fn a_room_that_its_user_was_kicked_from_has_the_name_and_time_of_the_kick() {
    let server = World::new().wade().await;
    let (ada, bob) = (server.user("ada").await, server.user("bob").await);
    let room = ada.create_room(json!({ "preset": "public_chat", "name": "Before" })).await;
    bob.join(&room, server.name()).await;
    ada.act(&room, "kick", &bob).await.ok();
    ada.set_state(&room, "m.room.name", json!({ "name": "After" })).await;

    let entry = &Slider::new(&bob, 10).now().await["rooms"][&room];

    assert_eq!(entry["name"], "Before");
    let kick = entry["timeline"].as_array().unwrap().last().unwrap();
    assert_eq!(entry["bump_stamp"], kick["origin_server_ts"]);
}

#[tokio::test]
async fn only_its_own_entries_narrow_a_wildcard() {
    let server = World::new().wade().await;
    let (ada, bob) = tokio::join!(server.user("ada"), server.user("bob"));
    let room = ada.create_public_room().await;
    bob.join(&room, server.name()).await;
    let (all, me) = (["*", "*"], ["m.room.member", "$ME"]);
    for (listed, subscribed, has_bob) in [
        (json!([me]), json!([all]), true),
        (json!([all]), json!([all, me]), true),
        (json!([me]), json!([all, me]), false),
    ] {
        let mut slider = Slider::new(&ada, 1);
        slider.body["lists"]["all"]["required_state"] = listed;
        slider.body["room_subscriptions"] = json!({ &room: { "required_state": subscribed } });
        let keys = texts(&slider.now().await["rooms"][&room]["required_state"], "/state_key");
        assert_eq!(keys.contains(&bob.id), has_bob, "{}", slider.body);
    }
}

#[tokio::test]
async fn sticky_events_of_a_quiet_room_come_once_when_their_extension_is_turned_on() {
    const EXTENSION: &str = "org.matrix.msc4354.sticky_events";
    let server = World::new().wade().await;
    let ada = server.user("ada").await;
    let room = ada.create_public_room().await;
    let path =
        format!("/rooms/{room}/send/m.rtc.member/1?org.matrix.msc4354.sticky_duration_ms=3600000");
    let sticky = ada.put(&path, json!({})).await.ok()["event_id"].take();
    ada.say(&room, "Do join").await;
    let mut slider = Slider::new(&ada, 1);
    slider.body["lists"]["all"]["timeline_limit"] = json!(1);
    slider.now().await;

    slider.body["extensions"] = json!({ EXTENSION: { "enabled": true } });
    let answer = slider.wait().await;
    assert_eq!(answer["extensions"][EXTENSION]["rooms"][&room]["events"][0]["event_id"], sticky);
    assert_eq!(slider.now().await["extensions"].get(EXTENSION), None);
}

#[tokio::test]
async fn a_malformed_entry_of_direct_chats_spoils_no_other() {
    let server = World::new().wade().await;
    let ada = server.user("ada").await;
    let room = ada.create_public_room().await;
    let direct = json!({ "@bob:example.org": [null, room], "@cy:example.org": null });
    ada.put(&format!("/user/{}/account_data/m.direct", ada.id), direct).await.ok();
    assert_eq!(Slider::new(&ada, 1).now().await["rooms"][&room]["is_dm"], true);
}

#[tokio::test]
async fn a_lists_filters_tell_nothing_new_to_those_who_are_kept_out() {
    let server = World::new().wade().await;
    let (ada, kicked) = (server.user("ada").await, server.user("bob").await);
    let (banned, knocker) = (server.user("cat").await, server.user("dan").await);
    let room = ada.create_public_room().await;
    kicked.join(&room, server.name()).await;
    ada.set_state(&room, "m.room.join_rules", json!({ "join_rule": "knock" })).await;
    knocker.post(&format!("/knock/{room}"), json!({})).await.ok();
    ada.set_state(&room, "m.room.join_rules", json!({ "join_rule": "invite" })).await;
    ada.act(&room, "kick", &kicked).await.ok();
    ada.act(&room, "ban", &banned).await.ok();
    ada.set_state(&room, "m.room.encryption", json!({ "algorithm": "m.megolm.v1.aes-sha2" })).await;

    let mut counts = Vec::new();
    for user in [&ada, &kicked, &banned, &knocker] {
        let mut slider = Slider::new(user, 10);
        slider.body["lists"]["all"]["filters"] = json!({ "is_encrypted": true });
        counts.push(slider.now().await["lists"]["all"]["count"].clone());
    }
    assert_eq!(counts, [1, 0, 0, 0]);
}

#[tokio::test]
async fn an_invite_is_sorted_by_when_it_was_sent() {
    let world = World::new();
    let (home, away) = tokio::join!(world.wade(), world.wade());
    let bob = home.user("bob").await;
    for host in [home.user("ada").await, away.user("cat").await] {
        let room = host.create_room(json!({})).await;
        host.act(&room, "invite", &bob).await.ok();
        let invite = &host.state(&room).await[&("m.room.member".into(), bob.id.clone())];
        let invite = host.event(&room, invite).await.ok();

        let entry = Slider::new(&bob, 10).until(&room, |_| true).await;
        assert_eq!(entry["bump_stamp"], invite["origin_server_ts"]);
    }
}

#[tokio::test]
async fn an_invite_comes_with_its_account_data_and_so_does_the_join() {
    let server = World::new().wade().await;
    let (ada, bob) = (server.user("ada").await, server.user("bob").await);
    let room = ada.create_room(json!({ "invite": [bob.id] })).await;
    bob.put(&format!("/user/{}/rooms/{room}/tags/m.favourite", bob.id), json!({})).await.ok();
    let mut slider = Slider::new(&bob, 10);
    slider.body["extensions"] = json!({ "account_data": { "enabled": true } });
    let mut next =
        async || slider.now().await["extensions"]["account_data"]["rooms"][&room].clone();

    assert_eq!(next().await[0]["type"], "m.tag");
    assert_eq!(next().await, Value::Null);
    bob.join(&room, server.name()).await;
    assert_eq!(next().await[0]["type"], "m.tag");
}

#[tokio::test]
async fn a_room_is_neither_raised_by_reactions_nor_sunk_by_a_backdated_message() {
    let world = World::new();
    let (server, peer) = tokio::join!(world.wade(), Puppet::new(&world));
    let ada = server.user("ada").await;
    let room = ada.create_public_room().await;
    let pen = Pen::of(&peer, &server, &ada, &room).await;
    let late = pen.message("Written first", &ada.say(&room, "Welcome").await);
    let said = ada.say(&room, "Hello").await;
    let date = ada.event(&room, &said).await.ok()["origin_server_ts"].as_u64();
    for _ in 0..110 {
        ada.send(&room, "m.reaction", json!({})).await;
    }
    let mut slider = Slider::new(&ada, 1);
    assert_eq!(slider.now().await["rooms"][&room]["bump_stamp"].as_u64(), date);

    push(&peer, &server, &[pdu(&late)]).await.ok();

    let entry = slider.until(&room, |it| it["bump_stamp"].is_u64()).await;
    assert!(entry["bump_stamp"].as_u64() >= date);
}

#[tokio::test]
async fn a_room_that_was_just_joined_is_above_one_that_has_been_silent_since() {
    let server = World::new().wade().await;
    let (ada, bob) = (server.user("ada").await, server.user("bob").await);
    for visibility in ["joined", "shared"] {
        let (new, setting) =
            (ada.create_public_room().await, json!({ "history_visibility": visibility }));
        ada.set_state(&new, "m.room.history_visibility", setting).await;
        for _ in 0..30 {
            ada.say(&new, "Long ago").await;
        }
        let silent = bob.create_public_room().await;
        bob.say(&silent, "The last word").await;
        bob.join(&new, server.name()).await;

        let rooms = &Slider::new(&bob, 9).now().await["rooms"];
        let [new, silent] = [new, silent].map(|room| rooms[room]["bump_stamp"].as_u64().unwrap());
        assert!(new >= silent, "{visibility}");
    }
}

#[tokio::test]
async fn a_restart_repeats_nothing_of_a_room_in_the_window_or_behind_it() {
    let mut server = World::new().wade().await;
    let ada = server.user("ada").await;
    let (behind, top) = (ada.create_public_room().await, ada.create_public_room().await);
    let mut slider = Slider::new(&ada, 1);
    for room in [&behind, &top] {
        ada.say(room, "Once").await;
        assert_eq!(bodies(&slider.now().await["rooms"][room]), ["Once"]);
    }
    ada.say(&behind, "In a lost answer").await;
    slider.ask(0).await.ok();

    server.crash_and_restart().await;

    slider.body["lists"]["all"]["ranges"] = json!([[0, 9]]);
    let answer = slider.now().await;
    assert_eq!(rooms(&answer), [&behind]);
    let entry = &answer["rooms"][&behind];
    assert_eq!((bodies(entry), entry.get("initial")), (vec!["In a lost answer".to_owned()], None));
}

/// A client that sees its `txn_id` again takes its parameters for kept, and stops sending them.
#[tokio::test]
async fn an_answer_does_not_promise_to_keep_the_requests_parameters() {
    let server = World::new().wade().await;
    let ada = server.user("ada").await;
    let mut slider = Slider::new(&ada, 1);
    slider.body["txn_id"] = "first".into();
    assert_eq!(slider.now().await.get("txn_id"), None);
}
