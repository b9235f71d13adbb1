//! Ending a large run as soon as nothing that could still happen would make it pass.
//!
//! Its settling and audit would take many minutes of many cores. A small run always goes on, since
//! the checker says much more about it.

use std::{collections::BTreeMap, fmt, time::Duration};

use wade_lab_check::history::Time;
use wade_lab_faults::HostId;

use super::joiner::Arrival;
use crate::plan::{Blow, Plan};

/// A run with more real servers than this is large.
const MAX_IN_A_SMALL_RUN: usize = 50;
/// The promised time to full state, for a scenario that aims at none.
const PROMISED: Duration = Duration::from_mins(10);

/// The error with which such a run ends.
#[derive(Debug)]
pub(crate) struct PlainFailure(String);

impl fmt::Display for PlainFailure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the run has failed, since {}. `--to-the-end` would play it out", self.0)
    }
}

impl std::error::Error for PlainFailure {}

/// `deaths` are those of servers that no fault has killed.
pub(super) fn find(
    plan: &Plan,
    arrivals: &BTreeMap<HostId, Arrival>,
    deaths: &[String],
    now: Time,
) -> Option<PlainFailure> {
    if plan.cast.all().filter(|part| part.role.is_real()).count() <= MAX_IN_A_SMALL_RUN {
        return None;
    }
    // Twice the aim, so that a near miss is still measured.
    let aim = plan.scenario.aims.full_within_ms.map(Duration::from_millis);
    let limit = aim.map_or(PROMISED, |aim| aim * 2);
    let overdue = arrivals.iter().find_map(|(&joiner, arrival)| {
        let waited = now.since(arrival.joined.filter(|_| arrival.turned_full.is_none())?);
        let name = &plan.cast[joiner].name;
        (waited > limit && !may_be_excused(plan, joiner))
            .then(|| format!("{name} is without full state after {waited:.0?}"))
    });
    deaths.first().cloned().or(overdue).map(PlainFailure)
}

/// Only the checker can say how much of a wait such a fault excuses.
fn may_be_excused(plan: &Plan, joiner: HostId) -> bool {
    plan.faults.iter().any(|fault| match &fault.blow {
        Blow::Server(host, _) => *host == joiner,
        Blow::BusiestUplinks(..) | Blow::Partition { .. } | Blow::Fork { .. } => true,
        _ => false,
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        plan::{Block, Cast},
        run::joiner::Step,
        scenario::Scenario,
    };

    fn storm(joiners: usize, more: &str) -> Plan {
        let text = include_str!("../../../../scenarios/storm.toml").to_owned() + more;
        let mut scenario = Scenario::parse("storm", &text, None).unwrap();
        (scenario.room.servers, scenario.joins[0].joiners) = (40, joiners);
        let cast = Cast::new(&scenario, Block(100), 1).unwrap();
        Plan::draw(scenario, cast).unwrap()
    }

    fn ends(plan: &Plan, turned_full: Option<Time>, deaths: &[String], seconds: u64) -> bool {
        let arrival = Arrival { wave: None, step: Step::Spoke, joined: Some(Time(0)), turned_full };
        let arrivals = [(plan.joins[0].joiner, arrival)].into();
        find(plan, &arrivals, deaths, Time(0) + Duration::from_secs(seconds)).is_some()
    }

    #[test]
    fn a_large_run_ends_at_a_crash_or_when_a_join_has_taken_twice_its_aim() {
        let plan = storm(50, "");
        assert!(!ends(&plan, None, &[], 180));
        assert!(ends(&plan, None, &[], 181));
        assert!(!ends(&plan, Some(Time(1)), &[], 181));
        assert!(ends(&plan, None, &["a server crashed".into()], 1));
    }

    #[test]
    fn a_small_run_goes_on_and_so_does_one_whose_faults_may_excuse_the_wait() {
        assert!(!ends(&storm(5, ""), None, &["a server crashed".into()], 1000));
        let cut = "[[faults]]\nkind = 'partition'\non = 'joiners'\nat = '1s'\nlasting = '5m'";
        assert!(!ends(&storm(50, cut), None, &[], 181));
    }
}
