//! A running tally of which events were made and who has had them.
//!
//! It tells the runner when the servers have caught up and what to ask them for. It judges
//! nothing: that is the checker's work, from the history alone.

use std::collections::{HashMap, HashSet};

use parking_lot::Mutex;
use roaring::RoaringBitmap;
use ruma::{room_version_rules::RoomVersionRules, signatures::reference_hash};
use serde::{Deserialize, Serialize};
use wade_lab_check::history::{Id, Record, Time};
use wade_lab_faults::HostId;

use crate::plan::Cast;

/// An event that must reach the room.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Made {
    pub(crate) id: Id,
    pub(crate) due: Time,
    pub(crate) by: Maker,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Maker {
    RealServer,
    StandIn,
}

/// For each server, the events that it is owed and has not shown.
pub(crate) type Unseen = HashMap<HostId, HashSet<Id>>;

pub(crate) struct Ledger {
    hosts: HashMap<String, HostId>,
    rules: RoomVersionRules,
    book: Mutex<Book>,
}

#[derive(Default)]
struct Book {
    numbers: HashMap<Id, u32>,
    numbered: Vec<Id>,
    /// A history has only short names, and a server must be asked by the whole ID.
    event_ids: HashMap<Id, String>,
    made: Vec<Made>,
    sent_by: HashMap<HostId, Vec<Id>>,
    had: HashMap<HostId, RoaringBitmap>,
    /// Those of `had` that a sync showed.
    synced: HashMap<HostId, RoaringBitmap>,
    /// The token of the last sync that was `limited`, or that showed the room anew.
    last_gaps: HashMap<HostId, String>,
    /// What was sent by a server that then lost its disk.
    at_risk: Vec<(HostId, Id)>,
}

impl Ledger {
    pub(crate) fn new(cast: &Cast, rules: RoomVersionRules) -> Self {
        let hosts = cast.all().map(|part| (part.name.to_string(), part.id)).collect();
        Self { hosts, rules, book: Mutex::default() }
    }

    /// A real server returned this ID to its user.
    pub(crate) fn sent(&self, server: HostId, event_id: &str, due: Time) {
        let mut book = self.book.lock();
        let id = book.learn(event_id);
        book.made.push(Made { id, due, by: Maker::RealServer });
        book.sent_by.entry(server).or_default().push(id);
    }

    /// A server has lost its disk, or the last of what it wrote there.
    pub(crate) fn note_lost_disk(&self, server: HostId) {
        let mut book = self.book.lock();
        let sent = book.sent_by.remove(&server).unwrap_or_default();
        book.at_risk.extend(sent.into_iter().map(|id| (server, id)));
    }

    /// Those events of lost disks that no other server has had so far.
    pub(crate) fn likely_lost(&self) -> Vec<Id> {
        let book = self.book.lock();
        let has_spread = |origin: HostId, id| {
            let mut others = book.had.iter().filter(|&(&server, _)| server != origin);
            book.numbers.get(id).is_some_and(|&number| others.any(|(_, had)| had.contains(number)))
        };
        let lost = book.at_risk.iter().filter(|(origin, id)| !has_spread(*origin, id));
        lost.map(|&(_, id)| id).collect()
    }

    /// A join is for its resident to pass on.
    pub(crate) fn joined(&self, id: Id, due: Time, resident: Maker) {
        self.book.lock().made.push(Made { id, due, by: resident });
    }

    /// No timeline need show these events.
    pub(crate) fn stop_awaiting(&self, events: &[Id]) {
        let events: HashSet<_> = events.iter().collect();
        self.book.lock().made.retain(|made| !events.contains(&made.id));
    }

