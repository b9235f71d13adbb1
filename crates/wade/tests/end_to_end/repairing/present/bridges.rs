//! A bridge gets each message that clients were shown ahead of a gap once, whatever becomes of the gap.

use serde_json::json;

use super::Scene;
use crate::{
    harness::Puppet,
    joining::{Pen, converge, pdu, push},
};

#[tokio::test]
async fn a_message_whose_verdict_was_given_up_does_not_reach_the_bridge_again_when_that_comes() {
    let mut scene = Scene::new().await;
    let member = Puppet::new(&scene.world).await;
    let pen = Pen::of(&member, &scene.hub.server, &scene.hub.user, &scene.room).await;
    let fork = scene.ada_hears("Last orders").await;
    for member in [&scene.home, &scene.deputy] {
        converge(&member.user, &scene.hub.user, &scene.room).await;
    }
    scene.night().await;
    member.serve_no_events();
    let parent = pen.message("Parent", &fork);
    let orphan = pen.at_depth(100).message("Orphan", parent.id().as_str());
    let lie = json!([pdu(&orphan)]);
    scene.deputy.gate.hold(".present/");
    scene.hub.gate.falsify(".present/", move |answer| answer["pdus"] = lie.clone());
    scene.home.server.start().await;
    scene.home.user.sees(&scene.room, orphan.id().as_str()).await;
    scene.let_the_gap_fill();
    scene.bridge.receives_event(orphan.id().as_str()).await;

    push(&member, &scene.home.server, &[pdu(&parent)]).await.ok();

    scene.bridge.receives_event(parent.id().as_str()).await;
    scene.bridge.receives_event(&scene.home.user.say(&scene.room, "Done").await).await;
    assert_eq!(scene.bridge.messages().iter().filter(|it| *it == "Orphan").count(), 1);
}

#[tokio::test]
async fn a_message_that_was_shown_ahead_reaches_the_bridge_though_our_users_leave_and_return() {
    let mut scene = Scene::new().await;
    scene.night().await;
    scene.home.server.start().await;
    let news = scene.ada_hears("Good morning").await;

    for user in [&scene.home.user, &scene.bob] {
        user.leave(&scene.room).await;
    }
    // So the message is no parent of the new join, nor on its first screen.
    scene.say_many("Meanwhile", 60).await;
    scene.home.user.join(&scene.room, scene.hub.name()).await;
    scene.let_the_gap_fill();

    scene.bridge.receives_event(&scene.ada_hears("Welcome back").await).await;
    scene.bridge.receives_event(&news).await;
    assert_eq!(scene.bridge.messages().iter().filter(|it| *it == "Good morning").count(), 1);
}
