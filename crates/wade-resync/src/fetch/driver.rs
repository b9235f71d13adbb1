//! Connects one room's machines to the room, the clock and the network.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use futures_util::future::OptionFuture;
use http::StatusCode;
use imbl::{OrdMap, ordmap::DiffItem};
use rand::seq::SliceRandom;
use ruma::{OwnedEventId, OwnedServerName};
use tokio::{
    task::{AbortHandle, JoinSet},
    time,
};
use wade_graph::{Prefix, Verified};
use wade_keys::Witnesses;
use wade_protocol::Extension;
use wade_rooms::{Arrival, MissingEvent, NeededAs, Resync, Room, Status, View};
use wade_tasks::Backoff;

use super::{
    PullBacklog, Sources,
    auth_batches::{self, AuthBatches},
    missing_events::{self, Gaps},
    shortcut::Shortcut,
    state::{self, StateSearches},
    state_request::StateRequest,
    witnesses::Inquiry,
};
use crate::{
    cross_check::{at_join::JoinCheck, by_history},
    failure::Failure,
    large_answer::Rivals,
    peer_client::{Answer, PeerClients, Precedent, Question},
};

/// A driver stays for this long without work, since a room that lacked something soon will again.
const LINGER: Duration = Duration::from_secs(60);

/// Listing the room's servers takes time in proportion to them, so it is not done at every commit.
const SERVERS_STAY_FRESH: Duration = Duration::from_secs(1);

/// In a room with more servers than this, many may be joining at once.
const MANY_SERVERS: usize = 100;

/// Once our users have left, peers serve us only what shows why, or what brings us back. So after
/// each push we search for this long, which allows for asking for a state instead of a parent. Then
/// the driver rests until the next push. It does not end, since its searches' back-off would end with it.
const SEARCH_WHILE_OUT: Duration = Duration::from_mins(5);

/// Each may fetch and authorize 2,000 events, and a member can bring it about.
const TURNS_TO_HISTORY: Backoff = Backoff::new(Duration::from_mins(1), Duration::from_hours(1));

/// Listing the servers that have gone takes time in proportion to the members, and so does the pause.
const FORMER_STAY_FRESH: Duration = Duration::from_secs(10);
const FRESH_PER_MEMBER: Duration = Duration::from_millis(10);

/// Listing the lost parents takes time in proportion to all that waits.
const BETWEEN_LISTS_OF_THE_LOST: Duration = Duration::from_secs(1);

const BETWEEN_LOOKS_AT_THE_DISK: Duration = Duration::from_secs(1);

const BETWEEN_REVIEWS: Duration = Duration::from_mins(1);

pub(super) fn lacks_something(status: &Status) -> bool {
    !status.missing.is_empty() || !status.boundary_events.is_empty() || status.resync.is_some()
}

pub(super) struct Driver {
    room: Room,
    peer_clients: PeerClients,
    repair: Arc<dyn PullBacklog>,
    join_check: JoinCheck,
    precedent: Precedent,
    shortcut: Shortcut,

    batches: AuthBatches,
    gaps: Gaps,
    states: StateSearches,
    sources: Sources,
    sources_listed: Instant,
    witnesses_listed: Option<Instant>,
    /// `None` while the witnesses are being asked about the children of lost events.
    inquiry: Option<Box<Inquiry>>,
    lost_listed: Instant,
    /// When the servers that have gone may next be listed. `None` while they are.
    next_list_of_former: Option<Instant>,

    /// What the machines have been told of the room's status.
    wants: OrdMap<OwnedEventId, MissingEvent>,
    boundary_events: OrdMap<OwnedEventId, OwnedServerName>,
    resync: Option<Resync>,
    pending: usize,

    /// When we may next turn to the history, and the pause that ends then.
    history: (Instant, Duration),

    /// When the room last [reviewed](Room::review_waiting) its waiting events.
    reviewed: Instant,

    tasks: JoinSet<Done>,
    state_requests: Vec<(OwnedEventId, AbortHandle)>,
}

