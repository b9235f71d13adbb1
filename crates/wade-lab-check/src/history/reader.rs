//! Reads a history back: the bulk of it as a stream, the rest into memory.

use std::{
    borrow::Cow,
    collections::HashMap,
    fs::File,
    io::{BufRead, BufReader},
    path::{Path, PathBuf},
};

use super::*;
use crate::Error;

/// Everything in a history but its syncs and deliveries, of which there may be tens of millions.
#[derive(Default)]
pub(crate) struct History {
    pub folder: PathBuf,
    pub run: Run,
    pub room: Room,
    pub machines: Vec<Machine>,
    pub servers: Vec<Server>,
    pub known_states: Vec<KnownState>,
    pub clients: Vec<Client>,
    pub phases: Vec<Phase>,
    pub faults: Vec<Fault>,
    pub usage: Vec<Usage>,
    pub uploads: Vec<Upload>,
    pub pdus: Vec<Pdu>,
    pub sends: Vec<Sent>,
    pub joins: Vec<Join>,
    pub probes: Vec<Probe>,
    pub published: Vec<Publish>,
    pub pushes: Vec<Push>,
    pub audits: Vec<Audit>,
    pub side_sent: Vec<SideSent>,
    pub side_shown: Vec<SideShown>,
    sets: HashMap<Id, StoredSet>,
}

impl History {
    pub(crate) fn read(folder: &Path) -> Result<Self, Error> {
        let mut history = Self { folder: folder.to_owned(), ..Self::default() };
        let (mut runs, mut rooms) = (Vec::new(), Vec::new());
        for record in records(folder, |line| !is_bulk(line))? {
            match record? {
                Record::Run(run) => runs.push(run),
                Record::Room(room) => rooms.push(room),
                Record::Machine(machine) => history.machines.push(machine),
                Record::Server(server) => history.servers.push(server),
                Record::KnownState(state) => history.known_states.push(state),
                Record::Client(client) => history.clients.push(client),
                Record::Phase(phase) => history.phases.push(phase),
                Record::Fault(fault) => history.faults.push(fault),
                Record::Usage(usage) => history.usage.push(usage),
                Record::Upload(upload) => history.uploads.push(upload),
                Record::StoredSet(set) => history.store(set),
                Record::Pdu(pdu) => history.pdus.push(pdu),
                Record::Sent(send) => history.sends.push(send),
                Record::Join(join) => history.joins.push(join),
                Record::Probe(probe) => history.probes.push(probe),
                Record::Publish(publish) => history.published.push(publish),
                Record::Push(push) => history.pushes.push(push),
                Record::Audit(audit) => history.audits.push(audit),
                Record::SideSent(send) => history.side_sent.push(send),
                Record::SideShown(sync) => history.side_shown.push(sync),
                Record::Synced(_) | Record::Delivery(_) => {
                    return Err(Error::Malformed("a line is not as the recorder writes it".into()));
                }
            }
        }
        let (Ok([run]), Ok([room])) = (<[_; 1]>::try_from(runs), <[_; 1]>::try_from(rooms)) else {
            return Err(Error::Malformed("it needs exactly one run and one room".into()));
        };
        (history.run, history.room) = (run, room);
        history.sends.sort_by_key(|send| send.sent);
        history.joins.sort_by_key(|join| join.done);
        history.probes.sort_by_key(|probe| probe.done);
        history.audits.sort_by_key(|audit| audit.at);
        history.faults.sort_by_key(|fault| fault.from);
        history.usage.sort_by_key(|usage| usage.at);
        Ok(history)
    }

    /// Several machines may each have written the same set. A base is always written whole, so
    /// keeping the whole copy keeps every difference one step from its base.
    fn store(&mut self, set: StoredSet) {
        if set.base.is_none() || !self.sets.contains_key(&set.digest) {
            self.sets.insert(set.digest, set);
        }
    }

    /// The syncs and deliveries, in the order written.
    pub(crate) fn bulk(&self) -> Result<impl Iterator<Item = Result<Record, Error>>, Error> {
        records(&self.folder, is_bulk)
    }

    pub(crate) fn expand<'a>(&'a self, set: &'a IdSet) -> Result<Cow<'a, [Id]>, Error> {
        let stored = |digest: &Id| {
            self.sets.get(digest).ok_or_else(|| Error::Malformed(format!("no set {digest}")))
        };
        let set = match set {
            IdSet::Listed(ids) => return Ok(ids.into()),
            IdSet::Stored(digest) => stored(digest)?,
        };
        let Some(base) = &set.base else { return Ok((&set.added).into()) };
        let kept = difference(&stored(base)?.added, &set.removed);
        Ok(kept.chain(set.added.iter().copied()).collect())
    }

    pub(crate) fn start_of(&self, stage: Stage) -> Option<Time> {
        self.phases.iter().filter(|phase| phase.stage == stage).map(|phase| phase.at).min()
    }
}

fn is_bulk(line: &str) -> bool {
    line.starts_with(r#"{"synced":"#) || line.starts_with(r#"{"delivery":"#)
}

fn records(
    folder: &Path,
    wanted: fn(&str) -> bool,
) -> Result<impl Iterator<Item = Result<Record, Error>> + use<>, Error> {
    let lines = lines(&folder.join(FILE_NAME))?.zip(1_u64..);
    Ok(lines.filter(move |(line, _)| line.as_deref().map_or(true, wanted)).map(|(line, number)| {
        serde_json::from_str(&line?)
            .map_err(|error| Error::Malformed(format!("line {number}: {error}")))
    }))
}

pub(crate) fn lines(
    path: &Path,
) -> Result<impl Iterator<Item = Result<String, Error>> + use<>, Error> {
    let path = path.to_owned();
    let file = File::open(&path).map_err(Error::file(&path))?;
    Ok(BufReader::with_capacity(1 << 20, file)
        .lines()
        .map(move |line| line.map_err(Error::file(&path))))
}
