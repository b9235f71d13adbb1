//! Joining a room through another server.

mod announcement;
mod confirmation;
mod fast_join;
mod feed;
mod flow;
mod handover;
mod later;
mod lost_gaps;
mod own_parents;
mod plain_screen;
mod referral;
mod rejected;
mod resume;
mod sending;
mod server_list;
mod sweep;
mod unanswered;
mod way_back;

use std::time::{Duration, Instant};

use futures_util::{TryFutureExt, future::OptionFuture};
use ruma::{
    CanonicalJsonObject, MilliSecondsSinceUnixEpoch, OwnedServerName, OwnedUserId, RoomId,
    ServerName, UserId, events::StateEventType,
};
use serde::Deserialize;
use tokio::{task::JoinHandle, time};
use tracing::Instrument;
use wade_graph::{
    AuthEvents, Draft, Listed, Membership, RoomVersion, Slot, Unauthorized, Verified,
};
use wade_keys::{Route, WayIn, Witnesses, verify::Awaited};
use wade_resync::{
    failure::{Failure, RemoteError, Result},
    large_answer::Spooled,
};
use wade_rooms::{Error, JoinAnswer, Members, MembershipRecord, Room, View};
use wade_store::{
    joins::{BegunJoin, SentJoin},
    rooms::Mark,
};
use wade_tasks::{joined, spawn};

pub(crate) use self::later::is_contested;
use self::{
    fast_join::Prefetch,
    flow::Flow,
    own_parents::may_be_for_its_parents,
    resume::{Through, is_given_up, may_have_been_taken},
    unanswered::Unanswered,
};
pub(super) use self::{handover::Refusals, rejected::RejectedJoins};
use super::{
    Remote,
    handshake::{MembershipRequest, Signed, countersigned, refusal},
};
use crate::handshake_event;

/// The owners of keys are asked about a hundred at a time, and each takes three round trips.
const TIMEOUT_PER_KEY: Duration = Duration::from_millis(3);

/// Without these a room seems more open than it is: a client would send its secrets in the clear.
const VITAL: [StateEventType; 3] = [
    StateEventType::RoomEncryption,
    StateEventType::RoomHistoryVisibility,
    StateEventType::RoomServerAcl,
];
const WAIT_TO_SHOW: Duration = Duration::from_secs(30);

/// How long a join waits for the room's earlier ones, which it had better follow. And how long a further
/// user's join then waits for its ancestors, which spares us asking for the state there.
const PATIENCE: Duration = Duration::from_millis(700);

const HAS_LEFT: &str = "the user has left the room since this join began";

/// A join that a resident has taken.
struct Sent {
    signed: Signed,
    answer: Spooled,
    prefetch: Option<Prefetch>,
}

/// When a user last stopped being joined, and when they last turned the room down from outside.
#[derive(Clone, Copy, Default)]
struct Departure {
    left: Option<Mark>,
    declined: Option<MilliSecondsSinceUnixEpoch>,
}

impl Departure {
    fn of(record: &MembershipRecord) -> Self {
        let declined = record.outside.as_ref().and_then(|outside| outside.declined_at);
        Self { left: record.departure, declined }
    }
}

