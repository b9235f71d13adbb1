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

use futures_util::FutureExt;
use parking_lot::Mutex;
use ruma::{OwnedEventId, OwnedServerName, ServerName};
use tokio::{sync::watch, time};
use wade_http::MatrixError;
use wade_keys::{Route, Witnesses};
use wade_protocol::delegation::{Report, Response};
use wade_rooms::{LogIndex, Room, Status, View};
use wade_tasks::{joined, spawn, spawn_prompt_worker};

use super::{
    ATTEMPTS, Delegates, Fate, fit_to_carry,
    job::{Job, Role},
    quotas::{DISTRUST, Quotas},
};
use crate::{
    inbound::Inbox,
    outbound::{
        load::{Payload, TIMEOUT},
        order::Place,
    },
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
            spawn_prompt_worker(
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

    async fn work(self, room: Room, origin: OwnedServerName, job: Job, mut turn: Place) {
        let Job { ticket, role, sender, payload, mut peers } = job;
        if sender != self.delegates.us && !room.status().destinations.contains(&sender) {
            self.delegates.room_delegates(&room, |room_delegates| {
                room_delegates.assignment.saw_a_stranger(Instant::now(), &origin)
            });
        }
        let began = Instant::now();
        turn.comes().await;
        let (event, waited) = (|| payload[0].0.event_id(), began.elapsed());
        tracing::debug!(%origin, %sender, event = %event(), ?role, peers = peers.len(), ?waited, "carrying");
        let taking = spawn(self.take_in(&room, &origin, &payload));
        let (reception, fates) = match role {
            Role::Delegate => {
                let priority = self.delegates.priority(&room, &sender);
                let fates = self.delegates.push(payload.clone(), priority, peers.clone()).await;
                drop(turn);
                (joined(taking).await, fates)
            }
            // Delegates would hold bad events against us, so we must first know that these are good.
            Role::Coordinator => {
                let taking = joined(taking).shared();
                let (entitled, witnesses, failing, _) = tokio::join!(
                    self.owed(&room, &origin, &payload, taking.clone()),
                    Witnesses::of(&room),
                    self.delegates.failing_peers(),
                    self.delegates.follow_join_of(&room, &sender),
                );
                // Each of hundreds of dead peers would take a cold peer's turn at its delegate.
                peers.retain(|peer| entitled.contains(peer) && !failing.contains(peer));
                let is_entitled = |server: &ServerName| entitled.contains(server);
                let witnesses = witnesses.iter().flat_map(Witnesses::all);
                let witnesses =
                    fit_to_carry(witnesses, &self.delegates.rosters.of(&room), is_entitled);
                let job = self.delegates.distribution(
                    &room,
                    &sender,
                    payload.clone(),
                    witnesses,
                    is_entitled,
                );
                tracing::debug!(%origin, waited = ?began.elapsed(), "sharing out a newcomer's events");
                let fates = self.delegates.share_out(job, peers.clone(), ATTEMPTS).await;
                // They have their place by then, so the next in turn cannot be the same again.
                let reception = taking.await;
                self.is_news(&room, &origin, &payload).await;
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
    ) -> impl Future<Output = Reception> + use<> {
        let (this, room, origin) = (self.clone(), room.clone(), origin.clone());
        let pdus = payload.iter().map(|(_, json)| json.clone()).collect();
        let ids = Vec::from_iter(payload.iter().map(|(hash, _)| hash.event_id()));
        self.outstanding.send_modify(|outstanding| outstanding.extend_from_slice(&ids));
        async move {
            let taking = async {
                let report =
                    this.inbox.take(Route::Delegation, room.id().to_owned(), pdus, &origin).await?;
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
            this.outstanding.send_modify(|outstanding| outstanding.retain(|id| !ids.contains(id)));
            outcome.unwrap_or(Reception::Undecided)
        }
    }

    /// The servers to which `origin`'s coordinator is to bring `payload`. In a storm the room's writer is
    /// seconds behind, so this waits for the `reception` only if nothing else can tell.
    async fn owed(
        &self,
        room: &Room,
        origin: &OwnedServerName,
        payload: &Payload,
        reception: impl Future<Output = Reception>,
    ) -> HashSet<OwnedServerName> {
        let (foreseen, is_news) =
            tokio::join!(self.foreseen(room, origin, payload), self.is_news(room, origin, payload));
        match foreseen {
            _ if !is_news => HashSet::new(),
            Some(members) => members,
            None => match reception.await {
                Reception::Accepted => {
                    self.entitled(room, payload.clone()).await.unwrap_or_default()
                }
                Reception::Bad | Reception::Undecided => HashSet::new(),
            },
        }
    }

    /// The room's members, if it is plain that it will accept `payload` and let them all read it.
    async fn foreseen(
        &self,
        room: &Room,
        origin: &OwnedServerName,
        payload: &Payload,
    ) -> Option<HashSet<OwnedServerName>> {
        let pdus = payload.iter().map(|(_, json)| json.clone()).collect();
        let events = self.inbox.verify_at_once(Route::Delegation, room, pdus, origin).await?;
        let read = move |view: &View| -> wade_rooms::Result<_> {
            let status @ Status { destinations, acl, .. } = view.status();
            let may_read = |it: &&OwnedServerName| acl.allows(it) && !status.holds_server(it);
            let members = || destinations.servers().filter(may_read).cloned().collect();
            Ok(view.will_give_to_every_member(&events)?.then(members))
        };
        room.read(read).await.ok()?
    }

    /// Whether `payload` comes after all that `origin` has had us share out before. Once it has a place in
    /// our log, that is so only once.
    async fn is_news(&self, room: &Room, origin: &OwnedServerName, payload: &Payload) -> bool {
        let Some(id) = payload.last().map(|(hash, _)| hash.event_id()) else { return false };
        let place = move |view: &View| -> wade_rooms::Result<_> {
            view.find(&id)?.map_or(Ok(None), |last| Ok(view.meta(last.index)?.log_index))
        };
        let is_later = |place: LogIndex| {
            self.delegates.room_delegates(room, |room_delegates| {
                let until = room_delegates.shared_out.entry(origin.clone()).or_default();
                mem::replace(until, place.next().max(*until)) <= place
            })
        };
        room.read(place).await.is_ok_and(|place| place.is_none_or(is_later))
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
                view.news_for_all(&mut entitled, &view.news(event)?)?;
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
