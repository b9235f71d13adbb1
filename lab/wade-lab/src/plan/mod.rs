//! Everything that the seed decides: who plays which server, and what happens when.
//!
//! Nothing here does I/O, so every machine of a run works out the same plan for itself.

mod cast;
mod faults;
mod joins;
#[cfg(test)]
mod tests;
mod traffic;

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use rand::{Rng, RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use wade_lab_room::{Room, RoomSpec};

pub(crate) use self::{
    cast::{Block, Cast, Part},
    faults::{Blow, Loss, Mishap, PlannedFault, Stroke},
    joins::{JOINING_USER, PlannedJoin},
    traffic::{Act, DRIFTER, accounts, founder_traffic, silent_members},
};
pub(crate) use crate::scenario::Role;
use crate::scenario::{Kind, RoomShape, Scenario};

pub(crate) struct Plan {
    pub(crate) scenario: Scenario,
    pub(crate) cast: Cast,
    pub(crate) room: Arc<Room>,
    pub(crate) joins: Vec<PlannedJoin>,
    pub(crate) faults: Vec<PlannedFault>,
}

/// Each draws from a generator of its own, so that adding a fault moves no join and no message.
#[derive(Clone, Copy)]
enum Dice {
    Joins = 1,
    Faults,
    Traffic,
}

impl Plan {
    /// Generates the room, which blocks for seconds at full size.
    pub(crate) fn draw(scenario: Scenario, mut cast: Cast) -> Result<Self> {
        let room = Arc::new(Room::generate(room_spec(&scenario, &cast))?);
        cast.bury(&room);
        let joins = joins::draw(&scenario, &cast, &mut Dice::Joins.roll(&scenario));
        let faults = faults::draw(&scenario, &cast, &mut Dice::Faults.roll(&scenario))?;
        Ok(Self { scenario, cast, room, joins, faults })
    }
}

pub(crate) fn room_spec(scenario: &Scenario, cast: &Cast) -> RoomSpec {
    let names = cast.all().filter(|part| part.role != Role::Joiner).map(|part| part.name.clone());
    let scale = scenario.room.scale.unwrap_or(scenario.room.servers);
    let mut spec = RoomSpec::riverbend_at_scale(scenario.seed, names.collect(), scale);
    if scenario.room.graveyard {
        spec = spec.graveyard();
    }
    spec.spared = cast.founders().map(|part| part.name.clone()).collect();
    // A forger is a stand-in with an admin, which the least busy servers rarely have by chance.
    let has_forgery = scenario.faults.iter().any(|faults| faults.kind == Kind::Forgery);
    if let Some(forger) = cast.playing(Role::StandIn).next().filter(|it| has_forgery && it.id.0 > 0)
    {
        spec.admin_on = Some(forger.id.0);
        spec.spared.insert(forger.name.clone());
    }
    spec.outsiders = joins::users(scenario, cast);
    reshape(spec, &scenario.room)
}

fn reshape(spec: RoomSpec, room: &RoomShape) -> RoomSpec {
    let other_state = room.other_state.unwrap_or(spec.other_state);
    let power_level_edits = room.power_level_edits.unwrap_or(spec.power_level_edits);
    let memberships = spec.state_events - spec.other_state - spec.power_level_edits;
    RoomSpec {
        version: room.version.clone().unwrap_or(spec.version),
        history_messages: room.history_messages.unwrap_or(spec.history_messages),
        state_events: memberships + other_state + power_level_edits,
        other_state,
        power_level_edits,
        messages_per_s: room.peak_per_s.unwrap_or(spec.messages_per_s),
        propagation_ms: room.propagation_ms.unwrap_or(spec.propagation_ms),
        messages_per_change: room.messages_per_change.unwrap_or(spec.messages_per_change),
        dead_share: room.dead_share.unwrap_or(spec.dead_share),
        silent_share: room.dead_share.map_or(spec.silent_share, |_| 0.5),
        rotated_share: room.rotated_share.unwrap_or(spec.rotated_share),
        dead_keys: room.dead_keys,
        join_rules: room.join_rules.clone(),
        history_visibility: room.history_visibility.clone().unwrap_or(spec.history_visibility),
        ..spec
    }
}

impl Dice {
    fn roll(self, scenario: &Scenario) -> Xoshiro256PlusPlus {
        Xoshiro256PlusPlus::seed_from_u64(scenario.seed.rotate_left(8) ^ self as u64)
    }
}

fn some_time(from: Duration, within: Duration, rng: &mut impl Rng) -> Duration {
    from + within.mul_f64(rng.random())
}
