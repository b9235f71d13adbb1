//! Other servers, and what each has yet to take from us.

use std::cmp::Reverse;

use ruma::OwnedServerName;
use serde::Serialize;
use wade_federation::{PeerReport, PeerReports};

/// A large room has thousands, most of them with nothing to say.
const LISTED: usize = 30;

#[derive(Serialize)]
pub(super) struct Peers {
    pub count: usize,
    pub failing: usize,
    /// An event counts once for each peer that lacks it.
    pub backlog: u64,
    by_gossip: usize,
    /// Those that are furthest behind.
    listed: Vec<PeerLine>,
}

#[derive(Serialize)]
struct PeerLine {
    server_name: OwnedServerName,
    backlog: u64,
    by_gossip: bool,
    answered_s_ago: Option<u64>,
    failing_for_s: Option<u64>,
    next_attempt_in_s: Option<u64>,
}

impl Peers {
    pub(super) fn of(reports: PeerReports) -> Self {
        let mut all = Vec::from_iter(reports);
        let urgency = |it: &PeerReport| Reverse((it.backlog, it.answered_ago.is_some()));
        all.sort_unstable_by(|(a, of_a), (b, of_b)| (urgency(of_a), a).cmp(&(urgency(of_b), b)));
        let reports = || all.iter().map(|(_, report)| report);
        Self {
            count: all.len(),
            failing: reports().filter(|report| report.failing_for.is_some()).count(),
            backlog: reports().map(|report| report.backlog).sum(),
            by_gossip: reports().filter(|report| report.is_gossiped).count(),
            listed: all.into_iter().take(LISTED).map(PeerLine::new).collect(),
        }
    }
}

impl PeerLine {
    fn new((server_name, report): (OwnedServerName, PeerReport)) -> Self {
        Self {
            server_name,
            backlog: report.backlog,
            by_gossip: report.is_gossiped,
            answered_s_ago: report.answered_ago.map(|time| time.as_secs()),
            failing_for_s: report.failing_for.map(|time| time.as_secs()),
            next_attempt_in_s: report.next_attempt_in.map(|time| time.as_secs()),
        }
    }
}
