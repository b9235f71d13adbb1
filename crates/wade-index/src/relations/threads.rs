//! Threads (Client-Server API, "Threading").

use std::{
    collections::{HashMap, HashSet, hash_map::Entry},
    ops::Range,
    sync::Arc,
};

use ruma::{OwnedEventId, UserId, api::Direction};
use wade_graph::{Event, EventHash};
use wade_limits::reading::{RELATION_ROWS, UNFIT_EVENTS};
use wade_rooms::{HistoryIndex, LogEntry, LogIndex, Result, View};
use wade_store::log_index::{RelationRow, Span};

use super::{Children, Page, Relation, THREAD};
use crate::Reader;

const REPLIES_AT_ONCE: usize = 200;

/// A thread as one reader sees it.
pub struct Thread {
    pub latest: LogEntry,
    pub count: usize,
    pub has_participated: bool,
}

impl Thread {
    /// `None` if the reader sees no reply. An event that has a relation itself cannot be a root.
    pub(super) fn of(reader: &impl Reader, root: &Event) -> Result<Option<Self>> {
        if Relation::of(root).is_some() {
            return Ok(None);
        }
        let (view, store, room) = (reader.view(), reader.view().store(), reader.view().number());
        let replies = |rows, limit| store.replies(room, root.hash(), rows, limit);
        let has_participated = root.sender() == reader.user();
        let mut tally = Tally { reader, latest: None, count: 0, has_participated };
        let is_enough = |tally: &Tally<_>| tally.latest.is_some();
        if let Some(end) = tally.read(replies, LogIndex::MIN..reader.log_end()?, is_enough)? {
            // Where the reader may see everything, the index says how many there are.
            let open = view.open_from(reader.user())?.min(end)..end;
            for (sender, count) in store.reply_counts(room, root.hash(), open.clone())? {
                tally.add(&sender, count as usize);
            }
            let doubtful = |rows, limit| store.doubtful_replies(room, root.hash(), rows, limit);
            tally.read(replies, LogIndex::MIN..open.start, |_| false)?;
            tally.read(doubtful, open, |_| false)?;
        }
        let Tally { latest, count, has_participated, .. } = tally;
        let Some(last_to_come) = latest else { return Ok(None) };
        let latest = last_in_history(reader, root.hash(), last_to_come)?;
        Ok(Some(Self { latest, count, has_participated }))
    }
}

/// Rows only ever move back, so the reply that came last is the latest unless it has been moved.
fn last_in_history(
    reader: &impl Reader,
    root: EventHash,
    last_to_come: LogEntry,
) -> Result<LogEntry> {
    let row = last_to_come.log_index;
    let mut span = Span::until(row.next());
    if reader.view().history_index(row, span.as_of)? == HistoryIndex::of(row) {
        return Ok(last_to_come);
    }
    let rel_type = Some(THREAD.to_owned());
    let replies = Children { parent: root, rel_type, event_type: None, recurse: false };
    loop {
        let Page { mut items, next } = replies.page(reader, &span, Direction::Backward, 1)?;
        match (items.pop(), next) {
            (None, Some(next)) => span.places.end = next,
            (latest, _) => return Ok(latest.unwrap_or(last_to_come)),
        }
    }
}

/// The replies of a thread that have been counted so far.
struct Tally<'r, R> {
    reader: &'r R,
    latest: Option<LogEntry>,
    count: usize,
    has_participated: bool,
}

impl<R: Reader> Tally<'_, R> {
    fn add(&mut self, sender: &str, count: usize) {
        if !<&UserId>::try_from(sender).is_ok_and(|it| self.reader.ignores(it)) {
            self.count += count;
            self.has_participated |= sender == self.reader.user().as_str();
        }
    }

    /// Reads the replies that `list` gives for `rows`, the newest first and some at a time. If that
    /// `is_enough` before they run out, it gives the end of those that are left.
    fn read(
        &mut self,
        list: impl Fn(Range<LogIndex>, usize) -> wade_store::Result<Vec<RelationRow>>,
        mut rows: Range<LogIndex>,
        is_enough: impl Fn(&Self) -> bool,
    ) -> Result<Option<LogIndex>> {
        while !is_enough(self) {
            let replies = list(rows.clone(), REPLIES_AT_ONCE)?;
            for reply in &replies {
                if let Some(entry) = self.reader.intact_at(reply.log_index)? {
                    self.latest.get_or_insert(entry);
                    self.add(&reply.sender, 1);
                }
            }
            let Some(last) = replies.get(REPLIES_AT_ONCE - 1) else { return Ok(None) };
            rows.end = last.log_index;
        }
        Ok(Some(rows.end))
    }
}

/// The roots that only a peer can give us, of the replies that [`threads`] would read in `span`. Each
/// comes with its last such reply, the latest first.
pub fn unfetched_roots(view: &View, span: &Span) -> Result<Vec<(HistoryIndex, OwnedEventId)>> {
    let (mut seen, mut roots) = (HashSet::new(), Vec::new());
    if view.latest_gap()?.is_some() && view.has_excerpts() {
        for (place, root) in view.store().thread_replies(view.number(), span, RELATION_ROWS)? {
            if seen.insert(root) && view.may_be_unfetched(&root.event_id())? {
                roots.push((place, root.event_id()));
            }
        }
    }
    Ok(roots)
}

/// The roots of up to `limit` threads whose latest reply is in `span`, the latest first.
/// The page ends before the reply at `stop`. `root_reader` is the same user, ignoring nobody.
pub fn threads(
    reader: &impl Reader,
    root_reader: &impl Reader,
    span: &Span,
    stop: Option<HistoryIndex>,
    limit: usize,
    is_wanted: impl Fn(&Thread) -> bool,
) -> Result<Page<Arc<Event>>> {
    let view = reader.view();
    let replies = view.store().thread_replies(view.number(), span, RELATION_ROWS)?;
    let next = replies.get(RELATION_ROWS - 1).map(|&(place, _)| place);
    let (mut items, mut known) = (Vec::new(), HashMap::new());
    for (place, root) in replies {
        let is_spent = known.len() == limit + UNFIT_EVENTS || Some(place) <= stop;
        let thread = match known.entry(root) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(_) if is_spent => return Ok(Page { items, next: Some(place.next()) }),
            Entry::Vacant(new) => {
                new.insert(find(reader, root_reader, root)?.filter(|(_, it)| is_wanted(it)))
            }
        };
        // A thread is listed at its latest reply, and so on exactly one page.
        if let Some((root, _)) = thread.take_if(|(_, thread)| thread.latest.log_index == place.row)
        {
            if items.len() == limit {
                return Ok(Page { items, next: Some(place.next()) });
            }
            items.push(root);
        }
    }
    Ok(Page { items, next })
}

fn find(
    reader: &impl Reader,
    root_reader: &impl Reader,
    root: EventHash,
) -> Result<Option<(Arc<Event>, Thread)>> {
    let Some(LogEntry { event: root, .. }) = root_reader.find(root)? else { return Ok(None) };
    Ok(Thread::of(reader, &root)?.map(|thread| (root, thread)))
}
