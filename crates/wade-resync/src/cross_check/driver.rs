//! Connects one room's machine to the room, the clock and the network.

use std::{
    collections::{BTreeSet, HashMap},
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use futures_util::{StreamExt, future::OptionFuture, stream::FuturesUnordered};
use rand::seq::{IteratorRandom, SliceRandom};
use ruma::OwnedServerName;
use tokio::{
    sync::{Notify, mpsc, oneshot, watch},
    task::JoinHandle,
    time,
};
use wade_graph::{EventIndex, Trust};
use wade_keys::Witnesses;
use wade_protocol::Extension;
use wade_rooms::{Forgeries, MAX_MODERATORS, Result, Room, Unchecked, View};
use wade_tasks::{joined, spawn, spawn_worker};

use super::{
    MAX_DISPUTES, by_history,
    by_members::MembersWord,
    by_present,
    case::{Candidate, Role},
    claimed_levels,
    comparison::{Findings, Hearing, TIMEOUT, has_small_state},
    disputes, first_hand_keys, keyless,
    machine::{Effect, Machine, Summons},
    roll_call::RollCall,
};
use crate::peer_client::{PeerClient, PeerClients};

const LISTED_CANDIDATES: usize = 8;
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(5);
/// It may be a lie that has put our users out, so the checks go on for this long afterwards. If
/// they are truly out, nobody will answer.
const CHECK_WHILE_OUT: Duration = Duration::from_hours(1);
/// How long a room [awaits its witnesses](wade_rooms::Status::awaits_witnesses) at most. Some are
/// dead for good, and must not keep it closed.
pub(super) const AWAIT_WITNESSES: Duration = Duration::from_mins(2);
/// How long the witnesses have to themselves when somebody waits, before the history is tried too.
const HEAD_START: Duration = Duration::from_millis(500);
/// While each witness answers within this time there is no need for a [`RollCall`].
const PROMPT: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(super) struct Handle {
    news: Arc<Notify>,
    is_hurried: Arc<AtomicBool>,
    try_history: Arc<Notify>,
    members: MembersWord,
    disputes: mpsc::Sender<OwnedServerName>,
}

impl Handle {
    pub(super) fn wake(&self) {
        self.news.notify_one();
    }

    pub(super) fn hurry(&self) {
        self.is_hurried.store(true, Relaxed);
        self.try_history.notify_one();
        self.wake();
    }

    pub(super) fn hear_members(&self, mut answer: oneshot::Sender<()>) {
        let members = self.members.clone();
        spawn(async move {
            tokio::select! {
                () = members.heard() => drop(answer.send(())),
                () = answer.closed() => {}
            }
        });
    }

    pub(super) fn dispute(&self, peer: OwnedServerName) {
        self.disputes.try_send(peer).ok();
        self.wake();
    }
}

/// What a hearing comes back with.
enum Report {
    /// With the participation in which the server has been asked about its settings, if it has.
    Heard(Summons, Findings, Option<u32>),
    Settled(Candidate, Findings),
}

pub(super) struct Driver {
    us: OwnedServerName,
    room: Room,
    peer_clients: PeerClients,
    machine: Machine,
    hearings: FuturesUnordered<JoinHandle<Report>>,
    roll_call: RollCall,
    members: MembersWord,
    forgeries: Forgeries,
    out_since: Option<Instant>,
    /// The servers that could not tell a supplied state, each with the states for which it has been
    /// [heard on the present one](by_present) instead.
    later_servers: HashMap<OwnedServerName, Vec<EventIndex>>,
    /// Each with the participation in which it was.
    asked_about_settings: HashMap<OwnedServerName, u32>,
    news: Arc<Notify>,
    is_hurried: Arc<AtomicBool>,
    disputes: mpsc::Receiver<OwnedServerName>,
}

impl Driver {
    pub(super) fn spawn(us: OwnedServerName, room: Room, peer_clients: PeerClients) -> Handle {
        let (news, (sender, disputes)) = (Arc::new(Notify::new()), mpsc::channel(MAX_DISPUTES));
        let (is_hurried, try_history) = <(Arc<AtomicBool>, Arc<Notify>)>::default();
        let history =
            try_history_in_a_hurry(room.clone(), peer_clients.clone(), try_history.clone());
        spawn_worker("history in a hurry", history);
        let members = MembersWord::spawn(room.clone(), peer_clients.clone());
        let handle = Handle {
            members: members.clone(),
            news: news.clone(),
            is_hurried: is_hurried.clone(),
            try_history,
            disputes: sender,
        };
        spawn_worker("await witnesses", limit_waits_for_witnesses(room.clone()));
        spawn_worker("first-hand keys", first_hand_keys::seek(room.clone(), peer_clients.clone()));
        spawn_worker("keyless changes", keyless::follow(room.clone(), peer_clients.clone()));
        spawn_worker("claimed levels", claimed_levels::follow(room.clone(), peer_clients.clone()));
        disputes::spawn(room.clone(), peer_clients.clone());
        let (machine, roll_call, forgeries, out_since, later_servers) = Default::default();
        let mut driver = Self {
            us,
            room,
            peer_clients,
            machine,
            hearings: FuturesUnordered::new(),
            roll_call,
            members,
            forgeries,
            out_since,
            later_servers,
            asked_about_settings: HashMap::new(),
            news,
            is_hurried,
            disputes,
        };
        spawn_worker("cross-check", async move {
            loop {
                if let Err(error) = driver.step().await {
                    tracing::warn!(room = %driver.room.id(), "its state cannot be checked: {error}");
                    time::sleep(PAUSE_AFTER_FAILURE).await;
                }
            }
        });
        handle
    }

    async fn step(&mut self) -> Result<()> {
        let status = self.room.status();
        self.out_since = (!status.is_live()).then(|| self.out_since.unwrap_or_else(Instant::now));
        if status.state.is_partial()
            || self.out_since.is_some_and(|it| it.elapsed() > CHECK_WHILE_OUT)
        {
            self.roll_call = RollCall::default();
            self.members.observe(None);
            self.news.notified().await;
            return Ok(());
        }
        let candidates = self.candidates().await?;
        if std::mem::replace(&mut self.forgeries, status.forgeries.clone()) != status.forgeries {
            // A forgery may have beaten what the witnesses showed us, so all are heard again.
            self.machine.observe(Instant::now(), &Unchecked::default());
        }
        self.machine.observe_wait(status.awaits_witnesses, self.roll_call.absent());
        self.machine.observe_suspects(&status.suspects);
        self.machine.observe(Instant::now(), &status.unchecked);
        self.machine.observe_disputes(|event| status.disputes.has_any_at(event));
        while let Ok(server) = self.disputes.try_recv() {
            let known = candidates.iter().find(|known| known.server == server).cloned();
            let is_member = status.destinations.contains(&server);
            let member = Candidate {
                server,
                role: Role::Sender,
                has_digests: true,
                is_costly: false,
                is_via: false,
                is_later: false,
            };
            known
                .or(is_member.then_some(member))
                .into_iter()
                .for_each(|it| self.machine.dispute(it));
        }

        let lacks_a_witness = self.machine.awaits_a_witness(&candidates)
            && !self.machine.has_two_witnesses(&candidates);
        self.members.observe(lacks_a_witness.then(|| status.log_end.participation()));

        let is_hurried = self.is_hurried.swap(false, Relaxed);
        if status.awaits_witnesses && self.has_heard_enough(&candidates).await? {
            // What they have corrected must count first, and may name further witnesses.
            if !status.is_steady {
                self.room.until(|status| status.is_steady).await;
                self.is_hurried.fetch_or(is_hurried, Relaxed);
                return Ok(());
            }
            tracing::info!(room = %self.room.id(), "its witnesses have been heard");
            return self.room.stop_awaiting_witnesses().await;
        } else if status.awaits_witnesses && is_hurried {
            self.machine.hurry();
        }

        let effect = self.machine.poll(Instant::now(), &with_lists_by_lot(&candidates));
        self.carry_out(effect, &candidates).await
    }

    /// Whether the room may serve joins and history (ruling 24, checking has an end).
    async fn has_heard_enough(&self, candidates: &[Candidate]) -> Result<bool> {
        if self.machine.is_settling_with_a_witness() {
            return Ok(false);
        } else if !self.machine.awaits_a_witness(candidates) {
            return Ok(true);
        }
        let (mut awaited, members) = (candidates.to_vec(), self.room.status().destinations);
        let has_two = self.machine.has_two_witnesses(candidates);
        let absent = self.roll_call.absent();
        awaited.retain(|it| {
            !absent.contains(&it.server) && (!has_two || members.contains(&it.server))
        });
        Ok(!self.machine.awaits_a_witness(&awaited) && self.room.read(View::is_open).await?)
    }

    /// Starts a hearing. If the room awaits it, and it fails or is slow, the roll is called.
    fn hear(&self, summons: Summons, candidates: &[Candidate]) {
        let (who, status) = (&summons.who, self.room.status());
        let source = |it: &Candidate| self.peer_clients.source(&self.room, it.server.clone());
        let awaited = candidates.chunks(1).filter(|it| {
            status.awaits_witnesses && who.is_witness() && self.machine.awaits_a_witness(it)
        });
        let awaited = Vec::from_iter(awaited.map(|it| source(&it[0])));
        let participation = status.log_end.participation();
        let has_been_asked = self.asked_about_settings.get(&who.server) == Some(&participation);
        let on_settings = (who.is_witness() && !has_been_asked).then(|| source(who));
        let (hearing, roll_call, news) =
            (self.hearing(who), self.roll_call.clone(), self.news.clone());
        self.hearings.push(spawn(async move {
            let findings = {
                let mut hearing =
                    pin!(hearing.about(&summons.events, summons.worth_a_list.clone()));
                let prompt = time::timeout(PROMPT, &mut hearing).await.ok();
                if prompt.as_ref().is_none_or(|findings| !findings.has_had_a_say()) {
                    awaited.into_iter().for_each(|it| roll_call.call(it, news.clone()));
                }
                match prompt {
                    Some(findings) => findings,
                    None => hearing.await,
                }
            };
            let on_settings = on_settings.filter(|_| findings.has_had_a_say());
            let asked = OptionFuture::from(on_settings.map(ask_about_settings)).await;
            Report::Heard(summons, findings, asked.map(|()| participation))
        }));
    }

    /// Starts the hearing of a `peer` that has shown a different state.
    fn settle(&self, peer: Candidate) {
        let hearing = self.hearing(&peer);
        let source = self.peer_clients.source(&self.room, peer.server.clone());
        self.hearings.push(spawn(async move {
            let findings = hearing.about_all().await;
            if findings.has_denied
                && findings.corrected == 0
                && let Err(error) = hear_later_server(&source).await
            {
                tracing::warn!(room = %source.room.id(), "its state cannot be checked: {error}");
            }
            Report::Settled(peer, findings)
        }));
    }

    async fn take(&mut self, report: Report, candidates: &[Candidate]) -> Result<()> {
        let needs_history = match report {
            Report::Heard(summons, findings, asked_in) => {
                let Summons { who, events, .. } = &summons;
                self.asked_about_settings.extend(asked_in.map(|it| (who.server.clone(), it)));
                if findings.has_denied {
                    self.later_servers.entry(who.server.clone()).or_default();
                }
                if findings.corrected > 0 {
                    self.machine.corrected(who, events);
                }
                if findings.is_unresolved {
                    self.machine.left_unresolved(events);
                }
                let outcomes = (&*findings.answered, &*findings.spared);
                self.machine.heard(Instant::now(), &summons, outcomes, candidates);
                findings.is_unresolved
            }
            Report::Settled(peer, findings) => {
                self.machine.settled(Instant::now(), &peer, findings.corrected);
                findings.is_unresolved || findings.has_denied
            }
        };
        if needs_history { self.settle_by_history(candidates).await } else { Ok(()) }
    }

    async fn carry_out(&mut self, effect: Effect, candidates: &[Candidate]) -> Result<()> {
        let alarm = match effect {
            Effect::Hear(summons) => {
                self.hear(summons, candidates);
                return Ok(());
            }
            Effect::Settle(peer) => {
                self.settle(peer);
                return Ok(());
            }
            Effect::SettleByHistory => {
                self.settle_by_history(candidates).await?;
                return self.settle_by_present(candidates).await;
            }
            Effect::MarkChecked(events) => {
                let count = events.len();
                self.room.mark_checked(events, self.machine.suspects()).await?;
                tracing::info!(room = %self.room.id(), states = count, "checked the state with other servers");
                return Ok(());
            }
            Effect::WakeAt(at) => Some(time::sleep_until(at.into())),
            Effect::Backoff => None,
        };
        tokio::select! {
            Some(report) = self.hearings.next() => self.take(joined(async { report }).await, candidates).await,
            () = self.news.notified() => Ok(()),
            Some(()) = OptionFuture::from(alarm) => Ok(()),
        }
    }

    async fn settle_by_history(&self, candidates: &[Candidate]) -> Result<()> {
        let servers = candidates.iter().map(|candidate| &candidate.server);
        by_history::derive_supplied_states(&self.peer_clients, &self.room, servers).await
    }

    /// Hears one more of the servers that have failed to tell the state at our join, the most powerful first.
    async fn settle_by_present(&mut self, candidates: &[Candidate]) -> Result<()> {
        let (mut unproven, unchecked) =
            (self.machine.unproven(candidates), self.room.status().unchecked);
        unproven.retain(|event| unchecked.contains_key(event));
        let events = self.room.read(move |view| view.behind_state_at_join(&unproven)).await?;
        for Candidate { server, .. } in candidates {
            if events.iter().all(|event| unchecked[event] == *server)
                || self.later_servers.get(server).is_none_or(|heard_for| *heard_for == events)
            {
                continue;
            }
            let source = self.peer_clients.source(&self.room, server.clone());
            match by_present::hear(&source, &events, Trust::Vouched).await {
                Ok(_) => {
                    self.later_servers.insert(server.clone(), events);
                    break;
                }
                Err(failure) => {
                    tracing::debug!(room = %self.room.id(), "no present state: {failure}")
                }
            }
        }
        Ok(())
    }

    fn hearing(&self, witness: &Candidate) -> Hearing {
        Hearing::new(&self.peer_clients, &self.room, witness.server.clone(), witness.trust())
    }

    /// Each once, the most powerful first. Senders come in random order, so that sending more does not get one a seat.
    async fn candidates(&self) -> Result<Vec<Candidate>> {
        let witnesses = Witnesses::named_in(&self.room).await?;
        let moderators = self.room.read(|view| view.moderators_servers(MAX_MODERATORS)).await?;
        let is_small = self.room.read(has_small_state).await?;
        let mut senders = self.room.read(View::recent_senders).await?;
        senders.shuffle(&mut rand::rng());
        let destinations = self.room.status().destinations;
        let listed = destinations.servers().cloned().sample(&mut rand::rng(), LISTED_CANDIDATES);

        let vouched = moderators.into_iter().chain(witnesses.all().cloned());
        let all = (vouched.map(|server| (server, Role::Vouched)))
            .chain(senders.into_iter().map(|server| (server, Role::Sender)))
            .chain(listed.into_iter().map(|server| (server, Role::Listed)));
        let mut candidates = Vec::<Candidate>::new();
        for (server, role) in all {
            if server != self.us && candidates.iter().all(|other| other.server != server) {
                let has_digests = self.peer_clients.keys.shares(&server, Extension::StateDigests);
                let (is_costly, is_via) =
                    (!has_digests && !is_small, witnesses.has_chosen(&server));
                candidates.push(Candidate {
                    server,
                    role,
                    has_digests,
                    is_costly,
                    is_via,
                    is_later: false,
                });
            }
        }
        let date = move |view: &View| {
            for candidate in &mut candidates {
                candidate.is_later = view.came_after_our_join(&candidate.server)?;
            }
            Ok(candidates)
        };
        self.room.read(date).await
    }
}

/// If all the newcomers of a storm began with the same witness, they would share its uplink while the others' idle.
pub(super) fn with_lists_by_lot(candidates: &[Candidate]) -> Vec<Candidate> {
    let mut all = candidates.to_vec();
    all.sort_by_cached_key(|it| (it.is_witness() && it.is_costly).then(rand::random::<u32>));
    all
}

/// Once for each join. A slow answer still counts, but is not awaited.
async fn ask_about_settings(witness: PeerClient) {
    let asking = spawn(async move {
        if let Err(failure) = witness.learn_of_redacted_settings().await {
            tracing::debug!(room = %witness.room.id(), "its settings are not compared: {failure}");
        }
    });
    time::timeout(PROMPT, asking).await.ok();
}

/// For a server that differs from us, and cannot tell some supplied state.
async fn hear_later_server(source: &PeerClient) -> Result<()> {
    let at_join = |view: &View| {
        let supplied = view.events_with_supplied_state()?;
        view.behind_state_at_join(&Vec::from_iter(supplied.iter().map(|it| it.index)))
    };
    let events = source.room.read(at_join).await?;
    let hearing = time::timeout(TIMEOUT, by_present::hear(source, &events, Trust::Stranger));
    if !events.is_empty()
        && let Ok(Err(failure)) = hearing.await
    {
        tracing::debug!(room = %source.room.id(), "no present state: {failure}");
    }
    Ok(())
}

/// It runs beside the driver, which a search of the history can keep busy for longer.
async fn limit_waits_for_witnesses(room: Room) {
    let mut status = room.watch();
    while until_overdue(&mut status, |status| status.awaits_witnesses).await.is_some() {
        tracing::info!(room = %room.id(), "it goes on without the witnesses that have not been heard");
        room.stop_awaiting_witnesses().await.ok();
    }
}

/// Returns when one wait has lasted for [`AWAIT_WITNESSES`], or with `None` if the room is gone.
pub(super) async fn until_overdue<S>(
    status: &mut watch::Receiver<S>,
    awaits: fn(&S) -> bool,
) -> Option<()> {
    loop {
        status.wait_for(awaits).await.ok()?;
        match time::timeout(AWAIT_WITNESSES, status.wait_for(|it| !awaits(it))).await {
            Ok(heard) => drop(heard.ok()?),
            Err(_) => return Some(()),
        }
    }
}

/// This too runs beside the driver. It asks only the state sources, which have just answered us.
async fn try_history_in_a_hurry(room: Room, peer_clients: PeerClients, hurry: Arc<Notify>) {
    loop {
        hurry.notified().await;
        if time::timeout(HEAD_START, room.until(|status| !status.awaits_witnesses)).await.is_ok() {
            continue;
        }
        let sources = BTreeSet::from_iter(room.status().unchecked.values().cloned());
        if let Err(error) =
            by_history::derive_supplied_states(&peer_clients, &room, sources.iter()).await
        {
            tracing::warn!(room = %room.id(), "its state cannot be checked: {error}");
        }
    }
}
