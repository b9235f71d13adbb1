use serde_json::json;

use super::Scene;

const AUTHORISER: &str = "join_authorised_via_users_server";

impl Scene {
    async fn restrict_to(&self, other: &str) {
        let allow = json!([{ "type": "m.room_membership", "room_id": other }]);
        let rules = json!({ "join_rule": "restricted", "allow": allow });
        self.ada.set_state(&self.room, "m.room.join_rules", rules).await;
    }
}

#[tokio::test]
async fn we_vouch_only_for_members_of_the_allowed_room() {
    let scene = Scene::new().await;
    let Scene { hub, ada, room, peer, .. } = &scene;
    let lobby = ada.create_room(json!({ "preset": "public_chat" })).await;
    scene.restrict_to(&lobby).await;
    peer.make_join(room, hub.name()).await.refused(403, "M_FORBIDDEN");

    peer.join(&lobby, hub.name()).await;
    let join = &peer.join(room, hub.name()).await["event"];
    assert_eq!(join["content"][AUTHORISER], ada.id);
    assert!(join["signatures"][hub.name()].is_object());
    assert_eq!(scene.membership_of(peer).await, "join");
}

#[tokio::test]
async fn a_template_is_worth_nothing_once_its_user_is_out_of_the_allowed_room() {
    let scene = Scene::new().await;
    let Scene { hub, ada, room, peer, .. } = &scene;
    let lobby = ada.create_room(json!({ "preset": "public_chat" })).await;
    scene.restrict_to(&lobby).await;
    peer.join(&lobby, hub.name()).await;
    let template = peer.make_join(room, hub.name()).await.ok();
    assert_eq!(template["event"].get("signatures"), None);

    ada.post(&format!("/rooms/{lobby}/kick"), json!({ "user_id": peer.user() })).await.ok();
    peer.ask(hub.name(), peer.send_join(room, &template)).await.refused(403, "M_FORBIDDEN");
}

#[tokio::test]
async fn a_resident_outside_the_allowed_room_says_that_it_cannot_tell() {
    let scene = Scene::new().await;
    scene.restrict_to("!lobby:elsewhere").await;
    let answer = scene.peer.make_join(&scene.room, scene.hub.name()).await;
    answer.refused(400, "M_UNABLE_TO_AUTHORISE_JOIN");
}

#[tokio::test]
async fn a_resident_whose_users_may_not_invite_says_that_it_cannot_grant() {
    let scene = Scene::with_room(json!({ "preset": "public_chat", "room_version": "11" })).await;
    let Scene { hub, ada, room, peer, .. } = &scene;
    let lobby = ada.create_room(json!({ "preset": "public_chat" })).await;
    peer.join(&lobby, hub.name()).await;
    scene.restrict_to(&lobby).await;
    ada.set_state(room, "m.room.power_levels", json!({ "invite": 50, "users": {} })).await;

    peer.make_join(room, hub.name()).await.refused(400, "M_UNABLE_TO_GRANT_JOIN");
}
