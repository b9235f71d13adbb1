//! Anyone may ask for a remote user's profile, and so make us ask a server of their choosing.

use std::future::pending;

use axum::{
    Router,
    routing::{any, get},
};
use futures_util::future::join_all;
use http::{StatusCode, header::CONTENT_ENCODING};
use serde_json::json;

use crate::harness::{Answer, Port, Victim, World, escape};

#[tokio::test]
async fn a_small_answer_that_expands_to_a_huge_one_is_not_parsed() {
    let victim = Victim::new().await;
    let json = format!(r#"{{"a":[{}0]}}"#, r#"{"":0},"#.repeat(1_190_000));
    let bomb = ([(CONTENT_ENCODING, "zstd")], zstd::encode_all(json.as_bytes(), 3).unwrap());
    let evil = victim.world.site(Router::new().fallback(get(bomb))).await;

    let anonymous = victim.server.client();
    let profile = format!("/profile/@x:{evil}");
    let alias = format!("/directory/room/{}", escape(&format!("#x:{evil}")));
    let asks = [&profile, &profile, &alias].map(|path| anonymous.get(path));
    for answer in victim.withstands(join_all(asks)).await {
        answer.refused(502, "M_UNKNOWN");
    }
}

#[tokio::test]
async fn strangers_who_wait_for_a_silent_server_take_nothing_from_users() {
    let victim = Victim::new().await;
    let silent = victim.world.site(Router::new().fallback(get(pending::<()>))).await;
    let (anonymous, path) = (victim.server.client(), format!("/profile/@x:{silent}"));
    let mut asks = tokio::task::JoinSet::from_iter((0..200).map(|_| {
        let (anonymous, path) = (anonymous.clone(), path.clone());
        async move { anonymous.get(&path).await }
    }));

    let attack = async {
        for _ in wade_limits::strangers::REMOTE_LOOKUPS.total..200 {
            asks.join_next().await.unwrap().unwrap().refused(429, "M_LIMIT_EXCEEDED");
        }
    };
    victim.withstands(attack).await;
    let bobs_profile = format!("/profile/{}", victim.bob.id);
    victim.ada.get(&bobs_profile).await.ok();
    anonymous.get(&bobs_profile).await.ok();
}

#[tokio::test]
async fn a_failed_lookup_says_nothing_about_the_network() {
    let world = World::new();
    let (server, closed) = (world.wade().await, Port::reserve());
    let without_tls = server.client().address();
    let names = [closed.address().to_string(), without_tls.to_string(), "10.1.2.3:80".to_owned()];
    let ada = server.user("ada").await;
    for name in names {
        let answers = [
            server.client().get(&format!("/profile/@x:{name}")).await,
            ada.get(&format!("/publicRooms?server={name}")).await,
            ada.try_join("!room:elsewhere.test", &name).await,
        ];
        for Answer { body, .. } in answers {
            assert_eq!(body["error"], format!("{name} could not be reached"), "{body}");
        }
    }
}

/// Clients act on the code whatever the status: on the first they log out and delete their keys.
#[tokio::test]
async fn another_server_cannot_tell_our_users_that_their_sessions_have_ended() {
    let world = World::new();
    let server = world.wade().await;
    let ada = server.user("ada").await;
    let room = ada.create_public_room().await;
    for errcode in ["M_UNKNOWN_TOKEN", "M_USER_LOCKED", "M_CONSENT_NOT_GIVEN"] {
        let refusal = json!({ "errcode": errcode, "error": "No" }).to_string();
        let evil = world.site(Router::new().fallback(any((StatusCode::FORBIDDEN, refusal)))).await;
        let invite = json!({ "user_id": format!("@x:{evil}") });
        let answers = [
            ada.get(&format!("/profile/@x:{evil}")).await,
            ada.try_join("!room:elsewhere.test", &evil).await,
            ada.post(&format!("/rooms/{room}/invite"), invite).await,
        ];
        for answer in answers {
            answer.refused(403, "M_UNKNOWN");
        }
    }
}
