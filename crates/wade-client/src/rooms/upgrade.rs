//! Replacing a room by one of another version (Client-Server API, "Room Upgrades").
//!
//! The new room is made whole before the tombstone points to it. So an upgrade that is cut short
//! leaves the old room as it was, [gives up](super::unfinished_upgrades) the new one, and can be asked
//! for again. Once there is a tombstone, a repeat does what is left to do, and names the same room.

use futures_util::{StreamExt, stream};
use ruma::{
    CanonicalJsonObject, Int, OwnedUserId, RoomId, UserId,
    api::{
        client::room::upgrade_room::v3::{Request, Response},
        error::ErrorCode,
    },
    events::StateEventType as Kind,
};
use serde_json::{Map, Value, json};
use wade_graph::{
    AuthEvents, Draft, FullState, Malformed, Membership, Prefix, RoomVersion, Slot,
    spell_levels_as_integers,
};
use wade_http::{MatrixError, Result};
use wade_rooms::{Error, Room, Rooms, View};
use wade_store::Batch;

use super::{
    Aliases, Memberships, StateWait, Successors, UnfinishedUpgrades, aliases::Age, state_content,
    successors::successor_of,
};
use crate::session::Session;

/// The state that the new room starts with, besides its power levels.
const SETTINGS: [Kind; 9] = [
    Kind::RoomJoinRules,
    Kind::RoomHistoryVisibility,
    Kind::RoomGuestAccess,
    Kind::RoomEncryption,
    Kind::RoomServerAcl,
    Kind::RoomName,
    Kind::RoomTopic,
    Kind::RoomAvatar,
    Kind::RoomCanonicalAlias,
];

/// Events that are copied at a time, so that they share commits.
const COPIES_AT_ONCE: usize = 64;

pub(crate) async fn upgrade(
    (rooms, state_wait, aliases, memberships, (successors, unfinished)): (
        Rooms,
        StateWait,
        Aliases,
        Memberships,
        (Successors, UnfinishedUpgrades),
    ),
    Session { user_id: user, .. }: Session,
    request: Request,
) -> Result<Response> {
    let version = RoomVersion::try_from(&request.new_version)
        .map_err(|error| MatrixError::bad_request(ErrorCode::UnsupportedRoomVersion, error))?;
    let old = state_wait.find_joined(&rooms, &request.room_id, &user).await?;
    // The bans are among the members, so these must all be known.
    let state = state_wait.full_state(&old).await?;
    let turn = unfinished.claim(old.id()).await?;
    let successor = successor_of(&rooms, &old).await?;
    let trial = old.build(draft(&user, Kind::RoomTombstone, json!({}))).await?;

    let upgrade = Upgrade { user: user.clone(), version, creators: request.additional_creators };
    let mut predecessor = json!({ "room_id": old.id() });
    if !upgrade.ranks_creators() {
        predecessor["event_id"] = json!(trial.prev_events().first());
    }
    let introduction = memberships.introduction(&user, None).await?;
    let content = introduction.clone();
    let plan = old.read(move |view| upgrade.plan(view, state, predecessor, content)).await?;
    let age = if successor.is_some() { Age::Old } else { Age::New };
    let new = if let Some(new) = successor {
        let create = new.read(|view| view.status().state.event(view, Kind::RoomCreate)).await?;
        if new.version() != version || create.is_none_or(|create| create.sender() != user) {
            let why = format!("This room has already been replaced by {}", new.id());
            return Err(MatrixError::bad_request(ErrorCode::BadState, why));
        }
        new
    } else {
        let (old_id, creator) = (old.id().to_owned(), user.clone());
        let record = move |new: &RoomId, batch: &mut Batch| {
            batch.add_unfinished_upgrade(new, &old_id, &creator);
        };
        let replaced = async {
            let created =
                rooms.create_with(version, user.clone(), plan.creation, plan.first, record);
            let new = created.await.map_err(refusal)?;
            let copies = stream::iter(plan.copies).map(|copy| send_copy(&new, copy));
            let results: Vec<_> = copies.buffered(COPIES_AT_ONCE).collect().await;
            results.into_iter().try_for_each(|sent| sent.map_err(refusal))?;
            state_wait.set_state(&new, plan.levels).await?;

            successors.owe(&user, new.id()).await?;
            let tombstone =
                json!({ "body": "This room has been replaced", "replacement_room": new.id() });
            state_wait.send(&old, draft(&user, Kind::RoomTombstone, tombstone), None).await?;
            Ok::<_, MatrixError>(new)
        };
        let replaced = replaced.await;
        let ended = unfinished.end(old.id(), &turn).await;
        replaced.and_then(|new| ended.map(|()| new))?
    };
    aliases.move_all(old.id(), new.id(), age).await?;
    let carried = successors.carry_over(&user, new.id()).await;
    for closing in plan.closing {
        send_if_allowed(&old, closing).await?;
    }
    memberships.renew_introduction(new.id(), &user, &introduction).await?;
    carried.map(|()| Response::new(new.id().to_owned()))
}

