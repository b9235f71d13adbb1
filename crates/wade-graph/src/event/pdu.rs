//! An event as servers exchange it.

use std::sync::{Arc, OnceLock};

use ruma::{
    CanonicalJsonObject, CanonicalJsonValue, EventId, Int, MilliSecondsSinceUnixEpoch,
    OwnedEventId, OwnedRoomId, OwnedUserId, RoomId, ServerName, UInt, UserId,
    events::TimelineEventType,
};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::value::{RawValue, to_raw_value};

use super::{
    excerpt::Levels,
    receipt::{Body, MAX_PDU_BYTES, body_of},
    redaction,
    restated::{AUTHORIZER, Restated, server_of, user as stand_in_for},
};
use crate::{
    EventHash, Identity, Malformed, Membership, RoomVersion, Slot,
    canonical::{self, Object},
    escaping::unescape,
    extended_depth,
};

/// A well-formed event.
///
/// It says nothing about whether the event is signed or authorized. Cloning it costs nothing.
#[derive(Clone, Debug)]
pub struct Pdu(Arc<Parsed>);

#[derive(Debug)]
struct Parsed {
    id: OwnedEventId,
    hash: EventHash,
    room_id: OwnedRoomId,
    kind: TimelineEventType,
    json: Box<RawValue>,
    fields: Fields,
    restated: OnceLock<Option<Box<Restated>>>,
    levels: OnceLock<Option<Box<Levels>>>,
    is_vouched_for: bool,
    /// See [`Pdu::authorized_by`].
    content_with_authorizer: Option<Box<RawValue>>,
}

#[derive(Debug, Deserialize)]
struct Fields {
    room_id: Option<OwnedRoomId>,
    sender: Sender,
    #[serde(rename = "type")]
    type_name: Box<str>,
    state_key: Option<String>,
    content: Box<RawValue>,
    prev_events: Vec<OwnedEventId>,
    auth_events: Vec<OwnedEventId>,
    depth: UInt,
    origin_server_ts: Int,
}

/// Synapse takes any name that has a server after its first colon (ruling 2).
#[derive(Debug, Deserialize)]
#[serde(try_from = "String")]
struct Sender {
    id: OwnedUserId,
    /// The name as it was sent, if `id` only stands in for it.
    stated: Option<Box<str>>,
}

impl TryFrom<String> for Sender {
    type Error = ruma::IdParseError;

    fn try_from(name: String) -> Result<Self, Self::Error> {
        Ok(match stand_in_for(&name).filter(|_| server_of(&name).is_some()) {
            Some(stand_in) => Self { id: stand_in.try_into()?, stated: Some(name.into()) },
            None => Self { id: name.try_into()?, stated: None },
        })
    }
}

impl Pdu {
    /// Brings back an event that was checked before it was stored.
    pub fn from_storage(hash: EventHash, json: String) -> Result<Self, Malformed> {
        Self::new(hash, RawValue::from_string(json)?)
    }

    pub(crate) fn new(hash: EventHash, json: Box<RawValue>) -> Result<Self, Malformed> {
        let fields: Fields = serde_json::from_str(json.get())?;
        let id = hash.event_id();
        // From version 12, the create event names the room by its own ID.
        let room_id = match &fields.room_id {
            Some(room_id) => room_id.clone(),
            None => id.as_str().replacen('$', "!", 1).try_into().map_err(Malformed::because)?,
        };
        Ok(Self(Arc::new(Parsed {
            id,
            hash,
            room_id,
            kind: (*fields.type_name).into(),
            json,
            fields,
            restated: OnceLock::new(),
            levels: OnceLock::new(),
            is_vouched_for: false,
            content_with_authorizer: None,
        })))
    }

    pub fn id(&self) -> &EventId {
        &self.0.id
    }

    pub fn hash(&self) -> EventHash {
        self.0.hash
    }

    pub fn room_id(&self) -> &RoomId {
        &self.0.room_id
    }

    /// For a name that is no user ID, a stand-in on the same server.
    pub fn sender(&self) -> &UserId {
        &self.0.fields.sender.id
    }

    pub(crate) fn stated_sender(&self) -> &str {
        self.0.fields.sender.stated.as_deref().unwrap_or(self.sender().as_str())
    }

    /// The fields whose length is limited.
    pub(crate) fn names(&self) -> impl Iterator<Item = &str> {
        [self.type_name(), self.stated_sender()].into_iter().chain(self.state_key())
    }

    pub fn kind(&self) -> &TimelineEventType {
        &self.0.kind
    }

    /// The `type` as it was sent. [`Self::kind`] reads some unstable names as their stable ones.
    pub fn type_name(&self) -> &str {
        &self.0.fields.type_name
    }

    pub fn state_key(&self) -> Option<&str> {
        self.0.fields.state_key.as_deref()
    }

    pub fn content(&self) -> &RawValue {
        &self.0.fields.content
    }

    pub fn prev_events(&self) -> &[OwnedEventId] {
        &self.0.fields.prev_events
    }

    pub fn auth_events(&self) -> &[OwnedEventId] {
        &self.0.fields.auth_events
    }

