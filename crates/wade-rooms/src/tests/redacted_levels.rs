//! A change of the power levels gets the same verdict on a server that has it, or the earlier ones, only redacted.

use ruma::OwnedEventId;
use serde_json::{Value, json};
use wade_graph::{EventHash, RoomVersion};
use wade_store::{Sqlite, Store};

use super::{
    latecomers::{ADA, MALLORY, ada_joins},
    model::{FOUNDER, Model, member, message, redacted_copy},
    returns::{leaves, returns},
    server::Server,
};
use crate::engine::Demand;
use crate::{HeardOnLevels, Interim};

/// The founder sends levels with the first of `fields`, and then a moderator with the second.
fn change_counts(version: RoomVersion, fields: [Value; 2], is_redacted: [bool; 2]) -> bool {
    change_counts_after(FOUNDER, json!({}), version, fields, is_redacted)
}

fn change_counts_after(
    first_sender: &str,
    original: Value,
    version: RoomVersion,
    fields: [Value; 2],
    is_redacted: [bool; 2],
) -> bool {
    let (server, model, [_, change]) = given(first_sender, original, version, fields, is_redacted);
    counts(&server, &model, &change)
}

fn counts(server: &Server, model: &Model, change: &OwnedEventId) -> bool {
    server.whole(model, server.engine.status().state.known()).values().any(|id| id == change)
}

/// Before both, the founder has set the `original` fields.
fn given(
    first_sender: &str,
    original: Value,
    version: RoomVersion,
    fields: [Value; 2],
    is_redacted: [bool; 2],
) -> (Server, Model, [OwnedEventId; 2]) {
    let mut model = Model::new(version, 1);
    model.add(member(MALLORY, MALLORY, "join"));
    let [earlier, change] = fields;
    let [_, both @ ..] = [(FOUNDER, original), (first_sender, earlier), (MALLORY, change)].map(
        |(sender, fields)| {
            let mut levels = model.levels(sender, json!({MALLORY: 50}));
            levels
                .content
                .extend(serde_json::from_value::<ruma::CanonicalJsonObject>(fields).unwrap());
            // The model may reject the first, so it would not cite it unasked.
            let last = Vec::from_iter(model.order.last().cloned());
            model.add_after(levels, &last, &last)
        },
    );
    let store = Store::new(Sqlite::in_memory().unwrap()).unwrap();
    let mut server = Server::founding(&store, "watcher", &model);

    // Or the redacted form of the next would seem to remove the original fields.
    let (original, older) = model.order[..model.number(&both[0])].split_last().unwrap();
    older.iter().for_each(|id| server.push(&model, id));
    server.push_redacted(&model, original);
    for (id, is_redacted) in both.iter().zip(is_redacted) {
        if is_redacted { server.push_redacted(&model, id) } else { server.push(&model, id) }
    }
    (server, model, both)
}

#[test]
fn a_change_that_was_rejected_for_a_redacted_copy_counts_once_the_intact_one_has_come() {
    let fields = [json!({"invite": 100, "note": "Old"}), json!({"invite": 100, "note": "New"})];
    for (redacted, is_redacted) in [(0, [true, false]), (1, [false, true])] {
        let (mut server, model, both) =
            given(FOUNDER, json!({}), RoomVersion::V10, fields.clone(), is_redacted);
        assert!(!counts(&server, &model, &both[1]));

        server.store_outliers(&model, [both[redacted].clone()]);

        assert!(counts(&server, &model, &both[1]));
    }
}

