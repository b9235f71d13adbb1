//! Connects one room's machine to the room, the clock and the network.

use std::{collections::HashMap, sync::Arc, time::Instant};

use imbl::OrdSet;
use rand::seq::SliceRandom;
use ruma::OwnedServerName;
use tokio::{sync::mpsc, task::JoinSet, time};
use wade_graph::EventIndex;
use wade_protocol::Extension;
use wade_rooms::{LogIndex, Result, Room, View};

use super::{
    Claim, Shared,
    machine::{Input, MAX_FOLLOWING, Machine, Outcome, Peers, RoundKind},
    merge,
    round::Round,
};

pub(super) struct Driver {
    room: Room,
    shared: Arc<Shared>,
    machine: Machine,
    /// Each ends with the events adrift that it has passed on, if any.
    rounds: JoinSet<(OwnedServerName, Outcome, Option<OrdSet<EventIndex>>)>,
    passed_on: HashMap<OwnedServerName, OrdSet<EventIndex>>,
}

impl Driver {
    pub(super) fn spawn(room: Room, shared: Arc<Shared>) -> mpsc::Sender<Claim> {
        let (handle, claims) = mpsc::channel(MAX_FOLLOWING);
        let machine = Machine::new(Instant::now(), rand::random());
        tokio::spawn(merge::merge_lasting_forks(room.clone(), shared.clone()));
        let driver =
            Self { room, shared, machine, rounds: JoinSet::new(), passed_on: HashMap::new() };
        tokio::spawn(driver.run(claims));
        handle
    }

    async fn run(mut self, mut claims: mpsc::Receiver<Claim>) {
        let (mut status, mut end) = (self.room.watch(), LogIndex::MIN);
        let (mut is_partial, mut adrift) = (false, 0);
        status.mark_changed();
        loop {
            let input = tokio::select! {
                Ok(()) = status.changed() => {
                    let (before, was_partial, was_adrift) = (end, is_partial, adrift);
                    let status = status.borrow();
                    (end, is_partial) = (status.log_end, status.state.is_partial());
                    adrift = status.adrift.len();
                    if (end, is_partial, adrift) == (before, was_partial, was_adrift) {
                        continue;
                    }
                    // A new stay owes plain peers the same timeout as the first.
                    if before.participation() != end.participation() {
                        self.machine = Machine::new(Instant::now(), rand::random());
                    }
                    Input::Grew(end)
                }
                Some((peer, heads)) = claims.recv() => Input::Claimed(peer, heads),
                Some(Ok((peer, outcome, passed_on))) = self.rounds.join_next() => {
                    self.passed_on.extend(passed_on.map(|events| (peer.clone(), events)));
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
        // Until we know who was in the room when, we cannot tell what may be pushed to whom.
        if self.room.status().state.is_partial() {
            peers.plain.clear();
        }
        for (peer, job) in self.machine.rounds(Instant::now(), &peers) {
            self.round(peer, job);
        }
    }

    fn round(&mut self, peer: OwnedServerName, job: RoundKind) {
        let (room, shared) = (self.room.clone(), self.shared.clone());
        let (adrift, passed_on) = (room.watch().borrow().adrift.clone(), self.passed_on.get(&peer));
        let is_due = |event: &EventIndex| {
            !matches!(job, RoundKind::Follow(_)) && passed_on.is_none_or(|it| !it.contains(event))
        };
        let due = Vec::from_iter(adrift.iter().copied().filter(is_due));
        self.rounds.spawn(async move {
            let round = Round { room, peer, shared };
            let outcome = round.make(job).await.unwrap_or_else(|failure| {
                tracing::debug!(room = %round.room.id(), "heads were not compared: {failure}");
                Outcome::Failed
            });
            let has_passed_on =
                outcome != Outcome::Failed && !due.is_empty() && round.pass_on(due).await.is_ok();
            (round.peer, outcome, has_passed_on.then_some(adrift))
        });
    }
}

/// A server whose keys we have never needed counts as plain.
pub(super) async fn peers_of(room: &Room, shared: &Shared) -> Result<Peers> {
    let keys = shared.peer_clients.keys.clone();
    let list = move |view: &View| {
        let status = view.status();
        let acl = status.acl.clone();
        let members = status.destinations.servers().filter(|_| status.local_members > 0);
        let mut servers = Vec::from_iter(members.filter(|server| acl.allows(server)).cloned());
        servers.shuffle(&mut rand::rng());
        let (wade, plain) =
            servers.into_iter().partition(|server| keys.shares(server, Extension::Heads));
        Ok(Peers { wade, plain })
    };
    room.read(list).await
}
