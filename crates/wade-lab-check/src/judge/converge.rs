//! `converge`: servers with the same events compute the same state, and an event unauthorized under
//! full state never counts in it.
//!
//! Every server must end with the oracle's state for the events it holds (ruling 3), and every client
//! with its server's. What was shown during partial state and then rejected must be withdrawn (ruling 6).

use std::{collections::HashSet, mem};

use super::{
    case::{Case, Holdings},
    findings::{Findings, Promise::Converge, some_of},
    streams::Stream,
    view::View,
};
use crate::{
    Error,
    history::{Client, Id, Members, RoomUpdate, Time},
    oracle::Ix,
};

pub(super) fn judge_update(
    case: &Case,
    client: &Client,
    at: Time,
    update: &RoomUpdate,
    view: &mut View,
    findings: &mut Findings,
) {
    if update.partial != Some(true) && !view.counting.is_empty() {
        let events = describe(case, mem::take(&mut view.counting));
        let user = &client.user;
        findings.violation(
            Converge,
            format!(
                "at {at}, under full state, {user} still had the rejected {events} in the state"
            ),
        );
    }
}

pub(super) fn judge(case: &Case, streams: &[Stream], findings: &mut Findings) -> Result<(), Error> {
    for (&server, holdings) in &case.holdings {
        let (Some(stay), Ok(state)) = (case.last_stay(server), &holdings.audit.state) else {
            continue;
        };
        let state: HashSet<Id> = case.history.expand(state)?.iter().copied().collect();
        let founding = case.oracle.first_heads.iter().copied().filter(|_| stay.join.is_none());
        judge_server(case, holdings, founding, &state, findings)?;

        let followers: Vec<&Stream> = (streams.iter())
            .filter(|stream| stream.client.server == server)
            .filter(|stream| stream.following.is_some_and(|last| !was_cut_off(case, server, last)))
            .collect();
        if followers.is_empty() {
            findings.doubt(format!("no client followed {server} to the end"));
        }
        followers.iter().for_each(|stream| judge_client(case, stream, &state, findings));
    }
    Ok(())
}

/// Whether a client last answered at `last` lost its account with the server's disk.
fn was_cut_off(case: &Case, server: &str, last: Time) -> bool {
    case.stay_at(server, last).is_some_and(|stay| stay.until != Time::NEVER)
}

fn judge_server(
    case: &Case,
    holdings: &Holdings,
    founding: impl Iterator<Item = Ix>,
    state: &HashSet<Id>,
    findings: &mut Findings,
) -> Result<(), Error> {
    let (oracle, server) = (case.oracle, &holdings.audit.server);
    findings.judged(Converge, 1, "final states of servers");
    let expected = oracle.current_state(holdings.held.iter().map(Ix).chain(founding))?;
    let expected = expected.events().map(|ix| oracle.graph[ix].event.short_id()).collect();
    if let Some(difference) = difference(case, state, &expected) {
        findings.violation(
            Converge,
            format!("the state of {server} is not that of the events it holds: {difference}"),
        );
    }
    let rejected: Vec<Ix> =
        holdings.shown.iter().map(Ix).filter(|&ix| oracle.is_rejected(ix)).collect();
    if !rejected.is_empty() {
        let events = describe(case, rejected);
        findings.violation(Converge, format!("{server} shows the rejected {events} in /messages"));
    }
    Ok(())
}

fn judge_client(case: &Case, stream: &Stream, state: &HashSet<Id>, findings: &mut Findings) {
    let (graph, view, user) = (&case.oracle.graph, &stream.view, &stream.client.user);
    findings.judged(Converge, 1, "states that clients added up");
    let promised = |&ix: &Ix| {
        stream.client.members == Members::All
            || graph[ix].event.member().is_none()
            || graph[ix].key.is_some_and(|key| view.is_fresh(key))
    };
    let short_id = |ix: Ix| graph[ix].event.short_id();
    let believed = view.events().filter(promised).map(short_id).collect();
    let expected =
        state.iter().filter_map(|&id| graph.find(id)).filter(promised).map(short_id).collect();
    if let Some(difference) = difference(case, &believed, &expected) {
        findings.violation(
            Converge,
            format!("the syncs of {user} do not add up to the server's state: {difference}"),
        );
    }
    if !view.showing.is_empty() {
        let events = describe(case, view.showing.iter().copied());
        findings.violation(
            Converge,
            format!("{user} was shown the rejected {events}, and no notice withdrew it"),
        );
    }
}

fn difference(case: &Case, actual: &HashSet<Id>, expected: &HashSet<Id>) -> Option<String> {
    let sides = [("it has", actual - expected), ("it lacks", expected - actual)];
    let parts: Vec<String> = (sides.into_iter())
        .filter(|(_, ids)| !ids.is_empty())
        .map(|(verb, ids)| {
            let mut ids = Vec::from_iter(ids);
            ids.sort_unstable();
            format!("{verb} {}", some_of(&ids, |&id| case.describe(id)))
        })
        .collect();
    (!parts.is_empty()).then(|| parts.join("; "))
}

fn describe(case: &Case, events: impl IntoIterator<Item = Ix>) -> String {
    some_of(&Vec::from_iter(events), |&ix| case.oracle.graph.describe(ix))
}
