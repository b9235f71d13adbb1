use std::io;

use serde_json::json;

use super::*;

fn member(depth: u64, server: &str, membership: &str) -> String {
    let event = json!({
        "type": "m.room.member", "state_key": format!("@é:{server}"),
    "sender": format!("@é:{server}"), "depth": depth,
        "origin_server_ts": depth, "content": { "membership": membership },
        "signatures": { server: { "ed25519:1": "" }, "bystander": { "ed25519:1": "" } },
    });
    format!("{event:#}")
}

#[test]
fn each_event_is_found_again_once() {
    let (old, new, gone) =
        (member(1, "a", "join"), member(9, "a", "join"), member(5, "b", "leave"));
    let answer = format!(
        r#"{{"auth_chain": [{new}, 7,{old}], "origin": "a", "pdus": [ {new} , {{}},{gone}]}}"#
    );

    let index = Index::of(answer.as_bytes()).unwrap();

    let found =
        index.places.iter().map(|p| (&answer[p.offset as usize..][..p.length as usize], p.listing));
    let (state, chain) = (Listing::State, Listing::AuthChain);
    let expected = [(&*old, chain), (&gone, state), (&new, state), ("{}", state)];
    assert_eq!((index.count(), BTreeSet::from_iter(found)), (4, expected.into()));
    assert_eq!(Vec::from_iter(&index.servers), ["a"]);
    assert_eq!(index.keys().len(), 2);
}

#[test]
fn events_come_after_all_that_they_may_cite_and_otherwise_server_by_server() {
    let event = |depth: u64, sender: &str, target: &str| {
        json!({
            "type": "m.room.member", "sender": sender, "state_key": target, "depth": depth,
            "origin_server_ts": 1, "content": {}, "signatures": {},
        })
    };
    let own = |depth, user| event(depth, user, user);
    let answer = json!({ "pdus": [
            own(8, "@bob:b"), own(7, "@ada:a"), own(6, "@eve:b"), event(5, "@mod:a", "@eve:b"),
            own(4, "@bob:b"), own(3, "@ada:a"), own(2, "@eve:b"), own(1, "@mod:a"),
        ] });

    let index = Index::of(answer.to_string().as_bytes()).unwrap();

    let depths = Vec::from_iter(index.places.iter().map(|place| place.depth));
    assert!(matches!(depths[..], [1, 2, 5, 6, 3, 7, 4, 8] | [1, 2, 5, 6, 4, 8, 3, 7]));
}

#[test]
fn an_answer_that_is_cut_short_or_has_an_endless_event_is_refused() {
    let cut_short = format!(r#"{{"pdus": [{}]"#, member(1, "a", "join"));
    assert!(Index::of(cut_short.as_bytes()).is_err());
    assert!(Index::of(br#"{"pdus": [{"a": ""#.chain(io::repeat(b'a'))).is_err());
}

#[test]
fn an_answer_takes_bounded_memory_however_small_its_parts() {
    let crumbs = format!(r#"{{"pdus": [{}{{}}]}}"#, "{},".repeat(2_000_000));
    assert!(Index::of(crumbs.as_bytes()).is_err());

    let names = Vec::from_iter((0..2 * MAX_KEYS).map(|number| format!("s{number}")));
    let mut event: serde_json::Value = serde_json::from_str(&member(1, "a", "leave")).unwrap();
    event["signatures"]["a"] = names.iter().map(|name| (format!("ed25519:{name}"), "")).collect();
    let answer = json!({ "servers_in_room": names, "state": [event] }).to_string();
    let index = Index::of(answer.as_bytes()).unwrap();
    assert!(index.servers.len() <= MAX_KEYS && index.keys().len() <= MAX_KEYS);
}

#[test]
fn the_stretches_of_a_growing_answer_have_each_event_wherever_they_break_off() {
    let events = [1, 2, 3, 4].map(|depth| member(depth, "a", "join"));
    let [a, b, c, d] = &events;
    let answer = format!(r#"{{"pdus": [{a}, {b}], "origin": "a", "auth_chain": [{c},{d}]}}"#);
    let text = |place: &Place| &answer[place.offset as usize..][..place.length as usize];
    for end in 0..answer.len() {
        let first = Index::of_stretch(&answer.as_bytes()[..end], 0).places;
        let start = first.iter().map(|place| place.offset).max().unwrap_or(0);
        let second = Index::of_stretch(&answer.as_bytes()[start as usize..], start).places;

        let found = BTreeSet::from_iter(first.iter().chain(&second).map(text));
        assert_eq!(found, BTreeSet::from_iter(events.iter().map(String::as_str)));
    }
}
