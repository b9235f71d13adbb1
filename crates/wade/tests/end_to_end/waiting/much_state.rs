//! A room with much state beside its members is joined as quickly as any other.

use std::sync::{Arc, Mutex};

use serde_json::json;

use crate::{
    harness::World,
    joining::{converge, is_partial},
};

#[tokio::test]
async fn a_join_does_not_wait_for_a_thousand_rules_of_a_ban_list() {
    let world = World::new();
    let ((hub, gate), newcomer) = tokio::join!(world.gated_wade(), world.wade());
    let (ada, bob) = tokio::join!(hub.user("ada"), newcomer.user("bob"));
    let rule = |number| {
        let content = json!({ "entity": format!("spam{number}.test"), "recommendation": "m.ban" });
        json!({ "type": "m.policy.rule.server", "state_key": format!("{number}"), "content": content })
    };
    let rules = Vec::from_iter((0..1000).map(rule));
    let options = json!({ "preset": "public_chat", "name": "Bans", "initial_state": rules });
    let room = ada.create_room(options).await;
    for _ in 0..20 {
        ada.say(&room, "Up to date").await;
    }
    let sent = Arc::new(Mutex::new(0));
    let count = sent.clone();
    gate.falsify("/send_join/", move |it| {
        *count.lock().unwrap() = it["state"].as_array().unwrap().len()
    });
    gate.hold("/state");

    bob.join(&room, hub.name()).await;

    assert!(*sent.lock().unwrap() < 20, "the join came with {sent:?} events");
    ada.sees(&room, &bob.say(&room, "Hello").await).await;
    assert_eq!(bob.content(&room, "m.room.name").await.text("name"), "Bans");
    assert!(is_partial(&bob, &room).await);
    // A rule that was left out is waited for, and never said not to exist.
    let (rule, ()) = tokio::join!(bob.content(&room, "m.policy.rule.server/7"), async {
        gate.is_asked("/state_ids/").await;
        bob.say(&room, "Still loading").await;
        gate.release();
    });
    assert_eq!(rule.text("entity"), "spam7.test");
    converge(&bob, &ada, &room).await;
    let requests = gate.requests();
    assert!(
        requests.len() < 100 && !requests.iter().any(|it| it.contains("/state/")),
        "{requests:?}"
    );
}
