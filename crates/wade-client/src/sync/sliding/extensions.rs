//! The extensions of sliding sync: to-device messages, encryption, account data, receipts, typing and sticky events.

use std::{collections::BTreeMap, sync::Arc};

use ruma::{OwnedRoomId, RoomId};
use serde::Serialize;
use serde_json::value::RawValue;
use wade_encryption::PartialRooms;
use wade_poll::UserRoom;
use wade_rooms::Result;
use wade_store::{
    StreamPosition,
    change_index::{Kinds, MemoryPosition},
};

use super::{
    Context,
    connection::{Connection, Followed},
    lists::Selected,
    request::Extension,
};
use crate::{
    reading::{ClientEvent, Token},
    sync::{
        account_data::AccountDataUpdate,
        encryption::{KeysSection, ToDeviceSection},
        receipts::{self, ReceiptsUpdate},
        response::{BasicEvent, Events},
        typing,
        update::has_moved,
    },
};

#[derive(Default, Serialize)]
pub(super) struct Extensions {
    #[serde(skip_serializing_if = "Option::is_none")]
    to_device: Option<ToDevice>,
    #[serde(skip_serializing_if = "Option::is_none")]
    e2ee: Option<KeysSection>,
    #[serde(skip_serializing_if = "Option::is_none")]
    account_data: Option<AccountData>,
    #[serde(skip_serializing_if = "Option::is_none")]
    receipts: Option<ByRoom>,
    #[serde(skip_serializing_if = "Option::is_none")]
    typing: Option<ByRoom>,
    #[serde(rename = "org.matrix.msc4354.sticky_events", skip_serializing_if = "Option::is_none")]
    sticky_events: Option<StickyEvents>,
}

/// They come with their rooms, so `pos` says what the client has, and `next_batch` is never read.
#[derive(Serialize)]
struct StickyEvents {
    next_batch: Token,
    rooms: BTreeMap<OwnedRoomId, Events<ClientEvent>>,
}

#[derive(Serialize)]
struct ToDevice {
    next_batch: String,
    events: Vec<Box<RawValue>>,
}

#[derive(Serialize)]
struct AccountData {
    global: Vec<BasicEvent>,
    rooms: BTreeMap<OwnedRoomId, Vec<BasicEvent>>,
}

#[derive(Serialize)]
struct ByRoom {
    rooms: BTreeMap<OwnedRoomId, BasicEvent>,
}

/// The rooms to which an extension applies, each with whether it is new to the extension.
type Scope<'s> = BTreeMap<&'s RoomId, bool>;

impl Extensions {
    pub(super) fn of(
        context: &Context,
        selected: &BTreeMap<&RoomId, Selected>,
        sticky: BTreeMap<OwnedRoomId, Events<ClientEvent>>,
        connection: &mut Connection,
    ) -> Result<Self> {
        let Context { sources, snapshot, request, .. } = context;
        let (asked, session) = (&request.body.extensions, &request.session);
        let mut all = Self::default();
        if asked.to_device.is_enabled() {
            let ToDeviceSection { events, unsent } = sources.encryption.to_device(
                snapshot,
                session,
                request.to_device_since.unwrap_or_default(),
            )?;
            let token = Token::Stream(snapshot.now, MemoryPosition::default());
            let next_batch = format!("{token}{unsent}");
            all.to_device = Some(ToDevice { next_batch, events });
        }
        if asked.e2ee.is_enabled() {
            let since = context.since.map(|since| since.position);
            all.e2ee =
                Some(sources.encryption.keys(snapshot, session, since, PartialRooms::Shown)?);
        }
        if let Some(rooms) = scope(
            context,
            &asked.account_data,
            selected,
            |it| !it.record.is_forgotten,
            &mut connection.account_data,
        ) {
            all.account_data =
                Some(account_data(context, &rooms, connection.has_global_account_data)?);
        }
        connection.has_global_account_data = asked.account_data.is_enabled();
        let mut unsent_after = connection.unsent_receipts_after.take();
        if let Some(rooms) = scope(
            context,
            &asked.receipts,
            selected,
            UserRoom::is_admitted,
            &mut connection.receipts,
        ) {
            all.receipts = Some(receipts(context, &rooms, &mut unsent_after)?);
            connection.unsent_receipts_after = unsent_after;
        }
        if let Some(rooms) =
            scope(context, &asked.typing, selected, UserRoom::is_admitted, &mut connection.typing)
        {
            all.typing = Some(typing(context, &rooms));
        }
        if asked.sticky_events.is_enabled() && !sticky.is_empty() {
            let next_batch = Token::Stream(snapshot.now, MemoryPosition::default());
            all.sticky_events = Some(StickyEvents { next_batch, rooms: sticky });
        }
        Ok(all)
    }

    pub(super) fn is_empty(&self) -> bool {
        let Self { to_device, e2ee, account_data, receipts, typing, sticky_events } = self;
        sticky_events.is_none()
            && to_device.iter().all(|it| it.events.is_empty())
            && e2ee.iter().all(|it| it.device_lists.is_empty())
            && account_data.iter().all(|it| it.global.is_empty() && it.rooms.is_empty())
            && receipts.iter().chain(typing).all(|it| it.rooms.is_empty())
    }
}

