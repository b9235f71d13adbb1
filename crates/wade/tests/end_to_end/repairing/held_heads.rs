//! A peer's head that we hold, and have never been given as news.

use ruma::api::federation::event::get_event;
use serde_json::json;

use super::Scene;
use crate::{
    harness::{Puppet, eventually},
    joining::{Pen, converge, pdu, promote, push},
};

/// Here a rejected event cites it. A snapshot that is newer than our join brings such events too.
#[tokio::test]
async fn a_head_that_we_hold_only_as_an_auth_event_comes_to_count_in_a_silent_room() {
    let Scene { world, room, hub, wade, plain } = &Scene::new().await;
    let member = Puppet::new(world).await;
    member.join(room, hub.name()).await;
    let welcome = hub.user.say(room, "Welcome").await;
    wade.gets(room, &welcome).await;
    wade.cut_off_from(plain);
    wade.gate.shut_out(hub.name());
    ["/heads/", "/missed/"].into_iter().for_each(|path| hub.gate.hold(path));
    promote(&hub.user, room, &plain.user.id).await;
    let pen = Pen::forging(&member.identity, member.user().as_str(), &hub.user, room).await;
    let rejected = pen.event("m.room.name", Some(""), json!({ "name": "Mine" }), &welcome);
    push(&member, &wade.server, &[pdu(&rejected)]).await.ok();
    let ask = || member.ask(wade.name(), get_event::v1::Request::new(rejected.id().into()));
    eventually("it is stored", async || (ask().await.status == 200).then_some(())).await;

    hub.gate.release();

    converge(&wade.user, &hub.user, room).await;
}