    /// The sender's claim: good for ordering work, never for a verdict. It is
    /// [extended](extended_depth) past the greatest depth, so it is not for the wire.
    pub fn depth(&self) -> u64 {
        extended_depth(self.stated_depth(), self.origin_server_ts().0.into())
    }

    pub fn stated_depth(&self) -> u64 {
        self.0.fields.depth.into()
    }

    /// The most that [`Self::depth`] is so many `generations` on. At the greatest they cannot be counted.
    pub fn depth_after(&self, generations: u64) -> u64 {
        extended_depth(self.stated_depth() + generations, u64::MAX)
    }

    /// A time before 1970 counts as its start.
    pub fn origin_server_ts(&self) -> MilliSecondsSinceUnixEpoch {
        MilliSecondsSinceUnixEpoch(i64::from(self.stated_time()).try_into().unwrap_or_default())
    }

    /// What resolution orders by. Synapse lets it be negative (ruling 2).
    pub(crate) fn stated_time(&self) -> Int {
        self.0.fields.origin_server_ts
    }

    /// Canonical JSON with signatures and without `unsigned`, ready for a peer.
    pub fn json(&self) -> &RawValue {
        &self.0.json
    }

    /// The length of its JSON.
    pub fn size(&self) -> usize {
        self.json().get().len()
    }

    pub fn to_object(&self) -> CanonicalJsonObject {
        let object = Object::parse(self.0.json.get()).and_then(|object| object.to_tree());
        object.expect("it was canonical when it was checked")
    }

    /// The content as `T`, if it has that shape.
    pub fn content_as<T: DeserializeOwned>(&self) -> Option<T> {
        serde_json::from_str(self.content().get()).ok()
    }

    /// One field of the content. Unlike [`Self::content_as`] it cannot fail because of some other
    /// field, so `None` always means that the field is absent.
    pub(crate) fn content_field(&self, name: &str) -> Option<CanonicalJsonValue> {
        // The content is canonical, so a key has only one spelling.
        self.content().get().contains(name).then_some(())?;
        let field = canonical::tree(self.content_object().get(name)?);
        Some(field.expect("it was canonical when it was checked"))
    }

