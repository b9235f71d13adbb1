//! Rooms' live and late events, parsed once and shared by all the users who evaluate them.

use std::{ops::Range, sync::Arc};

use quick_cache::{Weighter, sync::Cache};
use ruma::{
    EventId, ID_MAX_BYTES, MilliSecondsSinceUnixEpoch, OwnedEventId, UInt, UserId, api::Direction,
};
use wade_graph::{Event, Graph};
use wade_index::mentions;
use wade_rooms::{Display, LogEntry, LogIndex, Mark, Result, View};
use wade_store::rooms::RoomNumber;

use crate::evaluation::{Content, ParsedEvent};

/// Events are cached this many rows of the log at a time, so that a user pays few look-ups.
const BLOCK_ROWS: u64 = 32;
/// About 2,000 messages. Users who follow a room share only its newest.
const CACHE_BYTES: u64 = 4 << 20;
/// A crowd takes longer to serve, and so is spread over more of them. Once it is spread over more than the cache
/// has, each user parses them all, and it never catches up (journal/what-a-waiting-client-holds.md).
const CACHE_BYTES_FOR_A_USER: u64 = 4 << 10;
/// More messages than are ever evaluated for one user in one room.
const MOST_CACHE_BYTES: u64 = 32 << 20;
/// How far a reaction or an edit is followed to find its thread ("Threaded read receipts").
const MAX_RELATION_HOPS: usize = 3;

pub(crate) struct TimelineEvent {
    pub log_index: LogIndex,
    pub parsed: ParsedEvent,
    pub time: MilliSecondsSinceUnixEpoch,
    /// The root of its thread, or `None` in the main timeline.
    pub thread: Option<OwnedEventId>,
    /// Whether it was redacted already when it was parsed.
    pub is_redacted: bool,
    /// Whether it shows that its sender has read what came before.
    pub is_speech: bool,
    /// Whether it came too late for the sync timeline.
    pub is_late: bool,
    /// The rows of the event that it redacts, if it is a redaction that applies.
    pub redacts: Vec<LogIndex>,
    /// The entry, if only those who were in the room when it was sent may see it.
    restricted: Option<LogEntry>,
    weight: usize,
}

impl TimelineEvent {
    /// For a user who is in the room. An event can arrive after their join and be from before it.
    pub(crate) fn is_visible_to(&self, view: &View, user: &UserId) -> Result<bool> {
        match &self.restricted {
            Some(entry) => view.user_may_see(user, LogIndex::MAX, entry),
            None => Ok(!view.is_held_before(user, self.log_index)),
        }
    }
}

/// All of a log's rows from `start` on, and some before them.
pub(crate) struct Rows {
    pub earlier: Vec<Range<LogIndex>>,
    pub start: LogIndex,
}

/// A withdrawal changes rows that were cached, so the log's revision is part of the key. So is whether
/// the state is partial, since the members are counted only afterwards.
type BlockKey = (RoomNumber, u64, u64, bool);

struct Block {
    events: Vec<Arc<TimelineEvent>>,
    /// The rows from here on had not been written yet.
    end: LogIndex,
}

pub(crate) struct Timelines(Cache<BlockKey, Arc<Block>, ByBytes>);

impl Default for Timelines {
    fn default() -> Self {
        Self(Cache::with_weighter(256, CACHE_BYTES, ByBytes))
    }
}

impl Timelines {
    pub(crate) fn make_room_for(&self, users: usize) {
        let bytes = CACHE_BYTES + CACHE_BYTES_FOR_A_USER * users as u64;
        let bytes = (bytes - bytes % CACHE_BYTES).min(MOST_CACHE_BYTES);
        if bytes > self.0.capacity() {
            self.0.set_capacity(bytes);
        }
    }

    /// Visits the live events in the `earlier` rows, and those from `start` up to `mark`, oldest first.
    pub(crate) fn visit(
        &self,
        view: &View,
        Rows { earlier, start }: Rows,
        mark: Mark,
        mut visit: impl FnMut(&Arc<TimelineEvent>) -> Result<()>,
    ) -> Result<()> {
        for rows in earlier {
            for first in (rows.start.0..rows.end.0).step_by(BLOCK_ROWS as usize) {
                let some = LogIndex(first)..rows.end.min(LogIndex(first + BLOCK_ROWS));
                read(view, some, mark)?.iter().try_for_each(&mut visit)?;
            }
        }
        let range = start..mark.log_end;
        for number in start.0 / BLOCK_ROWS..mark.log_end.0.div_ceil(BLOCK_ROWS) {
            let block = self.block(view, number, mark)?;
            let mut wanted = block.events.iter().filter(|event| range.contains(&event.log_index));
            wanted.try_for_each(&mut visit)?;
        }
        Ok(())
    }

    fn block(&self, view: &View, number: u64, mark: Mark) -> Result<Arc<Block>> {
        let key = (view.number(), number, view.status().revision, mark.state.is_partial());
        let end = LogIndex((number + 1) * BLOCK_ROWS).min(mark.log_end);
        let (mut events, start) = match self.0.get(&key) {
            Some(block) if block.end >= end => return Ok(block),
            Some(block) => (block.events.clone(), block.end),
            None => (Vec::new(), LogIndex(number * BLOCK_ROWS)),
        };
        events.extend(read(view, start..end, mark)?);
        let block = Arc::new(Block { events, end });
        self.0.insert(key, block.clone());
        Ok(block)
    }
}