/// A ban that no longer fits in an event goes without its reason.
async fn send_copy(new: &Room, mut copy: Draft) -> wade_rooms::Result<()> {
    match new.send(copy.clone(), None).await {
        Err(Error::Malformed(Malformed::TooLarge)) if copy.stated_membership().is_some() => {
            copy.content.remove("reason");
            new.send(copy, None).await.map(drop)
        }
        sent => sent.map(drop),
    }
}

/// Why the new room cannot have the old one's state.
fn refusal(error: Error) -> MatrixError {
    match error {
        Error::Unauthorized(why) => MatrixError::bad_request(ErrorCode::InvalidRoomState, why),
        Error::Malformed(Malformed::TooLarge) => MatrixError::too_large(
            "An event of this room's state is too large to be copied. Shorten the one that has nearly 64 KiB.",
        ),
        error => error.into(),
    }
}

/// Whoever may replace a room need not be allowed to close it.
async fn send_if_allowed(room: &Room, draft: Draft) -> Result<()> {
    match room.send(draft, None).await {
        Ok(_) | Err(Error::Unauthorized(_)) => Ok(()),
        Err(error) => Err(error.into()),
    }
}

struct Upgrade {
    user: OwnedUserId,
    version: RoomVersion,
    /// Besides the user.
    creators: Vec<OwnedUserId>,
}

struct Plan {
    creation: CanonicalJsonObject,
    /// The new room's first events. Their power levels let the user send all the rest, and ban anybody.
    first: Vec<Draft>,
    /// Slots for calls, bans and a space's children, of which there may be thousands.
    copies: Vec<Draft>,
    /// The power levels with which the new room is left.
    levels: Draft,
    /// What is sent into the old room after its tombstone.
    closing: Vec<Draft>,
}

impl Upgrade {
    /// From version 12 creators outrank everyone, and must not be given a level.
    fn ranks_creators(&self) -> bool {
        self.version.rules().authorization.explicitly_privilege_room_creators
    }

    fn plan(
        &self,
        old: &View,
        state: FullState,
        predecessor: Value,
        introduction: CanonicalJsonObject,
    ) -> Result<Plan> {
        let user = &self.user;
        let mut creation = object(state_content(old, Kind::RoomCreate)?);
        creation.retain(|field, _| field == "type" || field == "m.federate");
        creation.insert("predecessor".into(), predecessor);
        if self.ranks_creators() && !self.creators.is_empty() {
            creation.insert("additional_creators".into(), json!(self.creators));
        }

        let levels = self.new_levels(old)?;
        let mut first_levels = levels.clone();
        if !self.ranks_creators() {
            first_levels["users"] = json!({ user: highest_level(&levels) });
            if let Some(default) = first_levels.get_mut("users_default") {
                *default = 0.into();
            }
        }
        let join = Draft::membership(user, user, Membership::Join, introduction);
        let mut first = vec![join, draft(user, Kind::RoomPowerLevels, first_levels)];
        let mut closing = Vec::new();
        for kind in SETTINGS {
            let mut content = state_content(old, kind.clone())?;
            // Clients go on encrypting after this event is redacted or emptied.
            if kind == Kind::RoomEncryption
                && !content["algorithm"].is_string()
                && old.status().state.event(old, Kind::RoomEncryption)?.is_some()
            {
                content = json!({ "algorithm": "m.megolm.v1.aes-sha2" });
            }
            if content.as_object().is_some_and(|content| !content.is_empty()) {
                if kind == Kind::RoomCanonicalAlias {
                    closing.push(draft(user, kind.clone(), json!({})));
                }
                first.push(draft(user, kind, content));
            }
        }
        let silenced = silenced(old_levels(old)?);
        if silenced != old_levels(old)? {
            closing.push(draft(user, Kind::RoomPowerLevels, silenced));
        }
        let copies = self.copies(old, state)?;
        self.require_no_banned_creator(&copies)?;
        Ok(Plan {
            creation: canonical(creation.into()),
            first,
            copies,
            levels: draft(user, Kind::RoomPowerLevels, levels),
            closing,
        })
    }

    /// Nobody can ban a creator.
    fn require_no_banned_creator(&self, copies: &[Draft]) -> Result<()> {
        let bans = copies.iter().filter(|copy| copy.kind == Kind::RoomMember.into());
        let mut banned = bans.filter_map(|ban| ban.state_key.as_deref());
        match banned.find(|user| self.creators.iter().any(|creator| creator == user)) {
            Some(user) if self.ranks_creators() => Err(MatrixError::invalid_param(format!(
                "{user} is banned, and cannot be a creator of the new room"
            ))),
            _ => Ok(()),
        }
    }

