//! The main job, to be watched: a cold server joins the Riverbend room, and stays up for a person.

use std::{env, net::Ipv4Addr};

use anyhow::{Context, Result, anyhow, ensure};
use clap::Args;
use rand::distr::{Alphanumeric, SampleString};
use tokio::task::spawn_blocking;
use wade_lab_room::Traffic;

use crate::{
    LocalArgs, check, interruption,
    machines::{Machines, Roster},
    on_site,
    plan::Role,
    run::{self, Lab},
    scenario::Scenario,
    site,
};

const SCENARIO: &str = include_str!("../../../scenarios/demo.toml");
const GUEST: &str = "you";
/// Slow enough to read.
const CHATTER: Traffic = Traffic { per_s: 0.3, churn_share: 0.1 };

#[derive(Args)]
pub(crate) struct DemoArgs {
    /// Stop after printing the figures
    #[arg(long)]
    exit: bool,
    /// The room's size in servers, each with 75 members on average [default: 2400]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(10..))]
    servers: Option<u16>,
    #[command(flatten)]
    local: LocalArgs,
}

/// Succeeds if the join did. A promise that a slow machine broke is printed, and is no failure here.
pub(crate) fn demo(args: DemoArgs) -> Result<u8> {
    let mut scenario = Scenario::parse("demo", SCENARIO)?;
    if let Some(servers) = args.servers {
        scenario.scale_to(servers.into());
    }
    let out = env::current_exe()?.with_file_name("demo");
    let roster = Roster { addresses: vec![Ipv4Addr::LOCALHOST.into()], this: 0, port: 0 };
    on_site(args.local, out, roster, async |setup| {
        let mut machines = Machines::gather(&setup.roster).await?;
        let (block, _claim) = site::claim_block(&mut machines).await?;
        let lab = run::set_up(scenario, setup, &mut machines, block).await?;
        run::conduct(&lab, &mut machines).await?;
        let out = setup.out.clone();
        let report = spawn_blocking(move || check(&out)).await??;
        ensure!(report.speak_ms.is_some(), "the newcomer never got to speak");
        if !args.exit {
            welcome(&lab).await?;
            interruption().await?;
        }
        Ok(0)
    })
}

async fn welcome(lab: &Lab) -> Result<()> {
    let mut nodes = lab.nodes.values();
    let node = nodes.find(|node| node.part.role == Role::Joiner).context("nobody joined")?;
    let password = Alphanumeric.sample_string(&mut rand::rng(), 12);
    let user = node.register(GUEST, Some(&password)).await?;
    user.join(&[]).await.map_err(|failure| anyhow!("{} cannot join: {failure}", user.id))?;
    lab.stand_ins.set_traffic(CHATTER);
    println!(
        "\nThe server that joined stays up until Ctrl-C. Point any Matrix client at it:\n\n  \
         homeserver  http://{}\n  user        {GUEST}\n  password    {password}\n",
        node.part.client_address(),
    );
    Ok(())
}
