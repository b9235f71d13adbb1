//! Whom to send what, and when: delivery's logic, without a clock, a socket or a disk.

use std::{
    collections::{BTreeSet, HashMap, HashSet, VecDeque},
    mem,
    ops::Range,
    time::{Duration, Instant},
};

use ruma::{OwnedRoomId, OwnedServerName};
use tokio::sync::oneshot;
use wade_rooms::OutboxIndex;
use wade_store::Cursors;

use super::{
    delegates::{Fate, Finding},
    doubts::{Doubts, Subject},
    fallback::Fallback,
    link::Outcome,
    links::{Intervals, Links, Push},
    load::Share,
    outbox::{DelegatedRange, News, Next, Outbox},
    report::PeerReports,
    withheld::Omission,
};
use crate::transaction::MAX_PDUS;

/// A crash repeats what was delivered in this time. It grows with a room's servers, since their
/// cursors are saved as one record.
const SAVE_INTERVAL: Duration = Duration::from_secs(1);
const SAVE_INTERVAL_PER_PEER: Duration = Duration::from_millis(1);

/// A consignment costs time for each of its peers, so a busy outbox shares it among events.
const CONSIGN_INTERVAL: Duration = Duration::from_millis(50);

/// Before a peer that did not answer is asked again about a stretch too long to push on suspicion.
const INQUIRY_BACKOFF: Duration = Duration::from_mins(10);

pub(super) enum Input {
    Room(OwnedRoomId, News),
    /// The transaction that is under way to a peer goes without some events.
    Withheld(OwnedRoomId, OwnedServerName, Omission),
    /// EDUs wait for these peers.
    Edus(BTreeSet<OwnedServerName>),
    /// The transaction that was in flight to a peer has ended.
    Ended(OwnedServerName, Outcome),
    /// A peer made an authenticated request of us, or granted one of ours.
    Alive(OwnedServerName),
    Saved(OwnedRoomId),
    /// The uplink has no room for another transaction for so long.
    UplinkFull(Duration),
    /// Push a load that we have taken on as a delegate.
    Carry(Vec<(OwnedServerName, Share)>),
    /// A room's oldest open consignment has ended, with a fate for each of its peers.
    Consigned(OwnedRoomId, DelegatedRange, Vec<Fate>),
    Inquired(Subject, Range<OutboxIndex>, Finding),
    /// Somebody's events are to follow a room's outbox, up to that place, on its way to the delegates.
    Follow(OwnedRoomId, OutboxIndex, oneshot::Sender<()>),
    /// Which peers have failed their last transaction?
    Failing(oneshot::Sender<HashSet<OwnedServerName>>),
    /// The operator wants to know how things stand.
    Report(oneshot::Sender<PeerReports>),
    /// Somebody wants to know how much of a room's outbox may expire.
    FirstUndelivered(OwnedRoomId, oneshot::Sender<OutboxIndex>),
}

#[derive(Debug)]
pub(super) enum Effect {
    /// Send one transaction, and report with [`Input::Ended`].
    Send(Push),
    /// Save a room's cursors, and report with [`Input::Saved`]. Failing costs only a repeat.
    Save(OwnedRoomId, Cursors),
    /// Report with [`Input::Consigned`].
    Consign(OwnedRoomId, DelegatedRange),
    /// Answer an [`Input::Follow`], once the room's consignments so far are on their way.
    LetFollow(OwnedRoomId, oneshot::Sender<()>),
    /// Ask a peer whether it has a stretch, and report with [`Input::Inquired`].
    Inquire(Subject, Range<OutboxIndex>),
    /// A delegate has reported deliveries that it did not make.
    Dismiss(OwnedRoomId, OwnedServerName),
}

pub(super) struct Machine {
    us: OwnedServerName,
    rooms: HashMap<OwnedRoomId, Room>,
    links: Links,
    doubts: Doubts,
    chores: BTreeSet<(Instant, Chore, OwnedRoomId)>,
    effects: VecDeque<Effect>,
}

struct Room {
    outbox: Outbox,
    fallback: Fallback,
    /// One save at a time, so that a slow disk gathers cursors instead of commits.
    is_saving: bool,
    is_consigning: bool,
    consigned_at: Option<Instant>,
    followers: Vec<(OutboxIndex, oneshot::Sender<()>)>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Chore {
    CheckEntries,
    Consign,
    Save,
}

impl Machine {
    pub(super) fn new(
        us: OwnedServerName,
        saved: Vec<(OwnedRoomId, Cursors)>,
        intervals: Intervals,
        now: Instant,
    ) -> Self {
        let resume = |(id, cursors)| (id, Room::new(&us, cursors));
        let rooms = saved.into_iter().map(resume).collect();
        let (links, doubts) = (Links::new(intervals, now), Doubts::new(now));
        Self { us, rooms, links, doubts, chores: BTreeSet::new(), effects: VecDeque::new() }
    }

