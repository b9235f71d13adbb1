//! `report.html`: one page with no scripts and nothing to fetch.

use maud::{DOCTYPE, Markup, PreEscaped, html};

use super::{
    Cost, JoinFigures, Measurements, Outcome, Report,
    chart::{histogram, ranking},
    table::{COSTS, JOINS, Table},
    timeline::timeline,
    units,
};
use crate::{
    history::ServerKind,
    judge::{Case, Promise, Tally},
};

pub(crate) fn page(case: &Case, report: &Report, measured: &Measurements) -> String {
    let run = &case.history.run;
    let (class, headline) = headline(report);
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { (run.scenario) ": " (headline) }
                style { (PreEscaped(include_str!("page.css"))) }
            }
            body {
                header.(class) {
                    p.eyebrow { "Wade lab · " b { (run.scenario) } " · seed " (run.seed) " · " (run.build) }
                    h1 { (headline) }
                    p.lede { (run.description) }
                    (scale(report))
                }
                @if !report.findings.doubts.is_empty() {
                    section.card.doubts {
                        h3 { "Why this run proves less than it should" }
                        ul { @for doubt in &report.findings.doubts { li { (doubt) } } }
                    }
                }
                section.card.promises {
                    @for (&promise, tally) in &report.findings.promises { (verdict(report, promise, tally)) }
                }
                section.tiles {
                    @for (name, value, note) in report.headlines() {
                        div.card { h3 { (name) } strong { (value) } p { (note) } }
                    }
                }
                @if let Some(timeline) = timeline(case, measured) { h2 { "What happened" } (timeline) }
                (latencies(measured))
                (joins(&report.joins))
                @if let Some(spent) = &report.time_spent {
                    details.card {
                        summary { "Where the joins' time went" }
                        @for table in spent.tables() { (table.markup()) }
                    }
                }
                (costs(&report.servers))
                (setting(case, report))
            }
        }
    };
    page.into_string()
}

fn headline(report: &Report) -> (&'static str, String) {
    let that_are =
        |verdict| Promise::ALL.into_iter().filter(move |&it| report.verdict(it) == verdict);
    let words =
        |verdict| ["No", "One", "Two", "Three", "Four", "All five"][that_are(verdict).count()];
    match (report.outcome, words("broken"), words("kept")) {
        (Outcome::Violated, "One", _) => ("broken", "One promise was broken".into()),
        (Outcome::Violated, broken, _) => ("broken", format!("{broken} promises were broken")),
        (Outcome::Inconclusive, ..) => ("doubtful", "This run proves too little".into()),
        (Outcome::Kept, _, "All five") => ("kept", "All five promises held".into()),
        (Outcome::Kept, _, kept) => ("kept", format!("{kept} promises were tried, and held")),
    }
}

fn scale(report: &Report) -> Markup {
    let counts = [
        ("real servers", report.real_servers as u64),
        ("stand-ins", report.stand_ins as u64),
        ("dead servers", report.dead_servers as u64),
        ("members", report.members as u64),
        ("state events", report.state_events as u64),
        ("messages of history", report.history_messages),
        ("faults", report.faults_injected as u64),
    ];
    html! { ul.scale { @for (name, count) in counts { li { b { (units::count(count)) } (name) } } } }
}

fn verdict(report: &Report, promise: Promise, tally: &Tally) -> Markup {
    const IN_VIEW: usize = 4;

    let verdict = report.verdict(promise);
    let details: Vec<_> =
        report.findings.violations.iter().filter(|it| it.promise == promise).collect();
    let (first, rest) = details.split_at(details.len().min(IN_VIEW));
    html! {
        article.(verdict) {
            div { code { (promise) } span.badge { (verdict) } }
            div {
                p.wording { (promise.wording()) }
                p {
                    @if tally.judged.is_empty() { "Nothing in this run put it to the test." }
                    @else { "Judged " (units::counts(&tally.judged)) "." }
                    @if !tally.excused.is_empty() { b { " Excused " (units::counts(&tally.excused)) "." } }
                }
                @if !first.is_empty() { ul.violations { @for it in first { li { (it.detail) } } } }
                @if !rest.is_empty() {
                    details {
                        summary { (units::count(tally.violations - IN_VIEW as u64)) " more" }
                        ul.violations { @for it in rest { li { (it.detail) } } }
                    }
                }
            }
        }
    }
}

