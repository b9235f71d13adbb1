//! What we held before a rejoin, until the new state is known to be that of the same room (ruling 9).
//!
//! Whoever knows a room's create event can make up a state for it, and let one of our users join that.
//! Those whom such a state has as members must not be given what the true room has left with us.

use std::{collections::BTreeSet, sync::Arc};

use ruma::{MilliSecondsSinceUnixEpoch, OwnedServerName};
use serde::{Deserialize, Serialize};
use wade_graph::{Event, EventIndex, State};
use wade_store::rooms::LogIndex;

/// Keeps the events that we held when a participation ended from all who were not in the room then.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Seal {
    /// The join that followed, and when we signed it.
    pub(crate) until: EventIndex,
    pub(crate) time: MilliSecondsSinceUnixEpoch,
    /// The room as it was: its state, its servers, the end of its log and the depth of its heads.
    pub(crate) state: State,
    pub(crate) servers: BTreeSet<OwnedServerName>,
    pub(crate) log_end: LogIndex,
    pub(crate) depth: u64,
    /// The participation that confirmed that state, if others lay between. Those were never
    /// confirmed, so the seal stays, and goes on keeping out their members.
    pub(crate) confirmed_in: Option<u32>,
}

/// The name of the saved field that has the [`via`](crate::Status::via) of a sealed participation.
pub(crate) fn via_field(participation: u32) -> String {
    format!("via of {participation}")
}

/// The oldest first. Cheap to clone.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Seals(pub(crate) Arc<Vec<Seal>>);

impl Seals {
    /// The first seal that covers `event`. That includes older history which we have fetched since:
    /// the true room serves it to us as former members, and a made-up state can have us ask for it.
    pub(crate) fn on(&self, event: &Event) -> Option<&Seal> {
        self.0.iter().find(|seal| {
            event.index < seal.until
                || event.stated_depth() <= seal.depth && event.origin_server_ts() <= seal.time
        })
    }

    /// The seal on the state that the room had when its log ended at `log_end`.
    pub(crate) fn at(&self, log_end: LogIndex) -> Option<&Seal> {
        self.0.iter().find(|seal| log_end <= seal.log_end)
    }

    pub(crate) fn unconfirmed(&self) -> impl Iterator<Item = &Seal> {
        self.0.iter().filter(|seal| seal.confirmed_in.is_none())
    }

    /// The state in which `participation` began has been found to follow from those that `fit`.
    pub(crate) fn confirm(&mut self, participation: u32, fit: impl Fn(&Seal) -> bool) {
        Arc::make_mut(&mut self.0).retain_mut(|seal| {
            if seal.confirmed_in.is_none() && fit(seal) {
                seal.confirmed_in = Some(participation);
            }
            seal.confirmed_in != Some(seal.log_end.participation() + 1)
        });
    }
}
