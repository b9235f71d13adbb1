//! The run from left to right: traffic, latency, joins and faults over one axis.

use std::{collections::BTreeMap, time::Duration};

use maud::{Markup, html};

use super::{
    Measurements,
    chart::{LogScale, percent, tick_label},
    spread::Samples,
    units,
};
use crate::{
    history::{Fault, FaultKind, Stage, Time},
    judge::{Case, some_of},
};

/// The most columns that a lane is drawn in.
const COLUMNS: u64 = 240;

struct Axis {
    start: Time,
    end: Time,
    settle: Option<Time>,
    /// Whole seconds, so that a steady rate looks steady.
    column: Duration,
}

impl Axis {
    fn place(&self, at: Time) -> f64 {
        at.min(self.end).since(self.start).div_duration_f64(self.end.since(self.start))
    }

    fn column_of(&self, at: Time) -> Time {
        self.start + self.column * at.since(self.start).div_duration_f64(self.column) as u32
    }

    fn ticks(&self) -> impl Iterator<Item = Time> {
        let seconds = self.end.since(self.start).as_secs();
        let step = [1, 2, 5, 10, 20, 30, 60, 120, 300].into_iter().find(|step| seconds / step < 10);
        let step = step.unwrap_or(seconds.next_multiple_of(6000) / 10) * 1_000_000;
        (self.start.0.next_multiple_of(step)..self.end.0).step_by(step as usize).map(Time)
    }

    fn span(
        &self,
        class: &str,
        (from, until): (Time, Time),
        (y, height): (f64, f64),
        tip: &str,
    ) -> Markup {
        let width = (self.place(until) - self.place(from)).max(0.002);
        html! {
            rect class=(class) x=(percent(self.place(from))) width=(percent(width))
                y=(format!("{y:.1}")) height=(format!("{height:.1}")) { title { (tip) } }
        }
    }

    fn lane(&self, name: &str, note: Markup, height: f64, drawing: Markup) -> Markup {
        html! {
            div { h3 { (name) } p { (note) } }
            svg height=(height) role="img" aria-label=(name) {
                @if let Some(settle) = self.settle {
                    (self.span("settling", (settle, self.end), (0.0, height), "No load: the servers catch up"))
                }
                @for x in self.ticks().map(|tick| percent(self.place(tick))) {
                    line.grid x1=(x) x2=(x) y1="0" y2=(height) {}
                }
                (drawing)
            }
        }
    }
}

pub(super) fn timeline(case: &Case, measured: &Measurements) -> Option<Markup> {
    let settle = case.history.start_of(Stage::Settle);
    // A long wait for stragglers must not squeeze the load into a corner.
    let end = settle.map_or(case.end, |at| case.end.min(at + at.since(case.start) / 8));
    let (start, end) = Some((case.start, end)).filter(|(start, end)| start < end)?;
    let column = Duration::from_secs(end.since(start).as_secs() / COLUMNS + 1);
    let axis = Axis { start, end, settle, column };
    let lanes = [traffic(&axis, case), latency(&axis, measured), joins(&axis, measured)];
    Some(html! {
        div.card.timeline {
            @for lane in lanes.into_iter().flatten().chain(faults(&axis, &case.history.faults)) { (lane) }
            div {}
            svg height="18" {
                @for tick in axis.ticks() {
                    (tick_label(axis.place(tick), 14.0, &format!("{} s", tick.since(Time(0)).as_secs())))
                }
            }
        }
    })
}

fn traffic(axis: &Axis, case: &Case) -> Option<Markup> {
    const HEIGHT: f64 = 56.0;

    let mut rates: BTreeMap<Time, f64> = BTreeMap::new();
    for at in case.messages().map(|(_, made)| made.source.1).filter(|&at| at >= axis.start) {
        *rates.entry(axis.column_of(at)).or_default() += axis.column.as_secs_f64().recip();
    }
    let peak = rates.values().copied().reduce(f64::max)?;
    let drawing = html! {
        @for (&at, &rate) in &rates {
            @let height = rate / peak * HEIGHT;
            @let tip = format!("{} a second", units::number(rate));
            (axis.span("traffic", (at, at + axis.column.mul_f64(0.9)), (HEIGHT - height, height), &tip))
        }
    };
    Some(axis.lane(
        "Messages",
        html! { "up to " (units::number(peak)) " a second" },
        HEIGHT,
        drawing,
    ))
}

