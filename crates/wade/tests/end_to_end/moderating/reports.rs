use serde_json::json;

use super::{line_with, wade};
use crate::harness::{World, texts};

#[tokio::test]
async fn reports_are_shown_with_what_was_said_and_cannot_steer_the_terminal() {
    let home = World::new().wade().await;
    let (ada, eve) = tokio::join!(home.user("ada"), home.user("eve"));
    let room = ada.create_public_room().await;
    eve.join(&room, home.name()).await;
    let spam = eve.say(&room, "Buy now\u{9b}2J").await;
    ada.post(&format!("/rooms/{room}/report/{spam}"), json!({ "reason": "Spam\x1b[2J" }))
        .await
        .ok();
    ada.post(&format!("/users/{}/report", eve.id), json!({ "reason": "Rude" })).await.ok();

    let list = wade(&home, "reports list").await;
    assert!(["Spam", "Buy now", "Rude", &eve.id].iter().all(|part| list.contains(part)), "{list}");
    assert!(!list.contains(['\x1b', '\u{9b}']));
    let id = line_with(&list, &ada.id).split(' ').nth(1).unwrap();
    wade(&home, &format!("reports dismiss {id}")).await;
    let list = wade(&home, "reports list").await;
    assert!(!list.contains("Spam") && list.contains("Rude"), "{list}");
}

#[tokio::test]
async fn an_author_cannot_blank_a_report_by_redacting_the_message() {
    let home = World::new().wade().await;
    let (ada, eve) = tokio::join!(home.user("ada"), home.user("eve"));
    let room = ada.create_public_room().await;
    eve.join(&room, home.name()).await;
    let abuse = eve.say(&room, "You fool").await;
    ada.post(&format!("/rooms/{room}/report/{abuse}"), json!({ "reason": "Rude" })).await.ok();

    eve.put(&format!("/rooms/{room}/redact/{abuse}/1"), json!({})).await.ok();

    assert_eq!(ada.event(&room, &abuse).await.ok()["content"], json!({}));
    let list = wade(&home, "reports list").await;
    assert!(list.contains("You fool"), "{list}");
}

#[tokio::test]
async fn a_report_shows_the_edit_that_was_reported_whatever_its_author_does_next() {
    let home = World::new().wade().await;
    let (ada, eve) = tokio::join!(home.user("ada"), home.user("eve"));
    let room = ada.create_public_room().await;
    eve.join(&room, home.name()).await;
    let praise = eve.say(&room, "Nice work").await;
    let edit = async |text: &str| {
        let relation = json!({ "rel_type": "m.replace", "event_id": praise });
        let content =
            json!({ "body": "*", "m.new_content": { "body": text }, "m.relates_to": relation });
        eve.send(&room, "m.room.message", content).await
    };
    let abuse = edit("You fool").await;
    ada.post(&format!("/rooms/{room}/report/{praise}"), json!({ "reason": "Rude" })).await.ok();

    edit("Very nice work").await;
    eve.put(&format!("/rooms/{room}/redact/{abuse}/1"), json!({})).await.ok();

    let list = wade(&home, "reports list").await;
    assert!(list.contains("Nice work") && list.contains("You fool"), "{list}");
}

#[tokio::test]
async fn reports_of_users_are_listed_apart_filtered_and_dismissed_as_ketesa_does_it() {
    const PATH: &str = "/_synapse/admin/v1/user_reports";
    let server = World::new().wade().await;
    let (ada, bob, eve) = tokio::join!(server.user("ada"), server.user("bob"), server.user("eve"));
    let (operator, room) =
        (server.client().with_token(&server.operator_token()), eve.create_public_room().await);
    for target in
        [format!("users/{}", eve.id), format!("users/{}", bob.id), format!("rooms/{room}")]
    {
        ada.post(&format!("/{target}/report"), json!({ "reason": "Rude" })).await.ok();
    }
    assert_eq!(operator.get(PATH).await.ok()["total"], 2);
    assert_eq!(operator.get(&format!("{PATH}?user_id=eve")).await.ok()["total"], 0);

    let found = operator.get(&format!("{PATH}?user_id=ada&target_user_id=eve")).await.ok();

    assert_eq!(texts(&found["user_reports"], "/target_user_id"), [eve.id.as_str()]);
    let one = format!("{PATH}/{}", found["user_reports"][0]["id"]);
    assert_eq!(operator.get(&one).await.text("reason"), "Rude");
    operator.delete(&one).await.ok();
    assert_eq!(operator.get(PATH).await.ok()["total"], 1);
}
