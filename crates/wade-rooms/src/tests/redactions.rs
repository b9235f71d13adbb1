//! Servers agree on a redaction, and on what follows from it, whenever it reaches them.

use ruma::OwnedEventId;
use serde_json::json;
use wade_graph::{Draft, RoomVersion};
use wade_store::{Sqlite, Store};

use super::{
    latecomers::{MALLORY, ada_joins, chatter, follow, room, scroll_back},
    model::{FOUNDER, Model, draft, member, message, redacted_copy, reissued, topic},
    server::Server,
};
use crate::LogIndex;

const BOB: &str = "@bob:north";

fn is_redacted(server: &Server, id: &OwnedEventId) -> bool {
    let view = server.view();
    view.shown(view.find(id).unwrap().unwrap()).unwrap().redacted_because.is_some()
}

pub(super) fn redact(model: &mut Model, sender: &str, target: &OwnedEventId) -> OwnedEventId {
    let redaction = draft(sender, "m.room.redaction", None, json!({"redacts": target}));
    let redaction = model.sign_after(redaction, &model.heads(), &[]);
    model.adopt(reissued(model.oracle.version, &redaction, "redacts", json!(target)))
}

fn authorize_all_again(server: &mut Server) {
    server.engine.base.reauthorize_from(LogIndex::start_of(1));
    server.restart();
    server.engine.base.reauthorize_from(LogIndex::start_of(1));
    server.run();
}

#[test]
fn a_redaction_that_crosses_its_senders_demotion_is_void_unless_full_state_has_applied_it() {
    for (is_partial, is_demotion_first) in [(false, false), (false, true), (true, false)] {
        let mut model = room();
        let mut server = ada_joins(&mut model);
        if !is_partial {
            server.resync(&model);
        }
        let start = model.order.len();
        let targets = ["spam", "keep me"].map(|body| model.add(message(FOUNDER, body)));
        let fork = [redact(&mut model, MALLORY, &targets[0])];
        follow(&mut server, &model, start);
        let crossing = redact(&mut model, MALLORY, &targets[1]);
        let demotion = model.add_after(model.levels(FOUNDER, json!({})), &fork, &[]);

        let stays = !is_partial && !is_demotion_first;
        let mut order = [&crossing, &demotion];
        order.rotate_left(is_demotion_first.into());
        order.into_iter().for_each(|id| server.push(&model, id));
        server.resync(&model);

        assert_eq!(targets.each_ref().map(|id| is_redacted(&server, id)), [true, stays]);
        authorize_all_again(&mut server);
        assert_eq!(targets.each_ref().map(|id| is_redacted(&server, id)), [true, stays]);
    }
}

/// Whether a topic ends up redacted by Mallory, in both orders of that and a `change` that crosses it.
fn outcomes_for_a_topic(change: impl Fn(&Model) -> Draft) -> [bool; 2] {
    [0, 1].map(|first| {
        let mut model = room();
        let mut server = ada_joins(&mut model);
        server.resync(&model);
        let fork = [model.add(topic(FOUNDER, "Lathes"))];
        server.push(&model, &fork[0]);
        let crossing = redact(&mut model, MALLORY, &fork[0]);
        let mut order = [crossing, model.add_after(change(&model), &fork, &[])];

        order.rotate_left(first);
        order.iter().for_each(|id| server.push(&model, id));

        let outcome = is_redacted(&server, &fork[0]);
        authorize_all_again(&mut server);
        assert_eq!(is_redacted(&server, &fork[0]), outcome);
        outcome
    })
}

#[test]
fn a_topics_redaction_that_crosses_its_senders_demotion_has_one_outcome_in_either_order() {
    assert_eq!(outcomes_for_a_topic(|model| model.levels(FOUNDER, json!({}))), [false; 2]);
    assert_eq!(outcomes_for_a_topic(|it| it.levels(FOUNDER, json!({MALLORY: 60}))), [true; 2]);
}

