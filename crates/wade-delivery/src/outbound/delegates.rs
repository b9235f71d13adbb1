//! Having other Wade servers push our events to a large room's plain peers (journal/delivery-to-plain-peers.md).
//!
//! The origin shares its peers among a [`assignment`] of delegates, each of which keeps warm connections
//! to its few. A [`line`] takes delegations to a delegate's [`delegate_service`] and brings back its reports.
//! A delegate tries once and keeps nothing. The origin goes on answering for its events: it pushes
//! for itself whatever is not reported as taken, and makes an [`inquiry`] into whatever is.

mod assignment;
mod fate;
mod job;
mod quotas;
mod reserves;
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
    future::{BoxFuture, OptionFuture, Shared, join_all},
};
use parking_lot::Mutex;
use ruma::{OwnedRoomId, OwnedServerName, ServerName};
use tokio::{
    sync::{mpsc, oneshot},
    time,
};
use wade_graph::{Membership, Trust};
use wade_net::Transport;
use wade_protocol::delegation::Task;
use wade_rooms::{LogIndex, Room, Status};
use wade_tasks::{joined, spawn};

use self::{
    assignment::{Assignment, Candidates, Lane},
    fate::fill,
    session::Line,
};
pub(super) use self::{
    fate::Fate,
    spot_check::{Finding, inquire, samples},
};
pub use self::{
    job::{Job, Unfit},
    service::DelegateService,
};
use super::{
    load::{self, Payload, Priority},
    machine::Input,
    outbox::{DelegateUse, DelegatedRange},
    stretches::Delegable,
};
use crate::roster::{Roster, Rosters, Servers};

/// How many delegates a share is offered to before we push it ourselves.
const ATTEMPTS: u8 = 2;

/// A delegate that reaches none of so many peers is cut off from them.
const TOO_MANY_TO_MISS: usize = 8;

/// Clones share the delegates of each room.
#[derive(Clone)]
pub(super) struct Delegates {
    us: OwnedServerName,
    rosters: Rosters,
    transport: Transport,
    inputs: mpsc::Sender<Input>,
    rooms: Arc<Mutex<HashMap<OwnedRoomId, RoomDelegates>>>,
}

#[derive(Default)]
struct RoomDelegates {
    assignment: Assignment,
    lines: HashMap<OwnedServerName, Line>,
    /// How far along our log we have been each server's coordinator.
    shared_out: HashMap<OwnedServerName, LogIndex>,
    /// Each ends when that newcomer's join is on its way.
    joins: HashMap<OwnedServerName, Shared<BoxFuture<'static, ()>>>,
}

/// Events of one server, and who may carry them.
#[derive(Clone)]
struct Distribution {
    room: Room,
    payload: Payload,
    priority: Priority,
    lane: Lane,
    entitled: Candidates,
}

impl Delegates {
    pub(super) fn new(
        us: OwnedServerName,
        rosters: Rosters,
        transport: Transport,
        inputs: mpsc::Sender<Input>,
    ) -> Self {
        Self { us, rosters, transport, inputs, rooms: Arc::default() }
    }

    /// Whom delegates are to serve. To be called at each change of the room's audience.
    pub(super) fn carriage(&self, room: &Room, status: &Status) -> DelegateUse {
        let roster = self.rosters.of(room);
        if !roster.has_many_plain || status.local_members == 0 {
            self.rooms.lock().remove(room.id());
            return DelegateUse::ForNobody;
        }
        self.room_delegates(room, |room_delegates| {
            room_delegates.assignment.watch(Instant::now(), &status.destinations)
        });
        if roster.wade.is_empty() {
            DelegateUse::ForNobody
        } else {
            DelegateUse::ForAllBut(roster.wade)
        }
    }

    pub(super) fn plain(&self, room: &Room) -> Servers {
        self.rosters.of(room).plain
    }

