use std::{
    net::Ipv4Addr,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use axum::{Json, Router, response::Redirect, routing::get};
use http::StatusCode;
use serde_json::json;
use tokio::time;

use super::world::{World, host_header};
use crate::{Error, testing::Site};

const HOME: Ipv4Addr = Ipv4Addr::LOCALHOST;
const WELL_KNOWN: &str = "/.well-known/matrix/server";

fn delegation(path: &str, delegate: &str) -> Router {
    Router::new().route(path, get(Json(json!({ "m.server": delegate }))))
}

/// Makes `router` the website of `peer.example`.
async fn website(world: &mut World, router: Router) -> Site {
    world.address_record("peer.example", HOME);
    let site = world.authority.serve("peer.example", router).await;
    world.ports.https = site.port();
    site
}

#[tokio::test]
async fn an_ip_literal_is_dialled_as_it_is() {
    let mut world = World::new().await;
    let site = world.homeserver("127.0.0.1").await;
    world.ports.federation = site.port();

    for name in [&site.address.to_string(), "127.0.0.1"] {
        assert_eq!(host_header(&world.transport(), name).await.unwrap(), name);
    }
}

#[tokio::test]
async fn an_explicit_port_leaves_no_room_for_delegation() {
    let mut world = World::new().await;
    let website = website(&mut world, delegation(WELL_KNOWN, "other.example:1")).await;
    let name = format!("peer.example:{}", world.homeserver("peer.example").await.port());

    assert_eq!(host_header(&world.transport(), &name).await.unwrap(), name);
    assert_eq!(website.connections(), 0);
}

#[tokio::test]
async fn a_delegate_is_found_through_redirects_and_remembered() {
    let mut world = World::new().await;
    world.address_record("matrix.example", HOME);
    let delegate = format!("matrix.example:{}", world.homeserver("matrix.example").await.port());
    let moved = delegation("/moved", &delegate).route(WELL_KNOWN, get(Redirect::to("/moved")));
    let website = website(&mut world, moved).await;

    let transport = world.transport();
    let ask = || host_header(&transport, "peer.example");
    let (first, second) = tokio::join!(ask(), ask());
    assert_eq!([first.unwrap(), second.unwrap()], [delegate.as_str(); 2]);
    assert_eq!(website.connections(), 2, "one for the redirect and one for its target");
}

#[tokio::test]
async fn a_delegate_without_a_port_has_its_own_service_records() {
    let mut world = World::new().await;
    website(&mut world, delegation(WELL_KNOWN, "matrix.example")).await;
    let site = world.homeserver("matrix.example").await;
    world.service_record("_matrix._tcp.matrix.example", 0, site.port());

    assert_eq!(host_header(&world.transport(), "peer.example").await.unwrap(), "matrix.example");
}

#[tokio::test]
async fn service_records_are_tried_by_priority_and_before_deprecated_ones() {
    let world = World::new().await;
    let (chosen, spare) =
        (world.homeserver("peer.example").await, world.homeserver("peer.example").await);
    world.service_record("_matrix._tcp.peer.example", 0, spare.port());
    world.service_record("_matrix-fed._tcp.peer.example", 30, spare.port());
    world.service_record("_matrix-fed._tcp.peer.example", 20, chosen.port());
    world.service_record("_matrix-fed._tcp.peer.example", 10, 1);

    assert_eq!(host_header(&world.transport(), "peer.example").await.unwrap(), "peer.example");
    assert_eq!(chosen.connections(), 1);
}

#[tokio::test]
async fn a_useless_well_known_falls_back_to_the_default_port() {
    let huge = json!({ "m.server": "other.example:1", "padding": "x".repeat(60_000) });
    let useless = [
        get(Redirect::to(WELL_KNOWN)),
        get(Redirect::to("http://peer.example/")),
        get("not json"),
        get(Json(huge)),
    ];
    for answer in useless {
        let mut world = World::new().await;
        website(&mut world, Router::new().route(WELL_KNOWN, answer)).await;
        world.ports.federation = world.homeserver("peer.example").await.port();

        assert_eq!(host_header(&world.transport(), "peer.example").await.unwrap(), "peer.example");
    }
}

#[tokio::test]
async fn a_configured_address_must_still_hold_the_names_certificate() {
    let mut world = World::new().await;
    let site = world.homeserver("peer.example").await;
    for name in ["peer.example", "impostor.example"] {
        world.settings.hosts.insert(name.try_into().unwrap(), site.address);
    }

    let transport = world.transport();
    assert_eq!(host_header(&transport, "peer.example").await.unwrap(), "peer.example");
    let impostor = host_header(&transport, "impostor.example").await;
    assert!(matches!(impostor, Err(Error::Unreachable(why)) if why.contains("not valid for")));
}

#[tokio::test]
async fn a_certificate_from_an_unknown_authority_is_refused() {
    let mut world = World::new().await;
    let site = world.homeserver("127.0.0.1").await;
    world.settings.extra_ca.clear();

    let answer = host_header(&world.transport(), &site.address.to_string()).await;
    assert!(matches!(answer, Err(Error::Unreachable(why)) if why.contains("UnknownIssuer")));
}

#[tokio::test]
async fn a_name_that_resolves_to_a_private_address_is_never_dialled() {
    let mut world = World::new().await;
    let website = website(&mut world, Router::new()).await;
    world.ports.federation = website.port();
    world.settings.allow_ips.clear();

    let answer = host_header(&world.transport(), "peer.example").await;
    assert!(matches!(answer, Err(Error::Unreachable(why)) if why.contains("allow_ips")));
    assert_eq!(website.connections(), 0);
}

#[tokio::test]
async fn a_redirect_cannot_lead_to_a_private_address() {
    let mut world = World::new().await;
    let inside = tokio::net::TcpListener::bind("127.0.0.2:0").await.unwrap().into_std().unwrap();
    let target = format!("https://{}/", inside.local_addr().unwrap());
    website(&mut world, Router::new().route(WELL_KNOWN, get(Redirect::to(&target)))).await;

    assert!(host_header(&world.transport(), "peer.example").await.is_err());
    assert!(inside.accept().is_err(), "nobody connected");
}

/// Moves the clock on, and lets it run again for the sake of real sockets.
async fn pass(time: Duration) {
    time::pause();
    time::advance(time).await;
    time::resume();
}

/// A website that delegates to a homeserver while the flag is set, and otherwise answers 502.
async fn flaky_website(world: &mut World) -> Arc<AtomicBool> {
    world.address_record("matrix.example", HOME);
    let delegate = format!("matrix.example:{}", world.homeserver("matrix.example").await.port());
    let is_up = Arc::new(AtomicBool::new(false));
    let flag = is_up.clone();
    let answer = async move || match flag.load(SeqCst) {
        true => Ok(Json(json!({ "m.server": delegate }))),
        false => Err(StatusCode::BAD_GATEWAY),
    };
    website(world, Router::new().route(WELL_KNOWN, get(answer))).await;
    is_up
}

#[tokio::test]
async fn a_server_is_found_within_seconds_of_the_end_of_a_long_outage() {
    let mut world = World::new().await;
    let (is_up, transport) = (flaky_website(&mut world).await, world.transport());
    for _ in 0..10 {
        pass(Duration::from_hours(2)).await;
        assert!(host_header(&transport, "peer.example").await.is_err());
    }
    is_up.store(true, SeqCst);
    pass(Duration::from_secs(3)).await;
    host_header(&transport, "peer.example").await.unwrap();
}

#[tokio::test]
async fn a_delegate_is_kept_while_the_website_is_down() {
    let mut world = World::new().await;
    let (is_up, transport) = (flaky_website(&mut world).await, world.transport().in_passing());
    for is_up_now in [true, false, false] {
        is_up.store(is_up_now, SeqCst);
        host_header(&transport, "peer.example").await.unwrap();
        pass(Duration::from_hours(72)).await;
    }
}

#[tokio::test]
async fn a_silent_website_is_not_waited_for_and_its_late_answer_still_counts() {
    let mut world = World::new().await;
    world.address_record("matrix.example", HOME);
    let delegate = format!("matrix.example:{}", world.homeserver("matrix.example").await.port());
    let gate = Arc::new(tokio::sync::Notify::new());
    let (opened, name) = (gate.clone(), delegate.clone());
    let answer = async move || {
        opened.notified().await;
        Json(json!({ "m.server": name }))
    };
    website(&mut world, Router::new().route(WELL_KNOWN, get(answer))).await;
    world.ports.federation = world.homeserver("peer.example").await.port();
    let transport = world.transport();

    assert_eq!(host_header(&transport, "peer.example").await.unwrap(), "peer.example");
    gate.notify_one();
    let found = transport.locate("peer.example".try_into().unwrap()).await.unwrap();
    assert_eq!(found.name, delegate);
    assert_eq!(host_header(&transport, "peer.example").await.unwrap(), delegate);
}

/// A website that names its delegate after `delay`. Gives that delegate.
async fn slow_website(world: &mut World, delay: Duration) -> String {
    world.address_record("matrix.example", HOME);
    let delegate = format!("matrix.example:{}", world.homeserver("matrix.example").await.port());
    let document = Json(json!({ "m.server": delegate }));
    let answer = async move || {
        time::sleep(delay).await;
        document
    };
    website(world, Router::new().route(WELL_KNOWN, get(answer))).await;
    delegate
}

#[tokio::test]
async fn a_website_that_takes_six_seconds_still_delegates() {
    let mut world = World::new().await;
    let delegate = slow_website(&mut world, Duration::from_secs(6)).await;

    assert_eq!(host_header(&world.transport(), "peer.example").await.unwrap(), delegate);
}

#[tokio::test]
async fn a_web_server_on_the_default_port_does_not_win_against_a_slow_delegation() {
    let mut world = World::new().await;
    let delegate = slow_website(&mut world, Duration::from_secs(2)).await;
    world.ports.federation = world.authority.serve("peer.example", Router::new()).await.port();

    assert_eq!(host_header(&world.transport(), "peer.example").await.unwrap(), delegate);
}

#[tokio::test]
async fn a_server_that_has_left_its_provider_is_found_though_the_provider_still_answers() {
    let mut world = World::new().await;
    world.address_record("provider.example", HOME);
    let provider = world.authority.serve("provider.example", Router::new()).await;
    let document = json!({ "m.server": format!("provider.example:{}", provider.port()) });
    let is_deleted = Arc::new(AtomicBool::new(false));
    let answer = async move || match is_deleted.swap(true, SeqCst) {
        true => "<html>Welcome</html>".to_owned(),
        false => document.to_string(),
    };
    website(&mut world, Router::new().route(WELL_KNOWN, get(answer))).await;
    world.ports.federation = world.homeserver("peer.example").await.port();
    let transport = world.transport();
    assert!(matches!(host_header(&transport, "peer.example").await, Err(Error::Bare(_))));

    pass(Duration::from_hours(25)).await;

    assert_eq!(host_header(&transport, "peer.example").await.unwrap(), "peer.example");
}

#[tokio::test]
async fn a_delegate_is_forgotten_once_the_website_has_been_down_for_over_a_week() {
    let mut world = World::new().await;
    let (is_up, transport) = (flaky_website(&mut world).await, world.transport().in_passing());
    is_up.store(true, SeqCst);
    host_header(&transport, "peer.example").await.unwrap();

    is_up.store(false, SeqCst);
    pass(Duration::from_hours(9 * 24)).await;

    let found = transport.locate("peer.example".try_into().unwrap()).await.unwrap();
    assert_eq!(found.name, "peer.example");
}

#[tokio::test]
async fn an_address_whose_handshake_fails_or_hangs_does_not_hide_the_next() {
    let world = World::new().await;
    let hanging = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let ports = [
        world.homeserver("stale.example").await.port(),
        hanging.local_addr().unwrap().port(),
        world.homeserver("peer.example").await.port(),
    ];
    for (priority, port) in (0..).zip(ports) {
        world.service_record("_matrix-fed._tcp.peer.example", priority, port);
    }

    assert_eq!(host_header(&world.transport(), "peer.example").await.unwrap(), "peer.example");
}

#[tokio::test]
async fn a_query_for_ipv6_addresses_that_is_dropped_is_not_waited_out() {
    let world = World::new().await;
    world.address_record("drops-aaaa.example", HOME);
    let (transport, name) = (world.transport(), "drops-aaaa.example:1".try_into().unwrap());

    let found = time::timeout(Duration::from_secs(4), transport.locate(name)).await;

    assert_eq!(
        found.expect("the query fails only after 6 s").unwrap().addresses,
        [(HOME, 1).into()]
    );
}
