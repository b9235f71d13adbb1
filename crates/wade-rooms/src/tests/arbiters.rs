//! Only the server of the room's most powerful member can replace a state behind a missing parent.

use ruma::OwnedEventId;
use serde_json::json;
use wade_graph::{RoomVersion, Trust};

use super::{
    latecomers::{ADA, MALLORY},
    model::{FOUNDER, RECENT_VERSIONS, draft, member, message, topic},
    oracle::WholeState,
    stale_states::{BO, SPAMMER, Scene},
};

fn arbiters(scene: &Scene) -> Vec<String> {
    scene.server.view().arbiters().unwrap().iter().map(ToString::to_string).collect()
}

#[test]
fn the_arbiters_are_the_servers_of_the_most_powerful_members_that_come_before_ours() {
    let mut scene = Scene::new(RoomVersion::V11);
    assert_eq!(arbiters(&scene), ["hub"]);

    scene.hears(scene.model.levels(FOUNDER, json!({BO: 100, MALLORY: 99})));
    assert_eq!(arbiters(&scene), ["hub", "far"]);

    scene.hears(member(BO, BO, "leave"));
    assert_eq!(arbiters(&scene), ["hub"]);

    scene.hears(scene.model.levels(FOUNDER, json!({BO: 100, ADA: 100, MALLORY: 100})));
    assert_eq!(arbiters(&scene), ["hub"]);

    let users = json!({BO: 100, ADA: 100, MALLORY: 100, FOUNDER: 50});
    scene.hears(draft(FOUNDER, "m.room.power_levels", Some(""), json!({"users": users})));
    assert_eq!(arbiters(&scene), [""; 0]);
}

#[test]
fn the_most_powerful_member_is_no_arbiter_without_the_right_to_change_the_levels() {
    let mut scene = Scene::new(RoomVersion::V11);
    let mut levels = scene.model.levels(FOUNDER, json!({BO: 50}));
    levels.content.insert("events".into(), json!({"m.room.power_levels": 100}).try_into().unwrap());
    scene.hears(levels);

    scene.hears(member(FOUNDER, FOUNDER, "leave"));

    assert_eq!(arbiters(&scene), [""; 0]);
}

/// Bo's ban is the withheld parent of a message. We are told a state without it, and Bo is then demoted.
/// Gives the message, and the state with the ban, which other servers may have been told.
fn is_not_told_of_a_ban(scene: &mut Scene) -> (OwnedEventId, WholeState) {
    let stale = scene.state();
    let Scene { server, model } = scene;
    model.add(member(BO, SPAMMER, "ban"));
    model.add(message(MALLORY, "Withheld"));
    let bait = model.add(message(MALLORY, "Hello"));
    server.push(model, &bait);
    assert!(server.is_told_state(model, &bait, &stale, "rogue"));
    let demotion = model.add(model.levels(FOUNDER, json!({MALLORY: 99})));
    server.push(model, &demotion);
    let with_ban = scene.model[&bait].before.clone();
    scene.server.store_outliers(&scene.model, with_ban.values().cloned());
    (bait, with_ban)
}

#[test]
fn a_demoted_moderators_ban_behind_a_missing_parent_counts_on_the_word_of_the_founders_server() {
    for version in RECENT_VERSIONS {
        let mut scene = Scene::new(version);
        let (bait, with_ban) = is_not_told_of_a_ban(&mut scene);

        assert!(scene.server.adopts_state(&scene.model, &bait, &with_ban, "hub", Trust::Vouched));

        scene.server.restart();
        assert!(scene.state() == scene.model.current(), "{version:?}");
    }
}

/// Bo may have signed it after his demotion.
#[test]
fn a_demoted_moderators_ban_behind_a_missing_parent_does_not_count_on_a_lesser_members_word() {
    for version in RECENT_VERSIONS {
        let mut scene = Scene::new(version);
        let (bait, with_ban) = is_not_told_of_a_ban(&mut scene);
        let before = scene.state();

        assert!(!scene.server.adopts_state(
            &scene.model,
            &bait,
            &with_ban,
            "rogue",
            Trust::Vouched
        ));
        let Scene { server, model } = &mut scene;
        server.compare(model, Trust::Stranger, |id| model[id].before.clone());

        assert!(scene.state() == before && before != scene.model.current(), "{version:?}");
    }
}

