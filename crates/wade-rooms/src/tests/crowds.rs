//! More valid heads than a server takes in at once.

use ruma::{OwnedEventId, server_name};
use wade_store::{Sqlite, Store};

use super::{
    latecomers::room,
    model::{FOUNDER, Model, member, message},
    server::Server,
};
use crate::{Arrival, Display};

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
#[should_panic(expected = "known issue: with too many heads the order of arrival decides")]
fn two_servers_with_the_same_events_agree_however_many_heads_there_are() {
    let (model, _, servers) = a_crowd(1030);

    assert!(
        agree(&model, &servers),
        "known issue: with too many heads the order of arrival decides"
    );
}
