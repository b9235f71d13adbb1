//! No peer is trusted alone (ruling 9): one honest server among those asked is enough.

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IteratorRandom};
use ruma::{EventId, OwnedEventId, owned_server_name, server_name};
use serde_json::json;
use wade_graph::{RoomVersion, Trust};
use wade_store::{Limits, Sqlite, Store, StreamPosition};

use super::{
    cases::for_seeds,
    disputes::{is_disputed, settle_disputes},
    history_order::{backfill, scroll_back},
    history_states::visibility,
    latecomers::{ADA, MALLORY, ada_joins, follow, room},
    model::{FOUNDER, Model, draft, member, message, topic},
    oracle::{WholeState, key_of},
    partial::ragged_join,
    random,
    returns::{leaves, returns, returns_after_a_handover, says},
    server::Server,
    visibility::seen_by_ada,
};
use crate::{Display, History, LogIndex, Members, full_state::full};

/// The state before `id` with some entries left out, and some put back to what they replaced.
fn falsified(model: &Model, id: &EventId, seed: u64) -> WholeState {
    let rng = &mut StdRng::seed_from_u64(seed);
    let mut entries = Vec::from_iter(model[id].before.clone());
    entries.sort();
    let falsify = |(key, id): (_, ruma::OwnedEventId)| {
        let mut cited = model[&id].event.auth_events().iter();
        match rng.random_range(0..4) {
            _ if id == model.order[0] => Some((key, id)),
            0 => None,
            1 => cited
                .find(|&c| key_of(&model[c].event).as_ref() == Some(&key))
                .map(|c| (key, c.clone())),
            _ => Some((key, id)),
        }
    };
    entries.into_iter().filter_map(falsify).collect()
}

#[test]
fn whichever_of_resident_and_witness_omits_or_is_stale_the_room_ends_right() {
    for_seeds(1500, |case| {
        let (store, rng) = (&case.store, &mut case.rng());
        let mut model = random::room(case);
        let Some(join) = ragged_join(&mut model, rng) else { return };
        let mut server = Server::new(store, "newcomer", &model);
        server.join(&model, &join);
        let joined_at = model.order.len();
        let mut later: Vec<_> =
            case.steps(30).map(|mut rng| random::grow(&mut model, &mut rng, joined_at)).collect();
        later.push(model.add(message(FOUNDER, "the end")));

        let resident_lies = rng.random_bool(0.7);
        let word = |lies, id: &EventId| {
            if lies { falsified(&model, id, case.seed) } else { model[id].before.clone() }
        };
        for id in &later {
            server.push(&model, id);
            server.fetch_all(&model);
            while let Some((boundary_event, _)) = server.engine.status().boundary_events.get_min() {
                server.supply_state_as(
                    &model,
                    boundary_event,
                    &word(resident_lies, boundary_event),
                );
                server.fetch_all(&model);
            }
        }
        server.compare(&model, Trust::Vouched, |id| word(!resident_lies, id));
        // The two can send the same words, so the state is either right by now, or flagged.
        for round in 0.. {
            settle_disputes(&mut server, &model);
            if !is_disputed(&server) {
                break;
            }
            // It has listed an event that we rejected because of a lie about another state.
            assert!(round < 5, "the flag stays");
            server.compare(&model, Trust::Vouched, |id| word(!resident_lies, id));
        }

        // Events that the lie made us reject may have parents that we never asked for.
        server.resync(&model);

        if model[later.last().unwrap()].accepted {
            server.assert_agrees(&model);
        }
    });
}

#[test]
fn a_ban_that_the_resident_hid_is_found_by_any_witness_and_the_spam_withdrawn() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open_in(folder.path()).unwrap().within(Limits::TINY);
    let mut model = Model::new(RoomVersion::V11, 1);
    let old_join = model.add(member("@mallory:rogue", "@mallory:rogue", "join"));
    let ban = model.add(member(FOUNDER, "@mallory:rogue", "ban"));
    let parent = model.add(message(FOUNDER, "peace at last"));
    let join = model.add(member("@ada:newcomer", "@ada:newcomer", "join"));
    let mut server = Server::new(&store, "newcomer", &model);
    server.join(&model, &join);
    server.fetch_all(&model);
    server.supply_state_as(&model, &parent, &model[&ban].before);
    let spam = model.add_after(message("@mallory:rogue", "spam"), &[join], &[old_join]);
    server.push(&model, &spam);

    server.restart();
    server.compare(&model, Trust::Stranger, |id| model[id].before.clone());

    server.assert_agrees(&model);
    assert_eq!(server.view().withdrawn(StreamPosition(0), store.position()).unwrap(), [spam]);
}