#[test]
fn a_topics_redaction_that_crosses_its_senders_ban_has_one_outcome_in_either_order() {
    for removal in ["ban", "leave"] {
        assert_eq!(outcomes_for_a_topic(|_| member(FOUNDER, MALLORY, removal)), [false; 2]);
    }
    assert_eq!(outcomes_for_a_topic(|_| member(FOUNDER, BOB, "ban")), [true; 2]);
}

/// Mallory's member event is a leave when the ban comes, or the ban comes in one turn with her return.
#[test]
fn a_topics_redaction_that_crosses_its_senders_ban_is_void_whatever_became_of_them_since() {
    for (leaves, returns) in [(true, false), (false, true), (true, true)] {
        let mut model = room();
        let mut server = ada_joins(&mut model);
        server.resync(&model);
        let start = model.order.len();
        let fork = [model.add(topic(FOUNDER, "Lathes"))];
        redact(&mut model, MALLORY, &fork[0]);
        leaves.then(|| model.add(member(MALLORY, MALLORY, "leave")));
        follow(&mut server, &model, start);
        assert!(is_redacted(&server, &fork[0]));
        let mut branch = vec![model.add_after(member(FOUNDER, MALLORY, "ban"), &fork, &[])];
        if returns {
            for draft in [member(FOUNDER, MALLORY, "leave"), member(MALLORY, MALLORY, "join")] {
                branch.push(model.add_after(draft, &branch[branch.len() - 1..], &[]));
            }
        }

        branch.iter().rev().for_each(|id| server.push(&model, id));

        assert!(!is_redacted(&server, &fork[0]), "she leaves: {leaves}, and returns: {returns}");
    }
}

/// Mallory redacts the topic among other `deeds` on one side of a partition, and Bob does `against` her on the other.
/// Gives whether it is redacted on a server of each side, and on a newcomer that has read all history.
fn outcomes_of_a_partition(deeds: &str, against: &str) -> [bool; 3] {
    [0, 1, 2].map(|side| {
        let mut model = room();
        for user in [BOB, "@bea:rogue"] {
            model.add(member(user, user, "join"));
        }
        model.add(model.levels(FOUNDER, json!({MALLORY: 50, BOB: 75})));
        let target = model.add(topic(FOUNDER, "Lathes"));
        let early = (side < 2).then(|| ada_joins(&mut model));
        let early = early.map(|mut server| (server.resync(&model), server).1);
        let fork = model.heads();
        let mut sides = [(deeds, FOUNDER), (against, BOB)].map(|(steps, moderator)| {
            let mut last = fork.clone();
            Vec::from_iter(steps.split(' ').map(|step| {
                let draft = match step {
                    "redact" => {
                        draft(MALLORY, "m.room.redaction", None, json!({"redacts": target}))
                    }
                    "join" | "leave" => member(MALLORY, MALLORY, step),
                    "kick" | "unban" => member(moderator, MALLORY, "leave"),
                    _ => member(moderator, MALLORY, step),
                };
                last = vec![model.add_after(draft, &last, &[])];
                last[0].clone()
            }))
        });
        let merge = model.add(message(FOUNDER, "Back"));
        let mut server = early.unwrap_or_else(|| ada_joins(&mut model));
        sides.rotate_left(side % 2);
        for id in sides.concat().iter().chain([&merge]).filter(|_| side < 2) {
            server.push(&model, id);
        }
        server.resync(&model);
        scroll_back(&mut server, &model);
        is_redacted(&server, &target)
    })
}

#[test]
fn servers_agree_on_a_topics_redaction_whatever_befell_its_sender_on_both_sides_of_a_partition() {
    let mut split = Vec::new();
    for deeds in [
        "redact",
        "redact leave",
        "redact leave join",
        "redact join",
        "redact join leave",
        "join redact",
        "leave join redact",
        "redact kick",
        "redact kick join",
        "redact ban",
    ] {
        for against in ["kick", "ban", "ban unban", "kick invite"] {
            let outcomes = outcomes_of_a_partition(deeds, against);
            split.extend(outcomes.contains(&!outcomes[0]).then_some((deeds, against, outcomes)));
        }
    }
    assert_eq!(split, []);
}

