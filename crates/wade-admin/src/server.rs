//! Facts about the server as a whole.

use std::{sync::Arc, time::Duration};

use ruma::MilliSecondsSinceUnixEpoch;
use serde::Deserialize;
use serde_json::{Value, json};
use wade_http::{Incoming, Json, MatrixError, Result};

use crate::{
    admin::Admin,
    page::{Direction, Page, sorted_by, with_next},
    status::Monitor,
};

pub(crate) async fn version((): (), _: Admin, _: Incoming) -> Result<Json<Value>> {
    Ok(Json(json!({ "server_version": concat!("Wade ", env!("CARGO_PKG_VERSION")) })))
}

/// The servers that we send to.
pub(crate) async fn destinations(
    monitor: Arc<Monitor>,
    _: Admin,
    request: Incoming,
) -> Result<Json<Value>> {
    #[derive(Deserialize)]
    struct Query {
        #[serde(default)]
        destination: String,
        order_by: Option<String>,
    }
    let Query { destination, order_by } = request.query()?;
    let all = describe(&monitor, |name| name.contains(&destination)).await;
    let all = sorted_by(all, order_by.as_deref().unwrap_or("destination"))?;
    let Page { items, total, next, .. } = Page::of(all, Direction::Forward, &request)?;
    let answer = json!({ "destinations": items, "total": total });
    Ok(Json(with_next(answer, "next_token", next.map(|next| next.to_string()))))
}

pub(crate) async fn destination(
    monitor: Arc<Monitor>,
    _: Admin,
    request: Incoming,
) -> Result<Json<Value>> {
    let found = describe(&monitor, |name| name == request.path_args()[0]).await.pop();
    found.map(Json).ok_or_else(|| MatrixError::not_found("Nothing is sent to that server"))
}

pub(crate) async fn rooms_shared_with(
    monitor: Arc<Monitor>,
    _: Admin,
    request: Incoming,
) -> Result<Json<Value>> {
    let server: ruma::OwnedServerName = request.path_arg(0)?;
    let all = monitor.rooms.shared_with(&server).map(|room| json!({ "room_id": room.id() }));
    let all = sorted_by(all.collect(), "room_id")?;
    let Page { items, total, next, .. } = Page::of(all, Direction::Forward, &request)?;
    let answer = json!({ "rooms": items, "total": total });
    Ok(Json(with_next(answer, "next_token", next.map(|next| next.to_string()))))
}

async fn describe(monitor: &Monitor, is_wanted: impl Fn(&str) -> bool) -> Vec<Value> {
    let now = u64::from(MilliSecondsSinceUnixEpoch::now().get());
    let ms = |time: Duration| time.as_millis() as u64;
    let peers = monitor.reports.peers().await.into_iter().filter(|it| is_wanted(it.0.as_str()));
    // The next attempt is at `retry_last_ts` plus `retry_interval`.
    Vec::from_iter(peers.map(|(name, report)| {
        json!({
            "destination": name,
            "failure_ts": report.failing_for.map(|time| now.saturating_sub(ms(time))),
            "retry_last_ts": report.next_attempt_in.map_or(0, |_| now),
            "retry_interval": report.next_attempt_in.map_or(0, ms),
        })
    }))
}