enum Done {
    /// The room has been given what a batch brought, and took this long.
    Batch(auth_batches::Batch, Result<Duration, Failure>),
    Asked(missing_events::Request, Result<Answer, Failure>),
    /// With the server that has outrun it, if one has.
    StateRequest(state::Request, state::Outcome, Option<OwnedServerName>),
    Called(state::Input),
    Inquired(Box<Inquiry>),
    /// The room has been given an answer's events, and took this long.
    Given(wade_rooms::Result<()>, Duration),
    /// The same for any other change.
    Changed(wade_rooms::Result<()>, Duration),
    Derived(wade_rooms::Result<()>),
    /// The servers that have gone, among so many members.
    Listed(wade_rooms::Result<(Vec<OwnedServerName>, u32)>),
}

impl Driver {
    pub(super) fn new(room: Room, peer_clients: PeerClients, repair: Arc<dyn PullBacklog>) -> Self {
        let keys = peer_clients.keys.clone();
        Self {
            sources: Sources::new(&room.status()),
            sources_listed: Instant::now(),
            witnesses_listed: None,
            inquiry: Some(Inquiry::new(room.clone(), peer_clients.clone()).into()),
            lost_listed: Instant::now(),
            next_list_of_former: Some(Instant::now()),
            join_check: JoinCheck::new(peer_clients.clone(), room.clone()),
            room,
            peer_clients,
            repair,
            precedent: Precedent::default(),
            shortcut: Shortcut::new(),
            batches: AuthBatches::default(),
            gaps: Gaps::new(),
            states: StateSearches::new(move |server| keys.shares(server, Extension::StateDigests)),
            wants: OrdMap::new(),
            boundary_events: OrdMap::new(),
            resync: None,
            pending: 0,
            history: (Instant::now(), Duration::ZERO),
            reviewed: Instant::now(),
            tasks: JoinSet::new(),
            state_requests: Vec::new(),
        }
    }

    pub(super) async fn run(mut self) {
        let (mut watch, mut last_needed) = (self.room.watch(), time::Instant::now());
        let mut last_live = time::Instant::now();
        while last_needed.elapsed() < LINGER {
            let status = watch.borrow_and_update().clone();
            if status.is_live() || status.missing != self.wants {
                last_live = time::Instant::now();
            }
            let is_needed = lacks_something(&status);
            let is_new_resync = status.resync.is_some() && status.resync != self.resync;
            self.witnesses_listed.take_if(|_| status.resync.is_some() != self.resync.is_some());
            if is_needed
                && self.witnesses_listed.is_none_or(|it| it.elapsed() >= SERVERS_STAY_FRESH)
            {
                self.list_witnesses().await;
            }
            self.observe(status);
            // The resident may have left out of its list the very servers that would contradict it.
            if is_new_resync && let Ok(witnesses) = Witnesses::named_in(&self.room).await {
                self.sources.include(witnesses.all());
            }
            let is_resting = is_needed && last_live.elapsed() >= SEARCH_WHILE_OUT;
            // Our own tasks make commits too, and those are no push.
            if is_resting && self.tasks.is_empty() {
                let Ok(()) = watch.changed().await else { return };
                (last_live, last_needed) = (time::Instant::now(), time::Instant::now());
                continue;
            }
            let due = [self.batches.next_due(), self.gaps.next_due(), self.states.next_due()];
            let due = due.into_iter().flatten().min().filter(|_| !is_resting);
            tokio::select! {
                Ok(()) = watch.changed() => {}
                Some(done) = self.tasks.join_next() => match done {
                    Ok(done) => {
                        if matches!(done, Done::StateRequest(_, outcome, _) if outcome.is_denial())
                        {
                            self.list_witnesses().await;
                        }
                        self.conclude(done);
                    }
                    Err(error) if error.is_cancelled() => {}
                    // The machines would wait for it for ever. A new driver starts afresh.
                    Err(_) => return time::sleep(LINGER).await,
                },
                Some(()) = OptionFuture::from(due.map(|due| time::sleep_until(due.into()))) => {
                    self.step_gaps(missing_events::Input::Woke);
                    self.step_states(state::Input::Woke);
                }
                () = time::sleep(LINGER) => {}
            }
            if is_needed || lacks_something(&watch.borrow()) {
                last_needed = time::Instant::now();
            }
        }
    }

