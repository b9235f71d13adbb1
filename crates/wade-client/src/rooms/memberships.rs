//! Changing who is in a room: here when we can authorize it, and otherwise through other servers.

use std::time::Duration;

use futures_util::{StreamExt, stream::FuturesUnordered};
use ruma::{
    CanonicalJsonObject, OwnedEventId, OwnedRoomId, OwnedServerName, RoomId, UserId,
    api::error::ErrorCode,
};
use tokio::time::timeout;
use wade_federation::{AUTHORISER, Leaving, Remote, unsettled_rooms_that_admit, vouch_for};
use wade_graph::{Draft, Membership, Slot};
use wade_http::{MatrixError, Result};
use wade_rooms::{Error, MembershipRecord, Room, Rooms, SendCondition, View};
use wade_store::{Batch, Store, accounts::Profile};
use wade_tasks::{joined, spawn};

use super::{ProfileAnnouncer, StateWait, not_in_room, texts};
use crate::lookups::{Enquirer, Lookups};

/// An invite is sent without the invitee's profile if their server takes longer to give it.
const PROFILE_TIMEOUT: Duration = Duration::from_secs(2);
/// Otherwise another server's profile could make an invite too large to send.
const MAX_PROFILE_FIELD_BYTES: usize = 1024;

/// Changes our users' memberships. Cheap to clone.
#[derive(Clone)]
pub struct Memberships {
    store: Store,
    rooms: Rooms,
    remote: Remote,
    lookups: Lookups,
    state_wait: StateWait,
    announcer: ProfileAnnouncer,
}

impl Memberships {
    pub(crate) fn new(
        store: Store,
        rooms: Rooms,
        remote: Remote,
        lookups: Lookups,
        state_wait: StateWait,
        announcer: ProfileAnnouncer,
    ) -> Self {
        Self { store, rooms, remote, lookups, state_wait, announcer }
    }

    pub async fn join(
        &self,
        id: &RoomId,
        user: &UserId,
        via: Vec<OwnedServerName>,
        own_content: CanonicalJsonObject,
    ) -> Result<()> {
        let (this, id, user) = (self.clone(), id.to_owned(), user.to_owned());
        // A join outlasts a client that hangs up, and so must what follows it.
        joined(spawn(async move {
            let introduction = this.introduction(&user, None).await?;
            this.enter(&id, &user, via, introduction.clone(), own_content).await?;
            let owner = user.clone();
            // A deactivation leaves the rooms that it finds, and may have come during the join.
            if this
                .store
                .read(move |store| store.account(&owner))
                .await?
                .is_some_and(|it| it.is_deactivated)
            {
                this.leave(&id, &user, None).await?;
                return Err(MatrixError::forbidden("The account has been deactivated"));
            }
            this.renew_introduction(&id, &user, &introduction).await
        }))
        .await
    }

    /// A join that is sent as a state event. A partial state cannot let anybody in, so a user whom it
    /// does not have as joined goes through another server, as for any join. Otherwise `None`.
    pub(super) async fn join_if_partial(
        &self,
        id: &RoomId,
        join: &Draft,
    ) -> Result<Option<OwnedEventId>> {
        let is_partial = |room: &Room| room.status().is_live() && room.status().state.is_partial();
        let Some(room) = self.rooms.get(id).filter(is_partial) else { return Ok(None) };
        let slot = Slot::member(&join.sender);
        let current = || room.read(move |view| view.status().state.known().event(view, slot));
        if current().await?.is_some_and(|event| event.membership() == Some(Membership::Join)) {
            return Ok(None);
        }
        self.enter(id, &join.sender, Vec::new(), [].into(), join.content.clone()).await?;
        let made = current().await?.filter(|event| event.membership() == Some(Membership::Join));
        Ok(Some(made.ok_or_else(not_in_room)?.id().to_owned()))
    }

    /// A profile that changed while the user was entering a room was not announced there.
    pub(super) async fn renew_introduction(
        &self,
        id: &RoomId,
        user: &UserId,
        sent: &CanonicalJsonObject,
    ) -> Result<()> {
        if self.introduction(user, None).await? != *sent {
            let mut batch = Batch::default();
            batch.add_unannounced_profile(user, id);
            self.store.commit(batch).await?;
            self.announcer.announce(user).await;
        }
        Ok(())
    }

