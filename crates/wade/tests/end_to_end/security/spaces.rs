//! A hostile server's answers about a space, and a stranger's questions about one of ours.

use axum::{Router, extract::Path, routing::get};
use futures_util::{
    StreamExt,
    future::{join, join_all},
    stream,
};
use ruma::{
    RoomVersionId,
    api::federation::{membership::create_invite::v2 as invite, space::get_hierarchy::v1 as ask},
};
use serde_json::{Value, json};
use tokio::sync::watch;

use super::attacker::event;
use crate::harness::{Answer, Puppet, User, Victim, World, texts};

/// A server for which every room is a space with these children, and has `more` in its answer.
async fn host_of(world: &World, children: Vec<Value>, mut more: Value) -> Puppet {
    more["room"] = json!({ "room_id": "ROOM", "room_type": "m.space", "children_state": children });
    let text = more.to_string();
    let answer = async move |Path(room): Path<String>| text.replacen("ROOM", &room, 1);
    let route = Router::new().route("/_matrix/federation/v1/hierarchy/{room}", get(answer));
    Puppet::serving(world, route).await
}

fn child(room: &str, content: Value) -> Value {
    json!({
        "type": "m.space.child", "state_key": room, "sender": "@a:b", "origin_server_ts": 1,
        "content": content,
    })
}

async fn first_page(user: &User, space: &str, limit: usize) -> Answer {
    user.get(&format!("/_matrix/client/v1/rooms/{space}/hierarchy?limit={limit}")).await
}

#[tokio::test]
async fn long_lists_in_an_answer_about_a_space_hold_up_nobody() {
    let victim = Victim::new().await;
    let children = (0..20_000).map(|n| child(&format!("!c{n}"), json!({ "via": ["127.0.0.1:1"] })));
    let closed = Vec::from_iter((0..200_000).map(|n| format!("!i{n}")));
    let more = json!({ "inaccessible_children": closed });
    let host = host_of(&victim.world, children.collect(), more).await;
    let eve = victim.server.user("eve").await;

    let look = async |n| first_page(&eve, &format!("!space{n}:{}", host.name()), 1).await.ok();
    for page in victim.withstands(join_all((0..4).map(look))).await {
        assert_eq!(page["rooms"][0]["children_state"].as_array().unwrap().len(), 20_000);
    }
}

#[tokio::test]
async fn a_child_that_is_full_of_tiny_objects_takes_little_memory() {
    let victim = Victim::new().await;
    let swollen = json!({ "via": ["127.0.0.1:1"], "junk": vec![json!({ "": 0 }); 500_000] });
    let children = vec![child("!swollen", swollen), child("!plain", json!({ "via": ["a"] }))];
    let host = host_of(&victim.world, children, json!({})).await;
    let (eve, space) = (victim.server.user("eve").await, format!("!space:{}", host.name()));

    let page = victim.withstands(first_page(&eve, &space, 1)).await.ok();

    assert_eq!(texts(&page["rooms"][0]["children_state"], "/state_key"), ["!plain"]);
}

#[tokio::test]
async fn a_page_of_huge_spaces_ends_early_and_the_next_goes_on() {
    let victim = Victim::new().await;
    let content = json!({ "via": ["a"], "junk": "x".repeat(60_000) });
    let children = (0..60).map(|n| child(&format!("!c{n}"), content.clone()));
    let host = host_of(&victim.world, children.collect(), json!({})).await;
    let eve = victim.server.user("eve").await;
    let link = |n| json!({ "type": "m.space.child", "state_key": format!("!s{n}"), "content": { "via": [host.name()] } });
    let state = Vec::from_iter((0..20).map(link));
    let options = json!({ "creation_content": { "type": "m.space" }, "initial_state": state });
    let space = eve.create_room(options).await;

    let path = format!("/_matrix/client/v1/rooms/{space}/hierarchy?max_depth=1");
    let page = victim.withstands(eve.get(&path)).await.ok();

    assert!(page["rooms"].as_array().unwrap().len() <= 3);
    let next = eve.get(&format!("{path}&from={}", page["next_batch"].as_str().unwrap())).await.ok();
    assert_ne!(next["rooms"], json!([]));
}

#[tokio::test]
async fn a_stranger_who_keeps_asking_about_a_large_space_holds_up_no_other_room() {
    let mut victim = Victim::new().await;
    victim.server.set("limits.rate_limits", false).crash_and_restart().await;
    let options = json!({ "preset": "public_chat", "creation_content": { "type": "m.space" } });
    let (ada, space) = (&victim.ada, victim.ada.create_room(options).await);
    let link = async |n| {
        let path = format!("/rooms/{space}/state/m.space.child/!room{n}");
        ada.put(&path, json!({ "via": ["127.0.0.1:1"] })).await.ok();
    };
    stream::iter(0..6000).for_each_concurrent(64, link).await;
    let strangers = join_all((0..32).map(|_| Puppet::new(&victim.world))).await;

    let (honest, small) = (Puppet::new(&victim.world).await, ada.create_public_room().await);
    let ask = async |by: &Puppet, room: &str| {
        by.ask(victim.server.name(), ask::Request::new(room.parse().unwrap())).await.status
    };
    ask(&honest, &small).await;

    let (answered, large) = (watch::Sender::new(0), &space);
    let flood = strangers.iter().flat_map(|it| [it; 6]).map(async |it| {
        ask(it, large).await;
        answered.send_modify(|count| *count += 1);
    });
    let beside_it = async {
        let before = *answered.subscribe().wait_for(|&count| count > 32).await.unwrap();
        (ask(&honest, &small).await, *answered.borrow() - before)
    };
    let (_, (status, overtaken_by)) = victim.withstands(join(join_all(flood), beside_it)).await;

    assert!(status == 200 && overtaken_by < 24, "{status} after {overtaken_by} other answers");
}

#[tokio::test]
async fn a_made_up_invite_opens_nothing_that_another_users_true_one_has_opened() {
    let world = World::new();
    let (away, home, liar) = tokio::join!(world.wade(), world.wade(), Puppet::new(&world));
    let (ada, bob, eve) = (away.user("ada").await, home.user("bob").await, home.user("eve").await);
    let board = ada.create_room(json!({ "name": "The board" })).await;
    let link =
        json!({ "type": "m.space.child", "state_key": board, "content": { "via": [away.name()] } });
    let options = json!({
        "room_version": "11", "preset": "public_chat", "name": "The firm",
        "creation_content": { "type": "m.space" }, "initial_state": [link],
    });
    let firm = ada.create_room(options).await;
    ada.act(&board, "invite", &bob).await.ok();
    let content = json!({ "membership": "invite" });
    let fields = json!({ "type": "m.room.member", "state_key": eve.id, "content": content });
    let ((id, pdu), room) = (event(&liar, &board, fields), board.parse().unwrap());
    let request = invite::Request::new(room, id.parse().unwrap(), RoomVersionId::V12, pdu, vec![]);
    liar.ask(home.name(), request).await.ok();

    let summary = format!("/_matrix/client/v1/room_summary/{board}?via={}", away.name());
    let names = async |user| texts(&first_page(user, &firm, 9).await.ok()["rooms"], "/name");
    assert_eq!(bob.get(&summary).await.text("name"), "The board");
    assert_eq!(names(&bob).await, ["The firm", "The board"]);
    eve.get(&summary).await.refused(404, "M_NOT_FOUND");
    assert_eq!(names(&eve).await, ["The firm"]);
}
