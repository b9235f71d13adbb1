//! `partial`: members or state asked for during partial state are refused or flagged, never passed
//! off as complete.
//!
//! Every answer that is neither must be complete, whatever the server thinks its state is. A sync
//! during partial state carries the flag and no member counts (ruling 7), and `false` ends it.

use std::time::Duration;

use ruma::events::StateEventType;

use super::{
    bounds::Bounds,
    case::{Case, Participation},
    findings::{Findings, Promise::Partial},
    streams::Stream,
    view::View,
};
use crate::{
    Error,
    history::{Client, Failure, Id, Members, Probe, Question, RoomUpdate, Time},
};

const REFUSAL: &str = "ORG.RIVERBENDCOMMONS.PARTIAL_STATE";
/// How long an answer may have been on its way while the room turned full.
const IN_FLIGHT: Duration = Duration::from_secs(5);

/// What one client was told about the completeness of its room.
#[derive(Default)]
pub(crate) struct Flags {
    /// When the room appeared in its syncs, and each time that it turned partial or full.
    pub changes: Vec<(Time, Completeness)>,
    current: Option<Completeness>,
    /// Each member count that differed from the one before.
    counts: Vec<(Time, u64)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Completeness {
    Partial,
    Full,
}

impl Flags {
    pub(super) fn restart(&mut self) {
        self.current = None;
    }

