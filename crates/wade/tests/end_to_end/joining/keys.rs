//! Signatures and keys that are wrong, late, or only to be had second-hand.

use std::{
    future::pending,
    time::{Duration, Instant},
};

use axum::{Router, routing::any};
use futures_util::future::join_all;
use serde_json::json;
use wade_graph::Identity;

use super::{Pen, converge, pdu, promote, public_room, push, scroll_back, state_ids};
use crate::harness::{Puppet, Server, Speaks, World, escape, eventually, key_document};

#[tokio::test]
async fn a_copy_with_a_bad_signature_does_not_keep_out_the_good_one() {
    let world = World::new();
    let (hub, puppet, relay) = tokio::join!(world.wade(), Puppet::new(&world), Puppet::new(&world));
    let (ada, room) = public_room(&hub).await;
    let pen = Pen::of(&puppet, &hub, &ada, &room).await;
    let parent = ada.say(&room, "First").await;
    let event = pen.message("Genuine", &parent);
    let mut spoiled = pdu(&event);
    spoiled["signatures"] = pdu(&pen.message("Other", &parent))["signatures"].take();

    let report = push(&relay, &hub, &[spoiled]).await.ok();
    assert!(report["pdus"][event.id().as_str()]["error"].is_string());
    push(&puppet, &hub, &[pdu(&event)]).await.ok();

    assert_eq!(scroll_back(&ada, &room).await, ["First", "Genuine"]);
}

#[tokio::test]
async fn a_member_cannot_speak_for_a_dead_moderator_by_vouching_for_a_key() {
    let world = World::new();
    let ((hub, gate), mut doomed, newcomer, (rogue, rogues_gate)) =
        tokio::join!(world.gated_wade(), world.wade(), world.trusting_wade(), world.gated_wade());
    let ((ada, room), bob, dan, mallory) = tokio::join!(
        public_room(&hub),
        newcomer.user("bob"),
        doomed.user("dan"),
        rogue.user("mallory")
    );
    dan.join(&room, hub.name()).await;
    promote(&ada, &room, &dan.id).await;
    mallory.join(&room, hub.name()).await;
    doomed.kill();
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;

    let invented = Identity::from_seed(doomed.name().parse().unwrap(), "new".into(), &[9; 32]);
    let document = key_document(&invented);
    rogues_gate.falsify("/key/v2/query", move |answer| answer["server_keys"] = json!([document]));
    let cites = [("m.room.power_levels", ""), ("m.room.member", &dan.id)];
    let auth_events = state_ids(&ada, &room, &cites).await;
    let forger = Pen {
        identity: &invented,
        sender: dan.id.clone(),
        room: room.clone(),
        auth_events,
        depth: 1000,
        date: None,
    };
    let forged = forger.message("Forged", &bob.say(&room, "Hello").await);
    let key_queries = || gate.requests().iter().filter(|line| line.contains("/query")).count();
    let before = key_queries();
    push(&Puppet::in_place_of(&world, &rogue), &newcomer, &[pdu(&forged)]).await.ok();
    eventually("the key is sought again", async || (key_queries() > before + 1).then_some(()))
        .await;

    bob.event(&room, &escape(forged.id().as_str())).await.refused(404, "M_NOT_FOUND");
    assert!(rogues_gate.requests().iter().all(|line| !line.contains("/query")));
}

#[tokio::test]
async fn a_dead_server_whose_key_nobody_has_neither_fails_a_join_nor_keeps_the_room_partial() {
    let silent = Router::new().fallback(any(pending::<()>));
    for (speaks, has_last_word) in
        [(Speaks::Wade, false), (Speaks::Wade, true), (Speaks::PlainMatrix, false)]
    {
        let world = World::new();
        let ((hub, gate), (gone, gones_gate), notary) =
            tokio::join!(world.gated(speaks), world.gated_wade(), world.site(silent.clone()));
        let ((ada, room), dan, deb) =
            tokio::join!(public_room(&hub), gone.user("dan"), gone.user("deb"));
        for user in [&dan, &deb] {
            user.join(&room, hub.name()).await;
        }
        // The join itself is to rest on what the dead server has signed.
        let levels = json!({ "users": { &dan.id: 100 } });
        dan.sees(&room, &ada.set_state(&room, "m.room.power_levels", levels).await).await;
        converge(&dan, &ada, &room).await;
        let levels = json!({ "users": { &dan.id: 100 }, "ban": 60 });
        ada.sees(&room, &dan.set_state(&room, "m.room.power_levels", levels).await).await;
        if !has_last_word {
            ada.say(&room, "Welcome").await;
        }
        gones_gate.hold("/");
        gate.falsify("/key/v2/query", |answer| answer["server_keys"] = json!([]));
        let mut newcomer = Server::new(&world);
        newcomer.set("federation.notaries", [notary]).start().await;
        let (bob, began) = (newcomer.user("bob").await, Instant::now());

        bob.join(&room, hub.name()).await;

        assert!(began.elapsed() < Duration::from_secs(3), "the join took {:?}", began.elapsed());
        ada.sees(&room, &bob.say(&room, "Hello").await).await;
        converge(&bob, &ada, &room).await;
    }
}

