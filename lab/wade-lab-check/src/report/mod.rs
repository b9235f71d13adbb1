//! The run in figures: `report.json`, a summary for the terminal, and a page.

mod chart;
mod cost;
mod joins;
mod laggards;
mod latency;
mod page;
mod spread;
mod table;
mod time_spent;
mod timeline;
mod units;

use std::{fmt, time::Duration};

use serde::Serialize;

pub(crate) use self::page::page;
pub use self::{
    cost::{Cost, Role},
    joins::{Hospitality, JoinFigures},
    laggards::Laggard,
    spread::Spread,
    time_spent::TimeSpent,
};
use self::{
    latency::Journey,
    spread::Samples,
    table::{COSTS, JOINS, Table},
};
use crate::{
    history::{ServerKind, Stage, Time},
    judge::{
        Arrival, Case, CatchUp, Findings, Fork, Judgement, Overload, Overturned, Promise, Service,
        Speech, return_times,
    },
    oracle::{Confirmation, Ix},
};

const MILLISECOND: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// Every promise that was tried held.
    Kept,
    Violated,
    /// No violation was seen, but the run could not have shown every one.
    Inconclusive,
}

impl Outcome {
    pub fn exit_code(self) -> u8 {
        match self {
            Self::Kept => 0,
            Self::Violated => 1,
            Self::Inconclusive => 2,
        }
    }
}

/// `report.json`. What the run did not measure is `None`.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub scenario: String,
    pub seed: u64,
    pub build: String,
    pub outcome: Outcome,
    #[serde(flatten)]
    pub findings: Findings,
    pub real_servers: usize,
    pub stand_ins: usize,
    pub dead_servers: usize,
    /// Joined members when the run began.
    pub members: usize,
    /// The events in the state and its auth chain when the run began.
    pub state_events: usize,
    pub history_messages: u64,
    pub messages_per_s: Option<f64>,
    pub faults_injected: usize,
    pub speak_ms: Option<Spread>,
    pub converse_ms: Option<Spread>,
    pub return_ms: Option<Spread>,
    pub full_state_s: Option<Spread>,
    /// A flag that still stands counts until the end of the run.
    pub unflagged_s: Option<Spread>,
    pub send_ms: Option<Spread>,
    /// Sends that never got an event ID, and so are not in `send_ms`.
    pub sends_failed: usize,
    pub visible_ms: Option<Spread>,
    pub laggards: Vec<Laggard>,
    /// For each answer to one of the crowd, from when the oldest of its news was due.
    pub crowd_ms: Option<Spread>,
    pub stall_ms: Option<f64>,
    /// The longest from when an event was due until its own server's sync showed it.
    pub echo_ms: Option<f64>,
    /// The same for a message in the side room, and every server connected to its own.
    pub side_room_ms: Option<f64>,
    pub overturned: Option<Overturned>,
    pub fork: Option<Fork>,
    pub overload: Option<Overload>,
    pub catch_up: Option<CatchUp>,
    pub cpu_us_per_delivery: Option<f64>,
    pub peak_rss_mib: Option<f64>,
    pub peak_private_mib: Option<f64>,
    pub peak_uplink_mbit: Option<f64>,
    pub resident_upload_mb: Option<f64>,
    pub resident_sends: Option<Hospitality>,
    pub failover_s: Option<Spread>,
    pub oracle: Confirmation,
    pub joins: Vec<JoinFigures>,
    pub time_spent: Option<TimeSpent>,
    pub servers: Vec<Cost>,
}

/// The samples behind the report's spreads, which the page draws.
pub(crate) struct Measurements<'h> {
    /// Each with when its user had spoken.
    arrivals: Vec<(Arrival<'h>, Option<Time>)>,
    joins: Vec<JoinFigures>,
    hospitality: Option<Hospitality>,
    time_spent: Option<TimeSpent>,
    journeys: Vec<Journey<'h>>,
    speak: Samples,
    converse: Samples,
    returns: Samples,
    full_state: Samples,
    unflagged: Samples,
    send: Samples,
    sends_failed: usize,
    visible: Samples,
    crowd: Samples,
    failover: Samples,
    service: Service,
    overturned: Option<Overturned>,
    fork: Option<Fork>,
    overload: Option<Overload>,
    catch_up: Option<CatchUp>,
}

