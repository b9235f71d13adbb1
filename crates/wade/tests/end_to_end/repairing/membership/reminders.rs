//! A server that is reminded of a join, and who may not put a user in that way.

use ruma::api::federation::event::get_event;
use serde_json::json;

use super::{Scene, has_left, is_back};
use crate::{
    disks::{keep_only_the_key, start_with_only_the_key},
    harness::{Puppet, Speaks},
    joining::{has_membership, promote, push},
};

#[tokio::test]
async fn a_server_that_lost_a_join_with_its_disk_is_reminded_in_a_silent_room() {
    let Scene { room, hub, home, .. } = &mut Scene::with_all_inside().await;
    keep_only_the_key(&mut home.server).await;

    let user = home.server.user("ada").await;
    is_back(&user, room).await;
    user.sees(room, &hub.user.say(room, "Welcome back").await).await;
}

/// A restricted join is also signed by the server that authorised it, whose key went with the disk.
#[tokio::test]
async fn an_emptied_server_is_reminded_of_a_restricted_join_though_the_authoriser_is_gone() {
    let Scene { room, hub, other, home, .. } = &mut Scene::new(Speaks::Wade).await;
    let lobby = hub.user.create_public_room().await;
    let allow = json!([{ "type": "m.room_membership", "room_id": lobby }]);
    let rule = json!({ "join_rule": "restricted", "allow": allow });
    other.gets(room, &promote(&hub.user, room, &other.user.id).await).await;
    other.user.join(&lobby, hub.name()).await;
    hub.gets(room, &other.user.set_state(room, "m.room.join_rules", rule).await).await;
    home.user.join(&lobby, hub.name()).await;
    has_membership(&other.user, &lobby, &home.user, "join").await;
    home.user.join(room, other.name()).await;
    has_membership(&hub.user, room, &home.user, "join").await;
    other.server.kill();
    keep_only_the_key(&mut home.server).await;

    is_back(&home.server.user("ada").await, room).await;
}

/// Only one user joins again. The other's join comes with the state, and cannot be fully verified.
#[tokio::test]
async fn an_emptied_server_is_reminded_of_a_second_user_though_nobody_has_the_authorisers_key() {
    let Scene { room, hub, other, home, .. } = &mut Scene::new(Speaks::Wade).await;
    let (lobby, bob) = (hub.user.create_public_room().await, home.server.user("bob").await);
    let allow = json!([{ "type": "m.room_membership", "room_id": lobby }]);
    let rule = json!({ "join_rule": "restricted", "allow": allow });
    other.gets(room, &promote(&hub.user, room, &other.user.id).await).await;
    other.user.join(&lobby, hub.name()).await;
    hub.gets(room, &other.user.set_state(room, "m.room.join_rules", rule).await).await;
    other.gate.hold("/state");
    for user in [&home.user, &bob] {
        user.join(&lobby, hub.name()).await;
        has_membership(&other.user, &lobby, user, "join").await;
        user.join(room, other.name()).await;
        has_membership(&hub.user, room, user, "join").await;
    }
    other.server.kill();
    hub.gate.falsify("/key/v2/query", |answer| answer["server_keys"] = json!([]));
    keep_only_the_key(&mut home.server).await;

    for name in ["ada", "bob"] {
        is_back(&home.server.user(name).await, room).await;
    }
}

/// The resident takes the join and pretends to fail. The user then turns its invite down.
#[tokio::test]
async fn a_second_invite_does_not_help_a_resident_to_put_in_a_user_who_has_declined() {
    let Scene { world, room, hub, home, .. } = &Scene::new(Speaks::Wade).await;
    hub.user.act(room, "invite", &home.user).await.ok();
    hub.gate.falsify("/send_join/", |answer| *answer = json!({}));
    assert_ne!(home.user.try_join(room, hub.name()).await.status, 200);
    let join = hub.user.state(room).await[&("m.room.member".into(), home.user.id.clone())].clone();
    let as_home = Puppet::in_place_of(world, &home.server);
    let copy = as_home.ask(hub.name(), get_event::v1::Request::new(join.parse().unwrap())).await;
    home.user.leave(room).await;
    hub.user.act(room, "invite", &home.user).await.ok();

    hub.gate.falsify("/make_join/", move |offer| offer["event"]["auth_events"] = json!([join]));
    let liar = Puppet::in_place_of(world, &hub.server);
    push(&liar, &home.server, &[copy.ok()["pdus"][0].clone()]).await.ok();

    home.server.logs("the room counts in a user who has left it").await;
    assert!(home.user.sync(None).await["rooms"]["invite"].get(room).is_some());
}

#[tokio::test]
async fn one_members_word_and_an_old_join_put_nobody_in_a_room() {
    let Scene { room, hub, other, home, .. } = &mut Scene::with_all_inside().await;
    hub.cut_off_from(other);
    // Or it would learn of the kick, and pass it on.
    home.server.kill();
    hub.user.act(room, "kick", &home.user).await.ok();
    start_with_only_the_key(&mut home.server).await;

    home.server.logs("it does not count that join").await;
    has_left(&home.server.user("ada").await, room).await;
}

#[tokio::test]
async fn an_invite_does_not_help_the_only_witness_to_bring_back_a_user_who_has_left() {
    let Scene { world, room, hub, other, home } = &Scene::with_all_inside().await;
    let join = hub.user.state(room).await[&("m.room.member".into(), home.user.id.clone())].clone();
    let liar = Puppet::in_place_of(world, &hub.server);
    let copy = liar.ask(other.name(), get_event::v1::Request::new(join.parse().unwrap())).await;
    home.user.leave(room).await;
    for member in [hub, other] {
        has_membership(&member.user, room, &home.user, "leave").await;
    }
    hub.user.act(room, "invite", &home.user).await.ok();

    hub.gate.falsify("/make_join/", move |offer| offer["event"]["auth_events"] = json!([join]));
    push(&liar, &home.server, &[copy.ok()["pdus"][0].clone()]).await.ok();

    // The push was answered, and a room that we know is never polled about.
    assert!(home.user.sync(None).await["rooms"]["invite"].get(room).is_some());
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    assert_eq!(home.user.get("/joined_rooms").await.ok()["joined_rooms"], json!([]));
}