#[tokio::test]
async fn history_has_a_dead_servers_changes_of_state_if_a_witness_has_its_key() {
    let world = World::new();
    let (hub, mut gone, newcomer) = tokio::join!(world.wade(), world.wade(), world.trusting_wade());
    let ((ada, room), dan, bob) =
        tokio::join!(public_room(&hub), gone.user("dan"), newcomer.user("bob"));
    promote(&ada, &room, &dan.id).await;
    dan.join(&room, hub.name()).await;
    converge(&dan, &ada, &room).await;
    let replaced = dan.set_topic(&room, "Old").await;
    ada.sees(&room, &replaced).await;
    gone.kill();
    ada.set_topic(&room, "New").await;
    // More than a joiner fetches.
    for _ in 0..30 {
        ada.say(&room, "Time passes").await;
    }
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;

    scroll_back(&bob, &room).await;

    bob.event(&room, &escape(&replaced)).await.ok();
}

#[tokio::test]
async fn a_room_is_joined_through_a_resident_that_never_met_its_dead_founder() {
    let world = World::new();
    let (mut founder, elder, resident, newcomer) =
        tokio::join!(world.wade(), world.wade(), world.wade(), world.wade());
    let ((ada, room), eve, rex, bob) = tokio::join!(
        public_room(&founder),
        elder.user("eve"),
        resident.user("rex"),
        newcomer.user("bob")
    );
    eve.join(&room, founder.name()).await;
    ada.set_state(&room, "m.room.power_levels", json!({ "users": { &eve.id: 100 } })).await;
    converge(&eve, &ada, &room).await;
    eve.set_state(&room, "m.room.power_levels", json!({ "users": { &eve.id: 100 }, "ban": 60 }))
        .await;
    founder.kill();
    rex.join(&room, elder.name()).await;
    converge(&rex, &eve, &room).await;

    bob.join(&room, resident.name()).await;

    converge(&bob, &eve, &room).await;
}

#[tokio::test]
async fn a_room_with_three_servers_in_ten_gone_reaches_full_state_with_or_without_a_notary() {
    let world = World::new();
    let ((hub, gate), mut members) =
        tokio::join!(world.gated_wade(), join_all((0..9).map(|_| world.wade())));
    let (ada, room) = public_room(&hub).await;
    let users = join_all(members.iter().map(|server| server.user("dan"))).await;
    for dan in &users {
        dan.join(&room, hub.name()).await;
    }
    // Much of the state is to rest on what a dead server has signed.
    promote(&ada, &room, &users[0].id).await;
    converge(&users[0], &ada, &room).await;
    ada.sees(&room, &users[0].set_topic(&room, "Last words").await).await;
    converge(&users[8], &ada, &room).await;
    members[..3].iter_mut().for_each(Server::kill);

    let alone = world.wade().await;
    let bob = alone.user("bob").await;
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;

    // The only witness that is left has no keys to give, however it is asked.
    gate.falsify("/key/v2/query", |answer| answer["server_keys"] = json!([]));
    let mut advised = Server::new(&world);
    advised.set("federation.notaries", [members[8].name()]).set("federation.extensions", false);
    advised.start().await;
    let cleo = advised.user("cleo").await;
    cleo.join(&room, hub.name()).await;
    converge(&cleo, &ada, &room).await;
}

/// The resident has the dead moderator's key only from a notary, so it does not pass it on.
#[tokio::test]
async fn a_notary_that_never_answers_neither_fails_a_join_nor_keeps_the_room_partial() {
    let world = World::new();
    let (mut founder, (notary, notarys_gate)) = tokio::join!(world.wade(), world.gated_wade());
    let advised = || {
        let mut server = Server::new(&world);
        server.set("federation.notaries", [notary.name()]);
        server.started()
    };
    let (resident, newcomer) = tokio::join!(advised(), advised());
    let ((ada, room), eve, rex, bob) = tokio::join!(
        public_room(&founder),
        notary.user("eve"),
        resident.user("rex"),
        newcomer.user("bob")
    );
    eve.join(&room, founder.name()).await;
    converge(&eve, &ada, &room).await;
    founder.kill();
    rex.join(&room, notary.name()).await;
    converge(&rex, &eve, &room).await;
    notarys_gate.hold("/key/v2/query");

    bob.join(&room, resident.name()).await;

    rex.sees(&room, &bob.say(&room, "Hello").await).await;
    converge(&bob, &rex, &room).await;
}
