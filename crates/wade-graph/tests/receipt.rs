//! The checks on a received event that need no room.

#![allow(clippy::disallowed_methods, reason = "these events come from no peer")]
#![allow(clippy::unwrap_used)]

use ruma::{MilliSecondsSinceUnixEpoch, owned_server_name, owned_user_id, room_id, uint};
use serde_json::{
    Value, json,
    value::{RawValue, to_raw_value},
};
use wade_graph::*;

fn identity(seed: u8) -> Identity {
    Identity::from_seed(owned_server_name!("hub"), "a".to_owned(), &[seed; 32])
}

fn signed(
    version: RoomVersion,
    kind: &str,
    state_key: Option<&str>,
    content: Value,
) -> Result<Value, Malformed> {
    let (sender, content) = (owned_user_id!("@ada:hub"), serde_json::from_value(content).unwrap());
    let draft = Draft { sender, kind: kind.into(), state_key: state_key.map(Into::into), content };
    let origin_server_ts = MilliSecondsSinceUnixEpoch(uint!(1));
    let citations =
        Citations { prev_events: vec![], auth_events: vec![], depth: 1, origin_server_ts };
    let event = draft.sign(version, Some(room_id!("!room:hub")), &citations, &identity(1))?;
    Ok(serde_json::from_str(event.json().get()).unwrap())
}

fn message(body: &str) -> Value {
    signed(RoomVersion::V11, "m.room.message", None, json!({"body": body})).unwrap()
}

fn parse(event: &Value) -> Result<Unverified, Malformed> {
    Unverified::parse(RoomVersion::V11, &to_raw_value(event).unwrap())
}

fn verify(event: Unverified, key: Option<VerifyKey>) -> Result<Verified, SignatureError> {
    event.verify(|_, _| key).map_err(|(_, error)| error)
}

#[test]
fn ruma_agrees_on_the_id_and_signature_of_what_we_sign() {
    for version in RoomVersion::ALL {
        let event = signed(version, "m.room.message", None, json!({"body": "é\n"})).unwrap();
        let ours = Unverified::parse(version, &to_raw_value(&event).unwrap()).unwrap();
        let object = serde_json::from_value(event).unwrap();
        let hash = ruma::signatures::reference_hash(&object, version.rules()).unwrap();
        assert_eq!(ours.id().as_str(), format!("${hash}"));

        let key = ruma::serde::Base64::new(identity(1).verify_key().as_bytes().to_vec());
        let keys = [("hub".to_owned(), [("ed25519:a".to_owned(), key)].into())].into();
        let verified = ruma::signatures::verify_event(&keys, &object, version.rules());
        assert_eq!(verified.unwrap(), ruma::signatures::Verified::All);
    }
}

#[test]
fn an_unknown_key_is_not_a_bad_signature() {
    let event = || parse(&message("hello")).unwrap();
    assert!(verify(event(), Some(identity(1).verify_key())).is_ok());
    assert!(matches!(verify(event(), None), Err(SignatureError::UnknownKey { .. })));
    assert!(matches!(verify(event(), Some(identity(2).verify_key())), Err(SignatureError::Bad(_))));

    let mut unsigned = message("hello");
    unsigned["signatures"] = json!({});
    assert!(matches!(verify(parse(&unsigned).unwrap(), None), Err(SignatureError::Bad(_))));
}

#[test]
fn events_that_are_checked_together_each_get_their_own_verdict() {
    let with = |body, signatures: fn(&Value) -> Value| {
        let mut event = message(body);
        event["signatures"]["hub"] = signatures(&event["signatures"]["hub"]["ed25519:a"]);
        parse(&event).unwrap()
    };
    let good = |body| parse(&message(body)).unwrap();
    let events = vec![
        with("cut short", |_| json!({"ed25519:a": "AA"})),
        good("first"),
        with("another's", |_| message("first")["signatures"]["hub"].clone()),
        with("one of two is wrong", |right| json!({"ed25519:a": right, "ed25519:b": "AA"})),
        good("last"),
    ];
    let outcomes = Unverified::verify_usual(events, |_, _, _| Some(identity(1).verify_key()));
    let passed = Vec::from_iter(outcomes.iter().map(Result::is_ok));
    assert_eq!(passed, [false, true, false, false, true]);
}