#[test]
fn a_stranger_can_neither_talk_its_way_in_nor_take_an_event_away() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open_in(folder.path()).unwrap().within(Limits::TINY);
    let mut model = Model::new(RoomVersion::V11, 1);
    let while_public = model.order.last().unwrap().clone();
    // Resolution alone would drop this topic if a witness omitted it, since Bo has left.
    model.add(member("@bo:far", "@bo:far", "join"));
    model.add(model.levels(FOUNDER, json!({"@bo:far": 50})));
    model.add(topic("@bo:far", "Soldering"));
    model.add(member("@bo:far", "@bo:far", "leave"));
    model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"})));
    model.add(member(FOUNDER, "@ada:newcomer", "invite"));
    model.add(message(FOUNDER, "welcome"));
    let join = model.add(member("@ada:newcomer", "@ada:newcomer", "join"));
    let mut server = Server::new(&store, "newcomer", &model);
    server.join(&model, &join);
    server.resync(&model);
    let backdated =
        model.add_after(member("@eve:rogue", "@eve:rogue", "join"), &[while_public], &[]);
    model.order.pop();

    server.compare(&model, Trust::Stranger, |id| {
        let mut state = model[id].before.clone();
        state.remove(&("m.room.topic".into(), String::new()));
        state.extend(model.oracle.state_of([backdated.clone()]));
        state
    });

    server.assert_agrees(&model);
}

#[test]
fn a_stranger_can_use_neither_a_right_that_has_since_ended_nor_a_ban_that_came_later() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open_in(folder.path()).unwrap().within(Limits::TINY);
    let mut model = Model::new(RoomVersion::V11, 1);
    let while_public = model.order.last().unwrap().clone();
    model.add(member("@bo:far", "@bo:far", "join"));
    model.add(message(FOUNDER, "welcome"));
    let join = model.add(member("@ada:newcomer", "@ada:newcomer", "join"));
    let mut server = Server::new(&store, "newcomer", &model);
    server.join(&model, &join);
    server.resync(&model);
    let later = [
        message("@bo:far", "still welcome"),
        member(FOUNDER, "@bo:far", "ban"),
        draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"})),
    ];
    let later = later.map(|draft| model.add(draft));
    later.iter().for_each(|id| server.push(&model, id));
    let backdated =
        model.add_after(member("@eve:rogue", "@eve:rogue", "join"), &[while_public], &[]);
    model.order.pop();

    server.compare(&model, Trust::Stranger, |id| {
        let mut state = model[id].before.clone();
        state.extend(model.oracle.state_of([backdated.clone(), later[1].clone()]));
        state
    });

    server.assert_agrees(&model);
    assert!(server.view().withdrawn(StreamPosition(0), store.position()).unwrap().is_empty());
}

#[test]
fn a_lie_is_corrected_in_the_state_that_we_worked_out_from_it_on_joining_again() {
    let mut model = room();
    let before_bo = model.current();
    model.add(member("@bo:far", "@bo:far", "join"));
    let parent = model.add(message(FOUNDER, "welcome"));
    let mut server = ada_joins(&mut model);
    server.fetch_all(&model);
    server.supply_state_as(&model, &parent, &before_bo);
    let hello = model.add(message("@bo:far", "hello"));
    server.push(&model, &hello);
    server.send(&mut model, member(ADA, ADA, "leave")).unwrap();
    let join = model.add(member(ADA, ADA, "join"));
    server.join(&model, &join);
    server.restart();
    assert!(!server.engine.status().unchecked.is_empty());

    server.compare(&model, Trust::Vouched, |id| model[id].before.clone());

    server.assert_agrees(&model);
    assert!(server.shown(Display::Quiet).contains(&hello));
}

