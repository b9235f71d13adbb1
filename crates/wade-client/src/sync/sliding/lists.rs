//! Which rooms a request selects, and what it wants of each.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
};

use ruma::RoomId;
use wade_graph::Membership;
use wade_poll::UserRoom;
use wade_rooms::Result;
use wade_store::{StreamPosition, change_index::Kind};

use super::{
    Context,
    connection::Connection,
    request::{Body, List, RoomConfig},
};
use crate::sync::{
    hidden_stay,
    required_state::RequiredState,
    update::{is_ignored_invite, was_removed},
};

pub(super) struct Selection<'s> {
    /// How many rooms each list has in all, in the order of the lists' names.
    pub counts: Vec<usize>,
    pub rooms: BTreeMap<&'s RoomId, Selected<'s>>,
}

pub(super) struct Selected<'s> {
    pub room: &'s UserRoom,
    /// A bit for each list in whose ranges it is, or that owes the client a withdrawal.
    pub lists: u32,
    pub is_subscribed: bool,
    pub has_hidden_stay: bool,
    pub wanted: Arc<Wanted>,
}

/// The most that any of a room's lists or its subscription asks for.
pub(super) struct Wanted {
    pub timeline_limit: u64,
    pub state: Arc<RequiredState>,
}

impl<'s> Selection<'s> {
    pub(super) fn of(context: &Context<'s>, connection: &Connection) -> Result<Self> {
        let (body, all) = (&context.request.body, &context.snapshot.rooms.by_id);
        let (mut counts, mut lists_by_room) = (Vec::new(), BTreeMap::<&RoomId, u32>::new());
        let listed = if body.lists.is_empty() { Vec::new() } else { by_recency(context)? };
        for (index, list) in body.lists.values().enumerate() {
            let mut count = 0;
            for room in &listed {
                if list.filters.as_ref().map_or(Ok(true), |it| it.allow(room, &context.facts))? {
                    // A withdrawal does not wait for the room to come back into the window.
                    if is_in_ranges(list, count)
                        || connection.untold_after(room, context)?.is_some()
                    {
                        *lists_by_room.entry(&room.record.room_id).or_default() |= 1 << index;
                    }
                    count += 1;
                }
            }
            counts.push(count);
        }
        let (user, since) = (&context.request.session.user_id, context.since.map(|it| it.position));
        let mut hidden_stays = BTreeSet::new();
        for (id, room) in all.iter() {
            hidden_stays.extend(hidden_stay::after(room, user, since)?.map(|_| &**id));
        }
        let has_left = |room: &UserRoom| {
            hidden_stays.contains(&*room.record.room_id) || has_news_after_leaving(room, context)
        };
        for room in body.room_subscriptions.keys().filter_map(|id| all.get(id)) {
            if is_listed(room, context)? || has_left(room) {
                lists_by_room.entry(&room.record.room_id).or_default();
            }
        }
        // The client may have the room from any list, however far out of the window it is by now.
        if !body.lists.is_empty() {
            let left = all.values().filter(|room| has_left(room));
            lists_by_room.extend(left.map(|room| (&*room.record.room_id, u32::MAX)));
        }

        let mut merged = HashMap::new();
        let select = |(id, lists): (&'s RoomId, u32)| {
            let subscription = body.room_subscriptions.get(id);
            let merge = || Arc::new(Wanted::of(body, lists, subscription, context));
            let wanted = merged.entry((lists, subscription)).or_insert_with(merge).clone();
            let (is_subscribed, has_hidden_stay) =
                (subscription.is_some(), hidden_stays.contains(id));
            let room = all.get(id).expect("it was found there");
            (id, Selected { room, lists, is_subscribed, has_hidden_stay, wanted })
        };
        Ok(Self { counts, rooms: lists_by_room.into_iter().map(select).collect() })
    }
}

impl Wanted {
    fn of(body: &Body, lists: u32, subscription: Option<&RoomConfig>, context: &Context) -> Self {
        let lists = body.lists.values().enumerate().filter(|(index, _)| lists & 1 << index != 0);
        let configs = Vec::from_iter(lists.map(|(_, list)| &list.config).chain(subscription));
        let states = configs.iter().map(|config| &*config.required_state);
        Self {
            timeline_limit: configs.iter().map(|config| config.timeline_limit).max().unwrap_or(0),
            state: RequiredState::new(states, &context.request.session.user_id).into(),
        }
    }
}

/// The rooms that lists are made of, the most recently active first.
fn by_recency<'s>(context: &Context<'s>) -> Result<Vec<&'s UserRoom>> {
    let mut rooms = Vec::new();
    for room in context.snapshot.rooms.by_id.values() {
        if is_listed(room, context)? {
            rooms.push(room);
        }
    }
    rooms.sort_by_cached_key(|room| Reverse(last_activity(room)));
    Ok(rooms)
}

fn last_activity(room: &UserRoom) -> StreamPosition {
    room.joined().map_or(room.record.position, |room| room.watch().borrow().position)
}

/// A kick or ban stays in the lists until it is forgotten, so that the user sees what became of the room.
fn is_listed(room: &UserRoom, context: &Context) -> Result<bool> {
    Ok(!room.record.is_forgotten
        && (room.record.membership != Membership::Leave
            || was_removed(room, &context.request.session.user_id)?)
        && !is_ignored_invite(room, &context.ignored)?)
}

/// Whether the user has just left or been removed, or may be owed a correction from before then.
fn has_news_after_leaving(room: &UserRoom, context: &Context) -> bool {
    let Some(since) = context.since else { return false };
    let has_left = matches!(room.record.membership, Membership::Leave | Membership::Ban);
    let changed = || context.snapshot.changed.in_room(&room.record.room_id);
    has_left && room.record.position > since.position
        || room.left_early() && changed().has(Kind::Events)
}

fn is_in_ranges(list: &List, index: usize) -> bool {
    list.ranges
        .as_ref()
        .is_none_or(|all| all.iter().any(|&(from, to)| (from..=to).contains(&index)))
}
