//! What follows a user into a room that replaces one of theirs: their tags, their push rules, and
//! whether it is a direct chat. The specification leaves this open, and clients expect it of Synapse.

use std::time::Duration;

use http::StatusCode;
use ruma::{
    CanonicalJsonObject, OwnedRoomId, OwnedServerName, OwnedUserId, RoomId, UserId,
    events::{GlobalAccountDataEventType, RoomAccountDataEventType, StateEventType},
    push::{ConditionalPushRule, PushCondition, Ruleset, ScalarJsonValue},
};
use serde_json::{Map, Value};
use tokio::time::sleep;
use wade_account_data::{AccountData, Key};
use wade_federation::Remote;
use wade_graph::Membership;
use wade_http::{MatrixError, Result};
use wade_push::{PushRules, require_cheap};
use wade_rooms::{Room, Rooms};
use wade_store::{Batch, Store};
use wade_tasks::{Backoff, joined, spawn, spawn_worker};

use super::{Memberships, predecessor, state_content};

const BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_mins(1));

#[derive(Clone)]
pub(crate) struct Successors {
    store: Store,
    rooms: Rooms,
    remote: Remote,
    account_data: AccountData,
}

impl Successors {
    pub(crate) fn new(
        store: Store,
        rooms: Rooms,
        remote: Remote,
        account_data: AccountData,
    ) -> Self {
        Self { store, rooms, remote, account_data }
    }

    /// A join with all that follows it, even if its client hangs up.
    pub(super) async fn join(
        self,
        memberships: Memberships,
        room: &RoomId,
        user: &UserId,
        via: Vec<OwnedServerName>,
        content: CanonicalJsonObject,
    ) -> Result<()> {
        let (room, user) = (room.to_owned(), user.to_owned());
        joined(spawn(async move {
            if self.has_moved_in(user.clone(), room.clone()).await?
                || self.replaces_none(&room).await?
            {
                return memberships.join(&room, &user, via, content).await;
            }
            self.owe(&user, &room).await?;
            if let Err(error) = memberships.join(&room, &user, via, content).await {
                return self.resume(user, room).await.and(Err(error));
            }
            self.carry_over(&user, &room).await
        }))
        .await
    }

    /// Whether the user is in the room with their settings, which they may have changed since.
    async fn has_moved_in(&self, user: OwnedUserId, room: OwnedRoomId) -> Result<bool> {
        Ok(self.is_joined(user.clone(), room.clone()).await?
            && self.store.read(move |store| store.has_carried_settings(&user, &room)).await?)
    }

    async fn is_joined(&self, user: OwnedUserId, room: OwnedRoomId) -> Result<bool> {
        let record = self.store.read(move |store| store.membership(&user, &room)).await?;
        Ok(record.is_some_and(|it| it.membership == Membership::Join))
    }

    /// Of a room that we are not in, only the join will tell.
    async fn replaces_none(&self, room: &RoomId) -> Result<bool> {
        let Some(room) = self.rooms.get(room).filter(|it| it.status().is_live()) else {
            return Ok(false);
        };
        Ok(room.read(predecessor).await?.is_none())
    }

    /// Has the next start [carry over](Self::carry_over) the settings, unless that is done by then.
    pub(super) async fn owe(&self, user: &UserId, new: &RoomId) -> Result<()> {
        self.save(|batch| batch.add_owed_settings(user, new)).await
    }

    async fn save(&self, change: impl FnOnce(&mut Batch)) -> Result<()> {
        let mut batch = Batch::default();
        change(&mut batch);
        Ok(self.store.commit(batch).await.map(drop)?)
    }

    /// Looks after the joins that a crash or a lost answer cut short.
    pub(crate) async fn follow_late_joins(self) {
        let mut pause = BACKOFF.first;
        while let Err(error) = self.resume_all().await {
            tracing::warn!("cannot look for settings that have yet to follow a join: {error}");
            sleep(pause).await;
            pause = BACKOFF.after(pause);
        }
        while let Some(join) = self.remote.next_late_join().await {
            spawn_worker("carrying settings over", self.clone().keep_trying(join.user, join.room));
        }
    }

