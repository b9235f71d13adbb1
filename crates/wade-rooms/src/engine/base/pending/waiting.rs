//! What is kept of one pending event.

use std::{collections::BTreeSet, sync::Arc};

use ruma::{OwnedServerName, ServerName};
use wade_graph::{Event, Verified};
use wade_store::rooms::HistoryIndex;

use super::{quotas::Charge, shared_id::SharedId};
use crate::{NeededAs, engine::base::arrival::Arrival};

pub(crate) struct Waiting {
    pub(crate) event: Arc<Verified>,
    /// The same copy with its numbers, once it is stored.
    pub(super) stored: Option<Arc<Event>>,
    pub(crate) origin: OwnedServerName,
    pub(crate) needed_as: NeededAs,
    pub(crate) arrival: Arrival,
    pub(crate) charge: Charge,
    pub(crate) descendants: Descendants,
    pub(crate) hold_up: HoldUp,
    pub(super) is_ready: bool,
    /// It was fetched, and is saved all the same.
    pub(super) is_kept: bool,
    pub(super) is_saved: bool,
}

/// What the descendants of a pending event say of it.
#[derive(Default)]
pub(crate) struct Descendants {
    /// Another event needs it as a parent.
    pub(super) need_it: bool,
    /// An event that passes its own auth events descends from it.
    pub(super) cite_it: bool,
    /// The first place in [history](crate::engine::timeline::history_order) that a descendant is known to have.
    pub(crate) before: Option<HistoryIndex>,
    /// How far it lies behind an unconfirmed auth event whose parents are followed.
    pub(super) generations_behind: Option<u32>,
}

/// What holds a pending event up, and what has been tried against that.
#[derive(Default)]
pub(crate) struct HoldUp {
    /// It has waited for the heads to be fewer, or may have before a restart.
    pub(crate) has_waited: bool,
    /// It [waits no longer](crate::engine::told::stuck) for parents that we hold.
    pub(crate) may_go_ahead: bool,
    /// A peer has told the state before it, which could not be used. So no other is asked.
    pub(crate) was_told: bool,
    /// Some parent holds it up no longer, though that is not in the graph.
    pub(super) has_absent_parent: bool,
    /// What it waits for behind [parents that cannot be stored](crate::engine::flows::receive::absent_parents).
    pub(super) further_ancestors: BTreeSet<SharedId>,
    /// Its own ID, once it has waited for anything.
    pub(super) as_a_waiter: Option<SharedId>,
    /// It has all its ancestors that are needed, and waits only for the state before one of them.
    pub(super) is_waiting_for_state: bool,
    /// It is on the list of [`crate::engine::timeline::stalled`], or has been.
    pub(super) is_stalled: bool,
    /// How many [reviews](crate::engine::told::stuck) have found it waiting.
    pub(super) reviews: u8,
}

impl Waiting {
    pub(super) fn new(
        event: Arc<Verified>,
        origin: &ServerName,
        needed_as: NeededAs,
        arrival: Arrival,
        charge: Charge,
    ) -> Self {
        Self {
            event,
            stored: None,
            origin: origin.to_owned(),
            needed_as,
            arrival,
            charge,
            descendants: Descendants::default(),
            hold_up: HoldUp::default(),
            is_ready: false,
            is_kept: false,
            is_saved: false,
        }
    }

    /// Whether a peer or a client has been told that we have it.
    pub(crate) fn is_acknowledged(&self) -> bool {
        self.arrival == Arrival::Pushed || self.is_kept
    }
}
