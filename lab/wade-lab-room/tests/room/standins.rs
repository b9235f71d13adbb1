use std::collections::{BTreeSet, HashMap};

use http::StatusCode;
use ruma::{OwnedEventId, RoomVersionId, events::StateEventType, signatures};
use serde_json::{Value, json, value::to_raw_value};
use wade_lab_check::history::{Id, Record};
use wade_lab_room::{Call, CallError, Caller, Fate, Key, Layout, StandIns, Tally};

use crate::{
    newcomer::{Newcomer, Signed, object, ok},
    oracle::Oracle,
    world::{BUSY, World, chat, until},
};

pub(crate) fn ids(oracle: &Oracle, pdus: &Value) -> BTreeSet<OwnedEventId> {
    pdus.as_array().unwrap().iter().map(|pdu| oracle.id_of(&pdu.to_string())).collect()
}

fn descends(oracle: &Oracle, event: &OwnedEventId, ancestor: &OwnedEventId) -> bool {
    let (mut seen, mut unread) = (BTreeSet::new(), vec![event]);
    while let Some(id) = unread.pop() {
        unread.extend(oracle.events[id].prev_events.iter().filter(|&parent| seen.insert(parent)));
    }
    seen.contains(ancestor)
}

pub(crate) fn power_levels(stand_ins: &StandIns) -> OwnedEventId {
    let mut state = stand_ins.state().into_iter();
    state.find(|entry| entry.event_type == StateEventType::RoomPowerLevels).unwrap().event_id
}

#[tokio::test]
async fn shards_make_valid_traffic_and_end_in_the_resolved_state() {
    for version in [RoomVersionId::V10, RoomVersionId::V12] {
        let world = World::new(version);
        let layout = world.layout(2);
        let shards = [0, 1].map(|shard| world.start(&layout, shard));
        chat(&shards.each_ref(), 60).await;

        let mut oracle = world.oracle();
        world.replay(&mut oracle);
        for shard in &shards {
            assert_eq!(BTreeSet::from_iter(shard.heads()), oracle.heads);
            assert_eq!(shard.state(), oracle.current_state());
            let Tally { published, accepted, .. } = shard.tally();
            assert_eq!(shard.tally(), Tally { published, accepted, ..Tally::default() });
        }
        assert_ne!(oracle.current_state(), world.room.state());

        let by_short: HashMap<_, _> =
            oracle.events.keys().map(|id| (Id::of(id.as_str()), id)).collect();
        let mut last_from = HashMap::new();
        for record in world.records() {
            if let Record::Publish(publish) = record
                && let Some(last) = last_from.insert(publish.server, by_short[&publish.event])
            {
                assert!(descends(&oracle, by_short[&publish.event], last));
            }
        }
    }
}

#[tokio::test]
async fn a_server_that_was_down_gets_everything_once_it_is_back() {
    let world = World::new(RoomVersionId::V11);
    // Each half has a layout of its own, and so takes the other for real servers.
    let halves = world.layout(2).shards.into_iter();
    let halves: Vec<_> =
        halves.map(|half| Layout { shards: vec![half], ..world.layout(1) }).collect();
    let speakers = world.start(&halves[0], 0);
    speakers.set_traffic(BUSY);
    until(|| speakers.tally().published > 60 && speakers.tally().retries > 0).await;

    let listeners = world.start(&halves[1], 0);
    chat(&[&speakers], 0).await;
    assert_eq!(listeners.state(), speakers.state());

    let (mut published, mut pushed, mut delivered) = (BTreeSet::new(), Vec::new(), Vec::new());
    for record in world.records() {
        match record {
            Record::Publish(it) => drop(published.insert(it.event)),
            Record::Push(it) => {
                pushed.extend(it.acknowledged.iter().map(|&id| (it.to.clone(), id)))
            }
            Record::Delivery(it) => {
                delivered.extend(it.events.iter().map(|&id| (it.to.clone(), id)))
            }
            _ => {}
        }
    }
    let living = world.servers(Fate::Alive).into_iter();
    let owed: BTreeSet<_> = (living.filter(|name| halves[1].shards[0].contains_key(name)))
        .flat_map(|name| published.iter().map(move |&id| (name.to_string(), id)))
        .collect();
    assert_eq!(BTreeSet::from_iter(pushed), owed);
    assert_eq!(BTreeSet::from_iter(delivered), owed);
}

