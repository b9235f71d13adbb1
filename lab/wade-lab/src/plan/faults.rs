//! The timeline of faults.

use std::time::Duration;

use anyhow::{Result, ensure};
use rand::{Rng, RngExt, seq::SliceRandom};
use wade_lab_faults::{Cut, HostId};
use wade_lab_room::{Misbehaviour, Raid, Scope};

use super::{Cast, PlannedJoin, Role, some_time};
use crate::scenario::{Faults, Kind, RaidShape, Scenario, Surge, Victims, Way};

/// How many memberships a lying peer leaves out or serves stale.
const LIES: usize = 3;
/// Some answers come within each of a server's shorter timeouts, and some after it.
const LONGEST_CRAWL: Duration = Duration::from_secs(15);
const LONGEST_SKEW_MS: i64 = 30 * 60 * 1000;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct PlannedFault {
    pub(crate) at: Duration,
    pub(crate) lasting: Duration,
    pub(crate) blow: Blow,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Blow {
    Server(HostId, Mishap),
    /// On this many of the real servers, chosen when the time comes.
    BusiestUplinks(usize, Mishap),
    Partition {
        cut: Cut,
        side: Vec<HostId>,
        others: Vec<HostId>,
    },
    /// A partition, during which both sides change the same state.
    Fork {
        side: Vec<HostId>,
        others: Vec<HostId>,
        per_s: u32,
    },
    Forgery {
        per_s: u32,
    },
    SlowLink(HostId),
    LossyLink(HostId),
    /// A stand-in sends messages in the names of other servers' members.
    Impersonation {
        by: HostId,
        per_s: u32,
    },
    Raid {
        by: Vec<HostId>,
        raid: Raid,
        banned_after: Duration,
    },
    Surge,
    Misbehave(Vec<HostId>, Misbehaviour),
    Lose(Loss),
}

/// What the replicated server can lose. Which process or node that is, is found when the time comes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Loss {
    Active(Stroke),
    /// The database's primary, with its disk.
    Primary,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stroke {
    Kill,
    Pause,
    /// From its database. Clients and peers can still reach it.
    CutOff,
}

/// What can befall one real server.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Mishap {
    Kill,
    Destroy,
    Restart,
    Pause,
    Starve,
    PowerLoss,
    FullDisk,
    OldDisk,
    /// With the join that brings it back.
    EmptyDisk(PlannedJoin),
    ClockSkew {
        ms: i64,
    },
}

pub(super) fn draw(
    scenario: &Scenario,
    cast: &Cast,
    rng: &mut impl Rng,
) -> Result<Vec<PlannedFault>> {
    let mut timeline = Vec::new();
    for faults in &scenario.faults {
        for turn in 0..u32::try_from(faults.times)? {
            let earliest = faults.at + faults.every * turn;
            let (at, lasting) = (some_time(earliest, faults.within, rng), faults.lasting);
            let blows = blows(faults, at, cast, rng)?;
            timeline.extend(blows.into_iter().map(|blow| PlannedFault { at, lasting, blow }));
        }
    }
    let has_losses = timeline.iter().any(|fault| matches!(fault.blow, Blow::Lose(_)));
    ensure!(scenario.servers.replicated || !has_losses, "its faults need a replicated server");
    timeline.extend(scenario.raid.map(|shape| raid(shape, cast)).transpose()?);
    let surge = |Surge { at, lasting, .. }| PlannedFault { at, lasting, blow: Blow::Surge };
    timeline.extend(scenario.surge.map(surge));
    timeline.sort_by_key(|fault| fault.at);
    Ok(timeline)
}

fn raid(shape: RaidShape, cast: &Cast) -> Result<PlannedFault> {
    let RaidShape { servers, joins, messages, at, lasting, banned_after } = shape;
    let raiders = cast.playing(Role::StandIn).take(servers);
    let (by, names): (Vec<_>, Vec<_>) = raiders.map(|it| (it.id, it.name.clone())).unzip();
    ensure!(by.len() == servers, "there are not {servers} stand-ins to raid the room");
    // A raider speaks until the ban is due, so that the last messages cross it.
    let raid = Raid { servers: names, joins, messages, lasting, spree: banned_after };
    Ok(PlannedFault { at, lasting, blow: Blow::Raid { by, raid, banned_after } })
}

