//! A server counts only what is at least as deep as its join, and a dummy event brings in the rest.

use ruma::api::Direction;
use serde_json::json;
use wade_store::{Sqlite, Store};

use super::{
    latecomers::{ADA, MALLORY, ada_joins, chatter, follow, room, scroll_back},
    model::{FOUNDER, Model, draft, member, message, topic},
    server::Server,
};
use crate::{Display, LogIndex};

const EVE: &str = "@eve:gone";

#[test]
fn a_shallow_branch_counts_once_it_is_merged_whatever_its_clock_says() {
    for clock in [0, 1_000_000] {
        let mut model = room();
        let fork = model.heads();
        chatter(&mut model);
        let mut server = ada_joins(&mut model);
        server.resync(&model);
        let (join, start) = (model.heads(), model.order.len());
        model.clock = clock;
        model.add_after(topic(MALLORY, "Knitting"), &fork, &[]);
        follow(&mut server, &model, start);
        server.resync(&model);
        assert_eq!(server.view().head_ids(10).unwrap(), join);

        model.add(draft(FOUNDER, "org.matrix.dummy_event", None, json!({})));
        follow(&mut server, &model, start);

        server.assert_agrees(&model);
    }
}

#[test]
fn only_heads_whose_states_differ_are_merged_and_no_client_sees_the_merge() {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let (fork, start) = (model.heads(), model.order.len());
    for text in ["Left", "Right"] {
        model.add_after(message(FOUNDER, text), &fork, &[]);
    }
    follow(&mut server, &model, start);
    assert_eq!(server.merge_any_fork(&mut model), None);

    model.add_after(topic(MALLORY, "Knitting"), &fork, &[]);
    follow(&mut server, &model, start);
    let merge = server.merge_any_fork(&mut model).unwrap();

    assert_eq!(model.heads(), std::slice::from_ref(&merge));
    server.assert_agrees(&model);
    assert!(!server.shown(Display::Quiet).contains(&merge));
}

#[test]
fn no_client_sees_a_dummy_event_in_history() {
    let mut model = room();
    let dummy = model.add(draft(FOUNDER, "org.matrix.dummy_event", None, json!({})));
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    super::latecomers::scroll_back(&mut server, &model);

    let (view, ada) = (server.view(), ADA.try_into().unwrap());
    let log = view.log(LogIndex::MIN..LogIndex::MAX, Direction::Forward, Display::Quiet, 100);
    let seen =
        log.unwrap().into_iter().filter(|e| view.user_may_see(ada, LogIndex::MAX, e).unwrap());
    let seen = Vec::from_iter(seen.map(|entry| entry.event.id().to_owned()));

    assert!(!seen.contains(&dummy));
    assert_eq!(seen.len(), model.order.len() - 1);
}

#[test]
fn where_only_moderators_may_send_a_moderator_merges_and_nobody_else_signs_anything() {
    const MODERATOR: &str = "@moderator:newcomer";
    for has_moderator in [false, true] {
        let mut model = room();
        let mut levels = model.levels(FOUNDER, json!({MALLORY: 50, MODERATOR: 50}));
        levels.content.insert("events_default".into(), ruma::int!(50).into());
        model.add(levels);
        let mut server = ada_joins(&mut model);
        server.resync(&model);
        let others = (0..20).map(|n| format!("@user{n}:newcomer"));
        for user in others.chain(has_moderator.then(|| MODERATOR.to_owned())) {
            server.send(&mut model, member(&user, &user, "join")).unwrap();
        }
        let (fork, start) = (model.heads(), model.order.len());
        for text in ["Knitting", "Soldering"] {
            model.add_after(topic(MALLORY, text), &fork, &[]);
        }
        follow(&mut server, &model, start);

        let merge = server.merge_any_fork(&mut model);

        let sender = merge.map(|merge| model[&merge].event.sender().to_string());
        assert_eq!(sender.as_deref(), has_moderator.then_some(MODERATOR));
        server.assert_agrees(&model);
    }
}

