//! The short way must agree with the parser on whatever it takes, however a peer packs it.

#![allow(clippy::disallowed_methods, reason = "these events come from no peer")]

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use ruma::{OwnedRoomId, signatures::KeyPair};

use super::*;
use crate::{Body, Identity, escaping::ESCAPED};

/// The first of `choices` mostly, so that many events have just one thing unusual about them.
fn pick<T: Clone>(random: &mut StdRng, choices: &[T]) -> T {
    if random.random_ratio(1, 6) { choices.choose(random).unwrap() } else { &choices[0] }.clone()
}

fn content(random: &mut StdRng) -> String {
    let nested = format!(r#""a":{}{},"#, "[".repeat(126), "]".repeat(126));
    let long = |length| format!(r#""displayname":"{}","#, "x".repeat(length));
    let before = [
        r#""avatar_url":"mxc://hub/a","displayname":"Ada é \"\n","#,
        "",
        r#""displayname":null,"is_direct":true,"level":-3,"#,
        r#""displayname":"\u0041","#,
        r#""z":1,"#,
        r#""a":1.5,"#,
        r#""a": 1,"#,
        r#""membership":"ban","#,
        r#""join_authorised_via_users_server":"@bo:far","#,
        &format!(r#""a":"{RESERVED}","#),
        &format!(r#""{ESCAPED}":"1","#),
        &nested,
        &long(30_000),
        &long(65_000),
    ];
    let membership =
        [r#""join""#, r#""leave""#, r#""invite""#, r#""knock""#, r#""j\u006fin""#, "1"];
    let after = [
        "}",
        r#","third_party_invite":{"signed":{"a":1}}}"#,
        r#","third_party_invite":"odd"}"#,
        r#"},"d":{}"#,
        "",
    ];
    let (before, after) = (pick(random, &before), pick(random, &after));
    format!(r#"{{{before}"membership":{}{after}"#, pick(random, &membership))
}

fn packing(random: &mut StdRng, signature: &[u8]) -> PackedPdu {
    let (long, stand_in) =
        (format!("@{}:hub", "a".repeat(251)), format!("@a{}hub", restated::STAND_IN));
    let reserved = format!("@{RESERVED}");
    let senders = [
        "@ada:hub",
        "@Ada!:hub:8448",
        "@:hub",
        "ada:hub",
        "@ada",
        "@ada:",
        "@é:hub",
        "@a\0:hub",
        r"@a\u0064a:hub",
        r#"@ada:hub","sf":""#,
        &long,
        &stand_in,
        &reserved,
    ];
    let (kind, content) = (phrases::shorten("m.room.member"), phrases::shorten(&content(random)));
    let (sender, limits) = (pick(random, &senders), [7, 0, (1 << 53) - 1, 1 << 53, u64::MAX]);
    let key_version = pick(random, &["a", "", r"\u0061", r#"a":"","ed25519:b"#, "a\n", RESERVED]);
    let parts = Parts {
        kind: pick(random, &[&kind[..], "m.room.member", "m.room.topic", "\0", ""]),
        sender,
        state_key: match pick(random, &[0, 1, 2, 3]) {
            0 => StateKey::Sender,
            1 => StateKey::None,
            2 => StateKey::Other(sender),
            _ => StateKey::Other("@bo:far"),
        },
        content: &content,
        depth: pick(random, &limits),
        time: pick(random, &limits),
        hashes: pick(random, &[None, Some(r#"{"sha256":"AAAA"}"#)]),
        has_origin: random.random(),
        has_prev_state: random.random(),
        signatures: Signatures::Own {
            key_version,
            signature: &signature[..pick(random, &[64, 63, 0])],
        },
    };
    let mut rest = Rest::Parts(parts).to_bytes();
    rest.extend(pick(random, &[None, Some(0)]));
    let mut cited = |counts: &[u8]| {
        let first = pick(random, &[1, 0]);
        Vec::from_iter((first..first + pick(random, counts)).map(|n| EventHash([n; 32])))
    };
    PackedPdu { auth: cited(&[3, 0, 10, 11]), parents: cited(&[1, 0, 20, 21]), rest }
}

#[test]
fn what_is_read_from_a_packing_is_what_parsing_and_verifying_its_json_give() {
    let identity = Identity::from_seed("hub".try_into().unwrap(), "a".into(), &[1; 32]);
    let key = |server: &ServerName, id: &str| {
        (server == "hub" && id == "ed25519:a").then(|| identity.verify_key())
    };
    let room = EventHash([0; 32]).event_id().as_str().replacen('$', "!", 1);
    let room = OwnedRoomId::try_from(room).unwrap();
    let (mut read, mut verified) = (0, 0);
    for seed in 0..20_000 {
        let version = RoomVersion::ALL[seed as usize % RoomVersion::ALL.len()];
        let with = |signature: &[u8]| {
            OwnMembership::read(
                version,
                &room,
                packing(&mut StdRng::seed_from_u64(seed), signature),
            )
        };
        let Ok(unsigned) = with(&[0; 64]) else { continue };
        let signed = if seed % 5 == 0 { "something else" } else { &unsigned.signed_bytes };
        let own = with(identity.key_pair.sign(signed.as_bytes()).as_bytes()).ok().unwrap();

        let json = own.packed.unpack(&room).unwrap();
        let parsed = Unverified::parse(version, &RawValue::from_string(json.clone()).unwrap());
        let parsed = parsed.unwrap_or_else(|flaw| panic!("{flaw}: {json}"));
        let (pdu, listed) = (parsed.claimed().clone(), own.listed());
        assert_eq!((pdu.json().get(), parsed.body()), (&json[..], Body::Intact));
        assert_eq!(Some(listed), pdu.listed(), "{json}");
        assert!(own.packed.has_the_names_of(&pdu) && pdu.restated().is_none(), "{json}");
        assert_eq!(pdu.target(), Some(pdu.sender()));
        read += 1;

        let outcome = OwnMembership::verify_each(vec![own], |server, id, at| {
            assert_eq!(at, pdu.origin_server_ts());
            key(server, id)
        });
        assert_eq!(outcome[0].is_ok(), parsed.verify(key).is_ok(), "{json}");
        for own in outcome.into_iter().flatten() {
            assert_eq!(own.parse(version, &room).unwrap().json().get(), json);
            let cited = own.into_parts().1.parse().unwrap();
            assert_eq!((cited.listed(), cited.room_id()), (Some(listed), &*room));
            verified += 1;
        }
    }
    assert!(verified > 2_000 && read > verified + 500, "{verified} of {read}");
}
