//! How far each peer has come along one room's outbox, and by which way the rest is to go.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    iter, mem,
    ops::Range,
};

use imbl::ordset::DiffItem;
use ruma::{OwnedServerName, ServerName};
use wade_rooms::{Destinations, LogIndex, OutboxIndex};
use wade_store::Cursors;

use super::{
    report::PeerReports,
    withheld::{Certainty, Omission, Withheld},
};
use crate::{gossip::Route, roster::Servers, transaction::MAX_PDUS};

/// The most servers that a small room has.
const SMALL_ROOM: usize = 32;

/// What a room's last commit left, and the ways that are open.
#[derive(Clone, Default)]
pub(super) struct News {
    pub(super) end: OutboxIndex,
    pub(super) log_end: LogIndex,
    pub(super) destinations: Destinations,
    pub(super) certainty: Certainty,
    pub(super) route: Route,
    pub(super) carriage: DelegateUse,
    /// Whether the room is small enough for us to do without gossip and delegates if need be.
    pub(super) may_push_to_all: bool,
}

impl News {
    pub(super) fn pushed_to_all(self) -> Self {
        Self { route: Route::default(), carriage: DelegateUse::ForNobody, ..self }
    }
}

#[derive(Clone, Default)]
pub(super) enum DelegateUse {
    #[default]
    ForNobody,
    ForAllBut(Servers),
}

/// What a peer needs now.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Next {
    Nothing,
    Transaction,
    Delegate,
}

/// A stretch that delegates are to take to some peers.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct DelegatedRange {
    pub(super) range: Range<OutboxIndex>,
    pub(super) peers: Vec<OwnedServerName>,
}

pub(super) struct Outbox {
    us: OwnedServerName,
    news: News,
    is_small: bool,
    /// Under our own name is how far all the entries to gossip have taken the outbox.
    cursors: Cursors,
    has_moved: bool,
    /// The members that are owed nothing. A new event concerns only these, since the rest will
    /// find it when their turn comes.
    caught_up: HashSet<OwnedServerName>,
    awaiting_delegates: Vec<OwnedServerName>,
    /// From a peer's cursor up to here, the outbox is in delegates' hands.
    consigned: HashMap<OwnedServerName, OutboxIndex>,
    /// Up to here delegates have failed a peer, and we push to it ourselves.
    recalled: HashMap<OwnedServerName, OutboxIndex>,
    withheld: Withheld,
}

impl Outbox {
    pub(super) fn new(us: OwnedServerName, cursors: Cursors) -> Self {
        let (news, caught_up, awaiting_delegates, consigned, recalled) = Default::default();
        let (is_small, has_moved) = (true, false);
        Self {
            us,
            news,
            is_small,
            cursors,
            has_moved,
            caught_up,
            awaiting_delegates,
            consigned,
            recalled,
            withheld: Withheld::default(),
        }
    }

    pub(super) fn is_small(&self) -> bool {
        self.is_small
    }

    pub(super) fn end(&self) -> OutboxIndex {
        self.news.end
    }

    /// How many peers have a cursor.
    pub(super) fn peers(&self) -> usize {
        self.cursors.taken.len()
    }

    /// A restart goes back for what was withheld.
    pub(super) fn cursors_to_save(&self) -> Cursors {
        let mut cursors = self.cursors.clone();
        for (peer, from) in self.withheld.iter() {
            cursors.taken.insert(peer.clone(), from.min(self.cursor(peer)));
        }
        cursors
    }

    /// Whether any cursor has moved since this was last asked.
    pub(super) fn take_has_moved(&mut self) -> bool {
        mem::take(&mut self.has_moved)
    }

    /// The doubts that outlasted a restart. Only news makes it possible to look into them.
    pub(super) fn doubted_before_any_news(&self) -> Vec<OwnedServerName> {
        let is_resuming = self.news.end == OutboxIndex::default();
        self.cursors.unconfirmed.keys().take_while(|_| is_resuming).cloned().collect()
    }

