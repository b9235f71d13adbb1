//! Which rooms an answer speaks of, and in which section.

use std::collections::BTreeSet;

use ruma::{
    OwnedRoomId, OwnedUserId, RoomId, UserId, api::client::filter::RoomEventFilter, serde::Raw,
};
use serde_json::value::{RawValue, to_raw_value};
use wade_account_data::IgnoredUsers;
use wade_encryption::PartialRooms;
use wade_ephemeral::{Presence, Typing};
use wade_graph::{Membership, Slot};
use wade_poll::{Snapshot, Source, UserRoom};
use wade_push::Notifications;
use wade_rooms::{Mark, MembershipRecord, Outside, Result, View};
use wade_store::{Store, change_index::Kind};

use super::{
    Ask, Style,
    account_data::AccountDataUpdate,
    encryption::EncryptionSync,
    presence::PresenceUpdate,
    receipts::{self, ReceiptsUpdate},
    response::{
        BasicEvent, Events, Extras, Preview, RawFields, Response, RoomEntry, Sections, StateEvents,
        StateSection, TimelineEvent, TimelineSection, Withdrawn,
    },
    room::{self, Joined},
    sent_members::SentMembers,
    typing,
};
use crate::reading::{Token, allows_room, allows_type};

/// What an answer is made from, beside the store and the rooms.
#[derive(Clone)]
pub(crate) struct Sources {
    pub encryption: EncryptionSync,
    pub notifications: Notifications,
    pub presence: Presence,
    pub typing: Typing,
}

pub(super) fn answer(
    store: &Store,
    sources: &Sources,
    snapshot: &Snapshot,
    ask: &Ask,
    sent: &mut SentMembers,
) -> Result<Response> {
    let (user, changed) = (&ask.session.user_id, &snapshot.changed);
    let is_joined = |id: &RoomId| snapshot.rooms.by_id.get(id).is_some_and(UserRoom::is_joined);
    let mut answer = Answer {
        store,
        sources,
        snapshot,
        ask,
        sent,
        ignored: sources.notifications.ignored_by(user)?,
        account_data: AccountDataUpdate::read(store, user, ask.position(), changed.user)?,
        receipts: ReceiptsUpdate::read(store, user, ask.position(), changed, is_joined)?,
        presence: PresenceUpdate::new(&sources.presence, snapshot, ask),
        rooms: Sections::default(),
        to_count: Vec::new(),
    };
    for id in answer.rooms_to_visit() {
        snapshot.rooms.by_id.get(&id).map(|room| answer.add(room)).transpose()?;
    }
    answer.add_unread_counts()?;

    let Answer { account_data, presence, ignored, rooms, .. } = answer;
    let filter = &ask.filter.account_data;
    let partial_rooms = if ask.is_lazy() { PartialRooms::Shown } else { PartialRooms::Hidden };
    Ok(Response {
        to_device: sources.encryption.to_device(snapshot, &ask.session, ask.position())?,
        keys: sources.encryption.keys(snapshot, &ask.session, ask.position(), partial_rooms)?,
        next_batch: Token::Stream(snapshot.now, snapshot.cursor.memory),
        account_data: filtered(account_data.global, filter.types.as_deref(), &filter.not_types),
        presence: presence.map(|presence| presence.events(ask, &ignored)).unwrap_or_default(),
        rooms,
    })
}

struct Answer<'a> {
    store: &'a Store,
    sources: &'a Sources,
    snapshot: &'a Snapshot,
    ask: &'a Ask,
    sent: &'a mut SentMembers,
    ignored: IgnoredUsers,
    account_data: AccountDataUpdate,
    receipts: ReceiptsUpdate,
    presence: Option<PresenceUpdate<'a>>,
    rooms: Sections,
    /// The joined rooms that have an entry, and where each entry ends.
    to_count: Vec<(View, Mark)>,
}

