//! Ruling 2: the engine against Synapse's own functions, where the rules leave room to differ.

pub(super) mod corpus;
mod process;
mod stories;

use rand::seq::SliceRandom;
use wade_graph::{AuthEvents, RoomVersion};

pub(super) use self::process::ask;
use super::{cases::for_seeds, model::RECENT_VERSIONS, server::Server};

#[test]
#[ignore = "run by `cargo xtask interop`"]
fn verdicts_and_states_are_those_of_synapse() {
    compare_random_rooms(&RECENT_VERSIONS);
}

#[test]
#[ignore = "run by `cargo xtask interop`"]
fn verdicts_and_states_in_old_rooms_are_those_of_synapse() {
    compare_random_rooms(&[RoomVersion::V6, RoomVersion::V7, RoomVersion::V8, RoomVersion::V9]);
}

fn compare_random_rooms(versions: &[RoomVersion]) {
    for_seeds(1500, |case| {
        let mut model = corpus::created(case, versions);
        let create = &model[&model.order[0]];
        let ours = AuthEvents::default().check_cited(model.oracle.version, &create.event);
        assert_eq!(ours.is_ok(), create.accepted, "the create event");
        if !create.accepted {
            return;
        }
        corpus::fill(&mut model, case);

        let mut server = Server::founding(&case.store, "watcher", &model);
        let mut order = model.order.clone();
        order.shuffle(&mut case.rng());
        for id in &order {
            server.push(&model, id);
        }
        server.resync(&model);
        server.assert_agrees(&model);
    });
}
