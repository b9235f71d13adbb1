//! The main job, to be tried: a person joins the Riverbend room from a cold server.

mod page;
mod stopwatch;

use std::{
    env,
    net::{Ipv4Addr, TcpListener},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, anyhow};
use clap::Args;
use futures_util::future::select_all;
use rand::distr::{Alphanumeric, SampleString};
use wade_lab_check::history;

use self::{
    page::{Scene, Seat},
    stopwatch::Splits,
};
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

#[derive(Args)]
pub(crate) struct DemoArgs {
    /// Join without a page, print the figures and stop
    #[arg(long)]
    exit: bool,
    /// The room's size in servers, each with 75 members on average [default: 2400]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(10..))]
    servers: Option<u16>,
    /// Messages a second. The room's peak is 300 [default: 30]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    rate: Option<u16>,
    /// The page's port
    #[arg(long, default_value_t = 8800)]
    port: u16,
    /// For the logs, the servers' data and the imported room [default: `demo` beside this program]
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    #[command(flatten)]
    local: LocalArgs,
}

pub(crate) fn demo(mut args: DemoArgs) -> Result<u8> {
    let listener = (!args.exit).then(|| page::listen(args.port)).transpose()?;
    let mut scenario = Scenario::parse("demo", SCENARIO, None)?;
    scenario.load.stand_in_messages = args.rate.map_or(scenario.load.stand_in_messages, f64::from);
    scenario.room.servers = args.servers.map_or(scenario.room.servers, usize::from);
    let out = args.out.unwrap_or(env::current_exe()?.with_file_name("demo"));
    args.local.cache.get_or_insert_with(|| out.join("cache"));
    let roster = Roster { addresses: vec![Ipv4Addr::LOCALHOST.into()], this: 0, port: 0 };
    on_site(args.local, out, roster, async |setup| {
        setup.is_for_a_person = listener.is_some();
        let mut machines = Machines::gather(&setup.roster).await?;
        let (block, _claim) = site::claim_block(&mut machines).await?;
        let lab = run::set_up(scenario, setup, &mut machines, block).await?;
        let show = async {
            match listener {
                Some(listener) => let_a_person_join(&lab, listener).await,
                None => join_and_print_figures(&lab, &mut machines, &setup.out).await,
            }
        };
        tokio::select! {
            biased;
            outcome = show => outcome.map(|()| 0),
            (death, ..) = select_all(lab.nodes.values().map(|node| Box::pin(node.death()))) => Err(death),
        }
    })
}

async fn join_and_print_figures(lab: &Arc<Lab>, machines: &mut Machines, out: &Path) -> Result<()> {
    let room = lab.plan.room.spec();
    println!(
        "\nA cold server joins {} members on {} servers, who send {} messages a second.",
        room.members,
        room.servers.len(),
        lab.plan.scenario.load.stand_in_messages,
    );
    run::rehearse(lab, machines).await?;
    println!("\n{}", Splits::read(&out.join(history::FILE_NAME))?);
    Ok(())
}

async fn let_a_person_join(lab: &Arc<Lab>, listener: TcpListener) -> Result<()> {
    run::stop_recording(lab)?;
    let scene = set_the_scene(lab).await?;
    let Scene { alias, password, home, .. } = &scene;
    println!(
        "\nOpen this page, and press Join:\n\n  http://{}\n\n\
         Or use Element, or any other Matrix client:\n\n  \
         homeserver  {}\n  user        {GUEST}\n  password    {password}\n  room        {alias}\n\n\
         Ctrl-C stops the demo.",
        listener.local_addr()?,
        home.url(),
    );
    tokio::select! {
        biased;
        outcome = interruption() => outcome,
        outcome = page::serve(listener, scene, lab.clone()) => outcome,
    }
}

/// Gives the room its alias, and the person an account on the cold server.
async fn set_the_scene(lab: &Lab) -> Result<Scene> {
    let playing = |role| {
        let node = lab.nodes.values().find(|node| node.part.role == role);
        node.with_context(|| format!("the demo's scenario has no {role:?}"))
    };
    let (room, resident) = (lab.plan.room.spec(), playing(Role::Resident)?);
    let (alias, password) = (room.alias(), Alphanumeric.sample_string(&mut rand::rng(), 12));
    let published = resident.first_user().publish(&alias).await;
    published.map_err(|failure| anyhow!("cannot add {alias}: {failure}"))?;
    Ok(Scene {
        room_id: lab.plan.room.id().to_string(),
        members: room.members,
        servers: room.servers.len(),
        messages_per_s: lab.plan.scenario.load.stand_in_messages,
        resident: resident.name(),
        home: Seat::of(playing(Role::Joiner)?.register_admin(GUEST, &password).await?),
        witness: Seat::of(playing(Role::Founder)?.first_user()),
        alias,
        password,
    })
}
