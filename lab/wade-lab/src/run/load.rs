//! Open-loop load: each act starts when it is due, however many are still unanswered.

use std::{collections::HashMap, sync::Arc, time::Duration};

use futures_util::future::join_all;
use serde_json::json;
use tokio::{
    sync::{Mutex, Semaphore},
    task::JoinSet,
};
use wade_lab_check::history::{Failure, Id, Recorder, Sent, Time};

use super::{
    Lab,
    ledger::Ledger,
    retry::{Backoff, is_passing},
};
use crate::{
    client::{Draft, User},
    node::Node,
    plan::{Act, DRIFTER, Role, founder_traffic},
};

/// Keeps the lab within its open files when servers stall. A request that waits for a place has
/// the wait counted against it, since latency runs from when it was due.
const REQUESTS_IN_FLIGHT: usize = 3_000;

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

    /// Tries until the server gives an ID or a refusal that is final, or is gone.
    pub(super) async fn send(&self, node: &Node, user: &User, draft: &Draft, due: Time) {
        let mut backoff = Backoff::default();
        while !node.gone.is_cancelled() {
            match self.attempt(node, user, draft, due).await {
                Err(failure) if is_passing(&failure) => backoff.wait().await,
                _ => return,
            }
        }
    }

    /// Tries once, and returns the event's ID.
    pub(super) async fn attempt(
        &self,
        node: &Node,
        user: &User,
        draft: &Draft,
        due: Time,
    ) -> Result<String, Failure> {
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
        answer.inspect(|event_id| self.ledger.sent(node.part.id, event_id, due))
    }
}

/// Plays this machine's share of the real servers' traffic until the load is over, and then waits
/// for the last answers.
pub(super) async fn play(lab: Arc<Lab>, start: Time) {
    let joiners = lab.nodes.values().filter(|node| node.part.role == Role::Joiner);
    tokio::join!(play_founders(&lab, start), join_all(joiners.map(|it| play_joiner(&lab, it))));
}

/// Starts an act `per_s` times a second until the load is over, and waits for the last to end.
pub(super) async fn beats<A>(lab: &Lab, per_s: f64, act: impl Fn(Time) -> A)
where
    A: Future<Output = ()> + Send + 'static,
{
    let Ok(gap) = Duration::try_from_secs_f64(per_s.recip()) else { return };
    let (mut acts, mut due) = (JoinSet::new(), lab.recorder.now() + gap);
    while lab.load_over.run_until_cancelled(lab.sleep_until(due)).await.is_some() {
        while acts.try_join_next().is_some() {}
        acts.spawn(act(due));
        due = due + gap;
    }
    acts.join_all().await;
}

async fn play_joiner(lab: &Arc<Lab>, node: &Arc<Node>) {
    let speak = |due: Time| {
        let (lab, node) = (lab.clone(), node.clone());
        async move {
            if lab.arrivals.has_spoken(node.part.id) {
                lab.sender.send(&node, &node.first_user(), &message(due.0 as usize), due).await;
            }
        }
    };
    beats(lab, lab.plan.scenario.load.joiner_messages, speak).await;
}

async fn play_founders(lab: &Arc<Lab>, start: Time) {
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
                    (node.user(moderator.localpart()), Draft::membership(victim.as_str(), "ban"))
                }
                Act::Drift => {
                    steps = drifter.lock().await;
                    *steps += 1;
                    let user = node.user(DRIFTER);
                    let draft = drift(&user.id, *steps);
                    (user, draft)
                }
            };
            lab.sender.send(&node, &user, &draft, due).await;
        });
    }
    acts.join_all().await;
}

fn message(number: usize) -> Draft {
    let body = format!("Message {number}: has anyone else built this board at home?");
    Draft::Message { transaction: format!("load{number}"), body }
}

/// Joins, changes name and leaves, over and over.
fn drift(user: &str, step: usize) -> Draft {
    if step.is_multiple_of(3) {
        return Draft::membership(user, "leave");
    }
    let content = json!({ "membership": "join", "displayname": format!("Drifter {step}") });
    Draft::State { kind: "m.room.member", key: user.to_owned(), content }
}
