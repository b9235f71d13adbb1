//! One run, stage by stage: set-up, load, settling and the audit.

mod audit;
mod crowd;
mod facts;
mod failover;
mod faults;
mod first_screen;
mod interim;
mod join_figures;
mod joiner;
mod ledger;
mod level;
mod load;
mod meter;
mod name_server;
mod observers;
mod peer;
mod plain_failure;
mod retention;
mod retry;
mod scroll;
mod setup;
mod side_room;
mod sockets;
mod stages;
mod starving;
mod untold;
mod upsets;
mod work;

use std::{collections::BTreeMap, sync::Arc};

use anyhow::Result;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;
use wade_lab_check::history::{Phase, Recorder, Stage, Time};
use wade_lab_faults::{HostId, Machine, Network};
use wade_lab_room::StandIns;

use self::{
    crowd::Crowd, join_figures::JoinFigures, joiner::Arrivals, ledger::Ledger, load::Sender,
    observers::Observers, peer::Peer, side_room::SideRoom, sockets::Switched,
};
pub(crate) use self::{
    plain_failure::PlainFailure,
    setup::{Setup, set_up},
};
use crate::{
    machines::Machines, node::Node, plan::Plan, progress::Progress, replicated::Replicated,
};

/// This machine's share of a running federation. Dropping it ends every process.
pub(crate) struct Lab {
    pub(crate) plan: Plan,
    pub(crate) nodes: BTreeMap<HostId, Arc<Node>>,
    pub(crate) stand_ins: StandIns,
    replicated: Option<Replicated>,
    /// Its number in the roster.
    machine: usize,
    processes: Machine,
    build: String,
    network: Network,
    sockets: Arc<Switched>,
    peer: Peer,
    recorder: Recorder,
    ledger: Arc<Ledger>,
    join_figures: Arc<JoinFigures>,
    observers: Observers,
    sender: Sender,
    arrivals: Arrivals,
    /// How each server here has died that no fault killed.
    deaths: Mutex<Vec<String>>,
    load_over: CancellationToken,
    progress: Progress,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Ending {
    AsPlanned,
    /// Or sooner, with a [`PlainFailure`].
    AtAPlainFailure,
}

/// Plays the scenario. Afterwards the history is complete, and the servers are still up.
pub(crate) async fn conduct(lab: &Arc<Lab>, machines: &mut Machines, ending: Ending) -> Result<()> {
    facts::record_cast(lab, machines);
    let mut background = JoinSet::new();
    background.spawn(meter::sample(lab.clone()));
    background.spawn(retention::check_in_time(lab.clone()));

    let crowd = Crowd::gather(lab).await?;
    let side_room = SideRoom::open(lab, machines).await?.play(lab);
    let overhead = meter::Overhead::begin(lab);
    let mut teller = join_figures::Teller::new(lab);
    let load = stages::load(lab, machines, ending).await;
    let overhead = overhead.end(lab);
    // Every machine finds a plain failure at the same step, so they can still compare notes.
    if load.as_ref().err().is_none_or(anyhow::Error::is::<PlainFailure>) {
        teller.tell(machines).await?;
    }
    let senders = load?;
    let unseen = stages::settle(lab, machines, senders).await?;
    interim::wait(lab, machines).await?;
    teller.tell(machines).await?;
    untold::record(lab).await;

    drop(side_room);
    crowd.dismiss().await;
    lab.observers.dismiss_all();
    machines.exchange(()).await?;
    lab.enter(Stage::Audit);
    audit::audit(lab, machines, &unseen).await?;
    background.shutdown().await;

    failover::account(lab, machines).await?;
    facts::record_run(lab, machines, overhead).await?;
    lab.enter(Stage::End);
    Ok(lab.recorder.finish()?)
}

/// Plays the scenario for its timings alone. Without an audit, its history cannot be judged.
pub(crate) async fn rehearse(lab: &Arc<Lab>, machines: &mut Machines) -> Result<()> {
    let senders = stages::load(lab, machines, Ending::AsPlanned).await?;
    stages::settle(lab, machines, senders).await?;
    lab.observers.dismiss_all();
    Ok(lab.recorder.finish()?)
}

/// For a person to play in: nothing from now on goes into the history.
pub(crate) fn stop_recording(lab: &Lab) -> Result<()> {
    Ok(lab.recorder.finish()?)
}

impl Drop for Lab {
    fn drop(&mut self) {
        // If this fails, each process still ends as it is dropped.
        let _ = self.processes.kill_all();
    }
}

impl Lab {
    /// What is true of the whole run is recorded by its leader alone.
    fn leads(&self) -> bool {
        self.machine == 0
    }

    /// Whether every server can afford a second client, which asks for all members.
    fn room_is_small(&self) -> bool {
        self.plan.room.spec().members <= 5_000
    }

    /// The real servers here that have not been destroyed.
    fn survivors(&self) -> impl Iterator<Item = &Arc<Node>> {
        self.nodes.values().filter(|node| !node.gone.is_cancelled())
    }

    fn everybody_but(&self, host: HostId) -> Vec<HostId> {
        self.plan.cast.all().map(|part| part.id).filter(|&other| other != host).collect()
    }

    fn enter(&self, stage: Stage) {
        if self.leads() {
            self.recorder.record(Phase { at: self.recorder.now(), stage });
        }
    }

    /// Waits for a time in the schedule, and records it if the lab is late for that.
    ///
    /// A timer takes a turn of the scheduler even for a time that has passed, and on a busy machine
    /// a schedule that had fallen behind would then never catch up.
    async fn sleep_until(&self, time: Time) {
        let wait = time.since(self.recorder.now());
        if !wait.is_zero() {
            tokio::time::sleep(wait).await;
        }
        self.recorder.on_schedule(time);
    }
}
