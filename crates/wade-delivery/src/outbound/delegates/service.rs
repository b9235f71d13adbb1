//! Being a delegate.
//!
//! Events are passed on while we take them in, not after, since a newcomer's key is three round
//! trips away and each peer checks for itself. A server whose events then prove bad is turned away.
//! One whose events we are too busy to authorize is not.

use std::{
    collections::HashSet,
    mem,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use ruma::{OwnedEventId, OwnedServerName, ServerName};
use tokio::{sync::watch, time};
use wade_http::MatrixError;
use wade_keys::Route;
use wade_protocol::delegation::{Report, Response};
use wade_rooms::{Room, View};
use wade_tasks::spawn_worker;

use super::{
    ATTEMPTS, Delegates, Fate,
    job::{Job, Role},
    quotas::{DISTRUST, QueuePlace, Quotas},
    witnesses_among,
};
use crate::{
    inbound::Inbox,
    outbound::load::{Payload, TIMEOUT},
};

const LOOK_EVERY: Duration = Duration::from_millis(50);

/// Clones share their books.
#[derive(Clone)]
pub struct DelegateService {
    delegates: Delegates,
    inbox: Inbox,
    quotas: Arc<Mutex<Quotas>>,
    /// Events that we have passed on and not yet added to the graph.
    outstanding: watch::Sender<Vec<OwnedEventId>>,
}

/// What our own room has made of some payload.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Reception {
    Accepted,
    Bad,
    /// We are busy, or lack a parent or a key, none of which need be the origin's fault.
    Undecided,
}

impl DelegateService {
    pub(in crate::outbound) fn new(delegates: Delegates, inbox: Inbox) -> Self {
        let quotas = Arc::new(Mutex::new(Quotas::new(Instant::now())));
        Self { delegates, inbox, quotas, outstanding: watch::Sender::default() }
    }

    /// Starts the jobs, and says which of `origin`'s have ended, and how, and which are under way.
    pub fn accept(
        &self,
        room: &Room,
        origin: &OwnedServerName,
        jobs: Vec<Job>,
    ) -> wade_http::Result<Response> {
        let mut quotas = self.quotas.lock();
        let turns = quotas.admit(Instant::now(), origin, jobs.iter().map(Job::bytes));
        for (job, turn) in jobs.into_iter().zip(turns.ok_or(MatrixError::limit_exceeded(DISTRUST))?)
        {
            quotas.begin(Instant::now(), origin, room.id(), job.ticket);
            spawn_worker(
                "delivery as a delegate",
                self.clone().work(room.clone(), origin.clone(), job, turn),
            );
        }
        let under_way = quotas.under_way(origin, room.id());
        Ok(Response { reports: quotas.collect(origin, room.id()), under_way })
    }

    /// Waits until we can say what lies behind any of `events` that we have passed on.
    pub async fn until_in_graph(&self, events: &[OwnedEventId]) {
        let mut outstanding = self.outstanding.subscribe();
        let added =
            outstanding.wait_for(|outstanding| !events.iter().any(|it| outstanding.contains(it)));
        time::timeout(TIMEOUT, added).await.ok();
    }