    /// Gives the peers that the news concerns.
    pub(super) fn hear(&mut self, news: News) -> Vec<OwnedServerName> {
        let old = mem::replace(&mut self.news, news);
        let News { end, destinations, route, .. } = &self.news;
        self.is_small = destinations.servers().nth(SMALL_ROOM).is_none();
        let mut concerned = Vec::from_iter(destinations.changed_since(&old.destinations).cloned());
        let is_resuming = old.end == OutboxIndex::default();
        let backdated = concerned.iter().filter(|_| !is_resuming).filter_map(|peer| {
            let passed = OutboxIndex::default()..self.cursor(peer);
            Some((peer.clone(), first_newly_owed(&old.destinations, destinations, peer, passed)?))
        });
        let backdated = Vec::from_iter(backdated);
        if self.news.certainty > old.certainty {
            concerned.extend(self.withheld.iter().map(|(peer, _)| peer.clone()));
        }
        if *end != old.end {
            concerned.extend(self.caught_up.drain());
        }
        concerned.extend(removed(&old.route.presumed, &route.presumed).cloned());
        // Those that gossip no longer serves are sent the rest from where it left off.
        let dropped = removed(&old.route.gossiped, &route.gossiped);
        let entries = route.entries.iter().filter(|name| !old.route.entries.contains(name));
        let direct = removed(&route.direct, &old.route.direct);
        let last = OutboxIndex(end.0.saturating_sub(1));
        for name in Vec::from_iter(dropped.chain(entries).chain(direct).cloned()) {
            // The gossip may have brought it nothing. Our last event then leads it to the others.
            let most = if self.news.route.direct.contains(&name) { last } else { self.news.end };
            self.advance(&name, self.cursor(&self.us).min(most));
            concerned.push(name);
        }
        backdated.into_iter().for_each(|(peer, from)| self.go_back(&peer, from));
        if matches!(self.news.carriage, DelegateUse::ForNobody) {
            for peer in Vec::from_iter(self.consigned.keys().cloned()) {
                self.recall(&peer);
                concerned.push(peer);
            }
        }
        concerned
    }

    /// Files a peer by what it needs. One that `is_delicate` is not left to delegates.
    pub(super) fn review(&mut self, peer: &OwnedServerName, is_delicate: bool) -> Next {
        if let Some(from) = self.withheld.take_if_due(peer, self.cursor(peer), self.news.certainty)
        {
            self.go_back(peer, from);
        }
        match self.unsent(peer) {
            Some(unsent) if !is_delicate && self.suits_delegates(peer, &unsent) => {
                self.awaiting_delegates.push(peer.clone());
                Next::Delegate
            }
            Some(_) => {
                self.recall(peer);
                Next::Transaction
            }
            None => {
                if self.news.destinations.contains(peer) && !self.news.route.reaches(peer) {
                    self.caught_up.insert(peer.clone());
                }
                Next::Nothing
            }
        }
    }

    /// Whether `peer` has yet to take something that lies before `end`.
    pub(super) fn owes_before(&self, peer: &ServerName, end: OutboxIndex) -> bool {
        self.news.destinations.owed(peer, self.cursor(peer)..end).is_some()
    }

    /// The first stretch to push to `peer` ourselves.
    pub(super) fn next_for(&mut self, peer: &OwnedServerName) -> Option<Range<OutboxIndex>> {
        let unsent = self.unsent(peer);
        if unsent.is_none() {
            self.review(peer, false);
        }
        unsent.filter(|_| !self.consigned.contains_key(peer))
    }

