//! What a witness's state has stripped was redacted, whatever copy we hold and whatever the redaction has taken (ruling 26).

use ruma::api::federation::event::get_event;
use serde_json::{Value, json};

use super::{
    converge, has_membership, promote, public_room, push,
    stripped_state::{close_history, is_interim, redact},
};
use crate::harness::{Gate, Puppet, Speaks, User, World, escape, eventually};

async fn is_final(user: &User, room: &str) {
    eventually("the state is final", async || (!is_interim(user, room).await).then_some(())).await;
}

async fn talk_past_the_first_page(user: &User, room: &str) {
    for _ in 0..120 {
        user.say(room, "More").await;
    }
}

#[tokio::test]
async fn a_visitor_is_not_shown_a_topic_that_was_redacted_during_an_unfetched_absence() {
    for speaks in [Speaks::Wade, Speaks::PlainMatrix] {
        let world = World::new();
        let ((hub, gate), home) = tokio::join!(world.gated(speaks), world.wade());
        let ((ada, room), bob, cleo) =
            tokio::join!(public_room(&hub), home.user("bob"), home.user("cleo"));
        let topic = ada.set_topic(&room, "zq-secret").await;
        bob.join(&room, hub.name()).await;
        converge(&bob, &ada, &room).await;
        bob.leave(&room).await;
        has_membership(&ada, &room, &bob, "leave").await;
        assert_eq!(redact(&ada, &room, &topic).await, 200);
        talk_past_the_first_page(&ada, &room).await;
        gate.hold("/backfill/");
        gate.forbid(&["/get_missing_events/"]);

        cleo.join(&room, hub.name()).await;

        assert!(!cleo.sync(None).await.to_string().contains("zq-secret"));
        converge(&cleo, &ada, &room).await;
        assert!(
            !cleo.get(&format!("/rooms/{room}/state")).await.ok().to_string().contains("zq-secret")
        );
        cleo.leave(&room).await;
        assert_eq!(cleo.content(&room, "m.room.topic").await.ok(), json!({}));
    }
}

#[tokio::test]
async fn a_visitor_is_not_shown_an_old_topic_that_was_replaced_and_redacted_during_an_unfetched_absence()
 {
    let world = World::new();
    let ((hub, gate), home) = tokio::join!(world.gated_wade(), world.wade());
    let ((ada, room), bob, cleo) =
        tokio::join!(public_room(&hub), home.user("bob"), home.user("cleo"));
    let topic = ada.set_topic(&room, "zq-secret").await;
    talk_past_the_first_page(&ada, &room).await;
    // Pages of history are held, and a single event is not.
    gate.hold("limit=100");
    gate.forbid(&["/get_missing_events/"]);
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;
    bob.leave(&room).await;
    has_membership(&ada, &room, &bob, "leave").await;
    assert_eq!(redact(&ada, &room, &topic).await, 200);
    talk_past_the_first_page(&ada, &room).await;
    let harmless = ada.set_topic(&room, "Harmless").await;

    cleo.join(&room, hub.name()).await;

    converge(&cleo, &ada, &room).await;
    for event in [&harmless, &topic, &topic] {
        let answer = cleo.event(&room, &escape(event)).await.body;
        assert!(!answer.to_string().contains("zq-secret"), "{answer}");
    }
}

#[tokio::test]
async fn a_visitor_through_a_wade_resident_reads_no_name_that_was_redacted_in_our_absence() {
    assert_eq!(visitor_reads_a_redacted_name(Speaks::Wade).await, [false; 2]);
}

#[tokio::test]
async fn a_visitor_through_a_plain_resident_reads_no_name_that_was_redacted_in_our_absence() {
    assert_eq!(visitor_reads_a_redacted_name(Speaks::PlainMatrix).await, [false; 2]);
}

