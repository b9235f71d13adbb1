//! The states that servers have filled in behind a destroyed parent.
//!
//! Such a parent may have followed any event that does not follow its child (P8), and what a peer's word omits
//! removes nothing (ruling 9). So a server may have put entries from beside the child into the state before it.
//! Those states are read from the disks and held to that. All that follows from them is the oracle's.

use std::collections::BTreeSet;

use anyhow::Result;
use wade_lab_check::{GivenStates, NamedState, Verdict, history::Id};

use super::record::{Entry, Record};
use crate::story::world::World;

pub(super) fn add_histories(world: &World, record: &mut Record) -> Result<()> {
    let is_orphan = |it: &&Entry| {
        !it.holders.is_empty() && it.pdu.prev_events.iter().any(|&id| record.is_destroyed(id))
    };
    let orphans = BTreeSet::from_iter(record.entries().filter(is_orphan).map(|it| it.pdu.id()));
    let mut by_disk = BTreeSet::new();
    for server in world.servers.iter().filter(|it| !orphans.is_empty() && !world.is_rogue(it.host))
    {
        for disk in server.lost_disks().into_iter().chain([server.disk()]) {
            by_disk.insert(disk.states_before(&world.room, &orphans)?);
        }
    }
    for states in by_disk.iter().filter(|states| !states.is_empty()) {
        // A server has built on others' states for the events from before its join.
        let all = by_disk.iter().flatten().chain(states).map(|(&id, state)| (id, state.clone()));
        add_history(record, &world.version, &all.collect())?;
    }
    Ok(())
}

/// Adds the history that has these `states`, if each of them is one that a server may have filled in.
pub(super) fn add_history(record: &mut Record, version: &str, states: &GivenStates) -> Result<()> {
    let history = record.with_states(version, states)?;
    for (&orphan, state) in states {
        if !may_be_filled_in(record, &history, orphan, state)? {
            tracing::debug!("a disk has a state before {orphan} that no lost parent explains");
            return Ok(());
        }
    }
    record.filled.push(history);
    Ok(())
}

/// Whether `state` has only accepted events, and has each slot as it truly was before `orphan`, as the
/// surviving parents have it, or as it is beside `orphan`.
fn may_be_filled_in(
    truth: &Record,
    history: &Record,
    orphan: Id,
    state: &BTreeSet<Id>,
) -> Result<bool> {
    let pdu = &truth[orphan].pdu;
    let mut sources = BTreeSet::from([
        truth.state_before(pdu)?,
        history.state_before(pdu)?,
        history.state_without(&[pdu])?,
    ]);
    let (earlier, mut later) = (truth.ancestry([orphan]), BTreeSet::from([orphan]));
    for Entry { pdu, holders, .. } in truth.entries().filter(|it| !earlier.contains(&it.pdu.id())) {
        if pdu.prev_events.iter().any(|parent| later.contains(parent)) {
            later.insert(pdu.id());
        } else if !holders.is_empty() {
            sources.insert(history.state_after([pdu.id()])?);
        }
    }
    let mut named = NamedState::new();
    for Entry { pdu, verdict, .. } in state.iter().map(|&id| &history[id]) {
        if *verdict != Verdict::Accepted {
            return Ok(false);
        }
        named.insert((pdu.kind.clone(), pdu.state_key.clone().unwrap_or_default()), pdu.id());
    }
    let mut slots = sources.iter().chain([&named]).flat_map(NamedState::keys);
    Ok(slots.all(|slot| sources.iter().any(|source| source.get(slot) == named.get(slot))))
}
