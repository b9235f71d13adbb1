//! Honest heads that we take for ancestors of a power event that crossed them.

use serde_json::json;

use crate::tests::{
    forged_gaps::{bob_forks_behind_a_gap, with_a_postdated_name},
    latecomers::ADA,
    model::{FOUNDER, draft, message},
    returns::{descends, says},
};

#[test]
#[should_panic(expected = "known issue: a message that a power event crossed is skipped")]
fn our_user_follows_their_own_message_that_a_hidden_power_event_has_crossed() {
    let (mut server, mut model, fork) = with_a_postdated_name();
    let first = says(&mut server, &mut model, ADA);
    model.clock = 1_900_000_000;
    let beside = model.add_after(message(FOUNDER, "Closing"), &fork, &[]);
    let rule = draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"}));
    let closing = model.add_after(rule, &[beside], &[]);
    bob_forks_behind_a_gap(&mut server, &mut model, &[closing]);

    let second = says(&mut server, &mut model, ADA);

    assert!(
        descends(&model, &second, &first),
        "known issue: a message that a power event crossed is skipped"
    );
}
