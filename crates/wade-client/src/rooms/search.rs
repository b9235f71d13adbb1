//! Searching the messages of a user's rooms (Client-Server API, "Server Side Search").

use std::{
    collections::{BTreeMap, HashSet},
    sync::Arc,
};

use ruma::{
    OwnedEventId, OwnedRoomId, OwnedUserId, UInt,
    api::client::{
        filter::RoomEventFilter,
        search::search_events::v3::{Criteria, GroupingKey, OrderBy, Request, SearchKeys},
    },
};
use serde::Serialize;
use serde_json::{Value, json};
use wade_federation::Remote;
use wade_graph::{Graph, Pdu, Prefix};
use wade_http::{JsonStream, Result};
use wade_index::{
    Reader,
    search::{Goal, Match, Position, Search, Tails},
    words::{Field, Query},
};
use wade_limits::{Leases, reading::SEARCHES_AT_ONCE, users};
use wade_poll::{Poller, UserRoom, UserRooms};
use wade_rooms::{Error, LogEntry, Room};
use wade_store::{Store, accounts::Profile};

use super::{
    absences,
    context::{Presented, Surroundings, events_in},
    page_size, predecessor,
    search_pages::SearchToken,
};
use crate::{
    reading::{ClientEvent, Context, Listing, Viewer, allows_event, stream},
    session::Session,
};

const DEFAULT_LIMIT: usize = 10;

/// The most events on each side of a result.
const MAX_CONTEXT: usize = 10;

/// Runs searches on threads of their own. Clones share them.
#[derive(Clone)]
pub(crate) struct Searches {
    store: Store,
    running: Leases<OwnedUserId>,
    tails: Arc<Tails>,
}

impl Searches {
    pub(crate) fn new(store: &Store) -> Self {
        Self {
            store: store.with_own_reads(SEARCHES_AT_ONCE),
            running: Leases::new(users::SEARCHES),
            tails: Arc::default(),
        }
    }

    pub(crate) async fn run<T: Send + 'static>(
        &self,
        user: OwnedUserId,
        search: impl FnOnce(&Store) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.running.run(user, 1, self.store.read(search)).await?
    }
}

#[derive(Serialize)]
struct Response {
    search_categories: BTreeMap<&'static str, RoomEvents>,
}

#[derive(Default, Serialize)]
struct RoomEvents {
    /// Those that the first page came across, which in a long history are not all.
    count: usize,
    highlights: Vec<String>,
    results: Vec<SearchResult>,
    #[serde(skip_serializing_if = "Option::is_none")]
    next_batch: Option<String>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    groups: BTreeMap<String, BTreeMap<String, Group>>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    state: BTreeMap<OwnedRoomId, Listing>,
}

#[derive(Serialize)]
struct SearchResult {
    rank: f64,
    result: ClientEvent,
    context: ResultContext,
}

#[derive(Serialize)]
struct ResultContext {
    #[serde(flatten)]
    surroundings: Presented,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    profile_info: BTreeMap<OwnedUserId, Profile>,
}

#[derive(Serialize)]
struct Group {
    order: usize,
    results: Vec<OwnedEventId>,
}

pub(crate) async fn search(
    (searches, poller, remote): (Searches, Poller, Remote),
    session: Session,
    request: Request,
) -> Result<JsonStream> {
    let Some(criteria) = request.search_categories.room_events else {
        return Ok(stream(json!({ "search_categories": {} })));
    };
    let resumed = request.next_batch.as_deref().map(SearchToken::parse).transpose()?;
    let ((own, _), tails) = (poller.rooms_of(&session.user_id).await?, searches.tails.clone());
    let joined = own.by_id.values().filter_map(UserRoom::joined);
    absences::fetch_all_of(&remote, joined, &session.user_id).await?;
    let results = searches.run(session.user_id.clone(), move |store| {
        let rooms = rooms_to_search(&own, &criteria.filter)?;
        answer((store, &tails), &rooms, &session, &criteria, resumed)
    });
    Ok(stream(Response { search_categories: [("room_events", results.await?)].into() }))
}

/// The rooms that the user is in or has left, as far as the filter allows. A room that the filter
/// names brings along those that it has replaced.
fn rooms_to_search<'r>(own: &'r UserRooms, filter: &RoomEventFilter) -> Result<Vec<&'r Room>> {
    let excluded = HashSet::<_>::from_iter(&filter.not_rooms);
    let searchable = |it: &'r UserRoom| {
        let is_left_out = it.record.is_forgotten || excluded.contains(&it.record.room_id);
        it.graph.as_ref().filter(|_| !is_left_out)
    };
    let Some(mut wanted) = filter.rooms.clone() else {
        return Ok(own.by_id.values().filter_map(searchable).collect());
    };
    let mut rooms = BTreeMap::new();
    while let Some(id) = wanted.pop() {
        if let Some(room) = own.by_id.get(&id).and_then(searchable)
            && rooms.insert(id, room).is_none()
        {
            wanted.extend(predecessor(&room.view())?);
        }
    }
    Ok(rooms.into_values().collect())
}

