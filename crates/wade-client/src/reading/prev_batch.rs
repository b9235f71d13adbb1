//! Where a sliding sync's timeline begins, and whether late messages lie behind that.
//!
//! Such a client has no token at which to stop filling a gap, so it stops at a page of which it knows every
//! event. Late messages may lie behind such a page, so the first one goes on until it has them, whatever
//! its `limit`. If they lie too far back for that, the room is sent afresh (journal/late-messages-in-sliding-sync.md).

use serde::{Serialize, Serializer};
use wade_rooms::{LogIndex, Result, View};

use super::Token;

pub(crate) struct PrevBatch {
    pub token: Token,
    /// The earliest row that the timeline's gap notices are about, if it has any.
    pub late_from: Option<LogIndex>,
}

impl PrevBatch {
    /// How many events that first page may have.
    pub(crate) const LONGEST_PAGE: usize = 1000;

    /// Whether that page is sure to reach all the late rows from `late_from` on, in a log that ends at `end`.
    pub(crate) fn reaches(view: &View, late_from: LogIndex, end: LogIndex) -> Result<bool> {
        let is_near = |row: LogIndex| end.0.saturating_sub(row.0) <= Self::LONGEST_PAGE as u64;
        let places = || view.places_of((late_from.0..end.0).map(LogIndex));
        Ok(is_near(late_from) && places()?.into_iter().all(|place| is_near(place.anchor)))
    }

    /// [`Token::parse`] gives the rest of `text`.
    pub(crate) fn late_from(text: &str) -> Option<LogIndex> {
        Some(LogIndex(text.split_once('N')?.1.parse().ok()?).min(LogIndex::MAX))
    }
}

impl Serialize for PrevBatch {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.late_from {
            Some(row) => serializer.collect_str(&format_args!("{}N{}", self.token, row.0)),
            None => self.token.serialize(serializer),
        }
    }
}
