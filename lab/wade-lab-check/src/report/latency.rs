//! How long things took. What never happened counts as having taken until the end of the run, so
//! that failing is never faster than succeeding.

use std::{collections::HashMap, time::Duration};

use rayon::prelude::*;

use crate::{
    history::{FaultKind, Sent, ServerKind, Time},
    judge::{Case, Made, Sightings},
    oracle::Ix,
};

/// How one message spread. A server's clock stops while it is out of the sender's reach, and no longer.
pub(super) struct Journey<'h> {
    pub due: Time,
    /// Until the last server showed it.
    pub visible: Duration,
    pub last: &'h str,
    /// The longest that a server went without showing it while it could have had it.
    pub stall: Duration,
}

pub(super) fn journeys<'h>(case: &Case<'h>, sightings: &Sightings) -> Vec<Journey<'h>> {
    let messages: Vec<(Ix, &Made)> =
        case.messages().filter(|(_, made)| made.due >= case.start).collect();
    messages.into_par_iter().filter_map(|(ix, made)| journey(case, sightings, ix, made)).collect()
}

fn journey<'h>(case: &Case<'h>, sightings: &Sightings, ix: Ix, made: &Made) -> Option<Journey<'h>> {
    let real = case.participations.keys().filter_map(|&server| {
        let participation = case
            .participation_at(server, made.due)
            .filter(|participation| participation.from <= made.due)?;
        if sightings.is_framed(case, server, ix) {
            return None;
        }
        let hidden = || case.holdings.get(server).is_none_or(|it| it.hides(ix));
        let shown = sightings.passed(case.oracle, server, ix, made.due);
        let shown = shown.or_else(|| {
            (!hidden() && case.last_participation(server).is_some()).then_some(case.end)
        });
        shown.filter(|&at| at < participation.until).map(|at| (server, at))
    });
    let stand_ins = (case.servers(ServerKind::StandIn))
        .take_while(|_| case.is_real(made.origin))
        .filter_map(|server| Some((server, sightings.first(server, ix)?)));

    let (source, since) = made.source;
    let waits = real.chain(stand_ins).map(|(server, shown)| {
        let wait = |from| case.outages.connectivity(server, &[source], from, shown);
        ((wait(made.due), server), wait(since))
    });
    let ((visible, last), stall) =
        waits.reduce(|one, other| (one.0.max(other.0), one.1.max(other.1)))?;
    Some(Journey { due: made.due, visible, last, stall })
}

/// For each scheduled send that is `wanted`, how long its event ID took, if it came.
pub(super) fn sends(case: &Case, wanted: impl Fn(&Sent) -> bool) -> Vec<Option<Duration>> {
    let mut sends = HashMap::new();
    for send in case.history.sends.iter().filter(|send| send.due >= case.start && wanted(send)) {
        let took: &mut Option<Duration> = sends.entry((&send.user, send.due)).or_default();
        *took = took.or(send.outcome.is_ok().then(|| send.done.since(send.due)));
    }
    sends.into_values().collect()
}

/// For each answer to one of the crowd, how long ago the oldest of its news was due.
pub(super) fn crowd(case: &Case) -> impl Iterator<Item = Duration> {
    let due = HashMap::<_, _>::from_iter(case.made.iter().map(|made| (made.id, made.due)));
    let answers = case.history.followed.iter();
    answers.map(move |it| it.at.since(due.get(&it.oldest).copied().unwrap_or(case.start)))
}

pub(super) fn failovers(case: &Case) -> impl Iterator<Item = Duration> {
    let faults = case.history.faults.iter();
    faults.filter(|fault| fault.kind == FaultKind::Failover && fault.evidence.is_some()).map(
        |fault| {
            let next = (case.history.sends.iter())
                .filter(|send| send.outcome.is_ok() && send.sent > fault.from)
                .filter(|send| fault.servers.contains(&send.server))
                .map(|send| send.done);
            next.min().unwrap_or(case.end).since(fault.from)
        },
    )
}
