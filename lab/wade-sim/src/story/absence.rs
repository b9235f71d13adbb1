//! A second storm, which one member's server misses much of, and then comes back to.
//!
//! The others go on as before, so its user may be banned meanwhile, and a hostile member may lie to it. The
//! [audit](super::audit) holds it to every promise. Here it is held only to the time that a return may take.

use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IteratorRandom};
use tokio::time::{sleep, timeout};

use super::{
    STORM, Twist, a_while,
    faults::{Fault, Strike},
    people::{Person, Role},
    world::World,
};
use crate::{client::escape, server::Manner};

const WAYS_TO_GO: [Fault; 5] =
    [Fault::Crash, Fault::PowerCut, Fault::Pause, Fault::Partition, Fault::OldDisk];
/// More than two transactions hold.
const MOST_MISSED: usize = 120;
/// From its return until its user has read a new message and sent one.
const RETURN_LIMIT: Duration = Duration::from_secs(10);
const POLL_EVERY: Duration = Duration::from_millis(500);

/// Returns once the server is back for good.
pub(super) async fn play(world: &World, mut rng: StdRng) -> Result<()> {
    let members = || world.living().filter(|it| it.picture.borrow().is_joined);
    let witnesses = world.witnesses();
    let speaker =
        members().find(|it| it.role != Role::Drifter && witnesses.contains(&it.client.host));
    let Some(speaker) = speaker else { return Ok(()) };
    let others = members().filter(|it| it.client.host != speaker.client.host);
    let Some(absentee) = others.choose(&mut rng) else { return Ok(()) };
    let (server, was_full) = (world.home_of(absentee), !absentee.picture.borrow().is_partial);
    let strike = |fault, length, rng: &mut StdRng| {
        Strike { world, server, length, rng: rng.fork() }.apply(fault)
    };

    let away = STORM.mul_f64(rng.random_range(0.3..0.8));
    let is_filling_slow = rng.random();
    let filling = if is_filling_slow { STORM.mul_f64(rng.random()) } else { Duration::ZERO };
    let missed = rng.random_range(1..=MOST_MISSED);
    let gone = strike(WAYS_TO_GO[rng.random_range(..WAYS_TO_GO.len())], away, &mut rng);
    let slow = strike(Fault::SlowBacklog, away + filling, &mut rng);
    let chatter = async {
        for _ in 0..missed {
            sleep(away / (missed + 1) as u32).await;
            speaker.remark(world).await.ok();
        }
        Ok(())
    };
    let back = async {
        gone.await?;
        world.count("absences");
        if !is_filling_slow {
            return check_return(world, speaker, absentee, was_full).await;
        } else if rng.random() {
            sleep(filling.mul_f64(rng.random())).await;
            let fault =
                [Fault::Crash, Fault::CrashInCommit, Fault::OldDisk][rng.random_range(..3_usize)];
            strike(fault, a_while(STORM / 4, &mut rng), &mut rng).await?;
        }
        Ok(())
    };
    tokio::try_join!(back, slow, chatter).map(drop)
}

/// A user of Wade whom nobody removes reads and speaks at once. One whose server has lost a disk waits
/// for every peer (ruling 13), and an invented parent holds up a room that is not open.
async fn check_return(
    world: &World,
    speaker: &Person,
    absentee: &Person,
    was_full: bool,
) -> Result<()> {
    let (server, me) = (world.home_of(absentee), &absentee.client);
    let is_promised = was_full
        && absentee.role != Role::Drifter
        && server.manner == Manner::Wade
        && server.losses.borrow().is_empty()
        && ![Twist::JoinRules, Twist::InventedParents].into_iter().any(|it| world.has(it));
    let (true, Ok(news)) = (is_promised, speaker.remark(world).await) else { return Ok(()) };
    let converse = async {
        while me.get(&world.path(&format!("event/{}", escape(&news)))).await.is_err() {
            sleep(POLL_EVERY).await;
        }
        absentee.remark(world).await
    };
    let late =
        |_| anyhow!("return: {} has not read {news} and answered in {RETURN_LIMIT:?}", me.id);
    let answer = timeout(RETURN_LIMIT, converse).await.map_err(late)?;
    ensure!(answer.is_ok(), "return: {} cannot speak: {answer:?}", me.id);
    world.count("returns timed");
    Ok(())
}