impl<'h> Measurements<'h> {
    pub(crate) fn take(case: &Case<'h>, judgement: &Judgement<'h>) -> Self {
        let sightings = &judgement.sightings;
        let take_apart = |arrival| {
            let speech = Speech::of(case, sightings, arrival);
            ((*arrival, speech.spoke()), JoinFigures::new(case, arrival, speech))
        };
        // A user who had to be refused has no time to speak. The `join` promise times the refusal.
        let welcome = |it: &&Arrival| it.returned.is_some() || !case.is_barred(&it.join.user);
        let welcome = judgement.arrivals.iter().filter(welcome);
        let (arrivals, joins): (Vec<_>, Vec<_>) = welcome.map(take_apart).unzip();
        let (journeys, sends) =
            (latency::journeys(case, sightings), latency::sends(case, |_| true));
        let joined = arrivals.iter().map(|(it, _)| it).filter(|it| it.returned.is_some());
        let until = |step: fn(&Arrival) -> Option<Time>| {
            joined.clone().map(|it| step(it).unwrap_or(case.end).since(it.join.due)).collect()
        };
        let to_converse = |&(Arrival { join, .. }, spoke): &(Arrival, Option<Time>)| {
            Some(spoke?.max(joins::history_shown(case, join)?).since(join.due))
        };
        Self {
            converse: arrivals.iter().filter_map(to_converse).collect(),
            speak: arrivals.iter().filter_map(|(it, at)| Some((*at)?.since(it.join.due))).collect(),
            returns: return_times(case, sightings).into_iter().collect(),
            full_state: until(|it| it.full),
            unflagged: until(|it| it.flag.ended),
            send: sends.iter().flatten().copied().collect(),
            sends_failed: sends.iter().filter(|took| took.is_none()).count(),
            visible: journeys.iter().map(|journey| journey.visible).collect(),
            crowd: latency::crowd(case).collect(),
            failover: latency::failovers(case).collect(),
            service: judgement.service,
            overturned: judgement.overturned,
            fork: judgement.fork,
            overload: judgement.overload.clone(),
            catch_up: judgement.catch_up.clone(),
            hospitality: Hospitality::measure(case, &judgement.arrivals),
            time_spent: joins::joining(case, &judgement.arrivals)
                .map(|joining| TimeSpent::measure(case, &joins, joining)),
            arrivals,
            joins,
            journeys,
        }
    }
}

impl Report {
    pub(crate) fn new(
        case: &Case,
        findings: Findings,
        measured: &Measurements,
        oracle: Confirmation,
    ) -> Self {
        let (history, graph) = (case.history, &case.oracle.graph);
        let count = |kind| case.servers(kind).count();
        let servers = cost::costs(case);
        let worst =
            |figure: fn(&Cost) -> Option<f64>| servers.iter().filter_map(figure).reduce(f64::max);
        let in_ms = |time: Duration| time.div_duration_f64(MILLISECOND);
        let stall = measured.journeys.iter().map(|journey| journey.stall).max();
        Self {
            scenario: history.run.scenario.clone(),
            seed: history.run.seed,
            build: history.run.build.clone(),
            outcome: match (findings.violations.is_empty(), findings.doubts.is_empty()) {
                (false, _) => Outcome::Violated,
                (true, false) => Outcome::Inconclusive,
                (true, true) => Outcome::Kept,
            },
            findings,
            real_servers: count(ServerKind::Founder) + count(ServerKind::Joiner),
            stand_ins: count(ServerKind::StandIn),
            dead_servers: count(ServerKind::Dead),
            members: case.first_state.events().filter_map(|ix| graph[ix].event.joined()).count(),
            state_events: graph.auth_chain(case.first_state.events()).len(),
            history_messages: history.room.history_messages,
            messages_per_s: messages_per_s(case),
            faults_injected: history.faults.iter().filter(|fault| fault.evidence.is_some()).count(),
            speak_ms: measured.speak.spread(MILLISECOND),
            converse_ms: measured.converse.spread(MILLISECOND),
            return_ms: measured.returns.spread(MILLISECOND),
            full_state_s: measured.full_state.spread(SECOND),
            unflagged_s: measured.unflagged.spread(SECOND),
            send_ms: measured.send.spread(MILLISECOND),
            sends_failed: measured.sends_failed,
            visible_ms: measured.visible.spread(MILLISECOND),
            laggards: laggards::find(&measured.journeys, case.start),
            crowd_ms: measured.crowd.spread(MILLISECOND),
            stall_ms: stall.map(in_ms),
            echo_ms: measured.service.echo.map(in_ms),
            side_room_ms: measured.service.side_room.map(in_ms),
            overturned: measured.overturned,
            fork: measured.fork,
            overload: measured.overload.clone(),
            catch_up: measured.catch_up.clone(),
            cpu_us_per_delivery: cpu_us_per_delivery(case, &servers),
            peak_rss_mib: worst(|cost| Some(cost.peak_rss_mib)),
            peak_private_mib: worst(|cost| cost.peak_private_mib),
            peak_uplink_mbit: worst(|cost| cost.peak_uplink_mbit),
            resident_upload_mb: history
                .uploads
                .iter()
                .map(|it| it.bytes)
                .max()
                .map(|it| it as f64 / 1e6),
            resident_sends: measured.hospitality,
            failover_s: measured.failover.spread(SECOND),
            oracle,
            joins: measured.joins.clone(),
            time_spent: measured.time_spent.clone(),
            servers,
        }
    }

