//! Putting right what we presumed of an event that is shallower than our join: that it is no head,
//! or that it is one (journal/106 and 210).

use std::{
    collections::{BTreeSet, HashSet},
    sync::Arc,
};

use ruma::api::Direction;
use wade_graph::{Event, EventIndex, Graph, Pdu};
use wade_store::rooms::{Display, LogIndex, Verdict};

use super::{Engine, history::MOST_UNASKED, intake::Arrival, judge::Basis};
use crate::{Need, Result};

const MOST_TRACED: usize = 1000;

/// An event's ancestors, as far as they were placed from some row on.
#[derive(Default)]
pub(super) struct Trace {
    pub(super) placed: Vec<(LogIndex, Arc<Event>)>,
    /// Whether there may be others, behind an event that is not placed. The parents of an edge
    /// never are, and lead only further back.
    pub(super) is_broken: bool,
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
        if branch.iter().all(|(place, _)| place.stay() < self.progress.log_end.stay()) {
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
        let (event, standing) = (self.ledger.event(index)?, self.ledger.standing(index)?);
        if self.is_head(index) || self.behind.contains(&event.hash()) {
            return Ok(());
        }
        let is_judged = self.world().judgement(&standing).is_some();
        match (standing.place.filter(|&place| place >= self.progress.floor), standing.settled) {
            // The heads at every later row may change with it, so those are reviewed.
            (Some(place), _) if standing.presumed_past => {
                self.ledger.amend(index, |standing| standing.presumed_past = false)?;
                self.question_date(&event)?;
                self.review_from(place);
            }
            // It is from an earlier stay, or was first met in history, and needs a row among the news.
            (None, Some(settled)) if is_judged && settled.verdict == Verdict::Accepted => {
                self.place(&event, Basis::firm(settled.before), Arrival::Pushed)?;
                self.announce()?;
            }
            (None, _) if !is_judged => {
                let held = self.held_as_received(index)?;
                self.pending.add(
                    held,
                    event.sender().server_name(),
                    Need::Parent,
                    Arrival::Fetched,
                );
            }
            _ => {}
        }
        Ok(())
    }

    /// Those that are accepted, as far as they are near our join, or near it in an earlier stay.
    fn descendants(&mut self, event: EventIndex) -> Result<Vec<(LogIndex, Arc<Event>)>> {
        let (stay, place) = (self.progress.log_end.stay(), self.ledger.standing(event)?.place);
        let earlier = place.filter(|place| place.stay() < stay);
        // A child comes soon after it, or is the join that began its stay or the next.
        let stays = earlier.into_iter().flat_map(|place| [place.stay(), place.stay() + 1]);
        let centres =
            BTreeSet::from_iter(stays.chain([stay]).map(LogIndex::start_of).chain(earlier));
        let (archive, mut rows) = (self.archive(), Vec::new());
        for LogIndex(centre) in centres {
            let near = LogIndex(centre - MOST_UNASKED)..LogIndex(centre + MOST_UNASKED);
            let (forward, most) = (Direction::Forward, 2 * MOST_UNASKED as usize);
            rows.extend(archive.store.log(archive.number, near, forward, Display::Hidden, most)?);
        }
        let rows = rows.into_iter().map(|row| Ok((row, self.ledger.event(row.event)?)));
        let mut rows = rows.collect::<Result<Vec<_>>>()?;
        rows.sort_by_key(|(_, event)| event.depth());
        let mut reached = HashSet::from([self.ledger.event(event)?.id().to_owned()]);
        let mut accepted = Vec::new();
        for (row, event) in rows {
            if event.prev_events().iter().any(|id| reached.contains(id)) {
                reached.insert(event.id().to_owned());
                let (world, standing) = (self.world(), self.ledger.standing(row.event)?);
                let is_accepted = match world.judgement(&standing) {
                    Some(_) => !world.rejects(&standing),
                    None => row.display != Display::Hidden,
                };
                accepted.extend(is_accepted.then_some((row.place, event)));
            }
        }
        Ok(accepted)
    }

    /// Backfill has come to `event`, so it has a descendant. If it is a head for its date alone, it
    /// is presumed past after all, with the news that leads to it.
    pub(super) fn depose(&mut self, event: &Arc<Event>) -> Result<()> {
        let (depth, floor) = (self.progress.horizon.depth, self.progress.floor);
        if event.depth() >= depth || !self.is_head(event.index) {
            return Ok(());
        }
        let Some(Trace { placed: mut branch, .. }) = self.trace(event, floor)? else {
            return Ok(());
        };
        let place = self.ledger.standing(event.index)?.place;
        branch.push((place.unwrap_or(floor), event.clone()));
        // An edge can cite anything, and one lie about depth makes all that follows it shallow.
        if branch.iter().all(|(_, event)| event.depth() < depth) {
            for (place, event) in branch {
                self.ledger.amend(event.index, |standing| standing.presumed_past = true)?;
                self.review_from(place);
            }
        }
        Ok(())
    }

    fn is_head(&self, event: EventIndex) -> bool {
        self.heads.indexes().any(|head| head == event)
    }

    /// `None` if there are too many.
    pub(super) fn trace(&mut self, event: &Pdu, from: LogIndex) -> Result<Option<Trace>> {
        let (mut trace, mut seen) = (Trace::default(), HashSet::new());
        let horizon = self.progress.horizon;
        let parents = |child: &Pdu| {
            let is_edge = horizon.is_after(child);
            Vec::from_iter(child.prev_events().iter().map(|id| (id.clone(), is_edge)))
        };
        let mut unvisited = parents(event);
        while let Some((id, is_of_an_edge)) = unvisited.pop() {
            let found = self.ledger.find_standing(&id)?;
            let found = found.filter(|(_, standing)| self.world().judgement(standing).is_some());
            match found.and_then(|(index, standing)| Some((index, standing.place?))) {
                Some(_) if trace.placed.len() == MOST_TRACED => return Ok(None),
                Some((index, place)) if place >= from && seen.insert(index) => {
                    let ancestor = self.ledger.event(index)?;
                    unvisited.extend(parents(&ancestor));
                    trace.placed.push((place, ancestor));
                }
                Some(_) => {}
                None => trace.is_broken |= !is_of_an_edge,
            }
        }
        Ok(Some(trace))
    }
}
