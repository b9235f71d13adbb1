//! Who the users are and what each will do, so that the counts come out exactly.
//!
//! Every step is one state event. A membership cites the one before it, power levels cite theirs,
//! and other state is never overwritten, so each ends up in the final state or its auth chain.

use std::{collections::VecDeque, iter::repeat_n};

use rand::{Rng, RngExt, distr::weighted::WeightedIndex, seq::SliceRandom};
use ruma::OwnedUserId;

use crate::{Fate, RoomSpec, Server, Standing, graph::draft, server::Rank, spec::FOUNDING_EVENTS};

const MAX_MODERATORS: usize = 50;

/// A user's place in [`Plot::people`].
pub(super) type Who = usize;

pub(super) const FOUNDER: Who = 0;
const FIRST_MODERATOR: Who = 1;

pub(super) struct Person {
    pub(super) id: OwnedUserId,
    pub(super) server: Rank,
}

#[derive(Clone, Copy)]
pub(super) enum Step {
    /// The nth of the events that set the room up.
    Found(usize),
    Join(Who),
    Rename(Who),
    Leave(Who),
    Ban(Who),
    Promote(Who),
    /// An edit of the power levels that moves a small honour from one member to another.
    Honour,
    /// The nth piece of extra non-member state.
    Pin(usize),
    /// The nth change of the join rule.
    JoinRule(usize),
    Invite(Who),
    /// The invite or the ban of the nth outsider.
    Outsider(usize),
}

pub(super) struct Plot {
    pub(super) people: Vec<Person>,
    /// The first of the people who are neither the founder nor ever promoted.
    pub(super) first_commoner: Who,
    /// What happens before the peak.
    pub(super) calm: VecDeque<Step>,
    /// What happens among the recent messages, all of it to users of living servers.
    pub(super) peak: VecDeque<Step>,
}

impl Plot {
    pub(super) fn new(spec: &RoomSpec, servers: &[Server], rng: &mut impl Rng) -> Self {
        let moderators = MAX_MODERATORS.min(spec.members / 20).min(spec.power_level_edits / 2);
        let first_commoner = 1 + moderators;
        let commoners = first_commoner..spec.members;

        // The events to spare go to people who came and went, who came back, and to renames.
        let spare = spec.state_events - spec.least_state_events();
        let rejoins = if commoners.is_empty() { 0 } else { spare * 9 / 100 };
        let departed = spare * 27 / 100;
        let renames = spare - 2 * (departed + rejoins);

        let people = people(spec, departed, rng);
        let mut lives: Vec<_> = (0..people.len()).map(|who| vec![Step::Join(who)]).collect();
        lives[FOUNDER].clear();
        (1..first_commoner).for_each(|who| lives[who].push(Step::Promote(who)));
        for _ in 0..rejoins {
            let who = rng.random_range(commoners.clone());
            lives[who].extend([Step::Leave(who), Step::Join(who)]);
        }
        for _ in 0..renames {
            // A few people rename themselves again and again.
            let skewed = rng.random::<f64>() * rng.random::<f64>();
            let who = spec.members - 1 - (skewed * spec.members as f64) as usize;
            lives[who].push(Step::Rename(who));
        }
        for (who, life) in lives.iter_mut().enumerate().skip(spec.members) {
            life.push(if who % 25 == 0 { Step::Ban(who) } else { Step::Leave(who) });
        }
        // The staff's chores are the founder's life, although others will do most of them.
        lives[FOUNDER].extend(repeat_n(Step::Honour, spec.power_level_edits - moderators));
        lives[FOUNDER].extend((0..spec.other_state).map(Step::Pin));
        lives[FOUNDER].shuffle(rng);

        let mut calm: VecDeque<_> = (0..FOUNDING_EVENTS).map(Step::Found).collect();
        if spec.admin_on.is_some() && moderators > 0 {
            // The first to be promoted are the admins.
            calm.extend(lives[FIRST_MODERATOR].drain(..2));
        }
        let mut peak = VecDeque::new();
        let mut earlier = Vec::new();
        for (who, step) in interleave(lives, rng).into_iter().rev() {
            let is_alive = servers[people[who].server.0].fate == Fate::Alive;
            if is_alive && peak.len() < spec.recent_messages / spec.messages_per_change.max(1) {
                peak.push_front(step);
            } else {
                earlier.push(step);
            }
        }
        earlier.reverse();
        let mut places: Vec<_> =
            spec.join_rules.iter().map(|_| rng.random_range(0..=earlier.len())).collect();
        places.sort_unstable();
        for (nth, place) in places.into_iter().enumerate().rev() {
            earlier.insert(place, Step::JoinRule(nth));
        }
        let outsiders = spec.outsiders.iter().enumerate();
        let known = outsiders.filter(|(_, (_, standing))| *standing != Standing::Stranger);
        earlier.extend(known.map(|(nth, _)| Step::Outsider(nth)));

        let mut is_closed = false;
        let mut with_invite = |step| {
            if let Step::JoinRule(nth) = step {
                is_closed = spec.join_rules[nth] != "public";
            }
            let invite = match step {
                Step::Join(who) if is_closed => Some(Step::Invite(who)),
                _ => None,
            };
            invite.into_iter().chain([step])
        };
        calm.extend(earlier.into_iter().flat_map(&mut with_invite));
        let peak = peak.into_iter().flat_map(with_invite).collect();
        Self { people, first_commoner, calm, peak }
    }
}

/// The founder, the other lasting members, and then the `departed`.
fn people(spec: &RoomSpec, departed: usize, rng: &mut impl Rng) -> Vec<Person> {
    let ranks = (0..spec.servers.len()).map(Rank);
    let zipf = WeightedIndex::new(ranks.clone().map(Rank::weight)).expect("there is a server");
    let mut homes: Vec<_> = ranks.collect();
    homes.resize_with(spec.members + departed, || Rank(rng.sample(&zipf)));
    homes[1..spec.members].shuffle(rng);
    let is_the_seat = |&who: &Who| Some(homes[who].0) == spec.admin_on;
    if let Some(who) = (1..spec.members).find(is_the_seat) {
        homes.swap(FIRST_MODERATOR, who);
    }

    let person = |(who, server): (Who, Rank)| Person {
        id: draft::user(who, &spec.servers[server.0], rng),
        server,
    };
    homes.into_iter().enumerate().map(person).collect()
}

/// All the steps in a random order that keeps each life's own.
fn interleave(lives: Vec<Vec<Step>>, rng: &mut impl Rng) -> Vec<(Who, Step)> {
    let mut turns: Vec<_> =
        lives.iter().enumerate().flat_map(|(who, life)| repeat_n(who, life.len())).collect();
    turns.shuffle(rng);
    let mut lives: Vec<_> = lives.into_iter().map(Vec::into_iter).collect();
    turns.into_iter().filter_map(|who| Some((who, lives[who].next()?))).collect()
}
