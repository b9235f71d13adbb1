//! Being a carrier.
//!
//! Events are passed on while we take them in, not after, since a newcomer's key is three round
//! trips away and each peer checks for itself. A server whose events then prove bad is turned away.
//! One whose events we are too busy to judge is not.

use std::{
    collections::HashSet,
    mem,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use ruma::{OwnedEventId, OwnedServerName};
use tokio::{sync::watch, time};
use wade_graph::HistoryVisibility;
use wade_http::MatrixError;
use wade_protocol::delegation::Report;
use wade_rooms::{Room, View};

use super::{
    ATTEMPTS, Carriers, Errand, Fate,
    job::{Job, Role},
    only,
    quotas::{Books, DISTRUST, Turn},
};
use crate::{
    inbound::Inbox,
    outbound::load::{Cargo, PATIENCE},
};

const LOOK_EVERY: Duration = Duration::from_millis(50);

/// Clones share their books.
#[derive(Clone)]
pub struct Depot {
    carriers: Carriers,
    inbox: Inbox,
    books: Arc<Mutex<Books>>,
    /// Events that we have passed on and not yet placed.
    unplaced: watch::Sender<Vec<OwnedEventId>>,
}

/// What our own room has made of some cargo.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Reception {
    Accepted,
    Bad,
    /// We are busy, or lack a parent or a key, none of which need be the origin's fault.
    Undecided,
}

impl Depot {
    pub(in crate::outbound) fn new(carriers: Carriers, inbox: Inbox) -> Self {
        let books = Arc::new(Mutex::new(Books::new(Instant::now())));
        Self { carriers, inbox, books, unplaced: watch::Sender::default() }
    }

    /// Starts the jobs, and gives the reports on `origin`'s earlier ones that have ended.
    pub fn accept(
        &self,
        room: &Room,
        origin: &OwnedServerName,
        jobs: Vec<Job>,
    ) -> wade_http::Result<Vec<Report>> {
        let mut books = self.books.lock();
        let turns = books.admit(Instant::now(), origin, jobs.iter().map(Job::bytes));
        for (job, turn) in jobs.into_iter().zip(turns.ok_or(MatrixError::limit_exceeded(DISTRUST))?)
        {
            tokio::spawn(self.clone().work(room.clone(), origin.clone(), job, turn));
        }
        Ok(books.collect(origin, room.id()))
    }

    /// Waits until we can say what lies behind any of `events` that we have passed on.
    pub async fn has_placed(&self, events: &[OwnedEventId]) {
        let mut unplaced = self.unplaced.subscribe();
        let placed = unplaced.wait_for(|unplaced| !events.iter().any(|it| unplaced.contains(it)));
        time::timeout(PATIENCE, placed).await.ok();
    }

    async fn work(self, room: Room, origin: OwnedServerName, job: Job, mut turn: Turn) {
        let Job { ticket, role, sender, cargo, mut peers } = job;
        if sender != self.carriers.us && !room.status().destinations.contains(&sender) {
            self.carriers.staff(&room, |staff| staff.crew.saw_a_stranger(Instant::now()));
        }
        turn.comes().await;
        let (reception, fates) = match role {
            Role::Carrier => {
                let taking = self.take_in(&room, &origin, &cargo);
                let fates = self.carriers.push(cargo.clone(), peers.clone()).await;
                drop(turn);
                (taking.await, fates)
            }
            // These are taken in first, since carriers would hold bad events against us.
            Role::Agent => {
                let reception = self.take_in(&room, &origin, &cargo).await;
                let entitled = match reception {
                    Reception::Accepted => self.owed(&room, &origin, &cargo).await,
                    Reception::Bad | Reception::Undecided => HashSet::new(),
                };
                peers.retain(|peer| entitled.contains(peer));
                let entitled =
                    only(&self.carriers.rosters.of(&room).wade, |it| entitled.contains(it));
                let lane = self.carriers.lane(&room, &sender);
                let errand = Errand { room: room.clone(), cargo, lane, entitled };
                let fates = self.carriers.share_out(errand, peers.clone(), ATTEMPTS).await;
                drop(turn);
                (reception, fates)
            }
        };
        if reception == Reception::Bad {
            self.books.lock().distrust(Instant::now(), &origin);
            return tracing::debug!(room = %room.id(), %origin, "events to carry were not accepted here");
        }
        let taken = peers.into_iter().zip(fates.await).filter(|(_, fate)| *fate != Fate::Missed);
        let report = Report { ticket, taken_by: taken.map(|(peer, _)| peer).collect() };
        self.books.lock().file(Instant::now(), &origin, room.id(), report);
    }

