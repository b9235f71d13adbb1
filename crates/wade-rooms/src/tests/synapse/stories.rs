//! Each difference between ruma and Synapse that the corpus meets, told without needing Synapse.

use ruma::OwnedEventId;
use serde_json::{Value, json};
use wade_graph::{Draft, RoomVersion, Slot, Verified};
use wade_store::{Sqlite, Store, rooms::Verdict};

use super::corpus::{SMALL_KEY, TWINS, forged_signature, public_key, signed_token};
use crate::{
    Arrival,
    tests::{
        model::{FOUNDER, Model, draft, member, message, reissued, topic},
        oracle::{Oracle, Rules},
        server::Server,
    },
};

const ANN: &str = "@ann:hub";

/// A room with only its founder in it, and no other state.
fn bare_room(version: RoomVersion, create: Value) -> Model {
    let mut model = Model::created(Oracle::new(version, Rules::Ruma), 1, create);
    model.add(member(FOUNDER, FOUNDER, "join"));
    model
}

fn room_with_ann() -> Model {
    let mut model = Model::new(RoomVersion::V11, 1);
    model.add(member(ANN, ANN, "join"));
    model.add(model.levels(FOUNDER, json!({ANN: 50})));
    model
}

fn state(model: &mut Model, sender: &str, kind: &str, key: &str, content: Value) -> OwnedEventId {
    model.add(draft(sender, kind, Some(key), content))
}

fn server_in(model: &Model) -> Server {
    let store = Store::new(Sqlite::in_memory().unwrap()).unwrap();
    let mut server = Server::founding(&store, "watcher", model);
    for id in &model.order {
        server.push(model, id);
    }
    server
}

fn last_verdict(model: &Model) -> Verdict {
    let view = server_in(model).view();
    let last = view.find(model.order.last().unwrap()).unwrap().unwrap();
    view.meta(last.index).unwrap().under_full_state.unwrap().verdict
}

/// The engine gives `verdict` on the last event, and ruma on its own gives the other.
#[track_caller]
fn unlike_ruma(model: &Model, verdict: Verdict) {
    assert_eq!(last_verdict(model), verdict);
    let ruma_accepts = model[model.order.last().unwrap()].accepted;
    assert_eq!(ruma_accepts, verdict != Verdict::Accepted, "ruma agrees after all");
}

#[test]
fn the_invited_may_join_a_room_that_states_no_join_rule() {
    for has_empty_rules in [false, true] {
        let mut model = bare_room(RoomVersion::V12, json!({}));
        if has_empty_rules {
            state(&mut model, FOUNDER, "m.room.join_rules", "", json!({}));
        }
        model.add(member(FOUNDER, ANN, "invite"));
        model.add(member(ANN, ANN, "join"));
        assert_eq!(last_verdict(&model), Verdict::Accepted);
    }
}

#[test]
fn a_stranger_cannot_even_be_invited_to_a_room_that_does_not_federate() {
    for federate in [json!(false), json!(null)] {
        let mut model = bare_room(RoomVersion::V11, json!({"m.federate": federate}));
        model.add(member(FOUNDER, "@bea:north", "invite"));
        unlike_ruma(&model, Verdict::Rejected);
    }
}

#[test]
fn a_room_whose_federate_is_no_boolean_still_works_at_home() {
    unlike_ruma(&bare_room(RoomVersion::V11, json!({"m.federate": "yes"})), Verdict::Accepted);
}

#[test]
fn anything_with_a_colon_can_be_banned() {
    let mut model = room_with_ann();
    model.add(member(ANN, "spam:bad_host", "ban"));
    unlike_ruma(&model, Verdict::Accepted);
}

#[test]
fn a_bad_server_name_among_the_users_does_not_void_the_power_levels() {
    let mut model = room_with_ann();
    model.add(model.levels(FOUNDER, json!({ANN: 50, "@gus:bad_host": 50})));
    unlike_ruma(&model, Verdict::Accepted);
}

#[test]
fn a_join_needs_no_proper_authorizer_where_it_needs_none_at_all() {
    let mut model = room_with_ann();
    let join = model.sign_after(member(ANN, ANN, "join"), &model.heads(), &[]);
    let content = json!({"membership": "join", "join_authorised_via_users_server": "gus:hub"});
    model.adopt(reissued(RoomVersion::V11, &join, "content", content));
    unlike_ruma(&model, Verdict::Accepted);
}

#[test]
fn additional_creators_are_held_to_the_grammar_of_synapse() {
    for (name, is_allowed) in [("@gus:hub:99999", true), ("@gus:a..b", false)] {
        let oracle = Oracle::new(RoomVersion::V12, Rules::Ruma);
        let model = Model::created(oracle, 1, json!({"additional_creators": [name]}));
        let create = &model[&model.order[0]];
        let ours = wade_graph::AuthEvents::default().check_cited(RoomVersion::V12, &create.event);
        assert_eq!((ours.is_ok(), create.accepted), (is_allowed, !is_allowed));
    }
}

#[test]
fn power_levels_under_another_state_key_are_compared_with_nothing() {
    let mut model = room_with_ann();
    state(&mut model, ANN, "m.room.power_levels", "draft", json!({"users": {ANN: 100}}));
    unlike_ruma(&model, Verdict::Accepted);
}

#[test]
fn power_levels_without_a_state_key_are_refused() {
    let mut model = room_with_ann();
    model.add(Draft { state_key: None, ..model.levels(FOUNDER, json!({ANN: 50})) });
    unlike_ruma(&model, Verdict::Rejected);
}

