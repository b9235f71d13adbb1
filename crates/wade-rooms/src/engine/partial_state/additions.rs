//! A peer can take back what it has added to a supplied state (journal/cross-checking-state.md).
//!
//! What a peer omits removes nothing (ruling 9, no peer is trusted alone). But an honest peer's own state can
//! be wrong until it has fetched a parent. So we remember who has told each addition, and undo it once
//! they have all told the same state without it. A liar gains nothing that silence would not have given it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use ruma::{OwnedServerName, ServerName};
use serde::{Deserialize, Serialize};
use wade_graph::{Edits, Entry, EventIndex, Graph, Prefix, State};

use crate::{Result, StateIds, engine::Engine};

/// The list is saved whole. What does not fit stays in its state.
const MAX_ADDITIONS: usize = 1024;

/// By the event before which the state was supplied.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Additions(Arc<BTreeMap<EventIndex, Vec<Addition>>>);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Addition {
    entry: Entry,
    replaced: Option<Entry>,
    told_by: BTreeSet<OwnedServerName>,
}

impl Additions {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has_any_at(&self, event: EventIndex) -> bool {
        self.0.contains_key(&event)
    }

    /// Whether the state before `event` has an entry that its source lacked and that `server` has told.
    pub fn rests_on(&self, event: EventIndex, server: &ServerName) -> bool {
        self.0.get(&event).into_iter().flatten().any(|it| it.told_by.contains(server))
    }

    fn edit(&mut self) -> &mut BTreeMap<EventIndex, Vec<Addition>> {
        Arc::make_mut(&mut self.0)
    }
}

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
        own.extend(added.take(MAX_ADDITIONS - own.len()));
        while all.values().map(Vec::len).sum::<usize>() + own.len() > MAX_ADDITIONS {
            all.pop_first();
        }
        all.extend((!own.is_empty()).then_some((event, own)));
        Ok(())
    }

    /// What has been added to the state before `event` can no longer be taken back.
    pub(super) fn forget_additions(&mut self, event: EventIndex) {
        if self.supplied.additions.has_any_at(event) {
            self.supplied.additions.edit().remove(&event);
        }
    }

    /// Counts `teller` among those who have told each addition that its `state` has, at whatever event.
    pub(crate) fn confirm_additions(
        &mut self,
        teller: &ServerName,
        state: &StateIds,
    ) -> Result<()> {
        for addition in self.supplied.additions.edit().values_mut().flatten() {
            if has(&self.buffer, state, addition.entry)? {
                addition.told_by.insert(teller.to_owned());
            }
        }
        Ok(())
    }

    /// `teller` has told the `state` before `event`. Says how many additions that has taken back.
    pub(crate) fn review_additions(
        &mut self,
        event: EventIndex,
        teller: &ServerName,
        state: &StateIds,
    ) -> Result<usize> {
        let own = self.supplied.additions.edit().remove(&event).unwrap_or_default();
        let old = self.buffer.meta(event)?.supplied_state;
        let Some(old) = old.filter(|_| self.supplied.at().contains(&event)) else { return Ok(0) };
        let (mut new, mut kept, mut undone) = (old, Vec::new(), 0);
        // The latest first, since it may have replaced an earlier one.
        for mut addition in own.into_iter().rev() {
            let Addition { entry, replaced, ref mut told_by } = addition;
            match has(&self.buffer, state, entry)? {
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

fn has<G: Graph>(graph: &G, state: &StateIds, entry: Entry) -> Result<bool, G::Error> {
    let is_named = state.named().contains(&entry.hash);
    let StateIds::Relative { base, removed, .. } = state else { return Ok(is_named) };
    Ok(is_named
        || !removed.contains(&entry.hash) && base.state().get(graph, entry.slot)? == Some(entry))
}