    async fn resume_all(&self) -> Result<()> {
        for (user, room) in self.store.read(Store::owed_settings).await? {
            self.resume(user, room).await?;
        }
        Ok(())
    }

    /// For a join whose request has not succeeded. One that is still being made will come as a late join.
    async fn resume(&self, user: OwnedUserId, room: OwnedRoomId) -> Result<()> {
        let is_joining = self.remote.is_joining(&room, &user).await?;
        if self.is_joined(user.clone(), room.clone()).await? {
            spawn_worker("carrying settings over", self.clone().keep_trying(user, room));
        } else if !is_joining {
            self.save(|batch| batch.remove_owed_settings(&user, &room)).await?;
        }
        Ok(())
    }

    /// For when no client is there to be told of a failure.
    async fn keep_trying(self, user: OwnedUserId, room: OwnedRoomId) {
        let mut pause = BACKOFF.first;
        while let Err(error) = self.carry_over(&user, &room).await {
            tracing::warn!(%room, %user, "{error}");
            if !error.status().is_server_error() && error.status() != 429 {
                return;
            }
            sleep(pause).await;
            pause = BACKOFF.after(pause);
        }
    }

    /// To be called once `user` has entered the room. That stands, even if this fails, and a
    /// repeated join does the rest. A setting for which the user has no space left stays behind.
    pub(super) async fn carry_over(&self, user: &UserId, new: &RoomId) -> Result<()> {
        let carried = async {
            let Some(old) = self.replaced_by(new, user).await? else {
                return self.save(|batch| batch.remove_owed_settings(user, new)).await;
            };
            self.carry_from(user, &old, new).await
        };
        carried.await.map_err(|error: MatrixError| {
            let why = "The room is joined, but some settings of the old one have not followed";
            MatrixError::new(
                error.status(),
                error.errcode().clone(),
                format!("{why}: {}", error.message()),
            )
        })
    }

    pub(super) async fn carry_from(&self, user: &UserId, old: &RoomId, new: &RoomId) -> Result<()> {
        let tags = self.carry_tags(user, old, new).await;
        let direct = self.carry_direct(user, old, new).await;
        for outcome in [self.carry_push_rules(user, old, new).await, tags, direct] {
            match outcome {
                Err(error) if error.status() == StatusCode::PAYLOAD_TOO_LARGE => {
                    tracing::info!(room = %new, %user, "a setting stays behind: {error}");
                }
                outcome => outcome?,
            }
        }
        self.save(|batch| batch.add_carried_settings(user, new)).await
    }

    /// Any room can claim a predecessor. The claim counts if the user made it, or the old room agrees.
    async fn replaced_by(&self, id: &RoomId, user: &UserId) -> Result<Option<OwnedRoomId>> {
        let Some(new) = self.rooms.get(id) else { return Ok(None) };
        let Some(old) = new.read(predecessor).await?.and_then(|id| self.rooms.get(&id)) else {
            return Ok(None);
        };
        let create = new.read(|view| view.status().state.event(view, StateEventType::RoomCreate));
        let is_own_claim = create.await?.is_some_and(|create| create.sender() == user);
        let tombstone = old.read(|view| state_content(view, StateEventType::RoomTombstone)).await?;
        let is_confirmed = tombstone["replacement_room"] == id.as_str();
        Ok((is_own_claim || is_confirmed).then(|| old.id().to_owned()))
    }

    async fn carry_tags(&self, user: &UserId, old: &RoomId, new: &RoomId) -> Result<()> {
        let [old, new] = [old, new].map(|id| Key::in_room(user, id, RoomAccountDataEventType::Tag));
        match (self.account_data.get(&old).await?, self.account_data.get(&new).await?) {
            (Some(tags), None) => self.account_data.set(&new, tags).await,
            _ => Ok(()),
        }
    }