fn blows(faults: &Faults, at: Duration, cast: &Cast, rng: &mut impl Rng) -> Result<Vec<Blow>> {
    let Faults { kind, on, servers, per_s, .. } = *faults;
    let role = match on {
        _ if kind.strikes_replicated() => Role::Resident,
        Victims::Founders => Role::Founder,
        Victims::Residents => Role::Resident,
        Victims::Joiners => Role::Joiner,
        Victims::BusiestUplinks => {
            ensure!(kind == Kind::Kill, "the busiest uplinks can only be killed");
            ensure!(servers <= cast.founders().count(), "there are not {servers} uplinks to kill");
            return Ok(vec![Blow::BusiestUplinks(servers, Mishap::Kill)]);
        }
        Victims::StandIns | Victims::BusiestStandIns => Role::StandIn,
    };
    let mut victims: Vec<_> = cast.playing(role).map(|part| part.id).collect();
    ensure!(
        (1..=victims.len()).contains(&servers),
        "{kind:?} cannot strike {servers} of the {on:?}"
    );
    if on != Victims::BusiestStandIns {
        victims.shuffle(rng);
    }
    victims.truncate(servers);

    let mut others: Vec<_> =
        cast.all().map(|part| part.id).filter(|id| !victims.contains(id)).collect();
    let partition = |cut, others| Ok(vec![Blow::Partition { cut, side: victims.clone(), others }]);
    let misbehave = |how| {
        ensure!(!role.is_real(), "only stand-ins can be made to {kind:?}");
        Ok(vec![Blow::Misbehave(victims.clone(), how)])
    };
    let each = |mishap: &mut dyn FnMut(HostId) -> Mishap| {
        ensure!(role.is_real(), "{kind:?} needs real servers");
        Ok(victims.iter().map(|&victim| Blow::Server(victim, mishap(victim))).collect())
    };
    match kind {
        Kind::Kill => each(&mut |_| Mishap::Kill),
        Kind::Destroy => each(&mut |_| Mishap::Destroy),
        Kind::Restart => each(&mut |_| Mishap::Restart),
        Kind::Pause => each(&mut |_| Mishap::Pause),
        Kind::Starve => each(&mut |_| Mishap::Starve),
        Kind::PowerLoss => each(&mut |_| Mishap::PowerLoss),
        Kind::FullDisk => each(&mut |_| Mishap::FullDisk),
        Kind::OldDisk => each(&mut |_| Mishap::OldDisk),
        Kind::EmptyDisk => {
            ensure!(role != Role::Joiner, "a joiner's disk starts out empty");
            each(&mut |victim| {
                Mishap::EmptyDisk(PlannedJoin::draw(victim, None, at, Way::Residents, cast, rng))
            })
        }
        Kind::ClockSkew => each(&mut |_| Mishap::ClockSkew {
            ms: rng.random_range(-LONGEST_SKEW_MS..=LONGEST_SKEW_MS),
        }),
        Kind::SlowLink => Ok(victims.iter().copied().map(Blow::SlowLink).collect()),
        Kind::LossyLink => Ok(victims.iter().copied().map(Blow::LossyLink).collect()),
        Kind::Impersonation => {
            ensure!(!role.is_real() && per_s > 0, "only stand-ins impersonate, at some `per_s`");
            Ok(victims.iter().map(|&by| Blow::Impersonation { by, per_s }).collect())
        }
        Kind::KillActive => Ok(vec![Blow::Lose(Loss::Active(Stroke::Kill))]),
        Kind::PauseActive => Ok(vec![Blow::Lose(Loss::Active(Stroke::Pause))]),
        Kind::CutOffActive => Ok(vec![Blow::Lose(Loss::Active(Stroke::CutOff))]),
        Kind::DestroyPrimary => Ok(vec![Blow::Lose(Loss::Primary)]),
        Kind::Partition => partition(Cut::BothWays, others),
        Kind::Fork => Ok(vec![Blow::Fork { side: victims, others, per_s }]),
        Kind::Forgery => {
            ensure!(!role.is_real(), "only stand-ins forge events");
            Ok(vec![Blow::Forgery { per_s }])
        }
        Kind::OneWayPartition => partition(Cut::OneWay, others),
        Kind::Firewall => partition(Cut::Calls, others),
        Kind::NonTransitivePartition => {
            // Every other server still reaches both sides.
            others = others.into_iter().skip(rng.random_range(0..2)).step_by(2).collect();
            partition(Cut::BothWays, others)
        }
        Kind::Stall => misbehave(Misbehaviour::Stall(Scope::Everything)),
        Kind::StallResync => misbehave(Misbehaviour::Stall(Scope::State)),
        Kind::Crawl => misbehave(Misbehaviour::Crawl(LONGEST_CRAWL)),
        Kind::Truncate => misbehave(Misbehaviour::Truncate(Scope::Everything)),
        Kind::OmitState => misbehave(Misbehaviour::OmitState(LIES)),
        Kind::StaleState => misbehave(Misbehaviour::StaleState(LIES)),
        Kind::BadSignatures => misbehave(Misbehaviour::BadSignatures),
        Kind::OmitServers => {
            let omitted = cast.playing(Role::StandIn).filter(|part| others.contains(&part.id));
            let omitted = omitted.step_by(2).map(|part| part.name.clone());
            misbehave(Misbehaviour::OmitServers(omitted.collect()))
        }
    }
}
