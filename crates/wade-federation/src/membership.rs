//! What our own users ask of other servers.

mod absences;
mod backfill;
mod dates;
mod excerpts;
mod handshake;
mod history_sources;
mod invite;
mod join;
mod knock;
mod leave;
mod left_out_branches;
mod lost;
mod lost_joins;
mod lost_settings;
mod membership_at_peer;
mod omitted;
mod senders;
mod state_sieve;
mod sticky;
mod stuck_gaps;
mod tellers;
mod told_states;
mod unasked_backfill;

use std::{sync::Arc, time::Duration};

use ruma::{
    CanonicalJsonObject, OwnedEventId, OwnedRoomId, OwnedServerName, RoomAliasId, RoomId, UserId,
    api::federation::query::{get_profile_information, get_room_information},
    profile::ProfileFieldName,
};
use tokio::sync::{Mutex, broadcast, mpsc};
use wade_delivery::inbound::joins::Joins;
use wade_graph::{Identity, Pdu};
use wade_limits::sizes;
use wade_net::Limits;
use wade_resync::{
    cross_check::CrossChecks,
    failure::{Failure, RemoteError},
    peer_client::PeerClients,
};
use wade_rooms::{MembershipRecord, Room, Rooms};
use wade_store::{Store, joins::BegunJoin};
use wade_tasks::Turns;

use self::{
    backfill::Recent, left_out_branches::SeenDepths, stuck_gaps::StuckGaps, told_states::ToldStates,
};
pub use self::{
    backfill::{Backfill, has_a_short_history},
    excerpts::Existence,
    leave::Leaving,
};

pub(crate) use self::join::is_contested;

/// Cheap to clone.
#[derive(Clone)]
pub struct Remote {
    identity: Arc<Identity>,
    store: Store,
    rooms: Rooms,
    peer_clients: PeerClients,
    cross_checks: CrossChecks,
    joins: Joins,
    /// Two residents may differ on a room's version, and only one of them must bring us in. A
    /// rejection takes its turn among them.
    entries: Arc<Turns<OwnedRoomId>>,
    refusals: join::Refusals,
    rejected_joins: join::RejectedJoins,
    late_joins: (mpsc::UnboundedSender<BegunJoin>, Arc<Mutex<mpsc::UnboundedReceiver<BegunJoin>>>),
    backfills: Arc<Turns<OwnedRoomId>>,
    /// Told of each room whose join's feed has added history.
    fed: broadcast::Sender<OwnedRoomId>,
    stuck: StuckGaps,
    told: ToldStates,
    /// The servers that gave no answer.
    silent: Recent<OwnedServerName>,
    /// The servers that were asked for a page of history, and have not given it.
    slow: Recent<OwnedServerName>,
    /// The rooms whose owed history could not be had in time for a user.
    unfillable: Recent<OwnedRoomId>,
    /// The events that users have named, and that no server had.
    denied: Recent<(OwnedRoomId, OwnedEventId)>,
    /// The events that every server has left out of its page.
    left_out: Recent<(OwnedRoomId, OwnedEventId)>,
    seen_depths: SeenDepths,
    /// The participations for whose first scroll the resident has been asked for its heads.
    asked_for_heads: Recent<(OwnedRoomId, u32)>,
    /// The residents that know of no earlier server with our name.
    know_only_us: Recent<OwnedServerName>,
    rejoin_after: Duration,
}

impl Remote {
    pub(crate) fn new(
        identity: Arc<Identity>,
        store: Store,
        rooms: Rooms,
        peer_clients: PeerClients,
        cross_checks: CrossChecks,
        joins: Joins,
        rejoin_after: Duration,
    ) -> Self {
        let (late_sender, late_receiver) = mpsc::unbounded_channel();
        let backfills = Turns::new(1).into();
        let (silent, unfillable) = (Recent::new(), Recent::new());
        Self {
            identity,
            store,
            rooms,
            peer_clients,
            cross_checks,
            joins,
            entries: Turns::new(1).into(),
            refusals: join::Refusals::new(),
            rejected_joins: join::RejectedJoins::new(),
            late_joins: (late_sender, Mutex::new(late_receiver).into()),
            backfills,
            fed: broadcast::Sender::new(backfill::MOST_FED_AT_ONCE),
            stuck: StuckGaps::new(),
            told: ToldStates::new(),
            silent,
            slow: Recent::new(),
            unfillable,
            asked_for_heads: Recent::new(),
            denied: Recent::new(),
            left_out: Recent::new(),
            seen_depths: SeenDepths::new(),
            know_only_us: Recent::new(),
            rejoin_after,
        }
    }

    /// Before the first question on who is in a room. By default it is that of ruling 10.
    fn first_pause(&self) -> Duration {
        self.rejoin_after / 8
    }

    async fn record(
        &self,
        room: &RoomId,
        user: &UserId,
    ) -> Result<Option<MembershipRecord>, Failure> {
        let (room, user) = (room.to_owned(), user.to_owned());
        Ok(self.store.read(move |store| store.membership(&user, &room)).await?)
    }

    /// Has the witnesses asked about the state at our join as soon as that is full.
    pub async fn hear_witnesses(&self, room: &Room) {
        room.full_state().await;
        self.cross_checks.hear_witnesses(room).await;
    }

    /// The room that another server's alias names, and servers to join it through.
    pub async fn resolve_alias(
        &self,
        alias: &RoomAliasId,
    ) -> Result<get_room_information::v1::Response, RemoteError> {
        #[derive(serde::Deserialize)]
        struct Answer {
            room_id: ruma::OwnedRoomId,
            servers: wade_net::WellFormed<ruma::OwnedServerName>,
        }
        let server = alias.server_name();
        let request = get_room_information::v1::Request::new(alias.to_owned());
        let answer = self
            .peer_clients
            .transport
            .send_for(server, request, Limits::up_to(sizes::SERVER_LIST))
            .await;
        let Answer { room_id, mut servers } = answer.map_err(Failure::at(server))?;
        // It has just shown that it is up, which is more than we know of the others.
        servers.0.sort_by_key(|listed| listed != server);
        Ok(get_room_information::v1::Response::new(room_id, servers.0))
    }

    /// The profile of another server's user, or one field of it.
    pub async fn profile(
        &self,
        user: &UserId,
        field: Option<ProfileFieldName>,
    ) -> Result<get_profile_information::v1::Response, RemoteError> {
        let mut request = get_profile_information::v1::Request::new(user.to_owned());
        request.field = field;
        let (transport, limits) = (&self.peer_clients.transport, Limits::up_to(sizes::PROFILE));
        let answer = transport.send_within(user.server_name(), request, limits).await;
        Ok(answer.map_err(Failure::at(user.server_name()))?)
    }
}

/// For a join that repeats `join`.
fn content_of(join: &Pdu) -> CanonicalJsonObject {
    join.content_as().unwrap_or_default()
}