    /// Gives delegates what waits for them. Also gives the peers that waited, to be reviewed.
    pub(super) fn consign(&mut self) -> (Vec<DelegatedRange>, Vec<OwnedServerName>) {
        let (waiting, mut by_start) = (mem::take(&mut self.awaiting_delegates), BTreeMap::new());
        for peer in &waiting {
            if let Some(range) = self.unsent(peer).filter(|it| self.suits_delegates(peer, it)) {
                self.consigned.insert(peer.clone(), range.end);
                let consignment = DelegatedRange { range: range.clone(), peers: Vec::new() };
                by_start.entry(range.start).or_insert(consignment).peers.push(peer.clone());
            }
        }
        (by_start.into_values().collect(), waiting)
    }

    /// `peer` has told us that it took `range`. That moves nothing if there is a hole before it.
    pub(super) fn was_taken(&mut self, peer: &OwnedServerName, range: Range<OutboxIndex>) {
        if self.news.destinations.owed(peer, self.cursor(peer)..range.start).is_none() {
            self.advance(peer, range.end);
        }
        if self.recalled.get(peer).is_some_and(|&until| until <= self.cursor(peer)) {
            self.recalled.remove(peer);
        }
        let entries = &self.news.route.entries;
        if entries.contains(peer)
            && let Some(gossiped) = entries.iter().map(|entry| self.cursor(entry)).min()
        {
            self.advance(&self.us.clone(), gossiped);
        }
    }

    /// A delegate says that `peer` took `range`.
    pub(super) fn is_said_to_be_taken(
        &mut self,
        peer: &OwnedServerName,
        range: Range<OutboxIndex>,
    ) {
        if !self.cursors.unconfirmed.contains_key(peer) {
            self.cursors.unconfirmed.insert(peer.clone(), self.cursor(peer));
        }
        self.was_taken(peer, range);
    }

    /// Delegates are done with a stretch, and consignments end in the order in which they began.
    /// Says whether they now hold nothing for `peer`.
    pub(super) fn is_back(&mut self, peer: &OwnedServerName, end: OutboxIndex) -> bool {
        let Some(&until) = self.consigned.get(peer) else { return false };
        let is_short = self.cursor(peer) < end;
        if is_short {
            self.recalled.insert(peer.clone(), until);
        }
        (is_short || until <= end) && self.consigned.remove(peer).is_some()
    }

    /// The first stretch that `peer` has only on a delegate's word.
    pub(super) fn doubt(&mut self, peer: &OwnedServerName) -> Option<Range<OutboxIndex>> {
        let start = *self.cursors.unconfirmed.get(peer)?;
        // A Wade server compares heads, and misses nothing for long.
        let doubt = self.news.destinations.owed(peer, start..self.cursor(peer));
        let doubt = doubt.filter(|_| !self.news.route.gossiped.contains(peer));
        if doubt.is_none() {
            self.confirm(peer, self.cursor(peer));
        }
        doubt
    }

    /// `peer` has shown us that it has everything before `end`.
    pub(super) fn confirm(&mut self, peer: &OwnedServerName, end: OutboxIndex) {
        if end >= self.cursor(peer) {
            self.cursors.unconfirmed.remove(peer);
        } else if let Some(start) = self.cursors.unconfirmed.get_mut(peer) {
            *start = end;
        }
        self.has_moved = true;
    }

    /// Takes back whatever `peer` was only said to have.
    pub(super) fn disbelieve(&mut self, peer: &OwnedServerName) {
        if let Some(&start) = self.cursors.unconfirmed.get(peer) {
            self.go_back(peer, start);
        }
    }

    /// Has us push to `peer` ourselves all that it is owed `from` there on.
    fn go_back(&mut self, peer: &OwnedServerName, from: OutboxIndex) {
        let sure_until = self.cursors.unconfirmed.remove(peer).unwrap_or(self.cursor(peer));
        self.recalled.insert(peer.clone(), self.news.end);
        self.consigned.remove(peer);
        self.cursors.taken.insert(peer.clone(), from.min(sure_until));
        self.has_moved = true;
    }

    pub(super) fn was_withheld(&mut self, peer: OwnedServerName, omission: Omission) {
        self.withheld.note(peer, omission);
    }

