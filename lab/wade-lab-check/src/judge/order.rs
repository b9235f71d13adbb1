//! `order`: a client's sync stream never goes backwards or repeats an event, and one sender's events
//! appear in the order sent.
//!
//! Its limit: among one sender's events it holds whenever the later descends from the earlier, which
//! a server must ensure for its own users.

use std::collections::{BTreeMap, HashMap, HashSet};

use roaring::RoaringBitmap;

use super::{
    case::Case,
    findings::{Findings, Promise::Order, some_of},
    sightings::Sightings,
};
use crate::{
    history::{Client, Failure, Id, Sent, Synced, Time},
    oracle::{Ix, Oracle, Verdict},
};

/// A server signs this in a member's name to merge a fork (ruling 3). The lab's users never send one.
const DUMMY_EVENT: &str = "org.matrix.dummy_event";

/// Ranks the run's events so that each sender's lie side by side, parents first. Whether a client has
/// seen a later event of some sender is then one look at a range.
pub(super) struct Senders {
    events: Vec<Ix>,
    /// Each event's rank, and the rank after its sender's last.
    ranks: HashMap<Id, (u32, u32)>,
}

impl Senders {
    pub(super) fn new(oracle: &Oracle) -> Self {
        let event = |ix: Ix| &oracle.graph[ix].event;
        let mut events: Vec<Ix> = oracle.graph.live().collect();
        events.sort_by_key(|&ix| (&event(ix).pdu.sender, oracle.place(ix)));
        let mut ranks = HashMap::new();
        for own in events.chunk_by(|&a, &b| event(a).pdu.sender == event(b).pdu.sender) {
            let start = ranks.len() as u32;
            let end = start + own.len() as u32;
            ranks.extend(
                own.iter().zip(start..).map(|(&ix, rank)| (event(ix).short_id, (rank, end))),
            );
        }
        Self { events, ranks }
    }
}

/// What one client has been shown since it last started afresh.
#[derive(Default)]
pub(super) struct Timeline {
    ranks: RoaringBitmap,
    older_events: HashSet<Id>,
    token: Option<(String, Time)>,
    tokens: HashSet<Id>,
    /// When the server last refused the current token.
    refused: Option<Time>,
}

impl Timeline {
    pub(super) fn take(
        &mut self,
        case: &Case,
        senders: &Senders,
        client: &Client,
        sync: &Synced,
        findings: &mut Findings,
    ) {
        let (user, at) = (&client.user, sync.at);
        match (&sync.since, &self.token) {
            (None, _) => *self = Self::default(),
            (Some(since), Some((token, _))) if since == token => {}
            _ => findings.doubt(format!("the history lacks some syncs of {user}")),
        }
        if let Some(failure) = &sync.failure {
            if let (Failure::Refused { status: 400, errcode }, Some((_, given))) =
                (failure, &self.token)
                && self.refused.replace(at).is_none()
                && case.outages.disk_destroyed(&client.server, *given, *given).is_none()
            {
                findings.violation(
                    Order,
                    format!("at {at} the token given to {user} was refused with {errcode}"),
                );
            }
            return;
        }
        // A server on an old disk has gone back, and its stream passes the same tokens a second time.
        if let Some(refused) = self.refused.take() {
            findings.violation(Order, format!("at {at} {user} was let into a stream that had gone backwards, with a token refused at {refused}"));
        }
        if !self.tokens.insert(Id::of(&sync.next)) && sync.since.as_ref() != Some(&sync.next) {
            findings.violation(
                Order,
                format!("at {at} {user} was sent back to the token {}", sync.next),
            );
        }
        self.token = Some((sync.next.clone(), at));

        let timeline = sync.room.as_ref().map_or(&[][..], |update| &update.timeline);
        findings.judged(Order, timeline.len(), "events in timelines");
        for &id in timeline {
            if let Err(wrong) = self.show(case, senders, id) {
                let event = case.describe(id);
                findings.violation(Order, format!("at {at} {user} was shown {event} {wrong}"));
            }
        }
    }

    fn show(&mut self, case: &Case, senders: &Senders, id: Id) -> Result<(), String> {
        let again = || Err("a second time".to_owned());
        let Some(&(rank, end)) = senders.ranks.get(&id) else {
            return if self.older_events.insert(id) { Ok(()) } else { again() };
        };
        if !self.ranks.insert(rank) {
            return again();
        }
        let event = |rank: u32| senders.events[rank as usize];
        let mut later = self.ranks.range(rank + 1..end).map(event);
        match later.find(|&later| case.oracle.descends(later, event(rank))) {
            Some(later) => {
                Err(format!("after its successor {}", case.oracle.graph.describe(later)))
            }
            None => Ok(()),
        }
    }
}

