//! The room events that an application service is sent. Everything here blocks.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    ops::Range,
    sync::Arc,
};

use ruma::{api::Direction, serde::Raw};
use serde::Serialize;
use serde_json::value::RawValue;
use wade_blocklist::Blocklist;
use wade_graph::{Change, Event, EventIndex, Graph, Lookup, Membership, RoomState, State};
use wade_limits::sizes;
use wade_rooms::{Display, LogEntry, LogIndex, MadeUp, Mark, MembershipRecord, Result, View};
use wade_store::{BridgedEvent, StreamPosition};

use super::{
    Sources,
    interest::Interest,
    transaction::{Section, Step, raw},
};
use crate::Appservice;

/// The rows of a log that are read at once.
const PAGE: usize = 100;
/// Of the invites that a state repeats, the latest are sent again: the round that they came in may have
/// ended only after our join, and so left them to the state. No round has more.
const REPEATED_INVITES: usize = OUTSIDE_PER_ROUND as usize;
/// The invites and knocks from outside a room's graph that one round takes.
pub(super) const OUTSIDE_PER_ROUND: u32 = 100;
/// How many of the member events that led to an exit are recognized.
const MAX_STEPS_OUTSIDE: usize = 16;
pub(super) const INVITE_ROOM_STATE: &str = "invite_room_state";
const CLIENT_FIELDS: [&str; 5] = ["type", "state_key", "sender", "content", "origin_server_ts"];

/// An object's fields. They stay as text, since a tree of hostile JSON is a hundred times as large.
pub(super) type Fields = BTreeMap<String, Box<RawValue>>;

/// What happened in one room after one stream position and up to another.
pub(super) struct Window<'a> {
    appservice: &'a Appservice,
    sources: &'a Sources,
    view: View,
    positions: Range<StreamPosition>,
    /// `None` if the room was not here yet, or has since let that time expire.
    start: Option<Mark>,
    end: Mark,
}

impl<'a> Window<'a> {
    /// `None` if nothing happened.
    pub(super) fn of(
        appservice: &'a Appservice,
        sources: &'a Sources,
        view: View,
        positions: Range<StreamPosition>,
    ) -> Result<Option<Self>> {
        let (start, end) = (view.mark(positions.start)?, view.mark(positions.end)?);
        let is_kept = |mark: &Mark| mark.log_end >= view.status().horizon.shown_from;
        let (start, end) = (start.filter(is_kept), end.filter(is_kept));
        let end = end.filter(|&end| start != Some(end));
        Ok(end.map(|end| Self { appservice, sources, view, positions, start, end }))
    }

    /// Adds the events from the row `from` on. Returns where to go on from, if the step is full first.
    /// Those that are `taken` are left out.
    pub(super) fn read(
        &self,
        interest: &mut Interest,
        taken: &HashSet<BridgedEvent>,
        from: LogIndex,
        step: &mut Step,
    ) -> Result<Option<LogIndex>> {
        let view = &self.view;
        let named = interest.rows_by_name(view, &self.positions)?;
        let before = self.start.map_or(State::EMPTY, |mark| mark.state.known());
        let member_changes =
            |it: &Interest| it.member_changes(view, before, self.end.state.known());
        // The usual case for a room that is none of its business. No event is read.
        if from == LogIndex::MIN
            && named.is_empty()
            && member_changes(interest)?.is_empty()
            && !interest.by_members(view, self.end.state, self.end.log_end)?
        {
            return Ok(None);
        }

        let mut offer = |LogEntry { log_index, event, state }, step: &mut Step| -> Result<()> {
            if (named.iter().any(|rows| rows.contains(&log_index))
                || interest.by_event(&event)
                || interest.by_members(view, state, log_index)?)
                && view.is_for_clients(&event)?
                && !self.is_outdated(&event)?
                && !self.has_ended_outside(&event)?
            {
                self.add(event, state, step)?;
            }
            Ok(())
        };
        for row in self.reinstated()?.into_iter().filter(|&row| row >= from) {
            if step.is_full() {
                return Ok(Some(row));
            }
            step.count_rows(1);
            for entry in view.log(row..row.next(), Direction::Forward, Display::Late, 1)? {
                offer(entry, step)?;
            }
        }
        let is_news = |LogEntry { event, .. }: &LogEntry| {
            taken.is_empty()
                || !taken.contains(&BridgedEvent::new(self.appservice.id(), event.id().as_str()))
        };
        let (mut rows, reinstated) =
            (self.rows().start.max(from)..self.rows().end, self.all_reinstated()?);
        while !rows.is_empty() {
            if step.is_full() {
                return Ok(Some(rows.start));
            }
            let (page, next) = view.news_in_order(rows.clone(), &reinstated, PAGE)?;
            step.count_rows(if next < rows.end { PAGE } else { page.len() });
            rows.start = next;
            page.into_iter().filter(is_news).try_for_each(|entry| offer(entry, step))?;
        }

        // A state may hold any number of invites. They count as further rows, so a step can end among them.
        let (invites, end) =
            (self.invites_without_rows(member_changes(interest)?)?, self.rows().end);
        for (row, invite) in (end.0..).map(LogIndex).zip(invites).filter(|(row, _)| *row >= from) {
            if step.is_full() {
                return Ok(Some(row));
            }
            if let Some(invite) = invite {
                step.count_rows(1);
                self.add(view.event(invite)?, self.end.state, step)?;
            }
        }
        for event in self.without_rows(self.add_withdrawals(step)?)? {
            self.add(view.event(event)?, self.end.state, step)?;
        }
        Ok(None)
    }

