//! The digest of a full state, and the difference between two states, in the form that peers exchange.

use wade_graph::{FullState, Prefix};
use wade_protocol::digest::{Difference, EncodedDigest, Landmark, MAX_CHANGES};
use wade_rooms::{Result, View};

pub(crate) fn digest_of(view: &View, state: FullState) -> Result<EncodedDigest> {
    Ok(state.state().digest(view)?.into())
}

/// From the state at `landmark` to `state`, if we share the first and they are close.
pub fn difference_since(
    view: &View,
    landmark: &Landmark,
    state: FullState,
) -> Result<Option<Difference>> {
    let Some(event) = view.find(&landmark.event)? else { return Ok(None) };
    let base = view.meta(event.index)?.state_before().and_then(|base| base.full());
    let Some(base) = base else { return Ok(None) };
    if digest_of(view, base)? != landmark.digest {
        return Ok(None);
    }
    let (mut difference, mut changes) = (Difference { removed: Vec::new(), added: Vec::new() }, 0);
    base.state().visit_diff(view, state.state(), Prefix::ALL, &mut |change| {
        changes += 1;
        if changes <= MAX_CHANGES {
            difference.removed.extend(change.old.map(|old| old.hash.event_id()));
            difference.added.extend(change.new.map(|new| new.hash.event_id()));
        }
    })?;
    Ok((changes <= MAX_CHANGES).then_some(difference))
}
