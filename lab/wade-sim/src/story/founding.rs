//! Making the room, before any fault strikes.

use std::time::Duration;

use anyhow::Result;
use rand::{RngExt, rngs::StdRng, seq::IndexedRandom};
use serde_json::{Map, Value, json};
use tokio::time::sleep;

use super::{
    Twist,
    people::{Person, Role},
    rogue::{GREATEST_DEPTH, MALLORYS_LEVEL, Rogue},
    world::{FOUNDER, World},
};
use crate::{
    client::{Client, text},
    kernel::now,
    liar::LURKERS,
};

/// Long enough for a server that has joined to have the state, while nothing goes wrong.
const QUIET: Duration = Duration::from_secs(5);
/// A server checks every told state of up to 200 entries, and derives the states of a history that
/// is up to 2,000 deep. These are beyond both.
const LARGE_STATE: usize = 200;
const LARGE_DEPTH: u64 = 5000;

pub(super) async fn found_room(world: &mut World, rng: &mut StdRng) -> Result<()> {
    world.room = create_room(world, rng).await?;
    for name in LURKERS {
        let lurker = Client::new(name, FOUNDER, &world.network);
        lurker.register().await?;
        join(&lurker, &world.room).await?;
        world.lurkers.push(lurker.id);
    }
    let creator = &world.people[0].client;
    if world.has(Twist::Visibility) {
        creator.put(&world.path("state/m.room.history_visibility"), visibility(rng)).await?;
    }
    if let Some(rogue) = &world.rogue {
        admit_rogue(world, rogue, rng).await?;
        if world.has(Twist::GreatestDepth) {
            rogue.deepen(world, GREATEST_DEPTH - rng.random_range(0..12)).await?;
        } else if world.has(Twist::LargeRoom) {
            rogue.deepen(world, LARGE_DEPTH).await?;
        }
    }
    for number in (0..LARGE_STATE).filter(|_| world.has(Twist::LargeRoom)) {
        creator.put(&world.path(&format!("state/org.example.note/{number}")), json!({})).await?;
    }
    if world.has(Twist::JoinRules) {
        let lobby = creator.post("/createRoom", json!({ "preset": "public_chat" })).await?;
        world.lobby = text(&lobby["room_id"]);
        creator.put(&world.path("state/m.room.join_rules"), join_rule(world, rng)).await?;
        for Person { client, .. } in &world.people[1..] {
            if rng.random_bool(0.6) {
                join(client, &world.lobby).await?;
            }
            if rng.random_bool(0.5) {
                creator.post(&world.path("invite"), json!({ "user_id": client.id })).await?;
            }
        }
    }
    world.founded = now();
    Ok(())
}

/// Moderators may appoint and demote one another, so that forks have something to fight over.
async fn create_room(world: &World, rng: &mut StdRng) -> Result<String> {
    let levels: &[u8] = if world.has(Twist::Quarrel) { &[50, 60, 70, 80] } else { &[0, 50, 75] };
    let mut users = Map::new();
    for Person { client, role, .. } in &world.people {
        match role {
            Role::Creator if world.version == "12" => None,
            Role::Creator => users.insert(client.id.clone(), 100.into()),
            _ => users.insert(client.id.clone(), json!(levels.choose(rng))),
        };
    }
    users.extend(world.rogue.iter().map(|it| (it.mallory.id.clone(), MALLORYS_LEVEL.into())));
    let mut request = json!({
        "preset": "public_chat",
        "room_version": world.version,
        "power_level_content_override": { "users": users, "events": {}, "invite": 0 },
    });
    // A resident sends some members of a room without a name, for clients to name it after.
    if rng.random_bool(0.7) {
        request["name"] = "Open Hardware".into();
    }
    let room = text(&world.people[0].client.post("/createRoom", request).await?["room_id"]);
    tracing::info!("{room} has version {} and the levels {}", world.version, json!(users));
    Ok(room)
}

async fn admit_rogue(world: &World, rogue: &Rogue, rng: &mut StdRng) -> Result<()> {
    for user in [&rogue.trudy, &rogue.mallory] {
        user.register().await?;
        join(user, &world.room).await?;
        sleep(QUIET).await;
    }
    if rng.random() {
        rogue.mallory.post(&world.path("leave"), json!({})).await?;
    } else {
        let request = json!({ "user_id": rogue.mallory.id });
        world.people[0].client.post(&world.path("ban"), request).await?;
    }
    sleep(QUIET).await;
    rogue.beginning.replace(world.servers[FOUNDER].disk().events(&world.room)?.stored);
    Ok(())
}

async fn join(user: &Client, room: &str) -> Result<()> {
    user.post(&format!("/join/{room}?via=s{FOUNDER}"), json!({})).await?;
    Ok(())
}

/// The content of a join rules event. A restricted room is open to the members of the lobby.
pub(super) fn join_rule(world: &World, rng: &mut StdRng) -> Value {
    let rule =
        ["public", "public", "invite", "knock", "restricted", "knock_restricted"].choose(rng);
    let allow = json!([{ "type": "m.room_membership", "room_id": world.lobby }]);
    json!({ "join_rule": rule, "allow": allow })
}

pub(super) fn visibility(rng: &mut StdRng) -> Value {
    json!({ "history_visibility": (["world_readable", "shared", "invited", "joined"].choose(rng)) })
}
