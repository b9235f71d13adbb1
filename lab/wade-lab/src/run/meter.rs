//! Samples what the servers use, and notices those that die by themselves.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashMap, HashSet},
    ffi::OsString,
    fs,
    sync::Arc,
    time::{Duration, Instant},
};

use tokio::time::sleep;
use wade_lab_check::history::{Time, Upload, Usage};
use wade_lab_faults::{HostId, Lag, Status, folder_bytes};

use super::{
    Lab,
    joiner::{Arrival, Step},
    work,
};
use crate::plan::Role;

/// In one task, so that neither finds a process locked by the other.
pub(super) async fn sample(lab: Arc<Lab>) {
    tokio::join!(sample_usage(&lab), work::sample(&lab));
}

async fn sample_usage(lab: &Lab) {
    let mut seconds = tokio::time::interval(Duration::from_secs(1));
    seconds.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    let (mut mourned, mut starvation) = (HashSet::new(), HashMap::<_, Starvation>::new());
    // It takes a read for each thread, so it is measured only where waits are judged.
    let judges_waits = lab.plan.scenario.aims.no_waits;
    loop {
        seconds.tick().await;
        for (&host, node) in &lab.nodes {
            // It is being started or stopped. The counters are totals, so nothing is lost.
            let Ok(mut process) = node.process.try_lock() else { continue };
            let Ok(used) = process.sample() else { continue };
            let traffic = lab.network.traffic(host);
            let starvation = starvation.entry(host).or_default();
            if judges_waits {
                starvation.update(process.waits_for_a_core());
            }
            lab.recorder.record(Usage {
                server: node.name(),
                at: lab.recorder.now(),
                cpu_us: used.cpu.as_micros() as u64,
                runnable_us: starvation.total.as_micros() as u64,
                peak_rss_bytes: used.peak_rss_bytes,
                private_bytes: Some(used.private_bytes),
                sent_bytes: Some(traffic.sent_bytes),
                received_bytes: Some(traffic.received_bytes),
                disk_bytes: Some(folder_bytes(&node.data_dir)),
            });
            let death = match process.status() {
                Ok(Status::Crashed(exit)) => format!("crashed with {exit}"),
                Ok(Status::OutOfMemory) => "was killed for outgrowing its memory".into(),
                _ => continue,
            };
            if mourned.insert(host) {
                lab.progress.warn(format!("{} {death}: see {}", node.name(), node.log.display()));
                lab.deaths.lock().push(format!("{} {death}", node.name()));
            }
        }
    }
}

/// How long a server has been kept from running: between two samples, its worst-served thread's wait.
#[derive(Default)]
pub(super) struct Starvation {
    pub(super) total: Duration,
    by_thread: HashMap<OsString, Duration>,
}

impl Starvation {
    pub(super) fn update(&mut self, now: HashMap<OsString, Duration>) {
        let before = |thread| self.by_thread.get(thread).copied().unwrap_or_default();
        let waits = now.iter().map(|(thread, wait)| wait.saturating_sub(before(thread)));
        self.total += waits.max().unwrap_or_default();
        self.by_thread = now;
    }
}

/// Waits until `at`, and ranks the real servers here by what they have just sent, the most first.
pub(super) async fn by_uplink(lab: &Lab, at: Time) -> Vec<HostId> {
    const WINDOW: Duration = Duration::from_secs(10);

    let sent = |host| lab.network.traffic(host).sent_bytes;
    sleep(at.since(lab.recorder.now() + WINDOW)).await;
    let mut before: Vec<_> = lab.nodes.keys().map(|&host| (host, sent(host))).collect();
    lab.sleep_until(at).await;
    before.sort_by_cached_key(|&(host, before)| Reverse(sent(host) - before));
    before.into_iter().map(|(host, _)| host).collect()
}

/// What each resident here sends from a wave's first join until its last joiner has full state.
pub(super) struct Uploads {
    /// For each wave that has not ended, the residents' counts of bytes just before it began.
    before: BTreeMap<usize, Vec<(HostId, u64)>>,
}

impl Uploads {
    pub(super) fn new(lab: &Lab) -> Self {
        let waves = 0..lab.plan.scenario.joins.len();
        Self { before: waves.map(|wave| (wave, sent_by_residents(lab))).collect() }
    }

