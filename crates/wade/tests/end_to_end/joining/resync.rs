//! Partial state, and the ways out of it.

use serde_json::json;
use wade_graph::Verified;

use super::{Pen, is_partial, pdu, public_room, push};
use crate::harness::{Puppet, User, World, escape};

/// Waits for full state, which `/state` does only for a while.
async fn assert_same_state(newcomer: &User, member: &User, room: &str) {
    let is_full = |sync: &serde_json::Value| {
        let entry = sync["rooms"]["join"].get(room)?;
        (entry["org.riverbendcommons.partial_state"] != true).then_some(())
    };
    newcomer.sync_until("the room has full state", is_full).await;
    assert_eq!(newcomer.state(room).await, member.state(room).await);
}

#[tokio::test]
async fn a_newcomer_speaks_and_reads_before_it_has_the_state() {
    let world = World::new();
    let ((hub, gate), newcomer) = tokio::join!(world.gated_wade(), world.wade());
    let ((ada, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
    let unheard_of = hub.user("gus").await;
    unheard_of.join(&room, hub.name()).await;
    let parent = ada.say(&room, "Before").await;
    gate.hold("/state");

    bob.join(&room, hub.name()).await;
    ada.sees(&room, &bob.say(&room, "Hello").await).await;
    bob.sees(&room, &unheard_of.say(&room, "Welcome").await).await;
    assert!(is_partial(&bob, &room).await);
    let asked = gate.is_asked("/state_ids/").await;
    let about = asked.split(['?', '&']).find(|pair| pair.starts_with("event_id=")).unwrap();
    assert!(about.ends_with(&parent[1..]), "{asked} is not about the join's parent");

    gate.release();
    assert_same_state(&bob, &ada, &room).await;
}

#[tokio::test]
async fn a_newcomer_gets_a_senders_member_event_in_a_batch_or_else_singly() {
    for silent_route in ["/v1/event/", ".auth_events/"] {
        let world = World::new();
        let ((hub, gate), newcomer) = tokio::join!(world.gated_wade(), world.wade());
        let ((ada, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
        let unheard_of = hub.user("gus").await;
        unheard_of.join(&room, hub.name()).await;
        ada.say(&room, "Before").await;
        let other_ways = [".feed/", "/state", "/backfill/", "/get_missing_events/", "/event_auth/"];
        other_ways.into_iter().chain([silent_route]).for_each(|route| gate.hold(route));

        bob.join(&room, hub.name()).await;

        bob.sees(&room, &unheard_of.say(&room, "Welcome").await).await;
        gate.is_asked(".auth_events/").await;
    }
}

#[tokio::test]
async fn a_second_user_joins_while_the_state_is_partial() {
    let world = World::new();
    let ((hub, gate), newcomer) = tokio::join!(world.gated_wade(), world.wade());
    let (ada, room) = public_room(&hub).await;
    let (bob, cleo) = tokio::join!(newcomer.user("bob"), newcomer.user("cleo"));
    gate.hold("/state");

    tokio::join!(bob.join(&room, hub.name()), cleo.join(&room, hub.name()));
    ada.sees(&room, &bob.say(&room, "One").await).await;
    ada.sees(&room, &cleo.say(&room, "Two").await).await;

    gate.release();
    assert_same_state(&cleo, &ada, &room).await;
}

#[tokio::test]
async fn a_resync_resumes_after_a_crash() {
    let world = World::new();
    let ((hub, gate), mut newcomer) = tokio::join!(world.gated_wade(), world.wade());
    let ((ada, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
    // In so small a room the feed would bring every member.
    gate.hold(".feed/");
    gate.hold("/state/");
    bob.join(&room, hub.name()).await;
    gate.is_asked("/state/").await;

    newcomer.crash_and_restart().await;
    assert!(is_partial(&bob, &room).await);
    bob.sees(&room, &ada.say(&room, "Still there?").await).await;

    gate.release();
    assert_same_state(&bob, &ada, &room).await;
}

#[tokio::test]
async fn a_resync_moves_on_when_the_resident_dies() {
    let world = World::new();
    let ((mut hub, gate), other, newcomer) =
        tokio::join!(world.gated_wade(), world.wade(), world.wade());
    let ((ada, room), cleo, bob) =
        tokio::join!(public_room(&hub), other.user("cleo"), newcomer.user("bob"));
    cleo.join(&room, hub.name()).await;
    assert_same_state(&cleo, &ada, &room).await;
    gate.hold("/state");
    bob.join(&room, hub.name()).await;
    cleo.sees(&room, &bob.say(&room, "Hello").await).await;

    hub.kill();
    gate.release();

    assert_same_state(&bob, &cleo, &room).await;
}

#[tokio::test]
async fn a_topic_from_a_banned_user_does_not_survive_the_resync() {
    let world = World::new();
    let ((hub, gate), newcomer, rogue) =
        tokio::join!(world.gated_wade(), world.wade(), Puppet::new(&world));
    let ((ada, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
    ada.set_state(&room, "m.room.power_levels", json!({ "state_default": 0 })).await;
    let mallory = Pen::of(&rogue, &hub, &ada, &room).await;
    ada.post(&format!("/rooms/{room}/ban"), json!({ "user_id": rogue.user() })).await.ok();
    ada.say(&room, "Good riddance").await;
    gate.hold("/state");
    bob.join(&room, hub.name()).await;

    let hello = bob.say(&room, "Hello").await;
    let spam = mallory.event("m.room.topic", Some(""), json!({ "topic": "Spam" }), &hello);
    push(&rogue, &newcomer, &[pdu(&spam)]).await.ok();
    bob.sees(&room, spam.id().as_str()).await;

    gate.release();
    assert_same_state(&bob, &ada, &room).await;
    let withdrawn = bob.get(&format!("/rooms/{room}/event/{}", escape(spam.id().as_str()))).await;
    withdrawn.refused(404, "M_NOT_FOUND");
}

#[tokio::test]
async fn an_event_that_forks_from_before_the_join_is_authorized_by_the_state_there() {
    let world = World::new();
    let ((hub, gate), newcomer, rogue) =
        tokio::join!(world.gated_wade(), world.wade(), Puppet::new(&world));
    let ((ada, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
    let mallory = Pen::of(&rogue, &hub, &ada, &room).await;
    let moderate = async |action| {
        ada.post(&format!("/rooms/{room}/{action}"), json!({ "user_id": rogue.user() })).await.ok();
    };
    moderate("ban").await;
    let while_banned = ada.say(&room, "Quiet at last").await;
    moderate("unban").await;
    rogue.join(&room, hub.name()).await;
    let after_the_pardon = ada.say(&room, "Behave").await;
    ada.say(&room, "Or else").await;
    gate.hold("/state");
    bob.join(&room, hub.name()).await;

    let (bad, good) =
        (mallory.message("Bad", &while_banned), mallory.message("Good", &after_the_pardon));
    push(&rogue, &newcomer, &[pdu(&bad), pdu(&good)]).await.ok();
    bob.sees(&room, bad.id().as_str()).await;
    bob.sees(&room, good.id().as_str()).await;

    gate.release();
    assert_same_state(&bob, &ada, &room).await;
    let path = |event: &Verified| format!("/rooms/{room}/event/{}", escape(event.id().as_str()));
    bob.get(&path(&bad)).await.refused(404, "M_NOT_FOUND");
    bob.get(&path(&good)).await.ok();
}
