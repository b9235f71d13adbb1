//! Turning Synapse's state groups into our states.
//!
//! A group lists what it changes in an earlier group, or else all of its state.

use std::collections::BTreeMap;

use quick_cache::unsync::Cache;
use ruma::{EventId, OwnedEventId};
use wade_graph::{Edits, EventHash, Slot, State};
use wade_rooms::ListedState;

use super::events::Events;
use crate::{Error, Result};

/// A group that has been forgotten is worked out again.
const GROUPS_KEPT: usize = 1 << 18;

/// Synapse makes chains of a hundred, and its state compressor of a few hundred. This ends a cycle.
const LONGEST_CHAIN: usize = 100_000;

/// `None` empties a slot, which Synapse writes as a row without an event.
type Changes = BTreeMap<Slot, Option<EventHash>>;

pub(super) struct States {
    known: Cache<i64, State>,
    /// A group that lists all of its state shares what it can with this one.
    last: State,
}

impl States {
    pub(super) fn new() -> Self {
        Self { known: Cache::new(GROUPS_KEPT), last: State::EMPTY }
    }

    pub(super) fn of(&mut self, group: i64, events: &mut Events<'_>) -> Result<State> {
        if let Some(&state) = self.known.get(&group) {
            return Ok(state);
        }
        let (base, changes) = match self.read(group, events)? {
            (Some(base), changed) => (base, changed),
            (None, all) => {
                let all = all.into_iter().filter_map(|(slot, hash)| Some((slot, hash?)));
                let differences = events.room.differences(self.last, all.collect())?;
                (self.last, differences.into_iter().map(|it| (it.slot, it.listed)).collect())
            }
        };
        let mut edits = Edits::new();
        for (slot, hash) in changes {
            let event = hash.map(|hash| events.fetch(&hash.event_id())).transpose()?.flatten();
            edits.insert(slot, event.and_then(|it| it.entry()).filter(|it| it.slot == slot));
        }
        self.last = events.room.edit_state(base, edits)?;
        self.known.insert(group, self.last);
        Ok(self.last)
    }

    /// The nearest earlier group's state that we know, if any, and what `group` changes in it.
    fn read(&self, mut group: i64, events: &Events<'_>) -> Result<(Option<State>, Changes)> {
        let entries =
            "SELECT type, state_key, event_id FROM state_groups_state WHERE state_group = $1";
        let edge = "SELECT prev_state_group FROM state_group_edges WHERE state_group = $1";
        let mut listed = Changes::new();
        for _ in 0..LONGEST_CHAIN {
            let rows: Vec<(String, String, Option<OwnedEventId>)> =
                events.source.all(entries, &[group.into()])?;
            for (kind, state_key, id) in rows {
                listed
                    .entry(Slot::new(&kind, &state_key))
                    .or_insert(id.as_deref().map(hash_of).transpose()?);
            }
            let Some((earlier,)) = events.source.first(edge, &[group.into()])? else {
                return Ok((None, listed));
            };
            if let Some(&state) = self.known.get(&earlier) {
                return Ok((Some(state), listed));
            }
            group = earlier;
        }
        Err(Error::malformed("its state groups form a cycle"))
    }
}

/// Adds an event to `state`, unless its slot is taken.
pub(super) fn list(
    state: &mut ListedState,
    (kind, state_key, id): (String, String, OwnedEventId),
) -> Result<()> {
    state.entry(Slot::new(&kind, &state_key)).or_insert(hash_of(&id)?);
    Ok(())
}

fn hash_of(id: &EventId) -> Result<EventHash> {
    EventHash::of(id).ok_or_else(|| Error::malformed(format_args!("{id} is no hash")))
}