    pub(crate) fn content_object(&self) -> Object<'_> {
        Object::parse(self.content().get()).expect("it was canonical when it was checked")
    }

    /// The server whose signature a verified event bears. An invite by way of an identity server
    /// needs none, so anybody may have written it, and its sender must not answer for it.
    pub fn author(&self) -> Option<&ServerName> {
        self.third_party_invite().is_none().then(|| self.sender().server_name())
    }

    /// The `third_party_invite` of an invitation that came by way of an identity server.
    pub(crate) fn third_party_invite(&self) -> Option<CanonicalJsonValue> {
        self.membership().filter(|&membership| membership == Membership::Invite)?;
        self.content_field("third_party_invite")
    }

    /// Where the event goes in the state, if it is a state event.
    pub fn slot(&self) -> Option<Slot> {
        Some(Slot::new(self.type_name(), self.state_key()?))
    }

    /// What an `m.room.member` state event makes of its target.
    pub fn membership(&self) -> Option<Membership> {
        let is_member = *self.kind() == TimelineEventType::RoomMember && self.state_key().is_some();
        Membership::named(&is_member.then(|| self.content_object())?.string("membership")?)
    }

    /// The user whom an `m.room.member` state event is about.
    pub fn target(&self) -> Option<&UserId> {
        self.state_key().filter(|_| *self.kind() == TimelineEventType::RoomMember)?.try_into().ok()
    }

    /// The event that this one asks to redact.
    pub fn redacts(&self, version: RoomVersion) -> Option<OwnedEventId> {
        #[derive(Deserialize)]
        struct Redaction {
            redacts: OwnedEventId,
        }
        if *self.kind() != TimelineEventType::RoomRedaction {
            return None;
        }
        let in_content = version.rules().redaction.content_field_redacts;
        let holder = if in_content { self.content() } else { self.json() };
        serde_json::from_str::<Redaction>(holder.get()).ok().map(|redaction| redaction.redacts)
    }

    /// Every event needed to authorize this one: its `auth_events`, and from version 12 the
    /// create event that the room ID implies.
    pub fn authorizers(&self, version: RoomVersion) -> Vec<OwnedEventId> {
        let implied = version.rules().authorization.room_create_event_id_as_room_id
            && *self.kind() != TimelineEventType::RoomCreate;
        let create = implied.then(|| self.0.room_id.as_str().replacen('!', "$", 1).try_into().ok());
        self.auth_events().iter().cloned().chain(create.flatten()).collect()
    }

    /// The same event, stripped to what its ID and signatures cover.
    pub fn redacted(&self, version: RoomVersion) -> Self {
        self.edited(|object| redaction::redact(version, object).is_ok())
    }

    /// The same power levels, once a witness has vouched that what a redaction has stripped from them,
    /// or from those that they replace, allows them.
    pub fn vouched_for(&self) -> Self {
        let mut copy = self.edited(|_| true);
        Arc::get_mut(&mut copy.0).expect("it is new").is_vouched_for = true;
        copy
    }

    /// Whether it is a join whose redaction strips the user who has authorized it, as in room version 8.
    pub fn is_join_that_can_lose_its_authorizer(&self, version: RoomVersion) -> bool {
        let rules = version.rules();
        self.membership() == Some(Membership::Join)
            && rules.authorization.restricted_join_rule
            && !rules.redaction.keep_room_member_join_authorised_via_users_server
    }

    /// The user whom a restricted join names.
    pub fn authorizer(&self) -> Option<String> {
        Some(self.content_field(AUTHORIZER)?.as_str()?.to_owned())
    }

    /// The same redacted join, which the rules read as if it still named its `authorizer`.
    pub fn authorized_by(&self, authorizer: &str) -> Self {
        let mut copy = self.vouched_for();
        let content = serde_json::json!({ AUTHORIZER: authorizer, "membership": "join" });
        Arc::get_mut(&mut copy.0).expect("it is new").content_with_authorizer =
            to_raw_value(&content).ok();
        copy
    }

    pub(crate) fn content_for_the_rules(&self) -> &RawValue {
        self.0.content_with_authorizer.as_deref().unwrap_or(self.content())
    }

    pub(crate) fn is_vouched_for(&self) -> bool {
        self.0.is_vouched_for
    }

    /// The event as it was sent, if its content hash proves that it lacks just these `fields`.
    pub(crate) fn intact_with(&self, fields: CanonicalJsonObject) -> Option<Self> {
        let mut object = self.to_object();
        object.get_mut("content")?.as_object_mut()?.extend(fields);
        let json = to_raw_value(&object).ok()?;
        let is_intact = body_of(&Object::parse(json.get())?).ok()? == Body::Intact;
        let fits = unescape(json.get()).len() <= MAX_PDU_BYTES;
        (is_intact && fits).then(|| Self::new(self.0.hash, json).ok())?
    }

    /// Whether this copy fails its content hash.
    pub fn lacks_content(&self) -> bool {
        self.intact_with(CanonicalJsonObject::new()).is_none()
    }

    pub fn is_redaction(&self) -> bool {
        *self.kind() == TimelineEventType::RoomRedaction
    }

    /// Whether a redaction may strip something from it that the authorization rules read.
    pub fn loses_rules_when_redacted(&self) -> bool {
        use TimelineEventType::{RoomCreate, RoomPowerLevels, RoomThirdPartyInvite};
        matches!(self.kind(), RoomCreate | RoomPowerLevels | RoomThirdPartyInvite)
            || self.membership() == Some(Membership::Invite)
    }

    /// Whether it is power levels that would allow more if they were redacted.
    pub fn allows_more_when_redacted(&self, version: RoomVersion) -> bool {
        let is_needed =
            |level: CanonicalJsonValue| level != CanonicalJsonValue::Integer(Int::from(0));
        *self.kind() == TimelineEventType::RoomPowerLevels
            && (self.content_field("notifications").is_some()
                || self.content_field("invite").is_some_and(is_needed)
                    && self.redacted(version).content_field("invite").is_none())
    }

    /// The same event with our signature added, as invites and restricted joins need.
    pub fn countersigned(&self, version: RoomVersion, identity: &Identity) -> Self {
        self.edited(|object| redaction::sign(version, object, identity).is_ok())
    }

    fn edited(&self, edit: impl FnOnce(&mut CanonicalJsonObject) -> bool) -> Self {
        let mut object = self.to_object();
        assert!(edit(&mut object), "a checked event has the fields that ruma asks for");
        let json = to_raw_value(&object).expect("an object is JSON");
        Self::new(self.0.hash, json).expect("the edit keeps the required fields")
    }

    /// The `room_id` field, which a version 12 create event must not have.
    pub(crate) fn stated_room_id(&self) -> Option<&RoomId> {
        self.0.fields.room_id.as_deref()
    }

    pub(crate) fn restated(&self) -> Option<&Restated> {
        let restate = || {
            let content = self.content_for_the_rules();
            Restated::new(self.type_name(), self.stated_sender(), self.state_key(), content)
        };
        self.0.restated.get_or_init(|| restate().map(Box::new)).as_deref()
    }

    /// The content of a power-level event, as the rules are to read it.
    pub(crate) fn levels(&self) -> Option<&Levels> {
        let content = self.restated().and_then(Restated::content).unwrap_or(self.content());
        self.0.levels.get_or_init(|| Levels::parse(content).map(Box::new)).as_deref()
    }

    pub(crate) fn weight(&self) -> usize {
        // The parsed fields repeat most of the JSON.
        size_of::<Parsed>() + 2 * self.json().get().len()
    }

    pub(crate) fn shares_memory_with(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    pub(crate) fn is_same_copy_as(&self, other: &Self) -> bool {
        self.0.json.get() == other.0.json.get() && self.0.is_vouched_for == other.0.is_vouched_for
    }

    pub(crate) fn owned_id(&self) -> &OwnedEventId {
        &self.0.id
    }
}
