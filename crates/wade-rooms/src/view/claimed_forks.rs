//! A word on a state that has no event beyond our own graph, and so only says where its branch forked.
//!
//! The state of that fork follows from the events alone, so every server that holds them finds the same,
//! whenever it hears the word. The event's sender could have cited those events openly, and gains nothing.

use std::collections::BTreeSet;

use wade_graph::{Graph, Prefix, State, filled, resolve};

use crate::{Result, View, join_boundary::own_state_after, scratch::Scratch};

/// As many as an event may cite.
const MOST_PARENTS: usize = 20;

impl View {
    /// The state before an event that cites the latest entries of `told`, beside parents with these `states`.
    /// `None` if one of those entries is not in our graph.
    pub(super) fn state_of_claimed_fork(
        &self,
        scratch: &mut Scratch<'_>,
        mut states: Vec<State>,
        told: State,
    ) -> Result<Option<State>> {
        let (version, mut cited) = (self.version(), BTreeSet::new());
        while states.len() <= MOST_PARENTS {
            let (fork, changes) = if states.is_empty() {
                (None, self.state_at_join()?.unwrap_or(told).diff(scratch, told, Prefix::ALL)?)
            } else {
                let fork = resolve(scratch, version, &states)?.write(scratch)?;
                let fuller = filled(scratch, version, fork, told)?;
                (Some(fork), fork.diff(scratch, fuller, Prefix::ALL)?)
            };
            let added =
                changes.iter().filter_map(|it| it.new).filter(|it| !cited.contains(&it.event));
            let added = added.map(|it| self.event(it.event)).collect::<Result<Vec<_>>>()?;
            let latest =
                added.iter().max_by_key(|it| (it.depth(), it.origin_server_ts(), it.hash()));
            let Some(latest) = latest else { return Ok(fork) };
            let Some(after) = own_state_after(&self.meta(latest.index)?, self.row_of_join()) else {
                break;
            };
            cited.insert(latest.index);
            states.push(after);
        }
        Ok(None)
    }
}
