//! A user's events descend from their earlier ones, also across a time outside the room (`order`).

use serde_json::json;

use super::{
    ADA, BOB, descends, is_kicked, leaves, returns, returns_after_a_handover, says,
    under_full_state,
};
use crate::{
    Display,
    tests::{
        latecomers::{MALLORY, ada_joins, chatter, follow, room},
        model::{FOUNDER, draft, member, message},
    },
};

/// Her first resident was slow, so a second one took a join of hers too, which reaches us after her message.
#[test]
fn a_users_spare_join_does_not_pass_for_their_last_event() {
    let (mut server, mut model, join) = under_full_state();
    let fork = model[&join[0]].event.prev_events().to_vec();
    let beside = model.add_after(message(FOUNDER, "Beside"), &fork, &[]);
    let spare = [model.add_after(member(ADA, ADA, "join"), &[beside], &[])];
    let first = says(&mut server, &mut model, ADA);
    server.push(&model, &spare[0]);
    server.resync(&model);
    let heard = is_kicked(&mut server, &mut model, &[&join[..], &spare].concat());
    returns(&mut server, &mut model, &heard);
    server.resync(&model);

    let second = says(&mut server, &mut model, ADA);

    assert!(descends(&model, &second, &first));
}

#[test]
fn messages_that_crossed_a_kick_are_followed_even_after_a_restart() {
    let (mut server, mut model, heard) = under_full_state();
    let first = says(&mut server, &mut model, ADA);
    let kick = is_kicked(&mut server, &mut model, &heard);
    server.restart();

    returns(&mut server, &mut model, &kick);
    let second = says(&mut server, &mut model, ADA);

    assert!(descends(&model, &second, &first));
}

#[test]
fn messages_that_crossed_a_kick_are_followed_though_an_unheard_server_built_on_them() {
    let (mut server, mut model, heard) = under_full_state();
    let first = says(&mut server, &mut model, ADA);
    let start = model.order.len();
    chatter(&mut model);
    follow(&mut server, &model, start);
    let kick = is_kicked(&mut server, &mut model, &heard);

    returns(&mut server, &mut model, &kick);
    let second = says(&mut server, &mut model, ADA);

    assert!(descends(&model, &second, &first));
}

#[test]
fn a_users_messages_are_followed_after_a_participation_in_which_they_said_nothing() {
    let (mut server, mut model, heard) = under_full_state();
    let first = says(&mut server, &mut model, ADA);
    leaves(&mut server, &mut model, ADA);
    let join = returns(&mut server, &mut model, &heard);
    server.resync(&model);
    let kick = is_kicked(&mut server, &mut model, &join);

    returns(&mut server, &mut model, &kick);
    let second = says(&mut server, &mut model, ADA);

    assert!(descends(&model, &second, &first));
}

#[test]
fn a_user_who_returns_after_another_follows_their_own_last_message() {
    let (mut server, mut model, _) = under_full_state();
    server.send(&mut model, member(BOB, BOB, "join")).unwrap();
    let heard = [leaves(&mut server, &mut model, ADA)];
    let first = says(&mut server, &mut model, BOB);
    leaves(&mut server, &mut model, BOB);

    returns(&mut server, &mut model, &heard);
    server.resync(&model);
    server.send(&mut model, member(BOB, BOB, "join")).unwrap();
    let second = says(&mut server, &mut model, BOB);

    assert!(descends(&model, &second, &first));
}

#[test]
fn messages_from_a_participation_that_never_turned_full_are_followed_and_nothing_is_withdrawn() {
    let mut model = room();
    let heard = model.heads();
    let mut server = ada_joins(&mut model);
    let first = says(&mut server, &mut model, ADA);
    leaves(&mut server, &mut model, ADA);
    let heard = [model.add_after(message(FOUNDER, "Meanwhile"), &heard, &[])];

    returns(&mut server, &mut model, &heard);
    let second = says(&mut server, &mut model, ADA);
    let third = says(&mut server, &mut model, ADA);
    server.restart();
    server.resync(&model);

    assert!(descends(&model, &second, &first));
    assert!(server.shown(Display::Live).ends_with(&[second, third]));
    server.assert_agrees(&model);
}

#[test]
fn what_the_resident_has_heard_is_not_cited_again() {
    for is_a_kick in [false, true] {
        let (mut server, mut model, _) = under_full_state();
        let last_event = says(&mut server, &mut model, ADA);
        match is_a_kick {
            true => drop(is_kicked(&mut server, &mut model, &[last_event])),
            false => drop(leaves(&mut server, &mut model, ADA)),
        }
        model.add(member(FOUNDER, ADA, "invite"));
        chatter(&mut model);
        let heard = model.heads();

        let join = returns(&mut server, &mut model, &heard);
        let last_event = says(&mut server, &mut model, ADA);

        assert_eq!(model[&last_event].event.prev_events(), join);
    }
}

