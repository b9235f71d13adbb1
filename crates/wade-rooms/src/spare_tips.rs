//! The tips for which the short lists have no place. They are passed on too, a few at a time.
//!
//! Those that are pending stay in memory, as their events do. The others are numbered and kept on
//! disk, since nothing but a rate limits them.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use wade_graph::EventHash;

use crate::{Result, cache::ReadCache};

/// It outlives an engine that is loaded again, as a peer's [`TipCursor`] does.
static NEXT_TURN: AtomicU64 = AtomicU64::new(0);

/// Cloning it costs nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct SpareTips {
    waiting: imbl::OrdMap<u64, EventHash>,
    turns: imbl::OrdMap<EventHash, u64>,
    /// How many are on disk.
    pub(crate) filed: u32,
}

/// How far one peer has been given the spare tips.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TipCursor {
    waiting: u64,
    filed: u32,
}

impl SpareTips {
    pub(crate) fn field(number: u32) -> String {
        format!("spare tip {number}")
    }

    pub(crate) fn waiting(&self) -> impl ExactSizeIterator<Item = EventHash> {
        self.waiting.values().copied()
    }

    pub(crate) fn is_waiting(&self, tip: EventHash) -> bool {
        self.turns.contains_key(&tip)
    }

    pub(crate) fn add_waiting(&mut self, tip: EventHash) {
        let turn = *self.turns.entry(tip).or_insert_with(|| NEXT_TURN.fetch_add(1, Relaxed));
        self.waiting.insert(turn, tip);
    }

    pub(crate) fn remove_waiting(&mut self, tip: EventHash) {
        if let Some(&turn) = self.turns.get(&tip) {
            self.turns.remove(&tip);
            self.waiting.remove(&turn);
        }
    }

    /// Where `limit` of each kind begin, `fraction` of the way through. The first and the last are
    /// among those at least as often as any other.
    pub(crate) fn cursor_at(&self, fraction: f64, limit: usize) -> TipCursor {
        let start = |count: usize| {
            let end = ((count + limit) as f64 * fraction) as usize;
            end.min(count).saturating_sub(limit)
        };
        let waiting = self.waiting.keys().nth(start(self.waiting.len())).copied();
        TipCursor { waiting: waiting.unwrap_or_default(), filed: start(self.filed as usize) as u32 }
    }

    /// Up to `limit` of each kind from `cursor` on, each with the cursor that is past it.
    pub(crate) fn after(
        &self,
        cache: &ReadCache,
        mut cursor: TipCursor,
        limit: usize,
    ) -> Result<Vec<(EventHash, TipCursor)>> {
        let mut tips = Vec::new();
        for (&turn, &tip) in self.waiting.range(cursor.waiting..).take(limit) {
            cursor.waiting = turn + 1;
            tips.push((tip, cursor));
        }
        for number in (cursor.filed..self.filed).take(limit) {
            cursor.filed = number + 1;
            let tip = cache.store.room_field(cache.number, &Self::field(number))?;
            tips.extend(tip.map(|tip| (tip, cursor)));
        }
        Ok(tips)
    }
}