    /// The figures that were measured: a name, a value, and a word more.
    fn headlines(&self) -> Vec<(&'static str, String, String)> {
        let spread = |name, spread: Option<Spread>, unit: Duration| {
            let Spread { p50, p99, .. } = spread?;
            let [p50, p99] = [p50, p99].map(|value| units::duration(unit.mul_f64(value)));
            Some((name, p99, format!("p99; median {p50}")))
        };
        let figure = |name, value: Option<f64>, unit, note: &str| {
            Some((name, format!("{} {unit}", units::number(value?)), note.to_owned()))
        };
        let failed = format!("{} sends failed", units::count(self.sends_failed as u64));
        let time = |name, ms: Option<f64>, note: &str| {
            Some((name, units::duration(MILLISECOND.mul_f64(ms?)), note.to_owned()))
        };
        let count = |count: usize| units::count(count as u64);
        let overturned = self.overturned.map(|it| {
            let note =
                format!("{} withdrawn, {} reinstated", count(it.withdrawn), count(it.reinstated));
            ("Overturned", count(it.total()), note)
        });
        let fork = self.fork.map(|it| {
            ("Fork", count(it.depth), format!("deep, with {} conflicts", count(it.conflicts)))
        });
        let overload = self.overload.as_ref().map(|it| {
            let rates = Vec::from_iter(it.delivered_per_s.iter().map(|&it| units::number(it)));
            let note = format!("of {} /s: {}", units::number(it.offered_per_s), rates.join(" → "));
            ("Throughput kept", format!("{:.0}%", 100.0 * it.kept), note)
        });
        let level = self.overload.as_ref().and_then(|it| {
            let at_best = units::duration(MILLISECOND.mul_f64(it.level_at_best_ms));
            time("Level again", Some(it.level_ms), &format!("after the surge; {at_best} at best"))
        });
        let caught_up = self.catch_up.as_ref().and_then(|it| {
            let filled = it.filled_ms.map(|ms| units::duration(MILLISECOND.mul_f64(ms)));
            let filled = filled.map(|it| format!("; gap filled in {it}")).unwrap_or_default();
            let note = format!(
                "on {} events, at {} µs each; slowest answer {}{filled}",
                count(it.missed),
                units::number(it.cpu_us_per_event.unwrap_or_default()),
                units::duration(MILLISECOND.mul_f64(it.slowest_answer_ms)),
            );
            time("Caught up", Some(it.level_ms), &note)
        });
        let hospitality =
            self.resident_sends.map(|Hospitality { calm_ms, storm_ms, p99_ratio }| {
                let [calm, storm] = [calm_ms, storm_ms]
                    .map(|it| format!("{} ms of {}", units::number(it.p99), count(it.count)));
                let note = format!("p99 {storm} during the joins, {calm} before");
                ("Residents' sends", format!("{} times", units::number(p99_ratio)), note)
            });
        let headlines = [
            spread("Time to speak", self.speak_ms, MILLISECOND),
            spread("Time to converse", self.converse_ms, MILLISECOND),
            spread("Time to return", self.return_ms, MILLISECOND),
            spread("Full state", self.full_state_s, SECOND),
            spread("Unflagged state", self.unflagged_s, SECOND),
            spread("Send", self.send_ms, MILLISECOND),
            spread("Visible everywhere", self.visible_ms, MILLISECOND),
            spread("Shown to the crowd", self.crowd_ms, MILLISECOND),
            spread("Failover", self.failover_s, SECOND),
            time("Longest stall", self.stall_ms, "of a deliverable message"),
            time("Longest echo", self.echo_ms, "of a server's own event"),
            time("Side room", self.side_room_ms, "its slowest message"),
            overturned,
            fork,
            time("Right state", self.fork.map(|it| it.healed_ms), "after the partition healed"),
            time("Resolved", self.fork.map(|it| it.resolved_ms), "after the fork's last event"),
            overload,
            level,
            caught_up,
            figure("Messages", self.messages_per_s, "/s", &failed),
            figure("CPU per delivery", self.cpu_us_per_delivery, "µs", "over all real servers"),
            figure("Peak memory", self.peak_rss_mib, "MiB", "of the worst server"),
            figure(
                "Private memory",
                self.peak_private_mib,
                "MiB",
                "the same, without the program's pages",
            ),
            figure("Peak uplink", self.peak_uplink_mbit, "Mbit/s", "worst server, over 10 s"),
            figure("Resident upload", self.resident_upload_mb, "MB", "by the busier resident"),
            hospitality,
        ];
        headlines.into_iter().flatten().collect()
    }

