//! Joining the users who have agreed to it to the room that replaces one of theirs.
//!
//! Nothing is saved. The tombstone and the users' memberships say what is left to do, so a restart
//! goes on from there (journal/moving-day.md).

use std::{collections::HashSet, sync::Arc, time::Duration};

use http::StatusCode;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use ruma::{
    MilliSecondsSinceUnixEpoch, OwnedEventId, OwnedRoomId, OwnedUserId, RoomId, UserId,
    events::StateEventType,
};
use serde::Deserialize;
use serde_json::Value;
use tokio::time::sleep;
use wade_account_data::{AccountData, Key};
use wade_appservices::Appservices;
use wade_federation::Remote;
use wade_graph::{Membership, Prefix, Slot};
use wade_http::Result;
use wade_limits::RateLimiter;
use wade_rooms::{Room, Rooms, View};
use wade_store::Store;
use wade_tasks::{Backoff, spawn_worker};

use super::{Memberships, Successors, predecessor, state_content, texts};

/// The type of the account data in which a user agrees or declines.
const AGREEMENT: &str = "org.riverbendcommons.follow_upgrades";
/// The field of a join that names the tombstone which it has followed.
const FOLLOWED: &str = "org.riverbendcommons.followed";

/// An older upgrade is left to the users, who by then have chosen whether to follow it.
const FOLLOWED_FOR: Duration = Duration::from_hours(7 * 24);
/// Each of the old room's servers draws its moment, so that one a second arrives. Synapse admits no more.
const TIME_FOR_A_SERVER: Duration = Duration::from_secs(1);
/// Each spaces its users, so that the new room gets ten a second from all of them.
const TIME_FOR_A_MEMBER: Duration = Duration::from_millis(100);
/// Between looks for users who have yet to follow.
const BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_hours(1));

#[derive(Clone)]
pub(crate) struct Moving {
    /// Whether the operator has agreed for those who have not said.
    pub is_default: bool,
    pub store: Store,
    pub rooms: Rooms,
    pub remote: Remote,
    pub account_data: AccountData,
    pub appservices: Appservices,
    pub memberships: Memberships,
    pub successors: Successors,
    pub followed: Arc<RateLimiter<OwnedUserId>>,
    /// The tombstones that are being followed.
    pub under_way: Arc<Mutex<HashSet<OwnedEventId>>>,
}

#[derive(Default, Deserialize)]
struct Agreement {
    enabled: Option<bool>,
}

#[derive(Clone, PartialEq, Eq)]
struct Upgrade {
    tombstone: OwnedEventId,
    sender: OwnedUserId,
    old: OwnedRoomId,
    new: OwnedRoomId,
}

impl Moving {
    /// Begins to follow the tombstone of `old`, if it has one and that has not begun.
    pub(super) async fn look_at(&self, old: &Room) -> Result<()> {
        if let Some(upgrade) = old.read(recent_upgrade).await?
            && self.under_way.lock().insert(upgrade.tombstone.clone())
        {
            spawn_worker("following a tombstone", self.clone().follow(old.clone(), upgrade));
        }
        Ok(())
    }

    async fn follow(self, old: Room, upgrade: Upgrade) {
        let servers = old.status().destinations.servers().count();
        sleep(TIME_FOR_A_SERVER.mul_f64(rand::random::<f64>() * servers as f64)).await;
        let (mut pause, mut refused) = (Duration::ZERO, HashSet::new());
        while upgrade.stands(&old).await.unwrap_or(true) {
            if let Err(error) = self.move_all(&old, &upgrade, &mut refused).await {
                tracing::info!(room = %upgrade.old, "its upgrade cannot be followed yet: {error}");
            }
            pause = BACKOFF.after(pause);
            sleep(pause).await;
        }
        self.under_way.lock().remove(&upgrade.tombstone);
    }

    /// Of those who have been `refused`, each look tries one and the invited. If one gets in, the room has opened.
    async fn move_all(
        &self,
        old: &Room,
        upgrade: &Upgrade,
        refused: &mut HashSet<OwnedUserId>,
    ) -> Result<()> {
        let (mut users, members) = old.read(ours_among_members).await?;
        // One user's failure must not always end the turns of the others.
        users.shuffle(&mut rand::rng());
        users.iter().any(|user| refused.remove(user));
        let pause = TIME_FOR_A_MEMBER * members / users.len().max(1) as u32;
        let mut is_genuine = self.is_genuine(upgrade).await?;
        for user in users {
            if is_genuine == Some(false) {
                self.take_back(upgrade, &user).await?;
            } else if self.is_to_follow(upgrade, &user, refused.contains(&user)).await?
                && upgrade.stands(old).await?
            {
                let has_joined = match self.join(upgrade, &user).await {
                    Err(error) if error.status() == StatusCode::FORBIDDEN => {
                        tracing::info!(room = %upgrade.new, %user, "they cannot follow: {error}");
                        refused.insert(user.clone());
                        false
                    }
                    outcome => outcome.map(|()| true)?,
                };
                is_genuine = self.is_genuine(upgrade).await?;
                if is_genuine == Some(false) {
                    tracing::warn!(room = %upgrade.old, "its tombstone names an unrelated room");
                    self.take_back(upgrade, &user).await?;
                } else if has_joined {
                    refused.clear();
                    // The join has done that only if the new room names the old one.
                    self.successors.carry_from(&user, &upgrade.old, &upgrade.new).await?;
                }
                sleep(pause).await;
            }
        }
        Ok(())
    }

