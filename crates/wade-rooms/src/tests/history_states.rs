//! History is judged by its exact states where those decide who may read it, and no false depth hides it.

use ruma::OwnedEventId;
use serde_json::json;
use wade_graph::Draft;

use super::{
    cases::Case,
    latecomers::{ADA, MALLORY, ada_joins, chatter, room},
    model::{FOUNDER, Model, draft, member, message, reissued},
    returns::{leaves, returns},
    server::Server,
    visibility::seen_by_ada,
};
use crate::{Display, History, Stop, full_state::full};

const CAROL: &str = "@carol:far";

pub(super) fn visibility(to: &str) -> Draft {
    draft(FOUNDER, "m.room.history_visibility", Some(""), json!({"history_visibility": to}))
}

/// Takes in a page of history from a peer that tells every state but those before the `denied`.
/// Gives how many it was asked for.
pub(super) fn read_page(
    server: &mut Server,
    model: &Model,
    page: &[OwnedEventId],
    denied: &[OwnedEventId],
) -> usize {
    server.store_outliers(model, page.to_vec());
    let mut history = History { events: page.to_vec(), ..History::default() };
    while let Some((id, _)) = server.engine.history().backfill(1, &history).unwrap().needs_state {
        let state = (!denied.contains(&id)).then(|| server.make_state(model, &model[&id].before));
        assert!(history.states.insert(id, state.map(full)).is_none(), "it asks for ever");
    }
    server.run();
    history.states.len()
}

/// Ada joins, and is given the history back to `oldest`, as the first page in a large room.
fn shown_of_page_from(model: &mut Model, oldest: &OwnedEventId) -> Vec<OwnedEventId> {
    let page = model.order[model.number(oldest)..].to_vec();
    let mut server = ada_joins(model);
    server.resync(model);
    read_page(&mut server, model, &page, &[]);
    server.shown(Display::Quiet)
}

#[test]
fn what_was_said_under_a_setting_that_lost_in_resolution_stays_secret() {
    let mut model = room();
    let fork = model.heads();
    let strict = model.add(visibility("joined"));
    model.add_after(visibility("shared"), &fork, &[]);
    let secret = model.add_after(message(FOUNDER, "between us"), &[strict], &[]);
    let open = model.add(message(FOUNDER, "hello, world"));
    let mut server = ada_joins(&mut model);
    server.resync(&model);

    read_page(&mut server, &model, &[open.clone(), secret.clone()], &[]);

    let seen = seen_by_ada(&server);
    assert!(seen.contains(&open));
    assert!(!seen.contains(&secret));
}

/// The room's first setting still stands, so the state at our join gives no sign of Mallory's. Gives her
/// secret, and an open message after it.
pub(super) fn a_join_after_a_demoted_moderators_secret() -> (Server, Model, [OwnedEventId; 2]) {
    let mut model = room();
    chatter(&mut model);
    let fork = model.heads();
    model.add(model.levels(FOUNDER, json!({})));
    let strict = Draft { sender: MALLORY.try_into().unwrap(), ..visibility("joined") };
    let strict = model.add_after(strict, &fork, &[]);
    let earlier = model.add_after(message(MALLORY, "Hello"), &[strict], &[]);
    let secret = model.add_after(message(MALLORY, "Between us"), &[earlier], &[]);
    let open = model.add(message(FOUNDER, "Hello, world"));
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    (server, model, [secret, open])
}

#[test]
fn a_short_history_keeps_the_secrets_of_a_setting_that_lost_to_its_senders_demotion() {
    let (mut server, model, [secret, open]) = a_join_after_a_demoted_moderators_secret();
    let events = vec![open.clone(), secret.clone()];
    server.store_outliers(&model, events.clone());

    let history = History { events, avoids_estimates: true, ..History::default() };
    let stop = server.engine.history().backfill(1, &history).unwrap().needs_state;
    assert_eq!(stop.map(|(_, why)| why), Some(Stop::Ancestors));
    server.store_outliers(&model, model.order.clone());
    server.engine.history().backfill(1, &history).unwrap();
    server.run();

    let seen = seen_by_ada(&server);
    assert!(server.shown(Display::Quiet).contains(&secret));
    assert!(seen.contains(&open) && !seen.contains(&secret));
}

