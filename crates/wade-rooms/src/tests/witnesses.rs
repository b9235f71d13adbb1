//! No peer is trusted alone (ruling 9): one honest server among those asked is enough.

use rand::{RngExt, SeedableRng, rngs::StdRng};
use ruma::EventId;
use serde_json::json;
use wade_graph::{RoomVersion, Trust};
use wade_store::{Limits, Store, StreamPosition};

use super::{
    cases::for_seeds,
    model::{FOUNDER, Model, draft, member, message, topic},
    oracle::{WholeState, key_of},
    partial::ragged_join,
    random,
    server::Server,
};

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
