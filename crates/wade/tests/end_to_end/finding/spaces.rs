//! Walking through a space.

use futures_util::future::join_all;
use serde_json::{Value, json};

use crate::harness::{User, World, texts};

const OMITTED: &str = "org.riverbendcommons.children_omitted";

async fn room(user: &User, name: &str, preset: &str) -> String {
    user.create_room(json!({ "name": name, "preset": preset })).await
}

async fn space(user: &User, name: &str) -> String {
    let content = json!({ "type": "m.space" });
    user.create_room(json!({ "name": name, "preset": "public_chat", "creation_content": content }))
        .await
}

async fn link(user: &User, parent: &str, child: &str, via: &str, order: &str) {
    let content = json!({ "via": [via], "order": order, "suggested": order == "a" });
    user.put(&format!("/rooms/{parent}/state/m.space.child/{child}"), content).await.ok();
}

#[tokio::test]
async fn a_space_is_walked_depth_first_across_servers_and_shows_only_what_may_be_previewed() {
    let world = World::new();
    let (hub, other) = tokio::join!(world.wade(), world.wade());
    let (ada, bob, cat) = (hub.user("ada").await, other.user("bob").await, hub.user("cat").await);
    let (root, far) = (space(&ada, "root").await, space(&bob, "far").await);
    link(&ada, &root, &room(&ada, "last", "public_chat").await, hub.name(), "c").await;
    link(&ada, &root, &room(&ada, "secret", "private_chat").await, hub.name(), "b").await;
    link(&ada, &root, &far, other.name(), "a").await;
    link(&bob, &far, &room(&bob, "far room", "public_chat").await, other.name(), "b").await;
    link(&bob, &far, &room(&bob, "far secret", "private_chat").await, other.name(), "c").await;
    link(&bob, &far, &root, hub.name(), "d").await;

    let path = |query: &str| format!("/_matrix/client/v1/rooms/{root}/hierarchy?{query}");
    let names = async |user: &User, query: &str| {
        texts(&user.get(&path(query)).await.ok()["rooms"], "/name")
    };
    assert_eq!(names(&ada, "").await, ["root", "far", "far room", "secret", "last"]);
    assert_eq!(names(&cat, "").await, ["root", "far", "far room", "last"]);
    assert_eq!(names(&cat, "max_depth=1").await, ["root", "far", "last"]);
    assert_eq!(names(&cat, "suggested_only=true").await, ["root", "far"]);

    let from = format!("from={}", cat.get(&path("limit=2")).await.text("next_batch"));
    assert_eq!(names(&cat, &from).await, ["far room", "last"]);
    ada.get(&path(&from)).await.refused(400, "M_INVALID_PARAM");
    let secret = room(&ada, "closed", "private_chat").await;
    cat.get(&format!("/_matrix/client/v1/rooms/{secret}/hierarchy"))
        .await
        .refused(403, "M_FORBIDDEN");
}

#[tokio::test]
async fn only_an_invitee_can_preview_a_private_space_whose_id_names_no_server() {
    let world = World::new();
    let (hub, other) = tokio::join!(world.wade(), world.wade());
    let (ada, bob, cat) = (hub.user("ada").await, other.user("bob").await, other.user("cat").await);
    let options = json!({
        "room_version": "12", "name": "Club", "preset": "private_chat",
        "creation_content": { "type": "m.space" },
    });
    let club = ada.create_room(options).await;
    ada.act(&club, "invite", &bob).await.ok();

    let hierarchy = format!("/_matrix/client/v1/rooms/{club}/hierarchy");
    let summary = format!("/_matrix/client/v1/room_summary/{club}");
    assert_eq!(texts(&bob.get(&hierarchy).await.ok()["rooms"], "/name"), ["Club"]);
    assert_eq!(bob.get(&summary).await.text("name"), "Club");
    cat.get(&hierarchy).await.refused(403, "M_FORBIDDEN");
    cat.get(&summary).await.refused(404, "M_NOT_FOUND");
}

