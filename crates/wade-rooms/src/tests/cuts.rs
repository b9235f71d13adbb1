//! The states that follow from a cut are those that a peer would have told one by one.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use rand::{RngExt, seq::IndexedRandom};
use ruma::OwnedEventId;
use wade_graph::EventHash;

use super::{
    cases::{Case, for_seeds},
    model::{FOUNDER, Model, member, message},
    random,
    server::Server,
};
use crate::{Skeleton, StateIds, full_state::full};

/// A random room, some of its latest events, and a skeleton that has seen most of those before them.
fn room_with_skeleton(case: &Case) -> (Model, Vec<OwnedEventId>, Vec<OwnedEventId>, Skeleton) {
    let (mut model, mut rng) = (random::room(case), case.rng());
    for mut rng in case.steps(30) {
        random::grow(&mut model, &mut rng, 0);
    }
    let latest = |count: usize| &model.order[model.order.len() - count..];
    let tops = Vec::from_iter(latest(12).sample(&mut rng, 6).cloned());
    let mut seen = latest(rng.random_range(12..36)).to_vec();
    seen.retain(|_| rng.random_bool(0.95));
    let mut skeleton = Skeleton::default();
    tops.iter().for_each(|top| skeleton.add_top(&model[top].event));
    skeleton.extend(seen.iter().map(|id| &*model[id].event));
    seen.extend(tops.clone());
    (model, tops, seen, skeleton)
}

/// Tells a server the true states before the `cut`, and gives the whole lists that it makes of them.
fn lists_from(
    server: &mut Server,
    model: &Model,
    skeleton: &Skeleton,
    cut: &[EventHash],
) -> HashMap<OwnedEventId, BTreeSet<OwnedEventId>> {
    let tell =
        |it: &EventHash| (*it, full(server.make_state(model, &model[&it.event_id()].before)));
    let told = cut.iter().map(tell).collect();
    server.run();
    let mut lists = HashMap::new();
    for (ids, tops) in server.view().states_from_cut(skeleton, &told).unwrap().states {
        let StateIds::Relative { base, removed, added } = &*ids else { panic!("a whole list") };
        let mut list = BTreeSet::from_iter(server.whole(model, base.state()).into_values());
        list.retain(|id| !removed.contains(&EventHash::of(id).unwrap()));
        list.extend(added.iter().map(EventHash::event_id));
        lists.extend(tops.iter().map(|top| (top.event_id(), list.clone())));
    }
    lists
}

#[test]
fn a_state_that_follows_from_a_cut_is_the_one_that_a_peer_would_list() {
    let (spared, unknown) = (AtomicUsize::new(0), AtomicUsize::new(0));
    for_seeds(64, |case| {
        let (model, tops, _, skeleton) = room_with_skeleton(case);
        let (mut server, mut rng) = (Server::founding(&case.store, "hub", &model), case.rng());
        let cut = skeleton.cut();
        let changes = skeleton.changes_above(&cut).into_iter().filter(|_| rng.random_bool(0.98));
        server.store_outliers(&model, changes.map(|it| it.event_id()));

        let lists = lists_from(&mut server, &model, &skeleton, &cut);

        for top in tops.iter().filter(|it| !cut.contains(&EventHash::of(it).unwrap())) {
            let Some(list) = lists.get(top) else {
                unknown.fetch_add(1, Relaxed);
                continue;
            };
            let told = BTreeSet::from_iter(model[top].before.values().cloned());
            assert_eq!(*list, told, "before event {}", model.number(top));
            spared.fetch_add(1, Relaxed);
        }
    });
    let (spared, unknown) = (spared.into_inner(), unknown.into_inner());
    assert!(spared > unknown, "{spared} states followed, and {unknown} did not");
}

#[test]
fn a_cut_lies_on_every_way_back_and_no_fewer_events_do() {
    for_seeds(32, |case| {
        let (model, tops, seen, skeleton) = room_with_skeleton(case);
        // A way back from a top to the edge that avoids `cut`.
        let way_around = |cut: &[OwnedEventId]| {
            let mut ways = Vec::from_iter(tops.iter().map(|top| vec![top.clone()]));
            let mut passed = HashSet::new();
            while let Some(way) = ways.pop() {
                let last = &way[way.len() - 1];
                if cut.contains(last) || !passed.insert(last.clone()) {
                    continue;
                }
                let parents = model[last].event.prev_events();
                if parents.is_empty() || parents.iter().any(|it| !seen.contains(it)) {
                    return Some(way);
                }
                ways.extend(parents.iter().map(|it| [&way[..], std::slice::from_ref(it)].concat()));
            }
            None
        };

        let cut = Vec::from_iter(skeleton.cut().iter().map(EventHash::event_id));

        assert_eq!(way_around(&cut), None);
        assert!(cut.len() <= skeleton.width());
        let mut narrower = HashSet::from([Vec::new()]);
        for _ in 0..cut.len() {
            let widen = |cut: Vec<_>| {
                let way = way_around(&cut).expect("fewer events would do");
                way.into_iter().map(move |it| {
                    Vec::from_iter(BTreeSet::from_iter([cut.clone(), vec![it]].concat()))
                })
            };
            narrower = narrower.into_iter().flat_map(widen).collect();
        }
    });
}

#[test]
fn nothing_follows_from_a_change_of_state_that_is_not_held() {
    let (case, mut model) = (Case::chosen(0, &[]), Model::new(wade_graph::RoomVersion::V12, 0));
    let said = model.add(message(FOUNDER, "Before"));
    let join = model.add(member("@bea:north", "@bea:north", "join"));
    let top = model.add(message(FOUNDER, "After"));
    let mut skeleton = Skeleton::default();
    skeleton.add_top(&model[&top].event);
    skeleton.extend([&said, &join].into_iter().map(|id| &*model[id].event));
    let (mut server, cut) =
        (Server::founding(&case.store, "hub", &model), [model[&said].event.hash()]);

    assert!(lists_from(&mut server, &model, &skeleton, &cut).is_empty());

    server.store_outliers(&model, [join.clone()]);
    assert!(lists_from(&mut server, &model, &skeleton, &cut)[&top].contains(&join));
}
