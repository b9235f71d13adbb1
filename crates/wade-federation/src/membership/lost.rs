//! Users whom a room counts in, while we do not follow that room.
//!
//! Their join was lost with a disk, or went through without our knowing. A room that we do follow
//! needs none of this, since its events decide who is in it, unless we are out by one that the others cannot place. Here we have no events to go by, so a
//! peer's [reminder](wade_delivery::inbound::Reminder) only raises the question. It takes a join that we
//! signed ourselves, and servers that the peer did not choose can veto it.
//!
//! A plain server sends no reminders. If one pushes us events or receipts of such a room, we look for our joins in
//! its state, and treat those as reminders.

use std::{iter, sync::Arc, time::Duration};

use futures_util::{TryFutureExt, future::join_all};
use ruma::{
    MilliSecondsSinceUnixEpoch, OwnedEventId, OwnedRoomId, OwnedServerName, OwnedUserId,
    ServerName,
    api::federation::event::{get_event::v1 as get_event, get_room_state::v1 as get_state},
};
use serde::Deserialize;
use tokio::{
    sync::{Semaphore, mpsc},
    time,
};
use wade_delivery::inbound::{Reminder, Reminders, Sighting};
use wade_graph::{Membership, Pdu, RoomVersion};
use wade_keys::verify::{parse, usable};
use wade_net::SpoolLimits;
use wade_resync::{
    failure::{Failure, RemoteError, Result},
    peer_client::TEMPLATE_LIMITS,
};
use wade_rooms::{MembershipRecord, View};
use wade_store::Store;
use wade_tasks::{Turns, spawn_worker};

use super::{Remote, content_of, membership_at_peer::MembershipAtPeer, state_sieve::StateSieve};

/// Anybody can push an event, so we take one state at a time, with a pause. A few that outlast their
/// turn may go on beside the others.
const TURN: Duration = Duration::from_secs(20);
const SLOW_STATES: usize = 2;
const SLOWEST_STATE: Duration = Duration::from_mins(10);
const STATE_LIMITS: SpoolLimits = SpoolLimits {
    first_byte: SLOWEST_STATE,
    body: SLOWEST_STATE,
    stall: Duration::from_secs(30),
    max_bytes: 1 << 30,
};
const BETWEEN_STATES: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Finding {
    Counted,
    /// No witness objects, but not all have answered.
    Undisputed,
    NotCounted,
}

impl Remote {
    pub(crate) async fn heed(self, mut reminders: mpsc::Receiver<Reminder>) {
        let turns = Arc::new(Turns::new(1));
        while let Some(reminder) = reminders.recv().await {
            let (remote, turns) = (self.clone(), turns.clone());
            spawn_worker("lost membership", async move {
                // Most likely the peer has yet to hear of a leave or a kick.
                time::sleep(remote.first_pause()).await;
                let Reminder { room, user, .. } = &reminder;
                match remote.look_into(&reminder, &turns).await {
                    Ok(()) => remote.rooms.set_join_as_lost(room, user, false),
                    Err(failure) => tracing::info!(%room, "a reminder was not acted on: {failure}"),
                }
            });
        }
    }

    pub(crate) async fn seek_our_joins(
        self,
        mut sightings: mpsc::Receiver<Sighting>,
        reminders: Reminders,
    ) {
        let slow = Arc::new(Semaphore::new(SLOW_STATES));
        while let Some(sighting) = sightings.recv().await {
            let Sighting { room, at, .. } = &sighting;
            // A plain peer expects no such request sooner (ruling 10).
            time::sleep_until(*at + self.first_pause()).await;
            if self.rooms.get(room).is_some() || self.joins.is_joining(room) {
                continue;
            }
            let mut search = Box::pin(self.clone().search_state(sighting, reminders.clone()));
            if time::timeout(TURN, &mut search).await.is_err()
                && let Ok(place) = slow.clone().try_acquire_owned()
            {
                spawn_worker("slow state", async move {
                    time::timeout(SLOWEST_STATE, search).await.ok();
                    drop(place);
                });
            }
            time::sleep(BETWEEN_STATES).await;
        }
    }