#[test]
fn a_user_who_returns_follows_their_own_last_message_however_much_we_have_sent_since() {
    const DEE: &str = "@dee:newcomer";
    let (mut server, mut model, heard) = under_full_state();
    server.send(&mut model, member(DEE, DEE, "join")).unwrap();
    let first = says(&mut server, &mut model, DEE);
    leaves(&mut server, &mut model, DEE);
    (0..1000).for_each(|_| drop(says(&mut server, &mut model, ADA)));
    leaves(&mut server, &mut model, ADA);

    returns(&mut server, &mut model, &heard);
    server.resync(&model);
    server.send(&mut model, member(DEE, DEE, "join")).unwrap();
    let second = says(&mut server, &mut model, DEE);

    assert!(descends(&model, &second, &first));
}

#[test]
fn a_message_follows_the_last_one_across_a_return_whose_join_we_had_to_push() {
    let (mut server, mut model, mut heard) = under_full_state();
    let first = says(&mut server, &mut model, ADA);
    leaves(&mut server, &mut model, ADA);
    for _ in 0..3 {
        heard = vec![model.add_after(message(FOUNDER, "Meanwhile"), &heard, &[])];
    }
    let join = returns(&mut server, &mut model, &heard);
    server.engine.push_own_join().unwrap();
    server.resync(&model);
    let kick = is_kicked(&mut server, &mut model, &join);

    returns(&mut server, &mut model, &kick);
    let second = says(&mut server, &mut model, ADA);

    assert!(descends(&model, &second, &first));
}

#[test]
fn a_message_follows_one_from_before_an_empty_disk_across_a_further_return() {
    let mut model = room();
    let heard = model.heads();
    model.add(member(ADA, ADA, "join"));
    let first = model.add(message(ADA, "Lost with a disk"));
    let mut server = ada_joins(&mut model);
    server.push(&model, &first);
    server.resync(&model);
    let behind = server.engine.status().catching_up.expect("her earlier join shows the loss");
    server.engine.outbox().end_catching_up(behind).unwrap();
    let ban = model.add(member(FOUNDER, ADA, "ban"));
    server.push(&model, &ban);

    returns(&mut server, &mut model, &heard);
    let behind = server.engine.status().catching_up.expect("the loss was less than an hour ago");
    server.engine.outbox().end_catching_up(behind).unwrap();
    let second = says(&mut server, &mut model, ADA);

    assert!(descends(&model, &second, &first));
}

/// Ada has rejected an invite, of which the resident of her first return has not heard.
/// Our clock was then `ahead` by so many milliseconds.
fn follows_her_last_message_after_a_deeper_rejection(ahead: u32) -> bool {
    let (mut server, mut model, _) = under_full_state();
    model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({ "join_rule": "invite" })));
    let (heard, start) = (model.heads(), model.order.len());
    server.push(&model, &heard[0]);
    is_kicked(&mut server, &mut model, &heard);
    chatter(&mut model);
    model.add(member(FOUNDER, ADA, "invite"));
    model.clock += ahead;
    let rejection = model.add(member(ADA, ADA, "leave"));
    model.clock -= ahead;
    let unheard = model.order[start..].to_vec();
    let lagging = [model.add_after(message(FOUNDER, "Meanwhile"), &heard, &[])];
    returns(&mut server, &mut model, &lagging);
    let first = says(&mut server, &mut model, ADA);
    server.resync(&model);
    assert!(model[&rejection].event.depth() > model[&first].event.depth());
    for event in &unheard {
        server.push(&model, event);
        server.fetch_all(&model);
    }
    assert_eq!(server.engine.status().local_members, 0);

    // Or the rejection would outlast this return too.
    model.clock += ahead;
    let invite = model.add_after(member(FOUNDER, ADA, "invite"), &[rejection], &[]);
    returns(&mut server, &mut model, &[invite]);
    let second = says(&mut server, &mut model, ADA);

    descends(&model, &second, &first)
}

#[test]
fn a_message_follows_the_last_one_though_an_earlier_event_of_its_sender_is_deeper() {
    assert!(follows_her_last_message_after_a_deeper_rejection(0));
}

#[test]
fn a_rejected_invite_does_not_pass_for_a_users_last_event_though_our_clock_went_back() {
    assert!(follows_her_last_message_after_a_deeper_rejection(1000));
}

