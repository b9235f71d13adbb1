//! Searching the messages of a user's rooms (Client-Server API, "Server Side Search").

use std::collections::{BTreeMap, BTreeSet};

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
    search::{Match, Position, Search},
    words::{Field, Query},
};
use wade_limits::{Leases, reading::SEARCHES_AT_ONCE, users};
use wade_rooms::{Error, LogEntry, Rooms};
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
}

impl Searches {
    pub(crate) fn new(store: &Store) -> Self {
        Self {
            store: store.with_own_reads(SEARCHES_AT_ONCE),
            running: Leases::new(users::SEARCHES),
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
    (searches, rooms, remote): (Searches, Rooms, Remote),
    session: Session,
    request: Request,
) -> Result<JsonStream> {
    let Some(criteria) = request.search_categories.room_events else {
        return Ok(stream(json!({ "search_categories": {} })));
    };
    let resumed = request.next_batch.as_deref().map(SearchToken::parse).transpose()?;
    absences::fetch_all_of((&searches.store, &rooms, &remote), &session.user_id).await?;
    let results = searches.run(session.user_id.clone(), move |store| {
        let viewers = viewers(store, &rooms, &session, &criteria.filter)?;
        answer(&viewers, &criteria, resumed)
    });
    Ok(stream(Response { search_categories: [("room_events", results.await?)].into() }))
}

/// The rooms that the user is in or has left, as far as the filter allows. A room that the filter
/// names brings along those that it has replaced.
fn viewers(
    store: &Store,
    rooms: &Rooms,
    session: &Session,
    filter: &RoomEventFilter,
) -> Result<Vec<Viewer>> {
    let records = store.memberships(&session.user_id)?.into_iter();
    let mut unvisited =
        BTreeSet::from_iter(records.filter(|it| !it.is_forgotten).map(|it| it.room_id));
    unvisited.retain(|id| !filter.not_rooms.contains(id));
    let mut wanted = filter.rooms.clone().unwrap_or_else(|| unvisited.iter().cloned().collect());
    let mut viewers = Vec::new();
    while let Some(id) = wanted.pop() {
        if let Some(room) = rooms.get(&id).filter(|_| unvisited.remove(&id)) {
            let view = room.view();
            wanted.extend(predecessor(&view)?);
            viewers.push(Viewer::new(&view, session.clone())?);
        }
    }
    Ok(viewers)
}

fn answer(
    viewers: &[Viewer],
    criteria: &Criteria,
    resumed: Option<SearchToken>,
) -> Result<RoomEvents> {
    // The rooms have been chosen already.
    let mut filter = criteria.filter.clone();
    filter.rooms = None;
    let search = Search {
        query: Query::new(&criteria.search_term),
        fields: criteria
            .keys
            .as_ref()
            .map_or(Field::ALL.into(), |keys| keys.iter().filter_map(field).collect()),
        filter: |event: &Pdu| allows_event(&filter, event),
        before: resumed.map_or(Position::END, |token| token.before),
    };
    let (matches, limit) = (search.run(viewers)?, page_size(filter.limit, DEFAULT_LIMIT));
    let token = resumed.unwrap_or(SearchToken::new(matches.found.len(), search.before));
    let (found, next) = match criteria.order_by {
        Some(OrderBy::Recent) => token.page_by_time(matches, limit),
        _ => token.page_by_rank(matches, limit),
    };

    let mut page = RoomEvents {
        count: token.count,
        highlights: search.query.words().into(),
        next_batch: next.map(|next| next.to_string()),
        ..RoomEvents::default()
    };
    for Match { reader, position, rank } in found {
        if let Some(entry) = viewers[reader].intact_at(position.place)? {
            page.add(&viewers[reader], criteria, entry, rank)?;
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
        let context = ResultContext { surroundings: around.present(viewer)?, profile_info };
        self.results.push(SearchResult {
            rank,
            result: viewer.present_one_bundled(entry.event)?,
            context,
        });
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
