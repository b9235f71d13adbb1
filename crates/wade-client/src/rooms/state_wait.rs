//! What needs full state waits for it, and is then refused (rulings 5 and 7).

use std::{pin::pin, time::Duration};

use http::StatusCode;
use ruma::{
    OwnedEventId, RoomId, UserId,
    api::error::ErrorCode,
    events::{StateEventType, TimelineEventType},
};
use tokio::time::{Instant, timeout, timeout_at};
use wade_federation::Remote;
use wade_graph::{Draft, Entry, FullState, Lookup, Membership, Slot};
use wade_http::{MatrixError, Result};
use wade_rooms::{ClientTransaction, Error, Room, Rooms, View};

use super::{find, not_in_room};

/// Several times what a join takes. The wait for full state comes on top of it.
const RECOVERY: Duration = Duration::from_secs(4);

/// After an empty disk each new room asks its peers first. No setting turns that moment into a refusal.
const ASKING_PEERS: Duration = Duration::from_secs(2);

/// How long a request may wait for full state.
#[derive(Clone, Copy)]
pub(crate) struct StateWait(pub Duration);

impl StateWait {
    pub(super) async fn full_state(self, room: &Room) -> Result<FullState> {
        room.note_opened();
        Ok(timeout(self.0, room.full_state()).await.map_err(|_| Error::PartialState)?)
    }

    /// What the current state has in `slot`. Only a member who may have been omitted is waited for.
    pub(crate) async fn lookup(self, room: &Room, slot: Slot) -> Result<Option<Entry>> {
        match room.read(move |view| view.status().state.lookup(view, slot)).await? {
            Lookup::Unknown => {
                let state = self.full_state(room).await?.state();
                Ok(room.read(move |view| state.get(view, slot)).await?)
            }
            known => Ok(known.found()),
        }
    }

    /// The member event that a change to the membership of `target` would replace. It is waited for only
    /// if the partial state lacks it and the resident does not say.
    pub(super) async fn member(
        self,
        room: &Room,
        remote: &Remote,
        target: &UserId,
    ) -> Result<Option<Entry>> {
        let slot = Slot::member(target);
        let is_confirmed = room.status().state.is_partial()
            && tokio::select! {
                _ = timeout(self.0.min(RECOVERY), room.full_state()) => false,
                is_confirmed = remote.confirm_member(room, target) => is_confirmed,
            };
        if !is_confirmed {
            return self.lookup(room, slot).await;
        }
        let known = move |view: &View| -> wade_rooms::Result<_> {
            Ok(view.status().state.known().get(view, slot)?.or(view.confirmed_in(slot)?))
        };
        Ok(room.read(known).await?)
    }

    /// The room, once it can tell whether `user` is in it.
    pub(super) async fn find(self, rooms: &Rooms, id: &RoomId, user: &UserId) -> Result<Room> {
        rooms.check_not_lost(id, Some(user))?;
        let room = find(rooms, id).await?;
        self.recognize(&room, user).await?;
        Ok(room)
    }

    pub(super) async fn find_joined(
        self,
        rooms: &Rooms,
        id: &RoomId,
        user: &UserId,
    ) -> Result<Room> {
        let room = find(rooms, id).await?;
        self.require_joined(&room, user).await?;
        Ok(room)
    }

    pub(super) async fn require_joined(self, room: &Room, user: &UserId) -> Result<()> {
        self.recognize(room, user).await?;
        let user = user.to_owned();
        room.read(move |view| view.admits(&user)).await?.then_some(()).ok_or_else(not_in_room)
    }

    /// One of our own users of whom we have no record may have joined before we lost our disk,
    /// and be among the members whom the resident omitted.
    pub(super) async fn recognize(self, room: &Room, user: &UserId) -> Result<()> {
        if may_be_omitted(room, user).await? {
            self.full_state(room).await?;
        }
        Ok(())
    }

    /// The room in which `sender` is about to send. Such a user does not wait for full state if the
    /// resident can show that they are a member, or no witness counts them as one.
    pub(super) async fn find_for_sender(
        self,
        (rooms, remote): (&Rooms, &Remote),
        id: &RoomId,
        sender: &UserId,
    ) -> Result<Room> {
        rooms.check_not_lost(id, Some(sender))?;
        let room = find(rooms, id).await?;
        if may_be_omitted(&room, sender).await? {
            let may_be_joined = tokio::select! {
                _ = timeout(self.0.min(RECOVERY), room.full_state()) => true,
                may_be_joined = remote.recover_membership(&room, sender) => may_be_joined,
            };
            if !may_be_joined && may_be_omitted(&room, sender).await? {
                return Err(not_in_room());
            }
        }
        Ok(room)
    }

    /// The room whose history `reader` asks for. As for a sender, peers are asked whether they are a member,
    /// and again until one tells or the state is full.
    pub(super) async fn find_for_reader(
        self,
        parts: (&Rooms, &Remote),
        id: &RoomId,
        reader: &UserId,
    ) -> Result<Room> {
        let deadline = Instant::now() + self.0;
        let room = self.find_for_sender(parts, id, reader).await?;
        while may_be_omitted(&room, reader).await? {
            let ask_again = async {
                timeout(RECOVERY, room.full_state()).await.ok();
                self.find_for_sender(parts, id, reader).await
            };
            timeout_at(deadline, ask_again).await.map_err(|_| Error::PartialState)??;
        }
        Ok(room)
    }