#[tokio::test]
async fn a_newcomer_joins_with_partial_state_is_heard_and_gets_what_follows_its_join() {
    let world = World::new(RoomVersionId::V12);
    let (stand_ins, newcomer) = (world.start(&world.layout(1), 0), Newcomer::start(&world).await);
    let [resident, other, ..] = &world.servers(Fate::Alive)[..] else { unreachable!() };
    stand_ins.set_traffic(BUSY);
    until(|| stand_ins.tally().published > 30).await;

    let (join, partial) = newcomer.join(resident, "omit_members=true").await;
    let first = newcomer.message(&join, &join, &power_levels(&stand_ins));
    let second = newcomer.message(&join, &first, &power_levels(&stand_ins));
    assert_eq!(newcomer.send(other, &second).await, json!({}));
    assert_eq!(stand_ins.tally().waiting, 1);
    assert_eq!(newcomer.send(resident, &first).await, json!({}));
    until(|| !stand_ins.heads().contains(&second.id)).await;
    chat(&[&stand_ins], 30).await;

    let mut oracle = world.oracle();
    newcomer.introduce_to(&mut oracle);
    world.replay(&mut oracle);
    assert!(oracle.heads.iter().any(|head| descends(&oracle, head, &second.id)));
    let from_others = |id: &&_| oracle.events[*id].sender.server_name() != newcomer.caller.name;
    let owed =
        oracle.events.keys().filter(from_others).filter(|id| descends(&oracle, id, &join.id));
    assert_eq!(ids(&oracle, &json!(*newcomer.inbox.lock())), owed.cloned().collect());

    let full = oracle.state_before(&join.id);
    let is_member = |id: &&OwnedEventId| oracle.events[*id].kind.to_string() == "m.room.member";
    let state = ids(&oracle, &partial["state"]);
    assert_eq!(state, full.iter().filter(|id| !is_member(id)).cloned().collect());
    let held = &state | &ids(&oracle, &partial["auth_chain"]);
    assert_eq!(held, oracle.with_auth_chain(&state).into_iter().collect());
    assert_eq!(partial["servers_in_room"].as_array().unwrap().len(), world.room.servers().len());

    let at_join = format!("?event_id={}", join.id);
    let listed = newcomer.get(other, "state_ids", &at_join).await;
    assert_eq!(
        serde_json::from_value::<BTreeSet<_>>(listed["pdu_ids"].clone()).ok(),
        Some(full.clone())
    );
    let served = newcomer.get(other, "state", &at_join).await;
    assert_eq!(ids(&oracle, &served["pdus"]), full);
    let held = &full | &ids(&oracle, &served["auth_chain"]);
    assert_eq!(held, oracle.with_auth_chain(&full).into_iter().collect());
}

#[tokio::test]
async fn the_state_that_is_served_is_resolved_where_changes_race_or_a_clock_is_slow() {
    for version in [RoomVersionId::V10, RoomVersionId::V12] {
        let world = World::new(version);
        let (stand_ins, newcomer) =
            (world.start(&world.layout(1), 0), Newcomer::start(&world).await);
        let resident = &world.servers(Fate::Alive)[0];
        let (join, _) = newcomer.join(resident, "omit_members=true").await;
        let (ada, joined_at) = (&join.pdu["sender"], &join.pdu["origin_server_ts"]);
        let rest = format!("/{}?ver={}", ada.as_str().unwrap(), world.room.spec().version);
        let rename = async |clock_error_ms: i64| {
            let mut pdu = newcomer.get(resident, "make_join", &rest).await["event"].take();
            pdu["content"]["displayname"] = json!(clock_error_ms.to_string());
            pdu["origin_server_ts"] = json!(joined_at.as_i64().unwrap() + clock_error_ms);
            chat(&[&stand_ins], 10).await;
            newcomer.sign(pdu)
        };
        for event in [rename(-60_000).await, rename(2).await, rename(1).await] {
            assert_eq!(newcomer.send(resident, &event).await, json!({}));
            chat(&[&stand_ins], 10).await;
        }

        let mut oracle = world.oracle();
        newcomer.introduce_to(&mut oracle);
        world.replay(&mut oracle);
        let since = oracle.events.keys().filter(|id| descends(&oracle, id, &join.id));
        for id in Vec::from_iter(since.cloned()) {
            let mut listed = newcomer.get(resident, "state_ids", &format!("?event_id={id}")).await;
            let listed: BTreeSet<_> = serde_json::from_value(listed["pdu_ids"].take()).unwrap();
            assert_eq!(listed, oracle.state_before(&id));
        }
    }
}

