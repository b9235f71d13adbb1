//! What is shown or served to those who may not have it, and forgeries that count.

use serde_json::json;
use wade_graph::Trust;

use crate::tests::{
    latecomers::{ADA, ada_joins, chatter, room},
    model::{FOUNDER, draft, member},
};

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
