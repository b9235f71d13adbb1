//! A state across a gap does not open a message to those who came after it.

use ruma::OwnedEventId;
use serde_json::json;
use wade_graph::Membership;

use super::{
    cases::Case,
    disclosure::ada_says,
    history_states::visibility,
    latecomers::{ADA, MALLORY, ada_joins, chatter, room},
    model::{FOUNDER, Model, draft, member, message, reissued},
    server::Server,
    visibility::{DEE, among_members, may_read},
};
use crate::{Display, History, full_state::full};

const BO: &str = "@bo:far";

/// Mallory cites a parent that nobody has, and claims a great depth and a late date, so that nothing
/// seems newer than her message. Bo answers it. Gives their common past, her message and his.
fn an_answer_to_a_lie(model: &mut Model) -> (Vec<OwnedEventId>, OwnedEventId, OwnedEventId) {
    let fork = model.heads();
    let parents = [fork.clone(), vec![model.add(message(MALLORY, "Never sent"))]].concat();
    model.clock += 1_000_000;
    let lie = model.sign_after(message(MALLORY, "Psst"), &parents, &[]);
    model.clock -= 1_000_000;
    let lie = model.adopt(reissued(model.oracle.version, &lie, "depth", json!(1000)));
    let answer = model.add_after(message(BO, "Between us"), std::slice::from_ref(&lie), &[]);
    (fork, lie, answer)
}

/// Bo's server, which is no witness, tells a state before the `lie` that has the `later` events.
fn lie_about(server: &mut Server, model: &Model, lie: &OwnedEventId, later: &[OwnedEventId]) {
    let mut told = model[lie].before.clone();
    told.extend(model.oracle.state_of(later.iter().cloned()));
    server.push(model, lie);
    server.hears_and_gives_up(model, lie, &told, "far");
}

/// The same, and no witness knows better.
fn tell(server: &mut Server, model: &Model, lie: &OwnedEventId, later: &[OwnedEventId]) {
    lie_about(server, model, lie, later);
    server.settle_guesses();
}

#[test]
fn a_later_join_invite_or_setting_in_a_false_state_opens_no_honest_message() {
    let joins = || member(DEE, DEE, "join");
    for (setting, changes) in [
        ("joined", vec![joins()]),
        ("joined", vec![joins(), joins()]),
        ("invited", vec![member(FOUNDER, DEE, "invite")]),
        ("joined", vec![visibility("shared"), joins()]),
        ("joined", vec![visibility("world_readable")]),
    ] {
        let (mut server, mut model) = among_members();
        let setting = model.add(visibility(setting));
        server.push(&model, &setting);
        let (mut last, lie, secret) = an_answer_to_a_lie(&mut model);
        let mut later = Vec::new();
        for change in changes {
            last = vec![model.add_after(change, &last, &[])];
            server.push(&model, &last[0]);
            later.push(last[0].clone());
        }

        tell(&mut server, &model, &lie, &later);
        server.push(&model, &secret);
        let merge = [last, vec![secret.clone()]].concat();
        let open = model.add_after(message(BO, "Welcome"), &merge, &[]);
        server.push(&model, &open);
        server.restart();

        assert!(may_read(&server, ADA, &secret) && !may_read(&server, DEE, &secret));
        assert!(may_read(&server, DEE, &open));
    }
}

#[test]
fn whoever_joins_behind_a_guessed_state_reads_what_is_seen_to_follow_their_join() {
    let (mut server, mut model) = among_members();
    let (_, lie, before) = an_answer_to_a_lie(&mut model);
    lie_about(&mut server, &model, &lie, &[]);
    let start = model.number(&before);
    model.add(member(DEE, DEE, "join"));
    model.add(member("@eve:later", "@eve:later", "join"));
    let after = model.add(message(BO, "Welcome"));
    let beside = model.add_after(message(BO, "Quick"), std::slice::from_ref(&before), &[]);
    model.order[start..].iter().for_each(|id| server.push(&model, id));

    server.settle_guesses();

    assert!(may_read(&server, DEE, &after) && server.serves("later", &after));
    for secret in [before, beside] {
        assert!(!may_read(&server, DEE, &secret) && !server.serves("later", &secret));
    }
}

