//! Who joins when, and through whom.

use std::time::Duration;

use rand::{Rng, RngExt, seq::IndexedRandom};
use ruma::{OwnedUserId, UserId};
use wade_lab_faults::HostId;
use wade_lab_room::Standing;

use super::{Cast, Part, Role, some_time};
use crate::scenario::{Scenario, Way};

/// The localpart of each joiner's user.
pub(crate) const JOINING_USER: &str = "newcomer";
/// The joiners of one clump arrive within this of each other.
const CLUMP: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct PlannedJoin {
    pub(crate) joiner: HostId,
    /// Its place among the scenario's waves, unless it comes back from a fault.
    pub(crate) wave: Option<usize>,
    /// From the start of the load, or from when the joiner that it `follows` turns full.
    pub(crate) at: Duration,
    pub(crate) follows: Option<HostId>,
    /// The residents, in the order that this joiner names them.
    pub(crate) via: Vec<HostId>,
    /// The non-resident that its first message must reach.
    pub(crate) witness: Option<HostId>,
    pub(crate) leaves_after: Option<Duration>,
}

impl PlannedJoin {
    pub(super) fn draw(
        joiner: HostId,
        wave: Option<usize>,
        at: Duration,
        way: Way,
        cast: &Cast,
        rng: &mut impl Rng,
    ) -> Self {
        let ids = |role| cast.playing(role).map(|part| part.id).filter(move |&id| id != joiner);
        let mut via: Vec<_> = match way {
            Way::Residents => ids(Role::Resident).collect(),
            Way::BusiestStandIn => ids(Role::StandIn).take(1).collect(),
            Way::PreviousJoiner => {
                ids(Role::Joiner).filter(|&id| id < joiner).last().into_iter().collect()
            }
        };
        let first = joiner.0 % via.len().max(1);
        via.rotate_left(first);
        let others = ids(Role::Founder).chain(ids(Role::StandIn));
        let witnesses: Vec<_> = others.filter(|id| !via.contains(id)).collect();
        let follows = via.first().copied().filter(|_| way == Way::PreviousJoiner);
        let witness = witnesses.choose(rng).copied();
        Self { joiner, wave, at, follows, via, witness, leaves_after: None }
    }
}

pub(super) fn draw(scenario: &Scenario, cast: &Cast, rng: &mut impl Rng) -> Vec<PlannedJoin> {
    let mut joiners = cast.playing(Role::Joiner);
    let mut joins = Vec::new();
    for (number, wave) in scenario.joins.iter().enumerate() {
        let spread = CLUMP.min(wave.within);
        let clumps: Vec<_> = (0..wave.clumps.unwrap_or(wave.joiners))
            .map(|_| some_time(wave.at, wave.within - spread, rng))
            .collect();
        for (joiner, &clump) in joiners.by_ref().take(wave.joiners).zip(clumps.iter().cycle()) {
            let at = clump + spread.mul_f64(rng.random());
            let join = PlannedJoin::draw(joiner.id, Some(number), at, wave.through, cast, rng);
            joins.push(PlannedJoin { leaves_after: wave.leaves_after, ..join });
        }
    }
    joins
}

/// Each joiner's user, and what the room has done about them beforehand.
pub(super) fn users(scenario: &Scenario, cast: &Cast) -> Vec<(OwnedUserId, Standing)> {
    let standings = scenario.joins.iter().flat_map(|wave| vec![wave.standing; wave.joiners]);
    let user = |part: &Part| UserId::parse_with_server_name(JOINING_USER, &part.name);
    cast.playing(Role::Joiner).flat_map(user).zip(standings).collect()
}
