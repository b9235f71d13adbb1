//! History that is shown to those who may not read it.

use crate::tests::{
    history_states::{a_join_after_a_demoted_moderators_secret, read_page},
    visibility::seen_by_ada,
};

#[test]
#[should_panic(expected = "known issue: in a long history a setting that lost is not noticed")]
fn what_was_said_under_a_setting_that_lost_stays_secret_without_fetching_ahead() {
    let (mut server, model, page) = a_join_after_a_demoted_moderators_secret();

    read_page(&mut server, &model, &page, &[]);

    let is_seen = seen_by_ada(&server).contains(&page[0]);
    assert!(!is_seen, "known issue: in a long history a setting that lost is not noticed");
}
