use std::time::Duration;

use serde_json::json;
use tokio::time::sleep;

use crate::harness::{World, escape};

fn path(alias: &str) -> String {
    format!("/directory/room/{}", escape(alias))
}

#[tokio::test]
async fn an_alias_leads_to_its_room_from_any_server() {
    let world = World::new();
    let (hub, other) = tokio::join!(world.wade(), world.wade());
    let (ada, bob) = (hub.user("ada").await, other.user("bob").await);
    let room = ada.create_public_room().await;
    let alias = format!("#weir:{}", hub.name());
    ada.put(&path(&alias), json!({ "room_id": room })).await.ok();

    let location = json!({ "room_id": room, "servers": [hub.name()] });
    assert_eq!(hub.client().get(&path(&alias)).await.ok(), location);
    assert_eq!(bob.get(&path(&alias)).await.ok(), location);
    bob.get(&path(&format!("#none:{}", hub.name()))).await.refused(404, "M_NOT_FOUND");
    bob.put(&path(&alias), json!({ "room_id": room })).await.refused(400, "M_INVALID_PARAM");
    let joined = bob.post(&format!("/join/{}", escape(&alias)), json!({})).await;
    assert_eq!(joined.text("room_id"), room);
}

#[tokio::test]
async fn an_alias_is_made_by_a_member_and_removed_by_its_maker_or_a_moderator() {
    let hub = World::new().wade().await;
    let (ada, bob, eve) = (hub.user("ada").await, hub.user("bob").await, hub.user("eve").await);
    let room = ada.create_public_room().await;
    bob.join(&room, hub.name()).await;
    let [one, two, three] = ["1", "2", "3"].map(|name| format!("#{name}:{}", hub.name()));
    let (target, list) = (json!({ "room_id": room }), format!("/rooms/{room}/aliases"));

    eve.put(&path(&one), target.clone()).await.refused(403, "M_FORBIDDEN");
    for (maker, alias) in [(&ada, &one), (&bob, &two), (&bob, &three)] {
        maker.put(&path(alias), target.clone()).await.ok();
    }
    bob.put(&path(&one), target).await.refused(409, "M_UNKNOWN");
    eve.get(&list).await.refused(403, "M_FORBIDDEN");
    assert_eq!(bob.get(&list).await.ok()["aliases"], json!([one, two, three]));

    bob.delete(&path(&one)).await.refused(403, "M_FORBIDDEN");
    bob.delete(&path(&two)).await.ok();
    ada.delete(&path(&three)).await.ok();
    ada.delete(&path(&three)).await.refused(404, "M_NOT_FOUND");
    assert_eq!(bob.get(&list).await.ok()["aliases"], json!([one]));
}

#[tokio::test]
async fn a_canonical_alias_must_lead_to_the_room() {
    let hub = World::new().wade().await;
    let ada = hub.user("ada").await;
    let room = ada.create_room(json!({ "room_alias_name": "here" })).await;
    ada.create_room(json!({ "room_alias_name": "there" })).await;
    let [here, there, nowhere] = ["here", "there", "no"].map(|n| format!("#{n}:{}", hub.name()));

    let state = format!("/rooms/{room}/state/m.room.canonical_alias");
    ada.put(&state, json!({ "alias": there })).await.refused(400, "M_BAD_ALIAS");
    ada.put(&state, json!({ "alt_aliases": [nowhere] })).await.refused(400, "M_BAD_ALIAS");
    ada.put(&state, json!({ "alias": "here" })).await.refused(400, "M_INVALID_PARAM");
    ada.put(&state, json!({ "alt_aliases": here })).await.refused(400, "M_INVALID_PARAM");
    assert_eq!(ada.get(&state).await.ok(), json!({ "alias": here }));

    ada.delete(&path(&here)).await.ok();
    assert_eq!(ada.get(&state).await.ok(), json!({}));
}

#[tokio::test]
async fn a_request_that_waits_for_a_rooms_state_holds_up_no_other_alias() {
    let world = World::new();
    let (home, (hub, gate)) = tokio::join!(world.wade(), world.gated_wade());
    let (ada, eve) = (home.user("ada").await, home.user("eve").await);
    let room = hub.user("bob").await.create_public_room().await;
    gate.hold("/state_ids/");
    ada.join(&room, hub.name()).await;
    let alias = path(&format!("#big:{}", home.name()));
    let others = async {
        // Nothing shows when Eve's request has begun to wait.
        sleep(Duration::from_secs(1)).await;
        for number in 0..5 {
            ada.create_room(json!({ "room_alias_name": format!("garden{number}") })).await;
        }
    };
    tokio::select! {
        answer = eve.put(&alias, json!({ "room_id": room })) => panic!("it came first: {answer:?}"),
        () = others => {}
    }
}