    async fn list_witnesses(&mut self) {
        self.witnesses_listed = Some(Instant::now());
        if let Ok(witnesses) = Witnesses::of(&self.room).await {
            self.sources.set_witnesses(witnesses.all());
            let status = self.room.status();
            if status.resync.is_some() && status.destinations.servers().nth(MANY_SERVERS).is_some()
            {
                self.sources.draw_witnesses_by_lot(|it| self.peer_clients.keys.has_met(it));
            }
        }
    }

    /// A server has been asked for an event in vain. Under partial state some refuse us only for now.
    fn give_up_on_the_lost(&mut self) {
        if self.resync.is_some()
            || self.lost_listed.elapsed() < BETWEEN_LISTS_OF_THE_LOST
            || self.inquiry.is_none()
        {
            return;
        }
        self.lost_listed = Instant::now();
        self.gaps.is_behind_a_witness = self.room.watch().borrow().backlog.is_overdue();
        let lost = self.gaps.lost(self.lost_listed, &self.sources);
        let Some(mut inquiry) = self.inquiry.take_if(|_| !lost.is_empty()) else { return };
        let room = self.room.clone();
        self.tasks.spawn(async move {
            if let Err(failure) = inquiry.give_up_on(lost).await {
                tracing::warn!(room = %room.id(), "its witnesses cannot be asked: {failure}");
            }
            Done::Inquired(inquiry)
        });
    }

    /// Tells the machines what has changed, which costs time in proportion to that alone.
    fn observe(&mut self, mut status: Status) {
        if !lacks_something(&status) {
            (status.missing, status.boundary_events) = Default::default();
        }
        if std::mem::replace(&mut self.pending, status.pending) < status.pending {
            self.sources.last_hope = Some(Instant::now());
        }
        self.gaps.expect_refusals(!status.is_live() && status.resync.is_none());
        if status.boundary_events.is_empty() && status.resync.is_none() {
            self.precedent.forget();
        }
        if status.resync != self.resync {
            self.resync.clone_from(&status.resync);
            self.shortcut = Shortcut::new();
            match status.resync {
                Some(_) => self.peer_clients.reports.begin(self.room.id()),
                None => self.peer_clients.reports.end(self.room.id()),
            }
            if let Some(resync) = &status.resync {
                self.sources = Sources::new(&status);
                self.join_check = JoinCheck::new(self.peer_clients.clone(), self.room.clone());
                self.step_gaps(missing_events::Input::Joined(resync.join.clone()));
            }
            self.step_states(state::Input::Resyncing(status.resync.clone()));
        }
        if lacks_something(&status) && self.sources_listed.elapsed() >= SERVERS_STAY_FRESH {
            self.sources_listed = Instant::now();
            self.sources.list(status.destinations.servers());
        }

        let wants = std::mem::replace(&mut self.wants, status.missing.clone());
        for change in wants.diff(&status.missing) {
            if let DiffItem::Remove(_, old) | DiffItem::Update { old: (_, old), .. } = change
                && old.needed_as == NeededAs::Parent
                && !status.boundary_events.contains_key(&old.cited_by)
            {
                self.step_states(state::Input::Closed(old.cited_by.clone()));
            }
            match change {
                DiffItem::Add(event, want)
                    if want.needed_as == NeededAs::Auth && self.resync.is_some() =>
                {
                    self.batches.want(event.clone());
                }
                DiffItem::Update { new: (event, _), .. } if self.batches.wants(event) => {}
                DiffItem::Add(event, want) | DiffItem::Update { new: (event, want), .. } => {
                    self.step_gaps(missing_events::Input::Wanted(event.clone(), want.clone()));
                }
                DiffItem::Remove(event, _) => {
                    self.batches.forget(event);
                    self.step_gaps(missing_events::Input::Met(event.clone()));
                }
            }
        }
        self.poll_batches(&status);
        let boundary_events =
            std::mem::replace(&mut self.boundary_events, status.boundary_events.clone());
        for change in boundary_events.diff(&status.boundary_events) {
            self.step_states(match change {
                DiffItem::Add(event, origin) | DiffItem::Update { new: (event, origin), .. } => {
                    state::Input::Needed { event: event.clone(), origin: origin.clone() }
                }
                DiffItem::Remove(event, _) => state::Input::Closed(event.clone()),
            });
        }
    }