    async fn enter(
        &self,
        id: &RoomId,
        user: &UserId,
        mut via: Vec<OwnedServerName>,
        mut content: CanonicalJsonObject,
        own_content: CanonicalJsonObject,
    ) -> Result<()> {
        // We sign the event, so an authoriser that the client named would pass for our word.
        content.extend(own_content.into_iter().filter(|(name, _)| name != AUTHORISER));
        let room = self.rooms.caught_up(id).await;
        let mut is_deserted = false;
        if let Some(room) = &room {
            is_deserted = self.is_deserted_while_behind(room).await?;
            if !is_deserted {
                self.state_wait.until_caught_up(room).await?;
            }
        }
        let room = room.filter(|room| room.status().is_live());
        let record = self.record(id, user).await?;
        let mut is_in_doubt = false;
        if let Some(room) = room.as_ref().filter(|it| it.watch().borrow().may_restrict()) {
            let user = user.to_owned();
            is_in_doubt = room.read(move |view| view.may_refuse(&user)).await?;
        }
        match record.as_ref().map(|record| record.membership) {
            Some(Membership::Join) if is_in_doubt => return Err(Error::Restricted.into()),
            Some(Membership::Join) => return Ok(()),
            // Otherwise we may not have heard of an unban.
            Some(Membership::Ban) if room.as_ref().is_some_and(is_resident) => {
                return Err(MatrixError::forbidden("You are banned from this room"));
            }
            _ => {}
        }
        // An invite reaches its target before it reaches the room, and only the room's can be cited.
        let is_invited = record.is_some_and(|record| {
            record.membership == Membership::Invite && record.outside.is_some()
        });
        let invite_is_ahead = is_invited && self.remote.is_invite_ahead(id, user).await?;
        if let Some(room) = &room {
            if is_invited && self.remote.is_invited_to_a_rival(room, user, &via).await? {
                return Err(MatrixError::forbidden(
                    "The server that invited you tells another past of this room than the one known here",
                ));
            }
            via = self.remote.residents_among(room, via).await?;
        }
        if let Some(room) = room
            .filter(|room| is_resident(room) && !invite_is_ahead && !is_deserted && !is_in_doubt)
        {
            let unsettled = unsettled_rooms_that_admit(&self.rooms, &room, user).await?;
            let has_peers = room.status().destinations.servers().next().is_some();
            match self.join_here(&room, user, content.clone()).await {
                Ok(()) => return Ok(()),
                // The inviter may have joined a moment ago, and the room's other servers know it.
                Err(refusal)
                    if is_invited && has_peers && *refusal.errcode() == ErrorCode::Forbidden => {}
                Err(refusal) if !may_be_granted_elsewhere(&refusal) => return Err(refusal),
                Err(refusal) => {
                    via.extend(room.read(servers_that_may_vouch).await?);
                    return self
                        .join_elsewhere_or_later(&room, user, &via, content, &unsettled, refusal)
                        .await;
                }
            }
        }
        Ok(self.remote.join(id, user, &via, content).await?)
    }

    /// Whether `room` waits to catch up, though the ledger has shown that all our users have left it. No
    /// plain peer lets it before one is back, so that join must be made through another server.
    async fn is_deserted_while_behind(&self, room: &Room) -> Result<bool> {
        let status = room.status();
        if status.catching_up.is_none() || status.destinations.servers().next().is_none() {
            return Ok(false);
        }
        let users = room.read(|view| view.store().users_in(view.id())).await?;
        Ok(users.iter().all(|(_, membership)| *membership != Membership::Join))
    }

    async fn join_here(
        &self,
        room: &Room,
        user: &UserId,
        mut content: CanonicalJsonObject,
    ) -> Result<()> {
        content.extend(vouch_for(&self.rooms, room, user, user.server_name()).await?);
        let join = Draft::membership(user, user, Membership::Join, content);
        self.state_wait.send(room, join, None).await.map(drop)
    }

