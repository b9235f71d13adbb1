//! Serves the page on which a person makes the join.
//!
//! The page is a Matrix client of two servers, and takes its own timings. Its requests pass through
//! here unchanged, so that one port is all that a remote machine must forward.

use std::{net::Ipv4Addr, sync::Arc};

use anyhow::{Result, anyhow};
use axum::{
    Json, Router,
    extract::{Request, State},
    response::Html,
    routing::{any, get, post},
};
use http::{StatusCode, header::CONTENT_TYPE};
use ruma::MilliSecondsSinceUnixEpoch;
use serde::Serialize;
use serde_json::json;
use tokio::net::TcpListener;
use wade_lab_room::Traffic;

use crate::{client::User, run::Lab};

/// Slow enough to read.
const CHATTER: Traffic = Traffic { per_s: 0.5, churn_share: 0.1, ..Traffic::SILENCE };

/// What the page is told about the room, and about the two servers that it looks through.
#[derive(Clone, Serialize)]
pub(super) struct Scene {
    pub room_id: String,
    pub alias: String,
    pub members: usize,
    pub servers: usize,
    pub messages_per_s: f64,
    pub resident: String,
    pub password: String,
    /// The person, who is an admin of the cold server.
    pub home: Seat,
    /// A user on a server that was in the room before, and is not the resident.
    pub witness: Seat,
}

#[derive(Clone, Serialize)]
pub(super) struct Seat {
    user_id: String,
    token: String,
    url: String,
    #[serde(skip)]
    user: User,
}

impl Seat {
    pub(super) fn of(user: User) -> Self {
        let url = format!("http://{}", user.http().address());
        Self { user_id: user.id.clone(), token: user.token().to_owned(), url, user }
    }

    pub(super) fn url(&self) -> &str {
        &self.url
    }

    fn forwarder(&self) -> Router {
        let http = self.user.http().clone();
        Router::new().fallback(any(async move |request: Request| {
            http.forward(request)
                .await
                .map_err(|error| (StatusCode::BAD_GATEWAY, error.to_string()))
        }))
    }
}

/// Call this first of all, so that a port in use is reported before anything slow is done.
pub(super) fn listen(port: u16) -> Result<std::net::TcpListener> {
    let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, port))
        .map_err(|error| anyhow!("cannot use port {port} ({error}); choose another with --port"))?;
    listener.set_nonblocking(true)?;
    Ok(listener)
}

pub(super) async fn serve(
    listener: std::net::TcpListener,
    scene: Scene,
    lab: Arc<Lab>,
) -> Result<()> {
    let file =
        |kind: &'static str, text: &'static str| get(async move || ([(CONTENT_TYPE, kind)], text));
    let pace =
        |traffic| post(async move |State(lab): State<Arc<Lab>>| lab.stand_ins.set_traffic(traffic));
    let router = Router::new()
        .route("/", get(Html(include_str!("page/index.html"))))
        .route("/page.css", file("text/css", include_str!("page/page.css")))
        .route("/page.js", file("text/javascript", include_str!("page/page.js")))
        .route("/clock", get(async || Json(json!(MilliSecondsSinceUnixEpoch::now()))))
        .route("/traffic/busy", pace(lab.plan.scenario.load.of_stand_ins()))
        .route("/traffic/calm", pace(CHATTER))
        .nest_service("/home", scene.home.forwarder())
        .nest_service("/witness", scene.witness.forwarder())
        .route("/scene", get(Json(scene)));
    lab.stand_ins.set_traffic(CHATTER);
    Ok(axum::serve(TcpListener::from_std(listener)?, router.with_state(lab)).await?)
}