/// Ada's server is told that Mallory, who is banned, is still a moderator. Mallory then silences
/// everybody. Gives a message that Bo sends beside that.
fn silenced_by_a_lie() -> (Server, Model, OwnedEventId) {
    let mut model = room();
    model.add(member("@bo:far", "@bo:far", "join"));
    let (stale, membership) = (model.current(), model.order[model.order.len() - 3].clone());
    model.add(member(FOUNDER, MALLORY, "ban"));
    let parent = model.add(message(FOUNDER, "peace at last"));
    let mut server = ada_joins(&mut model);
    server.fetch_all(&model);
    server.supply_state_as(&model, &parent, &stale);
    let heads = model.heads();
    let mut levels = json!({"users": {FOUNDER: 100, MALLORY: 50}});
    levels["events_default"] = 50.into();
    let forgery = draft(MALLORY, "m.room.power_levels", Some(""), levels);
    let forgery = model.add_after(forgery, &heads, &[membership]);
    let hello = model.add_after(message("@bo:far", "hello"), &heads, &[]);
    [&forgery, &hello].into_iter().for_each(|id| server.push(&model, id));
    assert!(!server.shown(Display::Quiet).contains(&hello));
    (server, model, hello)
}

#[test]
fn a_message_that_soft_failed_because_of_a_lie_is_shown_once_that_is_corrected() {
    let (mut server, model, hello) = silenced_by_a_lie();

    server.compare(&model, Trust::Vouched, |id| model[id].before.clone());

    server.assert_agrees(&model);
    assert!(server.shown(Display::Quiet).contains(&hello));
}

#[test]
fn a_short_history_takes_out_what_only_the_resident_has_and_no_witness_can_put_it_back() {
    let mut model = room();
    let membership = model.order[model.order.len() - 2].clone();
    let ban = model.add(member(FOUNDER, MALLORY, "ban"));
    let forgery = model.add_after(topic(MALLORY, "Spam"), &[ban], &[membership]);
    let parent = model.add_after(message(FOUNDER, "who?"), std::slice::from_ref(&forgery), &[]);
    let mut lie = model[&parent].before.clone();
    lie.extend(model.oracle.state_of([forgery]));
    let mut server = ada_joins(&mut model);
    server.fetch_all(&model);
    server.supply_state_as(&model, &parent, &lie);

    while let lacking @ [_, ..] = &server.engine.told().history_to_fetch().unwrap().unwrap()[..] {
        server.store_outliers(&model, lacking.to_vec());
    }
    assert_eq!(server.engine.told().derive_supplied_states().unwrap(), 1);
    server.run();
    server.compare(&model, Trust::Vouched, |_| lie.clone());

    server.assert_agrees(&model);
}

/// Mallory has left, and Ada's server is about to be told that she has not. Gives that stale state,
/// Mallory's old membership, and the parent of Ada's join.
fn after_mallory_has_left() -> (Model, WholeState, OwnedEventId, OwnedEventId) {
    let mut model = room();
    let (stale, membership) = (model.current(), model.order[model.order.len() - 2].clone());
    model.add(member(MALLORY, MALLORY, "leave"));
    let parent = model.add(message(FOUNDER, "peace at last"));
    (model, stale, membership, parent)
}

#[test]
fn our_users_join_and_message_survive_power_levels_that_only_a_lie_allowed() {
    let (mut model, stale, membership, parent) = after_mallory_has_left();
    let mut server = ada_joins(&mut model);
    server.fetch_all(&model);
    server.supply_state_as(&model, &parent, &stale);
    let levels = model.levels(MALLORY, json!({MALLORY: 49}));
    let forgery = model.add_after(levels, &model.heads(), &[membership]);
    server.push(&model, &forgery);
    assert!(server.shown(Display::Live).contains(&forgery));
    let join = server.send(&mut model, member("@bo:newcomer", "@bo:newcomer", "join")).unwrap();
    let hello = server.send(&mut model, message(ADA, "hello")).unwrap();

    server.compare(&model, Trust::Vouched, |id| model[id].before.clone());

    server.assert_agrees(&model);
    assert!(server.shown(Display::Live).ends_with(&[join, hello]));
}