    async fn search_state(
        self,
        Sighting { origin, room, ids, is_unseen, .. }: Sighting,
        reminders: Reminders,
    ) {
        for id in ids {
            // It may be our join itself, which the state before it lacks.
            let (transport, event) =
                (&self.peer_clients.transport, get_event::Request::new(id.clone()));
            if is_unseen
                && let Ok(answer) = transport.send_within(&origin, event, TEMPLATE_LIMITS).await
            {
                reminders.find_in(&[answer.pdu], &room, &origin);
            }
            let request = get_state::Request::new(id, room.clone());
            let (found, at, from) = (reminders.clone(), room.clone(), origin.clone());
            let sieve = StateSieve::new(move |event| found.find_in(&[event], &at, &from));
            let answer = transport.begin(&origin, request, STATE_LIMITS);
            if let Err(error) = answer.and_then(|answer| answer.pour(sieve)).await {
                tracing::debug!(%room, %origin, "no state for an unknown room: {error}");
            }
        }
    }

    async fn look_into(
        &self,
        reminder: &Reminder,
        turns: &Turns<OwnedRoomId>,
    ) -> Result<(), RemoteError> {
        let Reminder { room, user, origin, .. } = reminder;
        let Some((version, join)) = self.counted_join(reminder).await else { return Ok(()) };
        let Some(mut witnesses) = self.witnesses_to(&join, version, origin).await else {
            return Ok(());
        };
        let _turn = turns.take(room.clone()).await;
        let mut finding = self.poll(&witnesses, &join).await;
        if finding == Finding::Undisputed {
            // The silent one may have a kick that is still on its way to the others.
            time::sleep(self.rejoin_after).await;
            finding = self.poll(&witnesses, &join).await;
        }
        // Only we can count a removal whose parent is lost, so the others are given a leave in its place.
        let is_removed = match self.rooms.get(room) {
            Some(room) => room.read(View::is_out_across_a_gap).await?,
            None => false,
        };
        if finding == Finding::NotCounted || !is_removed && self.room_knows_better(&join).await? {
            return Ok(());
        }
        // The witnesses may all be gone for good, or may have been ourselves.
        witnesses.push(origin.clone());
        let (who, id, date) = (user.clone(), room.clone(), join.origin_server_ts());
        let look_up = move |store: &Store| -> wade_store::Result<_> {
            let is_abandoned = store.is_abandoned_join(&id, &who, date)?;
            Ok((store.membership(&who, &id)?, is_abandoned, store.is_suspended(&who)?))
        };
        let (record, is_abandoned, is_suspended) =
            self.store.read(look_up).await.map_err(Failure::from)?;
        let is_at_the_door = (record.as_ref())
            .is_some_and(|it| matches!(it.membership, Membership::Invite | Membership::Knock));
        let has_quit = record.is_some_and(|record| has_quit_since(&join, &record));
        if is_removed || has_quit || is_abandoned || self.is_deactivated(user).await? {
            tracing::warn!(%room, %user, "the room counts in a user who has left it");
            // That would also turn down an invite, or a join under way, which are the user's affair.
            if is_at_the_door || self.joins.is_joining(room) {
                return Ok(());
            }
            self.leave(room, user, &witnesses, [].into()).await.map(drop)
        } else if is_suspended == Some(true) {
            Ok(())
        } else {
            tracing::warn!(%room, %user, "the room counts in a user whom we thought outside");
            self.join_again(room, user, &witnesses, content_of(&join)).await
        }
    }

    /// Whether we have a member in the room, or its events have put the user out after `join`.
    async fn room_knows_better(&self, join: &Pdu) -> wade_rooms::Result<bool> {
        let Some(room) = self.rooms.get(join.room_id()) else { return Ok(false) };
        let (user, depth) = (join.sender().to_owned(), join.depth());
        room.read(move |view: &View| {
            let last = view.membership(&user)?.and_then(|record| record.event_id);
            let last = last.map(|id| view.find(&id)).transpose()?.flatten();
            Ok(view.status().local_members > 0 || last.is_some_and(|it| it.depth() >= depth))
        })
        .await
    }

