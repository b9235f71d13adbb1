//! Users whom the room has put out without their server's knowing.

use std::time::Duration;

use axum::{Router, routing::any};
use http::StatusCode;
use serde_json::json;

use super::{Member, Scene, has_left};
use crate::{
    harness::{Puppet, Speaks, World, eventually},
    joining::{Pen, converge, has_membership, pdu, promote, push},
};

/// The hub does not know of the join when it bans, and its ban is shallower than the join.
async fn a_ban_crosses_the_join(speaks: Speaks) {
    let Scene { room, hub, other, home, .. } = &Scene::new(speaks).await;
    [other, home].into_iter().for_each(|far| hub.cut_off_from(far));
    hub.user.act(room, "ban", &home.user).await.ok();
    for _ in 0..3 {
        other.user.say(room, "Meanwhile").await;
    }
    home.user.join(room, other.name()).await;
    converge(&home.user, &other.user, room).await;

    [hub, other, home].into_iter().for_each(|member| member.gate.release());

    has_left(&home.user, room).await;
}

#[tokio::test]
async fn a_user_whose_join_crossed_their_ban_does_not_stay_joined_at_home() {
    a_ban_crosses_the_join(Speaks::Wade).await;
}

#[tokio::test]
async fn a_user_whose_join_crossed_their_ban_is_out_at_home_on_a_server_that_never_asks_anybody() {
    a_ban_crosses_the_join(Speaks::PlainMatrix).await;
}

#[tokio::test]
async fn a_user_whose_join_lost_to_a_join_rule_is_told_before_the_turn_of_plain_peers() {
    let mut scene = Scene::new(Speaks::Wade).await;
    // It would find out by comparing heads, but does that ever more rarely while it hears nothing.
    scene.home.server.set("federation.repair", false).crash_and_restart().await;
    let Scene { room, hub, other, home, .. } = &scene;
    other.server.logs("the feed has ended").await;
    [other, home].into_iter().for_each(|far| hub.cut_off_from(far));
    let rule =
        hub.user.set_state(room, "m.room.join_rules", json!({ "join_rule": "invite" })).await;
    for _ in 0..5 {
        other.user.say(room, "Deeper than the rule").await;
    }
    home.user.join(room, other.name()).await;
    converge(&home.user, &other.user, room).await;

    [hub, other].into_iter().for_each(|member| member.gate.release());
    other.gets(room, &rule).await;
    other.user.say(room, "This merges the two").await;

    let is_told = tokio::time::timeout(Duration::from_secs(15), has_left(&home.user, room));
    is_told.await.expect("the first round among plain peers is after 30 s");
}

/// A plain server gives neither events nor states to a server whose last user is out.
async fn refusing_peer(world: &World) -> Puppet {
    let refusal = (StatusCode::FORBIDDEN, axum::Json(json!({ "errcode": "M_FORBIDDEN" })));
    let refusing = ["state_ids", "get_missing_events"].iter().fold(Router::new(), |all, path| {
        all.route(&format!("/_matrix/federation/v1/{path}/{{room}}"), any(refusal.clone()))
    });
    Puppet::serving(world, refusing).await
}

#[tokio::test]
async fn a_ban_or_a_kick_counts_though_we_are_refused_its_parent_and_the_state_before_it() {
    let world = World::new();
    let home = world.wade().await;
    let (ada, bob) = (home.user("ada").await, home.user("bob").await);
    for membership in ["ban", "leave"] {
        let (moderator, room) = (refusing_peer(&world).await, &ada.create_public_room().await);
        bob.join(room, home.name()).await;
        let powerless = Pen::of(&moderator, &home, &ada, room).await.citing(&ada, &bob.id).await;
        promote(&ada, room, moderator.user().as_str()).await;
        let pen = Pen::of(&moderator, &home, &ada, room).await.citing(&ada, &bob.id).await;
        let (missed, content) =
            (format!("${}", "A".repeat(43)), json!({ "membership": membership }));
        let [void, removal] = [powerless, pen]
            .map(|pen| pen.event("m.room.member", Some(&bob.id), content.clone(), &missed));

        push(&moderator, &home, &[pdu(&void), pdu(&removal)]).await.ok();

        has_left(&bob, room).await;
        let member = &ada.state(room).await[&("m.room.member".to_owned(), bob.id.clone())];
        assert_eq!(member, removal.id().as_str());
    }
}

