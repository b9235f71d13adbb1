//! Honest heads that we take for ancestors of a power event that crossed them, and that has not reached us.

use crate::tests::{
    forged_gaps::{bob_forks_behind_a_gap, close_beside, with_a_postdated_name},
    latecomers::ADA,
    returns::{descends, says},
};

#[test]
#[should_panic(expected = "known issue: a message that a power event crossed is skipped")]
fn our_user_follows_their_own_message_that_a_hidden_power_event_has_crossed() {
    let (mut server, mut model, fork) = with_a_postdated_name();
    let first = says(&mut server, &mut model, ADA);
    let [_, closing] = close_beside(&mut model, &fork);
    bob_forks_behind_a_gap(&mut server, &mut model, &[closing]);

    let second = says(&mut server, &mut model, ADA);

    assert!(
        descends(&model, &second, &first),
        "known issue: a message that a power event crossed is skipped"
    );
}