#[test]
fn a_join_that_crosses_a_kick_behind_a_guessed_state_opens_nothing_that_follows_the_kick() {
    for (setting, is_open) in [("joined", false), ("shared", true)] {
        let (mut server, mut model) = among_members();
        server.send(&mut model, member(DEE, DEE, "join")).unwrap();
        let fork = [model.add(visibility(setting))];
        model.add(message(FOUNDER, "Lost"));
        let across = model.add(message(FOUNDER, "Across"));
        model.add_after(member(FOUNDER, DEE, "leave"), &[across.clone(), fork[0].clone()], &[]);
        model.add(member(FOUNDER, BO, "leave"));
        let secret = model.add(message(FOUNDER, "They are gone"));
        let renamed = model.add_after(member(DEE, DEE, "join"), &fork, &[]);
        model.add_after(member(BO, BO, "join"), &[renamed], &[]);
        let held = fork.iter().chain(&model.order[model.number(&across)..]);
        held.for_each(|id| server.push(&model, id));
        assert!(server.has_taken_state(&model, &across, &model[&across].before, "far"));

        server.settle_guesses();

        assert_eq!(server.membership(DEE), Membership::Join);
        assert!(may_read(&server, ADA, &secret));
        assert_eq!([may_read(&server, DEE, &secret), server.serves("far", &secret)], [is_open; 2]);
    }
}

#[test]
fn our_own_first_join_in_a_false_state_opens_no_honest_message() {
    let mut model = room();
    model.add(visibility("joined"));
    model.add(member(BO, BO, "join"));
    let (fork, lie, secret) = an_answer_to_a_lie(&mut model);
    let join = [model.add_after(member(ADA, ADA, "join"), &fork, &[])];
    let mut server = Server::new(&Case::chosen(0, &[]).store, "newcomer", &model);
    server.join(&model, &join[0]);
    server.resync(&model);

    tell(&mut server, &model, &lie, &join);
    server.push(&model, &secret);

    assert!(!may_read(&server, ADA, &secret));
}

#[test]
fn a_later_change_of_name_in_a_false_state_closes_nothing() {
    let (mut server, mut model) = among_members();
    server.send(&mut model, member(DEE, DEE, "join")).unwrap();
    let (fork, lie, answer) = an_answer_to_a_lie(&mut model);
    let renamed = [model.add_after(member(DEE, DEE, "join"), &fork, &[])];
    server.push(&model, &renamed[0]);

    tell(&mut server, &model, &lie, &renamed);
    server.push(&model, &answer);

    assert!(may_read(&server, DEE, &answer));
}

#[test]
fn a_slow_clock_hides_nothing_that_is_known_to_follow_a_join() {
    let (mut server, mut model) = among_members();
    let slow_clock = model.clock;
    model.clock += 600_000;
    server.send(&mut model, member(DEE, DEE, "join")).unwrap();
    model.clock = slow_clock;
    let first = model.add(message(BO, "Welcome"));
    server.push(&model, &first);
    let (_, lie, second) = an_answer_to_a_lie(&mut model);

    tell(&mut server, &model, &lie, &[]);
    server.push(&model, &second);

    assert!(may_read(&server, DEE, &first) && may_read(&server, DEE, &second));
}

#[test]
fn a_slow_clock_hides_nothing_that_follows_a_join_by_a_witnesses_word() {
    let (mut server, mut model) = among_members();
    let slow_clock = model.clock;
    model.clock += 600_000;
    model.add(member(DEE, DEE, "join"));
    model.add(message(FOUNDER, "Late"));
    let timely = model.add(message(FOUNDER, "Hello"));
    model.clock = slow_clock;
    let slow = model.add(message(BO, "Welcome"));
    [&timely, &slow].iter().for_each(|id| server.push(&model, id));
    server.supply_state(&model, &timely);

    assert!(may_read(&server, DEE, &timely) && may_read(&server, DEE, &slow));
}

#[test]
fn a_later_leave_in_a_false_state_closes_no_honest_message() {
    let (mut server, mut model) = among_members();
    server.send(&mut model, member(DEE, DEE, "join")).unwrap();
    let (fork, lie, answer) = an_answer_to_a_lie(&mut model);
    let leave = [model.add_after(member(DEE, DEE, "leave"), &fork, &[])];
    server.push(&model, &leave[0]);

    lie_about(&mut server, &model, &lie, &leave);
    server.push(&model, &answer);
    server.ask_a_witness(&model);

    assert!(may_read(&server, DEE, &answer));
}

