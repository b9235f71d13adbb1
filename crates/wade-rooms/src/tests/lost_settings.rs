//! History is not shown or given on an estimate where a stricter setting may have lost.

use ruma::OwnedEventId;
use serde_json::json;
use wade_graph::Draft;

use super::{
    history_states::{a_join_after_a_demoted_moderators_secret, read_page, visibility},
    latecomers::{MALLORY, ada_joins, chatter, room, scroll_back},
    model::{FOUNDER, Model, draft, member, message},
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
    while let Some((id, _)) = server.engine.history().backfill(1, &history).unwrap().needs_state {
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

/// Mallory closes history, and opens it again while she is demoted. Both her settings lose in the merge,
/// which leaves the room with that of the founder if it crossed them, and otherwise with none.
/// Bo and Ada then join. Gives Ada's server, and what was said while history was closed.
fn a_join_after_two_settings_have_lost(founders: Option<&str>) -> (Server, Model, OwnedEventId) {
    let mallorys = |to| Draft { sender: MALLORY.try_into().unwrap(), ..visibility(to) };
    let mut model = room();
    let start = model.heads();
    founders.map(|to| model.add(visibility(to)));
    let closing = model.add_after(mallorys("joined"), &start, &[]);
    let hello = model.add_after(message(FOUNDER, "Hello"), &[closing], &[]);
    let earlier = model.add_after(message(FOUNDER, "Anybody?"), &[hello], &[]);
    let fork = [model.add_after(message(FOUNDER, "A secret"), &[earlier], &[])];
    model.add_after(model.levels(FOUNDER, json!({})), &fork, &[]);
    model.add_after(mallorys("shared"), &fork, &[]);
    chatter(&mut model);
    model.add(member("@bo:far", "@bo:far", "join"));
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let [secret] = fork;
    server.store_outliers(&model, [secret.clone()]);
    (server, model, secret)
}

#[test]
fn a_room_that_has_lost_its_setting_gives_a_later_server_no_old_message_without_its_state() {
    let (mut server, mut model, secret) = a_join_after_two_settings_have_lost(None);
    let [_, news] = ["Slow", "For all"].map(|it| model.add(message(FOUNDER, it)));
    server.push(&model, &news);

    assert!(!server.serves("far", &secret));
    server.fetch_all(&model);
    assert!(server.serves("far", &news) && !server.serves("far", &secret));
}

#[test]
fn a_room_that_has_lost_its_setting_gives_what_was_shared_once_it_knows_the_states() {
    let (mut server, model, secret) = a_join_after_two_settings_have_lost(None);
    let is_message = |id: &&OwnedEventId| model[*id].event.state_key().is_none();
    let open = model.order.iter().rfind(is_message).unwrap();

    assert!(scroll_back(&mut server, &model).is_empty());

    assert!(server.serves("far", open) && !server.serves("far", &secret));
}

/// All that we hold is as it would be if history had always been shared.
#[test]
fn a_room_that_is_left_with_an_older_setting_gives_no_old_message_without_its_state() {
    let (server, _, secret) = a_join_after_two_settings_have_lost(Some("shared"));

    assert!(!server.serves("far", &secret));
}

/// Whether we pass on a message that we have read on an estimate, after Dee had had the `memberships`.
fn passes_on_an_estimated_message(memberships: &[(&str, &str)]) -> bool {
    let mut model = room();
    model.add(member("@bo:far", "@bo:far", "join"));
    for (sender, membership) in memberships {
        model.add(member(sender, DEE, membership));
    }
    chatter(&mut model);
    let page = ["Hello", "The parent of the join"].map(|it| model.add(message(FOUNDER, it)));
    let mut server = ada_joins(&mut model);
    server.resync(&model);

    assert_eq!(read_page(&mut server, &model, &page, &[]), 0);

    server.serves("far", &page[0])
}

#[test]
fn estimated_history_is_passed_on_if_we_were_given_it_as_any_later_member_is() {
    assert!(passes_on_an_estimated_message(&[]));
}

#[test]
fn estimated_history_is_not_passed_on_if_we_may_have_been_given_it_for_a_user_who_was_there() {
    assert!(!passes_on_an_estimated_message(&[(FOUNDER, "invite")]));
    assert!(!passes_on_an_estimated_message(&[(DEE, "join"), (DEE, "leave")]));
}