/// Why a user is joined.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Occasion {
    Asked,
    /// The room counts them in already.
    Lost,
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
        let join = BegunJoin { room: room.into(), user: user.into(), via: via.to_vec(), content };
        self.join_to_the_end(join, Occasion::Asked).await
    }

    /// [`Self::join`] for a member whose join we have lost.
    pub(super) async fn join_again(
        &self,
        room: &RoomId,
        user: &UserId,
        via: &[OwnedServerName],
        content: CanonicalJsonObject,
    ) -> Result<(), RemoteError> {
        let join = BegunJoin { room: room.into(), user: user.into(), via: via.to_vec(), content };
        self.join_to_the_end(join, Occasion::Lost).await
    }

    /// Waits, for a while, if `room` is about to get its first member from this server.
    pub async fn arrival_in(&self, room: &RoomId) {
        let are_in = || self.rooms.get(room).is_some_and(|room| room.status().local_members > 0);
        time::timeout(WAIT_TO_SHOW, self.joins.ended(room, are_in)).await.ok();
    }

    async fn join_to_the_end(
        &self,
        join: BegunJoin,
        occasion: Occasion,
    ) -> Result<(), RemoteError> {
        let span = tracing::info_span!("join", room = %join.room, user = %join.user);
        let asked = time::Instant::now();
        joined(spawn(self.clone().join_in_turn(join.clone(), occasion).instrument(span))).await?;
        self.fetch_way_to_last_event(&join, asked).await;
        Ok(())
    }

    async fn join_in_turn(self, join: BegunJoin, occasion: Occasion) -> Result<()> {
        let is_second = self.joins.is_joining(&join.room);
        let under_way = self.joins.begin(join.clone());
        // A client that grew impatient has asked again.
        let is_repeated = |earlier: &BegunJoin| {
            earlier.user == join.user && join.via.iter().all(|it| earlier.via.contains(it))
        };
        under_way.after(is_repeated).await;
        time::timeout(PATIENCE, under_way.after(|_| true)).await.ok();
        if is_second && self.is_in(&join).await? {
            return Ok(());
        }
        let (began, unanswered) = (self.begin_join(&join).await?, Unanswered::default());
        let since = MilliSecondsSinceUnixEpoch::now();
        let outcome = match self.last_departure(&join.room, &join.user).await {
            Ok(known) => self.shake_hands(&join, occasion, known, &[], &unanswered).await,
            Err(failure) => Err(failure),
        };
        let failure = outcome.as_ref().err().filter(|_| unanswered.has_sent_a_join());
        let signed_since = (occasion == Occasion::Asked).then_some(since);
        let is_open = |failure: &Failure| {
            may_have_been_taken(failure)
                || matches!(failure, Failure::Peer(..)) && !unanswered.joins().is_empty()
        };
        if failure.is_some_and(is_open) {
            self.finish_later(join, began, signed_since, failure);
        } else {
            let abandoned = signed_since.filter(|_| failure.is_some_and(is_given_up));
            if let Err(failure) = self.end_join(&join, began, abandoned).await {
                tracing::warn!(room = %join.room, "a join stays noted until a restart: {failure}");
            }
        }
        outcome
    }

    async fn is_in(&self, join: &BegunJoin) -> Result<bool> {
        match self.rooms.get(&join.room) {
            Some(room) => is_joined(&room, &join.user).await,
            None => Ok(false),
        }
    }

    /// The caller has noted that the join is under way, and that it follows the user's `departure`.
    /// Any later one ends it, and so does a kick that has followed one of its `earlier` events.
    async fn shake_hands(
        &self,
        join: &BegunJoin,
        occasion: Occasion,
        departure: Departure,
        earlier: &[SentJoin],
        unanswered: &Unanswered,
    ) -> Result<()> {
        // A block puts no member out.
        if occasion == Occasion::Asked {
            self.rooms.check_not_blocked(&join.room, &join.user).await?;
        }
        if self.is_deactivated(&join.user).await? {
            return Err(refusal("the account has been deactivated"));
        }
        let wish =
            MembershipRequest::new(&join.room, &join.user, Membership::Join, join.content.clone());
        let servers = self.servers_for(&wish, &join.via).await?;
        // The others are in the room by the word of an earlier resident.
        let via =
            Vec::from_iter(servers.iter().filter(|server| join.via.contains(server)).cloned());
        tracing::debug!(room = %join.room, user = %join.user, "joining");
        self.greet(&via);
        let (flow, wish) = (&Flow::new(), &wish);
        let make = |server| async move {
            flow.stalled().await;
            unanswered.offer(self.up_to_date_offer(wish, server)).await
        };
        let asked = Instant::now();
        let conclude = |sent: Sent| {
            let signed = sent.signed.clone();
            self.enter(sent, &via, asked, departure)
                .inspect_err(|failure| self.rejected_joins.note(signed, failure))
        };
        let send_one = |signed: Signed| async move {
            self.check_worth_sending(&signed, flow).await?;
            if self.has_left_since(&join.room, &join.user, departure).await?
                || self.may_undo_a_kick(&signed, earlier, Through::AnyResident).await?
            {
                return Err(refusal(HAS_LEFT));
            }
            // The other resident may still answer, so this does not end the attempt.
            if self.may_undo_a_kick(&signed, &unanswered.joins(), Through::OtherResidents).await? {
                return Err(Failure::bad_answer(&signed.server, "its offer may follow a kick"));
            }
            let sent = self.note_as_sent(&signed.event).await?;
            unanswered.join(sent, self.send_join(signed, flow)).await
        };
        let send_one = &send_one;
        let send = |offered| async move {
            let Some(ours) = self.on_own_parents(&offered).await? else {
                return send_one(offered).await;
            };
            match send_one(ours).await {
                Err(failure) if may_be_for_its_parents(&failure) => send_one(offered).await,
                outcome => outcome,
            }
        };
        let attempt = || self.handshake(wish, &servers, &make, &send, &conclude);
        match attempt().await {
            // Another user's join has overtaken this one, or a peer's copy has overtaken the answer.
            Err(Failure::Room(Error::PartialState)) => attempt().await?,
            outcome => outcome?,
        }
        // Closing an account takes its user only out of the rooms that they are in by then.
        if self.is_deactivated(&join.user).await?
            && let Some(room) = self.rooms.get(&join.room)
            && is_joined(&room, &join.user).await?
        {
            let leave = Draft::membership(&join.user, &join.user, Membership::Leave, [].into());
            room.send(leave, None).await?;
        }
        Ok(())
    }

    async fn last_departure(&self, room: &RoomId, user: &UserId) -> Result<Departure> {
        Ok(self.record(room, user).await?.as_ref().map(Departure::of).unwrap_or_default())
    }

    /// Whether `user` has turned the room down since their last departure was `known`, or has got in
    /// by another way and gone again. A resident chooses how long a join takes, and must not undo that.
    async fn has_left_since(&self, room: &RoomId, user: &UserId, known: Departure) -> Result<bool> {
        // A state that merely lacks the user is nobody's word that they are to stay out.
        let is_out =
            |it: &MembershipRecord| it.membership != Membership::Join && it.event_id.is_some();
        Ok(self.record(room, user).await?.filter(is_out).is_some_and(|record| {
            let Departure { left, declined } = Departure::of(&record);
            left != known.left || declined.is_some() && declined != known.declined
        }))
    }

    pub(super) async fn is_deactivated(&self, user: &UserId) -> Result<bool> {
        let user = user.to_owned();
        let account = self.store.read(move |store| store.account(&user)).await?;
        Ok(account.is_some_and(|account| account.is_deactivated))
    }

    async fn enter(
        &self,
        sent: Sent,
        via: &[OwnedServerName],
        asked: Instant,
        departure: Departure,
    ) -> Result<()> {
        let Sent {
            signed: Signed { server: resident, version, event: join, .. },
            answer,
            prefetch,
        } = sent;
        let blame = |failure| blame(&resident, failure);
        let id = join.room_id().to_owned();
        self.correct_version(&join, version).await?;
        let prepare = || self.rooms.prepare(&id, version);
        let room = prepare().await.map_err(|error| blame(error.into()))?;
        tracing::debug!(%resident, events = answer.index.count(), "the answer is here");
        let join = self.authorized(version, join, &answer, &resident).await?;
        let history_end = prefetch.as_ref().and_then(|it| it.history_end.clone());
        let source = self.peer_clients.source(&room, resident.clone());
        let is_large = answer.index.servers.len() >= sweep::FEWEST_SERVERS;
        let asks = is_large && prefetch.is_none() && room.status().log_end.participation() == 0;
        let screen = asks.then(|| self.ask_for_screen(&source, &join, &answer.index.servers));
        let (keys, feed) = prefetch.map(|Prefetch { keys, feed, .. }| (keys, feed)).unzip();
        let enter = async {
            let mut way = way_in(&room, &resident, &answer, keys).await;
            if !room.status().acl.allows(&resident)
                && is_contested(&self.peer_clients.keys, &room).await?
            {
                way = way.despite_the_acl();
            }
            let (listed, members) = self.take_in(&room, &join, &answer, &resident, &way).await?;
            source.hold_auth_chain_of(&join).await?;
            tracing::debug!(%resident, "the answer is held");
            let members = match members {
                Members::Included if self.needs_resync(&room, &listed, &resident, via).await? => {
                    Members::Doubted
                }
                members => members,
            };
            let state = listed.iter().map(|listed| listed.hash).collect();
            let screen = OptionFuture::from(screen.map(plain_screen::in_time)).await.flatten();
            let history_end = history_end.or_else(|| Some(screen.as_ref()?.end.clone()));
            let (join, resident, via) = (join.clone(), resident.clone(), via.to_vec());
            let _turn = self.entries.take(id.clone()).await;
            if self.rooms.get(&id).is_some()
                && prepare().await?.view().number() != room.view().number()
            {
                return Err(Error::PartialState.into());
            }
            if self.has_left_since(&id, join.sender(), departure).await? {
                return Ok(None);
            }
            let participation = room.status().log_end.participation();
            room.join(JoinAnswer { join, resident, via, state, members, history_end, asked })
                .await?;
            Ok(Some((room.status().log_end.participation() > participation, screen)))
        };
        let (is_first, screen) = enter.await.map_err(blame)?.ok_or_else(|| refusal(HAS_LEFT))?;
        tracing::info!(room = %room.id(), user = %join.sender(), %resident, "joined");
        server_list::check(&self.peer_clients, &room, &resident, asked)
            .await
            .map_err(|it| blame(it.into()))?;
        let screen = screen.filter(|_| room.status().join_boundary.has_an_end());
        let showing = screen.map(|it| spawn(self.clone().show_screen(source.clone(), it)));
        spawn(source.recover_settings());
        if is_first {
            self.fetch_absence(&room, room.status().log_end.participation());
        }
        if feed.is_none() && is_first {
            spawn(announcement::ensure(self.peer_clients.clone(), room.clone(), resident.clone()));
            let (server, event) = (resident.clone(), join.clone());
            let (join, fed) =
                (Signed { server, version, event, key_hints: None }, self.fed.clone());
            spawn(feed::from_a_witness(self.peer_clients.clone(), room.clone(), join, fed));
        }
        if let Some(feed) = feed {
            feed.pour_into(room.clone());
        } else if is_large {
            spawn(sweep::sweep(self.peer_clients.clone(), room.clone(), resident.clone()));
        }
        // Once our user speaks, each of its requests would wait behind thousands of pushes.
        time::timeout(plain_screen::PATIENCE, OptionFuture::from(showing)).await.ok();

        if is_first { Ok(()) } else { until_counted(&room, &join, resident).await }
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
        } else if room.status().is_live() && !room.status().acl.allows(resident) {
            return Err(Failure::bad_answer(resident, "the room's ACL denies it"));
        }
        self.check_version(room, join, &listed, resident).await?;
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

