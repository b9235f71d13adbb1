//! Entries that have lost a race, and are still in a supplied state (ruling 9).
//!
//! From room version 12, resolution ignores what two states share. So a member who adds a demotion to
//! a state that has the ban which lost to it would have that ban win.

use wade_graph::{Edits, Prefix, State, allowed_on, resolve};

use crate::{Result, View, scratch::Scratch};

impl View {
    /// Whether `edits` would have `supplied` bring into our present state what that does not allow.
    pub(super) fn would_revive_a_loser(
        &self,
        scratch: &mut Scratch<'_>,
        supplied: State,
        edits: &Edits,
    ) -> Result<bool> {
        // Earlier versions are not open to that, and the test below can refuse what is true.
        let rules = self.version().rules().state_res;
        if !rules.v2_rules().is_some_and(|it| it.begin_iterative_auth_checks_with_empty_state_map) {
            return Ok(false);
        }
        let Some(present) = self.status.state.full().map(|it| it.state()) else { return Ok(false) };
        let (version, edited) = (self.version(), supplied.edited(scratch, edits.clone())?);
        let with = resolve(scratch, version, &[present, edited])?.write(scratch)?;
        let changes = present.diff(scratch, with, Prefix::ALL)?;
        let gained = Edits::from_iter(changes.iter().map(|change| (change.slot, change.new)));
        let allowed = allowed_on(scratch, version, present, gained.clone())?;
        let without = resolve(scratch, version, &[present, supplied])?.write(scratch)?;
        for &entry in gained.values().flatten().filter(|it| !allowed.contains_key(&it.slot)) {
            if without.get(scratch, entry.slot)? != Some(entry) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