    pub(super) fn handle(&mut self, now: Instant, input: Input) {
        match input {
            Input::Room(id, news) => {
                let new = || Room::new(&self.us, Cursors::default());
                let Room { outbox, fallback, .. } =
                    self.rooms.entry(id.clone()).or_insert_with(new);
                let news = fallback.hear(now, news);
                let (doubted, concerned) = (outbox.doubted_before_any_news(), outbox.hear(news));
                doubted.into_iter().for_each(|it| self.doubts.raise(now, (id.clone(), it), None));
                self.review(now, &id, concerned);
            }
            Input::Withheld(id, peer, omission) => {
                if let Some(room) = self.rooms.get_mut(&id) {
                    room.outbox.was_withheld(peer, omission);
                }
            }
            Input::Report(reply) => {
                let mut reports = PeerReports::new();
                self.rooms.values().for_each(|room| room.outbox.report(&mut reports));
                self.links.report(now, &mut reports);
                reply.send(reports).ok();
            }
            Input::Follow(id, end, reply) => {
                let new = || Room::new(&self.us, Cursors::default());
                self.rooms.entry(id.clone()).or_insert_with(new).followers.push((end, reply));
                self.review(now, &id, []);
            }
            Input::Failing(reply) => drop(reply.send(self.links.failing())),
            Input::FirstUndelivered(id, reply) => {
                let first = self.rooms.get(&id).map(|room| room.outbox.first_undelivered());
                reply.send(first.unwrap_or_default()).ok();
            }
            Input::Edus(peers) => peers.into_iter().for_each(|peer| self.links.owe_edus(now, peer)),
            Input::Ended(peer, outcome) => self.ended(now, peer, outcome),
            Input::UplinkFull(time) => self.links.hold(now, time),
            Input::Alive(peer) => self.links.showed_life(peer),
            Input::Saved(id) => {
                if let Some(room) = self.rooms.get_mut(&id) {
                    room.is_saving = false;
                }
                self.review(now, &id, []);
            }
            Input::Carry(shares) => self.links.carry(now, shares),
            Input::Consigned(id, consignment, fates) => {
                self.consigned(now, &id, consignment, fates)
            }
            Input::Inquired(subject, range, finding) => self.inquired(now, subject, range, finding),
        }
    }

    /// The next thing to do. After `None`, there is nothing until an input or [`Self::wake_at`].
    pub(super) fn poll(&mut self, now: Instant) -> Option<Effect> {
        while self.chores.first().is_some_and(|(at, ..)| *at <= now) {
            let (_, chore, id) = self.chores.pop_first()?;
            self.do_chore(now, chore, id);
        }
        if let Some(effect) = self.effects.pop_front() {
            return Some(effect);
        }
        let owed = |id: &_, peer: &_| self.rooms.get_mut(id)?.outbox.next_for(peer);
        if let Some(push) = self.links.poll(now, owed) {
            return Some(Effect::Send(push));
        }
        let doubt = |(id, peer): &Subject| self.rooms.get_mut(id)?.outbox.doubt(peer);
        self.doubts.poll(now, doubt).map(|(subject, range)| Effect::Inquire(subject, range))
    }

    pub(super) fn wake_at(&self) -> Option<Instant> {
        let chore = self.chores.first().map(|(at, ..)| *at);
        [chore, self.links.wake_at(), self.doubts.wake_at()].into_iter().flatten().min()
    }

    fn do_chore(&mut self, now: Instant, chore: Chore, id: OwnedRoomId) {
        let Some(room) = self.rooms.get_mut(&id) else { return };
        match chore {
            Chore::CheckEntries => {
                let concerned =
                    room.fallback.check(&room.outbox).map(|news| room.outbox.hear(news));
                self.review(now, &id, concerned.unwrap_or_default());
            }
            Chore::Save => {
                room.outbox.take_has_moved();
                self.effects.push_back(Effect::Save(id, room.outbox.cursors_to_save()));
            }
            Chore::Consign => {
                (room.is_consigning, room.consigned_at) = (false, Some(now));
                let (consignments, waited) = room.outbox.consign();
                let consign = |consignment| Effect::Consign(id.clone(), consignment);
                self.effects.extend(consignments.into_iter().map(consign));
                self.review(now, &id, waited);
            }
        }
    }

