//! Whatever we have spreads, whether or not we can add it to the graph.

use std::slice;

use serde_json::json;
use wade_store::{Sqlite, Store};

use super::{
    disclosure::is_given,
    latecomers::{ADA, MALLORY, ada_joins, chatter, follow, room, tie_loose_ends},
    later_servers::renew_levels,
    model::{FOUNDER, draft, member, message, topic, unproven_copy},
    server::Server,
};
use crate::{Display, engine::Demand};

/// A message that lacks an auth event is offered only once that seems lost.
fn offered_when_overdue(server: &mut Server) -> Vec<ruma::OwnedEventId> {
    (0..2).for_each(|_| server.engine.told().review_waiting().unwrap());
    server.tips_for("hub")
}

#[test]
fn a_members_rejected_event_is_a_tip_until_it_is_cited_and_a_strangers_is_none() {
    let mut model = room();
    model.add(member("@bob:far", "@bob:far", "join"));
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let start = model.order.len();
    let rejected = model.add(topic("@bob:far", "Not his to set"));
    model.add(message("@eve:outside", "Spam"));
    follow(&mut server, &model, start);
    server.restart();
    assert_eq!(server.tips_for("hub"), slice::from_ref(&rejected));

    model.add_after(message(FOUNDER, "Nice try"), &[rejected], &[]);
    follow(&mut server, &model, start);

    assert!(server.tips_for("hub").is_empty());
}

#[test]
fn a_message_whose_auth_event_is_lost_goes_whole_to_those_who_were_there_and_never_redacted() {
    for setting in ["shared", "joined"] {
        let mut model = room();
        model.add(super::history_states::visibility(setting));
        let mut server = ada_joins(&mut model);
        server.resync(&model);
        renew_levels(&mut server, &mut model);
        let mut trunk = model.heads();
        model.add(member(MALLORY, MALLORY, "join"));
        let survivor = model.add(message(MALLORY, "Under my new name"));
        let (start, since) = (model.order.len(), (0..5).map(|_| message(FOUNDER, "Meanwhile")));
        for draft in since.chain([member("@bob:late", "@bob:late", "join")]) {
            trunk = vec![model.add_after(draft, &trunk, &[])];
        }
        follow(&mut server, &model, start);

        server.push(&model, &survivor);
        server.restart();
        assert!(!is_given(&server, "hub", &survivor), "its auth event may only be late");
        (0..2).for_each(|_| server.engine.told().review_waiting().unwrap());

        assert_eq!(server.tips_for("hub"), slice::from_ref(&survivor));
        assert!(server.serves("hub", &survivor) && !server.serves("late", &survivor));
        assert!(!is_given(&server, "outside", &survivor));
    }
}

#[test]
fn a_message_whose_parent_is_lost_goes_to_a_server_however_often_its_user_has_changed_their_name() {
    let (mut server, mut model) = super::visibility::among_members();
    renew_levels(&mut server, &mut model);
    let mut trunk = model.heads();
    let [_lost, saved] = ["Lost", "Saved"].map(|it| model.add(message(MALLORY, it)));
    for _ in 0..40 {
        trunk = vec![model.add_after(member(FOUNDER, FOUNDER, "join"), &trunk, &[])];
        server.push(&model, &trunk[0]);
    }

    server.push(&model, &saved);
    server.despair_of_states();

    assert!(server.serves("hub", &saved));
}

#[test]
fn a_message_behind_a_lost_event_goes_to_a_server_whose_join_it_follows_on_another_branch() {
    for lost in [message(MALLORY, "Lost"), member(MALLORY, MALLORY, "join")] {
        let (mut server, mut model) = super::visibility::among_members();
        renew_levels(&mut server, &mut model);
        let (fork, start) = (model.heads(), model.order.len());
        let join = [model.add(member("@bob:late", "@bob:late", "join"))];
        model.add(member("@bob:late", "@bob:late", "join"));
        model.add(member("@eve:later", "@eve:later", "join"));
        let beside = model.add_after(message(FOUNDER, "Beside"), &fork, &[]);
        follow(&mut server, &model, start);
        let lost = model.add_after(lost, &fork, &[]);
        let saved =
            model.add_after(message(MALLORY, "Saved"), &[join[0].clone(), beside, lost], &[]);

        server.push(&model, &saved);
        server.despair_of_states();
        offered_when_overdue(&mut server);

        assert!(server.serves("late", &saved) && !server.serves("later", &saved));
    }
}

