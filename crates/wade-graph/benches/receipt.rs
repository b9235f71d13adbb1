//! What the checks that need no room cost, for the members of a room of 2,400 servers.
//!
//!     cargo bench -p wade-graph --bench receipt

#![allow(clippy::disallowed_methods, reason = "these events come from no peer")]
#![allow(clippy::unwrap_used)]

use std::{collections::HashMap, hint::black_box, time::Instant};

use ed25519_dalek::Signer;
use rand::{SeedableRng, rngs::StdRng, seq::SliceRandom};
use ruma::{MilliSecondsSinceUnixEpoch, UserId, room_id, uint};
use serde_json::{json, value::RawValue};
use wade_graph::*;

const VERSION: RoomVersion = RoomVersion::V12;
const SERVERS: usize = 2_400;
/// Zipf's law then gives 400,000 in all.
const EVENTS_OF_THE_LARGEST: usize = 48_000;

fn join(identity: &Identity, number: usize) -> Box<RawValue> {
    let user = UserId::parse(format!("@user{number}:{}", identity.server_name)).unwrap();
    let profile = json!({"displayname": "Somebody", "avatar_url": "mxc://hub/aVeryLongMediaName"});
    let profile = serde_json::from_value(profile).unwrap();
    let ids = |count| Vec::from_iter((0..count).map(|n| EventHash([n; 32]).event_id()));
    let origin_server_ts = MilliSecondsSinceUnixEpoch(uint!(1_700_000_000));
    let citations =
        Citations { prev_events: ids(2), auth_events: ids(3), depth: 9, origin_server_ts };
    let room = room_id!("!AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAB");
    let draft = Draft::membership(&user, &user, Membership::Join, profile);
    draft.sign(VERSION, Some(room), &citations, identity).unwrap().json().to_owned()
}

fn measure(name: &str, events: &[Box<RawValue>], work: impl Fn(Unverified)) {
    let start = Instant::now();
    events.iter().for_each(|json| work(Unverified::parse(VERSION, json).unwrap()));
    report(name, start, events.len());
}

fn report(name: &str, start: Instant, events: usize) {
    println!("{name:40} {:.1?} an event", start.elapsed() / events as u32);
}

fn main() {
    let (mut keys, mut events) = (HashMap::new(), Vec::new());
    for rank in 1..=SERVERS {
        let mut seed = [0; 32];
        seed[..size_of::<usize>()].copy_from_slice(&rank.to_le_bytes());
        let name = format!("server{rank}.example").try_into().unwrap();
        let identity = Identity::from_seed(name, "a".into(), &seed);
        // A check costs the same whether or not the event has been seen before.
        let distinct = Vec::from_iter((0..20_000 / rank).map(|number| join(&identity, number)));
        events.extend(distinct.into_iter().cycle().take(EVENTS_OF_THE_LARGEST / rank));
        keys.insert(identity.server_name.clone(), identity.verify_key());
    }
    let verify = |event: Unverified| drop(event.verify(|name, _| keys.get(name).copied()).unwrap());

    measure("parse and hash", &events, |event| drop(black_box(event)));
    // Two yardsticks that do not change when our code does.
    measure("and again, by ruma", &events[..100_000], |event| {
        let object = serde_json::from_str(event.json().get()).unwrap();
        black_box(ruma::signatures::reference_hash(&object, VERSION.rules())).unwrap();
        black_box(ruma::signatures::content_hash(&object)).unwrap();
    });
    let signer = ed25519_dalek::SigningKey::from_bytes(&[1; 32]);
    let (key, signature) = (signer.verifying_key(), signer.sign(&[0; 530]));
    measure("and dalek's verify_strict", &events[..20_000], |_| {
        key.verify_strict(&[0; 530], &signature).unwrap()
    });
    measure("and verify, one key", &events[..EVENTS_OF_THE_LARGEST], verify);
    measure("and verify, grouped by server", &events, verify);
    let start = Instant::now();
    for slice in events.chunks(128) {
        let slice = slice.iter().map(|json| Unverified::parse(VERSION, json).unwrap()).collect();
        let outcomes = Unverified::verify_usual(slice, |_, name, _| keys.get(name).copied());
        assert!(outcomes.iter().all(Result::is_ok));
    }
    report("the same, 128 at a time", start, events.len());
    events.shuffle(&mut StdRng::seed_from_u64(1));
    measure("and verify, in any order", &events[..50_000], verify);
}
