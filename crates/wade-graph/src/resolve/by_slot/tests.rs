//! Resolving slot by slot, against resolving the whole conflict.

use std::{cell::Cell, collections::BTreeSet, num::NonZeroU64, sync::Arc};

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use ruma::{MilliSecondsSinceUnixEpoch, OwnedRoomId, owned_room_id, owned_server_name};
use serde_json::{Value, json};

use crate::*;

const FOUNDER: &str = "@founder:hub";
const MODERATORS: [&str; 3] = [FOUNDER, "@ann:hub", "@bea:server0"];

/// A room in memory, which counts how often it is read.
struct Room {
    version: RoomVersion,
    id: Option<OwnedRoomId>,
    identity: Identity,
    events: Vec<Arc<Event>>,
    nodes: Vec<Arc<Node>>,
    auth_edges: BTreeSet<(EventIndex, EventIndex)>,
    clock: u32,
    reads_left: Cell<u32>,
}

#[derive(Debug)]
struct Exhausted;

impl Room {
    /// A public room with three moderators.
    fn new(version: RoomVersion) -> (Self, State) {
        let mut room = Self {
            version,
            id: (version != RoomVersion::V12).then(|| owned_room_id!("!room:hub")),
            identity: Identity::from_seed(owned_server_name!("hub"), "a".to_owned(), &[1; 32]),
            events: Vec::new(),
            nodes: Vec::new(),
            auth_edges: BTreeSet::new(),
            clock: 1000,
            reads_left: Cell::new(u32::MAX),
        };
        let create = json!({"room_version": version.id(), "creator": FOUNDER});
        let mut state = room.add(State::EMPTY, draft(FOUNDER, "m.room.create", "", create));
        room.id = Some(room.events[0].room_id().to_owned());
        for draft in [member(FOUNDER, FOUNDER, "join"), room.levels(FOUNDER, 50), rule("public")] {
            state = room.add(state, draft);
        }
        for user in &MODERATORS[1..] {
            state = room.add(state, member(user, user, "join"));
        }
        (room, state)
    }

    fn levels(&self, sender: &str, beas: u32) -> Draft {
        let mut users = json!({MODERATORS[1]: 90, MODERATORS[2]: beas});
        if self.version != RoomVersion::V12 {
            users[FOUNDER] = json!(100);
        }
        draft(sender, "m.room.power_levels", "", json!({"users": users}))
    }

    fn add(&mut self, state: State, draft: Draft) -> State {
        self.add_citing(state, state, draft).expect("the event is allowed")
    }

    /// The state after an event whose auth events are from `cited`, if that allows it.
    fn add_citing(&mut self, before: State, cited: State, draft: Draft) -> Option<State> {
        let slots = draft.auth_slots(self.version).unwrap();
        let cited = Vec::from_iter(slots.iter().filter_map(|&slot| cited.get(self, slot).unwrap()));
        let stated = cited.iter().filter(|it| self.version != RoomVersion::V12 || it.event.0 > 0);
        let index = EventIndex(self.events.len() as u32);
        self.clock += 10;
        let citations = Citations {
            prev_events: Vec::from_iter(self.events.last().map(|last| last.id().to_owned())),
            auth_events: stated.map(|entry| entry.hash.event_id()).collect(),
            depth: index.0.into(),
            origin_server_ts: MilliSecondsSinceUnixEpoch(self.clock.into()),
        };
        let signed = draft.sign(self.version, self.id.as_deref(), &citations, &self.identity);
        let auth = cited.iter().map(|entry| entry.event).collect();
        let event = Event::new(index, signed.unwrap().into_pdu(), auth);
        AuthEvents::load(self, &event.auth).unwrap().check_cited(self.version, &event).ok()?;

        self.auth_edges.extend(event.auth.iter().map(|&cited| (cited, index)));
        let entry = event.entry().unwrap();
        self.events.push(Arc::new(event));
        before.with(self, entry).ok()
    }

    fn resolve_whole(&mut self, states: &[State], join_depth: u64) -> State {
        let resolution = resolve_partial(&Memo::default(), self, self.version, states, join_depth);
        resolution.unwrap().write(self).unwrap()
    }

