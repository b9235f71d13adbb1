//! States and verdicts that differ from those of the other servers.

use ruma::server_name;
use wade_store::{Sqlite, Store};

use crate::{
    Arrival,
    tests::{latecomers::room, model::member, server::Server},
};

#[test]
#[should_panic(expected = "known issue: with too many heads the order of arrival decides")]
fn two_servers_with_the_same_events_agree_however_many_heads_there_are() {
    let mut model = room();
    let fork = model.heads();
    let users = (0..1030).map(|n| format!("@puppet{n}:rogue"));
    let joins = users.map(|user| model.add_after(member(&user, &user, "join"), &fork, &[]));
    let joins = Vec::from_iter(joins);
    let backwards = Vec::from_iter(joins.iter().rev().cloned());

    let [one, other] = [&joins, &backwards].map(|joins| {
        let store = Store::new(Sqlite::in_memory().unwrap()).unwrap();
        let mut server = Server::founding(&store, "watcher", &model);
        let past = &model.order[..model.order.len() - joins.len()];
        past.iter().for_each(|id| server.push(&model, id));
        let joins = joins.iter().map(|id| model[id].event.clone()).collect();
        server.engine.receive(joins, server_name!("rogue"), Arrival::Pushed).unwrap();
        server.run();
        server.whole(&model, server.engine.status().state.known())
    });

    assert!(one == other, "known issue: with too many heads the order of arrival decides");
}
