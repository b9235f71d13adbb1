//! Loading an export, with the verdicts and states that its notes give.

use std::{collections::BTreeMap, sync::Arc};

use ruma::{EventId, OwnedEventId, RoomId};
use serde_json::value::RawValue;
use wade_graph::{Edits, Entry, Event, Identity, RoomVersion, State, Unverified, escaping::escape};
use wade_store::{Store, rooms::Verdict};

use super::{End, Note, Place, StateChange, Unsigned};
use crate::{Error, Giver, History, Imported, Placement, Reception, Result, Room, RoomCopy, View};

const EVENTS_IN_A_PAGE: usize = 256;

/// Whether the first line of a file has a note.
pub(crate) fn is_export(line: &str) -> bool {
    let event: serde_json::Value = serde_json::from_str(&escape(line)).unwrap_or_default();
    event["unsigned"].get("org.riverbendcommons.export").is_some()
}

struct Reader {
    copy: RoomCopy,
    version: RoomVersion,
    /// The last that a line has given.
    state: State,
    imported: Imported,
    end: Option<End>,
}

/// The room appears only if its heads resolve to the state that was exported. This blocks.
pub(crate) fn read(
    store: &Store,
    identity: Arc<Identity>,
    (id, version): (&RoomId, RoomVersion),
    lines: impl Iterator<Item = Result<String>>,
) -> Result<Imported> {
    let copy = RoomCopy::begin(store, identity, id, version)?;
    let imported = Imported {
        room_id: id.to_owned(),
        events: 0,
        rejected: 0,
        joined_members: 0,
        history: Vec::new(),
    };
    let mut reader = Reader { copy, version, state: State::EMPTY, imported, end: None };
    let mut count = 0;
    for line in lines {
        count += 1;
        reader.add(&line?)?;
    }
    let Reader { mut copy, imported, end, .. } = reader;
    let End { lines, heads, digest } =
        end.ok_or_else(|| Error::invalid("the export's last line is missing"))?;
    let state = copy.set_heads(&heads)?;
    let (found, joined_members) = copy.digest_and_members(state)?;
    if found.0 != digest.as_bytes() {
        return Err(Error::invalid("the room's state would not be the one that was exported"));
    }
    if count != lines {
        return Err(Error::invalid(format!(
            "the export had {lines} lines, and this file has {count}"
        )));
    }
    copy.finish(&[], &BTreeMap::new())?;
    Ok(Imported { joined_members, ..imported })
}

impl Room {
    /// Shows the [history](Imported::history) of an export again, as far as the rules of backfill allow
    /// that without a peer. Says how many of its events are left to be fetched.
    pub async fn restore_history(&self, events: Vec<OwnedEventId>) -> Result<usize> {
        for participation in (1..=self.status().log_end.participation()).rev() {
            for page in events.rchunks(EVENTS_IN_A_PAGE) {
                let (events, ids) = (page.to_vec(), page.to_vec());
                if self.read(move |view| view.gap(participation)).await?.is_some() {
                    let was_attended =
                        self.read(move |view| view.was_attended(participation, &ids)).await?;
                    let history = History {
                        events,
                        giver: Giver::Store { was_attended },
                        ..History::default()
                    };
                    self.backfill(participation, history).await?;
                }
            }
        }
        let count_the_rest = move |view: &View| {
            events.iter().try_fold(0, |count, id| {
                let row = view.find(id)?.map(|event| view.log_entry(event.index)).transpose()?;
                Ok(count + usize::from(row.flatten().is_none()))
            })
        };
        self.read(count_the_rest).await
    }
}

impl Reader {
    fn add(&mut self, line: &str) -> Result<()> {
        if self.end.is_some() {
            return Err(Error::invalid("this comes after the export's last line"));
        }
        // A note can be far larger than an event may be.
        let line = escape(line);
        let mut fields: BTreeMap<String, &RawValue> =
            serde_json::from_str(&line).map_err(Error::invalid)?;
        let unsigned =
            fields.remove("unsigned").map(|it| serde_json::from_str::<Unsigned>(it.get()));
        let note = unsigned.transpose().map_err(Error::invalid)?.and_then(|it| it.note);
        let mut note = note.ok_or_else(|| Error::invalid("the event lacks the export's note"))?;
        let json = serde_json::value::to_raw_value(&fields).map_err(Error::invalid)?;
        let event = self.store(Unverified::parse(self.version, &json)?, note.rejected)?;
        if note.in_force {
            self.copy.enforce_redaction(&event)?;
        }
        self.imported.history.extend(note.fetched.then(|| event.id().to_owned()));
        self.end = note.end.take();
        note.place.map_or(Ok(()), |place| self.place(&event, place, note))
    }

    fn store(&mut self, event: Unverified, is_rejected: bool) -> Result<Arc<Event>> {
        if event.room_id() != self.imported.room_id {
            return Err(Error::invalid("the event is of another room"));
        } else if let Some(known) = self.copy.find(event.id())? {
            return Ok(known);
        }
        self.imported.events += 1;
        self.imported.rejected += u64::from(is_rejected);
        Ok(self
            .copy
            .store(event, if is_rejected { Verdict::Rejected } else { Verdict::Accepted })?
            .0)
    }

    fn place(&mut self, event: &Event, place: Place, note: Note) -> Result<()> {
        if self.copy.has_place(event.id())? {
            return Err(Error::invalid("the event has had its place already"));
        }
        let (state_after, replaces) = match note.state_after {
            Some(change) => {
                (self.change(change)?, note.replaces.map(|id| self.entry(&id)).transpose()?)
            }
            None => self.copy.derive(event, note.rejected)?,
        };
        let reception = match place {
            Place::Live => Reception::Live(None),
            Place::History => Reception::Backfilled,
            Place::Hidden => Reception::SoftFailed,
        };
        self.copy.append(event, Placement { reception, state_after, replaces })
    }

    fn change(&mut self, StateChange { set, unset }: StateChange) -> Result<State> {
        let mut edits = Edits::new();
        let all = set
            .iter()
            .map(|id: &OwnedEventId| (id, true))
            .chain(unset.iter().map(|id| (id, false)));
        for (id, is_set) in all {
            let entry = self.entry(id)?;
            edits.insert(entry.slot, is_set.then_some(entry));
        }
        self.state = self.copy.edit_state(self.state, edits)?;
        Ok(self.state)
    }

    fn entry(&mut self, id: &EventId) -> Result<Entry> {
        let entry = self.copy.find(id)?.and_then(|event| event.entry());
        entry.ok_or_else(|| Error::invalid(format!("no earlier line has the state event {id}")))
    }
}
