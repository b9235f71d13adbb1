//! The entries of the rooms that a request selects.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use ruma::{
    MilliSecondsSinceUnixEpoch, OwnedRoomId, OwnedUserId, RoomId, UserId,
    api::{Direction, client::filter::RoomEventFilter},
};
use serde::{Deserialize, Serialize};
use wade_graph::{Membership, RoomState, Slot};
use wade_poll::{Source, UserRoom};
use wade_push::Counts;
use wade_rooms::{Display, LogIndex, Mark, Result, View};
use wade_store::{
    StreamPosition,
    change_index::{Cursor, Kind},
};

use super::{
    Context,
    connection::{Connection, SentRoom},
    lists::Selected,
};
use crate::{
    reading::{ClientEvent, PrevBatch, Scan, Viewer},
    sync::{
        account_data::AccountDataUpdate,
        ask::Ask,
        outside, recounts,
        response::{
            Events, Extras, RawFields, RoomEntry, StateEvents, TimelineEvent, TimelineSection,
            Withdrawn,
        },
        sent_members::SentInRoom,
        summary::Summary,
        update::{JoinedUpdate, RoomUpdate, has_moved},
    },
};

/// The events that move a room up in a client's list (MSC4186, `bump_stamp`).
const BUMPING_TYPES: [&str; 7] = [
    "m.room.create",
    "m.room.message",
    "m.room.encrypted",
    "m.sticker",
    "m.call.invite",
    "m.poll.start",
    "m.beacon_info",
];
/// How many pages of other events are passed in the search for one. Each has a thousand.
const MAX_BUMP_PAGES: usize = 10;
/// One that is dated before some of this many events that came earlier goes by their date.
const DATES_COMPARED: usize = 20;

#[derive(Default, Serialize)]
pub(super) struct RoomResult {
    /// Tells the client to drop what it has of the room.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    initial: bool,
    /// Tells it that the timeline reaches back over events that it has, as it has asked for more.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    unstable_expanded_timeline: bool,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    is_dm: bool,
    /// A time in milliseconds, so that it can be compared between rooms.
    #[serde(skip_serializing_if = "Option::is_none")]
    bump_stamp: Option<MilliSecondsSinceUnixEpoch>,
    /// For a knock as well as for an invite.
    #[serde(skip_serializing_if = "Option::is_none")]
    invite_state: Option<Vec<RawFields>>,
    #[serde(flatten)]
    events: Option<RoomEvents>,
    #[serde(flatten)]
    naming: Option<Naming>,
    #[serde(flatten)]
    counts: Option<Counts>,
    /// They go into an extension.
    #[serde(skip)]
    pub sticky: Events<ClientEvent>,
}

#[derive(Serialize)]
struct RoomEvents {
    required_state: StateEvents,
    timeline: Vec<TimelineEvent>,
    limited: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    prev_batch: Option<PrevBatch>,
    /// How many of the timeline's events came after `pos`.
    num_live: usize,
    #[serde(
        rename = "org.riverbendcommons.partial_state",
        skip_serializing_if = "Option::is_none"
    )]
    partial_state: Option<bool>,
    #[serde(
        rename = "org.riverbendcommons.interim_state",
        skip_serializing_if = "std::ops::Not::not"
    )]
    interim_state: bool,
    #[serde(
        rename = "org.riverbendcommons.withdrawn",
        skip_serializing_if = "Withdrawn::is_empty"
    )]
    withdrawn: Withdrawn,
}

/// What a client needs in order to show the room in a list. Partial state has no counts (ruling 7).
#[derive(Serialize)]
struct Naming {
    name: Option<String>,
    avatar: Option<String>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    heroes: Vec<Hero>,
    #[serde(skip_serializing_if = "Option::is_none")]
    joined_count: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    invited_count: Option<u32>,
}

#[derive(Serialize)]
struct Hero {
    user_id: OwnedUserId,
    #[serde(skip_serializing_if = "Option::is_none")]
    displayname: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    avatar_url: Option<String>,
}

impl RoomResult {
    pub(super) fn event_count(&self) -> usize {
        let events = self.events.as_ref().map(|it| it.timeline.len() + it.required_state.len());
        events.unwrap_or(0)
    }

