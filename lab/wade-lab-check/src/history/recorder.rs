//! Writes a history from any number of threads.

use std::{
    collections::{HashSet, VecDeque},
    fs::File,
    io::{self, BufWriter, Write},
    path::Path,
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use serde_json::value::RawValue;

use super::{Clock, Id, IdSet, Lag, Pdu, Record, StoredSet, Time, difference};

/// Sets up to this size are written where they are used.
const LONGEST_LIST: usize = 32;
/// How many sets are kept to write others against: a few for each kind of large answer.
const BASES: usize = 16;
/// Timers are often late by less than this, and it is not recorded.
const PUNCTUAL: Duration = Duration::from_millis(100);

/// The writing end of a history. Clones share one file.
///
/// Recording never fails, so that observers need no error path: [`Recorder::finish`] reports the
/// first write that did.
#[derive(Clone)]
pub struct Recorder(Arc<Shared>);

struct Shared {
    clock: Clock,
    file: Mutex<io::Result<BufWriter<File>>>,
    pdus: Mutex<HashSet<Id>>,
    sets: Mutex<Sets>,
    listener: Box<dyn Fn(&Record) + Send + Sync>,
}

#[derive(Default)]
struct Sets {
    written: HashSet<Id>,
    bases: VecDeque<(Id, Arc<[Id]>)>,
}

impl Recorder {
    pub fn create(path: &Path, clock: Clock) -> io::Result<Self> {
        Self::overheard(path, clock, |_| {})
    }

    /// Also shows each record to `listener`, so that a runner can follow what others record.
    pub fn overheard(
        path: &Path,
        clock: Clock,
        listener: impl Fn(&Record) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let file = Mutex::new(Ok(BufWriter::with_capacity(1 << 20, File::create(path)?)));
        let (pdus, sets) = Default::default();
        Ok(Self(Arc::new(Shared { clock, file, pdus, sets, listener: Box::new(listener) })))
    }

    pub fn clock(&self) -> Clock {
        self.0.clock
    }

    pub fn now(&self) -> Time {
        self.0.clock.now()
    }

    pub fn record(&self, record: impl Into<Record>) {
        let record = record.into();
        (self.0.listener)(&record);
        let line = serde_json::to_vec(&record).map_err(io::Error::from).map(|mut line| {
            // A peer's JSON is kept as it came, and may be spread over lines.
            line.retain(|&byte| byte != b'\n');
            line.push(b'\n');
            line
        });
        let mut file = self.0.file.lock();
        if let Ok(writer) = &mut *file
            && let Err(error) = line.and_then(|line| writer.write_all(&line))
        {
            *file = Err(error);
        }
    }

    /// Notes that the lab is now doing what it had scheduled for `due`.
    pub fn on_schedule(&self, due: Time) {
        let at = self.now();
        if at > due + PUNCTUAL {
            self.record(Lag { due, at });
        }
    }

    /// Records an event in its federation form, unless it is recorded already.
    pub fn pdu(&self, id: Id, json: &RawValue) {
        if self.0.pdus.lock().insert(id) {
            self.record(Pdu(json.to_owned()));
        }
    }

    /// Whether [`Recorder::pdu`] has been given this event.
    pub fn has_pdu(&self, id: Id) -> bool {
        self.0.pdus.lock().contains(&id)
    }

    /// Makes a set to put in a record. A thousand equal answers cost the space of one.
    pub fn set(&self, ids: impl IntoIterator<Item = Id>) -> IdSet {
        let mut ids: Vec<Id> = ids.into_iter().collect();
        ids.sort_unstable();
        ids.dedup();
        if ids.len() <= LONGEST_LIST {
            return IdSet::Listed(ids);
        }
        let digest = Id::of_set(&ids);
        let bases = {
            let mut sets = self.0.sets.lock();
            if !sets.written.insert(digest) {
                return IdSet::Stored(digest);
            }
            sets.bases.clone()
        };
        let near = bases.iter().find_map(|(base, others)| {
            let limit = ids.len() / 8;
            let added: Vec<_> = difference(&ids, others).take(limit).collect();
            let removed: Vec<_> = difference(others, &ids).take(limit).collect();
            let near = added.len() + removed.len() < limit;
            near.then_some(StoredSet { digest, base: Some(*base), added, removed })
        });
        self.record(near.unwrap_or_else(|| {
            let mut sets = self.0.sets.lock();
            sets.bases.truncate(BASES - 1);
            sets.bases.push_front((digest, ids.as_slice().into()));
            StoredSet { digest, base: None, added: ids, removed: Vec::new() }
        }));
        IdSet::Stored(digest)
    }

    /// Writes out what is buffered, and says whether every record so far reached the file.
    pub fn finish(&self) -> io::Result<()> {
        match &mut *self.0.file.lock() {
            Ok(writer) => writer.flush(),
            Err(error) => Err(io::Error::new(error.kind(), error.to_string())),
        }
    }
}
