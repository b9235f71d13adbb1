//! What is shown or served to those who may not have it, and forgeries that count.

use serde_json::json;
use wade_graph::Trust;

use crate::tests::{
    latecomers::{ADA, MALLORY, ada_joins, chatter, room},
    model::{FOUNDER, draft, member, message},
    unused_states::{a_join_beside_branches, unchecked},
};

#[test]
#[should_panic(expected = "known issue: in a large room a lie about the members is not checked")]
fn a_state_beside_our_join_that_lacks_a_member_is_cross_checked() {
    let (mut server, mut model, heads) = a_join_beside_branches(1);
    let said = model.add_after(message(MALLORY, "hello"), &heads, &[]);
    let mut lie = model[&said].before.clone();
    lie.retain(|(_, key), _| key != FOUNDER);
    server.push(&model, &said);
    server.store_outliers(&model, [said.clone()]);

    server.supply_state_as(&model, &said, &lie);

    let is_checked = unchecked(&server).contains(&said);
    assert!(is_checked, "known issue: in a large room a lie about the members is not checked");
}

/// It looks just like a true join that the resident has hidden.
#[test]
#[should_panic(expected = "known issue: a witness adds an event with old auth events")]
fn a_witness_cannot_add_a_join_under_rules_that_have_since_changed() {
    let mut model = room();
    let while_public = model.heads();
    model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"})));
    model.add(member(FOUNDER, ADA, "invite"));
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let truth = server.engine.status().state;
    let backdated = model.add_after(member("@eve:rogue", "@eve:rogue", "join"), &while_public, &[]);

    server.compare(&model, Trust::Vouched, |id| {
        let mut state = model[id].before.clone();
        state.extend(model.oracle.state_of([backdated.clone()]));
        state
    });

    let is_unchanged = server.engine.status().state == truth;
    assert!(is_unchanged, "known issue: a witness adds an event with old auth events");
}
