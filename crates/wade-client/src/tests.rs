//! Walks the route table, so that a route added tomorrow is tested too.

use std::{sync::Arc, time::Duration};

use axum::{body::Body, extract::FromRef};
use http::{StatusCode, header};
use ruma::{owned_server_name, user_id};
use tempfile::TempDir;
use tower::ServiceExt;
use wade_accounts::{NewSession, Sessions};
use wade_appservices::Appservices;
use wade_federation::{Features, Federation};
use wade_graph::{Identity, RoomVersion};
use wade_http::Route;
use wade_limits::RateLimits;
use wade_net::{Transport, WebClient};

use super::*;

struct Api {
    router: Router,
    table: Vec<Route>,
    sessions: Sessions,
    _folder: TempDir,
}

impl Api {
    async fn start() -> Self {
        let (folder, server_name) = (TempDir::new().unwrap(), owned_server_name!("a.test"));
        let identity = Arc::new(Identity::from_seed(server_name.clone(), "1".into(), &[1; 32]));
        let store = Store::open_in(folder.path()).unwrap();
        let rooms = Rooms::open(store.clone(), identity.clone()).await.unwrap();
        let transport = Transport::new(identity.clone(), Default::default()).unwrap();
        let media = wade_media::Settings { folder: folder.path().into(), ..Default::default() };
        let web = WebClient::new(&Default::default()).unwrap();
        let appservices =
            Appservices::new(Vec::new(), &server_name, store.clone(), &web, Default::default())
                .unwrap();
        let features =
            Features::start(&server_name, &store, &rooms, &transport, media, appservices)
                .await
                .unwrap();
        let (spool, conduct) = (folder.path(), Default::default());
        let federation = Federation::start(
            identity,
            store.clone(),
            rooms.clone(),
            transport,
            features.clone(),
            spool,
            conduct,
        );
        let remote = federation.await.unwrap().remote();
        let settings = Settings {
            server_name,
            servers: Default::default(),
            has_public_directory: false,
            finds_all_local_users: false,
            support: crate::Support {
                page: Some("https://help.test".into()),
                ..Default::default()
            },
            min_password_length: 0,
            first_rooms: Vec::new(),
            public_url: None,
            access_token_lifetime: Duration::from_hours(1),
            turn: None,
            livekit_service_url: None,
            passwords: PasswordLogin::On,
            has_oauth: true,
            mailer: None,
            single_sign_on: None,
            registration: tokio::sync::watch::channel(Registration::Open).1,
            shared_secret: Some("hush".into()),
            password_pepper: String::new(),
            default_room_version: RoomVersion::V12,
            follows_upgrades: false,
            partial_state_wait: Duration::ZERO,
            max_members_for_browsers: u32::MAX,
            presence: PresenceMode::On,
            rate_limits: RateLimits::Off,
        };
        let services = Services::new(
            settings,
            store,
            rooms,
            remote,
            features,
            WebClients {
                push_gateways: web.clone(),
                previews: Some(web.clone()),
                identity_providers: web,
            },
        );
        let (sessions, routes) = (Sessions::from_ref(&services), routes::all(services));
        let table = routes.table().to_vec();
        Self { router: routes.into_router(), table, sessions, _folder: folder }
    }

    async fn ask(&self, route: &Route, token: &str, body: &'static str) -> StatusCode {
        let segments = route.path.split('/').map(|segment| match segment {
            "{user_id}" => "@ada:a.test",
            "{room_id}" | "{room_id_or_alias}" => "!room:a.test",
            "{room_alias}" => "%23room:a.test",
            "{event_id}" => "$event",
            "{server_name}" => "a.test",
            argument if argument.starts_with('{') => "x",
            literal => literal,
        });
        let request = http::Request::builder()
            .method(&route.method)
            .uri(segments.collect::<Vec<_>>().join("/"))
            .header(header::AUTHORIZATION, format!("Bearer {token}"));
        self.router.clone().oneshot(request.body(Body::from(body)).unwrap()).await.unwrap().status()
    }
}

#[tokio::test]
async fn no_route_fails_on_a_body_that_it_does_not_expect() {
    let api = Api::start().await;
    for route in &api.table {
        for body in ["", "{", "{}", "[]", "null", r#"{"auth":{},"type":7}"#] {
            // A new session each time, since one of the routes ends it.
            let session =
                api.sessions.start(user_id!("@ada:a.test"), NewSession::default()).await.unwrap();
            let status = api.ask(route, &session.tokens.access_token, body).await;
            assert!(!status.is_server_error(), "{route:?} with {body:?}: {status}");
        }
    }
}
