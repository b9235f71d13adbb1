//! Honest servers that end with different states.

use ruma::OwnedEventId;
use serde_json::json;
use wade_graph::{RoomVersion, Trust};
use wade_store::{Sqlite, Store};

use crate::tests::{
    latecomers::{ADA, MALLORY},
    model::{FOUNDER, Model, member, message},
    oracle::WholeState,
    returns::{leaves, returns},
    server::Server,
    stale_states::{BO, SPAMMER, Scene},
};

/// Bo's ban lies behind the lost parent of a message, and he is then demoted. Gives that message.
fn is_told_of_a_gap(with_ban: bool) -> (Scene, OwnedEventId) {
    let mut scene = Scene::new(RoomVersion::V11);
    let without_ban = scene.state();
    let Scene { server, model } = &mut scene;
    model.add(member(BO, SPAMMER, "ban"));
    model.add(message(MALLORY, "Lost"));
    let survivor = model.add(message(MALLORY, "Hello"));
    let told = if with_ban { &model[&survivor].before } else { &without_ban };
    server.push(model, &survivor);
    assert!(server.is_told_state(model, &survivor, told, "rogue"));
    let demotion = model.add(model.levels(FOUNDER, json!({})));
    server.push(model, &demotion);
    (scene, survivor)
}

/// `state` as a server has it that was not told of the ban.
fn without_ban(model: &Model, state: &WholeState) -> WholeState {
    let join = model.order.iter().find(|id| model[*id].event.sender() == SPAMMER).cloned();
    let mut state = state.clone();
    state.extend(model.oracle.state_of(join));
    state
}

#[test]
#[should_panic(expected = "known issue: without an arbiter, states behind a lost parent differ")]
fn two_members_that_were_told_different_states_behind_a_lost_parent_agree_without_an_arbiter() {
    let mut scenes = [true, false].map(is_told_of_a_gap);

    for ((Scene { server, model }, survivor), has_ban) in scenes.iter_mut().zip([true, false]) {
        server.compare(model, Trust::Stranger, |id| match has_ban && id == survivor {
            true => without_ban(model, &model[id].before),
            false => model[id].before.clone(),
        });
    }

    assert!(
        scenes[0].0.state() == scenes[1].0.state(),
        "known issue: without an arbiter, states behind a lost parent differ"
    );
}

/// Its state source had been told of the ban, and has since taken the arbiter's state.
#[test]
#[should_panic(expected = "known issue: a server that joined after a gap keeps its own state")]
fn a_server_that_joined_after_a_gap_ends_with_the_arbiters_state() {
    let (Scene { mut model, .. }, _) = is_told_of_a_gap(true);
    let join = model.add(member("@cy:near", "@cy:near", "join"));
    let mut server =
        Server::new(&Store::new(Sqlite::in_memory().unwrap()).unwrap(), "near", &model);
    server.join(&model, &join);
    server.resync(&model);

    server.compare(&model, Trust::Vouched, |id| without_ban(&model, &model[id].before));
    for event in server.view().events_with_supplied_state().unwrap() {
        let told = without_ban(&model, &model[event.id()].before);
        server.adopts_state(&model, event.id(), &told, "hub", Trust::Vouched);
    }

    let arbiters = without_ban(&model, &model.current());
    assert!(
        Scene { server, model }.state() == arbiters,
        "known issue: a server that joined after a gap keeps its own state"
    );
}

/// The others have settled on the state without the ban while we were out.
#[test]
fn a_server_that_joins_again_gives_up_its_own_state_behind_a_lost_parent() {
    let (mut scene, survivor) = is_told_of_a_gap(true);
    let Scene { server, model } = &mut scene;
    let leave = leaves(server, model, ADA);
    returns(server, model, &[leave]);
    server.resync(model);

    server.compare(model, Trust::Vouched, |id| without_ban(model, &model[id].before));
    if server.view().states_behind_gaps().unwrap().iter().any(|it| it.event == survivor) {
        let told = without_ban(model, &model[&survivor].before);
        // To a server without the extensions, every arbiter is a plain one.
        server.adopts_state(model, &survivor, &told, "hub", Trust::Stranger);
    }

    assert!(
        scene.state() == without_ban(&scene.model, &scene.model.current()),
        "a guess from before a rejoin outlasts it"
    );
}
