//! The history, arranged for judging: who was in the room when, what was made, and who holds it.

use std::{
    cmp,
    collections::{BTreeMap, HashMap, HashSet},
    time::Duration,
};

use roaring::RoaringBitmap;
use ruma::events::{StateEventType, room::member::MembershipState};

use super::{outages::Outages, retention};
use crate::{
    Error,
    history::{Audit, History, Id, Join, Publish, Push, Sent, ServerKind, Stage, Time},
    oracle::{Ix, Oracle, State},
};

/// An event whose ID was returned: by a real server to its user, or by a stand-in's push.
pub(crate) struct Made<'h> {
    pub id: Id,
    pub ix: Option<Ix>,
    pub origin: &'h str,
    pub due: Time,
    /// The first real server to acknowledge it, and when.
    pub source: (&'h str, Time),
    /// Whether any server that acknowledged it kept the disk that it had then.
    pub is_on_a_lasting_disk: bool,
}

/// A real server acknowledged an event: when it was asked, and when it answered.
pub(super) struct Receipt<'h> {
    pub server: &'h str,
    pub sent: Time,
    pub done: Time,
}

impl Receipt<'_> {
    pub(super) fn lasts(&self, outages: &Outages) -> bool {
        outages.disk_destroyed(self.server, self.sent, self.done).is_none()
    }
}

/// A span of a real server's life in the room.
pub(crate) struct Participation<'h> {
    /// The join that began it, unless the server is a founder.
    pub join: Option<&'h Join>,
    pub join_event: Option<Ix>,
    pub from: Time,
    /// When its user left, it lost the disk that knew of the room, or it joined afresh.
    pub until: Time,
}

impl Participation<'_> {
    /// Counts from when the join was due, since a sync may outrun the join's own answer.
    pub(crate) fn spans(&self, at: Time) -> bool {
        self.join.is_none_or(|join| join.due <= at) && at < self.until
    }
}

/// A real server's last audit.
pub(crate) struct Holdings<'h> {
    pub audit: &'h Audit,
    pub shown: RoaringBitmap,
    pub held: RoaringBitmap,
    /// Those of `held` that it had for as long as its retention policy demands, and has no more.
    pub expired: RoaringBitmap,
    /// What it holds that the history has no PDU of.
    pub unknown: Vec<Id>,
}

impl Holdings<'_> {
    pub(crate) fn hides(&self, ix: Ix) -> bool {
        self.held.contains(ix.0) && !self.shown.contains(ix.0)
    }
}

pub(crate) struct Case<'h> {
    pub history: &'h History,
    pub oracle: &'h Oracle,
    pub outages: Outages,
    pub kinds: BTreeMap<&'h str, ServerKind>,
    /// In the order they were due.
    pub made: Vec<Made<'h>>,
    pub participations: BTreeMap<&'h str, Vec<Participation<'h>>>,
    pub holdings: BTreeMap<&'h str, Holdings<'h>>,
    /// The unauthorized bans, by the user whom they name.
    pub false_bans: HashMap<&'h str, Vec<Ix>>,
    pub first_state: State,
    /// The state of a server that holds every event.
    pub last_state: State,
    /// When the load began.
    pub start: Time,
    /// When the clients stopped looking.
    pub end: Time,
    /// How far apart two machines' clocks may be.
    pub clock_error: Duration,
}

impl<'h> Case<'h> {
    pub(crate) fn new(history: &'h History, oracle: &'h Oracle) -> Result<Self, Error> {
        let outages = Outages::new(&history.faults);
        let first_heads = || oracle.first_heads.iter().copied();
        let error_us = history.machines.iter().map(|machine| machine.clock_error_us).max();
        let last_send = history.sends.iter().map(|send| send.done).max();
        let (made, mut holdings) = (made(history, oracle, &outages)?, holdings(history, oracle)?);
        retention::credit_expired(history, oracle, &made, &mut holdings)?;
        Ok(Self {
            kinds: history.servers.iter().map(|it| (it.name.as_str(), it.kind)).collect(),
            made,
            participations: participations(history, oracle, &outages),
            holdings,
            false_bans: false_bans(oracle),
            first_state: oracle.current_state(first_heads())?,
            last_state: oracle.current_state(first_heads().chain(oracle.graph.live()))?,
            start: history.start_of(Stage::Load).unwrap_or_default(),
            end: history.start_of(Stage::Audit).or(last_send).unwrap_or_default(),
            clock_error: Duration::from_micros(2 * error_us.unwrap_or(0)),
            history,
            oracle,
            outages,
        })
    }