/// Her join has lost when the redaction comes, since its inviter was kicked. She has left again when that kick loses.
#[test]
fn a_topics_redaction_comes_into_force_once_the_stay_that_it_was_sent_in_counts() {
    let (mut model, cy) = (room(), "@cy:south");
    for user in [BOB, cy, "@bea:rogue"] {
        model.add(member(user, user, "join"));
    }
    model.add(model.levels(FOUNDER, json!({MALLORY: 50, cy: 75})));
    model.add(member(MALLORY, MALLORY, "leave"));
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let start = model.order.len();
    model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"})));
    let fork = [model.add(topic(FOUNDER, "Lathes"))];
    follow(&mut server, &model, start);
    let kick = model.sign_after(member(cy, BOB, "leave"), &fork, &[]);
    let start = model.order.len();
    model.add(member(BOB, MALLORY, "invite"));
    model.add(member(MALLORY, MALLORY, "join"));
    redact(&mut model, MALLORY, &fork[0]);
    let leave = [model.add(member(MALLORY, MALLORY, "leave"))];
    let kick = model.adopt(kick);
    server.push(&model, &kick);
    follow(&mut server, &model, start);
    assert!(!is_redacted(&server, &fork[0]));

    let demotion = model.add_after(model.levels(FOUNDER, json!({MALLORY: 50})), &leave, &[]);
    server.push(&model, &demotion);

    assert!(model.current().values().any(|id| *id == leave[0]));
    assert!(is_redacted(&server, &fork[0]));
}

#[test]
fn a_topics_redaction_is_void_however_long_the_branch_of_the_ban_that_it_crossed() {
    for length in [1000, 1100, 2500] {
        let mut model = room();
        let mut server = ada_joins(&mut model);
        server.resync(&model);
        let target = model.add(topic(FOUNDER, "Lathes"));
        let redaction = redact(&mut model, MALLORY, &target);
        [&target, &redaction].into_iter().for_each(|id| server.push(&model, id));
        let last = (0..length).fold(target.clone(), |last, _| {
            let next = model.add_after(message(FOUNDER, "On"), &[last], &[]);
            server.push(&model, &next);
            next
        });

        let ban = model.add_after(member(FOUNDER, MALLORY, "ban"), &[last], &[]);
        server.push(&model, &ban);

        assert!(!is_redacted(&server, &target), "{length}");
        authorize_all_again(&mut server);
        assert!(!is_redacted(&server, &target), "{length}");
    }
}

#[test]
fn a_ban_long_after_a_topics_redaction_leaves_it_in_force() {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let start = model.order.len();
    let target = model.add(topic(FOUNDER, "Lathes"));
    redact(&mut model, MALLORY, &target);
    (0..120).for_each(|_| chatter(&mut model));
    model.add(member(FOUNDER, MALLORY, "ban"));

    follow(&mut server, &model, start);

    assert!(is_redacted(&server, &target));
}

#[test]
fn a_topics_redaction_has_one_outcome_once_the_gap_before_its_senders_ban_is_filled() {
    for (crosses, is_first) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut model = room();
        let mut server = ada_joins(&mut model);
        server.resync(&model);
        let fork = [model.add(topic(FOUNDER, "Lathes"))];
        server.push(&model, &fork[0]);
        let redaction = redact(&mut model, MALLORY, &fork[0]);
        let before_gap = [if crosses { fork[0].clone() } else { redaction.clone() }];
        let gap = model.add_after(message(FOUNDER, "Late"), &before_gap, &[]);
        if is_first {
            server.push(&model, &redaction);
        }
        // So a re-authorization from the ban does not begin before the redaction.
        let last = (0..40).fold(fork[0].clone(), |last, _| {
            let next = model.add_after(message(FOUNDER, "On"), &[last], &[]);
            server.push(&model, &next);
            next
        });
        let ban = model.add_after(member(FOUNDER, MALLORY, "ban"), &[last, gap.clone()], &[]);

        server.push(&model, &ban);
        server.give_up_on_missing();
        server.despair_of_states();
        assert!(server.view().is_in_graph(model[&ban].event.hash()).unwrap());
        for id in [&redaction, &gap] {
            server.push(&model, id);
        }
        server.resync(&model);

        assert_eq!(is_redacted(&server, &fork[0]), !crosses, "it came first: {is_first}");
    }
}

