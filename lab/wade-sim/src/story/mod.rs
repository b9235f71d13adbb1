//! What happens in one seed.
//!
//! A room is founded. For a minute [`people`] come, speak, quarrel and go while [`faults`] strike,
//! and a [`follower`] watches each one's sync. Then all is healed, nobody says another word, and an
//! hour later comes the [`audit`]. A seed may also have [`twist`]s, some of which bring in a [`rogue`].

mod absence;
mod audit;
mod faults;
mod follower;
mod founding;
mod people;
mod rogue;
mod twist;
mod world;

use std::{collections::BTreeSet, path::Path, time::Duration};

use anyhow::Result;
use futures_util::future::try_join_all;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tokio::time::sleep;

use self::world::World;
pub(crate) use self::{
    faults::Sabotage,
    twist::{Twist, Twists},
};
use crate::{kernel, outcome::Outcome};

/// For how long people act and faults begin.
const STORM: Duration = Duration::from_mins(1);
/// What `join` allows for full state.
const RESYNC: Duration = Duration::from_mins(10);
/// `saved` and `converge` name no time.
const SILENCE: Duration = Duration::from_hours(1);

pub(crate) async fn play<T>(
    seed: u64,
    twists: BTreeSet<Twist>,
    sabotage: Option<Sabotage>,
    folder: &Path,
    finish: fn(&Outcome) -> !,
) -> Result<T> {
    // Each part draws from a generator of its own, so a change to the server leaves the plot alone.
    let mut rng = StdRng::seed_from_u64(seed);
    let mut world = World::start(twists.clone(), &mut rng, folder).await?;
    founding::found_room(&mut world, &mut rng).await?;
    let followers = world.people.iter().map(|person| follower::follow(&world, person, rng.fork()));
    let followers = try_join_all(followers.collect::<Vec<_>>());
    let verdict = tokio::select! {
        verdict = followers => verdict.map(drop),
        verdict = plot(&world, sabotage, rng) => verdict,
    };
    let failure = verdict.err().map(|error| format!("{error:#} {twists:?}"));
    twists.iter().for_each(|twist| world.count(&format!("seeds with the twist: {twist:?}")));
    for liar in world.servers.iter().flat_map(|server| &server.liar) {
        world.count_many("lies told", liar.lies_told());
    }
    for extension in world.network.extensions_used() {
        world.count(&format!("seeds that used the extension: {extension}"));
    }
    finish(&Outcome { failure, trace: world.network.trace(), tally: world.tally.take() })
}

async fn plot(world: &World, sabotage: Option<Sabotage>, mut rng: StdRng) -> Result<()> {
    kernel::set_hiccups(*[0.0, 0.002, 0.02].choose(&mut rng).expect("there are three"));
    storm(world, &mut rng, |rng| faults::strike(world, sabotage, rng)).await?;
    if world.has(Twist::Absence) {
        sleep(a_while(RESYNC, &mut rng)).await;
        tracing::info!("the second storm begins");
        storm(world, &mut rng, |rng| absence::play(world, rng)).await?;
    }
    kernel::set_hiccups(0.0);
    tracing::info!("all is healed");

    sleep(RESYNC).await;
    let not_shown = audit::rooms_are_full(world)?;
    people::regain_accounts(world).await?;
    sleep(SILENCE - RESYNC).await;
    tracing::info!("the audit begins");
    audit::all(world, &not_shown).await
}

/// People and any rogue act for [`STORM`], and this returns once the `faults` have passed too.
async fn storm<F: Future<Output = Result<()>>>(
    world: &World,
    rng: &mut StdRng,
    faults: impl FnOnce(StdRng) -> F,
) -> Result<()> {
    world.storm_ends.set(kernel::now() + STORM);
    let pace = Duration::from_secs(rng.random_range(5..15));
    let lives = world.people.iter().map(|person| people::live(world, person, pace, rng.fork()));
    let lives = try_join_all(lives.collect::<Vec<_>>());
    let (faults, rogues_rng) = (faults(rng.fork()), rng.fork());
    let rogue = try_join_all(world.rogue.as_ref().map(|rogue| rogue.act(world, rogues_rng)));
    tokio::try_join!(lives, faults, rogue).map(drop)
}

/// A time up to `longest`, and often far shorter: races need things to happen close together.
fn a_while(longest: Duration, rng: &mut StdRng) -> Duration {
    longest.mul_f64(rng.random::<f64>().powi(3))
}