/// Whether Cleo does while she is in the room, and after she has left. The room has a name of its own, so
/// Dan's member event need not come with a join.
async fn visitor_reads_a_redacted_name(speaks: Speaks) -> [bool; 2] {
    let world = World::new();
    let ((hub, gate), home) = tokio::join!(world.gated(speaks), world.wade());
    let ((ada, room), dan, bob, cleo) =
        tokio::join!(public_room(&hub), hub.user("dan"), home.user("bob"), home.user("cleo"));
    ada.set_state(&room, "m.room.name", json!({ "name": "Weir" })).await;
    dan.join(&room, hub.name()).await;
    let (member, name) = (format!("m.room.member/{}", dan.id), "zq-secret");
    let name =
        dan.set_state(&room, &member, json!({ "membership": "join", "displayname": name })).await;
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;
    bob.leave(&room).await;
    has_membership(&ada, &room, &bob, "leave").await;
    assert_eq!(redact(&ada, &room, &name).await, 200);
    talk_past_the_first_page(&ada, &room).await;
    gate.hold("/backfill/");
    gate.forbid(&["/get_missing_events/"]);

    cleo.join(&room, hub.name()).await;

    converge(&cleo, &ada, &room).await;
    let members = cleo.get(&format!("/rooms/{room}/members")).await.ok();
    cleo.leave(&room).await;
    [members, cleo.content(&room, &member).await.ok()]
        .map(|it| it.to_string().contains("zq-secret"))
}

/// The hub gives the topic as it was, and Cleo's server has it stripped. The redaction lies beyond the history
/// that Bob's is given. Until its witnesses are heard the state is flagged, as it is while they differ.
#[tokio::test]
async fn a_newcomer_shows_no_topic_whose_redaction_only_its_resident_has_missed() {
    let world = World::new();
    let ((hub, hubs_gate), (witness, witnesses_gate), home) = tokio::join!(
        world.gated(Speaks::PlainMatrix),
        world.gated(Speaks::PlainMatrix),
        world.wade()
    );
    let ((ada, room), cleo, bob) =
        tokio::join!(public_room(&hub), witness.user("cleo"), home.user("bob"));
    promote(&ada, &room, &cleo.id).await;
    cleo.join(&room, hub.name()).await;
    let topic = ada.set_topic(&room, "zq-secret").await;
    assert_eq!(redact(&ada, &room, &topic).await, 200);
    talk_past_the_first_page(&ada, &room).await;
    cleo.sees(&room, &ada.say(&room, "Enough").await).await;
    give_the_topic_as(&hubs_gate, "/_matrix/federation/", json!({ "topic": "zq-secret" }));
    for gate in [&hubs_gate, &witnesses_gate] {
        gate.hold("/backfill/");
        gate.forbid(&["/get_missing_events/"]);
    }

    bob.join(&room, hub.name()).await;

    converge(&bob, &ada, &room).await;
    has_membership(&cleo, &room, &bob, "join").await;
    let levels = bob.content(&room, "m.room.power_levels").await.ok();
    eventually("the topic is withheld", async || {
        // The attempt has plain witnesses heard now, and not after 30 s.
        let path = format!("/rooms/{room}/state/m.room.power_levels");
        bob.put(&path, levels.clone()).await.refused(403, "M_FORBIDDEN");
        (bob.content(&room, "m.room.topic").await.ok() == json!({})).then_some(())
    })
    .await;
}

fn give_the_topic_as(gate: &Gate, route: &str, content: Value) {
    gate.falsify(route, move |answer| {
        let lists = answer.as_object_mut().into_iter().flat_map(|it| it.values_mut());
        let events = lists.filter_map(Value::as_array_mut).flatten();
        events
            .filter(|it| it["type"] == "m.room.topic")
            .for_each(|it| it["content"] = content.clone());
    });
}