#[tokio::test]
async fn a_join_from_before_the_room_was_closed_is_undone_by_a_branch_that_has_neither() {
    for version in [RoomVersionId::V10, RoomVersionId::V12] {
        let world = World::new(version);
        let (_stand_ins, newcomer) =
            (world.start(&world.layout(1), 0), Newcomer::start(&world).await);
        let mut living = world.room.servers().iter().filter(|server| server.fate == Fate::Alive);
        let home = living.find(|server| !server.admins.is_empty()).unwrap();
        let (resident, admin) = (&home.name, &home.admins[0]);
        let (join, _) = newcomer.join(resident, "omit_members=true").await;

        let rest = format!("/@ada:{}?ver={}", newcomer.caller.name, world.room.spec().version);
        let template = newcomer.get(resident, "make_join", &rest).await["event"].take();
        let mut auth = world.room.state();
        auth.retain(|entry| match entry.event_type {
            StateEventType::RoomCreate => world.room.spec().version == RoomVersionId::V10,
            StateEventType::RoomPowerLevels => true,
            _ => entry.state_key == admin.as_str(),
        });
        let admins_key = Caller { name: resident.clone(), key: home.key.clone() };
        let set = async |kind: &str, content: Value, parents: Value| {
            let mut pdu = template.clone();
            pdu["auth_events"] = auth.iter().map(|entry| json!(entry.event_id)).collect();
            (pdu["type"], pdu["state_key"], pdu["sender"]) = (json!(kind), json!(""), json!(admin));
            (pdu["content"], pdu["prev_events"]) = (content, parents);
            let event = newcomer.sign_as(&admins_key, pdu);
            assert_eq!(newcomer.send(resident, &event).await, json!({}));
            event
        };
        let closed =
            set("m.room.join_rules", json!({ "join_rule": "invite" }), json!([join.id])).await;
        let beside = set("m.room.topic", json!({}), join.pdu["prev_events"].clone()).await;
        let merge = set("m.room.name", json!({}), json!([closed.id, beside.id])).await;

        let mut oracle = world.oracle();
        newcomer.introduce_to(&mut oracle);
        for event in [&join, &closed, &beside, &merge] {
            oracle.take(&event.pdu.to_string());
        }
        assert!(!oracle.state_before(&merge.id).contains(&join.id));
        for Signed { id, .. } in [closed, beside, merge] {
            let mut listed = newcomer.get(resident, "state_ids", &format!("?event_id={id}")).await;
            let listed: BTreeSet<_> = serde_json::from_value(listed["pdu_ids"].take()).unwrap();
            assert_eq!(listed, oracle.state_before(&id));
        }
    }
}

#[tokio::test]
async fn an_admin_who_has_left_for_a_forgery_stays_out() {
    let world = World::new(RoomVersionId::V12);
    let stand_ins = world.start(&world.layout(1), 0);
    let mut living = world.room.servers().iter().filter(|server| server.fate == Fate::Alive);
    let admin = living.find_map(|server| server.admins.last()).unwrap();
    let _conspiracy = stand_ins.conspire(admin).unwrap();
    let membership = || stand_ins.state().into_iter().find(|it| it.state_key == admin.as_str());
    let leave = membership();

    chat(&[&stand_ins], 400).await;

    assert_eq!(membership(), leave);
}