#[test]
fn a_correction_reaches_an_earlier_participation_that_ended_under_partial_state() {
    let (mut model, mut stale, membership, _) = after_mallory_has_left();
    let mut server = ada_joins(&mut model);
    let spam = model.add_after(message(MALLORY, "spam"), &model.heads(), &[membership]);
    server.push(&model, &spam);
    server.fetch_all(&model);
    let leave = server.send(&mut model, member(ADA, ADA, "leave")).unwrap();
    let parent = model.add(message(FOUNDER, "she will be back"));
    let join = model.add(member(ADA, ADA, "join"));
    server.join(&model, &join);
    server.fetch_all(&model);
    stale.extend(model.oracle.state_of([leave]));
    server.supply_state_as(&model, &parent, &stale);
    assert!(server.shown(Display::Quiet).contains(&spam));

    server.compare(&model, Trust::Vouched, |id| model[id].before.clone());

    assert!(!server.shown(Display::Quiet).contains(&spam));
}

/// Ada may change the levels only in the stale state. She leaves, and comes back through the same liar.
fn back_after_trying_to_change_the_levels_on_a_false_state() -> (Server, Model) {
    let mut model = room();
    model.add(member(FOUNDER, "@cy:newcomer", "invite"));
    let heads = model.heads();
    back_on_a_false_state(model, &heads)
}

/// The same, where the levels that she goes by follow `parents`.
fn back_on_a_false_state(mut model: Model, parents: &[OwnedEventId]) -> (Server, Model) {
    let old_levels = [model.add_after(model.levels(FOUNDER, json!({ADA: 50})), parents, &[])];
    let mut stale = model.current();
    model.add(model.levels(FOUNDER, json!({})));
    let parent = [model.add(message(FOUNDER, "She is no moderator"))];
    let join = model.add_after(member(ADA, ADA, "join"), &parent, &old_levels);
    let mut server =
        Server::new(&Store::new(Sqlite::in_memory().unwrap()).unwrap(), "newcomer", &model);
    server.join_on(&model, &join, stale.clone());
    server.fetch_all(&model);
    server.supply_state_as(&model, &parent[0], &stale);
    assert!(server.engine.status().awaits_witnesses);
    let levels = model.levels(ADA, json!({ADA: 50, MALLORY: 10}));
    assert!(matches!(server.send(&mut model, levels), Err(crate::Error::PartialState)));
    let leave = [leaves(&mut server, &mut model, ADA)];
    let back = model.add_after(member(ADA, ADA, "join"), &leave, &[]);
    stale.extend(model.oracle.state_of(leave));
    server.join_on(&model, &back, stale);
    (server, model)
}

#[test]
fn a_message_counts_though_its_sender_has_tried_to_change_the_levels_on_a_false_state() {
    let (mut server, mut model) = back_after_trying_to_change_the_levels_on_a_false_state();

    let said = says(&mut server, &mut model, ADA);

    assert!(model[&said].accepted);
}

#[test]
fn a_second_user_returns_though_our_rejoin_cites_levels_that_have_lost_a_race() {
    const BOB: &str = "@bob:newcomer";
    let mut model = room();
    let fork = model.heads();
    model.add(model.levels(FOUNDER, json!({MALLORY: 40})));
    let mut server = ada_joins(&mut model);
    server.resync_on_one_peers_word(&model);
    server.send(&mut model, member(BOB, BOB, "join")).unwrap();
    for user in [BOB, ADA] {
        leaves(&mut server, &mut model, user);
    }
    let lost = model.add_after(model.levels(MALLORY, json!({MALLORY: 50, BOB: 1})), &fork, &[]);
    let merge = [model.add(message(FOUNDER, "Both"))];
    let back = model.add_after(member(ADA, ADA, "join"), &merge, &[lost]);
    server.join(&model, &back);
    server.resync_on_one_peers_word(&model);

    let join = server.send(&mut model, member(BOB, BOB, "join")).unwrap();
    model.add_after(message(FOUNDER, "Meanwhile"), &[back], &[]);

    assert!(model.current().values().any(|id| *id == join));
}

