//! A proxy that answers in a homeserver's place means that the homeserver is out of reach.

use std::{
    sync::Mutex,
    time::{Duration, Instant},
};

use serde_json::json;

use crate::harness::{Gate, Speaks, World, eventually, texts};

const PAGE: &str = "<html>Checking your browser</html>";

/// Waits for two more requests that contain `pattern`, so the first was answered and not believed.
async fn is_asked_twice_more(gate: &Gate, pattern: &str) {
    let count = || gate.requests().iter().filter(|line| line.contains(pattern)).count();
    let before = count();
    eventually("it is asked again", async || (count() >= before + 2).then_some(())).await;
}

#[tokio::test]
async fn room_keys_are_sent_again_after_a_proxys_empty_200() {
    let world = World::new();
    let (home, (peer, proxy)) = tokio::join!(world.wade(), world.gated(Speaks::PlainMatrix));
    let (ada, bob) = (home.user("ada").await, peer.user("bob").await);
    proxy.answer_in_its_place(200, "");

    let keys = json!({ "messages": { &bob.id: { "*": { "key": "secret" } } } });
    ada.put("/sendToDevice/m.room_key/1", keys).await.ok();
    is_asked_twice_more(&proxy, "/send/").await;
    proxy.release();

    let keys = |sync: &serde_json::Value| sync["to_device"]["events"].get(0).cloned();
    assert_eq!(bob.sync_until("the keys arrive", keys).await["content"]["key"], "secret");
}

#[tokio::test]
async fn history_does_not_end_at_a_proxys_404() {
    let world = World::new();
    let (home, (hub, proxy)) = tokio::join!(world.wade(), world.gated(Speaks::PlainMatrix));
    let (ada, bob) = (hub.user("ada").await, home.user("bob").await);
    let room = ada.create_public_room().await;
    for number in 0..150 {
        ada.say(&room, &number.to_string()).await;
    }
    bob.join(&room, hub.name()).await;
    bob.state(&room).await;
    proxy.answer_in_its_place(404, "404 page not found");

    let mut from = String::new();
    loop {
        let page = bob.get(&format!("/rooms/{room}/messages?dir=b&from={from}")).await;
        if page.status != 200 {
            break;
        }
        from = page.body["end"].as_str().expect("history goes on").to_owned();
        if texts(&page.body["chunk"], "/event_id").is_empty() {
            break;
        }
    }
    proxy.is_asked("/backfill/").await;
}

#[tokio::test]
async fn the_rejection_of_an_invite_outlasts_a_proxys_403() {
    let world = World::new();
    let (home, (hub, proxy)) = tokio::join!(world.wade(), world.gated(Speaks::PlainMatrix));
    let (ada, bob) = (hub.user("ada").await, home.user("bob").await);
    let room = ada.create_room(json!({ "invite": [bob.id] })).await;
    bob.sync_until("Bob is invited", |sync| sync["rooms"]["invite"].get(&room).cloned()).await;
    proxy.answer_in_its_place(403, PAGE);

    bob.leave(&room).await;
    proxy.is_asked("/make_leave/").await;
    proxy.release();

    let member = format!("m.room.member/{}", bob.id);
    let has_left =
        async || (ada.content(&room, &member).await.ok()["membership"] == "leave").then_some(());
    eventually("the room hears of it", has_left).await;
}

#[tokio::test]
async fn a_proxys_403_is_no_denial_of_our_join() {
    let world = World::new();
    let (mut home, (hub, proxy)) = tokio::join!(world.wade(), world.gated(Speaks::PlainMatrix));
    home.set("federation.rejoin_after_s", 1).crash_and_restart().await;
    let (ada, bob) = (hub.user("ada").await, home.user("bob").await);
    let room = ada.create_public_room().await;
    bob.join(&room, hub.name()).await;
    bob.state(&room).await;

    proxy.answer_in_its_place(403, PAGE);
    for _ in 0..3 {
        is_asked_twice_more(&proxy, "/make_join/").await;
    }

    assert_eq!(bob.get("/joined_rooms").await.ok()["joined_rooms"], json!([room]));
    assert!(!home.log().contains("nobody has our join"));
}

/// Joins a room with 40 bans through a proxy that answers some requests itself, and gives all the
/// requests that were made until the state was full.
async fn resync_through(
    answer: impl Fn(&str) -> Option<(u16, &'static str)> + Send + Sync + 'static,
) -> Vec<String> {
    let world = World::new();
    let (home, (hub, proxy)) = tokio::join!(world.wade(), world.gated(Speaks::PlainMatrix));
    let (ada, bob) = (hub.user("ada").await, home.user("bob").await);
    let room = ada.create_room(json!({ "preset": "public_chat", "name": "Weir" })).await;
    for number in 0..40 {
        let spammer = json!({ "user_id": format!("@spam{number}:{}", hub.name()) });
        ada.post(&format!("/rooms/{room}/ban"), spammer).await.ok();
    }
    ada.say(&room, "Good riddance").await;
    proxy.answer_some(answer);

    bob.join(&room, hub.name()).await;

    assert_eq!(bob.state(&room).await, ada.state(&room).await);
    proxy.requests()
}

#[tokio::test]
async fn a_state_on_which_the_proxy_always_gives_up_is_fetched_event_by_event() {
    let requests = resync_through(|line| line.contains("/state/").then_some((504, PAGE))).await;
    assert!(requests.iter().any(|line| line.contains("/state/")));
}

#[tokio::test]
async fn a_resync_waits_at_a_429_and_then_goes_on_where_it_was() {
    let first_asked = Mutex::new(None);
    let requests = resync_through(move |line| {
        let is_early = || {
            first_asked.lock().unwrap().get_or_insert_with(Instant::now).elapsed()
                < Duration::from_secs(1)
        };
        if line.contains("/event/") && is_early() {
            return Some((429, r#"{"errcode":"M_LIMIT_EXCEEDED","retry_after_ms":1000}"#));
        }
        line.contains("/state/").then_some((504, PAGE))
    })
    .await;

    let count = |path| requests.iter().filter(|line| line.contains(path)).count();
    assert_eq!(count("/state/"), 1);
    assert!(count("/event/") <= 40 + 8, "{requests:#?}");
}
