//! The log and the metrics.

use std::fs;

use bytes::Bytes;
use http::Method;
use serde_json::Value;

use crate::harness::{Client, PASSWORD, Port, Server, World};

#[tokio::test]
async fn even_the_most_detailed_log_is_json_and_holds_no_secret_and_no_message() {
    const MESSAGE: &str = "The safe is behind the painting";
    let world = World::new();
    let [mut hub, mut home] = [(); 2].map(|()| Server::new(&world));
    for server in [&mut hub, &mut home] {
        server.set("log", "trace,ruma=trace").set("log_format", "json");
        server.set("registration.mode", "token").start().await;
    }
    let (ada, bob) = tokio::join!(hub.admin("ada"), home.admin("bob"));
    let room = ada.create_public_room().await;
    bob.join(&room, hub.name()).await;
    ada.sees(&room, &bob.say(&room, MESSAGE).await).await;
    let bobs_phone = bob.on_another_device().await;
    home.client().get(&format!("/sync?access_token={}", bob.token)).await.ok();

    for server in [&mut hub, &mut home] {
        server.stop().await;
        let log = server.log();
        let lines =
            Vec::from_iter(log.lines().map(|it| serde_json::from_str::<Value>(it).unwrap()));
        assert!(lines.iter().any(|line| line["status"] == 200 && line["level"] == "DEBUG"));
        let files = ["signing.key", "registration.token", "admin.token"]
            .map(|name| fs::read_to_string(server.data_dir().join(name)).unwrap());
        let in_files = files.iter().map(|file| file.split_whitespace().last().unwrap());
        for secret in in_files.chain([
            MESSAGE,
            PASSWORD,
            "$argon2",
            &ada.token,
            &bob.token,
            &bobs_phone.token,
        ]) {
            assert_eq!(log.lines().find(|line| line.contains(secret)), None);
        }
    }
}

#[tokio::test]
async fn metrics_count_requests_by_route_and_name_nobody() {
    let (mut server, port) = (Server::new(&World::new()), Port::reserve());
    server.set("metrics.listen", port.address()).start().await;
    let ada = server.user("ada").await;
    for _ in 0..3 {
        ada.get(&format!("/profile/{}", ada.id)).await.ok();
    }

    let scraper = Client::new(port.address());
    let page = scraper.exchange(Method::GET, "/metrics", None, Bytes::new()).await.unwrap();
    let page = str::from_utf8(page.body()).unwrap();
    let route = r#"route="/_matrix/client/v3/profile/{user_id}""#;
    for line in [
        format!(r#"wade_http_requests_total{{{route},status="200"}} 3"#),
        format!(r#"wade_http_request_seconds_bucket{{{route},le="+Inf"}} 3"#),
    ] {
        assert!(page.lines().any(|it| it == line), "no {line} in {page}");
    }
    assert!(!page.contains("@ada"));
}
