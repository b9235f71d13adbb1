//! A user who has tried to change the power levels on a resident's lie leaves, and comes back.

use serde_json::json;

use super::{
    latecomers::{ADA, MALLORY, ada_joins, room},
    model::{FOUNDER, member, message},
    returns::{leaves, says},
};

/// Ada is a moderator only in the stale state that the resident gives, and no witness is heard. Her join
/// cites the true levels. Says whether the room accepts her first message after she has left and come back.
fn her_message_counts_after_a_return(changes_the_levels: bool) -> bool {
    let mut model = room();
    model.add(model.levels(FOUNDER, json!({ADA: 50})));
    let mut stale = model.current();
    model.add(model.levels(FOUNDER, json!({})));
    let parent = model.add(message(FOUNDER, "She is no moderator"));
    let mut server = ada_joins(&mut model);
    let join = model.heads();
    server.fetch_all(&model);
    server.supply_state_as(&model, &parent, &stale);
    // This confirms the levels that her join cites.
    server.resync_on_one_peers_word(&model);
    assert!(server.engine.status().awaits_witnesses);
    if changes_the_levels {
        let levels = model.levels(ADA, json!({ADA: 50, MALLORY: 10}));
        assert!(matches!(server.send(&mut model, levels), Err(crate::Error::PartialState)));
    }
    let leave = leaves(&mut server, &mut model, ADA);
    assert!(model[&leave].accepted);
    let back = model.add_after(member(ADA, ADA, "join"), &join, &[]);
    stale.extend(model.oracle.state_of(join));
    server.join_on(&model, &back, stale);
    server.resync_on_one_peers_word(&model);
    assert!(model[&back].accepted);

    let said = says(&mut server, &mut model, ADA);

    model[&said].accepted
}

#[test]
fn a_message_counts_after_a_return_on_a_stale_state() {
    assert!(her_message_counts_after_a_return(false));
}

#[test]
fn a_message_counts_after_a_return_though_its_sender_had_tried_to_change_stale_levels() {
    let counts = her_message_counts_after_a_return(true);

    assert!(counts);
}
