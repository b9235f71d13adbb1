//! Redactions that could leave servers with different content.

use std::time::Duration;

use ruma::api::federation::event::get_event;
use serde_json::{Value, json};
use tokio::time::sleep;

use super::{converge, promote, public_room, scroll_back};
use crate::harness::{Gate, Puppet, Speaks, User, World, escape, eventually, texts};

const ACL: &str = "m.room.server_acl";

pub(super) async fn close_history(ada: &User, room: &str) {
    ada.set_state(room, "m.room.history_visibility", json!({ "history_visibility": "joined" }))
        .await;
}

pub(super) async fn redact(user: &User, room: &str, event: &str) -> u16 {
    user.put(&format!("/rooms/{room}/redact/{}/1", escape(event)), json!({})).await.status
}

#[tokio::test]
async fn a_server_that_returns_learns_of_redactions_though_nobody_scrolls() {
    let world = World::new();
    let (hub, home) = tokio::join!(world.wade(), world.wade());
    let (ada, bob) = tokio::join!(hub.user("ada"), home.user("bob"));
    for version in ["10", "12"] {
        let room =
            ada.create_room(json!({ "preset": "public_chat", "room_version": version })).await;
        close_history(&ada, &room).await;
        let topic = ada.set_topic(&room, "A secret").await;
        bob.join(&room, hub.name()).await;
        converge(&bob, &ada, &room).await;
        let message = ada.say(&room, "Another").await;
        bob.sees(&room, &message).await;
        let since = bob.token_now().await;
        ada.act(&room, "kick", &bob).await.ok();
        let is_out = async || bob.sync(Some(&since)).await["rooms"]["leave"].get(&room).map(drop);
        eventually("Bob is out", is_out).await;
        for event in [&topic, &message] {
            assert_eq!(redact(&ada, &room, event).await, 200);
        }
        for _ in 0..40 {
            ada.say(&room, "More").await;
        }

        bob.join(&room, hub.name()).await;

        eventually("both are redacted", async || {
            let message = bob.event(&room, &escape(&message)).await.ok()["content"].take();
            let topic = bob.content(&room, "m.room.topic").await.ok();
            (message == json!({}) && topic == json!({})).then_some(())
        })
        .await;
    }
}

#[tokio::test]
async fn our_users_cannot_redact_the_server_acl() {
    let hub = World::new().wade().await;
    let (ada, room) = public_room(&hub).await;
    let acl = ada.set_state(&room, ACL, json!({ "allow": ["*"] })).await;

    assert_eq!(redact(&ada, &room, &acl).await, 403);
    let path = format!("/rooms/{room}/send/m.room.redaction/1");
    assert_eq!(ada.put(&path, json!({ "redacts": acl })).await.status, 403);
}

/// Only a Wade server gives an ACL whole that has been redacted, and a round asks 32 of them.
#[tokio::test]
async fn a_stripped_acl_is_found_whole_at_the_last_of_many_wade_servers() {
    let world = World::new();
    let ((hub, gate), home) = tokio::join!(world.gated(Speaks::PlainMatrix), world.wade());
    let ((ada, room), bob) = tokio::join!(public_room(&hub), home.user("bob"));
    let acl = ada.set_state(&room, ACL, json!({ "allow": ["*"] })).await;
    let mut members = Vec::new();
    for _ in 0..34 {
        members.push(Puppet::announcing(&world, &["heads"]).await);
        members.last().unwrap().join(&room, hub.name()).await;
    }
    let last = members.iter().max_by_key(|it| it.name()).unwrap();
    let request = get_event::v1::Request::new(acl.as_str().try_into().unwrap());
    last.keep(last.ask(hub.name(), request).await.ok()["pdus"][0].take());
    blank(&gate, ACL);

    bob.join(&room, hub.name()).await;

    let is_whole = async || (bob.content(&room, ACL).await.ok()["allow"][0] == "*").then_some(());
    eventually("it is whole", is_whole).await;
}

/// The server behind `gate` gives every event of that `kind` without its content.
fn blank(gate: &Gate, kind: &'static str) {
    gate.falsify("/_matrix/federation/", move |answer| {
        let lists = answer.as_object_mut().into_iter().flat_map(|it| it.values_mut());
        let events = lists.filter_map(Value::as_array_mut).flatten();
        events.filter(|it| it["type"] == kind).for_each(|it| it["content"] = json!({}));
    });
}

/// Cleo's server set the topic, and is cut off from the hub before Ada redacts it. Bob's server gets no
/// history at first, as if the redaction lay far back.
#[tokio::test]
async fn a_newcomer_shows_no_redacted_topic_though_its_own_server_has_missed_the_redaction() {
    let world = World::new();
    let ((hub, hubs_gate), (author, authors_gate), (home, homes_gate)) =
        tokio::join!(world.gated(Speaks::PlainMatrix), world.gated_wade(), world.gated_wade());
    let ((ada, room), cleo, bob) =
        tokio::join!(public_room(&hub), author.user("cleo"), home.user("bob"));
    promote(&ada, &room, &cleo.id).await;
    cleo.join(&room, hub.name()).await;
    converge(&cleo, &ada, &room).await;
    let topic = cleo.set_topic(&room, "A secret").await;
    ada.sees(&room, &topic).await;
    let request = get_event::v1::Request::new(topic.as_str().try_into().unwrap());
    let whole = Puppet::in_place_of(&world, &hub).ask(author.name(), request).await.ok();
    authors_gate.invent(&topic[1..], whole);
    hubs_gate.shut_out(author.name());
    homes_gate.shut_out(author.name());
    authors_gate.shut_out(hub.name());
    authors_gate.forbid(&["/v1/send/", "riverbend"]);
    hubs_gate.hold("/backfill/");
    hubs_gate.forbid(&["/get_missing_events/"]);
    assert_eq!(redact(&ada, &room, &topic).await, 200);
    for _ in 0..40 {
        ada.say(&room, "More").await;
    }

    bob.join(&room, hub.name()).await;

    // The first request was the puppet's.
    let asked = || authors_gate.requests().iter().filter(|it| it.contains(&topic[1..])).count();
    eventually("the author is asked", async || (asked() > 1).then_some(())).await;
    for _ in 0..100 {
        assert_eq!(bob.content(&room, "m.room.topic").await.ok(), json!({}));
        assert!(is_interim(&bob, &room).await);
        sleep(Duration::from_millis(25)).await;
    }
    hubs_gate.release();
    scroll_back(&bob, &room).await;
    eventually("history has told", async || (!is_interim(&bob, &room).await).then_some(())).await;
    assert_eq!(bob.content(&room, "m.room.topic").await.ok(), json!({}));
}