/// An event sent after the answer to the same user's last one must descend from it.
pub(super) fn judge_descent(case: &Case, sightings: &Sightings, findings: &mut Findings) {
    let oracle = case.oracle;
    let mut earlier: HashMap<&str, Vec<(&Sent, Ix)>> = HashMap::new();
    // A retry may return an event that an earlier attempt made, so the first attempt's time counts.
    let mut first_attempts: HashMap<(&str, Time), Time> = HashMap::new();
    for send in &case.history.sends {
        let began = *first_attempts.entry((&send.user, send.due)).or_insert(send.sent);
        let made = send.outcome.as_ref().ok().and_then(|&id| oracle.graph.find(id));
        let Some(ix) = made.filter(|&ix| oracle.verdict(ix) == Verdict::Accepted) else { continue };
        let earlier = earlier.entry(&send.user).or_default();
        // Setting state to what it is already returns the old event.
        if !oracle.graph.is_live(ix)
            || oracle.graph[ix].key.is_some() && earlier.iter().any(|it| it.1 == ix)
        {
            continue;
        }
        if let Some(&(last, last_ix)) = earlier.iter().rfind(|(last, _)| last.done < began) {
            let lost = case.outages.disk_destroyed(&last.server, last.sent, last.done);
            let is_gone =
                |at| at < send.done && !could_be_had_back(case, sightings, last_ix, at, send);
            if lost.is_some_and(is_gone) {
                findings.excused(Order, "events whose predecessor was lost with a disk");
            } else {
                findings.judged(Order, 1, "pairs of one user's events");
                if !oracle.descends(ix, last_ix) {
                    let (event, last) = (oracle.graph.describe(ix), oracle.graph.describe(last_ix));
                    findings.violation(
                        Order,
                        format!("{event} was sent after {last} but does not descend from it"),
                    );
                }
            }
        }
        earlier.push((send, ix));
    }
}

/// Whether most of those whom a server would turn to had an event when it `lost` it, and were in reach.
fn could_be_had_back(
    case: &Case,
    sightings: &Sightings,
    event: Ix,
    lost: Time,
    next: &Sent,
) -> bool {
    let rejoin =
        case.participation_at(&next.server, next.done).and_then(|participation| participation.join);
    let peers: Vec<&str> = match rejoin.filter(|join| join.due >= lost) {
        Some(join) => join.via.iter().map(String::as_str).collect(),
        None => case.participations.keys().copied().filter(|&peer| peer != next.server).collect(),
    };
    let has_it = |peer: &&&str| {
        sightings.first(peer, event).is_some_and(|at| at < lost)
            && !case.outages.is_link_poor(&next.server, peer, lost, next.done)
    };
    2 * peers.iter().filter(has_it).count() > peers.len()
}

/// A message that is sent again under its transaction ID must not become a second event.
pub(super) fn judge_retries(case: &Case, findings: &mut Findings) {
    let mut attempts: BTreeMap<&str, BTreeMap<Time, Vec<&Sent>>> = BTreeMap::new();
    for send in &case.history.sends {
        attempts.entry(&send.user).or_default().entry(send.due).or_default().push(send);
    }
    let (graph, returned) = (&case.oracle.graph, case.made.iter().filter_map(|made| made.ix));
    let (returned, mut unreturned) =
        (HashSet::<Ix>::from_iter(returned), HashMap::<_, Vec<_>>::new());
    let is_message =
        |ix: Ix| graph[ix].key.is_none() && graph[ix].event.pdu.kind.to_string() != DUMMY_EVENT;
    for ix in graph.live().filter(|ix| !returned.contains(ix) && is_message(*ix)) {
        unreturned.entry(graph[ix].event.pdu.sender.as_str()).or_default().push(ix);
    }
    // Transaction IDs are lost with a disk, and a last attempt may have worked without saying so.
    let is_forgotten = |it: &Sent| {
        it.outcome.is_err() && case.outages.disk_destroyed(&it.server, it.sent, it.done).is_some()
    };
    let may_be_unreturned = |tries: &Vec<&Sent>| {
        tries.iter().any(|it| is_forgotten(it)) || tries.iter().all(|it| it.outcome.is_err())
    };
    for (user, sends) in attempts {
        let retried = sends.values().filter(|tries| tries.len() > 1).count();
        findings.judged(Order, retried, "retried sends");
        let surplus = unreturned.remove(user).unwrap_or_default();
        if retried > 0 && surplus.len() > sends.values().filter(|it| may_be_unreturned(it)).count()
        {
            let events = some_of(&surplus, |&ix| graph.describe(ix));
            findings.violation(Order, format!("a retry by {user} made a second event: {events}"));
        }
    }
}