#[test]
fn an_event_type_does_not_have_the_level_of_its_stable_name() {
    let mut model = room_with_ann();
    let levels = json!({"users": {FOUNDER: 100}, "events": {TWINS[0]: 100}});
    state(&mut model, FOUNDER, "m.room.power_levels", "", levels);
    let event = model.sign_after(message(ANN, "hello"), &model.heads(), &[]);
    model.adopt(reissued(RoomVersion::V11, &event, "type", json!(TWINS[1])));
    unlike_ruma(&model, Verdict::Accepted);
}

#[test]
fn an_event_type_does_not_take_the_place_of_its_stable_name_in_the_state() {
    let mut model = room_with_ann();
    for twin in TWINS {
        let event = model.sign_after(topic(ANN, "calls"), &model.heads(), &[]);
        model.adopt(reissued(RoomVersion::V11, &event, "type", json!(twin)));
    }
    server_in(&model).assert_agrees(&model);
}

/// Ann's identity server has `keys`, and has signed her invite, to which `signatures` are added.
fn third_party_invite(keys: Value, signatures: Value) -> Model {
    let mut model = room_with_ann();
    state(&mut model, ANN, "m.room.third_party_invite", "token", keys);
    let mut signed = signed_token("@gus:west");
    signed["signatures"].as_object_mut().unwrap().extend(signatures.as_object().unwrap().clone());
    let content = json!({"membership": "invite", "third_party_invite": {"signed": signed}});
    state(&mut model, ANN, "m.room.member", "@gus:west", content);
    model
}

#[test]
fn only_the_first_signature_on_a_third_party_invite_counts() {
    let (keys, first) = (json!({"public_key": public_key()}), json!({"a": forged_signature()}));
    unlike_ruma(&third_party_invite(keys, first), Verdict::Rejected);
}

#[test]
fn a_key_of_small_order_invites_nobody() {
    let (keys, only) = (json!({"public_key": SMALL_KEY}), json!({"id": forged_signature()}));
    unlike_ruma(&third_party_invite(keys, only), Verdict::Rejected);
}

#[test]
fn a_bad_key_after_the_good_one_does_not_spoil_a_third_party_invite() {
    let keys = json!({"public_key": public_key(), "public_keys": [7]});
    unlike_ruma(&third_party_invite(keys, json!({})), Verdict::Accepted);
}

#[test]
fn a_null_third_party_invite_is_no_ordinary_invite() {
    let mut model = room_with_ann();
    let content = json!({"membership": "invite", "third_party_invite": null});
    state(&mut model, ANN, "m.room.member", "@gus:west", content);
    unlike_ruma(&model, Verdict::Rejected);
}

#[test]
fn a_timestamp_may_be_negative_and_still_breaks_ties() {
    for (kind, rule) in [("m.room.topic", "topic"), ("m.room.join_rules", "join_rule")] {
        let mut model = room_with_ann();
        let mut server = server_in(&model);
        let mut latest = None;
        for time in -8..0 {
            let change = draft(ANN, kind, Some(""), json!({rule: "public"}));
            let change = model.sign_after(change, &model.heads(), &[]);
            let change = reissued(RoomVersion::V11, &change, "origin_server_ts", json!(time));
            latest = Some(change.id().to_owned());
            server.offer(change, Arrival::Pushed).unwrap();
        }
        let state = server.view().status().state.known();
        let winner = state.event(&server.view(), Slot::new(kind, "")).unwrap().unwrap();
        assert_eq!(Some(winner.id()), latest.as_deref());
    }
}

/// Gives `server` an event that is `like` another but for `changes`, which the model cannot
/// authorize.
fn verdict_on(server: &mut Server, like: &Verified, changes: Value) -> (OwnedEventId, Verdict) {
    let version = server.view().version();
    let changes = changes.as_object().unwrap().iter();
    let event =
        changes.fold(like.clone(), |e, (field, new)| reissued(version, &e, field, new.clone()));
    let id = event.id().to_owned();
    server.offer(event, Arrival::Pushed).unwrap();
    let index = server.view().find(&id).unwrap().unwrap().index;
    (id, server.view().meta(index).unwrap().under_full_state.unwrap().verdict)
}

#[test]
fn anything_with_a_server_after_its_colon_can_join_and_speak() {
    for name in ["nobody:far", "@nul\0:far"] {
        let mut model = room_with_ann();
        let mut server = server_in(&model);
        let like = model.sign_after(member("@bo:far", "@bo:far", "join"), &model.heads(), &[]);
        let (join, verdict) =
            verdict_on(&mut server, &like, json!({"sender": name, "state_key": name}));
        assert_eq!(verdict, Verdict::Accepted);

        let like = model.sign_after(
            draft("@bo:far", "m.room.name", Some(""), json!({})),
            &model.heads(),
            &[],
        );
        let cited = [like.auth_events(), std::slice::from_ref(&join)].concat();
        let by = |sender| json!({"sender": sender, "auth_events": cited, "prev_events": [join]});
        assert_eq!(verdict_on(&mut server, &like, by(name)).1, Verdict::Accepted);
        assert_eq!(verdict_on(&mut server, &like, by("another:far")).1, Verdict::Rejected);
    }
}

#[test]
fn in_version_10_a_key_that_is_too_long_only_in_bytes_is_rejected_and_not_dropped() {
    let mut model = Model::new(RoomVersion::V10, 1);
    let mut server = server_in(&model);
    let like = model.sign_after(topic(FOUNDER, "Soldering"), &model.heads(), &[]);
    let (_, verdict) = verdict_on(&mut server, &like, json!({"state_key": "é".repeat(200)}));
    assert_eq!(verdict, Verdict::Rejected);
}
