//! Which servers still flag their state as interim, and whether they may (ruling 31).
//!
//! Among honest servers every flag ends by itself. The exceptions are read from the disks.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use wade_lab_check::{NamedState, Verdict, history::Id};

use super::{
    doubts::Doubt,
    limits::Limit,
    members::{agree, with_keyless},
    record::{Fate, Holding, Record},
};
use crate::{
    kernel::now,
    network::Host,
    server::{Manner, Server},
    story::{Twist, people::Person, world::World},
};

/// The servers whose flag says that no rule can pick the true state, each with what is in doubt there. It fails if a flag has no reason,
/// or if two servers that flag nothing differ.
/// `keyless` are the events whose key some member cannot get.
pub(super) async fn check(
    world: &World,
    record: &Record,
    keyless: &BTreeSet<Id>,
    claims: &[(&Person, &NamedState)],
) -> Result<BTreeMap<Host, Doubt>> {
    let (mut flagged, mut first) = (BTreeMap::new(), None);
    for &(person, state) in claims {
        let (client, server) = (&person.client, world.home_of(person));
        // Its state is compared later, since it counts an event from beside its join only once that is cited.
        if server.manner == Manner::Passive {
            continue;
        } else if client.is_flagged(&world.path("state")).await? {
            if let Some(doubt) = doubt_of(world, record, server, state)? {
                flagged.insert(server.host, doubt);
                continue;
            }
            ensure!(
                lacks_a_change_for_good(record, keyless, server.host),
                "converge: {} still flags the state after an hour",
                server.name
            );
            Limit::UnappliedChange.count(world);
        }
        let (other, theirs) = *first.get_or_insert((client, state));
        let ours = with_keyless(record, keyless, theirs, client.host, state);
        agree(record, &ours, &with_keyless(record, keyless, state, other.host, theirs))
            .with_context(|| {
                format!("converge: {} and {} differ, unflagged", client.id, other.id)
            })?;
        world.count("unflagged states compared");
    }
    Ok(flagged)
}

/// Whether `host` holds a change of state behind a lost event, or some member cannot get the key of one (ruling 39).
/// That explains its flag, and excuses nothing in its state.
fn lacks_a_change_for_good(record: &Record, keyless: &BTreeSet<Id>, host: Host) -> bool {
    record.entries().filter(|it| it.pdu.state_key.is_some()).any(|it| {
        keyless.contains(&it.pdu.id()) || it.fate != Fate::Sound && it.holders.contains_key(&host)
    })
}

/// For a `server` that flags its `state`. `None` if no limit puts any of that in doubt.
fn doubt_of(
    world: &World,
    record: &Record,
    server: &Server,
    state: &NamedState,
) -> Result<Option<Doubt>> {
    let (mut doubt, mut limits) = (Doubt::default(), Vec::new());
    if has_set_aside_a_change(record, server.host, state)? {
        limits.push(Limit::Contested);
        doubt.allow_for_setting_aside(record, state)?;
    }
    if is_disputed_for_good(world, record, server)? {
        limits.push(Limit::Disputed);
        let disputed = server.disk().disputes(&world.room)?.into_iter().map(|it| it.0).collect();
        for (event, told) in server.disk().states_before(&world.room, &disputed)? {
            let truth = record.state_before(&record[event].pdu)?.into_values().collect();
            doubt.add_slots_of(record, told.symmetric_difference(&truth).copied());
        }
    }
    if world.has(Twist::LostKeys) && lacks_a_dead_servers_key(world, record, server)? {
        limits.push(Limit::LostKey);
        let is_dead = |host: Host| world.servers[host].is_destroyed();
        let lacked = record.entries().filter(|it| {
            it.pdu.origin().is_some_and(is_dead)
                && !it.holders.is_empty()
                && it.holders.get(&server.host) != Some(&Holding::Stored)
        });
        doubt.add_slots_of(record, lacked.map(|it| it.pdu.id()));
    }
    limits.iter().for_each(|limit| limit.count(world));
    Ok((!limits.is_empty()).then_some(doubt))
}

/// Whether `server` has a dispute that no history can end: its liar still differs, or the way back is lost.
fn is_disputed_for_good(world: &World, record: &Record, server: &Server) -> Result<bool> {
    let liars = Vec::from_iter(world.servers.iter().filter(|peer| {
        peer.liar.as_ref().is_some_and(|liar| liar.has_deceived(&server.name, now()))
    }));
    let lasts = |(event, witness): &(Id, String)| {
        liars.iter().any(|liar| liar.name == *witness) || record[*event].fate != Fate::Sound
    };
    Ok(!liars.is_empty() && server.disk().disputes(&world.room)?.iter().any(lasts))
}

/// Whether a server that has used power is dead, and `server` never had its key from it (ruling 32).
pub(super) fn lacks_a_dead_servers_key(
    world: &World,
    record: &Record,
    server: &Server,
) -> Result<bool> {
    for dead in world.servers.iter().filter(|it| it.is_destroyed()) {
        let mut its =
            record.entries().map(|it| &it.pdu).filter(|it| it.origin() == Some(dead.host));
        if its.any(|it| it.state_key.as_ref().is_some_and(|key| *key != it.sender))
            && !server.disk().has_key_of(&dead.name)?
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Whether `host` has stored an event of a server that is out by its `state`, and all its events resolve to another.
pub(super) fn has_set_aside_a_change(
    record: &Record,
    host: Host,
    state: &NamedState,
) -> Result<bool> {
    let held = Vec::from_iter(
        record
            .entries()
            .filter(|it| it.verdict == Verdict::Accepted && it.holders.contains_key(&host)),
    );
    let cited = record.ancestry(held.iter().flat_map(|it| it.pdu.prev_events.clone()));
    let mut tips = held.iter().map(|it| &it.pdu).filter(|pdu| !cited.contains(&pdu.id()));
    let is_out = |origin| !record.has_user(state, origin, &["join"]);
    Ok(tips.any(|pdu| pdu.origin().is_some_and(is_out))
        && record.state_of_events_on(host)? != *state)
}