/// What the room refuses of an answer is the fault of its `resident`.
fn blame(resident: &ServerName, failure: Failure) -> Failure {
    match failure {
        Failure::Room(Error::Store(_) | Error::PartialState) => failure,
        Failure::Room(error) => Failure::bad_answer(resident, error),
        _ => failure,
    }
}

fn is_overtaken(failure: &Failure) -> bool {
    matches!(failure, Failure::Room(Error::Unauthorized(Unauthorized(why))) if why == HAS_LEFT)
}

/// If another of our users is in the room, a `join` has been received like any event. It may win or
/// lose at any time, as its ancestors come.
async fn until_counted(room: &Room, join: &Verified, resident: OwnedServerName) -> Result<()> {
    let (id, user) = (join.id().to_owned(), join.sender());
    let decided = async {
        loop {
            time::timeout(PATIENCE, until_joined(room, user)).await.unwrap_or(Ok(()))?;
            let is_decided = room.count_join(id.clone(), resident.clone()).await?;
            if is_joined(room, user).await? {
                return Ok(());
            } else if is_decided {
                return Err(refusal("the room has changed, and no longer lets the user in"));
            }
        }
    };
    time::timeout(WAIT_TO_SHOW, decided).await.unwrap_or_else(|_| Err(Error::Lacks(id).into()))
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
