//! From an event's hash to its number: the one index whose order is random.
//!
//! On disk, each new entry would cost a page. So the newest entries are only in memory, and are
//! worked out again from the hashes at a start. When there are too many, a *sweep* moves them to
//! the table `event_ids` in order, a few with each flush (journal/the-store.md).

use std::collections::{BTreeMap, BTreeSet};

use wade_graph::EventIndex;

use super::{RowCache, Table};
use crate::{
    Database, Result, Transaction,
    numbers::RoomNumber,
    parallel,
    value::{Row, params},
};

/// How many blocks of hashes a start reads at once.
const BLOCKS_AT_ONCE: u64 = 1024;

/// The first four bytes of a hash. Whoever finds an event by it must compare the rest.
pub(crate) type Fingerprint = i32;

pub(super) type Entry = (Fingerprint, RoomNumber, EventIndex);

pub(crate) fn fingerprint(hash: &[u8]) -> Fingerprint {
    Fingerprint::from_be_bytes(hash.first_chunk().copied().unwrap_or_default())
}

pub(crate) struct Ids {
    entries: BTreeSet<Entry>,
    /// How many events each room has.
    ends: BTreeMap<RoomNumber, u64>,
    /// How many entries a start would have to work out.
    pub(crate) unswept: u64,
    sweep: Option<Sweep>,
    /// Whether `event_ids` has anything.
    pub(crate) has_swept: bool,
}

#[derive(Clone)]
struct Sweep {
    from: Fingerprint,
    /// Once it is over, all events before these are on disk.
    ends: BTreeMap<RoomNumber, u64>,
    /// How many of those were unswept when it began.
    covers: u64,
}

/// What one flush has swept.
pub(crate) struct SweepStep {
    entries: Vec<Entry>,
    sweep: Sweep,
    /// Where the next begins, unless that was the last.
    next: Option<Fingerprint>,
}

impl SweepStep {
    pub(crate) fn fingerprints(&self) -> impl Iterator<Item = Fingerprint> {
        self.entries.iter().map(|entry| entry.0)
    }
}

impl Ids {
    /// It leaves the hashes that it reads in `cache`, since no event can be read without some.
    pub(crate) fn load(database: &dyn Database, cache: Option<&RowCache>) -> Result<Self> {
        let sql = "SELECT r.room, COALESCE(s.events, 0) FROM rooms r LEFT JOIN swept s ON s.room = r.room";
        let rooms = parallel::map(database, database.query(sql, &[])?, |row| {
            let (room, swept): (RoomNumber, u64) = Row::read(row)?;
            unswept_entries(database, cache, room, swept).map(|entries| (room, swept, entries))
        })?;
        let (mut entries, mut ends) = (Vec::new(), BTreeMap::new());
        for (room, swept, its) in rooms {
            ends.insert(room, its.last().map_or(swept, |entry| u64::from(entry.2.0) + 1));
            entries.extend(its);
        }
        entries.sort_unstable();
        let has_swept = !database.query("SELECT key FROM event_ids LIMIT 1", &[])?.is_empty();
        let unswept = entries.len() as u64;
        Ok(Self { entries: entries.into_iter().collect(), ends, unswept, sweep: None, has_swept })
    }

    pub(crate) fn add(&mut self, room: RoomNumber, index: u64, hash: &[u8]) {
        self.entries.insert((fingerprint(hash), room, EventIndex(index as u32)));
        self.ends.insert(room, index + 1);
        self.unswept += 1;
    }

    pub(crate) fn with(
        &self,
        wanted: Fingerprint,
    ) -> impl Iterator<Item = (RoomNumber, EventIndex)> {
        let from = self.entries.range((wanted, RoomNumber(0), EventIndex(0))..);
        from.take_while(move |entry| entry.0 == wanted).map(|&(_, room, index)| (room, index))
    }

    pub(crate) fn highest_room(&self) -> Option<RoomNumber> {
        self.ends.keys().next_back().copied()
    }

    /// Sweeps `count` entries, if a sweep is under way or more than `limit` call for one.
    pub(crate) fn sweep(
        &self,
        count: usize,
        limit: u64,
        to: &mut dyn Transaction,
    ) -> Result<Option<SweepStep>> {
        let begin =
            || Sweep { from: Fingerprint::MIN, ends: self.ends.clone(), covers: self.unswept };
        let Some(sweep) = self.sweep.clone().or_else(|| (self.unswept > limit).then(begin)) else {
            return Ok(None);
        };
        let mut ahead = self.entries.range((sweep.from, RoomNumber(0), EventIndex(0))..).copied();
        let entries = Vec::from_iter(ahead.by_ref().take(count));
        let row = |&(fingerprint, room, index): &Entry| {
            params![i64::from(fingerprint), room.key(index.0)]
        };
        let sql = "INSERT INTO event_ids VALUES (?1, ?2) ON CONFLICT DO NOTHING";
        to.execute_each(sql, &Vec::from_iter(entries.iter().map(row)))?;
        let next = ahead.next().map(|(fingerprint, ..)| fingerprint);
        for (&room, &events) in sweep.ends.iter().filter(|_| next.is_none()) {
            let sql = "INSERT INTO swept VALUES (?1, ?2) ON CONFLICT (room) DO UPDATE SET events = excluded.events";
            to.execute(sql, &[room.into(), events.into()])?;
        }
        Ok(Some(SweepStep { entries, sweep, next }))
    }

    /// Takes events out of the index on disk. It follows any sweep, which may have put them there.
    pub(crate) fn remove(entries: &BTreeSet<Entry>, to: &mut dyn Transaction) -> Result<()> {
        entries.iter().try_for_each(|&(fingerprint, room, index)| {
            let sql = "DELETE FROM event_ids WHERE fingerprint = ?1 AND key = ?2";
            to.execute(sql, &[i64::from(fingerprint).into(), room.key(index.0).into()])
        })
    }

    /// Their removal is on disk.
    pub(crate) fn removed(&mut self, entries: &BTreeSet<Entry>) {
        entries.iter().for_each(|entry| _ = self.entries.remove(entry));
    }

    /// The step is on disk.
    pub(crate) fn swept(&mut self, sweep_step: SweepStep) {
        for entry in &sweep_step.entries {
            self.entries.remove(entry);
        }
        let SweepStep { sweep, next, .. } = sweep_step;
        self.unswept -= if next.is_none() { sweep.covers } else { 0 };
        (self.sweep, self.has_swept) = (next.map(|from| Sweep { from, ..sweep }), true);
    }
}

/// Works out the entries of a room's events, from the block that has the first unswept one.
fn unswept_entries(
    database: &dyn Database,
    cache: Option<&RowCache>,
    room: RoomNumber,
    swept: u64,
) -> Result<Vec<Entry>> {
    let (layout, mut entries) = (Table::Hashes.layout(), Vec::new());
    let mut first = layout.block_of(swept);
    loop {
        let params = params![room, first, layout.last_block, BLOCKS_AT_ONCE];
        let rows = database.query(layout.forward, &params)?;
        let is_last = (rows.len() as u64) < BLOCKS_AT_ONCE;
        for row in rows {
            let (number, block): (u64, Vec<u8>) = Row::read(row)?;
            first = number + 1;
            layout.open(number, &block, |index, hash| {
                entries.push((fingerprint(hash), room, EventIndex(index as u32)));
            })?;
            if let Some(cache) = cache {
                cache.put(Table::Hashes, room, number, block);
            }
        }
        if is_last {
            return Ok(entries);
        }
    }
}