    /// Whether the new room names the old one, or was made by the tombstone's sender. No server shows
    /// that to an outsider, so it is unknown until our first user is in.
    async fn is_genuine(&self, upgrade: &Upgrade) -> Result<Option<bool>> {
        let Some(new) = self.rooms.get(&upgrade.new) else { return Ok(None) };
        let Upgrade { sender, old, .. } = upgrade.clone();
        new.read(move |view| {
            let create = view.status().state.event(view, StateEventType::RoomCreate)?;
            create
                .map(|it| Ok(it.sender() == sender || predecessor(view)? == Some(old)))
                .transpose()
        })
        .await
    }

    async fn is_to_follow(
        &self,
        upgrade: &Upgrade,
        user: &OwnedUserId,
        was_refused: bool,
    ) -> Result<bool> {
        let Agreement { enabled } = self.account_data.get_as(&Key::global(user, AGREEMENT)).await?;
        // A bridge moves its own users.
        let by_default = self.is_default && self.appservices.check_may_register(None, user).is_ok();
        if !enabled.unwrap_or(by_default) || self.remote.is_joining(&upgrade.new, user).await? {
            return Ok(false);
        }
        let (Upgrade { old, new, .. }, owner) = (upgrade.clone(), user.clone());
        let is_free = self.store.read(move |store| -> Result<bool> {
            let membership = |room| store.membership(&owner, room).map(|it| Some(it?.membership));
            let is_due = membership(&new)?.map_or(!was_refused, |it| it == Membership::Invite);
            Ok(is_due
                && membership(&old)? == Some(Membership::Join)
                && store.is_suspended(&owner)? == Some(false)
                && !store.is_locked(&owner)?)
        });
        Ok(is_free.await? && self.followed.check(user, 1).is_ok())
    }

    /// It goes through the server of the tombstone's sender, as a client's would.
    async fn join(&self, upgrade: &Upgrade, user: &OwnedUserId) -> Result<()> {
        let via = vec![upgrade.sender.server_name().to_owned()];
        let content = texts([(FOLLOWED, Some(upgrade.tombstone.to_string()))]);
        let (successors, memberships) = (self.successors.clone(), self.memberships.clone());
        let outcome = successors.join(memberships, &upgrade.new, user, via, content).await;
        // Otherwise a resident could fail each join at first, and let it in later.
        if outcome.is_ok() || self.remote.is_joining(&upgrade.new, user).await? {
            self.followed.charge(user, 1);
        }
        outcome
    }

    /// Has `user` leave the new room, if we have put them there.
    async fn take_back(&self, upgrade: &Upgrade, user: &UserId) -> Result<()> {
        let Some(new) = self.rooms.get(&upgrade.new) else { return Ok(()) };
        let slot = Slot::member(user);
        let member = new.read(move |view| view.status().state.known().event(view, slot)).await?;
        let content = member.and_then(|it| it.content_as::<Value>()).unwrap_or_default();
        if content["membership"] == "join" && content[FOLLOWED] == upgrade.tombstone.as_str() {
            self.memberships.leave(&upgrade.new, user, None).await?;
        }
        Ok(())
    }
}

impl Upgrade {
    async fn stands(&self, old: &Room) -> Result<bool> {
        Ok(old.read(recent_upgrade).await?.as_ref() == Some(self))
    }
}

/// Only full state counts, since a provisional tombstone may be forged.
fn recent_upgrade(view: &View) -> Result<Option<Upgrade>> {
    if !view.status().is_comparable() {
        return Ok(None);
    }
    let Some(tombstone) = view.status().state.event(view, StateEventType::RoomTombstone)? else {
        return Ok(None);
    };
    let age = MilliSecondsSinceUnixEpoch::now().0.saturating_sub(tombstone.origin_server_ts().0);
    let content = state_content(view, StateEventType::RoomTombstone)?;
    let new = content["replacement_room"].as_str().and_then(|id| RoomId::parse(id).ok());
    let new =
        new.filter(|new| new != view.id() && Duration::from_millis(age.into()) < FOLLOWED_FOR);
    Ok(new.map(|new| Upgrade {
        tombstone: tombstone.id().to_owned(),
        sender: tombstone.sender().to_owned(),
        old: view.id().to_owned(),
        new,
    }))
}

/// Our users in the room, and how many members it has in all.
fn ours_among_members(view: &View) -> Result<(Vec<OwnedUserId>, u32)> {
    let joins = view.members_on(&view.status().us, usize::MAX)?;
    let members = view.status().state.known().tally(view, Prefix::MEMBERS)?.joined;
    Ok((joins.iter().map(|join| join.sender().to_owned()).collect(), members))
}