/// Only moderators may send, so Ada's server cannot merge the branch, and nobody else speaks.
#[test]
fn a_change_on_a_branch_that_is_shallower_than_our_join_counts() {
    let mut model = room();
    let mut levels = model.levels(FOUNDER, json!({MALLORY: 50}));
    levels.content.insert("events_default".into(), ruma::int!(50).into());
    let fork = [model.add(levels)];
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let change = model.add_after(topic(MALLORY, "Knitting"), &fork, &[]);
    assert!(model.current().values().any(|id| *id == change));

    follow(&mut server, &model, model.number(&change));
    server.resync(&model);
    server.cite_on_a_witnesses_word(&mut model, &change);

    assert!(server.whole(&model, server.engine.status().state.known()) == model.current());
    server.restart();
    assert!(server.whole(&model, server.engine.status().state.known()) == model.current());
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
fn a_join_counts_though_the_branch_that_undid_its_ban_ends_with_a_server_that_has_left() {
    assert!(a_join_counts_after_a_shallow_branch_that_ends_with(FOUNDER));
    assert!(a_join_counts_after_a_shallow_branch_that_ends_with(EVE));
}

/// The others set the change aside, since it does not follow from the membership that they have.
#[test]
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
    assert!(ours == theirs);
}

/// Resolved with the present, the old message would have the join rule of its time win, since that is
/// dated later than the opening. Ada would then be out.
#[test]
fn an_ancestor_of_our_join_that_a_witness_names_as_a_head_does_not_put_our_user_out() {
    for has_history in [false, true] {
        let rule = |to| draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": to}));
        let mut model = room();
        let now = std::mem::replace(&mut model.clock, 1_000_000);
        model.add(rule("invite"));
        model.clock = now;
        let old = model.add(message(FOUNDER, "Old"));
        chatter(&mut model);
        model.add(rule("public"));
        let mut server = ada_joins(&mut model);
        server.resync(&model);
        server.push(&model, &old);
        server.resync(&model);
        if has_history {
            scroll_back(&mut server, &model);
        }

        server.cite_on_a_witnesses_word(&mut model, &old);

        assert!(
            server.view().is_listed_as_joined(ADA.try_into().unwrap()).unwrap(),
            "{has_history}"
        );
        server.assert_agrees(&model);
    }
}

/// Does what repair does about tips that last. The first look may only have the state there fetched.
fn merge_overlooked(server: &mut Server, model: &mut Model) -> bool {
    for _ in 0..2 {
        for head in server.view().overlooked_heads().unwrap().heads {
            server.engine.add_uncounted_head(head, &server.engine.status().us).unwrap();
        }
        server.resync(model);
    }
    server.merge_any_fork(model).is_some()
}

/// No witness names the change as a head, and we lack the history that would show it to be one.
#[test]
fn a_change_on_a_shallow_branch_counts_though_nothing_shows_it_to_be_a_head() {
    let changes = || [topic(MALLORY, "Knitting"), member(MALLORY, EVE, "ban")];
    for (change, is_pushed) in [true, false].into_iter().flat_map(|it| changes().map(|c| (c, it))) {
        let mut model = room();
        let fork = [model.add(member(EVE, EVE, "join"))];
        chatter(&mut model);
        model.add(topic(FOUNDER, "Soldering"));
        let mut server = ada_joins(&mut model);
        server.resync(&model);
        let change = model.add_after(change, &fork, &[]);
        if is_pushed {
            server.push(&model, &change);
        } else {
            let tips = vec![model[&change].event.clone()];
            server.engine.receive_tips(tips, "hub".try_into().unwrap()).unwrap();
            server.run();
        }
        server.resync(&model);

        merge_overlooked(&mut server, &mut model);

        assert!(model.current().values().any(|id| *id == change));
        assert!(server.whole(&model, server.engine.status().state.known()) == model.current());
    }
}

/// The others show a removed server nothing later, so no merge comes. Nor will they give it their history.
#[test]
fn our_removal_on_a_shallow_branch_counts_without_a_merge_or_the_history() {
    let closing = draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"}));
    for removal in [member(FOUNDER, ADA, "ban"), closing] {
        let mut model = room();
        let fork = model.heads();
        chatter(&mut model);
        let mut server = ada_joins(&mut model);
        server.resync(&model);
        let removal = model.add_after(removal, &fork, &[]);
        server.push(&model, &removal);
        server.resync(&model);

        merge_overlooked(&mut server, &mut model);

        assert_eq!(server.engine.status().local_members, 0);
        assert!(server.whole(&model, server.engine.status().state.known()) == model.current());
    }
}

/// Resolved with the present, the old topic would win, since the sender of the new one has been kicked.
#[test]
fn a_replayed_ancestor_of_our_join_is_not_merged_though_nothing_shows_it_to_be_one() {
    let mut model = room();
    let old = model.add(topic(FOUNDER, "Soldering"));
    chatter(&mut model);
    model.add(topic(MALLORY, "Knitting"));
    chatter(&mut model);
    model.add(member(FOUNDER, MALLORY, "leave"));
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    server.push(&model, &old);
    server.resync(&model);

    assert!(!merge_overlooked(&mut server, &mut model));
}
