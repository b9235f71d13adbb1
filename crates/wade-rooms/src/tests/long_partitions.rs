//! The length of a fork decides nothing (ruling 27).

use std::collections::HashSet;

use ruma::{OwnedEventId, server_name};
use serde_json::json;
use wade_graph::Draft;

use super::{
    latecomers::{MALLORY, ada_joins, chatter, room},
    model::{FOUNDER, Model, draft, member, message, topic},
    server::Server,
};
use crate::{Arrival, Display};

const BEN: &str = "@ben:far";

fn scene() -> (Server, Model) {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    (server, model)
}

fn closing() -> Draft {
    draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"}))
}

/// Gives the last of `count` messages in a line.
fn talk(model: &mut Model, sender: &str, after: OwnedEventId, count: usize) -> OwnedEventId {
    (0..count).fold(after, |last, _| model.add_after(message(sender, "On"), &[last], &[]))
}

fn take_in(server: &mut Server, model: &Model, start: usize) {
    for ids in model.order[start..].chunks(50) {
        let events = ids.iter().map(|id| model[id].event.clone()).collect();
        server.engine.receive(events, server_name!("hub"), Arrival::Pushed).unwrap();
        server.run();
    }
}

#[test]
fn a_branch_that_came_before_its_senders_ban_is_set_aside_however_long_either_side_is() {
    for (hers, theirs) in [(0, 8300), (4200, 300)] {
        let (mut server, mut model) = scene();
        let (fork, start) = (model.heads(), model.order.len());
        let renamed = model.add(member(MALLORY, MALLORY, "join"));
        talk(&mut model, MALLORY, renamed, hers);
        let last = talk(&mut model, FOUNDER, fork[0].clone(), theirs);
        let ban = model.add_after(member(FOUNDER, MALLORY, "ban"), &[last], &[]);

        take_in(&mut server, &model, start);

        let ban = server.view().find(&ban).unwrap().unwrap();
        assert_eq!(server.engine.status().heads, [ban.index], "{hers} against {theirs}");
    }
}

#[test]
fn a_server_whose_join_lost_to_a_long_and_shallower_branch_is_owed_the_closing_and_nothing_later() {
    let (mut server, mut model) = scene();
    let (fork, start) = (model.heads(), model.order.len());
    let last = talk(&mut model, MALLORY, fork[0].clone(), 600);
    model.add_after(member(BEN, BEN, "join"), &[last], &[]);
    take_in(&mut server, &model, start);
    let start = model.order.len();
    let closed = model.add_after(closing(), &fork, &[]);
    talk(&mut model, FOUNDER, closed.clone(), 400);
    take_in(&mut server, &model, start);
    server.restart();

    let merge = server.merge_any_fork(&mut model).unwrap();

    let (view, far) = (server.view(), server_name!("far"));
    assert!(view.status().removed.contains(far));
    assert_eq!(
        view.removal(far).unwrap().unwrap().heads[1..],
        [view.find(&closed).unwrap().unwrap().index]
    );
    assert!(view.find_copy_for(far, &merge).unwrap().is_none());
}

#[test]
fn thousands_of_hidden_messages_are_shown_once_their_sender_is_let_in() {
    let (mut server, mut model) = scene();
    let (fork, start) = (model.heads(), model.order.len());
    let closed = model.add(closing());
    let join = model.add_after(member(BEN, BEN, "join"), &fork, &[]);
    talk(&mut model, BEN, join, 4200);
    let said = HashSet::<_>::from_iter(model.order[start + 2..].to_vec());
    let shown = |server: &Server| {
        server.shown(Display::Quiet).iter().filter(|&id| said.contains(id)).count()
    };
    take_in(&mut server, &model, start);
    assert_eq!(shown(&server), 0);
    server.restart();

    let invite = model.add_after(member(FOUNDER, BEN, "invite"), &[closed], &[]);
    server.push(&model, &invite);

    assert_eq!(shown(&server), said.len());
}

#[test]
fn hidden_messages_that_an_early_build_forgot_are_shown_if_their_sender_has_been_let_in() {
    let (mut server, mut model) = scene();
    let (fork, start) = (model.heads(), model.order.len());
    let closed = model.add(closing());
    let join = model.add_after(member(BEN, BEN, "join"), &fork, &[]);
    let said = talk(&mut model, BEN, join, 3);
    take_in(&mut server, &model, start);
    let forget = |server: &mut Server, field| {
        let (cache, mut batch) = (server.engine.base.cache(), wade_store::Batch::default());
        batch.remove_room_field(cache.number, field);
        cache.store.commit_blocking(batch).unwrap();
        server.restart();
        server.run();
    };
    forget(&mut server, "hidden while out");
    let invite = model.add_after(member(FOUNDER, BEN, "invite"), &[closed], &[]);
    server.push(&model, &invite);
    assert!(!server.shown(Display::Quiet).contains(&said));

    forget(&mut server, "scanned for hidden rows until");

    assert!(server.shown(Display::Quiet).contains(&said));
}

#[test]
fn the_state_is_interim_while_a_change_waits_behind_a_message_on_old_parents() {
    let mut model = room();
    let old = model.add(message(FOUNDER, "Long ago"));
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let start = model.order.len();
    model.add_after(
        message(FOUNDER, "As I said"),
        &[model.heads(), vec![old.clone()]].concat(),
        &[],
    );
    model.add(topic(FOUNDER, "Soldering"));

    take_in(&mut server, &model, start);
    server.fetch_all(&model);
    assert!(server.engine.status().is_interim());

    server.supply_state(&model, &old);
    assert!(!server.engine.status().is_interim());
    server.assert_agrees(&model);
}
