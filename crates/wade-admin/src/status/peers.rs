//! Other servers, what each has yet to take from us, and what last went wrong with it.

use std::{cmp::Reverse, sync::Arc, time::Duration};

use ruma::OwnedServerName;
use serde::Serialize;
use wade_federation::{LastError, PeerReport, Reports};
use wade_http::{Incoming, Json, Result};

use super::Monitor;
use crate::admin::Admin;

/// A large room has thousands, most of them with nothing to say.
const LISTED: usize = 30;
const OTHERS_LISTED: usize = 10;
const OTHERS_LISTED_FOR: Duration = Duration::from_hours(1);

#[derive(Serialize)]
pub(super) struct Peers {
    pub count: usize,
    pub failing: usize,
    /// An event counts once for each peer that lacks it.
    pub backlog: u64,
    by_gossip: usize,
    /// Those that are furthest behind.
    pub listed: Vec<PeerLine>,
    /// The latest errors of servers that share no room with us, as after a failed join.
    others: Vec<PeerLine>,
}

#[derive(Serialize)]
pub(crate) struct PeerLine {
    pub(super) server_name: OwnedServerName,
    pub(super) backlog: u64,
    by_gossip: bool,
    answered_s_ago: Option<u64>,
    pub(super) failing_for_s: Option<u64>,
    next_attempt_in_s: Option<u64>,
    last_error: Option<String>,
    last_error_s_ago: Option<u64>,
}

#[derive(Serialize)]
pub(crate) struct Peer {
    #[serde(flatten)]
    line: PeerLine,
    is_denied: bool,
}

pub(crate) async fn one(monitor: Arc<Monitor>, _: Admin, request: Incoming) -> Result<Json<Peer>> {
    let server: OwnedServerName = request.path_arg(0)?;
    let report = monitor.reports.peers().await.remove(&server).unwrap_or_default();
    let error = monitor.reports.last_errors().of(&server);
    let is_denied = !monitor.reports.federates_with(&server);
    Ok(Json(Peer { line: PeerLine::new(server, report, error), is_denied }))
}

impl Peers {
    pub(super) async fn of(reports: &Reports) -> Self {
        let (peers, errors) = (reports.peers().await, reports.last_errors());
        let mut others = errors.within(OTHERS_LISTED_FOR);
        others.retain(|(server, _)| !peers.contains_key(server));
        others.sort_unstable_by_key(|(_, error)| error.age);
        let other = |(name, error)| PeerLine::new(name, PeerReport::default(), Some(error));

        let mut all = Vec::from_iter(peers);
        let urgency = |it: &PeerReport| {
            Reverse((it.backlog, it.failing_for.is_some(), it.answered_ago.is_some()))
        };
        all.sort_unstable_by(|(a, of_a), (b, of_b)| (urgency(of_a), a).cmp(&(urgency(of_b), b)));
        let reports = || all.iter().map(|(_, report)| report);
        let line = |(name, report): &(OwnedServerName, _)| {
            PeerLine::new(name.clone(), *report, errors.of(name))
        };
        Self {
            count: all.len(),
            failing: reports().filter(|report| report.failing_for.is_some()).count(),
            backlog: reports().map(|report| report.backlog).sum(),
            by_gossip: reports().filter(|report| report.is_gossiped).count(),
            listed: all.iter().take(LISTED).map(line).collect(),
            others: others.into_iter().take(OTHERS_LISTED).map(other).collect(),
        }
    }
}

impl PeerLine {
    fn new(server_name: OwnedServerName, report: PeerReport, error: Option<LastError>) -> Self {
        Self {
            server_name,
            backlog: report.backlog,
            by_gossip: report.is_gossiped,
            answered_s_ago: report.answered_ago.map(|time| time.as_secs()),
            failing_for_s: report.failing_for.map(|time| time.as_secs()),
            next_attempt_in_s: report.next_attempt_in.map(|time| time.as_secs()),
            last_error_s_ago: error.as_ref().map(|error| error.age.as_secs()),
            last_error: error.map(|error| error.text),
        }
    }
}
