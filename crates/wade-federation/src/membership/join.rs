//! Joining a room through another server.

mod confirmation;
mod fast_join;
mod feed;
mod later;
mod resume;
mod server_list;
mod sweep;

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::{Duration, Instant},
};

use ruma::{
    CanonicalJsonObject, OwnedServerName, OwnedUserId, RoomId, ServerName, UserId,
    api::federation::membership::create_join_event, events::StateEventType,
};
use serde::Deserialize;
use tokio::{task::JoinHandle, time};
use tracing::Instrument;
use wade_graph::{AuthEvents, Listed, Membership, RoomVersion, Slot, Verified};
use wade_keys::{Route, WayIn, Witnesses, verify::Awaited};
use wade_net::Begun;
use wade_resync::{
    failure::{Failure, RemoteError, Result},
    large_answer::Spooled,
};
use wade_rooms::{Error, JoinAnswer, Members, Room, View};
use wade_store::joins::BegunJoin;
use wade_tasks::{joined, spawn};

use self::{fast_join::Prefetch, resume::may_have_been_taken};
use super::{
    Remote,
    handshake::{MembershipRequest, Signed, countersigned},
};
use crate::handshake_event;

/// A resident that will not omit the members of a huge room needs minutes to gather them.
const FIRST_BYTE: Duration = Duration::from_secs(300);

/// The owners of keys are asked about a hundred at a time, and each takes three round trips.
const TIMEOUT_PER_KEY: Duration = Duration::from_millis(3);

/// Without these a room seems more open than it is: a client would send its secrets in the clear.
const VITAL: [StateEventType; 3] = [
    StateEventType::RoomEncryption,
    StateEventType::RoomHistoryVisibility,
    StateEventType::RoomServerAcl,
];
const WAIT_TO_SHOW: Duration = Duration::from_secs(30);

/// A join that a resident has taken.
struct Sent {
    signed: Signed,
    answer: Answer,
    prefetch: Option<Prefetch>,
}

