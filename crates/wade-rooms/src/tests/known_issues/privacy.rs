//! What is shown or served to those who may not have it, and forgeries that count.

use serde_json::json;

use super::is_rejected;
use crate::{
    Display,
    tests::{
        disclosure::{ada_says, partial_room},
        latecomers::{MALLORY, ada_joins, chatter, follow, room},
        model::{FOUNDER, member, message},
        unused_states::{a_join_beside_branches, unchecked},
    },
};

#[test]
#[should_panic(expected = "known issue: a banned server reads on under partial state")]
fn a_server_whose_last_user_is_banned_under_partial_state_reads_no_more() {
    let (mut model, mut server) = partial_room();
    let start = model.order.len();
    model.add(member(FOUNDER, MALLORY, "ban"));
    follow(&mut server, &model, start);

    let secret = ada_says(&mut model, &mut server);

    let reads = server.serves("rogue", &secret);
    server.resync(&model);
    assert!(!server.serves("rogue", &secret));
    assert!(!reads, "known issue: a banned server reads on under partial state");
}

/// Like Synapse, the peers tell no state before an event that they have rejected.
#[test]
#[should_panic(expected = "known issue: an event counts though it cites a forgery")]
fn news_that_cites_a_forgery_is_withdrawn_though_the_forgerys_parent_is_forged_too() {
    const PUPPET: &str = "@puppet:rogue";
    let mut model = room();
    let membership = [model.add(member(MALLORY, MALLORY, "join"))];
    model.add(member(PUPPET, PUPPET, "join"));
    let leave = model.add(member(MALLORY, MALLORY, "leave"));
    let parent = model.add_after(message(MALLORY, "still here"), &[leave], &membership);
    let levels = model.levels(MALLORY, json!({MALLORY: 50, PUPPET: 1}));
    let forgery = [model.add_after(levels, &[parent], &membership)];
    model.add_after(message(FOUNDER, "who said that?"), &forgery, &[]);
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let news = model.add_after(message(PUPPET, "obey"), &model.heads(), &forgery);
    assert!(!model[&news].accepted);

    follow(&mut server, &model, model.number(&news));
    for _ in 0..10 {
        for id in server.engine.status().boundary_events.keys() {
            match model[id].accepted {
                true => server.supply_state(&model, id),
                false => server.engine.set_aside(id).unwrap(),
            }
            server.run();
            server.fetch_all(&model);
        }
    }

    let is_shown = server.shown(Display::Quiet).contains(&news);
    assert!(!is_shown, "known issue: an event counts though it cites a forgery");
}

#[test]
#[should_panic(expected = "known issue: in a large room one server's lie is not checked")]
fn a_state_that_rejects_a_message_beside_our_join_is_cross_checked() {
    let (mut server, mut model, heads) = a_join_beside_branches(1);
    let said = model.add_after(message(MALLORY, "hello"), &heads, &[]);
    let mut lie = model[&said].before.clone();
    lie.retain(|(_, key), _| key != MALLORY);
    server.push(&model, &said);
    server.store_outliers(&model, [said.clone()]);

    server.supply_state_as(&model, &said, &lie);

    assert!(
        !is_rejected(&server, &said) || unchecked(&server).contains(&said),
        "known issue: in a large room one server's lie is not checked"
    );
}
