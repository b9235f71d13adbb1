//! A user who is kicked stays out until they ask to join again, whatever other joins we have signed for them.

use ruma::OwnedEventId;
use serde_json::json;

use super::{
    latecomers::MALLORY,
    model::{FOUNDER, Model, draft, member, message},
    returns::under_full_state,
    server::Server,
};

const BOB: &str = "@bob:newcomer";

/// Bob is in by one join. His server has yet to hear of his kick by `kicker`, and of another join that a
/// resident has kept.
fn kicked_beside_a_kept_join(kicker: &str) -> (Server, Model, [OwnedEventId; 2]) {
    let (mut server, mut model, fork) = under_full_state();
    let join = [server.send(&mut model, member(BOB, BOB, "join")).unwrap()];
    let kept = model.add_after(member(BOB, BOB, "join"), &fork, &[]);
    let kick = model.add_after(member(kicker, BOB, "leave"), &join, &[]);
    (server, model, [kick, kept])
}

fn is_in(server: &Server) -> bool {
    server.view().is_listed_as_joined(BOB.try_into().unwrap()).unwrap()
}

#[test]
fn a_kept_join_does_not_undo_a_kick_whichever_comes_first() {
    for order in [[0, 1], [1, 0]] {
        let (mut server, model, events) = kicked_beside_a_kept_join(FOUNDER);

        for index in order {
            server.restart();
            server.push(&model, &events[index]);
        }

        assert!(!is_in(&server), "{order:?}");
    }
}

#[test]
fn a_kept_join_does_not_undo_a_kick_if_both_come_behind_an_event_that_merges_them() {
    let (mut server, mut model, _) = kicked_beside_a_kept_join(FOUNDER);
    let merge = model.add(message(FOUNDER, "Both"));

    server.push(&model, &merge);
    server.fetch_all(&model);

    assert!(!is_in(&server));
}

#[test]
fn a_user_who_asks_to_come_back_stays_when_the_kept_join_turns_up() {
    let (mut server, mut model, [kick, kept]) = kicked_beside_a_kept_join(FOUNDER);
    server.push(&model, &kick);
    server.send(&mut model, member(BOB, BOB, "join")).unwrap();

    server.push(&model, &kept);

    assert!(is_in(&server));
}

#[test]
fn a_user_is_back_if_the_kick_has_lost_to_the_demotion_of_its_sender() {
    let (mut server, mut model, [kick, kept]) = kicked_beside_a_kept_join(MALLORY);
    server.push(&model, &kick);
    assert!(!is_in(&server));
    let join = model[&kick].event.prev_events().to_vec();
    let demotion = model.add_after(model.levels(FOUNDER, json!({})), &join, &[]);

    for event in [demotion, kept] {
        server.push(&model, &event);
    }

    assert!(is_in(&server));
}

/// The second moderator has not heard of the first one's kick, and has a fast clock.
#[test]
fn a_user_who_has_come_back_stays_when_another_kick_from_the_same_stay_turns_up() {
    let (mut server, mut model, _) = under_full_state();
    let join = [server.send(&mut model, member(BOB, BOB, "join")).unwrap()];
    let kick = model.add(member(FOUNDER, BOB, "leave"));
    server.push(&model, &kick);
    server.send(&mut model, member(BOB, BOB, "join")).unwrap();
    let late = model.add_after(member(MALLORY, BOB, "leave"), &join, &[]);

    server.push(&model, &late);

    assert!(is_in(&server));
    server.assert_agrees(&model);
}

#[test]
fn a_user_stays_whose_change_of_profile_crossed_a_kick_by_somebody_who_was_being_demoted() {
    let (mut server, mut model, _) = under_full_state();
    let join = [server.send(&mut model, member(BOB, BOB, "join")).unwrap()];
    let profile = json!({"membership": "join", "displayname": "Rob"});
    server.send(&mut model, draft(BOB, "m.room.member", Some(BOB), profile)).unwrap();
    let demotion = model.add_after(model.levels(FOUNDER, json!({})), &join, &[]);
    let kick = model.add_after(member(MALLORY, BOB, "leave"), &join, &[]);

    for event in [kick, demotion] {
        server.push(&model, &event);
    }

    assert!(is_in(&server));
}
