//! The main job: a user on a cold server joins the room, speaks, and waits for its full state.

use std::{collections::BTreeMap, sync::OnceLock, time::Duration};

use futures_util::future::OptionFuture;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};
use wade_lab_check::history::{Answer, Join, Members, Probe, Question, Time};
use wade_lab_faults::HostId;

use super::{
    Lab, first_screen,
    ledger::Maker,
    observers::Sight,
    retry::{Backoff, is_passing},
};
use crate::{
    client::{Draft, User},
    node::Node,
    plan::PlannedJoin,
};

/// The promised ten minutes, and enough beyond them to show that the promise was broken.
pub(super) const GIVE_UP: Duration = Duration::from_secs(630);
/// How long a user who leaves stays away.
const AWAY: Duration = Duration::from_secs(2);
/// In a large room, one joiner in this many also has a client that asks for all members.
const EAGER_EVERY: usize = 10;
/// With more joins than this, their steps are only counted.
const NARRATED_JOINS: usize = 3;

/// How far a joiner has got, for the progress display and for knowing when to stop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Step {
    Cold,
    Joining,
    Joined,
    Spoke,
    Full,
    GaveUp,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Arrival {
    pub(crate) wave: Option<usize>,
    pub(crate) step: Step,
    /// When its join returned.
    pub(crate) joined: Option<Time>,
    /// When its lazy-loading client was first told that the state is full.
    pub(crate) turned_full: Option<Time>,
}

#[derive(Default)]
pub(crate) struct Arrivals {
    here: Mutex<BTreeMap<HostId, Arrival>>,
    /// Those of all machines, as of when these last compared notes.
    pub(super) everywhere: watch::Sender<BTreeMap<HostId, Arrival>>,
    /// See [`wade_lab_check::history::Run::key_lost_at`].
    pub(super) key_lost_at: OnceLock<Time>,
}

impl Arrivals {
    pub(super) fn all(&self) -> Vec<(HostId, Arrival)> {
        self.here.lock().clone().into_iter().collect()
    }

    pub(super) fn has_spoken(&self, joiner: HostId) -> bool {
        self.here.lock().get(&joiner).is_some_and(|it| matches!(it.step, Step::Spoke | Step::Full))
    }

    pub(super) fn expect(&self, join: &PlannedJoin) {
        let arrival =
            Arrival { wave: join.wave, step: Step::Cold, joined: None, turned_full: None };
        self.here.lock().insert(join.joiner, arrival);
    }

    fn advance(&self, joiner: HostId, step: Step, now: Time) {
        self.here.lock().entry(joiner).and_modify(|arrival| {
            arrival.step = arrival.step.max(step);
            arrival.joined = arrival.joined.or((step == Step::Joined).then_some(now));
        });
    }

    fn note_full_state(&self, joiner: HostId, now: Time) {
        self.here.lock().entry(joiner).and_modify(|it| _ = it.turned_full.get_or_insert(now));
    }

    /// When a joiner on any machine turns full, unless it gives up.
    async fn turns_full(&self, joiner: HostId) -> Option<Time> {
        let has_ended = |it: &Arrival| it.turned_full.is_some() || it.step == Step::GaveUp;
        let mut everywhere = self.everywhere.subscribe();
        let all = everywhere.wait_for(|all| all.get(&joiner).is_some_and(has_ended)).await;
        all.ok()?[&joiner].turned_full
    }
}

/// Opens the user's clients now, and joins when it is `due`, or when the joiner that it follows is ready.
pub(super) async fn arrive(lab: &Lab, node: &Node, plan: &PlannedJoin, mut due: Time) {
    let mut sights = vec![lab.observers.follow(node, Members::Lazy)];
    if lab.room_is_small() || plan.joiner.0 % EAGER_EVERY == EAGER_EVERY - 1 {
        sights.push(lab.observers.follow(node, Members::All));
    }
    let mut chat_client = None;
    if lab.plan.scenario.aims.history_within_ms.is_some() {
        let first = node.first_user().follow(None, Duration::ZERO).await;
        chat_client = Some(first.ok().map(|answer| answer.next_batch));
    }
    if let Some(previous) = plan.follows {
        let full = lab.arrivals.turns_full(previous).await;
        due = full.map_or(Time(0), |full| full + plan.at).max(lab.recorder.now());
    }
    lab.sleep_until(due).await;

    let mut joiner = Joiner { lab, node, user: node.first_user(), plan, due };
    if let Some(stay) = plan.leaves_after {
        timeout(GIVE_UP, joiner.come_and_go(stay)).await.ok();
        joiner.due = lab.recorder.now();
    }
    let whole_way = async {
        joiner.reach(Step::Joining);
        joiner.join().await?;
        joiner.reach(Step::Joined);
        // A large room takes seconds to reach a client that asks for all members.
        let full = async {
            for sight in &mut sights {
                sight.wait_for(|&sight| sight >= Sight::Interim).await.ok()?;
                lab.arrivals.note_full_state(plan.joiner, lab.recorder.now());
            }
            Some(())
        };
        let [listing, member] = joiner.questions().map(|question| joiner.probe(question));
        let screen = chat_client.map(|since| first_screen::fill(lab, node, joiner.due, since));
        tokio::join!(joiner.speak(), listing, member, full, OptionFuture::from(screen)).3
    };
    let ended = timeout(GIVE_UP, whole_way).await.ok().flatten();
    joiner.note_join_event().await;
    joiner.reach(ended.map_or(Step::GaveUp, |()| Step::Full));
}

