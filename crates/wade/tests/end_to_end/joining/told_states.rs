//! The states that a scroll needs are asked for once, however many pages and tries need them.

use std::{
    collections::BTreeSet,
    sync::atomic::{AtomicUsize, Ordering},
};

use serde_json::json;

use super::{Pen, converge, pdu, promote, public_room, push, scroll_back};
use crate::harness::{Puppet, World};

/// Bob scrolls back along two long branches, in a room that has had the `settings` of history
/// visibility. The hub's second answer for a state is lost on him, and he may ask for that one again.
async fn a_scroll_asks_once_for_each_state(settings: &[&str]) {
    let world = World::new();
    let ((hub, gate), newcomer, puppet) =
        tokio::join!(world.gated_wade(), world.wade(), Puppet::new(&world));
    let ((ada, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
    for setting in settings {
        let content = json!({ "history_visibility": setting });
        ada.set_state(&room, "m.room.history_visibility", content).await;
    }
    promote(&ada, &room, puppet.user().as_str()).await;
    let pen = Pen::of(&puppet, &hub, &ada, &room).await;
    let fork = ada.say(&room, "Hello").await;

    // Where the setting has varied, a state is needed where the stored ancestors of a page break off.
    // The newcomer holds all changes of state, so with those every page leads back to the first two.
    let (mut ids, mut said) = (vec![fork.clone(), fork], vec!["Hello".to_owned()]);
    for first in (1100..1350).step_by(50) {
        let pdus = Vec::from_iter((first..first + 50).map(|depth: u64| {
            let (body, parent) = (depth.to_string(), &ids[ids.len() - 2]);
            let pen = pen.clone().at_depth(depth);
            let state_key = (!settings.is_empty()).then_some(body.as_str());
            let event = pen.event("org.example.note", state_key, json!({ "body": body }), parent);
            ids.push(event.id().to_string());
            said.push(body);
            pdu(&event)
        }));
        push(&puppet, &hub, &pdus).await.ok();
    }
    for last in &ids[ids.len() - 2..] {
        ada.sees(&room, last).await;
    }
    for _ in 0..30 {
        ada.say(&room, "Later").await;
        said.push("Later".to_owned());
    }
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;
    let answers = AtomicUsize::new(0);
    gate.tamper("/state_ids/", move |answer| {
        if answers.fetch_add(1, Ordering::Relaxed) == 1 {
            answer.clear();
        }
    });

    assert_eq!(scroll_back(&bob, &room).await, said);

    let requests = gate.requests().into_iter().filter(|it| it.contains("/state_ids/"));
    let asked = Vec::from_iter(requests.filter_map(|request| {
        ids.iter().position(|id| request.contains(id.trim_start_matches('$')))
    }));
    let states = BTreeSet::from_iter(&asked).len();
    assert!(states >= 2 && asked.len() <= states + 1, "{asked:?}");
}

#[tokio::test]
async fn a_state_that_says_who_may_read_is_not_asked_for_again_at_each_page() {
    a_scroll_asks_once_for_each_state(&["joined", "shared"]).await;
}

#[tokio::test]
async fn the_branches_that_a_failed_try_has_checked_are_not_checked_again() {
    a_scroll_asks_once_for_each_state(&[]).await;
}