    /// Names the room as it was when the user's stay ended, and sorts it by their member event.
    fn describe_departure(&mut self, room: &UserRoom, user: &UserId) -> Result<()> {
        let (Source::Graph(graph), Some(end)) = (&room.source, room.record.departure) else {
            return Ok(());
        };
        let view = graph.view();
        self.naming =
            Some(naming(&view, end.state, Summary::at(&view, end.state, user)?.as_ref())?);
        let own = room.record.event_id.as_deref().map(|id| view.find(id)).transpose()?.flatten();
        self.bump_stamp =
            own.map(|it| it.origin_server_ts().min(MilliSecondsSinceUnixEpoch::now()));
        Ok(())
    }
}

/// One room about which there may be something to say.
struct Visit<'v> {
    selected: &'v Selected<'v>,
    ask: Ask,
    /// As in [`Extras`].
    is_due: bool,
    /// Whether the client may lack messages from before the position that is asked about.
    may_be_behind: bool,
    sent: SentInRoom,
}

pub(super) fn results(
    context: &Context,
    selected: &BTreeMap<&RoomId, Selected>,
    connection: &mut Connection,
) -> Result<BTreeMap<OwnedRoomId, RoomResult>> {
    let due = recounted(context)?;
    let visits = selected.values().filter_map(|room| Visit::of(room, context, connection, &due));
    let visited =
        context.store.map_in_parallel(visits, |visit| visit.result(context, connection))?;
    let told = BTreeSet::from_iter(visited.iter().flatten().map(|room| &*room.id));
    connection.note_untold(context, |id| selected.get(id).is_some_and(|it| !is_held_back(it)))?;
    record(context, selected, &told, connection);

    let mut results = BTreeMap::new();
    context.sources.notifications.of(&context.request.session.user_id, |recipient| {
        let joined = visited.iter().flatten().filter_map(|room| room.joined.as_ref());
        recipient.advance(&Vec::from_iter(joined.map(|(view, end)| (view, *end))))?;
        for visited in visited.into_iter().flatten() {
            let Visited { id, mut result, joined, sent, owed_after, is_afresh } = visited;
            if is_afresh {
                for followed in [&mut connection.account_data, &mut connection.receipts] {
                    Arc::make_mut(followed).remove(&id);
                }
            }
            let counts = joined.map(|(view, end)| recipient.counts(&view, end)).transpose()?;
            result.counts = counts.map(|counts| counts.total());
            connection.members.set(&id, sent);
            if owed_after.is_some() {
                let sent = Arc::make_mut(&mut connection.rooms).entry(id.clone());
                sent.and_modify(|sent| sent.owed_after = owed_after);
                connection.asked = None;
            }
            results.insert(id, result);
        }
        Ok(results)
    })
}

/// The rooms whose counts the user's own receipts or settings may have changed, or that were [`recounts`].
fn recounted(context: &Context) -> Result<BTreeSet<OwnedRoomId>> {
    let since = context.since.filter(|_| context.snapshot.changed.user.has(Kind::Receipts));
    let user = &context.request.session.user_id;
    let (pos, snapshot) = (context.since.map(|since| since.position), context.snapshot);
    if pos.is_some()
        && AccountDataUpdate::read(context.store, user, pos, snapshot.changed.user)?
            .changes_counts()
    {
        let joined = snapshot.rooms.by_id.iter().filter(|(_, room)| room.is_joined());
        return Ok(joined.map(|(id, _)| id.clone()).collect());
    }
    let receipts =
        since.map(|since| context.store.receipts_of(user, since.position)).transpose()?;
    let others = recounts::rooms(&context.sources.notifications, snapshot, user, context.since)?;
    let read = receipts.into_iter().flatten().map(|receipt| receipt.room_id);
    Ok(read.chain(others.into_iter().map(ToOwned::to_owned)).collect())
}

