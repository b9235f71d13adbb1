//! Reaching an old event that a link, a pin or a reply names, and paging on from it.

use ruma::{
    EventId,
    api::{Direction, client::filter::RoomEventFilter},
};
use serde::{Deserialize, Serialize};
use wade_federation::{Existence, Remote};
use wade_graph::EventHash;
use wade_http::{MatrixError, Result};
use wade_limits::reading::PAGE_EVENTS;
use wade_rooms::{Cut, Excerpt, Links, LogEntry, Order, Room, View};
use wade_store::{Batch, Store};

use super::absences;
use crate::{
    reading::{Bookmark, Token, Viewer},
    session::Session,
};

/// Only a member may have other servers asked.
pub(super) async fn may_fetch(room: &Room, session: &Session) -> Result<bool> {
    let user = session.user_id.clone();
    Ok(room.read(move |view| view.is_joined(&user)).await?)
}

/// Clients poll for events that are on their way, and expect no other refusal than a 404.
async fn fetch_alone(remote: &Remote, room: &Room, id: &EventId) -> Result<Existence> {
    match remote.fetch_old_event(room, id).await? {
        Existence::Unheard => Err(MatrixError::not_found(
            "That event is not here, and no other server has answered yet",
        )),
        known => Ok(known),
    }
}

/// Fetches the event `id` if it is from before our join, and nothing that followed it.
pub(super) async fn fetch(
    remote: &Remote,
    room: &Room,
    session: &Session,
    id: &EventId,
) -> Result<()> {
    if may_fetch(room, session).await? {
        fetch_alone(remote, room, id).await?;
        // The parents of our join have hidden rows, until backfill shows them.
        let id = id.to_owned();
        let gap = move |view: &View| match view.find(&id)? {
            Some(event) if view.entry_of(event.index)?.is_none() => view.gap_near(&id),
            _ => Ok(None),
        };
        remote.backfill_while(room, gap).await?;
    }
    Ok(())
}

/// As [`fetch`]. If little has followed the event, that is fetched too, so that its children are known.
pub(super) async fn fetch_with_sequel(
    remote: &Remote,
    room: &Room,
    session: &Session,
    id: &EventId,
) -> Result<()> {
    absences::fetch_over_event(remote, room, session, id).await?;
    if may_fetch(room, session).await? && fetch_alone(remote, room, id).await? != Existence::Denied
    {
        let id = id.to_owned();
        // No excerpt takes an event whose date is wrong, or any once events have expired.
        let gap = move |view: &View| match view.may_be_unfetched(&id)? {
            true => view.latest_gap(),
            false => view.gap_near(&id),
        };
        remote.backfill_while(room, gap).await?;
    }
    Ok(())
}

/// A cut can have hundreds of events, so a token has only the number under which it is saved.
#[derive(Serialize, Deserialize)]
enum SavedCut {
    V1(Vec<EventHash>),
}

fn cut_field(number: u64) -> String {
    format!("cut {number}")
}

/// The same cut always gets the same number, so reading a page again saves nothing more.
async fn token_for(store: &Store, room: &Room, cut: &Cut) -> Result<Token> {
    let events = Vec::from_iter(cut.0.iter().filter_map(|id| EventHash::of(id)));
    let words = events.iter().flat_map(|hash| hash.0.as_chunks().0);
    let number = words.fold(0, |sum: u64, &word| sum.wrapping_add(u64::from_le_bytes(word)));
    let mut batch = Batch::default();
    batch.set_room_field(room.view().number(), &cut_field(number), &SavedCut::V1(events));
    store.commit(batch).await?;
    Ok(Token::Excerpt(number, store.read(Store::latest_moment).await?))
}

/// Where a scroll goes on from a [`Token::Excerpt`].
#[expect(clippy::large_enum_variant, reason = "a request has only one")]
pub(super) enum Resumed {
    InExcerpt(Cut),
    /// Backfill has come that far.
    InLog(Token),
}

pub(super) async fn resume(
    remote: &Remote,
    room: &Room,
    number: u64,
    direction: Direction,
) -> Result<Resumed> {
    let read = room.read(move |view| -> Result<_> {
        let saved = view.store().room_field(view.number(), &cut_field(number))?;
        let SavedCut::V1(events) =
            saved.ok_or_else(|| MatrixError::invalid_param("That token is not of this room"))?;
        let cut = Cut(events.iter().map(|hash| hash.event_id()).collect());
        Ok((view.excerpt_before(&cut, &Links::new(), PAGE_EVENTS)?.events, cut))
    });
    let (before, cut) = read.await?;
    let Some((last, earlier)) = before.first().cloned().zip(before.last()) else {
        return Ok(Resumed::InExcerpt(cut));
    };
    remote.backfill_if_near(room, last.id()).await?;
    // Those beside the last need their rows too.
    remote.backfill_if_near(room, earlier.id()).await?;
    let index = last.index;
    if room.read(move |view| view.log_entry(index)).await?.is_none() {
        return Ok(Resumed::InExcerpt(cut));
    }
    let would_skip = direction == Direction::Forward && {
        let beside = remote.excerpt_beside(room, &cut, 1).await?;
        !beside.events.is_empty() || !beside.lacking.is_empty()
    };
    room.read(move |view| {
        let now = view.store().latest_moment()?;
        let Some(entry) = view.log_entry(last.index)? else { return Ok(Resumed::InExcerpt(cut)) };
        let at = view.history_index(entry.log_index, now.position)?;
        // News may have cited it. Its row is then not yet where it belongs.
        let is_unplaced = view.is_unplaced(at, &entry)?;
        Ok(match is_unplaced || would_skip {
            true => Resumed::InExcerpt(cut),
            false => {
                Resumed::InLog(Token::Page(Bookmark::new(at.next(), Order::new(now.position)), now))
            }
        })
    })
    .await
}

/// What a user may see of the events on one side of a cut.
pub(super) struct Side {
    /// The nearest first.
    pub entries: Vec<LogEntry>,
    pub end: Token,
    /// Whether `end` is any further than the cut.
    pub has_moved: bool,
}

impl Side {
    pub(super) async fn of(
        (store, remote, room): (&Store, &Remote, &Room),
        session: &Session,
        cut: Cut,
        (direction, limit): (Direction, usize),
        filter: &RoomEventFilter,
    ) -> Result<Self> {
        let excerpt = match (direction, limit.min(PAGE_EVENTS)) {
            (_, 0) => None,
            _ if !may_fetch(room, session).await? => None,
            (Direction::Backward, limit) => Some(remote.excerpt_before(room, &cut, limit).await?),
            (Direction::Forward, limit) => remote.excerpt_after(room, &cut, limit).await?,
        };
        let Excerpt { events, end, .. } =
            excerpt.unwrap_or_else(|| Excerpt { end: cut.clone(), ..Excerpt::default() });
        let (session, filter) = (session.clone(), filter.clone());
        let entries = room.read(move |view| -> Result<_> {
            let (viewer, mut entries) = (Viewer::new(view, session)?, Vec::new());
            for event in &events {
                if viewer.passes(&filter, event)?
                    && let Some(entry) = view.entry_of(event.index)?
                    && viewer.may_see(&entry)?
                {
                    entries.push(entry);
                }
            }
            Ok(entries)
        });
        let (entries, has_moved) = (entries.await?, end != cut);
        Ok(Self { entries, end: token_for(store, room, &end).await?, has_moved })
    }
}
