use futures_util::future::join_all;
use serde_json::{Value, json, value::to_raw_value};
use wade_graph::{RoomVersion, Unverified};

use crate::{
    harness::{PolicyServer, Puppet, World, eventually, texts},
    joining::{Pen, converge, is_partial, pdu, promote, public_room, push, scroll_back},
};

fn id_of(pdu: &Value) -> String {
    Unverified::parse(RoomVersion::V12, &to_raw_value(pdu).unwrap()).unwrap().id().to_string()
}

#[tokio::test]
async fn a_newcomer_has_its_events_signed_from_the_first_and_nobody_asks_twice() {
    let world = World::new();
    let ((hub, gate), home, policy) =
        tokio::join!(world.gated_wade(), world.wade(), PolicyServer::new(&world));
    let ((ada, room), bob, cy) = tokio::join!(public_room(&hub), home.user("bob"), hub.user("cy"));
    let named = policy.take_charge_of(&room, &ada).await;
    promote(&ada, &room, &bob.id).await;
    gate.hold("/state");
    bob.join(&room, hub.name()).await;

    let hello = bob.say(&room, "Hello").await;
    let refusal = bob.try_say(&room, "Cheap spam").await.refused(400, "M_FORBIDDEN");
    assert!(refusal["error"].as_str().unwrap().contains("That looks like spam"));
    assert!(is_partial(&bob, &room).await);
    ada.sees(&room, &hello).await;
    gate.release();
    converge(&bob, &ada, &room).await;
    let join = &ada.state(&room).await[&("m.room.member".to_owned(), bob.id.clone())];
    assert_eq!([&named, join, &hello].map(|event| policy.times_asked(event)), [0, 1, 1]);

    // A repeat makes no second event, and events that are sent at once still form one line.
    let path = format!("/rooms/{room}/send/m.room.message/1");
    let twins = join_all([(); 2].map(|()| bob.put(&path, json!({ "body": "Twice" })))).await;
    let twins = Vec::from_iter(twins.into_iter().map(|answer| answer.text("event_id")));
    assert_eq!((&twins[0], policy.times_asked(&twins[0])), (&twins[1], 1));
    let mut depths = Vec::new();
    for id in join_all([(); 5].map(|()| bob.say(&room, "Burst"))).await {
        let is_it = |pdu: &Value| id_of(pdu) == id;
        depths.push(
            policy.puppet.is_pushed(is_it).await.into_iter().find(is_it).unwrap()["depth"].as_u64(),
        );
    }
    depths.sort();
    assert!(depths.is_sorted_by(|a, b| a < b), "{depths:?}");

    // Memberships are checked too, whichever way they come.
    bob.put(&format!("/profile/{}/displayname", bob.id), json!({ "displayname": "spam" }))
        .await
        .ok();
    assert_eq!(
        bob.content(&room, &format!("m.room.member/{}", bob.id)).await.text("displayname"),
        "bob"
    );
    let invite = json!({ "user_id": cy.id, "reason": "spam" });
    bob.post(&format!("/rooms/{room}/invite"), invite).await.refused(400, "M_FORBIDDEN");
    assert!(cy.sync(None).await["rooms"]["invite"].get(&room).is_none());
    let spammer = world.wade().await;
    spammer.user("spam").await.try_join(&room, hub.name()).await.refused(400, "M_FORBIDDEN");
}

#[tokio::test]
async fn an_unsigned_event_is_shown_only_if_the_policy_server_signs_it_and_counts_either_way() {
    let world = World::new();
    let (mut hub, policy, rogue) =
        tokio::join!(world.wade(), PolicyServer::new(&world), Puppet::new(&world));
    let (ada, room) = public_room(&hub).await;
    let pen = Pen::of(&rogue, &hub, &ada, &room).await;
    let named = policy.take_charge_of(&room, &ada).await;

    let spam = pen.message("Plain spam", &named);
    let forged = pen.message("Forged spam", spam.id().as_str());
    let mut with_false_signature = pdu(&forged);
    with_false_signature["signatures"][policy.puppet.name()] =
        json!({ "ed25519:policy_server": "A".repeat(86) });
    let content = json!({ "membership": "join", "displayname": "spam" });
    let member = pen.clone().citing_join_rules(&ada).await;
    let rename =
        member.event("m.room.member", Some(rogue.user().as_str()), content, forged.id().as_str());
    let honest = pen.message("Honest", rename.id().as_str());
    // This one waits for its parent, through a crash.
    let parent = pen.message("Late", honest.id().as_str());
    let early = pen.message("Early spam", parent.id().as_str());
    let last = pen.message("Last", early.id().as_str());
    push(
        &rogue,
        &hub,
        &[pdu(&spam), with_false_signature, pdu(&rename), pdu(&honest), pdu(&early)],
    )
    .await
    .ok();
    hub.crash_and_restart().await;
    push(&rogue, &hub, &[pdu(&parent), pdu(&last)]).await.ok();

    ada.sees(&room, last.id().as_str()).await;
    assert_eq!(ada.history(&room).await, ["Honest", "Late", "Last"]);
    let timeline = &ada.sync(None).await["rooms"]["join"][&room]["timeline"]["events"];
    assert!(!texts(timeline, "/event_id").contains(&rename.id().to_string()));
    assert_eq!(
        ada.content(&room, &format!("m.room.member/{}", rogue.user())).await.text("displayname"),
        "spam"
    );
}