impl Answer<'_> {
    /// The rooms about which there may be something to say.
    fn rooms_to_visit(&self) -> BTreeSet<OwnedRoomId> {
        let Self { ask, snapshot: Snapshot { rooms, changed, .. }, .. } = self;
        let mut ids = BTreeSet::from_iter(changed.rooms.keys());
        ids.extend(self.account_data.by_room.keys().chain(self.receipts.rooms()));
        if ask.full_state || changed.user.has(Kind::Memberships) {
            let is_due = |room: &UserRoom| ask.full_state || has_moved(&room.record, ask);
            ids.extend(rooms.by_id.iter().filter(|(_, room)| is_due(room)).map(|(id, _)| id));
        }
        let (only, not) = (ask.filter.room.rooms.as_deref(), &ask.filter.room.not_rooms);
        ids.into_iter().filter(|id| allows_room(only, not, id)).cloned().collect()
    }

    fn add(&mut self, room: &UserRoom) -> Result<()> {
        let (ask, UserRoom { record, source }) = (self.ask, room);
        if !is_due(record, ask) && !self.owes_notice(room)? {
            return Ok(());
        }
        let id = record.room_id.clone();
        match (record.membership, source) {
            (Membership::Invite, _) => {
                let events = self.preview(source)?;
                if !is_from_ignored_user(&events, &self.ignored) {
                    self.rooms.invite.insert(id, Preview::InviteState { events });
                }
            }
            (Membership::Knock, _) => {
                let events = self.preview(source)?;
                self.rooms.knock.insert(id, Preview::KnockState { events });
            }
            (Membership::Join, Source::Graph(room)) => {
                let entry = self.joined(room.view(), record)?;
                self.rooms.join.extend(entry.map(|entry| (id, entry)));
            }
            (_, Source::Graph(room)) => {
                let view = room.view();
                self.sent.forget(&view);
                let mut entry = room::left(&view, ask, record, self.snapshot.now)?;
                let account_data = self.account_data.take_changes_in(&id);
                entry.extras.account_data =
                    filtered_in(&id, account_data, &ask.filter.room.account_data);
                self.rooms.leave.insert(id, entry);
            }
            (_, Source::Outside(outside)) => {
                self.rooms.leave.insert(id, left_outside(ask, record, outside));
            }
        }
        Ok(())
    }

    /// `None` if there is nothing to say.
    fn joined(&mut self, view: View, record: &MembershipRecord) -> Result<Option<RoomEntry>> {
        let (now, ignored) = (self.snapshot.now, self.ignored.clone());
        let Some(joined) = Joined::of(&view, self.ask, record, now, ignored)? else {
            return Ok(None);
        };
        let (is_new, end) = (joined.is_new(), joined.end());
        let extras = self.extras(view.id(), is_new)?;
        let Some(entry) = joined.entry(extras, self.sent)? else { return Ok(None) };
        match &mut self.presence {
            Some(presence) if is_new => presence.add_members_of(&view)?,
            Some(presence) => presence.add(entry.timeline.joiners().map(UserId::to_owned)),
            None => {}
        }
        self.to_count.push((view, end));
        Ok(Some(entry))
    }

    fn extras(&mut self, id: &RoomId, is_new: bool) -> Result<Extras> {
        let (store, user, filter) = (self.store, &self.ask.session.user_id, &self.ask.filter.room);
        let (account_data, mut receipts) = match is_new {
            true => (
                self.account_data.take_all_in(store, user, id)?,
                self.receipts.take_all_in(store, user, id)?,
            ),
            false => (self.account_data.take_changes_in(id), self.receipts.take_changes_in(id)),
        };
        receipts.retain(|receipt| !self.ignored.contains(&receipt.user_id));
        let has_new_counts = receipts.iter().any(|receipt| receipt.user_id == *user);
        let changed = self.snapshot.changed.in_room(id);
        let typing = typing::event(&self.sources.typing, id, changed, is_new, &self.ignored);
        let ephemeral = typing.into_iter().chain(receipts::event(receipts)).collect();
        Ok(Extras {
            account_data: filtered_in(id, account_data, &filter.account_data),
            ephemeral: filtered_in(id, ephemeral, &filter.ephemeral),
            has_new_counts,
            ..Extras::default()
        })
    }

    fn add_unread_counts(&mut self) -> Result<()> {
        if self.to_count.is_empty() {
            return Ok(());
        }
        self.sources.notifications.of(&self.ask.session.user_id, |recipient| {
            for (view, end) in &self.to_count {
                let counts = recipient.counts(view, *end)?;
                let Some(RoomEntry { extras, .. }) = self.rooms.join.get_mut(view.id()) else {
                    continue;
                };
                if self.ask.filter.room.timeline.unread_thread_notifications {
                    extras.unread_notifications = Some(counts.main);
                    extras.unread_thread_notifications = counts.threads;
                } else {
                    extras.unread_notifications = Some(counts.total());
                }
            }
            Ok(())
        })
    }

    /// Whether a correction has taken back events from a room that the user has left.
    fn owes_notice(&self, room: &UserRoom) -> Result<bool> {
        match (&room.source, self.ask.position()) {
            (Source::Graph(graph), Some(since)) if room.left_early() => {
                Ok(!graph.view().withdrawn(since, self.snapshot.now.position)?.is_empty())
            }
            _ => Ok(false),
        }
    }

    /// What someone who is invited or has knocked may know of a room, with their own member event.
    fn preview(&self, source: &Source) -> Result<Vec<RawFields>> {
        match source {
            Source::Graph(room) => {
                let (view, now) = (room.view(), self.snapshot.now.position);
                let state = view.mark(now)?.map_or(view.status().state, |mark| mark.state);
                let mut events = view.preview(state)?;
                let (user, state) = (&self.ask.session.user_id, state.known());
                let own = state.event(&view, Slot::member(user))?;
                if let Some(invite) = own.as_ref().filter(|own| own.sender() != user) {
                    events.extend(state.event(&view, Slot::member(invite.sender()))?);
                }
                let events = events.into_iter().chain(own).map(|event| view.shown(event));
                events.map(|shown| Ok(fields(shown?.event.json(), &STRIPPED))).collect()
            }
            Source::Outside(outside) => {
                let events = outside.stripped_state.iter().map(Raw::json).chain([&*outside.pdu]);
                Ok(events.map(|event| fields(event, &STRIPPED)).collect())
            }
        }
    }
}

