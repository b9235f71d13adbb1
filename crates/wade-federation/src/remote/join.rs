//! Joining a room through another server.

use std::{sync::Arc, time::Duration};

use quick_cache::sync::Cache;
use ruma::{
    CanonicalJsonObject, OwnedRoomId, OwnedServerName, OwnedUserId, RoomId, ServerName, UserId,
    api::federation::membership::{create_join_event, prepare_join_event},
};
use serde::Deserialize;
use tokio::time;
use wade_graph::{EventHash, Membership, RoomVersion, Verified};
use wade_rooms::{Error, JoinAnswer, Members, Room, View};

use super::{
    Remote,
    handshake::{Offer, Signed, Wish, countersigned},
};
use crate::{
    bulk::Spooled,
    examine::{KeySearch, joined},
    failure::{Failure, RemoteError, Result},
    turns::Turns,
};

/// A resident that will not omit the members of a huge room needs minutes to gather them.
const FIRST_BYTE: Duration = Duration::from_secs(300);

/// Enough for an owner's grace and then a witness. A larger answer has more owners to ask.
const KEY_PATIENCE: Duration = Duration::from_millis(1200);
const KEY_PATIENCE_PER_EVENT: Duration = Duration::from_micros(200);
/// For the keys without which there is no join.
const LAST_KEY_PATIENCE: Duration = Duration::from_secs(30);

const WAIT_TO_SHOW: Duration = Duration::from_secs(30);
const REMEMBERED_ROOMS: usize = 256;

/// The joins under way, and the servers through which recent ones were asked for.
#[derive(Clone)]
pub(crate) struct Joins {
    turns: Turns,
    via: Arc<Cache<OwnedRoomId, Vec<OwnedServerName>>>,
}

impl Default for Joins {
    fn default() -> Self {
        Self { turns: Turns::default(), via: Cache::new(REMEMBERED_ROOMS).into() }
    }
}

impl Joins {
    /// Waits for the end of the joins of `room` that have begun.
    pub(crate) async fn ended(&self, room: &RoomId) {
        if self.turns.is_taken(room) {
            drop(self.turns.take(room).await);
        }
    }

    /// Servers in `room` by the user's word, which owes nothing to the resident's (ruling 9).
    pub(crate) fn via(&self, room: &RoomId) -> Vec<OwnedServerName> {
        self.via.get(room).unwrap_or_default()
    }
}

impl Remote {
    /// Joins `user` to a room through one of `via`, and returns once they can send and read.
    /// `content` is anything for the member event beside the membership.
    ///
    /// Once begun it runs to its end, since the room may already count the user in.
    pub async fn join(
        &self,
        room: &RoomId,
        user: &UserId,
        via: &[OwnedServerName],
        content: CanonicalJsonObject,
    ) -> Result<(), RemoteError> {
        let wish = Wish::new(room, user, Membership::Join, content);
        let servers = self.servers_for(&wish, via).await?;
        Ok(joined(tokio::spawn(self.clone().join_through(wish, servers))).await?)
    }

    async fn join_through(self, wish: Wish, servers: Vec<OwnedServerName>) -> Result<()> {
        let is_second = self.joins.turns.is_taken(&wish.room);
        let _turn = self.joins.turns.take(&wish.room).await;
        // A client that grew impatient has asked again.
        if let Some(room) = self.rooms.get(&wish.room).filter(|_| is_second)
            && is_joined(&room, &wish.user).await?
        {
            return Ok(());
        }
        self.joins.via.insert(wish.room.clone(), servers.clone());

        let make = async |server: OwnedServerName| {
            let mut request =
                prepare_join_event::v1::Request::new(wish.room.clone(), wish.user.clone());
            request.ver = RoomVersion::ALL.map(RoomVersion::id).into();
            let answer = self.retrieval.transport.send(&server, request).await?;
            Ok(Offer { version: answer.room_version, template: answer.event })
        };
        self.handshake(&wish, &servers, make, |join| self.send_join(join, &servers)).await
    }

