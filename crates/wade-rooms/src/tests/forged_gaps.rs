//! A member without power cannot make us take an honest head for an ancestor of its own event.

use ruma::OwnedEventId;
use serde_json::json;

use super::{
    latecomers::ADA,
    model::{FOUNDER, Model, draft, member, message, reissued},
    returns::{descends, says, under_full_state},
    server::Server,
};

const BOB: &str = "@bob:north";

/// Bob has postdated his first change of name. With the head, which is that change.
pub(super) fn with_a_postdated_name() -> (Server, Model, [OwnedEventId; 1]) {
    let (mut server, mut model, _) = under_full_state();
    let join = model.add(member(BOB, BOB, "join"));
    let now = std::mem::replace(&mut model.clock, 2_000_000_000);
    let name = model.add(member(BOB, BOB, "join"));
    model.clock = now;
    [&join, &name].into_iter().for_each(|id| server.push(&model, id));
    (server, model, [name])
}

/// Bob's second name is falsely deep and loses to his first. He withholds the event that follows it.
pub(super) fn bob_forks_behind_a_gap(
    server: &mut Server,
    model: &mut Model,
    fork: &[OwnedEventId],
) {
    let name = model.sign_after(member(BOB, BOB, "join"), fork, &[]);
    let name = model.adopt(reissued(model.oracle.version, &name, "depth", json!(1000)));
    let withheld = model.add_after(message(BOB, "Withheld"), &[name], &[]);
    let bridge = model.add_after(message(BOB, "After"), &[withheld, fork[0].clone()], &[]);
    server.push(model, &bridge);
    server.hears_and_gives_up(model, &bridge, &model[&bridge].before, "hub");
}

#[test]
fn our_reply_follows_a_message_that_a_member_has_forked_around() {
    let (mut server, mut model, fork) = with_a_postdated_name();
    let question = model.add(message(FOUNDER, "Anybody there?"));
    server.push(&model, &question);
    bob_forks_behind_a_gap(&mut server, &mut model, &fork);

    let reply = says(&mut server, &mut model, ADA);

    assert!(descends(&model, &reply, &question));
}

#[test]
fn our_user_follows_their_own_message_that_a_member_has_forked_around() {
    let (mut server, mut model, fork) = with_a_postdated_name();
    let first = says(&mut server, &mut model, ADA);
    bob_forks_behind_a_gap(&mut server, &mut model, &fork);

    let second = says(&mut server, &mut model, ADA);

    assert!(descends(&model, &second, &first));
}

/// A moderator closes the room on top of `fork`, in two events that seem newer than all others.
pub(super) fn close_beside(model: &mut Model, fork: &[OwnedEventId]) -> [OwnedEventId; 2] {
    model.clock = 1_900_000_000;
    let beside = model.add_after(message(FOUNDER, "Closing"), fork, &[]);
    let rule = draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"}));
    [beside.clone(), model.add_after(rule, &[beside], &[])]
}

#[test]
fn our_user_follows_their_own_message_that_a_power_event_is_seen_to_have_crossed() {
    for (is_before_the_gap, restarts) in [(true, false), (false, false), (false, true)] {
        let (mut server, mut model, fork) = with_a_postdated_name();
        let first = says(&mut server, &mut model, ADA);
        let crossing = close_beside(&mut model, &fork);
        if is_before_the_gap {
            crossing.iter().for_each(|id| server.push(&model, id));
        }
        bob_forks_behind_a_gap(&mut server, &mut model, &crossing[1..]);
        if restarts {
            server.restart();
        }
        crossing.iter().for_each(|id| server.push(&model, id));

        let second = says(&mut server, &mut model, ADA);

        assert!(descends(&model, &second, &first), "{is_before_the_gap}, {restarts}");
    }
}

#[test]
fn our_user_follows_their_own_message_that_a_hidden_power_event_has_crossed() {
    let (mut server, mut model, fork) = with_a_postdated_name();
    let first = says(&mut server, &mut model, ADA);
    let [beside, closing] = close_beside(&mut model, &fork);
    bob_forks_behind_a_gap(&mut server, &mut model, std::slice::from_ref(&closing));

    let second = says(&mut server, &mut model, ADA);

    [&beside, &closing].into_iter().for_each(|id| server.push(&model, id));
    let third = says(&mut server, &mut model, ADA);
    assert!(descends(&model, &third, &first) && descends(&model, &third, &second));
    assert!(descends(&model, &second, &first));
}