    /// The reminder's join, if it is our own and its sender still counts it.
    async fn counted_join(&self, reminder: &Reminder) -> Option<(RoomVersion, Pdu)> {
        let Reminder { room, user, origin, join, .. } = reminder;
        if self.rooms.get(room).is_some_and(|room| room.status().local_members > 0) {
            return None;
        }
        let MembershipAtPeer::Welcome(terms) = self.regard(origin, room, user).await else {
            return None;
        };
        let join = usable(parse(terms.version, room, join))?;
        let join = self.peer_clients.verifier.our_own(room, join)?;
        let is_it = join.membership() == Some(Membership::Join)
            && join.sender() == user
            && terms.auth_events.iter().any(|id| id == join.id());
        is_it.then_some((terms.version, join))
    }

    /// Whoever made the rules that `join` cites. An ID is a hash, so `origin` has no say in who those
    /// are. `None` if it withholds any, since that might be the one to contradict it.
    async fn witnesses_to(
        &self,
        join: &Pdu,
        version: RoomVersion,
        origin: &ServerName,
    ) -> Option<Vec<OwnedServerName>> {
        let author = async |id: OwnedEventId| {
            let (transport, request) =
                (&self.peer_clients.transport, get_event::Request::new(id.clone()));
            let answer = transport.send_within(origin, request, TEMPLATE_LIMITS).await.ok()?;
            let event = usable(parse(version, join.room_id(), &answer.pdu))?;
            (event.id() == id).then(|| event.claimed_sender().server_name().to_owned())
        };
        let authors = join_all(join.authorizers(version).into_iter().map(author)).await;
        let mut servers = authors.into_iter().collect::<Option<Vec<_>>>()?;
        servers.retain(|server| *server != self.identity.server_name);
        servers.sort();
        servers.dedup();
        Some(servers)
    }

    async fn poll(&self, witnesses: &[OwnedServerName], join: &Pdu) -> Finding {
        let ask = |witness: &'_ OwnedServerName| {
            let witness = witness.clone();
            async move { self.regard(&witness, join.room_id(), join.sender()).await }
        };
        let (mut is_counted, mut is_whole) = (false, true);
        for (witness, regard) in iter::zip(witnesses, join_all(witnesses.iter().map(ask)).await) {
            match regard {
                MembershipAtPeer::Welcome(terms)
                    if terms.auth_events.iter().any(|id| id == join.id()) =>
                {
                    is_counted = true;
                }
                MembershipAtPeer::Welcome(_) | MembershipAtPeer::Barred => {
                    tracing::debug!(%witness, join = %join.id(), "it does not count that join");
                    return Finding::NotCounted;
                }
                MembershipAtPeer::Silent => is_whole = false,
                MembershipAtPeer::Ignorant => {}
            }
        }
        if is_counted && is_whole { Finding::Counted } else { Finding::Undisputed }
    }
}

/// Whether the user's last word is that they want no more of the room. That they have forgotten it says
/// nothing, since that may be from before `join`.
fn has_quit_since(join: &Pdu, record: &MembershipRecord) -> bool {
    let declined_at = record.outside.as_ref().and_then(|outside| outside.declined_at);
    // Anybody can make an invite and take it back, so only the user's own leave counts by itself.
    let own_leave = (record.outside.as_ref())
        .filter(|_| record.membership == Membership::Leave)
        .and_then(|outside| serde_json::from_str::<Signed>(outside.pdu.get()).ok())
        .filter(|leave| leave.sender == join.sender());
    let quit_at = declined_at.max(own_leave.map(|leave| leave.origin_server_ts));
    quit_at >= Some(join.origin_server_ts())
}

#[derive(Deserialize)]
struct Signed {
    sender: OwnedUserId,
    origin_server_ts: MilliSecondsSinceUnixEpoch,
}