#[test]
fn a_message_follows_a_leave_before_which_our_clock_went_back() {
    let (mut server, mut model, _) = under_full_state();
    let first = says(&mut server, &mut model, ADA);
    model.clock -= 15;
    let leave = leaves(&mut server, &mut model, ADA);

    returns(&mut server, &mut model, &[first]);
    let second = says(&mut server, &mut model, ADA);

    assert!(descends(&model, &second, &leave));
}

#[test]
fn a_return_follows_the_messages_of_a_participation_that_never_turned_full() {
    let mut model = room();
    let heard = model.heads();
    let mut server = ada_joins(&mut model);
    let first = says(&mut server, &mut model, ADA);
    leaves(&mut server, &mut model, ADA);

    let join = returns_after_a_handover((&mut server, &mut model), ADA, &heard).unwrap();

    assert!(descends(&model, &join, &first));
}

/// Ada joined and spoke after the backup. Soon after the restore she joins through a resident that has
/// heard of neither, but of so many `others`. Says whether her next message follows her last.
fn follows_her_lost_message_beside(others: usize) -> bool {
    let mut model = room();
    let (fork, clock) = (model.heads(), model.clock);
    model.clock += 1000;
    (0..others).for_each(|_| drop(model.add(message(FOUNDER, "Meanwhile"))));
    let mut server = ada_joins(&mut model);
    server.engine.outbox().begin_catching_up().unwrap();
    server.resync(&model);
    let now = std::mem::replace(&mut model.clock, clock);
    let join = [model.add_after(member(ADA, ADA, "join"), &fork, &[])];
    let last = model.add_after(message(ADA, "Before"), &join, &[]);
    model.clock = now;

    follow(&mut server, &model, model.number(&join[0]));
    server.resync(&model);
    let head = server.view().find(&last).unwrap().unwrap().index;
    server.engine.add_uncounted_head(head, ruma::server_name!("hub")).unwrap();
    let catching_up = server.engine.status().catching_up.unwrap();
    server.engine.outbox().end_catching_up(catching_up).unwrap();
    let next = server.send(&mut model, message(ADA, "After")).unwrap();

    assert!(model[&last].accepted);
    model.heads() == [next]
}

#[test]
fn after_a_restore_a_message_follows_its_senders_last_though_that_is_shallower_than_the_new_join() {
    assert!(follows_her_lost_message_beside(0));
    assert!(follows_her_lost_message_beside(10));
}

/// The founder has not heard of Ada's first stay when he invites her.
#[test]
fn a_message_follows_its_senders_last_after_a_return_to_a_closed_room_by_a_second_invite() {
    let mut model = room();
    model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"})));
    let heard = model.heads();
    model.add(member(MALLORY, ADA, "invite"));
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let first = says(&mut server, &mut model, ADA);
    leaves(&mut server, &mut model, ADA);
    let invite = model.add_after(member(FOUNDER, ADA, "invite"), &heard, &[]);
    let join = returns_after_a_handover((&mut server, &mut model), ADA, &[invite]).unwrap();

    let second = says(&mut server, &mut model, ADA);

    assert!(descends(&model, &second, &first) && descends(&model, &second, &join));
    assert!(model[&second].accepted);
    server.resync(&model);
    server.assert_agrees(&model);
}

#[test]
fn a_message_follows_its_senders_last_though_that_lies_behind_another_join_rule() {
    let (mut server, mut model, heard) = under_full_state();
    let start = model.order.len();
    model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"})));
    follow(&mut server, &model, start);
    let first = says(&mut server, &mut model, ADA);
    let mut heard = is_kicked(&mut server, &mut model, &heard);
    for _ in 0..5 {
        heard = [model.add_after(message(FOUNDER, "Meanwhile"), &heard, &[])];
    }
    returns(&mut server, &mut model, &heard);
    let ada = ADA.try_into().unwrap();
    assert!(server.engine.outbox().lacks_way_to_last_event(ada).unwrap());
    // The join does this before it returns.
    server.store_outliers(&model, model.order.clone());
    assert!(!server.engine.outbox().lacks_way_to_last_event(ada).unwrap());

    let second = says(&mut server, &mut model, ADA);

    assert!(descends(&model, &second, &first));
}

#[test]
fn a_join_that_the_room_does_not_count_can_be_given_up_while_we_are_catching_up() {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    server.engine.outbox().begin_catching_up().unwrap();
    server.resync(&model);
    assert!(server.send(&mut model, member(ADA, ADA, "leave")).is_err());

    server.engine.base.refute_join(server.engine.status().unconfirmed.unwrap());

    assert!(server.send(&mut model, message(ADA, "Hello")).is_err());
    server.send(&mut model, member(ADA, ADA, "leave")).unwrap();
    assert_eq!(server.membership(ADA), wade_graph::Membership::Leave);
}
