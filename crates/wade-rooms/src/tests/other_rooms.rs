//! Joining rooms with an unusual past, and joining with a wrong clock.

use std::{collections::BTreeSet, slice, time::Duration};

use ruma::OwnedEventId;
use serde_json::json;
use wade_graph::RoomVersion;

use super::{
    latecomers::{ADA, MALLORY, ada_joins, chatter, follow, room, scroll_back, tie_loose_ends},
    model::{FOUNDER, Model, draft, member, message},
    server::Server,
};
use crate::{Arrival, Display};

#[test]
fn a_newcomer_keeps_its_join_in_a_room_that_was_once_closed() {
    for version in [RoomVersion::V10, RoomVersion::V12] {
        let mut model = Model::new(version, 1);
        let rule = |rule| draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": rule}));
        model.add(rule("invite"));
        for user in [MALLORY, "@bob:far"] {
            model.add(member(FOUNDER, user, "invite"));
            model.add(member(user, user, "join"));
        }
        model.add(rule("public"));
        chatter(&mut model);
        let beside = model.heads();
        let mut server = ada_joins(&mut model);
        let start = model.order.len();
        model.add_after(member(MALLORY, MALLORY, "leave"), &beside, &[]);

        follow(&mut server, &model, start);

        assert_eq!(server.engine.status().local_members, 1, "{version:?}");
        server.send(&mut model, message(ADA, "Hello")).unwrap();
        server.resync(&model);
        server.assert_agrees(&model);
    }
}

#[test]
fn a_newcomer_whose_clock_is_slow_shows_news_without_fetching_the_past() {
    let mut model = room();
    let slow_clock = model.clock;
    (0..10).for_each(|_| chatter(&mut model));
    let (fork, clock) = (model.heads(), model.clock);
    let beside = model.sign_after(message(MALLORY, "Beside the join"), &fork, &[]);
    chatter(&mut model);
    model.clock = slow_clock;
    let mut server = ada_joins(&mut model);
    server.fetch_all(&model);
    model.clock = clock + 1000;
    model.adopt(beside);
    let news = model.add(message(FOUNDER, "News"));

    follow(&mut server, &model, model.order.len() - 1);

    assert!(server.shown(Display::Live).ends_with(slice::from_ref(&news)));
    assert!(server.view().find(&fork[0]).unwrap().is_none());
}

/// The branch leaves the trunk before the first join and meets it before the second, so it leads
/// the second backfill past the first participation.
#[test]
fn after_a_rejoin_history_is_in_its_real_order() {
    let mut model = room();
    chatter(&mut model);
    let (fork, old) = (model.heads(), model.order.clone());
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let first = server.send(&mut model, message(ADA, "First time")).unwrap();
    server.send(&mut model, member(ADA, ADA, "leave")).unwrap();
    model.add_after(message(MALLORY, "From a lagging server"), &fork, &[]);
    let meanwhile = model.add(message(FOUNDER, "Meanwhile"));
    let join = model.add(member(ADA, ADA, "join"));
    server.join(&model, &join);
    server.resync(&model);

    server.store_outliers(&model, model.order.clone());
    for participation in [2, 1] {
        server.engine.history().backfill(participation, &model.history()).unwrap();
        server.run();
    }

    let shown = server.shown(Display::Quiet);
    assert_eq!(shown.len(), model.order.len());
    let expected = [old, vec![first, meanwhile, join]].concat();
    assert_eq!(Vec::from_iter(shown.into_iter().filter(|id| expected.contains(id))), expected);
}

#[test]
fn a_branch_that_turns_up_after_all_other_history_comes_after_the_rooms_creation() {
    let mut model = room();
    let fork = model.heads();
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let scroll_back = |server: &mut Server, model: &Model| {
        server.store_outliers(model, model.order.clone());
        server.engine.history().backfill(1, &model.history()).unwrap();
        server.run();
    };
    scroll_back(&mut server, &model);
    let clock = std::mem::replace(&mut model.clock, 0);
    let parent = model.add_after(message(MALLORY, "Long ago"), &fork, &[]);
    let child = model.add_after(message(MALLORY, "And then"), slice::from_ref(&parent), &[]);
    model.clock = clock;

    server.push(&model, &child);
    server.resync(&model);
    scroll_back(&mut server, &model);

    assert_eq!(server.shown(Display::Quiet)[..2], [model.order[0].clone(), parent]);
}

/// Mallory leaves, and Ada's server joins without hearing of that. Gives Mallory's old join.
fn after_mallory_has_left(model: &mut Model) -> (Server, [OwnedEventId; 1]) {
    let join = model.add(member(MALLORY, MALLORY, "join"));
    model.add(member(MALLORY, MALLORY, "leave"));
    chatter(model);
    (ada_joins(model), [join])
}

#[test]
fn what_full_state_has_rejected_is_not_shown_after_a_rejoin() {
    let mut model = room();
    let (mut server, old_join) = after_mallory_has_left(&mut model);
    server.resync(&model);
    let leave = [server.send(&mut model, member(ADA, ADA, "leave")).unwrap()];
    let join = model.add_after(member(ADA, ADA, "join"), &leave, &[]);
    let spam = model.add_after(message(MALLORY, "Spam"), &leave, &old_join);
    server.push(&model, &spam);
    server.fetch_all(&model);

    server.join(&model, &join);
    server.push(&model, &spam);
    server.fetch_all(&model);
    server.resync(&model);

    assert!(!server.shown(Display::Quiet).contains(&spam));
}

