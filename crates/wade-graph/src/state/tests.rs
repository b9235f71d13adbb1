use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    num::NonZeroU64,
    sync::Arc,
};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use ruma::ServerName;

use crate::*;

#[derive(Default)]
struct Nodes {
    nodes: Vec<Arc<Node>>,
    reads: std::cell::Cell<usize>,
}

impl Graph for Nodes {
    type Error = Infallible;

    fn event(&self, _: EventIndex) -> Result<Arc<Event>, Infallible> {
        unreachable!("the trie never loads an event")
    }

    fn node(&self, id: NodeId) -> Result<Arc<Node>, Infallible> {
        self.reads.update(|reads| reads + 1);
        Ok(self.nodes[id.0.get() as usize - 1].clone())
    }

    fn citers(&self, _: EventIndex, _: EventIndex) -> Result<Vec<EventIndex>, Infallible> {
        unreachable!("the trie never loads an event")
    }
}

impl GraphMut for Nodes {
    fn add_node(&mut self, node: Node) -> NodeId {
        self.nodes.push(Arc::new(node));
        NodeId(NonZeroU64::new(self.nodes.len() as u64).unwrap())
    }
}

type Model = BTreeMap<Slot, Entry>;

/// Server 0 has most of the users, as a real room's largest does.
fn entry(rng: &mut StdRng, users: u32) -> Entry {
    let user = rng.random_range(0..users);
    let server = if user % 2 == 0 { 0 } else { user % 23 };
    let (slot, membership) = match user % 11 {
        0 => (Slot::new("m.room.note", &user.to_string()), None),
        _ => {
            let membership = [Membership::Join, Membership::Leave][rng.random_range(0..2)];
            (Slot::new("m.room.member", &format!("@{user}:s{server}")), Some(membership))
        }
    };
    Entry { slot, event: EventIndex(rng.random()), hash: EventHash(rng.random()), membership }
}

fn build(nodes: &mut Nodes, model: &Model) -> State {
    State::EMPTY.edited(nodes, model.iter().map(|(&slot, &e)| (slot, Some(e))).collect()).unwrap()
}

#[test]
fn a_state_behaves_as_a_map_whose_digest_ignores_how_it_came_about() {
    for seed in 0..40 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (nodes, users) = (&mut Nodes::default(), rng.random_range(5..600));
        let (mut state, mut model) = (State::EMPTY, Model::new());
        for _ in 0..40 {
            let (old_state, old_model) = (state, model.clone());
            let removals = rng.random_range(0.0..1.0);
            let edits: Edits = (0..rng.random_range(1..users))
                .map(|_| (entry(rng, users), rng.random_bool(removals)))
                .map(|(entry, remove)| (entry.slot, (!remove).then_some(entry)))
                .collect();
            model.retain(|slot, _| !edits.contains_key(slot));
            model.extend(edits.values().flatten().map(|entry| (entry.slot, *entry)));
            state = state.edited(nodes, edits).unwrap();

            assert_eq!(state.digest(nodes), build(nodes, &model).digest(nodes), "seed {seed}");
            let probe = entry(rng, users).slot;
            assert_eq!(state.get(nodes, probe).unwrap(), model.get(&probe).copied());

            let server = |name| Prefix::server(<&ServerName>::try_from(name).unwrap());
            for within in
                [Prefix::ALL, Prefix::MEMBERS, Prefix::NOT_MEMBERS, server("s0"), server("s3")]
            {
                let inside = || model.values().filter(|entry| within.contains(&entry.slot));
                assert!(state.entries(nodes, within).map(Result::unwrap).eq(inside().copied()));
                assert_eq!(state.tally(nodes, within).unwrap(), inside().map(Tally::from).sum());
                let expected = expected_diff(&old_model, &model, within);
                assert_eq!(old_state.diff(nodes, state, within).unwrap(), expected);
            }
            let joined = model.values().filter(|entry| entry.membership == Some(Membership::Join));
            let mut one_each: Vec<_> = joined.copied().collect();
            one_each.dedup_by_key(|entry| entry.slot.server());
            assert_eq!(state.a_member_per_server(nodes).unwrap(), one_each);
        }
    }
}

