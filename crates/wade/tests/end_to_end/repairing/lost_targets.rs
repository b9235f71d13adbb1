//! Before room version 11, a redaction that is redacted itself no longer names its target.

use ruma::api::federation::event::get_event;
use serde_json::{Value, json};

use crate::{
    harness::{Puppet, User, World, escape, eventually},
    joining::converge,
};

async fn redact(user: &User, room: &str, target: &str, content: Value) -> String {
    let answer = user.put(&format!("/rooms/{room}/redact/{}/1", escape(target)), content).await;
    answer.ok()["event_id"].as_str().unwrap().to_owned()
}

async fn old_room(founder: &User) -> String {
    founder.create_room(json!({ "preset": "public_chat", "room_version": "10" })).await
}

#[tokio::test]
async fn a_redaction_that_comes_stripped_takes_its_own_target_and_no_other() {
    for content in [json!({}), json!({ "reason": "A slip" })] {
        let world = World::new();
        let ((hub, gate), mut away) = tokio::join!(world.gated_wade(), world.wade());
        let (ada, bob) = tokio::join!(hub.user("ada"), away.user("bob"));
        let room = &old_room(&ada).await;
        bob.join(room, hub.name()).await;
        converge(&bob, &ada, room).await;
        let [secret, innocent] = [ada.say(room, "Secret").await, ada.say(room, "Innocent").await];
        bob.sees(room, &innocent).await;
        bob.leave(room).await;
        crate::joining::has_membership(&ada, room, &bob, "leave").await;
        away.stop().await;
        let redaction = redact(&ada, room, &secret, content).await;
        redact(&ada, room, &redaction, json!({})).await;
        for route in ["/backfill/", "/event/"] {
            let secret = secret.clone();
            gate.falsify(route, move |answer| {
                for event in answer["pdus"].as_array_mut().unwrap() {
                    event
                        .as_object_mut()
                        .unwrap()
                        .retain(|key, value| key != "redacts" || *value != secret);
                }
            });
        }

        away.set("federation.extensions", false).start().await;
        bob.join(room, hub.name()).await;

        let is_hidden = async || {
            bob.get(&format!("/rooms/{room}/messages?dir=b&limit=50")).await.ok();
            (bob.event(room, &escape(&secret)).await.body["content"] == json!({})).then_some(())
        };
        eventually("the redaction is applied", is_hidden).await;
        assert_eq!(bob.event(room, &escape(&innocent)).await.ok()["content"]["body"], "Innocent");
    }
}

#[tokio::test]
async fn a_peer_is_given_the_target_of_a_redacted_redaction_and_never_its_reason() {
    let world = World::new();
    let (hub, peer) = tokio::join!(world.wade(), Puppet::new(&world));
    let ada = hub.user("ada").await;
    let room = &old_room(&ada).await;
    peer.join(room, hub.name()).await;
    for (content, has_target) in [(json!({}), true), (json!({ "reason": "A slip" }), false)] {
        let secret = ada.say(room, "Secret").await;
        let redaction = redact(&ada, room, &secret, content).await;
        redact(&ada, room, &redaction, json!({})).await;

        let request = get_event::v1::Request::new(redaction.parse().unwrap());
        let given = &peer.ask(hub.name(), request).await.ok()["pdus"][0];

        assert_eq!((given["redacts"] == secret, &given["content"]), (has_target, &json!({})));
    }
}

/// No route names its target, and no hash can prove one.
#[tokio::test]
#[should_panic(expected = "known issue: a stripped redaction that gave a reason is not applied")]
async fn a_redaction_that_gave_a_reason_is_applied_though_it_comes_stripped() {
    let world = World::new();
    let ((hub, gate), away) =
        tokio::join!(world.gated(crate::harness::Speaks::PlainMatrix), world.wade());
    let (ada, bob) = tokio::join!(hub.user("ada"), away.user("bob"));
    let room = &old_room(&ada).await;
    bob.join(room, hub.name()).await;
    converge(&bob, &ada, room).await;
    let secret = ada.say(room, "Secret").await;
    bob.sees(room, &secret).await;
    bob.leave(room).await;
    crate::joining::has_membership(&ada, room, &bob, "leave").await;
    for (route, field) in
        [("/backfill/", "pdus"), ("/event/", "pdus"), ("/get_missing_events/", "events")]
    {
        gate.falsify(route, move |answer| {
            for event in answer[field].as_array_mut().into_iter().flatten() {
                if event.as_object_mut().unwrap().remove("redacts").is_some() {
                    event["content"] = json!({});
                }
            }
        });
    }
    redact(&ada, room, &secret, json!({ "reason": "A slip" })).await;
    let after = ada.say(room, "Afterwards").await;

    bob.join(room, hub.name()).await;

    converge(&bob, &ada, room).await;
    let history = crate::joining::scroll_back(&bob, room).await;
    bob.event(room, &escape(&after)).await.ok();
    assert!(history.contains(&"Afterwards".to_owned()), "{history:?}");
    assert!(
        !history.contains(&"Secret".to_owned()),
        "known issue: a stripped redaction that gave a reason is not applied"
    );
}