    fn resolve_by_slot(
        &mut self,
        resolver: &mut SlotResolver,
        states: &[State],
        join_depth: u64,
        reads: u32,
    ) -> Option<State> {
        self.reads_left.set(reads);
        let state = resolver.resolve(self, states, join_depth);
        self.reads_left.set(u32::MAX);
        state.ok().flatten()
    }

    fn read<T>(&self, value: T) -> Result<T, Exhausted> {
        self.reads_left.set(self.reads_left.get().checked_sub(1).ok_or(Exhausted)?);
        Ok(value)
    }
}

impl Graph for Room {
    type Error = Exhausted;

    fn event(&self, index: EventIndex) -> Result<Arc<Event>, Exhausted> {
        self.read(self.events[index.0 as usize].clone())
    }

    fn node(&self, id: NodeId) -> Result<Arc<Node>, Exhausted> {
        self.read(self.nodes[id.0.get() as usize - 1].clone())
    }

    fn citers(&self, cited: EventIndex, after: EventIndex) -> Result<Vec<EventIndex>, Exhausted> {
        let later = (cited, EventIndex(after.0 + 1))..=(cited, EventIndex(u32::MAX));
        self.read(self.auth_edges.range(later).take(32).map(|&(_, citer)| citer).collect())
    }
}

impl GraphMut for Room {
    fn add_node(&mut self, node: Node) -> NodeId {
        self.nodes.push(Arc::new(node));
        NodeId(NonZeroU64::new(self.nodes.len() as u64).unwrap())
    }
}

fn draft(sender: &str, kind: &str, state_key: &str, content: Value) -> Draft {
    let (sender, content) = (sender.try_into().unwrap(), serde_json::from_value(content).unwrap());
    Draft { sender, kind: kind.into(), state_key: Some(state_key.to_owned()), content }
}

fn member(sender: &str, target: &str, membership: &str) -> Draft {
    draft(sender, "m.room.member", target, json!({"membership": membership}))
}

fn rule(join_rule: &str) -> Draft {
    draft(FOUNDER, "m.room.join_rules", "", json!({"join_rule": join_rule}))
}

fn user(number: u32) -> String {
    format!("@user{number}:server{}", (number + 1).trailing_zeros())
}

/// Mostly changes of ordinary users' memberships, and now and then one that others depend on.
fn any_draft(room: &Room, users: u32, rng: &mut StdRng) -> Draft {
    let [one, other] = [0; 2].map(|_| user(rng.random_range(0..users)));
    let [moderator, colleague] = [0; 2].map(|_| *MODERATORS.choose(rng).unwrap());
    let verdict = *["ban", "leave", "invite"].choose(rng).unwrap();
    match rng.random_range(0..100) {
        0..2 => room.levels(moderator, *[0, 50, 60].choose(rng).unwrap()),
        2..4 => rule(["public", "public", "invite"].choose(rng).unwrap()),
        4..6 => member(moderator, moderator, "join"),
        6 => member(moderator, colleague, verdict),
        7..10 => member(&other, &one, "invite"),
        10..20 => draft(moderator, "org.example.note", one.trim_start_matches('@'), json!({})),
        20..45 => member(moderator, &one, verdict),
        45..55 => member(&one, &one, "leave"),
        _ => member(&one, &one, "join"),
    }
}