struct Joiner<'a> {
    lab: &'a Lab,
    node: &'a Node,
    user: User,
    plan: &'a PlannedJoin,
    due: Time,
}

impl Joiner<'_> {
    fn reach(&self, step: Step) {
        let now = self.lab.recorder.now();
        self.lab.arrivals.advance(self.plan.joiner, step, now);
        let news = match step {
            Step::Cold | Step::Joining => return,
            Step::Joined => "is in the room",
            Step::Spoke => "has an ID for its first message",
            Step::Full => "has full state, and has listed it",
            Step::GaveUp => "has given up",
        };
        if self.lab.plan.joins.len() <= NARRATED_JOINS {
            let took = now.since(self.due).as_secs_f64();
            self.lab.progress.say(&format!("  {took:>7.2} s  {} {news}", self.user.id));
        }
    }

    /// Joins and speaks, and leaves after `stay` whether or not the state has come by then.
    async fn come_and_go(&self, stay: Duration) -> Option<()> {
        let Lab { arrivals, recorder, sender, .. } = self.lab;
        self.reach(Step::Joining);
        self.join().await?;
        self.reach(Step::Joined);
        self.speak().await;
        self.note_join_event().await;
        sleep((self.due + stay).since(recorder.now())).await;
        arrivals.expect(self.plan);
        let leave = Draft::membership(&self.user.id, "leave");
        sender.send(self.node, &self.user, &leave, recorder.now()).await;
        sleep(AWAY).await;
        Some(())
    }

    /// A join returns no event ID, and settling must wait for that event too.
    async fn note_join_event(&self) {
        let own = self.user.ask(&Question::Member { user: self.user.id.clone() }).await;
        let is_real = |&host: &HostId| self.lab.plan.cast[host].role.is_real();
        let by = if self.plan.via.iter().any(is_real) { Maker::RealServer } else { Maker::StandIn };
        for id in own.into_iter().flat_map(|listing| listing.ids) {
            self.lab.ledger.joined(id, self.due, by);
        }
    }

    async fn join(&self) -> Option<()> {
        let Lab { plan, recorder, .. } = self.lab;
        let via = plan.cast.names(&self.plan.via);
        let mut backoff = Backoff::default();
        let mut last_failure = None;
        loop {
            let outcome = self.user.join(&via).await;
            recorder.record(Join {
                server: self.node.name(),
                user: self.user.id.clone(),
                via: via.clone(),
                witness: self.plan.witness.map(|witness| plan.cast[witness].name.to_string()),
                due: self.due,
                done: recorder.now(),
                outcome: outcome.clone(),
            });
            if let Err(failure) = &outcome
                && last_failure.replace(failure.clone()).is_none()
            {
                self.lab.progress.say(&format!("! {} failed to join: {failure}", self.user.id));
            }
            match outcome {
                Err(failure) if is_passing(&failure) => backoff.wait().await,
                outcome => return outcome.ok(),
            }
        }
    }

    async fn speak(&self) {
        let now = self.lab.recorder.now();
        let body = "Hello! I have just waded in.".to_owned();
        let hello = Draft::Message { transaction: format!("hello{}", now.0), body };
        self.lab.sender.send(self.node, &self.user, &hello, now).await;
        self.reach(Step::Spoke);
    }

    /// One of the three long lists, and one member whom a partial join is sure to leave out.
    fn questions(&self) -> [Question; 2] {
        let number = self.plan.joiner.0;
        let lists = [Question::JoinedMembers, Question::Members, Question::State];
        let servers = self.lab.plan.room.servers();
        let members = &servers[(number + 1) % servers.len()].members;
        let user = members[members.len() - 1].to_string();
        [lists[number % lists.len()].clone(), Question::Member { user }]
    }

    /// Asks until the server gives an answer that it calls complete, or a final refusal.
    async fn probe(&self, question: Question) {
        let recorder = &self.lab.recorder;
        let mut backoff = Backoff::default();
        loop {
            let sent = recorder.now();
            let listing = self.user.ask(&question).await;
            let done = recorder.now();
            let again = listing.as_ref().map_or_else(is_passing, |it| it.flagged_partial);
            let outcome =
                listing.map(|it| Answer { ids: recorder.set(it.ids), flagged: it.flagged_partial });
            let (server, question) = (self.node.name(), question.clone());
            recorder.record(Probe { server, question, sent, done, outcome });
            if !again {
                return;
            }
            backoff.wait().await;
        }
    }
}