#[tokio::test]
async fn a_kick_whose_parent_we_are_refused_undoes_only_what_its_target_has_changed_since() {
    let world = World::new();
    let home = world.wade().await;
    let (ada, bob) = (home.user("ada").await, home.user("bob").await);
    let (moderator, room) = (refusing_peer(&world).await, &ada.create_public_room().await);
    bob.join(room, home.name()).await;
    let levels = json!({ "users": { moderator.user(): 75, &bob.id: 50 } });
    ada.set_state(room, "m.room.power_levels", levels).await;
    let pen = Pen::of(&moderator, &home, &ada, room).await.citing(&ada, &bob.id).await;
    let name = bob.set_state(room, "m.room.name", json!({ "name": "Before the kick" })).await;
    let depth = moderator.make_join(room, home.name()).await.ok()["event"]["depth"].as_u64();
    let (missed, content) = (format!("${}", "A".repeat(43)), json!({ "membership": "leave" }));
    let pen = pen.at_depth(depth.unwrap() + 1);
    let kick = pen.event("m.room.member", Some(&bob.id), content, &missed);
    let topic = ada.set_state(room, "m.room.topic", json!({ "topic": "Ada's" })).await;
    for text in ["As deep as the kick", "Deeper"] {
        bob.set_state(room, "m.room.topic", json!({ "topic": text })).await;
    }

    push(&moderator, &home, &[pdu(&kick)]).await.ok();

    has_left(&bob, room).await;
    let state = ada.state(room).await;
    let slots = ["m.room.topic", "m.room.name"].map(|kind| state.get(&(kind.into(), "".into())));
    assert_eq!(slots, [Some(&topic), Some(&name)]);
}

/// Resolution would let the join pass by the invite that it cites, so its own server goes on counting it.
#[tokio::test]
async fn a_user_whose_join_everybody_else_has_set_aside_does_not_stay_joined_at_home() {
    let Scene { room, hub, other, home, .. } = &Scene::new(Speaks::Wade).await;
    hub.user.set_state(room, "m.room.join_rules", json!({ "join_rule": "invite" })).await;
    promote(&hub.user, room, &other.user.id).await;
    converge(&other.user, &hub.user, room).await;
    [other, home].into_iter().for_each(|far| hub.cut_off_from(far));
    hub.user.act(room, "ban", &other.user).await.ok();
    other.user.act(room, "invite", &home.user).await.ok();
    home.user.join(room, other.name()).await;
    converge(&home.user, &other.user, room).await;

    [hub, other, home].into_iter().for_each(|member| member.gate.release());

    has_left(&home.user, room).await;
}

/// Opens the room only to the members of a space, which all three users are in.
async fn restrict(Scene { room, hub, other, home, .. }: &Scene) {
    let space = &hub.user.create_public_room().await;
    for member in [other, home] {
        member.user.join(space, hub.name()).await;
    }
    converge(&other.user, &hub.user, space).await;
    let allow = json!([{ "type": "m.room_membership", "room_id": space }]);
    let rule = json!({ "join_rule": "restricted", "allow": allow });
    hub.user.set_state(room, "m.room.join_rules", rule).await;
}

/// The join cites the present rule, and not the public one that the room had when its resident joined.
#[tokio::test]
async fn a_user_whose_authoriser_was_banned_meanwhile_is_out_at_home_too() {
    let scene @ Scene { room, hub, other, home, .. } = &Scene::new(Speaks::Wade).await;
    restrict(scene).await;
    promote(&hub.user, room, &other.user.id).await;
    converge(&other.user, &hub.user, room).await;
    [other, home].into_iter().for_each(|far| hub.cut_off_from(far));
    hub.user.act(room, "ban", &other.user).await.ok();
    home.user.join(room, other.name()).await;

    [hub, other, home].into_iter().for_each(|member| member.gate.release());

    let is_out = async || {
        let rooms = home.user.get("/joined_rooms").await.ok();
        (!rooms["joined_rooms"].as_array().unwrap().contains(&json!(room))).then_some(())
    };
    eventually("they are out", is_out).await;
    home.user.join(room, hub.name()).await;
    has_membership(&hub.user, room, &home.user, "join").await;
    converge(&home.user, &hub.user, room).await;
}