#[tokio::test]
async fn an_invitee_keeps_the_preview_when_the_inviters_server_has_gone() {
    let world = World::new();
    let (hub, mut away, home) = tokio::join!(world.wade(), world.wade(), world.wade());
    let (ada, bob, cat) = (hub.user("ada").await, away.user("bob").await, home.user("cat").await);
    let club = ada.create_room(json!({ "name": "Club", "preset": "private_chat" })).await;
    ada.act(&club, "invite", &bob).await.ok();
    bob.join(&club, hub.name()).await;
    crate::joining::converge(&ada, &bob, &club).await;
    bob.act(&club, "invite", &cat).await.ok();
    crate::joining::has_membership(&ada, &club, &cat, "invite").await;

    away.kill();

    let summary = format!("/_matrix/client/v1/room_summary/{club}?via={}", hub.name());
    assert_eq!(cat.get(&summary).await.text("name"), "Club");
}

/// A space whose children have these contents. They are rooms that nobody knows.
async fn space_with(user: &User, children: impl IntoIterator<Item = Value>) -> String {
    let child = |(n, content)| json!({ "type": "m.space.child", "state_key": format!("!room{n}"), "content": content });
    let state = Vec::from_iter(children.into_iter().enumerate().map(child));
    let content = json!({ "type": "m.space" });
    let options =
        json!({ "preset": "public_chat", "creation_content": content, "initial_state": state });
    user.create_room(options).await
}

/// The rooms on all the pages of a space.
async fn walk(user: &User, space: &str, query: &str) -> Vec<Value> {
    let (mut rooms, mut from) = (Vec::new(), String::new());
    loop {
        let path = format!("/_matrix/client/v1/rooms/{space}/hierarchy?{query}{from}");
        let page = user.get(&path).await.ok();
        rooms.extend_from_slice(page["rooms"].as_array().unwrap());
        let Some(token) = page["next_batch"].as_str() else { return rooms };
        from = format!("&from={token}");
    }
}

fn child_count(space: &Value) -> usize {
    space["children_state"].as_array().unwrap().len()
}

async fn add_children(user: &User, space: &str, count: usize, content: impl Fn(usize) -> Value) {
    for n in 0..count {
        user.put(&format!("/rooms/{space}/state/m.space.child/!room{n}"), content(n)).await.ok();
    }
}

#[tokio::test]
async fn a_large_space_with_partial_state_is_listed_by_its_resident_though_other_members_are_dead()
{
    let world = World::new();
    let mut members = join_all([(); 4].map(|()| world.gated_wade())).await;
    members.sort_by_key(|(server, _)| server.name().to_owned());
    let (resident, gate) = members.pop().unwrap();
    let ada = resident.user("ada").await;
    let club = space_with(&ada, vec![json!({ "via": [resident.name()] }); 300]).await;
    for (server, _) in &mut members {
        server.user("member").await.join(&club, resident.name()).await;
        server.kill();
    }
    for resync in ["/state", "snapshot", "chunk"] {
        gate.hold(resync);
    }
    let home = world.wade().await;
    let bob = home.user("bob").await;
    bob.join(&club, resident.name()).await;

    assert_eq!(child_count(&walk(&bob, &club, "max_depth=0").await[0]), 300);
}

#[tokio::test]
async fn removed_children_crowd_out_no_room_of_a_space() {
    let hub = World::new().wade().await;
    let ada = hub.user("ada").await;
    let club = space_with(&ada, vec![json!({ "via": [hub.name()] }); 120]).await;
    add_children(&ada, &club, 100, |_| json!({ "note": "x".repeat(60_000) })).await;

    let listed = &walk(&ada, &club, "max_depth=0").await[0];
    assert_eq!((child_count(listed), listed.get(OMITTED)), (20, None));
}

#[tokio::test]
async fn a_space_with_too_many_children_gives_the_first_and_says_so_on_any_server() {
    let world = World::new();
    let (hub, other) = tokio::join!(world.wade(), world.wade());
    let (ada, bob) = (hub.user("ada").await, other.user("bob").await);
    let (club, outer) = (space(&ada, "club").await, space(&bob, "outer").await);
    let order = |n: usize| format!("{n:03}");
    let child =
        |n| json!({ "via": [hub.name()], "order": order(99 - n), "note": "x".repeat(60_000) });
    add_children(&ada, &club, 100, child).await;
    link(&bob, &outer, &club, hub.name(), "a").await;

    for listed in
        [&walk(&ada, &club, "max_depth=0").await[0], &walk(&bob, &outer, "max_depth=1").await[1]]
    {
        let orders = texts(&listed["children_state"], "/content/order");
        assert_eq!(orders, Vec::from_iter((0..69).map(order)));
        assert_eq!(listed[OMITTED], true);
    }
}

