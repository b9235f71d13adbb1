//! Previews of links, on a site that is as hostile as any.

use std::{
    convert::Infallible,
    io::Write,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::{Duration, Instant},
};

use axum::{
    Router,
    body::Body,
    extract::{RawQuery, Request},
    middleware::map_request,
    response::{Html, Redirect},
    routing::get,
};
use flate2::{Compression, write::GzEncoder};
use futures_util::{StreamExt, future::join_all, stream};
use image::ImageFormat;
use serde_json::json;
use tokio::net::TcpListener;

use super::{download, picture, thumbnail};
use crate::harness::{Answer, Server, User, World, escape};

/// The operator has listed the first of these, which stands for the internet.
pub(crate) const LISTED: &str = "127.0.0.2";
const PRIVATE: &str = "127.0.0.1";
const SLOWNESS: Duration = Duration::from_secs(1);
const BASED_PAGE: &str =
    "<base target=_top><base href='..'><base href=/no/><meta property=og:image content=image.png>";
const BLANK_BASE: &str = "<base href=about:blank><meta property=og:image content=image.png>";

pub(crate) struct Site {
    address: SocketAddr,
    visits: Arc<AtomicUsize>,
}

impl Site {
    pub(crate) async fn start(ip: &str) -> Self {
        let page = async |RawQuery(image): RawQuery| {
            let image = image.unwrap_or("image.png".into());
            Html(format!("<title>Weirs</title><meta property=og:image content='{image}'>"))
        };
        let endless = async || {
            let parts = stream::iter(["<title>Weirs</title>".to_owned()]);
            let parts = parts.chain(stream::repeat("<div>".repeat(1000)));
            Html(Body::from_stream(parts.map(Ok::<_, Infallible>)))
        };
        let bomb = async || {
            let mut gzip = GzEncoder::new(Vec::new(), Compression::fast());
            gzip.write_all(b"<title>Weirs</title>").unwrap();
            gzip.write_all(&vec![b' '; 16 << 20]).unwrap();
            gzip.write_all(b"<meta name=description content=Unread>").unwrap();
            ([("content-encoding", "gzip")], Html(gzip.finish().unwrap()))
        };
        let image = |bytes: Vec<u8>| get(async || ([("content-type", "image/png")], bytes));
        let png = picture(300, 200, ImageFormat::Png);
        let visits = Arc::new(AtomicUsize::new(0));
        let counted = visits.clone();
        let router = Router::new()
            .route("/page", get(page))
            .route("/deep/page", get(async || Html(BASED_PAGE)))
            .route("/blank-base", get(async || Html(BLANK_BASE)))
            .route("/endless", get(endless))
            .route("/bomb", get(bomb))
            .route("/to", get(async |RawQuery(to): RawQuery| Redirect::to(&to.unwrap())))
            .route("/loop", get(async || Redirect::to("/loop")))
            .route("/slow", get(async || tokio::time::sleep(SLOWNESS).await))
            .route("/silent", get(std::future::pending::<()>))
            .route("/image.png", image(png.clone()))
            .route("/huge.png", image([png, vec![0; 5 << 20]].concat()))
            .route("/script.png", image(b"<svg onload='alert(1)'/>".into()))
            .layer(map_request(move |request: Request| {
                counted.fetch_add(1, Ordering::Relaxed);
                async { request }
            }));
        let listener = TcpListener::bind((ip, 0)).await.unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(axum::serve(listener, router).into_future());
        Self { address, visits }
    }

    pub(crate) fn url(&self, path: &str) -> String {
        format!("http://{}{path}", self.address)
    }

    fn visits(&self) -> usize {
        self.visits.load(Ordering::Relaxed)
    }
}

pub(crate) fn previewing_server(world: &World) -> Server {
    let mut server = Server::new(world);
    server.set("previews.enabled", true).set("previews.allow_ips", [LISTED]);
    server
}

async fn preview(user: &User, url: &str) -> Answer {
    user.get(&format!("/_matrix/client/v1/media/preview_url?url={}", escape(url))).await
}

#[tokio::test]
async fn links_are_not_previewed_unless_the_operator_says_so() {
    let (mut server, site) = (Server::new(&World::new()), Site::start(LISTED).await);
    server.set("previews.allow_ips", [LISTED]).start().await;
    preview(&server.user("ada").await, &site.url("/page")).await.refused(404, "M_UNRECOGNIZED");
    assert_eq!(site.visits(), 0);
}

