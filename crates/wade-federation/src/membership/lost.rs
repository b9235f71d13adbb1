//! Users whom a room counts in, while we have nobody there (journal/lost-disks.md).
//!
//! Their join was lost with a disk, or went through unbeknown to us, or resolution has undone
//! their removal. A peer's [reminder](wade_delivery::inbound::Reminder) only raises the question. The answer
//! comes from servers that the peer did not choose, and takes a join that we signed ourselves.

use std::iter;

use futures_util::future::join_all;
use ruma::{
    OwnedEventId, OwnedServerName, RoomId, ServerName,
    api::federation::event::get_event::v1 as get_event,
};
use tokio::{sync::mpsc, time};
use wade_delivery::inbound::Reminder;
use wade_graph::{Membership, Pdu, RoomVersion, Slot};
use wade_keys::{
    Route, WayIn, Witnesses,
    verify::{parse, usable},
};
use wade_resync::{
    failure::{Failure, RemoteError, Result},
    peer_client::TEMPLATE_LIMITS,
    room_locks::RoomLocks,
};
use wade_rooms::{MembershipRecord, View};

use super::{Remote, content_of, membership_at_peer::MembershipAtPeer};

/// How many changes of a user's membership are looked through for their own leave.
const MAX_CHANGES: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Finding {
    Counted,
    /// By all that answered.
    CountedBySome,
    NotCounted,
}

impl Remote {
    pub(crate) async fn heed(self, mut reminders: mpsc::Receiver<Reminder>) {
        let turns = RoomLocks::default();
        while let Some(reminder) = reminders.recv().await {
            let (remote, turns) = (self.clone(), turns.clone());
            tokio::spawn(async move {
                // Most likely the peer has yet to hear of a leave or a kick.
                time::sleep(remote.first_pause()).await;
                if let Err(failure) = remote.look_into(&reminder, &turns).await {
                    tracing::info!(room = %reminder.room, "a reminder was not acted on: {failure}");
                }
            });
        }
    }

    async fn look_into(&self, reminder: &Reminder, turns: &RoomLocks) -> Result<(), RemoteError> {
        let Reminder { room, user, origin, .. } = reminder;
        let Some((version, join)) = self.counted_join(reminder).await else { return Ok(()) };
        let witnesses = self.witnesses_to(&join, version, origin).await?;
        let _turn = turns.take(room).await;
        let mut finding = self.poll(&witnesses, &join).await;
        if finding == Finding::CountedBySome {
            // The silent one may have a kick that is still on its way to the others.
            time::sleep(self.rejoin_after).await;
            finding = self.poll(&witnesses, &join).await;
        }
        if finding == Finding::NotCounted || self.is_in(room) {
            return Ok(());
        }
        let (who, place) = (user.clone(), room.clone());
        let record = self.store.read(move |store| store.membership(&who, &place)).await;
        let record = record.map_err(Failure::from)?;
        let is_at_the_door = (record.as_ref())
            .is_some_and(|it| matches!(it.membership, Membership::Invite | Membership::Knock));
        if self.has_quit_since(&join, version, record).await? {
            tracing::warn!(%room, %user, "the room counts in a user who has left it");
            // That would also turn down an invite, or a join under way, which are the user's affair.
            if is_at_the_door || self.joins.turns.is_taken(room) {
                return Ok(());
            }
            self.leave(room, user, &witnesses, [].into()).await
        } else {
            tracing::warn!(%room, %user, "the room counts in a user whom we thought outside");
            self.join(room, user, &witnesses, content_of(&join)).await
        }
    }

    fn is_in(&self, room: &RoomId) -> bool {
        self.rooms.get(room).is_some_and(|room| room.status().local_members > 0)
    }

