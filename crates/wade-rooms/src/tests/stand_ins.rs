//! An event that cites one whose key nobody serves (ruling 4).

use rand::{RngExt, seq::SliceRandom};
use ruma::OwnedEventId;
use serde_json::json;
use wade_graph::{HistoryVisibility, Listed, Membership, RoomVersion};
use wade_store::{Sqlite, Store};

use super::{
    cases::{Case, for_seeds},
    latecomers::{MALLORY, ada_joins, room},
    model::{FOUNDER, Model, RECENT_VERSIONS, draft, member, message, redacted_copy, topic},
    random,
    server::Server,
};
use crate::{Credence, Lacking, StateIds};

const BO: &str = "@bo:far";
const CY: &str = "@cy:near";
const DEE: &str = "@dee:near";
const EVE: &str = "@eve:far";

/// Its ID and its signature cover the IDs of the events that it cites.
#[test]
fn an_event_that_is_stored_with_a_stand_in_is_read_back_as_it_was_signed() {
    for version in [RoomVersion::V10, RoomVersion::V12] {
        let mut model = Model::new(version, 1);
        model.add(member(BO, BO, "join"));
        model.add(model.levels(FOUNDER, json!({BO: 100})));
        let store = Store::new(Sqlite::in_memory().unwrap()).unwrap();
        let mut server = Server::founding(&store, "home", &model);
        model.order.iter().for_each(|id| server.push(&model, id));

        let keyless = model.add(model.levels(BO, json!({BO: 100, "@cy:far": 1})));
        let keyless = &model[&keyless].event;
        let slot = keyless.slot().unwrap();
        let listed = Listed { hash: keyless.hash(), slot, membership: None };
        server.engine.judge().go_on_without(vec![(listed, Credence::Witnessed)]);
        let id = model.add(topic(FOUNDER, "After"));
        let intact = model[&id].event.clone();
        let redacted = redacted_copy(version, &intact);
        let on_disk = |server: &mut Server| {
            server.restart();
            server.view().find(&id).unwrap().unwrap().json().get().to_owned()
        };

        server.push_redacted(&model, &id);
        assert_eq!(on_disk(&mut server), redacted.json().get());

        server.push(&model, &id);
        assert_eq!(on_disk(&mut server), intact.json().get());
    }
}

/// A server with all of a room in which Bo is an admin.
fn with_an_admin(version: RoomVersion) -> (Model, Server) {
    let mut model = Model::new(version, 1);
    [BO, CY].into_iter().for_each(|user| drop(model.add(member(user, user, "join"))));
    model.add(model.levels(FOUNDER, json!({BO: 100})));
    let store = Store::new(Sqlite::in_memory().unwrap()).unwrap();
    let mut server = Server::founding(&store, "home", &model);
    model.order.iter().for_each(|id| server.push(&model, id));
    (model, server)
}

fn go_on_without(server: &mut Server, model: &Model, id: &OwnedEventId, credence: Credence) {
    let event = &model[id].event;
    let (slot, membership) = (event.slot().unwrap(), event.membership());
    server
        .engine
        .judge()
        .go_on_without(vec![(Listed { hash: event.hash(), slot, membership }, credence)]);
}

/// The later of each pair has the earlier time, so only its auth events put it last.
#[test]
fn once_the_key_has_come_events_are_resolved_by_what_they_cite() {
    for (version, are_levels) in RECENT_VERSIONS.into_iter().flat_map(|v| [(v, true), (v, false)]) {
        let (mut model, mut server) = with_an_admin(version);
        let change = |model: &Model, n: u32| match are_levels {
            true => model.levels(BO, json!({BO: 100, CY: n})),
            false => member(BO, CY, "ban"),
        };
        model.clock += 1000;
        let first = model.add(change(&model, 1));
        model.clock -= 100;
        let second = model.add(change(&model, 2));
        model.clock -= 100;
        let third = model.add(change(&model, 3));
        [&first, &second]
            .into_iter()
            .for_each(|id| go_on_without(&mut server, &model, id, Credence::Witnessed));
        server.push(&model, &third);
        server.restart();
        go_on_without(&mut server, &model, &first, Credence::Witnessed);
        server.push(&model, &second);
        server.restart();

        server.push(&model, &first);
        for fork in [&first, &second] {
            let beside = model.add_after(topic(FOUNDER, "Beside"), std::slice::from_ref(fork), &[]);
            server.push(&model, &beside);
            server.assert_agrees(&model);
            server.restart();
        }
    }
}

