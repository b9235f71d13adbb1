use http::Method;
use serde_json::json;

use super::{
    AWKWARD_JSON, bytes_in, download, download_path, fetch, noise, send, try_upload, upload,
    without_scheme,
};
use crate::harness::{Server, World};

#[tokio::test]
async fn a_file_comes_back_unchanged_after_a_crash_and_only_to_a_user() {
    let mut server = World::new().wade().await;
    let (ada, bob) = (server.user("ada").await, server.user("bob").await);
    let mut files = Vec::new();
    for bytes in [AWKWARD_JSON.to_vec(), Vec::new(), noise(3 << 20)] {
        files.push((upload(&ada, "file", "application/json", &bytes).await, bytes));
    }
    server.crash_and_restart().await;
    for (uri, bytes) in &files {
        assert!(download(&bob, uri).await.body() == bytes);
    }

    let (anyone, uri) = (server.client(), &files[0].0);
    let old_path = format!("/_matrix/media/v3/download/{uri}");
    anyone.get(&download_path(uri)).await.refused(401, "M_MISSING_TOKEN");
    anyone.get(&old_path).await.refused(404, "M_NOT_FOUND");
    for odd in ["unknown", "..%2F..%2Fsigning.key", "%00", &"a".repeat(4000)] {
        let path = download_path(&format!("{}/{odd}", server.name()));
        bob.get(&path).await.refused(404, "M_NOT_FOUND");
    }

    server.set("media.allow_unauthenticated", true).crash_and_restart().await;
    assert_eq!(fetch(&anyone, &old_path).await.body(), AWKWARD_JSON);
}

#[tokio::test]
async fn a_browser_is_never_invited_to_run_a_file() {
    let server = World::new().wade().await;
    let ada = server.user("ada").await;
    for (name, kind, disposition) in [
        ("cat.png", "image/png", "inline; filename=cat.png"),
        ("☕.txt", "text/plain; charset=utf-8", "inline; filename*=utf-8''%E2%98%95.txt"),
        ("a b.html", "text/html", "attachment; filename=\"a b.html\""),
        ("../../x\r\n.svg", "image/svg+xml", "attachment; filename=x.svg"),
        ("..", "image/png;, text/html", "attachment"),
        ("..", "a/b, text/html; c=\",\"", "attachment"),
        ("a.webm", "video/webm; codecs=\"vp8,opus\"", "inline; filename=a.webm"),
        ("b.webm", "video/webm;codecs=vp8,opus", "inline; filename=b.webm"),
    ] {
        let answer = download(&ada, &upload(&ada, name, kind, b"<script>").await).await;
        let header = |name: &str| answer.headers()[name].to_str().unwrap();
        assert_eq!(header("content-disposition"), disposition);
        assert_eq!(header("x-content-type-options"), "nosniff");
        assert!(header("content-security-policy").starts_with("sandbox; default-src 'none'"));
    }
    let uri = upload(&ada, "cat.png", "image/png", b"").await;
    let renamed = download(&ada, &format!("{uri}/dog.png")).await;
    assert_eq!(renamed.headers()["content-disposition"], "inline; filename=dog.png");
}

#[tokio::test]
async fn uploads_keep_to_the_size_limit_and_to_each_users_quota() {
    let mut server = Server::new(&World::new());
    server.set("media.max_file_mib", 1).set("media.user_quota_mib", 2).start().await;
    let (ada, bob) = (server.user("ada").await, server.user("bob").await);
    assert_eq!(ada.get("/_matrix/client/v1/media/config").await.ok()["m.upload.size"], 1 << 20);
    try_upload(&ada, "big", "x/y", &noise((1 << 20) + 1)).await.refused(413, "M_TOO_LARGE");

    let file = noise(900 << 10);
    let racing = (0..6).map(|_| try_upload(&ada, "file", "x/y", &file));
    let mut statuses =
        Vec::from_iter(futures_util::future::join_all(racing).await.iter().map(|it| it.status));
    statuses.sort_unstable();
    assert_eq!(statuses, [200, 200, 403, 403, 403, 403]);
    assert_eq!(bytes_in(&server.data_dir().join("media")), 2 * file.len() as u64);
    upload(&bob, "file", "x/y", &file).await;
}