    /// Sees to whatever `peers` need, to watching the entries to gossip, and to saving the cursors
    /// if any has moved.
    fn review(
        &mut self,
        now: Instant,
        id: &OwnedRoomId,
        peers: impl IntoIterator<Item = OwnedServerName>,
    ) {
        let Some(room) = self.rooms.get_mut(id) else { return };
        for peer in peers {
            match room.outbox.review(&peer, self.links.is_delicate(now, &peer)) {
                Next::Nothing => {}
                Next::Transaction => {
                    if room.outbox.is_small() {
                        self.links.converse(now, peer.clone());
                    }
                    self.links.owe(now, peer, id);
                }
                Next::Delegate if mem::replace(&mut room.is_consigning, true) => {}
                Next::Delegate => {
                    let at = room.consigned_at.map_or(now, |last| last + CONSIGN_INTERVAL);
                    self.chores.insert((at, Chore::Consign, id.clone()));
                }
            }
        }
        let may_follow = |(end, _): &mut (_, _)| !room.is_consigning && *end <= room.outbox.end();
        let followers = room.followers.extract_if(.., may_follow);
        self.effects.extend(followers.map(|(_, reply)| Effect::LetFollow(id.clone(), reply)));
        if let Some(wait) = room.fallback.start_waiting(&room.outbox, &self.links) {
            self.chores.insert((now + wait, Chore::CheckEntries, id.clone()));
        }
        if !room.is_saving && room.outbox.take_has_moved() {
            room.is_saving = true;
            let peers = room.outbox.peers() as u32;
            let at = now + SAVE_INTERVAL + SAVE_INTERVAL_PER_PEER * peers;
            self.chores.insert((at, Chore::Save, id.clone()));
        }
    }

    fn ended(&mut self, now: Instant, peer: OwnedServerName, outcome: Outcome) {
        let ending = self.links.end(now, &peer, outcome);
        for (id, range) in &ending.done {
            if let Some(room) = self.rooms.get_mut(id) {
                room.outbox.was_taken(&peer, range.clone());
            }
        }
        for (id, _) in ending.done.iter().chain(&ending.returned) {
            self.review(now, id, [peer.clone()]);
        }
    }

    fn consigned(
        &mut self,
        now: Instant,
        id: &OwnedRoomId,
        DelegatedRange { range, mut peers }: DelegatedRange,
        fates: Vec<Fate>,
    ) {
        let Some(Room { outbox, .. }) = self.rooms.get_mut(id) else { return };
        for (peer, fate) in peers.iter().zip(fates) {
            match fate {
                Fate::Missed => {}
                Fate::Taken => outbox.was_taken(peer, range.clone()),
                Fate::Reported(delegate) => {
                    outbox.is_said_to_be_taken(peer, range.clone());
                    self.doubts.raise(now, (id.clone(), peer.clone()), Some(&delegate));
                }
            }
        }
        peers.retain(|peer| outbox.is_back(peer, range.end));
        self.review(now, id, peers);
    }

    fn inquired(
        &mut self,
        now: Instant,
        subject: Subject,
        range: Range<OutboxIndex>,
        finding: Finding,
    ) {
        let (id, peer) = subject.clone();
        let Some(Room { outbox, .. }) = self.rooms.get_mut(&id) else { return };
        let disbelieved = match finding {
            Finding::HasAll => {
                outbox.confirm(&peer, range.end);
                self.doubts.put_off(subject, now);
                None
            }
            Finding::Unanswered if range.end.0 - range.start.0 > MAX_PDUS => {
                self.doubts.put_off(subject, now + INQUIRY_BACKOFF);
                None
            }
            Finding::Unanswered => {
                self.doubts.put_off(subject, now);
                Some(peer)
            }
            Finding::IsBehind { before } => {
                outbox.confirm(&peer, before);
                self.doubts.put_off(subject, now);
                Some(peer)
            }
            Finding::HasOnly { before } => {
                outbox.confirm(&peer, before);
                self.links.was_wronged(now, peer.clone());
                let culprit = self.doubts.contradict(&subject);
                self.effects.extend(culprit.map(|delegate| Effect::Dismiss(id.clone(), delegate)));
                Some(peer)
            }
        };
        disbelieved.iter().for_each(|peer| outbox.disbelieve(peer));
        self.review(now, &id, disbelieved);
    }
}

impl Room {
    fn new(us: &OwnedServerName, cursors: Cursors) -> Self {
        let (outbox, fallback) = (Outbox::new(us.clone(), cursors), Fallback::default());
        let (is_saving, is_consigning, consigned_at, followers) = Default::default();
        Self { outbox, fallback, is_saving, is_consigning, consigned_at, followers }
    }
}
