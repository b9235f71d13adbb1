//! `join`: a join returns within 3 s and users send and read at once. Full state follows within 10
//! minutes of connectivity.
//!
//! Its limits: the 3 s is judged while the joiner and at least one of its residents stay up and
//! connected. It covers a refusal, joining, reading and, unless the room is encrypted, sending.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use ruma::events::{StateEventType, room::member::MembershipState};

use super::{
    case::{Case, Participation},
    findings::{Findings, Promise},
    interim::{self, Flag},
    partial,
    sightings::Sightings,
    streams::Stream,
};
use crate::history::{Failure, Join, Members, Sent, ServerKind, Time};

pub(super) const AT_ONCE: Duration = Duration::from_secs(3);
pub(super) const FULL_STATE: Duration = Duration::from_secs(600);

/// One user's way into the room, over however many attempts. `None` is what never happened.
#[derive(Clone, Copy)]
pub(crate) struct Arrival<'h> {
    /// The last attempt.
    pub join: &'h Join,
    pub returned: Option<Time>,
    /// The last attempt at the user's first event.
    pub first_send: Option<&'h Sent>,
    /// When a lazy-loading client first had the room.
    pub room_shown: Option<Time>,
    pub full: Option<Time>,
    pub flag: Flag,
}

pub(super) fn judge<'h>(
    case: &Case<'h>,
    streams: &[Stream],
    sightings: &Sightings,
    findings: &mut Findings,
) -> Vec<Arrival<'h>> {
    let attempts: BTreeMap<_, &Join> =
        case.history.joins.iter().map(|join| ((join.due, &join.user), join)).collect();
    let mut arrivals = Vec::new();
    for join in attempts.into_values() {
        let participations = case.participations.get(join.server.as_str()).into_iter().flatten();
        let participation = { participations }
            .find(|participation| participation.join.is_some_and(|it| std::ptr::eq(it, join)));
        // After an empty disk the user has a new client.
        let spans = participation.map(|participation| {
            let clients = lazy_streams(streams, join);
            Vec::from_iter(clients.flat_map(|it| it.interim.during(participation)))
        });
        let spans = spans.unwrap_or_default();
        let arrival = Arrival::new(case, streams, join, participation, &spans);
        let mut judge = Judge { case, arrival: &arrival, findings };
        judge.promptness(streams);
        if let Some(participation) = participation {
            if participation.join_event.is_some_and(|event| case.oracle.is_rejected(event)) {
                judge.violation("was let in, though the room does not allow that".into());
            }
            judge.reading(sightings, participation);
            judge.full_state(participation);
            interim::judge(case, &arrival, participation, &spans, findings);
        }
        arrivals.push(arrival);
    }
    arrivals
}

impl<'h> Arrival<'h> {
    fn new(
        case: &Case<'h>,
        streams: &[Stream],
        join: &'h Join,
        participation: Option<&Participation>,
        interim: &[Range<Time>],
    ) -> Self {
        let during = |at| participation.is_some_and(|participation| participation.spans(at));
        let sends =
            || case.history.sends.iter().filter(|it| it.user == join.user && during(it.sent));
        let first_due = sends().map(|send| send.due).min();
        let changes = lazy_streams(streams, join).flat_map(|stream| &stream.flags.changes);
        let full = participation.and_then(|it| partial::full_at(case, streams, &join.server, it));
        Self {
            join,
            returned: participation.map(|participation| participation.from),
            first_send: sends().rfind(|send| Some(send.due) == first_due),
            room_shown: changes.map(|change| change.0).filter(|&at| during(at)).min(),
            full,
            flag: Flag::of(interim, full),
        }
    }
}

fn lazy_streams<'a>(streams: &'a [Stream], join: &Join) -> impl Iterator<Item = &'a Stream<'a>> {
    streams.iter().filter(|it| it.client.user == join.user && it.client.members == Members::Lazy)
}

impl Case<'_> {
    /// Whether, in the end, the user is banned, or is not invited to a room that is closed.
    pub(crate) fn is_barred(&self, user: &str) -> bool {
        let rule = self.setting(&self.last_state, &StateEventType::RoomJoinRules, "join_rule");
        match self.oracle.member(&self.last_state, user).and_then(|it| it.membership.as_ref()) {
            Some(MembershipState::Ban) => true,
            Some(MembershipState::Join | MembershipState::Invite) => false,
            _ => rule.as_deref() != Some("public"),
        }
    }

    /// For how much of `from..until` the joiner could reach a server that had the room's state.
    pub(super) fn connectivity_of(&self, join: &Join, from: Time, until: Time) -> Duration {
        let sources: Vec<&str> =
            self.servers(ServerKind::Founder).chain(join.via.iter().map(String::as_str)).collect();
        self.outages.connectivity(&join.server, &sources, from, until)
    }

    /// Whether the joiner and one of its residents stayed up and connected.
    pub(super) fn has_resident(&self, join: &Join, from: Time, until: Time) -> bool {
        join.via.iter().any(|resident| {
            let in_room = self
                .participation_at(resident, from)
                .is_some_and(|participation| participation.until > until);
            (in_room || self.kinds.get(resident.as_str()) == Some(&ServerKind::StandIn))
                && self.outages.connected(&join.server, resident, from, until)
        })
    }
}

struct Judge<'a> {
    case: &'a Case<'a>,
    arrival: &'a Arrival<'a>,
    findings: &'a mut Findings,
}

