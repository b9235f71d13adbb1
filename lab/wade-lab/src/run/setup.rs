//! From a scenario to a federation that is up and silent.

use std::{
    collections::BTreeMap,
    env,
    fs::{self, File},
    net::SocketAddr,
    path::{Path, PathBuf},
    pin::pin,
    process::Command,
    sync::Arc,
    thread,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::{
    runtime::{Builder, Handle, Runtime},
    time::timeout,
};
use wade_lab_check::history::{self, Recorder};
use wade_lab_faults::{DiskModel, Fsync, Host, HostId, HostKind, Machine, Network, Unsynced};
use wade_lab_room::{Authority, Discovery, Form, Layout, Room, StandIns};

use super::{
    Lab, join_figures::JoinFigures, ledger::Ledger, load::Sender, name_server,
    observers::Observers, peer::Peer, sockets::Switched,
};
use crate::{
    aside,
    budget::Budget,
    import::Importer,
    machines::{Machines, Roster},
    node::{Node, Template},
    plan::{Block, Cast, JOINING_USER, Part, Plan, Role, accounts},
    progress::Progress,
    replicated::Replicated,
    scenario::{Kind, Scenario},
};

/// The room's short form, for the checker.
pub(super) const ROOM_FILE: &str = "room.jsonl";

/// What a run is given besides its scenario.
pub(crate) struct Setup {
    pub(crate) wade: PathBuf,
    pub(crate) importer: Importer,
    /// For the history, the reports and the logs.
    pub(crate) out: PathBuf,
    /// For what is removed afterwards.
    pub(crate) data: PathBuf,
    pub(crate) roster: Roster,
    pub(crate) budget: Budget,
    /// Then the checker needs no copy of the room, and nobody cares what the lab itself costs.
    pub(crate) is_for_a_person: bool,
}

pub(crate) async fn set_up(
    scenario: Scenario,
    setup: &Setup,
    machines: &mut Machines,
    block: Block,
) -> Result<Arc<Lab>> {
    let (here, progress) = (setup.roster.this, Progress::new(!setup.is_for_a_person));
    let build = version_of(&setup.wade)?;
    let cast = Cast::new(&scenario, block, setup.roster.addresses.len())?;
    setup.budget.check(&scenario, &cast, here, &setup.data)?;
    let ours = (format!("{scenario:?}"), Authority::generate()?);
    let mut offers = machines.exchange(ours).await?;
    let agreed = offers.iter().all(|(theirs, _)| *theirs == offers[0].0);
    ensure!(agreed, "the machines were given different scenarios or seeds");
    let (_, authority) = offers.swap_remove(0);

    let task = progress.task("Generating the room", None);
    let plan = aside(move || Plan::draw(scenario, cast)).await??;
    drop(task);

    let machine = Machine::new(&setup.data)?;
    let logs = setup.out.join("lab-logs");
    fs::create_dir_all(&logs)?;
    let template = template(&plan, setup, &logs, &authority);
    let nodes = create_nodes(&plan, &template, &machine, here)?;
    let mut replicated = None;
    if let Some(part) = plan.cast.founders().next().filter(|_| plan.scenario.servers.replicated) {
        replicated =
            Some(Replicated::create(part, &template, &machine, &setup.roster, machines).await?);
    }
    let founders: Vec<_> = nodes.values().filter(|node| node.part.role != Role::Joiner).collect();
    let imports = for_each(&progress, "Importing it", founders, async |node| {
        let has_history = plan.scenario.room.history_messages.is_some();
        let form =
            if has_history && node.part.role == Role::Resident { Form::Whole } else { Form::Short };
        let (importer, room) = (setup.importer.clone(), plan.room.clone());
        let (node, machine, runtime) = (node.clone(), machine.clone(), Handle::current());
        aside(move || importer.load(&room, form, &node, &machine, &runtime)).await?
    });
    let (room, path) = (plan.room.clone(), setup.out.join(ROOM_FILE));
    let is_wanted = here == 0 && !setup.is_for_a_person;
    let copy = async { aside(move || if is_wanted { write(&room, &path) } else { Ok(()) }).await? };
    tokio::try_join!(imports, copy)?;
    if let Some(server) = &replicated {
        let _task = progress.task("Moving a resident to the replicated database", None);
        if let Some(node) = nodes.get(&server.part.id) {
            server.move_in(node, &setup.wade, &machine).await?;
        }
        machines.exchange(()).await?;
    }

    let rules = plan.room.spec().version.rules().context("unknown room version")?;
    let ledger = Arc::new(Ledger::new(&plan.cast, rules));
    let join_figures = Arc::new(JoinFigures::new(&plan));
    let listeners = (ledger.clone(), join_figures.clone());
    let history = setup.out.join(history::FILE_NAME);
    let recorder = Recorder::overheard(&history, machines.clock, move |record| {
        listeners.0.overhear(record);
        listeners.1.overhear(record);
    })?;
    let mut network = start_network(&plan, &setup.roster, &machine).await?;
    let look_up = plan.scenario.servers.link_of(Role::StandIn).round_trip;
    name_server::start(&plan.cast, look_up).await?;
    let layout = layout(&plan, &setup.roster, look_up);
    let sockets = Arc::new(Switched(network.switchboard()?));
    let stand_ins = {
        let _threads = stand_ins_runtime()?.enter();
        StandIns::start(&plan.room, &authority, &layout, here, sockets.clone(), recorder.clone())?
    };
    if let Some(server) = &replicated {
        server.start_processes().await?;
    }
    for_each(&progress, "Starting servers", nodes.values().collect(), async |node| {
        node.start().await?;
        node.register_users().await
    })
    .await?;

    Ok(Arc::new(Lab {
        peer: Peer::new(&plan, &authority)?,
        observers: Observers::new(recorder.clone(), ledger.clone(), here),
        sender: Sender::new(recorder.clone(), ledger.clone()),
        arrivals: Default::default(),
        deaths: Default::default(),
        load_over: Default::default(),
        machine: here,
        processes: machine,
        plan,
        nodes,
        stand_ins,
        replicated,
        build,
        network,
        sockets,
        recorder,
        ledger,
        join_figures,
        progress,
    }))
}

fn version_of(wade: &Path) -> Result<String> {
    let output = Command::new(wade).arg("--version").output().with_context(|| {
        format!("cannot run {}: `cargo build --release` makes it", wade.display())
    })?;
    Ok(String::from_utf8_lossy(&output.stdout).trim().to_owned())
}

/// Synced now, since writing it back later would hold up the servers' own syncs.
fn write(room: &Room, path: &Path) -> Result<()> {
    let file = File::create(path)?;
    room.write(Form::Short, &file)?;
    Ok(file.sync_all()?)
}

fn template<'a>(
    plan: &'a Plan,
    setup: &'a Setup,
    logs: &'a Path,
    authority: &'a Authority,
) -> Template<'a> {
    let Plan { scenario, room, .. } = plan;
    let loses_power = scenario.faults.iter().any(|faults| faults.kind == Kind::PowerLoss);
    Template {
        wade: &setup.wade,
        data: &setup.data,
        logs,
        seed: scenario.seed,
        room: room.id().as_str(),
        authority,
        notary: notary(plan).map(|part| &*part.name),
        servers: &scenario.servers,
        disk: DiskModel {
            unsynced: if loses_power { Unsynced::Losable } else { Unsynced::Kept },
            fsync: scenario.servers.fsync.map_or(Fsync::Real, Fsync::Takes),
        },
    }
}

