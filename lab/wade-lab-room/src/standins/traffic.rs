//! What the stand-ins' users do, on a schedule that no slow server can hold up.

use std::{collections::HashMap, sync::Arc, time::Duration};

use parking_lot::RwLock;
use rand::{
    RngExt, SeedableRng, distr::weighted::WeightedIndex, rngs::Xoshiro256PlusPlus,
    seq::IndexedRandom,
};
use ruma::OwnedUserId;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::watch,
    time::{Instant, sleep_until},
};
use wade_lab_check::history::{Publish, Recorder};

use super::{
    Layout, StandIn,
    outbox::{Outbox, Outgoing},
    replica::Replica,
    short,
    tally::Counter,
};
use crate::{
    Fate, Room,
    graph::{
        Index, StateKey,
        draft::{self, Draft},
    },
    server::Rank,
};

/// The traffic of all the stand-ins together, in every shard.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Traffic {
    /// Events a second, at random times, from servers and users chosen by Zipf's law.
    pub per_s: f64,
    /// The share of them that are not messages but joins, leaves, renames and bans.
    pub churn_share: f64,
    /// The share of them that also cite many parents from before the run.
    pub old_parent_share: f64,
}

impl Traffic {
    pub const SILENCE: Self = Self { per_s: 0.0, churn_share: 0.0, old_parent_share: 0.0 };
}

/// The users of one shard.
pub(super) struct Crowd {
    /// Each stand-in with its generated members, who speak and rename themselves but never leave.
    homes: Vec<(Arc<StandIn>, Vec<OwnedUserId>)>,
    zipf: WeightedIndex<f64>,
    /// This shard's part of all the traffic.
    share: f64,
    moderators: Vec<User>,
    /// They keep their names. One may have left for a forgery, and a new name would be a join.
    admins: Vec<OwnedUserId>,
    /// Users who joined during the run. They only lurk, so no ban races anything they do.
    visitors: Vec<User>,
    next_visitor: usize,
    old_parents: Vec<Index>,
    rng: Xoshiro256PlusPlus,
}

type User = (Arc<StandIn>, OwnedUserId);

impl Crowd {
    /// `None` if the shard has no living server.
    pub(super) fn new<'a>(
        room: &Room,
        layout: &Layout,
        shard: usize,
        living: impl Iterator<Item = &'a Arc<StandIn>>,
    ) -> Option<Self> {
        let mut living: Vec<_> = living.cloned().collect();
        living.sort_by_key(|stand_in| stand_in.rank);
        let zipf = WeightedIndex::new(living.iter().map(|it| it.rank.weight())).ok()?;
        let everywhere: f64 = (room.servers().iter().enumerate())
            .filter(|(_, server)| server.fate == Fate::Alive && layout.plays(&server.name))
            .map(|(rank, _)| Rank(rank).weight())
            .sum();

        let server = |stand_in: &StandIn| &room.servers()[stand_in.rank.0];
        let moderators = (living.iter()).flat_map(|home| {
            server(home).moderators.iter().map(|user| (home.clone(), user.clone()))
        });
        Some(Self {
            homes: living.iter().map(|home| (home.clone(), server(home).members.clone())).collect(),
            share: zipf.total_weight() / everywhere,
            zipf,
            moderators: moderators.collect(),
            admins: living.iter().flat_map(|home| server(home).admins.clone()).collect(),
            visitors: Vec::new(),
            old_parents: room.old_parent_indexes(),
            // Generated users' numbers are all lower.
            next_visitor: room.spec().state_events,
            rng: Xoshiro256PlusPlus::seed_from_u64(room.spec().seed.wrapping_add(1 + shard as u64)),
        })
    }

    /// The wait for the next event of a Poisson process, or `None` in silence.
    fn gap(&mut self, traffic: Traffic) -> Option<Duration> {
        let seconds = -(1.0 - self.rng.random::<f64>()).ln() / (traffic.per_s * self.share);
        Duration::try_from_secs_f64(seconds).ok()
    }

    /// The old parents for the next event: mostly none.
    fn old_parents(&mut self, traffic: Traffic) -> Vec<Index> {
        if traffic.old_parent_share == 0.0 || !self.rng.random_bool(traffic.old_parent_share) {
            return Vec::new();
        }
        let count = self.rng.random_range(1..=self.old_parents.len().max(1));
        self.old_parents.sample(&mut self.rng, count).copied().collect()
    }

    fn act(&mut self, traffic: Traffic) -> (Arc<StandIn>, Draft) {
        let rng = &mut self.rng;
        let (home, members) = &self.homes[rng.sample(&self.zipf)];
        // A uniform logarithm is Zipf's law, near enough.
        let nth = ((members.len() + 1) as f64).powf(rng.random()) as usize;
        let member = &members[nth.clamp(1, members.len()) - 1];
        if rng.random::<f64>() >= traffic.churn_share {
            return (home.clone(), Draft::message(member, rng));
        }

        match rng.random_range(0..10) {
            0..3 if !self.admins.contains(member) => (home.clone(), Draft::join(member, rng)),
            kind @ 3..6 if !self.visitors.is_empty() => {
                let at = rng.random_range(0..self.visitors.len());
                let (home, visitor) = self.visitors.swap_remove(at);
                match self.moderators.choose(rng).filter(|_| kind == 3) {
                    Some((home, moderator)) => (home.clone(), Draft::ban(moderator, &visitor)),
                    None => (home, Draft::leave(&visitor)),
                }
            }
            _ => {
                let visitor = draft::user(self.next_visitor, &home.caller.name, rng);
                self.next_visitor += 1;
                self.visitors.push((home.clone(), visitor.clone()));
                (home.clone(), Draft::join(&visitor, rng))
            }
        }
    }
}