    /// Adds this room's members, and what each has yet to take.
    pub(super) fn report(&self, reports: &mut PeerReports) {
        let News { end, destinations, route, .. } = &self.news;
        for peer in destinations.servers() {
            let report = reports.entry(peer.clone()).or_default();
            if route.gossiped.contains(peer) || route.reaches(peer) {
                report.is_gossiped = true;
                continue;
            }
            let owed_from = |start| destinations.owed(peer, start..*end);
            let owed = iter::successors(owed_from(self.cursor(peer)), |it| owed_from(it.end));
            report.backlog += owed.map(|it| u64::from(it.end.0 - it.start.0)).sum::<u64>();
        }
    }

    /// Takes back what delegates still hold for `peer`. Their report may be as late as their
    /// slowest peer, and what is to follow must neither wait for it nor overtake.
    fn recall(&mut self, peer: &OwnedServerName) {
        if let Some(until) = self.consigned.remove(peer) {
            self.recalled.insert(peer.clone(), until);
        }
    }

    /// Where the events begin that some peer is entitled to and is not known to have taken. What
    /// gossip brings a peer counts as taken once our entries to it have.
    pub(super) fn first_undelivered(&self) -> OutboxIndex {
        let News { end, destinations, route, .. } = &self.news;
        let first_owed = |peer: &OwnedServerName| {
            let taken = match route.gossiped.contains(peer) {
                true => self.cursor(peer).max(self.cursor(&self.us)),
                false => self.cursors.unconfirmed.get(peer).copied().unwrap_or(self.cursor(peer)),
            };
            destinations.owed(peer, taken..*end).map(|owed| owed.start)
        };
        let withheld = self.withheld.iter().map(|(_, from)| from);
        destinations.ever_entitled().filter_map(first_owed).chain(withheld).min().unwrap_or(*end)
    }

    fn unsent(&self, peer: &OwnedServerName) -> Option<Range<OutboxIndex>> {
        let start = self.consigned.get(peer).copied().unwrap_or_default().max(self.cursor(peer));
        if self.news.route.gossiped.contains(peer) {
            return None;
        }
        let is_ours_to_send = !self.news.route.reaches(peer);
        self.news.destinations.owed(peer, start..self.news.end).filter(|_| is_ours_to_send)
    }

    /// Delegates take only what is new. A backlog, and a farewell, are ours to deliver.
    fn suits_delegates(&self, peer: &OwnedServerName, unsent: &Range<OutboxIndex>) -> bool {
        matches!(&self.news.carriage, DelegateUse::ForAllBut(wade) if !wade.contains(peer))
            && unsent.end == self.news.end
            && unsent.end.0 - unsent.start.0 <= MAX_PDUS
            && self.news.destinations.contains(peer)
            && !self.recalled.contains_key(peer)
    }

    fn cursor(&self, peer: &ServerName) -> OutboxIndex {
        self.cursors.taken.get(peer).copied().unwrap_or_default()
    }

    fn advance(&mut self, peer: &OwnedServerName, to: OutboxIndex) {
        if self.cursor(peer) < to {
            self.cursors.taken.insert(peer.clone(), to);
            self.has_moved = true;
        }
    }
}

/// The first place in `range` that is owed to `peer` by the `new` destinations, and was not by the `old`.
fn first_newly_owed(
    old: &Destinations,
    new: &Destinations,
    peer: &ServerName,
    mut range: Range<OutboxIndex>,
) -> Option<OutboxIndex> {
    loop {
        let owed = new.owed(peer, range.clone())?;
        match old.owed(peer, owed.clone()) {
            Some(before) if before.start == owed.start => range.start = before.end,
            _ => return Some(owed.start),
        }
    }
}

fn removed<'a>(old: &'a Servers, new: &'a Servers) -> impl Iterator<Item = &'a OwnedServerName> {
    old.diff(new).filter_map(|change| match change {
        DiffItem::Remove(name) => Some(name),
        DiffItem::Add(_) => None,
    })
}