    fn poll_batches(&mut self, status: &Status) {
        let keys = &self.peer_clients.keys;
        let servers = || {
            let announced = keys.announced().borrow().clone();
            let able = announced.iter().filter(|(server, extensions)| {
                extensions.contains(&Extension::AuthEvents)
                    && keys.announces(Extension::AuthEvents)
                    && status.destinations.contains(server)
            });
            able.map(|(server, _)| server.clone()).collect()
        };
        let resident = status.resync.as_ref().map(|resync| &resync.resident);
        match self.batches.poll(Instant::now(), resident, servers) {
            Some(auth_batches::Effect::Ask(batch)) => {
                let source = self.peer_clients.source(&self.room, batch.server.clone());
                self.tasks.spawn(async move {
                    let outcome =
                        source.supply_auth_events(batch.events.clone(), batch.timeout).await;
                    Done::Batch(batch, outcome)
                });
            }
            Some(auth_batches::Effect::SeekSingly(events)) => self.seek_singly(events),
            None => {}
        }
    }

    fn seek_singly(&mut self, events: Vec<OwnedEventId>) {
        for event in events {
            if let Some(want) = self.wants.get(&event).cloned() {
                self.step_gaps(missing_events::Input::Wanted(event, want));
            }
        }
    }

    fn step_gaps(&mut self, input: missing_events::Input) {
        let (PeerClients { backlogs, overload, .. }, room) = (&self.peer_clients, self.room.id());
        self.gaps.expect_backlog(backlogs.flows_until(room).max(overload.lasts_until(room)));
        self.gaps.expect_lag(self.room.lag().lasts_until());
        self.gaps.expect_spooled(self.room.lag().spool_front());
        for effect in self.gaps.step(Instant::now(), input, &mut self.sources) {
            match effect {
                missing_events::Effect::Ask(request) => {
                    tracing::debug!(server = %request.server, question = ?request.question, "asking");
                    let source = self.peer_clients.source(&self.room, request.server.clone());
                    let is_in_a_crowd = self.resync.is_some()
                        && self.wants.len() >= missing_events::CROWD
                        && matches!(&request.question, Question::Event(id, _)
                            if self.wants.get(id).is_some_and(|it| it.needed_as == NeededAs::Auth));
                    self.tasks.spawn(async move {
                        let mut answer = source.ask(request.question.clone()).await;
                        if is_in_a_crowd && let Ok(answer) = &mut answer {
                            source.add_earlier_memberships(&mut answer.events).await;
                        }
                        Done::Asked(request, answer)
                    });
                }
                missing_events::Effect::Stranded { event, origin } => {
                    self.step_states(state::Input::Needed { event, origin });
                }
            }
        }
        if std::mem::take(&mut self.gaps.wants_former_servers)
            && self.next_list_of_former.take_if(|due| *due <= Instant::now()).is_some()
        {
            let list = |view: &View| {
                let members = view.status().state.known().tally(view, Prefix::MEMBERS)?.entries;
                Ok((view.former_servers()?, members))
            };
            let room = self.room.clone();
            self.tasks.spawn(async move { Done::Listed(room.read(list).await) });
        }
    }