    pub(super) fn take(
        &mut self,
        case: &Case,
        client: &Client,
        at: Time,
        update: &RoomUpdate,
        view: &View,
        findings: &mut Findings,
    ) {
        let user = &client.user;
        let now =
            if update.partial == Some(true) { Completeness::Partial } else { Completeness::Full };
        if now == Completeness::Partial {
            findings.judged(Partial, 1, "flagged syncs");
            if update.joined_count.is_some() {
                findings.violation(
                    Partial,
                    format!("at {at} {user} was given a member count during partial state"),
                );
            }
        } else if let Some(count) = update.joined_count
            && self.counts.last().is_none_or(|&(_, last)| last != count)
        {
            self.counts.push((at, count));
        }
        let before = self.current.replace(now);
        if before == Some(now) {
            return;
        }
        self.changes.push((at, now));
        if before == Some(Completeness::Partial) && update.partial.is_none() {
            findings.violation(
                Partial,
                format!("at {at} the flag vanished from the syncs of {user} without turning false"),
            );
        }
        if now == Completeness::Full
            && let Some(participation) = case
                .participation_at(&client.server, at)
                .filter(|participation| participation.join.is_some())
        {
            findings.judged(Partial, 1, "first syncs under full state");
            let graph = &case.oracle.graph;
            let asked = |ix| client.members == Members::All || graph[ix].event.member().is_none();
            let state = view.events().filter(|&ix| asked(ix)).map(|ix| graph[ix].event.short_id);
            if let Err(wrong) = Bounds::of(case, participation).check_events(state, asked) {
                findings.violation(
                    Partial,
                    format!("at {at} {user} was given as complete a state that {wrong}"),
                );
            }
        }
    }
}

/// When a server first claimed, during a participation, to have full state.
pub(super) fn full_at(
    case: &Case,
    streams: &[Stream],
    server: &str,
    participation: &Participation,
) -> Option<Time> {
    let syncs = changes(streams, server, Completeness::Full);
    let probes = (case.history.probes.iter())
        .filter(|probe| {
            probe.server == server && !matches!(probe.question, Question::Member { .. })
        })
        .filter(|probe| probe.outcome.as_ref().is_ok_and(|answer| !answer.flagged))
        .map(|probe| probe.done);
    let audit = case.holdings.get(server).map(|it| it.audit).filter(|audit| audit.state.is_ok());
    syncs
        .chain(probes)
        .chain(audit.map(|audit| audit.at))
        .filter(|&at| participation.spans(at))
        .min()
}

fn changes(streams: &[Stream], server: &str, to: Completeness) -> impl Iterator<Item = Time> {
    let streams = streams.iter().filter(move |stream| stream.client.server == server);
    streams.flat_map(|stream| &stream.flags.changes).filter(move |it| it.1 == to).map(|it| it.0)
}

pub(super) fn judge(case: &Case, streams: &[Stream], findings: &mut Findings) -> Result<(), Error> {
    for probe in &case.history.probes {
        judge_probe(case, probe, findings)?;
    }
    for (&server, participations) in &case.participations {
        for participation in
            participations.iter().filter(|participation| participation.join.is_some())
        {
            let full = full_at(case, streams, server, participation);
            judge_participation(case, streams, server, participation, full, findings);
            judge_refused_sends(case, server, participation, full, findings);
        }
    }
    Ok(())
}

fn judge_participation(
    case: &Case,
    streams: &[Stream],
    server: &str,
    participation: &Participation,
    full: Option<Time>,
    findings: &mut Findings,
) {
    let probes = || {
        case.history.probes.iter().filter(|it| it.server == server && participation.spans(it.sent))
    };
    if probes().next().is_none() && participation.until == Time::NEVER {
        findings.doubt(format!("{server} joined, but was never asked for members or state"));
    }
    let Some(full) = full else { return };
    let admitted = |probe: &&Probe| match &probe.outcome {
        Ok(answer) => answer.flagged,
        Err(failure) => matches!(failure, Failure::Refused { errcode, .. } if errcode == REFUSAL),
    };
    let refused = probes().filter(admitted).map(|probe| probe.sent).find(|&at| at > full);
    let flagged = changes(streams, server, Completeness::Partial)
        .find(|&at| participation.spans(at) && at > full + IN_FLIGHT);
    // One client's syncs come in order, so between them no allowance is needed.
    let ours = || streams.iter().filter(|it| it.client.server == server);
    let reflagged = (ours().flat_map(|stream| stream.flags.changes.windows(2)))
.find(|pair| matches!(pair, [(at, Completeness::Full), (then, Completeness::Partial)] if participation.spans(*at) && participation.spans(*then)))
.map(|pair| pair[1].0);
    let forgotten = case.outages.disk_destroyed(server, full, full).unwrap_or(Time::NEVER);
    if let Some(at) =
        [refused, flagged, reflagged].into_iter().flatten().min().filter(|&at| at < forgotten)
    {
        findings.violation(
            Partial,
            format!(
                "{server} passed its state off as complete at {full}, but called it partial at {at}"
            ),
        );
    }

    let mut possible = None;
    for Stream { client, flags, following, .. } in ours() {
        let user = &client.user;
        let mut counts = flags.counts.iter().filter(|&&(at, _)| participation.spans(at));
        let mut impossible = |count| {
            !possible
                .get_or_insert_with(|| Bounds::of(case, participation).joined_count())
                .contains(count)
        };
        if let Some((at, count)) = counts.find(|(_, count)| impossible(count)) {
            findings.violation(
                Partial,
                format!("at {at} {user} was told, unflagged, of {count} joined members"),
            );
        }
        if flags.current == Some(Completeness::Partial)
            && following.is_some_and(|last| participation.spans(last))
            && participation.until == Time::NEVER
            && full + IN_FLIGHT < case.end
        {
            findings.violation(
                Partial,
                format!("{user} was never told that partial state had ended at {full}"),
            );
        }
    }
}

/// Unknown is not absent: a server that joins again may not have heard that its other users are
/// members, and must not tell them that they are not (rulings 4 and 5).
fn judge_refused_sends(
    case: &Case,
    server: &str,
    participation: &Participation,
    full: Option<Time>,
    findings: &mut Findings,
) {
    let partial = participation.from..full.unwrap_or(participation.until);
    let mut joined = None;
    for send in
        case.history.sends.iter().filter(|it| it.server == server && partial.contains(&it.sent))
    {
        let user = send.user.as_str();
        if matches!(send.outcome, Err(Failure::Refused { status: 403, .. }))
            && participation.join.is_some_and(|join| join.user != user)
            && joined.get_or_insert_with(|| Bounds::of(case, participation).joined()).get(user)
                == Some(&true)
        {
            findings.violation(
                Partial,
                format!(
                    "at {} {user}, a member throughout, was forbidden to send during partial state",
                    send.done
                ),
            );
        }
    }
}

fn judge_probe(case: &Case, probe: &Probe, findings: &mut Findings) -> Result<(), Error> {
    let Some(participation) = case
        .participation_at(&probe.server, probe.sent)
        .filter(|participation| participation.spans(probe.done))
    else {
        return Ok(());
    };
    let answer: Vec<Id> = match (&probe.outcome, &probe.question) {
        (Ok(answer), _) if !answer.flagged => case.history.expand(&answer.ids)?.into(),
        (Err(Failure::Refused { status: 404, .. }), Question::Member { .. }) => Vec::new(),
        (Err(Failure::NoAnswer(_)), _) => return Ok(()),
        _ => {
            findings.judged(Partial, 1, "refused or flagged answers");
            return Ok(());
        }
    };
    findings.judged(Partial, 1, "answers given as complete");
    let (graph, bounds) = (&case.oracle.graph, Bounds::of(case, participation));
    let events = answer.iter().copied();
    let (path, checked) = match &probe.question {
        Question::State => ("/state".into(), bounds.check_events(events, |_| true)),
        Question::Members => (
            "/members".into(),
            bounds.check_events(events, |ix| graph[ix].event.member().is_some()),
        ),
        Question::JoinedMembers => ("/joined_members".into(), bounds.check_joined(&answer)),
        Question::Member { user } => {
            let key = graph.key(&StateEventType::RoomMember, user);
            (
                format!("the membership of {user}"),
                bounds.check_events(events, |ix| graph[ix].key == key),
            )
        }
    };
    if let Err(wrong) = checked {
        let Probe { server, done, .. } = probe;
        findings.violation(
            Partial,
            format!("at {done} {server} gave an unflagged answer for {path} that {wrong}"),
        );
    }
    Ok(())
}