#[tokio::test]
async fn a_topic_that_we_hold_is_shown_again_if_only_the_answer_to_a_rejoin_has_blanked_it() {
    for is_closed in [false, true] {
        let world = World::new();
        let ((hub, gate), home) = tokio::join!(world.gated(Speaks::PlainMatrix), world.wade());
        let ((ada, room), bob) = tokio::join!(public_room(&hub), home.user("bob"));
        if is_closed {
            close_history(&ada, &room).await;
        }
        ada.set_topic(&room, "Soldering").await;
        bob.join(&room, hub.name()).await;
        converge(&bob, &ada, &room).await;
        bob.leave(&room).await;
        has_membership(&ada, &room, &bob, "leave").await;
        talk_past_the_first_page(&ada, &room).await;
        give_the_topic_as(&gate, "/send_join/", json!({}));

        bob.join(&room, hub.name()).await;

        converge(&bob, &ada, &room).await;
        is_final(&bob, &room).await;
        assert_eq!(bob.content(&room, "m.room.topic").await.ok()["topic"], "Soldering");
    }
}

#[tokio::test]
async fn a_newcomer_shows_no_redacted_state_that_a_member_pushes_whole() {
    for speaks in [Speaks::Wade, Speaks::PlainMatrix] {
        let world = World::new();
        let ((hub, gate), home, member) =
            tokio::join!(world.gated(speaks), world.wade(), Puppet::new(&world));
        let ((ada, room), bob) = tokio::join!(public_room(&hub), home.user("bob"));
        member.join(&room, hub.name()).await;
        let name = json!({ "membership": "join", "displayname": "zq-secret" });
        let name = ada.set_state(&room, &format!("m.room.member/{}", ada.id), name).await;
        let mut copies = Vec::new();
        for event in [name, ada.set_topic(&room, "zq-secret").await] {
            let request = get_event::v1::Request::new(event.as_str().try_into().unwrap());
            copies.push(member.ask(hub.name(), request).await.ok()["pdus"][0].take());
            let path = format!("/rooms/{room}/redact/{0}/{0}", escape(&event));
            ada.put(&path, json!({})).await.ok();
        }
        talk_past_the_first_page(&ada, &room).await;
        gate.hold("/backfill/");
        gate.forbid(&["/get_missing_events/"]);
        bob.join(&room, hub.name()).await;
        converge(&bob, &ada, &room).await;
        is_final(&bob, &room).await;

        push(&member, &home, &copies).await.ok();

        let state = async || bob.get(&format!("/rooms/{room}/state")).await.ok().to_string();
        assert!(!state().await.contains("zq-secret"));
        is_final(&bob, &room).await;
        assert!(!state().await.contains("zq-secret"));
    }
}

/// Gives Bob's join, and the room of version 8 which he has entered as a member of another.
async fn restricted_join(ada: &User, bob: &User) -> (String, String) {
    let space = ada.create_public_room().await;
    let allow = json!([{ "type": "m.room_membership", "room_id": space }]);
    let content = json!({ "join_rule": "restricted", "allow": allow });
    let rules = json!([{ "type": "m.room.join_rules", "content": content }]);
    let room = ada.create_room(json!({ "room_version": "8", "initial_state": rules })).await;
    for room in [&space, &room] {
        bob.post(&format!("/join/{room}"), json!({})).await.ok();
    }
    (ada.state(&room).await[&("m.room.member".to_owned(), bob.id.clone())].clone(), room)
}

#[tokio::test]
async fn a_newcomer_to_a_room_of_version_8_counts_a_redacted_restricted_join() {
    for (speaks, renames) in
        [Speaks::Wade, Speaks::PlainMatrix].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let world = World::new();
        let ((hub, _gate), mut home) = tokio::join!(world.gated(speaks), world.wade());
        let (ada, bob, cleo) = tokio::join!(hub.user("ada"), hub.user("bob"), home.user("cleo"));
        let (join, room) = restricted_join(&ada, &bob).await;
        assert_eq!(redact(&ada, &room, &join).await, 200);
        if renames {
            let name = json!({ "membership": "join", "displayname": "Robert" });
            bob.set_state(&room, &format!("m.room.member/{}", bob.id), name).await;
        }
        ada.act(&room, "invite", &cleo).await.ok();

        cleo.join(&room, hub.name()).await;

        converge(&cleo, &ada, &room).await;
        cleo.sees(&room, &bob.say(&room, "Hello").await).await;
        home.crash_and_restart().await;
        cleo.sees(&room, &bob.say(&room, "Again").await).await;
        is_final(&cleo, &room).await;
    }
}
