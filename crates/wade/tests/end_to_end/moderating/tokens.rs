use futures_util::future::join_all;
use serde_json::json;

use super::{line_with, wade};
use crate::harness::{Server, User, World};

#[tokio::test]
async fn a_token_makes_no_more_accounts_than_it_may_and_none_once_it_has_expired_or_is_deleted() {
    let mut home = Server::new(&World::new());
    home.set("registration.mode", "token").start().await;
    let client = home.client();
    let create =
        async |options| wade(&home, &format!("tokens create {options}")).await.trim().to_owned();

    let token = create("--uses 2").await;
    let rivals = ["ada", "bob", "cy", "dee"].map(|it| User::register_by_token(&client, it, &token));
    assert_eq!(join_all(rivals).await.iter().filter(|answer| answer.status == 200).count(), 2);
    let list = wade(&home, "tokens list").await;
    assert_eq!(Vec::from_iter(line_with(&list, &token).split_whitespace())[1..3], ["2", "2"]);

    let (expired, deleted) = (create("--valid-for 1ns").await, create("--uses 9").await);
    wade(&home, &format!("tokens delete {deleted}")).await;
    for token in [token, expired, deleted] {
        User::register_by_token(&client, "eve", &token).await.refused(401, "M_FORBIDDEN");
        assert!(!home.log().contains(&token));
    }
}

#[tokio::test]
async fn every_token_that_can_be_made_can_be_read_changed_and_deleted() {
    let server = World::new().wade().await;
    let operator = server.client().with_token(&server.operator_token());
    let path = "/_synapse/admin/v1/registration_tokens/new";
    operator.post(path, json!({ "token": "new" })).await.ok();

    operator.put(path, json!({ "uses_allowed": 3 })).await.ok();
    assert_eq!(operator.get(path).await.ok()["uses_allowed"], 3);
    wade(&server, "tokens delete new").await;
    operator.get(path).await.refused(404, "M_NOT_FOUND");
    for dots in [".", ".."] {
        operator.post(path, json!({ "token": dots })).await.refused(400, "M_INVALID_PARAM");
    }
}
