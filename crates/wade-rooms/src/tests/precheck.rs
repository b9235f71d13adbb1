//! A resync's events fare alike whether or not they are authorized before the writer gets them.

use std::sync::atomic::{AtomicUsize, Ordering};

use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom, SliceRandom},
};
use ruma::OwnedEventId;
use serde_json::json;
use wade_graph::{Citations, OwnMembership, PackedPdu, RoomVersion, Verified, VerifiedMembership};

use super::{
    cases::for_seeds,
    latecomers::{ada_joins, follow},
    model::{FOUNDER, Model, draft, identity, member, message},
    oracle::{Oracle, Rules},
    server::Server,
};
use crate::{AllowedStandpoints, Display, MemberBatch, Precheck, Prechecked};

const BO: &str = "@bo:far";
const CY: &str = "@cy:near";

/// Gives how many of the events stayed packed.
fn store(server: &mut Server, model: &Model, ids: &[OwnedEventId]) -> usize {
    let view = server.view();
    let standpoints = AllowedStandpoints::default();
    let mut precheck = Precheck::new(&view, &standpoints);
    let events = ids.iter().map(|id| &model[id].event);
    let events =
        Vec::from_iter(events.map(|it| precheck.of(it.clone(), Some(PackedPdu::of(it))).unwrap()));
    let packed = events.iter().filter(|it| Prechecked::is_packed(it)).count();
    let early = server.engine.judge().store_listed(events, Vec::new(), &mut MemberBatch::default());
    assert!(early.unwrap().is_empty());
    server.run();
    packed
}

#[test]
fn packed_members_come_back_whole_and_what_fails_or_cites_a_failure_is_rejected() {
    for version in [RoomVersion::V10, RoomVersion::V12] {
        let mut model = Model::new(version, 1);
        let join = model.add(member(BO, BO, "join"));
        let invite = model.add(member(BO, CY, "invite"));
        let accepted = model.add(member(CY, CY, "join"));
        let usurped = [model.add(member(BO, CY, "ban"))];
        let unban = model.add_after(member(FOUNDER, CY, "leave"), &usurped, &usurped);
        model.add(message(FOUNDER, "Hello"));
        let mut server = ada_joins(&mut model);
        server.run();
        let ids = [join, invite, accepted, usurped[0].clone(), unban];

        // Each comes twice in one turn, and once more in the next.
        assert_eq!(store(&mut server, &model, &[ids.clone(), ids.clone()].concat()), 6);
        let numbers = ids.each_ref().map(|id| server.view().find(id).unwrap().unwrap().index);
        store(&mut server, &model, &ids);
        server.restart();

        let view = server.view();
        for (nth, id) in ids.iter().enumerate() {
            let event = view.find(id).unwrap().unwrap();
            assert_eq!(event.index.0, numbers[0].0 + nth as u32);
            assert_eq!(event.json().get(), model[id].event.json().get());
            let cited = view.hashes(event.auth.clone()).unwrap();
            assert!(cited.iter().map(|it| it.event_id()).eq(event.authorizers(version)));
            assert_eq!(view.meta(event.index).unwrap().is_rejected(), nth >= 3, "{nth}");
        }
    }
}

#[test]
fn a_message_that_waits_for_its_senders_join_is_shown_when_that_comes_packed() {
    let mut model = Model::new(RoomVersion::V11, 1);
    let join = model.add(member(BO, BO, "join"));
    model.add(message(FOUNDER, "Hello"));
    let mut server = ada_joins(&mut model);
    let said = model.add(message(BO, "Welcome"));
    server.push(&model, &said);
    assert!(!server.shown(Display::Live).contains(&said));

    assert_eq!(store(&mut server, &model, &[join]), 1);

    assert!(server.shown(Display::Live).contains(&said));
}