/// `None` if the extension is off. Either way, `followed` becomes the rooms to which it applies.
fn scope<'s>(
    context: &Context,
    extension: &Extension,
    selected: &BTreeMap<&'s RoomId, Selected>,
    is_covered: fn(&UserRoom) -> bool,
    followed: &mut Followed,
) -> Option<Scope<'s>> {
    let names = |all: &Option<Vec<String>>, name: &str| {
        all.as_ref().is_none_or(|all| all.iter().any(|it| it == name || it == "*"))
    };
    let lists = context.request.body.lists.keys().enumerate();
    let lists = lists.filter(|(_, name)| names(&extension.lists, name));
    let lists = lists.fold(0_u32, |bits, (index, _)| bits | 1 << index);
    let applies = |(id, it): &(&&RoomId, &Selected)| {
        extension.is_enabled()
            && is_covered(it.room)
            && (it.lists & lists != 0 || it.is_subscribed && names(&extension.rooms, id.as_str()))
    };
    let rooms = Scope::from_iter(
        selected.iter().filter(applies).map(|(&id, _)| (id, !followed.contains(id))),
    );
    if rooms.len() != followed.len() || rooms.values().any(|&is_new| is_new) {
        *followed = Arc::new(rooms.keys().map(|&id| id.to_owned()).collect());
    }
    extension.is_enabled().then_some(rooms)
}

fn account_data(context: &Context, rooms: &Scope, has_global: bool) -> Result<AccountData> {
    let Context { store, snapshot, request, since, .. } = context;
    let read =
        |since, changed| AccountDataUpdate::read(store, &request.session.user_id, since, changed);
    let changes = since.map(|it| read(Some(it.position), snapshot.changed.user)).transpose()?;
    // A join has the client drop what it had of the room.
    let has_joined = |id: &RoomId| {
        let room = snapshot.rooms.by_id.get(id).filter(|room| room.is_joined());
        room.is_some_and(|room| has_moved(&room.record, since.map(|it| it.position)))
    };
    let rooms = Scope::from_iter(rooms.iter().map(|(&id, &is_new)| (id, is_new || has_joined(id))));
    let needs_all = !has_global || rooms.values().any(|&is_new| is_new);
    let all = needs_all.then(|| read(None, Kinds::ALL)).transpose()?;
    let (changes, all) = (changes.unwrap_or_default(), all.unwrap_or_default());

    let events = rooms
        .iter()
        .map(|(&id, &is_new)| (id, if is_new { &all } else { &changes }.changes_in(id)));
    let events = events.filter(|(_, events)| !events.is_empty());
    let rooms = events.map(|(id, events)| (id.to_owned(), events)).collect();
    Ok(AccountData { global: if has_global { changes.global } else { all.global }, rooms })
}

fn receipts(
    context: &Context,
    rooms: &Scope,
    unsent_after: &mut Option<StreamPosition>,
) -> Result<ByRoom> {
    let Context { store, sources, snapshot, request, since, .. } = context;
    let (user, since) = (&request.session.user_id, since.map(|since| since.position));
    let is_followed = |id: &RoomId| rooms.get(id) == Some(&false);
    let changes = since
        .map(|_| ReceiptsUpdate::read(store, user, (since, *unsent_after), snapshot, is_followed));
    let new = Vec::from_iter(rooms.iter().filter(|(_, is_new)| **is_new).map(|(&id, _)| id));
    let (changes, all) =
        (changes.transpose()?.unwrap_or_default(), ReceiptsUpdate::all(store, user, &new)?);
    *unsent_after = changes.unsent_after().into_iter().chain(all.unsent_after()).min();

    let mut events = BTreeMap::new();
    for (&id, &is_new) in rooms {
        let mut receipts = if is_new { &all } else { &changes }.changes_in(id);
        receipts.retain(|receipt| !context.ignored.contains(&receipt.user_id));
        let receipts = sources.receipts.without_invented(receipts, snapshot.now.position)?;
        let [well_formed, _] = receipts::events(receipts);
        events.extend(well_formed.map(|event| (id.to_owned(), event)));
    }
    Ok(ByRoom { rooms: events })
}

/// A room that comes back into the window may have a list from before, which must be replaced.
fn typing(context: &Context, rooms: &Scope) -> ByRoom {
    let Context { sources, snapshot, ignored, since, .. } = context;
    let may_have_list = since.is_some_and(|since| since.memory != MemoryPosition::default());
    let events = rooms.iter().filter_map(|(&id, &is_new)| {
        let changed = if is_new { Kinds::ALL } else { snapshot.changed.in_room(id) };
        let event = typing::event(&sources.typing, id, changed, is_new && !may_have_list, ignored);
        event.map(|event| (id.to_owned(), event))
    });
    ByRoom { rooms: events.collect() }
}