/// Notes which rooms are up to date, and where the others stopped being so.
fn record(
    context: &Context,
    selected: &BTreeMap<&RoomId, Selected>,
    told: &BTreeSet<&RoomId>,
    connection: &mut Connection,
) {
    let mut changes = Vec::new();
    for (id, sent) in connection.rooms.iter().filter(|(_, sent)| sent.until.is_none()) {
        let until = context.since.map(|since| since.position);
        let has_stopped = selected.get(&**id).is_none_or(is_held_back);
        changes.extend(has_stopped.then(|| (id.clone(), Some(SentRoom { until, ..*sent }))));
    }
    let has_sticky_events = context.request.body.extensions.sticky_events.is_enabled();
    for (&id, room) in selected {
        let (required_state, timeline_limit) =
            (room.wanted.state.fingerprint, room.wanted.timeline_limit);
        let sent = SentRoom {
            until: None,
            owed_after: None,
            required_state,
            timeline_limit,
            has_sticky_events,
        };
        if is_held_back(room) {
            // All that is told of such a room is the end of an earlier stay, so it comes afresh.
            changes.extend(told.contains(id).then(|| (id.to_owned(), None)));
        } else if connection.rooms.get(id) != Some(&sent) {
            changes.push((id.to_owned(), Some(sent)));
        }
    }
    for (id, sent) in changes {
        let rooms = Arc::make_mut(&mut connection.rooms);
        match sent {
            Some(sent) => rooms.insert(id, sent),
            None => rooms.remove(&id),
        };
    }
}

/// Whoever asks for all of a room's members gets the room when its state is full (ruling 7).
fn is_held_back(Selected { room, wanted, .. }: &Selected) -> bool {
    wanted.state.wants_all_members()
        && room.joined().is_some_and(|room| room.watch().borrow().state.is_partial())
}

struct Visited {
    id: OwnedRoomId,
    result: RoomResult,
    joined: Option<(View, Mark)>,
    sent: SentInRoom,
    /// As in [`SentRoom`].
    owed_after: Option<StreamPosition>,
    /// The client followed the room, and is told to drop it.
    is_afresh: bool,
}

impl<'v> Visit<'v> {
    /// `None` if the client is known to be up to date.
    fn of(
        selected: &'v Selected,
        context: &Context,
        connection: &Connection,
        due: &BTreeSet<OwnedRoomId>,
    ) -> Option<Self> {
        let (record, wanted) = (&selected.room.record, &selected.wanted);
        let (id, sent) = (&record.room_id, connection.rooms.get(&record.room_id));
        let pos = context.since.map(|since| since.position);
        // A forgotten room is never sent whole, but the client must hear that the user has left it.
        let is_gone = record.is_forgotten || selected.has_hidden_stay;
        let since = sent.map_or(pos.filter(|_| is_gone), |sent| sent.until.or(pos));
        let wants_other_state =
            sent.is_some_and(|it| it.required_state != wanted.state.fingerprint);
        let wants_other_state = wants_other_state && record.membership == Membership::Join;
        let wants_more_events = sent.is_some_and(|it| it.timeline_limit < wanted.timeline_limit)
            && record.membership == Membership::Join
            && !is_gone;
        let is_due = due.contains(id) || sent.is_some_and(|it| it.until.is_some());
        let owed_after = sent.and_then(|sent| sent.owed_after);
        let has_changed = owed_after.or(since).is_none_or(|since| record.position > since)
            || context.snapshot.changed.in_room(id).has(Kind::Events);
        let lacks_sticky_events = sent.is_some_and(|it| !it.has_sticky_events)
            && context.request.body.extensions.sticky_events.is_enabled();
        let wants_more = wants_other_state || wants_more_events || lacks_sticky_events;
        (has_changed || wants_more || is_due).then(|| {
            let since = since.map(|position| Cursor { position, ..Cursor::default() });
            let session = context.request.session.clone();
            let mut ask = Ask::sliding(session, since, wanted.timeline_limit, wanted.state.clone());
            (ask.full_state, ask.unsent.memberships_after) = (wants_other_state, owed_after);
            (ask.forgotten_at, ask.expands_timeline) = (connection.forgotten_at, wants_more_events);
            ask.lacks_sticky_events = lacks_sticky_events;
            let may_be_behind = sent.is_none() && since.is_some();
            let sent = connection.members.in_room(id);
            Self { selected, ask, is_due, may_be_behind, sent }
        })
    }