#[test]
fn a_change_that_keeps_a_level_above_its_sender_counts_whichever_levels_are_redacted() {
    let room = |level| json!({"room": level});
    for (version, earlier, change) in [
        (RoomVersion::V6, json!({"invite": 100}), json!({"invite": 100})),
        (
            RoomVersion::V10,
            json!({"invite": 75, "historical": 100}),
            json!({"invite": 75, "historical": 100}),
        ),
        (
            RoomVersion::V10,
            json!({"invite": 100}),
            json!({"invite": 100, "notifications": room(50)}),
        ),
        (
            RoomVersion::V10,
            json!({"invite": 0, "notifications": room(99)}),
            json!({"invite": 50, "notifications": room(99)}),
        ),
        (
            RoomVersion::V11,
            json!({"notifications": room(100)}),
            json!({"notifications": room(100)}),
        ),
    ] {
        for is_redacted in [[true, false], [false, true], [true, true]] {
            let counts = change_counts(version, [earlier.clone(), change.clone()], is_redacted);
            assert!(counts, "{earlier} {change} {is_redacted:?}");
        }
    }
}

#[test]
fn a_change_that_raises_or_removes_a_level_above_its_sender_fails_whichever_levels_are_redacted() {
    for (earlier, change, is_redacted) in [
        (json!({}), json!({"invite": 100}), [true, false]),
        (json!({"invite": 50}), json!({"invite": 100}), [true, false]),
        (json!({"invite": 100}), json!({}), [false, true]),
        (json!({"invite": 100}), json!({"invite": 0}), [false, true]),
        (json!({"invite": 75}), json!({"invite": 100}), [false, true]),
        (json!({"invite": 100}), json!({"invite": 100, "ban": 51}), [false, true]),
        (
            json!({"invite": 100}),
            json!({"invite": 100, "notifications": {"room": 100}}),
            [false, true],
        ),
    ] {
        assert!(!change_counts(RoomVersion::V10, [earlier, change], is_redacted));
    }
}

/// The copy lets anybody invite. On Synapse that takes the whole event and a redaction.
#[test]
fn a_redacted_copy_of_levels_fails_if_its_sender_could_not_have_redacted_them() {
    for (level, counts) in [(50, true), (51, false)] {
        let kept = || json!({"invite": 100, "events": {"m.room.redaction": level}});
        assert_eq!(change_counts(RoomVersion::V10, [kept(), kept()], [false, true]), counts);
    }
}

/// She sends levels that she may not, but only in their redacted form, which is allowed.
#[test]
fn a_change_fails_that_keeps_a_level_which_a_moderator_has_only_hashed() {
    for (version, fields) in [
        (RoomVersion::V10, json!({"invite": 100})),
        (RoomVersion::V11, json!({"notifications": {"room": 100}})),
    ] {
        assert!(!change_counts_after(
            MALLORY,
            json!({}),
            version,
            [fields.clone(), fields],
            [true, false]
        ));
    }
}

/// A moderator keeps `invite` while the founder lowers it. Replayed after that, her change raises it
/// as it was sent, and only removes it as a redacted copy.
#[test]
fn a_change_that_crosses_a_lowering_of_invite_fares_alike_whole_and_redacted() {
    let mut model = Model::new(RoomVersion::V10, 1);
    let mut add = |sender, invite: i32, parent: Option<&OwnedEventId>| {
        let parents =
            [parent.cloned().unwrap_or_else(|| model.add(member(MALLORY, MALLORY, "join")))];
        let mut levels = model.levels(sender, json!({MALLORY: 50}));
        levels.content.insert("invite".into(), ruma::Int::from(invite).into());
        model.add_after(levels, &parents, &parents)
    };
    let earlier = add(FOUNDER, 100, None);
    let change = add(MALLORY, 100, Some(&earlier));
    add(FOUNDER, 0, Some(&earlier));
    model.add(message(FOUNDER, "Merged"));

    let [whole, redacted] = [Server::push, Server::push_redacted].map(|push_change| {
        let store = Store::new(Sqlite::in_memory().unwrap()).unwrap();
        let mut server = Server::founding(&store, "watcher", &model);
        for id in &model.order {
            if *id == change {
                push_change(&mut server, &model, id)
            } else {
                server.push(&model, id)
            }
        }
        server.ask_a_witness(&model);
        counts(&server, &model, &change)
    });

    assert_eq!(whole, redacted);
}

