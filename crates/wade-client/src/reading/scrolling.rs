//! A stretch of history in its real order, less what the user may not see or did not ask for.

use std::ops::Range;

use ruma::api::{Direction, client::filter::RoomEventFilter};
use wade_graph::Glance;
use wade_index::sieve::Sieve;
use wade_rooms::{Error, HistoryIndex, HistoryPage, Result, Scroll};

use super::{
    Viewer,
    filter::{allows_every_event, sieve_for},
    page::{MAX_BYTES, MAX_SKIPPED, ROWS_PER_READ},
};

impl Viewer {
    /// As [`Self::page`], in the order of `/messages`. It ends before what an absence withholds, and
    /// fails if it cannot begin for that reason.
    pub(crate) fn scroll(
        &self,
        scroll: &Scroll,
        mut range: Range<HistoryIndex>,
        direction: Direction,
        filter: &RoomEventFilter,
        limit: usize,
    ) -> Result<HistoryPage> {
        let (mut entries, mut skipped, mut bytes, mut wanted) = (Vec::new(), 0, 0, limit + 1);
        let mut sieve = None;
        loop {
            let most = wanted.min(ROWS_PER_READ);
            let read = match &mut sieve {
                None => self.view.history(scroll, range.clone(), direction, most)?,
                Some(sieve) => self.sifted(sieve, scroll, range.clone(), direction, most)?,
            };
            for (index, entry) in read.entries {
                if skipped == MAX_SKIPPED || bytes > MAX_BYTES {
                    return Ok(HistoryPage { entries, rest: Some(range) });
                }
                let is_wanted = self.passes(filter, &entry.event)?
                    && match self.may_see(&entry) {
                        Err(Error::UnfetchedAbsence) if !entries.is_empty() => {
                            return Ok(HistoryPage { entries, rest: Some(range) });
                        }
                        may_see => may_see?,
                    };
                if !is_wanted {
                    skipped += 1;
                } else if entries.len() == limit {
                    return Ok(HistoryPage { entries, rest: Some(range) });
                } else {
                    bytes += entry.event.json().get().len();
                    entries.push((index, entry));
                }
                match direction {
                    Direction::Forward => range.start = index.next(),
                    Direction::Backward => range.end = index,
                }
            }
            let Some(rest) = read.rest else { return Ok(HistoryPage { entries, rest: None }) };
            if sieve.as_ref().is_some_and(Sieve::is_spent) {
                return Ok(HistoryPage { entries, rest: Some(rest) });
            }
            (range, wanted) = (rest, ROWS_PER_READ.min(2 * wanted));
            // Most filters let nearly everything through, and then the first read has been enough.
            if sieve.is_none() && !allows_every_event(filter) {
                (sieve, wanted) = (Some(sieve_for(filter)), limit + 1 - entries.len());
            }
        }
    }

    /// [`wade_rooms::View::history`], without the entries that the `sieve` holds back.
    fn sifted(
        &self,
        sieve: &mut Sieve<impl Fn(&Glance) -> bool>,
        scroll: &Scroll,
        range: Range<HistoryIndex>,
        direction: Direction,
        limit: usize,
    ) -> Result<HistoryPage> {
        let mut unread = self.view.rows_within(scroll, &range);
        let rows = sieve.take(&self.view, &mut unread, direction, limit)?;
        let (covered, beyond) = match direction {
            _ if unread.is_empty() => (range.clone(), None),
            Direction::Forward => {
                let edge = HistoryIndex::before(unread.start);
                (range.start..edge, Some(edge..range.end))
            }
            Direction::Backward => {
                let edge = HistoryIndex::before(unread.end);
                (edge..range.end, Some(range.start..edge))
            }
        };
        let HistoryPage { entries, rest } =
            self.view.history_among(&rows, scroll, covered, direction, limit)?;
        let with_beyond = rest.map(|rest| match direction {
            Direction::Forward => rest.start..range.end,
            Direction::Backward => range.start..rest.end,
        });
        Ok(HistoryPage { entries, rest: with_beyond.or(beyond) })
    }
}
