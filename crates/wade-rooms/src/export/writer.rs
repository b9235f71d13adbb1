//! Writing a room out, in the order of its log. Each event comes after those that it needs.

use std::{io::Write, sync::Arc};

use roaring::RoaringBitmap;
use ruma::{api::Direction, events::StateEventType, serde::Base64};
use wade_graph::{Event, EventIndex, Graph, Prefix, State, escaping::unescape};
use wade_store::rooms::{Display, LogIndex, LogRow};

use super::{End, Note, Place, StateChange, Unsigned};
use crate::{Error, Result, View, is_dummy};

const ROWS_AT_ONCE: usize = 128;

struct Writer<'a> {
    view: &'a View,
    out: &'a mut dyn Write,
    written: RoaringBitmap,
    placed: RoaringBitmap,
    /// The redactions that have been applied, and whose lines have yet to say so.
    in_force: RoaringBitmap,
    state: State,
    has_live_events: bool,
    lines: u64,
}

impl View {
    /// Writes all that is held of the room, without what has been redacted or has expired, and says
    /// how many events that is. This blocks.
    pub fn export(&self, out: &mut dyn Write) -> Result<u64> {
        let status = self.status();
        let current =
            status.state.full().filter(|_| status.is_steady).ok_or(Error::PartialState)?;
        if status.catching_up.is_some() {
            return Err(Error::CatchingUp);
        }
        let create = status.state.event(self, StateEventType::RoomCreate)?;
        let create = create.ok_or_else(|| Error::invalid("the room has no create event"))?;
        let [written, placed, in_force] = Default::default();
        let mut writer = Writer {
            view: self,
            out,
            written,
            placed,
            in_force,
            state: State::EMPTY,
            has_live_events: false,
            lines: 0,
        };
        writer.write(&create, Note::default())?;

        let mut rest = status.horizon.shown_from..status.log_end;
        while let rows = self.store().log(
            self.number(),
            rest.clone(),
            Direction::Forward,
            Display::Hidden,
            ROWS_AT_ONCE,
        )? && let Some(last) = rows.last()
        {
            rest.start = last.log_index.next();
            self.preload(rows.iter().map(|row| row.event))?;
            rows.into_iter().try_for_each(|row| writer.place(row).map(drop))?;
        }
        // A head may have expired from the log, or be only a guess.
        for &head in &status.heads {
            let (log_index, display) = (status.log_end, Display::Hidden);
            if !writer.place(LogRow { log_index, event: head, display, state: status.state })? {
                return Err(Error::invalid(
                    "the state at one of the room's newest events is not known yet",
                ));
            }
        }
        while let Some(redaction) = writer.in_force.min() {
            let redaction = self.event(EventIndex(redaction))?;
            if writer.write_auth_chain(&redaction)? {
                writer.write(&redaction, Note::default())?;
            }
            writer.in_force.remove(redaction.index.0);
        }
        let digest = Base64::new(current.state().digest(self)?.0.to_vec());
        let end = Some(End { lines: writer.lines + 1, heads: self.head_ids(usize::MAX)?, digest });
        writer.write(&create, Note { end, ..Note::default() })?;
        Ok(writer.written.len())
    }
}

