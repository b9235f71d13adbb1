//! Graphs with forks, skewed clocks, fights for power, and senders who cite stale events.

use rand::{RngExt, rngs::StdRng, seq::IndexedRandom};
use ruma::OwnedEventId;
use serde_json::json;
use wade_graph::Draft;

use super::{
    cases::Case,
    model::{FOUNDER, Model, RECENT_VERSIONS, draft, member, message, topic},
};

const USERS: [&str; 7] =
    [FOUNDER, "@ann:hub", "@bea:north", "@cal:north", "@dov:south", "@eli:east", "@fay:west"];

pub(super) fn room(case: &Case) -> Model {
    let seed = case.seed;
    let mut model = Model::new(RECENT_VERSIONS[seed as usize % RECENT_VERSIONS.len()], seed);
    for user in &USERS[1..5] {
        model.add(member(user, user, "join"));
    }
    model.add(model.levels(FOUNDER, json!({USERS[1]: 90, USERS[2]: 70, USERS[4]: 50})));
    for mut rng in case.steps(case.rng().random_range(0..25)) {
        grow(&mut model, &mut rng, usize::MAX);
    }
    model
}

/// Adds one event. It may cite a rejected one among the events from `known_from` on.
pub(super) fn grow(model: &mut Model, rng: &mut StdRng, known_from: usize) -> OwnedEventId {
    let (parents, preferred) = pick_parents(model, rng, known_from);
    let (clock, draft) = (model.clock, any_draft(model, rng));
    model.clock = (clock + rng.random_range(0..100)).saturating_sub(70) / 10 * 10;
    let id = model.add_after(draft, &parents, &preferred);
    model.clock = clock + 10;
    id
}

/// The parents of a new event, and what it cites in place of its state.
pub(super) fn pick_parents(
    model: &Model,
    rng: &mut StdRng,
    known_from: usize,
) -> (Vec<OwnedEventId>, Vec<OwnedEventId>) {
    let reach = if rng.random_bool(0.1) { model.order.len() - 4 } else { 5 };
    let recent = &model.order[model.order.len() - reach..];
    let count = rng.random_range(1..=3);
    let parents: Vec<_> = recent.sample(rng, count).cloned().collect();

    let mut preferred = Vec::new();
    if rng.random_bool(0.2) {
        // Whatever was in the state at a parent's parent, or that event itself even if rejected.
        let parent = &model[&parents[0]];
        preferred.extend(parent.before.values().cloned());
        if model.order.iter().skip(known_from).any(|id| *id == parent.id) && rng.random_bool(0.5) {
            preferred = vec![parent.id.clone()];
        }
    } else if rng.random_bool(0.15) {
        // Not even an ancestor, so it may be authorized only after the event that cites it.
        preferred.extend(model.order.iter().skip(known_from).rev().take(4).cloned());
    }
    (parents, preferred)
}

pub(super) fn any_draft(model: &Model, rng: &mut StdRng) -> Draft {
    let [user, other] = [0; 2].map(|_| *USERS.choose(rng).unwrap());
    let moderator = *USERS[..5].choose(rng).unwrap();
    let word = rng.random::<u32>().to_string();
    match rng.random_range(0..16) {
        0..3 => message(user, &word),
        3..6 => {
            let content = json!({"membership": "join", "displayname": word});
            draft(user, "m.room.member", Some(user), content)
        }
        6 if user != FOUNDER => member(user, user, "leave"),
        7 | 8 => member(moderator, other, ["ban", "leave", "invite"].choose(rng).unwrap()),
        9..12 => {
            let mut users = json!({USERS[1]: 90, USERS[2]: 70, USERS[4]: 50});
            users[*USERS[1..].choose(rng).unwrap()] = json!([0, 50, 60].choose(rng));
            let mut levels = model.levels(moderator, users);
            // The rules read this, and a redaction strips it.
            let notifications = json!({"room": ([50, 50, 95].choose(rng))});
            levels.content.insert("notifications".into(), notifications.try_into().unwrap());
            levels
        }
        12 => {
            let rule = ["public", "public", "invite"].choose(rng);
            draft(moderator, "m.room.join_rules", Some(""), json!({"join_rule": rule, "n": word}))
        }
        13 => draft(user, "m.room.name", Some(""), json!({"name": word})),
        _ => topic(moderator, &word),
    }
}
