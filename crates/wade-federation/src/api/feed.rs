//! The resident's side of the [feed](wade_protocol::feed).
//!
//! Nothing is kept between pages. Each is found by going through the few seconds of log since the
//! join again, which also tells what the earlier ones have carried.

use std::{collections::HashSet, io::Write, sync::Arc};

use ruma::{EventId, OwnedEventId, ServerName, api::Direction, events::StateEventType};
use wade_graph::{Event, EventIndex, Graph, HistoryVisibility};
use wade_http::{JsonStream, MatrixError};
use wade_protocol::feed::{Page, Part, Request, SCREEN, WELL_KNOWN};
use wade_rooms::{Display, HistoryEnd, JoinBoundary, LogIndex, Rooms, View};

use super::{
    Streams,
    events::{as_seen_by, walk_back},
    gate::{Result, await_join_of, read_as_member},
    large_answer::Length,
    peer::Peer,
    state::held,
};

/// About ten seconds of the busiest room. By then the join is no news.
const MAX_ROWS: usize = 3000;
/// The first page is short, because a new connection carries little in each round trip. But only its keys
/// are fetched before the whole room calls on the newcomer, so it goes on to what was said after the join.
const FIRST_NEWS: usize = 8;
const FIRST_NEWS_OF_ANY_DATE: usize = 100;
const NEWS: usize = 200;

/// The newcomer fetches what these limits leave out, like any event that it lacks.
const MAX_SUPPORT_FOR_ONE: usize = 100;
const MAX_IN_ALL: usize = 8000;
const MAX_PAGE_BYTES: usize = 1 << 20;

pub(crate) async fn feed(
    (rooms, streams): (Rooms, Streams),
    Peer(origin): Peer,
    Request { room_id, join, from, part, .. }: Request,
) -> wade_http::Result<JsonStream> {
    // The first request sets out together with `send_join`.
    if from == 0 {
        await_join_of(&rooms, &room_id, &origin).await;
    }
    // The turn comes first, so that pages do not pile up in memory while they wait for one.
    read_as_member(&rooms, &room_id, &origin, |_, _| Ok(())).await?;
    let turn = streams.turn(&room_id, &origin, Length::Modest).await;
    let read = move |view: &View, server: &_| page(view, server, &join, from, part);
    let page = read_as_member(&rooms, &room_id, &origin, read).await?;
    let write = move |out: &mut dyn Write| Ok(serde_json::to_writer(out, &page)?);
    Ok(turn.answer(write))
}

fn page(
    view: &View,
    server: &ServerName,
    join: &EventId,
    from: usize,
    part: Option<Part>,
) -> Result<Page> {
    let join = held(view, join)?;
    let place = view.meta(join.index)?.log_index.filter(|_| join.sender().server_name() == server);
    let place = place.ok_or_else(|| MatrixError::not_found("That is no join of yours"))?;
    let (is_only_history, end) = match part {
        Some(Part::History(end)) => (true, Some(end)),
        Some(Part::News(end)) => (false, Some(end)),
        None => (false, None),
    };
    let implausible = || MatrixError::invalid_param("No history ends like that");
    let end = end.map(|end| end.if_plausible(join.depth()).ok_or_else(implausible)).transpose()?;
    let mut walk = Walk::new(view, server, &join, end.clone());

    walk.is_for_this_page = is_only_history || from == 0 && end.is_none();
    let screen = match &end {
        Some(end) => end
            .events
            .iter()
            .filter_map(|id| view.find(id).transpose())
            .collect::<Result<_, _>>()?,
        None => walk_back(view, join.prev_events(), HashSet::new(), (SCREEN as u32).into())?,
    };
    for event in screen.clone() {
        if walk.is_for_this_page && !has_unseen_setting(view, &event, &join, &screen)? {
            let is_rejected = view.meta(event.index)?.is_rejected();
            walk.page.history.push(event.id().to_owned());
            walk.page.rejected.extend(is_rejected.then(|| event.id().to_owned()));
        }
        walk.support(vec![(event, Role::Held)])?;
    }
    if is_only_history {
        return Ok(walk.page);
    }
    walk.is_for_this_page = from == 0;
    walk.support_for(&join)?;

    let rows = start(view, &join, place)?..view.status().log_end;
    let mut last_offered = None;
    for event in &screen {
        last_offered = last_offered.max(view.meta(event.index)?.log_index);
    }
    let mut room_for_shallow = 0..HistoryEnd::MOST_NEWS;
    let most = if from == 0 { FIRST_NEWS_OF_ANY_DATE } else { NEWS };
    let mut dated_after_join = 0;
    let mut after_join = HashSet::from([join.id().to_owned()]);
    let mut builders = HashSet::new();
    for entry in view.log(rows, Direction::Forward, Display::Hidden, MAX_ROWS)? {
        let event = entry.event;
        let is_first_page_full = from == 0 && dated_after_join == FIRST_NEWS;
        if walk.page.news.len() == most || is_first_page_full || walk.bytes > MAX_PAGE_BYTES {
            break;
        }
        walk.is_for_this_page = walk.page.next >= from;
        walk.page.next += 1;
        if view.meta(event.index)?.is_only_shown_at(entry.log_index) {
            continue;
        }
        if event.index == join.index || event.prev_events().iter().any(|p| after_join.contains(p)) {
            after_join.insert(event.id().to_owned());
            builders.insert(event.sender().server_name().to_owned());
        } else if !view.meta(event.index)?.is_rejected() {
            // What we have not shown as news ourselves may be an ancestor that has come late.
            let is_shallow_news = end.as_ref().is_some_and(|end| event.depth() <= end.rest_depth)
                && Some(entry.log_index) > last_offered
                && view.live_entry(event.index)?.is_some()
                && room_for_shallow.next().is_some();
            if is_shallow_news && walk.is_for_this_page {
                walk.page.shallow_news.push(event.id().to_owned());
            }
            if is_shallow_news || !walk.is_boundary_event(&event) {
                dated_after_join +=
                    usize::from(event.origin_server_ts() >= join.origin_server_ts());
                walk.news(event)?;
            }
        }
    }
    Ok(Page { is_little_known: builders.len() < WELL_KNOWN, ..walk.page })
}

