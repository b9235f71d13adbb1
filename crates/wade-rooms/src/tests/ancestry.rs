//! The walk that says whether one event descends from another.

use std::collections::{HashMap, HashSet};

use rand::{RngExt, seq::IndexedRandom};
use ruma::OwnedEventId;
use serde_json::json;
use wade_graph::RoomVersion;
use wade_store::{Sqlite, Store};

use super::{
    cases::{Case, for_seeds},
    model::{FOUNDER, Model, message, reissued},
    server::Server,
};
use crate::{
    Arrival, View,
    ancestry::{Descent, StoredEvents, descends, known::KnownAncestors, plausibly_descends},
};

/// A wide graph in which every depth and time is drawn at random.
fn graph_of_liars(case: &Case) -> Model {
    let mut model = Model::new(RoomVersion::V11, case.seed);
    for mut rng in case.steps(25) {
        let count = rng.random_range(1..=2);
        let parents = Vec::from_iter(model.order[3..].sample(&mut rng, count).cloned());
        model.clock = rng.random_range(0..1000);
        let body = model.order.len().to_string();
        let event = model.sign_after(message(FOUNDER, &body), &parents, &[]);
        model.adopt(reissued(RoomVersion::V11, &event, "depth", json!(rng.random_range(1..30))));
    }
    model
}

/// What `view` says of every pair of events, and the truth.
fn answers(model: &Model, view: &View) -> Vec<(Descent, Descent)> {
    let mut ancestors = HashMap::<_, HashSet<&OwnedEventId>>::new();
    let mut answers = Vec::new();
    for id in &model.order {
        let event = &model[id].event;
        let earlier = event.prev_events().iter().flat_map(|parent| &ancestors[parent]);
        let its = HashSet::from_iter(earlier.copied().chain([id]));
        answers.extend(model.order.iter().map(|other| {
            let truth = if its.contains(other) { Descent::Yes } else { Descent::No };
            (descends(view, event, &model[other].event).unwrap(), truth)
        }));
        ancestors.insert(id, its);
    }
    answers
}

#[test]
fn a_whole_graph_gives_the_true_answer_whatever_depths_and_times_claim() {
    for_seeds(20, |case| {
        let model = graph_of_liars(case);
        let mut server = Server::founding(&case.store, "other", &model);
        model.order[1..].iter().for_each(|id| server.push(&model, id));
        for (answer, truth) in answers(&model, &server.view()) {
            assert_eq!(answer, truth);
        }
    });
}

#[test]
fn a_walk_that_is_resumed_finds_exactly_the_ancestors_of_the_events_that_were_added() {
    for_seeds(20, |case| {
        let (model, mut rng) = (graph_of_liars(case), case.rng());
        let mut server = Server::founding(&case.store, "other", &model);
        model.order[1..].iter().for_each(|id| server.push(&model, id));
        let (view, mut known, mut added) = (server.view(), KnownAncestors::default(), Vec::new());
        let stored = |id: &OwnedEventId| view.find(id).unwrap().unwrap();
        for event in model.order.iter().step_by(7).map(stored) {
            known.add(&view, &event).unwrap();
            added.push(event);
            for other in model.order.sample(&mut rng, 8).map(stored) {
                let row = view.meta(other.index).unwrap().log_index.unwrap();
                let truth =
                    added.iter().any(|it| descends(&view, it, &other).unwrap() == Descent::Yes);
                assert_eq!(known.include(&view, other.index, row).unwrap(), truth);
            }
        }
    });
}

#[test]
fn a_missing_event_never_turns_an_answer_into_its_opposite() {
    for_seeds(20, |case| {
        let (model, mut rng) = (graph_of_liars(case), case.rng());
        let mut server = Server::founding(&case.store, "other", &model);
        model.order[1..4].iter().for_each(|id| server.push(&model, id));
        for id in model.order[4..].iter().filter(|_| rng.random_bool(0.8)) {
            server.push(&model, id);
        }
        for (answer, truth) in answers(&model, &server.view()) {
            assert!([truth, Descent::Missing].contains(&answer), "it says {answer:?}");
        }
    });
}

#[test]
fn a_way_that_is_too_long_is_unknown() {
    let store = Store::new(Sqlite::in_memory().unwrap()).unwrap();
    let mut model = Model::new(RoomVersion::V11, 0);
    let fork = model.heads();
    let beside = model.add_after(message(FOUNDER, "beside"), &fork, &[]);
    let mut line = fork;
    for _ in 0..<&View>::MOST_READ + 10 {
        line.push(model.add_after(message(FOUNDER, "on"), &line[line.len() - 1..], &[]));
    }
    let mut server = Server::founding(&store, "other", &model);
    for ids in model.order[1..].chunks(50) {
        let events = ids.iter().map(|id| model[id].event.clone()).collect();
        server.engine.receive(events, ruma::server_name!("hub"), Arrival::Pushed).unwrap();
        server.run();
    }

    let view = server.view();
    let ask = |event, other| descends(&view, &model[event].event, &model[other].event).unwrap();
    assert_eq!([ask(&line[100], &line[0]), ask(&line[100], &beside)], [Descent::Yes, Descent::No]);
    let last = line.last().unwrap();
    assert_eq!([ask(last, &line[0]), ask(last, &beside)], [Descent::TooLong; 2]);
}

#[test]
fn a_walk_towards_an_event_that_seems_newer_is_short_and_one_towards_an_older_is_not() {
    let mut model = Model::new(RoomVersion::V11, 1);
    let chain = Vec::from_iter((0..100).map(|n| model.add(message(FOUNDER, &n.to_string()))));
    let mut server =
        Server::founding(&Store::new(Sqlite::in_memory().unwrap()).unwrap(), "other", &model);
    model.order[1..].iter().for_each(|id| server.push(&model, id));
    let (view, older, newer) = (server.view(), &model[&chain[50]].event, &model[&chain[99]].event);

    assert_eq!(plausibly_descends(&view, older, newer).unwrap(), Descent::TooLong);
    assert_eq!(plausibly_descends(&view, newer, older).unwrap(), Descent::Yes);
}
