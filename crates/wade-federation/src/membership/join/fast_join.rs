//! The joiner's side of a [fast](wade_protocol::fast_join) `make_join`.

use std::{iter, pin::pin, time::Duration};

use ruma::{OwnedServerName, ServerName, api::federation::membership::prepare_join_event};
use tokio::{task::JoinHandle, time::timeout};
use wade_graph::RoomVersion;
use wade_keys::{KeyNeed, Route, WayIn};
use wade_limits::sizes;
use wade_net::Limits;
use wade_protocol::{
    Extended, Extension,
    fast_join::{KeyHints, MAX_LISTED, Offer, PREFERENCE},
    referral,
};
use wade_rooms::HistoryEnd;
use wade_tasks::spawn;

use super::{feed::Feed, referral::Referrals};
use crate::membership::{
    Remote,
    handshake::{MembershipRequest, Signed},
};

/// The resident, and those that are first asked for keys or may have to take its place.
const GREETED: usize = 3;

/// How long a request for a resident's keys waits for its `make_join`. At 80 ms a round trip the
/// keys are still here before the offer, for which the resident must fetch ours.
const PROMPT_ANSWER: Duration = Duration::from_millis(60);

/// The moment that a join returns, the resync, the first screen and the user's first message all have
/// requests for the resident. In a room of many servers that is also when they come for our key.
const CONNECTIONS_AHEAD: usize = 5;
const MANY_SERVERS: usize = 16;

/// What has been started on a Wade resident's word, before it has taken the join.
pub(super) struct Prefetch {
    /// Ends when the keys for the answer are here, or their owners have had their time.
    pub(super) keys: JoinHandle<()>,
    pub(super) feed: Feed,
    pub(super) history_end: Option<HistoryEnd>,
}

impl Remote {
    /// Their keys are needed anyway. Asking now opens connections, and shows who is up. The first
    /// is left to [`Self::make_join`].
    pub(super) fn greet(&self, via: &[OwnedServerName]) {
        self.peer_clients.keys.meet(via.iter().take(GREETED).skip(1));
    }

    /// Asks `server` for its keys too, unless it refuses at once and they would be of no use.
    pub(super) async fn make_join(
        &self,
        wish: &MembershipRequest,
        server: OwnedServerName,
        referrals: Referrals,
    ) -> Result<Offer, wade_net::Error> {
        let mut offer = pin!(self.ask_for_offer(wish, &server, referrals));
        let prompt = timeout(PROMPT_ANSWER, &mut offer).await.ok().transpose()?;
        self.peer_clients.keys.meet([&server].into_iter());
        if let Some(offer) = prompt {
            return Ok(offer);
        }
        // A primer takes the offer's connection, and the join must not wait for another.
        let (transport, resident) = (self.peer_clients.transport.clone(), server.clone());
        spawn(async move { transport.connect_ahead(&resident).await });
        offer.await
    }

    async fn ask_for_offer(
        &self,
        wish: &MembershipRequest,
        server: &ServerName,
        referrals: Referrals,
    ) -> Result<Offer, wade_net::Error> {
        let mut request =
            prepare_join_event::v1::Request::new(wish.room.clone(), wish.user.clone());
        request.ver = RoomVersion::ALL.map(RoomVersion::id).into();
        let is_fast_join = self.peer_clients.keys.announces(Extension::FastJoin);
        let request =
            Extended { request, parameter: None, preference: is_fast_join.then_some(PREFERENCE) };
        // It has a line of its own, since an older resident knows the first only as a whole.
        let preference =
            (is_fast_join && referrals == Referrals::Welcome).then_some(referral::PREFERENCE);
        let request = Extended { request, parameter: None, preference };
        let answer = self
            .peer_clients
            .transport
            .send_raw(server, request, Limits::up_to(sizes::EVENT_ANSWER))
            .await?;
        let offer = serde_json::from_slice::<Offer>(answer.body());
        let offer = offer.map_err(wade_net::Error::bad_answer)?;
        Ok(Offer { key_hints: offer.key_hints.filter(|_| is_fast_join), ..offer })
    }

    /// Starts fetching the keys that the resident says we will need, and opens its feed.
    pub(super) fn look_ahead(&self, join: &mut Signed) -> Option<Prefetch> {
        let KeyHints { signers, speakers, history_end, .. } = join.key_hints.take()?;
        let room = join.event.room_id();
        // If we are in the room already, everybody pushes to us.
        if self.rooms.get(room).is_some_and(|room| room.status().local_members > 0) {
            return None;
        }
        if signers.len() + speakers.len() >= MANY_SERVERS {
            let usual = &self.peer_clients.transport;
            // The urgent one is for the delegation of the first message.
            for transport in
                iter::repeat_n(usual.clone(), CONNECTIONS_AHEAD).chain([usual.urgent()])
            {
                let resident = join.server.clone();
                spawn(async move { transport.connect_ahead(&resident).await });
            }
        }
        let needs = signers.iter().take(MAX_LISTED);
        let needs =
            needs.map(|(server, ids, at)| KeyNeed::new(server, ids.iter().map(|id| &**id), *at));
        let (needs, clients) = (needs.collect(), self.peer_clients.clone());
        let way = WayIn::outside(Route::JoinAnswer, room, &join.server);
        let keys = spawn(async move {
            let speakers = async { clients.keys.meet(speakers.iter().take(MAX_LISTED)) };
            tokio::join!(biased; clients.verifier.find_keys(&way, needs), speakers);
        });
        let is_first =
            self.rooms.get(room).is_none_or(|it| it.status().log_end.participation() == 0);
        let history_end =
            history_end.filter(|_| is_first).and_then(|end| end.if_plausible(join.event.depth()));
        let (pushers, fed) = (self.joins.count_pushers(room), self.fed.clone());
        let (clients, rooms) = (self.peer_clients.clone(), self.rooms.clone());
        let feed = Feed::open(clients, rooms, join.clone(), history_end.clone(), pushers, fed);
        Some(Prefetch { keys, feed, history_end })
    }
}
