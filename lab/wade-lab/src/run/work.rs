//! Samples what joiners and residents are busy with, finely enough to take a join's first second apart.

use std::{collections::HashMap, time::Duration};

use tokio::time::{MissedTickBehavior, interval};
use wade_lab_check::history::Work;

use super::{Lab, joiner::Step, meter::Starvation};
use crate::plan::Role;

const PERIOD: Duration = Duration::from_millis(100);

pub(super) async fn sample(lab: &Lab) {
    if lab.plan.joins.is_empty() {
        return;
    }
    let mut ticks = interval(PERIOD);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut starvation = HashMap::<_, Starvation>::new();
    loop {
        ticks.tick().await;
        let arrivals = lab.arrivals.all().into_iter();
        let joiners = arrivals.filter(|(_, it)| it.step < Step::Full).map(|(host, _)| host);
        let residents = lab.plan.cast.real_on(lab.machine).filter(|it| it.role == Role::Resident);
        for host in joiners.chain(residents.map(|it| it.id)) {
            let Some(node) = lab.nodes.get(&host) else { continue };
            let Ok(mut process) = node.process.try_lock() else { continue };
            let Ok(used) = process.sample() else { continue };
            let traffic = lab.network.traffic(host);
            let starvation = starvation.entry(host).or_default();
            starvation.update(process.waits_for_a_core());
            lab.recorder.record(Work {
                server: node.name(),
                at: lab.recorder.now(),
                cpu_us: used.cpu.as_micros() as u64,
                runnable_us: starvation.total.as_micros() as u64,
                fsync_us: process.time_in_fsync().as_micros() as u64,
                sent_bytes: traffic.sent_bytes,
                received_bytes: traffic.received_bytes,
            });
        }
    }
}
