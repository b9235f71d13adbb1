//! Whether the run did what it claims. A quiet checker must mean a good server, not a blind lab.

use std::time::Duration;

use super::{
    case::Case,
    findings::{Findings, some_of},
    partial,
    streams::Stream,
};
use crate::{
    history::{Failure, FaultKind, Id, Scroll, ServerKind, Stage},
    oracle::{Ix, Verdict},
};

/// A lab that is later than this is not putting the servers under the load that it claims.
const BEHIND_SCHEDULE: Duration = Duration::from_secs(1);

pub(super) fn judge(case: &Case, streams: &[Stream], findings: &mut Findings) {
    let history = case.history;
    if history.start_of(Stage::End).is_none() {
        findings.doubt("the run was cut short".into());
    }
    if case.made.is_empty() {
        findings.doubt("no event was ever acknowledged, so there is nothing to judge".into());
    }
    let worst = history.lags.iter().map(|lag| (lag.at.since(lag.due), lag.due)).max();
    if let Some((lag, due)) = worst.filter(|&(lag, _)| lag > BEHIND_SCHEDULE) {
        findings.doubt(format!("the lab fell {lag:.2?} behind its own schedule, at {due}"));
    }
    let is_accepted = |&ix: &Ix| case.oracle.verdict(ix) == Verdict::Accepted;
    let (events, aim) =
        (case.oracle.graph.live().filter(is_accepted).count(), history.run.aims.events);
    if events < aim {
        findings.doubt(format!("only {events} events were made and accepted, and not {aim}"));
    }
    for fault in &history.faults {
        let name = format!(
            "{} of {} at {}",
            fault.kind,
            some_of(&fault.servers, String::clone),
            fault.from
        );

        if fault.evidence.is_none() {
            findings.doubt(format!("a fault never took effect: {name}"));
        } else if fault.kind.is_outage()
            && fault.kind != FaultKind::Destroy
            && fault.until.is_none_or(|until| until > case.end)
        {
            findings.doubt(format!("a fault had not ended before the audit: {name}"));
        }
    }

    let named = (history.sends.iter().map(|it| &it.server))
        .chain(history.joins.iter().map(|it| &it.server))
        .chain(history.clients.iter().map(|it| &it.server))
        .chain(history.published.iter().map(|it| &it.server));
    for server in named.filter(|server| !case.kinds.contains_key(server.as_str())) {
        findings.doubt(format!("{server} took part without being listed"));
    }
    for server in case.servers(ServerKind::Founder).chain(case.servers(ServerKind::Joiner)) {
        judge_server(case, streams, server, findings);
    }

    for participation in case
        .participations
        .values()
        .flatten()
        .filter(|participation| participation.join_event.is_none())
    {
        if let Some(join) = participation.join {
            findings.doubt(format!("the history lacks the join event of {}", join.user));
        }
    }
    let mut unknown: Vec<Id> =
        streams.iter().flat_map(|stream| &stream.view.unknown).copied().collect();
    unknown.sort_unstable();
    unknown.dedup();
    if !unknown.is_empty() {
        let events = some_of(&unknown, Id::to_string);
        findings.doubt(format!("clients were shown events that the history lacks: {events}"));
    }
}

fn judge_server(case: &Case, streams: &[Stream], server: &str, findings: &mut Findings) {
    let Some(participation) = case.last_participation(server) else {
        if !case.participations.contains_key(server)
            && !case.history.joins.iter().any(|it| it.server == server)
        {
            findings.doubt(format!("{server} never tried to join"));
        }
        return;
    };
    let Some(holdings) = case.holdings.get(server) else {
        return findings.doubt(format!("{server} was never audited"));
    };
    if holdings.audit.at < case.end {
        findings.doubt(format!("{server} was audited before the run had settled"));
    }
    if let count @ 1.. = holdings.audit.taken_in_meanwhile {
        findings
            .doubt(format!("{server} never settled: it took in {count} events during its audit"));
    }
    // A joiner that is still partial is the `join` promise's business.
    let excused = |failure: &Failure| {
        matches!(failure, Failure::Refused { status: 503, .. })
            && participation.join.is_some()
            && partial::full_at(case, streams, server, participation).is_none()
    };
    if let Some(failure) = holdings.audit.state.as_ref().err().filter(|failure| !excused(failure)) {
        findings.doubt(format!("{server} did not give its final state: {failure}"));
    }
    if let Scroll::Resumed(failure) | Scroll::CutShort(failure) = &holdings.audit.scroll {
        findings.doubt(format!("{server} failed to give a page of its history: {failure}"));
    }
    if let Some(ix) =
        holdings.shown.iter().map(Ix).find(|&ix| case.oracle.verdict(ix) == Verdict::Pending)
    {
        findings
            .doubt(format!("the history lacks an ancestor of {}", case.oracle.graph.describe(ix)));
    }
}
