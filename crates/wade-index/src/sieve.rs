//! Finding the rows that a client's filter may let through, without unpacking the others.

use std::{collections::BTreeMap, ops::Range};

use ruma::{OwnedUserId, api::Direction};
use serde::Deserialize;
use wade_graph::Glance;
use wade_limits::reading::{SIFTED_BYTES, SIFTED_FILTERS, SKIMMED_EVENT_BYTES};
use wade_rooms::{LogIndex, Result, View};
use wade_store::rooms::LogRow;

use crate::{
    block::{self, Block},
    bloom::{self, Key},
};

const FILTERS_AT_ONCE: u64 = 512;
/// A block seldom has more than a few kinds, and a filter of two bytes would pass too much by chance.
const FEWEST_FILTER_BYTES: usize = 32;

/// The filter of a block's types and senders, and of whether it has a URL. Its keys are part of the schema.
pub(crate) fn filter_of(events: &[Glance]) -> Vec<u8> {
    let names = events.iter().flat_map(|it| [type_key(&it.type_name), sender_key(&it.sender)]);
    // One that has come without its content may get it later.
    let may_have_url = events.iter().any(|it| it.content == "{}" || has_url(&it.content));
    bloom::filter_of(names.chain(may_have_url.then(url_key)).collect(), FEWEST_FILTER_BYTES)
}

fn type_key(name: &str) -> Key {
    Key::of("type ".chars().chain(name.chars()))
}

fn sender_key(user: &str) -> Key {
    Key::of(user.chars())
}

fn url_key() -> Key {
    Key::of("url".chars())
}

/// What a filter's `contains_url` asks of an event's content.
pub fn has_url(content: &str) -> bool {
    #[derive(Deserialize)]
    struct Content {
        url: Option<String>,
    }
    // The content is canonical, so a key has only one spelling.
    content.contains(r#""url""#)
        && serde_json::from_str::<Content>(content).is_ok_and(|content| content.url.is_some())
}

/// One request's search. It does a bounded amount of work.
pub struct Sieve<F> {
    /// A wanted event has a key from each of these lists.
    required: Vec<Vec<Key>>,
    may_be_wanted: F,
    /// The filters of those of the blocks `at_hand` that have one.
    filters: BTreeMap<u64, Vec<u8>>,
    at_hand: Range<u64>,
    filters_tested: usize,
    bytes_skimmed: usize,
}

impl<F: Fn(&Glance) -> bool> Sieve<F> {
    /// A wanted event is of one of the `types` and from one of the `senders`, as far as those are given.
    pub fn new(
        types: Option<&[String]>,
        senders: Option<&[OwnedUserId]>,
        needs_url: bool,
        may_be_wanted: F,
    ) -> Self {
        let required = [
            types.map(|types| types.iter().map(|it| type_key(it)).collect()),
            senders.map(|senders| senders.iter().map(|it| sender_key(it.as_str())).collect()),
            needs_url.then(|| vec![url_key()]),
        ];
        Self {
            required: required.into_iter().flatten().collect(),
            may_be_wanted,
            filters: BTreeMap::new(),
            at_hand: 0..0,
            filters_tested: 0,
            bytes_skimmed: 0,
        }
    }

    pub fn is_spent(&self) -> bool {
        self.filters_tested >= SIFTED_FILTERS || self.bytes_skimmed >= SIFTED_BYTES
    }

    /// Takes rows off one end of `unread` until it has `limit` that are shown and may be wanted, or it
    /// [is spent](Self::is_spent).
    pub fn take(
        &mut self,
        view: &View,
        unread: &mut Range<LogIndex>,
        direction: Direction,
        limit: usize,
    ) -> Result<Vec<LogRow>> {
        let mut found = Vec::new();
        let pass = |unread: &mut Range<LogIndex>, passed: Range<LogIndex>| match direction {
            Direction::Forward => unread.start = passed.end.min(unread.end),
            Direction::Backward => unread.end = passed.start.max(unread.start),
        };
        while !unread.is_empty() && !self.is_spent() {
            let block = Block::of(match direction {
                Direction::Forward => unread.start,
                Direction::Backward => unread.end.previous(),
            });
            let places = block.places();
            if self.rules_out(view, block, direction)? {
                pass(unread, places);
                continue;
            }
            // Where the block lacks rows, this goes on to the next that there are, however far off.
            let in_block = places.end.min(unread.end).0 - places.start.max(unread.start).0;
            let (rows, events) = block::skim(view, unread.clone(), direction, in_block)?;
            let is_last = (rows.len() as u64) < in_block;
            for (row, event) in rows.into_iter().zip(events) {
                self.bytes_skimmed += SKIMMED_EVENT_BYTES + event.content.len();
                pass(unread, row.log_index..row.log_index.next());
                found.extend((self.may_be_wanted)(&event).then_some(row));
                if found.len() == limit {
                    return Ok(found);
                }
            }
            if is_last {
                pass(unread, unread.clone());
            }
        }
        Ok(found)
    }

    fn rules_out(&mut self, view: &View, block: Block, direction: Direction) -> Result<bool> {
        if self.required.is_empty() {
            return Ok(false);
        } else if !self.at_hand.contains(&block.0) {
            self.at_hand = match direction {
                Direction::Forward => block.0..block.0 + FILTERS_AT_ONCE,
                Direction::Backward => (block.0 + 1).saturating_sub(FILTERS_AT_ONCE)..block.0 + 1,
            };
            self.filters = view.store().block_kinds(view.number(), self.at_hand.clone())?;
        }
        let Some(filter) = self.filters.get(&block.0) else { return Ok(false) };
        self.filters_tested += 1;
        Ok(!self.required.iter().all(|keys| keys.iter().any(|key| key.may_be_in(filter))))
    }
}
