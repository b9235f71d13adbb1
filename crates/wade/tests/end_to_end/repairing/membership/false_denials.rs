//! A resident that denies a join which the room has counted.

use std::time::Duration;

use serde_json::json;
use tokio::time::timeout;

use super::Member;
use crate::{
    harness::{Speaks, World, eventually},
    joining::converge,
};

/// A plain resident, and a server whose join through it has been confirmed.
async fn with_a_confirmed_join(world: &World) -> (Member, Member, String) {
    let (mut home, gate) = world.behind_a_gate(Speaks::Wade);
    home.set("federation.rejoin_after_s", 1);
    let (resident, home) = tokio::join!(Member::new(world, Speaks::PlainMatrix), home.started());
    let (home, room) = (Member::of(home, gate).await, resident.user.create_public_room().await);
    home.user.join(&room, resident.name()).await;
    home.server.logs("the room's servers count our join").await;
    (resident, home, room)
}

/// Waits until `resident` has denied the join `times` more, or `home` has given that join up.
async fn is_denied(resident: &Member, home: &Member, room: &str, times: usize) {
    let count = |what| resident.gate.requests().iter().filter(|it| it.contains(what)).count();
    let (before, join) = (count("/state_ids/"), count("/send_join/"));
    let is_over = async || {
        let rooms = home.user.get("/joined_rooms").await.ok();
        assert_eq!(rooms["joined_rooms"], json!([room]), "the user has left");
        assert_eq!(count("/send_join/"), join, "the user joins again");
        (count("/state_ids/") >= before + times).then_some(())
    };
    eventually("the join is denied", is_over).await;
}

/// The `resident` could as well kick our user, so it gains nothing if they leave.
async fn leaves_and_does_not_join_again(resident: &Member, home: &Member) {
    let has_left = async || {
        let rooms = home.user.get("/joined_rooms").await.ok();
        (rooms["joined_rooms"] == json!([])).then_some(())
    };
    eventually("the user has left", has_left).await;
    let requests = resident.gate.requests();
    assert_eq!(requests.iter().filter(|it| it.contains("/send_join/")).count(), 1);
}

#[tokio::test]
async fn a_resident_cannot_make_our_user_leave_while_a_later_member_counts_the_join() {
    let world = World::new();
    let ((resident, home, room), later) =
        tokio::join!(with_a_confirmed_join(&world), Member::new(&world, Speaks::Wade));
    later.user.join(&room, resident.name()).await;
    home.gets(&room, &later.user.say(&room, "Hello").await).await;
    converge(&later.user, &home.user, &room).await;

    resident.gate.forbid(&["/make_join/", "/state_ids/"]);

    is_denied(&resident, &home, &room, 20).await;
}

/// The same as [`with_a_confirmed_join`], but our user is as powerful as the resident's.
async fn among_equals(world: &World, speaks: Speaks) -> (Member, Member, String) {
    let (mut home, gate) = world.behind_a_gate(Speaks::Wade);
    home.set("federation.rejoin_after_s", 1);
    let (resident, home) = tokio::join!(Member::new(world, speaks), home.started());
    let home = Member::of(home, gate).await;
    let levels = json!({ "users": { &resident.user.id: 100, &home.user.id: 100 } });
    let options = json!({ "preset": "public_chat", "room_version": "11", "power_level_content_override": levels });
    let room = resident.user.create_room(options).await;
    home.user.join(&room, resident.name()).await;
    home.server.logs("the room's servers count our join").await;
    (resident, home, room)
}

async fn templates_ignore_our_join(resident: &Member, home: &Member, room: &str) {
    let join = home.user.state(room).await[&("m.room.member".into(), home.user.id.clone())].clone();
    resident.gate.falsify("/make_join/", move |offer| {
        offer["event"]["auth_events"].as_array_mut().unwrap().retain(|id| *id != join);
    });
}

async fn says_that_we_are_out(resident: &Member, home: &mut Member, room: &str) {
    templates_ignore_our_join(resident, home, room).await;
    resident.gate.falsify(".heads/", |answer| answer["is_caller_out"] = json!(true));
    home.server.crash_and_restart().await;
    home.server.logs("nobody has our join in their graph").await;
}

#[tokio::test]
async fn a_resident_without_power_over_our_user_cannot_make_them_leave() {
    let world = World::new();
    let (resident, home, room) = among_equals(&world, Speaks::PlainMatrix).await;

    resident.gate.forbid(&["/make_join/", "/state_ids/"]);
    is_denied(&resident, &home, &room, 20).await;
}

#[tokio::test]
async fn a_resident_without_power_over_our_user_gains_nothing_by_ignoring_the_join() {
    let world = World::new();
    let (resident, home, room) = among_equals(&world, Speaks::PlainMatrix).await;
    templates_ignore_our_join(&resident, &home, &room).await;
    resident.gate.forbid(&["/make_join/", "/state_ids/"]);
    is_denied(&resident, &home, &room, 1).await;

    resident.gate.forbid(&["/state_ids/"]);

    is_denied(&resident, &home, &room, 20).await;
    // These outlast the wait for witnesses. If they do not come in time, the pauses have begun to grow.
    timeout(Duration::from_secs(15), is_denied(&resident, &home, &room, 20)).await.ok();
}

#[tokio::test]
async fn a_resident_without_power_over_our_user_gains_nothing_by_saying_that_we_are_out() {
    let world = World::new();
    let (resident, mut home, room) = among_equals(&world, Speaks::Wade).await;

    says_that_we_are_out(&resident, &mut home, &room).await;

    is_denied(&resident, &home, &room, 5).await;
}

/// A new join would begin with whatever state the resident gives.
#[tokio::test]
async fn a_resident_cannot_make_us_join_again_once_our_join_is_confirmed() {
    let world = World::new();
    let (resident, home, room) = with_a_confirmed_join(&world).await;
    templates_ignore_our_join(&resident, &home, &room).await;
    resident.gate.forbid(&["/make_join/", "/state_ids/"]);
    is_denied(&resident, &home, &room, 1).await;

    resident.gate.forbid(&["/state_ids/"]);

    leaves_and_does_not_join_again(&resident, &home).await;
}

#[tokio::test]
async fn a_resident_cannot_make_us_join_again_by_saying_that_we_are_out() {
    let world = World::new();
    let (mut home, gate) = world.behind_a_gate(Speaks::Wade);
    home.set("federation.rejoin_after_s", 1);
    let (resident, home) = tokio::join!(Member::new(&world, Speaks::Wade), home.started());
    let (mut home, room) = (Member::of(home, gate).await, resident.user.create_public_room().await);
    home.user.join(&room, resident.name()).await;
    home.server.logs("the room's servers count our join").await;

    says_that_we_are_out(&resident, &mut home, &room).await;

    leaves_and_does_not_join_again(&resident, &home).await;
}

/// Under this join rule nobody is given a template, not even a member.
#[tokio::test]
async fn a_user_stays_in_a_room_that_turns_private_while_their_join_is_watched() {
    let world = World::new();
    let (mut home, gate) = world.behind_a_gate(Speaks::Wade);
    home.set("federation.rejoin_after_s", 1);
    let (resident, home) = tokio::join!(Member::new(&world, Speaks::PlainMatrix), home.started());
    let (home, room) = (Member::of(home, gate).await, resident.user.create_public_room().await);
    home.user.join(&room, resident.name()).await;

    resident.user.set_state(&room, "m.room.join_rules", json!({ "join_rule": "private" })).await;

    home.server.logs("the room's servers count our join").await;
    assert_eq!(home.user.get("/joined_rooms").await.ok()["joined_rooms"], json!([room]));
}