    fn verdict(&self, promise: Promise) -> &'static str {
        match self.findings.promises.get(&promise) {
            Some(tally) if tally.violations > 0 => "broken",
            Some(tally) if !tally.judged.is_empty() => "kept",
            _ => "untried",
        }
    }
}

/// Only what was acknowledged while the load ran counts, so a backlog lowers the rate.
fn messages_per_s(case: &Case) -> Option<f64> {
    let load = case.history.start_of(Stage::Load)?..case.history.start_of(Stage::Settle)?;
    let count = case.messages().filter(|(_, made)| load.contains(&made.source.1)).count();
    (count > 0).then(|| count as f64 / load.end.since(load.start).as_secs_f64())
}

fn cpu_us_per_delivery(case: &Case, costs: &[Cost]) -> Option<f64> {
    // What a joiner backfilled from before its join was not delivered to it.
    let deliveries = case.holdings.iter().map(|(server, holdings)| {
        let joined = case
            .participations
            .get(server)
            .and_then(|participations| participations.first())
            .map(|participation| participation.from);
        let made =
            case.made.iter().filter(|made| made.due >= case.start && Some(made.due) >= joined);
        made.filter_map(|made| made.ix).filter(|&Ix(ix)| holdings.held.contains(ix)).count()
    });
    let deliveries: usize = deliveries.sum();
    let cpu_us = costs.iter().map(|cost| cost.cpu_s * 1e6).reduce(|sum, us| sum + us)?;
    (deliveries > 0).then(|| cpu_us / deliveries as f64)
}

/// The summary for a terminal.
impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const EXAMPLES: usize = 5;

        for (name, value, note) in self.headlines() {
            writeln!(f, "{name:<19}{value:>12}  {note}")?;
        }
        let mut joins = Table::new("Until full", &JOINS);
        joins.add_group("Join", &JOINS, &Vec::from_iter(&self.joins));
        let mut costs = Table::new("Whole run", &COSTS);
        for role in [Role::Resident, Role::Founder, Role::Joiner] {
            let servers: Vec<_> = self.servers.iter().filter(|cost| cost.role == role).collect();
            costs.add_group(&format!("{role:?}"), &COSTS, &servers);
        }
        write!(f, "\n{joins}")?;
        self.time_spent.iter().try_for_each(|it| it.fmt(f))?;
        laggards::table(&self.laggards).fmt(f)?;
        costs.fmt(f)?;
        for (&promise, tally) in &self.findings.promises {
            let verdict = self.verdict(promise);
            writeln!(f, "{promise:<9}{verdict:<8}{}", units::counts(&tally.judged))?;
            let violations = self.findings.violations.iter().filter(|it| it.promise == promise);
            for violation in violations.take(EXAMPLES) {
                writeln!(f, "  ✗ {}", violation.detail)?;
            }
            if let Some(more @ 1..) = tally.violations.checked_sub(EXAMPLES as u64) {
                writeln!(f, "  and {more} more")?;
            }
        }
        self.findings.doubts.iter().take(EXAMPLES).try_for_each(|doubt| writeln!(f, "? {doubt}"))
    }
}
