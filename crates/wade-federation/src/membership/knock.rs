//! Knocking on a room that we are not in.
//!
//! Once a resident has taken a knock it stands in the room, whether or not we hear so. So it is noted
//! before it is sent, and that same event is sent again until the resident answers. The answer is old
//! news: the knock does not replace an invite or a refusal that has come meanwhile.

use std::iter;

use ruma::{
    CanonicalJsonObject, MilliSecondsSinceUnixEpoch, OwnedServerName, RoomId, UserId,
    api::federation::membership::{create_knock_event, prepare_knock_event},
    serde::Raw,
};
use wade_delivery::outside::{event_of, follows, recorded_event};
use wade_graph::{Membership, Pdu, RoomVersion};
use wade_keys::{
    Route, WayIn,
    verify::{parse, usable},
};
use wade_limits::sizes;
use wade_net::Limits;
use wade_protocol::fast_join::Offer;
use wade_resync::failure::{Failure, RemoteError, Result};
use wade_rooms::MembershipRecord;
use wade_store::{Batch, Store, knocks::BegunKnock};
use wade_tasks::spawn_worker;

use super::{
    Remote,
    handshake::{MembershipRequest, Signed, for_a_week, may_pass, refusal, sent_singly},
};
use crate::handshake_event;
use crate::preview::stripped_state;

impl Remote {
    /// Knocks through one of `via`, and records the knock with what the room shows of itself.
    pub async fn knock(
        &self,
        room: &RoomId,
        user: &UserId,
        via: &[OwnedServerName],
        content: CanonicalJsonObject,
    ) -> Result<(), RemoteError> {
        self.rooms.check_not_blocked(room, user).await?;
        let known = &self.record(room, user).await?.and_then(|record| record.event_id);
        let (wish, transport) = (
            MembershipRequest::new(room, user, Membership::Knock, content),
            &self.peer_clients.transport,
        );
        let make = |server: OwnedServerName| async move {
            let mut request = prepare_knock_event::v1::Request::new(room.into(), user.into());
            request.ver = RoomVersion::ALL.map(RoomVersion::id).into();
            let answer =
                transport.send_within(&server, request, Limits::up_to(sizes::EVENT_ANSWER)).await;
            let answer = answer.map_err(Failure::at(&server))?;
            let room_version = Some(answer.room_version);
            Ok((server, Offer { room_version, event: answer.event, key_hints: None }))
        };
        let servers = &self.servers_for(&wish, via).await?;
        let send = |signed: Signed| async move {
            let Signed { server, event, .. } = &signed;
            let via = iter::once(server).chain(servers.iter().filter(|&other| other != server));
            let knock = BegunKnock {
                room: room.to_owned(),
                user: user.to_owned(),
                resident: server.clone(),
                id: event.id().to_owned(),
                pdu: handshake_event::json(event).get().to_owned(),
                via: via.cloned().collect(),
                replaces: known.clone(),
            };
            let mut batch = Batch::default();
            batch.begin_knock(knock.clone());
            self.store.commit(batch).await?;
            let outcome = self.send_knock_if_news(&knock, event).await;
            if outcome.as_ref().is_err_and(may_pass) {
                self.knock_later(knock);
            } else {
                self.end_knock(knock).await;
            }
            outcome
        };
        Ok(self.handshake(&wish, servers, make, sent_singly, send).await?)
    }

    /// Whether the room may have a knock of `user` that they have not been shown.
    pub async fn is_knocking(&self, room: &RoomId, user: &UserId) -> Result<bool, RemoteError> {
        let knocks = self.unanswered_knocks(room, user).await?;
        let record = self.record(room, user).await?;
        let is_open = |knock: &BegunKnock| {
            event_of(knock).is_some_and(|(_, event)| is_news(knock, &event, record.as_ref()))
        };
        Ok(knocks.iter().any(is_open))
    }

    pub(super) async fn unanswered_knocks(
        &self,
        room: &RoomId,
        user: &UserId,
    ) -> Result<Vec<BegunKnock>> {
        let (room, user) = (room.to_owned(), user.to_owned());
        Ok(self.store.read(move |store| store.begun_knocks_of(&room, &user)).await?)
    }

    pub(crate) async fn resume_knocks(&self) -> wade_store::Result<()> {
        let knocks = self.store.read(Store::begun_knocks).await?;
        knocks.into_iter().for_each(|knock| self.knock_later(knock));
        Ok(())
    }

