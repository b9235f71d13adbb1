//! The main job, to be watched: a cold server joins the Riverbend room, and stays up for a person.

mod stopwatch;

use std::{env, net::Ipv4Addr};

use anyhow::{Context, Result, anyhow};
use clap::Args;
use rand::distr::{Alphanumeric, SampleString};
use wade_lab_check::history;
use wade_lab_room::Traffic;

use self::stopwatch::Splits;
use crate::{
    LocalArgs, interruption,
    machines::{Machines, Roster},
    on_site,
    plan::Role,
    run::{self, Lab},
    scenario::Scenario,
    site,
};

const SCENARIO: &str = include_str!("../../../../scenarios/demo.toml");
const GUEST: &str = "you";
/// Slow enough to read.
const CHATTER: Traffic = Traffic { per_s: 0.3, churn_share: 0.1, ..Traffic::SILENCE };

#[derive(Args)]
pub(crate) struct DemoArgs {
    /// Stop after printing the figures
    #[arg(long)]
    exit: bool,
    /// The room's size in servers, each with 75 members on average [default: 2400]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(10..))]
    servers: Option<u16>,
    /// Messages a second. The room's peak is 300 [default: 30]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    rate: Option<u16>,
    #[command(flatten)]
    local: LocalArgs,
}

pub(crate) fn demo(args: DemoArgs) -> Result<u8> {
    let mut scenario = Scenario::parse("demo", SCENARIO, None)?;
    let rate = args.rate.map_or(scenario.load.stand_in_messages, f64::from);
    scenario.load.stand_in_messages = rate;
    scenario.room.servers = args.servers.map_or(scenario.room.servers, usize::from);
    let out = env::current_exe()?.with_file_name("demo");
    let roster = Roster { addresses: vec![Ipv4Addr::LOCALHOST.into()], this: 0, port: 0 };
    on_site(args.local, out, roster, async |setup| {
        let mut machines = Machines::gather(&setup.roster).await?;
        let (block, _claim) = site::claim_block(&mut machines).await?;
        let lab = run::set_up(scenario, setup, &mut machines, block).await?;
        let room = lab.plan.room.spec();
        println!(
            "\nA cold server joins {} members on {} servers, who send {rate} messages a second.",
            room.members,
            room.servers.len(),
        );
        run::rehearse(&lab, &mut machines).await?;
        println!("\n{}", Splits::read(&setup.out.join(history::FILE_NAME))?);
        if !args.exit {
            welcome(&lab).await?;
            interruption().await?;
        }
        Ok(0)
    })
}

async fn welcome(lab: &Lab) -> Result<()> {
    let mut nodes = lab.nodes.values();
    let founder = nodes.next().context("nobody founded the room")?.first_user();
    let alias = lab.plan.room.spec().alias();
    founder.publish(&alias).await.map_err(|failure| anyhow!("cannot add {alias}: {failure}"))?;
    let node = nodes.find(|node| node.part.role == Role::Joiner).context("nobody joined")?;
    let password = Alphanumeric.sample_string(&mut rand::rng(), 12);
    let user = node.register(GUEST, Some(&password)).await?;
    user.join(&[]).await.map_err(|failure| anyhow!("{} cannot join: {failure}", user.id))?;
    lab.stand_ins.set_traffic(CHATTER);
    println!(
        "The server that joined stays up until Ctrl-C. Point any Matrix client at it:\n\n  \
         homeserver  http://{}\n  user        {GUEST}\n  password    {password}\n  \
         room        {alias}\n",
        node.part.client_address(),
    );
    Ok(())
}
