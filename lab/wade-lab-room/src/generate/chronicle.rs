//! The history, one event after another.
//!
//! A long calm is followed by a peak, with a lull between them in which a single message cites
//! every head. The peak descends from that message alone, so a file without the calm's messages
//! still ends in the same heads and the same state.

use std::{collections::VecDeque, time::Duration};

use rand::{RngExt, distr::weighted::WeightedIndex, rngs::Xoshiro256PlusPlus, seq::IndexedRandom};
use ruma::{CanonicalJsonValue, events::StateEventType};

use super::{
    calm_gap, gap,
    plot::{FOUNDER, Person, Plot, Step, Who},
    staff::Staff,
};
use crate::{
    Fate, Form, RoomSpec, Server, Standing,
    graph::{
        Frontier, Graph,
        draft::{Draft, strings},
    },
    pdu::Unsigned,
    prose,
    server::Rank,
};

/// A stretch of history at one rate.
struct Era {
    steps: VecDeque<Step>,
    messages: usize,
    mean_gap: Duration,
    /// The time that must pass before it begins.
    lull: Duration,
    age: Age,
}

#[derive(Clone, Copy, PartialEq)]
enum Age {
    /// Its messages are left out of the short form, and no server has died yet.
    Old,
    Recent,
}

/// Yields the events of one form of the history, each with the server that must sign it.
pub(super) struct Chronicle<'a> {
    spec: &'a RoomSpec,
    form: Form,
    graph: Graph,
    eras: VecDeque<Era>,
    now: Duration,
    people: Vec<Person>,
    first_commoner: Who,
    staff: Staff,
    /// By rank: whether the server survives, and who is joined on it.
    homes: Vec<(Fate, Vec<Who>)>,
    zipf: WeightedIndex<f64>,
    rng: Xoshiro256PlusPlus,
}

impl<'a> Chronicle<'a> {
    pub(super) fn new(
        spec: &'a RoomSpec,
        servers: &[Server],
        plot: Plot,
        form: Form,
        start: Duration,
        mut rng: Xoshiro256PlusPlus,
    ) -> Self {
        let delay = Duration::from_millis(spec.propagation_ms.into());
        let rules = spec.version.rules().expect("the spec was validated");
        let room_id = (!rules.authorization.room_create_event_id_as_room_id).then(|| {
            let id = format!("!riverbend{}:{}", spec.seed, spec.servers[0]);
            id.try_into().expect("letters and digits make a valid room ID")
        });
        let graph = Graph::new(rules, room_id, Frontier::new(servers.len(), delay, &mut rng));

        let calm_gap = calm_gap(spec);
        let peak_gap = Duration::from_secs_f64(1.0 / spec.messages_per_s).min(calm_gap);
        let era =
            |steps, messages, mean_gap, age| Era { steps, messages, mean_gap, lull: calm_gap, age };
        let eras = VecDeque::from([
            era(plot.calm, spec.history_messages - spec.recent_messages, calm_gap, Age::Old),
            era(VecDeque::new(), 1, calm_gap, Age::Recent),
            era(plot.peak, spec.recent_messages - 1, peak_gap, Age::Recent),
        ]);

        let weights = (0..servers.len()).map(|rank| Rank(rank).weight());
        Self {
            spec,
            form,
            graph,
            eras,
            now: start,
            people: plot.people,
            first_commoner: plot.first_commoner,
            staff: Staff::new(),
            homes: servers.iter().map(|server| (server.fate, Vec::new())).collect(),
            zipf: WeightedIndex::new(weights).expect("there is a server"),
            rng,
        }
    }

    /// Tells the servers who their members and moderators have turned out to be.
    pub(super) fn finish(self, servers: &mut [Server]) -> Graph {
        for (server, (_, joined)) in servers.iter_mut().zip(&self.homes) {
            server.members = joined.iter().map(|&who| self.people[who].id.clone()).collect();
        }
        for Person { id, server } in self.staff.moderators().iter().map(|&who| &self.people[who]) {
            servers[server.0].moderators.push(id.clone());
        }
        for Person { id, server } in self.staff.admins().iter().map(|&who| &self.people[who]) {
            servers[server.0].admins.push(id.clone());
        }
        self.graph
    }

    fn message(&mut self, age: Age) -> (Who, Draft) {
        let rank = Rank(self.rng.sample(&self.zipf));
        let joined = &self.homes[rank.0].1;
        let speaker = joined.choose(&mut self.rng).copied().filter(|&who| self.is_up(who, age));
        let who = speaker.unwrap_or(FOUNDER);
        (who, Draft::message(&self.people[who].id, &mut self.rng))
    }

