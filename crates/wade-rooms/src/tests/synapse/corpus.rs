//! Random rooms full of what no client would send, with Synapse as their oracle.

use rand::{RngExt, rngs::StdRng, seq::IndexedRandom};
use ruma::{
    OwnedEventId,
    serde::{Base64, base64::Standard},
    server_name,
    signatures::sign_json,
};
use serde_json::{Value, json};
use wade_graph::{Draft, RoomVersion};

use crate::tests::{
    cases::Case,
    model::{FOUNDER, Model, draft, identity, member, message, redacted_copy, reissued, topic},
    oracle::{Oracle, Rules},
    random,
};

const SENDERS: [&str; 7] =
    [FOUNDER, "@ann:hub", "@bea:north", "@Cal É!:hub", "@:south", "@eli:east:8448", "@fay:hub"];

/// Names that ruma and Synapse may not both take for a user's. One with a NUL gets no verdict, since it cannot be stored.
const ODD_NAMES: [&str; 8] =
    ["gus:hub", "@gus", "@gus:", "@gus:a_b", "@gus:a..b", "@gus:hub:99999", "@g\u{1}s:hub", ""];

/// ruma reads the second as the first.
pub(super) const TWINS: [&str; 2] =
    ["m.call.sdp_stream_metadata_changed", "org.matrix.call.sdp_stream_metadata_changed"];

/// The identity point.
pub(super) const SMALL_KEY: &str = "AQAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA";

const LEVELS: [&str; 7] =
    ["users_default", "events_default", "state_default", "ban", "redact", "kick", "invite"];

/// A room with nothing but its create event, which may not even be allowed.
pub(super) fn created(case: &Case, versions: &[RoomVersion]) -> Model {
    let rng = &mut case.rng();
    let mut content = json!({});
    if rng.random_bool(0.2) {
        content["m.federate"] = pick(rng, &[json!(false), json!(true), json!(null), json!("yes")]);
    }
    if rng.random_bool(0.15) {
        content["creator"] = if rng.random_bool(0.7) { json!(any_name(rng)) } else { junk(rng) };
    }
    if rng.random_bool(0.4) {
        let is_junk = rng.random_bool(0.1);
        content["additional_creators"] = if is_junk { junk(rng) } else { json!([any_name(rng)]) };
    }
    let oracle = Oracle::new(versions[case.seed as usize % versions.len()], Rules::Synapse);
    Model::created(oracle, case.seed, content)
}

pub(super) fn fill(model: &mut Model, case: &Case) {
    let rng = &mut case.rng();
    model.add(member(FOUNDER, FOUNDER, "join"));
    if rng.random_bool(0.9) {
        model.add(model.levels(FOUNDER, json!({SENDERS[1]: 90, SENDERS[2]: 50, SENDERS[3]: 40})));
    }
    if rng.random_bool(0.8) {
        model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "public"})));
    }
    for user in &SENDERS[1..5] {
        model.add(member(FOUNDER, user, "invite"));
        model.add(member(user, user, "join"));
    }
    for mut rng in case.steps(60) {
        let (parents, preferred) = match rng.random_bool(0.5) {
            true => random::pick_parents(model, &mut rng, 0),
            false => (model.heads().into_iter().take(10).collect(), vec![]),
        };
        let (clock, draft) = (model.clock, any_draft(model, &mut rng, &parents));
        model.clock = (clock + rng.random_range(0..100)).saturating_sub(70) / 10 * 10;
        add(model, &mut rng, draft, &parents, &preferred);
        model.clock = clock + 10;
    }
}

/// Adds the event, now and then with the wrong auth events, or only as a redacted copy.
fn add(
    model: &mut Model,
    rng: &mut StdRng,
    draft: Draft,
    parents: &[OwnedEventId],
    preferred: &[OwnedEventId],
) {
    let version = model.oracle.version;
    let mut event = model.sign_after(draft, parents, preferred);
    let mut cited = event.auth_events().to_vec();
    match rng.random_range(0..30) {
        0 => cited.retain(|_| rng.random_bool(0.7)),
        // Not the create event, since in version 12 what cites it is not even an event.
        1 => cited.extend(model.order[1..].choose(rng).cloned()),
        _ => {}
    }
    event = reissued(version, &event, "auth_events", json!(cited));
    if event.kind().to_string() == TWINS[0] {
        event = reissued(version, &event, "type", json!(TWINS.choose(rng)));
    }
    // Whoever is said to have authorized a join is on one of these.
    for server in [server_name!("hub"), server_name!("north")] {
        event = event.countersigned(version, &identity(server));
    }
    if rng.random_bool(0.1) {
        super::ask::<()>("was_sent", event.json());
        event = redacted_copy(version, &event);
    }
    model.adopt(event);
}

fn any_draft(model: &Model, rng: &mut StdRng, parents: &[OwnedEventId]) -> Draft {
    let (user, moderator) = (pick(rng, &SENDERS), pick(rng, &SENDERS[..4]));
    let word = rng.random::<u32>().to_string();
    match rng.random_range(0..24) {
        0..4 => join(rng, user),
        4 => member(user, user, "knock"),
        5 if user != FOUNDER => member(user, user, "leave"),
        6..9 => member(moderator, any_name(rng), pick(rng, &["ban", "leave", "invite"])),
        9 => {
            let content = json!({"membership": pick(rng, &["join", "knock", "Join"])});
            let content = if rng.random_bool(0.2) { json!({}) } else { content };
            draft(user, "m.room.member", Some(any_name(rng)), content)
        }
        10..15 => levels(model, rng, moderator, parents),
        15 | 16 => {
            let rules = ["public", "invite", "knock", "restricted", "knock_restricted", "private"];
            let content = match rng.random_range(0..8) {
                0 => json!({}),
                1 => json!({"join_rule": junk(rng)}),
                _ => json!({"join_rule": pick(rng, &rules), "allow": junk(rng)}),
            };
            draft(moderator, "m.room.join_rules", usual_key(rng), content)
        }
        17 => invitation(rng),
        18 | 19 => third_party_invite(rng),
        20 | 21 => {
            let kinds = [TWINS[0], TWINS[0], "m.room.aliases", "m.room.redaction", ""];
            let key =
                pick(rng, &[None, Some(""), Some("@"), Some(user), Some(FOUNDER), Some("hub")]);
            draft(user, pick(rng, &kinds), key, json!({"redacts": parents[0]}))
        }
        22 => topic(moderator, &word),
        _ => message(user, &word),
    }
}

