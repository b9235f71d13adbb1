//! Open-loop load: each act starts when it is due, however many are still unanswered.

use std::{collections::HashMap, sync::Arc};

use serde_json::{Value, json};
use tokio::{
    sync::{Mutex, Semaphore},
    task::JoinSet,
};
use wade_lab_check::history::{Id, Recorder, Sent, Time};

use super::{
    Lab,
    ledger::Ledger,
    retry::{Backoff, is_passing},
};
use crate::{
    client::{Draft, User},
    node::Node,
    plan::{Act, DRIFTER, founder_traffic},
};

/// Keeps the lab within its open files when servers stall. A request that waits for a place has
/// the wait counted against it, since latency runs from when it was due.
pub(super) const REQUESTS_IN_FLIGHT: usize = 3_000;

/// Sends events for the users of real servers, and records every attempt.
pub(crate) struct Sender {
    recorder: Recorder,
    ledger: Arc<Ledger>,
    places: Semaphore,
}

impl Sender {
    pub(crate) fn new(recorder: Recorder, ledger: Arc<Ledger>) -> Self {
        Self { recorder, ledger, places: Semaphore::new(REQUESTS_IN_FLIGHT) }
    }

    /// Tries until the server gives an ID or a refusal that is final.
    pub(super) async fn send(&self, node: &Node, user: &User, draft: &Draft, due: Time) {
        let mut backoff = Backoff::default();
        loop {
            let place = self.places.acquire().await;
            let sent = self.recorder.now();
            let answer = user.send(draft).await;
            drop(place);
            self.recorder.record(Sent {
                server: node.name(),
                user: user.id.clone(),
                due,
                sent,
                done: self.recorder.now(),
                outcome: answer.as_deref().map(Id::of).map_err(Clone::clone),
            });
            match answer {
                Ok(event_id) => return self.ledger.sent(&event_id, due),
                Err(failure) if is_passing(&failure) => backoff.wait().await,
                Err(_) => return,
            }
        }
    }
}

/// Plays this machine's share of the founders' traffic until the load is over, and then waits for
/// the last answers.
pub(super) async fn play(lab: Arc<Lab>, start: Time) {
    let mut acts = JoinSet::new();
    let mut drifters: HashMap<_, Arc<Mutex<usize>>> = HashMap::new();
    for (number, (at, host, act)) in founder_traffic(&lab.plan).enumerate() {
        let due = start + at;
        if lab.load_over.run_until_cancelled(lab.sleep_until(due)).await.is_none() {
            break;
        }
        while acts.try_join_next().is_some() {}
        let Some(node) = lab.nodes.get(&host).cloned() else { continue };
        let (lab, drifter) = (lab.clone(), drifters.entry(host).or_default().clone());
        acts.spawn(async move {
            // One user's comings and goings make sense only in turn.
            let mut steps;
            let (user, draft) = match act {
                Act::Speak { user } => (node.user(user.localpart()), message(number)),
                Act::Ban { moderator, victim } => {
                    let ban = membership(victim.as_str(), json!({ "membership": "ban" }));
                    (node.user(moderator.localpart()), ban)
                }
                Act::Drift => {
                    steps = drifter.lock().await;
                    *steps += 1;
                    let user = node.user(DRIFTER);
                    let draft = membership(&user.id, drift(*steps));
                    (user, draft)
                }
            };
            lab.sender.send(&node, &user, &draft, due).await;
        });
    }
    acts.join_all().await;
}

fn message(number: usize) -> Draft {
    let body = format!("Message {number}: has anyone seen the river this high before?");
    Draft::Message { transaction: format!("load{number}"), body }
}

fn membership(user: &str, content: Value) -> Draft {
    Draft::State { kind: "m.room.member", key: user.to_owned(), content }
}

/// Joins, changes name and leaves, over and over.
fn drift(step: usize) -> Value {
    match step % 3 {
        0 => json!({ "membership": "leave" }),
        _ => json!({ "membership": "join", "displayname": format!("Drifter {step}") }),
    }
}