#[test]
fn a_redaction_of_ones_own_message_that_partial_state_has_applied_stays_though_it_crossed_a_ban() {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    let start = model.order.len();
    let others = model.add(message(FOUNDER, "Keep me"));
    let fork = [model.add(message(MALLORY, "A slip"))];
    let ban = model.sign_after(member(FOUNDER, MALLORY, "ban"), &fork, &[]);
    let redactions = [&fork[0], &others].map(|target| redact(&mut model, MALLORY, target));
    let ban = model.adopt(ban);
    for id in model.order[start..start + 2].iter().chain([&ban]).chain(&redactions) {
        server.push(&model, id);
        server.fetch_all(&model);
    }
    assert!(is_redacted(&server, &fork[0]));

    server.resync(&model);

    assert_eq!([&fork[0], &others].map(|id| is_redacted(&server, id)), [true, false]);
}

#[test]
fn a_members_redaction_of_its_own_state_that_crosses_its_ban_is_void_by_every_route() {
    for route in ["first", "second", "history", "history under partial state"] {
        let mut model = room();
        let early = (!route.starts_with("history")).then(|| ada_joins(&mut model));
        let start = model.order.len();
        let fork = [model.add(member(BOB, BOB, "join"))];
        let redaction = redact(&mut model, BOB, &fork[0]);
        let mut order = [redaction, model.add_after(member(FOUNDER, BOB, "ban"), &fork, &[])];
        order.rotate_left((route == "second").into());
        chatter(&mut model);
        let mut server = early.unwrap_or_else(|| ada_joins(&mut model));
        if route == "history under partial state" {
            scroll_back(&mut server, &model);
        }
        server.resync(&model);

        if !route.starts_with("history") {
            fork.iter().chain(&order).for_each(|id| server.push(&model, id));
            follow(&mut server, &model, start);
        }
        scroll_back(&mut server, &model);

        assert!(!is_redacted(&server, &fork[0]), "{route}");
    }
}

/// Mallory redacts one topic before her ban, and the next topic and a message beside it. Gives those three.
fn redactions_around_a_ban(model: &mut Model, banner: &str) -> [OwnedEventId; 3] {
    let targets = [topic(FOUNDER, "Spam"), topic(FOUNDER, "Lathes"), message(FOUNDER, "Oops")];
    let targets = targets.map(|draft| model.add(draft));
    let fork = [redact(model, MALLORY, &targets[0])];
    redact(model, MALLORY, &targets[1]);
    redact(model, MALLORY, &targets[2]);
    model.add_after(member(banner, MALLORY, "ban"), &fork, &[]);
    targets
}

#[test]
fn a_newcomer_applies_no_redaction_of_state_that_has_crossed_its_senders_ban() {
    for is_history in [false, true] {
        let mut model = room();
        let early = (!is_history).then(|| ada_joins(&mut model));
        let start = model.order.len();
        let targets = redactions_around_a_ban(&mut model, FOUNDER);
        chatter(&mut model);
        let mut server = early.unwrap_or_else(|| ada_joins(&mut model));
        if !is_history {
            follow(&mut server, &model, start);
        }

        server.resync(&model);
        scroll_back(&mut server, &model);

        for _ in 0..2 {
            let outcome = targets.each_ref().map(|id| is_redacted(&server, id));
            assert_eq!(outcome, [true, false, true], "{is_history}");
            authorize_all_again(&mut server);
        }
    }
}

