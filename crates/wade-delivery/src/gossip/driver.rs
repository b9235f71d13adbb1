//! Connects one room's neighbours to the room, the clock and the network.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures_util::future::OptionFuture;
use parking_lot::Mutex;
use rand::seq::{IteratorRandom, SliceRandom};
use ruma::{OwnedServerName, ServerName};
use tokio::{
    sync::{OwnedSemaphorePermit, mpsc, oneshot, watch},
    task::{AbortHandle, Id, JoinSet},
    time,
};
use wade_protocol::gossip::{Format, Role};
use wade_rooms::Room;
use wade_tasks::spawn_worker;

use super::{
    Hub, Parts,
    activity::Activity,
    intake::Intake,
    link::Link,
    neighbours::{Neighbours, OUTBOUND_NEIGHBOURS},
    seen::Seen,
    strangers::Strangers,
    tail::Tail,
};

pub(super) const HEARTBEAT_EVERY: Duration = Duration::from_secs(10);

/// Plain servers' events may bring hundreds of commits a second, with little to pass on.
const SHORTEST_FRAME: Duration = Duration::from_millis(20);
/// How soon a reader that had no room for a frame is tried again.
const RETRY: Duration = Duration::from_millis(250);

const MAX_INPUTS: usize = 256;
const CANDIDATES: usize = 32;

pub(super) enum Input {
    /// A server that is in the room wants our stream. To drop `answer` refuses it.
    Asked {
        server: OwnedServerName,
        role: Role,
        format: Format,
        place: OwnedSemaphorePermit,
        answer: oneshot::Sender<mpsc::Receiver<Bytes>>,
    },
    /// A neighbour's stream has begun.
    Began(OwnedServerName),
    /// What a neighbour sent could not be taken.
    Failed(OwnedServerName),
    Stranger(OwnedServerName),
}

pub(super) struct Driver {
    room: Room,
    parts: Arc<Parts>,
    neighbours: Neighbours,
    tail: Tail,
    intake: Intake,
    strangers: Arc<Mutex<Strangers>>,
    inputs: mpsc::Sender<Input>,
    entries: watch::Sender<Option<Vec<OwnedServerName>>>,
    activity: Activity,
    places: watch::Sender<usize>,
    tasks: JoinSet<OwnedServerName>,
    links: HashMap<OwnedServerName, AbortHandle>,
    /// When to write the log next, if anything is owed.
    write_due: Option<Instant>,
    written: Instant,
}

impl Driver {
    pub(super) fn spawn(room: Room, parts: Arc<Parts>) -> Hub {
        let (inputs, inbox) = mpsc::channel(MAX_INPUTS);
        let (seen, now) = (Arc::new(Mutex::new(Seen::default())), Instant::now());
        let log_end = room.status().log_end;
        let mut activity = Activity::new(now, log_end);
        let driver = Self {
            neighbours: Neighbours::new(now),
            tail: Tail::new(room.clone(), parts.peer_clients.keys.clone(), seen.clone()),
            intake: Intake::spawn(room.clone(), parts.clone(), seen, inputs.clone()),
            strangers: Arc::default(),
            inputs: inputs.clone(),
            entries: watch::Sender::new(Some(Vec::new())),
            places: watch::Sender::new(activity.places(now, log_end)),
            activity,
            tasks: JoinSet::new(),
            links: HashMap::new(),
            write_due: None,
            written: now,
            room,
            parts,
        };
        let (entries, places) = (driver.entries.subscribe(), driver.places.subscribe());
        spawn_worker("gossip", driver.run(inbox));
        Hub { inputs, entries, places }
    }

    async fn run(mut self, mut inbox: mpsc::Receiver<Input>) {
        let (mut status, mut heartbeat) = (self.room.watch(), time::interval(HEARTBEAT_EVERY));
        heartbeat.set_missed_tick_behavior(time::MissedTickBehavior::Delay);
        let at =
            |due: Option<Instant>| OptionFuture::from(due.map(|d| time::sleep_until(d.into())));
        loop {
            let choice_due = self.neighbours.next_choice().filter(|_| self.takes_part());
            let retry_due = self.tail.is_anyone_behind().then_some(self.written + RETRY);
            tokio::select! {
                Ok(()) = status.changed(), if self.write_due.is_none() => {
                    match self.room.lag().lasts_until() {
                        Some(_) => self.neighbours.stir_while_behind(Instant::now()),
                        None => self.neighbours.stir(Instant::now()),
                    }
                    self.write_due = Some(self.written + SHORTEST_FRAME);
                }
                Some(input) = inbox.recv() => self.handle(input),
                Some(Ok((task, server))) = self.tasks.join_next_with_id() => self.ended(task, &server),
                Some(()) = at(self.write_due.or(retry_due)) => {
                    status.mark_unchanged();
                    self.write().await;
                    let most = *self.places.borrow();
                    self.count_places(most);
                }
                Some(()) = at(choice_due) => self.choose(),
                _ = heartbeat.tick() => {
                    self.tail.beat();
                    self.count_places(usize::MAX);
                }
            }
            self.tidy();
        }
    }

