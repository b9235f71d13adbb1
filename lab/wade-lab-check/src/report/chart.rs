//! Small charts, drawn as inline SVG. Lengths across are percentages, so that text keeps its size at
//! any width.

use std::time::Duration;

use maud::{Markup, html};

use super::{Cost, spread::Samples, units};

pub(super) fn percent(fraction: f64) -> String {
    format!("{:.3}%", fraction * 100.0)
}

/// Whole powers of ten around some durations.
pub(super) struct LogScale {
    lowest: i32,
    highest: i32,
}

impl LogScale {
    pub(super) fn around(samples: &Samples) -> Option<Self> {
        let power = |duration: &Duration| duration.as_secs_f64().max(1e-4).log10().floor() as i32;
        Some(Self {
            lowest: power(samples.all().first()?),
            highest: power(samples.all().last()?) + 1,
        })
    }

    /// From 0 to 1.
    pub(super) fn place(&self, duration: Duration) -> f64 {
        let powers = duration.as_secs_f64().log10() - f64::from(self.lowest);
        (powers / f64::from(self.highest - self.lowest)).clamp(0.0, 1.0)
    }

    pub(super) fn ticks(&self) -> impl Iterator<Item = (f64, String)> {
        let steps: &[f64] = if self.highest - self.lowest > 2 { &[1.0] } else { &[1.0, 2.0, 5.0] };
        let ticks = (self.lowest..self.highest)
            .flat_map(move |power| steps.iter().map(move |step| step * 10_f64.powi(power)));
        let ticks = ticks.chain([10_f64.powi(self.highest)]).map(Duration::from_secs_f64);
        ticks.map(|tick| (self.place(tick), units::duration(tick)))
    }
}

/// A label under an axis, kept inside its ends.
pub(super) fn tick_label(place: f64, y: f64, label: &str) -> Markup {
    let anchor = match place {
        ..0.02 => "start",
        0.98.. => "end",
        _ => "middle",
    };
    html! { text x=(percent(place)) y=(y) text-anchor=(anchor) { (label) } }
}

pub(super) fn histogram(title: &str, meaning: &str, samples: &Samples) -> Option<Markup> {
    const BINS: usize = 60;
    const BASE: f64 = 118.0;

    let scale = LogScale::around(samples)?;
    let mut bins = [0_u32; BINS];
    for &sample in samples.all() {
        bins[((scale.place(sample) * BINS as f64) as usize).min(BINS - 1)] += 1;
    }
    let fullest = f64::from(*bins.iter().max()?);
    let marks = [("median", 50), ("p99", 99), ("worst", 100)]
        .map(|(name, percent)| (name, samples.percentile(percent).unwrap_or_default()));
    Some(html! {
        figure.card {
            figcaption { h3 { (title) } p { (meaning) } }
            svg height="140" role="img" aria-label=(title) {
                @for (place, label) in scale.ticks() {
                    line.grid x1=(percent(place)) x2=(percent(place)) y1="0" y2=(BASE) {}
                    (tick_label(place, BASE + 16.0, &label))
                }
                @for (bin, &count) in bins.iter().enumerate().filter(|&(_, &count)| count > 0) {
                    // A lone outlier must stay visible beside a bin of thousands.
                    @let height = (f64::from(count) / fullest * (BASE - 8.0)).max(2.0).round();
                    rect.bar x=(percent(bin as f64 / BINS as f64)) width=(percent(0.85 / BINS as f64))
                        y=(BASE - height) height=(height) { title { (units::count(count.into())) } }
                }
                @for (name, value) in &marks[..2] {
                    @let x = percent(scale.place(*value));
                    line.mark.(name) x1=(x) x2=(x) y1="0" y2=(BASE) {}
                }
            }
            dl.inline {
                div { dt { "count" } dd { (units::count(samples.all().len() as u64)) } }
                @for (name, value) in marks { div { dt.(name) { (name) } dd { (units::duration(value)) } } }
            }
        }
    })
}

/// One bar for each server, the largest first.
pub(super) fn ranking(
    title: &str,
    unit: &str,
    costs: &[Cost],
    figure: fn(&Cost) -> Option<f64>,
) -> Option<Markup> {
    const BASE: f64 = 100.0;

    let mut bars: Vec<_> = costs.iter().filter_map(|it| Some((figure(it)?, &it.server))).collect();
    bars.sort_by(|one, other| other.0.total_cmp(&one.0));
    let (&(most, worst), count) = (bars.first()?, bars.len() as f64);
    let amount = |value| format!("{} {unit}", units::number(value));
    let width = if bars.len() > 60 { (1.0 / count).max(0.004) } else { 0.85 / count };
    Some(html! {
        figure.card {
            figcaption { h3 { (title) } p { "Most on " (worst) } }
            svg height=(BASE + 1.0) role="img" aria-label=(title) shape-rendering="crispEdges" {
                @for (rank, &(value, server)) in bars.iter().enumerate() {
                    @let height = (value / most * BASE).max(1.0).round();
                    rect.bar x=(percent(rank as f64 / count)) width=(percent(width)) y=(BASE - height)
                        height=(height) { title { (server) ": " (amount(value)) } }
                }
            }
            dl.inline {
                div { dt { "most" } dd { (amount(most)) } }
                div { dt { "median" } dd { (amount(bars[bars.len() / 2].0)) } }
            }
        }
    })
}
