//! One server's word on another's users, and one kind of token in place of another.

use std::{fs, os::unix::fs::PermissionsExt};

use axum::{Json, Router, routing::post};
use serde_json::{Value, json};

use crate::harness::{Puppet, World};

#[tokio::test]
async fn a_server_that_is_asked_for_its_users_keys_cannot_slip_in_those_of_others() {
    let world = World::new();
    let (server, other) = tokio::join!(world.wade(), world.wade());
    let (ada, bob) = tokio::join!(server.user("ada"), other.user("bob"));
    let for_both = |value: &dyn Fn(&str) -> Value| {
        Value::from_iter([&ada.id, &bob.id].map(|user| (user, value(user))))
    };
    let key = |user: &str| json!({ "user_id": user, "keys": { "ed25519:FORGED": "FORGED" } });
    let lie = json!({
        "device_keys": for_both(&|user| json!({ "FORGED": key(user) })),
        "master_keys": for_both(&key),
        "self_signing_keys": for_both(&key),
        "one_time_keys": for_both(&|_| json!({ "FORGED": { "curve25519:FORGED": "FORGED" } })),
    });
    let routes = Router::new().route("/_matrix/federation/v1/user/keys/{what}", post(Json(lie)));
    let liar = Puppet::serving(&world, routes).await.user();

    let all = json!({ liar.as_str(): [], &ada.id: [], &bob.id: [] });
    let claim = json!({ liar.as_str(): { "FORGED": "curve25519" } });
    for answer in [
        ada.post("/keys/query", json!({ "device_keys": all })).await.ok(),
        ada.post("/keys/claim", json!({ "one_time_keys": claim })).await.ok(),
    ] {
        assert_eq!(answer["failures"], json!({}));
        assert!(!answer.to_string().contains("FORGED"), "{answer}");
    }
}

#[tokio::test]
async fn only_the_whole_operator_token_opens_the_admin_api_and_it_opens_nothing_else() {
    let server = World::new().wade().await;
    let (client, token) = (server.client(), server.operator_token());
    let status = "/_wade/admin/v1/status";
    let file = fs::metadata(server.data_dir().join("operator.token")).unwrap();
    assert_eq!(file.permissions().mode() & 0o077, 0);

    client.with_token(&token).get(status).await.ok();
    client.with_token(&token).get("/account/whoami").await.refused(401, "M_UNKNOWN_TOKEN");
    for wrong in ["", &token[..23], &format!("{token}x"), &format!("{token}%00")] {
        assert_eq!(client.get(&format!("{status}?access_token={wrong}")).await.status, 401);
    }
    // The operator acts as `@Operator`.
    server.user("Operator").await.get(status).await.refused(403, "M_FORBIDDEN");
    let traversal = client.get("/_wade/status/..%2F..%2Foperator.token").await;
    traversal.refused(404, "M_NOT_FOUND");
    assert!(!server.log().contains(&token));
}