    pub(super) fn reserves(&self, room: &Room) -> Servers {
        reserves::choose(self.rosters.by_standing(room))
    }

    pub(super) fn dismiss(&self, room: &Room, delegate: &ServerName) {
        let dismiss = |it: &mut RoomDelegates| it.assignment.dismiss(Instant::now(), delegate);
        if let Some(rest) = self.room_delegates(room, dismiss) {
            tracing::warn!(room = %room.id(), %delegate, ?rest, "peers lack what a delegate says they took");
        }
    }

    /// Starts a stretch of our outbox on its way, behind whatever was started before.
    pub(super) async fn consign(
        &self,
        room: &Room,
        stretch: &Delegable,
        DelegatedRange { range, peers }: &DelegatedRange,
    ) -> BoxFuture<'static, Vec<Fate>> {
        let (roster, status) = (self.rosters.of(room), room.status());
        let is_entitled = |server: &ServerName| {
            stretch.readers.contains(server)
                && status.destinations.owed(server, range.clone()).as_ref() == Some(range)
        };
        let witnesses = fit_to_carry(&stretch.witnesses, &roster, is_entitled);
        let coordinator = self.coordinator(room, &roster, &witnesses, peers.len());

        let mut runs = Vec::new();
        for run in
            stretch.events.chunk_by(|a, b| a.sender().server_name() == b.sender().server_name())
        {
            let sender = run[0].sender().server_name();
            if sender != self.us && run.iter().any(|it| it.membership() == Some(Membership::Join)) {
                let share = peers.len() / (witnesses.len() + 1);
                self.room_delegates(room, |room_delegates| {
                    room_delegates.assignment.make_way_for(Instant::now(), &self.us, sender, share)
                });
                drop(self.follow_join_of(room, sender));
            }
            let payload = run.iter().map(|event| (event.hash(), event.json().to_owned())).collect();
            let job = self.distribution(room, sender, payload, witnesses.clone(), is_entitled);
            let (event, lane, peers_owed) = (run[0].id(), &job.lane, peers.len());
            tracing::debug!(%sender, %event, ?lane, ?coordinator, peers_owed, "consigning");
            // We broadcast a peer's joins and leaves for it, and it has those already.
            let known = |peer: &OwnedServerName| match peer {
                _ if peer == sender => Some(Fate::Taken),
                _ if !self.transport.servers().allows(peer) => Some(Fate::Missed),
                _ => (!stretch.readers.contains(peer)).then_some(Fate::Missed),
            };
            let known = Vec::from_iter(peers.iter().map(known));
            let rest = peers.iter().zip(&known).filter(|(_, fate)| fate.is_none());
            let rest = Vec::from_iter(rest.map(|(peer, _)| peer.clone()));
            // A delegate could strip it, and a plain peer would keep that in its state (journal/delivery-to-plain-peers.md).
            let has_a_setting = run.iter().any(|it| it.slot().is_some_and(|it| !it.is_member()));
            let fates = match coordinator.as_ref().filter(|_| sender == self.us) {
                _ if has_a_setting => self.push(job.payload, job.priority, rest).await,
                Some(coordinator) => {
                    let included = HashSet::<_>::from_iter(&rest);
                    let others = status.destinations.servers().filter(|it| !included.contains(it));
                    let task = Task::ShareOutAllBut(others.cloned().collect());
                    self.delegation(job, coordinator, task, rest, ATTEMPTS)
                }
                None => self.share_out(job, rest, ATTEMPTS).await,
            };
            runs.push(fates.map(|fates| fill(known, fates)));
        }
        let together = |all: Vec<Fate>, run| all.into_iter().zip(run).map(Fate::and).collect();
        let fates = vec![Fate::Taken; peers.len()];
        join_all(runs).map(move |runs| runs.into_iter().fold(fates, together)).boxed()
    }

    /// While we hardly know the room, a server that we joined through shares out our broadcasts. If
    /// those are plain, another witness does, since even our own share would be hundreds of handshakes.
    fn coordinator(
        &self,
        room: &Room,
        roster: &Roster,
        entitled: &Servers,
        peers: usize,
    ) -> Option<OwnedServerName> {
        let (status, known) = (room.status(), roster.wade.len() + roster.plain.len());
        let is_new_here = status.state.is_partial() || roster.unknown.len() > known;
        let is_broadcast = 4 * peers >= known + roster.unknown.len();
        let may_serve = |coordinator| {
            self.room_delegates(room, |it| it.assignment.may_serve(Instant::now(), coordinator))
        };
        let others = entitled.iter().filter(|_| status.state.is_partial());
        let mut witnesses = status.via.iter().chain(others).filter(|_| is_new_here && is_broadcast);
        witnesses.find(|&it| entitled.contains(it) && may_serve(it)).cloned()
    }

    fn distribution(
        &self,
        room: &Room,
        sender: &ServerName,
        payload: Payload,
        witnesses: Servers,
        is_entitled: impl Fn(&ServerName) -> bool,
    ) -> Distribution {
        let lane = self.room_delegates(room, |it| it.assignment.lane(Instant::now(), sender));
        let reserves = matches!(lane, Lane::Overflow(..)).then(|| self.reserves(room));
        let reserves = reserves.into_iter().flatten();
        let reserves = reserves.filter(|it| !witnesses.contains(it) && is_entitled(it)).collect();
        let entitled = Candidates { witnesses, reserves };
        Distribution {
            room: room.clone(),
            payload,
            priority: self.priority(room, sender),
            lane,
            entitled,
        }
    }

    fn priority(&self, room: &Room, sender: &ServerName) -> Priority {
        let is_new = |it: &mut RoomDelegates| it.assignment.is_newcomer(Instant::now(), sender);
        if *sender != self.us && self.room_delegates(room, is_new) {
            Priority::First
        } else {
            Priority::Usual
        }
    }

    /// Returns once every share is queued. The future gives a fate for each of `peers`.
    async fn share_out(
        &self,
        job: Distribution,
        peers: Vec<OwnedServerName>,
        attempts: u8,
    ) -> BoxFuture<'static, Vec<Fate>> {
        let others = if attempts > 0 { &job.entitled } else { &Candidates::default() };
        let shares = self.room_delegates(&job.room, |RoomDelegates { assignment, .. }| {
            assignment.share(Instant::now(), &self.us, others, &job.lane, &peers)
        });
        let mut parts = Vec::new();
        for (delegate, places) in shares {
            let share = Vec::from_iter(places.iter().map(|&place| peers[place].clone()));
            let fates = match *delegate == self.us {
                true => self.push(job.payload.clone(), job.priority, share).await,
                false => {
                    let task = Task::PushTo(share.clone());
                    self.delegation(job.clone(), delegate, task, share, attempts - 1)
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

    /// Asks one delegate. If it fails, it rests, and the share gets `attempts` more.
    fn delegation(
        &self,
        job: Distribution,
        delegate: &OwnedServerName,
        task: Task,
        peers: Vec<OwnedServerName>,
        attempts: u8,
    ) -> BoxFuture<'static, Vec<Fate>> {
        let open = || Line::open(self.transport.urgent(), job.room.id(), delegate);
        let for_next_coordinator = matches!(task, Task::ShareOutAllBut(_)).then(|| task.clone());
        let is_witness = job.entitled.witnesses.contains(delegate);
        let trust = if is_witness { Trust::Vouched } else { Trust::Stranger };
        let report = self.room_delegates(&job.room, |RoomDelegates { lines, .. }| {
            lines.retain(|_, line| line.is_open());
            lines.entry(delegate.clone()).or_insert_with(open).send(&job.payload, task, trust)
        });
        let (this, delegate) = (self.clone(), Arc::new(delegate.clone()));
        let outcome = async move {
            let taken = report.await.ok().map(|taken_by| {
                let taken_by = HashSet::<_>::from_iter(taken_by);
                Vec::from_iter(peers.iter().map(|peer| taken_by.contains(peer)))
            });
            let taken = taken.filter(|it| it.len() < TOO_MANY_TO_MISS || it.contains(&true));
            this.room_delegates(&job.room, |RoomDelegates { assignment, .. }| match taken {
                Some(_) => assignment.served(Instant::now(), &delegate),
                None => assignment.failed(Instant::now(), &delegate),
            });
            if let Some(taken) = taken {
                return Fate::where_taken(taken, &Fate::Reported(delegate));
            }
            tracing::debug!(%delegate, peers = peers.len(), "a share goes elsewhere");
            let (room, roster) = (&job.room, this.rosters.of(&job.room));
            let coordinator =
                || this.coordinator(room, &roster, &job.entitled.witnesses, peers.len());
            match for_next_coordinator
                .filter(|_| attempts > 1)
                .and_then(|task| Some((task, coordinator()?)))
            {
                Some((task, coordinator)) => {
                    this.delegation(job, &coordinator, task, peers, attempts - 1).await
                }
                None => this.share_out(job, peers, attempts).await.await,
            }
        };
        outcome.boxed()
    }

    /// Ends once the join that we have taken from `sender`, if it is a newcomer, is on its way. Its messages
    /// then go behind that, by the same delegates. Later joins need not be waited for, so the first call counts.
    fn follow_join_of(
        &self,
        room: &Room,
        sender: &ServerName,
    ) -> OptionFuture<Shared<BoxFuture<'static, ()>>> {
        let (inputs, id) = (self.inputs.clone(), room.id().to_owned());
        let Status { outbox_end: end, destinations, .. } = room.status();
        let follow = async move {
            let (reply, may_follow) = oneshot::channel();
            inputs.send(Input::Follow(id, end, reply)).await.ok();
            time::timeout(load::TIMEOUT, may_follow).await.ok();
        };
        self.room_delegates(room, |RoomDelegates { assignment, joins, .. }| {
            let is_new = |server: &ServerName| assignment.is_newcomer(Instant::now(), server);
            joins.retain(|server, _| is_new(server) && destinations.contains(server));
            let start = || joined(spawn(follow)).boxed().shared();
            is_new(sender)
                .then(|| joins.entry(sender.to_owned()).or_insert_with(start).clone())
                .into()
        })
    }

    async fn failing_peers(&self) -> HashSet<OwnedServerName> {
        let (reply, failing) = oneshot::channel();
        self.inputs.send(Input::Failing(reply)).await.ok();
        failing.await.unwrap_or_default()
    }

    /// Pushes `payload` ourselves, once.
    async fn push(
        &self,
        payload: Payload,
        priority: Priority,
        peers: Vec<OwnedServerName>,
    ) -> BoxFuture<'static, Vec<Fate>> {
        let (shares, taken) = load::divide(payload, priority, peers, Instant::now());
        self.inputs.send(Input::Carry(shares)).await.ok();
        taken.map(|taken| Fate::where_taken(taken, &Fate::Taken)).boxed()
    }

    fn room_delegates<T>(&self, room: &Room, work: impl FnOnce(&mut RoomDelegates) -> T) -> T {
        work(self.rooms.lock().entry(room.id().to_owned()).or_default())
    }
}

/// Only a witness may be a delegate, but for overflow. Any other member could join in order to take the
/// content out of our events, or to sit on them.
fn fit_to_carry<'a>(
    witnesses: impl IntoIterator<Item = &'a OwnedServerName>,
    roster: &Roster,
    is_entitled: impl Fn(&ServerName) -> bool,
) -> Servers {
    let is_fit = |&it: &&OwnedServerName| roster.wade.contains(it) && is_entitled(it);
    witnesses.into_iter().filter(is_fit).cloned().collect()
}
