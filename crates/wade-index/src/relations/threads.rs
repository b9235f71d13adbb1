//! Threads (Client-Server API, "Threading").

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    ops::Range,
    sync::Arc,
};

use ruma::{OwnedEventId, UserId, api::Direction};
use wade_graph::{Event, EventHash};
use wade_limits::reading::{RELATION_ROWS, UNFIT_EVENTS};
use wade_rooms::{Display, HistoryIndex, LogEntry, LogIndex, Result, View};
use wade_store::log_index::{RelationRow, Span};

use super::{Children, Page, Relation, THREAD};
use crate::Reader;

const REPLIES_AT_ONCE: usize = 200;
const ROOTS_AT_ONCE: usize = 64;
/// Rows of the index that a list of threads reads at first. Each further read takes twice as many.
const FIRST_LISTED: usize = 256;

/// A thread as one reader sees it.
pub struct Thread {
    pub latest: LogEntry,
    pub count: usize,
    pub has_participated: bool,
}

impl Thread {
    /// By their roots, those in which the reader sees a reply. An event that has a relation itself cannot be a root.
    pub(super) fn of_each<'e>(
        reader: &impl Reader,
        roots: impl Iterator<Item = &'e Event>,
    ) -> Result<HashMap<EventHash, Self>> {
        let (store, room) = (reader.view().store(), reader.view().number());
        let mut threads = HashMap::new();
        for roots in
            Vec::from_iter(roots.filter(|it| Relation::of(it).is_none())).chunks(ROOTS_AT_ONCE)
        {
            let (hashes, rows) =
                (roots.iter().map(|it| it.hash()), LogIndex::MIN..reader.log_end()?);
            let mut newest = HashMap::<_, Vec<_>>::new();
            for reply in store.replies(room, hashes, rows, REPLIES_AT_ONCE)? {
                newest.entry(reply.parent).or_default().push(reply);
            }
            for root in roots {
                let thread =
                    Self::of(reader, root, &newest.remove(&root.hash()).unwrap_or_default())?;
                threads.extend(thread.map(|thread| (root.hash(), thread)));
            }
        }
        // Rows only ever move back, so the reply that came last is the latest unless it has been moved.
        let moved = store.moved_among(room, threads.values().map(|it| it.latest.log_index))?;
        for (&root, thread) in
            threads.iter_mut().filter(|(_, it)| moved.contains(&it.latest.log_index))
        {
            thread.latest = last_in_history(reader, root, thread.latest.clone())?;
        }
        Ok(threads)
    }

    /// Its `latest` is the reply that came last. `newest` is the first read of its replies.
    fn of(reader: &impl Reader, root: &Event, newest: &[RelationRow]) -> Result<Option<Self>> {
        let (view, store, room) = (reader.view(), reader.view().store(), reader.view().number());
        let replies = |rows| store.replies(room, [root.hash()].into_iter(), rows, REPLIES_AT_ONCE);
        let has_participated = root.sender() == reader.user();
        let open_from = view.open_from(reader.user())?;
        let mut tally = Tally { reader, open_from, latest: None, count: 0, has_participated };
        let mut unread = tally.take(newest)?;
        while let Some(end) = unread.filter(|_| tally.latest.is_none()) {
            unread = tally.take(&replies(LogIndex::MIN..end)?)?;
        }
        if let Some(end) = unread {
            // Where the reader may see everything, the index says how many there are.
            let open = open_from.min(end)..end;
            for (sender, count) in store.reply_counts(room, root.hash(), open.clone())? {
                tally.add(&sender, count as usize);
            }
            let doubtful = |rows| store.doubtful_replies(room, root.hash(), rows, REPLIES_AT_ONCE);
            tally.take_all(replies, LogIndex::MIN..open.start)?;
            tally.take_all(doubtful, open)?;
        }
        let Tally { latest, count, has_participated, .. } = tally;
        Ok(latest.map(|latest| Self { latest, count, has_participated }))
    }
}

