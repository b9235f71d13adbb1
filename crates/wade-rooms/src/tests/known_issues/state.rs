//! States and verdicts that differ from those of the other servers.

use serde_json::json;

use crate::tests::{
    latecomers::{ADA, MALLORY, ada_joins, chatter, follow, room},
    model::{FOUNDER, draft, member, message, topic},
    returns::{leaves, returns, under_full_state},
    server::Server,
};

/// No witness names the change as a head, and we lack the history that would show it to be one.
#[test]
#[should_panic(expected = "known issue: a change on a shallow branch does not count by itself")]
fn a_change_on_a_shallow_branch_counts_though_nothing_shows_it_to_be_a_head() {
    let mut model = room();
    let fork = model.heads();
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let change = model.add_after(topic(MALLORY, "Knitting"), &fork, &[]);

    follow(&mut server, &model, model.number(&change));
    server.resync(&model);

    assert!(
        server.whole(&model, server.engine.status().state.known()) == model.current(),
        "known issue: a change on a shallow branch does not count by itself"
    );
}

#[test]
#[should_panic(expected = "known issue: a join that has lost to a closing comes back")]
fn a_join_that_has_lost_to_a_closing_does_not_come_back_with_a_resident_that_lacks_the_closing() {
    const BOB: &str = "@bob:newcomer";
    let is_in = |server: &Server| server.view().is_joined(ADA.try_into().unwrap()).unwrap();
    let (mut server, mut model, _) = under_full_state();
    let leave = [leaves(&mut server, &mut model, ADA)];
    model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"})));
    let back = returns(&mut server, &mut model, &leave);
    server.resync(&model);
    let merge = model.add(message(FOUNDER, "Closed"));
    server.push(&model, &merge);
    server.resync(&model);
    assert!(!is_in(&server));

    let join = model.add_after(member(BOB, BOB, "join"), &back, &[]);
    server.join(&model, &join);
    server.resync(&model);

    assert!(!is_in(&server), "known issue: a join that has lost to a closing comes back");
}
