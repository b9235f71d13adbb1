//! One event, from its bytes to its verdict. The input is the event's JSON.

#![no_main]

use std::sync::{Arc, LazyLock};

use ruma::{
    CanonicalJsonObject, MilliSecondsSinceUnixEpoch, owned_server_name, room_id, server_name,
    signatures::add_content_hash_to_event, user_id,
};
use serde_json::{Value, json, value::RawValue};
use wade_graph::{
    AuthEvents, Citations, Draft, Event, EventIndex, HistoryVisibility, Identity, PackedPdu, Pdu,
    RoomVersion, ServerAcl, Unverified,
    escaping::{RESERVED, escape},
};

static HUB: LazyLock<Identity> =
    LazyLock::new(|| Identity::from_seed(owned_server_name!("hub"), "1".into(), &[1; 32]));

/// The state of a room, against which the event is authorized.
static STATE: LazyLock<Vec<Pdu>> = LazyLock::new(|| {
    let users = json!({ "@ada:hub": 100, "@bo:hub": 50 });
    vec![
        signed("m.room.create", "", json!({ "creator": "@ada:hub", "room_version": "11" })),
        signed("m.room.member", "@ada:hub", json!({ "membership": "join" })),
        signed("m.room.member", "@bo:hub", json!({ "membership": "join" })),
        signed("m.room.power_levels", "", json!({ "users": users, "events": { "x": 60 } })),
        signed("m.room.join_rules", "", json!({ "join_rule": "knock_restricted" })),
        signed("m.room.third_party_invite", "t", json!({ "public_key": "A".repeat(43) })),
    ]
});

libfuzzer_sys::fuzz_target!(|input: &str| {
    let Ok(json) = RawValue::from_string(escape(input).into_owned()) else { return };
    for version in RoomVersion::ALL {
        if let Ok(event) = Unverified::parse(version, &json) {
            exercise(version, &event);
        }
        // With a wrong content hash, only the redacted event would be tried.
        if let Ok(mut object) = serde_json::from_str::<CanonicalJsonObject>(json.get())
            && add_content_hash_to_event(&mut object).is_ok()
            && let Ok(event) = Unverified::from_object(version, object)
        {
            exercise(version, &event);
        }
    }
});

fn exercise(version: RoomVersion, event: &Unverified) {
    let pdu = event.claimed();
    let same = |copy: &Pdu| Unverified::parse(version, copy.json()).map(|copy| copy.hash());
    assert_eq!(same(pdu), Ok(pdu.hash()), "the copy that we keep is another event");
    assert_eq!(same(&pdu.redacted(version)), Ok(pdu.hash()), "a redaction changes the ID");
    assert_eq!(PackedPdu::of(pdu).unpack(pdu.room_id()).as_deref(), Some(pdu.json().get()));

    // Here ruma differs from Synapse, and so from us.
    if !pdu.json().get().contains("third_party_invite")
        && !pdu.json().get().contains(RESERVED)
        && let Ok(hash) = ruma::signatures::reference_hash(&pdu.to_object(), version.rules())
    {
        assert_eq!(pdu.id().as_str()[1..], hash, "ruma gives it another ID");
    }

    let is_signed = event.is_signed(|_, _| Some(HUB.verify_key()));
    pdu.countersigned(version, &HUB);
    pdu.auth_slots(version).ok();
    pdu.redacts(version);
    HistoryVisibility::set_by(pdu);
    ServerAcl::set_by(pdu).allows(server_name!("a.long-name.example.org:8448"));

    let verdict = as_state(STATE.iter()).check(version, pdu);
    assert!(!(is_signed && verdict.is_ok()), "it counts although nobody has signed it");
    as_state(STATE.iter()).check_cited(version, pdu).ok();
    // The event may itself be what others are authorized by.
    let state = as_state([pdu].into_iter().chain(STATE.iter()));
    state.moderators(version);
    state.may_invite(version, user_id!("@bo:hub"));
    STATE.iter().for_each(|other| drop(state.check(version, other)));
}

fn as_state<'a>(events: impl Iterator<Item = &'a Pdu>) -> AuthEvents {
    let held =
        |(pdu, index): (&Pdu, _)| Arc::new(Event::new(EventIndex(index), pdu.clone(), vec![]));
    events.zip(0..).map(held).collect()
}

fn signed(kind: &str, state_key: &str, content: Value) -> Pdu {
    let draft = Draft {
        sender: user_id!("@ada:hub").into(),
        kind: kind.into(),
        state_key: Some(state_key.into()),
        content: serde_json::from_value(content).unwrap(),
    };
    let origin_server_ts = MilliSecondsSinceUnixEpoch(1_u32.into());
    let citations =
        Citations { prev_events: vec![], auth_events: vec![], depth: 1, origin_server_ts };
    draft.sign(RoomVersion::V11, Some(room_id!("!room:hub")), &citations, &HUB).unwrap().into_pdu()
}