#[test]
fn a_message_that_follows_a_new_membership_counts_after_a_return_on_a_false_state() {
    for user in [ADA, "@bob:newcomer", "@cy:newcomer"] {
        let (mut server, mut model) = back_after_trying_to_change_the_levels_on_a_false_state();

        server.send(&mut model, member(user, user, "join")).unwrap();
        let said = says(&mut server, &mut model, user);

        assert!(model[&said].accepted);
    }
}

#[test]
fn a_join_counts_after_a_return_on_a_false_state_though_its_invite_cites_levels_that_have_lost() {
    const CY: &str = "@cy:newcomer";
    let mut model = room();
    let fork = model.heads();
    model.add(model.levels(MALLORY, json!({MALLORY: 50, CY: 1})));
    model.add(member(FOUNDER, CY, "invite"));
    let (mut server, mut model) = back_on_a_false_state(model, &fork);

    let join = server.send(&mut model, member(CY, CY, "join")).unwrap();

    let counts = model[&join].accepted;
    assert!(counts);
}

#[test]
fn a_leave_counts_after_a_return_through_a_resident_that_had_levels_which_have_lost() {
    let mut model = Model::new(RoomVersion::V12, 1);
    model.add(member(MALLORY, MALLORY, "join"));
    let fork = [model.add(model.levels(FOUNDER, json!({MALLORY: 50})))];
    model.add(model.levels(FOUNDER, json!({MALLORY: 40})));
    let mut server = ada_joins(&mut model);
    server.resync_on_one_peers_word(&model);
    let heard = model.heads();
    server.send(&mut model, member("@bob:newcomer", "@bob:newcomer", "join")).unwrap();
    leaves(&mut server, &mut model, "@bob:newcomer");
    leaves(&mut server, &mut model, ADA);
    let lost = model.add_after(model.levels(MALLORY, json!({MALLORY: 50, ADA: 1})), &fork, &[]);
    model.add(message(FOUNDER, "Both"));
    let lagging = [model.add_after(message(FOUNDER, "Meanwhile"), &heard, &[]), lost];
    returns_after_a_handover((&mut server, &mut model), ADA, &lagging).unwrap();
    server.resync_on_one_peers_word(&model);
    let heads = model.heads();
    server.send(&mut model, member(ADA, ADA, "join")).unwrap();
    model.add_after(message(FOUNDER, "Welcome back"), &heads, &[]);
    let heads = model.heads();

    let leave = leaves(&mut server, &mut model, ADA);
    model.add_after(message(FOUNDER, "This crosses the leave"), &heads, &[]);

    let mut entries = model.current().into_values().map(|id| &model[&id].event);
    assert!(entries.any(
        |it| it.state_key() == Some(ADA) && it.membership() == model[&leave].event.membership()
    ));
}

/// Takes the `word` of `witness` on each supplied state that it may be asked about.
fn hear(witness: &str, server: &mut Server, model: &Model, word: impl Fn(&EventId) -> WholeState) {
    let (view, mut answers) = (server.view(), std::collections::HashMap::new());
    for event in view.events_with_supplied_state().unwrap() {
        let ours = server.whole(model, view.meta(event.index).unwrap().supplied_state.unwrap());
        let is_asked = view.may_tell_state(witness.try_into().unwrap(), &event).unwrap();
        answers.insert(event.id().to_owned(), if is_asked { word(event.id()) } else { ours });
    }
    server.compare(model, Trust::Vouched, |id| answers[id].clone());
}

