//! Rooms as they are shown to a user who is not in them: in stripped state.

use std::sync::Arc;

use ruma::{MilliSecondsSinceUnixEpoch, OwnedUserId, UserId, events::StateEventType, serde::Raw};
use serde_json::{
    Value,
    value::{RawValue, to_raw_value},
};
use wade_graph::{Event, Membership, RoomState, Slot};
use wade_poll::{Source, UserRoom};
use wade_rooms::{MembershipRecord, Outside, Result, View};
use wade_store::StreamPosition;

use super::{
    Ask, Style,
    response::{
        Extras, RawFields, RoomEntry, StateEvents, StateSection, TimelineEvent, TimelineSection,
        Withdrawn,
    },
};

const STRIPPED: [&str; 4] = ["type", "state_key", "sender", "content"];

/// What someone who is invited or has knocked may know of a room, with their own member event.
pub(super) fn preview(
    source: &Source,
    user: &UserId,
    now: StreamPosition,
) -> Result<Vec<RawFields>> {
    match source {
        Source::Graph(room) => {
            let view = room.view();
            let state = view.mark(now)?.map_or(view.status().state, |mark| mark.state);
            let own = state.known().event(&view, Slot::member(user))?;
            let mut events = match &own {
                Some(own) if own.membership() == Some(Membership::Invite) => view.preview(state)?,
                own => preview_for_knock(&view, state, own.as_deref())?,
            };
            if let Some(invite) = own.as_ref().filter(|own| own.sender() != user) {
                events.extend(state.known().event(&view, Slot::member(invite.sender()))?);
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

/// Once a room takes no more knocks, whoever has knocked knows only what it showed them then.
pub(super) fn preview_for_knock(
    view: &View,
    now: RoomState,
    own: Option<&Event>,
) -> Result<Vec<Arc<Event>>> {
    let knock = own.filter(|own| own.membership() == Some(Membership::Knock));
    let then = knock.map(|it| view.meta(it.index)).transpose()?.and_then(|it| it.state_before());
    for state in [now].into_iter().chain(then) {
        let rules = state.event(view, StateEventType::RoomJoinRules)?;
        let rules: Value = rules.and_then(|it| it.content_as()).unwrap_or_default();
        if matches!(rules["join_rule"].as_str(), Some("knock" | "knock_restricted" | "public")) {
            return view.preview(state);
        }
    }
    Ok(Vec::from_iter(now.event(view, StateEventType::RoomCreate)?))
}

/// Who sent the user's member event.
pub(super) fn sender(UserRoom { record, source, .. }: &UserRoom) -> Result<Option<OwnedUserId>> {
    Ok(match (source, &record.event_id) {
        (Source::Graph(room), Some(id)) => room.view().find(id)?.map(|it| it.sender().to_owned()),
        (Source::Graph(_), None) => None,
        (Source::Outside(outside), _) => {
            let event = fields(&outside.pdu, &["sender"]);
            event.get("sender").and_then(|sender| serde_json::from_str(sender.get()).ok())
        }
    })
}

/// When the user's member event was sent, by its sender's clock.
pub(super) fn sent_at(
    UserRoom { record, source, .. }: &UserRoom,
) -> Result<Option<MilliSecondsSinceUnixEpoch>> {
    Ok(match (source, &record.event_id) {
        (Source::Graph(room), Some(id)) => room.view().find(id)?.map(|it| it.origin_server_ts()),
        (Source::Graph(_), None) => None,
        (Source::Outside(outside), _) => {
            let event = fields(&outside.pdu, &["origin_server_ts"]);
            event.get("origin_server_ts").and_then(|time| serde_json::from_str(time.get()).ok())
        }
    })
}

/// The end of an invite or a knock, in a room whose graph we do not hold.
pub(super) fn left(
    ask: &Ask,
    record: &MembershipRecord,
    outside: &Outside,
    has_moved: bool,
) -> RoomEntry {
    let mut event = fields(&outside.pdu, &[&STRIPPED[..], &["origin_server_ts"]].concat());
    event.extend(to_raw_value(&record.event_id).map(|id| ("event_id".to_owned(), id)));
    // It may have been shown in a time that was lost with a disk, and the state says as much.
    let is_news = (has_moved || ask.since.is_none()) && ask.after_loss.is_none();
    let is_state = ask.style != Style::StateBefore || !is_news;
    let state = StateEvents::Outside(Vec::from_iter(is_state.then(|| event.clone())));
    let events = Vec::from_iter(is_news.then_some(TimelineEvent::Outside(event)));
    RoomEntry {
        timeline: TimelineSection {
            events,
            limited: false,
            prev_batch: None,
            latest_date: 0,
            rows: Vec::new(),
        },
        state: StateSection::new(ask.style, state),
        sticky: Default::default(),
        summary: None,
        partial_state: None,
        interim_state: false,
        withdrawn: Withdrawn::default(),
        extras: Extras::default(),
    }
}

/// Some of an event's fields. They stay as text, since a tree of hostile JSON is a hundred times as large.
fn fields(event: &RawValue, names: &[&str]) -> RawFields {
    let mut event: RawFields = serde_json::from_str(event.get()).unwrap_or_default();
    // From version 12 the create event is what proves a room's ID, so it stays whole (MSC4311).
    if event.get("type").is_none_or(|event_type| event_type.get() != r#""m.room.create""#) {
        event.retain(|name, _| names.contains(&name.as_str()));
    }
    event
}