    pub(super) async fn send(
        self,
        room: &Room,
        draft: Draft,
        transaction: Option<ClientTransaction>,
    ) -> Result<OwnedEventId> {
        room.note_opened();
        match room.send(draft.clone(), transaction.clone()).await {
            Err(Error::PartialState) => {
                let room = room.before_a_wait();
                let needs_witnesses = draft.kind == TimelineEventType::RoomPowerLevels;
                let may_sign = room.until(|status| {
                    !(status.state.is_partial() || needs_witnesses && status.awaits_witnesses)
                });
                timeout(self.0, may_sign).await.map_err(|_| Error::PartialState)?;
                Ok(room.send(draft, transaction).await?)
            }
            Err(Error::CatchingUp) => {
                self.until_caught_up(room).await?;
                Ok(room.send(draft, transaction).await?)
            }
            Err(Error::Restricted) => {
                let is_decided = room.until(|status| !status.is_held(&draft.sender));
                timeout(self.0.min(RECOVERY), is_decided).await.map_err(|_| Error::Restricted)?;
                Ok(room.send(draft, transaction).await?)
            }
            sent => Ok(sent?),
        }
    }

    /// A room that knows that it has lost events signs nothing, and cannot say either that a
    /// request would change nothing (ruling 13).
    pub(super) async fn until_caught_up(self, room: &Room) -> Result<()> {
        if room.status().catching_up.is_some() {
            let caught_up = room.until(|status| status.catching_up.is_none());
            timeout(self.0.max(ASKING_PEERS), caught_up).await.map_err(|_| Error::CatchingUp)?;
        }
        Ok(())
    }

    pub(super) async fn until_settled(self, room: &Room) -> Result<()> {
        self.full_state(room).await?;
        self.until_caught_up(room).await?;
        Ok(room.current().await.map(drop)?)
    }

    /// State requests carry no transaction ID, so a repeat is known by changing nothing.
    pub(super) async fn set_state(self, room: &Room, draft: Draft) -> Result<OwnedEventId> {
        let room = &room.ready_for(&draft).await?;
        self.until_caught_up(room).await?;
        match room.read(|view| already_set(view, &draft).map(|id| (id, draft))).await? {
            (Some(event_id), draft) if !may_have_been_lifted(room, &draft) => Ok(event_id),
            (_, draft) => {
                self.confirm_original(room, &draft).await?;
                self.send(room, draft, None).await
            }
        }
    }

    /// Power levels are signed only on a state that the witnesses have confirmed, so those are hurried
    /// (ruling 18: sign no levels on an unconfirmed state).
    pub(super) async fn set_levels(
        self,
        room: &Room,
        remote: &Remote,
        draft: Draft,
    ) -> Result<OwnedEventId> {
        let mut set = pin!(self.set_state(room, draft));
        tokio::select! {
            outcome = &mut set => outcome,
            () = remote.hear_witnesses(room) => set.await,
        }
    }

    /// A client changes the power levels or the ACL by editing the event that it was shown. If that
    /// one is provisional it may be a forgery, whose content the edit would make valid.
    async fn confirm_original(self, room: &Room, draft: &Draft) -> Result<()> {
        let edited = [StateEventType::RoomPowerLevels, StateEventType::RoomServerAcl].map(Slot::of);
        let Some(slot) = draft.slot().filter(|slot| edited.contains(slot)) else { return Ok(()) };
        let original = room.read(move |view| view.provisional_in(slot)).await?;
        let Some(original) = original else { return Ok(()) };
        self.full_state(room).await?;
        let meta = room.read(move |view| view.meta(original.event)).await?;
        if meta.under_full_state.is_none() || meta.is_rejected() {
            let why = "The event that this would replace has been withdrawn. Read the state again.";
            return Err(MatrixError::new(StatusCode::CONFLICT, ErrorCode::Unknown, why));
        }
        Ok(())
    }
}

async fn may_be_omitted(room: &Room, user: &UserId) -> Result<bool> {
    let user = user.to_owned();
    Ok(room.status().state.is_partial()
        && room.read(move |view| view.membership(&user)).await?.is_none())
}

/// A ban does not wait for a backlog, so the one that it seems to repeat may be gone.
fn may_have_been_lifted(room: &Room, draft: &Draft) -> bool {
    draft.stated_membership() == Some(Membership::Ban) && room.watch().borrow().backlog.is_overdue()
}

fn already_set(view: &View, draft: &Draft) -> wade_rooms::Result<Option<OwnedEventId>> {
    let Some(slot) = draft.slot() else { return Ok(None) };
    let Some(event) = view.status().state.known().event(view, slot)? else { return Ok(None) };
    if view.status().unproven.contains(event.index) {
        return Ok(None);
    }
    let event = view.shown(event)?.event;
    let is_same = event.sender() == draft.sender
        && event.content_as().as_ref() == Some(&draft.content)
        && *event.kind() != TimelineEventType::RoomCreate
        && view.is_joined(&draft.sender)?;
    Ok(is_same.then(|| event.id().to_owned()))
}