/// Without parsing, if its packing allows that.
#[expect(clippy::disallowed_methods, reason = "it comes from no peer")]
fn by_the_short_way(version: RoomVersion, event: &Verified) -> Option<VerifiedMembership> {
    let own = OwnMembership::read(version, event.room_id(), PackedPdu::of(event)).ok()?;
    let key = |server: &_, _: &_, _| Some(identity(server).verify_key());
    OwnMembership::verify_each(vec![own], key).remove(0).ok()
}

#[test]
fn a_join_or_leave_that_is_not_parsed_is_allowed_exactly_if_the_rules_allow_it() {
    const USERS: [&str; 5] = [FOUNDER, "@di:hub", BO, CY, "@ed:near"];
    let unparsed = AtomicUsize::new(0);
    for_seeds(40, |case| {
        let random = &mut case.rng();
        let version = *RoomVersion::ALL.choose(random).unwrap();
        let is_open = json!({"m.federate": case.seed % 4 != 0});
        let mut model = Model::created(Oracle::new(version, Rules::Ruma), 1, is_open);
        let stored_join = model.add(member(FOUNDER, FOUNDER, "join"));
        let mut settings =
            vec![model.order[0].clone(), model.add(model.levels(FOUNDER, json!({})))];
        for rule in ["invite", "knock", "restricted", "public"] {
            let rules = json!({"join_rule": rule});
            settings.push(model.add(draft(FOUNDER, "m.room.join_rules", Some(""), rules)));
        }
        let mut known = Vec::from_iter(model.order.iter().map(|id| model[id].event.clone()));
        let mut server = Server::founding(&case.store, "hub", &model);
        follow(&mut server, &model, 1);
        let (view, standpoints) = (server.view(), AllowedStandpoints::default());
        let (mut short, mut long) =
            (Precheck::new(&view, &standpoints), Precheck::new(&view, &standpoints));

        for (nth, mut random) in case.steps(400).enumerate() {
            let user = *USERS.choose(&mut random).unwrap();
            let draft = match random.random_range(0..12) {
                0 => member(FOUNDER, user, "ban"),
                1 => member(FOUNDER, user, "invite"),
                2 => member(user, user, "knock"),
                3..6 => member(user, user, "leave"),
                _ => member(user, user, "join"),
            };
            // Mostly what it ought to cite, and sometimes a member event of anybody's.
            let mut cited = settings[usize::from(version == RoomVersion::V12)..2].to_vec();
            let is_join = draft.content["membership"].as_str() == Some("join");
            cited.extend(settings[2..].choose(&mut random).filter(|_| is_join).cloned());
            let latest = || known.iter().rev().take(10);
            let own = latest().find(|it| it.state_key() == Some(user)).filter(|_| random.random());
            let any = latest().take(2).choose(&mut random).filter(|_| random.random_ratio(1, 4));
            cited.extend(own.into_iter().chain(any).map(|it| it.id().to_owned()));
            cited.extend(random.random_ratio(1, 6).then(|| stored_join.clone()));
            cited.shuffle(&mut random);
            let citations = Citations {
                prev_events: vec![settings[..2].choose(&mut random).unwrap().clone()],
                auth_events: cited,
                depth: nth as u64,
                origin_server_ts: known[0].origin_server_ts(),
            };
            let signer = identity(draft.sender.server_name());
            let event = draft.sign(version, Some(view.id()), &citations, &signer).unwrap();

            let expected = long.of(event.clone(), Some(PackedPdu::of(&event))).unwrap();
            let outcome = match by_the_short_way(version, &event) {
                Some(own) => short.of_own(own).inspect(|it| {
                    unparsed.fetch_add(it.is_packed().into(), Ordering::Relaxed);
                }),
                None => short.of(event.clone(), Some(PackedPdu::of(&event))),
            };
            assert_eq!(outcome.unwrap().is_packed(), expected.is_packed(), "{event:?}");
            known.push(event);
        }
    });
    assert!(unparsed.into_inner() > 100);
}