#[test]
fn a_topics_redaction_comes_back_if_the_ban_that_it_crossed_loses() {
    let mut model = room();
    model.add(member(BOB, BOB, "join"));
    model.add(model.levels(FOUNDER, json!({MALLORY: 50, BOB: 75})));
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let (start, fork) = (model.order.len(), model.heads());
    let targets = redactions_around_a_ban(&mut model, BOB);
    follow(&mut server, &model, start);
    assert_eq!(targets.each_ref().map(|id| is_redacted(&server, id)), [true, false, true]);

    let demotion = model.add_after(model.levels(FOUNDER, json!({MALLORY: 50})), &fork, &[]);
    server.push(&model, &demotion);

    assert_eq!(targets.each_ref().map(|id| is_redacted(&server, id)), [true; 3]);
}

#[test]
fn levels_whose_redaction_a_demotion_has_voided_count_whole_until_that_demotion_loses() {
    let mut model = Model::new(RoomVersion::V10, 1);
    model.add(member(MALLORY, MALLORY, "join"));
    let mut levels = model.levels(FOUNDER, json!({MALLORY: 50}));
    levels.content.insert("invite".into(), ruma::int!(50).into());
    let levels = model.add(levels);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let (start, fork) = (model.order.len(), model.heads());
    redact(&mut model, MALLORY, &levels);
    (0..4).for_each(|_| chatter(&mut model));
    model.add_after(model.levels(FOUNDER, json!({})), &fork, &[]);
    let outcome = |server: &Server| {
        [is_redacted(server, &levels), server.view().find(&levels).unwrap().unwrap().is_stripped]
    };

    follow(&mut server, &model, start);
    authorize_all_again(&mut server);
    assert_eq!(outcome(&server), [false; 2]);

    let winner = model.add_after(model.levels(FOUNDER, json!({MALLORY: 60})), &fork, &[]);
    server.push(&model, &winner);
    assert_eq!(outcome(&server), [true; 2]);
}

#[test]
fn a_demotion_behind_a_gap_voids_no_redaction_though_it_proves_to_have_crossed_one() {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let start = model.order.len();
    let targets = ["spam", "keep me"].map(|body| model.add(message(FOUNDER, body)));
    let fork = [redact(&mut model, MALLORY, &targets[0])];
    let crossing = [redact(&mut model, MALLORY, &targets[1])];
    follow(&mut server, &model, start);
    let mut last = [model.add_after(model.levels(FOUNDER, json!({})), &fork, &[])];
    for _ in 0..2 {
        last = [model.add_after(message(FOUNDER, "Hello"), &last, &[])];
    }
    assert_eq!(model.heads(), [last.clone(), crossing].concat());

    server.push(&model, &last[0]);
    server.store_outliers(&model, last.clone());
    server.supply_state(&model, &last[0]);
    assert_eq!(targets.each_ref().map(|id| is_redacted(&server, id)), [true, true]);
    server.fetch_all(&model);

    assert_eq!(targets.each_ref().map(|id| is_redacted(&server, id)), [true, true]);
}

/// A server that joins afterwards is given the levels without `invite`, which then is 0.
#[test]
fn what_redacted_power_levels_allow_counts_whichever_comes_first() {
    for is_invite_first in [false, true] {
        let mut model = Model::new(RoomVersion::V10, 1);
        model.add(member(MALLORY, MALLORY, "join"));
        let mut levels = model.levels(FOUNDER, json!({}));
        levels.content.insert("invite".into(), ruma::int!(50).into());
        let levels = model.add(levels);
        chatter(&mut model);
        let store = Store::new(Sqlite::in_memory().unwrap()).unwrap();
        let [mut whole, mut stripped] =
            ["one", "other"].map(|name| Server::founding(&store, name, &model));
        for id in &model.order {
            whole.push(&model, id);
            let copy = &model[id].event;
            let copy = match *id == levels {
                true => redacted_copy(RoomVersion::V10, copy),
                false => copy.clone(),
            };
            stripped.offer(copy, crate::Arrival::Pushed).unwrap();
        }
        let fork = model.heads();
        let redaction = redact(&mut model, FOUNDER, &levels);
        let invite = model.add_after(member(MALLORY, "@guest:far", "invite"), &fork, &[]);

        let mut order = [&redaction, &invite];
        order.rotate_left(is_invite_first.into());
        for server in [&mut whole, &mut stripped] {
            order.into_iter().for_each(|id| server.push(&model, id));
            for _ in 0..2 {
                let state = server.whole(&model, server.engine.status().state.known());
                assert!(state.values().any(|id| *id == invite), "{is_invite_first}");
                authorize_all_again(server);
            }
        }
    }
}