#[test]
fn an_event_falls_if_the_one_that_it_cites_proves_to_be_rejected() {
    let (mut model, mut server) = with_an_admin(RoomVersion::V11);
    let fork = model.heads();
    let rejected = model.add(model.levels(CY, json!({CY: 100})));
    let citer = model.add_after(topic(BO, "Knitting"), &fork, std::slice::from_ref(&rejected));
    go_on_without(&mut server, &model, &rejected, Credence::Witnessed);
    server.push(&model, &citer);

    server.push(&model, &rejected);

    assert!(!is_accepted(&server, &citer));
    server.assert_agrees(&model);
}

fn is_accepted(server: &Server, id: &OwnedEventId) -> bool {
    let view = server.view();
    let meta = view.find(id).unwrap().map(|event| view.meta(event.index).unwrap());
    meta.is_some_and(|meta| meta.under_full_state.is_some() && !meta.is_rejected())
}

#[test]
fn a_late_event_that_its_auth_events_reject_undoes_nothing() {
    assert_undoes_nothing(|model, fork| model.add_after(member(CY, DEE, "ban"), fork, &[]));
}

#[test]
fn a_late_event_that_the_state_before_it_rejects_undoes_nothing() {
    assert_undoes_nothing(|model, fork| {
        let join = model.add_after(member(EVE, EVE, "join"), fork, &[]);
        let leave = model.add_after(member(EVE, EVE, "leave"), std::slice::from_ref(&join), &[]);
        model.add_after(member(EVE, DEE, "invite"), &[leave], &[join])
    });
}

/// Nobody can invite a user who is in the room.
#[test]
fn a_late_event_that_is_valid_but_does_not_allow_its_citer_undoes_nothing() {
    assert_undoes_nothing(|model, fork| model.add_after(member(DEE, DEE, "join"), fork, &[]));
}

/// Cy's invite of Dee cites a keyless event as Dee's membership. Dee becomes an admin, and acts.
/// On Cy's word alone none of that ever counts, so there is nothing to undo. On a witness's it counts
/// until the key comes. Either way we end with the state of the servers that had the key.
fn assert_undoes_nothing(make_late: fn(&mut Model, &[OwnedEventId]) -> OwnedEventId) {
    let credences = [Credence::Plausible, Credence::Witnessed];
    for (version, credence) in RECENT_VERSIONS.into_iter().flat_map(|v| credences.map(|c| (v, c))) {
        let (mut model, mut server) = with_an_admin(version);
        let (fork, start) = (model.heads(), model.order.len());
        let late = make_late(&mut model, &fork);
        let withheld = model.order[start..].to_vec();
        go_on_without(&mut server, &model, &late, credence);
        let mut built = vec![model.add_after(member(CY, DEE, "invite"), &fork, &[late])];
        let levels = model.levels(FOUNDER, json!({BO: 100, DEE: 100}));
        for draft in [member(DEE, DEE, "join"), levels, member(DEE, CY, "ban"), message(DEE, "Hi")]
        {
            // The model rejects the invite, so it has to be told what to cite.
            let changes = &built[..built.len().min(3)];
            built.push(model.add_after(draft, &built[built.len() - 1..], changes));
        }
        built.iter().for_each(|id| server.push(&model, id));
        for id in &built {
            assert_eq!(is_accepted(&server, id), credence == Credence::Witnessed);
        }
        server.restart();

        withheld.iter().for_each(|id| server.push(&model, id));

        for _ in 0..2 {
            server.assert_agrees(&model);
            server.restart();
            let beside = model.add_after(topic(FOUNDER, "Beside"), &fork, &[]);
            server.push(&model, &beside);
        }
    }
}

#[test]
fn a_message_falls_if_a_late_event_forbids_it() {
    let (mut model, mut server) = with_an_admin(RoomVersion::V11);
    let fork = model.heads();
    let ban = [model.add(member(BO, CY, "ban"))];
    go_on_without(&mut server, &model, &ban[0], Credence::Witnessed);
    let said = model.add_after(message(CY, "Hello"), &fork, &ban);
    server.push(&model, &said);
    assert!(is_accepted(&server, &said));

    server.push(&model, &ban[0]);
    let next = model.add_after(message(CY, "Again"), &ban, &ban);
    server.push(&model, &next);

    assert!(!is_accepted(&server, &said) && !is_accepted(&server, &next));
    server.assert_agrees(&model);
}

