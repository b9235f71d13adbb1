//! The shares of the disk of a room, of a user, and of a server that sends to devices.

use serde_json::{Value, json};

use crate::{
    harness::{Answer, Puppet, Server, Speaks, User, World},
    security::attacker::{Member, event, invented_id, push},
};

/// What an event can hold, and what does not shrink much when it is stored.
fn noise() -> String {
    String::from_iter((0..60_000).map(|_| rand::random_range('a'..='z')))
}

/// Leaves `room` with many times the space that its server has free.
async fn overfill(home: &mut Server, ada: &User, room: &str) {
    for _ in 0..50 {
        ada.send(room, "org.example.noise", json!({ "noise": noise() })).await;
    }
    home.set("storage.space_mib", 1).crash_and_restart().await;
    home.logs("a room is filling the disk").await;
}

async fn with_16_mib(world: &World) -> Server {
    let mut home = Server::new(world);
    home.set("storage.space_mib", 16).set("limits.rate_limits", false).start().await;
    home
}

/// Repeats `write`, which stores one noise, until it is refused. That must be within 8 MiB.
async fn is_soon_refused(write: impl AsyncFn(usize) -> Answer) {
    for number in 0..140 {
        let answer = write(number).await;
        if answer.status != 200 {
            let why = "Too many requests: the limit on disk space has been reached";
            assert_eq!(answer.refused(429, "M_LIMIT_EXCEEDED")["error"], why);
            return assert!(number > 0, "nothing was taken");
        }
    }
    panic!("half of the disk was given to one writer");
}

async fn push_edu(from: &Puppet, to: &Server, edu_type: &str, content: Value) -> Answer {
    let edus = [json!({ "edu_type": edu_type, "content": content })];
    let body = json!({ "origin": from.name(), "origin_server_ts": 0, "pdus": [], "edus": edus });
    let target = format!("/_matrix/federation/v1/send/{}", ruma::TransactionId::new());
    from.put(to.name(), &target, body.to_string()).await
}

#[tokio::test]
async fn a_room_that_has_filled_its_space_takes_no_more_from_members_until_that_grows() {
    let world = World::new();
    let (mut home, hub, eves) = tokio::join!(world.wade(), world.wade(), Puppet::new(&world));
    let (ada, bob) = tokio::join!(home.user("ada"), hub.user("bob"));
    let room = ada.create_public_room().await;
    bob.join(&room, home.name()).await;
    let eve = Member::join_through(eves, &home, &ada, &room).await;
    overfill(&mut home, &ada, &room).await;

    let more = eve.message(&room, std::slice::from_ref(&eve.join), "More");
    push(&eve.server, home.name(), [more]).await.refused(429, "M_LIMIT_EXCEEDED");
    ada.say(&room, "Ours").await;
    let held_up = bob.say(&room, "Theirs").await;

    home.set("storage.space_mib", 1024).crash_and_restart().await;
    ada.sees(&room, &held_up).await;
}

#[tokio::test]
async fn a_room_that_has_filled_its_space_takes_no_joins_backlog_or_receipts_in_threads() {
    let world = World::new();
    let (mut home, eves, newcomer) =
        tokio::join!(world.wade(), Puppet::new(&world), Puppet::new(&world));
    let ada = home.user("ada").await;
    let room = ada.create_public_room().await;
    let eve = Member::join_through(eves, &home, &ada, &room).await;
    overfill(&mut home, &ada, &room).await;

    let template = newcomer.make_join(&room, home.name()).await.ok();
    let join = newcomer.ask(home.name(), newcomer.send_join(&room, &template)).await;

    let far_ahead = json!({
        "auth_events": [eve.join, eve.rules[0]], "prev_events": [invented_id()], "depth": 1_000_000,
    });
    let backlog = push(&eve.server, home.name(), [event(&eve.server, &room, far_ahead)]).await;

    let read = json!({ "event_ids": [eve.join], "data": { "thread_id": invented_id() } });
    let receipts = json!({ &room: { "m.read": { eve.server.user(): read } } });
    let receipt = push_edu(&eve.server, &home, "m.receipt", receipts).await;

    assert_eq!([join.status, backlog.status, receipt.status], [429, 429, 429]);
}

#[tokio::test]
async fn a_backlog_does_not_outgrow_the_space_between_two_measurements() {
    let world = World::new();
    let (home, eves) = tokio::join!(with_16_mib(&world), Puppet::new(&world));
    let ada = home.user("ada").await;
    let room = ada.create_public_room().await;
    let eve = Member::join_through(eves, &home, &ada, &room).await;
    let message = |()| eve.message(&room, std::slice::from_ref(&eve.join), &noise());
    let backlog = Vec::from_iter((0..60).map(|_| [(); 5].map(message)));

    for few in backlog {
        let answer = push(&eve.server, home.name(), few).await;
        if answer.status != 200 {
            return drop(answer.refused(429, "M_LIMIT_EXCEEDED"));
        }
    }
    panic!("18 MB were taken");
}

