//! What became of events on their way to one peer.

use std::sync::Arc;

use ruma::OwnedServerName;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(in crate::outbound) enum Fate {
    Missed,
    /// We had the peer's own answer.
    Taken,
    /// On this delegate's word.
    Reported(Arc<OwnedServerName>),
}

impl Fate {
    pub(super) fn where_taken(taken: Vec<bool>, fate: &Self) -> Vec<Self> {
        taken
            .into_iter()
            .map(|is_taken| if is_taken { fate.clone() } else { Self::Missed })
            .collect()
    }

    /// Of two parts of one stretch, the less certain.
    pub(super) fn and(parts: (Self, Self)) -> Self {
        match parts {
            (Self::Missed, _) | (_, Self::Missed) => Self::Missed,
            (Self::Taken, other) | (other, _) => other,
        }
    }
}

/// `known`, with its holes filled in order from `rest`.
pub(super) fn fill(known: Vec<Option<Fate>>, rest: Vec<Fate>) -> Vec<Fate> {
    let mut rest = rest.into_iter();
    known.into_iter().map(|fate| fate.or_else(|| rest.next()).unwrap_or(Fate::Missed)).collect()
}
