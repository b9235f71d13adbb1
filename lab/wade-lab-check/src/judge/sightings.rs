//! When each server first showed, or each stand-in first received, each event.

use std::collections::HashMap;

use rayon::prelude::*;

use super::case::Case;
use crate::{
    history::Time,
    oracle::{Ix, Oracle},
};

#[derive(Default)]
pub(super) struct Seen {
    events: Vec<(Ix, Time)>,
    /// The limited syncs: when each came, and the place of the newest event in it.
    gaps: Vec<(Time, usize)>,
    /// If there was one: for each event that was never shown, when a descendant first was.
    overtaken: HashMap<Ix, Time>,
}

impl Seen {
    pub(super) fn add(&mut self, at: Time, events: impl Iterator<Item = Ix>) {
        self.events.extend(events.map(|ix| (ix, at)));
    }

    pub(super) fn add_gap(&mut self, at: Time, newest: usize) {
        self.gaps.push((at, newest));
    }

    fn all(&self, event: Ix) -> impl Iterator<Item = Time> {
        let from = self.events.partition_point(|&(ix, _)| ix < event);
        self.events[from..].iter().take_while(move |&&(ix, _)| ix == event).map(|&(_, at)| at)
    }

    fn find_overtaken(&mut self, oracle: &Oracle) {
        let mut by_descendant: HashMap<Ix, Time> = HashMap::new();
        for ix in oracle.children_first() {
            let (shown, overtaken) = (self.all(ix).next(), by_descendant.remove(&ix));
            self.overtaken.extend(overtaken.filter(|_| shown.is_none()).map(|at| (ix, at)));
            let Some(at) = shown.into_iter().chain(overtaken).min() else { continue };
            for &parent in &oracle.graph[ix].parents {
                by_descendant.entry(parent).and_modify(|it| *it = at.min(*it)).or_insert(at);
            }
        }
    }
}

#[derive(Default)]
pub(crate) struct Sightings(HashMap<String, Seen>);

impl Sightings {
    pub(super) fn of(&mut self, server: String) -> &mut Seen {
        self.0.entry(server).or_default()
    }

    /// Adds what one of a server's clients saw.
    pub(super) fn absorb(&mut self, server: String, Seen { events, gaps, .. }: Seen) {
        let seen = self.of(server);
        seen.events.extend(events);
        seen.gaps.extend(gaps);
    }

    /// Must follow the last addition.
    pub(super) fn finish(&mut self, oracle: &Oracle) {
        self.0.par_iter_mut().for_each(|(_, seen)| {
            seen.events.sort_unstable();
            seen.gaps.sort_unstable();
            if !seen.gaps.is_empty() {
                seen.find_overtaken(oracle);
            }
        });
    }

    pub(crate) fn first(&self, server: &str, event: Ix) -> Option<Time> {
        self.all(server, event).next()
    }

    pub(super) fn first_elsewhere(&self, server: &str, event: Ix) -> Option<Time> {
        let others = self.0.iter().filter(|(name, _)| *name != server);
        others.filter_map(|(_, seen)| seen.all(event).next()).min()
    }

    pub(super) fn all(&self, server: &str, event: Ix) -> impl Iterator<Item = Time> {
        self.0.get(server).into_iter().flat_map(move |seen| seen.all(event))
    }

    /// Whether a server's timelines left out an event after they had shown a false ban of its
    /// sender. Such an event turns valid too late for them, which the `order` promise allows.
    pub(crate) fn is_framed(&self, case: &Case, server: &str, event: Ix) -> bool {
        let oracle = case.oracle;
        let bans = case.false_bans.get(oracle.graph[event].event.pdu.sender.as_str());
        let obeyed = |&ban: &Ix| {
            oracle.place(ban) < oracle.place(event) && self.first(server, ban).is_some()
        };
        bans.is_some_and(|bans| bans.iter().any(obeyed)) && self.first(server, event).is_none()
    }

    /// When a server's clients saw an event or, failing that, a limited sync went past it. A server
    /// that stalls and then sends a gap must not look as if it never stalled.
    ///
    /// A gap does not say what it holds, so it takes evidence: the sync shows something later or,
    /// since the branches of a fork have no one order, a descendant has been shown by now.
    pub(crate) fn passed(
        &self,
        oracle: &Oracle,
        server: &str,
        event: Ix,
        due: Time,
    ) -> Option<Time> {
        self.first(server, event).or_else(|| {
            let Seen { gaps, overtaken, .. } = self.0.get(server)?;
            let gaps = &gaps[gaps.partition_point(|&(at, _)| at < due)..];
            let by_place = gaps.iter().find(|&&(_, newest)| newest > oracle.place(event));
            // No gap can have held it while one of its parents was still to be shown.
            let parents = oracle.graph[event].parents.iter();
            let possible = parents.filter_map(|&parent| self.first(server, parent)).max();
            let gap = gaps.iter().map(|&(at, _)| at).find(|&at| possible <= Some(at));
            let by_descendant =
                overtaken.get(&event).copied().filter(|&at| gap.is_some_and(|gap| gap <= at));
            by_place.map(|&(at, _)| at).into_iter().chain(by_descendant).min()
        })
    }
}
