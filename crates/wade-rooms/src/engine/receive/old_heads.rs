//! Putting right what we presumed of an event that is shallower than our join: that it is no head,
//! or that it is one (journal/106 and 210).

use std::{
    collections::{BTreeSet, HashSet},
    sync::Arc,
};

use ruma::api::Direction;
use wade_graph::{Event, EventIndex, Graph, Pdu};
use wade_store::rooms::{Display, LogIndex, Verdict};

use super::{authorize::Basis, intake::Arrival};
use crate::engine::{Engine, backfill::history::MOST_UNASKED};
use crate::{NeededAs, Result};

const MOST_TRACED: usize = 1000;

/// An event's ancestors, as far as they were placed from some row on.
#[derive(Default)]
pub(crate) struct Trace {
    pub(crate) in_graph: Vec<(LogIndex, Arc<Event>)>,
    /// Whether there may be others, behind an event that is not placed. The parents of an edge
    /// never are, and lead only further back.
    pub(crate) is_broken: bool,
}

impl Engine {
    /// Peers that have all of our heads name this one too. A witness's heads can be wrong for a while,
    /// and backfill will not come by again to [depose](Self::depose) one, so what we hold comes first.
    pub(crate) fn affirm_head(&mut self, index: EventIndex) -> Result<()> {
        let branch = self.descendants(index)?;
        if branch.is_empty() {
            return self.raise(index);
        }
        // A branch that ends in an earlier stay has gone further than the peers know.
        if branch
            .iter()
            .all(|(log_index, _)| log_index.participation() < self.progress.log_end.participation())
        {
            let cited = HashSet::<_>::from_iter(branch.iter().flat_map(|(_, it)| it.prev_events()));
            for (_, tip) in branch.iter().filter(|(_, it)| !cited.contains(&it.id().to_owned())) {
                if self.descendants(tip.index)?.is_empty() {
                    self.raise(tip.index)?;
                }
            }
        }
        Ok(())
    }

    fn raise(&mut self, index: EventIndex) -> Result<()> {
        let (event, meta) = (self.buffer.event(index)?, self.buffer.meta(index)?);
        if self.is_head(index) || self.behind.contains(&event.hash()) {
            return Ok(());
        }
        let is_authorized = self.mode().auth_result(&meta).is_some();
        match (
            meta.log_index.filter(|&log_index| log_index >= self.progress.floor),
            meta.under_full_state,
        ) {
            // The heads at every later row may change with it, so those are reviewed.
            (Some(log_index), _) if meta.presumed_past => {
                self.buffer.amend(index, |meta| meta.presumed_past = false)?;
                self.verify_date(&event)?;
                self.reauthorize_from(log_index);
            }
            // It is from an earlier stay, or was first met in history, and needs a row among the news.
            (None, Some(under_full_state))
                if is_authorized && under_full_state.verdict == Verdict::Accepted =>
            {
                self.add_to_graph(&event, Basis::firm(under_full_state.before), Arrival::Pushed)?;
                self.announce()?;
            }
            (None, _) if !is_authorized => {
                let stored = self.stored_as_received(index)?;
                self.pending.add(
                    stored,
                    event.sender().server_name(),
                    NeededAs::Parent,
                    Arrival::Fetched,
                );
            }
            _ => {}
        }
        Ok(())
    }

    /// Those that are accepted, as far as they are near our join, or near it in an earlier stay.
    fn descendants(&mut self, event: EventIndex) -> Result<Vec<(LogIndex, Arc<Event>)>> {
        let (participation, log_index) =
            (self.progress.log_end.participation(), self.buffer.meta(event)?.log_index);
        let earlier = log_index.filter(|log_index| log_index.participation() < participation);
        // A child comes soon after it, or is the join that began its stay or the next.
        let participations = earlier
            .into_iter()
            .flat_map(|log_index| [log_index.participation(), log_index.participation() + 1]);
        let centres = BTreeSet::from_iter(
            participations.chain([participation]).map(LogIndex::start_of).chain(earlier),
        );
        let (cache, mut rows) = (self.cache(), Vec::new());
        for LogIndex(centre) in centres {
            let near = LogIndex(centre - MOST_UNASKED)..LogIndex(centre + MOST_UNASKED);
            let (forward, most) = (Direction::Forward, 2 * MOST_UNASKED as usize);
            rows.extend(cache.store.log(cache.number, near, forward, Display::Hidden, most)?);
        }
        let rows = rows.into_iter().map(|row| Ok((row, self.buffer.event(row.event)?)));
        let mut rows = rows.collect::<Result<Vec<_>>>()?;
        rows.sort_by_key(|(_, event)| event.depth());
        let mut reached = HashSet::from([self.buffer.event(event)?.id().to_owned()]);
        let mut accepted = Vec::new();
        for (row, event) in rows {
            if event.prev_events().iter().any(|id| reached.contains(id)) {
                reached.insert(event.id().to_owned());
                let (mode, meta) = (self.mode(), self.buffer.meta(row.event)?);
                let is_accepted = match mode.auth_result(&meta) {
                    Some(_) => !mode.rejects(&meta),
                    None => row.display != Display::Hidden,
                };
                accepted.extend(is_accepted.then_some((row.log_index, event)));
            }
        }
        Ok(accepted)
    }

    /// Backfill has come to `event`, so it has a descendant. If it is a head for its date alone, it
    /// is presumed past after all, with the news that leads to it.
    pub(crate) fn depose(&mut self, event: &Arc<Event>) -> Result<()> {
        let (depth, floor) = (self.progress.join_boundary.depth, self.progress.floor);
        if event.depth() >= depth || !self.is_head(event.index) {
            return Ok(());
        }
        let Some(Trace { in_graph: mut branch, .. }) = self.trace(event, floor)? else {
            return Ok(());
        };
        let log_index = self.buffer.meta(event.index)?.log_index;
        branch.push((log_index.unwrap_or(floor), event.clone()));
        // An edge can cite anything, and one lie about depth makes all that follows it shallow.
        if branch.iter().all(|(_, event)| event.depth() < depth) {
            for (log_index, event) in branch {
                self.buffer.amend(event.index, |meta| meta.presumed_past = true)?;
                self.reauthorize_from(log_index);
            }
        }
        Ok(())
    }

    fn is_head(&self, event: EventIndex) -> bool {
        self.heads.indexes().any(|head| head == event)
    }

    /// `None` if there are too many.
    pub(crate) fn trace(&mut self, event: &Pdu, from: LogIndex) -> Result<Option<Trace>> {
        let (mut trace, mut seen) = (Trace::default(), HashSet::new());
        let join_boundary = self.progress.join_boundary;
        let parents = |child: &Pdu| {
            let is_boundary_event = join_boundary.is_after(child);
            Vec::from_iter(child.prev_events().iter().map(|id| (id.clone(), is_boundary_event)))
        };
        let mut unvisited = parents(event);
        while let Some((id, is_behind_boundary)) = unvisited.pop() {
            let found = self.buffer.find_meta(&id)?;
            let found = found.filter(|(_, meta)| self.mode().auth_result(meta).is_some());
            match found.and_then(|(index, meta)| Some((index, meta.log_index?))) {
                Some(_) if trace.in_graph.len() == MOST_TRACED => return Ok(None),
                Some((index, log_index)) if log_index >= from && seen.insert(index) => {
                    let ancestor = self.buffer.event(index)?;
                    unvisited.extend(parents(&ancestor));
                    trace.in_graph.push((log_index, ancestor));
                }
                Some(_) => {}
                None => trace.is_broken |= !is_behind_boundary,
            }
        }
        Ok(Some(trace))
    }
}