/// We hold the same in both cases, but for the hash of the lost event. In the second the server may not read.
#[test]
fn nothing_shows_whether_a_lost_parent_follows_a_servers_join() {
    for follows_the_join in [true, false] {
        let mut model = room();
        model.add(super::history_states::visibility("joined"));
        let mut server = ada_joins(&mut model);
        server.resync(&model);
        renew_levels(&mut server, &mut model);
        let (fork, start) = (model.heads(), model.order.len());
        let join = model.add(member("@bob:late", "@bob:late", "join"));
        let beside = model.add_after(message(FOUNDER, "Beside"), &fork, &[]);
        follow(&mut server, &model, start);
        let parent = [if follows_the_join { join } else { beside }];
        let lost = [model.add_after(message(MALLORY, "Lost"), &parent, &[])];
        let saved = model.add_after(message(MALLORY, "Saved"), &lost, &[]);
        server.push(&model, &saved);
        server.despair_of_states();
        assert!(!is_given(&server, "late", &saved));

        server.push(&model, &lost[0]);

        assert_eq!(server.serves("late", &saved), follows_the_join);
    }
}

#[test]
fn every_one_of_fifty_branches_beside_our_join_is_an_overlooked_head() {
    let mut model = room();
    let fork = model.heads();
    let tips =
        Vec::from_iter((0..50).map(|_| model.sign_after(message(FOUNDER, "Beside"), &fork, &[])));
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    server.engine.receive_tips(tips, "hub".try_into().unwrap()).unwrap();

    server.store_outliers(&model, model.order.clone());

    assert_eq!(server.view().overlooked_heads().unwrap().heads.len(), 50);
}

#[test]
fn a_later_member_does_not_get_a_message_without_a_state_by_claiming_an_early_join() {
    let mut model = room();
    let joined = json!({"history_visibility": "joined"});
    model.add(draft(FOUNDER, "m.room.history_visibility", Some(""), joined));
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    renew_levels(&mut server, &mut model);
    let (trunk, early) = (model.heads(), model.clock);
    (0..5).for_each(|_| drop(model.add(message(MALLORY, "Lost"))));
    let secret = model.add(message(MALLORY, "Secret"));
    let now = std::mem::replace(&mut model.clock, early) + 100;
    let join = model.add_after(member("@eve:late", "@eve:late", "join"), &trunk, &[]);
    server.push(&model, &join);
    model.clock = now;
    let later = model.add_after(message(MALLORY, "Welcome"), slice::from_ref(&secret), &[]);

    [&secret, &later].into_iter().for_each(|id| server.push(&model, id));
    assert!(!server.serves("late", &secret));
    server.despair_of_states();

    assert!(server.serves("hub", &secret) && !server.serves("late", &secret));
    assert!(!server.serves("late", &later));
}

#[test]
fn a_message_is_withheld_from_a_later_member_until_its_state_shows_that_history_was_shared() {
    let setting = |it| {
        draft(FOUNDER, "m.room.history_visibility", Some(""), json!({"history_visibility": it}))
    };
    for (before, after) in [("shared", None), ("joined", None), ("joined", Some("shared"))] {
        let mut model = room();
        model.add(setting(before));
        let mut server = ada_joins(&mut model);
        server.resync(&model);
        renew_levels(&mut server, &mut model);
        let lost = model.sign_after(message(MALLORY, "Lost"), &model.heads(), &[]);
        let (trunk, lost) = (model.heads(), model.adopt(lost));
        let secret = model.add_after(message(MALLORY, "Secret"), &[lost], &[]);
        let (start, mut trunk) = (model.order.len(), trunk);
        let since = (0..5).map(|_| message(FOUNDER, "Meanwhile")).chain(after.map(setting));
        for draft in since.chain([member("@bob:late", "@bob:late", "join")]) {
            trunk = vec![model.add_after(draft, &trunk, &[])];
        }
        follow(&mut server, &model, start);

        server.push(&model, &secret);
        assert!(!server.serves("late", &secret), "{after:?}");
        server.despair_of_states();

        assert!(server.serves("hub", &secret) && !server.serves("late", &secret));
        server.supply_state(&model, &secret);
        assert_eq!(server.serves("late", &secret), before == "shared", "{before} {after:?}");
    }
}