    async fn send_join(&self, signed: Signed, via: &[OwnedServerName]) -> Result<()> {
        let Signed { server: resident, version, event: join } = signed;
        let blame = |failure| match failure {
            Failure::Room(Error::Store(_)) => failure,
            Failure::Room(error) => Failure::bad_answer(&resident, error),
            _ => failure,
        };
        let (id, pdu) = (join.id().to_owned(), join.json().to_owned());
        let mut request = create_join_event::v2::Request::new(join.room_id().to_owned(), id, pdu);
        request.omit_members = true;
        let (room, answer) = tokio::join!(
            self.rooms.prepare(join.room_id(), version),
            self.retrieval.bulk.spool(&resident, request, FIRST_BYTE, Spooled::read),
        );
        let (answer, room) = (answer?, room.map_err(|error| blame(error.into()))?);
        let join = self.authorized(version, join, &answer, &resident).await?;

        let others = via.iter().filter(|server| **server != resident);
        let witnesses = Vec::from_iter([&resident].into_iter().chain(others).cloned());
        let enter = |patience| {
            self.enter(&room, &join, &resident, &answer, KeySearch::new(&witnesses[..], patience))
        };
        match enter(KEY_PATIENCE + KEY_PATIENCE_PER_EVENT * answer.index.len() as u32).await {
            Err(Failure::Room(Error::Lacks(_))) => enter(LAST_KEY_PATIENCE).await,
            entered => entered,
        }
        .map_err(blame)?;

        // If another of our users is in the room, the join waits for its parents like any event.
        let shown = time::timeout(WAIT_TO_SHOW, until_joined(&room, join.sender())).await;
        shown.unwrap_or(Err(Error::Lacks(join.id().to_owned()).into()))
    }

    /// A restricted join is not an event until the authorizing server has signed it too.
    async fn authorized(
        &self,
        version: RoomVersion,
        join: Verified,
        answer: &Spooled,
        resident: &OwnedServerName,
    ) -> Result<Verified> {
        #[derive(Deserialize)]
        struct Restricted {
            join_authorised_via_users_server: OwnedUserId,
        }
        let Some(content) = join.content_as::<Restricted>() else { return Ok(join) };
        let signer = content.join_authorised_via_users_server.server_name();
        let copy = answer.index.event.as_deref().unwrap_or(join.json());
        let event = countersigned(version, &join, copy, signer);
        let event = event.map_err(|why| Failure::bad_answer(resident, why))?;
        let search = KeySearch::new([resident.clone()], LAST_KEY_PATIENCE);
        let verified = self.retrieval.examiner.verify(vec![event], &search).await.swap_remove(0);
        verified.map_err(|why| Failure::bad_answer(resident, why))
    }

    /// Begins the stay with as much of the answer as verifies. The resync brings the rest.
    async fn enter(
        &self,
        room: &Room,
        join: &Verified,
        resident: &ServerName,
        answer: &Spooled,
        search: KeySearch,
    ) -> Result<()> {
        let mut listed = self.retrieval.bulk.load(room, answer, &search).await?;
        listed.retain(|&hash| hash != join.hash());
        let total = listed.len();
        let state = room.read(|view| held_among(view, listed)).await?;
        let left_out = total - state.len();
        let members = if answer.index.members_omitted || left_out > 0 {
            Members::Omitted { servers_in_room: answer.index.servers.iter().cloned().collect() }
        } else {
            Members::Included
        };
        room.join(JoinAnswer { join: join.clone(), resident: resident.to_owned(), state, members })
            .await?;
        tracing::info!(room = %room.id(), user = %join.sender(), %resident, left_out, "joined");
        Ok(())
    }
}

fn held_among(view: &View, events: Vec<EventHash>) -> Result<Vec<EventHash>> {
    let if_held = |hash| view.has(hash).map(|is_held| is_held.then_some(hash)).transpose();
    Ok(events.into_iter().filter_map(if_held).collect::<Result<_, _>>()?)
}

async fn is_joined(room: &Room, user: &UserId) -> Result<bool> {
    let user = user.to_owned();
    let membership = room.read(move |view| view.status().state.known_membership(view, &user));
    Ok(membership.await? == Some(Membership::Join))
}

async fn until_joined(room: &Room, user: &UserId) -> Result<()> {
    loop {
        let before = room.status().state;
        if is_joined(room, user).await? {
            return Ok(());
        }
        room.until(|status| status.state != before).await;
    }
}
