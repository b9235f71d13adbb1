//! Users whom a room counts in, while we have nobody there (journal/241).
//!
//! Their join was lost with a disk, or went through unbeknown to us, or resolution has undone
//! their removal. A peer's [reminder](crate::inbox::Reminder) only raises the question. The answer
//! comes from servers that the peer did not choose, and takes a join that we signed ourselves.

use std::{iter, time::Duration};

use futures_util::future::join_all;
use ruma::{
    OwnedEventId, OwnedServerName, RoomId, ServerName,
    api::federation::event::get_event::v1 as get_event,
};
use tokio::{sync::mpsc, time};
use wade_graph::{Membership, Pdu, RoomVersion};

use super::{Remote, content_of, regard::Regard};
use crate::{
    examine::{KeySearch, parse, usable},
    failure::{RemoteError, Result},
    inbox::Reminder,
    source::TEMPLATE_LIMITS,
    turns::Turns,
    witnesses::Witnesses,
};

const KEY_PATIENCE: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Finding {
    Counted,
    /// By all that answered.
    CountedBySome,
    NotCounted,
}

impl Remote {
    pub(crate) async fn heed(self, mut reminders: mpsc::Receiver<Reminder>) {
        let turns = Turns::default();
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

    async fn look_into(&self, reminder: &Reminder, turns: &Turns) -> Result<(), RemoteError> {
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
        if self.has_quit_since(&join, version).await? {
            tracing::warn!(%room, %user, "the room counts in a user who has left it");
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
        let Regard::Welcome(terms) = self.regard(origin, room, user).await else { return None };
        let join = usable(parse(terms.version, room, join))?;
        let search = KeySearch::among(Witnesses::none(room), KEY_PATIENCE);
        let join = usable(self.retrieval.examiner.verify(vec![join], &search).await.pop()?)?;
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
                (&self.retrieval.transport, get_event::Request::new(id.clone()));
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
                Regard::Welcome(terms) if terms.auth_events.iter().any(|id| id == join.id()) => {
                    is_counted = true;
                }
                Regard::Welcome(_) | Regard::Barred => {
                    tracing::debug!(%witness, join = %join.id(), "it does not count that join");
                    return Finding::NotCounted;
                }
                Regard::Silent => is_whole = false,
                Regard::Ignorant => {}
            }
        }
        match (is_counted, is_whole) {
            (true, true) => Finding::Counted,
            (true, false) => Finding::CountedBySome,
            (false, _) => Finding::NotCounted,
        }
    }

    /// Whether the user's last word is that they want no more of the room.
    async fn has_quit_since(&self, join: &Pdu, version: RoomVersion) -> Result<bool> {
        let (user, room) = (join.sender().to_owned(), join.room_id().to_owned());
        let record = self.store.read(move |store| store.membership(&user, &room)).await?;
        let Some(record) = record else { return Ok(false) };
        let last = match (record.outside, record.event_id.zip(self.rooms.get(join.room_id()))) {
            (Some(outside), _) => {
                usable(parse(version, join.room_id(), &outside.pdu)).map(|it| it.vouch().into_pdu())
            }
            (None, Some((id, room))) => {
                room.read(move |view| view.find(&id)).await?.map(|event| event.pdu.clone())
            }
            (None, None) => None,
        };
        let leave = last.filter(|last| last.sender() == join.sender());
        let leave = leave.filter(|_| record.membership == Membership::Leave);
        Ok(record.is_forgotten || leave.is_some_and(|leave| is_later(&leave, join)))
    }
}

/// For two member events that we signed for one user.
fn is_later(this: &Pdu, that: &Pdu) -> bool {
    let cites = |one: &Pdu, other: &Pdu| one.auth_events().iter().any(|id| id == other.id());
    cites(this, that) || !cites(that, this) && this.origin_server_ts() >= that.origin_server_ts()
}
