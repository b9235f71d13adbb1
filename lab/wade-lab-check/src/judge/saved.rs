//! `saved`: an event whose ID was returned survives crashes and reaches every reachable server in
//! the room.
//!
//! Its limits: saved means held, even if hidden. Only an event whose every copy was on a destroyed
//! disk is excused. An event ID does not mean authorized, but a user who may speak never loses a
//! message to the server's choice of auth events (ruling 5), and a message from a user whom nobody
//! removed must be shown too, as far as history visibility allows. A running client must have it in a
//! timeline, or behind a `limited` sync.

use std::collections::{HashMap, HashSet};

use ruma::events::room::member::MembershipState;

use super::{
    case::{Case, Made, Participation, Receipt},
    findings::{Findings, Promise::Saved, some_of},
    sightings::Sightings,
    visibility::Visibility,
};
use crate::{
    history::{Recovery, Scroll, ServerKind, Time},
    oracle::{Ix, Verdict},
};

pub(super) fn judge(case: &Case, sightings: &Sightings, findings: &mut Findings) {
    // A join returns no ID, but its 200 is the same promise.
    let joins: Vec<Made> = (case.participations.values().flatten())
        .filter_map(|participation| {
            let (join, ix) = participation.join.zip(participation.join_event)?;
            let id = case.oracle.graph[ix].event.short_id;
            let receipt = Receipt { server: &join.server, sent: join.due, done: join.done };
            Some(Made {
                id,
                ix: Some(ix),
                origin: &join.server,
                due: join.due,
                source: (&join.server, join.done),
                is_on_a_lasting_disk: receipt.lasts(&case.outages),
            })
        })
        .collect();
    let owed: Vec<(Ix, &Made)> = (case.made.iter().chain(&joins))
        .filter_map(|made| Some((must_spread(case, sightings, made, findings)?, made)))
        .collect();
    findings.judged(Saved, owed.len(), "events");
    judge_recoveries(case, findings);
    judge_showing(case, sightings, &owed, findings);

    let mut demand = |server: &str, owed: Vec<Ix>, holds: &dyn Fn(Ix) -> bool| {
        findings.judged(Saved, owed.len(), "copies owed to servers");
        let missing: Vec<Ix> = owed.iter().copied().filter(|&ix| !holds(ix)).collect();
        if !missing.is_empty() {
            let events = some_of(&missing, |&ix| case.oracle.graph.describe(ix));
            findings.violation(
                Saved,
                format!(
                    "{server} lacks {} of the {} events owed to it: {events}",
                    missing.len(),
                    owed.len()
                ),
            );
        }
    };
    for (&server, holdings) in &case.holdings {
        let Some(participation) = case.last_participation(server) else { continue };
        let owed = owed.iter().filter(|(ix, made)| was_in_room(case, participation, *ix, made));
        demand(server, owed.map(|it| it.0).collect(), &|ix| holdings.held.contains(ix.0));
    }

    // A stand-in's events, and the joins made through it, are for stand-ins to deliver.
    let through_stand_ins: Vec<Ix> = (case.participations.values().flatten())
        .filter(|participation| {
            participation.join.is_some_and(|join| !join.via.iter().any(|it| case.is_real(it)))
        })
        .filter_map(|participation| participation.join_event)
        .collect();
    let ours = owed.iter().filter(|(_, made)| case.is_real(made.origin));
    let ours: Vec<Ix> = ours.map(|it| it.0).filter(|ix| !through_stand_ins.contains(ix)).collect();
    let members = joined_by_server(case);
    for server in case.servers(ServerKind::StandIn) {
        let Some(users) = members.get(server) else { continue };

        let holds = |ix| sightings.first(server, ix).is_some();
        let in_room = |ix| {
            let state = case.oracle.state_after(ix);
            let member = |user| case.oracle.member(state?, user)?.joined();
            users.iter().any(|user| member(user).is_some())
        };
        demand(
            server,
            ours.iter().copied().filter(|&ix| holds(ix) || in_room(ix)).collect(),
            &holds,
        );
    }
}

/// Peers give back most of what a server forgets, so only this shows that it syncs before it answers.
fn judge_recoveries(case: &Case, findings: &mut Findings) {
    findings.judged(Saved, case.history.recoveries.len(), "last events before a power loss");
    for Recovery { server, at, event, .. } in
        case.history.recoveries.iter().filter(|it| !it.is_kept)
    {
        let event = case.describe(*event);
        findings.violation(
            Saved,
            format!(
                "at {at} {server} had lost {event}, which it had acknowledged before it lost power"
            ),
        );
    }
}