    fn step(&mut self, step: Step, age: Age) -> (Who, Draft) {
        match step {
            Step::Found(nth) => (FOUNDER, self.founding_event(nth)),
            Step::Join(who) => {
                self.joined_beside(who).push(who);
                self.step(Step::Rename(who), age)
            }
            Step::Rename(who) => (who, Draft::join(&self.people[who].id, &mut self.rng)),
            Step::Leave(who) => {
                self.remove(who);
                (who, Draft::leave(&self.people[who].id))
            }
            Step::Ban(who) => {
                self.remove(who);
                let by = self.one_of(Staff::moderators, age);
                (by, Draft::ban(&self.people[by].id, &self.people[who].id))
            }
            Step::Promote(who) => {
                let by = self.one_of(Staff::admins, age);
                self.staff.promote(who);
                (by, self.power_levels(by))
            }
            Step::Honour => {
                let commoners = self.first_commoner..self.spec.members;
                self.staff
                    .honour((!commoners.is_empty()).then(|| self.rng.random_range(commoners)));
                let by = self.one_of(Staff::admins, age);
                (by, self.power_levels(by))
            }
            Step::JoinRule(nth) => {
                let by = self.one_of(Staff::admins, age);
                let mut content = strings([("join_rule", &self.spec.join_rules[nth])]);
                content.insert("allow".into(), CanonicalJsonValue::Array(Vec::new()));
                (by, Draft::state(&self.people[by].id, StateEventType::RoomJoinRules, "", content))
            }
            Step::Invite(who) => {
                let by = self.one_of(Staff::moderators, age);
                (by, Draft::invite(&self.people[by].id, &self.people[who].id))
            }
            Step::Outsider(nth) => {
                let (user, standing) = &self.spec.outsiders[nth];
                let draft = if *standing == Standing::Banned { Draft::ban } else { Draft::invite };
                (FOUNDER, draft(&self.people[FOUNDER].id, user))
            }
            Step::Pin(nth) => {
                let by = self.one_of(Staff::moderators, age);
                let content = strings([("summary", prose::sentences(5, &mut self.rng))]);
                let kind = "org.riverbendcommons.project";
                (by, Draft::state(&self.people[by].id, kind, &nth.to_string(), content))
            }
        }
    }

    fn founding_event(&mut self, nth: usize) -> Draft {
        let founder = self.people[FOUNDER].id.clone();
        let set = |kind: StateEventType, field, value: &str| {
            Draft::state(&founder, kind, "", strings([(field, value)]))
        };
        match nth {
            0 => {
                let mut create =
                    set(StateEventType::RoomCreate, "room_version", self.spec.version.as_str());
                if !self.graph.rules.authorization.use_room_create_sender {
                    create.content.insert("creator".into(), founder.to_string().into());
                }
                create
            }
            1 => self.step(Step::Join(FOUNDER), Age::Old).1,
            2 => self.power_levels(FOUNDER),
            3 => set(StateEventType::RoomJoinRules, "join_rule", "public"),
            4 => set(
                StateEventType::RoomHistoryVisibility,
                "history_visibility",
                &self.spec.history_visibility,
            ),
            5 => set(StateEventType::RoomName, "name", "Open Hardware"),
            6 => set(StateEventType::RoomCanonicalAlias, "alias", &self.spec.alias()),
            _ => set(StateEventType::RoomTopic, "topic", "Boards, tools and repairs"),
        }
    }

    fn power_levels(&self, by: Who) -> Draft {
        let content = self.staff.levels(&self.people, &self.graph.rules.authorization);
        Draft::state(&self.people[by].id, StateEventType::RoomPowerLevels, "", content)
    }

    fn one_of(&mut self, group: fn(&Staff) -> &[Who], age: Age) -> Who {
        let chosen = group(&self.staff).choose(&mut self.rng).copied();
        chosen.filter(|&who| self.is_up(who, age)).unwrap_or(FOUNDER)
    }

    fn is_up(&self, who: Who, age: Age) -> bool {
        age == Age::Old || self.homes[self.people[who].server.0].0 == Fate::Alive
    }

    fn joined_beside(&mut self, who: Who) -> &mut Vec<Who> {
        &mut self.homes[self.people[who].server.0].1
    }

    fn remove(&mut self, who: Who) {
        let joined = self.joined_beside(who);
        let at = joined.iter().rposition(|&other| other == who);
        joined.swap_remove(at.expect("only the joined leave or are banned"));
    }

    /// Lets time pass until the next event, and says which step it is if not a message.
    fn advance(&mut self) -> Option<(Option<Step>, Age)> {
        while self.eras.pop_front_if(|era| era.steps.is_empty() && era.messages == 0).is_some() {
            self.now += self.eras.front()?.lull;
        }
        let era = self.eras.front_mut()?;
        self.now += gap(era.mean_gap, &mut self.rng);

        let is_founding = matches!(era.steps.front(), Some(Step::Found(_)));
        if is_founding || self.rng.random_range(0..era.steps.len() + era.messages) >= era.messages {
            Some((era.steps.pop_front(), era.age))
        } else {
            era.messages -= 1;
            Some((None, era.age))
        }
    }
}

impl Iterator for Chronicle<'_> {
    type Item = (Rank, Unsigned);

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            let (step, age) = self.advance()?;
            // A change of the join rule crosses no other event, since resolution would undo joins.
            let lull = match step {
                Some(Step::JoinRule(_)) => calm_gap(self.spec),
                _ => Duration::ZERO,
            };
            self.now += lull;
            let (who, draft) = match step {
                Some(step) => self.step(step, age),
                None => self.message(age),
            };
            let server = self.people[who].server;
            let proposal = self.graph.propose(draft, server, self.now, &mut self.rng);
            let (event, unsigned) = self.graph.commit(proposal, self.now);
            self.now += lull;

            let is_in_short_form = step.is_some() || age == Age::Recent;
            if is_in_short_form {
                self.graph.keep(event);
            }
            if is_in_short_form || self.form == Form::Whole {
                return Some((server, unsigned));
            }
        }
    }
}