    async fn carry_direct(&self, user: &UserId, old: &RoomId, new: &RoomId) -> Result<()> {
        let add = |direct: &mut Map<String, Value>| {
            let mut lists = direct.values_mut().filter_map(Value::as_array_mut);
            let has = |rooms: &[Value], id: &RoomId| rooms.iter().any(|room| room == id.as_str());
            let rooms = lists.find(|rooms| has(rooms, old) && !has(rooms, new));
            rooms.map(|rooms| rooms.push(new.as_str().into())).is_some()
        };
        let key = Key::global(user, GlobalAccountDataEventType::Direct);
        if !add(&mut self.account_data.get_as(&key).await?) {
            return Ok(());
        }
        self.account_data.update(&key, |direct| Ok(_ = add(direct))).await
    }

    async fn carry_push_rules(&self, user: &UserId, old: &RoomId, new: &RoomId) -> Result<()> {
        let push_rules = PushRules::new(self.account_data.clone());
        if !copy_rules(&mut push_rules.get(user).await?, old, new) {
            return Ok(());
        }
        let copy = |rules: &mut Ruleset| {
            copy_rules(rules, old, new);
            require_cheap(rules).map_err(|error| MatrixError::too_large(error.message()))
        };
        push_rules.edit(user, copy).await
    }
}

/// The room that `old`'s tombstone names, if one of our users is in it and it names `old` in turn.
pub(super) async fn successor_of(rooms: &Rooms, old: &Room) -> Result<Option<Room>> {
    let tombstone = old.read(|view| state_content(view, StateEventType::RoomTombstone)).await?;
    let named = tombstone["replacement_room"].as_str().and_then(|id| RoomId::parse(id).ok());
    let new = named.and_then(|id| rooms.get(&id)).filter(|it| it.status().is_live());
    let Some(new) = new.filter(|new| new.id() != old.id()) else { return Ok(None) };
    let agrees = new.read(predecessor).await?.as_deref() == Some(old.id());
    Ok(agrees.then_some(new))
}

/// Copies the rules that are about the room `old`. Says whether there was any to copy.
fn copy_rules(rules: &mut Ruleset, old: &RoomId, new: &RoomId) -> bool {
    let mut has_copied = false;
    if let Some(mut rule) = rules.room.get(old.as_str()).cloned() {
        rule.rule_id = new.to_owned();
        has_copied |= rules.room.insert(rule);
    }
    for list in [&mut rules.override_, &mut rules.underride] {
        for at in (0..list.len()).rev() {
            if let Some(copy) = copy_rule(&list[at], old, new).filter(|it| !list.contains(it)) {
                has_copied |= list.shift_insert(at, copy);
            }
        }
    }
    has_copied
}

/// `None` unless a condition of `rule` asks for the room `old`.
fn copy_rule(
    rule: &ConditionalPushRule,
    old: &RoomId,
    new: &RoomId,
) -> Option<ConditionalPushRule> {
    let (mut copy, mut is_about_old) = (rule.clone(), false);
    for condition in &mut copy.conditions {
        let (key, room) = match condition {
            PushCondition::EventMatch(it) => (&it.key, &mut it.pattern),
            PushCondition::EventPropertyIs(it) => match &mut it.value {
                ScalarJsonValue::String(value) => (&it.key, value),
                _ => continue,
            },
            _ => continue,
        };
        if key == "room_id" && room == old.as_str() {
            (*room, is_about_old) = (new.to_string(), true);
        }
    }
    // Clients look for the rule that mutes a room under that room's ID.
    copy.rule_id = match rule.rule_id.contains(old.as_str()) {
        true => rule.rule_id.replace(old.as_str(), new.as_str()),
        false => format!("{}-{new}", rule.rule_id),
    };
    is_about_old.then_some(copy)
}