#[tokio::test]
async fn a_silent_policy_server_holds_up_no_transaction_and_the_room_can_be_rid_of_it() {
    let world = World::new();
    let (hub, policy, peer) =
        tokio::join!(world.wade(), PolicyServer::new(&world), Puppet::new(&world));
    let (ada, room) = public_room(&hub).await;
    let pen = Pen::of(&peer, &hub, &ada, &room).await;
    ada.set_state(&room, "m.room.policy", policy.policy()).await;
    ada.say(&room, "No spam filter until it has joined").await;
    let named = policy.take_charge_of(&room, &ada).await;

    policy.set_silent(true);
    push(&peer, &hub, &[pdu(&pen.message("Unsigned", &named))]).await.ok();
    ada.set_state(&room, "m.room.policy", json!({})).await;
    ada.say(&room, "Free to spam").await;
    assert_eq!(ada.history(&room).await, ["No spam filter until it has joined", "Free to spam"]);
}

#[tokio::test]
async fn a_signature_under_another_key_is_no_signature_and_keeps_nobody_from_leaving() {
    let world = World::new();
    let (hub, policy, other) =
        tokio::join!(world.wade(), PolicyServer::new(&world), PolicyServer::new(&world));
    let (ada, room) = public_room(&hub).await;
    policy.take_charge_of(&room, &ada).await;
    let mut rotated = policy.policy();
    rotated["public_keys"] = other.policy()["public_keys"].take();
    ada.set_state(&room, "m.room.policy", rotated).await;

    ada.try_say(&room, "Hello").await.refused(502, "M_UNKNOWN");
    ada.leave(&room).await;
}

#[tokio::test]
async fn a_policy_server_that_the_acl_shuts_out_is_shown_nothing_more() {
    let world = World::new();
    let (hub, policy) = tokio::join!(world.wade(), PolicyServer::on_another_host(&world));
    let (ada, room) = public_room(&hub).await;
    policy.take_charge_of(&room, &ada).await;
    assert_eq!(policy.times_asked(&ada.say(&room, "Hello").await), 1);

    ada.set_state(&room, "m.room.server_acl", json!({ "allow": ["127.0.0.1"] })).await;

    assert_eq!(policy.times_asked(&ada.say(&room, "It has gone bad").await), 0);
}

#[tokio::test]
#[should_panic(expected = "known issue: a policy server is asked about an outsider's event")]
async fn an_outsider_cannot_have_us_ask_the_policy_server() {
    let world = World::new();
    let (hub, policy, outsider) =
        tokio::join!(world.wade(), PolicyServer::new(&world), Puppet::new(&world));
    let (ada, room) = public_room(&hub).await;
    let named = policy.take_charge_of(&room, &ada).await;
    let pen = Pen::forging(&outsider.identity, outsider.user().as_str(), &ada, &room).await;

    // We wait only 3 s for an answer, so on a busy machine a question may never be sent.
    for number in 0..20 {
        let junk = pen.message(&number.to_string(), &named);
        _ = push(&outsider, &hub, &[pdu(&junk)]).await;
        let is_asked = policy.times_asked(junk.id().as_str()) > 0;
        assert!(!is_asked, "known issue: a policy server is asked about an outsider's event");
    }
}

#[tokio::test]
async fn history_lacks_what_the_policy_server_refuses_and_it_is_shown_nothing_older_than_the_policy()
 {
    let world = World::new();
    let (hub, home, policy, rogue) =
        tokio::join!(world.wade(), world.wade(), PolicyServer::new(&world), Puppet::new(&world));
    let ((ada, room), bob) = tokio::join!(public_room(&hub), home.user("bob"));
    let pen = Pen::of(&rogue, &hub, &ada, &room).await;
    let older = ada.say(&room, "We need a spam filter").await;
    let spam = pen.message("Plain spam", &policy.take_charge_of(&room, &ada).await);
    let honest = pen.at_depth(1001).message("Honest", spam.id().as_str());
    push(&rogue, &hub, &[pdu(&spam), pdu(&honest)]).await.ok();
    for number in 0..25 {
        ada.set_topic(&room, &number.to_string()).await;
    }
    bob.join(&room, hub.name()).await;

    bob.event(&room, spam.id().as_str()).await.refused(404, "M_NOT_FOUND");
    assert_eq!(scroll_back(&bob, &room).await, ["We need a spam filter", "Honest"]);
    assert_eq!(policy.times_asked(&older), 0);
}

#[tokio::test]
async fn a_new_name_arrives_though_the_policy_server_at_first_gives_no_verdict() {
    let world = World::new();
    let (hub, policy) = tokio::join!(world.wade(), PolicyServer::new(&world));
    let (ada, room) = public_room(&hub).await;
    policy.take_charge_of(&room, &ada).await;
    let (path, member) =
        (format!("/profile/{}/displayname", ada.id), format!("m.room.member/{}", ada.id));

    for status in [429, 503, 401, 404] {
        let name = format!("Ada {status}");
        policy.fail_once(status);
        ada.put(&path, json!({ "displayname": name })).await.ok();

        let has_it =
            async || (ada.content(&room, &member).await.text("displayname") == name).then_some(());
        eventually(&format!("the room has {name}"), has_it).await;
    }
}
