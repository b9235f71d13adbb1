//! What "before our join" means, for the writer and the view alike (journal/before-our-join.md).
//!
//! It is three questions, since we hold few of the join's ancestors and can seldom walk to the answer.
//!
//! | an event | by | decides |
//! |---|---|---|
//! | *seems* older: [`is_boundary_event`] | its depth and time, which are claims | what is fetched and shown |
//! | *may be* an ancestor: [`is_up_to_join`], against [`is_since_join`] | its depth and its parents, and no clock | what counts, and which states are our own |
//! | *is* an ancestor: [`join_descends_from`], [`gives_state_at_join`] | a walk over what we hold | what the witnesses' word covers |

use wade_graph::{EventIndex, Pdu, RoomState, State};
use wade_store::rooms::{EventMeta, LogIndex};

use crate::{
    Horizon, JoinBoundary, Result, Resync,
    ancestry::{Descent, StoredEvents, any_descends, has_state_from},
};

/// Whether the join that is being resynced cites `event`. Under full state its parents are nothing special.
pub(crate) fn is_join_parent(resync: Option<&Resync>, event: &Pdu) -> bool {
    resync.is_some_and(|it| it.join_parents.iter().any(|id| id == event.id()))
}

/// Whether we ask a peer for the state before `event`, and do not follow its parents.
pub(crate) fn is_boundary_event(
    boundary: &JoinBoundary,
    resync: Option<&Resync>,
    event: &Pdu,
) -> bool {
    boundary.is_after(event) || is_join_parent(resync, event)
}

/// The row of our latest join, or the first that is kept. What has expired is as good as older than our join.
pub(crate) fn row_of_join(log_end: LogIndex, horizon: &Horizon) -> LogIndex {
    LogIndex::start_of(log_end.participation()).max(horizon.kept_from)
}

/// Whether the event is the `join`, has an earlier row, or may be its ancestor.
pub(crate) fn is_up_to_join(meta: &EventMeta, join: LogIndex) -> bool {
    meta.below_join || meta.log_index.is_some_and(|row| row <= join)
}

/// Whether the event is the `join`, or has been added to the graph since and cannot be its ancestor.
pub(crate) fn is_since_join(meta: &EventMeta, join: LogIndex) -> bool {
    !meta.below_join && meta.log_index >= Some(join)
}

/// The full state after an event that [`is_since_join`].
pub(crate) fn own_state_after(meta: &EventMeta, join: LogIndex) -> Option<State> {
    meta.under_full_state.filter(|_| is_since_join(meta, join)).map(|result| result.after)
}

/// [`own_state_after`], unless that rests on a guess.
pub(crate) fn known_state_after(meta: &EventMeta, join: LogIndex) -> Option<State> {
    own_state_after(meta, join).filter(|_| meta.has_known_full_state())
}

/// The event that began `participation`: a join of ours, or the room's creation. It may have expired.
pub(crate) fn join_of(
    events: &mut impl StoredEvents,
    participation: u32,
) -> Result<Option<EventIndex>> {
    events.event_in(LogIndex::start_of(participation))
}

/// The state before the event that began `participation`.
pub(crate) fn state_at_start_of(
    mut events: impl StoredEvents,
    participation: u32,
) -> Result<Option<RoomState>> {
    let Some(join) = join_of(&mut events, participation)? else { return Ok(None) };
    Ok(events.meta_of(join)?.state_before())
}

/// Whether the join that began `participation` is `event` or descends from it.
pub(crate) fn join_descends_from(
    mut events: impl StoredEvents,
    participation: u32,
    event: &Pdu,
) -> Result<Descent> {
    let Some(join) = join_of(&mut events, participation)? else { return Ok(Descent::Missing) };
    any_descends(events, [join], event)
}

/// Whether `event` is the join that began `participation`, or the state there is worked out from it.
pub(crate) fn gives_state_at_join(
    mut events: impl StoredEvents,
    participation: u32,
    event: EventIndex,
) -> Result<Descent> {
    let Some(join) = join_of(&mut events, participation)? else { return Ok(Descent::No) };
    has_state_from(events, join, event)
}