#[test]
fn a_rejoin_drops_no_event_that_was_waiting() {
    for is_before_rejoin in [false, true] {
        let mut model = room();
        let mut server = ada_joins(&mut model);
        server.resync(&model);
        let mut trunk = vec![server.send(&mut model, member(ADA, ADA, "leave")).unwrap()];
        let missed = model.add(message(MALLORY, "Missed"));
        let waiting = model.add(message(MALLORY, "Acknowledged"));
        server.push(&model, &waiting);
        for _ in 0..if is_before_rejoin { 5 } else { 0 } {
            trunk = vec![model.add_after(message(FOUNDER, "Meanwhile"), &trunk, &[])];
        }
        let join = model.add_after(member(ADA, ADA, "join"), &trunk, &[]);

        server.join(&model, &join);
        server.restart();

        assert!(server.engine.status().tips.iter().any(|tip| tip.event_id() == waiting));
        server.resync(&model);
        let start = model.order.len();
        chatter(&mut model);
        follow(&mut server, &model, start);
        server.resync(&model);
        tie_loose_ends(&mut server, &model);
        let shown = server.shown(Display::Quiet);
        assert!(shown.contains(&missed) && shown.contains(&waiting), "{is_before_rejoin}");
    }
}

#[test]
fn missing_parents_are_sought_for_each_server_however_many_another_has() {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let mut skip = |sender| {
        let hole = model.add(message(sender, "Missed"));
        let skip = model.add(message(sender, "Across"));
        server.push(&model, &skip);
        server.supply_state(&model, &skip);
        hole
    };
    let hole = skip(FOUNDER);
    (0..100).for_each(|_| drop(skip(MALLORY)));

    assert!(server.engine.status().missing.contains_key(&hole));
    server.restart();
    assert!(server.engine.status().missing.contains_key(&hole));
}

#[test]
fn a_join_that_survives_only_as_the_auth_event_of_a_message_counts() {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let join = model.add(member("@bob:far", "@bob:far", "join"));
    model.add(message("@bob:far", "Lost"));
    let survivor = model.add(message("@bob:far", "Saved"));
    server.store_outliers(&model, [join.clone()]);
    server.push(&model, &survivor);

    server.engine.set_aside(&survivor).unwrap();
    server.run();

    assert!(server.shown(Display::Quiet).contains(&join));
}

/// Nobody would fetch it again, since a copy that we have is dropped from every answer.
#[test]
fn a_parent_of_our_join_that_came_before_its_key_is_no_longer_missing_once_it_is_proven() {
    let mut model = room();
    let parent = model.add(member("@bob:far", "@bob:far", "join"));
    let join = model.add(member(ADA, ADA, "join"));
    let store = Store::new(Sqlite::in_memory().unwrap()).unwrap();
    let mut server = Server::new(&store, "newcomer", &model);
    let (version, proven) = (model.oracle.version, model[&parent].event.clone());
    server.store_outliers(&model, proven.authorizers(version));
    server
        .engine
        .judge()
        .store_outliers(vec![unproven_copy(version, &proven)], Demand::Soon)
        .unwrap();
    server.join(&model, &join);
    assert!(server.engine.status().missing.contains_key(&parent));

    server.store_outliers(&model, [parent.clone()]);

    assert!(!server.engine.status().missing.contains_key(&parent));
    server.resync(&model);
    server.assert_agrees(&model);
}

