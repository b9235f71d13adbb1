//! Entries that have lost a race, and are in a member's word beside their winner (ruling 9).
//!
//! Resolution passes over what two states share, so a state that has both keeps the loser for good. No
//! true state has both. Where our own graph has the two, it shows how their race ends.

use wade_graph::{Edits, Entry, EventIndex, GraphMut, Pdu, Prefix, RoomVersion, State, resolve};

use crate::{Error, Result, ancestry::Descent};

/// Each costs a resolution.
const MAX_RACES: usize = 32;

/// The edits that take out of `state` the losers of the races between `entries` and its other entries.
/// `own_state_after` gives the states that we have derived.
pub(crate) fn without_losers<G: GraphMut<Error = Error>>(
    graph: &mut G,
    version: RoomVersion,
    state: State,
    entries: impl IntoIterator<Item = Entry>,
    own_state_after: impl Fn(&mut G, EventIndex) -> Result<Option<State>>,
    descends: impl Fn(&mut G, &Pdu, &Pdu) -> Result<Descent>,
) -> Result<Edits> {
    let (mut edits, mut races) = (Edits::new(), 0..MAX_RACES);
    for entry in entries {
        let Some(after) = own_state_after(graph, entry.event)? else { continue };
        if races.next().is_none() {
            break;
        }
        for rival in after.diff(graph, state, Prefix::ALL)?.iter().filter_map(|change| change.new) {
            let Some(branch) = own_state_after(graph, rival.event)? else { continue };
            if branch.get(graph, entry.slot)? == Some(entry) {
                continue;
            } else if races.next().is_none() {
                break;
            }
            // To resolve a state with its own past would drop whatever a since demoted user had sent.
            let (one, other) = (graph.event(entry.event)?, graph.event(rival.event)?);
            if descends(graph, &one, &other)? != Descent::No
                || descends(graph, &other, &one)? != Descent::No
            {
                continue;
            }
            let resolved = resolve(graph, version, &[after, branch])?.write(graph)?;
            for side in [entry, rival] {
                let winner = resolved.get(graph, side.slot)?;
                edits.extend((winner != Some(side)).then_some((side.slot, winner)));
            }
        }
    }
    Ok(edits)
}
