//! Whether anybody waited: for a send to be answered, or for the next message to be shown.
//!
//! It is the `join` promise's "at once", held all through a run and on every real server, where a
//! scenario aims at that. Only an outage of the servers concerned excuses a wait. One that came while
//! the machine kept a server from running proves nothing, and leaves the run inconclusive.

use std::{collections::BTreeMap, time::Duration};

use super::{
    case::{Case, Made, Participation},
    findings::{Findings, Promise},
    join::{AT_ONCE, Arrival},
    sightings::Sightings,
};
use crate::{
    history::{Sent, Time},
    oracle::Ix,
};

/// A server is starved if its threads waited this long for a core, and longer than they ran.
const STARVED: Duration = Duration::from_secs(1);

struct Wait<'h> {
    /// The server that kept its user waiting, and the one that it may have been waiting for.
    servers: [&'h str; 2],
    from: Time,
    until: Time,
    what_for: String,
}

pub(super) fn judge(
    case: &Case,
    sightings: &Sightings,
    arrivals: &[Arrival],
    findings: &mut Findings,
) {
    let aims = case.history.run.aims;
    let limit = |ms: Option<u64>| ms.map(Duration::from_millis);
    if let Some(limit) = limit(aims.send_within_ms).or(aims.no_waits.then_some(AT_ONCE)) {
        report(case, sends(case, arrivals, limit), limit, "sends held to a limit", findings);
    }
    if aims.no_waits {
        let waits = next_messages(case, sightings);
        report(case, waits, AT_ONCE, "waits for the next message held to 3 s", findings);
    }
    if let Some(limit) = limit(aims.hear_within_ms) {
        let waits = each_message(case, sightings, limit);
        report(case, waits, limit, "showings of a message held to a limit", findings);
    }
}

/// Names each server's longest wait, if that is over the limit.
fn report(case: &Case, waits: Vec<Wait>, limit: Duration, what: &'static str, to: &mut Findings) {
    if waits.is_empty() {
        to.doubt(format!("there were no {what}"));
    }
    to.judged(Promise::Join, waits.len(), what);
    let mut late: BTreeMap<_, Vec<Wait>> = BTreeMap::new();
    for wait in waits.into_iter().filter(|it| it.until.since(it.from) > limit + case.clock_error) {
        let is_starved = wait.servers.iter().any(|server| was_starved(case, server, &wait));
        late.entry((wait.servers[0], is_starved)).or_default().push(wait);
    }
    for ((server, is_starved), waits) in late {
        let Some(worst) = waits.iter().max_by_key(|it| it.until.since(it.from)) else { continue };
        let (Wait { from, what_for, .. }, took) = (worst, worst.until.since(worst.from));
        let detail = format!(
            "{server} had {} waits of over {limit:?}, the longest {took:.2?} from {from} for {what_for}",
            waits.len()
        );
        match is_starved {
            true => to.doubt(format!("the machine was short of cores when {detail}")),
            false => to.violation(Promise::Join, detail),
        }
    }
}

fn was_starved(case: &Case, server: &str, wait: &Wait) -> bool {
    let usage = &case.history.usage;
    let (before, after) = usage.split_at(usage.partition_point(|it| it.at <= wait.from));
    let first = before.iter().rfind(|it| it.server == server);
    let last = after.iter().find(|it| it.server == server && it.at >= wait.until);
    first.zip(last).is_some_and(|(first, last)| {
        let kept = Duration::from_micros(last.runnable_us.saturating_sub(first.runnable_us));
        let ran = Duration::from_micros(last.cpu_us.saturating_sub(first.cpu_us));
        kept > STARVED.max(ran).max(wait.until.since(wait.from) / 3)
    })
}

