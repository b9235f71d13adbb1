//! Servers agree on a redaction, and on what follows from it, whenever it reaches them.

use ruma::OwnedEventId;
use serde_json::json;
use wade_graph::RoomVersion;
use wade_store::{Sqlite, Store};

use super::{
    latecomers::{MALLORY, ada_joins, chatter, follow, room},
    model::{FOUNDER, Model, draft, member, message, redacted_copy, reissued},
    server::Server,
};
use crate::LogIndex;

fn is_redacted(server: &Server, id: &OwnedEventId) -> bool {
    let view = server.view();
    view.shown(view.find(id).unwrap().unwrap()).unwrap().redacted_because.is_some()
}

fn redact(model: &mut Model, sender: &str, target: &OwnedEventId) -> OwnedEventId {
    let redaction = draft(sender, "m.room.redaction", None, json!({"redacts": target}));
    let redaction = model.sign_after(redaction, &model.heads(), &[]);
    model.adopt(reissued(model.oracle.version, &redaction, "redacts", json!(target)))
}

fn authorize_all_again(server: &mut Server) {
    server.engine.reauthorize_from(LogIndex::start_of(1));
    server.restart();
    server.engine.reauthorize_from(LogIndex::start_of(1));
    server.run();
}

#[test]
fn a_redaction_that_crosses_its_senders_demotion_is_void_whichever_comes_first() {
    for (is_partial, is_demotion_first) in [(false, false), (false, true), (true, false)] {
        let mut model = room();
        let mut server = ada_joins(&mut model);
        if !is_partial {
            server.resync(&model);
        }
        let start = model.order.len();
        let targets = ["spam", "keep me"].map(|body| model.add(message(FOUNDER, body)));
        let fork = [redact(&mut model, MALLORY, &targets[0])];
        follow(&mut server, &model, start);
        let crossing = redact(&mut model, MALLORY, &targets[1]);
        let demotion = model.add_after(model.levels(FOUNDER, json!({})), &fork, &[]);

        let mut order = [&crossing, &demotion];
        order.rotate_left(is_demotion_first.into());
        order.into_iter().for_each(|id| server.push(&model, id));
        server.resync(&model);

        assert_eq!(targets.each_ref().map(|id| is_redacted(&server, id)), [true, false]);
        authorize_all_again(&mut server);
        assert_eq!(targets.each_ref().map(|id| is_redacted(&server, id)), [true, false]);
    }
}

#[test]
fn a_demotion_behind_a_gap_voids_only_what_it_proves_to_have_crossed() {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let start = model.order.len();
    let targets = ["spam", "keep me"].map(|body| model.add(message(FOUNDER, body)));
    let fork = [redact(&mut model, MALLORY, &targets[0])];
    let crossing = [redact(&mut model, MALLORY, &targets[1])];
    follow(&mut server, &model, start);
    let mut last = [model.add_after(model.levels(FOUNDER, json!({})), &fork, &[])];
    for _ in 0..2 {
        last = [model.add_after(message(FOUNDER, "Hello"), &last, &[])];
    }
    assert_eq!(model.heads(), [last.clone(), crossing].concat());

    server.push(&model, &last[0]);
    server.store_outliers(&model, last.clone());
    server.supply_state(&model, &last[0]);
    assert_eq!(targets.each_ref().map(|id| is_redacted(&server, id)), [true, true]);
    server.fetch_all(&model);

    assert_eq!(targets.each_ref().map(|id| is_redacted(&server, id)), [true, false]);
}

/// A server that joins afterwards is given the levels without `invite`, which then is 0.
#[test]
fn what_redacted_power_levels_allow_counts_whichever_comes_first() {
    for is_invite_first in [false, true] {
        let mut model = Model::new(RoomVersion::V10, 1);
        model.add(member(MALLORY, MALLORY, "join"));
        let mut levels = model.levels(FOUNDER, json!({}));
        levels.content.insert("invite".into(), ruma::int!(50).into());
        let levels = model.add(levels);
        chatter(&mut model);
        let store = Store::new(Sqlite::in_memory().unwrap()).unwrap();
        let [mut whole, mut stripped] =
            ["one", "other"].map(|name| Server::founding(&store, name, &model));
        for id in &model.order {
            whole.push(&model, id);
            let copy = &model[id].event;
            let copy = match *id == levels {
                true => redacted_copy(RoomVersion::V10, copy),
                false => copy.clone(),
            };
            stripped.offer(copy, crate::Arrival::Pushed).unwrap();
        }
        let fork = model.heads();
        let redaction = redact(&mut model, FOUNDER, &levels);
        let invite = model.add_after(member(MALLORY, "@guest:far", "invite"), &fork, &[]);

        let mut order = [&redaction, &invite];
        order.rotate_left(is_invite_first.into());
        for server in [&mut whole, &mut stripped] {
            order.into_iter().for_each(|id| server.push(&model, id));
            for _ in 0..2 {
                let state = server.whole(&model, server.engine.status().state.known());
                assert!(state.values().any(|id| *id == invite), "{is_invite_first}");
                authorize_all_again(server);
            }
        }
    }
}
