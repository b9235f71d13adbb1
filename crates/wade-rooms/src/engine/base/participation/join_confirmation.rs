//! Whether the other servers have our join in their graphs.
//!
//! A join rests on events that, for a moment, only the resident may have. If those are lost, nobody
//! else can work out the state at the join or at anything that we send after it, and we must join
//! again.

use serde::{Deserialize, Serialize};
use wade_graph::EventIndex;

use crate::engine::base::Base;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct JoinConfirmation {
    unconfirmed: Option<EventIndex>,
    is_refuted: bool,
    /// A join that was confirmed, and is in doubt again. After a restart, repair renews the doubt.
    #[serde(skip)]
    doubted: Option<EventIndex>,
}

impl JoinConfirmation {
    /// See [`crate::Status::unconfirmed`].
    pub(crate) fn unconfirmed(&self) -> Option<EventIndex> {
        self.unconfirmed.or(self.doubted)
    }

    /// See [`crate::Status::was_confirmed`].
    pub(crate) fn was_confirmed(&self) -> bool {
        self.unconfirmed.is_none()
    }

    /// Whether the others have said that they cannot add it, so that our next join starts afresh.
    pub(crate) fn is_refuted(&self) -> bool {
        self.is_refuted
    }

    /// A participation begins with `join`.
    pub(crate) fn begin(&mut self, join: EventIndex) {
        *self = Self { unconfirmed: Some(join), ..Self::default() };
    }

    pub(crate) fn refute(&mut self) {
        self.is_refuted = true;
    }

    /// `event` too rests on events that the others may lack.
    pub(crate) fn extend_to(&mut self, event: EventIndex) {
        (self.unconfirmed, self.doubted) = (Some(event), None);
    }
}

impl Base {
    pub(crate) fn confirm_join(&mut self, event: EventIndex) {
        if self.participation.confirmation.unconfirmed() == Some(event) {
            *self.participation.confirmation = JoinConfirmation::default();
        }
    }

    pub(crate) fn doubt_join(&mut self, event: EventIndex) {
        if self.participation.confirmation.unconfirmed().is_none() {
            self.participation.confirmation.doubted = Some(event);
        }
    }

    pub(crate) fn give_up_participation(&mut self) {
        self.participation.confirmation.refute();
    }

    pub(crate) fn refute_join(&mut self, event: EventIndex) {
        if self.participation.confirmation.unconfirmed() == Some(event) {
            self.participation.confirmation.extend_to(event);
            self.participation.confirmation.refute();
        }
    }
}
