//! How wrong the servers were made to be, and how soon they were right again.
//!
//! A scenario that aims at an upset of some size proves nothing unless the history shows one.

use std::{collections::HashSet, time::Duration};

use serde::Serialize;

use super::{case::Case, findings::Findings, sightings::Sightings, streams::Stream};
use crate::{
    history::{Fault, FaultKind, ServerKind},
    oracle::{Ix, Key},
};

/// The verdicts that full state overturned on one joiner, as its clients saw them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Overturned {
    /// Unauthorized events that a timeline showed, and a notice then withdrew.
    pub withdrawn: usize,
    /// Valid messages that a false ban kept out of the timeline, and that ended up in `/messages`.
    pub reinstated: usize,
}

/// The two branches that a partition left.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Fork {
    /// The events of the shorter branch.
    pub depth: usize,
    /// The pieces of state that both branches changed.
    pub conflicts: usize,
    /// From the partition's end until the last client had been told its last change to those.
    pub healed_ms: f64,
    /// The same, from when that client's server had shown the last event of either branch.
    pub resolved_ms: f64,
}

impl Overturned {
    pub(crate) fn total(self) -> usize {
        self.withdrawn + self.reinstated
    }
}

/// The least that any joiner had to overturn, if every one had something.
pub(super) fn overturned(
    case: &Case,
    streams: &[Stream],
    sightings: &Sightings,
    findings: &mut Findings,
) -> Option<Overturned> {
    let on = |server: &str| {
        let clients = streams.iter().filter(|stream| stream.client.server == server);
        let in_history =
            |ix: Ix| case.holdings.get(server).is_some_and(|it| it.shown.contains(ix.0));
        let refused = case.messages().filter(|&(ix, _)| sightings.is_framed(case, server, ix));
        Overturned {
            withdrawn: clients.map(|stream| stream.view.withdrawn).max().unwrap_or(0),
            reinstated: refused.filter(|&(ix, _)| in_history(ix)).count(),
        }
    };
    let least = case.servers(ServerKind::Joiner).map(on).min_by_key(|it| it.total());
    let (reached, aim) = (least.map_or(0, Overturned::total), case.history.run.aims.overturned);
    if reached < aim {
        findings.doubt(format!("a joiner had only {reached} verdicts to overturn, and not {aim}"));
    }
    least.filter(|_| reached > 0)
}

/// The deepest fork with a conflict in it.
pub(super) fn fork(
    case: &Case,
    streams: &[Stream],
    sightings: &Sightings,
    findings: &mut Findings,
) -> Option<Fork> {
    let faults = case.history.faults.iter();
    let forks = faults.filter_map(|fault| left_by(fault, case, streams, sightings));
    let deepest = forks.max_by_key(|fork| fork.depth);
    let (depth, conflicts) = deepest.map_or((0, 0), |fork| (fork.depth, fork.conflicts));
    let aims = case.history.run.aims;
    if depth < aims.fork_depth || conflicts < aims.fork_conflicts {
        findings.doubt(format!(
            "the fork was {depth} deep with {conflicts} conflicts, and not {} with {}",
            aims.fork_depth, aims.fork_conflicts
        ));
    }
    deepest
}

fn left_by(fault: &Fault, case: &Case, streams: &[Stream], sightings: &Sightings) -> Option<Fork> {
    let (FaultKind::Partition { others }, Some(healed)) = (&fault.kind, fault.until) else {
        return None;
    };
    let oracle = case.oracle;
    let tip = |side: &[String]| {
        let mut made = case.made.iter().filter(|made| made.source.1 < healed);
        made.rfind(|made| side.iter().any(|server| server == made.origin))?.ix
    };
    let tips = [tip(&fault.servers)?, tip(others)?];
    let [one, other] = tips.map(|tip| oracle.live_ancestry(tip));
    let branches = [&one - &other, &other - &one];
    let changed = |side: usize| -> HashSet<Key> {
        let state = oracle.state_after(tips[side]).into_iter().flat_map(|state| state.entries());
        state.filter(|(_, ix)| branches[side].contains(ix)).map(|(key, _)| key).collect()
    };
    let conflicts = &changed(0) & &changed(1);

    let (mut since_heal, mut since_held) = (Duration::ZERO, Duration::ZERO);
    for Stream { client, view, .. } in streams {
        let right = conflicts.iter().filter_map(|&key| view.changed_at(key)).max();
        let events = branches.iter().flatten();
        let held = events.filter_map(|&ix| sightings.first(&client.server, ix)).max();
        if let Some((right, held)) = right.zip(held) {
            since_heal = since_heal.max(right.since(healed));
            since_held = since_held.max(right.since(held));
        }
    }
    (!conflicts.is_empty()).then(|| Fork {
        depth: branches[0].len().min(branches[1].len()),
        conflicts: conflicts.len(),
        healed_ms: since_heal.as_secs_f64() * 1e3,
        resolved_ms: since_held.as_secs_f64() * 1e3,
    })
}