/// The lie omits the founder, so the resident of the rejoin is not known to have been in the room.
#[test]
fn a_correction_reaches_an_earlier_participation_that_is_still_sealed() {
    let mut model = room();
    model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({ "join_rule": "invite" })));
    model.add(member(FOUNDER, ADA, "invite"));
    let parent = model.add(message(MALLORY, "Somebody is coming"));
    let mut lie = model[&parent].before.clone();
    lie.retain(|(_, key), _| key != FOUNDER);
    let mut server = ada_joins(&mut model);
    server.fetch_all(&model);
    server.supply_state_as(&model, &parent, &lie);
    let welcome = model.add(message(FOUNDER, "Welcome"));
    server.push(&model, &welcome);
    leaves(&mut server, &mut model, ADA);
    let invite = [model.add(member(FOUNDER, ADA, "invite"))];
    returns(&mut server, &mut model, &invite);
    server.resync(&model);
    let is_rejected = |server: &Server| {
        let view = server.view();
        view.meta(view.find(&welcome).unwrap().unwrap().index).unwrap().is_rejected()
    };
    assert!(is_rejected(&server));

    hear("hub", &mut server, &model, |id| model[id].before.clone());

    assert!(server.engine.status().seals.unconfirmed().next().is_some());
    assert!(!is_rejected(&server));
}

/// Bo speaks beside Ada's join, where she is only invited. Her stay ends under partial state, and she comes
/// back through `resident`. Whether she sees what he said, once the founder's server has confirmed her return.
fn is_seen_after_a_return_through(resident: &str) -> bool {
    const BO: &str = "@bo:far";
    let mut model = room();
    model.add(visibility("invited"));
    model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({ "join_rule": "invite" })));
    let [_, fork] = [BO, ADA].map(|user| model.add(member(FOUNDER, user, "invite")));
    let mut server = ada_joins(&mut model);
    let beside = [model.add_after(member(BO, BO, "join"), &[fork], &[])];
    let said = model.add_after(message(BO, "Hello"), &beside, &[]);
    server.push(&model, &said);
    server.fetch_all(&model);
    leaves(&mut server, &mut model, ADA);
    model.add(member(FOUNDER, "@cy:later", "invite"));
    model.add(member("@cy:later", "@cy:later", "join"));
    model.add(member(FOUNDER, ADA, "invite"));
    let back = model.add(member(ADA, ADA, "join"));
    let mut state = model[&back].before.clone();
    state.retain(|(kind, key), _| kind.to_string() != "m.room.member" || key == ADA);
    server.store_outliers(&model, model[&back].event.authorizers(model.oracle.version));
    let state = server.make_state(&model, &state);
    let members = Members::Omitted {
        servers_in_room: vec![owned_server_name!("hub")],
        unverified: [].into(),
        has_only_settings: false,
    };
    let (join, resident) = (model[&back].event.clone(), resident.try_into().unwrap());
    server.engine.join(join, resident, Vec::new(), state, members).unwrap();
    server.resync(&model);
    server.compare(&model, Trust::Vouched, |id| model[id].before.clone());

    let join = server.view().find(&back).unwrap().unwrap().index;
    server.engine.base.lift_seals_if_latest(server_name!("hub"), join).unwrap();
    server.resync(&model);

    assert!(server.engine.status().seals.unconfirmed().next().is_none());
    seen_by_ada(&server).contains(&said)
}

#[test]
fn a_message_whose_state_an_earlier_participation_guessed_is_shown_once_its_seal_is_lifted() {
    assert!(is_seen_after_a_return_through("hub"));

    let is_seen = is_seen_after_a_return_through("later");
    assert!(is_seen);
}

/// Mallory was a moderator when Ada joined, and has been banned since. Ada leaves, and comes back on a
/// fork of Mallory's, in which Bo was banned before she first joined. Asked about the state at that first
/// join, which lacks the topic, Mallory adds the ban. Gives a message of Bo's, and Ada's leave.
fn corrected_by_a_made_up_stay() -> (Server, Model, [OwnedEventId; 2]) {
    const BO: &str = "@bo:far";
    let mut model = room();
    model.add(member(BO, BO, "join"));
    model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({ "join_rule": "invite" })));
    let invite = [model.add(member(FOUNDER, ADA, "invite"))];
    let backdated = model.sign_after(member(MALLORY, BO, "ban"), &invite, &[]);
    let mut told = model.current();
    model.add(topic(FOUNDER, "Soldering"));
    let parent = model.add(message(FOUNDER, "Somebody is coming"));
    let mut server = ada_joins(&mut model);
    server.fetch_all(&model);
    server.supply_state_as(&model, &parent, &told);
    let hello = model.add(message(BO, "Hello"));
    let ban = model.add(member(FOUNDER, MALLORY, "ban"));
    [&hello, &ban].into_iter().for_each(|id| server.push(&model, id));
    let leave = leaves(&mut server, &mut model, ADA);
    let backdated = [model.adopt(backdated)];
    let join = model.add_after(member(ADA, ADA, "join"), &backdated, &[]);
    let state = server.make_state(&model, &model[&join].before);
    let (join, rogue) = (model[&join].event.clone(), owned_server_name!("rogue"));
    server.engine.join(join, rogue, vec![], state, Members::Included).unwrap();
    server.resync(&model);
    assert!(server.engine.status().seals.unconfirmed().next().is_some());
    told.extend(model.oracle.state_of(backdated));
    let word = |id: &EventId| if id == parent { told.clone() } else { model[id].before.clone() };
    hear("rogue", &mut server, &model, word);
    (server, model, [hello, leave])
}

