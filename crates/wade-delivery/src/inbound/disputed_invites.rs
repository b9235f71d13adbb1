//! Invites that a third server says it has ended, in rooms that we are not in.
//!
//! We [believe only the inviter's server](crate::outside::ends), and a plain one passes no removal on. So the
//! removal is kept on disk, and that server is asked for a join's template for as long as the invite stands.
//!
//! An invite can also [fail or lose](doubts), with no removal at all.

mod doubts;

use std::{
    collections::{HashMap, hash_map::Entry},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use ruma::{
    EventId, OwnedEventId, OwnedRoomId, OwnedUserId, RoomId, UserId,
    api::federation::membership::prepare_join_event::v1 as make_join, serde::Raw,
};
use tokio::{sync::watch, time};
use wade_graph::{Membership, Pdu, RoomVersion};
use wade_net::Transport;
use wade_resync::peer_client::TEMPLATE_LIMITS;
use wade_rooms::{Result, Rooms};
use wade_store::{Batch, Store};
use wade_tasks::{Backoff, spawn_worker};

use self::doubts::Outcome;
use crate::outside::{follows, invite_or_knock, parse_as};

const RETRIES: Backoff = Backoff::new(Duration::from_millis(500), Duration::from_mins(10));

/// So many servers' removals are kept for one invite.
const MOST_REMOVALS: usize = 8;

#[derive(Clone)]
pub(super) struct DisputedInvites {
    store: Store,
    rooms: Rooms,
    transport: Transport,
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
        let invites = Self { store, rooms, transport, tasks: Arc::default() };
        noted.into_iter().for_each(|(user, room, invite)| invites.attend(user, room, invite));
        Ok(invites)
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
                match invites.settle(&user, &room, &invite, pause).await {
                    Ok(true) => {
                        let mut tasks = invites.tasks.lock();
                        if !news.has_changed().unwrap_or(false) {
                            tasks.remove(&invite);
                            break;
                        }
                    }
                    Ok(false) => {}
                    Err(error) => tracing::warn!(%room, "an invite stays in dispute: {error}"),
                }
                // However many removals come, they do not set the pace.
                time::sleep(RETRIES.first).await;
                time::timeout(pause.saturating_sub(RETRIES.first), news.changed()).await.ok();
                pause = RETRIES.after(pause);
            }
        });
    }

    /// Says whether the dispute is over. Its `pause` shows for how long it has gone on.
    async fn settle(
        &self,
        user: &UserId,
        room: &RoomId,
        id: &EventId,
        pause: Duration,
    ) -> Result<bool> {
        let standing = invite_or_knock(&self.store, &self.rooms, user, room).await?;
        if let Some((_, invite)) = standing.filter(|(_, invite)| invite.id() == id) {
            // The room's graph knows better.
            if self.is_in(room) {
                return Ok(false);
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
                    Outcome::Stands => return Ok(!is_disputed),
                    Outcome::Open => return Ok(false),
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
        Ok(true)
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