fn answer(
    parts: (&Store, &Tails),
    rooms: &[&Room],
    session: &Session,
    criteria: &Criteria,
    resumed: Option<SearchToken>,
) -> Result<RoomEvents> {
    // The rooms have been chosen already.
    let mut filter = criteria.filter.clone();
    filter.rooms = None;
    let limit = page_size(filter.limit, DEFAULT_LIMIT);
    let is_by_time = criteria.order_by == Some(OrderBy::Recent);
    let search = Search {
        query: Query::new(&criteria.search_term),
        fields: criteria
            .keys
            .as_ref()
            .map_or(Field::ALL.into(), |keys| keys.iter().filter_map(field).collect()),
        filter: |event: &Pdu| allows_event(&filter, event),
        before: resumed.map_or(Position::END, |token| token.before),
        goal: match resumed {
            Some(_) if is_by_time => Goal::Page(limit),
            _ => resumed.and_then(SearchToken::rest_of_stretch).unwrap_or(Goal::PageAndMore(limit)),
        },
    };
    let (matches, viewers) =
        search.run(parts, rooms, |room| Viewer::new(&room.view(), session.clone()))?;
    let token = resumed.unwrap_or(SearchToken::new(matches.count, search.before));
    let (found, next) = match is_by_time {
        true => token.page_by_time(matches, limit),
        false => token.page_by_rank(matches, limit),
    };

    let mut page = RoomEvents {
        count: token.count,
        highlights: search.query.words().into(),
        next_batch: next.map(|next| next.to_string()),
        ..RoomEvents::default()
    };
    for Match { room, position, rank } in found {
        if let Some(entry) = viewers[&room].intact_at(position.place)? {
            page.add(&viewers[&room], criteria, entry, rank)?;
        }
    }
    Ok(page)
}

fn field(key: &SearchKeys) -> Option<Field> {
    match key {
        SearchKeys::ContentBody => Some(Field::Body),
        SearchKeys::ContentName => Some(Field::Name),
        SearchKeys::ContentTopic => Some(Field::Topic),
        _ => None,
    }
}

impl RoomEvents {
    fn add(
        &mut self,
        viewer: &Viewer,
        criteria: &Criteria,
        entry: LogEntry,
        rank: f64,
    ) -> Result<()> {
        let (view, event) = (&viewer.view, &entry.event);
        for (key, name) in [
            (GroupingKey::RoomId, view.id().as_str()),
            (GroupingKey::Sender, event.sender().as_str()),
        ] {
            if criteria
                .groupings
                .group_by
                .iter()
                .any(|grouping| grouping.key.as_ref() == Some(&key))
            {
                let groups = self.groups.entry(key.to_string()).or_default();
                let new = Group { order: groups.len(), results: Vec::new() };
                groups.entry(name.to_owned()).or_insert(new).results.push(event.id().to_owned());
            }
        }
        if criteria.include_state == Some(true)
            && !self.state.contains_key(view.id())
            && let Some(reach) = viewer.reach()?
        {
            reach.state.full().ok_or(Error::PartialState)?;
            let events = events_in(view, reach.state, Prefix::ALL)?;
            self.state.insert(view.id().to_owned(), Listing::new(viewer, events, Context::Alone));
        }

        let wanted = &criteria.event_context;
        let bounded =
            |limit: UInt| usize::try_from(limit).map_or(MAX_CONTEXT, |it| it.min(MAX_CONTEXT));
        let limits = [wanted.before_limit, wanted.after_limit].map(bounded);
        let around =
            Surroundings::of(viewer, entry.log_index, limits, &RoomEventFilter::default())?;
        let entries = [&entry].into_iter().chain(&around.before).chain(&around.after);
        let profile_info = profiles(viewer, entries.filter(|_| wanted.include_profile))?;
        let (result, surroundings) = around.present(viewer, entry.event)?;
        let context = ResultContext { surroundings, profile_info };
        self.results.push(SearchResult { rank, result, context });
        Ok(())
    }
}

/// The senders' profiles, as they were when they spoke.
fn profiles<'e>(
    viewer: &Viewer,
    entries: impl Iterator<Item = &'e LogEntry>,
) -> Result<BTreeMap<OwnedUserId, Profile>> {
    let mut profiles = BTreeMap::new();
    for index in viewer.senders(entries)? {
        let member = viewer.view.shown(viewer.view.event(index)?)?.event;
        if viewer.is_erased(&member)? {
            continue;
        }
        let content: Value = member.content_as().unwrap_or_default();
        let profile = Profile {
            displayname: content["displayname"].as_str().map(Into::into),
            avatar_url: content["avatar_url"].as_str().map(Into::into),
        };
        profiles.extend(member.target().map(|user| (user.to_owned(), profile)));
    }
    Ok(profiles)
}
