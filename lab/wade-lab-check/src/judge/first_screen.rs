//! Time to converse: to speak, and to have the right messages from before the join.
//!
//! The graph leaves the order of concurrent events open. So a screen is right if it has only accepted
//! events that its user may read, none twice, each after its ancestors, and if it skips no honest
//! message that lies between one of them and the join.

use std::{
    collections::{BTreeMap, HashMap},
    time::Duration,
};

use super::{
    case::Case,
    findings::{Findings, Promise},
    join::Arrival,
    sightings::Sightings,
    visibility::Visibility,
};
use crate::{
    history::{FIRST_SCREEN, FirstScreen, Join},
    oracle::Ix,
};

impl<'h> Case<'h> {
    pub(crate) fn first_screen(&self, join: &Join) -> Option<&'h FirstScreen> {
        self.history.first_screens.iter().find(|it| it.user == join.user && it.due == join.due)
    }
}

pub(super) fn judge(
    case: &Case,
    sightings: &Sightings,
    arrivals: &[Arrival],
    findings: &mut Findings,
) {
    let Some(limit) = case.history.run.aims.history_within_ms.map(Duration::from_millis) else {
        return;
    };
    let visibility = Visibility::of(case);
    for arrival in arrivals.iter().filter(|it| it.returned.is_some()) {
        let join @ Join { user, server, due, .. } = arrival.join;
        let (screen, deadline) = (case.first_screen(join), *due + limit);
        let mut faults = Vec::new();
        if case.has_resident(join, *due, deadline) {
            findings.judged(Promise::Join, 1, "first screens of history");
            faults.extend(match screen.map(|it| (&it.outcome, it.done)) {
                None => Some("never came".to_owned()),
                Some((Err(failure), _)) => Some(format!("failed: {failure}")),
                Some((_, done)) => {
                    (done > deadline).then(|| format!("came only after {:.2?}", done.since(*due)))
                }
            });
        } else {
            findings.excused(Promise::Join, "first screens without a resident");
        }
        let event = case.participation_at(server, *due).and_then(|it| it.join_event);
        if let Some((screen, join)) = screen.zip(event) {
            faults.extend(
                Reader { case, sightings, visibility: &visibility, screen }.check(join).err(),
            );
        }
        for fault in faults {
            let what = format!("the first screen of {user}, joining at {due}, {fault}");
            findings.violation(Promise::Join, what);
        }
    }
}

struct Reader<'a> {
    case: &'a Case<'a>,
    sightings: &'a Sightings,
    visibility: &'a Visibility<'a>,
    screen: &'a FirstScreen,
}

impl Reader<'_> {
    fn check(&self, join: Ix) -> Result<(), String> {
        let Ok(ids) = &self.screen.outcome else { return Ok(()) };
        let (oracle, graph) = (self.case.oracle, &self.case.oracle.graph);
        // The join is on line 0, and older events on higher lines.
        let mut lines = HashMap::from([(join, 0)]);
        for &id in ids {
            let ix = graph.find(id).ok_or(format!("has {id}, which nobody sent"))?;
            let fault = if lines.insert(ix, lines.len()).is_some() {
                "twice"
            } else if oracle.is_rejected(ix) {
                "though it is rejected"
            } else if graph[ix].key.is_none() && !self.visibility.may_see(&self.screen.user, ix) {
                "though it is not theirs to read"
            } else {
                continue;
            };
            return Err(format!("has {} {fault}", graph.describe(ix)));
        }
        // A screen that is not full says that history ends there.
        let is_all = lines.keys().filter(|&&ix| graph[ix].key.is_none()).count() < FIRST_SCREEN;
        // For each event, the lowest line that it or one of its ancestors is on.
        let mut lowest = HashMap::new();
        for ix in self.ancestry(&lines, is_all) {
            let behind = graph[ix].parents.iter().filter_map(|it| lowest.get(it).copied()).min();
            let line = lines.get(&ix).copied();
            if line.zip(behind).is_some_and(|(line, behind)| behind < line) {
                return Err(format!("has {} before one of its ancestors", graph.describe(ix)));
            } else if line.is_none() && (is_all || behind.is_some()) && self.is_owed(ix) {
                return Err(format!("skips {}", graph.describe(ix)));
            }
            lowest.extend(line.or(behind).map(|line| (ix, line)));
        }
        Ok(())
    }

    /// The events on `lines` and their ancestors, parents first: all, or back to the oldest of them.
    fn ancestry(&self, lines: &HashMap<Ix, usize>, is_all: bool) -> impl Iterator<Item = Ix> {
        let (oracle, graph) = (self.case.oracle, &self.case.oracle.graph);
        // The generated events are numbered parents first.
        let place = |ix| (graph.is_live(ix).then(|| oracle.place(ix)), ix);
        let mut unvisited = Vec::from_iter(lines.keys().copied());
        let floor = unvisited.iter().map(|&ix| place(ix)).min().filter(|_| !is_all);
        let mut found = BTreeMap::new();
        while let Some(ix) = unvisited.pop() {
            if Some(place(ix)) >= floor && found.insert(place(ix), ix).is_none() {
                unvisited.extend(&graph[ix].parents);
            }
        }
        found.into_values()
    }

    /// One that the timeline has had is not given again.
    fn is_owed(&self, ix: Ix) -> bool {
        self.visibility.is_honest_message(ix)
            && self.visibility.may_see(&self.screen.user, ix)
            && self.sightings.first(&self.screen.server, ix).is_none()
    }
}
