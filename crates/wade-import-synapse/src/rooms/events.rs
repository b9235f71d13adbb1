//! Storing one room's events, each after its auth events and with Synapse's verdict.

use std::{collections::HashSet, sync::Arc};

use ruma::{EventId, OwnedEventId, RoomId};
use serde::Deserialize;
use serde_json::value::RawValue;
use wade_graph::{Event, RoomVersion, Unverified};
use wade_rooms::RoomCopy;
use wade_store::{Value, rooms::Verdict};

use crate::{
    Error, Result,
    source::{Json, Row, Source},
    steps::leave,
};

/// How many of one room's events are named in the report. The rest are counted.
const MOST_NOTES: usize = 1000;

/// The start of a query for [`EventRow`]s, in which `e` is the table `events`.
pub(super) const SELECT: &str = "SELECT e.event_id, e.stream_ordering, e.topological_ordering,
        j.json, j.internal_metadata, r.event_id IS NOT NULL, g.state_group
    FROM events e JOIN event_json j ON j.event_id = e.event_id
    LEFT JOIN rejections r ON r.event_id = e.event_id
    LEFT JOIN event_to_state_groups g ON g.event_id = e.event_id";

pub(super) struct EventRow {
    pub id: OwnedEventId,
    /// Negative for an event that was backfilled.
    pub stream_ordering: i64,
    pub depth: i64,
    pub json: String,
    pub metadata: Metadata,
    pub is_rejected: bool,
    /// That of the state after it.
    pub state_group: Option<i64>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub(super) struct Metadata {
    pub soft_failed: bool,
    /// An invite or a knock from outside the room's graph, or its end.
    pub out_of_band_membership: bool,
    /// Set on a peer's join, leave or knock that Synapse was to pass on.
    pub send_on_behalf_of: Option<String>,
}

impl Row for EventRow {
    fn read(values: Vec<Value>) -> Result<Self> {
        let (id, stream_ordering, depth, json, Json(metadata), is_rejected, state_group) =
            Row::read(values)?;
        Ok(Self { id, stream_ordering, depth, json, metadata, is_rejected, state_group })
    }
}

pub(super) struct Events<'a> {
    pub source: &'a Source,
    pub room: RoomCopy,
    pub room_id: &'a RoomId,
    version: RoomVersion,
    stored: u64,
    /// The state events that cannot be stored, so that whatever cites them fails at once.
    lost: HashSet<OwnedEventId>,
    /// They wait for the room's last commit, so that a room that is begun again has each once.
    notes: Vec<Note>,
    unnoted: u64,
}

enum Note {
    LeftBehind { id: OwnedEventId, reason: &'static str, detail: String },
    AcceptedAllTheSame { id: OwnedEventId, objection: String },
}

impl<'a> Events<'a> {
    pub(super) fn new(
        source: &'a Source,
        room: RoomCopy,
        room_id: &'a RoomId,
        version: RoomVersion,
    ) -> Self {
        let (lost, notes) = Default::default();
        Self { source, room, room_id, version, stored: 0, lost, notes, unnoted: 0 }
    }

    /// The stored event, or `None` if it is left behind.
    pub(super) fn store(&mut self, row: &EventRow) -> Result<Option<Arc<Event>>> {
        self.find_or_store(&row.id, Some(row))
    }

    /// [`Self::store`] for an event that a state names.
    pub(super) fn fetch(&mut self, id: &EventId) -> Result<Option<Arc<Event>>> {
        self.find_or_store(id, None)
    }

    /// An auth chain can be as long as the room's history, so this does not recurse.
    fn find_or_store(
        &mut self,
        id: &EventId,
        row: Option<&EventRow>,
    ) -> Result<Option<Arc<Event>>> {
        let (mut wanted, mut found) = (vec![id.to_owned()], None);
        while let Some(next) = wanted.pop() {
            found = self.room.find(&next)?;
            if found.is_some() || self.lost.contains(&next) {
                continue;
            }
            let is_first = next == id;
            match self.try_to_store(&next, row.filter(|_| is_first)) {
                Ok(Ok(event)) => found = Some(event),
                Ok(Err(missing)) => wanted.extend([next].into_iter().chain(missing)),
                Err(Error::Unfit { reason, detail }) => {
                    self.lost.extend((row.is_none() || !is_first).then(|| next.clone()));
                    // A state event fails in the timeline, and again when the next state names it.
                    if !matches!(self.notes.last(), Some(Note::LeftBehind { id, .. }) if *id == next)
                    {
                        self.note(Note::LeftBehind { id: next, reason, detail });
                    }
                }
                Err(error) => return Err(error),
            }
        }
        Ok(found)
    }

    /// Stores the event, or else gives the auth events that must be stored first.
    fn try_to_store(
        &mut self,
        id: &EventId,
        row: Option<&EventRow>,
    ) -> Result<Result<Arc<Event>, Vec<OwnedEventId>>> {
        let Some(EventRow { json, is_rejected, .. }) = row else {
            let row =
                self.source.first(&format!("{SELECT} WHERE e.event_id = $1"), &[id.into()])?;
            let row = row.ok_or_else(|| Error::unfit("Synapse names them and lacks them", ""))?;
            return self.try_to_store(id, Some(&row));
        };
        let json: &RawValue = serde_json::from_str(json)?;
        let event = Unverified::parse(self.version, json).map_err(Error::malformed)?;
        if event.id() != id {
            return Err(Error::malformed("its ID is not its hash"));
        }
        let missing = self.room.missing_auth_events(event.claimed())?;
        if let Some(lost) = missing.iter().find(|id| self.lost.contains(*id)) {
            return Err(Error::unfit("an auth event is left behind", lost));
        } else if !missing.is_empty() {
            return Ok(Err(missing));
        }
        let verdict = if *is_rejected { Verdict::Rejected } else { Verdict::Accepted };
        let (event, objection) = self.room.store(event, verdict)?;
        if let Some(objection) = objection.map(|it| it.to_string()) {
            self.note(Note::AcceptedAllTheSame { id: id.to_owned(), objection });
        }
        self.stored += 1;
        Ok(Ok(event))
    }

    fn note(&mut self, note: Note) {
        if self.notes.len() < MOST_NOTES { self.notes.push(note) } else { self.unnoted += 1 }
    }

    /// Gives the room with the notes in its batch, and how many events it has.
    pub(super) fn finish(mut self) -> (RoomCopy, u64) {
        let (batch, room) = (self.room.batch(), self.room_id);
        for note in self.notes {
            match note {
                Note::LeftBehind { id, reason, detail } => {
                    leave(batch, "events", reason, &format!("{id} in {room}"), &detail);
                }
                Note::AcceptedAllTheSame { id, objection } => batch.add_import_note(
                    "events kept as accepted, though a server that joins now may reject them",
                    &format!("{id} in {room} ({})", objection.escape_debug()),
                ),
            }
        }
        if self.unnoted > 0 {
            let subject = format!("{} more in {room}", self.unnoted);
            batch.add_import_note("events that are noted here only in part", &subject);
        }
        (self.room, self.stored)
    }
}