/// The hub sets the join aside with the ban of its inviter, but would authorise another itself.
#[tokio::test]
async fn a_user_whose_join_was_set_aside_joins_again_if_the_room_would_let_them() {
    let scene @ Scene { room, hub, other, home, .. } = &Scene::new(Speaks::Wade).await;
    restrict(scene).await;
    promote(&hub.user, room, &other.user.id).await;
    converge(&other.user, &hub.user, room).await;
    [other, home].into_iter().for_each(|far| hub.cut_off_from(far));
    hub.user.act(room, "ban", &other.user).await.ok();
    other.user.act(room, "invite", &home.user).await.ok();
    home.user.join(room, other.name()).await;
    converge(&home.user, &other.user, room).await;

    [hub, other, home].into_iter().for_each(|member| member.gate.release());

    has_membership(&home.user, room, &other.user, "ban").await;
    has_membership(&hub.user, room, &home.user, "join").await;
}

/// The plain server tells the state at the join, which it has set aside like the hub.
#[tokio::test]
async fn a_plain_server_that_only_holds_our_join_does_not_outweigh_a_witness_that_denies_it() {
    let scene @ Scene { world, room, hub, other, home } = &Scene::new(Speaks::Wade).await;
    let plain = &Member::new(world, Speaks::PlainMatrix).await;
    plain.user.join(room, hub.name()).await;
    restrict(scene).await;
    let rule = hub.user.get(&format!("/rooms/{room}/state/m.room.join_rules")).await.ok();
    plain.user.join(rule["allow"][0]["room_id"].as_str().unwrap(), hub.name()).await;
    for member in [other, plain] {
        promote(&hub.user, room, &member.user.id).await;
    }
    for member in [other, plain] {
        converge(&member.user, &hub.user, room).await;
    }
    [other, plain, home].into_iter().for_each(|far| hub.cut_off_from(far));
    hub.user.act(room, "ban", &other.user).await.ok();
    other.user.act(room, "invite", &home.user).await.ok();
    home.user.join(room, other.name()).await;
    has_membership(&plain.user, room, &home.user, "join").await;

    [hub, other, plain, home].into_iter().for_each(|member| member.gate.release());

    has_membership(&hub.user, room, &home.user, "join").await;
}

