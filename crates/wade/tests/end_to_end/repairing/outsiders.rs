//! Servers that a peer does not count as being in the room.

use ruma::OwnedRoomId;
use serde_json::{Value, json, value::to_raw_value};
use wade_graph::{RoomVersion, Unverified};
use wade_protocol::{heads, missed};

use super::Scene;
use crate::{
    harness::{Puppet, texts},
    joining::converge,
};

#[tokio::test]
async fn a_server_that_missed_the_push_of_its_ban_learns_of_it() {
    let Scene { room, hub, wade, .. } = &Scene::new().await;
    wade.gate.hold("/send/");
    hub.user.say(room, "Last warning").await;
    hub.user.act(room, "ban", &wade.user).await.ok();

    let ban = |sync: &Value| sync["rooms"]["leave"].get(room).cloned();
    wade.user.sync_until("the ban is shown", ban).await;
}

#[tokio::test]
async fn a_server_that_is_out_gets_nothing_from_after_its_farewell() {
    let Scene { world, room, hub, .. } = &Scene::new().await;
    let peer = Puppet::new(world).await;
    let known = vec![hub.user.say(room, "Hello").await.parse().unwrap()];
    peer.join(room, hub.name()).await;
    let member = format!("m.room.member/{}", peer.user());
    let kick = hub.user.set_state(room, &member, json!({ "membership": "leave" })).await;
    hub.user.say(room, "Now that they are gone").await;
    hub.user.set_state(room, &member, json!({ "membership": "ban" })).await;

    let room: OwnedRoomId = room.parse().unwrap();
    let heads = peer.ask(hub.name(), heads::Request::new(room.clone(), vec![])).await.ok();
    assert_eq!(heads["heads"], json!([kick]));
    let page = peer.ask(hub.name(), missed::Request::new(room, known, Default::default())).await;
    let memberships = texts(&page.ok()["pdus"], "/content/membership");
    assert_eq!(memberships, ["join", "leave"]);
}

#[tokio::test]
async fn a_message_after_a_rejoin_follows_a_leave_that_the_resident_had_not_heard_of() {
    let Scene { world, room, hub, wade, plain } = &Scene::new().await;
    let peer = Puppet::new(world).await;
    peer.join(room, hub.name()).await;
    converge(&wade.user, &hub.user, room).await;
    hub.gate.hold("/send/");
    [hub, plain].iter().for_each(|member| wade.gate.shut_out(member.name()));

    let member = format!("m.room.member/{}", wade.user.id);
    let leave = wade.user.set_state(room, &member, json!({ "membership": "leave" })).await;
    wade.user.join(room, hub.name()).await;
    wade.user.say(room, "Back again").await;

    let is_it = |event: &Value| event["content"]["body"] == "Back again";
    let message = peer.is_pushed(is_it).await.into_iter().find(is_it).unwrap();
    let is_rejoin = |it: &Value| {
        it["state_key"] == wade.user.id
            && it["prev_events"].as_array().unwrap().contains(&json!(leave))
    };
    let rejoin = peer.is_pushed(is_rejoin).await.into_iter().find(is_rejoin).unwrap();
    let rejoin = Unverified::parse(RoomVersion::V12, &to_raw_value(&rejoin).unwrap()).unwrap();
    assert!(message["prev_events"].as_array().unwrap().contains(&json!(rejoin.id())), "{message}");
}