/// The peer joined soon after the lost event, and knows the state before all but its child.
#[test]
fn history_is_shown_though_nobody_knows_the_state_at_its_beginning() {
    let mut model = room();
    model.add(visibility("joined"));
    model.add(visibility("shared"));
    let [_lost, child] = ["Lost", "Its child"].map(|it| model.add(message(MALLORY, it)));
    chatter(&mut model);
    let page = model.order[model.number(&child)..].to_vec();
    let mut server = ada_joins(&mut model);
    server.resync(&model);

    read_page(&mut server, &model, &page, &[child]);

    assert!(server.shown(Display::Quiet).contains(&page[5]));
}

#[test]
fn where_a_peers_states_begin_is_found_in_a_few_requests() {
    let mut model = room();
    model.add(visibility("joined"));
    model.add(visibility("shared"));
    model.add(message(MALLORY, "Beyond the page"));
    let page = Vec::from_iter((0..100).map(|_| model.add(message(FOUNDER, "Hello"))));
    let mut server = ada_joins(&mut model);
    server.resync(&model);

    let asked = read_page(&mut server, &model, &page, &page[..70]);

    let shown = server.shown(Display::Quiet);
    assert!(asked < 16 && shown.contains(&page[70]) && !shown.contains(&page[69]), "{asked}");
}

#[test]
fn a_false_depth_does_not_put_a_users_leave_before_what_they_said() {
    for remover in [CAROL, FOUNDER] {
        let mut model = room();
        model.add(member(CAROL, CAROL, "join"));
        chatter(&mut model);
        let said = model.add(message(CAROL, "Hello"));
        model.add_at_depth(message(MALLORY, "Psst"), 1);
        model.add(member(remover, CAROL, "leave"));

        assert!(shown_of_page_from(&mut model, &said).contains(&said));
    }
}

#[test]
fn a_false_depth_does_not_put_a_users_return_after_what_they_said() {
    let mut model = room();
    model.add(member(CAROL, CAROL, "join"));
    model.add(member(CAROL, CAROL, "leave"));
    chatter(&mut model);
    model.add(member(CAROL, CAROL, "join"));
    model.add_at_depth(message(MALLORY, "Psst"), 10);
    let said = model.add(message(CAROL, "Hello"));
    model.add(message(FOUNDER, "Welcome back"));

    assert!(shown_of_page_from(&mut model, &said).contains(&said));
}

#[test]
fn states_are_worked_out_across_a_false_depth() {
    let mut model = room();
    model.add(visibility("joined"));
    model.add(visibility("shared"));
    chatter(&mut model);
    model.add_at_depth(message(MALLORY, "Psst"), 1);
    let said = model.add(message(FOUNDER, "Hello"));
    let all = model.order.clone();
    let mut server = ada_joins(&mut model);
    server.resync(&model);

    assert_eq!(read_page(&mut server, &model, &all, &[]), 0);

    assert!(seen_by_ada(&server).contains(&said));
}

/// Carol comes back and speaks on one side of a partition, while Ada joins on the other.
#[test]
fn a_leave_that_the_senders_join_follows_hides_nothing() {
    let mut model = room();
    model.add(member(CAROL, CAROL, "join"));
    chatter(&mut model);
    let fork = [model.add(member(CAROL, CAROL, "leave"))];
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let join = model.add_after(member(CAROL, CAROL, "join"), &fork, &[]);
    let said = model.add_after(message(CAROL, "I am back"), &[join], &[]);
    let leave = model.add_after(member(CAROL, CAROL, "leave"), std::slice::from_ref(&said), &[]);
    server.push(&model, &leave);
    server.supply_state(&model, &leave);

    read_page(&mut server, &model, std::slice::from_ref(&said), &[]);

    assert!(server.shown(Display::Quiet).contains(&said));
}