#[test]
fn a_member_changes_nothing_by_citing_what_it_may_have_made_up() {
    for (credence, is_own_membership) in [(Credence::None, false), (Credence::Plausible, true)] {
        let (mut model, mut server) = with_an_admin(RoomVersion::V11);
        let (fork, state) = (model.heads(), model.current());
        let made_up = [model.add(match is_own_membership {
            true => member(CY, CY, "join"),
            false => model.levels(BO, json!({BO: 100, CY: 1})),
        })];
        go_on_without(&mut server, &model, &made_up[0], credence);

        let said = model.add_after(message(CY, "Hello"), &fork, &made_up);
        let rename = model.add_after(member(CY, CY, "join"), &fork, &made_up);
        [&said, &rename].into_iter().for_each(|id| server.push(&model, id));

        assert!(server.whole(&model, server.engine.status().state.known()) == state);
        assert!(server.shown(crate::Display::Live).contains(&said));
    }
}

#[test]
fn any_keys_that_come_late_leave_no_trace() {
    for_seeds(100, let_keys_come_late);
}

fn let_keys_come_late(case: &Case) {
    let rng = &mut case.rng();
    let mut model = random::room(case);
    let start = model.order.len();
    for mut rng in case.steps(40) {
        random::grow(&mut model, &mut rng, 0);
    }
    let mut server = Server::founding(&case.store, "watcher", &model);
    model.order[..start].iter().for_each(|id| server.push(&model, id));
    let mut keyless = Vec::new();
    for id in &model.order[start..] {
        if model[id].event.state_key().is_some() && rng.random_bool(0.3) {
            go_on_without(&mut server, &model, id, Credence::Witnessed);
            keyless.push(id);
        } else {
            server.push(&model, id);
        }
    }

    keyless.shuffle(rng);
    for id in keyless {
        server.push(&model, id);
        if rng.random_bool(0.1) {
            server.restart();
        }
    }

    server.resync(&model);
    server.assert_agrees(&model);
}

#[test]
fn every_change_falls_with_the_forgery_that_it_cites_though_the_list_of_stand_ins_was_full() {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let (mut last, state) = (model.heads(), model.current());
    let forged = [model.add(model.levels(MALLORY, json!({MALLORY: 100})))];
    let (hash, slot) = (model[&forged[0]].event.hash(), model[&forged[0]].event.slot().unwrap());
    server
        .engine
        .judge()
        .go_on_without(vec![(Listed { hash, slot, membership: None }, Credence::Witnessed)]);
    for tool in ["awl", "file", "lathe", "saw"] {
        last = vec![model.add_after(
            draft(MALLORY, "org.example.tool", Some(tool), json!({})),
            &last,
            &forged,
        )];
        server.push(&model, &last[0]);
    }
    let now = |server: &Server| server.whole(&model, server.engine.status().state.known());
    assert_eq!(now(&server).len(), state.len() + 4);
    server.restart();

    server.store_outliers(&model, forged.clone());

    assert_eq!(now(&server), state);
}

/// The founder's server cannot be reached, so nothing tells these levels from its own.
#[test]
fn a_change_that_our_levels_allow_may_cite_an_unreachable_moderators_if_no_witness_can_tell() {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let fork = model.heads();
    let made_up = [model.add(model.levels(FOUNDER, json!({MALLORY: 51})))];
    let (hash, slot) = (model[&made_up[0]].event.hash(), model[&made_up[0]].event.slot().unwrap());
    let change = model.add_after(topic(MALLORY, "Knitting"), &fork, &made_up);

    server
        .engine
        .judge()
        .go_on_without(vec![(Listed { hash, slot, membership: None }, Credence::Plausible)]);
    server.push(&model, &change);

    assert!(
        server.whole(&model, server.engine.status().state.known()).values().any(|id| *id == change)
    );
}

/// Today Cy is joined and history is shared.
#[test]
fn no_substitute_in_a_state_of_the_past_admits_more_readers_than_the_keyless_event() {
    let (mut model, server) = with_an_admin(RoomVersion::V11);
    let keyless = model.add(member(BO, CY, "ban"));
    let (hash, slot) = (model[&keyless].event.hash(), model[&keyless].event.slot().unwrap());
    let substitutes = |membership, setting| {
        let (ids, listed) = (StateIds::Whole([hash].into()), Listed { hash, slot, membership });
        let ids = server.view().with_substitutes_in_past(&ids, &[listed], setting).unwrap();
        ids.map(|ids| ids.named().len())
    };

    let join = Some(Membership::Join);
    assert_eq!(substitutes(Some(Membership::Ban), None), Ok(0));
    assert_eq!(substitutes(Some(Membership::Leave), None), Ok(0));
    assert_eq!(substitutes(Some(Membership::Invite), None), Err(Lacking::Restriction));
    assert_eq!(substitutes(join, Some(HistoryVisibility::Shared)), Ok(1));
    assert_eq!(substitutes(join, Some(HistoryVisibility::Invited)), Err(Lacking::Restriction));
}
