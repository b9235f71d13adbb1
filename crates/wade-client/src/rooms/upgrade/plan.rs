//! What the room that replaces another is given of its state.

use ruma::{CanonicalJsonObject, Int, OwnedUserId, UserId, events::StateEventType as Kind};
use serde_json::{Map, Value, json};
use wade_graph::{
    AuthEvents, Draft, Entry, EventIndex, Graph, Membership, Prefix, RoomVersion, Slot, State,
    spell_levels_as_integers,
};
use wade_http::{MatrixError, Result};
use wade_rooms::{Error, View};

use crate::rooms::state_content;

/// The state that the new room starts with, besides its power levels.
const SETTINGS: [Kind; 10] = [
    Kind::RoomJoinRules,
    Kind::RoomHistoryVisibility,
    Kind::RoomGuestAccess,
    Kind::RoomEncryption,
    Kind::RoomServerAcl,
    Kind::RoomPolicy,
    Kind::RoomName,
    Kind::RoomTopic,
    Kind::RoomAvatar,
    Kind::RoomCanonicalAlias,
];

#[derive(Clone)]
pub(super) struct Upgrade {
    pub user: OwnedUserId,
    pub version: RoomVersion,
    /// Besides the user.
    pub creators: Vec<OwnedUserId>,
}

pub(super) struct Plan {
    /// The old room's, from which all this is taken.
    pub state: State,
    pub creation: CanonicalJsonObject,
    /// The new room's first events. Their power levels let the user send all the rest, and ban anybody.
    pub first: Vec<Draft>,
    /// Slots for calls, bans and a space's children, of which there may be thousands.
    pub copies: Vec<Draft>,
}

impl Upgrade {
    /// From version 12 creators outrank everyone, and must not be given a level.
    pub(super) fn ranks_creators(&self) -> bool {
        self.version.rules().authorization.explicitly_privilege_room_creators
    }

    pub(super) fn plan(
        &self,
        old: &View,
        predecessor: Value,
        introduction: CanonicalJsonObject,
    ) -> Result<Plan> {
        let (user, state) = (&self.user, old.status().state.full().ok_or(Error::PartialState)?);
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
        for kind in SETTINGS {
            first.extend(Some(self.setting(old, kind)?).filter(|it| !it.content.is_empty()));
        }
        let mut candidates = Vec::new();
        for entry in state.entries(old, Prefix::ALL) {
            let entry = entry?;
            if !entry.slot.is_member() || entry.membership == Some(Membership::Ban) {
                candidates.push(entry.event);
            }
        }
        let mut copies = self.copies(old, candidates)?;
        copies.retain(|copy| !copy.content.is_empty());
        // The new room could never come to count them.
        let uncounted = old.uncounted_bans()?;
        let uncounted = uncounted.iter().filter(|&it| it != user);
        copies.extend(uncounted.map(|it| Draft::membership(user, it, Membership::Ban, [].into())));
        self.require_no_banned_creator(&copies)?;
        Ok(Plan { state: state.state(), creation: canonical(creation.into()), first, copies })
    }

    /// What brings a room that has been given the state `copied` up to the present one, but for its levels.
    pub(super) fn changes(&self, old: &View, copied: State) -> Result<Vec<Draft>> {
        let (mut candidates, mut drafts) = (Vec::new(), Vec::new());
        let is_ban =
            |entry: Option<Entry>| entry.is_some_and(|it| it.membership == Some(Membership::Ban));
        for change in copied.diff(old, old.status().state.known(), Prefix::ALL)? {
            if let Some(kind) = SETTINGS.into_iter().find(|it| Slot::of(it.clone()) == change.slot)
            {
                drafts.push(self.setting(old, kind)?);
            } else if !change.slot.is_member() || is_ban(change.new) {
                candidates.extend(change.new.map(|it| it.event));
            } else if let Some(ban) = change.old.filter(|_| is_ban(change.old))
                && let Some(user) = old.event(ban.event)?.target()
            {
                drafts.push(Draft::membership(&self.user, user, Membership::Leave, [].into()));
            }
        }
        drafts.extend(self.copies(old, candidates)?);
        Ok(drafts)
    }

    /// The power levels with which the new room is left.
    pub(super) fn levels(&self, old: &View) -> Result<Draft> {
        Ok(draft(&self.user, Kind::RoomPowerLevels, self.new_levels(old)?))
    }

    /// What is sent into the old room after its tombstone, each with the event that it replaces.
    pub(super) fn closing(&self, old: &View) -> Result<Vec<(Option<EventIndex>, Draft)>> {
        let mut closing = Vec::new();
        if !self.setting(old, Kind::RoomCanonicalAlias)?.content.is_empty() {
            closing.push((Kind::RoomCanonicalAlias, json!({})));
        }
        let silenced = silenced(old_levels(old)?);
        if silenced != old_levels(old)? {
            closing.push((Kind::RoomPowerLevels, silenced));
        }
        let with_original = |(kind, content): (Kind, Value)| {
            let original = old.status().state.event(old, kind.clone())?;
            Ok((original.map(|it| it.index), draft(&self.user, kind, content)))
        };
        closing.into_iter().map(with_original).collect()
    }

    fn setting(&self, old: &View, kind: Kind) -> Result<Draft> {
        let mut content = json!(old.strictest_setting(kind.clone())?);
        // Clients go on encrypting after this event is redacted or emptied.
        if kind == Kind::RoomEncryption
            && !content["algorithm"].is_string()
            && old.status().state.event(old, Kind::RoomEncryption)?.is_some()
        {
            content = json!({ "algorithm": "m.megolm.v1.aes-sha2" });
        }
        Ok(draft(&self.user, kind, content))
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

    /// Of those among the `candidates` that are copied one by one.
    fn copies(&self, old: &View, mut candidates: Vec<EventIndex>) -> Result<Vec<Draft>> {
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
                "m.space.child" | "m.space.parent" => {}
                // Without its slot, only a moderator could start a call.
                "m.rtc.slot" | "org.matrix.msc4143.rtc.slot" => {}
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

pub(super) fn draft(sender: &UserId, kind: Kind, content: Value) -> Draft {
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
