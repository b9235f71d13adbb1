//! `wade doctor`, on a healthy server and on broken ones.

use std::{collections::BTreeMap, fs};

use axum::{Json, Router};
use serde_json::{Value, json};
use tokio::process::Command;

use crate::harness::{Port, Server, World};

/// Each check's first line, by its topic.
struct Findings(BTreeMap<String, String>);

impl Findings {
    async fn of(server: &Server, other: &str) -> Self {
        let output = Command::from(server.command("doctor")).args(["--ask", other]).output().await;
        let (output, mut findings) = (output.unwrap(), BTreeMap::new());
        let mut lines = str::from_utf8(&output.stdout).unwrap().lines();
        while let Some(line) = lines.next() {
            let has_fix = line.starts_with("ok") || lines.next().unwrap().starts_with("    ");
            assert!(has_fix, "{line}");
            findings.insert(line[6..20].trim().to_owned(), line.to_owned());
        }
        // The machine that runs the tests may well be short of disk.
        assert_eq!(output.status.success(), findings.values().all(|it| !it.starts_with("FAIL")));
        assert!(findings.remove("disk").unwrap().contains("GB are free"));
        Self(findings)
    }

    #[track_caller]
    fn has(&self, mark: &str, topic: &str, words: &str) {
        let line = &self.0[topic];
        assert!(line.starts_with(mark) && line.contains(words), "{:#?}", self.0);
    }
}

#[tokio::test]
async fn a_healthy_server_passes_and_an_unreachable_or_stopped_one_does_not() {
    let world = World::new();
    let mut server = Server::new(&world);
    let url = format!("https://{}", server.name());
    server.set("client.public_url", url).set("federation.serve_clients", true);
    let (other, ()) = tokio::join!(world.wade(), server.start());

    let findings = Findings::of(&server, other.name()).await;
    assert_eq!(findings.0.len(), 9);
    findings.has("ok", "ledger", "on the data folder's disk");
    findings.0.keys().for_each(|topic| findings.has("ok", topic, ""));

    let mut walled_off = Server::new(&world);
    walled_off.unset("federation.allow_ips").start().await;
    Findings::of(&server, walled_off.name()).await.has("FAIL", "from outside", "could not fetch");

    server.kill();
    let findings = Findings::of(&server, other.name()).await;
    for topic in ["server", "peers", "clients"] {
        findings.has("FAIL", topic, "");
    }
    assert!(
        !findings.0.contains_key("from outside"),
        "the other server would remember the failure"
    );
}

#[tokio::test]
async fn a_wrong_certificate_a_wrong_clock_and_a_name_without_an_address_are_each_named() {
    let world = World::new();
    let (mut server, file) = (Server::new(&world), world.folder("tls").join("both.pem"));
    fs::write(&file, world.issue("other.test", -1..90)).unwrap();
    server.set("federation.tls_cert", &file).set("federation.tls_key", &file).start().await;
    let long_ago = async || ([("date", "Thu, 01 Jan 2015 00:00:00 GMT")], "{}");

    let findings = Findings::of(&server, &world.site(Router::new().fallback(long_ago)).await).await;
    findings.has("FAIL", "certificate", "not for 127.0.0.1");
    findings.has("FAIL", "server", "not for 127.0.0.1");
    findings.has("FAIL", "peers", "certificate");
    findings.has("FAIL", "clock", "s off from");
    findings.has("warn", "clients", "must type");

    let closed = Port::reserve();
    server.set("server_name", "nowhere.test").set("federation.well_known", "nowhere.test:443");
    server.set("federation.name_servers", [closed.address()]);
    let findings = Findings::of(&server, &closed.address().to_string()).await;
    findings.has("FAIL", "DNS", "cannot resolve nowhere.test");
    findings.has("FAIL", "well-known", "does not send peers to nowhere.test:443");
    findings.has("warn", "clock", "not checked");
}

#[tokio::test]
async fn a_name_that_leads_to_an_earlier_server_is_noticed() {
    let world = World::new();
    let (earlier, mut server) = (world.wade().await, Server::new(&world));
    server.set("server_name", earlier.name()).start().await;

    Findings::of(&server, earlier.name()).await.has("FAIL", "peers", "another key");
}

/// Without a key's ID, Synapse answers from its cache alone.
#[tokio::test]
async fn a_new_server_is_seen_by_a_peer_that_fetches_only_the_keys_that_are_named() {
    let world = World::new();
    let server = world.wade().await;
    let (name, key) = (server.name().to_owned(), server.identity().key_id());
    let query = async move |body: String| {
        let body: Value = serde_json::from_str(&body).unwrap_or_default();
        let is_named = body["server_keys"][&name][&key].is_object();
        let fetched = json!({ "server_name": name, "verify_keys": { key: {} } });
        Json(json!({ "server_keys": Vec::from_iter(is_named.then_some(fetched)) }))
    };

    let findings = Findings::of(&server, &world.site(Router::new().fallback(query)).await).await;

    findings.has("ok", "from outside", "has fetched");
}