#[tokio::test]
async fn a_topic_that_only_a_witness_has_blanked_is_shown_once_history_has_no_redaction() {
    let world = World::new();
    let ((hub, gate), author, home) =
        tokio::join!(world.gated(Speaks::PlainMatrix), world.wade(), world.wade());
    let ((ada, room), cleo, bob) =
        tokio::join!(public_room(&hub), author.user("cleo"), home.user("bob"));
    promote(&ada, &room, &cleo.id).await;
    cleo.join(&room, hub.name()).await;
    converge(&cleo, &ada, &room).await;
    ada.sees(&room, &cleo.set_topic(&room, "Soldering").await).await;
    for _ in 0..40 {
        ada.say(&room, "More").await;
    }
    blank(&gate, "m.room.topic");

    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;
    scroll_back(&bob, &room).await;

    eventually("it is shown, and final", async || {
        let is_whole = bob.content(&room, "m.room.topic").await.ok()["topic"] == "Soldering";
        (is_whole && !is_interim(&bob, &room).await).then_some(())
    })
    .await;
}

pub(super) async fn is_interim(user: &User, room: &str) -> bool {
    user.sync(None).await["rooms"]["join"][room]["org.riverbendcommons.interim_state"] == true
}

#[tokio::test]
async fn a_new_member_is_told_to_ask_again_for_an_old_message_until_our_absence_is_fetched() {
    let world = World::new();
    let ((hub, gate), home) = tokio::join!(world.gated(Speaks::PlainMatrix), world.wade());
    let ((ada, room), bob, cleo) =
        tokio::join!(public_room(&hub), home.user("bob"), home.user("cleo"));
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;
    let (secret, kept) = (ada.say(&room, "My password").await, ada.say(&room, "My hobby").await);
    bob.sees(&room, &kept).await;
    scroll_back(&bob, &room).await;
    bob.leave(&room).await;
    let member = format!("m.room.member/{}", bob.id);
    let is_out = async || ada.content(&room, &member).await.ok()["membership"] == "leave";
    eventually("Bob is out", async || is_out().await.then_some(())).await;
    assert_eq!(redact(&ada, &room, &secret).await, 200);
    for _ in 0..200 {
        ada.say(&room, "More").await;
    }
    gate.hold("/backfill/");
    cleo.join(&room, hub.name()).await;
    converge(&cleo, &ada, &room).await;

    let search = json!({ "search_categories": { "room_events": { "search_term": "password" } } });
    let (id, context) = (escape(&secret), format!("/rooms/{room}/context/{}", escape(&secret)));
    let page = async |from: &str| {
        cleo.get(&format!("/rooms/{room}/messages?dir=f&limit=1000&from={from}")).await.ok()
    };
    let (event, context, found, waiting) = tokio::join!(
        cleo.event(&room, &id),
        cleo.get(&context),
        cleo.post("/search", search),
        page("")
    );
    assert_eq!([event.status, context.status, found.status], [503; 3]);
    assert_eq!(waiting["chunk"], json!([]), "a page ends before it");
    assert_eq!(bob.event(&room, &escape(&kept)).await.ok()["content"]["body"], "My hobby");

    gate.release();
    let shown = async || Some(cleo.event(&room, &id).await).filter(|it| it.status != 503);
    assert_eq!(eventually("it is known", shown).await.ok()["content"], json!({}));
    let rest = page(waiting["end"].as_str().unwrap()).await;
    assert_eq!(texts(&rest["chunk"], "/content/body")[..2], ["My hobby", "More"]);
    assert_eq!(cleo.event(&room, &escape(&kept)).await.ok()["content"]["body"], "My hobby");
}

#[tokio::test]
async fn an_absence_that_no_server_gives_keeps_no_old_message_from_a_new_member() {
    let world = World::new();
    let ((hub, gate), home) = tokio::join!(world.gated(Speaks::PlainMatrix), world.wade());
    let ((ada, room), bob, cleo) =
        tokio::join!(public_room(&hub), home.user("bob"), home.user("cleo"));
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;
    let old = ada.say(&room, "My hobby").await;
    bob.sees(&room, &old).await;
    bob.leave(&room).await;
    for _ in 0..40 {
        ada.say(&room, "More").await;
    }
    let nothing = json!({ "origin": hub.name(), "origin_server_ts": 0, "pdus": [] });
    gate.invent("/backfill/", nothing);
    cleo.join(&room, hub.name()).await;
    converge(&cleo, &ada, &room).await;

    let shown = async || Some(cleo.event(&room, &escape(&old)).await).filter(|it| it.status != 503);
    assert_eq!(eventually("it is given up", shown).await.ok()["content"]["body"], "My hobby");
}