#[test]
fn history_goes_on_in_order_past_events_that_cannot_be_stored() {
    let mut model = room();
    let first = model.add(message(FOUNDER, "First"));
    let cited = model.add(message(FOUNDER, "Only Mallory has cited this"));
    let keyless = ["One", "Two"].map(|body| model.add(message(MALLORY, body)));
    model.add_after(message(FOUNDER, "Beside"), std::slice::from_ref(&first), &[]);
    let mut events = model.order[model.number(&first)..].to_vec();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let unusable = keyless.clone().map(|id| (id.clone(), model[&id].event.prev_events().to_vec()));
    events.retain(|id| !keyless.contains(id));
    server.store_outliers(&model, events.clone());

    let history = History { events, unusable: unusable.into(), ..History::default() };
    server.engine.history().backfill(1, &history).unwrap();
    server.run();

    let shown = server.shown(Display::Quiet);
    assert!(shown[0] == first && shown.contains(&cited));
}

#[test]
fn messages_with_false_depths_keep_their_places_in_history() {
    let mut model = room();
    for _ in 0..3 {
        chatter(&mut model);
        let honest = model.heads();
        model.add_at_depth(message(MALLORY, "Psst"), 0);
        model.add_after(message(FOUNDER, "Beside"), &honest, &[]);
    }
    chatter(&mut model);
    let all = model.order.clone();
    let mut server = ada_joins(&mut model);
    server.resync(&model);

    read_page(&mut server, &model, &all, &[]);

    let shown = server.shown(Display::Quiet);
    for (nth, id) in shown.iter().enumerate() {
        assert!(model[id].event.prev_events().iter().all(|parent| shown[..nth].contains(parent)));
    }
}

/// Her join is beside ours, so only the current state leads to it.
#[test]
fn a_join_that_the_current_state_has_replaced_did_not_lose() {
    let mut model = room();
    chatter(&mut model);
    let fork = model.heads();
    chatter(&mut model);
    let heard = model.heads();
    let join = model.add_after(member(CAROL, CAROL, "join"), &fork, &[]);
    let aside = model.add_after(message(FOUNDER, "Welcome"), &[join], &[]);
    let said = model.add_after(message(CAROL, "Hello"), &[aside], &[]);
    let leave = model.add_after(member(CAROL, CAROL, "leave"), std::slice::from_ref(&said), &[]);
    let reply = model.add_after(message(FOUNDER, "Goodbye"), &[leave], &[]);
    let mut server = Server::new(&Case::chosen(0, &[]).store, "newcomer", &model);
    returns(&mut server, &mut model, &heard);
    server.resync(&model);
    let merge = model.add(message(FOUNDER, "Merged"));
    [&reply, &merge].into_iter().for_each(|id| server.push(&model, id));
    server.resync(&model);

    read_page(&mut server, &model, &model.order[model.number(&said)..model.number(&reply)], &[]);

    assert!(server.shown(Display::Quiet).contains(&said));
}

#[test]
fn history_goes_on_beyond_another_users_join_that_our_join_follows() {
    let mut model = room();
    let said = model.add(message(FOUNDER, "Before both"));
    let other = member("@dee:newcomer", "@dee:newcomer", "join");
    let other = model.sign_after(other, &model.heads(), &[]);
    // It is dated after ours, so nothing but the graph says that it is the older.
    let other = reissued(model.oracle.version, &other, "origin_server_ts", json!(u32::MAX));
    let other = model.adopt(other);
    model.add(message(FOUNDER, "Between them"));
    let all = model.order.clone();
    let join = model.add(member(ADA, ADA, "join"));
    let mut server = Server::new(&Case::chosen(0, &[]).store, "newcomer", &model);
    server.join(&model, &join);
    server.push(&model, &other);
    assert!(server.engine.count_join(&other, ruma::server_name!("hub")).unwrap());
    server.resync(&model);

    read_page(&mut server, &model, &all, &[]);

    assert!(server.shown(Display::Quiet).contains(&said));
}

#[test]
fn no_state_is_asked_for_where_history_follows_an_earlier_stay() {
    let mut model = room();
    let setting = json!({"history_visibility": "invited"});
    model.add(draft(FOUNDER, "m.room.history_visibility", Some(""), setting));
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    leaves(&mut server, &mut model, ADA);
    let heard = ["One", "Two", "Three"].map(|body| model.add(message(FOUNDER, body)));
    returns(&mut server, &mut model, &heard[2..]);
    server.resync(&model);
    server.store_outliers(&model, heard.to_vec());

    let history = History { events: heard.to_vec(), ..History::default() };
    let page = server.engine.history().backfill(2, &history).unwrap();

    assert!(page.needs_state.is_none());
}

