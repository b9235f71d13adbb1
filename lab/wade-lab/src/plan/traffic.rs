//! What the founders' users do, and when. The schedule never looks at how the servers cope.

use std::{iter, time::Duration};

use rand::{Rng, RngExt, seq::IndexedRandom};
use rand_distr::{Distribution, Exp, Zipf};
use ruma::OwnedUserId;
use wade_lab_faults::HostId;
use wade_lab_room::Server;

use super::{Dice, Plan};

/// How many of a server's generated members speak. They are never banned.
const SPEAKERS: usize = 4;
/// The share of churn that is a ban. The rest is joins, renames and leaves.
const BANS: f64 = 0.1;
/// Each founder's one user who comes and goes. No generated localpart has a hyphen.
pub(crate) const DRIFTER: &str = "a-drifter";

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Act {
    Speak {
        user: OwnedUserId,
    },
    Ban {
        moderator: OwnedUserId,
        victim: OwnedUserId,
    },
    /// The drifter's next step: a join, a rename or a leave.
    Drift,
}

/// The localparts that a founder's traffic needs. The first is a member for the whole run.
pub(crate) fn accounts(server: &Server) -> Vec<String> {
    let speakers = speakers(server);
    let moderator = server.moderators.first().filter(|moderator| !speakers.contains(moderator));
    let members = speakers.iter().chain(moderator).map(|user| user.localpart());
    members.chain([DRIFTER]).map(str::to_owned).collect()
}

/// Poisson arrivals, Zipf over the founders, for as long as anybody asks.
pub(crate) fn founder_traffic(plan: &Plan) -> impl Iterator<Item = (Duration, HostId, Act)> {
    let load = plan.scenario.load;
    let founders = &plan.room.servers()[..plan.scenario.servers.founders];
    let rate = load.founder_messages + load.founder_churn;
    let gaps = Exp::new(rate).ok().filter(|_| rate > 0.0);
    let ranks = Zipf::new(founders.len() as f64, 1.0).ok();
    let mut rng = Dice::Traffic.roll(&plan.scenario);
    let mut at = Duration::ZERO;
    iter::from_fn(move || {
        let surge = plan.scenario.surge.filter(|it| (it.at..it.at + it.lasting).contains(&at));
        let surge = surge.map_or(0.0, |surge| surge.per_s.into());
        at += Duration::from_secs_f64(gaps?.sample(&mut rng) / (1.0 + surge / rate));
        let rank = ranks?.sample(&mut rng) as usize - 1;
        let (rank, act) = if rng.random_bool((load.founder_messages + surge) / (rate + surge)) {
            (rank, Act::Speak { user: speakers(&founders[rank]).choose(&mut rng)?.clone() })
        } else {
            let ban = rng.random_bool(BANS).then(|| ban(founders, rank, &mut rng));
            ban.flatten().unwrap_or((rank, Act::Drift))
        };
        Some((at, HostId(rank), act))
    })
}

/// A moderator anywhere bans a silent member of the server at `rank`, if it has one.
fn ban(founders: &[Server], rank: usize, rng: &mut impl Rng) -> Option<(usize, Act)> {
    let home = &founders[rank];
    let victim = home.members.get(SPEAKERS..)?.choose(rng)?.clone();
    let moderators: Vec<_> = (founders.iter().enumerate())
        .filter_map(|(rank, server)| Some((rank, server.moderators.first()?)))
        .collect();
    let &(rank, moderator) = moderators.choose(rng)?;
    let ban = Act::Ban { moderator: moderator.clone(), victim: victim.clone() };
    (!home.moderators.contains(&victim)).then_some((rank, ban))
}

/// The members who neither speak nor moderate, if the server is a founder.
pub(crate) fn silent_members(server: &Server) -> impl Iterator<Item = &OwnedUserId> {
    server.members.iter().skip(SPEAKERS).filter(|member| !server.moderators.contains(member))
}

fn speakers(server: &Server) -> &[OwnedUserId] {
    &server.members[..server.members.len().min(SPEAKERS)]
}