/// Only the hash is left of a value that is neither kept nor usual, or of one that a moderator has kept.
fn changes_that_no_hash_proves() -> [(Server, Model, [OwnedEventId; 2]); 3] {
    let (kept, version) = (|| json!({"invite": 100}), RoomVersion::V10);
    let odd = |note| json!({"invite": 100, "note": note});
    [
        given(FOUNDER, json!({}), version, [odd("Old"), odd("New")], [true, false]),
        given(FOUNDER, json!({}), version, [kept(), odd("New")], [false, true]),
        given(MALLORY, kept(), version, [kept(), kept()], [true, false]),
    ]
}

#[test]
fn a_change_that_turns_on_a_stripped_field_counts_once_another_witnesses_state_has_it() {
    for (mut server, mut model, [_, change]) in changes_that_no_hash_proves() {
        let next = model.add(message(FOUNDER, "Fine"));
        server.push(&model, &next);
        assert_eq!(server.view().guessed().unwrap(), std::slice::from_ref(&next));
        let listed = model[&next].before.values().filter_map(|id| EventHash::of(id));
        let listed = listed.collect();

        for (witness, is_heard) in [("rogue", false), ("hub", true)] {
            server.engine.judge().hear_on_levels(&listed, witness.try_into().unwrap()).unwrap();
            server.run();
            assert_eq!(counts(&server, &model, &change), is_heard, "{witness}");
        }

        server.restart();
        server.engine.base.reauthorize_from(crate::LogIndex::start_of(1));
        let stored = server.view().find(&change).unwrap().unwrap();
        server.engine.judge().reassess(&stored).unwrap();
        server.run();
        server.assert_agrees(&model);
        assert!(server.engine.status().guesses.is_empty());
    }
}

#[test]
fn a_room_can_be_joined_whose_levels_replace_an_odd_value_that_is_redacted() {
    let [(_, mut model, [earlier, change]), ..] = changes_that_no_hash_proves();
    let join = model.add(member(ADA, ADA, "join"));
    let store = Store::new(Sqlite::in_memory().unwrap()).unwrap();
    let mut server = Server::new(&store, "newcomer", &model);
    let copy = |id: &OwnedEventId| match *id == earlier {
        true => redacted_copy(RoomVersion::V10, &model[id].event),
        false => model[id].event.clone(),
    };

    let answer = model.order.iter().filter(|id| **id != join).map(copy).collect();
    server.engine.judge().store_outliers(answer, Demand::Soon).unwrap();
    server.run();

    let join = &model[&join].event;
    assert!(join.auth_events().contains(&change));
    let auth = server.engine.judge().stored_authorizers(join).unwrap();
    assert_eq!(server.engine.judge().check_cited(join, &auth).unwrap(), Ok(()));
}

/// The first raises a level that a redaction keeps. Nothing is stripped from the second.
#[test]
fn no_witness_makes_a_change_count_that_fails_by_what_we_hold() {
    for (change, is_redacted) in [(json!({"ban": 100}), true), (json!({"invite": 100}), false)] {
        let (mut server, model, [_, change]) =
            given(FOUNDER, json!({}), RoomVersion::V10, [json!({}), change], [is_redacted; 2]);
        let listed = EventHash::of(&change).into_iter().collect();

        server.engine.judge().hear_on_levels(&listed, "hub".try_into().unwrap()).unwrap();
        server.run();

        assert!(!model[&change].accepted && !counts(&server, &model, &change));
    }
}

#[test]
fn a_redacted_change_that_a_witness_has_vouched_for_falls_if_its_intact_copy_is_not_allowed() {
    let fields = [json!({"invite": 100}), json!({"invite": 0, "note": "New"})];
    let (mut server, model, [_, change]) =
        given(FOUNDER, json!({}), RoomVersion::V10, fields, [false, true]);
    let listed = EventHash::of(&change).into_iter().collect();
    server.engine.judge().hear_on_levels(&listed, "hub".try_into().unwrap()).unwrap();
    server.run();
    assert!(counts(&server, &model, &change));

    server.store_outliers(&model, [change.clone()]);

    assert!(!model[&change].accepted && !counts(&server, &model, &change));
}

