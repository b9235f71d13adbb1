//! Threads (Client-Server API, "Threading").

use std::{
    collections::{HashMap, hash_map::Entry},
    sync::Arc,
};

use ruma::{UserId, api::Direction};
use wade_graph::{Event, EventHash};
use wade_limits::reading::{RELATION_ROWS, UNFIT_EVENTS};
use wade_rooms::{LogEntry, LogIndex, Result};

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
    pub(super) fn of(reader: &impl Reader, root: &Event) -> Result<Option<Self>> {
        if Relation::of(root).is_some() {
            return Ok(None);
        }
        let (view, range) = (reader.view(), LogIndex::MIN..reader.log_end()?);
        let replies = view.store().children(
            view.number(),
            root.hash(),
            Some(THREAD),
            range,
            Direction::Backward,
            RELATION_ROWS,
        )?;

        let (mut thread, mut unfit) = (None::<Self>, 0);
        for reply in replies {
            if <&UserId>::try_from(&*reply.sender).is_ok_and(|sender| reader.ignores(sender)) {
                continue;
            }
            // Beside the latest, only a reply that may be hidden or redacted is read to be counted.
            if thread.is_none() || reply.was_hidden || view.store().may_be_targeted(reply.child) {
                let entry =
                    if unfit < UNFIT_EVENTS { reader.intact_at(reply.log_index)? } else { None };
                let Some(latest) = entry else {
                    unfit += 1;
                    continue;
                };
                let has_participated = root.sender() == reader.user();
                thread.get_or_insert(Self { latest, count: 0, has_participated });
            }
            if let Some(thread) = &mut thread {
                thread.count += 1;
                thread.has_participated |= reply.sender == reader.user().as_str();
            }
        }
        Ok(thread)
    }
}

/// The roots of up to `limit` threads whose latest reply comes before `end`, the latest first.
pub fn threads(
    reader: &impl Reader,
    end: LogIndex,
    limit: usize,
    is_wanted: impl Fn(&Thread) -> bool,
) -> Result<Page<Arc<Event>>> {
    let view = reader.view();
    let replies = view.store().thread_replies(view.number(), end, RELATION_ROWS)?;
    let next = replies.get(RELATION_ROWS - 1).map(|&(place, _)| place);
    let (mut items, mut known) = (Vec::new(), HashMap::new());
    for (place, root) in replies {
        let is_spent = known.len() == limit + UNFIT_EVENTS;
        let thread = match known.entry(root) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(_) if is_spent => return Ok(Page { items, next: Some(place.next()) }),
            Entry::Vacant(new) => new.insert(find(reader, root)?.filter(|(_, it)| is_wanted(it))),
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

fn find(reader: &impl Reader, root: EventHash) -> Result<Option<(Arc<Event>, Thread)>> {
    let Some(LogEntry { event: root, .. }) = reader.find(root)? else { return Ok(None) };
    Ok(Thread::of(reader, &root)?.map(|thread| (root, thread)))
}