    /// Gives `cargo` to the room. It counts as unplaced from this call on.
    fn take_in(
        &self,
        room: &Room,
        origin: &OwnedServerName,
        cargo: &Cargo,
    ) -> impl Future<Output = Reception> {
        let ids = Vec::from_iter(cargo.iter().map(|(hash, _)| hash.event_id()));
        self.unplaced.send_modify(|unplaced| unplaced.extend_from_slice(&ids));
        async move {
            let taking = async {
                let pdus = cargo.iter().map(|(_, json)| json.clone()).collect();
                let report = self.inbox.take(room.id().to_owned(), pdus, origin).await?;
                if report.values().any(Result::is_err) {
                    return Ok(Reception::Bad);
                }
                loop {
                    let ids = ids.clone();
                    match room.read(move |view| reception_of(view, &ids)).await {
                        Ok(Reception::Undecided) => time::sleep(LOOK_EVERY).await,
                        decided => return decided,
                    }
                }
            };
            let outcome = time::timeout(PATIENCE, taking).await.ok().and_then(Result::ok);
            self.unplaced.send_modify(|unplaced| unplaced.retain(|id| !ids.contains(id)));
            outcome.unwrap_or(Reception::Undecided)
        }
    }

    /// The servers to which `origin`'s agent is to bring `cargo`, which is held.
    async fn owed(
        &self,
        room: &Room,
        origin: &OwnedServerName,
        cargo: &Cargo,
    ) -> HashSet<OwnedServerName> {
        match self.is_news(room, origin, cargo).await {
            Some(true) => self.entitled(room, cargo.clone()).await.unwrap_or_default(),
            Some(false) | None => HashSet::new(),
        }
    }

    /// Whether `cargo`, which is held, came after all that `origin` has had us share out before.
    async fn is_news(&self, room: &Room, origin: &OwnedServerName, cargo: &Cargo) -> Option<bool> {
        let id = cargo.last()?.0.event_id();
        let place = move |view: &View| -> wade_rooms::Result<_> {
            view.find(&id)?.map_or(Ok(None), |last| Ok(view.meta(last.index)?.log_index))
        };
        let place = room.read(place).await.ok()??;
        Some(self.carriers.staff(room, |staff| {
            let until = staff.shared_out.entry(origin.clone()).or_default();
            mem::replace(until, place.next().max(*until)) <= place
        }))
    }

    /// The servers in the room that may see `cargo`, which is held.
    async fn entitled(
        &self,
        room: &Room,
        cargo: Cargo,
    ) -> wade_rooms::Result<HashSet<OwnedServerName>> {
        let read = move |view: &View| {
            let (acl, members) = (&view.status().acl, view.status().destinations.servers());
            let mut entitled = HashSet::from_iter(members.filter(|it| acl.allows(it)).cloned());
            for (hash, _) in cargo.iter() {
                let Some(event) = view.find(&hash.event_id())? else { continue };
                let state = view.meta(event.index)?.state_before().unwrap_or(view.status().state);
                if HistoryVisibility::in_state(view, state)? < HistoryVisibility::Shared {
                    entitled.retain(|it| view.server_may_see(it, &event).unwrap_or(false));
                }
            }
            Ok(entitled)
        };
        room.read(read).await
    }
}

fn reception_of(view: &View, ids: &[OwnedEventId]) -> wade_rooms::Result<Reception> {
    for id in ids {
        let Some(event) = view.find(id)? else { return Ok(Reception::Undecided) };
        let standing = view.meta(event.index)?;
        if standing.is_rejected() {
            return Ok(Reception::Bad);
        } else if standing.log_index.is_none() {
            return Ok(Reception::Undecided);
        }
    }
    Ok(Reception::Accepted)
}