    /// The reminder's join, if it is our own and its sender still counts it.
    async fn counted_join(&self, reminder: &Reminder) -> Option<(RoomVersion, Pdu)> {
        let Reminder { room, user, origin, join, .. } = reminder;
        if self.is_in(room) {
            return None;
        }
        let MembershipAtPeer::Welcome(terms) = self.regard(origin, room, user).await else {
            return None;
        };
        let join = usable(parse(terms.version, room, join))?;
        let way = WayIn::outside(Route::Handshake, room, origin);
        let join = usable(self.peer_clients.verifier.verify_one(&way, join).await)?;
        let is_it = join.membership() == Some(Membership::Join)
            && join.sender() == user
            && terms.auth_events.iter().any(|id| id == join.id());
        is_it.then(|| (terms.version, join.into_pdu()))
    }

    /// The witnesses of our last stay, and whoever made the rules that `join` cites. An ID is a
    /// hash, so `origin` has no say in who those are.
    async fn witnesses_to(
        &self,
        join: &Pdu,
        version: RoomVersion,
        origin: &ServerName,
    ) -> Result<Vec<OwnedServerName>> {
        let author = async |id: OwnedEventId| {
            let (transport, request) =
                (&self.peer_clients.transport, get_event::Request::new(id.clone()));
            let answer = transport.send_within(origin, request, TEMPLATE_LIMITS).await.ok()?;
            let event = usable(parse(version, join.room_id(), &answer.pdu))?;
            (event.id() == id).then(|| event.claimed_sender().server_name().to_owned())
        };
        let authors = join_all(join.authorizers(version).into_iter().map(author)).await;
        // Otherwise it could withhold those that would contradict it.
        let mut servers = authors.into_iter().collect::<Option<Vec<_>>>().unwrap_or_default();
        if let Some(room) = self.rooms.get(join.room_id()) {
            servers.extend(Witnesses::of(&room).await?.all().cloned());
        }
        servers.retain(|server| *server != self.identity.server_name);
        servers.sort();
        servers.dedup();
        Ok(servers)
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
        match (is_counted, is_whole) {
            (true, true) => Finding::Counted,
            (true, false) => Finding::CountedBySome,
            (false, _) => Finding::NotCounted,
        }
    }

    /// Whether the user's last word is that they want no more of the room. Anybody can overwrite
    /// their `record` by an invite, so the room as we left it is consulted too.
    async fn has_quit_since(
        &self,
        join: &Pdu,
        version: RoomVersion,
        record: Option<MembershipRecord>,
    ) -> Result<bool> {
        let is_forgotten = record.as_ref().is_some_and(|record| record.is_forgotten);
        let outside = record.and_then(|record| record.outside);
        let outside = outside.and_then(|it| usable(parse(version, join.room_id(), &it.pdu)));
        if is_forgotten || outside.is_some_and(|it| quits(it.claimed(), join)) {
            return Ok(true);
        }
        let (Some(room), join) = (self.rooms.get(join.room_id()), join.clone()) else {
            return Ok(false);
        };
        let search = move |view: &View| -> Result<bool> {
            let Some(last) =
                view.status().state.known().event(view, Slot::member(join.sender()))?
            else {
                return Ok(false);
            };
            let line = view.member_line(last, MAX_CHANGES)?;
            let since = Vec::from_iter(line.iter().take_while(|it| it.id() != join.id()));
            // A moderator can make the line as long as they like.
            Ok(since.len() == MAX_CHANGES || since.iter().any(|it| quits(it, &join)))
        };
        room.read(search).await
    }
}

fn quits(event: &Pdu, join: &Pdu) -> bool {
    event.membership() == Some(Membership::Leave)
        && event.sender() == join.sender()
        && is_later(event, join)
}

/// For two member events that we signed for one user.
fn is_later(this: &Pdu, that: &Pdu) -> bool {
    let cites = |one: &Pdu, other: &Pdu| one.auth_events().iter().any(|id| id == other.id());
    cites(this, that) || !cites(that, this) && this.origin_server_ts() >= that.origin_server_ts()
}
