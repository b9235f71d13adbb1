//! A disk that outlives its server: SQLite in memory, slow, and at times full or erratic.

use std::{collections::BTreeSet, sync::Arc, thread::sleep, time::Duration};

use parking_lot::Mutex;
use rand::RngExt;
use tokio::sync::oneshot;
use wade_graph::{Event, EventIndex, Graph, Node, NodeId, Prefix, RoomState};
use wade_lab_check::{GivenStates, history::Id};
use wade_store::{
    Database, Error, Result, Sqlite, Store, Transaction, Value,
    rooms::{LogIndex, RoomRecord},
};

use crate::{
    kernel::{Generator, Process, Purpose, draw, now},
    pdu::Pdu,
};

#[derive(Clone, Copy, Debug)]
pub(crate) enum Ailment {
    Full,
    /// Some reads and commits fail, and a commit that failed may be on the disk all the same.
    Erratic,
}

enum Statement {
    Execute(&'static str, Vec<Value>),
    Define(&'static str),
}

fn writes(statements: &[Statement]) -> bool {
    statements.iter().any(|statement| matches!(statement, Statement::Execute(..)))
}

/// With its time.
type Commit = (Duration, Arc<[Statement]>);

pub(crate) struct Disk {
    database: Sqlite,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Every commit, from which a copy of any age can be made.
    commits: Vec<Commit>,
    /// The copy that was last read, and how many commits it has.
    copy: Option<(Arc<Sqlite>, usize)>,
    /// With its end.
    ailment: Option<(Ailment, Duration)>,
    trap: Option<oneshot::Sender<()>>,
}

impl Disk {
    pub(crate) fn empty() -> Result<Arc<Self>> {
        Ok(Arc::new(Self { database: Sqlite::in_memory()?, state: Mutex::default() }))
    }

    pub(crate) fn as_it_was(&self, at: Duration) -> Result<Arc<Self>> {
        let (commits, database) = (self.commits_until(at), Sqlite::in_memory()?);
        replay(&commits, &database)?;
        Ok(Arc::new(Self { database, state: Mutex::new(State { commits, ..State::default() }) }))
    }

    /// The events of `room` on it, in the order of their storing. They are read from a copy, so
    /// that the server notices nothing.
    pub(crate) fn events(&self, room: &str) -> anyhow::Result<Events> {
        self.events_at(room, Duration::MAX)
    }

    /// The same as they were `at` that time.
    pub(crate) fn events_at(&self, room: &str, at: Duration) -> anyhow::Result<Events> {
        let mut events = Events::default();
        let Some(copy) = self.room_at(room, at)? else { return Ok(events) };
        let RoomCopy { store, room } = &copy;
        for record in store.pending(room.number)? {
            events.pending.push(Pdu::parse(record.event.id().as_str(), record.event.json())?);
        }
        // They are numbered without gaps, so the first that cannot be read is past the end.
        for event in (0..).map_while(|n| copy.event(EventIndex(n)).ok()) {
            events.stored.push(Pdu::parse(event.id().as_str(), event.json())?);
        }
        let mark = store.mark(room.number, store.position())?;
        events.is_partial = mark.is_some_and(|(_, mark)| mark.state.is_partial());
        events.state = mark.map(|(_, it)| copy.ids_in(it.state)).transpose()?.unwrap_or_default();
        Ok(events)
    }

    /// The full state by which it decided who reads `message`, `at` that time.
    pub(crate) fn state_before(
        &self,
        room: &str,
        message: &Pdu,
        at: Duration,
    ) -> anyhow::Result<Option<BTreeSet<Id>>> {
        let Some(copy) = self.room_at(room, at)? else { return Ok(None) };
        let mut stored = (0..).map_while(|n| copy.event(EventIndex(n)).ok());
        let Some(event) = stored.find(|it| it.id().as_str() == message.event_id) else {
            return Ok(None);
        };
        let meta = copy.store.meta(copy.room.number, event.index)?;
        let backfilled = meta.log_index.filter(|&it| it < LogIndex::start_of(it.participation()));
        let row = backfilled.map(|it| copy.store.log_row(copy.room.number, it)).transpose()?;
        let states = [meta.state_for_reading().known(), row.flatten().map(|row| row.state)];
        let full = states.into_iter().flatten().find(|it| !it.is_partial());
        Ok(full.map(|state| copy.ids_in(state)).transpose()?)
    }

    /// The full states by which it has authorized `events`.
    pub(crate) fn states_before(&self, room: &str, events: &BTreeSet<Id>) -> Result<GivenStates> {
        let mut states = GivenStates::new();
        let Some(copy) = self.room_at(room, Duration::MAX)? else { return Ok(states) };
        for event in (0..).map_while(|n| copy.event(EventIndex(n)).ok()) {
            let id = Id::of(event.id().as_str());
            if events.contains(&id)
                && let Some(state) = copy.store.meta(copy.room.number, event.index)?.state_before()
                && !state.is_partial()
            {
                states.insert(id, copy.ids_in(state)?);
            }
        }
        Ok(states)
    }

    /// The open disputes, each as the event before which a state was told, and the witness that differs there.
    pub(crate) fn disputes(&self, room: &str) -> Result<Vec<(Id, String)>> {
        let Some(copy) = self.room_at(room, Duration::MAX)? else { return Ok(Vec::new()) };
        let disputes: Option<wade_rooms::Disputes> =
            copy.store.room_field(copy.room.number, "disputes")?;
        let name = |(event, witness, _): (_, &ruma::OwnedServerName, _)| {
            Ok((Id::of(copy.event(event)?.id().as_str()), witness.to_string()))
        };
        disputes.unwrap_or_default().iter().map(name).collect()
    }

    fn room_at(&self, id: &str, at: Duration) -> Result<Option<RoomCopy>> {
        let store = self.copy_at(at)?;
        Ok(store.rooms()?.into_iter().find(|it| it.id == id).map(|room| RoomCopy { store, room }))
    }

    /// The schema costs more than all other commits, so the last copy is brought forward if nobody still reads it.
    fn copy_at(&self, at: Duration) -> Result<Store> {
        let commits = self.commits_until(at);
        if !commits.iter().any(|(_, statements)| writes(statements)) {
            // No server has yet made the schema.
            return Store::new(Sqlite::in_memory()?);
        }
        let last = self.state.lock().copy.take();
        let (copy, has) = match last {
            Some((copy, has)) if has <= commits.len() && Arc::strong_count(&copy) == 1 => {
                (copy, has)
            }
            _ => (Arc::new(Sqlite::in_memory()?), 0),
        };
        replay(&commits[has..], &copy)?;
        self.state.lock().copy = Some((copy.clone(), commits.len()));
        Store::new(ReadOnly(copy))
    }

    /// When it first had the text of `message`.
    pub(crate) fn first_had(&self, room: &str, message: Id) -> Option<Duration> {
        let times = Vec::from_iter(self.commits_until(Duration::MAX).iter().map(|it| it.0));
        let first = times.partition_point(|&at| {
            let is_it = |pdu: &Pdu| pdu.id() == message && pdu.has_text();
            !self.events_at(room, at).is_ok_and(|events| events.all().any(is_it))
        });
        times.get(first).copied()
    }

    /// Whether it has a key of `server` from that server itself.
    pub(crate) fn has_key_of(&self, server: &str) -> anyhow::Result<bool> {
        let keys = self.copy_at(Duration::MAX)?.server_keys()?;
        let Some((_, held)) = keys.iter().find(|(name, _)| name == server) else {
            return Ok(false);
        };
        Ok(serde_json::from_str::<serde_json::Value>(held)?["entries"].get(0).is_some())
    }

    fn commits_until(&self, at: Duration) -> Vec<Commit> {
        self.state.lock().commits.iter().filter(|&&(time, _)| time <= at).cloned().collect()
    }

    pub(crate) fn afflict(&self, ailment: Ailment, length: Duration) {
        self.state.lock().ailment = Some((ailment, now() + length));
    }

    /// Kills the process at one of its next few commits, just before or just after it is on disk.
    /// Dropping the receiver takes the trap away.
    pub(crate) fn trap(&self) -> oneshot::Receiver<()> {
        let (sprung, receiver) = oneshot::channel();
        self.state.lock().trap = Some(sprung);
        receiver
    }

    pub(crate) fn mount(self: &Arc<Self>, process: &'static Process) -> impl Database {
        Mounted { disk: self.clone(), process }
    }
}

#[derive(Default)]
pub(crate) struct Events {
    pub stored: Vec<Pdu>,
    /// Those that wait for a parent or an auth event, whether or not they are stored too.
    pub pending: Vec<Pdu>,
    /// The current state.
    pub state: BTreeSet<Id>,
    pub is_partial: bool,
}

impl Events {
    pub(crate) fn all(&self) -> impl Iterator<Item = &Pdu> {
        self.stored.iter().chain(&self.pending)
    }

    pub(crate) fn in_state(&self) -> impl Iterator<Item = &Pdu> {
        self.stored.iter().filter(|pdu| self.state.contains(&pdu.id()))
    }
}

/// One room on a copy of a disk.
struct RoomCopy {
    store: Store,
    room: RoomRecord,
}

impl RoomCopy {
    fn ids_in(&self, state: RoomState) -> Result<BTreeSet<Id>> {
        let entries = state.known().entries(self, Prefix::ALL);
        entries.map(|entry| Ok(Id::of(entry?.hash.event_id().as_str()))).collect()
    }
}

impl Graph for RoomCopy {
    type Error = Error;

    fn event(&self, index: EventIndex) -> Result<Arc<Event>> {
        self.store.event(self.room.number, &self.room.id, index).map(Arc::new)
    }

    fn node(&self, id: NodeId) -> Result<Arc<Node>> {
        self.store.state_node(self.room.number, id).map(Arc::new)
    }

    fn citers(&self, _: EventIndex, _: EventIndex) -> Result<Vec<EventIndex>> {
        unreachable!("only resolution asks, and that is the oracle's job")
    }
}

fn replay(commits: &[Commit], database: &Sqlite) -> Result<()> {
    database.transaction(&mut |transaction| {
        commits.iter().flat_map(|(_, all)| &**all).try_for_each(|statement| match statement {
            Statement::Execute(sql, params) => transaction.execute(sql, params),
            Statement::Define(script) => transaction.define(script),
        })
    })
}

/// A copy that a store leaves as it is, so that later commits still fit.
struct ReadOnly(Arc<Sqlite>);

impl Database for ReadOnly {
    fn query(&self, sql: &'static str, params: &[Value]) -> Result<Vec<Vec<Value>>> {
        self.0.query(sql, params)
    }

    fn bytes_in_use(&self) -> Result<u64> {
        self.0.bytes_in_use()
    }

    fn reclaim(&self) -> Result<bool> {
        Ok(true)
    }

    fn transaction(&self, _: &mut dyn FnMut(&mut dyn Transaction) -> Result<()>) -> Result<()> {
        Ok(())
    }
}

struct Mounted {
    disk: Arc<Disk>,
    process: &'static Process,
}

impl Mounted {
    fn ailment(&self) -> Option<Ailment> {
        self.disk.state.lock().ailment.filter(|&(_, end)| now() < end).map(|(ailment, _)| ailment)
    }

    /// Fails once the process is dead, and by `chance` while the disk is erratic.
    fn risk(&self, chance: f64) -> Result<()> {
        let is_unlucky = matches!(self.ailment(), Some(Ailment::Erratic)) && befalls(chance);
        if is_unlucky || self.process.is_dead() {
            return Err(Error::Failed("input/output error".to_owned()));
        }
        Ok(())
    }

    /// The wait on either side of the instant at which a commit takes effect.
    fn sync(&self) -> Result<()> {
        sleep(Duration::from_micros(draw(Purpose::DiskCommits, |rng| rng.random_range(100..4000))));
        let trap = self.disk.state.lock().trap.take_if(|_| befalls(0.2));
        if trap.is_some_and(|sprung| sprung.send(()).is_ok()) {
            self.process.kill();
        }
        self.risk(0.15)
    }
}

fn befalls(chance: f64) -> bool {
    draw(Purpose::DiskFaults, |rng| rng.random_bool(chance))
}

impl Database for Mounted {
    fn query(&self, sql: &'static str, params: &[Value]) -> Result<Vec<Vec<Value>>> {
        // A page that is not cached, which lets a commit come between two reads.
        let wait =
            |rng: &mut Generator| rng.random_bool(0.02).then(|| rng.random_range(100..10_000));
        if let Some(micros) = draw(Purpose::DiskReads, wait) {
            sleep(Duration::from_micros(micros));
        }
        self.risk(0.01)?;
        self.disk.database.query(sql, params)
    }

    fn bytes_in_use(&self) -> Result<u64> {
        self.disk.database.bytes_in_use()
    }

    fn reclaim(&self) -> Result<bool> {
        self.disk.database.reclaim()
    }

    fn transaction(&self, work: &mut dyn FnMut(&mut dyn Transaction) -> Result<()>) -> Result<()> {
        self.sync()?;
        let is_full = matches!(self.ailment(), Some(Ailment::Full));
        let mut statements = Vec::new();
        self.disk.database.transaction(&mut |transaction| {
            work(&mut Recorder { transaction, statements: &mut statements })?;
            if is_full && writes(&statements) { Err(Error::Full) } else { Ok(()) }
        })?;
        self.disk.state.lock().commits.push((now(), statements.into()));
        self.sync()
    }
}

struct Recorder<'a> {
    transaction: &'a mut dyn Transaction,
    statements: &'a mut Vec<Statement>,
}

impl Transaction for Recorder<'_> {
    fn execute(&mut self, sql: &'static str, params: &[Value]) -> Result<()> {
        self.transaction.execute(sql, params)?;
        self.statements.push(Statement::Execute(sql, params.to_vec()));
        Ok(())
    }

    fn query(&mut self, sql: &'static str, params: &[Value]) -> Result<Vec<Vec<Value>>> {
        self.transaction.query(sql, params)
    }

    fn define(&mut self, script: &'static str) -> Result<()> {
        self.transaction.define(script)?;
        self.statements.push(Statement::Define(script));
        Ok(())
    }
}
