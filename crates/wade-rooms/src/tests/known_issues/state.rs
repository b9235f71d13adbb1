//! States and verdicts that differ from those of the other servers.

use crate::tests::{
    latecomers::{MALLORY, ada_joins, chatter, follow, room},
    model::topic,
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
