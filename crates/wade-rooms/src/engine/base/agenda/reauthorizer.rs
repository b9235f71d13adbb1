//! How far a [re-authorization](crate::engine::flows::reauthorize) has come, and from where the next must start.

use std::{collections::BTreeMap, ops::Range};

use serde::{Deserialize, Serialize};
use wade_graph::{EventIndex, State};
use wade_store::rooms::LogIndex;

use crate::{
    Result,
    cache::ReadCache,
    engine::base::{
        Base,
        present::room_heads::{Behind, Heads},
        saved::{Saved, impl_part},
    },
};

/// It is not saved, since a re-authorization begins again after a restart.
#[derive(Default)]
pub(crate) struct PassedOver {
    /// Those events and their descendants, each with its row.
    pub(crate) rows: BTreeMap<EventIndex, LogIndex>,
    /// One has proved to be needed. To go back for each would let a member keep us at it for ever.
    pub(crate) is_given_up: bool,
}

pub(crate) struct Reauthorizer {
    pub(crate) saved: Saved<Outstanding>,
    /// It is not saved: after a restart it begins again.
    pub(crate) running: Option<Reauthorization>,
    /// Where it must begin again before it goes on.
    pub(crate) rewind: Option<LogIndex>,
    /// How far it has come.
    pub(crate) until: Option<LogIndex>,
    pub(crate) passed_over: PassedOver,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Outstanding {
    /// Where the re-authorization that is under way began.
    pub(crate) start: Option<LogIndex>,
    /// Whether an auth event has got back content that the rules read, since the last one ended.
    pub(crate) has_restored: bool,
}

impl Reauthorizer {
    pub(crate) fn load(cache: &ReadCache) -> Result<Self> {
        let saved: Saved<Outstanding> = Saved::load(cache, "re-authorization")?;
        Ok(Self {
            rewind: saved.start,
            saved,
            running: None,
            until: None,
            passed_over: PassedOver::default(),
        })
    }

    pub(crate) fn is_under_way(&self) -> bool {
        self.saved.start.is_some()
    }

    /// Whether it can go on without any new input.
    pub(crate) fn has_work(&self) -> bool {
        self.rewind.is_some() || self.running.as_ref().is_some_and(|reauth| !reauth.is_blocked)
    }

    /// Whether the one that is running has got beyond `row`.
    pub(crate) fn has_passed(&self, row: LogIndex) -> bool {
        self.until > Some(row)
    }

    /// A state that it may have been waiting for has come.
    pub(crate) fn unblock(&mut self) {
        self.running.iter_mut().for_each(|reauth| reauth.is_blocked = false);
    }

    pub(crate) fn cancel(&mut self) {
        self.saved.start = None;
        self.start_over();
    }

    /// Has the one that is under way begin again, since its heads were those of a participation
    /// that has ended.
    pub(crate) fn start_over(&mut self) {
        (self.running, self.rewind, self.until) = (None, self.saved.start, None);
        self.passed_over = PassedOver::default();
    }

    pub(crate) fn has_restored(&self) -> bool {
        self.saved.has_restored
    }

    /// An auth event has got back content that the rules read, so no earlier check can be trusted.
    pub(crate) fn record_restored(&mut self) {
        self.saved.has_restored = true;
    }
}

impl_part!(Reauthorizer { parts: [saved], rest: [running, rewind, until, passed_over] });

/// One pass over the log.
pub(crate) struct Reauthorization {
    pub(crate) next: LogIndex,
    pub(crate) is_blocked: bool,
    pub(crate) heads: Heads,
    pub(crate) behind: Behind,
    /// The boundary events that were set aside, and their descendants.
    pub(crate) without_state: Vec<EventIndex>,
    /// The backfilled rows that rest on the state at the join, and have yet to be looked at.
    pub(crate) history: Range<LogIndex>,
    /// The state before the last row, if that has power levels which redactions may have crossed.
    pub(crate) before_new_levels: Option<State>,
}

impl Base {
    /// Has everything from `log_index` on authorized again.
    pub(crate) fn reauthorize_from(&mut self, log_index: LogIndex) {
        let participation = log_index.participation();
        let floor = match participation < self.log.participation() {
            true => LogIndex::start_of(participation),
            false => self.log.floor(),
        };
        let every = self.cache().tuning.checkpoint_every;
        let start =
            LogIndex(log_index.0 - log_index.0 % every).max(floor).max(self.horizon.kept_from);
        if self.agenda.reauth.until.is_some_and(|until| until <= log_index || until < start) {
            return;
        }
        let earliest = |other: Option<LogIndex>| other.map_or(start, |other| other.min(start));
        self.agenda.reauth.saved.start = Some(earliest(self.agenda.reauth.saved.start));
        self.agenda.reauth.rewind = Some(earliest(self.agenda.reauth.rewind));
    }
}