    /// If no other server vouches for a restricted join, we may yet once one of the `unsettled` rooms is known.
    async fn join_elsewhere_or_later(
        &self,
        room: &Room,
        user: &UserId,
        via: &[OwnedServerName],
        content: CanonicalJsonObject,
        unsettled: &[Room],
        mut own_refusal: MatrixError,
    ) -> Result<()> {
        let Err(failure) = self.remote.join(room.id(), user, via, content.clone()).await else {
            return Ok(());
        };
        let mut waits = FuturesUnordered::from_iter(
            unsettled.iter().map(|it| self.state_wait.until_settled(it)),
        );
        while let Some(wait) = waits.next().await {
            wait?;
            match self.join_here(room, user, content.clone()).await {
                Err(refusal) if may_be_granted_elsewhere(&refusal) => own_refusal = refusal,
                outcome => return outcome,
            }
        }
        let failure = MatrixError::from(failure);
        Err(match (failure.errcode(), own_refusal.errcode()) {
            // We would be in any room that our own user is in.
            (ErrorCode::NotFound, ErrorCode::UnableToAuthorizeJoin) => {
                MatrixError::forbidden("You are in none of the rooms that give access to this one")
            }
            (ErrorCode::NotFound, ErrorCode::UnableToGrantJoin) => own_refusal,
            _ => failure,
        })
    }

    pub(super) async fn knock(
        &self,
        id: &RoomId,
        user: &UserId,
        via: Vec<OwnedServerName>,
        reason: Option<String>,
    ) -> Result<()> {
        let content = self.introduction(user, reason).await?;
        let Some(room) = self.rooms.get(id).filter(is_resident) else {
            return Ok(self.remote.knock(id, user, &via, content).await?);
        };
        let knock = Draft::membership(user, user, Membership::Knock, content);
        self.state_wait.send(&room, knock, None).await.map(drop)
    }

    /// Also rejects an invite or takes back a knock.
    pub async fn leave(&self, id: &RoomId, user: &UserId, reason: Option<String>) -> Result<()> {
        if !self.remote.is_joining(id, user).await? {
            self.rooms.check_not_lost(id, Some(user))?;
        }
        if let Some(room) = self.rooms.caught_up(id).await {
            self.state_wait.until_caught_up(&room).await?;
            self.state_wait.recognize(&room, user).await?;
        }
        let is_entering =
            self.remote.is_knocking(id, user).await? || self.remote.is_joining(id, user).await?;
        let record = self.record(id, user).await?;
        let content = texts([("reason", reason)]);
        let room = match record.map(|it| (it.membership, it.outside)) {
            Some((Membership::Join, _)) => self.rooms.get(id),
            Some((Membership::Invite | Membership::Knock, outside)) => {
                self.rooms.get(id).filter(|room| is_resident(room) && outside.is_none())
            }
            _ if is_entering => None,
            Some((Membership::Leave | Membership::Ban, _)) => return Ok(()),
            None => return Err(not_in_room()),
        };
        let room = match room {
            Some(room) => room,
            None => match self.remote.leave(id, user, &[], content.clone()).await? {
                Leaving::Done => return Ok(()),
                Leaving::TooLate => self.rooms.get(id).ok_or_else(not_in_room)?,
            },
        };
        let leave = Draft::membership(user, user, Membership::Leave, content);
        self.state_wait.send(&room, leave, None).await.map(drop)
    }

    /// Rejects an invite for `user`, unless they have answered it, and has them forget the room.
    pub async fn reject_invite(&self, id: &RoomId, user: &UserId) -> Result<()> {
        let record = self.record(id, user).await?;
        let Some(invite) = record.filter(|it| it.membership == Membership::Invite) else {
            return Ok(());
        };
        self.leave(id, user, None).await?;
        // They would lose what they may read of an earlier stay.
        if invite.departure.is_none() { self.forget(id, user).await } else { Ok(()) }
    }

    pub(super) async fn forget(&self, id: &RoomId, user: &UserId) -> Result<()> {
        let Some(record) = self.record(id, user).await? else { return Ok(()) };
        let mut is_out = matches!(record.membership, Membership::Leave | Membership::Ban);
        if is_out && let Some(room) = self.rooms.get(id) {
            is_out = room.record_forgetting(user.to_owned()).await?;
        }
        if !is_out {
            return Err(MatrixError::bad_request(ErrorCode::Unknown, "Leave the room first"));
        }
        let mut batch = Batch::default();
        batch.forget_membership(user, id, record.position);
        Ok(self.store.commit(batch).await.map(drop)?)
    }

    /// Makes `target` leave, provided that their membership is one of `from`. A kick and an unban
    /// make the same event, and neither must be mistaken for the other.
    pub(super) async fn remove(
        &self,
        id: &RoomId,
        sender: &UserId,
        target: &UserId,
        from: &'static [Membership],
        reason: Option<String>,
    ) -> Result<()> {
        let room = self.state_wait.find_joined(&self.rooms, id, sender).await?;
        self.state_wait.member(&room, &self.remote, target).await?;
        let room = room.provided(SendCondition::TargetIs(from));
        let content = texts([("reason", reason)]);
        let removal = Draft::membership(sender, target, Membership::Leave, content);
        self.state_wait.send(&room, removal, None).await.map(drop)
    }