#[tokio::test]
async fn a_page_is_visited_once_for_all_its_readers_and_its_image_becomes_media() {
    let (server, site) =
        (previewing_server(&World::new()).started().await, Site::start(LISTED).await);
    let (ada, bob, link) =
        (server.user("ada").await, server.user("bob").await, site.url("/to?/page"));

    let (shown, to_bob) = tokio::join!(preview(&ada, &link), preview(&bob, &link));
    let (shown, png) = (shown.ok(), picture(300, 200, ImageFormat::Png));
    let expected = json!({
        "og:title": "Weirs", "og:image": shown["og:image"], "og:image:type": "image/png",
        "og:image:width": 300, "og:image:height": 200, "matrix:image:size": png.len(),
    });
    assert_eq!((&shown, &to_bob.ok()), (&expected, &expected));
    let old_path = format!("/_matrix/media/v3/preview_url?ts=1&url={}", escape(&(link + "#top")));
    assert_eq!(ada.get(&old_path).await.ok(), expected);
    assert_eq!(site.visits(), 3, "the redirect, the page and the image");

    let uri = shown["og:image"].as_str().unwrap().strip_prefix("mxc://").unwrap();
    assert_eq!(download(&bob, uri).await.body(), &png);
    assert_eq!(thumbnail(&bob, uri, (96, 96), "scale").await, (96, 64));
    assert_eq!(preview(&ada, &site.url("/image.png")).await.ok()["og:image:width"], 300);
}

#[tokio::test]
async fn no_link_redirect_or_image_leads_a_preview_to_a_private_address() {
    let server = previewing_server(&World::new()).started().await;
    let (ada, site, inside) =
        tokio::join!(server.user("ada"), Site::start(LISTED), Site::start(PRIVATE));
    let closed = preview(&ada, &format!("http://{LISTED}:1/")).await.refused(502, "M_UNKNOWN");

    for host in [PRIVATE, "localhost", "2130706433", "0.0.0.0", "[::ffff:127.0.0.1]"] {
        let secret = format!("http://{host}:{}/image.png", inside.address.port());
        let redirect = site.url(&format!("/to?{secret}"));
        for link in [&secret, &redirect] {
            assert_eq!(preview(&ada, link).await.refused(502, "M_UNKNOWN"), closed);
            let with_image = preview(&ada, &site.url(&format!("/page?{link}"))).await;
            assert_eq!(with_image.ok(), json!({ "og:title": "Weirs" }));
        }
    }
    preview(&ada, "file:///etc/passwd").await.refused(400, "M_INVALID_PARAM");
    preview(&ada, &site.url("/to?file:///etc/passwd")).await.refused(502, "M_UNKNOWN");
    assert_eq!(inside.visits(), 0);
}

#[tokio::test]
async fn a_hostile_site_costs_a_preview_little_and_plants_no_script() {
    let (server, site) =
        (previewing_server(&World::new()).started().await, Site::start(LISTED).await);
    let ada = server.user("ada").await;

    for path in ["/endless", "/bomb", "/page?huge.png", "/page?script.png"] {
        assert_eq!(
            preview(&ada, &site.url(path)).await.ok(),
            json!({ "og:title": "Weirs" }),
            "{path}"
        );
    }
    for path in ["/loop", "/silent", "/missing"] {
        preview(&ada, &site.url(path)).await.refused(502, "M_UNKNOWN");
    }
}

#[tokio::test]
async fn a_user_cannot_have_the_server_visit_a_site_without_end() {
    let (mut server, site) = (previewing_server(&World::new()), Site::start(LISTED).await);
    server.set("limits.rate_limits", true).start().await;
    let (ada, bob) = (server.user("ada").await, server.user("bob").await);

    let links = Vec::from_iter((0..300).map(|number| site.url(&format!("/missing/{number}"))));
    let mut refusals = 0;
    for links in links.chunks(20) {
        let answers = join_all(links.iter().map(|link| preview(&ada, link))).await;
        refusals += answers.iter().filter(|answer| answer.status == 429).count();
    }
    assert!(refusals > 0);
    assert_eq!(site.visits(), links.len() - refusals);
    preview(&bob, &site.url("/page")).await.ok();
}

#[tokio::test]
async fn a_preview_comes_no_sooner_because_somebody_else_has_read_the_link() {
    let (server, site) =
        (previewing_server(&World::new()).started().await, Site::start(LISTED).await);
    let (ada, bob) = (server.user("ada").await, server.user("bob").await);
    preview(&ada, &site.url("/slow")).await.ok();

    let asked = Instant::now();
    preview(&bob, &site.url("/slow")).await.ok();

    assert!(asked.elapsed() >= SLOWNESS);
    assert_eq!(site.visits(), 1);
}

#[tokio::test]
async fn a_base_that_is_no_web_address_is_ignored() {
    let (mut server, site) = (previewing_server(&World::new()), Site::start(LISTED).await);
    server.start().await;
    let found = preview(&server.user("ada").await, &site.url("/blank-base")).await.ok();
    assert_eq!(found["og:image:width"], 300);
}

#[tokio::test]
async fn a_pages_image_is_sought_from_its_first_base_address() {
    let (mut server, site) = (previewing_server(&World::new()), Site::start(LISTED).await);
    server.start().await;
    let found = preview(&server.user("ada").await, &site.url("/deep/page")).await.ok();
    assert_eq!(found["og:image:width"], 300);
}