#[tokio::test]
async fn history_is_served_to_members_only() {
    let world = World::new(RoomVersionId::V10);
    let (_stand_ins, newcomer) = (world.start(&world.layout(1), 0), Newcomer::start(&world).await);
    let (resident, head) = (&world.servers(Fate::Alive)[0], &world.room.heads()[0]);
    let uri = format!("/_matrix/federation/v1/event/{head}");
    assert_eq!(newcomer.ask(resident, Call::get(&uri)).await.unwrap().0, StatusCode::FORBIDDEN);

    let (join, answer) = newcomer.join(resident, "").await;
    let mut oracle = world.oracle();
    newcomer.introduce_to(&mut oracle);
    world.replay(&mut oracle);
    assert_eq!(ids(&oracle, &answer["state"]), oracle.state_before(&join.id));
    let event = ok(newcomer.ask(resident, Call::get(&uri)).await);
    assert_eq!(ids(&oracle, &event["pdus"]), [head.clone()].into());

    let chain = newcomer.get(resident, "event_auth", &format!("/{head}")).await;
    let due = oracle.with_auth_chain(&oracle.events[head].auth_events);
    assert_eq!(ids(&oracle, &chain["auth_chain"]), due.into_iter().collect());

    let page = newcomer.get(resident, "backfill", &format!("?v={}&limit=21", join.id)).await;
    let mut page = ids(&oracle, &page["pdus"]);
    assert!(page.remove(&join.id) && page.len() == 20);
    assert!(page.iter().all(|id| descends(&oracle, &join.id, id)));

    let gap = object(json!({ "earliest_events": [], "latest_events": [join.id], "limit": 20 }));
    let (uri, gap) = (newcomer.uri("get_missing_events", ""), to_raw_value(&gap).unwrap());
    let missing = ok(newcomer.ask(resident, Call::post(&uri, &gap)).await);
    assert_eq!(ids(&oracle, &missing["events"]), page);
}

#[tokio::test]
async fn forged_requests_and_events_and_unauthorized_events_are_refused() {
    let world = World::new(RoomVersionId::V12);
    let (stand_ins, newcomer) = (world.start(&world.layout(1), 0), Newcomer::start(&world).await);
    let resident = &world.servers(Fate::Alive)[0];
    let (join, _) = newcomer.join(resident, "omit_members=true").await;
    let state = stand_ins.state();

    let impostor =
        Caller { key: Key::current(2, &newcomer.caller.name), ..newcomer.caller.clone() };
    let uri = format!("/_matrix/federation/v1/event/{}", join.id);
    let answer = newcomer.client.call(&impostor, resident, Call::get(&uri)).await.unwrap();
    assert_eq!(answer.status(), StatusCode::UNAUTHORIZED);

    let mut message = newcomer.message(&join, &join, &power_levels(&stand_ins));
    let mut topic = message.pdu.clone();
    (topic["type"], topic["state_key"]) = (json!("m.room.topic"), json!(""));
    assert!(newcomer.send(resident, &newcomer.sign(topic)).await["error"].is_string());
    message.pdu["signatures"] = join.pdu["signatures"].clone();
    assert!(newcomer.send(resident, &message).await["error"].is_string());

    let Tally { unauthenticated, invalid, rejected, .. } = stand_ins.tally();
    assert_eq!([unauthenticated, invalid, rejected], [1, 1, 1]);
    assert_eq!((stand_ins.heads(), stand_ins.state()), (vec![join.id], state));
}

#[tokio::test]
async fn the_dead_do_not_answer_and_a_notary_has_their_keys() {
    let world = World::new(RoomVersionId::V12);
    let (_stand_ins, newcomer) = (world.start(&world.layout(1), 0), Newcomer::start(&world).await);
    let own_keys = Call::get("/_matrix/key/v2/server");
    let refused = newcomer.ask(&world.servers(Fate::Refusing)[0], own_keys).await;
    assert!(matches!(refused, Err(CallError::Connect(_))));

    let everybody: HashMap<_, _> =
        world.room.spec().servers.iter().map(|it| (it, json!({}))).collect();
    let query = to_raw_value(&object(json!({ "server_keys": everybody }))).unwrap();
    let (notary, silent) = (&world.servers(Fate::Alive)[1], &world.servers(Fate::Silent)[0]);
    let answer = tokio::select! {
        answer = newcomer.ask(notary, Call::post("/_matrix/key/v2/query", &query)) => ok(answer),
        answer = newcomer.ask(silent, own_keys) => panic!("a silent server said {answer:?}"),
    };

    let keys = Oracle::new(&world.room).keys;
    let documents = answer["server_keys"].as_array().unwrap();
    assert_eq!(documents.len(), everybody.len());
    for document in documents {
        let name = document["server_name"].as_str().unwrap();
        signatures::verify_json(&keys, &object(document.clone())).unwrap();
        assert!(
            [name, notary.as_str()].iter().all(|signer| document["signatures"][signer].is_object())
        );
        for (id, key) in &keys[name] {
            let listed = document["verify_keys"].get(id).or(document["old_verify_keys"].get(id));
            assert_eq!(listed.unwrap()["key"], json!(key));
        }
    }
}