    /// Sends any member event into a room that one of our users is in.
    pub async fn set(&self, room: &Room, mut draft: Draft) -> Result<OwnedEventId> {
        if !is_resident(room) {
            self.state_wait.require_joined(room, &draft.sender).await?;
        }
        // We sign the event, so this would pass for our word.
        draft.content.remove(AUTHORISER);
        let target = draft.state_key.as_deref().and_then(|key| <&UserId>::try_from(key).ok());
        let target = target.ok_or_else(|| MatrixError::bad_json("That is not a user ID"))?;
        let is_invite = draft.content.get("membership").and_then(|m| m.as_str()) == Some("invite");
        // The event must cite the target's membership, which may have been omitted.
        if target != draft.sender {
            self.state_wait.member(room, &self.remote, target).await?;
        }
        if target == draft.sender && draft.stated_membership() == Some(Membership::Join) {
            let (user, send) = (draft.sender.clone(), self.state_wait.set_state(room, draft));
            return self.announcer.overrule(&user, room.id(), send).await;
        }
        if !is_invite || target.server_name() == draft.sender.server_name() {
            return self.state_wait.set_state(room, draft).await;
        }
        self.state_wait.until_caught_up(room).await?;
        Ok(self.remote.invite(room, draft).await?)
    }

    pub async fn joined_rooms(&self, user: &UserId) -> Result<Vec<OwnedRoomId>> {
        let user = user.to_owned();
        let records = self.store.read(move |store| store.memberships(&user)).await?;
        let joined = records.into_iter().filter(|record| record.membership == Membership::Join);
        Ok(joined.map(|record| record.room_id).collect())
    }

    /// What a member event says of a user: their profile, if they are one of ours.
    pub(super) async fn introduction(
        &self,
        user: &UserId,
        reason: Option<String>,
    ) -> Result<CanonicalJsonObject> {
        let user = user.to_owned();
        let profile = self.store.read(move |store| store.profile(&user)).await?.unwrap_or_default();
        Ok(member_content(profile, reason))
    }

    /// What an invite says of its target. Clients name a new direct chat by it.
    pub(super) async fn invitation(
        &self,
        sender: &UserId,
        target: &UserId,
        reason: Option<String>,
    ) -> Result<CanonicalJsonObject> {
        if target.server_name() == sender.server_name() {
            return self.introduction(target, reason).await;
        }
        let lookup = timeout(PROFILE_TIMEOUT, self.lookups.profile(Enquirer::user(sender), target));
        let mut profile = lookup.await.ok().and_then(Result::ok).unwrap_or_default();
        profile.displayname.take_if(|name| name.len() > MAX_PROFILE_FIELD_BYTES);
        profile.avatar_url.take_if(|url| url.as_str().len() > MAX_PROFILE_FIELD_BYTES);
        Ok(member_content(profile, reason))
    }

    async fn record(&self, id: &RoomId, user: &UserId) -> Result<Option<MembershipRecord>> {
        let (id, user) = (id.to_owned(), user.to_owned());
        Ok(self.store.read(move |store| store.membership(&user, &id)).await?)
    }
}

pub(super) fn member_content(profile: Profile, reason: Option<String>) -> CanonicalJsonObject {
    texts([
        ("displayname", profile.displayname),
        ("avatar_url", profile.avatar_url.map(String::from)),
        ("reason", reason),
    ])
}

/// Whether we can authorize a newcomer ourselves. A partial state may have omitted their ban.
fn is_resident(room: &Room) -> bool {
    let status = room.status();
    status.local_members > 0 && !status.state.is_partial()
}

fn may_be_granted_elsewhere(refusal: &MatrixError) -> bool {
    matches!(refusal.errcode(), ErrorCode::UnableToAuthorizeJoin | ErrorCode::UnableToGrantJoin)
}

/// The servers whose members are named as able to invite, and so to vouch for a restricted join.
fn servers_that_may_vouch(view: &View) -> Result<Vec<OwnedServerName>> {
    let mut servers = Vec::new();
    for user in view.confirmed_levels()?.inviters(view.version()) {
        if view.status().state.known_membership(view, &user)? == Some(Membership::Join) {
            servers.push(user.server_name().to_owned());
        }
    }
    Ok(servers)
}