#[test]
fn a_branch_that_a_lost_event_has_cut_off_reaches_a_server_that_joins_later() {
    let mut model = room();
    let mut early = ada_joins(&mut model);
    early.resync(&model);
    let mut trunk = model.heads();
    let [_lost, first, last] = ["Lost", "First", "Last"].map(|it| model.add(message(MALLORY, it)));
    let start = model.order.len();
    let since = (0..5).map(|_| message(FOUNDER, "Meanwhile"));
    for draft in since.chain([member("@bob:late", "@bob:late", "join")]) {
        trunk = vec![model.add_after(draft, &trunk, &[])];
    }
    follow(&mut early, &model, start);
    [&first, &last].into_iter().for_each(|id| early.push(&model, id));
    early.despair_of_states();
    assert_eq!(early.tips_for("late"), slice::from_ref(&last));

    let mut late = Server::new(&Store::new(Sqlite::in_memory().unwrap()).unwrap(), "late", &model);
    late.join(&model, &trunk[0]);
    late.resync(&model);
    late.push(&model, &last);
    late.engine.set_aside(&last).unwrap();
    late.run();

    assert!(late.view().gap(1).unwrap().unwrap().frontier.contains(&first));
}

#[test]
fn a_rejected_tip_reaches_a_server_that_joins_a_small_room_later() {
    let mut model = room();
    model.add(member("@bob:far", "@bob:far", "join"));
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let start = model.order.len();
    let rejected = model.add(topic("@bob:far", "Not his to set"));
    chatter(&mut model);
    model.add(member("@cleo:late", "@cleo:late", "join"));

    follow(&mut server, &model, start);

    assert_eq!(server.tips_for("late"), [rejected]);
}

#[test]
fn the_events_of_servers_whose_joins_are_lost_or_cut_off_are_tips_within_one_share() {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    model.add(member(MALLORY, MALLORY, "join"));
    let members = model.add(message(MALLORY, "After a lost event"));
    server.push(&model, &members);

    for number in 0..100 {
        let user = format!("@bob:far{number}");
        let join = model.add(member(&user, &user, "join"));
        if number % 2 == 0 {
            server.store_outliers(&model, [join]);
        }
        let survivor = model.add(message(&user, "Saved"));
        server.push(&model, &survivor);
        server.engine.set_aside(&survivor).unwrap();
        server.run();
        assert!(offered_when_overdue(&mut server).contains(&survivor));
    }

    let tips = offered_when_overdue(&mut server);
    assert!(tips.contains(&members) && tips.len() == 33);
}

#[test]
fn a_rejoin_keeps_every_one_of_a_members_hundred_heads_as_a_tip() {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let (fork, start) = (model.heads(), model.order.len());
    let leave = server.send(&mut model, member(ADA, ADA, "leave")).unwrap();
    let sibling = |number: u32| model.add_after(message(MALLORY, &number.to_string()), &fork, &[]);
    let siblings = Vec::from_iter((0..100).map(sibling));
    follow(&mut server, &model, start + 1);
    let join = model.add_after(member(ADA, ADA, "join"), &[leave], &[]);

    server.join(&model, &join);

    let tips = Vec::from_iter(server.engine.status().tips.iter().map(|tip| tip.event_id()));
    assert!(siblings.iter().all(|sibling| tips.contains(sibling)));
}

#[test]
fn what_came_with_a_join_that_failed_is_a_tip_once_another_has_succeeded() {
    let mut model = room();
    model.add(message(MALLORY, "Lost with the first resident"));
    let leftover = model.add(topic(FOUNDER, "In its answer"));
    let branch = model.order.split_off(model.order.len() - 2);
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.store_outliers(&model, branch[1..].to_vec());

    server.resync(&model);

    assert_eq!(
        Vec::from_iter(server.engine.status().tips.iter().map(|it| it.event_id())),
        [leftover]
    );
}

