//! `/notifications`: what has notified a user lately, in all the rooms that they are in or invited to.

use std::{cmp::Reverse, time::Duration};

use ruma::{
    MilliSecondsSinceUnixEpoch, OwnedRoomId, UserId,
    api::{Direction, client::push::get_notifications::v3::Request},
    push::Action,
};
use serde::Serialize;
use serde_json::value::to_raw_value;
use wade_graph::Membership;
use wade_http::{Fields, Json, MatrixError, Result};
use wade_poll::{Poller, Snapshot, Source, UserRoom};
use wade_push::{Notification, Notifications, Recipient};
use wade_rooms::{Display, Room};

use crate::{
    reading::{ClientEvent, Context, Viewer},
    session::Session,
};

const DEFAULT_LIMIT: usize = 50;
const MAX_LIMIT: usize = 500;

#[derive(Serialize)]
pub(crate) struct Response {
    notifications: Vec<Listed>,
    #[serde(skip_serializing_if = "Option::is_none")]
    next_token: Option<String>,
}

#[derive(Serialize)]
struct Listed {
    room_id: OwnedRoomId,
    event: Event,
    actions: Vec<Action>,
    read: bool,
    ts: MilliSecondsSinceUnixEpoch,
}

#[derive(Serialize)]
#[serde(untagged)]
enum Event {
    Held(Box<ClientEvent>),
    /// An invite to a room whose graph we do not hold.
    Outside(Fields),
}

enum Found<'s> {
    InLog(&'s Room, Notification),
    Invite(Listed),
}

/// The list is in the order of events' times, then of their rooms' numbers, then of the log.
/// An invite comes first among those of its time.
type Order = [u64; 3];

pub(crate) async fn list(
    (poller, notifications): (Poller, Notifications),
    session: Session,
    request: Request,
) -> Result<Json<Response>> {
    let from = request.from.as_deref().map(parse_token).transpose()?;
    let limit = request.limit.map_or(DEFAULT_LIMIT, |n| n.try_into().unwrap_or(MAX_LIMIT));
    let (limit, only_highlights) =
        (limit.clamp(1, MAX_LIMIT), request.only.as_deref() == Some("highlight"));
    let is_wanted = move |order: &Order, is_highlight: bool| {
        from.is_none_or(|from| *order < from) && (is_highlight || !only_highlights)
    };

    let user = session.user_id.clone();
    let mut poll = poller.poll(&user, None, None, Duration::ZERO);
    poll.now(move |_, snapshot| {
        let found = newest(&notifications, &session.user_id, snapshot, is_wanted, limit + 1)?;
        let next_token = found.get(limit).map(|_| token(found[limit - 1].0));
        let listed = found.into_iter().take(limit).map(|(_, found)| match found {
            Found::InLog(room, it) => listed(&notifications, &session, snapshot, room, it),
            Found::Invite(listed) => Ok(Some(listed)),
        });
        let notifications = listed.filter_map(Result::transpose).collect::<Result<_>>()?;
        Ok(Json(Response { notifications, next_token }))
    })
    .await
}

/// The user's syncs get a turn after each room.
fn newest<'s>(
    notifications: &Notifications,
    user: &UserId,
    snapshot: &'s Snapshot,
    is_wanted: impl Fn(&Order, bool) -> bool,
    limit: usize,
) -> Result<Vec<(Order, Found<'s>)>> {
    let keep_newest = |all: &mut Vec<(Order, Found)>| {
        all.sort_unstable_by_key(|(order, _)| Reverse(*order));
        all.truncate(limit);
    };
    let (mut all, mut too_old) = (Vec::new(), None);
    let is_invite = |room: &&UserRoom| room.record.membership == Membership::Invite;
    for room in snapshot.rooms.by_id.values().filter(is_invite) {
        let Some(listed) = notifications.of(user, |it| invite(it, room))? else { continue };
        let order = [listed.ts.get().into(), u64::MAX, room.record.position.0];
        let is_highlight = listed.actions.iter().any(Action::is_highlight);
        all.extend(is_wanted(&order, is_highlight).then_some((order, Found::Invite(listed))));
    }
    for room in snapshot.rooms.by_id.values().filter_map(|room| room.joined()) {
        let recent = notifications.of(user, |it| it.recent(room, snapshot.now.position))?;
        for found in recent.iter().flat_map(|recent| recent.notifications.iter().rev()) {
            let order = [found.time.get().into(), room.number().0.into(), found.log_index.0];
            if Some(order) > too_old && is_wanted(&order, found.is_highlight) {
                all.push((order, Found::InLog(room, found.clone())));
                if all.len() >= 2 * limit {
                    keep_newest(&mut all);
                    too_old = all.last().map(|(order, _)| *order);
                }
            }
        }
    }
    keep_newest(&mut all);
    Ok(all)
}

