//! Changes of state that a witness has, and that do not count here (journal/attested-changes.md).
//!
//! No key verifies them, or they are in a told state that the witness disputes. They may well be part of the true
//! state. So they open nothing, and close whatever they would close if they counted.

use std::{
    cmp::Reverse,
    collections::{BTreeSet, HashSet},
    sync::Arc,
};

use ruma::{EventId, OwnedServerName, ServerName, events::StateEventType};
use serde::{Deserialize, Serialize};
use wade_graph::{Event, EventHash, Graph, Membership, Pdu, Prefix, Slot, State};
use wade_store::rooms::LogIndex;

use crate::restrictions::Restriction;

/// Why an attested change does not count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Obstacle {
    /// A told state lacks it. Its witnesses dispute that, or some witness is yet to be heard.
    Dispute,
    /// It has no key. What we have built on it gets its true state when `awaited` comes: itself, or a descendant.
    Key { awaited: EventHash, flags_the_state: bool },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Attestation {
    pub(crate) obstacle: Obstacle,
    pub(crate) witnesses: BTreeSet<OwnedServerName>,
    /// The first row that may follow the change, whatever its depth.
    pub(crate) since: LogIndex,
}

#[derive(Clone, Debug)]
pub struct AttestedChange {
    pub event: Pdu,
    pub(crate) attestation: Attestation,
}

impl AttestedChange {
    pub fn witnesses(&self) -> &BTreeSet<OwnedServerName> {
        &self.attestation.witnesses
    }

    pub(crate) fn flags_the_state(&self) -> bool {
        matches!(self.attestation.obstacle, Obstacle::Key { flags_the_state: true, .. })
    }

    /// Whether `other`, which has this `row`, may descend from the change. A depth alone is only a claim.
    pub(crate) fn may_precede(&self, other: &Pdu, row: Option<LogIndex>) -> bool {
        other.depth() > self.event.depth() || row >= Some(self.attestation.since)
    }
}

/// Cheap to clone.
#[derive(Clone, Debug, Default)]
pub struct Attested {
    all: imbl::OrdMap<(Slot, EventHash), AttestedChange>,
    restrictions: usize,
    flags: usize,
    /// How many restrictions have ever been taken off the list.
    pub(crate) lifted: u64,
}

impl Attested {
    /// Whether somebody may be kept from reading.
    pub fn closes_anything(&self) -> bool {
        self.restrictions > 0
    }

    /// It grows whenever something that was withheld may be given after all.
    pub fn lifted(&self) -> u64 {
        self.lifted
    }

    /// Those that wait for a key.
    pub fn keyless(&self) -> impl Iterator<Item = &AttestedChange> {
        self.iter().filter(|it| it.attestation.obstacle != Obstacle::Dispute)
    }

