//! Finding out whether an invite or a knock still stands, as long as our own state lacks it.
//!
//! A third server may say that it has ended an invite. We [believe only the inviter's server](crate::outside::ends),
//! and a plain one passes no removal on. So the removal is kept on disk, and that server is asked for a
//! join's template for as long as the invite stands.
//!
//! Either can also [end without a word to us](doubts).

mod answers;
mod doubts;

use std::{
    collections::{HashMap, hash_map::Entry},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use ruma::{
    EventId, OwnedEventId, OwnedRoomId, OwnedServerName, OwnedUserId, RoomId, UserId,
    api::federation::membership::prepare_join_event::v1 as make_join, serde::Raw,
};
use tokio::{sync::watch, time};
use wade_graph::{Membership, Pdu, RoomVersion};
use wade_limits::{RateLimiter, RateLimits, strangers};
use wade_net::Transport;
use wade_resync::peer_client::TEMPLATE_LIMITS;
use wade_rooms::{Result, Rooms};
use wade_store::{Batch, Store, StreamPosition};
use wade_tasks::{Backoff, Turns, spawn_service, spawn_worker};

use self::doubts::Outcome;
use crate::outside::{follows, invite_or_knock, outside_event, parse_as};

const RETRIES: Backoff = Backoff::new(Duration::from_millis(500), Duration::from_hours(1));
/// While somebody has said that it is over, the pauses grow no longer than this.
const LONGEST_IN_DISPUTE: Duration = Duration::from_mins(10);

/// How often new invites and knocks are looked for, and how many records are read together.
const LOOK_FOR_NEW: Duration = Duration::from_secs(10);
const READ_AT_ONCE: u32 = 256;

/// So many servers' removals are kept for one invite.
const MOST_REMOVALS: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Progress {
    Over,
    InDispute,
    Undisputed,
}

#[derive(Clone)]
pub(super) struct DisputedInvites {
    store: Store,
    rooms: Rooms,
    transport: Transport,
    /// Charged to the inviter's server.
    inquiries: Arc<RateLimiter<OwnedServerName>>,
    /// A server is asked about one invite at a time, unless it has put that in doubt.
    unprompted: Arc<Turns<OwnedServerName>>,
    /// Wakes each invite's task.
    tasks: Arc<Mutex<HashMap<OwnedEventId, watch::Sender<()>>>>,
}

impl DisputedInvites {
    pub(super) async fn open(
        store: Store,
        rooms: Rooms,
        transport: Transport,
    ) -> wade_store::Result<Self> {
        let noted = store.read(Store::disputed_invites).await?;
        let inquiries = RateLimiter::new(strangers::INVITE_INQUIRIES, RateLimits::Enforced).into();
        let unprompted = Turns::new(1).into();
        let invites =
            Self { store, rooms, transport, inquiries, unprompted, tasks: Arc::default() };
        noted.into_iter().for_each(|(user, room, invite)| invites.attend(user, room, invite));
        spawn_service("open invites", invites.clone().attend_to_all());
        Ok(invites)
    }

    /// Goes by the records, and so finds those too that a restore or an earlier run has left.
    async fn attend_to_all(self) {
        let mut since = StreamPosition::default();
        loop {
            time::sleep(LOOK_FOR_NEW).await;
            while since < self.store.position() {
                let read = move |store: &Store| -> wade_store::Result<_> {
                    let end =
                        store.end_of_outside_memberships(since, store.position(), READ_AT_ONCE)?;
                    Ok((end, store.outside_memberships(since, end)?))
                };
                let Ok((end, records)) = self.store.read(read).await else { break };
                for (user, record) in &records {
                    if matches!(record.membership, Membership::Invite | Membership::Knock)
                        && let Some(id) = &record.event_id
                        && !self.tasks.lock().contains_key(id)
                    {
                        self.attend(user.clone(), record.room_id.clone(), id.clone());
                    }
                }
                since = end;
                if records.is_empty() {
                    break;
                }
            }
        }
    }

    /// Returns once the verified `removal` of `user` is on disk.
    pub(super) async fn note(&self, user: &UserId, invite: &EventId, removal: &Pdu) -> Result<()> {
        let id = invite.to_owned();
        let kept = self.store.read(move |store| store.unconfirmed_removals(&id)).await?;
        if kept.len() < MOST_REMOVALS {
            let mut batch = Batch::default();
            batch.add_unconfirmed_removal(user, invite, removal);
            self.store.commit(batch).await?;
        }
        self.attend(user.to_owned(), removal.room_id().to_owned(), invite.to_owned());
        Ok(())
    }

    fn attend(&self, user: OwnedUserId, room: OwnedRoomId, invite: OwnedEventId) {
        let mut news = match self.tasks.lock().entry(invite.clone()) {
            Entry::Occupied(task) => return task.get().send_replace(()),
            Entry::Vacant(place) => place.insert(watch::Sender::new(())).subscribe(),
        };
        let invites = self.clone();
        spawn_worker("ask about an invite", async move {
            let mut pause = RETRIES.first;
            loop {
                let progress = invites.settle(&user, &room, &invite, pause).await;
                let progress = progress.unwrap_or_else(|error| {
                    tracing::warn!(%room, "an invite stays in dispute: {error}");
                    Progress::InDispute
                });
                if progress == Progress::Over {
                    let mut tasks = invites.tasks.lock();
                    if !news.has_changed().unwrap_or(false) {
                        tasks.remove(&invite);
                        break;
                    }
                } else if progress == Progress::InDispute {
                    pause = pause.min(LONGEST_IN_DISPUTE);
                }
                // However many removals come, they do not set the pace.
                time::sleep(RETRIES.first).await;
                let woken = time::timeout(pause.saturating_sub(RETRIES.first), news.changed());
                let begins_a_dispute = woken.await.is_ok() && progress != Progress::InDispute;
                pause = if begins_a_dispute { RETRIES.first } else { RETRIES.after(pause) };
            }
        });
    }

    /// The `pause` shows for how long the invite has stood, or else its dispute has gone on.
    async fn settle(
        &self,
        user: &UserId,
        room: &RoomId,
        id: &EventId,
        pause: Duration,
    ) -> Result<Progress> {
        let standing = invite_or_knock(&self.store, &self.rooms, user, room).await?;
        if let Some((_, invite)) = standing.filter(|(_, invite)| invite.id() == id) {
            // The room's graph has it, and knows better for as long as we follow that.
            if self.is_in(room) && outside_event(&self.store, user, room).await?.is_none() {
                return Ok(Progress::Undisputed);
            }
            let (removals, others): (Vec<_>, _) =
                self.kept_for(id).await?.into_iter().partition(|it| {
                    matches!(it.membership(), Some(Membership::Leave | Membership::Ban))
                });
            let is_disputed = !removals.is_empty();
            let end = match self.borne_out(user, &invite, removals).await {
                Some(removal) => removal,
                None => match self.weigh_doubts(user, &invite, others, pause).await? {
                    Outcome::GivesWayTo(event) => *event,
                    Outcome::Stands if !is_disputed => return Ok(Progress::Undisputed),
                    Outcome::Stands | Outcome::Open => return Ok(Progress::InDispute),
                },
            };
            let (who, room) = (user.to_owned(), room.to_owned());
            let record = self.store.read(move |store| store.membership(&who, &room)).await?;
            // It outlasts the invite, in case that comes back.
            let preview = record.and_then(|it| it.outside).map(|it| it.stripped_state);
            let is_news = |present: Option<&_>| follows(&end, Some(id), present);
            let is_knock = end.membership() == Some(Membership::Knock);
            let via = Vec::from_iter(is_knock.then(|| invite.sender().server_name().to_owned()));
            self.rooms.record_outside_if(is_news, &end, preview.unwrap_or_default(), via).await?;
        }
        let mut batch = Batch::default();
        batch.forget_unconfirmed_removals(id);
        self.store.commit(batch).await?;
        Ok(Progress::Over)
    }

    fn is_in(&self, room: &RoomId) -> bool {
        self.rooms.get(room).is_some_and(|room| room.status().local_members > 0)
    }

    async fn kept_for(&self, invite: &EventId) -> Result<Vec<Pdu>> {
        let invite = invite.to_owned();
        let kept = self.store.read(move |store| store.unconfirmed_removals(&invite)).await?;
        let events =
            kept.iter().filter_map(|(id, pdu)| parse_as(id, serde_json::from_str(pdu).ok()?));
        Ok(events.map(|(_, event)| event).collect())
    }

    /// The removal that the inviter's server cites. Any will do if that refuses the user, or has left the room.
    async fn borne_out(&self, user: &UserId, invite: &Pdu, removals: Vec<Pdu>) -> Option<Pdu> {
        removals.first()?;
        let mut request = make_join::Request::new(invite.room_id().to_owned(), user.to_owned());
        request.ver = RoomVersion::ALL.map(RoomVersion::id).into();
        let inviters = invite.sender().server_name();
        let cited: Option<Vec<OwnedEventId>> =
            match self.transport.send_within(inviters, request, TEMPLATE_LIMITS).await {
                Ok(offer) => {
                    let cited = Raw::<()>::from_json(offer.event).get_field("auth_events");
                    Some(cited.ok().flatten().unwrap_or_default())
                }
                Err(error) if matches!(error.denial().map(u16::from), Some(403 | 404)) => None,
                Err(_) => return None,
            };
        let is_cited =
            |it: &Pdu| cited.as_ref().is_none_or(|ids| ids.iter().any(|id| id == it.id()));
        removals.into_iter().find(is_cited)
    }
}
