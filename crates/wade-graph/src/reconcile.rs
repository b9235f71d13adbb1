//! What to believe when two servers tell different states for one event (ruling 9).
//!
//! Resolving the two is not enough. Resolution drops an event whose sender has since lost the
//! right to send it, so a witness could remove such an event from our state merely by omitting
//! it. Here a witness can only *add* signed events, never take one away.

use std::collections::BTreeMap;

use ruma::events::TimelineEventType;

use crate::{AuthEvents, Edits, Entry, Graph, GraphMut, Prefix, RoomVersion, State, resolve};

/// How far a witness's additions are believed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trust {
    /// The user named it or it has a moderator, so it gains nothing by forging a way in. Whatever
    /// it has that is newer than ours is taken.
    Vouched,
    /// Any server in the room. Its events are taken only where they win a resolution, since an
    /// event that its own auth events allow may yet never have been in any state. Nor are they
    /// taken if deeper than the event in question, or it could backdate a ban that came later.
    Stranger,
}

/// The edits that `theirs` proves `ours` to need, both being states before an event at `depth`.
pub fn reconcile<G: GraphMut>(
    graph: &mut G,
    version: RoomVersion,
    ours: State,
    theirs: State,
    depth: u64,
    trust: Trust,
) -> Result<Edits, G::Error> {
    let (mut taken, mut disputed) = (Edits::new(), BTreeMap::new());
    for change in ours.diff(graph, theirs, Prefix::ALL)? {
        let Some(new) = change.new else { continue };
        if trust == Trust::Stranger && graph.event(new.event)?.depth() > depth {
            continue;
        }
        match change.old {
            Some(old) if replaces(graph, old, new)? => continue,
            Some(old) if !replaces(graph, new, old)? => &mut disputed,
            _ if trust == Trust::Vouched => &mut taken,
            _ => &mut disputed,
        }
        .insert(change.slot, Some(new));
    }
    let without = ours.edited(graph, taken.clone())?;
    let with = without.edited(graph, disputed.clone())?;
    let resolved = resolve(graph, version, &[without, with])?.write(graph)?;
    for (slot, entry) in disputed {
        if resolved.get(graph, slot)? == entry {
            taken.insert(slot, entry);
        }
    }
    Ok(taken)
}

/// Whether `later` came after `earlier` in their slot.
fn replaces<G: Graph>(graph: &G, later: Entry, earlier: Entry) -> Result<bool, G::Error> {
    let mut event = graph.event(later.event)?;
    // These cite the event that they replace. For the rest there is only the sender's claim.
    if !matches!(event.kind(), TimelineEventType::RoomMember | TimelineEventType::RoomPowerLevels) {
        return Ok(event.depth() > graph.event(earlier.event)?.depth());
    }
    while event.index > earlier.event {
        match AuthEvents::load(graph, &event.auth)?.in_slot(later.slot) {
            Some(replaced) => event = replaced.clone(),
            None => return Ok(false),
        }
    }
    Ok(event.index == earlier.event)
}