    /// The invites among `changes` that came with a state. One that the service has had is `None`, so
    /// that the others have the same places in every step.
    fn invites_without_rows(&self, changes: Vec<Change>) -> Result<Vec<Option<EventIndex>>> {
        let entries = changes.into_iter().filter_map(|change| change.new);
        let invites = entries.filter(|entry| entry.membership == Some(Membership::Invite));
        let invites = self.without_rows(invites.map(|entry| entry.event))?;
        let mut repeated = Vec::new();
        for (nth, &invite) in invites.iter().enumerate() {
            let invite = self.view.event(invite)?;
            if let Some(invitee) = invite.target()
                && let Some(record) = self.view.membership(invitee)?
                && record.event_id.as_deref() == Some(invite.id())
                && record.position <= self.positions.start
            {
                repeated.push((record.position, nth));
            }
        }
        repeated.sort_unstable();
        let mut invites = Vec::from_iter(invites.into_iter().map(Some));
        repeated.into_iter().rev().skip(REPEATED_INVITES).for_each(|(_, nth)| invites[nth] = None);
        Ok(invites)
    }

    fn rows(&self) -> Range<LogIndex> {
        self.start.map_or(LogIndex::MIN, |mark| mark.log_end)..self.end.log_end
    }

    /// The rows of earlier windows that a correction has brought back in this one.
    fn reinstated(&self) -> Result<Vec<LogIndex>> {
        let mut rows = self.all_reinstated()?;
        rows.retain(|&row| row < self.rows().start);
        Ok(rows)
    }

    fn all_reinstated(&self) -> Result<Vec<LogIndex>> {
        if self.start.is_none_or(|mark| mark.withdrawals == self.end.withdrawals) {
            return Ok(Vec::new());
        }
        self.view.reinstated(self.positions.start, self.positions.end)
    }

    /// A bridge gives the last event in a slot the last word, so a late one must be the room's.
    fn is_outdated(&self, event: &Event) -> Result<bool> {
        let Some(slot) = event.slot() else { return Ok(false) };
        let standing = self.end.state.known().get(&self.view, slot)?;
        Ok(standing.is_none_or(|it| it.event != event.index)
            && self.view.live_entry(event.index)?.is_none())
    }

    /// Whether `event` is or led to an exit that came from outside the room's graph before this
    /// window. A rejoin gives such events rows.
    fn has_ended_outside(&self, event: &Event) -> Result<bool> {
        let Some(user) = event.target().filter(|it| self.appservice.has_user(it)) else {
            return Ok(false);
        };
        let record = self.view.membership(user)?;
        // In a room that we follow, an exit from outside may have been left to the graph.
        let is_followed = self.view.status().is_live();
        let record = record.filter(|it| !is_followed || it.event_id.as_deref() != Some(event.id()));
        let exit = record.and_then(|record| record.outside_exit);
        let exit = exit.filter(|(_, position)| *position <= self.positions.start);
        let Some(exit) = exit.map(|(id, _)| self.view.find(&id)).transpose()?.flatten() else {
            return Ok(false);
        };
        Ok(self.view.member_line(exit, MAX_STEPS_OUTSIDE)?.iter().any(|it| it.index == event.index))
    }

    /// Names the events that were withdrawn, and returns the state events that stand in their place.
    /// A bridge that ignores the notice still takes those into its copy of the state, and is given
    /// [made-up](MadeUp) events for the rest.
    fn add_withdrawals(&self, step: &mut Step) -> Result<Vec<EventIndex>> {
        let (view, state, mut standing) = (&self.view, self.end.state, Vec::new());
        let now = view.store().moment(self.positions.end);
        let mut to_replace = self.left_unreplaced()?;
        if self.start.map_or(0, |mark| mark.withdrawals) != self.end.withdrawals {
            for id in view.withdrawn(self.positions.start, self.positions.end)? {
                // A client fetches an event anew if it comes back. A bridge has deleted it for good.
                if let Some(event) = view.to_be_redacted(&id, state)?
                    && !view.awaits_its_verdict(&event, state)?
                {
                    step.push(
                        Section::Events,
                        raw(&MadeUp::redaction(&event, self.end.log_end, now)),
                    );
                }
                let notice = serde_json::json!({ "room_id": view.id(), "event_id": id });
                step.push(Section::Withdrawn, raw(&notice));
                to_replace.extend(view.find(&id)?.map(|event| event.index));
            }
        }
        for event in to_replace {
            let event = view.event(event)?;
            match self.in_place_of(&event, state)? {
                Some(Lookup::Found(entry)) => standing.push(entry.event),
                Some(Lookup::Absent) => {
                    step.push(Section::Events, raw(&MadeUp::emptied(&event, now)))
                }
                Some(Lookup::Unknown) | None => {}
            }
        }
        Ok(standing)
    }

