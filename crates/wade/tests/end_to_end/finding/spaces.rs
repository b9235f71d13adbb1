//! Walking through a space.

use serde_json::json;

use crate::harness::{User, World, texts};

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
