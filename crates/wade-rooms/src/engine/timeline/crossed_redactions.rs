//! Redactions that have crossed a change of the power levels, and came first.
//!
//! Had they come second, they would have been [weighed](super::redaction) by the new levels. So they
//! are weighed again. Under full state that voids only those of state events, since the state must be
//! the same everywhere. It brings any into force if a demotion has lost.

use std::collections::{BTreeMap, HashMap};

use wade_graph::{EventIndex, Graph, State};
use wade_store::rooms::LogIndex;

use super::Timeline;
use crate::{
    Result,
    engine::base::{Levels, cited_levels, levels_before},
};

impl Timeline<'_> {
    /// The state after `heads` has gone from `old` to `new`.
    pub(crate) fn weigh_crossed_redactions(
        &mut self,
        heads: Vec<EventIndex>,
        old: State,
        new: State,
    ) -> Result<()> {
        let (old, new) = (self.base.levels_in(old)?, self.base.levels_in(new)?);
        if old.is_none() || old == new {
            return Ok(());
        }
        for (redaction, levels) in self.crossed_redactions(heads, old, new)?.unwrap_or_default() {
            self.weigh_redaction(&*self.base.buffer.event(redaction)?, levels)?;
        }
        Ok(())
    }

    /// Goes back from `heads` until the change descends from all that is left. Gives the redactions
    /// on the way, each with the newest levels that do not descend from it. `None` if there is a gap.
    fn crossed_redactions(
        &mut self,
        heads: Vec<EventIndex>,
        old: Levels,
        new: Levels,
    ) -> Result<Option<BTreeMap<EventIndex, Levels>>> {
        let (common, lost_since) = self.parting_of(old, new)?;
        let is_affected = |row, levels| levels > common || row >= lost_since;
        let (mut reached, mut frontier) = (HashMap::new(), BTreeMap::new());
        let mut next = Vec::from_iter(heads.into_iter().map(|head| (head, new)));
        // The lowest depth and row of a redaction that has been found. Another way may lead to it, and
        // either can mislead: a depth is a claim, and a gap is filled late.
        let (mut found, mut lowest) = (BTreeMap::new(), (u64::MAX, LogIndex::MAX));
        loop {
            for (index, levels) in next.drain(..) {
                let row = self
                    .base
                    .buffer
                    .meta(index)?
                    .log_index
                    .filter(|&row| row > self.base.log.start());
                if let Some(row) = row
                    && reached.get(&index).is_none_or(|&known| levels < known)
                {
                    reached.insert(index, levels);
                    frontier.insert(row, (self.base.buffer.event(index)?, levels));
                }
            }
            if !frontier.iter().any(|(&row, (event, levels))| {
                is_affected(row, *levels) || event.depth() > lowest.0 || row > lowest.1
            }) {
                return Ok(Some(found));
            }
            let Some((row, (event, levels))) = frontier.pop_last() else { return Ok(Some(found)) };
            found.remove(&event.index);
            if is_affected(row, levels) && self.claims_power_to_redact(&event)? {
                found.insert(event.index, levels);
                lowest = (lowest.0.min(event.depth()), lowest.1.min(row));
            }
            let levels = levels_before(&self.base.buffer, &event, levels)?;
            for id in event.prev_events() {
                match self.base.buffer.find_meta(id)?.filter(|(_, meta)| meta.log_index.is_some()) {
                    Some((parent, _)) => next.push((parent, levels)),
                    None if self.base.is_boundary_event(&event) => {}
                    None => return Ok(None),
                }
            }
        }
    }

    /// The newest levels that led to both, and the first row since which `old` ones have lost.
    fn parting_of(&mut self, mut old: Levels, mut new: Levels) -> Result<(Levels, LogIndex)> {
        let mut lost_since = LogIndex::MAX;
        while let Some(newest) = old.max(new).filter(|_| old != new) {
            let replaced = cited_levels(&self.base.buffer, &*self.base.buffer.event(newest)?)?;
            if new > old {
                new = replaced;
            } else {
                lost_since = self.base.buffer.meta(newest)?.log_index.unwrap_or(lost_since);
                old = replaced;
            }
        }
        Ok((old, lost_since))
    }
}
