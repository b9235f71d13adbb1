//! States and verdicts that differ from those of the other servers.

use serde_json::json;
use wade_graph::Listed;
use wade_store::{Sqlite, Store};

use crate::{
    Credence,
    tests::{
        latecomers::{ADA, MALLORY, ada_joins, chatter, follow, room},
        model::{FOUNDER, draft, member, message, topic},
        returns::{leaves, returns, under_full_state},
        server::Server,
    },
};

const EVE: &str = "@eve:gone";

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

/// A branch below our join undoes Bob's ban, and ends in a message of `last_sender`. Bob joins on top
/// of it, and a witness counts that. Says whether we do, before a member's event follows the join.
fn a_join_counts_after_a_shallow_branch_that_ends_with(last_sender: &str) -> bool {
    const BOB: &str = "@bob:far";
    let mut model = room();
    let fork = [model.add(member(EVE, EVE, "join"))];
    model.add(member(MALLORY, BOB, "ban"));
    model.add(member(EVE, EVE, "leave"));
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let start = model.order.len();
    let demotion = [model.add_after(model.levels(FOUNDER, json!({})), &fork, &[])];
    let last = model.add_after(message(last_sender, "She had no right"), &demotion, &[]);
    let join = model.add(member(BOB, BOB, "join"));
    assert!(model.current().values().any(|id| *id == join));

    follow(&mut server, &model, start);
    server.resync(&model);
    server.cite_on_a_witnesses_word(&mut model, &last);
    server.cite_on_a_witnesses_word(&mut model, &join);

    let state = server.whole(&model, server.engine.status().state.known());
    let welcome = model.add(message(FOUNDER, "Welcome"));
    server.push(&model, &welcome);
    server.assert_agrees(&model);
    assert!(server.whole(&model, server.engine.status().state.known()) == model.current());
    state.values().any(|id| *id == join)
}

#[test]
#[should_panic(expected = "known issue: a join on a leaver's shallow branch is set aside")]
fn a_join_counts_though_the_branch_that_undid_its_ban_ends_with_a_server_that_has_left() {
    assert!(a_join_counts_after_a_shallow_branch_that_ends_with(FOUNDER));
    assert!(
        a_join_counts_after_a_shallow_branch_that_ends_with(EVE),
        "known issue: a join on a leaver's shallow branch is set aside"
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

/// The others set the change aside, since it does not follow from the membership that they have.
#[test]
#[should_panic(
    expected = "known issue: only our own server counts a change of name that an unban lets in"
)]
fn servers_agree_on_a_user_whose_change_of_name_crossed_their_ban_and_unban() {
    let mut model = room();
    let (mut ours, fork) = (ada_joins(&mut model), model.heads());
    ours.resync(&model);
    let store = Store::new(Sqlite::in_memory().unwrap()).unwrap();
    let mut theirs = Server::founding(&store, "home", &model);
    follow(&mut theirs, &model, 1);
    let name = json!({"membership": "join", "displayname": "Countess"});
    let change = ours.send(&mut model, draft(ADA, "m.room.member", Some(ADA), name)).unwrap();
    let ban = [model.add_after(member(FOUNDER, ADA, "ban"), &fork, &[])];
    let unban = model.add_after(member(FOUNDER, ADA, "leave"), &ban, &[]);

    for server in [&mut ours, &mut theirs] {
        [&ban[0], &change, &unban].into_iter().for_each(|id| server.push(&model, id));
    }
    if let Some(merge) = ours.merge_any_fork(&mut model) {
        theirs.push(&model, &merge);
    }

    let [ours, theirs] =
        [ours, theirs].map(|it| it.whole(&model, it.engine.status().state.known()));
    assert!(
        ours == theirs,
        "known issue: only our own server counts a change of name that an unban lets in"
    );
}