#[test]
fn a_made_up_state_withdraws_no_message_that_is_sealed() {
    let (server, _, [hello, _]) = corrected_by_a_made_up_stay();

    assert!(server.shown(Display::Quiet).contains(&hello));
}

#[test]
fn a_made_up_state_withdraws_no_message_once_a_true_join_has_lifted_the_seal() {
    let (mut server, mut model, [hello, leave]) = corrected_by_a_made_up_stay();
    let made_up_join = [model.order.last().unwrap().clone()];
    let kick = model.add_after(member(MALLORY, ADA, "leave"), &made_up_join, &[]);
    server.push(&model, &kick);
    let invite = [model.add_after(member(FOUNDER, ADA, "invite"), &[leave], &[])];
    returns(&mut server, &mut model, &invite);
    server.resync(&model);
    assert!(server.shown(Display::Quiet).contains(&hello));

    server.compare(&model, Trust::Vouched, |id| model[id].before.clone());

    let is_shown = server.shown(Display::Quiet).contains(&hello);
    assert!(is_shown);
}

/// Ada's first stay ends under partial state, with a ban that Mallory has forged. She comes back through
/// a resident that lies about every state, also about those of that stay, until the truth is heard.
#[test]
fn every_true_message_of_an_earlier_participation_is_shown_after_a_return_through_a_liar() {
    const BO: &str = "@bo:far";
    for_seeds(150, |case| {
        let rng = &mut case.rng();
        let (mut model, _, membership, _) = after_mallory_has_left();
        let (membership, fork) = ([membership], [model.add(member(BO, BO, "join"))]);
        model.add(message(BO, "Before the join"));
        let mut server = ada_joins(&mut model);
        let (mut said, start) = (vec![says(&mut server, &mut model, ADA)], model.order.len());
        model.add_after(message(BO, "Beside the join"), &fork, &[]);
        for level in 0..3 {
            said.extend([BO, FOUNDER].map(|sender| model.add(message(sender, "Hello"))));
            model.add(model.levels(FOUNDER, json!({MALLORY: 50, BO: level})));
        }
        let heard = model.heads();
        model.add_after(member(MALLORY, ADA, "ban"), &heard, &membership);
        follow(&mut server, &model, start);
        let old = [model.order[rng.random_range(start..model.order.len() - 1)].clone()];
        let parent = [model.add_after(message(FOUNDER, "Meanwhile"), &heard, &[])];
        returns(&mut server, &mut model, &parent);
        model.add_after(message(BO, "On an old parent"), &old, &[]);
        let merge = model.add(message(FOUNDER, "Both"));
        server.push(&model, &merge);
        server.fetch_all(&model);
        while let Some(id) = server.engine.status().boundary_events.keys().choose(rng) {
            server.supply_state_as(&model, id, &falsified(&model, id, case.seed));
            server.fetch_all(&model);
        }
        if rng.random() {
            backfill(&mut server, &model, 2, rng);
        }

        server.store_outliers(&model, model.order.clone());
        server.engine.told().derive_supplied_states().unwrap();
        server.resync(&model);

        let (mut seen, visible) = (scroll_back(&mut server, &model, rng), seen_by_ada(&server));
        seen.retain(|id| visible.contains(id));
        let hidden = said.iter().filter(|id| !seen.contains(id)).map(|id| model.number(id));
        assert_eq!(Vec::from_iter(hidden), [0; 0]);
    });
}

