//! Connects one room's machine to the room, the clock and the network.

use std::{
    collections::{HashMap, HashSet},
    mem,
    sync::Arc,
    time::Instant,
};

use rand::seq::{IteratorRandom, SliceRandom};
use ruma::OwnedServerName;
use tokio::{sync::mpsc, task::JoinSet, time};
use wade_graph::EventHash;
use wade_keys::Witnesses;
use wade_protocol::Extension;
use wade_rooms::{LogIndex, MAX_MODERATORS, Result, Room, Status, TipCursor, View};
use wade_tasks::{spawn, spawn_worker};

use super::{
    PeersClaim, Shared,
    forgeries::seek_keys_of_forgeries,
    machine::{Input, MAX_FOLLOWING, Machine, Outcome, Peers, RoundKind},
    merge,
    overlooked_heads::find_overlooked_heads,
    round::{PushedTips, Round},
    who_is_out::ask_while_events_are_missing,
};
use crate::transaction::MAX_PDUS;

/// About so many of a room's servers tell one that it is out, without waiting for its turn.
const TELLERS: usize = 16;

/// In a room of more servers, a moderator is asked to sign only for those with power.
const MAX_ENDORSED: usize = 128;

pub(super) struct Driver {
    room: Room,
    shared: Arc<Shared>,
    machine: Machine,
    /// Each ends with the tips that it has pushed.
    rounds: JoinSet<(OwnedServerName, Outcome, Option<PushedTips>)>,
    /// Those of our present tips that each peer has been pushed.
    pushed_tips: HashMap<OwnedServerName, HashSet<EventHash>>,
    spare_pushed_until: HashMap<OwnedServerName, TipCursor>,
}

impl Driver {
    pub(super) fn spawn(room: Room, shared: Arc<Shared>) -> mpsc::Sender<PeersClaim> {
        let (handle, claims) = mpsc::channel(MAX_FOLLOWING);
        let machine = Machine::new(Instant::now(), shared.epoch, rand::random());
        spawn_worker("merging forks", merge::merge_lasting_forks(room.clone(), shared.clone()));
        spawn_worker("merging crowds", merge::merge_crowds(room.clone()));
        spawn_worker("keys of forgeries", seek_keys_of_forgeries(room.clone(), shared.clone()));
        spawn_worker("overlooked heads", find_overlooked_heads(room.clone(), shared.clone()));
        spawn_worker("who is out", ask_while_events_are_missing(room.clone(), shared.clone()));
        let driver = Self {
            room,
            shared,
            machine,
            rounds: JoinSet::new(),
            pushed_tips: HashMap::new(),
            spare_pushed_until: HashMap::new(),
        };
        spawn_worker("repair", driver.run(claims));
        handle
    }

    async fn run(mut self, mut claims: mpsc::Receiver<PeersClaim>) {
        let (mut status, mut end, mut last) = (self.room.watch(), LogIndex::MIN, None);
        let (mut was_comparable, mut removed) = (false, status.borrow().removed.clone());
        status.mark_changed();
        loop {
            let input = tokio::select! {
                Ok(()) = status.changed() => {
                    let now = Some(news_in(&status.borrow()));
                    if now == last {
                        continue;
                    }
                    let before = mem::replace(&mut end, status.borrow().log_end);
                    last = now;
                    // After a rejoin, plain peers are left alone for as long as after a first join.
                    if before.participation() != end.participation() {
                        self.machine = Machine::new(Instant::now(), self.shared.epoch, rand::random());
                    }
                    let is_comparable = status.borrow().is_comparable();
                    if !mem::replace(&mut was_comparable, is_comparable) {
                        self.fetch_privileged_keys().await;
                    }
                    let known = mem::replace(&mut removed, status.borrow().removed.clone());
                    if !Arc::ptr_eq(&known, &removed) {
                        removed.difference(&known).for_each(|server| self.tell_removed(server));
                    }
                    Input::Grew(end)
                }
                Some((peer, claim)) = claims.recv() => Input::Claimed(peer, claim),
                Some(Ok((peer, outcome, pushed))) = self.rounds.join_next() => {
                    self.record_pushed_tips(&peer, outcome, pushed);
                    Input::Ended(peer, outcome)
                }
                () = time::sleep_until(self.machine.next_due().into()) => {
                    self.make_rounds().await;
                    continue;
                }
            };
            if let Some((peer, job)) = self.machine.handle(Instant::now(), input) {
                self.round(peer, job);
            }
        }
    }

    async fn make_rounds(&mut self) {
        let mut peers = peers_of(&self.room, &self.shared).await.unwrap_or_else(|error| {
            tracing::warn!(room = %self.room.id(), "its heads cannot be compared: {error}");
            Peers::default()
        });
        let status = self.room.status();
        // Until we know who was in the room when, we cannot tell what may be pushed to whom.
        if status.state.is_partial() {
            peers.plain.clear();
        }
        self.fetch_privileged_keys().await;
        // A server that is out takes its turn among the plain peers, so that few visit it at once.
        peers.plain.extend(status.removed.iter().filter(|it| status.acl.allows(it)).cloned());
        peers.plain.shuffle(&mut rand::rng());
        for (peer, job) in self.machine.rounds(Instant::now(), &peers) {
            self.round(peer, job);
        }
    }

