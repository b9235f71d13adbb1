//! Which of a room's servers lag or differ. They are asked now, a page at a time.

use std::{sync::Arc, time::Duration};

use futures_util::{StreamExt, stream};
use ruma::OwnedServerName;
use serde::Serialize;
use tokio::time::timeout;
use wade_federation::{Comparison, Reports};
use wade_http::{Incoming, Json, MatrixError, Result};
use wade_rooms::{Error, Room};

use super::named;
use crate::{
    admin::Admin,
    page::{Direction, Page},
    status::Monitor,
};

const ASKED_AT_ONCE: usize = 50;
const ANSWER_WITHIN: Duration = Duration::from_secs(10);

#[derive(Serialize)]
pub(crate) struct Servers {
    /// Within a page, the worst come first.
    servers: Vec<Line>,
    total: usize,
    #[serde(skip_serializing_if = "Option::is_none")]
    next_token: Option<usize>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
enum Verdict {
    Differs,
    Behind,
    Failed,
    /// It has events that we lack, so nothing is known of what it lacks.
    Ahead,
    Level,
}

#[derive(Serialize)]
struct Line {
    server_name: OwnedServerName,
    verdict: Verdict,
    lacks_events: usize,
    lacks_bans: usize,
    behind_s: u64,
    has_our_state: Option<bool>,
    error: Option<String>,
}

pub(crate) async fn compare(
    monitor: Arc<Monitor>,
    _: Admin,
    request: Incoming,
) -> Result<Json<Servers>> {
    let room = named(&monitor.rooms, &request).await?;
    let status = room.status();
    if status.state.is_partial() {
        return Err(Error::PartialState.into());
    } else if status.local_members == 0 {
        return Err(MatrixError::forbidden("This server has left the room"));
    }
    let allowed = status.destinations.servers().filter(|it| status.acl.allows(it));
    let mut all = Vec::from_iter(allowed.cloned());
    all.sort_unstable();
    let Page { items, total, next, .. } = Page::of(all, Direction::Forward, &request)?;
    let asked = stream::iter(items).map(|it| Line::ask(monitor.reports.clone(), room.clone(), it));
    let mut servers: Vec<_> = asked.buffer_unordered(ASKED_AT_ONCE).collect().await;
    servers.sort_by(|a, b| {
        (a.verdict, b.behind_s, &a.server_name).cmp(&(b.verdict, a.behind_s, &b.server_name))
    });
    Ok(Json(Servers { servers, total, next_token: next }))
}

impl Line {
    async fn ask(reports: Reports, room: Room, server_name: OwnedServerName) -> Self {
        let answer = timeout(ANSWER_WITHIN, reports.compare(&room, &server_name)).await;
        let answer = answer.unwrap_or_else(|_| Err("timed out".to_owned()));
        let verdict = answer.as_ref().map_or(Verdict::Failed, |it| match it {
            Comparison { has_our_state: Some(false), .. } => Verdict::Differs,
            Comparison { unknown_heads: 1.., .. } => Verdict::Ahead,
            Comparison { lacks: 1.., .. } => Verdict::Behind,
            _ => Verdict::Level,
        });
        let (found, error) = match answer {
            Ok(found) if verdict != Verdict::Ahead => (found, None),
            other => (Comparison::default(), other.err()),
        };
        Self {
            server_name,
            verdict,
            lacks_events: found.lacks,
            lacks_bans: found.lacks_bans,
            behind_s: found.behind.as_secs(),
            has_our_state: found.has_our_state,
            error,
        }
    }
}
