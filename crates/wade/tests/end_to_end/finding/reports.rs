use serde_json::json;

use super::ignore;
use crate::harness::World;

#[tokio::test]
async fn reports_are_kept_for_the_operator_and_reveal_nothing_to_the_reporter() {
    let mut server = World::new().wade().await;
    let (ada, bob, eve) =
        (server.user("ada").await, server.user("bob").await, server.user("eve").await);
    let room = eve.create_room(json!({ "invite": [ada.id] })).await;
    let message = eve.say(&room, "Buy now").await;
    let (of_room, of_event) =
        (format!("/rooms/{room}/report"), format!("/rooms/{room}/report/{message}"));

    ada.post(&of_room, json!({ "reason": "An unwanted invite" })).await.ok();
    ada.join(&room, server.name()).await;
    ignore(&ada, &eve).await;
    ada.post(&of_event, json!({ "reason": "An advertisement" })).await.ok();
    ada.post(&format!("/users/{}/report", eve.id), json!({ "reason": "A spammer" })).await.ok();
    for path in [of_room, of_event] {
        bob.post(&path, json!({ "reason": "Only a guess" })).await.refused(404, "M_NOT_FOUND");
    }

    server.kill();
    let stored = server.stored_text();
    assert!(
        ["An unwanted invite", "An advertisement", "A spammer"]
            .iter()
            .all(|it| stored.contains(it))
    );
    assert!(!stored.contains("Only a guess"));
}
