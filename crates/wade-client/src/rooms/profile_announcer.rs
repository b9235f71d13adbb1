//! Bringing a user's member events up to date with their name and avatar.
//!
//! The commit that changes a profile notes each of the user's rooms. A note stays until its room has
//! the new member event or has refused it, across errors and restarts. No room waits for another.

use std::{sync::Arc, time::Duration};

use futures_util::{StreamExt, stream};
use ruma::{OwnedRoomId, OwnedUserId, RoomId, UserId};
use tokio::time::{sleep, timeout};
use wade_graph::{Draft, Membership, Slot};
use wade_http::Result;
use wade_rooms::{Error, Room, Rooms, View};
use wade_store::{Batch, Store, unannounced_profiles::UnannouncedProfile};
use wade_tasks::{Backoff, Turns, spawn_worker};

use super::memberships::member_content;

/// How long a request waits for the rooms. The work goes on after its answer.
const REQUEST_WAIT: Duration = Duration::from_secs(5);
const BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(30));
const ROOMS_AT_ONCE: usize = 8;

/// Cheap to clone.
#[derive(Clone)]
pub(crate) struct ProfileAnnouncer {
    store: Store,
    rooms: Rooms,
    by_user: Arc<Turns<OwnedUserId>>,
    /// An earlier change must not be sent after a later one has been found to change nothing.
    by_member: Arc<Turns<(OwnedUserId, OwnedRoomId)>>,
}

impl ProfileAnnouncer {
    /// Resumes what the last run has left.
    pub(crate) fn start(store: Store, rooms: Rooms) -> Self {
        let (by_user, by_member) = (Turns::new(ROOMS_AT_ONCE).into(), Turns::new(1).into());
        let announcer = Self { store, rooms, by_user, by_member };
        let this = announcer.clone();
        spawn_worker("resuming changes of profile", async move {
            let read =
                || async { Ok(this.store.read(Store::users_with_unannounced_profiles).await?) };
            for user in until_done(read).await {
                spawn_worker("announcing a profile", this.clone().announce_everywhere(user));
            }
        });
        announcer
    }

    /// To be called after each commit that notes rooms for `user`.
    pub(crate) async fn announce(&self, user: &UserId) {
        let work = self.clone().announce_everywhere(user.to_owned());
        timeout(REQUEST_WAIT, spawn_worker("announcing a profile", work)).await.ok();
    }

    /// Runs `send`, which gives the user a profile for this room alone. No earlier change undoes that.
    pub(super) async fn overrule<T>(
        &self,
        user: &UserId,
        room: &RoomId,
        send: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let _turn = self.by_member.take((user.to_owned(), room.to_owned())).await;
        let (note, sent) = (self.note(user, room).await?, send.await?);
        if let Some(note) = note {
            self.remove(&note).await?;
        }
        Ok(sent)
    }

    async fn announce_everywhere(self, user: OwnedUserId) {
        let read = || async {
            let user = user.clone();
            Ok(self.store.read(move |store| store.unannounced_profiles(&user)).await?)
        };
        let this = &self;
        let announce = |note| async move { until_done(|| this.attempt(&note)).await };
        stream::iter(until_done(read).await).for_each_concurrent(None, announce).await;
    }

    /// Fails if the fault may pass.
    async fn attempt(&self, note: &UnannouncedProfile) -> Result<()> {
        let UnannouncedProfile { user_id: user, room_id: id, .. } = note;
        let (room, mut is_behind) = (self.rooms.get(id), false);
        if let Some(room) = &room {
            // Until then the room cannot say either whether it has the profile already.
            let caught_up = async {
                room.caught_up().await;
                room.until(|status| status.catching_up.is_none()).await;
            };
            is_behind = timeout(BACKOFF.longest, caught_up).await.is_err();
        }
        let place = self.by_user.take(user.clone()).await;
        let _turn = self.by_member.take((user.clone(), id.clone())).await;
        // A later change has a task of its own.
        if self.note(user, id).await?.as_ref() != Some(note) {
            return Ok(());
        }
        let outcome = match &room {
            Some(_) if is_behind => Err(Error::CatchingUp.into()),
            Some(room) => self.send(room, user).await,
            None => Ok(()),
        };
        if let Err(error) = outcome {
            if error.status().is_server_error() || error.status() == 429 {
                return Err(error);
            }
            tracing::info!(room = %id, %user, "a room refuses a profile: {error}");
        }
        // The next room's event and this share a commit.
        drop(place);
        self.remove(note).await
    }

    async fn send(&self, room: &Room, user: &UserId) -> Result<()> {
        let slot = Slot::member(user);
        loop {
            let owner = user.to_owned();
            let read = move |view: &View| -> Result<_> {
                let stored = view.status().state.known().event(view, slot)?;
                let old = stored.map(|it| view.shown(it)).transpose()?.map(|shown| shown.event);
                let Some(old) = old.filter(|old| old.membership() == Some(Membership::Join)) else {
                    return Ok(None);
                };
                // The state can have a join whose user has left, if resolution undid the leave.
                let record = view.store().membership(&owner, view.id())?;
                if record.is_none_or(|record| record.membership != Membership::Join) {
                    return Ok(None);
                }
                Ok(Some((old, view.store().profile(&owner)?)))
            };
            let Some((old, profile)) = room.read(read).await? else { return Ok(()) };
            let content = member_content(profile.unwrap_or_default(), None);
            let draft = Draft::membership(user, user, Membership::Join, content);
            // A plain send would undo a leave that came in between.
            if old.content_as().as_ref() == Some(&draft.content)
                || room.replace(old.index, draft).await?.is_some()
            {
                return Ok(());
            }
        }
    }

    async fn note(&self, user: &UserId, room: &RoomId) -> Result<Option<UnannouncedProfile>> {
        let (user, room) = (user.to_owned(), room.to_owned());
        Ok(self.store.read(move |store| store.unannounced_profile(&user, &room)).await?)
    }

    async fn remove(&self, note: &UnannouncedProfile) -> Result<()> {
        let mut batch = Batch::default();
        batch.remove_unannounced_profile(note);
        Ok(self.store.commit(batch).await.map(drop)?)
    }
}

/// The time that an attempt has spent waiting counts towards the pause after it.
async fn until_done<T, F: Future<Output = Result<T>>>(attempt: impl Fn() -> F) -> T {
    let mut pause = BACKOFF.first;
    loop {
        let next = sleep(pause);
        match attempt().await {
            Ok(done) => return done,
            Err(error) => tracing::debug!("a change of profile must wait: {error}"),
        }
        next.await;
        pause = BACKOFF.after(pause);
    }
}
