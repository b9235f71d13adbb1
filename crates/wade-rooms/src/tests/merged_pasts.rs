//! A made-up past that also cites a true event, so that resolution would mix a sealed state into it.

use ruma::{OwnedEventId, api::Direction};
use serde_json::json;

use super::{
    cases::Case,
    history_order::scroll_back,
    latecomers::{ADA, ada_joins},
    model::{FOUNDER, Model, draft, member, message, topic, unproven_copy},
    returns::leaves,
    server::Server,
    visibility::DEE,
};
use crate::{Display, LogIndex, engine::Demand};

const EVE: &str = "@eve:rogue";

/// Ada has read a private room to its creation, and has left. Eve's server then lets Dee in, on an opening
/// in the founder's name that nothing proves. Gives the room's true topic too.
fn a_made_up_join() -> (Server, Model, OwnedEventId) {
    let rule = |to| draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": to}));
    let mut model = Model::new(wade_graph::RoomVersion::V12, 1);
    let fork = [model.add(rule("invite"))];
    let secret = model.add(topic(FOUNDER, "A secret"));
    model.add(member(FOUNDER, ADA, "invite"));
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    scroll_back(&mut server, &model, &mut Case::chosen(0, &[]).rng());
    leaves(&mut server, &mut model, ADA);

    let opening = [model.add_after(rule("public"), &fork, &[])];
    let eve = model.add_after(member(EVE, EVE, "join"), &opening, &[]);
    (0..3).for_each(|_| drop(model.add(message(EVE, "On top of both"))));
    let join = model.add(member(DEE, DEE, "join"));
    let forged = unproven_copy(model.oracle.version, &model[&opening[0]].event);
    server.engine.judge().store_outliers(vec![forged], Demand::Soon).unwrap();
    server.engine.judge().store_outliers(vec![model[&eve].event.clone()], Demand::Soon).unwrap();
    server.run();
    let state = server.state_of_stored(&model[&eve].after);
    let (event, resident) = (model[&join].event.clone(), ruma::owned_server_name!("rogue"));
    server.engine.join(event, resident, Vec::new(), state, crate::Members::Included).unwrap();
    let merges = model.order[model.number(&eve)..model.number(&join)].iter();
    server
        .engine
        .judge()
        .store_outliers(merges.map(|id| model[id].event.clone()).collect(), Demand::Soon)
        .unwrap();
    server.run();
    assert!(server.view().is_listed_as_joined(DEE.try_into().unwrap()).unwrap());
    (server, model, secret)
}

#[test]
fn the_state_at_a_made_up_join_is_not_worked_out_from_sealed_history() {
    let (mut server, model, secret) = a_made_up_join();

    server.engine.told().derive_supplied_states().unwrap();
    server.run();

    let state = server.whole(&model, server.engine.status().state.known());
    assert!(state.values().all(|id| *id != secret));
}

/// No server of the earlier state is asked, so only the events can show that the past is true.
#[test]
fn a_true_past_lifts_the_seal_after_any_number_of_changes() {
    let rule = draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"}));
    let mut model = Model::new(wade_graph::RoomVersion::V12, 1);
    model.add(rule);
    model.add(member(FOUNDER, ADA, "invite"));
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let left = leaves(&mut server, &mut model, ADA);
    (0..20_000).fold(left, |last, _| model.add_after(member(FOUNDER, EVE, "invite"), &[last], &[]));
    model.add(member(EVE, EVE, "join"));
    model.add(member(FOUNDER, ADA, "invite"));
    let join = model.add(member(ADA, ADA, "join"));
    let earlier = model.order[..model.number(&join)].iter().map(|id| model[id].event.clone());
    server.engine.judge().store_outliers(earlier.collect(), Demand::Soon).unwrap();
    server.run();

    let state = server.state_of_stored(&model[&join].before);
    let (event, resident) = (model[&join].event.clone(), ruma::owned_server_name!("rogue"));
    server.engine.join(event, resident, Vec::new(), state, crate::Members::Included).unwrap();
    server.run();

    assert!(server.view().is_listed_as_joined(ADA.try_into().unwrap()).unwrap());
    assert_eq!(server.engine.status().sealed_servers().next(), None);
}

/// `/context` gives a user the state of a row.
#[test]
fn the_history_before_a_made_up_join_has_nothing_of_a_sealed_state() {
    let (mut server, model, secret) = a_made_up_join();

    let events = model.order[model.order.len() - 4..].to_vec();
    let page = crate::History { events, ..model.history() };
    let outcome = server.engine.history().backfill(2, &page).unwrap();
    server.run();

    assert!(outcome.added > 0 || outcome.needs_state.is_some());
    let rows = LogIndex::floor_of(2)..LogIndex::MAX;
    for row in server.view().log(rows, Direction::Forward, Display::Hidden, 100).unwrap() {
        assert!(server.whole(&model, row.state.known()).values().all(|id| *id != secret));
    }
}
