//! The joins' main figures, told as soon as the load ends or the run is stopped, and again if a flag
//! has risen or fallen since.
//! The checker works them out again, and alone judges them.

use std::{
    array,
    collections::{BTreeMap, HashMap},
    time::Duration,
};

use anyhow::Result;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use wade_lab_check::history::{Client, ClientId, Id, Members, Record, Time};

use super::Lab;
use crate::{machines::Machines, plan::Plan};

const TO_SPEAK: Duration = Duration::from_secs(3);
const HEADINGS: [&str; 7] = [
    "returned, s",
    "heard, s",
    "history, s",
    "full state, s",
    "unflagged, s",
    "flag rose",
    "memory, MiB",
];

pub(super) struct JoinFigures(Mutex<Notes>);

#[derive(Default)]
struct Notes {
    /// Each joiner's first join, by its server.
    joins: BTreeMap<String, Steps>,
    /// When each server that is to hear a joiner first had each event.
    heard: HashMap<String, HashMap<Id, Time>>,
    clients: HashMap<ClientId, Client>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Steps {
    due: Time,
    witness: Option<String>,
    returned: Option<Time>,
    first_message: Option<Id>,
    heard: Option<Time>,
    history: Option<Time>,
    full: Option<Time>,
    /// When the state last lost its flag, if it has none now.
    unflagged: Option<Time>,
    is_interim: bool,
    flag_rises: u32,
    peak_rss_bytes: Option<u64>,
}

impl Steps {
    fn figures(&self) -> [Option<f64>; HEADINGS.len()] {
        let [returned, heard, history, full, unflagged] =
            [self.returned, self.heard, self.history, self.full, self.unflagged]
                .map(|at| Some(at?.since(self.due).as_secs_f64()));
        let rises = self.full.map(|_| self.flag_rises.into());
        let memory = self.peak_rss_bytes.map(|bytes| (bytes >> 20) as f64);
        [returned, heard, history, full, unflagged, rises, memory]
    }

    fn note_flag(&mut self, at: Time, is_interim: bool) {
        self.flag_rises += u32::from(is_interim && !self.is_interim);
        self.is_interim = is_interim;
        self.unflagged = self.unflagged.or(Some(at)).filter(|_| !is_interim);
    }
}

impl JoinFigures {
    pub(super) fn new(plan: &Plan) -> Self {
        let witnesses = plan.joins.iter().filter_map(|join| join.witness);
        let heard = witnesses.map(|it| (plan.cast[it].name.to_string(), HashMap::new())).collect();
        Self(Mutex::new(Notes { heard, ..Notes::default() }))
    }

    pub(super) fn overhear(&self, record: &Record) {
        let Notes { joins, heard, clients } = &mut *self.0.lock();
        let mut hear = |server: &str, events: &[Id], at| {
            if let Some(heard) = heard.get_mut(server) {
                events.iter().for_each(|&event| _ = heard.entry(event).or_insert(at));
            }
        };
        match record {
            Record::Client(client) => _ = clients.insert(client.id, client.clone()),
            Record::Delivery(it) => hear(&it.to, &it.events, it.at),
            Record::Join(join) => {
                let new =
                    Steps { due: join.due, witness: join.witness.clone(), ..Steps::default() };
                let steps = joins.entry(join.server.clone()).or_insert(new);
                steps.returned = steps.returned.or(join.outcome.is_ok().then_some(join.done));
            }
            Record::Sent(sent) => {
                if let (Some(steps), &Ok(id)) = (joins.get_mut(&sent.server), &sent.outcome) {
                    steps.first_message.get_or_insert(id);
                }
            }
            Record::FirstScreen(screen) if screen.outcome.is_ok() => {
                joins.entry(screen.server.clone()).and_modify(|it| it.history = Some(screen.done));
            }
            Record::Usage(usage) => {
                if let Some(steps) = joins.get_mut(&usage.server) {
                    steps.peak_rss_bytes = steps.peak_rss_bytes.max(Some(usage.peak_rss_bytes));
                }
            }
            Record::Synced(sync) => {
                let Some((client, room)) = clients.get(&sync.client).zip(sync.room.as_ref()) else {
                    return;
                };
                let server = &client.server;
                hear(server, &room.timeline, sync.at);
                if let Some(steps) = joins.get_mut(server).filter(|_| room.partial != Some(true)) {
                    steps.full.get_or_insert(sync.at);
                    if client.members == Members::Lazy && !room.left {
                        steps.note_flag(sync.at, room.interim);
                    }
                }
            }
            _ => {}
        }
    }

    fn joins(&self) -> Vec<(String, Steps)> {
        self.0.lock().joins.clone().into_iter().collect()
    }

