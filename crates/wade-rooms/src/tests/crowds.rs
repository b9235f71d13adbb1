//! More valid heads than a server takes in at once.

use ruma::{OwnedEventId, server_name};
use serde_json::json;
use wade_store::{Sqlite, Store};

use super::{
    latecomers::{ADA, MALLORY, ada_joins, follow, room},
    model::{FOUNDER, Model, member, message, topic},
    server::{Server, Urgency},
};
use crate::{Arrival, CROWD, Display, Error, cache::ReadCache, engine::Engine, tuning::Tuning};

/// So many joins on one parent, and two servers that are given them in opposite orders.
fn a_crowd(size: usize) -> (Model, Vec<OwnedEventId>, [Server; 2]) {
    let mut model = room();
    let (fork, past) = (model.heads(), model.order.clone());
    let users = (0..size).map(|n| format!("@puppet{n}:rogue"));
    let joins = users.map(|user| model.add_after(member(&user, &user, "join"), &fork, &[]));
    let joins = Vec::from_iter(joins);
    let backwards = Vec::from_iter(joins.iter().rev().cloned());
    let servers = [&joins, &backwards].map(|joins| {
        let store = Store::new(Sqlite::in_memory().unwrap()).unwrap();
        let mut server = Server::founding(&store, "watcher", &model);
        past.iter().for_each(|id| server.push(&model, id));
        let joins = joins.iter().map(|id| model[id].event.clone()).collect();
        server.engine.receive(joins, server_name!("rogue"), Arrival::Pushed).unwrap();
        server.run();
        server
    });
    (model, joins, servers)
}

fn agree(model: &Model, servers: &[Server; 2]) -> bool {
    let [one, other] =
        servers.each_ref().map(|it| it.whole(model, it.engine.status().state.known()));
    one == other
}

#[test]
fn what_has_waited_counts_as_soon_as_a_merge_has_made_room_for_it() {
    let (mut model, joins, mut servers) = a_crowd(1030);
    let merge = model.add_after(message(FOUNDER, "Welcome"), &joins[500..520], &[]);

    servers.iter_mut().for_each(|server| server.push(&model, &merge));

    assert!(agree(&model, &servers));
    assert!(servers.iter().all(|server| server.engine.status().pending == 0));
}

#[test]
fn what_has_waited_leaves_room_for_a_message_that_crosses_the_merge() {
    let (mut model, joins, [mut server, _]) = a_crowd(1100);
    let merge = model.add_after(message(FOUNDER, "Welcome"), &joins[500..520], &[]);
    let news = model.add_after(message(FOUNDER, "Meanwhile"), &joins[500..501], &[]);

    [&merge, &news].into_iter().for_each(|id| server.push(&model, id));

    assert!(server.shown(Display::Live).contains(&news));

    server.restart();
    let more = model.add_after(message(FOUNDER, "After a restart"), &joins[500..501], &[]);
    server.push(&model, &more);
    assert!(server.shown(Display::Live).contains(&more));
}

#[test]
fn a_server_whose_joins_wait_in_thousands_is_refused_and_others_are_not() {
    let (mut model, joins, [mut server, _]) = a_crowd(3600);
    let unsent = model.add_after(message(MALLORY, "Unsent"), &joins[..1], &[]);
    let late = model.add_after(message(MALLORY, "One more"), &[unsent], &[]);
    let merge = model.add_after(message(FOUNDER, "Welcome"), &joins[500..520], &[]);
    let waiting = server.engine.status().pending;

    let refusal = server.offer(model[&late].event.clone(), Arrival::Pushed);
    server.push(&model, &merge);

    assert!(matches!(refusal, Err(Error::Busy)), "{refusal:?}");
    assert!(server.shown(Display::Live).contains(&merge));
    assert!(server.engine.status().pending < waiting);
}

