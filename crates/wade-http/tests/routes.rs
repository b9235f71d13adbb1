//! Drives a small API through the router, as a caller would.

use std::{io, time::Duration};

use axum::{Router, body::Body, response::Response};
use http::{Method, header};
use http_body_util::BodyExt;
use ruma::api::{
    auth_scheme::AccessToken,
    client::{membership::leave_room::v3 as leave, state::send_state_event::v3 as send_state},
};
use serde_json::{Value, json};
use tokio::sync::mpsc;
use tower::ServiceExt;
use wade_http::{
    Anyone, Caller, Incoming, Json, JsonStream, MatrixError, Reply, Result, Routes, Satisfies,
    allow_browsers,
};

const STATE: &str = "/_matrix/client/v3/rooms/!r:a/state/m.room.topic";

struct Friend;

impl Satisfies<AccessToken> for Friend {}

impl Caller<()> for Friend {
    async fn authenticate(request: &Incoming, _: &()) -> Result<Self> {
        match request.http().uri().query() {
            Some("stranger") => Err(MatrixError::forbidden("Who are you?")),
            _ => Ok(Self),
        }
    }
}

async fn echo_key(_: (), _: Friend, request: send_state::Request) -> Result<Json<String>> {
    Ok(Json(request.state_key))
}

async fn leave(_: (), _: Friend, _: leave::Request) -> Result<Json<()>> {
    Ok(Json(()))
}

async fn sum(_: (), _: Anyone, request: Incoming) -> Result<Json<u32>> {
    Ok(Json(request.json::<Vec<u32>>()?.iter().sum()))
}

async fn busy(_: (), _: Anyone, _: Incoming) -> Result<Json<()>> {
    Err(MatrixError::limit_exceeded(Duration::from_millis(1500)))
}

fn router() -> Router {
    let routes = Routes::new(())
        .serve(echo_key)
        .serve(leave)
        .with_body_limit(100, |routes| routes.serve_raw(Method::POST, "/sum", sum))
        .serve_raw(Method::GET, "/busy", busy);
    allow_browsers(routes.into_router())
}

async fn send(method: &str, uri: &str, body: impl AsRef<[u8]>) -> Response {
    let request = http::Request::builder().method(method).uri(uri);
    let request = request.body(Body::from(body.as_ref().to_vec())).expect("a valid request");
    router().oneshot(request).await.expect("routers do not fail")
}

async fn call(method: &str, uri: &str, body: impl AsRef<[u8]>) -> (u16, Value) {
    let response = send(method, uri, body).await;
    let status = response.status().as_u16();
    let body = response.into_body().collect().await.expect("a whole body").to_bytes();
    (status, serde_json::from_slice(&body).expect("JSON"))
}

#[tokio::test]
async fn an_endpoint_answers_under_every_spelling_of_its_path() {
    assert_eq!(call("PUT", &format!("{STATE}/a%2Fb"), "{}").await, (200, json!("a/b")));
    for path in [STATE.to_owned(), format!("{STATE}/"), STATE.replace("v3", "r0")] {
        assert_eq!(call("PUT", &path, "").await, (200, json!("")), "{path}");
    }
}

#[tokio::test]
async fn each_kind_of_bad_request_gets_its_own_error() {
    let cases = [
        ("POST", "/sum", "[1,", 400, "M_NOT_JSON"),
        ("POST", "/sum", "[true,", 400, "M_NOT_JSON"),
        ("POST", "/sum", "[true]", 400, "M_BAD_JSON"),
        ("POST", "/sum", &" ".repeat(101), 413, "M_TOO_LARGE"),
        ("PUT", STATE, &" ".repeat(100_000), 413, "M_TOO_LARGE"),
        ("PUT", STATE, "{", 400, "M_NOT_JSON"),
        ("PUT", &STATE.replace('!', ""), "{}", 400, "M_INVALID_PARAM"),
        ("PUT", &format!("{STATE}?stranger"), "{", 403, "M_FORBIDDEN"),
        ("GET", "/sum", "", 405, "M_UNRECOGNIZED"),
        ("GET", "/nowhere", "", 404, "M_UNRECOGNIZED"),
    ];
    for (method, uri, body, status, errcode) in cases {
        let answer = call(method, uri, body).await;
        assert_eq!((answer.0, &answer.1["errcode"]), (status, &json!(errcode)), "{uri} {body}");
    }
}

#[tokio::test]
async fn a_browser_may_ask_first_and_read_a_refusal() {
    assert_eq!(send("OPTIONS", "/sum", "").await.status(), 204);
    let refusal = send("GET", "/busy", "").await;
    assert_eq!(refusal.headers()[header::ACCESS_CONTROL_ALLOW_ORIGIN], "*");
    assert_eq!(refusal.headers()[header::RETRY_AFTER], "2");
}

#[tokio::test]
async fn a_streamed_answer_arrives_whole_or_fails() {
    let numbers: Vec<u32> = (0..200_000).collect();
    let sent = numbers.clone();
    let whole = JsonStream::spawn(move |out| Ok(serde_json::to_writer(out, &sent)?));
    let body = whole.render().unwrap().into_body().collect().await.unwrap().to_bytes();
    assert_eq!(serde_json::from_slice::<Vec<u32>>(&body).unwrap(), numbers);

    let cut = JsonStream::spawn(|_| Err(io::Error::other("the disk failed")));
    assert!(cut.render().unwrap().into_body().collect().await.is_err());
}

#[tokio::test]
async fn a_stream_runs_only_a_little_ahead_of_its_reader_and_stops_with_it() {
    let (report, mut written) = mpsc::channel(1);
    let endless = JsonStream::spawn(move |out| {
        let kib = (0..).take_while(|_| out.write_all(&[b' '; 1024]).is_ok()).count();
        report.blocking_send(kib).map_err(io::Error::other)
    });
    let mut body = endless.render().unwrap().into_body();
    body.frame().await.unwrap().unwrap();
    drop(body);
    assert!(written.recv().await.unwrap() < 1024);
}

#[tokio::test]
async fn a_stream_is_compressed_only_for_a_caller_that_asks() {
    let hello = async |(): (), _: Anyone, _| Ok(JsonStream::spawn(|out| out.write_all(b"[1]")));
    let router = Routes::new(()).serve_raw(Method::GET, "/", hello).into_router();
    let body_for = async |accepted| {
        let request = http::Request::get("/").header(header::ACCEPT_ENCODING, accepted);
        let response = router.clone().oneshot(request.body(Body::empty()).unwrap()).await.unwrap();
        response.into_body().collect().await.unwrap().to_bytes()
    };

    assert_eq!(body_for("gzip;q=0").await, "[1]");
    assert_eq!(zstd::decode_all(&*body_for("gzip, zstd").await).unwrap(), b"[1]");
    let compressed = body_for("br, gzip").await;
    assert_eq!(io::read_to_string(flate2::read::GzDecoder::new(&*compressed)).unwrap(), "[1]");
}

#[tokio::test]
async fn a_body_must_be_utf_8_even_where_nobody_reads_it() {
    let (status, error) =
        call("POST", "/_matrix/client/v3/rooms/!r:a/leave", b"{\"unread\":\"\x81\"}").await;
    assert_eq!((status, &error["errcode"]), (400, &json!("M_NOT_JSON")));
}