    fn knock_later(&self, knock: BegunKnock) {
        let remote = self.clone();
        spawn_worker("unanswered knock", async move {
            for_a_week(|| remote.knock_again(&knock)).await;
            remote.end_knock(knock).await;
        });
    }

    /// Does nothing if the user has knocked again, or has had an answer by another way.
    async fn knock_again(&self, knock: &BegunKnock) -> Result<()> {
        let Some((_, event)) = event_of(knock) else { return Ok(()) };
        self.rooms.check_not_blocked(&knock.room, &knock.user).await?;
        let noted = self.unanswered_knocks(&knock.room, &knock.user).await?;
        let record = self.record(&knock.room, &knock.user).await?;
        if noted.iter().any(|it| it.id == knock.id)
            && is_news(knock, &event, record.as_ref())
            && !self.is_deactivated(&knock.user).await?
        {
            self.send_knock(knock, &event).await?;
        }
        Ok(())
    }

    /// The template may be from before a leave or a refusal, which a knock that is signed on it would undo.
    async fn send_knock_if_news(&self, knock: &BegunKnock, event: &Pdu) -> Result<()> {
        if !is_news(knock, event, self.record(&knock.room, &knock.user).await?.as_ref()) {
            return Err(refusal("the user's membership has changed since this knock began"));
        }
        self.send_knock(knock, event).await
    }

    async fn send_knock(&self, knock: &BegunKnock, event: &Pdu) -> Result<()> {
        let BegunKnock { room, resident, id, via, .. } = knock;
        let pdu = handshake_event::json(event);
        let request =
            create_knock_event::v1::Request::new(room.clone(), id.clone(), pdu.to_owned());
        let limits = Limits::up_to(sizes::EVENT_ANSWER);
        let answer = self.peer_clients.transport.send_within(resident, request, limits).await;
        let shown = stripped_state(answer.map_err(Failure::at(resident))?.knock_room_state);
        let is_news = |present: Option<&MembershipRecord>| {
            is_news(knock, event, present)
                || present.is_some_and(|it| beats_a_leave(knock, event, it))
        };
        self.rooms.record_outside_if(is_news, event, shown, via.clone()).await?;
        let way = WayIn::outside(Route::Handshake, room, resident);
        if let Some(version) = self.rooms.get(room).map(|room| room.version())
            && let Some(event) = usable(parse(version, room, pdu))
            && let Some(event) = usable(self.peer_clients.verifier.verify_one(&way, event).await)
        {
            self.hand_to_room(event, resident.clone()).await;
        }
        Ok(())
    }

    async fn end_knock(&self, knock: BegunKnock) {
        let (room, mut batch) = (knock.room.clone(), Batch::default());
        batch.end_knock(knock);
        if let Err(error) = self.store.commit(batch).await {
            tracing::warn!(%room, "a knock stays noted until a restart: {error}");
        }
    }
}

/// Of two knocks that were under way at once the room keeps the later, whichever is answered first.
fn is_news(knock: &BegunKnock, event: &Pdu, present: Option<&MembershipRecord>) -> bool {
    let rival = present.filter(|it| it.membership == Membership::Knock);
    let rival = rival.and_then(|it| Some(Raw::<()>::from_json(it.outside.as_ref()?.pdu.clone())));
    let signed_at: Option<MilliSecondsSinceUnixEpoch> =
        rival.and_then(|it| it.get_field("origin_server_ts").ok().flatten());
    follows(event, knock.replaces.as_deref(), present)
        || signed_at.is_some_and(|at| at < event.origin_server_ts())
}

/// Whether the `present` leave has crossed a knock that the room has taken. Resolution replays a kick first,
/// and the user's own events by their dates.
fn beats_a_leave(knock: &BegunKnock, event: &Pdu, present: &MembershipRecord) -> bool {
    let cites_the_replaced =
        |it: &Pdu| knock.replaces.as_ref().is_some_and(|id| it.auth_events().contains(id));
    recorded_event(present).is_some_and(|(_, leave)| {
        present.membership == Membership::Leave
            && cites_the_replaced(&leave)
            && (leave.sender() != knock.user || leave.origin_server_ts() < event.origin_server_ts())
    })
}
