//! Finding an event by its hash: in the index in memory, and then in that on disk.

use std::collections::BTreeSet;

use wade_graph::{EventHash, EventIndex};

use crate::{
    Result, Store,
    numbers::{RoomNumber, index_of},
    tables::{Query, Table, fingerprint},
    value::{Row, pack, params, unpack},
};

impl Store {
    /// The event's number, if the room holds it.
    pub fn index_of(&self, room: RoomNumber, hash: EventHash) -> Result<Option<EventIndex>> {
        let has_it = |candidates: Vec<(RoomNumber, EventIndex)>| {
            for (_, index) in candidates.into_iter().filter(|candidate| candidate.0 == room) {
                if self
                    .record(Table::Hashes, room, index.0.into())?
                    .is_some_and(|its| its == hash.0)
                {
                    self.hashes.insert((room, index), hash);
                    return Ok(Some(index));
                }
            }
            Ok(None)
        };
        let (unswept, has_swept) = self.unswept_like(hash)?;
        match has_it(unswept)? {
            None if has_swept => has_it(self.swept_like(hash)?),
            found => Ok(found),
        }
    }

    /// The rooms that may hold the event.
    pub fn rooms_with_event(&self, hash: EventHash) -> Result<BTreeSet<RoomNumber>> {
        Ok(self.events_like(&[hash])?.into_iter().flatten().map(|(room, _)| room).collect())
    }

    /// For each hash, every event that may have it. They share one round trip.
    pub(crate) fn events_like(
        &self,
        hashes: &[EventHash],
    ) -> Result<Vec<BTreeSet<(RoomNumber, EventIndex)>>> {
        let (mut found, mut each) = (Vec::new(), Vec::new());
        for (at, &hash) in (0_u32..).zip(hashes) {
            let (unswept, has_swept) = self.unswept_like(hash)?;
            found.push(BTreeSet::from_iter(unswept));
            each.extend(has_swept.then(|| params![i64::from(fingerprint(&hash.0)), at]));
        }
        let sql = "SELECT ?2, key FROM event_ids WHERE fingerprint = ?1";
        for row in self.database.query_each(sql, &each)? {
            let (at, key): (u32, u64) = Row::read(row)?;
            found[at as usize].insert((RoomNumber::of_key(key), index_of(key)));
        }
        Ok(found)
    }

    fn unswept_like(&self, hash: EventHash) -> Result<(Vec<(RoomNumber, EventIndex)>, bool)> {
        self.remembered(|memory| {
            (memory.ids.with(fingerprint(&hash.0)).collect(), memory.ids.has_swept)
        })
    }

    fn swept_like(&self, hash: EventHash) -> Result<Vec<(RoomNumber, EventIndex)>> {
        let sql = "SELECT key FROM event_ids WHERE fingerprint = ?1";
        let read = || self.values::<u64>(sql, params![i64::from(fingerprint(&hash.0))]);
        // The writer looks for each new event several times, and finds nothing.
        let keys = match self.remembered(|memory| memory.cache.clone())? {
            Some(cache) => {
                let read = || Ok(read()?.iter().map(pack).collect());
                let keys = cache.answer(Query::Swept(fingerprint(&hash.0)), read)?;
                keys.iter().map(|key| unpack(key)).collect::<Result<_>>()?
            }
            None => read()?,
        };
        Ok(keys.into_iter().map(|key| (RoomNumber::of_key(key), index_of(key))).collect())
    }

    /// The highest number of a room that is listed, has any events or has been purged.
    pub fn highest_room_in_use(&self) -> Result<Option<RoomNumber>> {
        let unflushed = self.remembered(|memory| memory.ids.highest_room())?;
        let sql = "SELECT (SELECT MAX(key) FROM events), (SELECT MAX(room) FROM rooms),
                       (SELECT MAX(room) FROM purged_rooms)";
        let (key, listed, purged): (Option<u64>, _, _) =
            self.row(sql, params![])?.unwrap_or_default();
        let flushed = key.map(RoomNumber::of_key);
        Ok(unflushed.max(flushed).max(listed).max(purged))
    }
}