    pub(crate) fn servers(&self, kind: ServerKind) -> impl Iterator<Item = &'h str> {
        self.kinds.iter().filter(move |&(_, &it)| it == kind).map(|(&name, _)| name)
    }

    pub(crate) fn is_real(&self, server: &str) -> bool {
        matches!(self.kinds.get(server), Some(ServerKind::Founder | ServerKind::Joiner))
    }

    /// The last participation that had begun at `at`.
    pub(crate) fn participation_at(&self, server: &str, at: Time) -> Option<&Participation<'h>> {
        let began =
            |participation: &&Participation| participation.join.is_none_or(|join| join.due <= at);
        self.participations.get(server)?.iter().rfind(began)
    }

    /// The participation that lasted to the end, of a server that is still in the room then.
    pub(crate) fn last_participation(&self, server: &str) -> Option<&Participation<'h>> {
        let participation = self
            .participations
            .get(server)?
            .last()
            .filter(|participation| participation.until == Time::NEVER)?;
        let left = participation.join.is_some_and(|join| {
            let member = self.oracle.member(&self.last_state, &join.user);
            member.is_some_and(|event| event.joined().is_none())
                && self.holdings.get(server).is_none_or(|it| it.audit.state.is_err())
        });
        (!left).then_some(participation)
    }

    /// The accepted events that are not state.
    pub(crate) fn messages(&self) -> impl Iterator<Item = (Ix, &Made<'h>)> {
        let known = self.made.iter().filter_map(|made| Some((made.ix?, made)));
        known.filter(|&(ix, _)| self.oracle.graph[ix].key.is_none() && !self.oracle.is_rejected(ix))
    }

    /// A field of a piece of state whose state key is empty.
    pub(super) fn setting(
        &self,
        state: &State,
        kind: &StateEventType,
        field: &str,
    ) -> Option<String> {
        let event = &self.oracle.graph[state.get(self.oracle.graph.key(kind, "")?)?].event;
        let content: serde_json::Value = serde_json::from_str(event.pdu.content.get()).ok()?;
        content[field].as_str().map(str::to_owned)
    }

    pub(crate) fn describe(&self, id: Id) -> String {
        let graph = &self.oracle.graph;
        graph.find(id).map_or_else(|| id.to_string(), |ix| graph.describe(ix))
    }
}

fn made<'h>(
    history: &'h History,
    oracle: &Oracle,
    outages: &Outages,
) -> Result<Vec<Made<'h>>, Error> {
    let published: HashMap<Id, &Publish> =
        history.published.iter().map(|it| (it.event, it)).collect();
    let mut made: HashMap<Id, Made> = HashMap::new();
    let mut acknowledge = |id, origin: &'h str, due, receipt: Receipt<'h>| {
        let source = (receipt.server, receipt.done);
        let made = made.entry(id).or_insert_with(|| Made {
            id,
            ix: oracle.graph.find(id),
            origin,
            due,
            source,
            is_on_a_lasting_disk: false,
        });
        made.source = cmp::min_by_key(made.source, source, |&(_, done)| done);
        made.is_on_a_lasting_disk = made.is_on_a_lasting_disk || receipt.lasts(outages);
    };
    for Sent { server, due, sent, done, outcome, .. } in &history.sends {
        if let Ok(id) = *outcome {
            acknowledge(id, server, *due, Receipt { server, sent: *sent, done: *done });
        }
    }
    let servers: HashSet<&str> = history.servers.iter().map(|it| it.name.as_str()).collect();
    history.pushes(|&Push { ref to, sent, done, ref acknowledged, .. }| {
        let server = servers.get(to.as_str());
        let server = server.ok_or_else(|| Error::Malformed(format!("{to} is not listed")))?;
        for publish in acknowledged.iter().filter_map(|id| published.get(id)) {
            acknowledge(
                publish.event,
                &publish.server,
                publish.due,
                Receipt { server, sent, done },
            );
        }
        Ok(())
    })?;
    let mut made = Vec::from_iter(made.into_values());
    made.sort_by_key(|made| (made.due, made.id));
    Ok(made)
}