    fn heard(&self, join: &Steps) -> Option<Time> {
        self.0.lock().heard.get(join.witness.as_ref()?)?.get(&join.first_message?).copied()
    }
}

/// Prints the figures: those of all machines when it is told to, or else, if the run is
/// stopped or fails before that, this machine's when it is dropped.
pub(super) struct Teller<'l> {
    lab: &'l Lab,
    /// When each flag had ended, as last printed.
    told: Option<Vec<Option<Time>>>,
}

impl<'l> Teller<'l> {
    pub(super) fn new(lab: &'l Lab) -> Self {
        Self { lab, told: None }
    }

    /// The leader prints them.
    pub(super) async fn tell(&mut self, machines: &mut Machines) -> Result<()> {
        let figures = &self.lab.join_figures;
        let mut joins = machines.exchange(figures.joins()).await?.concat();
        let ours = Vec::from_iter(joins.iter().map(|(_, join)| figures.heard(join)));
        let heard = machines.exchange(ours).await?;
        for (at, (_, join)) in joins.iter_mut().enumerate() {
            join.heard = heard.iter().find_map(|machine| machine[at]);
        }
        let flags = Vec::from_iter(joins.iter().map(|(_, join)| join.unflagged));
        if self.told.replace(flags.clone()) != Some(flags) && self.lab.leads() {
            self.print(joins);
        }
        Ok(())
    }

    fn print(&self, joins: Vec<(String, Steps)>) {
        table(joins).iter().for_each(|line| self.lab.progress.say(line));
    }
}

impl Drop for Teller<'_> {
    fn drop(&mut self) {
        if self.told.is_none() {
            let mut joins = self.lab.join_figures.joins();
            joins.iter_mut().for_each(|(_, join)| join.heard = self.lab.join_figures.heard(join));
            self.print(joins);
        }
    }
}

/// A line for each join, and the median and the worst of those that got so far.
fn table(mut joins: Vec<(String, Steps)>) -> Vec<String> {
    if joins.is_empty() {
        return Vec::new();
    }
    joins.sort_by_key(|(_, join)| join.due);
    let is_late = |join: &Steps| join.heard.is_some_and(|at| at.since(join.due) > TO_SPEAK);
    let late = joins.iter().filter(|(_, join)| is_late(join)).count();
    let partial = joins.iter().filter(|(_, join)| join.full.is_none()).count();
    let interim = joins.iter().filter(|(_, join)| join.is_interim).count();
    let line = |name: &str, cells: [String; HEADINGS.len()]| {
        format!("  {name:<28}{}", cells.map(|cell| format!("{cell:>14}")).concat())
    };
    let row = |name: &str, figures: [Option<f64>; HEADINGS.len()]| {
        line(name, figures.map(|it| it.map_or("-".into(), |figure| format!("{figure:.2}"))))
    };
    let rank = |place: fn(usize) -> usize| {
        array::from_fn(|column| {
            let mut all = Vec::from_iter(joins.iter().filter_map(|(_, it)| it.figures()[column]));
            all.sort_by(f64::total_cmp);
            all.get(place(all.len())).copied()
        })
    };
    let count = joins.len();
    let mut lines = vec![
        format!(
            "{count} joins, {late} heard after over {TO_SPEAK:?}, {partial} without full state, \
             {interim} with an interim one:"
        ),
        line("", HEADINGS.map(String::from)),
    ];
    lines.extend(joins.iter().map(|(server, join)| row(server, join.figures())));
    lines.push(row("median", rank(|count| count / 2)));
    lines.push(row("worst", rank(|count| count.saturating_sub(1))));
    lines
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_join_that_never_turned_full_has_its_line_and_is_counted() {
        let at = |ms| Some(Time(0) + Duration::from_millis(ms));
        let stuck = Steps { returned: at(900), heard: at(3500), ..Steps::default() };
        let mut done = Steps { returned: at(1100), full: at(20_000), ..Steps::default() };
        for (s, is_interim) in
            [(20, true), (21, true), (25, false), (30, true), (35, false), (40, false)]
        {
            done.note_flag(Time(0) + Duration::from_secs(s), is_interim);
        }

        let lines = table(vec![("stuck".into(), stuck), ("done".into(), done)]);

        let words = |at: usize| Vec::from_iter(lines[at].split_whitespace()).join(" ");
        assert_eq!(
            lines[0],
            "2 joins, 1 heard after over 3s, 1 without full state, 0 with an interim one:"
        );
        assert_eq!(words(2), "stuck 0.90 3.50 - - - - -");
        assert_eq!(words(5), "worst 1.10 3.50 - 20.00 35.00 2.00 -");
    }
}
