use serde_json::json;

use super::{try_wade, wade};
use crate::harness::{World, content};

#[tokio::test]
async fn a_user_has_one_room_for_notices_and_must_join_it_before_leaving_it() {
    let mut server = World::new().wade().await;
    let ada = server.user("ada").await;
    let invited_to = async || {
        let invites = ada.sync(None).await["rooms"]["invite"].as_object().unwrap().clone();
        assert_eq!(invites.len(), 1);
        invites.keys().next().unwrap().clone()
    };
    wade(&server, "users notify ada First").await;
    let room = invited_to().await;
    let leave = format!("/rooms/{room}/leave");
    ada.post(&leave, json!({})).await.refused(403, "M_CANNOT_LEAVE_SERVER_NOTICE_ROOM");
    let member = format!("/rooms/{room}/state/m.room.member/{}", ada.id);
    let by_state = ada.put(&member, json!({ "membership": "leave" })).await;
    by_state.refused(403, "M_CANNOT_LEAVE_SERVER_NOTICE_ROOM");

    ada.join(&room, server.name()).await;
    let account_data = &ada.sync(None).await["rooms"]["join"][&room]["account_data"];
    assert_eq!(content(account_data, "m.tag")["tags"], json!({ "m.server_notice": {} }));
    ada.try_say(&room, "I object").await.refused(403, "M_FORBIDDEN");
    ada.leave(&room).await;

    server.crash_and_restart().await;
    let operator = server.client().with_token(&server.operator_token());
    let notice = json!({ "user_id": ada.id, "content": { "msgtype": "m.text", "body": "Second" } });
    for _ in 0..2 {
        operator.put("/_synapse/admin/v1/send_server_notice/1", notice.clone()).await.ok();
    }
    assert_eq!(invited_to().await, room);
    ada.join(&room, server.name()).await;
    assert_eq!(ada.history(&room).await, ["First", "Second"]);

    wade(&server, &format!("rooms leave {room}")).await;
    wade(&server, "users notify ada Third").await;
    assert_ne!(invited_to().await, room);
    assert!(try_wade(&server, "users notify nobody Hello").await.is_err());
}

#[tokio::test]
async fn nobody_can_register_the_sender_of_notices() {
    let server = World::new().wade().await;
    let body = json!({ "username": "_server", "auth": { "type": "m.login.dummy" } });
    server.client().post("/register", body).await.refused(400, "M_EXCLUSIVE");
}

#[tokio::test]
async fn a_user_cannot_ignore_the_sender_of_notices() {
    let server = World::new().wade().await;
    let ada = server.user("ada").await;
    let ignored = json!({ "ignored_users": { format!("@_server:{}", server.name()): {} } });
    ada.put(&format!("/user/{}/account_data/m.ignored_user_list", ada.id), ignored).await.ok();
    wade(&server, "users notify ada Hello").await;
    assert_eq!(ada.sync(None).await["rooms"]["invite"].as_object().map(|it| it.len()), Some(1));
}

#[tokio::test]
async fn a_user_who_cannot_enter_their_blocked_room_for_notices_gets_another() {
    let server = World::new().wade().await;
    let ada = server.user("ada").await;
    let notify = async |text: &str, old: &str| {
        wade(&server, &format!("users notify ada {text}")).await;
        let invites = ada.sync(None).await["rooms"]["invite"].as_object().unwrap().clone();
        invites.keys().find(|it| *it != old).expect("there is a new room").clone()
    };
    let left = notify("First", "").await;
    ada.join(&left, server.name()).await;
    ada.leave(&left).await;
    wade(&server, &format!("rooms block {left}")).await;

    let unanswered = notify("Second", &left).await;
    wade(&server, &format!("rooms block {unanswered}")).await;
    let room = notify("Third", &unanswered).await;

    ada.join(&room, server.name()).await;
    assert_eq!(ada.history(&room).await, ["Third"]);
    ada.leave(&unanswered).await;
}
