//! A second-hand key is contradicted by its owner, who may or may not be telling the truth.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::SeqCst},
};

use ruma::{CanonicalJsonObject, signatures::hash_and_sign_event};
use serde_json::{Value, json};
use wade_graph::{Identity, RoomVersion};

use super::{Pen, converge, pdu, promote, public_room, push, state_ids};
use crate::harness::{Puppet, Server, World, escape, eventually, key_document};

/// Another key under the same ID as the server's own.
fn double_of(server: &Server) -> Identity {
    let version = server.identity().key_pair.version().to_owned();
    Identity::from_seed(server.name().parse().unwrap(), version, &[9; 32])
}

fn sign_anew(pdus: &mut Value, forger: &Identity) {
    let (name, rules) = (forger.server_name.as_str(), RoomVersion::V12.rules());
    for pdu in pdus.as_array_mut().unwrap().iter_mut().filter(|p| p["signatures"][name].is_object())
    {
        let mut event: CanonicalJsonObject = serde_json::from_value(pdu.take()).unwrap();
        hash_and_sign_event(name, &forger.key_pair, &mut event, &rules.redaction).unwrap();
        *pdu = json!(event);
    }
}

#[tokio::test]
async fn a_forgery_is_withdrawn_when_the_keys_owner_returns_and_its_true_events_stay() {
    let world = World::new();
    let ((hub, liar), (honest, witness), mut absent, newcomer) =
        tokio::join!(world.gated_wade(), world.gated_wade(), world.wade(), world.trusting_wade());
    let ((ada, room), bob, cleo, dan) = tokio::join!(
        public_room(&hub),
        newcomer.user("bob"),
        honest.user("cleo"),
        absent.user("dan")
    );
    for moderator in [&cleo, &dan] {
        moderator.join(&room, hub.name()).await;
        promote(&ada, &room, &moderator.id).await;
    }
    let welcome = ada.say(&room, "Welcome").await;
    cleo.sees(&room, &welcome).await;
    converge(&dan, &ada, &room).await;
    absent.kill();
    let false_key = Arc::new(double_of(&absent));
    let (document, forger) = (key_document(&false_key), false_key.clone());
    witness.falsify("/key/v2/query", |answer| answer["server_keys"] = json!([]));
    liar.falsify("/key/v2/query", move |answer| answer["server_keys"] = json!([document]));
    let cites = [("m.room.power_levels", ""), ("m.room.member", &dan.id)];
    let auth_events = state_ids(&ada, &room, &cites).await;
    let pen = Pen {
        identity: &false_key,
        sender: dan.id.clone(),
        room: room.clone(),
        auth_events,
        depth: 1000,
        date: None,
    };
    let true_name = state_ids(&ada, &room, &[("m.room.name", "")]).await.remove(0);
    let false_name = pen.event("m.room.name", Some(""), json!({ "name": "Forged" }), &welcome);
    let (id, copy) = (json!(false_name.id()), pdu(&false_name));
    liar.falsify("/state_ids/", move |answer| {
        let ids = answer["pdu_ids"].as_array_mut().into_iter().flatten();
        ids.filter(|listed| **listed == true_name).for_each(|listed| *listed = id.clone());
    });
    liar.falsify("/state/", move |answer| {
        sign_anew(&mut answer["pdus"], &forger);
        sign_anew(&mut answer["auth_chain"], &forger);
        answer["pdus"].as_array_mut().unwrap().push(copy.clone());
    });
    bob.join(&room, hub.name()).await;
    let name = ("m.room.name".to_owned(), String::new());
    // The honest witness has no key to contradict the false one, but its state lacks the event.
    assert_eq!(bob.state(&room).await[&name], ada.state(&room).await[&name]);

    let hello = bob.say(&room, "Hello").await;
    let forged = pen.event("m.room.topic", Some(""), json!({ "topic": "Forged" }), &hello);
    push(&Puppet::in_place_of(&world, &hub), &newcomer, &[pdu(&forged)]).await.ok();
    bob.sees(&room, forged.id().as_str()).await;

    absent.start().await;
    dan.sees(&room, &hello).await;
    bob.sees(&room, &dan.say(&room, "I am back").await).await;

    converge(&bob, &cleo, &room).await;
    bob.event(&room, &escape(forged.id().as_str())).await.refused(404, "M_NOT_FOUND");
}

#[tokio::test]
async fn an_owner_cannot_unsay_its_events_by_publishing_another_key_under_the_same_id() {
    let world = World::new();
    let ((hub, witness), (fickle, gate), newcomer) =
        tokio::join!(world.gated_wade(), world.gated_wade(), world.wade());
    let ((ada, room), bob, dan) =
        tokio::join!(public_room(&hub), newcomer.user("bob"), fickle.user("dan"));
    dan.join(&room, hub.name()).await;
    ada.say(&room, "Welcome").await;
    let (document, is_back) = (key_document(&double_of(&fickle)), Arc::new(AtomicBool::new(false)));
    let answers = is_back.clone();
    gate.falsify("/key/v2/server", move |answer| {
        *answer = if answers.load(SeqCst) { document.clone() } else { json!({}) };
    });
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;

    let questions = || witness.requests().iter().filter(|line| line.contains("/event/")).count();
    let before = questions();
    is_back.store(true, SeqCst);
    let fickle = Puppet::in_place_of(&world, &fickle);
    let audited_twice = async || {
        push(&fickle, &newcomer, &[]).await.refused(401, "M_UNAUTHORIZED");
        (questions() >= before + 2).then_some(())
    };
    eventually("the witness is asked in a second pass", audited_twice).await;

    assert_eq!(bob.state(&room).await, ada.state(&room).await);
}

/// As after a fresh install with a fixed key ID. In the second story our join itself rests on its events.
#[tokio::test]
async fn a_server_with_a_new_key_under_its_old_id_neither_fails_a_join_nor_keeps_the_room_partial()
{
    for is_moderator in [false, true] {
        let world = World::new();
        let (hub, (fickle, gate), newcomer) =
            tokio::join!(world.wade(), world.gated_wade(), world.wade());
        let ((ada, room), bob, dan) =
            tokio::join!(public_room(&hub), newcomer.user("bob"), fickle.user("dan"));
        dan.join(&room, hub.name()).await;
        if is_moderator {
            let mut levels = json!({ "users": { &dan.id: 100 } });
            dan.sees(&room, &ada.set_state(&room, "m.room.power_levels", levels.clone()).await)
                .await;
            converge(&dan, &ada, &room).await;
            levels["ban"] = 60.into();
            ada.sees(&room, &dan.set_state(&room, "m.room.power_levels", levels).await).await;
        }
        ada.say(&room, "Welcome").await;
        let document = key_document(&double_of(&fickle));
        gate.falsify("/key/v2/server", move |answer| *answer = document.clone());

        bob.join(&room, hub.name()).await;

        converge(&bob, &ada, &room).await;
    }
}