#[test]
fn only_after_an_absence_and_on_a_third_servers_word_do_levels_count_as_redacted() {
    for (was_absent, witness, are_stripped) in
        [(true, "hub", true), (true, "rogue", false), (false, "hub", false)]
    {
        let mut model = Model::new(RoomVersion::V10, 1);
        model.add(member(MALLORY, MALLORY, "join"));
        let mut levels = model.levels(FOUNDER, json!({MALLORY: 50}));
        levels.content.insert("invite".into(), ruma::Int::from(80).into());
        model.add(levels);
        let mut server = ada_joins(&mut model);
        server.resync(&model);
        if was_absent {
            let leave = leaves(&mut server, &mut model, ADA);
            returns(&mut server, &mut model, &[leave]);
            server.resync(&model);
        }
        let [first, second] =
            ["@dee:far", "@eve:far"].map(|it| model.add(member(MALLORY, it, "invite")));
        server.push(&model, &first);

        let listed = EventHash::of(&first).into_iter().collect();
        server.engine.judge().hear_on_levels(&listed, witness.try_into().unwrap()).unwrap();
        server.run();
        server.restart();
        server.push(&model, &second);

        assert_eq!([first, second].map(|it| counts(&server, &model, &it)), [are_stripped; 2]);
    }
}

/// A witness that has sent neither the levels nor the invite has it in its state.
fn back_and_told_of_an_invite_that_the_levels_forbid() -> (Server, Model, OwnedEventId) {
    let mut model = Model::new(RoomVersion::V10, 1);
    model.add(member(MALLORY, MALLORY, "join"));
    let mut levels = model.levels(FOUNDER, json!({MALLORY: 50}));
    levels.content.insert("invite".into(), ruma::Int::from(80).into());
    model.add(levels);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let leave = leaves(&mut server, &mut model, ADA);
    returns(&mut server, &mut model, &[leave]);
    server.resync(&model);
    let invite = model.add(member(MALLORY, "@eve:far", "invite"));
    server.push(&model, &invite);

    let truth = model[&invite].after.values().filter_map(|id| EventHash::of(id));
    let lie = truth.chain(EventHash::of(&invite)).collect();
    server.engine.judge().hear_on_levels(&lie, "far".try_into().unwrap()).unwrap();
    server.run();
    (server, model, invite)
}

/// The levels' own server was never away, and would have had their redaction.
#[test]
fn one_witness_does_not_strip_the_levels_against_the_word_of_their_own_server() {
    let (mut server, model, invite) = back_and_told_of_an_invite_that_the_levels_forbid();

    let truth = model[&invite].after.values().filter_map(|id| EventHash::of(id));
    server.engine.judge().hear_on_levels(&truth.collect(), "hub".try_into().unwrap()).unwrap();
    server.run();

    let counts = counts(&server, &model, &invite);
    assert!(!counts, "one witness has the levels count as redacted");
}

#[test]
fn levels_count_as_redacted_on_every_witnesses_word_until_their_own_server_says_otherwise() {
    let (mut server, model, invite) = back_and_told_of_an_invite_that_the_levels_forbid();
    let levels = *server.engine.status().claimed_levels.keys().next().unwrap();
    assert!(server.engine.status().why_interim().any(|it| it == Interim::ClaimedRedaction));

    for (are_redacted, heard) in
        [(true, HeardOnLevels::Witnesses), (false, HeardOnLevels::OwnServer)]
    {
        server.engine.judge().decide_on_levels(levels, are_redacted, heard).unwrap();
        server.run();
        assert_eq!(counts(&server, &model, &invite), are_redacted);
        server.restart();
        assert_eq!(counts(&server, &model, &invite), are_redacted);
    }
    assert!(server.engine.status().claimed_levels.is_empty());
}