fn latencies(measured: &Measurements) -> Markup {
    let charts = [
        (
            "Time to speak",
            "From the join until the user has sent, read and been heard",
            &measured.speak,
        ),
        ("Full state", "From the join until the room is no longer partial", &measured.full_state),
        (
            "Unflagged state",
            "From the join until the interim flag fell for the last time",
            &measured.unflagged,
        ),
        ("Send", "From when a send was due until its event ID", &measured.send),
        (
            "Visible everywhere",
            "From when it was due until the last reachable server showed it",
            &measured.visible,
        ),
        (
            "Shown to the crowd",
            "For each answer to a follower, from when the oldest of its news was due",
            &measured.crowd,
        ),
        (
            "Failover",
            "From losing the active process until the next acknowledged send",
            &measured.failover,
        ),
    ];
    let charts: Vec<_> =
        charts.iter().filter_map(|(title, meaning, it)| histogram(title, meaning, it)).collect();
    html! {
        @if !charts.is_empty() { h2 { "How long it took" } section.pairs { @for chart in charts { (chart) } } }
    }
}

fn joins(joins: &[JoinFigures]) -> Markup {
    let mut table = Table::new("Joiner", &JOINS);
    joins.iter().for_each(|join| table.add(join.server.clone(), &JOINS, join));
    html! {
        @if !joins.is_empty() {
            details.card open[joins.len() <= 10] {
                summary { "Each join, from when it was due until it had full state" }
                (table.markup())
            }
        }
    }
}

fn costs(costs: &[Cost]) -> Markup {
    let mut busiest: Vec<&Cost> = costs.iter().collect();
    busiest.sort_by(|one, other| other.cpu_s.total_cmp(&one.cpu_s));
    let mut table = Table::new("Server", &COSTS);
    for cost in busiest {
        table.add(format!("{:?} {}", cost.role, cost.server), &COSTS, cost);
    }
    html! {
        @if !costs.is_empty() {
            h2 { "What it cost each server" }
            section.quarters {
                @for (title, unit, figure) in &COSTS[..4] {
                    @if let Some(chart) = ranking(title, unit, costs, *figure) { (chart) }
                }
            }
            details.card {
                summary { "All " (units::count(costs.len() as u64)) " servers" }
                (table.markup())
            }
        }
    }
}

fn setting(case: &Case, report: &Report) -> Markup {
    let (history, oracle) = (case.history, report.oracle);
    let kinds = [
        (ServerKind::Founder, "bar", "real processes that held the room from the start"),
        (ServerKind::Joiner, "range", "real processes that joined cold"),
        (ServerKind::StandIn, "traffic", "stand-ins: the lab, speaking plain Matrix"),
        (ServerKind::Dead, "dead", "dead servers"),
    ];
    let kinds = kinds.map(|(kind, class, name)| (case.servers(kind).count() as u64, class, name));
    let kinds = || kinds.iter().filter(|&&(count, ..)| count > 0);
    html! {
        h2 { "What was real" }
        section.pairs {
            div.card {
                h3 { "The federation" }
                div.shares { @for (count, class, _) in kinds() { span.(class) style={ "flex:" (count) } {} } }
                @for &(count, class, name) in kinds() { p.key.(class) { b { (units::count(count)) } " " (name) } }
                ul {
                    @for machine in &history.machines { li { "Ran on " (machine.name) ", with " (machine.cores) " cores." } }
                    @for condition in &history.run.conditions { li { (condition) } }
                }
            }
            div.card {
                h3 { "What the link model leaves out" }
                ul { @for omission in &history.run.left_out { li { (omission) } } }
                h3 { "How the state was judged" }
                ul {
                    li {
                        "The room, of version " (history.room.version) ", had " (units::count(oracle.merges as u64))
                        " different merges of unequal states. ruma resolved each from its differences, and "
                        (units::count(oracle.on_whole_states as u64)) " again on whole states, among them any behind a final state."
                    }
                    @if !history.known_states.is_empty() { li { "The state before the run is the generator's." } }
                }
            }
        }
    }
}