fn notary(plan: &Plan) -> Option<&Part> {
    plan.cast.playing(Role::StandIn).next().filter(|_| plan.scenario.servers.notary)
}

fn create_nodes(
    Plan { cast, room, .. }: &Plan,
    template: &Template,
    machine: &Machine,
    here: usize,
) -> Result<BTreeMap<HostId, Arc<Node>>> {
    let create = |part: &Part| {
        let users =
            room.servers().get(part.id.0).map_or_else(|| vec![JOINING_USER.into()], accounts);
        Ok((part.id, Arc::new(Node::create(machine, template, part, users)?)))
    };
    cast.real_on(here).map(create).collect()
}

/// Works on as many servers at once as there are cores.
async fn for_each(
    progress: &Progress,
    name: &str,
    nodes: Vec<&Arc<Node>>,
    work: impl AsyncFn(&Arc<Node>) -> Result<()>,
) -> Result<()> {
    let task = progress.task(name, Some(nodes.len()));
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let done = stream::iter(&nodes).map(|node| work(node)).buffer_unordered(cores);
    let mut done = pin!(done.map_ok(|()| task.advance()).try_collect());
    loop {
        if let Ok(outcome) = timeout(Duration::from_secs(1), &mut done).await {
            return outcome;
        }
        task.show(nodes.last().map(|node| node.last_words()).unwrap_or_default());
    }
}

async fn start_network(plan: &Plan, roster: &Roster, machine: &Machine) -> Result<Network> {
    let host = |part: &Part| Host {
        dial: part.dialled_address(),
        listen: part.listening_address(),
        kind: match part.role.is_real() {
            true => HostKind::Real,
            false if notary(plan).is_some_and(|notary| notary.id == part.id) => HostKind::Notary,
            false => HostKind::StandIn,
        },
        link: plan.scenario.servers.link_of(part.role),
        machine: part.machine,
    };
    let several = roster.addresses.iter().filter(|_| roster.addresses.len() > 1);
    let plan = wade_lab_faults::Plan {
        hosts: plan.cast.all().map(host).collect(),
        machines: several.map(|&ip| SocketAddr::new(ip, roster.port + 1)).collect(),
    };
    let lab = env::current_exe()?;
    let relay = || {
        let mut relay = Command::new(&lab);
        relay.arg("relay");
        relay
    };
    Ok(Network::start(machine, plan, roster.this, relay).await?)
}

/// One shard on each machine.
fn layout(Plan { cast, scenario, .. }: &Plan, roster: &Roster, look_up: Duration) -> Layout {
    let mut shards = vec![BTreeMap::new(); roster.addresses.len()];
    for part in cast.all().filter(|part| !part.role.is_real()) {
        shards[part.machine].insert(part.name.clone(), part.listening_address().into());
    }
    let named = || cast.all().filter(|part| part.name_server().is_some());
    let addresses = named().map(|part| (part.name.clone(), part.dialled_address().into()));
    let newcomers = named().filter(|part| part.role == Role::Joiner).map(|part| part.name.clone());
    let discovery = Discovery { servers: newcomers.collect(), look_up };
    let hosts = cast.founders().take(scenario.load.gossip_hosts).map(|part| part.name.clone());
    Layout { shards, addresses: addresses.collect(), discovery, gossip_hosts: hosts.collect() }
}

/// While one stand-in lists a large room's state, every other that has an event for their shared copy
/// blocks its thread. On the clients' threads that would count against the servers.
fn stand_ins_runtime() -> Result<&'static Runtime> {
    // It lasts as long as the process, since no runtime may be dropped from within another.
    Ok(Box::leak(Box::new(Builder::new_multi_thread().worker_threads(2).enable_all().build()?)))
}
