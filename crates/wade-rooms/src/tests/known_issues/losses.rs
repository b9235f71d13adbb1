//! A message that a member may read, and is never given (journal/a-message-behind-a-lost-parent.md).

use ruma::OwnedEventId;
use wade_graph::Draft;

use crate::tests::{
    history_states::visibility,
    model::{FOUNDER, Model, member, message},
    returns::under_full_state,
    server::Server,
};

/// History is shared. The founder sends `lost` and a message, and Bo's join crosses both. Nobody serves the first.
/// The events are the lost one, the message and the join.
fn a_join_crosses_a_message_behind(lost: Draft) -> (Server, Model, [OwnedEventId; 3]) {
    let (mut server, mut model, fork) = under_full_state();
    let [lost, said] = [lost, message(FOUNDER, "Hello")].map(|it| model.add(it));
    let join = model.add_after(member("@bo:far", "@bo:far", "join"), &fork, &[]);
    [&join, &said].iter().for_each(|id| server.push(&model, id));
    server.despair_of_states();
    (server, model, [lost, said, join])
}

#[test]
#[should_panic(expected = "known issue: a member is never given a message of shared history")]
fn a_message_behind_a_lost_message_reaches_a_server_whose_join_has_crossed_it() {
    let (server, _, [_, said, _]) = a_join_crosses_a_message_behind(message(FOUNDER, "Lost"));

    assert!(
        server.serves("far", &said),
        "known issue: a member is never given a message of shared history"
    );
}

/// Why the test above cannot pass unless the same message leaks in another room.
#[test]
fn nothing_but_its_hash_shows_whether_a_lost_parent_is_a_stricter_setting() {
    let [harmless, stricter] = [message(FOUNDER, "Lost"), visibility("joined")].map(|lost| {
        let (mut server, model, [lost, said, join]) = a_join_crosses_a_message_behind(lost);
        let held = &model[&said].event;
        assert_eq!(held.prev_events(), std::slice::from_ref(&lost));
        let known = (join, held.auth_events().to_vec(), held.depth());
        server.push(&model, &lost);
        (known, server.serves("far", &said))
    });

    assert_eq!(harmless.0, stricter.0);
    assert!(harmless.1 && !stricter.1);
}