/// Whether `event` was sent under a strict history visibility that neither the state at the `join` nor the
/// `screen` shows. The newcomer would take it for shared, so it is left to backfill, which asks.
fn has_unseen_setting(
    view: &View,
    event: &Event,
    join: &Event,
    screen: &[Arc<Event>],
) -> Result<bool> {
    let setting_before = |event: &Event| -> Result<_> {
        let Some(state) = view.meta(event.index)?.state_before() else { return Ok(None) };
        Ok(state.event(view, StateEventType::RoomHistoryVisibility)?)
    };
    let Some(setting) = setting_before(event)? else { return Ok(false) };
    Ok(HistoryVisibility::set_by(&setting) < HistoryVisibility::Shared
        && setting_before(join)?.iter().chain(screen).all(|it| it.index != setting.index))
}

/// Just past the join's last parent: nothing from there on can be an ancestor of the join.
fn start(view: &View, join: &Event, place: LogIndex) -> Result<LogIndex> {
    let mut last = None;
    for parent in join.prev_events() {
        last = last.max(view.meta(held(view, parent)?.index)?.log_index);
    }
    let earliest = LogIndex(place.0.saturating_sub(MAX_ROWS as u64 / 2));
    Ok(last.map_or(place, |last| last.next().clamp(earliest, place)))
}

/// Why the newcomer needs an event that is no news.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Role {
    Held,
    /// It will want this one's parents too, unless it is a boundary event.
    Parent,
}

struct Walk<'a> {
    view: &'a View,
    server: &'a ServerName,
    join: &'a Event,
    boundary: JoinBoundary,
    /// What this page or an earlier one carries.
    carried: HashSet<EventIndex>,
    /// The parents that have been seen to.
    parents: HashSet<OwnedEventId>,
    is_for_this_page: bool,
    page: Page,
    bytes: usize,
}

impl<'a> Walk<'a> {
    fn new(
        view: &'a View,
        server: &'a ServerName,
        join: &'a Event,
        end: Option<HistoryEnd>,
    ) -> Self {
        let boundary = end.map_or(JoinBoundary::at(join), |end| JoinBoundary::at_offer(join, end));
        let (carried, parents, page) = Default::default();
        Self {
            view,
            server,
            join,
            boundary,
            carried,
            parents,
            is_for_this_page: false,
            page,
            bytes: 0,
        }
    }

    fn is_boundary_event(&self, event: &Event) -> bool {
        self.boundary.is_after(event)
            || self.join.prev_events().iter().any(|parent| parent == event.id())
    }

    fn news(&mut self, event: Arc<Event>) -> Result<()> {
        self.support_for(&event)?;
        self.parents.insert(event.id().to_owned());
        self.carried.insert(event.index);
        if self.is_for_this_page
            && let Some(json) = as_seen_by(self.view, self.server, event)?
        {
            self.bytes += json.get().len();
            self.page.news.push(json);
        }
        Ok(())
    }

    fn support_for(&mut self, event: &Event) -> Result<()> {
        let mut needed = self.members_cited_by(event)?;
        needed.extend(self.parents_of(event)?);
        self.support(needed)
    }

    fn support(&mut self, mut needed: Vec<(Arc<Event>, Role)>) -> Result<()> {
        let limit = MAX_IN_ALL.min(self.carried.len() + MAX_SUPPORT_FOR_ONE);
        while self.carried.len() < limit
            && let Some((event, role)) = needed.pop()
        {
            if role == Role::Parent && !self.is_boundary_event(&event) {
                needed.extend(self.parents_of(&event)?);
            }
            if !self.carried.insert(event.index) {
                continue;
            }
            needed.extend(self.members_cited_by(&event)?);
            if self.is_for_this_page
                && self.bytes <= 2 * MAX_PAGE_BYTES
                && let Some(json) = as_seen_by(self.view, self.server, event)?
            {
                self.bytes += json.get().len();
                self.page.support.push(json);
            }
        }
        Ok(())
    }

    /// Any other auth event came with the answer to `send_join`, or is news itself.
    fn members_cited_by(&self, event: &Event) -> Result<Vec<(Arc<Event>, Role)>> {
        let mut members = Vec::new();
        for &index in event.auth.iter().filter(|index| !self.carried.contains(index)) {
            let cited = self.view.event(index)?;
            members.extend(cited.membership().map(|_| (cited, Role::Held)));
        }
        Ok(members)
    }

    fn parents_of(&mut self, event: &Event) -> Result<Vec<(Arc<Event>, Role)>> {
        let mut parents = Vec::new();
        for id in event.prev_events().iter().filter(|&id| self.parents.insert(id.clone())) {
            parents.extend(self.view.find(id)?.map(|parent| (parent, Role::Parent)));
        }
        Ok(parents)
    }
}
