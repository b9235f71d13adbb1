use std::collections::BTreeSet;

use ruma::{OwnedServerName, RoomVersionId, events::TimelineEventType};
use serde_json::Value;
use wade_lab_room::{Fate, Form, Room, RoomSpec, SpecError, Standing};

use crate::{lines, oracle::Oracle, small_room};

const VERSIONS: [RoomVersionId; 3] = [RoomVersionId::V10, RoomVersionId::V11, RoomVersionId::V12];

fn names(count: usize) -> Vec<OwnedServerName> {
    (0..count).map(|n| format!("server{n}.example").try_into().unwrap()).collect()
}

fn graveyard(seed: u64, version: RoomVersionId) -> Room {
    let spec = small_room(seed, version, names(12)).graveyard();
    Room::generate(RoomSpec { rotated_share: 0.5, ..spec }).unwrap()
}

fn import(room: &Room, form: Form) -> Oracle {
    let mut oracle = Oracle::new(room);
    lines(room, form).iter().for_each(|line| drop(oracle.take(line)));
    oracle
}

#[test]
fn every_event_is_valid_and_finds_the_state_that_resolution_gives() {
    for (seed, version) in (1..).zip(VERSIONS) {
        let room = graveyard(seed, version);
        let mut oracle = Oracle::new(&room);
        for line in lines(&room, Form::Whole) {
            let id = oracle.take(&line);
            let event = &oracle.events[&id];
            assert!(event.prev_events.iter().all(|parent| oracle.events.contains_key(parent)));
            let cited = BTreeSet::from_iter(event.auth_events.clone());
            assert_eq!(cited, oracle.due_auth_events(&id));
            if let Some(state) = room.state_after(&id) {
                assert_eq!(BTreeSet::from_iter(state), oracle.state_after(&id));
            }
        }
        assert!(oracle.conflicts > 200, "only {} merges had a conflict", oracle.conflicts);
        assert_eq!(oracle.heads, BTreeSet::from_iter(room.heads()));
        assert_eq!(oracle.current_state(), room.state());
    }
}

#[test]
fn the_least_busy_server_can_be_given_an_admin() {
    for seed in 1..5 {
        let spec = small_room(seed, RoomVersionId::V12, names(12));
        let room = Room::generate(RoomSpec { admin_on: Some(11), ..spec }).unwrap();
        assert!(!room.servers()[11].admins.is_empty());
        assert_eq!(import(&room, Form::Whole).current_state(), room.state());
    }
}

#[test]
fn the_short_form_ends_in_the_same_heads_and_state_without_the_old_messages() {
    for (seed, version) in (4..).zip(VERSIONS) {
        let room = graveyard(seed, version);
        let mut oracle = import(&room, Form::Short);
        assert_eq!(oracle.events.len(), room.spec().state_events + room.spec().recent_messages);
        assert_eq!(oracle.heads, BTreeSet::from_iter(room.heads()));
        assert_eq!(oracle.current_state(), room.state());

        let whole = BTreeSet::from_iter(lines(&room, Form::Whole));
        assert_eq!(whole.len(), room.spec().state_events + room.spec().history_messages);
        assert!(lines(&room, Form::Short).iter().all(|line| whole.contains(line)));
    }
}

#[test]
fn the_room_has_exactly_the_members_and_events_asked_for() {
    let room = graveyard(7, RoomVersionId::V12);
    let (spec, mut oracle) = (room.spec(), import(&room, Form::Short));
    let state = oracle.current_state();
    let chain = oracle.with_auth_chain(state.iter().map(|entry| &entry.event_id));
    assert_eq!(chain.len(), spec.state_events);
    let is_levels = |id: &_| oracle.events[id].kind == TimelineEventType::RoomPowerLevels;
    assert_eq!(chain.into_iter().filter(is_levels).count(), 1 + spec.power_level_edits);

    let with = |membership: &str| -> BTreeSet<_> {
        let content = |id| serde_json::from_str::<Value>(oracle.events[id].content.get()).unwrap();
        let entries = state.iter().filter(|it| content(&it.event_id)["membership"] == membership);
        entries.map(|entry| entry.state_key.as_str()).collect()
    };
    let members = room.servers().iter().flat_map(|server| &server.members);
    assert_eq!(with("join"), members.map(|user| user.as_str()).collect());
    assert_eq!(with("join").len(), spec.members);
    assert!(!with("leave").is_empty() && !with("ban").is_empty());
    assert!(room.servers().iter().all(|server| !server.members.is_empty()));
}

