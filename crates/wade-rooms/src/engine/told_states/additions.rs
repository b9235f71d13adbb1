//! A peer can take back what it has added to a supplied state (journal/cross-checking-state.md).
//!
//! What a peer omits removes nothing (ruling 9, no peer is trusted alone). But an honest peer's own state can
//! be wrong until it has fetched a parent. So we remember who has told each addition, and undo it once
//! they have all told the same state without it. A liar gains nothing that silence would not have given it.

use std::collections::BTreeSet;

use ruma::ServerName;
use wade_graph::{Edits, Entry, EventIndex, Prefix, State};

use crate::{Result, additions::Addition, cache::ReadCache, engine::Engine};

impl Engine {
    /// The word of `teller` has made `new` of the `old` state before `event`.
    pub(crate) fn record_additions(
        &mut self,
        event: EventIndex,
        teller: &ServerName,
        old: State,
        new: State,
    ) -> Result<()> {
        let changes = old.diff(&self.buffer, new, Prefix::ALL)?;
        let added = changes.into_iter().filter_map(|change| {
            let told_by = BTreeSet::from([teller.to_owned()]);
            Some(Addition { entry: change.new?, replaced: change.old, told_by })
        });
        let all = self.supplied.additions.edit();
        let mut own = all.remove(&event).unwrap_or_default();
        own.extend(added);
        all.extend((!own.is_empty()).then_some((event, own)));
        Ok(())
    }

    /// Counts `teller` among those who have told each addition that its state `has`, at whatever event.
    pub(crate) fn confirm_additions(
        &mut self,
        teller: &ServerName,
        has: impl Fn(&ReadCache, Entry) -> Result<bool>,
    ) -> Result<()> {
        for addition in self.supplied.additions.edit().values_mut().flatten() {
            if has(&self.buffer.cache, addition.entry)? {
                addition.told_by.insert(teller.to_owned());
            }
        }
        Ok(())
    }

    /// `teller` has told which entries the state before `event` `has`. Says how many additions that has taken back.
    pub(crate) fn review_additions(
        &mut self,
        event: EventIndex,
        teller: &ServerName,
        has: impl Fn(&ReadCache, Entry) -> Result<bool>,
    ) -> Result<usize> {
        let own = self.supplied.additions.edit().remove(&event).unwrap_or_default();
        let old = self.buffer.meta(event)?.supplied_state;
        let Some(old) = old.filter(|_| self.supplied.at().contains(&event)) else { return Ok(0) };
        let (mut new, mut kept, mut undone) = (old, Vec::new(), 0);
        // The latest first, since it may have replaced an earlier one.
        for mut addition in own.into_iter().rev() {
            let Addition { entry, replaced, ref mut told_by } = addition;
            match has(&self.buffer.cache, entry)? {
                true => told_by.insert(teller.to_owned()),
                false => told_by.remove(teller),
            };
            if told_by.is_empty() && new.get(&self.buffer, entry.slot)? == Some(entry) {
                new = self.edit_state(new, Edits::from([(entry.slot, replaced)]))?;
                undone += 1;
            } else {
                kept.push(addition);
            }
        }
        kept.reverse();
        self.supplied.additions.edit().extend((!kept.is_empty()).then_some((event, kept)));
        if undone > 0 {
            self.replace_supplied_state(event, old, new)?;
            self.await_parents(event)?;
            // Somebody who was heard only at a descendant may know better.
            self.supplied.suspect(event, &self.identity.server_name);
        }
        Ok(undone)
    }
}
