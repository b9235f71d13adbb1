//! A member is put out and asked back between two syncs.

use serde_json::{Value, json};

use super::sliding::Slider;
use crate::harness::{User, World, escape, eventually, in_time, texts};

const SAID: [&str; 1] = ["Before the kick"];

async fn kick_and_invite(ada: &User, bob: &User, room: &str) {
    let said = ada.say(room, SAID[0]).await;
    bob.sees(room, &said).await;
    ada.act(room, "kick", bob).await.ok();
    has_section(bob, room, "leave").await;
    ada.say(room, "After the kick").await;
    ada.act(room, "invite", bob).await.ok();
}

async fn has_section(user: &User, room: &str, section: &str) {
    let has = async || user.sync(None).await["rooms"][section].get(room).map(drop);
    eventually("a first sync has the room", has).await;
}

/// The one section that has the room, and its entry there. Clients differ on which of two is the later.
async fn next(user: &User, room: &str, since: &mut String) -> (String, Value) {
    let path = format!("/sync?since={since}&timeout=600000");
    let sync = in_time("a sync has news", user.get(&path)).await.ok();
    *since = sync["next_batch"].as_str().unwrap().to_owned();
    let sections = sync["rooms"].as_object().unwrap().iter();
    let mut found = sections.filter_map(|(name, it)| Some((name.clone(), it.get(room)?.clone())));
    let only = found.next().unwrap_or_default();
    assert_eq!(found.next(), None);
    only
}

async fn assert_leaves_after_what_was_said(user: &User, room: &str, since: &mut String) {
    let (section, entry) = next(user, room, since).await;
    let events = &entry["timeline"]["events"];
    assert_eq!(section, "leave");
    assert_eq!(texts(events, "/content/body"), SAID);
    assert_eq!(texts(events, "/content/membership"), ["leave"]);
}

#[tokio::test]
async fn a_client_that_sleeps_through_a_kick_and_an_invite_gets_what_was_said_before() {
    for is_remote in [false, true] {
        let world = World::new();
        let (hub, other) = tokio::join!(world.wade(), world.wade());
        let home = if is_remote { &other } else { &hub };
        let (ada, bob) = (hub.user("ada").await, home.user("bob").await);
        let room = &ada.create_public_room().await;
        bob.join(room, hub.name()).await;
        bob.state(room).await;
        let since = &mut bob.token_now().await;
        kick_and_invite(&ada, &bob, room).await;

        assert_leaves_after_what_was_said(&bob, room, since).await;
        assert_eq!(next(&bob, room, since).await.0, "invite");
        assert_eq!(
            bob.get(&format!("/sync?since={since}")).await.ok()["rooms"]["invite"],
            json!({})
        );

        bob.join(room, hub.name()).await;
        bob.state(room).await;
        let (section, entry) = next(&bob, room, since).await;
        assert_eq!(section, "join");
        assert!(!texts(&entry["timeline"]["events"], "/content/body").contains(&SAID[0].into()));
    }
}

#[tokio::test]
async fn a_sleeper_gets_what_was_said_before_a_kick_though_the_next_invite_was_declined_from_outside()
 {
    let world = World::new();
    let (hub, home) = tokio::join!(world.wade(), world.wade());
    let (ada, bob) = (hub.user("ada").await, home.user("bob").await);
    let room = &ada.create_public_room().await;
    bob.join(room, hub.name()).await;
    bob.state(room).await;
    let since = &mut bob.token_now().await;
    kick_and_invite(&ada, &bob, room).await;
    bob.act(room, "leave", &bob).await.ok();

    assert_leaves_after_what_was_said(&bob, room, since).await;
    let (section, entry) = next(&bob, room, since).await;
    assert_eq!(section, "leave");
    assert_eq!(texts(&entry["timeline"]["events"], "/sender"), [&*bob.id]);
}

#[tokio::test]
async fn a_sleeper_gets_what_was_said_before_a_kick_in_sliding_sync_and_if_it_ignores_the_invite() {
    for is_ignored in [false, true] {
        let hub = World::new().wade().await;
        let (ada, bob) = (hub.user("ada").await, hub.user("bob").await);
        let room = &ada.create_public_room().await;
        bob.join(room, hub.name()).await;
        let (since, mut slider) = (&mut bob.token_now().await, Slider::new(&bob, 5));
        slider.now().await;
        kick_and_invite(&ada, &bob, room).await;
        if is_ignored {
            let path = format!("/user/{}/account_data/m.ignored_user_list", escape(&bob.id));
            bob.put(&path, json!({ "ignored_users": { &ada.id: {} } })).await.ok();
            assert_eq!(next(&bob, room, since).await.0, "leave");
        }

        let timeline = &slider.now().await["rooms"][room]["timeline"];
        assert_eq!(texts(timeline, "/content/membership"), ["leave"]);
        assert_eq!(texts(timeline, "/content/body"), SAID[usize::from(is_ignored)..]);
        if !is_ignored {
            slider.until(room, |entry| entry["invite_state"].is_array()).await;
        }
        assert_eq!(slider.now().await["rooms"], json!({}));
    }
}

#[tokio::test]
async fn what_was_said_before_a_kick_is_neither_repeated_nor_lost_if_the_user_is_back_at_once() {
    let hub = World::new().wade().await;
    let (ada, bob) = (hub.user("ada").await, hub.user("bob").await);
    let room = &ada.create_public_room().await;
    bob.join(room, hub.name()).await;
    let since = &mut bob.token_now().await;
    kick_and_invite(&ada, &bob, room).await;
    assert_leaves_after_what_was_said(&bob, room, since).await;

    bob.join(room, hub.name()).await;

    let (section, entry) = next(&bob, room, since).await;
    assert_eq!(section, "join");
    assert!(!texts(&entry["timeline"]["events"], "/content/body").contains(&SAID[0].into()));
    assert_eq!(bob.history(room).await, [SAID[0], "After the kick"]);
}
