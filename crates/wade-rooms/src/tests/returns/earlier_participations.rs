//! What counts after a return, of the events from an earlier participation or from our absence.

use serde_json::json;
use wade_graph::Trust;

use super::{ADA, BOB, has_bob, leaves, returns, says, under_full_state};
use crate::{
    Display,
    tests::{
        latecomers::{MALLORY, ada_joins, chatter, follow, room, tie_loose_ends},
        model::{FOUNDER, draft, member, message},
        server::Server,
    },
};

/// With the join dated so early, nothing seems to be from before it.
#[test]
fn old_messages_are_not_shown_after_later_ones_from_an_earlier_participation() {
    let mut model = room();
    let first = model.add(message(MALLORY, "first"));
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let second = model.add(message(MALLORY, "second"));
    server.push(&model, &second);
    let heard = [leaves(&mut server, &mut model, ADA)];
    server.restart();
    model.clock = 0;
    returns(&mut server, &mut model, &heard);
    server.restart();

    server.push(&model, &first);
    server.resync(&model);

    assert!(server.shown(Display::Quiet).contains(&first));
    assert!(!server.shown(Display::Live).contains(&first));
}

/// Backfill would show that it is none, but stops where it meets the earlier participation.
#[test]
fn a_postdated_event_from_before_an_earlier_participation_is_no_head() {
    let mut model = room();
    let clock = model.clock;
    model.clock += 1_000_000;
    let old = model.add(message(MALLORY, "From the future"));
    model.clock = clock;
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let heard = [leaves(&mut server, &mut model, ADA)];
    returns(&mut server, &mut model, &heard);

    server.push(&model, &old);
    server.resync(&model);
    tie_loose_ends(&mut server, &model);

    assert_eq!(server.view().head_ids(10).unwrap(), model.heads());
}

/// By its depth it is a head, so what we have wrongly resolved is merged for everybody.
#[test]
fn an_old_event_that_is_deeper_than_our_return_through_a_resident_far_behind_is_merged() {
    let mut model = room();
    let heard = model.heads();
    chatter(&mut model);
    let old = model.add(message(MALLORY, "Hello"));
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    leaves(&mut server, &mut model, ADA);
    returns(&mut server, &mut model, &heard);
    server.resync(&model);
    says(&mut server, &mut model, ADA);
    server.restart();

    server.push(&model, &old);
    server.resync(&model);
    server.merge_any_fork(&mut model);

    assert_eq!(server.view().head_ids(10).unwrap(), model.heads());
    server.assert_agrees(&model);
}

#[test]
fn what_was_built_on_in_an_earlier_participation_is_no_head_on_a_peers_word() {
    let (mut server, mut model, join) = under_full_state();
    let last_event = says(&mut server, &mut model, ADA);
    let heard = [leaves(&mut server, &mut model, ADA)];
    returns(&mut server, &mut model, &heard);

    server.resync(&model);
    for old in [last_event, model[&join[0]].event.prev_events()[0].clone()] {
        server.cite_on_a_witnesses_word(&mut model, &old);
    }

    assert_eq!(server.view().head_ids(10).unwrap(), model.heads());
}

#[test]
fn a_branch_of_an_earlier_participation_counts_though_peers_have_only_its_beginning() {
    let (mut server, mut model, heard) = under_full_state();
    let last_event = says(&mut server, &mut model, ADA);
    let leave = leaves(&mut server, &mut model, ADA);
    returns(&mut server, &mut model, &heard);
    server.resync(&model);

    // The witness names the rest once it has had it from us.
    server.cite_on_a_witnesses_word(&mut model, &last_event);
    server.cite_on_a_witnesses_word(&mut model, &leave);

    assert_eq!(server.view().head_ids(10).unwrap().len(), model.heads().len());
    server.assert_agrees(&model);
}