/// Three servers would confirm the join at once, if to know its state were enough.
#[tokio::test]
async fn a_user_whose_join_was_set_aside_joins_again_though_the_others_fail_at_first_to_say_so() {
    let scene @ Scene { world, room, hub, other, home } = &Scene::new(Speaks::Wade).await;
    let (third, fourth) =
        &tokio::join!(Member::new(world, Speaks::Wade), Member::new(world, Speaks::Wade));
    let (near, far) = ([hub, third, fourth], [other, home]);
    for member in [third, fourth] {
        member.user.join(room, hub.name()).await;
    }
    restrict(scene).await;
    let space = hub.user.get(&format!("/rooms/{room}/state/m.room.join_rules")).await.ok();
    for member in [third, fourth] {
        member.user.join(space["allow"][0]["room_id"].as_str().unwrap(), hub.name()).await;
    }
    for member in [other, third, fourth] {
        promote(&hub.user, room, &member.user.id).await;
    }
    for member in [other, third, fourth] {
        converge(&member.user, &hub.user, room).await;
    }
    near.iter().for_each(|near| far.iter().for_each(|far| near.cut_off_from(far)));
    hub.user.act(room, "ban", &other.user).await.ok();
    for member in [third, fourth] {
        converge(&member.user, &hub.user, room).await;
    }
    other.user.act(room, "invite", &home.user).await.ok();
    home.user.join(room, other.name()).await;
    converge(&home.user, &other.user, room).await;

    near.iter().for_each(|member| member.gate.forbid(&[".heads/"]));
    near.iter().chain(&far).for_each(|member| member.gate.release());
    has_membership(&home.user, room, &other.user, "ban").await;
    let rounds = || hub.gate.requests().iter().filter(|it| it.contains("/make_join/")).count();
    let enough = rounds() + 4;
    eventually("the hub is asked again", async || (rounds() >= enough).then_some(())).await;
    near.iter().for_each(|member| member.gate.forbid(&[]));

    has_membership(&hub.user, room, &home.user, "join").await;
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Entry {
    Invited,
    Authorised,
}

/// Three servers have confirmed a user's join before any of them hears of the ban of whoever let them in.
/// The user may have set a `join_rule` by then. Says whether their server comes to agree with the hub.
async fn agrees_once_a_confirmed_join_is_set_aside(entry: Entry, join_rule: Option<&str>) -> bool {
    let scene @ Scene { world, room, hub, other, home } = &Scene::new(Speaks::Wade).await;
    let (third, fourth) =
        &tokio::join!(Member::new(world, Speaks::Wade), Member::new(world, Speaks::Wade));
    for member in [third, fourth] {
        member.user.join(room, hub.name()).await;
    }
    if entry == Entry::Invited {
        hub.user.set_state(room, "m.room.join_rules", json!({ "join_rule": "invite" })).await;
    } else {
        restrict(scene).await;
    }
    promote(&hub.user, room, &other.user.id).await;
    if join_rule.is_some() {
        promote(&hub.user, room, &home.user.id).await;
    }
    for member in [other, third, fourth] {
        converge(&member.user, &hub.user, room).await;
    }
    [other, third, fourth, home].into_iter().for_each(|far| hub.cut_off_from(far));
    for _ in 0..5 {
        hub.user.say(room, "The ban will be deeper than the join").await;
    }
    hub.user.act(room, "ban", &other.user).await.ok();
    if entry == Entry::Invited {
        other.user.act(room, "invite", &home.user).await.ok();
    }
    home.user.join(room, other.name()).await;
    let is_confirmation =
        |line: &str| line.contains("servers count our join") && line.contains(room);
    let is_confirmed = async || home.server.log().lines().any(is_confirmation).then_some(());
    eventually("the join is confirmed", is_confirmed).await;
    if let Some(rule) = join_rule {
        home.user.set_state(room, "m.room.join_rules", json!({ "join_rule": rule })).await;
    }

    [hub, other, third, fourth, home].into_iter().for_each(|member| member.gate.release());

    let is_joined_at = async |member: &Member| {
        let joined = member.user.get(&format!("/rooms/{room}/joined_members")).await.ok();
        joined["joined"].get(&home.user.id).is_some()
    };
    for member in [hub, third, fourth] {
        has_membership(&member.user, room, &other.user, "ban").await;
        let is_out = async || (!is_joined_at(member).await).then_some(());
        eventually("the join is set aside", is_out).await;
    }
    // Three times as long as a join that is still watched may be denied.
    let is_out = async || {
        let rooms = home.user.get("/joined_rooms").await.ok();
        (!rooms["joined_rooms"].as_array().unwrap().contains(&json!(room))).then_some(())
    };
    let leaves = tokio::time::timeout(Duration::from_secs(12), eventually("they leave", is_out));
    leaves.await.is_ok() || is_joined_at(hub).await
}

#[tokio::test]
async fn a_user_whose_confirmed_join_is_set_aside_does_not_stay_joined_at_home() {
    assert!(agrees_once_a_confirmed_join_is_set_aside(Entry::Invited, None).await);
}

#[tokio::test]
async fn a_user_whose_confirmed_join_is_set_aside_is_out_though_they_made_the_room_admit_nobody() {
    assert!(agrees_once_a_confirmed_join_is_set_aside(Entry::Invited, Some("private")).await);
}

#[tokio::test]
async fn a_user_whose_confirmed_join_is_set_aside_is_out_at_home_though_they_could_join_again() {
    let agrees = agrees_once_a_confirmed_join_is_set_aside(Entry::Authorised, None).await;
    assert!(agrees);
}

/// The hub cannot place the ban, since its parent is lost.
#[tokio::test]
async fn a_user_whose_ban_counts_only_at_home_does_not_stay_joined_elsewhere() {
    let mut scene = Scene::with_all_inside().await;
    let Scene { world, room, hub, home, .. } = &scene;
    let moderator = refusing_peer(world).await;
    promote(&hub.user, room, moderator.user().as_str()).await;
    let pen = Pen::of(&moderator, &hub.server, &hub.user, room).await;
    let (lost, content) = (format!("${}", "A".repeat(43)), json!({ "membership": "ban" }));
    let pen = pen.citing(&hub.user, &home.user.id).await;
    let ban = pen.event("m.room.member", Some(&home.user.id), content, &lost);
    converge(&home.user, &hub.user, room).await;
    push(&moderator, &home.server, &[pdu(&ban)]).await.ok();
    has_left(&home.user, room).await;

    // It then compares heads at once, and not only after a while.
    scene.hub.server.crash_and_restart().await;

    has_membership(&scene.hub.user, &scene.room, &scene.home.user, "leave").await;
}