    /// Its users read nothing meanwhile, and nobody else may tell it: a join can lose to a join rule.
    fn tell_removed(&mut self, server: &OwnedServerName) {
        let status = self.room.status();
        if self.shared.peer_clients.keys.shares(server, Extension::Heads)
            && status.acl.allows(server)
            && rand::random_range(0..=status.destinations.servers().count()) < TELLERS
            && let Some((peer, job)) =
                self.machine.handle(Instant::now(), Input::Removed(server.clone()))
        {
            self.round(peer, job);
        }
    }

    /// The state rests on these servers' events, and once they are gone no witness may have their keys.
    async fn fetch_privileged_keys(&self) {
        if !self.room.watch().borrow().is_comparable() {
            return;
        }
        let (keys, us) = (&self.shared.peer_clients.keys, &self.shared.us);
        let servers = self.room.read(|view| view.privileged_servers()).await.unwrap_or_default();
        let unmet = servers.into_iter().filter(|server| server != us && !keys.has_met(server));
        for server in unmet.sample(&mut rand::rng(), MAX_MODERATORS) {
            keys.ask_ahead(&server);
        }
    }

    fn round(&mut self, peer: OwnedServerName, kind: RoundKind) {
        let mut due = None;
        let status = self.room.status();
        // Neither a plain peer nor one that counts us out will ask us for them.
        if matches!(kind, RoundKind::PushToPlain(_)) || status.local_members == 0 {
            let (all, pushed) = (&status.tips, self.pushed_tips.get(&peer));
            let tips = all.iter().filter(|tip| pushed.is_none_or(|pushed| !pushed.contains(tip)));
            let spare_until = self.spare_pushed_until.get(&peer).copied().unwrap_or_default();
            due = Some(PushedTips { tips: tips.take(MAX_PDUS as usize).collect(), spare_until });
        }
        if !matches!(kind, RoundKind::Follow(_)) && status.is_comparable() {
            spawn(collect_endorsements(self.room.clone(), self.shared.clone(), peer.clone()));
        }
        let round = Round { room: self.room.clone(), peer, shared: self.shared.clone() };
        self.rounds.spawn(async move {
            let outcome = round.make(kind).await.unwrap_or_else(|failure| {
                tracing::debug!(room = %round.room.id(), "heads were not compared: {failure}");
                Outcome::Failed
            });
            let may_withhold_some = round.room.status().awaits_witnesses;
            let pushed = match due.filter(|_| outcome != Outcome::Failed) {
                Some(due) => round.push_tips(due).await.ok(),
                None => None,
            };
            (round.peer, outcome, pushed.filter(|_| !may_withhold_some))
        });
    }

    fn record_pushed_tips(
        &mut self,
        peer: &OwnedServerName,
        outcome: Outcome,
        new: Option<PushedTips>,
    ) {
        // A peer that was away or behind may have lost its disk, and the tips with it.
        let mut pushed =
            self.pushed_tips.remove(peer).filter(|_| outcome == Outcome::Level).unwrap_or_default();
        if let Some(PushedTips { tips, spare_until }) = new {
            pushed.extend(tips);
            if spare_until != TipCursor::default() {
                self.spare_pushed_until.insert(peer.clone(), spare_until);
            }
        } else if outcome == Outcome::Failed {
            self.spare_pushed_until.remove(peer);
        }
        pushed = self.room.status().tips.iter().filter(|tip| pushed.contains(tip)).collect();
        if !pushed.is_empty() {
            self.pushed_tips.insert(peer.clone(), pushed);
        }
    }
}

/// All in a status that peers may need to hear of.
fn news_in(status: &Status) -> impl PartialEq + use<> {
    let withholds = (status.state.is_partial(), status.awaits_witnesses, status.attested.lifted());
    (status.log_end, withholds, status.tips.clone(), status.removed.clone())
}

/// If `peer` has a moderator, has it sign for the keys of the room's servers. Both may be gone by the
/// time that another member needs those keys.
async fn collect_endorsements(room: Room, shared: Arc<Shared>, peer: OwnedServerName) {
    let moderator = peer.clone();
    let list = move |view: &View| -> Result<_> {
        let mut servers = Vec::new();
        if view.has_moderator_on(&moderator)? {
            let members = || view.status().destinations.servers();
            servers.extend(view.privileged_servers()?.into_iter().take(MAX_ENDORSED));
            if members().nth(MAX_ENDORSED).is_none() {
                servers.extend(members().cloned());
            }
        }
        Ok(servers)
    };
    let servers = room.read(list).await.unwrap_or_default();
    shared.peer_clients.keys.collect_endorsements(room.id(), peer, servers).await;
}

/// A server whose keys we have never needed counts as plain.
pub(super) async fn peers_of(room: &Room, shared: &Shared) -> Result<Peers> {
    let (keys, witnesses) = (shared.peer_clients.keys.clone(), Witnesses::of(room).await?);
    let list = move |view: &View| {
        let status = view.status();
        let acl = status.acl.clone();
        let members = status.destinations.servers();
        let mut servers = Vec::from_iter(members.filter(|server| acl.allows(server)).cloned());
        servers.shuffle(&mut rand::rng());
        let (wade, plain): (Vec<_>, _) =
            servers.into_iter().partition(|server| keys.shares(server, Extension::Heads));
        let witnesses = wade.iter().filter(|server| witnesses.includes(server)).cloned().collect();
        Ok(Peers { wade, plain, witnesses, we_are_out: status.local_members == 0 })
    };
    room.read(list).await
}
