//! A further user joins through a resident that is far behind the room.

use ruma::server_name;

use super::{BOB, has_bob};
use crate::tests::{
    latecomers::{MALLORY, ada_joins, chatter, room},
    model::{FOUNDER, Model, member, message},
    server::Server,
};

/// Bob joins through a resident that has heard nothing since before Ada's join, and so lacks his ban if he
/// has one. We count his join after `merges` messages have followed it and the rest of the room.
fn joins_from_far_behind(is_banned: bool, is_full: bool, merges: usize) -> (Server, Model) {
    let mut model = room();
    let heard = model.heads();
    if is_banned {
        model.add(member(FOUNDER, BOB, "ban"));
    }
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    if is_full {
        server.resync(&model);
    }
    let join = model.add_after(member(BOB, BOB, "join"), &heard, &[]);
    server.join(&model, &join);
    if is_full {
        server.resync(&model);
    }
    for _ in 0..merges {
        let merge = model.add(message(FOUNDER, "Both"));
        server.push(&model, &merge);
    }
    server.engine.count_join(&join, server_name!("hub")).unwrap();
    server.run();
    (server, model)
}

#[test]
fn a_refused_join_that_a_member_has_merged_does_not_count_after_an_unban() {
    for (is_full, merges) in [true, false].into_iter().flat_map(|it| [(it, 0), (it, 1), (it, 3)]) {
        let (mut server, mut model) = joins_from_far_behind(true, is_full, merges);
        let later = model.add(message(FOUNDER, "Later"));
        server.push(&model, &later);
        server.resync(&model);

        let unban = model.add(member(FOUNDER, BOB, "leave"));
        server.push(&model, &unban);

        assert!(model.current().values().any(|id| *id == unban));
        assert!(!has_bob(&server), "full: {is_full}, merges: {merges}");
    }
}

#[test]
fn a_shallow_join_counts_whether_or_not_a_member_has_merged_it() {
    for (is_full, merges) in [true, false].into_iter().flat_map(|it| [(it, 0), (it, 1), (it, 3)]) {
        let (mut server, model) = joins_from_far_behind(false, is_full, merges);
        assert!(has_bob(&server), "full: {is_full}, merges: {merges}");

        server.resync(&model);
        assert!(has_bob(&server), "full: {is_full}, merges: {merges}");
    }
}

/// As in [`joins_from_far_behind`], but Mallory follows the join and an event that we lack, and tells the
/// state there. If Bob has no ban, she leaves his join out of it.
fn is_merged_across_a_gap(is_banned: bool) -> (Server, Model) {
    let mut model = room();
    let heard = model.heads();
    if is_banned {
        model.add(member(FOUNDER, BOB, "ban"));
    }
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let lost = model.add(message(MALLORY, "Lost"));
    let join = model.add_after(member(BOB, BOB, "join"), &heard, &[]);
    server.join(&model, &join);
    server.resync(&model);
    let merge = model.add(message(MALLORY, "Both"));
    server.push(&model, &merge);
    server.hears_and_gives_up(&model, &merge, &model[&lost].before, "rogue");
    server.engine.count_join(&join, server_name!("hub")).unwrap();
    server.run();
    (server, model)
}

#[test]
fn a_member_cannot_keep_a_shallow_join_out_by_a_false_state_after_it() {
    assert!(has_bob(&is_merged_across_a_gap(false).0));
}

#[test]
fn a_refused_join_that_was_merged_across_a_gap_does_not_count_after_an_unban() {
    let (mut server, mut model) = is_merged_across_a_gap(true);

    let unban = model.add(member(FOUNDER, BOB, "leave"));
    server.push(&model, &unban);

    assert!(!has_bob(&server));
}

#[test]
fn a_refused_join_that_reaches_us_after_its_merge_does_not_count_after_an_unban() {
    let mut model = room();
    let heard = model.heads();
    model.add(member(FOUNDER, BOB, "ban"));
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let join = model.add_after(member(BOB, BOB, "join"), &heard, &[]);
    model.add(message(FOUNDER, "Both"));
    let later = model.add(message(FOUNDER, "Later"));
    server.push(&model, &later);
    server.supply_state(&model, &later);
    server.join(&model, &join);
    server.resync(&model);
    server.engine.count_join(&join, server_name!("hub")).unwrap();

    let unban = model.add(member(FOUNDER, BOB, "leave"));
    server.push(&model, &unban);

    assert!(!has_bob(&server));
}

/// Only the branch of Bob's shallow join has his unban. Mallory's state after that leaves out both.
#[test]
fn a_member_cannot_keep_a_shallow_join_out_by_leaving_out_its_unban_too() {
    let mut model = room();
    let ban = [model.add(member(FOUNDER, BOB, "ban"))];
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let lost = model.add(message(MALLORY, "Lost"));
    let unban = [model.add_after(member(FOUNDER, BOB, "leave"), &ban, &[])];
    let join = model.add_after(member(BOB, BOB, "join"), &unban, &[]);
    server.join(&model, &join);
    server.resync(&model);
    let merge = model.add(message(MALLORY, "Both"));
    server.push(&model, &merge);
    server.hears_and_gives_up(&model, &merge, &model[&lost].before, "rogue");

    server.engine.count_join(&join, server_name!("hub")).unwrap();
    server.run();

    assert!(model.current().values().any(|id| *id == join));
    assert!(has_bob(&server));
}