/// History was opened long before the message, so only the giver's check speaks for it.
fn states_asked_for_long_after_an_opening(has_stayed: bool, is_full: bool) -> usize {
    let (mut model, dee) = (room(), "@dee:newcomer");
    model.add(visibility("joined"));
    if has_stayed {
        model.add(member(dee, dee, "join"));
        model.add(member(dee, dee, "leave"));
    }
    model.add(visibility("shared"));
    model.add_at_depth(message(FOUNDER, "Years later"), 5000);
    let page = [model.add(message(FOUNDER, "Hello"))];
    let mut server = ada_joins(&mut model);
    if is_full {
        server.resync(&model);
    }
    let earlier = model[&page[0]].event.prev_events();
    read_page(&mut server, &model, &[&page, earlier].concat(), &[])
}

#[test]
fn history_that_was_not_always_shared_needs_a_state_unless_full_state_shows_no_earlier_stay() {
    assert_eq!(states_asked_for_long_after_an_opening(false, true), 0);
    assert_eq!(states_asked_for_long_after_an_opening(true, true), 1);
    assert_eq!(states_asked_for_long_after_an_opening(true, false), 1);
}

#[test]
fn history_needs_a_state_if_we_hold_a_stricter_setting_that_lost() {
    let (mut server, model, [secret, open]) = a_join_after_a_demoted_moderators_secret();
    server.store_outliers(&model, model[&secret].before.values().cloned());

    read_page(&mut server, &model, &[open.clone(), secret.clone()], &[]);

    let seen = seen_by_ada(&server);
    assert!(seen.contains(&open) && !seen.contains(&secret));
}

/// Carol speaks on a branch beside a `restriction` on her, and deeper than that. Gives her message, and a page
/// that has it.
fn a_message_crosses(model: &mut Model, restriction: Draft) -> (OwnedEventId, Vec<OwnedEventId>) {
    model.add(member(CAROL, CAROL, "join"));
    model.add(message(FOUNDER, "Beyond the page"));
    let fork = [model.add(message(FOUNDER, "Hello"))];
    model.add(restriction);
    let aside = model.add_after(message(MALLORY, "Aside"), &fork, &[]);
    let said = model.add_after(message(CAROL, "Just in time"), &[aside], &[]);
    model.add(message(FOUNDER, "Merged"));
    (said, model.order[model.number(&fork[0])..].to_vec())
}

#[test]
fn a_long_history_has_a_message_that_crossed_its_senders_ban_or_mute() {
    let mute = room().levels(FOUNDER, json!({MALLORY: 50, CAROL: -1}));
    for restriction in [member(FOUNDER, CAROL, "ban"), mute] {
        let mut model = room();
        let (said, page) = a_message_crosses(&mut model, restriction);

        assert!(shown_of_page_from(&mut model, &page[0]).contains(&said));
    }
}

#[test]
fn an_old_message_is_shown_again_if_it_crossed_a_ban_that_partial_state_omitted() {
    let mut model = room();
    let (said, page) = a_message_crosses(&mut model, member(FOUNDER, CAROL, "ban"));
    let mut server = ada_joins(&mut model);
    read_page(&mut server, &model, &page, &[]);

    server.resync(&model);
    read_page(&mut server, &model, &page, &[]);

    assert_eq!(seen_by_ada(&server).iter().filter(|&id| *id == said).count(), 1);
}

#[test]
fn an_estimate_is_replaced_once_the_whole_history_is_fetched_to_check_the_state() {
    let mut model = room();
    chatter(&mut model);
    let page = ["One", "Two"].map(|it| model.add(message(MALLORY, it)));
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    read_page(&mut server, &model, &page, &[]);
    let is_estimated = |server: &Server| {
        let view = server.view();
        let event = view.find(&page[0]).unwrap().unwrap();
        view.log_entry(event.index).unwrap().unwrap().state.is_partial()
    };
    assert!(is_estimated(&server));

    server.store_outliers(&model, model.order.clone());
    server.engine.told().derive_supplied_states().unwrap();
    server.run();

    assert!(!is_estimated(&server));
}