fn latency(axis: &Axis, measured: &Measurements) -> Option<Markup> {
    const HEIGHT: f64 = 120.0;

    let scale = LogScale::around(&measured.visible)?;
    let y = |duration| (1.0 - scale.place(duration)) * HEIGHT;
    let mut columns: BTreeMap<Time, Vec<Duration>> = BTreeMap::new();
    for journey in &measured.journeys {
        columns.entry(axis.column_of(journey.due)).or_default().push(journey.visible);
    }
    let columns = columns.into_iter().filter_map(|(at, samples)| {
        let samples = Samples::from_iter(samples);
        Some((
            (at, at + axis.column.mul_f64(0.9)),
            samples.percentile(50)?,
            samples.percentile(100)?,
        ))
    });
    let drawing = html! {
        @for (span, median, worst) in columns {
            @let tip = format!("median {}, worst {}", units::duration(median), units::duration(worst));
            (axis.span("range", span, (y(worst), y(median) - y(worst)), &tip))
            (axis.span("bar", span, (y(median) - 1.0, 2.5), &tip))
        }
        @for (place, label) in scale.ticks() {
            @let y = ((1.0 - place) * HEIGHT).round();
            line.grid x1="0" x2="100%" y1=(y) y2=(y) {}
            text x="-6" y=(y.clamp(4.0, HEIGHT - 4.0) + 4.0) text-anchor="end" { (label) }
        }
    };
    let note = html! { span.key.bar { "median" } span.key.range { "worst" } };
    Some(axis.lane("Visible after", note, HEIGHT, drawing))
}

fn joins(axis: &Axis, measured: &Measurements) -> Option<Markup> {
    let count = Some(measured.arrivals.len() as f64).filter(|&count| count > 0.0)?;
    let row = (360.0 / count).min(14.0);
    let drawing = html! {
        @for (number, (arrival, spoke)) in measured.arrivals.iter().enumerate() {
            @let (due, band) = (arrival.join.due, (number as f64 * row, (row * 0.75).max(1.0)));
            @let after = |at: Option<Time>| at.map_or("—".into(), |at| units::duration(at.since(due)));
            @let tip = format!(
                "{}: joined {}, spoke {}, full state {}, unflagged {}",
                arrival.join.server, after(arrival.returned), after(*spoke), after(arrival.full),
                after(arrival.flag.ended),
            );
            @let class = if arrival.full.is_some() { "range" } else { "unfinished" };
            (axis.span(class, (due, arrival.full.unwrap_or(axis.end)), band, &tip))
            @if let Some(until) = spoke.or(arrival.returned) { (axis.span("bar", (due, until), band, &tip)) }
        }
    };
    let note = html! {
        span.key.bar { "until it spoke" }
        span.key.range { "resync" }
        @if measured.arrivals.iter().any(|(it, _)| it.full.is_none()) { span.key.unfinished { "never full" } }
    };
    Some(axis.lane("Joins", note, (count * row).round(), drawing))
}

/// A lane for each kind of fault, with as many rows as were under way at once.
fn faults(axis: &Axis, faults: &[Fault]) -> Vec<Markup> {
    let mut kinds: BTreeMap<String, Vec<&Fault>> = BTreeMap::new();
    for fault in faults {
        kinds.entry(fault.kind.to_string()).or_default().push(fault);
    }
    let lane = |(kind, faults): (String, Vec<&Fault>)| {
        let mut rows: Vec<Vec<&Fault>> = Vec::new();
        for fault in faults {
            let is_free = |row: &&mut Vec<&Fault>| {
                row.last().and_then(|last| last.until).is_some_and(|until| until < fault.from)
            };
            match rows.iter_mut().find(is_free) {
                Some(row) => row.push(fault),
                None => rows.push(vec![fault]),
            }
        }
        let height = (60.0 / rows.len() as f64).min(16.0);
        let drawing = html! {
            @for (row, faults) in rows.iter().enumerate() {
                @for fault in faults {
                    @let class = if fault.evidence.is_some() { "fault" } else { "unfinished" };
                    @let band = (row as f64 * height, height * 0.85);
                    (axis.span(class, (fault.from, fault.until.unwrap_or(axis.end)), band, &describe(fault)))
                }
            }
        };
        axis.lane(&kind, html! {}, (rows.len() as f64 * height).round(), drawing)
    };
    kinds.into_iter().map(lane).collect()
}

fn describe(fault: &Fault) -> String {
    let some = |servers: &[String]| some_of(servers, String::clone);
    let evidence = fault.evidence.as_deref().unwrap_or("never took effect");
    match &fault.kind {
        FaultKind::Partition { others } => {
            format!("{} from {}: {evidence}", some(&fault.servers), some(others))
        }
        _ => format!("{}: {evidence}", some(&fault.servers)),
    }
}