/// Until this much is here, another resident may be tried.
enum Answer {
    /// A plain resident's may have every member, and two such would share our link for minutes.
    Begun(Begun),
    Whole(Spooled),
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
        let span = tracing::info_span!("join", %room, %user);
        let (room, user) = (room.to_owned(), user.to_owned());
        let join = BegunJoin { room, user, via: via.to_vec(), content };
        Ok(joined(spawn(self.clone().join_in_turn(join).instrument(span))).await?)
    }

    /// Waits, for a while, if `room` is about to get its first member from this server.
    pub async fn arrival_in(&self, room: &RoomId) {
        if self.rooms.get(room).is_none_or(|room| room.status().local_members == 0) {
            time::timeout(WAIT_TO_SHOW, self.joins.ended(room)).await.ok();
        }
    }

    async fn join_in_turn(self, join: BegunJoin) -> Result<()> {
        let is_second = self.joins.turns.is_taken(&join.room);
        let _turn = self.joins.turns.take(&join.room).await;
        // A client that grew impatient has asked again.
        if let Some(room) = self.rooms.get(&join.room).filter(|_| is_second)
            && is_joined(&room, &join.user).await?
        {
            return Ok(());
        }
        let (began, was_sent) = (self.begin_join(&join).await?, AtomicBool::new(false));
        let outcome = self.shake_hands(&join, || was_sent.store(true, Relaxed)).await;
        if was_sent.into_inner() && outcome.as_ref().is_err_and(may_have_been_taken) {
            self.finish_later(join, began);
        } else if let Err(failure) = self.end_join(&join.room, &join.user).await {
            tracing::warn!(room = %join.room, "a join stays noted until a restart: {failure}");
        }
        outcome
    }

    /// The caller holds the room's turn.
    pub(super) async fn shake_hands(&self, join: &BegunJoin, on_sending: impl Fn()) -> Result<()> {
        self.rooms.check_not_blocked(&join.room).await?;
        let wish =
            MembershipRequest::new(&join.room, &join.user, Membership::Join, join.content.clone());
        let servers = self.servers_for(&wish, &join.via).await?;
        // The others are in the room by the word of an earlier resident.
        let via =
            Vec::from_iter(servers.iter().filter(|server| join.via.contains(server)).cloned());
        tracing::debug!(room = %join.room, user = %join.user, "joining");
        self.greet(&via);
        let make = |server| self.make_join(&wish, server);
        let asked = Instant::now();
        let conclude = |sent| self.enter(sent, &via, asked);
        let send = |join| {
            on_sending();
            self.send_join(join)
        };
        self.handshake(&wish, &servers, make, send, conclude).await
    }

    async fn send_join(&self, mut signed: Signed) -> Result<Sent> {
        tracing::debug!(resident = %signed.server, "sending the join");
        let (is_brief, prefetch) = (signed.key_hints.is_some(), self.look_ahead(&mut signed));
        let (join, bulk) = (&signed.event, &self.peer_clients.bulk);
        let (id, pdu) = (join.id().to_owned(), handshake_event::json(join).to_owned());
        let mut request = create_join_event::v2::Request::new(join.room_id().to_owned(), id, pdu);
        request.omit_members = true;
        let begun = bulk.begin(&signed.server, request, FIRST_BYTE).await?;
        tracing::debug!(resident = %signed.server, "the answer has begun");
        let answer = if is_brief {
            Answer::Whole(bulk.finish(&signed.server, begun, Spooled::read).await?)
        } else {
            Answer::Begun(begun)
        };
        Ok(Sent { signed, answer, prefetch })
    }

    async fn enter(&self, sent: Sent, via: &[OwnedServerName], asked: Instant) -> Result<()> {
        let Sent {
            signed: Signed { server: resident, version, event: join, .. },
            answer,
            prefetch,
        } = sent;
        let blame = |failure| match failure {
            Failure::Room(Error::Store(_)) => failure,
            Failure::Room(error) => Failure::bad_answer(&resident, error),
            _ => failure,
        };
        let answer = async {
            match answer {
                Answer::Begun(rest) => {
                    self.peer_clients.bulk.finish(&resident, rest, Spooled::read).await
                }
                Answer::Whole(answer) => Ok(answer),
            }
        };
        let (room, answer) = tokio::join!(self.rooms.prepare(join.room_id(), version), answer);
        let (answer, room) = (answer?, room.map_err(|error| blame(error.into()))?);
        tracing::debug!(%resident, events = answer.index.count(), "the answer is here");
        let join = self.authorized(version, join, &answer, &resident).await?;
        let (keys, feed) = prefetch.map(|Prefetch { keys, feed }| (keys, feed)).unzip();
        let enter = async {
            let way = way_in(&room, &resident, &answer, keys).await;
            let (listed, members) = self.take_in(&room, &join, &answer, &resident, &way).await?;
            self.peer_clients.source(&room, resident.clone()).hold_auth_chain_of(&join).await?;
            tracing::debug!(%resident, "the answer is held");
            let members = match members {
                Members::Included if self.needs_resync(&room, &listed, &resident, via).await? => {
                    Members::Doubted
                }
                members => members,
            };
            let state = listed.iter().map(|listed| listed.hash).collect();
            let (join, resident, via) = (join.clone(), resident.clone(), via.to_vec());
            Ok(room.join(JoinAnswer { join, resident, via, state, members, asked }).await?)
        };
        enter.await.map_err(blame)?;
        tracing::info!(room = %room.id(), user = %join.sender(), %resident, "joined");
        spawn(self.peer_clients.source(&room, resident.clone()).recover_settings());
        if room.status().state.is_partial() {
            spawn(server_list::complete(self.peer_clients.clone(), room.clone(), resident.clone()));
        }
        if let Some(feed) = feed {
            feed.pour_into(room.clone());
        } else if answer.index.servers.len() >= sweep::FEWEST_SERVERS {
            spawn(sweep::sweep(self.peer_clients.clone(), room.clone(), resident.clone()));
        }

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
        let copy = answer.index.event.as_deref().unwrap_or(handshake_event::json(&join));
        let event = countersigned(version, &join, copy, signer);
        let event = event.map_err(|why| Failure::bad_answer(resident, why))?;
        let way = WayIn::outside(Route::Handshake, join.room_id(), resident);
        let verified = self.peer_clients.verifier.verify_one(&way, event).await;
        verified.map_err(|why| Failure::bad_answer(resident, why))
    }

    /// Holds as much of the answer as verifies, and returns that state. The resync brings the rest.
    async fn take_in(
        &self,
        room: &Room,
        join: &Verified,
        answer: &Spooled,
        resident: &ServerName,
        way: &WayIn,
    ) -> Result<(Vec<Listed>, Members)> {
        let mut listed = self.peer_clients.bulk.load(room, answer, way, Awaited::ByAUser).await?;
        if self.overturn_false_join(room, join, &listed, resident).await? {
            // Only now does the room take those of its events that are unproven.
            self.peer_clients.bulk.load(room, answer, way, Awaited::ByAUser).await?;
        }
        listed.retain(|listed| listed.hash != join.hash());
        let (state, lacking) = room.read(|view| sort_out(view, listed)).await?;
        if let Some(vital) = lacking.iter().find(|it| VITAL.map(Slot::of).contains(&it.slot)) {
            return Err(Error::Lacks(vital.hash.event_id()).into());
        }
        if let left_out @ 1.. = lacking.len() {
            tracing::info!(room = %room.id(), left_out, "some of the state cannot be verified yet");
        }
        let members = if answer.index.members_omitted || !lacking.is_empty() {
            Members::Omitted {
                servers_in_room: answer.index.servers.iter().cloned().collect(),
                has_only_settings: answer.index.has_only_settings,
                unverified: lacking.iter().map(|it| it.slot).filter(|it| !it.is_member()).collect(),
            }
        } else {
            Members::Included
        };
        Ok((state, members))
    }

    /// Whether a `state` that has every member must still be checked before it counts as full:
    /// because some of it is unproven, or because a witness can confirm it at little cost.
    async fn needs_resync(
        &self,
        room: &Room,
        state: &[Listed],
        resident: &ServerName,
        via: &[OwnedServerName],
    ) -> Result<bool> {
        if !room.status().unproven.unlisted().is_empty() {
            return Ok(true);
        }
        let slots = [StateEventType::RoomCreate, StateEventType::RoomPowerLevels].map(Slot::of);
        let levels = state.iter().filter(|listed| slots.contains(&listed.slot));
        let levels = Vec::from_iter(levels.map(|listed| listed.hash.event_id()));
        let find = move |view: &View| -> wade_rooms::Result<AuthEvents> {
            levels.iter().filter_map(|id| view.find(id).transpose()).collect()
        };
        let moderators = room.read(find).await?.moderators(room.version());
        let moderators = moderators.iter().map(|user| user.server_name().to_owned());
        let witnesses = Witnesses::new(room.id(), via.iter().cloned(), moderators);
        Ok(!witnesses.with_digests(&self.peer_clients.keys, resident).is_empty())
    }
}

/// How the events of the resident's `answer` come in. Waits for the search for `keys`, if one began
/// ahead of the answer.
async fn way_in(
    room: &Room,
    resident: &ServerName,
    answer: &Spooled,
    keys: Option<JoinHandle<()>>,
) -> WayIn {
    let way = WayIn::new(Route::JoinAnswer, room, resident);
    match keys {
        Some(keys) => {
            joined(keys).await;
            way.without_waiting()
        }
        None => way.waiting_longer(TIMEOUT_PER_KEY * answer.index.key_count() as u32),
    }
}

/// The events that are held, and the rest.
fn sort_out(view: &View, events: Vec<Listed>) -> Result<(Vec<Listed>, Vec<Listed>)> {
    let (mut held, mut lacking) = (Vec::new(), Vec::new());
    for event in events {
        if view.has(event.hash)? { held.push(event) } else { lacking.push(event) }
    }
    Ok((held, lacking))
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