#[test]
fn a_seed_decides_every_byte() {
    let file = |seed| lines(&graveyard(seed, RoomVersionId::V12), Form::Whole);
    assert_eq!(file(1), file(1));
    assert_ne!(file(1), file(2));
}

/// Models of the full-size peak give a median of 7 heads or more, and an event cites all it sees.
#[test]
fn the_graph_is_a_line_when_quiet_and_as_wide_as_modelled_at_the_peak() {
    let median_parents = |messages_per_s| {
        let spec = small_room(1, RoomVersionId::V12, names(2400));
        let spec = RoomSpec { members: 2400, state_events: 2500, messages_per_s, ..spec };
        let file = lines(&Room::generate(spec).unwrap(), Form::Short);
        let parents = |line: &String| {
            serde_json::from_str::<Value>(line).unwrap()["prev_events"].as_array().unwrap().len()
        };
        let mut counts: Vec<_> = file.iter().rev().take(400).map(parents).collect();
        *counts.select_nth_unstable(200).1
    };
    assert_eq!(median_parents(1.0), 1);
    assert!(median_parents(300.0) >= 7);
}

#[test]
fn the_dead_have_fallen_silent_and_retired_keys_signed_only_older_events() {
    let room = graveyard(8, RoomVersionId::V11);
    let fates = |fate| room.servers().iter().filter(|server| server.fate == fate).count();
    assert_eq!([Fate::Alive, Fate::Refusing, Fate::Silent].map(fates), [8, 2, 2]);

    let mut retired = 0;
    for (age, line) in lines(&room, Form::Whole).iter().rev().enumerate() {
        let event: Value = serde_json::from_str(line).unwrap();
        let (name, keys) = event["signatures"].as_object().unwrap().iter().next().unwrap();
        let server = room.server(name.as_str().try_into().unwrap()).unwrap();
        assert!(server.fate == Fate::Alive || age >= room.spec().recent_messages);
        if let Some((key, expired_ts)) = &server.retired_key {
            let is_older = event["origin_server_ts"].as_u64().unwrap() < *expired_ts;
            assert_eq!(keys.get(key.id().as_str()).is_some(), is_older);
            retired += usize::from(is_older);
        }
    }
    assert!(retired > 0);
}

#[test]
fn the_least_room_can_be_made_and_a_lesser_one_is_refused() {
    let least = RoomSpec {
        members: 1,
        state_events: 8,
        power_level_edits: 0,
        other_state: 0,
        history_messages: 1,
        recent_messages: 1,
        ..RoomSpec::riverbend(1, names(1))
    };
    let room = Room::generate(least.clone()).unwrap();
    assert_eq!(import(&room, Form::Whole).current_state(), room.state());

    let lesser = Room::generate(RoomSpec { members: 2, ..least });
    assert!(matches!(lesser, Err(SpecError::TooFewStateEvents(9))));
}

/// No key is valid for an event of the future, so nobody could join a room that ended there.
#[test]
fn a_long_history_begins_earlier_and_ends_no_later() {
    let end_s = |history_messages| {
        let spec = small_room(1, RoomVersionId::V12, names(12));
        let room = Room::generate(RoomSpec { history_messages, propagation_ms: 150, ..spec });
        let last = lines(&room.unwrap(), Form::Short).pop().unwrap();
        serde_json::from_str::<Value>(&last).unwrap()["origin_server_ts"].as_u64().unwrap() / 1000
    };
    assert!(end_s(20_000).abs_diff(end_s(2_000)) < 3600);
}

#[test]
fn a_room_that_was_closed_and_opened_on_a_wide_graph_is_valid_too() {
    let rooms: [(_, &[&str]); 3] = [
        (RoomVersionId::V10, &["invite", "public"]),
        (RoomVersionId::V11, &["knock", "public", "restricted"]),
        (RoomVersionId::V12, &["invite"]),
    ];
    for (version, join_rules) in rooms {
        let outsider = |name: &str, standing| (name.try_into().unwrap(), standing);
        let room = Room::generate(RoomSpec {
            join_rules: join_rules.iter().map(ToString::to_string).collect(),
            outsiders: vec![
                outsider("@guest:elsewhere", Standing::Invited),
                outsider("@pest:elsewhere", Standing::Banned),
            ],
            ..small_room(7, version, names(12))
        });
        let room = room.unwrap();
        assert_eq!(import(&room, Form::Whole).current_state(), room.state());
        assert_eq!(room.state().iter().filter(|it| it.state_key.ends_with("elsewhere")).count(), 2);
    }
}