fn join(rng: &mut StdRng, user: &str) -> Draft {
    let mut content = json!({"membership": "join"});
    if rng.random_bool(0.5) {
        let authorizer = pick(rng, &[FOUNDER, SENDERS[2], SENDERS[3], SENDERS[6], ODD_NAMES[0]]);
        content["join_authorised_via_users_server"] = json!(authorizer);
    }
    if rng.random_bool(0.1) {
        content["third_party_invite"] = junk(rng);
    }
    draft(user, "m.room.member", Some(user), content)
}

/// A small change to the power levels in force, since a large one is nearly always refused.
fn levels(model: &Model, rng: &mut StdRng, sender: &str, parents: &[OwnedEventId]) -> Draft {
    let state = model.oracle.resolve_after(parents);
    let old = state.get(&("m.room.power_levels".into(), String::new()));
    let mut content = old.and_then(|id| model[id].event.content_as()).unwrap_or(json!({}));
    let (within, name) = match rng.random_range(0..10) {
        0..4 => (None, pick(rng, &LEVELS)),
        4..7 => (Some("users"), any_name(rng)),
        7 | 8 => (Some("events"), pick(rng, &["m.room.power_levels", TWINS[0], TWINS[1]])),
        _ if rng.random_bool(0.7) => (Some("notifications"), "room"),
        _ => (None, pick(rng, &["users", "events", "notifications", "other"])),
    };
    let holder = match within {
        Some(map) => content.as_object_mut().unwrap().entry(map).or_insert(json!({})),
        None => &mut content,
    };
    // Old room versions let other things stand in for a map.
    if !holder.is_object() {
        *holder = json!({});
    }
    match rng.random_range(0..10) {
        0..3 => drop(holder.as_object_mut().map(|levels| levels.remove(name))),
        3 => holder[name] = junk(rng),
        _ => holder[name] = json!(pick(rng, &[-1, 0, 0, 30, 40, 50, 90, (1_i64 << 53) - 1])),
    }
    draft(sender, "m.room.power_levels", usual_key(rng), content)
}

/// The keys of an identity server, good and bad.
fn invitation(rng: &mut StdRng) -> Draft {
    let good = json!(public_key());
    let other = json!(SMALL_KEY);
    let content = match rng.random_range(0..6) {
        0 => json!({"public_key": other, "public_keys": [{"public_key": good}]}),
        1 => json!({"public_key": good, "public_keys": junk(rng)}),
        2 => json!({"public_key": good, "public_keys": [junk(rng)]}),
        3 => json!({"public_key": other}),
        _ => json!({"public_key": good}),
    };
    draft(pick(rng, &SENDERS[..2]), "m.room.third_party_invite", Some("token"), content)
}

fn third_party_invite(rng: &mut StdRng) -> Draft {
    let target = any_name(rng);
    let mut invite = json!({"signed": signed_token(target), "display_name": "G"});
    match rng.random_range(0..12) {
        0 => invite = junk(rng),
        1 => invite["signed"][pick(rng, &["mxid", "token", "signatures"])] = junk(rng),
        2..5 => invite["signed"]["signatures"][pick(rng, &["a", "z"])] = forged_signature(),
        5 => invite["signed"]["signatures"][pick(rng, &["a", "z"])] = junk(rng),
        6 => invite["signed"]["unsigned"] = junk(rng),
        _ => {}
    }
    let content = json!({"membership": "invite", "third_party_invite": invite});
    draft(pick(rng, &SENDERS[..2]), "m.room.member", Some(target), content)
}

/// The identity server's.
pub(crate) fn public_key() -> String {
    Base64::<Standard, _>::new(identity(server_name!("id")).verify_key().as_bytes()).encode()
}

pub(crate) fn signed_token(user: &str) -> Value {
    let mut signed = serde_json::from_value(json!({"mxid": user, "token": "token"})).unwrap();
    sign_json("id", &identity(server_name!("id")).key_pair, &mut signed).unwrap();
    json!(signed)
}

/// A lax verifier takes it for [`SMALL_KEY`]'s, on any message.
pub(super) fn forged_signature() -> Value {
    json!({"ed25519:0": format!("AQ{}", "A".repeat(84))})
}

fn usual_key(rng: &mut StdRng) -> Option<&'static str> {
    if rng.random_bool(0.9) { Some("") } else { pick(rng, &[None, Some("other")]) }
}

fn any_name(rng: &mut StdRng) -> &'static str {
    if rng.random_bool(0.7) { pick(rng, &SENDERS[1..]) } else { pick(rng, &ODD_NAMES) }
}

fn junk(rng: &mut StdRng) -> Value {
    pick(
        rng,
        &[json!(null), json!(true), json!(7), json!("50"), json!([]), json!({}), json!({"a": 1})],
    )
}

fn pick<T: Clone>(rng: &mut StdRng, options: &[T]) -> T {
    options.choose(rng).unwrap().clone()
}
