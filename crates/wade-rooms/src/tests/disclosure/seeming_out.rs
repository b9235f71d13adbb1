//! What a server is given while partial state has none of its users in the room.

use ruma::{owned_server_name, server_name};
use serde_json::json;

use super::{ada_says, is_given, is_sent, joined_partially, partial_room, show_early};
use crate::tests::{
    latecomers::{ADA, MALLORY, follow, room},
    model::{FOUNDER, draft, member, message, topic},
};

#[test]
fn a_server_whose_last_user_is_banned_under_partial_state_reads_no_more() {
    let mut private = room();
    private.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"})));
    private.add(member(FOUNDER, ADA, "invite"));
    for (mut model, mut server) in [partial_room(), joined_partially(private)] {
        let start = model.order.len();
        let ban = model.add(member(FOUNDER, MALLORY, "ban"));
        follow(&mut server, &model, start);

        let secret = ada_says(&mut model, &mut server);

        let view = server.view();
        let news = view.news(view.find(&secret).unwrap().unwrap()).unwrap();
        assert!(view.news_for(server_name!("rogue"), &news).unwrap().is_none());
        assert!(!server.serves("rogue", &secret) && server.serves("rogue", &ban));
        assert!(server.serves("hub", &secret));
        let beside =
            model.add_after(message(FOUNDER, "Beside"), &[model.order[start - 1].clone()], &[]);
        server.push(&model, &beside);
        assert!(!server.serves("rogue", &beside));
        server.resync(&model);
        assert!(!server.serves("rogue", &secret));
    }
}

#[test]
fn under_partial_state_shared_history_closes_to_a_server_that_seems_out() {
    for (rule, exit) in [("public", "ban"), ("public", "leave"), ("invite", "ban")] {
        let mut model = room();
        model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": rule})));
        model.add(member(FOUNDER, ADA, "invite"));
        let (mut model, mut server) = joined_partially(model);
        let start = model.order.len();
        let before = model.add(message(FOUNDER, "He is here"));
        model.add(member(FOUNDER, MALLORY, exit));
        let after = model.add(message(FOUNDER, "He has gone"));
        follow(&mut server, &model, start);
        ada_says(&mut model, &mut server);
        model.add(message(FOUNDER, "Slow"));
        let early = model.add(message(FOUNDER, "Shown early"));
        server.push(&model, &early);
        (rule == "public").then(|| show_early(&mut server, &early, &early));
        assert!(!is_given(&server, "rogue", &after) && !is_given(&server, "rogue", &early));
        assert_eq!([&after, &early].map(|it| is_sent(&server, "rogue", it)), [[false; 2]; 2]);
        assert!(server.serves("rogue", &before));
        assert_eq!(
            [is_sent(&server, "rogue", &before), is_sent(&server, "hub", &after)],
            [[true; 2]; 2]
        );
        server.despair_of_states();

        for secret in [&after, &early] {
            assert!(!is_given(&server, "rogue", secret));
            assert_eq!(is_sent(&server, "rogue", secret), [false; 2]);
        }
        assert!(server.serves("rogue", &before));
        assert_eq!(is_sent(&server, "rogue", &before), [true; 2]);
        assert_eq!(is_sent(&server, "hub", &after), [true; 2]);
    }
}

/// The ban is beside our join, so only the state that a peer supplies has it.
#[test]
fn shared_history_closes_to_a_server_that_seems_out_though_the_messages_full_state_is_known() {
    for comes_back in [false, true] {
        let mut model = room();
        let fork = model.heads();
        (0..3).for_each(|_| _ = model.add(message(FOUNDER, "Meanwhile")));
        let (mut model, mut server) = joined_partially(model);
        let ban = model.add_after(member(FOUNDER, MALLORY, "ban"), &fork, &[]);
        let secret = model.add_after(message(FOUNDER, "She has gone"), &[ban], &[]);
        server.push(&model, &secret);
        server.supply_state(&model, &secret);
        assert!(server.engine.status().state.is_partial());

        assert!(!is_given(&server, "rogue", &secret));
        assert_eq!(is_sent(&server, "rogue", &secret), [false; 2]);
        assert!(server.serves("hub", &secret));
        let view = server.view();
        let event = view.find(&secret).unwrap().unwrap();
        let must_ask_again = view.is_withheld_for_now(server_name!("rogue"), &event);
        assert!(must_ask_again.unwrap(), "a page of history must not pass over it");

        let last = match comes_back {
            true => model.add(member("@new:rogue", "@new:rogue", "join")),
            false => model.add(message(FOUNDER, "Merged")),
        };
        server.push(&model, &last);
        server.resync(&model);
        assert_eq!(server.serves("rogue", &secret), comes_back);
    }
}