    fn result(self, context: &Context, connection: &Connection) -> Result<Option<Visited>> {
        let Self { selected: Selected { room, .. }, mut ask, is_due, may_be_behind, mut sent } =
            self;
        if ask.since.is_none() {
            ask.untold_after = connection.untold_after(room, context)?;
        }
        let extras = |_| Ok(Extras { is_due, ..Extras::default() });
        let (id, now) = (room.record.room_id.clone(), context.snapshot.now);
        let mut update = RoomUpdate::of(room, &ask, now, &context.ignored, &mut sent, extras)?;
        let is_afresh = update.as_ref().map_or(Ok(false), |it| is_beyond_a_page(it, &ask))?;
        if is_afresh {
            (ask.forgotten_at, ask.since, sent) = (ask.position(), None, SentInRoom::default());
            update = RoomUpdate::of(room, &ask, now, &context.ignored, &mut sent, extras)?;
        }
        let Some(update) = update else { return Ok(None) };
        let mut result = RoomResult { is_dm: context.facts.is_direct(&id)?, ..Default::default() };
        let owed_after = ask.position().filter(|_| matches!(update, RoomUpdate::LeftMeanwhile(_)));
        let mut joined = None;
        match update {
            RoomUpdate::Invited(state) | RoomUpdate::Knocked(state) => {
                (result.initial, result.invite_state) = (true, Some(state));
                let latest = MilliSecondsSinceUnixEpoch::now();
                result.bump_stamp =
                    Some(outside::sent_at(room)?.map_or(latest, |it| it.min(latest)));
            }
            RoomUpdate::Left(mut entry) | RoomUpdate::LeftMeanwhile(mut entry) => {
                entry.timeline.limited |= may_be_behind && entry.timeline.prev_batch.is_some();
                result.initial = ask.since.is_none();
                result.events = Some(events(*entry, room, &ask, context)?);
                if result.initial {
                    result.describe_departure(room, &ask.session.user_id)?;
                }
            }
            RoomUpdate::Joined(update) => {
                result.initial = update.is_new;
                result.unstable_expanded_timeline = ask.expands_timeline && !update.is_new;
                result.bump_stamp = bump_stamp(&update, &ask, context)?;
                let JoinedUpdate { mut entry, view, end, .. } = *update;
                // Without either, the state has not changed.
                if entry.summary.is_some() || entry.partial_state.is_some() {
                    result.naming = Some(naming(&view, end.state, entry.summary.as_ref())?);
                }
                result.sticky = std::mem::take(&mut entry.sticky.0);
                result.events = Some(events(entry, room, &ask, context)?);
                joined = Some((view, end));
            }
        }
        Ok(Some(Visited { id, result, joined, sent, owed_after, is_afresh }))
    }
}

/// Whether a late row lies so far behind what the client has that its scroll may stop short of that.
fn is_beyond_a_page(update: &RoomUpdate, ask: &Ask) -> Result<bool> {
    let (RoomUpdate::Joined(update), Some(since)) = (update, ask.position()) else {
        return Ok(false);
    };
    if update.is_new || !update.entry.timeline.limited {
        return Ok(false);
    }
    let Some(late_from) = update.view.noticed_from(since)? else { return Ok(false) };
    Ok(!PrevBatch::reaches(&update.view, late_from, update.end.log_end)?)
}

fn events(entry: RoomEntry, room: &UserRoom, ask: &Ask, context: &Context) -> Result<RoomEvents> {
    let num_live = live_events(&entry.timeline, room, context)?;
    let since = ask.position().or(ask.forgotten_at).filter(|_| entry.timeline.limited);
    let noticed = since.zip(room.graph.as_ref()).map(|(since, it)| it.view().noticed_from(since));
    let late_from = noticed.transpose()?.flatten();
    Ok(RoomEvents {
        required_state: entry.state.into_events(),
        timeline: entry.timeline.events,
        limited: entry.timeline.limited,
        prev_batch: entry.timeline.prev_batch.map(|token| PrevBatch { token, late_from }),
        num_live,
        partial_state: entry.partial_state,
        interim_state: entry.interim_state,
        withdrawn: entry.withdrawn,
    })
}

/// How many of the last events of `timeline` came after `pos`.
fn live_events(timeline: &TimelineSection, room: &UserRoom, context: &Context) -> Result<usize> {
    let Some(since) = context.since.map(|since| since.position) else { return Ok(0) };
    let Some(graph) = room.graph.as_ref().filter(|_| !timeline.rows.is_empty()) else {
        let is_news = room.is_joined() || has_moved(&room.record, Some(since));
        return Ok(if is_news { timeline.events.len() } else { 0 });
    };
    let start = graph.view().mark(since)?.map_or(LogIndex::MIN, |mark| mark.log_end);
    let live = timeline.rows.iter().rev().take_while(|&&row| row >= start).count();
    // The redactions that we make up come first, and are news.
    Ok(if live == timeline.rows.len() { timeline.events.len() } else { live })
}