fn read(view: &View, rows: Range<LogIndex>, mark: Mark) -> Result<Vec<Arc<TimelineEvent>>> {
    let rows = view.shown_rows(rows, Direction::Forward, Display::Late, BLOCK_ROWS as usize)?;
    let entries = view.entries(&rows)?;
    let speech = mentions::speech_among(view, entries.iter().map(|entry| &*entry.event))?;
    let parsed = entries.iter().zip(&rows).map(|(entry, row)| {
        parse(view, entry, mark, speech.contains(&entry.event.index), row.display == Display::Late)
    });
    parsed.filter_map(Result::transpose).collect()
}

fn parse(
    view: &View,
    entry: &LogEntry,
    mark: Mark,
    is_speech: bool,
    is_late: bool,
) -> Result<Option<Arc<TimelineEvent>>> {
    let LogEntry { log_index, event, .. } = entry;
    let Some(mut parsed) = ParsedEvent::new(event.json()) else { return Ok(None) };
    (parsed.member_count, parsed.index) = (member_count(view, entry, mark)?, Some(event.index));
    let restricted = (!view.is_shared(entry)?).then(|| entry.clone());
    let entry_bytes = restricted.as_ref().map_or(0, |it| it.event.size());
    let is_redacted = view.shown(event.clone())?.redacted_because.is_some();
    // A redacted event notifies nobody, so its thread matters only if it marks that as read.
    let parent = match is_redacted && !is_speech {
        true => None,
        false => parent_of(view, event, &parsed.content)?,
    };
    let is_adrift = event.type_name() == "m.reaction" && parent.is_none();
    let thread = thread_of(view, parent)?;
    Ok(Some(Arc::new(TimelineEvent {
        log_index: *log_index,
        time: event.origin_server_ts(),
        thread,
        is_redacted,
        is_speech: is_speech && !is_adrift,
        is_late,
        redacts: redacted_by(view, event)?,
        weight: size_of::<TimelineEvent>() + parsed.weight() + entry_bytes,
        restricted,
        parsed,
    })))
}

/// A row keeps the partial state that it was written under. Once the room is full at `mark`, the
/// members are those before the event, or those at `mark` if that state is still unknown.
fn member_count(view: &View, entry: &LogEntry, mark: Mark) -> Result<Option<UInt>> {
    let state = match (entry.state.full(), mark.state.full()) {
        (Some(own), _) => own,
        (None, Some(now)) => {
            view.meta(entry.event.index)?.state_before().and_then(|it| it.full()).unwrap_or(now)
        }
        (None, None) => return Ok(None),
    };
    Ok(Some(state.member_counts(view)?.joined.into()))
}

/// The event that `event` relates to, and whether it is a reply in the thread of that. Once its content is
/// erased only the index says so.
fn parent_of(
    view: &View,
    event: &Event,
    content: &Content,
) -> Result<Option<(OwnedEventId, bool)>> {
    if event.content().get() == "{}" {
        let meta = view.meta(event.index)?;
        let Some(row) = meta.shown_early.or(meta.log_index) else { return Ok(None) };
        let parent = view.store().parent_at(view.number(), row)?;
        return Ok(parent.map(|(parent, is_reply)| (parent.event_id(), is_reply)));
    }
    let relation = &content["m.relates_to"];
    let parent = relation["event_id"].as_str().filter(|id| id.len() <= ID_MAX_BYTES);
    let parent = parent.and_then(|id| EventId::parse(id).ok());
    Ok(parent.map(|parent| (parent, relation["rel_type"].as_str() == Some("m.thread"))))
}

/// The thread of an event that has this `parent`.
fn thread_of(
    view: &View,
    mut parent: Option<(OwnedEventId, bool)>,
) -> Result<Option<OwnedEventId>> {
    for _ in 0..MAX_RELATION_HOPS {
        let Some((id, false)) = &parent else { break };
        let Some(event) = view.find(id)? else { break };
        let Some(parsed) = ParsedEvent::new(event.json()) else { break };
        parent = parent_of(view, &event, &parsed.content)?;
    }
    Ok(parent.filter(|(_, is_reply)| *is_reply).map(|(root, _)| root))
}

fn redacted_by(view: &View, redaction: &Event) -> Result<Vec<LogIndex>> {
    let target = redaction.redacts(view.version()).map(|id| view.find(&id)).transpose()?;
    let Some(target) = target.flatten() else { return Ok(Vec::new()) };
    let applies = view.shown(view.event(target.index)?)?.redacted_because.is_some();
    let meta = view.meta(target.index)?;
    Ok(meta.shown_early.into_iter().chain(meta.log_index).filter(|_| applies).collect())
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<BlockKey, Arc<Block>> for ByBytes {
    fn weight(&self, _: &BlockKey, block: &Arc<Block>) -> u64 {
        (128 + block.events.iter().map(|event| event.weight).sum::<usize>()) as u64
    }
}