#[tokio::test]
async fn a_member_cannot_fill_the_disk_with_messages_for_an_absent_device() {
    let world = World::new();
    let (home, eves, honest) =
        tokio::join!(with_16_mib(&world), Puppet::new(&world), Puppet::new(&world));
    let ada = home.user("ada").await;
    let room = ada.create_public_room().await;
    eves.join(&room, home.name()).await;
    honest.join(&room, home.name()).await;
    let send = async |from: &Puppet, id: usize| {
        let messages = json!({ &ada.id: { "*": { "noise": noise() } } });
        let content = json!({
            "sender": from.user(), "type": "test", "message_id": id.to_string(), "messages": messages,
        });
        push_edu(from, &home, "m.direct_to_device", content).await
    };

    is_soon_refused(async |id| send(&eves, id).await).await;

    home.logs("somebody is filling the disk").await;
    send(&honest, 0).await.ok();
}

#[tokio::test]
async fn a_user_who_is_refused_more_of_the_disk_can_still_read_and_others_still_speak() {
    let mut home = with_16_mib(&World::new()).await;
    let (ada, eve) = tokio::join!(home.user("ada"), home.user("eve"));
    let room = ada.create_public_room().await;
    eve.join(&room, home.name()).await;
    let filters = format!("/user/{}/filter", eve.id);
    eve.post(&filters, json!({})).await.ok();

    is_soon_refused(async |_| eve.try_say(&room, &noise()).await).await;

    eve.sees(&room, &ada.say(&room, "Stop that").await).await;
    eve.post(&filters, json!({})).await.ok();
    eve.post("/keys/query", json!({ "device_keys": {} })).await.ok();
    eve.on_another_device().await.post("/logout", json!({})).await.ok();
    home.set("storage.space_mib", 1024).crash_and_restart().await;
    eve.say(&room, &noise()).await;
}

#[tokio::test]
async fn a_user_cannot_fill_the_disk_with_messages_for_a_device() {
    let home = with_16_mib(&World::new()).await;
    let eve = home.user("eve").await;
    let body = || json!({ "messages": { &eve.id: { "*": { "noise": noise() } } } });
    is_soon_refused(async |id| eve.put(&format!("/sendToDevice/test/{id}"), body()).await).await;
}

#[tokio::test]
async fn a_user_cannot_fill_the_disk_with_filters() {
    let home = with_16_mib(&World::new()).await;
    let eve = home.user("eve").await;
    let path = format!("/user/{}/filter", eve.id);
    is_soon_refused(async |_| eve.post(&path, json!({ "event_fields": [noise()] })).await).await;
}

#[tokio::test]
async fn a_user_cannot_fill_the_disk_with_small_requests_that_copy_a_rooms_state() {
    let home = with_16_mib(&World::new()).await;
    let eve = home.user("eve").await;
    let room =
        parking_lot::Mutex::new(eve.create_room(json!({ "topic": noise()[..30_000] })).await);
    let upgrade = async |_| {
        let path = format!("/rooms/{}/upgrade", room.lock());
        let answer = eve.post(&path, json!({ "new_version": "12" })).await;
        *room.lock() = answer.body["replacement_room"].as_str().unwrap_or_default().to_owned();
        answer
    };
    is_soon_refused(upgrade).await;
}

#[tokio::test]
async fn a_scroll_fetches_no_history_into_a_full_disk_and_goes_on_once_there_is_space() {
    const MESSAGES: usize = 400;
    let world = World::new();
    let (mut hub, mut home) = (Server::new(&world), world.wade().await);
    hub.set("limits.rate_limits", false).start().await;
    let (ada, eve) = tokio::join!(hub.user("ada"), home.user("eve"));
    let room = ada.create_public_room().await;
    for number in 0..MESSAGES {
        ada.say(&room, &number.to_string()).await;
    }
    eve.join(&room, hub.name()).await;
    overfill(&mut home, &eve, &room).await;

    let (mut from, mut seen) = (eve.token_now().await, 0);
    loop {
        let page =
            eve.get(&format!("/rooms/{room}/messages?dir=b&limit=100&from={from}")).await.ok();
        seen += page["chunk"].to_string().matches("m.room.message").count();
        assert!(seen < MESSAGES, "the history was fetched");
        from = page["end"].as_str().expect("the history has not ended").to_owned();
        if page["chunk"] == json!([]) {
            break;
        }
    }

    home.set("storage.space_mib", 1024).crash_and_restart().await;
    assert_eq!(eve.history(&room).await.len(), MESSAGES);
}

#[tokio::test]
async fn a_state_is_not_fetched_into_a_full_disk_and_comes_once_there_is_space() {
    let world = World::new();
    let ((hub, gate), mut home) = tokio::join!(world.gated(Speaks::PlainMatrix), world.wade());
    let (ada, eve) = tokio::join!(hub.user("ada"), home.user("eve"));
    let room = ada.create_public_room().await;
    gate.hold("/state");
    eve.join(&room, hub.name()).await;
    overfill(&mut home, &eve, &room).await;

    // A request may have been made before the disk was first measured.
    gate.invent("/state", json!({}));
    gate.release();

    home.logs("the room's state waits for space on the disk").await;
    gate.invent_nothing();
    home.set("storage.space_mib", 1024).crash_and_restart().await;
    assert_eq!(eve.state(&room).await, ada.state(&room).await);
}
