//! Reads a history back: the bulk of it as a stream, the rest into memory.

use std::{
    borrow::Cow,
    collections::HashMap,
    fs::File,
    io::{BufRead, BufReader, Read},
    path::{Path, PathBuf},
};

use rayon::prelude::*;

use super::*;
use crate::Error;

const BLOCK: u64 = 16 << 20;

/// Everything in a history but its syncs, pushes and deliveries, of which there may be tens of millions.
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
    pub work: Vec<Work>,
    pub uploads: Vec<Upload>,
    pub pdus: Vec<Pdu>,
    pub sends: Vec<Sent>,
    pub joins: Vec<Join>,
    pub first_screens: Vec<FirstScreen>,
    pub probes: Vec<Probe>,
    pub published: Vec<Publish>,
    pub audits: Vec<Audit>,
    pub side_sent: Vec<SideSent>,
    pub side_shown: Vec<SideShown>,
    pub followed: Vec<Followed>,
    pub lags: Vec<Lag>,
    pub impersonations: Vec<Impersonation>,
    pub recoveries: Vec<Recovery>,
    pub spot_checks: Vec<SpotCheck>,
    pub untold: Vec<Untold>,
    sets: HashMap<Id, StoredSet>,
}

impl History {
    pub(crate) fn read(folder: &Path) -> Result<Self, Error> {
        let mut history = Self { folder: folder.to_owned(), ..Self::default() };
        let (mut runs, mut rooms) = (Vec::new(), Vec::new());
        let is_kept = |line: &str| !is_sighting(line) && !is_push(line);
        for_each_batch(folder, is_kept, |batch| {
            batch.into_iter().try_for_each(|record| {
                match record {
                    Record::Run(run) => runs.push(run),
                    Record::Room(room) => rooms.push(room),
                    Record::Machine(machine) => history.machines.push(machine),
                    Record::Server(server) => history.servers.push(server),
                    Record::KnownState(state) => history.known_states.push(state),
                    Record::Client(client) => history.clients.push(client),
                    Record::Phase(phase) => history.phases.push(phase),
                    Record::Fault(fault) => history.faults.push(fault),
                    Record::Usage(usage) => history.usage.push(usage),
                    Record::Work(work) => history.work.push(work),
                    Record::Upload(upload) => history.uploads.push(upload),
                    Record::StoredSet(set) => history.store(set),
                    Record::Pdu(pdu) => history.pdus.push(pdu),
                    Record::Sent(send) => history.sends.push(send),
                    Record::Join(join) => history.joins.push(join),
                    Record::FirstScreen(screen) => history.first_screens.push(screen),
                    Record::Probe(probe) => history.probes.push(probe),
                    Record::Publish(publish) => history.published.push(publish),
                    Record::Audit(audit) => history.audits.push(audit),
                    Record::SideSent(send) => history.side_sent.push(send),
                    Record::SideShown(sync) => history.side_shown.push(sync),
                    Record::Followed(sync) => history.followed.push(sync),
                    Record::Lag(lag) => history.lags.push(lag),
                    Record::Impersonation(it) => history.impersonations.push(it),
                    Record::Recovery(recovery) => history.recoveries.push(recovery),
                    Record::Untold(untold) => history.untold.push(untold),
                    Record::SpotCheck(check) => history.spot_checks.push(check),
                    Record::Synced(_) | Record::Push(_) | Record::Delivery(_) => {
                        return Err(Error::Malformed(
                            "a line is not as the recorder writes it".into(),
                        ));
                    }
                }
                Ok(())
            })
        })?;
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
        history.work.sort_by_key(|work| work.at);
        Ok(history)
    }

    /// Several machines may each have written the same set. A base is always written whole, so
    /// keeping the whole copy keeps every difference one step from its base.
    fn store(&mut self, set: StoredSet) {
        if set.base.is_none() || !self.sets.contains_key(&set.digest) {
            self.sets.insert(set.digest, set);
        }
    }

    /// Hands over the syncs and deliveries in the order written, many at a time.
    pub(crate) fn sightings(
        &self,
        take: impl FnMut(Vec<Record>) -> Result<(), Error>,
    ) -> Result<(), Error> {
        for_each_batch(&self.folder, is_sighting, take)
    }

    pub(crate) fn pushes(
        &self,
        mut take: impl FnMut(&Push) -> Result<(), Error>,
    ) -> Result<(), Error> {
        for_each_batch(&self.folder, is_push, |batch| {
            batch.iter().try_for_each(|record| match record {
                Record::Push(push) => take(push),
                _ => Ok(()),
            })
        })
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

fn is_sighting(line: &str) -> bool {
    line.starts_with(r#"{"synced":"#) || line.starts_with(r#"{"delivery":"#)
}

pub(super) fn is_push(line: &str) -> bool {
    line.starts_with(r#"{"push":"#)
}

pub(super) fn parse(line: &str) -> Result<Record, Error> {
    serde_json::from_str(line).map_err(|why| Error::Malformed(format!("{why} in {line:.200}")))
}

/// Parses each batch on every core.
fn for_each_batch(
    folder: &Path,
    wanted: fn(&str) -> bool,
    mut take: impl FnMut(Vec<Record>) -> Result<(), Error>,
) -> Result<(), Error> {
    for_each_block(&folder.join(FILE_NAME), |block| {
        take(block.par_lines().filter(|line| wanted(line)).map(parse).collect::<Result<_, _>>()?)
    })
}

/// Reads a file in blocks of whole lines.
pub(crate) fn for_each_block(
    path: &Path,
    mut take: impl FnMut(&str) -> Result<(), Error>,
) -> Result<(), Error> {
    let mut file = BufReader::new(File::open(path).map_err(Error::file(path))?);
    let mut block = Vec::new();
    loop {
        block.clear();
        let read = file.by_ref().take(BLOCK).read_to_end(&mut block);
        read.and_then(|_| file.read_until(b'\n', &mut block)).map_err(Error::file(path))?;
        if block.is_empty() {
            return Ok(());
        }
        take(str::from_utf8(&block).map_err(|why| Error::Malformed(why.to_string()))?)?;
    }
}