    pub(super) fn update(&mut self, lab: &Lab, arrivals: &BTreeMap<HostId, Arrival>) {
        self.before.retain(|&wave, before| {
            let steps = || arrivals.values().filter(|it| it.wave == Some(wave)).map(|it| it.step);
            let ended = steps().all(|step| step >= Step::Full);
            if ended {
                for (&(host, before), (_, after)) in before.iter().zip(sent_by_residents(lab)) {
                    let (resident, storm) = (lab.plan.cast[host].name.to_string(), wave as u32);
                    lab.recorder.record(Upload { resident, storm, bytes: after - before });
                }
            } else if steps().all(|step| step == Step::Cold) {
                *before = sent_by_residents(lab);
            }
            !ended
        });
    }
}

fn sent_by_residents(lab: &Lab) -> Vec<(HostId, u64)> {
    let residents = lab.plan.cast.real_on(lab.machine).filter(|part| part.role == Role::Resident);
    residents.map(|part| (part.id, lab.network.traffic(part.id).sent_bytes)).collect()
}

/// What the lab itself cost a machine, and how busy that was, since this was made.
pub(super) struct Overhead {
    began: Instant,
    ticks: Ticks,
    own: Duration,
    links: Duration,
}

impl Overhead {
    pub(super) fn begin(lab: &Lab) -> Self {
        let (own, links) = (wade_lab_faults::Usage::own().cpu, lab.network.usage().cpu);
        lab.sockets.0.take_lags();
        Self { began: Instant::now(), ticks: Ticks::read(), own, links }
    }

    pub(super) fn end(self, lab: &Lab) -> String {
        let (own, links) = (wade_lab_faults::Usage::own(), lab.network.usage());
        let cores = |cpu: Duration| cpu.div_duration_f64(self.began.elapsed());
        let ticks = Ticks::read().since(self.ticks);
        let lags = lab.sockets.0.take_lags().into_iter().map(|Lag { longest, total }| {
            format!("{} ms ({:.1} s in all)", longest.as_millis(), total.as_secs_f64())
        });
        format!(
            "Machine {} was {}% busy under load, and its host took {}% of its time. \
             Stand-ins and clients took {:.2} cores and {} MiB, \
             and the links {:.2} cores and {} MiB. The stand-ins' threads lagged by up to {}. \
             {} connections came from no server's address and went unmodelled.",
            lab.machine,
            ticks.percent_busy(),
            ticks.percent_stolen(),
            cores(own.cpu - self.own),
            own.peak_rss_bytes >> 20,
            cores(links.cpu - self.links),
            links.peak_rss_bytes >> 20,
            Vec::from_iter(lags).join(", "),
            lab.network.unknown_callers(),
        )
    }
}

/// The whole machine's processor time so far, whoever used it.
#[derive(Clone, Copy, Default)]
struct Ticks {
    idle: u64,
    /// While the host of a virtual machine ran something else, though a core had work.
    stolen: u64,
    all: u64,
}

impl Ticks {
    fn read() -> Self {
        Self::parse(&fs::read_to_string("/proc/stat").unwrap_or_default())
    }

    fn parse(stat: &str) -> Self {
        // Those after the eighth repeat others.
        let fields = stat.split_whitespace().skip(1).take(8);
        let ticks: Vec<u64> = fields.filter_map(|field| field.parse().ok()).collect();
        let [_, _, _, idle, io_wait, _, _, stolen] = ticks[..] else { return Self::default() };
        Self { idle: idle + io_wait, stolen, all: ticks.iter().sum() }
    }

    fn since(self, earlier: Self) -> Self {
        Self {
            idle: self.idle.saturating_sub(earlier.idle),
            stolen: self.stolen.saturating_sub(earlier.stolen),
            all: self.all.saturating_sub(earlier.all),
        }
    }

    fn percent_busy(self) -> u64 {
        100 * self.all.saturating_sub(self.idle + self.stolen) / self.all.max(1)
    }

    fn percent_stolen(self) -> u64 {
        100 * self.stolen / self.all.max(1)
    }
}

#[test]
fn the_time_that_the_host_takes_is_told_apart_from_the_machines_own_work() {
    let before = Ticks::parse("cpu  10 10 10 10 10 10 10 10 0 0\ncpu0 1 1 1 1 1 1 1 1 0 0");
    let ticks = Ticks::parse("cpu  50 10 27 14 12 10 10 47 40 0").since(before);
    assert_eq!((ticks.percent_busy(), ticks.percent_stolen()), (57, 37));
}