fn false_bans(oracle: &Oracle) -> HashMap<&str, Vec<Ix>> {
    let mut bans: HashMap<_, Vec<_>> = HashMap::new();
    for ix in oracle.graph.live().filter(|&ix| oracle.is_rejected(ix)) {
        let event = &oracle.graph[ix].event;
        if let (Some(user), Some(MembershipState::Ban)) = (event.member(), &event.membership) {
            bans.entry(user).or_default().push(ix);
        }
    }
    bans
}

fn participations<'h>(
    history: &'h History,
    oracle: &Oracle,
    outages: &Outages,
) -> BTreeMap<&'h str, Vec<Participation<'h>>> {
    let mut participations: BTreeMap<_, Vec<Participation>> = BTreeMap::new();
    for server in history.servers.iter().filter(|it| it.kind == ServerKind::Founder) {
        let until = outages.disk_destroyed(&server.name, Time(0), Time(0)).unwrap_or(Time::NEVER);
        participations.insert(
            &*server.name,
            vec![Participation { join: None, join_event: None, from: Time(0), until }],
        );
    }
    let mut join_events: HashMap<&str, Vec<Ix>> = HashMap::new();
    for ix in oracle.graph.live() {
        if let Some(user) = oracle.graph[ix].event.joined() {
            join_events.entry(user).or_default().push(ix);
        }
    }
    // Taken from the back, a user's successful joins get their events oldest first.
    for events in join_events.values_mut() {
        events.sort_by_key(|&ix| std::cmp::Reverse(oracle.place(ix)));
    }
    for join in history.joins.iter().filter(|join| join.outcome.is_ok()) {
        let participations = participations.entry(&join.server).or_default();
        if let Some(last) = participations.last_mut() {
            last.until = last.until.min(join.due);
        }
        let lost = outages.disk_destroyed(&join.server, join.done, join.done);
        participations.push(Participation {
            join: Some(join),
            join_event: join_events.get_mut(join.user.as_str()).and_then(Vec::pop),
            from: join.done,
            until: lost.into_iter().chain(left(history, oracle, join)).min().unwrap_or(Time::NEVER),
        });
    }
    participations
}

/// When the user who made `join` next set out to leave.
fn left(history: &History, oracle: &Oracle, join: &Join) -> Option<Time> {
    let is_leave = |id: &Id| {
        let event = oracle.graph.find(*id).map(|ix| &oracle.graph[ix].event);
        event.is_some_and(|it| it.member() == Some(&join.user) && it.joined().is_none())
    };
    let mut sends = history.sends.iter().filter(|it| it.user == join.user && it.due >= join.done);
    sends.find(|send| send.outcome.as_ref().is_ok_and(is_leave)).map(|send| send.due)
}

fn holdings<'h>(
    history: &'h History,
    oracle: &Oracle,
) -> Result<BTreeMap<&'h str, Holdings<'h>>, Error> {
    let mut holdings = BTreeMap::new();
    for audit in &history.audits {
        let mut unknown = Vec::new();
        let mut numbered = |set| -> Result<RoaringBitmap, Error> {
            let mut numbers = RoaringBitmap::new();
            for &id in history.expand(set)?.iter() {
                match oracle.graph.find(id) {
                    Some(ix) => _ = numbers.insert(ix.0),
                    None => unknown.push(id),
                }
            }
            Ok(numbers)
        };
        let shown = numbered(&audit.shown)?;
        let held = numbered(&audit.served)? | &shown;
        let expired = RoaringBitmap::new();
        holdings.insert(audit.server.as_str(), Holdings { audit, shown, held, expired, unknown });
    }
    Ok(holdings)
}
