//! Events that only one server has, though it is out of the room or has rejected them.

use ruma::api::federation::event::get_event;
use serde_json::json;

use super::{Scene, has_left};
use crate::{
    harness::{Puppet, Speaks, eventually},
    joining::{Pen, converge, has_membership, pdu, push},
};

#[tokio::test]
async fn a_leave_that_could_not_be_pushed_is_fetched_from_the_server_that_is_out() {
    let Scene { room, hub, other, home, .. } = &Scene::with_all_inside().await;
    [hub, other].into_iter().for_each(|member| member.gate.hold("/send/"));
    home.user.leave(room).await;

    has_membership(&hub.user, room, &home.user, "leave").await;
    has_left(&home.user, room).await;
}

async fn a_server_leaves_with_the_only_copy(speaks: Speaks) {
    let Scene { room, hub, other, home, .. } = &mut Scene::new(speaks).await;
    home.server.stop().await;
    home.server.set("federation.repair", true).start().await;
    home.user.join(room, hub.name()).await;
    for member in [&*home, &*other] {
        converge(&member.user, &hub.user, room).await;
    }
    hub.cut_off_from(other);
    home.gate.shut_out(other.name());
    let message = other.user.say(room, "Only to the leaver").await;
    home.user.leave(room).await;
    has_membership(&hub.user, room, &home.user, "leave").await;

    home.gate.release();

    hub.gets(room, &message).await;
}

#[tokio::test]
async fn a_server_that_has_left_hands_over_an_event_that_only_it_was_sent() {
    a_server_leaves_with_the_only_copy(Speaks::Wade).await;
}

#[tokio::test]
async fn so_does_one_without_extensions() {
    a_server_leaves_with_the_only_copy(Speaks::PlainMatrix).await;
}

/// The event is a head there and no tip, and nobody follows up the heads of a server that is out.
#[tokio::test]
async fn a_server_that_was_kicked_hands_over_a_head_that_only_it_has() {
    let Scene { room, hub, other, home, .. } = &Scene::with_all_inside().await;
    hub.cut_off_from(other);
    hub.gate.shut_out(home.name());
    let message = other.user.say(room, "Only to the one who is kicked").await;
    home.gets(room, &message).await;
    hub.user.act(room, "kick", &home.user).await.ok();
    has_left(&home.user, room).await;

    hub.gate.release();
    hub.gate.shut_out(other.name());

    hub.gets(room, &message).await;
}

#[tokio::test]
async fn a_rejected_event_that_only_one_server_has_reaches_the_others() {
    let Scene { world, room, hub, other, .. } = &Scene::new(Speaks::Wade).await;
    let member = Puppet::new(world).await;
    let pen = Pen::of(&member, &hub.server, &hub.user, room).await;
    let welcome = hub.user.say(room, "Welcome").await;
    other.gets(room, &welcome).await;
    let rejected = pen.event("m.room.name", Some(""), json!({ "name": "Mine" }), &welcome);

    push(&member, &hub.server, &[pdu(&rejected)]).await.ok();

    let ask = || member.ask(other.name(), get_event::v1::Request::new(rejected.id().into()));
    eventually("it is stored", async || (ask().await.status == 200).then_some(())).await;
}
