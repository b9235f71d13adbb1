//! Faults that strike whichever part of the replicated server is in charge.
//!
//! Every machine looks for the victim at the planned time, and the one that has it strikes. For the
//! checker the whole server is down from then until it saves something again.

use std::{
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use tokio::{task::spawn_blocking, time::sleep};
use wade_lab_check::history::{Fault, FaultKind};

use super::{Lab, faults::begin};
use crate::{
    client::User,
    machines::Machines,
    plan::{Blow, Loss, Stroke},
    replicated::{Replicated, wait_until},
};

/// `None` if the victim is on another machine.
pub(super) async fn strike(lab: &Lab, loss: Loss, lasting: Duration) -> Option<Fault> {
    let server = lab.replicated.as_ref()?;
    let outcome = match loss {
        Loss::Primary => lose_primary(lab, server, lasting).await,
        Loss::Active(how) => lose_active(lab, server, how, lasting).await,
    };
    let fault = outcome.unwrap_or_else(|error| {
        lab.progress.warn(format!("{loss:?} failed: {error:#}"));
        Some(begin(lab, FaultKind::Failover, &[server.part.id]))
    })?;
    server.struck.fetch_add(1, Relaxed);
    fault.evidence.iter().for_each(|evidence| lab.progress.note(evidence.clone()));
    Some(fault)
}

async fn lose_active(
    lab: &Lab,
    server: &Replicated,
    how: Stroke,
    lasting: Duration,
) -> Result<Option<Fault>> {
    let active = server.active().await;
    let Some(victim) = server.processes.iter().find(|it| Some(it.address()) == active) else {
        return Ok(None);
    };
    let (mut wade, mut proxy) = (victim.wade.lock().await, victim.proxy.lock().await);
    // Its peak of memory is read now, so that nothing slow lies between the time and the signal.
    wade.sample()?;
    let fault = begin(lab, FaultKind::Failover, &[server.part.id]);
    let what = match how {
        Stroke::Kill => wade.kill().await.map(|()| "killed"),
        Stroke::Pause => wade.pause().await.map(|()| "paused"),
        Stroke::CutOff => proxy.pause().await.map(|()| "cut off from the database"),
    }?;
    let undo = async {
        sleep(lasting).await;
        Ok(match how {
            Stroke::Kill => wade.start(),
            Stroke::Pause => wade.resume(),
            Stroke::CutOff => proxy.resume(),
        }?)
    };
    let (fault, ()) = tokio::try_join!(until_it_saves(lab, server, fault), undo)?;
    let successor = server.active().await;
    ensure!(successor != active, "the active process was {what}, and is still the active one");
    let evidence = format!("{}, the active process was {what}. {}", at(&fault), outage(&fault));
    Ok(Some(Fault { evidence: Some(evidence), ..fault }))
}

/// After `lasting`, a node with an empty disk takes the primary's place.
async fn lose_primary(lab: &Lab, server: &Replicated, lasting: Duration) -> Result<Option<Fault>> {
    let (primary, mut victim) = (server.primary().await, None);
    for node in &server.database_nodes {
        victim = victim.or(Some(node.lock().await).filter(|it| Some(it.address()) == primary));
    }
    let Some(mut victim) = victim else { return Ok(None) };
    // `Failover` is for a lost process, whose times the report gives by themselves.
    let (fault, began) = (begin(lab, FaultKind::Kill, &[server.part.id]), Instant::now());
    spawn_blocking(victim.destroy()).await?;
    let replace = async {
        sleep(lasting).await;
        victim.start()
    };
    let promote = async {
        let has_successor =
            || async { server.primary().await.is_some_and(|it| Some(it) != primary) };
        wait_until("a replica is promoted", has_successor).await.map(|()| began.elapsed())
    };
    let (fault, promoted, ()) =
        tokio::try_join!(until_it_saves(lab, server, fault), promote, replace)?;
    let evidence = format!(
        "{}, the database's primary was destroyed with its disk. A replica was promoted after \
         {promoted:.2?}. {}",
        at(&fault),
        outage(&fault)
    );
    Ok(Some(Fault { evidence: Some(evidence), ..fault }))
}

/// A new account shows that the load balancer, a process and the database all work.
async fn until_it_saves(lab: &Lab, server: &Replicated, fault: Fault) -> Result<Fault> {
    let room = lab.plan.room.id().as_str();
    let saves = || async {
        let name = format!("probe{}", lab.recorder.now().0);
        User::register(&server.http, &name, room).await.is_ok()
    };
    wait_until("the server saves again", saves).await?;
    Ok(Fault { until: Some(lab.recorder.now()), ..fault })
}

fn at(fault: &Fault) -> String {
    format!("At {}", fault.from)
}

fn outage(fault: &Fault) -> String {
    let outage = fault.until.unwrap_or(fault.from).since(fault.from);
    format!("The server saved again after {outage:.2?}.")
}

/// Fails if a process has died by itself, or if a fault found no victim on any machine.
pub(super) async fn account(lab: &Lab, machines: &mut Machines) -> Result<()> {
    let Some(server) = &lab.replicated else { return Ok(()) };
    let struck: usize = machines.exchange(server.struck.load(Relaxed)).await?.iter().sum();
    let planned = lab.plan.faults.iter().filter(|it| matches!(it.blow, Blow::Lose(_))).count();
    ensure!(struck == planned, "{struck} of {planned} faults found a victim; are they too close?");
    server.account().await?.into_iter().for_each(|sentence| lab.progress.note(sentence));
    Ok(())
}
