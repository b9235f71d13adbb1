//! What one server can be asked about one room. Whom to ask, and when, is decided elsewhere.

mod backlogs;
mod chunks;
mod claimed_levels;
mod comparison;
mod content_recovery;
mod credence;
mod expired_branches;
mod handover;
mod heads;
mod history;
mod keyless_ancestors;
mod keyless_changes;
mod keyless_events;
mod loading;
mod loading_order;
mod lost_events;
mod missed_redactions;
mod outliers;
mod overload;
mod pace;
mod present;
mod question;
mod repeated_join;
mod senders;
mod sighting;
mod single_events;
mod snapshot;
mod stages;
mod state;
mod state_ids;
mod stripped_state;
mod unproven;
mod unusable;
mod window;

use std::{path::Path, sync::Arc};

use ruma::{OwnedRoomId, OwnedServerName};
use wade_keys::{KeyRing, Route, WayIn, verify::Verifier};
use wade_limits::{RateLimiter, RateLimits, members};
use wade_net::Transport;
use wade_rooms::Room;
use wade_store::Store;
use wade_tasks::Turns;

pub(crate) use self::question::STEPS_BEFORE_ASKING_FOR_ALL;
pub(crate) use self::state::events_at_join;
#[cfg(any(test, fuzzing))]
pub(crate) use self::state_ids::Answer as StateIdsAnswer;
use self::{backlogs::Backlogs, loading_order::LoadingOrder, overload::Overload};
pub use self::{
    comparison::Comparison,
    heads::{MAX_HEADS, TEMPLATE_LIMITS},
    history::{EVENTS_IN_A_PAGE, MAX_STARTING_POINTS, PROMPT_PAGE, RawPage},
    question::{Answer, Copies, Question},
    sighting::Sighting,
    state::{Heard, Precedent},
    state_ids::{Account, Accounts},
};
use crate::{
    large_answer::{LargeAnswers, Rivals},
    report::ResyncReports,
    snapshot::Snapshots,
};

/// The means of getting events from other servers. Cheap to clone.
#[derive(Clone)]
pub struct PeerClients {
    pub transport: Transport,
    pub keys: KeyRing,
    pub verifier: Verifier,
    pub bulk: LargeAnswers,
    pub backlogs: Backlogs,
    pub overload: Overload,
    pub reports: ResyncReports,
    snapshots: Snapshots,
    /// A room downloads one whole state at a time from Wade servers, and one from plain servers.
    whole_states: Arc<[Turns<OwnedRoomId>; 2]>,
    /// A room takes one witness's corrections at a time, since the next is likely to have the same.
    pub(crate) corrections: Arc<Turns<OwnedRoomId>>,
    loading_order: LoadingOrder,
    recoveries: content_recovery::Recoveries,
    keyless_since: unusable::KeylessSince,
    listed: Arc<RateLimiter<(OwnedRoomId, OwnedServerName)>>,
    /// Held for a moment before each request of a roll call, in whichever room.
    roll_calls: Arc<tokio::sync::Mutex<()>>,
}

impl PeerClients {
    /// Large answers are spooled in `folder`.
    pub fn new(
        store: Store,
        transport: Transport,
        keys: KeyRing,
        verifier: Verifier,
        snapshots: Snapshots,
        folder: &Path,
    ) -> Self {
        let reports = ResyncReports::default();
        let bulk = LargeAnswers::new(transport.clone(), verifier.clone(), reports.clone(), folder);
        Self {
            transport,
            keys,
            verifier,
            bulk,
            reports,
            backlogs: Backlogs::default(),
            overload: Overload::default(),
            snapshots,
            whole_states: [Turns::new(1), Turns::new(1)].into(),
            corrections: Turns::new(1).into(),
            loading_order: LoadingOrder::new(snapshot::LOADED_AT_ONCE),
            keyless_since: Default::default(),
            recoveries: content_recovery::Recoveries::new(store),
            listed: RateLimiter::new(members::LISTED_BYTES, RateLimits::Enforced).into(),
            roll_calls: Arc::default(),
        }
    }

    pub fn source(&self, room: &Room, server: OwnedServerName) -> PeerClient {
        PeerClient {
            clients: self.clone(),
            room: room.clone(),
            server,
            route: Route::MissingEvents,
            is_before_our_join: false,
        }
    }
}

#[derive(Clone)]
pub struct PeerClient {
    clients: PeerClients,
    pub room: Room,
    pub server: OwnedServerName,
    /// By which the events in its answers come in.
    route: Route,
    is_before_our_join: bool,
}

impl PeerClient {
    /// The same client, for events that are wanted for something else than a gap in the graph.
    pub fn by(&self, route: Route) -> Self {
        Self { route, ..self.clone() }
    }

    /// The same client, for [the room's past](WayIn::before_our_join).
    pub fn before_our_join(&self) -> Self {
        Self { is_before_our_join: true, ..self.clone() }
    }

    /// The same client, whose slow downloads go on until one of `rivals` outruns them.
    pub(crate) fn raced_by(mut self, rivals: Rivals) -> Self {
        self.clients.bulk = self.clients.bulk.raced_by(rivals);
        self
    }

    /// For the events of an answer that has just come.
    fn way_in(&self) -> WayIn {
        let way = WayIn::new(self.route, &self.room, &self.server);
        if self.is_before_our_join { way.before_our_join() } else { way }
    }
}