/// Where the crowd's events go.
#[derive(Clone)]
pub(super) struct Stage {
    pub(super) replica: Arc<RwLock<Replica>>,
    pub(super) outbox: Arc<Outbox>,
    pub(super) recorder: Recorder,
    pub(super) counter: Counter,
}

impl Stage {
    pub(super) async fn play(self, mut crowd: Crowd, mut orders: watch::Receiver<Traffic>) {
        loop {
            let traffic = *orders.borrow_and_update();
            let perform = async {
                let mut due = Instant::now();
                while let Some(next) = crowd.gap(traffic).and_then(|gap| due.checked_add(gap)) {
                    due = next;
                    sleep_until(due).await;
                    let (home, draft) = crowd.act(traffic);
                    let old_parents = crowd.old_parents(traffic);
                    self.publish_on(draft, &old_parents, &home, due, &mut crowd.rng);
                }
                std::future::pending::<()>().await;
            };
            tokio::select! {
                biased;
                changed = orders.changed() => if changed.is_err() { return },
                () = perform => {}
            }
        }
    }

    pub(super) fn publish(
        &self,
        draft: Draft,
        home: &Arc<StandIn>,
        due: Instant,
        rng: &mut Xoshiro256PlusPlus,
    ) -> Option<Index> {
        self.publish_on(draft, &[], home, due, rng)
    }

    fn publish_on(
        &self,
        draft: Draft,
        old_parents: &[Index],
        home: &Arc<StandIn>,
        due: Instant,
        rng: &mut Xoshiro256PlusPlus,
    ) -> Option<Index> {
        let made = self.replica.write().publish(draft, old_parents, home, rng);
        let index = made.map_err(|why| self.counter.complain(|it| &mut it.forbidden, why)).ok()?;
        self.send_out(index, home, due);
        Some(index)
    }

    pub(super) fn forge(
        &self,
        draft: Draft,
        pretence: &HashMap<StateKey, Index>,
        home: &Arc<StandIn>,
        due: Instant,
        rng: &mut Xoshiro256PlusPlus,
    ) -> Index {
        let index = self.replica.write().forge(draft, pretence, home, rng);
        self.send_out(index, home, due);
        index
    }

    fn send_out(&self, index: Index, home: &Arc<StandIn>, due: Instant) {
        let (event, audience) = self.replica.read().outgoing(index, home.rank);
        let Outgoing { id, pdu } = &event;
        self.recorder.pdu(short(*id), serde_json::from_slice(pdu).expect("held events parse"));
        let (server, due) =
            (home.caller.name.to_string(), self.recorder.clock().at(due.into_std()));
        self.recorder.on_schedule(due);
        self.recorder.record(Publish { server, due, event: short(*id) });
        self.outbox.push(event, home, audience);
        self.counter.count(|tally| &mut tally.published);
    }
}
