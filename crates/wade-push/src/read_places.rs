//! The places in history up to which a user has read. A late row is compared with those (ruling 38).

use std::collections::BTreeMap;

use ruma::{EventId, OwnedEventId, UserId};
use wade_rooms::{HistoryIndex, LogIndex, Result, View};

/// The root of a thread, or `None` for the main timeline.
pub(crate) type Thread = Option<OwnedEventId>;

/// A receipt, or a message of the user's own.
#[derive(Clone, Copy)]
pub(crate) struct Reach {
    pub place: HistoryIndex,
    /// The rows from here on came afterwards, so the user has not seen them, wherever they belong.
    pub seen_until: LogIndex,
}

/// What a user's receipts and messages say of a late row. Each says more than the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Standing {
    Unread,
    /// The user had gone past its place when it came.
    Passed,
    Read,
}

/// The user's last message in each thread.
pub(crate) type Spoken = BTreeMap<Thread, Reach>;

#[derive(Default)]
pub(crate) struct ReadPlaces {
    everywhere: Vec<Reach>,
    threads: BTreeMap<Thread, Vec<Reach>>,
}

impl ReadPlaces {
    pub(crate) fn of(view: &View, user: &UserId, spoken: &Spoken) -> Result<Self> {
        let threads = spoken.iter().map(|(thread, &reach)| (thread.clone(), vec![reach]));
        let mut all = Self { everywhere: Vec::new(), threads: threads.collect() };
        for (position, receipt) in view.store().dated_receipts_in(user, view.id())? {
            let Ok(event) = EventId::parse(&receipt.event_id) else { continue };
            let Some(place) = view.place_for_a_receipt(&event)? else { continue };
            let seen_until = view.mark(position)?.map_or(LogIndex::MIN, |mark| mark.log_end);
            let list = match receipt.thread {
                None => &mut all.everywhere,
                Some(name) => all.threads.entry(name.try_into().ok()).or_default(),
            };
            list.push(Reach { place, seen_until });
        }
        Ok(all)
    }

    pub(crate) fn standing(&self, thread: &Thread, at: HistoryIndex) -> Standing {
        let all = self.everywhere.iter().chain(self.threads.get(thread).into_iter().flatten());
        let by = |reach: &Reach| match at.row < reach.seen_until {
            _ if at > reach.place => Standing::Unread,
            true => Standing::Read,
            false => Standing::Passed,
        };
        all.map(by).max().unwrap_or(Standing::Unread)
    }
}
