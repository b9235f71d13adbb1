//! The joins' main figures, told as soon as the load ends. The checker works them out again, and alone judges them.

use std::{
    collections::{BTreeMap, HashMap},
    time::Duration,
};

use anyhow::Result;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use wade_lab_check::history::{ClientId, Id, Record, Time};

use super::Lab;
use crate::{machines::Machines, plan::Plan};

const TO_SPEAK: Duration = Duration::from_secs(3);

pub(super) struct JoinFigures(Mutex<Notes>);

#[derive(Default)]
struct Notes {
    /// Each joiner's first join, by its server.
    joins: BTreeMap<String, Steps>,
    /// When each server that is to hear a joiner first had each event.
    heard: HashMap<String, HashMap<Id, Time>>,
    clients: HashMap<ClientId, String>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Steps {
    due: Time,
    witness: Option<String>,
    returned: Option<Time>,
    first_message: Option<Id>,
    history: Option<Time>,
    full: Option<Time>,
    peak_rss_bytes: u64,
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
            Record::Client(client) => _ = clients.insert(client.id, client.server.clone()),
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
                    steps.peak_rss_bytes = steps.peak_rss_bytes.max(usage.peak_rss_bytes);
                }
            }
            Record::Synced(sync) => {
                let Some((server, room)) = clients.get(&sync.client).zip(sync.room.as_ref()) else {
                    return;
                };
                hear(server, &room.timeline, sync.at);
                if let Some(steps) = joins.get_mut(server).filter(|_| room.partial != Some(true)) {
                    steps.full.get_or_insert(sync.at);
                }
            }
            _ => {}
        }
    }

    fn heard(&self, join: &Steps) -> Option<Time> {
        self.0.lock().heard.get(join.witness.as_ref()?)?.get(&join.first_message?).copied()
    }
}

/// Has the leader print the figures of every machine's joins.
pub(super) async fn tell(lab: &Lab, machines: &mut Machines) -> Result<()> {
    let ours = Vec::from_iter(lab.join_figures.0.lock().joins.values().cloned());
    let joins = machines.exchange(ours).await?.concat();
    let ours = Vec::from_iter(joins.iter().map(|join| lab.join_figures.heard(join)));
    let heard = machines.exchange(ours).await?;
    if !lab.leads() || joins.is_empty() {
        return Ok(());
    }
    let took = |step: &dyn Fn(usize) -> Option<Time>| {
        let each = (0..joins.len()).filter_map(|at| Some(step(at)?.since(joins[at].due)));
        Vec::from_iter(each.map(|took| took.as_secs_f64()))
    };
    let heard = took(&|at| heard.iter().find_map(|machine| machine[at]));
    let late = heard.iter().filter(|&&took| took > TO_SPEAK.as_secs_f64()).count();
    lab.progress.say(&format!("{} joins, {late} heard after over {TO_SPEAK:?}:", joins.len()));
    for (what, mut values) in [
        ("returned, s", took(&|at| joins[at].returned)),
        ("heard, s", heard),
        ("history, s", took(&|at| joins[at].history)),
        ("full state, s", took(&|at| joins[at].full)),
        ("memory, MiB", joins.iter().map(|it| (it.peak_rss_bytes >> 20) as f64).collect()),
    ] {
        values.sort_by(f64::total_cmp);
        let spread = values
            .last()
            .map(|worst| format!("median {:>7.2}, worst {worst:>7.2}, ", values[values.len() / 2]));
        lab.progress.say(&format!("  {what:<14}{}of {}", spread.unwrap_or_default(), values.len()));
    }
    Ok(())
}
