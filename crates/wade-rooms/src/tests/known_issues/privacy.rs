//! What is shown or served to those who may not have it, and forgeries that count.

use super::is_rejected;
use crate::tests::{
    disclosure::{ada_says, partial_room},
    latecomers::{MALLORY, follow},
    model::{FOUNDER, member, message},
    unused_states::{a_join_beside_branches, unchecked},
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
