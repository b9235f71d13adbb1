//! Which rooms an application service is interested in. Everything here blocks.

use std::{collections::HashMap, ops::Range};

use ruma::OwnedRoomId;
use wade_graph::{Change, Entry, Graph, Membership, Pdu, Prefix, RoomState, State};
use wade_rooms::{LogIndex, Result, View};
use wade_store::StreamPosition;

use crate::Appservice;

/// Whether one of its users is in a room can be told only by matching each of our own members. So
/// they are counted once, and from then on only the differences between states are looked at.
pub(super) struct Interest {
    appservice: Appservice,
    counts: HashMap<OwnedRoomId, Count>,
}

/// How many of its users are joined in one state of a room.
#[derive(Clone, Copy, Default)]
struct Count {
    joined: u32,
    state: State,
    /// Where the log stood then. A state expires with that part of the log.
    at: LogIndex,
}

impl Interest {
    pub(super) fn new(appservice: Appservice) -> Self {
        Self { appservice, counts: HashMap::new() }
    }

    /// Whether the room's ID or one of its aliases is in a namespace.
    pub(super) fn by_name(&self, view: &View) -> Result<bool> {
        let namespaces = &self.appservice.registration.namespaces;
        if namespaces.rooms.contains(view.id().as_str()) {
            return Ok(true);
        }
        Ok(!namespaces.aliases.is_empty()
            && view.store().aliases_of(view.id())?.iter().any(|it| self.appservice.has_alias(it)))
    }

    /// The rows that came while the room had such a name, as far as they came between `positions`.
    pub(super) fn rows_by_name(
        &self,
        view: &View,
        positions: &Range<StreamPosition>,
    ) -> Result<Vec<Range<LogIndex>>> {
        let (namespaces, mut rows) = (&self.appservice.registration.namespaces, Vec::new());
        let row = |at| view.mark(at).map(|mark| mark.map_or(LogIndex::MIN, |it| it.log_end));
        if namespaces.rooms.contains(view.id().as_str()) {
            rows.push(LogIndex::MIN..LogIndex::MAX);
        } else if !namespaces.aliases.is_empty() {
            for span in view.store().alias_spans(view.id(), positions)? {
                if self.appservice.has_alias(&span.alias) {
                    rows.push(row(span.added)?..span.removed.map_or(Ok(LogIndex::MAX), row)?);
                }
            }
        }
        rows.retain(|rows| !rows.is_empty());
        Ok(rows)
    }

    /// Whether one of its users has sent the event, or is its target.
    pub(super) fn by_event(&self, event: &Pdu) -> bool {
        [event.sender()].into_iter().chain(event.target()).any(|it| self.appservice.has_user(it))
    }

    /// Whether one of its users is joined in `state`, which the room had at the row `at`.
    pub(super) fn by_members(
        &mut self,
        view: &View,
        state: RoomState,
        at: LogIndex,
    ) -> Result<bool> {
        let known =
            self.counts.get(view.id()).filter(|it| it.at >= view.status().horizon.shown_from);
        let Count { mut joined, state: counted, .. } = known.copied().unwrap_or_default();
        for Change { old, new, .. } in self.member_changes(view, counted, state.known())? {
            joined = joined + u32::from(is_joined(new)) - u32::from(is_joined(old));
        }
        self.counts.insert(view.id().to_owned(), Count { joined, state: state.known(), at });
        Ok(joined > 0)
    }

    /// Where two states differ about its users.
    pub(super) fn member_changes(
        &self,
        view: &View,
        old: State,
        new: State,
    ) -> Result<Vec<Change>> {
        let (ours, mut changes) = (Prefix::server(self.appservice.sender().server_name()), vec![]);
        for change in old.diff(view, new, ours)? {
            let Some(entry) = change.new.or(change.old) else { continue };
            if view.event(entry.event)?.target().is_some_and(|it| self.appservice.has_user(it)) {
                changes.push(change);
            }
        }
        Ok(changes)
    }
}

fn is_joined(entry: Option<Entry>) -> bool {
    entry.is_some_and(|entry| entry.membership == Some(Membership::Join))
}
