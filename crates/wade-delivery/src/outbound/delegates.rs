//! Having other Wade servers push our events to a large room's plain peers (journal/191).
//!
//! The origin shares its peers among a [`crew`] of carriers, each of which keeps warm connections
//! to its few. A [`line`] takes commissions to a carrier's [`depot`] and brings back its reports.
//! A carrier tries once and keeps nothing. The origin goes on answering for its events: it pushes
//! for itself whatever is not reported as taken, and makes an [`inquiry`] into whatever is.

mod assignment;
mod fate;
mod job;
mod quotas;
mod service;
mod session;
mod spot_check;
#[cfg(test)]
mod tests;

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
    time::Instant,
};

use futures_util::{
    FutureExt,
    future::{BoxFuture, join_all},
};
use parking_lot::Mutex;
use ruma::{OwnedRoomId, OwnedServerName, ServerName};
use tokio::sync::mpsc;
use wade_graph::Membership;
use wade_net::Transport;
use wade_protocol::delegation::Task;
use wade_rooms::{LogIndex, Room, Status};

use self::{
    assignment::{Crew, Lane},
    fate::fill,
    session::Line,
};
pub(super) use self::{
    fate::Fate,
    spot_check::{Finding, inquire, samples},
};
pub use self::{
    job::{Job, Unfit},
    service::Depot,
};
use super::{
    load::{self, Cargo},
    machine::Input,
    outbox::{Carriage, Consignment},
    stretches::Stretch,
};
use crate::roster::{Roster, Rosters, Servers};

/// How many carriers a share is offered to before we push it ourselves.
const ATTEMPTS: u8 = 2;

/// A carrier that reaches none of so many peers is cut off from them.
const TOO_MANY_TO_MISS: usize = 8;

/// Clones share their crews.
#[derive(Clone)]
pub(super) struct Carriers {
    us: OwnedServerName,
    rosters: Rosters,
    transport: Transport,
    inputs: mpsc::Sender<Input>,
    rooms: Arc<Mutex<HashMap<OwnedRoomId, Staff>>>,
}

#[derive(Default)]
struct Staff {
    crew: Crew,
    lines: HashMap<OwnedServerName, Line>,
    /// How far along our log we have been each server's agent.
    shared_out: HashMap<OwnedServerName, LogIndex>,
}

/// Events of one server, and who may carry them.
#[derive(Clone)]
struct Errand {
    room: Room,
    cargo: Cargo,
    lane: Lane,
    /// The Wade servers that may see them.
    entitled: Servers,
}

impl Carriers {
    pub(super) fn new(
        us: OwnedServerName,
        rosters: Rosters,
        transport: Transport,
        inputs: mpsc::Sender<Input>,
    ) -> Self {
        Self { us, rosters, transport, inputs, rooms: Arc::default() }
    }

    /// Whom carriers are to serve. To be called at each change of the room's audience.
    pub(super) fn carriage(&self, room: &Room, status: &Status) -> Carriage {
        let roster = self.rosters.of(room);
        if !roster.has_many_plain || status.local_members == 0 {
            self.rooms.lock().remove(room.id());
            return Carriage::ForNobody;
        }
        self.staff(room, |staff| staff.crew.watch(Instant::now(), &status.destinations));
        if roster.wade.is_empty() { Carriage::ForNobody } else { Carriage::ForAllBut(roster.wade) }
    }

    pub(super) fn plain(&self, room: &Room) -> Servers {
        self.rosters.of(room).plain
    }

    pub(super) fn dismiss(&self, room: &Room, carrier: &ServerName) {
        tracing::warn!(room = %room.id(), %carrier, "peers lack what a carrier says they took");
        self.staff(room, |staff| staff.crew.dismiss(Instant::now(), carrier));
    }

    /// Starts a stretch of our outbox on its way, behind whatever was started before.
    pub(super) async fn consign(
        &self,
        room: &Room,
        stretch: &Stretch,
        Consignment { range, peers }: &Consignment,
    ) -> BoxFuture<'static, Vec<Fate>> {
        let (roster, status) = (self.rosters.of(room), room.status());
        let is_entitled = |server: &ServerName| {
            stretch.acl.allows(server)
                && status.destinations.owed(server, range.clone()).as_ref() == Some(range)
        };
        let entitled = only(&roster.wade, is_entitled);
        let agent = self.agent(room, &roster, &entitled, peers.len());