    fn new_levels(&self, old: &View) -> Result<Value> {
        let mut levels = old_levels(old)?;
        if self.ranks_creators() {
            let mut users = object(levels["users"].take());
            for creator in self.creators.iter().chain([&self.user]) {
                users.remove(creator.as_str());
            }
            levels["users"] = users.into();
        } else if old.version().rules().authorization.explicitly_privilege_room_creators {
            let (create, none) = ([Slot::of(Kind::RoomCreate)], AuthEvents::default());
            let create = AuthEvents::select(old, old.status().state, &create, &none)?;
            let top = creators_level(&levels);
            for creator in create.creators(old.version()) {
                levels["users"][creator.as_str()] = top.into();
            }
        }
        if self.ranks_creators() && old.version() < RoomVersion::V12 {
            // Whoever replaces the room becomes its creator, which no mere admin should be able to.
            let needed = levels["events"]["m.room.tombstone"].as_i64().unwrap_or_default();
            levels["events"]["m.room.tombstone"] = needed.max(150).into();
        }
        Ok(levels)
    }

    fn copies(&self, old: &View, state: FullState) -> Result<Vec<Draft>> {
        let mut candidates = Vec::new();
        for entry in state.entries(old, Prefix::ALL) {
            let entry = entry?;
            if !entry.slot.is_member() || entry.membership == Some(Membership::Ban) {
                candidates.push(entry.event);
            }
        }
        candidates.sort_unstable();
        let mut copies = Vec::new();
        old.visit_shown(candidates, |shown| {
            let event = shown.event;
            let mut content: CanonicalJsonObject = event.content_as().unwrap_or_default();
            let is_anothers = |key: &str| key.starts_with('@') && key != self.user;
            match event.type_name() {
                "m.room.member" => content.retain(|it, _| it == "membership" || it == "reason"),
                // Only the user whom such a key names may send it.
                _ if event.state_key().is_some_and(is_anothers) => return Ok(()),
                "m.space.child" | "m.space.parent" if !content.is_empty() => {}
                // Without its slot, only a moderator could start a call.
                "m.rtc.slot" | "org.matrix.msc4143.rtc.slot" if !content.is_empty() => {}
                _ => return Ok(()),
            }
            let (kind, state_key) = (event.kind().clone(), event.state_key().map(Into::into));
            copies.push(Draft { sender: self.user.clone(), kind, state_key, content });
            Ok::<_, Error>(())
        })?;
        Ok(copies)
    }
}

/// The old room's power levels, spelled as every version allows.
fn old_levels(old: &View) -> Result<Value> {
    let mut levels = object(state_content(old, Kind::RoomPowerLevels)?);
    spell_levels_as_integers(&mut levels);
    let is_map = |field: &str| ["users", "events", "notifications"].contains(&field);
    levels.retain(|field, value| !is_map(field) || value.is_object());
    Ok(levels.into())
}

/// No less than any level that is mentioned, nor than that of a room's first admin.
fn highest_level(levels: &Value) -> i64 {
    match levels {
        Value::Object(fields) => fields.values().map(highest_level).fold(100, i64::max),
        level => level.as_i64().unwrap_or_default(),
    }
}

/// A level that allows everything and outranks every user, as far as the range of levels goes.
fn creators_level(levels: &Value) -> i64 {
    let listed = levels["users"].as_object().into_iter().flat_map(Map::values);
    let users = listed.chain([&levels["users_default"]]).filter_map(Value::as_i64);
    let above = users.map(|level| level.saturating_add(1));
    above.fold(highest_level(levels), i64::max).min(Int::MAX.into())
}

/// Power levels under which ordinary members can neither speak nor invite.
fn silenced(mut levels: Value) -> Value {
    let needed = 50.max(levels["users_default"].as_i64().unwrap_or_default() + 1);
    for field in ["events_default", "invite"] {
        levels[field] = needed.max(levels[field].as_i64().unwrap_or_default()).into();
    }
    levels
}

fn draft(sender: &UserId, kind: Kind, content: Value) -> Draft {
    let (sender, content) = (sender.to_owned(), canonical(content));
    Draft { sender, kind: kind.into(), state_key: Some(String::new()), content }
}

fn object(value: Value) -> Map<String, Value> {
    serde_json::from_value(value).unwrap_or_default()
}

/// Leaves out a field that is not canonical. Only a level at the very end of the range can be.
fn canonical(content: Value) -> CanonicalJsonObject {
    let fields = object(content).into_iter();
    fields.filter_map(|(name, value)| Some((name, value.try_into().ok()?))).collect()
}