#[test]
fn whatever_is_resolved_slot_by_slot_is_what_the_whole_conflict_resolves_to() {
    let (mut merges, mut resolved) = (0, 0);
    // Each of the later seeds is the first to fail without one of the resolver's rarer checks.
    for seed in (0..60).chain([162, 266, 734, 1003]) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let version = [RoomVersion::V11, RoomVersion::V12][seed as usize % 2];
        let ((mut room, first), mut resolver) = (Room::new(version), SlotResolver::new(version));
        let (mut states, users) = (vec![first], *[6, 30, 200].choose(rng).unwrap());
        let mut last_merge = Vec::new();
        for step in 0..400 {
            let reach = states.len().min(if rng.random_bool(0.05) { 40 } else { 5 });
            let (recent, count) = (&states[states.len() - reach..], rng.random_range(1..=4));
            let mut parents = Vec::from_iter(recent.sample(rng, count).copied());
            // The same conflict again, after both of its sides have taken the same change.
            if rng.random_bool(0.1) && !last_merge.is_empty() {
                let newest = room.events.last().unwrap().entry().unwrap();
                let with_it = |state: &State| state.with(&mut room, newest).unwrap();
                parents = last_merge.iter().map(with_it).collect();
            }
            let join_depth =
                if rng.random_bool(0.1) { room.events.len() as u64 / 20 * 20 } else { 0 };
            let reads = if rng.random_bool(0.1) { rng.random_range(0..200) } else { u32::MAX };

            let whole = room.resolve_whole(&parents, join_depth);
            let by_slot = room.resolve_by_slot(&mut resolver, &parents, join_depth, reads);
            let differences = by_slot.map(|state| state.diff(&room, whole, Prefix::ALL).unwrap());
            assert_eq!(differences.unwrap_or_default(), [], "seed {seed}, step {step}");
            let digests = by_slot.map(|it| [it, whole].map(|state| state.digest(&room).unwrap()));
            assert!(digests.is_none_or(|[one, other]| one == other), "seed {seed}, step {step}");
            if parents.iter().any(|&parent| parent != parents[0]) {
                merges += 1;
                resolved += u32::from(by_slot.is_some());
            }

            let cited = if rng.random_bool(0.1) { *recent.choose(rng).unwrap() } else { whole };
            room.clock -= rng.random_range(0..20).min(room.clock);
            let draft = any_draft(&room, users, rng);
            states.push(room.add_citing(whole, cited, draft).unwrap_or(whole));
            last_merge = parents;
        }
    }
    assert!(resolved > merges / 4, "only {resolved} of {merges} merges were resolved by slot");
}

#[test]
fn merging_with_a_moderator_who_is_further_and_further_behind_costs_no_more() {
    for version in [RoomVersion::V11, RoomVersion::V12] {
        let ((mut room, split), mut resolver) = (Room::new(version), SlotResolver::new(version));
        let (mut raiders, mut moderator) = (split, split);
        for raider in (0..1500).map(user) {
            raiders = room.add(raiders, member(&raider, &raider, "join"));
            moderator = room.add(moderator, member(FOUNDER, &raider, "ban"));
            let merged = room.resolve_by_slot(&mut resolver, &[raiders, moderator], 0, 1000);
            assert!(merged.is_some(), "it took more than 1,000 reads by the time of {raider}");
        }
        let merged = room.resolve_by_slot(&mut resolver, &[raiders, moderator], 0, 1000).unwrap();
        let whole = room.resolve_whole(&[raiders, moderator], 0);
        assert_eq!(merged.digest(&room).unwrap(), whole.digest(&room).unwrap());
    }
}

#[test]
fn merging_with_a_newcomer_who_knows_hardly_any_members_costs_no_more_as_others_join() {
    let version = RoomVersion::V12;
    let ((mut room, split), mut resolver) = (Room::new(version), SlotResolver::new(version));
    let newcomer = room.add(split, member("@ada:newcomer", "@ada:newcomer", "join"));
    let mut others = newcomer;
    for raider in (0..1500).map(user) {
        others = room.add(others, member(&raider, &raider, "join"));
        let merged = room.resolve_by_slot(&mut resolver, &[others, newcomer], 0, 1000);
        assert_eq!(merged, Some(others), "it took over 1,000 reads by the time of {raider}");
    }
}

#[test]
fn a_user_who_has_come_and_gone_many_times_on_one_branch_is_resolved_alone() {
    for version in [RoomVersion::V11, RoomVersion::V12] {
        let ((mut room, first), drifter) = (Room::new(version), user(0));
        let behind = room.add(first, member(&drifter, &drifter, "join"));
        let mut ahead = behind;
        for membership in ["leave", "join"].repeat(30) {
            ahead = room.add(ahead, member(&drifter, &drifter, membership));
        }
        let resolver = &mut SlotResolver::new(version);
        assert_eq!(room.resolve_by_slot(resolver, &[behind, ahead], 0, 2000), Some(ahead));
    }
}
