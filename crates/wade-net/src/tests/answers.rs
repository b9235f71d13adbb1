use std::{
    convert::Infallible,
    future::pending,
    io::{self, Write},
    time::Duration,
};

use axum::{
    Json, Router,
    body::{Body, Bytes},
    response::IntoResponse,
    routing::{MethodRouter, any},
};
use flate2::{Compression, write::GzEncoder};
use futures_util::{StreamExt, stream};
use http::{StatusCode, header, request::Parts};
use ruma::{
    MilliSecondsSinceUnixEpoch, OwnedServerName,
    api::federation::{
        authentication::XMatrix, discovery::get_server_version::v1::Request as Version,
        transactions::send_transaction_message::v1::Request as Transaction,
    },
    serde::Base64,
};
use serde_json::json;

use super::world::{World, host_header};
use crate::{Error, Limits, SpoolLimits, Transport};

pub(super) const GENEROUS: SpoolLimits = SpoolLimits {
    body: Duration::from_mins(10),
    first_byte: Duration::from_mins(1),
    stall: Duration::from_mins(1),
    max_bytes: 4 << 20,
};

pub(super) async fn peer(answer: MethodRouter) -> (Transport, OwnedServerName) {
    let world = World::new().await;
    let site = world.authority.serve("127.0.0.1", Router::new().fallback_service(answer)).await;
    (world.transport(), site.address.to_string().try_into().unwrap())
}

fn gzipped(body: &[u8]) -> impl IntoResponse + Clone + use<> {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
    encoder.write_all(body).unwrap();
    ([(header::CONTENT_ENCODING, "gzip")], encoder.finish().unwrap())
}

fn in_zstd(body: &[u8]) -> impl IntoResponse + Clone + use<> {
    ([(header::CONTENT_ENCODING, "zstd")], zstd::encode_all(body, 1).unwrap())
}

#[tokio::test]
async fn a_request_is_signed_over_its_target_and_body() {
    let world = World::new().await;
    let (seen, mut requests) = tokio::sync::mpsc::channel(1);
    let record = move |head: Parts, body: Bytes| async move {
        seen.send(http::Request::from_parts(head, body)).await.unwrap();
        Json(json!({ "pdus": {} }))
    };
    let site = world.authority.serve("127.0.0.1", Router::new().fallback(record)).await;
    let name: OwnedServerName = site.address.to_string().try_into().unwrap();

    let us = &*world.identity.server_name;
    let transaction = Transaction::new("a/b".into(), us.into(), MilliSecondsSinceUnixEpoch::now());
    world.transport().send(&name, transaction).await.unwrap();

    let request = requests.recv().await.unwrap();
    let key = Base64::new(world.identity.key_pair.public_key().to_vec());
    let keys = [(us.to_string(), [("ed25519:1".to_owned(), key)].into())].into();
    let header = XMatrix::extract_from_http_headers(request.headers()).unwrap();
    assert_eq!(header.destination.as_ref(), Some(&name));
    header.verify_http_request(&request, &name, &keys).unwrap();
}

#[tokio::test]
async fn requests_in_turn_share_one_connection() {
    let world = World::new().await;
    let (site, transport) = (world.homeserver("127.0.0.1").await, world.transport());
    for _ in 0..5 {
        host_header(&transport, &site.address.to_string()).await.unwrap();
    }
    assert_eq!(site.connections(), 1);
}

#[tokio::test]
async fn a_connection_that_is_opened_ahead_for_an_urgent_request_is_left_to_it() {
    let world = World::new().await;
    let (site, usual) = (world.homeserver("127.0.0.1").await, world.transport());
    let (name, urgent) =
        (OwnedServerName::try_from(site.address.to_string()).unwrap(), usual.urgent());
    urgent.connect_ahead(&name).await.unwrap();

    host_header(&usual, name.as_str()).await.unwrap();
    assert_eq!(site.connections(), 2);
    tokio::try_join!(host_header(&usual, name.as_str()), host_header(&urgent, name.as_str()))
        .unwrap();
    assert_eq!(site.connections(), 2);
}

#[tokio::test]
async fn a_server_that_closes_its_connections_loses_no_request() {
    let (transport, name) = peer(any(([(header::CONNECTION, "close")], "{}"))).await;
    for _ in 0..20 {
        transport.send(&name, Version::new()).await.unwrap();
    }
}

#[tokio::test]
async fn a_refusal_keeps_its_status_code_and_wait() {
    let body = json!({ "errcode": "M_LIMIT_EXCEEDED", "retry_after_ms": 1500 });
    let (transport, name) = peer(any((StatusCode::TOO_MANY_REQUESTS, Json(body)))).await;

    let error = transport.send(&name, Version::new()).await.unwrap_err();
    let refusal = error.refusal().unwrap();
    assert_eq!(refusal.status, 429);
    assert!(refusal.is("M_LIMIT_EXCEEDED"));
    assert_eq!(refusal.retry_after, Some(Duration::from_millis(1500)));
}

#[tokio::test]
async fn malformed_json_is_a_bad_answer() {
    let (transport, name) = peer(any("{")).await;
    assert!(matches!(transport.send(&name, Version::new()).await, Err(Error::BadAnswer(_))));
}

