//! `converge`: servers with the same events compute the same state, and an event unauthorized under
//! full state never counts in it.
//!
//! Every server must end with the oracle's state for the events it holds (ruling 3), and every client
//! with its server's. Servers may set events aside as that ruling allows, but must then agree all the same.
//! The lab redacts nothing, so each event of a server's state must also have the content that it was sent with.
//! What was shown during partial state and then rejected must be withdrawn (ruling 6).

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    mem,
};

use super::{
    case::{Case, Holdings, Participation},
    findings::{Findings, Promise::Converge, some_of},
    streams::Stream,
    view::View,
};
use crate::{
    Error,
    history::{Client, Id, IdSet, Impersonation, Members, RoomUpdate, Time},
    oracle::{Ix, Key},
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

/// A state that servers ended with. Most give the same one, so it is read once.
struct FinalState {
    ids: HashSet<Id>,
    members: HashMap<Key, Id>,
    others: HashSet<Id>,
    /// How it differs from each state that the oracle expected, by digest.
    differences: HashMap<u128, Option<String>>,
    /// The events whose content is wrong, for each set of contents that it came with.
    stripped: BTreeMap<IdSet, Vec<Ix>>,
}

impl FinalState {
    fn read(case: &Case, state: &IdSet) -> Result<Self, Error> {
        let graph = &case.oracle.graph;
        let ids: HashSet<Id> = case.history.expand(state)?.iter().copied().collect();
        let (mut members, mut others) = (HashMap::new(), HashSet::new());
        for node in ids.iter().filter_map(|&id| graph.find(id)).map(|ix| &graph[ix]) {
            match node.event.member().and(node.key) {
                Some(key) => _ = members.insert(key, node.event.short_id),
                None => _ = others.insert(node.event.short_id),
            }
        }
        Ok(Self { ids, members, others, differences: HashMap::new(), stripped: BTreeMap::new() })
    }

    fn stripped_in(&mut self, case: &Case, contents: &IdSet) -> Result<&[Ix], Error> {
        if !self.stripped.contains_key(contents) {
            let given: HashSet<Id> = case.history.expand(contents)?.iter().copied().collect();
            let graph = &case.oracle.graph;
            let is_stripped = |&ix: &Ix| {
                let event = &graph[ix].event;
                let sent = serde_json::from_str(event.pdu.content.get());
                !sent.is_ok_and(|sent| given.contains(&event.short_id.with_content(sent)))
            };
            let events = self.ids.iter().filter_map(|&id| graph.find(id));
            let stripped = BTreeSet::from_iter(events.filter(is_stripped));
            self.stripped.insert(contents.clone(), Vec::from_iter(stripped));
        }
        Ok(&self.stripped[contents])
    }
}

pub(super) fn judge(case: &Case, streams: &[Stream], findings: &mut Findings) -> Result<(), Error> {
    judge_impersonations(case, streams, findings);
    let mut by_state: BTreeMap<&IdSet, Vec<_>> = BTreeMap::new();
    for (&server, holdings) in &case.holdings {
        if let (Some(participation), Ok(state)) =
            (case.last_participation(server), &holdings.audit.state)
        {
            by_state.entry(state).or_default().push((server, participation, holdings));
        }
    }
    // For each state that the oracle expected, the first state that it found right, and whose that was.
    let mut agreed = HashMap::new();
    for (set, servers) in by_state {
        let mut state = FinalState::read(case, set)?;
        for (server, participation, holdings) in servers {
            judge_contents(case, holdings, &mut state, findings)?;
            if let Some(expected) =
                judge_server(case, participation, holdings, &mut state, findings)?
                && let (theirs, other) = *agreed.entry(expected).or_insert((set, server))
                && theirs != set
            {
                let complaint = format!("{server} and {other} have set different events aside");
                findings.violation(Converge, complaint);
            }
            let followers: Vec<&Stream> = (streams.iter())
                .filter(|stream| stream.client.server == server)
                .filter(|stream| stream.following.is_some_and(|last| participation.spans(last)))
                .collect();
            if followers.is_empty() {
                findings.doubt(format!("no client followed {server} to the end"));
            }
            // A server that never settled has moved on since its clients left.
            if holdings.audit.taken_in_meanwhile == 0 {
                followers.iter().for_each(|stream| judge_client(case, stream, &state, findings));
            }
        }
    }
    Ok(())
}

/// An event that its sender's server never signed is neither shown nor passed on.
fn judge_impersonations(case: &Case, streams: &[Stream], findings: &mut Findings) {
    findings.judged(Converge, case.history.impersonations.len(), "events without a true signature");
    for Impersonation { server, at, event_id } in &case.history.impersonations {
        let id = Id::of(event_id);
        // The oracle has it only if some server gave it out.
        let ix = case.oracle.graph.find(id);
        let holders = case.holdings.iter().filter(|(_, holdings)| {
            holdings.unknown.contains(&id) || ix.is_some_and(|ix| holdings.held.contains(ix.0))
        });
        let showers = streams.iter().filter(|stream| stream.view.unknown.contains(&id));
        let takers = holders.map(|it| *it.0).chain(showers.map(|it| it.client.server.as_str()));
        let takers = Vec::from_iter(takers);
        if ix.is_some() || !takers.is_empty() {
            let takers = some_of(&takers, ToString::to_string);
            findings.violation(
                Converge,
                format!(
                    "{id}, which {server} made at {at} in another's name, was taken by {takers}"
                ),
            );
        }
    }
}

/// If the server has settled in a state that is right, returns the digest of its state with nothing set aside.
fn judge_server(
    case: &Case,
    participation: &Participation,
    holdings: &Holdings,
    state: &mut FinalState,
    findings: &mut Findings,
) -> Result<Option<u128>, Error> {
    let (oracle, server) = (case.oracle, &holdings.audit.server);
    findings.judged(Converge, 1, "final states of servers");
    let founding = oracle.first_heads.iter().copied().filter(|_| participation.join.is_none());
    let held = || holdings.held.iter().map(Ix).chain(founding.clone());
    let expected = oracle.current_state(held())?;
    let difference = state.differences.entry(expected.digest()).or_insert_with(|| {
        let expected = expected.events().map(|ix| oracle.graph[ix].event.short_id).collect();
        difference(case, &state.ids, &expected)
    });
    let mut difference = difference.as_ref();
    if let Some(claim) = difference.and_then(|_| oracle.state_of(state.ids.iter().copied())) {
        let heads = |aside: &BTreeSet<Ix>| oracle.heads(held().filter(|ix| !aside.contains(ix)));
        if oracle.is_left_by_setting_aside(&claim, heads)? {
            findings.excused(Converge, "states without events from outside the room");
            difference = None;
        }
    }
    // Otherwise nobody knows which events the state was of, and `coverage` fails the run for that.
    let had_settled = holdings.audit.taken_in_meanwhile == 0;
    if let Some(difference) = difference.filter(|_| had_settled) {
        let complaint = format!("the state of {server} is not that of the events it holds");
        if participation.join.is_none() && has_gap(case, holdings) {
            // It serves the events that wait for their parents, but they cannot count yet (ruling 4).
            findings.doubt(format!("{server} never settled: it has a gap, and {complaint}"));
        } else {
            findings.violation(Converge, format!("{complaint}: {difference}"));
        }
    }
    let rejected: Vec<Ix> =
        holdings.shown.iter().map(Ix).filter(|&ix| oracle.is_rejected(ix)).collect();
    if !rejected.is_empty() {
        let events = describe(case, rejected);
        findings.violation(Converge, format!("{server} shows the rejected {events} in /messages"));
    }
    Ok((had_settled && difference.is_none()).then(|| expected.digest()))
}

fn judge_contents(
    case: &Case,
    holdings: &Holdings,
    state: &mut FinalState,
    findings: &mut Findings,
) -> Result<(), Error> {
    let Some(contents) = &holdings.audit.contents else { return Ok(()) };
    findings.judged(Converge, 1, "contents of final states");
    let stripped = state.stripped_in(case, contents)?;
    if !stripped.is_empty() {
        let (server, events) = (&holdings.audit.server, describe(case, stripped.iter().copied()));
        let complaint = format!("the state of {server} lacks the true content of {events}");
        findings.violation(Converge, complaint);
    }
    Ok(())
}

fn has_gap(case: &Case, holdings: &Holdings) -> bool {
    let graph = &case.oracle.graph;
    let mut parents = holdings.held.iter().flat_map(|ix| &graph[Ix(ix)].parents);
    parents.any(|&parent| graph.is_live(parent) && !holdings.held.contains(parent.0))
}

fn judge_client(case: &Case, stream: &Stream, state: &FinalState, findings: &mut Findings) {
    let (graph, view, user) = (&case.oracle.graph, &stream.view, &stream.client.user);
    findings.judged(Converge, 1, "states that clients added up");
    let short_id = |ix: Ix| graph[ix].event.short_id;
    let difference = match stream.client.members {
        Members::All => difference(case, &view.events().map(short_id).collect(), &state.ids),
        Members::Lazy => {
            let others = view.events().filter(|&ix| graph[ix].event.member().is_none());
            let believed = others.chain(view.fresh().map(|(_, ix)| ix)).map(short_id).collect();
            let members = view.fresh().filter_map(|(key, _)| state.members.get(&key));
            difference(case, &believed, &members.chain(&state.others).copied().collect())
        }
    };
    if let Some(difference) = difference {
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