/// The first participation ends under partial state, so nothing authorizes its events again in turn.
#[test]
fn a_message_that_forged_power_levels_kept_out_is_shown_after_a_rejoin() {
    for events_since in [0, 5] {
        let mut model = room();
        model.add(member("@bob:far", "@bob:far", "join"));
        let (mut server, old_join) = after_mallory_has_left(&mut model);
        let start = model.order.len();
        let mut levels = model.levels(MALLORY, json!({MALLORY: 50}));
        levels.content.insert("events_default".into(), ruma::int!(50).into());
        let forged = [model.add_after(levels, &model.heads(), &old_join)];
        let honest = model.add_after(message("@bob:far", "Hello"), &forged, &[]);
        model.add(member(FOUNDER, ADA, "leave"));
        follow(&mut server, &model, start);
        assert!(!server.shown(Display::Quiet).contains(&honest));
        (0..events_since).for_each(|_| drop(model.add(message(FOUNDER, "Meanwhile"))));
        model.add(message(FOUNDER, "Unheard"));
        let join = model.add(member(ADA, ADA, "join"));

        server.join(&model, &join);
        if events_since == 0 {
            server.push(&model, &honest);
        }
        server.resync(&model);

        assert!(server.shown(Display::Quiet).contains(&honest), "{events_since}");
    }
}

#[test]
fn the_creation_comes_first_though_clocks_that_were_put_back_led_us_to_it() {
    let mut model = room();
    let early = model.add(message(FOUNDER, "Before the clocks went back"));
    model.clock = 0;
    chatter(&mut model);
    model.clock = 0;
    model.add(message(FOUNDER, "And back again"));
    model.clock = 0;
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    server.push(&model, &early);
    server.resync(&model);

    scroll_back(&mut server, &model);

    assert_eq!(server.shown(Display::Quiet)[0], model.order[0]);
}

#[test]
fn a_message_that_was_waiting_when_we_joined_again_is_shown_as_history() {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    let leave = [server.send(&mut model, member(ADA, ADA, "leave")).unwrap()];
    let unheard = model.add(message(FOUNDER, "Unheard"));
    let waiting = model.add(message(FOUNDER, "Beside the second join"));
    server.push(&model, &waiting);
    let mut trunk = [model.add_after(message(FOUNDER, "Meanwhile"), &leave, &[])];
    (0..3).for_each(|_| trunk = [model.add_after(message(FOUNDER, "And on"), &trunk, &[])]);
    let join = model.add_after(member(ADA, ADA, "join"), &trunk, &[]);
    server.join(&model, &join);
    let merge = model.add(message(FOUNDER, "All together"));
    server.push(&model, &merge);
    server.resync(&model);

    tie_loose_ends(&mut server, &model);

    let shown = server.shown(Display::Quiet);
    assert!(shown.contains(&unheard) && shown.contains(&waiting));
}

/// She may have been demoted on a branch whose state is only assumed.
#[test]
fn our_own_moderator_sets_no_power_levels_until_the_witnesses_are_heard() {
    let mut model = room();
    model.add(model.levels(FOUNDER, json!({ADA: 50})));
    let mut server = ada_joins(&mut model);
    let levels = model.levels(ADA, json!({ADA: 50, MALLORY: 10}));

    assert!(matches!(server.send(&mut model, levels.clone()), Err(crate::Error::PartialState)));
    server.resync_on_one_peers_word(&model);
    assert!(matches!(server.send(&mut model, levels.clone()), Err(crate::Error::PartialState)));
    server.resync(&model);
    server.send(&mut model, levels).unwrap();
}

/// The resident has yet to check the state in which those levels were set.
#[test]
fn a_message_does_not_rest_on_newer_levels_than_the_resident_put_into_our_join() {
    let mut model = room();
    let trusted = model.order.last().unwrap().clone();
    let doubted = model.add(model.levels(FOUNDER, json!({MALLORY: 60})));
    let join =
        model.add_after(member(ADA, ADA, "join"), &model.heads(), std::slice::from_ref(&trusted));
    let store = wade_store::Store::new(wade_store::Sqlite::in_memory().unwrap()).unwrap();
    let mut server = super::server::Server::new(&store, "newcomer", &model);
    server.join(&model, &join);

    let hello = server.send(&mut model, message(ADA, "Hello")).unwrap();

    let cited = model[&hello].event.auth_events();
    assert!(cited.contains(&trusted) && !cited.contains(&doubted));
}

#[test]
fn scrolling_back_goes_on_past_messages_that_were_shown_early_before_a_rejoin() {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let unheard = model.add(message(FOUNDER, "Unheard"));
    let fetched = model.add(message(FOUNDER, "Fetched"));
    let pushed = model.add(message(MALLORY, "Pushed"));
    server.push(&model, &pushed);
    server.offer(model[&fetched].event.clone(), Arrival::Fetched).unwrap();
    server.wait_for(Duration::from_secs(5));
    assert!(server.shown(Display::Quiet).ends_with(&[fetched, pushed]));
    server.send(&mut model, member(ADA, ADA, "leave")).unwrap();
    chatter(&mut model);
    let join = model.add(member(ADA, ADA, "join"));
    server.join(&model, &join);
    server.resync(&model);

    server.store_outliers(&model, model.order.clone());
    server.engine.history().backfill(2, &model.history()).unwrap();
    server.run();

    let shown = server.shown(Display::Quiet);
    assert!(shown.contains(&unheard));
    assert_eq!(shown.len(), BTreeSet::from_iter(&shown).len());
}