#[tokio::test]
async fn the_size_limit_counts_decompressed_bytes() {
    let body = vec![b' '; 1 << 20];
    for answer in [any(gzipped(&body)), any(in_zstd(&body))] {
        let (transport, name) = peer(answer).await;
        let read =
            |max_bytes| transport.send_for_bytes(&name, Version::new(), Limits::up_to(max_bytes));
        assert_eq!(read(1 << 20).await.unwrap().body().len(), 1 << 20);
        assert!(matches!(read((1 << 20) - 1).await, Err(Error::BadAnswer(_))));
    }
}

#[tokio::test]
async fn the_size_limit_counts_compressed_bytes_too() {
    let skippable_frame = [0x50, 0x2a, 0x4d, 0x18, 0, 0, 0, 0];
    let body = [skippable_frame.repeat(10_000), zstd::encode_all(&b"{}"[..], 1).unwrap()].concat();
    let (transport, name) = peer(any(([(header::CONTENT_ENCODING, "zstd")], body))).await;
    assert!(matches!(transport.send(&name, Version::new()).await, Err(Error::BadAnswer(_))));
}

#[tokio::test]
async fn a_silent_server_times_out() {
    let (transport, name) = peer(any(pending::<()>)).await;
    let limits = Limits { timeout: Duration::from_millis(50), ..Limits::up_to(100) };
    let answer = transport.send_within(&name, Version::new(), limits).await;
    assert!(matches!(answer, Err(Error::TimedOut)));
}

#[tokio::test]
async fn a_large_answer_is_spooled_whole() {
    let body: String = (0..400_000).map(|n| format!("{n},")).collect();
    for answer in [any(body.clone()), any(gzipped(body.as_bytes())), any(in_zstd(body.as_bytes()))]
    {
        let (transport, name) = peer(answer).await;
        let file = tempfile::tempfile().unwrap();
        let begun = transport.begin(&name, Version::new(), GENEROUS).await.unwrap();
        let file = begun.spool(file).await.unwrap();
        assert!(io::read_to_string(file).unwrap() == body);
    }
}

#[tokio::test]
async fn a_spooled_answer_that_stalls_times_out() {
    let stalling = || async {
        Body::from_stream(stream::iter([Ok::<_, Infallible>("{")]).chain(stream::pending()))
    };
    let (transport, name) = peer(any(stalling)).await;
    let limits = SpoolLimits { stall: Duration::from_millis(50), ..GENEROUS };
    let begun = transport.begin(&name, Version::new(), limits).await.unwrap();
    let answer = begun.spool(tempfile::tempfile().unwrap());
    assert!(matches!(answer.await, Err(Error::TimedOut)));
}

#[tokio::test]
async fn a_spooled_answer_that_drips_times_out_though_it_never_stalls() {
    let drip = async |_| {
        tokio::time::sleep(Duration::from_millis(20)).await;
        Ok::<_, Infallible>(" ")
    };
    let dripping = move || async move { Body::from_stream(stream::iter(0..200).then(drip)) };
    let (transport, name) = peer(any(dripping)).await;
    let limits = SpoolLimits { body: Duration::from_millis(200), ..GENEROUS };
    let begun = transport.begin(&name, Version::new(), limits).await.unwrap();
    let answer = begun.spool(tempfile::tempfile().unwrap());
    assert!(matches!(answer.await, Err(Error::TimedOut)));
}

#[tokio::test]
async fn an_answer_that_begins_and_then_stalls_does_not_flow() {
    for (length, stall) in [(1000, Duration::from_millis(200)), (1 << 20, GENEROUS.stall)] {
        let start = stream::iter([Ok::<_, Infallible>("{".repeat(length))]);
        let stalling = move || async move { Body::from_stream(start.chain(stream::pending())) };
        let (transport, name) = peer(any(stalling)).await;
        let begun = transport.begin(&name, Version::new(), SpoolLimits { stall, ..GENEROUS }).await;
        assert_eq!(begun.unwrap().check_flow().await.is_ok(), length > 1000);
    }
}

#[tokio::test]
async fn answers_that_go_on_and_on_keep_no_other_request_waiting() {
    let answer = async |head: Parts| match head.method == http::Method::PUT {
        true => Body::from("{}"),
        false => Body::from_stream(stream::pending::<Result<Bytes, Infallible>>()),
    };
    let ((transport, name), minute) = (peer(any(answer)).await, Duration::from_mins(1));
    let (mut streams, mut spooled, mut downloads) = (Vec::new(), Vec::new(), Vec::new());
    let refusal = loop {
        match transport.listen(&name, Version::new(), minute, minute).await {
            Ok(stream) => streams.push(stream),
            Err(error) => break error,
        }
    };
    assert!(matches!(refusal, Error::Local(_)) && streams.len() < 128, "{refusal}");
    for _ in 0..16 {
        downloads.push(transport.download(&name, "/file").await.unwrap());
    }
    for _ in 0..32 {
        spooled.push(transport.begin(&name, Version::new(), GENEROUS).await.unwrap());
    }

    transport.put_canonical(&name, "/send", "{}".into(), Limits::up_to(100)).await.unwrap();
}