#[tokio::test]
async fn a_space_with_many_large_subspaces_is_seen_from_another_server() {
    let world = World::new();
    let (hub, other) = tokio::join!(world.wade(), world.wade());
    let (ada, bob) = (hub.user("ada").await, other.user("bob").await);
    let (club, outer) = (space(&ada, "club").await, space(&bob, "outer").await);
    // The sender's name is in each child, and makes fewer of them enough.
    let keeper = hub.user(&"k".repeat(200)).await;
    for _ in 0..30 {
        let subspace = space_with(&keeper, vec![json!({ "via": [hub.name()] }); 220]).await;
        link(&ada, &club, &subspace, hub.name(), "a").await;
    }
    link(&bob, &outer, &club, hub.name(), "a").await;

    assert_eq!(walk(&bob, &outer, "max_depth=2").await.len(), 32);
}

#[tokio::test]
async fn a_silent_server_is_waited_for_once_and_asked_again_when_it_has_answered() {
    let world = World::new();
    let (home, (away, gate)) = tokio::join!(world.wade(), world.gated_wade());
    let (ada, bob) = (home.user("ada").await, away.user("bob").await);
    let club = space(&ada, "club").await;
    for order in ["a", "b"] {
        link(&ada, &club, &room(&bob, order, "public_chat").await, away.name(), order).await;
    }
    link(&ada, &club, &room(&ada, "ours", "public_chat").await, home.name(), "c").await;
    let names = async || texts(&walk(&ada, &club, "").await.into(), "/name");
    gate.hold("/_matrix/");
    assert_eq!(names().await, ["club", "ours"]);
    assert_eq!(names().await, ["club", "ours"]);
    assert_eq!(gate.requests().iter().filter(|it| it.contains("/hierarchy/")).count(), 1);

    gate.stop_holding("/_matrix/");
    ada.get(&format!("/profile/{}", bob.id)).await.ok();
    assert_eq!(names().await, ["club", "a", "b", "ours"]);
}

#[tokio::test]
async fn a_server_that_is_slow_about_one_room_is_still_asked_about_its_others() {
    let world = World::new();
    let (home, (away, gate)) = tokio::join!(world.wade(), world.gated_wade());
    let (ada, bob) = (home.user("ada").await, away.user("bob").await);
    let club = space(&ada, "club").await;
    let slow = room(&bob, "slow", "public_chat").await;
    link(&ada, &club, &slow, away.name(), "a").await;
    link(&ada, &club, &room(&bob, "quick", "public_chat").await, away.name(), "b").await;
    // The rest of its ID is the same however it is escaped.
    gate.hold(slow[1..].split(':').next().unwrap());

    assert_eq!(texts(&walk(&ada, &club, "").await.into(), "/name"), ["club", "quick"]);
}

#[tokio::test]
async fn a_new_walk_is_kept_though_old_ones_have_filled_the_memory_for_walks() {
    let hub = World::new().wade().await;
    let ada = hub.user("ada").await;
    let club = space(&ada, "club").await;
    let first = room(&ada, "first", "public_chat").await;
    link(&ada, &club, &first, hub.name(), "a").await;
    add_children(&ada, &club, 1500, |_| json!({ "via": [hub.name()] })).await;
    let page = async |from: &str| {
        let path = format!("/_matrix/client/v1/rooms/{club}/hierarchy?limit=1{from}");
        ada.get(&path).await.ok()["next_batch"].as_str().map(|token| format!("&from={token}"))
    };
    let bob = hub.user("bob").await;
    let path = format!("/_matrix/client/v1/rooms/{club}/hierarchy?limit=1");
    let bobs = bob.get(&path).await.text("next_batch");
    for _ in 0..50 {
        page(&page("").await.unwrap()).await;
    }
    bob.get(&format!("{path}&from={bobs}")).await.ok();

    let mut tokens = Vec::new();
    for _ in 0..5 {
        tokens.push(page("").await.unwrap());
    }
    for token in tokens {
        // An answer may be lost, so the last token works again.
        assert!(page(&token).await.is_some() && page(&token).await.is_some());
    }
}
