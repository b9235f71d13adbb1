//! Under partial state, a second user's join is added before its ancestors. They count once they come.

use ruma::{OwnedEventId, server_name};
use serde_json::json;
use wade_graph::{Draft, Membership};

use super::{
    disclosure::joined_partially,
    latecomers::{ADA, MALLORY, room},
    model::{FOUNDER, Model, draft, member, message, topic},
    returns::says,
    server::Server,
};
use crate::Error;

const BOB: &str = "@bob:newcomer";

/// Bob joins on top of the `missed` events, none of which has reached us.
fn bob_joins_after(missed: impl IntoIterator<Item = Draft>) -> (Model, Server) {
    let (mut model, mut server) = joined_partially(room());
    missed.into_iter().for_each(|it| drop(model.add(it)));
    model.add(message(FOUNDER, "And so on"));
    let join = model.add(member(BOB, BOB, "join"));
    count(&mut server, &model, &join);
    (model, server)
}

fn count(server: &mut Server, model: &Model, join: &OwnedEventId) {
    server.store_outliers(model, model[join].event.authorizers(model.oracle.version));
    server.push(model, join);
    assert!(server.engine.count_join(join, server_name!("linked")).unwrap());
    server.run();
}

fn has_in_its_state(server: &Server, model: &Model, id: &OwnedEventId) -> bool {
    server.whole(model, server.engine.status().state.known()).values().any(|it| it == id)
}

#[test]
fn a_kick_behind_a_second_users_join_counts_under_partial_state() {
    let (mut model, mut server) = bob_joins_after([member(FOUNDER, ADA, "leave")]);
    let hello = says(&mut server, &mut model, BOB);

    server.fetch_all(&model);
    server.restart();
    let next = says(&mut server, &mut model, BOB);

    assert_eq!([ADA, BOB].map(|it| server.membership(it)), [Membership::Leave, Membership::Join]);
    assert!(matches!(server.send(&mut model, message(ADA, "Hm")), Err(Error::Unauthorized(_))));
    assert_eq!(model[&next].event.prev_events(), [hello]);
    server.resync(&model);
    server.assert_agrees(&model);
}

#[test]
fn a_kick_behind_a_second_users_join_counts_though_its_sender_was_then_demoted() {
    let demotion = room().levels(FOUNDER, json!({}));
    let (model, mut server) = bob_joins_after([member(MALLORY, ADA, "leave"), demotion]);

    server.fetch_all(&model);

    assert_eq!(server.membership(ADA), Membership::Leave);
}

#[test]
fn a_ban_behind_a_second_users_join_counts_though_its_target_has_changed_her_name_since() {
    let (mut model, mut server) = bob_joins_after([member(FOUNDER, ADA, "ban")]);
    let named = json!({"membership": "join", "displayname": "Ada"});
    server.send(&mut model, draft(ADA, "m.room.member", Some(ADA), named)).unwrap();

    server.fetch_all(&model);

    assert_eq!(server.membership(ADA), Membership::Ban);
}

#[test]
fn a_topic_behind_a_second_users_join_counts_under_partial_state() {
    let (model, mut server) = bob_joins_after([topic(FOUNDER, "Lathes")]);

    server.fetch_all(&model);

    assert!(has_in_its_state(&server, &model, &model.order[model.order.len() - 3]));
}

#[test]
fn the_late_parent_of_a_second_users_join_does_not_undo_a_ban_that_it_lacks() {
    let (mut model, mut server) = joined_partially(room());
    let fork = [model.add(member("@eve:far", "@eve:far", "join"))];
    let ban = model.add(member(FOUNDER, "@eve:far", "ban"));
    server.push(&model, &ban);
    server.fetch_all(&model);
    let parent = model.add_after(message(MALLORY, "Beside"), &fork, &[]);
    let join = model.add_after(member(BOB, BOB, "join"), &[parent], &[]);
    count(&mut server, &model, &join);
    says(&mut server, &mut model, BOB);

    server.fetch_all(&model);

    assert!(has_in_its_state(&server, &model, &ban));
}

/// Its parent has only an assumed state, and that resident's word does not make it a head.
#[test]
fn a_shallow_join_through_a_resident_that_our_first_user_did_not_name_is_not_taken_for_refused() {
    let mut model = room();
    let fork = [model.add(message(FOUNDER, "The last in common"))];
    (0..5).for_each(|_| drop(model.add(message(FOUNDER, "Ahead"))));
    let (mut model, mut server) = joined_partially(model);
    let join = model.add_after(member(BOB, BOB, "join"), &fork, &[]);
    server.store_outliers(&model, model[&join].event.authorizers(model.oracle.version));
    server.push(&model, &join);
    server.fetch_all(&model);

    assert!(!server.engine.count_join(&join, server_name!("unnamed")).unwrap());

    assert!(!has_in_its_state(&server, &model, &join));
    let answer = model.add(message(FOUNDER, "Welcome"));
    server.push(&model, &answer);
    server.fetch_all(&model);
    assert!(has_in_its_state(&server, &model, &join));
}