    /// What `state` has in a withdrawn event's slot. A partial one keeps rejected events until it is full.
    fn in_place_of(&self, event: &Event, state: RoomState) -> Result<Option<Lookup>> {
        let Some(slot) = event.slot() else { return Ok(None) };
        Ok(Some(match state.lookup(&self.view, slot)? {
            Lookup::Found(it) if state.is_partial() && self.view.meta(it.event)?.is_rejected() => {
                Lookup::Unknown
            }
            known => known,
        }))
    }

    /// If the state turns full here, the withdrawn events for which the partial one had no replacement.
    fn left_unreplaced(&self) -> Result<BTreeSet<EventIndex>> {
        let mut events = BTreeSet::new();
        let turns_full = |start: &Mark| start.state.is_partial() && !self.end.state.is_partial();
        let Some(start) = self.start.filter(turns_full) else { return Ok(events) };
        for id in self.view.withdrawn(StreamPosition(0), self.positions.start)? {
            if let Some(event) = self.view.find(&id)?
                && matches!(self.in_place_of(&event, start.state)?, Some(Lookup::Unknown))
            {
                events.insert(event.index);
            }
        }
        Ok(events)
    }

    /// Those of some state events that came without a row in this window's timeline.
    fn without_rows(
        &self,
        events: impl IntoIterator<Item = EventIndex>,
    ) -> Result<BTreeSet<EventIndex>> {
        let (mut found, reinstated) = (BTreeSet::new(), self.reinstated()?);
        let is_sent = |row| self.rows().contains(&row) || reinstated.contains(&row);
        for event in events {
            if self.view.news_entry(event)?.is_none_or(|it| !is_sent(it.log_index)) {
                found.insert(event);
            }
        }
        Ok(found)
    }

    /// Every invite repeats it, so what does not fit in [`sizes::ROOM_PREVIEW`] is left out.
    fn preview(&self, state: RoomState) -> Result<Vec<Fields>> {
        let (mut preview, mut space) = (Vec::new(), sizes::ROOM_PREVIEW);
        for event in self.view.preview(state)? {
            let event = self.view.shown(event)?.event;
            if let Some(left) = space.checked_sub(event.json().get().len()) {
                preview.push(some_fields(event.json(), &CLIENT_FIELDS));
                space = left;
            }
        }
        Ok(preview)
    }

    fn add(&self, event: Arc<Event>, state: RoomState, step: &mut Step) -> Result<()> {
        let invitee = event.target().filter(|_| event.membership() == Some(Membership::Invite));
        let invitee = invitee.filter(|it| self.appservice.has_user(it));
        // A bridge keeps a copy of the state, in which a denied server's events count. But it would obey an invite.
        let is_needed = event.slot().is_some() && invitee.is_none();
        if !is_needed && !self.sources.servers.allows(event.sender().server_name()) {
            return Ok(());
        }
        let mut json = (self.sources.present)(&self.view, event.clone())?;
        if state.is_partial() {
            json = with_unsigned(&json, "org.riverbendcommons.partial_state", &true);
        }
        if let Some(invitee) = invitee {
            json = with_unsigned(&json, INVITE_ROOM_STATE, &self.preview(state)?);
            step.invited.insert((invitee.to_owned(), event.sender().to_owned()));
        }
        step.push(Section::Events, json);
        Ok(())
    }
}

/// Adds a member event that reached us outside its room's graph: an invite, a knock, or their end.
pub(super) fn add_outside(record: MembershipRecord, servers: &Blocklist, step: &mut Step) {
    let Some(outside) = record.outside else { return };
    if record.membership == Membership::Invite && servers.denies_sender_of(outside.pdu.get()) {
        return;
    }
    let mut event = some_fields(&outside.pdu, &CLIENT_FIELDS);
    event.insert("event_id".into(), raw(&record.event_id));
    event.insert("room_id".into(), raw(&record.room_id));
    let preview = Vec::from_iter(outside.stripped_state.iter().map(Raw::json));
    let json = match record.membership {
        Membership::Invite => with_unsigned(&raw(&event), INVITE_ROOM_STATE, &preview),
        Membership::Knock => with_unsigned(&raw(&event), "knock_room_state", &preview),
        _ => raw(&event),
    };
    step.push(Section::Events, json);
}

pub(super) fn fields(object: &RawValue) -> Fields {
    serde_json::from_str(object.get()).unwrap_or_default()
}

fn some_fields(object: &RawValue, names: &[&str]) -> Fields {
    fields(object).into_iter().filter(|(name, _)| names.contains(&name.as_str())).collect()
}

fn with_unsigned(event: &RawValue, name: &str, value: &impl Serialize) -> Box<RawValue> {
    let mut event = fields(event);
    let mut unsigned = event.get("unsigned").map(|it| fields(it)).unwrap_or_default();
    unsigned.insert(name.to_owned(), raw(value));
    event.insert("unsigned".to_owned(), raw(&unsigned));
    raw(&event)
}