/// Ada's first stay ends under partial state, and the resident of her second omits Bo. So his message is withdrawn by an
/// estimate, until backfill gives it a second row with its true state.
#[test]
fn an_estimate_for_a_messages_old_row_does_not_overrule_the_state_of_its_new_one() {
    const BO: &str = "@bo:far";
    let (mut model, _, membership, _) = after_mallory_has_left();
    model.add(member(BO, BO, "join"));
    model.add(message(FOUNDER, "Before the join"));
    let mut server = ada_joins(&mut model);
    let start = model.order.len();
    model.add(message(FOUNDER, "Welcome"));
    let said = model.add(message(BO, "Hello"));
    let heard = model.heads();
    model.add_after(member(MALLORY, ADA, "ban"), &heard, &[membership]);
    follow(&mut server, &model, start);
    let parent = [model.add_after(message(FOUNDER, "Meanwhile"), &heard, &[])];
    returns(&mut server, &mut model, &parent);
    server.fetch_all(&model);
    let mut lie = model[&parent[0]].before.clone();
    lie.retain(|(_, key), _| key != BO);
    server.supply_state_as(&model, &parent[0], &lie);
    assert!(!seen_by_ada(&server).contains(&said));

    let truth = full(server.make_state(&model, &model[&said].before));
    let (events, states) = (vec![parent[0].clone(), said.clone()], [(said.clone(), Some(truth))]);
    let history = History { events, states: states.into(), ..History::default() };
    server.engine.history().backfill(2, &history).unwrap();
    server.run();
    assert!(seen_by_ada(&server).contains(&said));

    server.engine.base.reauthorize_from(LogIndex::start_of(2));
    server.run();

    assert!(seen_by_ada(&server).contains(&said));
}

#[test]
fn the_state_is_interim_while_it_does_without_an_event_that_a_witness_has_listed() {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let listed = model.add(topic(FOUNDER, "Lathes"));

    server.engine.told().forgo(vec![model[&listed].event.hash()]);
    server.run();
    assert!(server.engine.status().is_interim());

    server.push(&model, &listed);
    assert!(server.engine.told().review_forgone().unwrap());
    assert!(!server.engine.status().is_interim());
}

#[test]
fn a_list_that_has_matched_one_state_decides_nothing_about_another_list_or_another_state() {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let state_of = |server: &Server| server.view().status().state.full().unwrap();
    let (view, old) = (server.view(), state_of(&server));
    let hashes = old.entries(&view, wade_graph::Prefix::ALL).map(|entry| entry.unwrap().hash);
    let list = std::collections::BTreeSet::from_iter(hashes);
    let mut other = list.clone();
    other.pop_first();
    other.insert(wade_graph::EventHash([7; 32]));
    let news = model.add(topic(FOUNDER, "Another"));
    server.push(&model, &news);
    let (view, new) = (server.view(), state_of(&server));

    let asked = [(old, &other), (old, &list), (old, &list), (old, &other), (new, &list)];
    let answers = asked.map(|(state, it)| view.is_same(state, &crate::StateIds::Whole(it.clone())));
    assert_eq!(answers.map(Result::unwrap), [false, true, true, false, false]);
}

/// It may have lost its disk, and then has no state but the one that we have told it.
#[test]
fn a_server_that_has_joined_afresh_through_us_counts_as_later_until_the_state_is_checked() {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    server.resync_on_one_peers_word(&model);
    let is_later =
        |server: &Server| server.view().came_after_our_join(server_name!("rogue")).unwrap();
    assert!(!is_later(&server));

    let join = model.add(member(MALLORY, MALLORY, "join"));
    server.engine.admit(model[&join].event.clone()).unwrap();
    server.run();
    server.restart();

    assert!(is_later(&server));
    for &event in server.engine.status().unchecked.keys() {
        server.engine.told().mark_checked(event);
    }
    server.run();
    assert!(!is_later(&server));
}