fn judge_showing(
    case: &Case,
    sightings: &Sightings,
    owed: &[(Ix, &Made)],
    findings: &mut Findings,
) {
    let graph = &case.oracle.graph;
    let visibility = Visibility::of(case);
    let honest = Vec::from_iter(owed.iter().filter(|(ix, _)| visibility.is_honest_message(*ix)));
    for (&server, holdings) in &case.holdings {
        let Some(participation) = case.last_participation(server) else { continue };
        let is_due = |(ix, made): &(Ix, &Made)| {
            was_in_room(case, participation, *ix, made)
                && participation.join.is_none_or(|it| visibility.may_see(&it.user, *ix))
        };
        let mut due = Vec::from_iter(honest.iter().filter(|it| is_due(it)).map(|it| it.0));
        findings.judged(Saved, due.len(), "honest messages that must be shown");
        let untold = case.history.untold.iter().filter(|it| it.server == server);
        let failure = untold.clone().find_map(|it| it.failure.as_ref());
        if let Some(failure) = failure.filter(|_| !due.is_empty()) {
            let complaint = format!("{server} does not serve what follows its last gap: {failure}");
            findings.violation(Saved, complaint);
        }
        let untold = untold.flat_map(|it| &it.events).filter_map(|&id| graph.find(id));
        let untold: HashSet<Ix> =
            untold.filter(|&ix| sightings.first(server, ix).is_none()).collect();
        let untold = Vec::from_iter(due.iter().copied().filter(|ix| untold.contains(ix)));
        if !untold.is_empty() {
            let events = some_of(&untold, |&ix| graph.describe(ix));
            let complaint =
                format!("{server} gave neither a timeline nor a gap for the honest {events}");
            findings.violation(Saved, complaint);
        }
        due.retain(|&ix| holdings.hides(ix));
        if !due.is_empty() {
            let events = some_of(&due, |&ix| graph.describe(ix));
            let complaint = match &holdings.audit.scroll {
                Scroll::CutShort(failure) => format!(
                    "{server}'s history ends with {failure}, short of the honest {events} that it holds"
                ),
                _ => format!("{server} holds and does not show the honest {events}"),
            };
            findings.violation(Saved, complaint);
        }
    }
}

/// The event, if every server in the room must end up with it.
fn must_spread(
    case: &Case,
    sightings: &Sightings,
    made: &Made,
    findings: &mut Findings,
) -> Option<Ix> {
    let (event, origin) = (|| case.describe(made.id), made.origin);
    let ours = case.is_real(origin);
    let Some(ix) = made.ix else {
        if !ours || case.holdings.values().any(|holdings| holdings.unknown.contains(&made.id)) {
            findings.doubt(format!("the history lacks the PDU of {}", event()));
        } else if every_copy_destroyed(case, sightings, made) {
            findings.excused(Saved, "events whose every copy was on a destroyed disk");
        } else {
            findings.violation(
                Saved,
                format!(
                    "{origin} returned {} at {}, and no server holds it",
                    event(),
                    made.source.1
                ),
            );
        }
        return None;
    };
    match case.oracle.verdict(ix) {
        Verdict::Accepted if every_copy_destroyed(case, sightings, made) => {
            findings.excused(Saved, "events whose every copy was on a destroyed disk");
        }
        Verdict::Accepted if !ours && is_minted_under_ban(case, ix) => {
            findings.excused(Saved, "events of banned users that no server took in");
        }
        Verdict::Accepted => return Some(ix),
        Verdict::Miscited if ours => {
            findings.violation(Saved, format!("{} is lost: its sender was entitled to it, but {origin} cited auth events that do not allow it", event()));
        }
        Verdict::Miscited | Verdict::Unauthorized => findings.excused(Saved, "unauthorized events"),
        Verdict::Pending if ours => {
            findings.doubt(format!("the history lacks an ancestor of {}", event()))
        }
        Verdict::Pending => findings.excused(Saved, "events whose parents nobody served"),
    }
    None
}

fn every_copy_destroyed(case: &Case, sightings: &Sightings, made: &Made) -> bool {
    let destroyed =
        |server, from, until| case.outages.disk_destroyed(server, from, until).is_some();
    let survived = |ix: Ix| {
        case.holdings.values().any(|holdings| holdings.held.contains(ix.0))
            || (case.kinds.keys())
                .any(|server| sightings.all(server, ix).any(|at| !destroyed(server, at, at)))
    };
    !made.is_on_a_lasting_disk && !made.ix.is_some_and(survived)
}

/// Ruling 3 lets a server bound what it takes in from a banned user.
fn is_minted_under_ban(case: &Case, ix: Ix) -> bool {
    let sender =
        case.oracle.member(&case.last_state, case.oracle.graph[ix].event.pdu.sender.as_str());
    sender.is_some_and(|event| event.membership == Some(MembershipState::Ban))
        && !case.holdings.values().any(|holdings| holdings.held.contains(ix.0))
}

/// A joiner is owed what was made after its join returned, even by servers that had not heard of it.
fn was_in_room(case: &Case, participation: &Participation, ix: Ix, made: &Made) -> bool {
    let Some(join) = participation.join else { return true };
    let answered: Time = made.source.1;
    made.due >= participation.from + case.clock_error
        || participation
            .join_event
            .is_some_and(|it| it == ix || answered >= join.due && case.oracle.descends(ix, it))
}

/// The users who are joined at the end, by server.
fn joined_by_server<'a>(case: &'a Case) -> HashMap<&'a str, Vec<&'a str>> {
    let mut members: HashMap<_, Vec<_>> = HashMap::new();
    for user in case.last_state.events().filter_map(|ix| case.oracle.graph[ix].event.joined()) {
        if let Some((_, server)) = user.split_once(':') {
            members.entry(server).or_default().push(user);
        }
    }
    members
}
