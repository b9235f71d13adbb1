//! Generated rooms and stand-ins, judged by ruma and met over real TLS.

#![allow(clippy::unwrap_used, reason = "helpers of tests fail as tests do")]

mod generator;
mod holes;
mod misbehaviour;
mod newcomer;
mod oracle;
mod standins;
mod world;

use ruma::{OwnedServerName, RoomVersionId};
use wade_lab_room::{Form, Room, RoomSpec};

/// A small room with a crowded peak, in which most of the state changes race each other.
fn small_room(seed: u64, version: RoomVersionId, servers: Vec<OwnedServerName>) -> RoomSpec {
    RoomSpec {
        version,
        members: 60,
        state_events: 200,
        power_level_edits: 24,
        other_state: 8,
        history_messages: 600,
        recent_messages: 400,
        messages_per_s: 150.0,
        ..RoomSpec::riverbend(seed, servers)
    }
}

fn lines(room: &Room, form: Form) -> Vec<String> {
    let mut file = Vec::new();
    room.write(form, &mut file).unwrap();
    String::from_utf8(file).unwrap().lines().map(str::to_owned).collect()
}