#[test]
fn a_false_depth_during_our_absence_keeps_nobodys_messages_out_of_sync() {
    let (mut server, mut model, _) = under_full_state();
    let start = model.order.len();
    chatter(&mut model);
    follow(&mut server, &model, start);
    leaves(&mut server, &mut model, ADA);
    chatter(&mut model);
    let lie = model.add_at_depth(message(MALLORY, "Psst"), 1);
    returns(&mut server, &mut model, &[lie]);
    server.resync(&model);

    let news = model.add(message(FOUNDER, "News"));
    server.push(&model, &news);

    assert!(server.shown(Display::Live).contains(&news));
}

/// Ada's second join cites her first, and a liar omits the founder from the state before that one.
#[test]
fn a_correction_reaches_a_participation_that_ended_under_partial_state() {
    let mut model = room();
    let joined = json!({"history_visibility": "joined"});
    model.add(draft(FOUNDER, "m.room.history_visibility", Some(""), joined));
    chatter(&mut model);
    let heard = [model.add(message(MALLORY, "The last thing before the join"))];
    let mut server = ada_joins(&mut model);
    let first_join = model.heads().remove(0);
    let levels = model.add(model.levels(FOUNDER, json!({MALLORY: 50, ADA: 1})));
    follow(&mut server, &model, model.number(&levels));
    let leave = leaves(&mut server, &mut model, ADA);
    let beside = model.add_after(message(MALLORY, "Beside the join"), &heard, &[]);
    returns(&mut server, &mut model, &[first_join.clone(), leave, beside]);
    server.fetch_all(&model);
    while let Some(id) =
        server.engine.status().boundary_events.keys().min_by_key(|id| model.number(id))
    {
        let mut told = model[id].before.clone();
        told.retain(|(_, key), _| key != FOUNDER || *id != first_join);
        server.supply_state_as(&model, id, &told);
        server.fetch_all(&model);
    }
    let is_rejected = |server: &Server| {
        let view = server.view();
        view.meta(view.find(&levels).unwrap().unwrap().index).unwrap().is_rejected()
    };
    assert!(is_rejected(&server), "the lie is believed at first");

    server.compare(&model, Trust::Vouched, |id| model[id].before.clone());
    server.resync(&model);

    assert!(!is_rejected(&server));
}

/// Mallory's kick of Bob loses to her demotion while we are away. Ada returns, and Mallory is promoted.
#[test]
fn a_kick_that_lost_while_we_were_away_does_not_count_after_a_promotion() {
    let (mut server, mut model, _) = under_full_state();
    let join = [server.send(&mut model, member(BOB, BOB, "join")).unwrap()];
    let kick = model.add(member(MALLORY, BOB, "leave"));
    server.push(&model, &kick);
    leaves(&mut server, &mut model, ADA);
    model.add_after(model.levels(FOUNDER, json!({})), &join, &[]);
    chatter(&mut model);
    let heard = model.heads();
    returns(&mut server, &mut model, &heard);
    server.resync(&model);
    assert!(has_bob(&server));

    let promotion = model.add(model.levels(FOUNDER, json!({MALLORY: 50})));
    server.push(&model, &promotion);

    assert!(model.current().values().any(|id| *id == join[0]));
    assert!(has_bob(&server));
}

/// A message follows Ada's join and an event that no peer has. It takes the place of her join as the only head.
#[test]
fn a_gap_does_not_put_our_user_out_of_the_partial_state() {
    let has_ada =
        |server: &Server| server.view().is_listed_as_joined(ADA.try_into().unwrap()).unwrap();
    let mut model = room();
    let heard = model.heads();
    let mut server = ada_joins(&mut model);
    let lost = model.add_after(message(MALLORY, "Lost"), &heard, &[]);
    let merge = model.add(message(FOUNDER, "Both"));
    server.push(&model, &merge);
    for _ in 0..8 {
        server.engine.told().review_waiting().unwrap();
    }
    assert!(server.engine.status().boundary_events.contains_key(&merge));

    server.supply_state(&model, &merge);
    let has_stayed = has_ada(&server);

    server.supply_state(&model, &heard[0]);
    assert!(!server.has(&lost) && !server.engine.status().state.is_partial() && has_ada(&server));
    assert!(has_stayed);
}