impl Writer<'_> {
    /// Says whether the row's event has a place now. One that has none is still written, if it can be.
    fn place(&mut self, row: LogRow) -> Result<bool> {
        if self.placed.contains(row.event.0) {
            return Ok(true);
        }
        let (view, event) = (self.view, self.view.event(row.event)?);
        if !self.write_auth_chain(&event)? {
            return Ok(false);
        }
        let meta = view.meta(row.event)?;
        let is_history = row.log_index < LogIndex::start_of(row.log_index.participation());
        let place = match row.display {
            Display::Live | Display::Late => Place::Live,
            Display::Quiet if is_history || !self.has_live_events => Place::History,
            Display::Quiet => Place::Live,
            // A dummy event is hidden wherever it is, and still counts.
            Display::Hidden if is_dummy(&event) && !is_history => Place::Live,
            Display::Hidden => Place::Hidden,
        };
        let mut note = Note { place: Some(place), ..Note::default() };
        let before = meta.state_for_reading().known().and_then(|it| it.full());
        let after = meta.state_after_for_reading().and_then(|it| it.full());
        if let (Some(before), Some(after)) = (before, after) {
            let replaced =
                event.slot().map(|slot| before.state().get(view, slot)).transpose()?.flatten();
            if let Some(replaced) = replaced.filter(|_| !meta.is_rejected()) {
                self.require(replaced.event)?;
                note.replaces = Some(replaced.hash.event_id());
            }
            note.state_after = Some(self.change_to(after.state(), &event)?);
        } else if !self.follows_placed_events(&event)?
            || place == Place::Hidden && !meta.is_rejected() && !is_dummy(&event)
        {
            // Hidden history may only be waiting for somebody to scroll to it, so it is left to be judged anew.
            let fetched = row.display != Display::Hidden;
            return self.write(&event, Note { fetched, ..Note::default() }).map(|()| false);
        }
        self.placed.insert(event.index.0);
        self.has_live_events |= place == Place::Live;
        self.write(&event, note).map(|()| true)
    }

    fn follows_placed_events(&self, event: &Event) -> Result<bool> {
        for parent in event.prev_events() {
            if self.view.find(parent)?.is_none_or(|it| !self.placed.contains(it.index.0)) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Writes the events that are new in `state`, but for the one whose line will give the change.
    fn change_to(&mut self, state: State, event: &Event) -> Result<StateChange> {
        let (mut change, mut needed) = (StateChange::default(), Vec::new());
        for it in self.state.diff(self.view, state, Prefix::ALL)? {
            change.set.extend(it.new.map(|new| new.hash.event_id()));
            change.unset.extend(it.old.filter(|_| it.new.is_none()).map(|old| old.hash.event_id()));
            needed.extend(it.new.map(|new| new.event).filter(|&new| new != event.index));
        }
        needed.sort_unstable();
        for some in needed.chunks(ROWS_AT_ONCE) {
            self.view.preload(some.iter().copied().filter(|it| !self.written.contains(it.0)))?;
            some.iter().try_for_each(|&index| self.require(index))?;
        }
        self.state = state;
        Ok(change)
    }

    fn require(&mut self, index: EventIndex) -> Result<()> {
        if self.written.contains(index.0) {
            return Ok(());
        }
        let event = self.view.event(index)?;
        if !self.write_auth_chain(&event)? {
            return Err(Error::invalid(format!(
                "an auth event of {} has yet to be fetched",
                event.id()
            )));
        }
        self.write(&event, Note::default())
    }

    /// Says whether all of it is here. A chain can be as long as a user's changes of name, so this does not recurse.
    fn write_auth_chain(&mut self, event: &Arc<Event>) -> Result<bool> {
        let mut path = vec![event.clone()];
        'walk: while let Some(last) = path.last().cloned() {
            for id in last.auth_events() {
                let Some(cited) = self.view.find(id)? else { return Ok(false) };
                if !self.written.contains(cited.index.0) {
                    path.push(cited);
                    continue 'walk;
                }
            }
            path.pop();
            if !path.is_empty() {
                self.write(&last, Note::default())?;
            }
        }
        Ok(true)
    }

    fn write(&mut self, event: &Arc<Event>, note: Note) -> Result<()> {
        let shown = self.view.shown(event.clone())?;
        let is_new = self.written.insert(event.index.0);
        self.in_force.extend(shown.redacted_because.iter().filter(|_| is_new).map(|it| it.index.0));
        let (rejected, in_force) =
            (self.view.meta(event.index)?.is_rejected(), self.in_force.remove(event.index.0));
        // Authorization goes by what a redaction would take from these.
        let copy = if event.loses_rules_when_redacted() {
            event.clone()
        } else {
            self.view.for_servers(shown)?
        };
        self.lines += 1;
        let unsigned = Unsigned { note: Some(Note { rejected, in_force, ..note }) };
        let unsigned = serde_json::to_string(&unsigned).map_err(Error::invalid)?;
        let signed = unescape(copy.json().get());
        let fields =
            signed.strip_suffix('}').ok_or_else(|| Error::invalid("an event is no object"))?;
        writeln!(self.out, r#"{fields},"unsigned":{unsigned}}}"#).map_err(Error::invalid)
    }
}