impl Judge<'_> {
    fn violation(&mut self, what: String) {
        let Join { user, due, .. } = self.arrival.join;
        self.findings.violation(Promise::Join, format!("{user}, joining at {due}, {what}"));
    }

    fn refusal(&mut self) {
        let join = self.arrival.join;
        if !self.case.has_resident(join, join.due, join.due + AT_ONCE) {
            return self
                .findings
                .excused(Promise::Join, "joins without a resident up and connected");
        }
        self.findings.judged(Promise::Join, 1, "refusals held to 3 s");
        if join.done.since(join.due) > AT_ONCE {
            self.violation(format!("was refused only after {:.2?}", join.done.since(join.due)));
        }
    }

    fn promptness(&mut self, streams: &[Stream]) {
        let (case, Arrival { join, returned, first_send, room_shown, .. }) =
            (self.case, self.arrival);
        let is_barred = case.is_barred(&join.user);
        let forbidden = |failure: &Failure| {
            is_barred && matches!(failure, Failure::Refused { status: 403, .. })
        };
        if join.outcome.as_ref().is_err_and(forbidden) {
            return self.refusal();
        }
        // An outage excuses a delay, and not a join that has failed though the outage ended.
        let has_failed = join.outcome.is_err() && case.has_resident(join, case.end, case.end);
        if !case.has_resident(join, join.due, join.due + AT_ONCE) && !has_failed {
            return self
                .findings
                .excused(Promise::Join, "joins without a resident up and connected");
        }
        self.findings.judged(Promise::Join, 1, "joins held to 3 s");
        let late = |at: Time| Some(at.since(join.due)).filter(|&took| took > AT_ONCE);
        if let Err(failure) = &join.outcome {
            return self.violation(format!("never got in: {failure}"));
        }
        if let Some(took) = returned.and_then(late) {
            return self.violation(format!("got in after {took:.2?}"));
        }

        match room_shown.map(late) {
            Some(None) => {}
            Some(Some(took)) => self.violation(format!("saw the room only after {took:.2?}")),
            None if lazy_streams(streams, join).next().is_some() => {
                self.violation("never saw the room".into())
            }
            None => {
                self.findings.doubt(format!("{} joined without a lazy-loading client", join.user))
            }
        }

        let encryption = case.oracle.graph.key(&StateEventType::RoomEncryption, "");
        if encryption.is_some_and(|key| case.last_state.get(key).is_some()) {
            return self.findings.excused(Promise::Join, "first messages in an encrypted room");
        }
        let Some(send) = first_send else {
            return self.findings.doubt(format!("{} joined but never tried to speak", join.user));
        };
        // Time that the user let pass before speaking is not the server's.
        let answered = join.done + send.done.since(send.due.max(join.done));
        match (&send.outcome, late(answered)) {
            _ if !case.has_resident(join, send.due, send.due + AT_ONCE) => {}
            (Err(failure), _) if forbidden(failure) => {}
            (Err(failure), _) => self.violation(format!("could not speak: {failure}")),
            (Ok(_), Some(took)) => self.violation(format!("could speak only after {took:.2?}")),
            (Ok(_), None) => {}
        }
    }

    /// Until the state is full, the timeline must not stand still for 3 s while a message waits.
    fn reading(&mut self, sightings: &Sightings, participation: &Participation) {
        let (case, join) = (self.case, self.arrival.join);
        let until = self.arrival.full.unwrap_or(case.end).min(participation.until);
        let others =
            || case.messages().filter(|(_, it)| it.due >= join.due && it.origin != join.server);
        let mut shown: Vec<Time> =
            others().filter_map(|(ix, _)| sightings.first(&join.server, ix)).collect();
        shown.sort_unstable();
        let owed = others().filter(|(_, made)| made.due >= participation.from + case.clock_error);
        // However soon the state is full, the first message counts.
        for (count, (ix, made)) in owed.enumerate() {
            if count > 0 && made.due > until {
                break;
            }
            let (source, since) = made.source;
            let deadline = since + AT_ONCE + case.clock_error;
            let next = shown.get(shown.partition_point(|&at| at + case.clock_error < made.due));
            if next.is_none_or(|&at| at > deadline)
                && sightings.first(source, ix).is_some()
                && case.last_participation(&join.server).is_some()
                && deadline < participation.until
                && case.has_resident(join, made.due, deadline)
                && case.outages.connected(&join.server, source, made.due, deadline)
                && !case.outages.is_starved(&join.server, made.due, deadline)
            {
                let waited = next.unwrap_or(&case.end).since(since);
                let event = case.oracle.graph.describe(ix);
                return self.violation(format!(
                    "read nothing for {waited:.2?} after {source} had {event} at {since}"
                ));
            }
        }
    }

    fn full_state(&mut self, participation: &Participation) {
        let (case, Arrival { join, full, .. }) = (self.case, self.arrival);
        let until = full.unwrap_or(case.end.min(participation.until));
        let connected = case.connectivity_of(join, participation.from, until);
        if full.is_some() || connected > FULL_STATE {
            self.findings.judged(Promise::Join, 1, "resyncs held to 10 minutes");
        } else if participation.until == Time::NEVER
            && case.last_participation(&join.server).is_some()
        {
            let server = &join.server;
            self.findings.doubt(format!(
                "the run ended with {server} still partial, after {connected:.0?} of its 10 minutes"
            ));
        }
        let aim = case.history.run.aims.full_within_ms.map_or(FULL_STATE, Duration::from_millis);
        if connected > FULL_STATE.min(aim) {
            self.violation(format!(
                "was still without full state after {connected:.0?} of connectivity"
            ));
        }
    }
}