fn last_in_history(
    reader: &impl Reader,
    root: EventHash,
    last_to_come: LogEntry,
) -> Result<LogEntry> {
    let mut span = Span::until(last_to_come.log_index.next());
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
    /// See [`View::open_from`].
    open_from: LogIndex,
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

    /// Counts one read of replies, the newest first. If there may be more, it gives the end of those.
    fn take(&mut self, replies: &[RelationRow]) -> Result<Option<LogIndex>> {
        let plain = self.plainly_seen(replies)?;
        for reply in replies {
            if self.latest.is_some() && plain.contains(&reply.log_index) {
                self.add(&reply.sender, 1);
            } else if let Some(entry) = self.reader.intact_at(reply.log_index)? {
                self.latest.get_or_insert(entry);
                self.add(&reply.sender, 1);
            }
        }
        Ok(replies.get(REPLIES_AT_ONCE - 1).map(|last| last.log_index))
    }

    fn take_all(
        &mut self,
        read: impl Fn(Range<LogIndex>) -> wade_store::Result<Vec<RelationRow>>,
        mut rows: Range<LogIndex>,
    ) -> Result<()> {
        while !rows.is_empty() {
            rows.end = self.take(&read(rows.clone())?)?.unwrap_or(rows.start);
        }
        Ok(())
    }

    /// Those of the `replies` that need not be read to be counted: they are shown, and nothing could
    /// have redacted them or keep them from the reader.
    fn plainly_seen(&self, replies: &[RelationRow]) -> Result<HashSet<LogIndex>> {
        let (view, store) = (self.reader.view(), self.reader.view().store());
        let status = view.status();
        if status.is_unwitnessed() || !status.attested.is_empty() {
            return Ok(HashSet::new());
        }
        let since_our_join = LogIndex::start_of(status.log_end.participation());
        let open =
            self.open_from.max(since_our_join).max(status.horizon.shown_from)..status.log_end;
        let untouched = replies.iter().filter(|reply| {
            open.contains(&reply.log_index)
                && !store.may_be_targeted(reply.child)
                && <&UserId>::try_from(&*reply.sender).is_ok_and(|it| !view.is_erased_user(it))
        });
        let rows = store.log_rows(view.number(), untouched.map(|reply| reply.log_index))?;
        Ok(rows
            .iter()
            .filter(|row| row.display != Display::Hidden)
            .map(|it| it.log_index)
            .collect())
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

/// Up to `limit` threads whose latest reply is in `span`, each with its root, the latest first.
/// The page ends before the reply at `stop`. `root_reader` is the same user, ignoring nobody.
pub fn threads(
    reader: &impl Reader,
    root_reader: &impl Reader,
    span: &Span,
    stop: Option<HistoryIndex>,
    limit: usize,
    is_wanted: impl Fn(&Thread) -> bool,
) -> Result<Page<(Arc<Event>, Thread)>> {
    let (store, room) = (reader.view().store(), reader.view().number());
    let (mut items, mut known) = (Vec::new(), HashMap::new());
    let (mut unread, mut rows_read) = (span.clone(), 0);
    while rows_read < RELATION_ROWS {
        let wanted = (FIRST_LISTED + rows_read).min(RELATION_ROWS - rows_read);
        let replies = store.thread_replies(room, &unread, wanted)?;
        for (nth, &(place, root)) in replies.iter().enumerate() {
            if !known.contains_key(&root) {
                let left = limit + UNFIT_EVENTS - known.len();
                // One more than the page has shows that there is another page.
                let mut next = BTreeSet::new();
                for (_, root) in replies[nth..].iter().take_while(|(place, _)| Some(*place) > stop)
                {
                    if next.len() < left.min(limit + 1 - items.len()) && !known.contains_key(root) {
                        next.insert(*root);
                    }
                }
                known.extend(find_each(reader, root_reader, next, &is_wanted)?);
            }
            let Some(thread) = known.get_mut(&root) else {
                return Ok(Page { items, next: Some(place.next()) });
            };
            // A thread is listed at its latest reply, and so on exactly one page.
            if let Some(found) = thread.take_if(|(_, thread)| thread.latest.log_index == place.row)
            {
                if items.len() == limit {
                    return Ok(Page { items, next: Some(place.next()) });
                }
                items.push(found);
            }
        }
        let Some(&(last, _)) = replies.get(wanted - 1) else {
            return Ok(Page { items, next: None });
        };
        (unread.places.end, rows_read) = (last, rows_read + wanted);
    }
    Ok(Page { items, next: Some(unread.places.end) })
}

/// A root and its thread, unless that is not to be listed.
type Listed = Option<(Arc<Event>, Thread)>;

fn find_each(
    reader: &impl Reader,
    root_reader: &impl Reader,
    roots: BTreeSet<EventHash>,
    is_wanted: impl Fn(&Thread) -> bool,
) -> Result<HashMap<EventHash, Listed>> {
    let found =
        roots.into_iter().map(|root| Ok((root, root_reader.find(root)?.map(|it| it.event))));
    let found = found.collect::<Result<Vec<_>>>()?;
    let mut threads = Thread::of_each(reader, found.iter().filter_map(|(_, it)| it.as_deref()))?;
    let listed =
        |(root, event): (_, Option<_>)| (root, event.zip(threads.remove(&root).filter(&is_wanted)));
    Ok(found.into_iter().map(listed).collect())
}
