//! The slots in which a server that rightly [flags](super::flags) its state may differ from the room.

use std::collections::BTreeSet;

use anyhow::Result;
use wade_lab_check::{NamedState, history::Id};

use super::record::Record;
use crate::pdu::Pdu;

type Slot = (String, String);

#[derive(Default)]
pub(super) struct Doubt {
    /// The server's whole state is one that the oracle gives, once events from outside the room are set aside.
    is_left_by_setting_aside: bool,
    slots: BTreeSet<Slot>,
}

impl Doubt {
    pub(super) fn allow_for_setting_aside(
        &mut self,
        record: &Record,
        state: &NamedState,
    ) -> Result<()> {
        for history in record.histories_for_verdicts() {
            self.is_left_by_setting_aside |= history.is_left_by_setting_aside(state)?;
        }
        Ok(())
    }

    pub(super) fn add_slots_of(&mut self, record: &Record, events: impl Iterator<Item = Id>) {
        self.slots.extend(events.filter_map(|id| slot_of(&record[id].pdu)));
    }

    /// The state `of_host`, with the room's entry in each slot that is in doubt. So is one whose event,
    /// in either state, has an event of such a slot in its auth chain.
    pub(super) fn settled(
        &self,
        record: &Record,
        of_host: &NamedState,
        of_room: &NamedState,
    ) -> NamedState {
        let mut doubtful = BTreeSet::new();
        for pdu in record.entries().map(|it| &it.pdu) {
            if slot_of(pdu).is_some_and(|slot| self.slots.contains(&slot))
                || pdu.auth_events.iter().any(|id| doubtful.contains(id))
            {
                doubtful.insert(pdu.id());
            }
        }
        let is_in_doubt = |slot: &Slot| {
            let mut events = [of_host, of_room].into_iter().filter_map(|state| state.get(slot));
            self.is_left_by_setting_aside || events.any(|id| doubtful.contains(id))
        };
        let firm = of_host.clone().into_iter().filter(|(slot, _)| !is_in_doubt(slot));
        firm.chain(of_room.clone().into_iter().filter(|(slot, _)| is_in_doubt(slot))).collect()
    }
}

fn slot_of(pdu: &Pdu) -> Option<Slot> {
    Some((pdu.kind.clone(), pdu.state_key.clone()?))
}
