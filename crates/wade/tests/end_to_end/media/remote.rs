use std::{convert::Infallible, fs};

use axum::{
    Router,
    body::Body,
    extract::Path,
    response::{IntoResponse, Redirect},
    routing::get,
};
use futures_util::{StreamExt, stream};
use tokio::net::TcpListener;

use super::{AWKWARD_JSON, bytes_in, download, download_path, noise, upload};
use crate::harness::{Server, World};

const DOWNLOAD: &str = "/_matrix/federation/v1/media/download/{id}";
const FIRST_PART: &str = "--b\r\nContent-Type: application/json\r\n\r\n{}\r\n--b\r\n";

fn multipart(body: impl Into<Body>) -> impl IntoResponse {
    ([("content-type", "multipart/mixed; boundary=b")], body.into())
}

#[tokio::test]
async fn another_servers_files_are_cached_and_the_stalest_make_room() {
    let world = World::new();
    let (mut home, mut away) = (world.wade().await, Server::new(&world));
    away.set("media.cache_mib", 1).start().await;
    let (ada, bob) = (home.user("ada").await, away.user("bob").await);
    let json = upload(&ada, "☕.json", "application/json", AWKWARD_JSON).await;
    let answer = download(&bob, &json).await;
    assert_eq!(answer.body(), AWKWARD_JSON);
    assert_eq!(answer.headers()["content-disposition"], "inline; filename*=utf-8''%E2%98%95.json");
    let unknown = download_path(&format!("{}/unknown", home.name()));
    bob.get(&unknown).await.refused(404, "M_NOT_FOUND");

    // A file that the operator has deleted from the cache is fetched again.
    fs::remove_dir_all(away.data_dir().join("media")).unwrap();
    assert_eq!(download(&bob, &json).await.body(), AWKWARD_JSON);

    let mut uris = Vec::new();
    for _ in 0..4 {
        let uri = upload(&ada, "file", "x/y", &noise(400 << 10)).await;
        download(&bob, &uri).await;
        uris.push(uri);
    }
    assert_eq!(bytes_in(&away.data_dir().join("media")), 800 << 10);
    home.kill();
    download(&bob, &uris[3]).await;
    bob.get(&download_path(&uris[0])).await.refused(502, "M_UNKNOWN");
}

#[tokio::test]
async fn an_old_server_is_asked_in_the_old_way() {
    let world = World::new();
    let old_way = get(async || ([("content-type", "application/json")], AWKWARD_JSON));
    let old =
        world.site(Router::new().route("/_matrix/media/v3/download/{server}/{id}", old_way)).await;
    let server = world.wade().await;
    let ada = server.user("ada").await;
    assert_eq!(download(&ada, &format!("{old}/file")).await.body(), AWKWARD_JSON);
}

#[tokio::test]
async fn a_server_that_takes_the_new_way_for_a_bad_request_is_asked_in_the_old_way() {
    let world = World::new();
    let routes = Router::new()
        .route(DOWNLOAD, get(async || http::StatusCode::BAD_REQUEST))
        .route("/_matrix/media/v3/download/{server}/{id}", get(async || "Old"));
    let (old, server) = tokio::join!(world.site(routes), world.wade());
    let ada = server.user("ada").await;
    assert_eq!(download(&ada, &format!("{old}/file")).await.body(), "Old");
}

#[tokio::test]
async fn a_link_to_a_file_is_followed_but_never_to_a_private_address() {
    let world = World::new();
    let private = TcpListener::bind("127.0.0.2:0").await.unwrap();
    let private_url = format!("https://{}/", private.local_addr().unwrap());
    let to_private = Redirect::temporary(&private_url);
    let network = Router::new()
        .route("/file", get(async || "Far away"))
        .route("/moved", get(async || Redirect::temporary("/file")))
        .route("/loop", get(async || Redirect::temporary("/loop")))
        .route("/sly", get(async move || to_private));
    let network = world.site(network).await;
    let link = async move |Path(id): Path<String>| {
        let url = if id == "private" { private_url } else { format!("https://{network}/{id}") };
        multipart(format!("{FIRST_PART}Location: {url}\r\n\r\n\r\n--b--"))
    };
    let peer = world.site(Router::new().route(DOWNLOAD, get(link))).await;
    let server = world.wade().await;
    let ada = server.user("ada").await;

    for id in ["file", "moved"] {
        assert_eq!(download(&ada, &format!("{peer}/{id}")).await.body(), "Far away");
    }
    for id in ["private", "sly", "loop"] {
        ada.get(&download_path(&format!("{peer}/{id}"))).await.refused(502, "M_UNKNOWN");
    }
    assert!(private.into_std().unwrap().accept().is_err());
}

#[tokio::test]
async fn an_endless_or_cut_answer_is_refused_and_leaves_nothing_behind() {
    let world = World::new();
    let answer = async |Path(id): Path<String>| {
        let head = if id == "preamble" { String::new() } else { format!("{FIRST_PART}\r\n") };
        let filler = stream::repeat("x".repeat(4096)).take(if id == "cut" { 3 } else { 1 << 16 });
        multipart(Body::from_stream(stream::iter([head]).chain(filler).map(Ok::<_, Infallible>)))
    };
    let peer = world.site(Router::new().route(DOWNLOAD, get(answer))).await;
    let mut server = Server::new(&world);
    server.set("media.max_file_mib", 1).start().await;
    let ada = server.user("ada").await;

    for (id, errcode) in
        [("endless", "M_TOO_LARGE"), ("preamble", "M_UNKNOWN"), ("cut", "M_UNKNOWN")]
    {
        ada.get(&download_path(&format!("{peer}/{id}"))).await.refused(502, errcode);
    }
    assert_eq!(bytes_in(&server.data_dir().join("media")), 0);
}
