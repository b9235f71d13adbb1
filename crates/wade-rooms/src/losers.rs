//! Entries that have lost a race, and are in a member's word beside their winner (ruling 9).
//!
//! Resolution passes over what two states share, so a state that has both keeps the loser for good. No
//! true state has both. Where our own graph has the two, it shows how their race ends.

use wade_graph::{Edits, Entry, EventIndex, GraphMut, Prefix, RoomVersion, State, resolve};

use crate::{Error, Result};

/// Each costs a resolution.
const MAX_RACES: usize = 16;

/// The edits that take out of `state` the losers of the races between `entries` and its other entries.
/// `own_state_after` gives the states that we have derived.
pub(crate) fn without_losers<G: GraphMut<Error = Error>>(
    graph: &mut G,
    version: RoomVersion,
    state: State,
    entries: impl IntoIterator<Item = Entry>,
    own_state_after: impl Fn(&mut G, EventIndex) -> Result<Option<State>>,
) -> Result<Edits> {
    let (mut edits, mut races) = (Edits::new(), 0..MAX_RACES);
    for entry in entries {
        let Some(after) = own_state_after(graph, entry.event)? else { continue };
        if races.next().is_none() {
            break;
        }
        let (mut rivals, mut branches) = (vec![entry], vec![after]);
        for rival in after.diff(graph, state, Prefix::ALL)?.iter().filter_map(|change| change.new) {
            if rivals.len() <= MAX_RACES
                && let Some(branch) = own_state_after(graph, rival.event)?
            {
                rivals.push(rival);
                branches.push(branch);
            }
        }
        if (2..=MAX_RACES).contains(&rivals.len()) {
            let resolved = resolve(graph, version, &branches)?.write(graph)?;
            for rival in rivals {
                let winner = resolved.get(graph, rival.slot)?;
                edits.extend((winner != Some(rival)).then_some((rival.slot, winner)));
            }
        }
    }
    Ok(edits)
}