/// From each send's first attempt to the end of its last, whether that was an ID or a refusal.
fn sends<'h>(case: &Case<'h>, arrivals: &[Arrival], limit: Duration) -> Vec<Wait<'h>> {
    let mut attempts: BTreeMap<_, (&Sent, &Sent)> = BTreeMap::new();
    for send in &case.history.sends {
        attempts.entry((&send.user, send.due)).or_insert((send, send)).1 = send;
    }
    let is_judged = |Sent { server, sent, .. }: &Sent| {
        let deadline = *sent + limit;
        let Some(participation) = case.participation_at(server, *sent) else { return false };
        let is_own =
            |it: &&Arrival| participation.join.is_some_and(|join| std::ptr::eq(join, it.join));
        let partial = arrivals.iter().find(is_own).filter(|it| it.full.is_none_or(|at| at > *sent));
        // It may need its resident under partial state, and any peer to catch up (ruling 13).
        let lacks_resident = partial.is_some_and(|it| !case.has_resident(it.join, *sent, deadline));
        let is_behind = case.outages.has_gone_back(server, *sent)
            && case.outages.is_cut_from_any(server, *sent, deadline);
        (participation.from..participation.until).contains(sent)
            && case.outages.connected(server, server, *sent, deadline)
            && !lacks_resident
            && !is_behind
    };
    let waits =
        attempts.into_values().filter(|(first, _)| is_judged(first)).map(|(first, last)| {
            let what_for = format!("a send by {}", first.user);
            Wait { servers: [&first.server; 2], from: first.sent, until: last.done, what_for }
        });
    waits.collect()
}

/// From when a real server has a message until each other shows that one or a later one.
fn next_messages<'h>(case: &Case<'h>, sightings: &Sightings) -> Vec<Wait<'h>> {
    let mut waits = Vec::new();
    for (&server, participations) in &case.participations {
        let news = Vec::from_iter(case.messages().filter(|(_, made)| made.origin != server));
        let is_fit = |ix: Ix| case.holdings.get(server).is_some_and(|it| it.shown.contains(ix.0));
        let (mut next, mut last_fit): (Option<Time>, Option<Time>) = (None, None);
        for &(ix, made) in news.iter().rev() {
            next = next.into_iter().chain(sightings.first(server, ix)).min();
            // Whether the run's last messages had to be shown at all is for `saved` to say. But a
            // timeline must not end while messages that the server finds fit to show keep coming.
            last_fit = last_fit.or(is_fit(ix).then_some(made.due));
            let has_ended = is_fit(ix) && last_fit.is_some_and(|last| made.due + AT_ONCE < last);
            if let Some(until) = next.or(has_ended.then_some(case.end))
                && sightings.first(made.source.0, ix).is_some()
            {
                waits.extend(wait_for(case, (server, participations), (ix, made), AT_ONCE, until));
            }
        }
    }
    waits
}

/// From when a real server's user has an ID for a message until each other server shows it.
fn each_message<'h>(case: &Case<'h>, sightings: &Sightings, limit: Duration) -> Vec<Wait<'h>> {
    let mut waits = Vec::new();
    for (ix, made) in case.messages().filter(|(_, made)| case.is_real(made.origin)) {
        for (&server, participations) in &case.participations {
            let until = sightings.passed(case.oracle, server, ix, made.due).unwrap_or(case.end);
            waits.extend(wait_for(case, (server, participations), (ix, made), limit, until));
        }
    }
    waits
}

/// `None` unless the server was in the room, and connected to the message's origin and first holder.
fn wait_for<'h>(
    case: &Case<'h>,
    (server, participations): (&'h str, &[Participation]),
    (ix, made): (Ix, &Made<'h>),
    limit: Duration,
    until: Time,
) -> Option<Wait<'h>> {
    let (source, from) = made.source;
    let deadline = from + limit;
    let is_in = |participation: &Participation| {
        participation.from + case.clock_error <= made.due && deadline < participation.until
    };
    let reaches = |other| case.outages.connected(server, other, made.due, deadline);
    (participations.iter().any(is_in) && reaches(source) && reaches(made.origin)).then(|| {
        let is_late = until > deadline;
        let what_for = if is_late { case.oracle.graph.describe(ix) } else { String::new() };
        Wait { servers: [server, source], from, until, what_for }
    })
}
