//! Whether users could send and read at once all through a run, in its room and in a side room.
//!
//! It is the `join` promise's 3 s, and is judged only where a scenario aims at it, since many faults
//! are a good excuse. In the room that is upset, a message must come back in the sync of its own
//! server. In the side room it must reach every server that is connected.

use std::{collections::HashMap, time::Duration};

use super::{
    case::Case,
    findings::{Findings, Promise},
    join::AT_ONCE,
    sightings::Sightings,
};
use crate::history::{SideSent, Time};

/// The longest that a message took from when it was due. One that never came took until the end.
#[derive(Clone, Copy, Default)]
pub(crate) struct Service {
    pub echo: Option<Duration>,
    pub side_room: Option<Duration>,
}

/// A message that was due at some time, and when a server showed it.
type Wait<'h> = (&'h str, Time, Option<Time>);

pub(super) fn judge(case: &Case, sightings: &Sightings, findings: &mut Findings) -> Service {
    if !case.history.run.aims.carry_on {
        return Service::default();
    }
    let mut longest = |waits: Vec<Wait>, what: &'static str| {
        for server in
            case.participations.keys().filter(|&server| waits.iter().all(|it| it.0 != *server))
        {
            findings.doubt(format!("{server} had no {what}"));
        }
        findings.judged(Promise::Join, waits.len(), what);
        let took = |&(_, due, shown): &Wait| shown.unwrap_or(case.end).since(due);
        let worst = waits.iter().max_by_key(|wait| (wait.2.is_none(), took(wait)))?;
        let late = waits.iter().filter(|wait| wait.2.is_none() || took(wait) > AT_ONCE).count();
        if late > 0 {
            let (server, due, shown) = *worst;
            let when = shown.map_or("never".into(), |_| format!("after {:.2?}", took(worst)));
            let detail = format!("{late} {what} were late: {server} showed that of {due} {when}");
            findings.violation(Promise::Join, detail);
        }
        waits.iter().map(took).max()
    };
    Service {
        echo: longest(echoes(case, sightings), "events to echo"),
        side_room: longest(side_room(case), "messages in the side room"),
    }
}

fn echoes<'h>(case: &Case<'h>, sightings: &Sightings) -> Vec<Wait<'h>> {
    // Sends are in order, so each is left with its last attempt.
    let sends = case.history.sends.iter().map(|send| ((&send.user, send.due), send));
    let sends = sends.collect::<HashMap<_, _>>().into_values();
    let waits = sends.map(|send| {
        let event = send.outcome.as_ref().ok().and_then(|&id| case.oracle.graph.find(id));
        let shown = event.and_then(|ix| sightings.passed(case.oracle, &send.server, ix, send.due));
        (send.server.as_str(), send.due, shown)
    });
    waits.collect()
}

fn side_room<'h>(case: &Case<'h>) -> Vec<Wait<'h>> {
    let mut shown = HashMap::new();
    for sync in &case.history.side_shown {
        for id in &sync.events {
            shown.entry((sync.server.as_str(), id)).or_insert(sync.at);
        }
    }
    let mut waits = Vec::new();
    for SideSent { server: origin, due, outcome } in &case.history.side_sent {
        let connected =
            |server: &&str| case.outages.connected(server, origin, *due, *due + AT_ONCE);
        waits.extend(case.participations.keys().copied().filter(connected).map(|server| {
            (server, *due, outcome.as_ref().ok().and_then(|id| shown.get(&(server, id)).copied()))
        }));
    }
    waits
}