/// `None` if the room has not moved. One that is new to the client is no older than the user's join, or
/// than the oldest event of a search that was cut short. A sender's clock can neither sink a room, nor put it above those that are still to come.
fn bump_stamp(
    JoinedUpdate { entry, view, end, is_new, .. }: &JoinedUpdate,
    ask: &Ask,
    context: &Context,
) -> Result<Option<MilliSecondsSinceUnixEpoch>> {
    let shown = ask.position().filter(|_| !is_new).map(|since| view.mark(since)).transpose()?;
    let start = LogIndex::start_of(end.log_end.participation());
    let range = shown.flatten().map_or(start, |mark| mark.log_end.max(start))..end.log_end;
    let viewer = Viewer::joined(view, ask.session.clone(), context.ignored.clone());
    let mut filter = RoomEventFilter::default();
    filter.types = Some(BUMPING_TYPES.map(String::from).into());
    let direction = Direction::Backward;
    let search = |mut rows: Range<LogIndex>, display| -> Result<_> {
        for _ in 0..MAX_BUMP_PAGES {
            let mut page =
                viewer.page(rows, Scan { direction, display, filter: &filter, limit: 1 })?;
            match page.rest.filter(|_| page.entries.is_empty()) {
                Some(rest) => rows = rest,
                None => return Ok(page.entries.pop()),
            }
        }
        let oldest = view.log(rows.end..end.log_end, Direction::Forward, display, 1)?.pop();
        Ok(oldest.filter(|_| *is_new))
    };
    let mut found = Vec::from_iter(search(range.clone(), Display::Live)?);
    // The timeline begins after a late message. That may be the room's last, or be from long before that.
    if entry.timeline.limited
        && entry.timeline.rows.is_empty()
        && let Some(late) = search(range.clone(), Display::Late)?
    {
        found.extend(search(start..end.log_end, Display::Live)?.into_iter().chain([late]));
    }
    if found.is_empty() && *is_new {
        found.extend(view.log(range, Direction::Forward, Display::Live, 1)?);
    }
    let Some(newest) = found.first() else { return Ok(None) };
    let own = end.state.known().event(view, Slot::member(&ask.session.user_id))?;
    let join = view.first_join_of_stay(own.filter(|_| *is_new))?;
    let now = MilliSecondsSinceUnixEpoch::now();
    let earlier = view.log(start..newest.log_index, direction, Display::Live, DATES_COMPARED)?;
    let dates = earlier.iter().map(|it| it.event.origin_server_ts()).filter(|&date| date <= now);
    let own_dates = join.iter().chain(found.iter().map(|it| &it.event));
    let own_dates = own_dates.map(|it| it.origin_server_ts().min(now));
    Ok(dates.chain(own_dates).max())
}

fn naming(view: &View, state: RoomState, summary: Option<&Summary>) -> Result<Naming> {
    /// The fields that name things, in whichever event has them.
    #[derive(Default, Deserialize)]
    struct Content {
        name: Option<String>,
        url: Option<String>,
        displayname: Option<String>,
        avatar_url: Option<String>,
    }
    let content = |slot| -> Result<Content> {
        let shown = state.known().event(view, slot)?.map(|it| view.shown(it)).transpose()?;
        Ok(shown.and_then(|shown| shown.event.content_as()).unwrap_or_default())
    };
    let heroes = summary.iter().flat_map(|summary| summary.heroes()).map(|user| {
        let Content { displayname, avatar_url, .. } = content(Slot::member(user))?;
        Ok(Hero { user_id: user.to_owned(), displayname, avatar_url })
    });
    Ok(Naming {
        name: content(Slot::new("m.room.name", ""))?.name.filter(|name| !name.is_empty()),
        avatar: content(Slot::new("m.room.avatar", ""))?.url,
        heroes: heroes.collect::<Result<_>>()?,
        joined_count: summary.map(|summary| summary.joined),
        invited_count: summary.map(|summary| summary.invited),
    })
}
