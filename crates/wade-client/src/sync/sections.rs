//! Which rooms an answer speaks of, and in which section.

use ruma::serde::Raw;
use serde_json::{Map, Value, value::RawValue};
use wade_graph::{Membership, Slot};
use wade_rooms::{MembershipRecord, Outside, Result, Room, Rooms};
use wade_store::{Moment, Store};

use super::{
    Ask, Style,
    given::Given,
    response::{
        Preview, Response, RoomEntry, Sections, StateEvents, StateSection, TimelineEvent,
        TimelineSection, Withdrawn,
    },
    room,
};
use crate::reading::{Token, allows_room};

/// A user's memberships exactly as they were at one position.
pub(super) struct Snapshot {
    pub now: Moment,
    memberships: Vec<(MembershipRecord, Source)>,
}

enum Source {
    Graph(Room),
    Outside(Outside),
}

impl Snapshot {
    /// `None` if one of the rooms cannot be found yet. Going on without it would lose its start.
    pub(super) fn take(store: &Store, rooms: &Rooms, ask: &Ask) -> Result<Option<Self>> {
        let position = store.position();
        let mut records = store.memberships(&ask.session.user_id)?;
        // A record keeps no past. One that is ahead was read with every commit before its own.
        let now =
            store.moment(records.iter().map(|record| record.position).fold(position, Ord::max));
        let (only, not) = (ask.filter.rooms.as_deref(), &ask.filter.not_rooms);
        records.retain(|record| allows_room(only, not, &record.room_id));

        let with_source = |mut record: MembershipRecord| {
            let outside = record.outside.take().map(Source::Outside);
            let source = outside.or_else(|| rooms.get(&record.room_id).map(Source::Graph))?;
            Some((record, source))
        };
        let memberships: Option<_> = records.into_iter().map(with_source).collect();
        Ok(memberships.map(|memberships| Self { now, memberships }))
    }

    pub(super) fn joined_rooms(&self) -> Vec<Room> {
        let joined = |(record, source): &(MembershipRecord, Source)| match source {
            Source::Graph(room) if record.membership == Membership::Join => Some(room.clone()),
            _ => None,
        };
        self.memberships.iter().filter_map(joined).collect()
    }

    pub(super) fn answer(&self, ask: &Ask, given: &mut Given) -> Result<Response> {
        let mut rooms = Sections::default();
        for (record, source) in &self.memberships {
            if !is_due(record, ask) && !self.owes_notice(record, source, ask)? {
                continue;
            }
            let id = record.room_id.clone();
            match (record.membership, source) {
                (Membership::Invite, _) => {
                    let events = self.preview(ask, source)?;
                    rooms.invite.insert(id, Preview::InviteState { events });
                }
                (Membership::Knock, _) => {
                    let events = self.preview(ask, source)?;
                    rooms.knock.insert(id, Preview::KnockState { events });
                }
                (Membership::Join, Source::Graph(room)) => {
                    let given = given.entry(id.clone()).or_default();
                    let entry = room::joined(&room.view(), ask, record, self.now, given)?;
                    rooms.join.extend(entry.map(|entry| (id, entry)));
                }
                (_, Source::Graph(room)) => {
                    given.remove(&id);
                    rooms.leave.insert(id, room::left(&room.view(), ask, record, self.now)?);
                }
                (_, Source::Outside(outside)) => {
                    rooms.leave.insert(id, left_outside(ask, record, outside));
                }
            }
        }
        Ok(Response { next_batch: Token::Stream(self.now), rooms })
    }

    /// Whoever left during partial state may have been shown what the correction takes back.
    fn owes_notice(&self, record: &MembershipRecord, source: &Source, ask: &Ask) -> Result<bool> {
        let left_early = record.departure.is_some_and(|mark| mark.state.is_partial());
        match (source, ask.since) {
            (Source::Graph(room), Some(since)) if left_early && !record.is_forgotten => {
                let has_left = matches!(record.membership, Membership::Leave | Membership::Ban);
                Ok(has_left && !room.view().withdrawn(since, self.now.position)?.is_empty())
            }
            _ => Ok(false),
        }
    }

    /// What someone at the door may know of a room, with the event that put them there.
    fn preview(&self, ask: &Ask, source: &Source) -> Result<Vec<Value>> {
        match source {
            Source::Graph(room) => {
                let view = room.view();
                let state =
                    view.mark(self.now.position)?.map_or(view.status().state, |mark| mark.state);
                let mut events = view.preview(state)?;
                let (user, state) = (&ask.session.user_id, state.known());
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

/// Whether the answer may have to speak of the room.
fn is_due(record: &MembershipRecord, ask: &Ask) -> bool {
    let has_changed = ask.since.is_some_and(|since| record.position > since);
    let wants_all = ask.since.is_none() || ask.full_state;
    match record.membership {
        Membership::Join => true,
        Membership::Invite | Membership::Knock => has_changed || wants_all,
        Membership::Leave | Membership::Ban => {
            has_changed || wants_all && ask.filter.include_leave && !record.is_forgotten
        }
    }
}

fn left_outside(ask: &Ask, record: &MembershipRecord, outside: &Outside) -> RoomEntry {
    let mut event = fields(&outside.pdu, &[&STRIPPED[..], &["origin_server_ts"]].concat());
    event["event_id"] = record.event_id.as_ref().map(|id| id.as_str()).into();
    let is_news = ask.since.is_none_or(|since| record.position > since);
    let is_state = ask.style != Style::StateBefore || !is_news;
    let state = StateEvents::Outside(Vec::from_iter(is_state.then(|| event.clone())));
    let events = Vec::from_iter(is_news.then_some(TimelineEvent::Outside(event)));
    RoomEntry {
        timeline: TimelineSection { events, limited: false, prev_batch: None },
        state: StateSection::new(ask.style, state),
        summary: None,
        partial_state: None,
        withdrawn: Withdrawn::default(),
    }
}

const STRIPPED: [&str; 4] = ["type", "state_key", "sender", "content"];

fn fields(event: &RawValue, names: &[&str]) -> Value {
    let mut event: Map<_, _> = serde_json::from_str(event.get()).unwrap_or_default();
    event.retain(|name, _| names.contains(&name.as_str()));
    event.into()
}