fn expected_diff(old: &Model, new: &Model, within: Prefix) -> Vec<Change> {
    let slots: BTreeSet<_> = old.keys().chain(new.keys()).collect();
    let change =
        |&slot| Change { slot, old: old.get(&slot).copied(), new: new.get(&slot).copied() };
    let changes = slots.into_iter().filter(|slot| within.contains(slot)).map(change);
    changes.filter(|change| change.old != change.new).collect()
}

#[test]
fn subtrees_hold_each_member_once_and_a_change_alters_one_of_them() {
    let (rng, nodes) = (&mut StdRng::seed_from_u64(1), &mut Nodes::default());
    let model: Model = (0..5000).map(|_| entry(rng, 100_000)).map(|e| (e.slot, e)).collect();
    let state = build(nodes, &model);
    let subtrees = state.subtrees(nodes, Prefix::MEMBERS, 100).unwrap();

    let entries = subtrees.iter().flat_map(|subtree| state.entries(nodes, subtree.prefix));
    assert!(entries.map(Result::unwrap).eq(model.values().copied().filter(|e| e.slot.is_member())));
    for Subtree { prefix, .. } in &subtrees {
        assert!(state.tally(nodes, *prefix).unwrap().entries <= 100);
        assert_eq!(Prefix::from_hex(&prefix.to_hex()), Some(*prefix));
    }

    let renamed = Entry { hash: EventHash([7; 32]), ..*model.values().last().unwrap() };
    let later = state.with(nodes, renamed).unwrap();
    assert_eq!(subtrees.iter().filter(|&&subtree| !later.has(nodes, subtree).unwrap()).count(), 1);
}

#[test]
fn one_change_to_a_large_state_writes_and_reads_one_path() {
    let (rng, nodes) = (&mut StdRng::seed_from_u64(1), &mut Nodes::default());
    let model = (0..100_000).map(|_| entry(rng, 1_000_000)).map(|e| (e.slot, e)).collect();
    let old = build(nodes, &model);

    let written = nodes.nodes.len();
    let new = old.with(nodes, entry(rng, 1_000_000)).unwrap();
    assert!(nodes.nodes.len() - written <= 8);

    nodes.reads.set(0);
    assert_eq!(old.diff(nodes, new, Prefix::ALL).unwrap().len(), 1);
    assert!(nodes.reads.get() <= 20);
}

#[test]
fn the_servers_that_many_states_lack_are_found_without_a_look_up_for_each_pair() {
    let (rng, nodes) = (&mut StdRng::seed_from_u64(1), &mut Nodes::default());
    let mut member = |user: u32, server: u32, membership| {
        let slot = Slot::new("m.room.member", &format!("@{user}:s{server}"));
        let (event, hash) = (EventIndex(rng.random()), EventHash(rng.random()));
        Entry { slot, event, hash, membership: Some(membership) }
    };
    // Server 0 has 2,001 users, and each other has one.
    let joins = (0..3000).map(|user| member(user, user.saturating_sub(2000), Membership::Join));
    let base = build(nodes, &joins.map(|entry| (entry.slot, entry)).collect());
    let (mut states, mut servers) = (BTreeSet::from([State::EMPTY]), BTreeSet::new());
    for server in (0..1280).step_by(10) {
        let membership = if server < 1000 { Membership::Leave } else { Membership::Join };
        states.insert(base.with(nodes, member(server + 2000, server, membership)).unwrap());
        servers.insert(Prefix::server(&ServerName::parse(format!("s{server}")).unwrap()));
    }

    nodes.reads.set(0);
    let lacking = State::lacking_servers(nodes, &states, &servers).unwrap();

    assert!(nodes.reads.get() < 10 * (states.len() + servers.len()), "{:?}", nodes.reads);
    for server in servers {
        let lacks = |state: &&State| state.tally(nodes, server).unwrap().joined == 0;
        assert!(states.iter().filter(lacks).eq(&lacking[&server]));
    }
}