/// `preview` ends with the invite.
fn is_from_ignored_user(preview: &[RawFields], ignored: &IgnoredUsers) -> bool {
    let sender =
        preview.last().and_then(|invite| serde_json::from_str(invite.get("sender")?.get()).ok());
    sender.is_some_and(|sender: OwnedUserId| ignored.contains(&sender))
}

fn filtered_in(
    id: &RoomId,
    events: Vec<BasicEvent>,
    filter: &RoomEventFilter,
) -> Events<BasicEvent> {
    match allows_room(filter.rooms.as_deref(), &filter.not_rooms, id) {
        true => filtered(events, filter.types.as_deref(), &filter.not_types),
        false => Events::default(),
    }
}

fn filtered(
    mut events: Vec<BasicEvent>,
    types: Option<&[String]>,
    not_types: &[String],
) -> Events<BasicEvent> {
    events.retain(|event| allows_type(types, not_types, &event.event_type));
    Events { events }
}

/// Whether the user's member event has changed since the token.
fn has_moved(record: &MembershipRecord, ask: &Ask) -> bool {
    ask.position().is_some_and(|since| record.position > since)
}

/// Whether the answer may have to speak of the room.
fn is_due(record: &MembershipRecord, ask: &Ask) -> bool {
    let wants_all = ask.since.is_none() || ask.full_state;
    match record.membership {
        Membership::Join => true,
        Membership::Invite | Membership::Knock => has_moved(record, ask) || wants_all,
        Membership::Leave | Membership::Ban => {
            has_moved(record, ask)
                || wants_all && ask.filter.room.include_leave && !record.is_forgotten
        }
    }
}

fn left_outside(ask: &Ask, record: &MembershipRecord, outside: &Outside) -> RoomEntry {
    let mut event = fields(&outside.pdu, &[&STRIPPED[..], &["origin_server_ts"]].concat());
    event.extend(to_raw_value(&record.event_id).map(|id| ("event_id".to_owned(), id)));
    let is_news = ask.position().is_none_or(|since| record.position > since);
    let is_state = ask.style != Style::StateBefore || !is_news;
    let state = StateEvents::Outside(Vec::from_iter(is_state.then(|| event.clone())));
    let events = Vec::from_iter(is_news.then_some(TimelineEvent::Outside(event)));
    RoomEntry {
        timeline: TimelineSection { events, limited: false, prev_batch: None },
        state: StateSection::new(ask.style, state),
        summary: None,
        partial_state: None,
        withdrawn: Withdrawn::default(),
        extras: Extras::default(),
    }
}

const STRIPPED: [&str; 4] = ["type", "state_key", "sender", "content"];

/// Some of an event's fields. They stay as text, since a tree of hostile JSON is a hundred times as large.
fn fields(event: &RawValue, names: &[&str]) -> RawFields {
    let mut event: RawFields = serde_json::from_str(event.get()).unwrap_or_default();
    // From version 12 the create event is what proves a room's ID, so it stays whole (MSC4311).
    if event.get("type").is_none_or(|event_type| event_type.get() != r#""m.room.create""#) {
        event.retain(|name, _| names.contains(&name.as_str()));
    }
    event
}