#[test]
fn a_later_join_in_a_false_state_opens_no_message_from_a_fast_clock() {
    let (mut server, mut model) = among_members();
    let now = model.clock;
    model.clock += 600_000;
    let (fork, lie, secret) = an_answer_to_a_lie(&mut model);
    model.clock = now;
    let join = [model.add_after(member(DEE, DEE, "join"), &fork, &[])];
    server.push(&model, &join[0]);

    tell(&mut server, &model, &lie, &join);
    server.push(&model, &secret);

    assert!(!may_read(&server, DEE, &secret));
}

/// Dee joins on our side of a partition. On the other the room is closed, or not, and then come two
/// messages. We get only the second, and the true state before it. Says whether Dee may read that.
fn reads_across_a_partition(join_rule: &str, source: &str) -> bool {
    let (mut server, mut model) = among_members();
    let fork = model.heads();
    server.send(&mut model, member(DEE, DEE, "join")).unwrap();
    let rule = draft(FOUNDER, "m.room.join_rules", Some(""), json!({ "join_rule": join_rule }));
    let rule = model.add_after(rule, &fork, &[]);
    let missing = model.add_after(message(BO, "Late"), &[rule], &[]);
    let secret = model.add_after(message(BO, "Between us"), &[missing], &[]);

    server.push(&model, &secret);
    server.hears_and_gives_up(&model, &secret, &model[&secret].before, source);
    server.settle_guesses();
    assert!(may_read(&server, ADA, &secret));

    may_read(&server, DEE, &secret)
}

#[test]
fn our_users_read_each_others_messages_by_the_true_state_and_not_by_the_one_that_we_signed_on() {
    for (join_rule, is_dee_in) in [("invite", false), ("public", true)] {
        let (mut server, mut model) = among_members();
        let fork = model.heads();
        let join = server.send(&mut model, member(DEE, DEE, "join")).unwrap();
        let rule = draft(FOUNDER, "m.room.join_rules", Some(""), json!({ "join_rule": join_rule }));
        let rule = model.add_after(rule, &fork, &[]);
        let across = model.add_after(message(BO, "Over here"), &[join, rule], &[]);
        server.push(&model, &across);
        assert!(server.has_taken_state(&model, &across, &model[&fork[0]].after, "far"));

        let secret = ada_says(&mut model, &mut server);
        assert!(model[&secret].event.prev_events().contains(&across));

        assert!(may_read(&server, ADA, &secret) && server.serves("hub", &secret));
        assert!(!may_read(&server, DEE, &secret));
        server.fetch_all(&model);
        assert_eq!(may_read(&server, DEE, &secret), is_dee_in);
    }
}

/// The true state would undo her join, so ours stands in for it.
#[test]
fn a_join_that_is_about_to_lose_opens_no_message_from_the_other_side_of_a_partition() {
    for source in ["hub", "far"] {
        assert!(!reads_across_a_partition("public", source));
        assert!(!reads_across_a_partition("invite", source));
    }
}

#[test]
fn a_stale_state_for_a_page_of_history_opens_nothing_that_a_known_parent_closes() {
    let mut model = room();
    let fork = model.heads();
    let strict = model.add(visibility("joined"));
    let invented = model.add_after(message(MALLORY, "Never sent"), &fork, &[]);
    let lie = model.add_after(message(MALLORY, "Psst"), &[strict, invented.clone()], &[]);
    let secret = model.add(message(FOUNDER, "Between us"));
    chatter(&mut model);
    let events = Vec::from_iter(model.order.iter().filter(|&id| *id != invented).cloned());
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    server.store_outliers(&model, events.clone());

    let mut history = History { events, ..History::default() };
    while let Some((id, _)) = server.engine.history().backfill(1, &history).unwrap().needs_state {
        let state =
            server.make_state(&model, &model[if id == lie { &invented } else { &id }].before);
        assert!(history.states.insert(id, Some(full(state))).is_none(), "it asks for ever");
    }
    server.run();

    assert!(server.shown(Display::Quiet).contains(&secret));
    assert!(!may_read(&server, ADA, &secret));
}