    /// A real server showed these in a sync.
    pub(crate) fn shown<'a>(&self, server: HostId, event_ids: impl IntoIterator<Item = &'a str>) {
        let mut book = self.book.lock();
        let ids: Vec<_> = event_ids.into_iter().map(|event_id| book.learn(event_id)).collect();
        let numbers = book.credit(server, ids);
        book.synced.entry(server).or_default().extend(numbers);
    }

    /// The sync that gave `next_batch` sent its client to `/messages` for all that came before.
    pub(crate) fn note_gap(&self, server: HostId, next_batch: &str) {
        self.book.lock().last_gaps.insert(server, next_batch.to_owned());
    }

    pub(crate) fn last_gap(&self, server: HostId) -> Option<String> {
        self.book.lock().last_gaps.get(&server).cloned()
    }

    pub(crate) fn synced_count(&self, server: HostId) -> u64 {
        self.book.lock().synced.get(&server).map_or(0, RoaringBitmap::len)
    }

    pub(crate) fn has_more_than_it_synced(&self, server: HostId) -> bool {
        let book = self.book.lock();
        book.had.get(&server) != book.synced.get(&server)
    }

    /// A real server served these to a peer.
    pub(crate) fn served(&self, server: HostId, events: &HashSet<Id>) {
        self.book.lock().credit(server, events.iter().copied());
    }

    pub(crate) fn has_had(&self, server: HostId, event: Id) -> bool {
        let book = self.book.lock();
        book.is_among(book.had.get(&server), event)
    }

    pub(crate) fn has_synced(&self, server: HostId, event: Id) -> bool {
        let book = self.book.lock();
        book.is_among(book.synced.get(&server), event)
    }

    /// [`Self::unseen`], as a server can be asked for them.
    pub(crate) fn unseen_ids(&self, server: HostId, owed: &RoaringBitmap) -> Vec<String> {
        self.whole_ids(self.unseen(server, owed))
    }

    /// Those that this machine knows.
    pub(crate) fn whole_ids(&self, events: impl IntoIterator<Item = Id>) -> Vec<String> {
        let book = self.book.lock();
        events.into_iter().filter_map(|id| book.event_ids.get(&id).cloned()).collect()
    }

    /// Those of `events` whose whole ID only another machine has seen.
    pub(crate) fn without_whole_ids(&self, events: &[Made]) -> Vec<Id> {
        let book = self.book.lock();
        events.iter().map(|made| made.id).filter(|id| !book.event_ids.contains_key(id)).collect()
    }

    pub(crate) fn learn(&self, event_ids: &[String]) {
        let mut book = self.book.lock();
        event_ids.iter().for_each(|event_id| _ = book.learn(event_id));
    }

    /// Follows the stand-ins, which write to the history by themselves.
    pub(crate) fn overhear(&self, record: &Record) {
        match record {
            Record::Publish(it) => {
                self.book.lock().made.push(Made { id: it.event, due: it.due, by: Maker::StandIn });
            }
            Record::Delivery(it) => {
                self.book.lock().credit(self.hosts[&it.to], it.events.iter().copied());
            }
            // So that the audit asks every server for it.
            Record::Impersonation(it) => _ = self.book.lock().learn(&it.event_id),
            Record::Pdu(it) => {
                if let Ok(pdu) = serde_json::from_str(it.0.get())
                    && let Ok(hash) = reference_hash(&pdu, &self.rules)
                {
                    self.book.lock().learn(&format!("${hash}"));
                }
            }
            _ => {}
        }
    }

    pub(crate) fn made(&self) -> Vec<Made> {
        self.made_after(0)
    }

    pub(crate) fn made_after(&self, count: usize) -> Vec<Made> {
        self.book.lock().made.get(count..).unwrap_or_default().to_vec()
    }

    pub(crate) fn made_count(&self) -> usize {
        self.book.lock().made.len()
    }

    /// Every event that was made or seen here.
    pub(crate) fn event_ids(&self) -> Vec<String> {
        self.book.lock().event_ids.values().cloned().collect()
    }

    /// Numbers a set of events, to be asked about by [`Ledger::lacks`].
    pub(crate) fn set<'a>(&self, events: impl IntoIterator<Item = &'a Made>) -> RoaringBitmap {
        let mut book = self.book.lock();
        events.into_iter().map(|made| book.number(made.id)).collect()
    }

    pub(crate) fn unseen(&self, server: HostId, owed: &RoaringBitmap) -> HashSet<Id> {
        let book = self.book.lock();
        let unseen = book.had.get(&server).map_or_else(|| owed.clone(), |had| owed - had);
        unseen.iter().map(|number| book.numbered[number as usize]).collect()
    }

    pub(crate) fn lacks(&self, server: HostId, owed: &RoaringBitmap) -> u64 {
        self.book.lock().had.get(&server).map_or(owed.len(), |had| owed.difference_len(had))
    }
}

impl Book {
    fn learn(&mut self, event_id: &str) -> Id {
        let id = Id::of(event_id);
        self.event_ids.entry(id).or_insert_with(|| event_id.to_owned());
        id
    }

    fn number(&mut self, id: Id) -> u32 {
        *self.numbers.entry(id).or_insert_with(|| {
            self.numbered.push(id);
            self.numbered.len() as u32 - 1
        })
    }

    fn is_among(&self, set: Option<&RoaringBitmap>, id: Id) -> bool {
        set.zip(self.numbers.get(&id)).is_some_and(|(set, &number)| set.contains(number))
    }

    /// Returns their numbers.
    fn credit(&mut self, server: HostId, ids: impl IntoIterator<Item = Id>) -> Vec<u32> {
        let numbers: Vec<_> = ids.into_iter().map(|id| self.number(id)).collect();
        self.had.entry(server).or_default().extend(&numbers);
        numbers
    }
}