#[test]
fn a_plain_arbiter_that_was_lied_to_brings_in_no_demoted_moderators_ban() {
    for version in RECENT_VERSIONS {
        let mut scene = Scene::new(version);
        let (bait, with_ban) = is_not_told_of_a_ban(&mut scene);

        assert!(!scene.server.adopts_state(&scene.model, &bait, &with_ban, "hub", Trust::Stranger));
    }
}

#[test]
fn an_arbiter_that_has_an_equal_brings_in_no_demoted_moderators_ban() {
    let mut scene = Scene::new(RoomVersion::V11);
    let (bait, with_ban) = is_not_told_of_a_ban(&mut scene);
    let Scene { server, model } = &mut scene;
    let promotion = model.add(model.levels(FOUNDER, json!({MALLORY: 100})));
    server.push(model, &promotion);

    assert!(!server.adopts_state(model, &bait, &with_ban, "hub", Trust::Vouched));
}

#[test]
fn a_plain_arbiters_state_is_taken_if_any_members_would_have_been() {
    for version in RECENT_VERSIONS {
        let mut scene = Scene::new(version);
        let without_topic = scene.state();
        let Scene { server, model } = &mut scene;
        let lost = model.add(topic(BO, "Lathes"));
        model.add(message(MALLORY, "Withheld"));
        let bait = model.add(message(MALLORY, "Hello"));
        server.store_outliers(model, [lost]);
        server.push(model, &bait);
        assert!(server.is_told_state(model, &bait, &model[&bait].before, "rogue"));

        assert!(server.adopts_state(model, &bait, &without_topic, "hub", Trust::Stranger));

        assert!(scene.state() == without_topic, "{version:?}");
    }
}

#[test]
fn an_arbiter_cannot_take_out_what_a_known_parent_has() {
    for version in RECENT_VERSIONS {
        let mut scene = Scene::new(version);
        let (fork, stale) = (scene.model.heads(), scene.state());
        let head = scene.hears(topic(BO, "Lathes"));
        let Scene { server, model } = &mut scene;
        let withheld = model.add_after(message(MALLORY, "Withheld"), &fork, &[]);
        let bait = model.add_after(message(MALLORY, "Hello"), &[withheld, head], &[]);
        server.push(model, &bait);
        assert!(server.is_told_state(model, &bait, &model[&bait].before, "rogue"));

        assert!(!server.adopts_state(model, &bait, &stale, "hub", Trust::Vouched), "{version:?}");
    }
}

/// The topic is set beside the gap, and reaches us only in a witness's state if it `is_lost`.
#[test]
fn a_state_that_is_told_after_a_guess_gives_way_to_the_derived_one_unless_it_has_a_lost_event() {
    for is_lost in [false, true] {
        let mut scene = Scene::new(RoomVersion::V11);
        let (fork, stale) = (scene.model.heads(), scene.state());
        let Scene { server, model } = &mut scene;
        let parent = [model.add(message(BO, "Hello"))];
        let change = model.add_after(topic(BO, "Lathes"), &parent, &[]);
        let withheld = model.add_after(message(MALLORY, "Withheld"), &fork, &[]);
        let bait = model.add_after(message(MALLORY, "Hello"), &[withheld], &[]);
        let head = model.add_after(message(FOUNDER, "Hello"), std::slice::from_ref(&bait), &[]);
        match is_lost {
            true => server.store_outliers(model, [change.clone()]),
            false => [&parent[0], &change].iter().for_each(|id| server.push(model, id)),
        }
        [&bait, &head].iter().for_each(|id| server.push(model, id));
        assert!(server.is_told_state(model, &bait, &stale, "rogue"));
        assert!(server.is_told_state(model, &head, &model[&change].after, "hub"));

        let view = server.view();
        let overruled = view.state_overruled_by_parents(&view.find(&head).unwrap().unwrap());

        assert_eq!(overruled.unwrap().is_none(), is_lost);
    }
}

#[test]
fn an_arbiter_cannot_replace_the_state_at_our_join() {
    let Scene { mut server, model } = Scene::new(RoomVersion::V11);
    let supplied = server.view().events_with_supplied_state().unwrap();
    let mut lie = model[supplied[0].id()].before.clone();
    lie.retain(|(_, key), _| key != SPAMMER);

    assert!(!server.adopts_state(&model, supplied[0].id(), &lie, "hub", Trust::Vouched));
    assert!(server.view().states_behind_gaps().unwrap().is_empty());
}
