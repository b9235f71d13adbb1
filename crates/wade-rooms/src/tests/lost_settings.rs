//! A page of a long history is not shown on an estimate where a stricter setting may have lost.

use ruma::OwnedEventId;
use serde_json::json;

use super::{
    history_states::a_join_after_a_demoted_moderators_secret,
    latecomers::{MALLORY, ada_joins, chatter, room},
    model::{FOUNDER, draft, member, message},
    server::Server,
    visibility::seen_by_ada,
};
use crate::{History, StateIds, full_state::full};

const DEE: &str = "@dee:newcomer";

#[test]
fn what_was_said_under_a_setting_that_lost_stays_secret_without_fetching_ahead() {
    let (mut server, model, page) = a_join_after_a_demoted_moderators_secret();
    server.store_outliers(&model, page.to_vec());
    let mut history = History { events: page.to_vec(), ..History::default() };

    for id in server.view().branches_to_check(1, &page).unwrap() {
        let listed = model[&id].before.values().map(|it| model[it].event.hash());
        if !server.view().has_setting_of(1, &StateIds::Whole(listed.collect())).unwrap() {
            let state = server.make_state(&model, &model[&id].before);
            history.states.insert(id, Some(full(state)));
        }
    }
    while let Some((id, _)) = server.engine.backfill(1, &history).unwrap().needs_state {
        let state = server.make_state(&model, &model[&id].before);
        history.states.insert(id, Some(full(state)));
    }
    server.run();

    let seen = seen_by_ada(&server);
    assert!(!seen.contains(&page[0]) && seen.contains(&page[1]));
}

/// Ada's server has joined a large room. Gives a page from before Dee's stay, and one from during it.
fn a_join_after_dees_stay() -> (Server, impl Fn(&mut Server), [OwnedEventId; 2]) {
    let mut model = room();
    for number in 0..2000 {
        model.add(draft(FOUNDER, "org.example.tool", Some(&number.to_string()), json!({})));
    }
    let before = model.add(message(MALLORY, "Before Dee"));
    chatter(&mut model);
    model.add(member(DEE, DEE, "join"));
    chatter(&mut model);
    let during = model.add(message(MALLORY, "Hello, Dee"));
    model.add(member(DEE, DEE, "leave"));
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.store_outliers(&model, [before.clone(), during.clone()]);
    (server, move |server: &mut Server| server.resync(&model), [before, during])
}

fn is_checked(server: &Server, message: &OwnedEventId) -> bool {
    !server.view().branches_to_check(1, std::slice::from_ref(message)).unwrap().is_empty()
}

#[test]
fn in_a_large_room_states_are_asked_for_only_where_we_had_a_user() {
    let (mut server, resync, [before, during]) = a_join_after_dees_stay();

    resync(&mut server);

    assert!(is_checked(&server, &during) && !is_checked(&server, &before));
}

/// To ask for every page would cost a large room's resync as much again, several times over.
#[test]
#[should_panic(expected = "known issue: a partial state hides where a setting may have lost")]
fn so_they_are_if_the_partial_state_omits_that_user() {
    let (server, _, [_, during]) = a_join_after_dees_stay();

    let is_checked = is_checked(&server, &during);
    assert!(is_checked, "known issue: a partial state hides where a setting may have lost");
}