        let mut runs = Vec::new();
        for run in
            stretch.events.chunk_by(|a, b| a.sender().server_name() == b.sender().server_name())
        {
            let sender = run[0].sender().server_name();
            if sender != self.us && run.iter().any(|it| it.membership() == Some(Membership::Join)) {
                self.staff(room, |staff| staff.crew.make_way_for(Instant::now(), sender));
            }
            let errand = Errand {
                room: room.clone(),
                cargo: run.iter().map(|event| (event.hash(), event.json().to_owned())).collect(),
                lane: self.lane(room, sender),
                entitled: entitled.clone(),
            };
            // We broadcast a peer's joins and leaves for it, and it has those already.
            let known = |peer: &OwnedServerName| match peer {
                _ if peer == sender => Some(Fate::Taken),
                _ => (!stretch.acl.allows(peer)).then_some(Fate::Missed),
            };
            let known = Vec::from_iter(peers.iter().map(known));
            let rest = peers.iter().zip(&known).filter(|(_, fate)| fate.is_none());
            let rest = Vec::from_iter(rest.map(|(peer, _)| peer.clone()));
            // A carrier could strip it, and a plain peer would keep that in its state (journal/251).
            let has_a_setting = run.iter().any(|it| it.slot().is_some_and(|it| !it.is_member()));
            let fates = match agent.as_ref().filter(|_| sender == self.us) {
                _ if has_a_setting => self.push(errand.cargo, rest).await,
                Some(agent) => {
                    let included = HashSet::<_>::from_iter(&rest);
                    let others = status.destinations.servers().filter(|it| !included.contains(it));
                    let task = Task::ShareOutAllBut(others.cloned().collect());
                    self.commission(errand, agent, task, rest, ATTEMPTS)
                }
                None => self.share_out(errand, rest, ATTEMPTS).await,
            };
            runs.push(fates.map(|fates| fill(known, fates)));
        }
        let together = |all: Vec<Fate>, run| all.into_iter().zip(run).map(Fate::and).collect();
        let fates = vec![Fate::Taken; peers.len()];
        join_all(runs).map(move |runs| runs.into_iter().fold(fates, together)).boxed()
    }

    /// While we hardly know the room, a server that we joined through shares out our broadcasts.
    fn agent(
        &self,
        room: &Room,
        roster: &Roster,
        entitled: &Servers,
        peers: usize,
    ) -> Option<OwnedServerName> {
        let (status, known) = (room.status(), roster.wade.len() + roster.plain.len());
        let is_new_here = status.state.is_partial() || roster.unknown.len() > known;
        let is_broadcast = 4 * peers >= known + roster.unknown.len();
        let may_serve = |agent| self.staff(room, |it| it.crew.may_serve(Instant::now(), agent));
        let mut residents = status.via.iter().filter(|_| is_new_here && is_broadcast);
        residents.find(|&it| entitled.contains(it) && may_serve(it)).cloned()
    }

    fn lane(&self, room: &Room, sender: &ServerName) -> Lane {
        self.staff(room, |staff| staff.crew.lane(Instant::now(), sender))
    }

    /// Returns once every share is queued. The future gives a fate for each of `peers`.
    async fn share_out(
        &self,
        errand: Errand,
        peers: Vec<OwnedServerName>,
        attempts: u8,
    ) -> BoxFuture<'static, Vec<Fate>> {
        let others = errand.entitled.iter().filter(|_| attempts > 0);
        let shares = self.staff(&errand.room, |Staff { crew, .. }| {
            crew.share(Instant::now(), &self.us, others, errand.lane, &peers)
        });
        let mut parts = Vec::new();
        for (carrier, places) in shares {
            let share = Vec::from_iter(places.iter().map(|&place| peers[place].clone()));
            let fates = match *carrier == self.us {
                true => self.push(errand.cargo.clone(), share).await,
                false => {
                    let task = Task::PushTo(share.clone());
                    self.commission(errand.clone(), carrier, task, share, attempts - 1)
                }
            };
            parts.push(fates.map(|fates| places.into_iter().zip(fates)));
        }
        let mut fates = vec![Fate::Missed; peers.len()];
        let gather = async move {
            join_all(parts).await.into_iter().flatten().for_each(|(at, fate)| fates[at] = fate);
            fates
        };
        gather.boxed()
    }

    /// Asks one carrier. If it fails, it rests, and the share gets `attempts` more.
    fn commission(
        &self,
        errand: Errand,
        carrier: &OwnedServerName,
        task: Task,
        peers: Vec<OwnedServerName>,
        attempts: u8,
    ) -> BoxFuture<'static, Vec<Fate>> {
        let open = || Line::open(self.transport.clone(), errand.room.id(), carrier);
        let for_next_agent = matches!(task, Task::ShareOutAllBut(_)).then(|| task.clone());
        let report = self.staff(&errand.room, |Staff { lines, .. }| {
            lines.retain(|_, line| line.is_open());
            lines.entry(carrier.clone()).or_insert_with(open).send(&errand.cargo, task)
        });
        let (this, carrier) = (self.clone(), Arc::new(carrier.clone()));
        let outcome = async move {
            let taken = report.await.ok().map(|taken_by| {
                let taken_by = HashSet::<_>::from_iter(taken_by);
                Vec::from_iter(peers.iter().map(|peer| taken_by.contains(peer)))
            });
            let taken = taken.filter(|it| it.len() < TOO_MANY_TO_MISS || it.contains(&true));
            this.staff(&errand.room, |Staff { crew, .. }| match taken {
                Some(_) => crew.served(Instant::now(), &carrier),
                None => crew.failed(Instant::now(), &carrier),
            });
            if let Some(taken) = taken {
                return Fate::where_taken(taken, &Fate::Reported(carrier));
            }
            let (room, roster) = (&errand.room, this.rosters.of(&errand.room));
            let agent = || this.agent(room, &roster, &errand.entitled, peers.len());
            match for_next_agent.filter(|_| attempts > 1).and_then(|task| Some((task, agent()?))) {
                Some((task, agent)) => {
                    this.commission(errand, &agent, task, peers, attempts - 1).await
                }
                None => this.share_out(errand, peers, attempts).await.await,
            }
        };
        outcome.boxed()
    }

    /// Pushes `cargo` ourselves, once.
    async fn push(
        &self,
        cargo: Cargo,
        peers: Vec<OwnedServerName>,
    ) -> BoxFuture<'static, Vec<Fate>> {
        let (shares, taken) = load::divide(cargo, peers, Instant::now());
        self.inputs.send(Input::Carry(shares)).await.ok();
        taken.map(|taken| Fate::where_taken(taken, &Fate::Taken)).boxed()
    }

    fn staff<T>(&self, room: &Room, work: impl FnOnce(&mut Staff) -> T) -> T {
        work(self.rooms.lock().entry(room.id().to_owned()).or_default())
    }
}

/// Costs little when nearly all are kept.
fn only(servers: &Servers, is_kept: impl Fn(&ServerName) -> bool) -> Servers {
    let dropped = servers.iter().filter(|server| !is_kept(server));
    dropped.fold(servers.clone(), |rest, server| rest.without(server))
}
