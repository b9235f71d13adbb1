//! States and verdicts that differ from those of the other servers.

use serde_json::json;
use wade_graph::{Listed, RoomVersion};

use crate::{
    Credence,
    tests::{
        kicks_across_a_gap::{mallory_gets, obeys},
        latecomers::{ADA, MALLORY, ada_joins, chatter, follow, room},
        model::{FOUNDER, draft, member, message, topic},
        redacted_levels::change_counts,
        returns::{leaves, returns, under_full_state},
        server::Server,
    },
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

/// Only its hash is left of a value that is neither kept nor usual.
#[test]
#[should_panic(expected = "known issue: redacted power levels reject a change that keeps `invite`")]
fn a_change_of_levels_counts_though_it_replaces_an_odd_value_that_is_redacted() {
    let forms = [json!({"invite": 100, "note": "Old"}), json!({"invite": 100, "note": "New"})];
    assert!(
        change_counts(RoomVersion::V10, forms, [true, false]),
        "known issue: redacted power levels reject a change that keeps `invite`"
    );
}

/// The founder's server cannot be reached, so nothing tells these levels from its own.
#[test]
#[should_panic(
    expected = "known issue: levels that are made up for a dead moderator get a stand-in"
)]
fn a_change_that_cites_levels_made_up_for_an_unreachable_moderator_does_not_count() {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let (fork, state) = (model.heads(), model.current());
    let made_up = [model.add(model.levels(FOUNDER, json!({MALLORY: 51})))];
    let (hash, slot) = (model[&made_up[0]].event.hash(), model[&made_up[0]].event.slot().unwrap());
    let change = model.add_after(topic(MALLORY, "Knitting"), &fork, &made_up);

    server
        .engine
        .go_on_without(vec![(Listed { hash, slot, membership: None }, Credence::Plausible)]);
    server.push(&model, &change);

    assert!(
        server.whole(&model, server.engine.status().state.known()) == state,
        "known issue: levels that are made up for a dead moderator get a stand-in"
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

/// The change is shallower than the kick, as an ancestor of that would be.
#[test]
#[should_panic(expected = "known issue: a change outlasts a kick whose parent is lost")]
fn a_change_that_crossed_its_senders_kick_is_undone_though_the_kicks_parent_is_lost() {
    let (mut server, mut model, _) = under_full_state();
    mallory_gets(75, &mut server, &mut model);
    let lost = [model.add(message(MALLORY, "Lost"))];
    let change = server.send(&mut model, topic(ADA, "Knitting")).unwrap();
    let reply = model.add_after(message(FOUNDER, "Fine"), std::slice::from_ref(&change), &[]);
    server.push(&model, &reply);
    let kick = model.add_after(member(MALLORY, ADA, "leave"), &lost, &[]);

    assert!(model[&change].event.depth() < model[&kick].event.depth());

    let state = obeys(&mut server, &model, &kick);

    assert!(state.contains(&kick) && !model.current().values().any(|id| *id == change));
    assert!(!state.contains(&change), "known issue: a change outlasts a kick whose parent is lost");
}
