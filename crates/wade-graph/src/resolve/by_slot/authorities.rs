//! Which slots have a say in others.

use std::collections::HashSet;

use ruma::events::StateEventType;

use super::Stop;
use crate::{EventIndex, Graph, Slot, resolve::memo::Reader};

/// What is known is forgotten at this size, which is a few megabytes.
const MAX_TRACED: usize = 100_000;

/// An *authority* is a slot that some event of another slot cites or is checked against: the power
/// levels, the join rules, a moderator's membership. Only the conflicted events that have been
/// [admitted](Self::admit) count, with their whole auth chains.
///
/// While no conflicted slot is an authority, no conflicted event is in the auth chain of another
/// slot's, and none is read when another slot's is replayed.
pub(super) struct Authorities {
    slots: HashSet<Slot>,
    /// The slots that have been taken not to be authorities.
    admitted: HashSet<Slot>,
    /// One of those has turned out to be an authority after all.
    is_mistaken: bool,
    traced: HashSet<EventIndex>,
    /// Kept between calls, so that a long auth chain is traced a part at a time.
    untraced: Vec<EventIndex>,
}

impl Default for Authorities {
    fn default() -> Self {
        Self {
            // They order the replay even of events that do not depend on them.
            slots: [Slot::of(StateEventType::RoomPowerLevels)].into(),
            admitted: HashSet::new(),
            is_mistaken: false,
            traced: HashSet::new(),
            untraced: Vec::new(),
        }
    }
}

impl Authorities {
    pub(super) fn is_too_large(&self) -> bool {
        self.traced.len() + self.untraced.len() > MAX_TRACED
    }

    /// Whether an admitted slot has become an authority. If so, all admissions are taken back.
    pub(super) fn take_back_mistakes(&mut self) -> bool {
        if self.is_mistaken {
            self.admitted.clear();
        }
        std::mem::take(&mut self.is_mistaken)
    }

    /// Checks that a conflict among these `versions` of `slot` is independent of all the others.
    pub(super) fn admit<G: Graph>(
        &mut self,
        reader: &Reader<'_, G>,
        slot: Slot,
        versions: impl Iterator<Item = EventIndex>,
    ) -> Result<(), Stop<G::Error>> {
        self.untraced.extend(versions);
        while let Some(&index) = self.untraced.last() {
            if self.traced.contains(&index) {
                self.untraced.pop();
            } else {
                self.trace(reader, index)?;
            }
        }
        if self.is_mistaken || self.slots.contains(&slot) {
            return Err(Stop::Entangled);
        }
        self.admitted.insert(slot);
        Ok(())
    }

    fn trace<G: Graph>(
        &mut self,
        reader: &Reader<'_, G>,
        index: EventIndex,
    ) -> Result<(), G::Error> {
        let event = reader.summary(index)?;
        let mut needed = Vec::from_iter(event.depends_on.iter().flatten().copied());
        for &cited in &event.auth {
            needed.extend(reader.summary(cited)?.entry.map(|entry| entry.slot));
        }
        for slot in needed.into_iter().filter(|&slot| Some(slot) != event.entry.map(|it| it.slot)) {
            self.slots.insert(slot);
            self.is_mistaken |= self.admitted.contains(&slot);
        }
        self.traced.insert(index);
        self.untraced.extend(&event.auth);
        Ok(())
    }
}