    async fn work(self, room: Room, origin: OwnedServerName, job: Job, mut turn: QueuePlace) {
        let Job { ticket, role, sender, payload, mut peers } = job;
        if sender != self.delegates.us && !room.status().destinations.contains(&sender) {
            self.delegates.room_delegates(&room, |room_delegates| {
                room_delegates.assignment.saw_a_stranger(Instant::now(), &origin)
            });
        }
        let began = Instant::now();
        turn.comes().await;
        let (reception, fates) = match role {
            Role::Delegate => {
                let taking = self.take_in(&room, &origin, &payload);
                let priority = self.delegates.priority(&room, &sender);
                let fates = self.delegates.push(payload.clone(), priority, peers.clone()).await;
                drop(turn);
                (taking.await, fates)
            }
            // These are taken in first, since delegates would hold bad events against us.
            Role::Coordinator => {
                let reception = self.take_in(&room, &origin, &payload).await;
                let entitled = match reception {
                    Reception::Accepted => self.owed(&room, &origin, &payload).await,
                    Reception::Bad | Reception::Undecided => HashSet::new(),
                };
                peers.retain(|peer| entitled.contains(peer));
                let wade = self.delegates.rosters.of(&room).wade;
                let is_entitled = |server: &ServerName| entitled.contains(server);
                let witnesses = witnesses_among(&room, &wade, is_entitled).await;
                let job =
                    self.delegates.distribution(&room, &sender, payload, witnesses, is_entitled);
                tracing::debug!(%origin, waited = ?began.elapsed(), "sharing out a newcomer's events");
                let fates = self.delegates.share_out(job, peers.clone(), ATTEMPTS).await;
                drop(turn);
                (reception, fates)
            }
        };
        if reception == Reception::Bad {
            self.quotas.lock().distrust(Instant::now(), &origin);
            return tracing::debug!(room = %room.id(), %origin, "events to carry were not accepted here");
        }
        let taken = peers.into_iter().zip(fates.await).filter(|(_, fate)| *fate != Fate::Missed);
        let report = Report { ticket, taken_by: taken.map(|(peer, _)| peer).collect() };
        self.quotas.lock().file(Instant::now(), &origin, room.id(), report);
    }

    /// Gives `payload` to the room. It counts as outstanding from this call on.
    fn take_in(
        &self,
        room: &Room,
        origin: &OwnedServerName,
        payload: &Payload,
    ) -> impl Future<Output = Reception> {
        let ids = Vec::from_iter(payload.iter().map(|(hash, _)| hash.event_id()));
        self.outstanding.send_modify(|outstanding| outstanding.extend_from_slice(&ids));
        async move {
            let taking = async {
                let pdus = payload.iter().map(|(_, json)| json.clone()).collect();
                let report =
                    self.inbox.take(Route::Delegation, room.id().to_owned(), pdus, origin).await?;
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
            let outcome = time::timeout(TIMEOUT, taking).await.ok().and_then(Result::ok);
            self.outstanding.send_modify(|outstanding| outstanding.retain(|id| !ids.contains(id)));
            outcome.unwrap_or(Reception::Undecided)
        }
    }

    /// The servers to which `origin`'s coordinator is to bring `payload`, which is held.
    async fn owed(
        &self,
        room: &Room,
        origin: &OwnedServerName,
        payload: &Payload,
    ) -> HashSet<OwnedServerName> {
        match self.is_news(room, origin, payload).await {
            Some(true) => self.entitled(room, payload.clone()).await.unwrap_or_default(),
            Some(false) | None => HashSet::new(),
        }
    }

    /// Whether `payload`, which is held, came after all that `origin` has had us share out before.
    async fn is_news(
        &self,
        room: &Room,
        origin: &OwnedServerName,
        payload: &Payload,
    ) -> Option<bool> {
        let id = payload.last()?.0.event_id();
        let place = move |view: &View| -> wade_rooms::Result<_> {
            view.find(&id)?.map_or(Ok(None), |last| Ok(view.meta(last.index)?.log_index))
        };
        let place = room.read(place).await.ok()??;
        Some(self.delegates.room_delegates(room, |room_delegates| {
            let until = room_delegates.shared_out.entry(origin.clone()).or_default();
            mem::replace(until, place.next().max(*until)) <= place
        }))
    }

    /// The servers in the room that may see `payload`, which is held.
    async fn entitled(
        &self,
        room: &Room,
        payload: Payload,
    ) -> wade_rooms::Result<HashSet<OwnedServerName>> {
        let read = move |view: &View| {
            let mut entitled = HashSet::from_iter(view.status().destinations.servers().cloned());
            for (hash, _) in payload.iter() {
                let Some(event) = view.find(&hash.event_id())? else { continue };
                let news = view.news(event)?;
                entitled.retain(|server| matches!(view.news_for(server, &news), Ok(Some(_))));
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