#[test]
fn altered_content_leaves_a_redacted_copy_with_the_same_id() {
    let mut altered = message("hello");
    altered["content"]["body"] = json!("goodbye");
    let copy = verify(parse(&altered).unwrap(), Some(identity(1).verify_key())).unwrap();
    assert_eq!(copy.id(), parse(&message("hello")).unwrap().id());
    assert_eq!((copy.body(), copy.content().get()), (Body::Redacted, "{}"));
}

#[test]
fn an_invite_cannot_shed_its_signature_by_posing_as_a_third_party_invite() {
    let content = json!({"membership": "invite"});
    let mut forged = signed(RoomVersion::V10, "m.room.member", Some("@bo:far"), content).unwrap();
    // Redaction in version 10 strips this, which would leave an ordinary invite.
    forged["content"]["third_party_invite"] = json!({});
    forged["signatures"] = json!({});
    let forged = Unverified::parse(RoomVersion::V10, &to_raw_value(&forged).unwrap()).unwrap();
    assert!(verify(forged, Some(identity(1).verify_key())).is_err());
}

/// A message of `size` bytes in all.
fn message_of_size(size: usize) -> Value {
    let mut event = message("");
    event["signatures"]["padding"] = json!({ "": "" });
    event["signatures"]["padding"][""] = json!("x".repeat(size - event.to_string().len()));
    event
}

#[test]
fn the_size_limit_is_the_specifications_to_the_byte() {
    assert!(parse(&message_of_size(MAX_PDU_BYTES)).is_ok());
    assert_eq!(parse(&message_of_size(MAX_PDU_BYTES + 1)).unwrap_err(), Malformed::TooLarge);
}

#[test]
fn a_new_event_must_leave_room_for_what_synapse_adds_and_our_own_leave_more() {
    let make_storable = |size| parse(&message_of_size(size)).unwrap().make_storable();
    assert_eq!(make_storable(MAX_PDU_BYTES - 14), Ok(()));
    assert_eq!(make_storable(MAX_PDU_BYTES - 13), Err(Malformed::TooLarge));

    let room = MAX_PDU_BYTES - 512 - message("").to_string().len();
    let sign = |length| {
        signed(RoomVersion::V11, "m.room.message", None, json!({"body": "x".repeat(length)}))
    };
    assert!(sign(room).is_ok());
    assert_eq!(sign(room + 1), Err(Malformed::TooLarge));
}

#[test]
fn what_is_not_an_event_is_malformed() {
    for (field, value) in [
        ("content", json!({"fraction": 1.5})),
        ("content", json!({"huge": 1_u64 << 53})),
        ("content", json!("text")),
        ("depth", json!(-1)),
        ("event_id", json!("$stated")),
        ("hashes", json!({})),
        ("prev_events", json!(vec!["$parent"; 21])),
        ("sender", json!("nobody")),
        ("state_key", json!(null)),
        ("type", json!("x".repeat(256))),
    ] {
        let mut event = message("hello");
        event[field] = value;
        assert!(parse(&event).is_err(), "{event}");
    }
}

