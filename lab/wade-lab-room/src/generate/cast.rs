//! The room's servers: which died, and which changed keys.

use std::{ops::Range, time::Duration};

use rand::{Rng, RngExt, seq::IndexedRandom};

use crate::{Fate, Key, RoomSpec, Server, SpecError};

/// The servers of `spec`, still without members. Keys are retired at some time in `history`.
pub(super) fn servers(
    spec: &RoomSpec,
    history: Range<Duration>,
    rng: &mut impl Rng,
) -> Result<Vec<Server>, SpecError> {
    let mut servers: Vec<_> = (spec.servers.iter())
        .map(|name| Server {
            name: name.clone(),
            fate: Fate::Alive,
            key: Key::current(spec.seed, name),
            retired_key: None,
            members: Vec::new(),
            moderators: Vec::new(),
            admins: Vec::new(),
        })
        .collect();

    let mortal: Vec<_> =
        (1..servers.len()).filter(|&rank| !spec.spared.contains(&spec.servers[rank])).collect();
    let dead = part(spec.dead_share, servers.len());
    let rotated = part(spec.rotated_share, servers.len());
    if dead.max(rotated) > mortal.len() {
        return Err(SpecError::TooManySpared(mortal.len()));
    }

    let silent = part(spec.silent_share, dead);
    for (nth, &rank) in mortal.sample(rng, dead).enumerate() {
        servers[rank].fate = if nth < silent { Fate::Silent } else { Fate::Refusing };
    }
    for &rank in mortal.sample(rng, rotated) {
        let expired = history.start + (history.end - history.start).mul_f64(rng.random());
        let key = Key::retired(spec.seed, &servers[rank].name);
        servers[rank].retired_key = Some((key, expired.as_millis() as u64));
    }
    Ok(servers)
}

fn part(share: f64, whole: usize) -> usize {
    (share * whole as f64).round() as usize
}