    fn step_states(&mut self, input: state::Input) {
        for effect in self.states.step(Instant::now(), input, &mut self.sources) {
            match effect {
                state::Effect::Ask(request) => {
                    let event = request.event.clone();
                    let companions = match request.lane {
                        state::Lane::Wade => self.states.companions_of(&event),
                        state::Lane::Plain => Vec::new(),
                    };
                    let mut peer = self.peer_clients.source(&self.room, request.server.clone());
                    let rivals = self.states.awaits_first_state().then(|| {
                        let servers = self.sources.rivals_of(&request.server);
                        Rivals::new(self.room.clone(), event.clone(), servers)
                    });
                    if let Some(rivals) = rivals.clone() {
                        peer = peer.raced_by(rivals);
                    }
                    let request = StateRequest {
                        companions,
                        room: self.room.clone(),
                        peer,
                        request,
                        reports: self.peer_clients.reports.clone(),
                        precedent: self.precedent.clone(),
                        shortcut: self.shortcut.clone(),
                        join_check: self.join_check.clone(),
                        is_first: self.states.awaits_first_state(),
                    };
                    let task = self.tasks.spawn(async move {
                        await_space_for_resync(&request.room).await;
                        let outcome = request.outcome().await;
                        let winner = rivals.and_then(|rivals| rivals.winner());
                        Done::StateRequest(request.request, outcome, winner)
                    });
                    self.state_requests.retain(|(_, task)| !task.is_finished());
                    self.state_requests.push((event, task));
                }
                state::Effect::Call(server) => {
                    let peer = self.peer_clients.source(&self.room, server.clone());
                    self.tasks.spawn(async move {
                        let has_answered = peer.is_up(state::roll_call::TIME_TO_ANSWER).await;
                        Done::Called(state::Input::Called { server, has_answered })
                    });
                }
                state::Effect::Sound(server, event) => {
                    let peer = self.peer_clients.source(&self.room, server.clone());
                    self.tasks.spawn(async move {
                        let has_begun =
                            peer.begins_to_list(&event, state::sounding::TIME_TO_BEGIN).await;
                        Done::Called(state::Input::Sounded { server, event, has_begun })
                    });
                }
                state::Effect::Cancel(event) => {
                    let about_it = self.state_requests.iter().filter(|(about, _)| *about == event);
                    about_it.for_each(|(_, task)| task.abort());
                }
                state::Effect::SetAside(event) => {
                    tracing::warn!(room = %self.room.id(), %event, "nobody knows the state before it");
                    let room = self.room.clone();
                    self.tasks.spawn(change(async move { room.set_aside(event).await }));
                    self.turn_to_history();
                }
            }
        }
    }

    /// Works out from the room's history, if that is short, the states that no peer can tell.
    fn turn_to_history(&mut self) {
        let (not_before, pause) = &mut self.history;
        if Instant::now() < *not_before {
            return;
        }
        *pause = TURNS_TO_HISTORY.after(*pause);
        *not_before = Instant::now() + *pause;
        let (peer_clients, room) = (self.peer_clients.clone(), self.room.clone());
        let mut servers = self.sources.members().to_vec();
        servers.shuffle(&mut rand::rng());
        self.tasks.spawn(async move {
            let derived = by_history::derive_supplied_states(&peer_clients, &room, servers.iter());
            Done::Derived(derived.await)
        });
    }

    /// Only after an answer: when a partition heals, the gap must be filled and not skipped.
    fn review_if_due(&mut self) {
        if self.reviewed.elapsed() >= BETWEEN_REVIEWS {
            self.reviewed = Instant::now();
            let room = self.room.clone();
            self.tasks.spawn(change(async move { room.review_waiting().await }));
        }
    }

