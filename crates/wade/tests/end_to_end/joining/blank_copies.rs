//! A newcomer holds a message stripped, and a plain member that may read it asks for it.

use ruma::{
    OwnedEventId, OwnedRoomId,
    api::federation::{
        backfill::get_backfill,
        event::{get_event, get_missing_events},
    },
    uint,
};
use serde_json::json;

use super::{converge, has_membership, scroll_back};
use crate::harness::{Puppet, World, eventually};

#[tokio::test]
async fn a_plain_member_gets_a_newcomers_blank_copy_only_once_no_other_reader_is_left() {
    let world = World::new();
    let (hub, home, plain) = tokio::join!(world.wade(), world.wade(), Puppet::new(&world));
    let (ada, bob) = tokio::join!(hub.user("ada"), home.user("bob"));
    let room = ada.create_public_room().await;
    let closed = json!({ "history_visibility": "joined" });
    ada.set_state(&room, "m.room.history_visibility", closed).await;
    let id = |id: String| OwnedEventId::try_from(id).unwrap();
    let hidden = id(ada.say(&room, "Nobody is here yet").await);
    // A puppet would give the newcomer the whole message.
    plain.serve_no_events();
    plain.join(&room, hub.name()).await;
    let said = id(ada.say(&room, "The meeting is at nine").await);
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;
    scroll_back(&bob, &room).await;
    let hello = id(bob.say(&room, "Hello").await);
    let room_id = OwnedRoomId::try_from(room.as_str()).unwrap();
    let ask = |id: &OwnedEventId| plain.ask(home.name(), get_event::v1::Request::new(id.clone()));
    let is_decided = async || (ask(&hidden).await.status == 200).then_some(());
    eventually("what it may not read is served", is_decided).await;
    let messages_by_each_route = async || {
        let (from, until) = (vec![hello.clone()], vec![hidden.clone()]);
        let gap = get_missing_events::v1::Request::new(room_id.clone(), until, from);
        let page = get_backfill::v1::Request::new(room_id.clone(), vec![said.clone()], uint!(1));
        [ask(&said).await, plain.ask(home.name(), gap).await, plain.ask(home.name(), page).await]
            .map(|answer| answer.body.to_string().matches("m.room.message").count())
    };

    assert_eq!(messages_by_each_route().await, [0; 3]);

    ada.leave(&room).await;
    has_membership(&bob, &room, &ada, "leave").await;
    assert_eq!(messages_by_each_route().await, [1; 3]);
}
