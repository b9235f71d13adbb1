//! Whether an event is judged under partial or under full state, and by which state.

use wade_graph::{EventIndex, PartialState, RoomState, State};
use wade_store::rooms::{AuthResult, EventMeta, Provenance, Verdict};

use super::{Base, agenda::merges::Merge};
use crate::full_state::full;

/// Which of an event's two verdicts is meant. Partial and full states are never resolved together:
/// they would conflict in every omitted member.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum AuthMode {
    Provisional { join: EventIndex },
    Full,
}

/// A state, and what it rests on.
#[derive(Clone, Copy)]
pub(crate) struct Basis {
    pub(crate) state: State,
    pub(crate) provenance: Provenance,
}

impl Basis {
    pub(crate) fn firm(state: State) -> Self {
        Self { state, provenance: Provenance::Join }
    }
}

impl AuthMode {
    pub(crate) fn knowing(self, state: State) -> RoomState {
        match self {
            Self::Provisional { .. } => RoomState::Partial(PartialState::new(state)),
            Self::Full => RoomState::Full(full(state)),
        }
    }

    /// `None` if the event has not been authorized in this mode.
    pub(crate) fn auth_result(self, meta: &EventMeta) -> Option<(AuthResult, Provenance)> {
        match self {
            Self::Provisional { join } => (meta.provisional)
                .filter(|provisional| provisional.join == join)
                .map(|provisional| (provisional.auth_result, provisional.provenance)),
            Self::Full => meta.under_full_state.map(|auth_result| (auth_result, Provenance::Join)),
        }
    }

    pub(crate) fn rejects(self, meta: &EventMeta) -> bool {
        let verdict = self.auth_result(meta).map(|(auth_result, _)| auth_result.verdict);
        meta.is_rejected() || verdict == Some(Verdict::Rejected)
    }
}

impl Base {
    pub(crate) fn merge_in(
        &self,
        mode: AuthMode,
        states: impl IntoIterator<Item = State>,
    ) -> Merge {
        let merge = Merge::from_iter(states);
        match mode {
            AuthMode::Provisional { .. } => merge.partial_since(self.log.join_boundary().depth),
            AuthMode::Full => merge,
        }
    }
}