    fn conclude(&mut self, done: Done) {
        match done {
            Done::Batch(batch, outcome) => {
                if let Err(failure) = &outcome {
                    tracing::debug!(room = %self.room.id(), "no batch of auth events: {failure}");
                }
                self.observe(self.room.status());
                let rest = self.batches.end(Instant::now(), batch, outcome.ok());
                self.seek_singly(rest);
            }
            Done::Asked(request, Ok(Answer { size, events, silent_signer })) => {
                if let Question::Gap { before, limit } = &request.question
                    && events.len() >= *limit
                {
                    self.repair.pull_backlog(&self.room, &request.server, before.clone());
                }
                if !request.is_last_resort {
                    self.review_if_due();
                }
                let is_in_vain = events.is_empty();
                let brought = events.iter().map(|event| event.id().to_owned()).collect();
                self.give_to_room(events, request.server.clone());
                let outcome = match silent_signer {
                    Some(signer) => missing_events::Outcome::Keyless(signer),
                    None => missing_events::Outcome::Answered { size, brought },
                };
                self.step_gaps(missing_events::Input::Ended(request, outcome));
                if is_in_vain {
                    self.give_up_on_the_lost();
                }
            }
            Done::Asked(request, Err(failure)) => {
                tracing::debug!(room = %self.room.id(), question = ?request.question, "{failure}");
                let outcome = match failure.status() {
                    Some(StatusCode::NOT_FOUND | StatusCode::FORBIDDEN)
                        if !request.is_last_resort =>
                    {
                        self.review_if_due();
                        missing_events::Outcome::Refused
                    }
                    _ => missing_events::Outcome::Unreachable,
                };
                self.step_gaps(missing_events::Input::Ended(request, outcome));
                self.give_up_on_the_lost();
            }
            Done::StateRequest(request, outcome, winner) => {
                if let Some(winner) = winner {
                    self.sources.prefer(winner);
                }
                if outcome.is_denial() {
                    let (room, event) = (self.room.clone(), request.event.clone());
                    self.tasks.spawn(change(async move { room.report_denied(event).await }));
                    self.review_if_due();
                }
                let event = request.event.clone();
                self.step_states(state::Input::Ended(request, outcome));
                if self.states.is_widely_denied(&event, &self.sources) {
                    let room = self.room.clone();
                    self.tasks.spawn(change(async move { room.look_behind(event).await }));
                }
            }
            Done::Called(input) => self.step_states(input),
            Done::Inquired(inquiry) => self.inquiry = Some(inquiry),
            Done::Given(outcome, took) => {
                self.gaps.unstored -= 1;
                self.conclude(Done::Changed(outcome, took));
            }
            // The room goes on lacking it, so the machines will ask again.
            Done::Changed(Err(error), _) | Done::Derived(Err(error)) => {
                tracing::warn!(room = %self.room.id(), "{error}")
            }
            Done::Derived(Ok(())) => {}
            Done::Listed(list) => {
                let (former, members) = list.unwrap_or_default();
                self.sources.former = former;
                let pause = FORMER_STAY_FRESH + members * FRESH_PER_MEMBER;
                self.next_list_of_former = Some(Instant::now() + pause);
            }
            Done::Changed(Ok(()), took) => self.step_gaps(missing_events::Input::Stored(took)),
        }
    }

    fn give_to_room(&mut self, events: Vec<Verified>, origin: OwnedServerName) {
        if !events.is_empty() {
            let (room, began) = (self.room.clone(), Instant::now());
            self.gaps.unstored += 1;
            self.tasks.spawn(async move {
                Done::Given(room.receive(events, origin, Arrival::Fetched).await, began.elapsed())
            });
        }
    }
}

/// No server is at fault, so the search must not hear of it.
async fn await_space_for_resync(room: &Room) {
    let must_wait = || room.check_space_to_fetch().is_err() && room.status().resync.is_some();
    if must_wait() {
        tracing::warn!(room = %room.id(), "the room's state waits for space on the disk");
    }
    while must_wait() {
        time::sleep(BETWEEN_LOOKS_AT_THE_DISK).await;
    }
}

async fn change(call: impl Future<Output = wade_rooms::Result<()>>) -> Done {
    let began = Instant::now();
    Done::Changed(call.await, began.elapsed())
}