#[test]
fn a_join_that_is_made_again_may_be_pushed_to_us_before_the_resident_has_answered() {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    let first = server.engine.status().unconfirmed.unwrap();
    server.engine.base.refute_join(first);
    let again = model.add(member(ADA, ADA, "join"));

    server.push(&model, &again);
    server.join(&model, &again);

    assert_eq!(server.engine.status().resync.unwrap().join, again);
}

#[test]
fn a_tip_is_an_overlooked_head_only_once_the_history_shows_that_our_join_does_not_follow_it() {
    let mut model = room();
    let beside = model.add(message(FOUNDER, "Beside"));
    model.order.pop();
    let ancestor = model.add(message(MALLORY, "Before the join"));
    (0..3).for_each(|_| chatter(&mut model));
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let history = model.order.clone();
    let tips = [&ancestor, &beside].map(|id| model[id].event.clone());
    server.engine.receive_tips(tips.into(), "hub".try_into().unwrap()).unwrap();
    server.run();
    assert!(server.view().overlooked_heads().unwrap().heads.is_empty());

    server.store_outliers(&model, history);

    let view = server.view();
    assert_eq!(
        view.overlooked_heads().unwrap().heads,
        [view.find(&beside).unwrap().unwrap().index]
    );
}

/// A later member finds the parents of an old tip in our history, which has only stored events.
#[test]
fn an_event_whose_auth_event_is_lost_stays_a_tip_though_its_child_is_stored() {
    for is_child_first in [false, true] {
        let mut model = room();
        let mut server = ada_joins(&mut model);
        server.resync(&model);
        let membership =
            model.order.iter().rfind(|&id| model[id].event.state_key() == Some(MALLORY));
        let membership = membership.unwrap().clone();
        model.add(member(MALLORY, MALLORY, "join"));
        let survivor = model.add(message(MALLORY, "Under my new name"));
        let child = model.add_after(
            message(MALLORY, "Under my old one"),
            slice::from_ref(&survivor),
            &[membership],
        );

        let order = if is_child_first { [&child, &survivor] } else { [&survivor, &child] };
        order.into_iter().for_each(|id| server.push(&model, id));

        assert!(offered_when_overdue(&mut server).contains(&survivor), "{is_child_first}");
    }
}

#[test]
fn an_event_that_only_full_state_rejects_is_a_tip() {
    let mut model = room();
    let membership = model.order.iter().rfind(|&id| model[id].event.state_key() == Some(MALLORY));
    let membership = membership.unwrap().clone();
    model.add(member(FOUNDER, MALLORY, "ban"));
    let mut server = ada_joins(&mut model);
    let spam = model.add_after(message(MALLORY, "Spam"), &model.heads(), &[membership]);
    server.push(&model, &spam);
    server.fetch_all(&model);
    assert!(server.shown(Display::Live).contains(&spam));

    server.resync(&model);

    assert_eq!(server.tips_for("hub"), [spam]);
}

#[test]
fn a_join_of_ours_that_only_a_failed_attempt_has_left_here_is_pushed() {
    let mut model = room();
    let attempt = model.add(member(ADA, ADA, "join"));
    model.order.pop();
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.store_outliers(&model, [attempt.clone()]);

    server.resync(&model);

    let view = server.view();
    let outbox = view.outbox(Default::default()..view.status().outbox_end).unwrap();
    assert!(outbox.iter().any(|event| event.id() == attempt));
}

#[test]
fn a_change_that_only_a_lost_resident_had_is_a_tip_though_the_room_is_large() {
    let mut model = room();
    let fork = model.heads();
    let change = model.add(super::model::topic(MALLORY, "Knitting"));
    let mut server = ada_joins(&mut model);
    let filler = (0..2100).map(|_| model.sign_after(message(FOUNDER, "Old"), &fork, &[]));
    server.engine.judge().store_outliers(filler.collect(), crate::engine::Demand::Seldom).unwrap();
    let join = model.add_after(member(ADA, ADA, "join"), &fork, &[]);
    server.engine.base.refute_join(server.engine.status().unconfirmed.unwrap());

    server.join(&model, &join);
    server.resync(&model);

    assert!(server.tips_for("hub").contains(&change));
}