    pub fn contains(&self, event: &Pdu) -> bool {
        self.get(event).is_some()
    }

    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub(crate) fn flags_the_state(&self) -> bool {
        self.flags > 0
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &AttestedChange> {
        self.all.values()
    }

    pub(crate) fn get(&self, event: &Pdu) -> Option<&AttestedChange> {
        self.all.get(&(event.slot()?, event.hash()))
    }

    pub(crate) fn insert(&mut self, change: AttestedChange) {
        let Some(slot) = change.event.slot() else { return };
        self.remove(&change.event);
        self.restrictions += usize::from(Restriction::of(&change.event).is_some());
        self.flags += usize::from(change.flags_the_state());
        self.all.insert((slot, change.event.hash()), change);
    }

    pub(crate) fn remove(&mut self, event: &Pdu) {
        if let Some(old) = event.slot().and_then(|slot| self.all.remove(&(slot, event.hash()))) {
            self.restrictions -= usize::from(Restriction::of(&old.event).is_some());
            self.flags -= usize::from(old.flags_the_state());
        }
    }

    /// The restrictions in `slot`.
    pub(crate) fn in_slot(&self, slot: Slot) -> impl Iterator<Item = &AttestedChange> {
        self.from(slot).take_while(move |it| it.event.slot() == Some(slot)).filter(is_restriction)
    }

    /// Whether one is a stricter history visibility, or a join rule other than `public`.
    pub(crate) fn has_a_closing(&self) -> bool {
        let kinds = [StateEventType::RoomHistoryVisibility, StateEventType::RoomJoinRules];
        self.closes_anything()
            && kinds.into_iter().any(|it| self.in_slot(Slot::of(it)).next().is_some())
    }

    pub(crate) fn has_a_removal_on(&self, server: &ServerName) -> bool {
        self.closes_anything() && {
            let members = Prefix::server(server);
            let is_member =
                |it: &&AttestedChange| it.event.slot().is_some_and(|it| members.contains(&it));
            self.from(members.first_slot()).take_while(is_member).any(|it| is_restriction(&it))
        }
    }

    /// The restrictions of a `kind` that `state` has not replaced.
    pub(crate) fn standing_in<G: Graph>(
        &self,
        graph: &G,
        state: State,
        kind: StateEventType,
    ) -> Result<Vec<&AttestedChange>, G::Error> {
        let mut standing = Vec::new();
        if self.closes_anything() {
            for change in self.in_slot(Slot::of(kind)) {
                standing.extend((!is_replaced_in(graph, state, &change.event)?).then_some(change));
            }
        }
        Ok(standing)
    }

    /// The leaves and bans in `slot` that its `line` of member events has not undone.
    pub(crate) fn removals_after(&self, slot: Slot, line: &[Arc<Event>]) -> Vec<&AttestedChange> {
        let mut removals = Vec::from_iter(self.in_slot(slot));
        if !removals.is_empty() {
            let standing = not_undone_by(line, removals.iter().map(|it| &it.event).collect());
            removals.retain(|it| standing.contains(&it.event.hash()));
        }
        removals
    }

    fn from(&self, first: Slot) -> impl Iterator<Item = &AttestedChange> {
        self.all.range((first, EventHash([0; 32]))..).map(|(_, change)| change)
    }
}

/// A setting does not cite the one that it replaces, so only the depths that moderators gave them can tell.
pub(crate) fn is_replaced_in<G: Graph>(
    graph: &G,
    state: State,
    change: &Pdu,
) -> Result<bool, G::Error> {
    let entry = change.slot().map(|slot| state.event(graph, slot)).transpose()?;
    Ok(entry.flatten().is_some_and(|it| it.depth() > change.depth()))
}

/// Those of a user's leaves and bans that their `line` of member events has not undone.
pub(crate) fn not_undone_by(line: &[Arc<Event>], mut removals: Vec<&Pdu>) -> HashSet<EventHash> {
    removals.sort_by_key(|it| Reverse(it.depth()));
    let last_moderated = last_moderated(line);
    // Only another user can replace a ban. An unban may have no key either.
    let mut cited: HashSet<(&EventId, bool)> = HashSet::new();
    for member in line {
        cited.extend(member.auth_events().iter().map(|id| (&**id, is_anothers(member))));
    }
    let mut standing = HashSet::new();
    for event in removals {
        if last_moderated > Some(event.depth())
            || cited.contains(&(event.id(), true))
            || cited.contains(&(event.id(), false)) && event.membership() != Some(Membership::Ban)
            || line.iter().any(|it| it.hash() == event.hash())
        {
            cited.extend(event.auth_events().iter().map(|id| (&**id, is_anothers(event))));
        } else {
            standing.insert(event.hash());
        }
    }
    standing
}

/// The depth of the last kick, ban or unban in a user's `line` of member events.
pub(crate) fn last_moderated(line: &[Arc<Event>]) -> Option<u64> {
    let moderated = line.iter().filter(|it| is_anothers(it) && Restriction::of(it).is_some());
    moderated.map(|it| it.depth()).max()
}

fn is_anothers(member: &Pdu) -> bool {
    member.target() != Some(member.sender())
}

fn is_restriction(change: &&AttestedChange) -> bool {
    Restriction::of(&change.event).is_some()
}