    /// They shrink with each write and grow only with a heartbeat, since a change costs time for
    /// every server.
    fn count_places(&mut self, most: usize) {
        let log_end = self.room.watch().borrow().log_end;
        let places = self.activity.places(Instant::now(), log_end).min(most);
        if self.places.send_replace(places) != places {
            self.parts.rooms.reconsider_delivery(&self.room);
        }
    }

    fn takes_part(&self) -> bool {
        self.room.watch().borrow().is_live() && self.parts.rosters.of(&self.room).is_large
    }

    fn handle(&mut self, input: Input) {
        let now = Instant::now();
        match input {
            Input::Asked { server, role, format, place, answer } => {
                let is_host = self.neighbours.is_host(&server);
                if is_host || role == Role::Guest && self.neighbours.admit(now, &server) {
                    answer.send(self.tail.open(server.clone(), format, place)).ok();
                    self.write_due = Some(now);
                    if !is_host {
                        self.follow(server, Role::Host);
                    }
                }
            }
            Input::Began(server) => self.neighbours.began(now, &server),
            Input::Failed(server) => {
                self.links.remove(&server).inspect(|link| link.abort());
                self.neighbours.ended(now, &server);
                self.neighbours.left(now, &server);
            }
            Input::Stranger(server) => self.tail.announce(server),
        }
    }

    fn ended(&mut self, task: Id, server: &ServerName) {
        if self.links.get(server).is_some_and(|link| link.id() == task) {
            self.links.remove(server);
            self.neighbours.ended(Instant::now(), server);
        }
    }

    async fn write(&mut self) {
        let outcome = self.tail.write().await;
        let now = Instant::now();
        self.written = now;
        self.write_due = outcome.is_err().then_some(now + RETRY);
        match outcome {
            Ok(shut_out) => {
                let is_live = self.room.watch().borrow().is_live();
                self.neighbours.retain(now, |s| is_live && shut_out.iter().all(|out| out != s));
            }
            Err(error) => tracing::error!(room = %self.room.id(), "cannot relay its log: {error}"),
        }
    }

    fn choose(&mut self) {
        let (wade, acl) = (self.parts.rosters.of(&self.room).wade, self.room.status().acl);
        let mut some = wade.iter().sample(&mut rand::rng(), CANDIDATES);
        some.shuffle(&mut rand::rng());
        let candidates = some.into_iter().filter(|server| acl.allows(server)).cloned().collect();
        for host in self.neighbours.choose(Instant::now(), candidates) {
            self.follow(host, Role::Guest);
        }
    }

    fn follow(&mut self, neighbour: OwnedServerName, role: Role) {
        let link = Link {
            room: self.room.clone(),
            neighbour: neighbour.clone(),
            parts: self.parts.clone(),
            intake: self.intake.clone(),
            strangers: self.strangers.clone(),
            driver: self.inputs.clone(),
        };
        let task = self.tasks.spawn(async move {
            if let Err(failure) = link.follow(role).await {
                tracing::debug!(room = %link.room.id(), ?role, "a link has ended: {failure}");
            }
            link.neighbour
        });
        self.links.insert(neighbour, task).inspect(|earlier| earlier.abort());
    }

    /// Makes the streams, and delivery, follow who our neighbours now are.
    fn tidy(&mut self) {
        let now = Instant::now();
        self.tail.gone().iter().for_each(|server| self.neighbours.left(now, server));
        let stays = |server: &ServerName| self.neighbours.all().any(|it| it == server);
        self.tail.retain(stays);
        self.links.extract_if(|server, _| !stays(server)).for_each(|(_, link)| link.abort());

        let entries = (!self.neighbours.is_stranded(now)).then(|| self.entries());
        if *self.entries.borrow() != entries {
            if entries.is_none() {
                tracing::debug!(room = %self.room.id(), "with no neighbours, we push to everybody");
            }
            self.entries.send_replace(entries);
            self.parts.rooms.reconsider_delivery(&self.room);
        }
    }

    /// A newcomer's resident is the one server that surely knows of it, and is connected already.
    fn entries(&self) -> Vec<OwnedServerName> {
        let resident = self.room.watch().borrow().resync.as_ref().map(|it| it.resident.clone());
        let mut entries = Vec::from_iter(self.neighbours.all().take(OUTBOUND_NEIGHBOURS).cloned());
        entries.extend(resident.filter(|resident| !entries.contains(resident)));
        entries
    }
}