#[tokio::test]
async fn a_large_file_passes_through_without_being_held_in_memory() {
    let world = World::new();
    let (home, away) = tokio::join!(world.wade(), world.wade());
    let (ada, bob) = (home.user("ada").await, away.user("bob").await);
    download(&bob, &upload(&ada, "small", "x/y", b"small").await).await;
    let before = [&home, &away].map(Server::peak_memory_mib);

    let film = noise(1 << 20).repeat(48);
    assert!(download(&bob, &upload(&ada, "film", "video/mp4", &film).await).await.body() == &film);
    for (server, before) in [&home, &away].into_iter().zip(before) {
        assert!(server.peak_memory_mib() < before + 24);
    }
}

#[tokio::test]
async fn a_reserved_uri_is_filled_once_by_its_owner_while_others_wait() {
    let world = World::new();
    let (home, away) = tokio::join!(world.wade(), world.wade());
    let (ada, eve, bob) = (home.user("ada").await, home.user("eve").await, away.user("bob").await);
    let uri = without_scheme(ada.post("/_matrix/media/v1/create", json!({})).await);
    for user in [&eve, &bob] {
        let path = download_path(&uri) + "?timeout_ms=10";
        user.get(&path).await.refused(504, "M_NOT_YET_UPLOADED");
    }

    let path = format!("/_matrix/media/v3/upload/{uri}");
    let uploading = async {
        send(&eve, Method::PUT, &path, "text/plain", b"Eve's").await.refused(403, "M_FORBIDDEN");
        send(&ada, Method::PUT, &path, "text/plain", b"Ada's").await.ok();
    };
    let (near, far, ()) = tokio::join!(download(&eve, &uri), download(&bob, &uri), uploading);
    assert_eq!([near.body(), far.body()], ["Ada's"; 2]);
    let again = send(&ada, Method::PUT, &path, "text/plain", b"Again").await;
    again.refused(409, "M_CANNOT_OVERWRITE_MEDIA");

    for _ in 0..wade_limits::media::RESERVATIONS_PER_USER {
        ada.post("/_matrix/media/v1/create", json!({})).await.ok();
    }
    ada.post("/_matrix/media/v1/create", json!({})).await.refused(429, "M_LIMIT_EXCEEDED");
}

#[tokio::test]
async fn a_standby_serves_the_files_in_the_shared_folder() {
    let world = World::on_postgres();
    let mut first = Server::new(&world);
    first.set("media.dir", world.folder("shared")).start().await;
    let ada = first.user("ada").await;
    let uri = upload(&ada, "note", "text/plain", b"Kept").await;
    first.stop().await;
    let second = first.second_process().started().await;
    assert_eq!(download(&second.client().with_token(&ada.token), &uri).await.body(), "Kept");
}

#[tokio::test]
async fn one_range_of_a_file_is_served_and_any_other_wish_gets_all_of_it() {
    let server = World::new().wade().await;
    let ada = server.user("ada").await;
    let uri = upload(&ada, "film.webm", "video/webm", b"0123456789").await;
    let web =
        wade_net::WebClient::new(&wade_net::Settings::default().allowing_any_address()).unwrap();
    for (wish, range, bytes) in [
        ("bytes=2-4", Some("bytes 2-4/10"), "234"),
        ("bytes=7-", Some("bytes 7-9/10"), "789"),
        ("bytes=-2", Some("bytes 8-9/10"), "89"),
        ("bytes=8-99", Some("bytes 8-9/10"), "89"),
        ("bytes=10-", None, "0123456789"),
        ("bytes=0-1,4-5", None, "0123456789"),
        ("pages=1", None, "0123456789"),
    ] {
        let request =
            http::Request::get(format!("http://{}{}", ada.address(), download_path(&uri)))
                .header("authorization", format!("Bearer {}", ada.token))
                .header("range", wish);
        let answer =
            web.send(request.body("".into()).unwrap(), wade_net::Limits::up_to(100)).await.unwrap();
        assert_eq!(answer.status(), if range.is_some() { 206 } else { 200 }, "{wish}");
        assert_eq!(answer.headers().get("content-range").map(|it| it.to_str().unwrap()), range);
        assert_eq!(answer.body(), bytes);
    }
}