/// Servers that get the demotion first cannot tell it from one that really crossed the redaction.
#[test]
fn a_redaction_stands_if_its_sender_is_demoted_afterwards_on_old_parents() {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let start = model.order.len();
    let target = [model.add(message(FOUNDER, "Oops"))];
    redact(&mut model, MALLORY, &target[0]);
    chatter(&mut model);
    model.add_after(model.levels(FOUNDER, json!({})), &target, &[]);

    follow(&mut server, &model, start);

    assert!(is_redacted(&server, &target[0]));
    authorize_all_again(&mut server);
    assert!(is_redacted(&server, &target[0]));
}

#[test]
fn neither_a_demoted_moderator_nor_a_fork_beside_a_later_demotion_undoes_a_redaction() {
    let mut model = room();
    model.add(member(BOB, BOB, "join"));
    model.add(model.levels(FOUNDER, json!({MALLORY: 50, BOB: 75})));
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let start = model.order.len();
    let target = [model.add(message(BOB, "Spam"))];
    let redaction = [redact(&mut model, MALLORY, &target[0])];
    model.add(model.levels(FOUNDER, json!({MALLORY: 50})));
    let honest = model.heads();
    model.add_after(model.levels(BOB, json!({BOB: 75})), &target, &[]);
    let beside = model.sign_after(message(BOB, "Hello"), &redaction, &[]);
    model.adopt(reissued(RoomVersion::V11, &beside, "depth", json!(1000)));
    model.add_after(model.levels(FOUNDER, json!({})), &honest, &[]);

    for id in &model.order[start..] {
        server.push(&model, id);
        assert!(*id == target[0] || is_redacted(&server, &target[0]));
    }
    authorize_all_again(&mut server);
    assert!(is_redacted(&server, &target[0]));
}

#[test]
fn power_levels_that_their_sender_had_no_right_to_cost_no_reauthorization() {
    let mut model = room();
    model.add(member(BOB, BOB, "join"));
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let heads = model.heads();
    let levels = draft(BOB, "m.room.power_levels", Some(""), json!({"notifications": {"room": 1}}));
    let levels = model.add_at_depth(levels, 1);
    let redaction = draft(BOB, "m.room.redaction", None, json!({"redacts": levels}));
    let redaction = model.add_after(redaction, &heads, &[]);
    server.push_redacted(&model, &levels);
    server.resync(&model);

    for id in [&levels, &redaction] {
        let event = vec![model[id].event.clone()];
        server.engine.receive(event, ruma::server_name!("north"), crate::Arrival::Pushed).unwrap();
        server.engine.advance_while(|| true).unwrap();
        server.engine.commit().unwrap();
        server.engine.judge().review_redacted_levels().unwrap();
        assert!(!server.engine.has_work(), "{}", model[id].event.kind());
    }
    assert!(is_redacted(&server, &levels));
}

#[test]
fn a_redaction_comes_into_force_if_the_demotion_that_it_crossed_loses() {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let start = model.order.len();
    let target = [model.add(message(FOUNDER, "Oops"))];
    let redaction = redact(&mut model, MALLORY, &target[0]);
    let demotion = model.add_after(model.levels(FOUNDER, json!({})), &target, &[]);
    [&model.order[start], &demotion, &redaction].iter().for_each(|id| server.push(&model, id));
    assert!(!is_redacted(&server, &target[0]));

    let winner = model.add_after(model.levels(FOUNDER, json!({MALLORY: 60})), &target, &[]);
    server.push(&model, &winner);

    assert!(is_redacted(&server, &target[0]));
}
