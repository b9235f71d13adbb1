//! Which answers count as the server's own.

use axum::{
    Json, Router,
    response::Html,
    routing::{MethodRouter, any},
};
use http::StatusCode;
use ruma::{
    OwnedServerName,
    api::federation::{discovery::get_server_version::v1::Request as Version, event::get_event},
    owned_event_id,
};
use serde_json::json;

use super::answers::{GENEROUS, peer};
use crate::{Error, Limits, Transport};

fn matrix_error(status: u16, errcode: &str) -> MethodRouter {
    any((StatusCode::from_u16(status).unwrap(), Json(json!({ "errcode": errcode }))))
}

async fn denies_event((transport, name): &(Transport, OwnedServerName)) -> bool {
    let request = get_event::v1::Request::new(owned_event_id!("$event"));
    transport.send(name, request).await.unwrap_err().denial() == Some(StatusCode::NOT_FOUND)
}

#[tokio::test]
async fn a_success_without_a_json_object_means_that_the_server_is_out_of_reach() {
    for answer in
        [any(""), any("OK"), any("[]"), any(Html("{ Back soon }")), any(StatusCode::NO_CONTENT)]
    {
        let (transport, name) = peer(answer).await;
        let begun = async { transport.begin(&name, Version::new(), GENEROUS).await?.check().await };
        let put = transport.put_canonical(&name, "/send", "{}".into(), Limits::up_to(100));
        let sent = transport.send(&name, Version::new());
        for outcome in [begun.await, put.await.map(drop), sent.await.map(drop)] {
            assert!(matches!(outcome, Err(Error::Bare(_))), "{outcome:?}");
        }
    }
}

#[tokio::test]
async fn a_status_without_an_errcode_is_not_the_servers_refusal() {
    for status in [StatusCode::BAD_REQUEST, StatusCode::FORBIDDEN, StatusCode::NOT_FOUND] {
        let (transport, name) = peer(any((status, Json(json!({ "error": "No route" }))))).await;
        let error = transport.send(&name, Version::new()).await.unwrap_err();
        assert!(error.refusal().is_none() && error.denial().is_none());
        assert_eq!(error.anybodys_refusal().unwrap().status, status);
    }
}

#[tokio::test]
async fn a_refusal_that_means_not_now_is_no_denial() {
    for (status, errcode, is_denial) in [
        (403, "M_FORBIDDEN", true),
        (404, "M_NOT_FOUND", true),
        (401, "M_UNAUTHORIZED", false),
        (429, "M_LIMIT_EXCEEDED", false),
        (500, "M_UNKNOWN", false),
        (403, "ORG.MATRIX.MSC3895_UNABLE_DUE_TO_PARTIAL_STATE", false),
    ] {
        let (transport, name) = peer(matrix_error(status, errcode)).await;
        let error = transport.send(&name, Version::new()).await.unwrap_err();
        assert!(error.refusal().unwrap().is(errcode));
        assert_eq!(error.denial().is_some(), is_denial, "{errcode}");
    }
}

#[tokio::test]
async fn synapses_empty_string_denies_an_event() {
    assert!(denies_event(&peer(any((StatusCode::NOT_FOUND, Json("")))).await).await);
}

#[tokio::test]
async fn a_bare_404_denies_an_event_only_while_the_server_is_answering_for_itself() {
    let routes = Router::new().route("/_matrix/federation/v1/version", any("{}"));
    let server = peer(axum::routing::any_service(routes)).await;
    let (transport, name) = &server;
    assert!(!denies_event(&server).await);

    transport.send(name, Version::new()).await.unwrap();
    assert!(denies_event(&server).await);

    transport.put_canonical(name, "/send", "{}".into(), Limits::up_to(100)).await.unwrap_err();
    assert!(!denies_event(&server).await);
}