#[test]
fn joins_that_begin_to_wait_all_at_once_use_up_nobody_elses_quota() {
    let (mut model, joins, [mut server, _]) = a_crowd(1);
    let rogues = [server_name!("rogue"), server_name!("second"), server_name!("third")];
    for user in rogues.map(|server| format!("@owner:{server}")) {
        let join = model.add(member(&user, &user, "join"));
        server.push(&model, &join);
    }
    let withheld = [model.add_after(message(MALLORY, "Withheld"), &joins, &[])];
    let unsent = model.add_after(message(FOUNDER, "Unsent"), &joins, &[]);
    let honest = model.add_after(message(FOUNDER, "Honest"), &[unsent], &[]);
    for batch in 0..280 {
        let users = (0..50).map(|n| format!("@puppet{batch}x{n}:rogue"));
        let joins = users.map(|it| model.sign_after(member(&it, &it, "join"), &withheld, &[]));
        server.engine.receive(joins.collect(), rogues[batch % 3], Arrival::Pushed).unwrap();
        server.run();
    }

    server.push(&model, &withheld[0]);

    server.offer(model[&honest].event.clone(), Arrival::Pushed).unwrap();
}

#[test]
fn two_servers_with_the_same_events_flag_their_states_until_they_agree_on_a_crowd_of_heads() {
    let (model, _, servers) = a_crowd(1030);
    assert!(servers.iter().all(|it| it.engine.status().is_interim()) || agree(&model, &servers));

    let (mut model, joins, mut servers) = a_crowd(140);
    let merge = model.add_after(message(FOUNDER, "Welcome"), &joins[..20], &[]);
    servers.iter_mut().for_each(|server| server.push(&model, &merge));

    assert!(!servers.iter().any(|it| it.engine.status().is_interim()) && agree(&model, &servers));
}

/// The topic crosses its sender's demotion, and so waits for the heads to become fewer.
#[test]
fn a_crowd_of_heads_with_one_state_is_merged_since_a_change_may_wait_behind_it() {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let (before, start) = (model.heads(), model.order.len());
    let demotion = [model.add(model.levels(FOUNDER, json!({})))];
    (0..CROWD).for_each(|n| _ = model.add_after(message(FOUNDER, &n.to_string()), &demotion, &[]));
    model.add_after(topic(MALLORY, "Knitting"), &before, &[]);
    follow(&mut server, &model, start);
    assert_eq!(server.engine.status().pending, 1);

    server.merge_any_fork(&mut model);

    assert_eq!(server.engine.status().pending, 0);
}

/// In a crowd of that size, one turn brings Mallory's ban, which crosses a second join of hers, and
/// then her message.
fn is_shown_after_a_ban(size: usize) -> bool {
    let (mut model, joins, [mut server, _]) = a_crowd(size);
    // With the tests' small steps, no crowd is ever resolved on the writer's thread.
    let cache = ReadCache { tuning: &Tuning::DEFAULT, ..server.engine.base.cache().clone() };
    server.engine = Engine::load(cache, server.engine.identity().clone()).unwrap();
    server.urgency = Urgency::OneTurn;
    let again = model.add_after(member(MALLORY, MALLORY, "join"), &joins[..1], &[]);
    let ban = model.add_after(member(FOUNDER, MALLORY, "ban"), &joins[1..2], &[]);
    let spam = model.add_after(message(MALLORY, "Spam"), std::slice::from_ref(&again), &[]);

    let turn = [&again, &ban, &spam].map(|id| model[id].event.clone());
    server.engine.receive(turn.into(), server_name!("rogue"), Arrival::Pushed).unwrap();
    server.run();

    assert!(server.shown(Display::Live).contains(&ban));
    server.shown(Display::Live).contains(&spam)
}

#[test]
fn in_a_crowd_a_ban_counts_at_once_though_it_crosses_another_join_of_its_target() {
    assert!(!is_shown_after_a_ban(135));
}

#[test]
fn a_ban_that_crosses_a_join_counts_at_once_though_the_crowd_is_costly_to_resolve() {
    assert!(!is_shown_after_a_ban(900));
}

#[test]
fn a_server_that_is_out_takes_the_unban_behind_an_unknown_members_message_despite_a_crowd() {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let start = model.order.len();
    let ban = [model.add(member(FOUNDER, ADA, "ban"))];
    for number in 0..CROWD {
        model.add_after(message(MALLORY, &number.to_string()), &ban, &[]);
    }
    follow(&mut server, &model, start);
    let unban = model.add_after(member(FOUNDER, ADA, "leave"), &ban, &[]);
    let join = model.add_after(member("@bo:far", "@bo:far", "join"), &[unban], &[]);
    let news = model.add_after(message("@bo:far", "Hello"), &[join], &[]);

    server.push(&model, &news);
    server.fetch_all(&model);

    assert_eq!(server.membership(ADA), wade_graph::Membership::Leave);
}