/// ruma would keep the field, and so sign and name the event differently from Synapse.
#[test]
fn a_third_party_invite_that_is_no_object_is_redacted_away() {
    let content = json!({"membership": "join", "third_party_invite": 7});
    let mut join = signed(RoomVersion::V11, "m.room.member", Some("@ada:hub"), content).unwrap();
    let whole = verify(parse(&join).unwrap(), Some(identity(1).verify_key())).unwrap();
    assert_eq!(whole.body(), Body::Intact);
    assert_eq!(whole.redacted(RoomVersion::V11).content().get(), r#"{"membership":"join"}"#);

    join["content"] = json!({"membership": "join"});
    let redacted = verify(parse(&join).unwrap(), Some(identity(1).verify_key())).unwrap();
    assert_eq!(redacted.id(), whole.id());
}

#[test]
fn a_null_state_key_does_not_make_a_message() {
    let mut event = message("hello");
    event["state_key"] = json!(null);
    assert!(matches!(parse(&event), Err(Malformed::Invalid(_))));
}

/// We cut these from the text, where ruma builds and writes trees.
#[test]
fn ruma_agrees_on_the_id_and_content_hash_of_every_kind_of_event() {
    let content = json!({
        "aliases": [], "allow": [], "ban": 1, "body": "\u{1}é", "creator": "@ada:hub", "deny": [],
        "history_visibility": "shared", "invite": 2, "join_rule": "public", "membership": "leave",
        "join_authorised_via_users_server": "@ada:hub", "redacts": "$gone", "users": {"\"": 3},
    });
    let mut with_invite = content.clone();
    with_invite["third_party_invite"] = json!({"signed": {"token": "t"}, "display_name": "Bo"});
    let kinds = "aliases create encrypted history_visibility join_rules member message \
        power_levels redaction server_acl topic";
    let kinds = kinds.split(' ').map(|kind| format!("m.room.{kind}")).chain(["m.reaction".into()]);
    for (kind, version) in kinds.flat_map(|kind| RoomVersion::ALL.map(|v| (kind.clone(), v))) {
        for content in [&content, &with_invite, &json!({})] {
            let mut event = signed(version, &kind, Some(""), content.clone()).unwrap();
            for extra in ["membership", "origin", "prev_state", "redacts", "unsigned", "zebra"] {
                event[extra] = json!({"age": 1});
            }
            let mut object = serde_json::from_value(event).unwrap();
            ruma::signatures::add_content_hash_to_event(&mut object).unwrap();
            let hash = ruma::signatures::reference_hash(&object, version.rules()).unwrap();
            let spellings = [serde_json::to_string(&object), serde_json::to_string_pretty(&object)];
            object.remove("unsigned");
            for text in spellings {
                let json = RawValue::from_string(text.unwrap()).unwrap();
                let ours = Unverified::parse(version, &json).unwrap();
                assert_eq!((&ours.id().as_str()[1..], ours.body()), (&*hash, Body::Intact));
                assert_eq!(ours.json().get(), serde_json::to_string(&object).unwrap());
            }
        }
    }
}

/// Its packed size, once it has come back as it was.
fn packed_size(event: &Value) -> usize {
    let pdu = parse(event).unwrap().take_from_operator();
    let packed = PackedPdu::of(&pdu);
    assert_eq!(packed.unpack(pdu.room_id()).unwrap(), pdu.json().get());
    assert_eq!(PackedPdu::slot(&packed.rest).unwrap(), pdu.slot());
    for server in event["signatures"].as_object().unwrap().keys() {
        let server = server.as_str().try_into().unwrap();
        assert!(PackedPdu::may_be_signed_by(&packed.rest, server).unwrap());
    }
    packed.rest.len()
}

#[test]
fn an_ordinary_event_is_packed_into_little_more_than_its_signature() {
    let content = json!({"displayname": "Ada", "membership": "join"});
    let join = signed(RoomVersion::V11, "m.room.member", Some("@ada:hub"), content).unwrap();
    assert!(packed_size(&join) < 100);
    assert!(packed_size(&message("é\n\u{1}\"]}")) < 110);
}

#[test]
fn any_event_comes_back_from_its_packing_byte_for_byte() {
    let id = EventHash([7; 32]).event_id();
    let signature = message("hello")["signatures"]["hub"]["ed25519:a"].as_str().unwrap().to_owned();
    let oddities = [
        ("origin", json!("hub")),
        ("origin", json!("elsewhere")),
        ("prev_state", json!([])),
        ("prev_events", json!([id, id])),
        ("prev_events", json!(["$]:hub"])),
        ("auth_events", json!([id])),
        ("extra", json!({"hashes": {}, "signatures": {"hub": {}}})),
        ("origin_server_ts", json!(-1)),
        ("state_key", json!("\u{1}\"")),
        ("state_key", json!("")),
        ("type", json!("\u{1}")),
        ("type", json!("m.room.message\\")),
        ("sender", json!("@é\":hub")),
        ("signatures", json!({"hub": {"ed25519:a": format!("{signature}==")}})),
        ("signatures", json!({"hub": {"ed25519:a": signature, "ed25519:b": signature}})),
        ("signatures", json!({"far": {"ed25519:a": signature}, "hub": {"ed25519:a": signature}})),
    ];
    for (first, second) in oddities.iter().flat_map(|a| oddities.iter().map(move |b| (a, b))) {
        let mut event = message(r#"{"body":"m.room.member"#);
        (event[first.0], event[second.0]) = (first.1.clone(), second.1.clone());
        packed_size(&event);
        let hash = ruma::signatures::content_hash(&serde_json::from_value(event.clone()).unwrap());
        event["hashes"]["sha256"] = hash.unwrap().encode().into();
        packed_size(&event);
    }
}

#[test]
fn hashes_and_signatures_cover_the_unescaped_text() {
    let content = json!({ escaping::ESCAPED: 1, "events": { "#": 0, escaping::ESCAPED: 50 } });
    let event = signed(RoomVersion::V11, "m.room.power_levels", Some(""), content).unwrap();
    let ours = parse(&event).unwrap();

    // Only a tree that is built by hand can hold the reserved key.
    let mut outside = event.clone();
    outside["content"] =
        json!({ escaping::RESERVED: 1, "events": { "#": 0, escaping::RESERVED: 50 } });
    let Ok(ruma::CanonicalJsonValue::Object(outside)) = outside.try_into() else { panic!() };
    let hash = ruma::signatures::reference_hash(&outside, RoomVersion::V11.rules()).unwrap();
    assert_eq!((&ours.id().as_str()[1..], ours.body()), (&*hash, Body::Intact));
    let content_hash = ruma::signatures::content_hash(&outside).unwrap().encode();
    assert_eq!(event["hashes"]["sha256"], content_hash);
    assert!(verify(ours, Some(identity(1).verify_key())).is_ok());
}

#[test]
fn an_event_is_held_in_one_spelling_however_the_reserved_name_was_written() {
    let event = signed(RoomVersion::V11, escaping::ESCAPED, Some(""), json!({})).unwrap();
    let hidden =
        event.to_string().replace(escaping::ESCAPED, r"\u0024serde_json::private::RawValue");
    let copy = Unverified::parse(RoomVersion::V11, &RawValue::from_string(hidden).unwrap());
    assert_eq!(copy.unwrap().json().get(), parse(&event).unwrap().json().get());
}

/// serde reads `{"invite": null}` as the variant `Invite`, and Synapse reads it as no membership.
#[test]
fn only_a_membership_that_is_a_string_excuses_a_third_party_invite_from_its_signature() {
    let content = json!({"membership": {"invite": null}, "third_party_invite": {}});
    let mut forged = signed(RoomVersion::V11, "m.room.message", None, json!({})).unwrap();
    (forged["type"], forged["state_key"]) = (json!("m.room.member"), json!("@bo:far"));
    (forged["content"], forged["signatures"]) = (content, json!({}));
    let hash = ruma::signatures::content_hash(&serde_json::from_value(forged.clone()).unwrap());
    forged["hashes"]["sha256"] = hash.unwrap().encode().into();

    assert!(verify(parse(&forged).unwrap(), Some(identity(1).verify_key())).is_err());
}

#[test]
fn we_sign_nothing_that_synapse_would_read_differently() {
    for key in [escaping::ESCAPED, "$serde_json::private::Number"] {
        let sign = |content| signed(RoomVersion::V11, "m.room.message", None, content);
        assert!(sign(json!({ key: key })).is_ok());
        assert!(sign(json!({ "list": [{ key: "1" }] })).is_err());
    }
}

/// A matcher that backtracks would need longer than the age of the universe.
#[test]
fn an_acl_of_the_most_awkward_globs_is_answered() {
    let content = json!({"allow": ["*"], "deny": vec![format!("{}b", "*a".repeat(100)); 300]});
    let event = signed(RoomVersion::V11, "m.room.server_acl", Some(""), content).unwrap();
    let acl = ServerAcl::set_by(parse(&event).unwrap().claimed());
    let allows = |host: String| acl.allows(host.as_str().try_into().unwrap());
    assert!(allows("a".repeat(250)) && !allows("a".repeat(250) + "b"));
}

#[test]
fn an_old_change_of_state_may_have_many_parents_or_a_fraction_that_a_redaction_strips() {
    let lenient = |event: &Value| {
        Unverified::parse_leniently(RoomVersion::V11, &to_raw_value(event).unwrap())
    };
    let content = json!({"membership": "join", "zoom": 1});
    let join = signed(RoomVersion::V11, "m.room.member", Some("@ada:hub"), content).unwrap();
    assert_eq!(lenient(&join).unwrap().irregularity(), None);

    let mut odd = join.clone();
    odd["content"]["zoom"] = json!(1.5);
    let copy = lenient(&odd).unwrap();
    assert!(parse(&odd).is_err() && copy.irregularity().is_some());
    assert_eq!((copy.hash(), copy.body()), (parse(&join).unwrap().hash(), Body::Redacted));
    odd["content"]["membership"] = json!(1.5);
    assert!(lenient(&odd).is_err(), "the ID covers that");

    for (mut event, parents, is_taken) in
        [(join.clone(), 25, true), (join, 101, false), (message("Hello"), 25, false)]
    {
        event["prev_events"] = (0..parents).map(|it| format!("${it:042}A")).collect();
        assert_eq!(lenient(&event).is_ok_and(|it| it.irregularity().is_some()), is_taken);
    }
}
