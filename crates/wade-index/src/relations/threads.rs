//! Threads (Client-Server API, "Threading").

use std::{
    collections::{HashMap, HashSet, hash_map::Entry},
    ops::Range,
    sync::Arc,
};

use ruma::{OwnedEventId, UserId, api::Direction};
use wade_graph::{Event, EventHash};
use wade_limits::reading::{COUNTED_REPLIES, RELATION_ROWS, UNFIT_EVENTS};
use wade_rooms::{LogEntry, LogIndex, Result, View};

use super::{Page, Relation, THREAD};
use crate::Reader;

/// A thread as one reader sees it.
pub struct Thread {
    pub latest: LogEntry,
    pub count: usize,
    pub has_participated: bool,
}

impl Thread {
    /// `None` if the reader sees no reply. An event that has a relation itself cannot be a root.
    /// `allowance` is what is left of [`COUNTED_REPLIES`].
    pub(super) fn of(
        reader: &impl Reader,
        root: &Event,
        allowance: &mut usize,
    ) -> Result<Option<Self>> {
        if Relation::of(root).is_some() {
            return Ok(None);
        }
        let (view, store, room) = (reader.view(), reader.view().store(), reader.view().number());
        let replies_before = |end, limit| {
            let range = LogIndex::MIN..end;
            store.children(room, root.hash(), Some(THREAD), range, Direction::Backward, limit)
        };
        let is_heard =
            |sender: &str| !<&UserId>::try_from(sender).is_ok_and(|it| reader.ignores(it));

        let newest = replies_before(reader.log_end()?, RELATION_ROWS)?;
        let (mut latest, mut senders, mut unread_before) = (None, Vec::new(), None);
        for (nth, reply) in newest.iter().filter(|reply| is_heard(&reply.sender)).enumerate() {
            if nth >= UNFIT_EVENTS && (latest.is_some() || *allowance == 0) {
                unread_before = Some(reply.log_index.next());
                break;
            }
            *allowance = allowance.saturating_sub(1);
            if let Some(entry) = reader.intact_at(reply.log_index)? {
                latest.get_or_insert(entry);
                senders.push((reply.sender.clone(), 1));
            }
        }
        let Some(latest) = latest else { return Ok(None) };

        // Where the reader may see everything, the index says how many there are.
        if let Some(end) = unread_before.or(newest.get(RELATION_ROWS - 1).map(|it| it.log_index)) {
            let open = view.open_from(reader.user())?.min(end)..end;
            senders.extend(store.reply_counts(room, root.hash(), open.clone())?);
            let mut others = store.doubtful_replies(room, root.hash(), open.clone(), *allowance)?;
            others.extend(replies_before(open.start, *allowance - others.len())?);
            *allowance -= others.len();
            for reply in others {
                senders.extend(reader.intact_at(reply.log_index)?.map(|_| (reply.sender, 1)));
            }
        }
        senders.retain(|(sender, _)| is_heard(sender));
        let count = senders.iter().map(|&(_, count)| count as usize).sum();
        let has_participated = root.sender() == reader.user()
            || senders.iter().any(|(sender, _)| sender == reader.user().as_str());
        Ok(Some(Self { latest, count, has_participated }))
    }
}

/// The roots that only a peer can give us, of the replies that [`threads`] would read before `end`. Each
/// comes with its last such reply, the latest first.
pub fn unfetched_roots(view: &View, end: LogIndex) -> Result<Vec<(LogIndex, OwnedEventId)>> {
    let (mut seen, mut roots) = (HashSet::new(), Vec::new());
    if view.latest_gap()?.is_some() && view.has_excerpts() {
        for (place, root) in view.store().thread_replies(view.number(), end, RELATION_ROWS)? {
            if seen.insert(root) && view.may_be_unfetched(&root.event_id())? {
                roots.push((place, root.event_id()));
            }
        }
    }
    Ok(roots)
}

/// The roots of up to `limit` threads whose latest reply is in `range`, the latest first.
pub fn threads(
    reader: &impl Reader,
    range: Range<LogIndex>,
    limit: usize,
    is_wanted: impl Fn(&Thread) -> bool,
) -> Result<Page<Arc<Event>>> {
    let view = reader.view();
    let replies = view.store().thread_replies(view.number(), range.end, RELATION_ROWS)?;
    let next = replies.get(RELATION_ROWS - 1).map(|&(place, _)| place);
    let (mut items, mut known, mut allowance) = (Vec::new(), HashMap::new(), COUNTED_REPLIES);
    for (place, root) in replies {
        let is_spent = known.len() == limit + UNFIT_EVENTS || place < range.start;
        let thread = match known.entry(root) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(_) if is_spent => return Ok(Page { items, next: Some(place.next()) }),
            Entry::Vacant(new) => {
                new.insert(find(reader, root, &mut allowance)?.filter(|(_, it)| is_wanted(it)))
            }
        };
        // A thread is listed at its latest reply, and so on exactly one page.
        if let Some((root, _)) = thread.take_if(|(_, thread)| thread.latest.log_index == place) {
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
    root: EventHash,
    allowance: &mut usize,
) -> Result<Option<(Arc<Event>, Thread)>> {
    let Some(LogEntry { event: root, .. }) = reader.find(root)? else { return Ok(None) };
    Ok(Thread::of(reader, &root, allowance)?.map(|thread| (root, thread)))
}