#[test]
fn a_server_that_only_seemed_out_is_given_the_message_once_our_state_is_full() {
    let mut model = room();
    model.add(member("@omitted:rogue", "@omitted:rogue", "join"));
    let (mut model, mut server) = joined_partially(model);
    let start = model.order.len();
    model.add(member(FOUNDER, MALLORY, "ban"));
    follow(&mut server, &model, start);
    let said = ada_says(&mut model, &mut server);
    assert!(!is_given(&server, "rogue", &said));

    server.resync(&model);

    assert!(server.serves("rogue", &said));
}

/// The ban waits for its parent while Ada speaks, so only her second message follows it.
#[test]
fn a_message_beside_a_servers_ban_is_pushed_to_it_once_our_state_is_full() {
    let (mut model, mut server) = joined_partially(room());
    let start = model.order.len();
    for sender in [FOUNDER, MALLORY] {
        model.add(message(sender, "Hello"));
    }
    follow(&mut server, &model, start);
    model.add(message(FOUNDER, "Slow"));
    let ban = model.add(member(FOUNDER, MALLORY, "ban"));
    server.push(&model, &ban);
    let beside = ada_says(&mut model, &mut server);
    server.fetch_all(&model);
    let after = server.send(&mut model, message(ADA, "He has gone")).unwrap();
    assert_eq!(is_sent(&server, "rogue", &beside), [false; 2]);

    server.resync(&model);

    assert!(server.serves("rogue", &beside) && !server.serves("rogue", &after));
    let (view, rogue) = (server.view(), owned_server_name!("rogue"));
    let news = |id| view.news(view.find(id).unwrap().unwrap()).unwrap();
    assert!(view.news_for(&rogue, &news(&beside)).unwrap().is_some());
    assert!(view.news_or_redacted_for(&rogue, &news(&after)).unwrap().is_none());
}

#[test]
fn under_partial_state_a_server_that_seems_out_is_given_no_later_change_of_state() {
    let (mut model, mut server) = joined_partially(room());
    let start = model.order.len();
    let [before, _, after] =
        [topic(FOUNDER, "Welcome"), member(FOUNDER, MALLORY, "ban"), topic(FOUNDER, "A secret")]
            .map(|it| model.add(it));

    follow(&mut server, &model, start);

    assert!(server.serves("rogue", &before) && !is_given(&server, "rogue", &after));
    assert_eq!(is_sent(&server, "rogue", &after), [false; 2]);
}

/// Only full state can tell whether it has members whom partial state omits.
#[test]
fn our_users_message_waits_for_full_state_to_go_to_a_server_whose_known_members_have_left() {
    for has_another_member in [false, true] {
        let mut model = room();
        if has_another_member {
            model.add(member("@omitted:rogue", "@omitted:rogue", "join"));
        }
        let (mut model, mut server) = joined_partially(model);
        let start = model.order.len();
        model.add(member(MALLORY, MALLORY, "leave"));
        follow(&mut server, &model, start);
        let said = ada_says(&mut model, &mut server);
        assert_eq!(is_sent(&server, "rogue", &said), [false; 2]);
        assert!(!is_given(&server, "rogue", &said));

        server.resync(&model);

        assert_eq!(is_sent(&server, "rogue", &said), [has_another_member; 2]);
    }
}