/// The user's invite to a room, if that is open and notifies.
fn invite(
    recipient: &Recipient,
    UserRoom { record, source, is_excess_invite, .. }: &UserRoom,
) -> Result<Option<Listed>> {
    const FIELDS: [&str; 5] = ["type", "state_key", "sender", "content", "origin_server_ts"];
    let (Some(id), false) = (&record.event_id, is_excess_invite) else { return Ok(None) };
    let (actions, event, ts) = match source {
        Source::Graph(room) => {
            let view = room.view();
            let Some(event) = view.find(id)? else { return Ok(None) };
            let (actions, ts) =
                (recipient.invite(view.id(), event.json())?, event.origin_server_ts());
            let shown = ClientEvent::new(view.shown(event)?, view.version(), Context::Alone);
            (actions, Event::Held(shown.without_reason(&view).into()), Some(ts))
        }
        Source::Outside(outside) => {
            let mut event: Fields = serde_json::from_str(outside.pdu.get()).unwrap_or_default();
            event.retain(|name, _| FIELDS.contains(&name.as_str()));
            for (name, value) in [("event_id", id.as_str()), ("room_id", record.room_id.as_str())] {
                event.extend(to_raw_value(value).map(|value| (name.to_owned(), value)));
            }
            let ts =
                event.get("origin_server_ts").and_then(|it| serde_json::from_str(it.get()).ok());
            (recipient.invite(&record.room_id, &outside.pdu)?, Event::Outside(event), ts)
        }
    };
    let room_id = record.room_id.clone();
    Ok(actions.zip(ts).map(|(actions, ts)| Listed { room_id, event, actions, read: false, ts }))
}

/// `None` if the event has been withdrawn or redacted since it was evaluated.
fn listed(
    notifications: &Notifications,
    session: &Session,
    snapshot: &Snapshot,
    room: &Room,
    Notification { log_index: row, time, actions, .. }: Notification,
) -> Result<Option<Listed>> {
    let (view, user) = (&room.view(), &session.user_id);
    let entry = view.log(row..row.next(), Direction::Forward, Display::Late, 1)?.pop();
    let Some((entry, mark)) = entry.zip(view.mark(snapshot.now.position)?) else { return Ok(None) };
    if view.shown(entry.event.clone())?.redacted_because.is_some() {
        return Ok(None);
    }
    let viewer = Viewer::joined(view, session.clone(), notifications.ignored_by(user)?);
    if !viewer.may_see(&entry)? {
        return Ok(None);
    }
    Ok(Some(Listed {
        room_id: room.id().to_owned(),
        event: Event::Held(viewer.present(entry.event, Context::Alone)?.into()),
        actions: actions.to_vec(),
        read: notifications.of(user, |it| it.has_read(view, mark, row))?,
        ts: time,
    }))
}

fn token(order: Order) -> String {
    order.map(|number| number.to_string()).join("_")
}

fn parse_token(text: &str) -> Result<Order> {
    let numbers: Option<Vec<u64>> = text.split('_').map(|number| number.parse().ok()).collect();
    let order = numbers.and_then(|numbers| numbers.try_into().ok());
    order.ok_or_else(|| MatrixError::invalid_param("`from` is not a token of this endpoint"))
}
