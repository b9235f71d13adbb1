//! An event that a user wants to send, before it has a place in the graph.

use ruma::{
    CanonicalJsonObject, CanonicalJsonValue, MilliSecondsSinceUnixEpoch, OwnedEventId, OwnedUserId,
    RoomId, UInt, UserId, events::TimelineEventType, serde::Base64,
};
use serde_json::value::to_raw_value;

use crate::{
    Identity, Malformed, Membership, RoomVersion, Slot, Unverified, Verified, auth,
    escaping::ESCAPED,
    event::{
        receipt::{content_hash, members_of},
        redaction, storable,
    },
    sticky,
};

/// ruma reads some unstable event types as their stable ones. This before such a name hides it from ruma.
const VERBATIM: char = '\0';

/// Where a message's draft has its stickiness. Like `redacts`, that moves out of the content when it is signed.
const STICKY: &str = "\0sticky";

/// What the sender chooses. A redaction names its target in `content.redacts` in every version.
#[derive(Clone, Debug)]
pub struct Draft {
    pub sender: OwnedUserId,
    pub kind: TimelineEventType,
    pub state_key: Option<String>,
    pub content: CanonicalJsonObject,
}

/// What the server chooses: where in the graph the event goes, and when.
#[derive(Clone, Debug)]
pub struct Citations {
    pub prev_events: Vec<OwnedEventId>,
    pub auth_events: Vec<OwnedEventId>,
    pub depth: u64,
    pub origin_server_ts: MilliSecondsSinceUnixEpoch,
}

impl Draft {
    /// The `kind` of a draft whose event is to have exactly that type.
    pub fn kind_named(name: &str) -> TimelineEventType {
        if is_renamed(name) { format!("{VERBATIM}{name}").into() } else { name.into() }
    }

    /// The same message, sticky for that long if a duration is given.
    pub fn sticky_for(mut self, duration_ms: Option<u64>) -> Self {
        let property = duration_ms.map(UInt::new_saturating).map(sticky::property);
        self.content.extend(property.map(|it| (STICKY.to_owned(), it)));
        self
    }

    fn type_name(&self) -> String {
        let name = self.kind.to_string();
        name.strip_prefix(VERBATIM).filter(|it| is_renamed(it)).unwrap_or(&name).to_owned()
    }

    /// `sender` gives `target` a membership. `content` holds anything else, such as a reason.
    pub fn membership(
        sender: &UserId,
        target: &UserId,
        membership: Membership,
        mut content: CanonicalJsonObject,
    ) -> Self {
        content.insert("membership".to_owned(), membership.as_str().into());
        let state_key = Some(target.to_string());
        Self { sender: sender.to_owned(), kind: TimelineEventType::RoomMember, state_key, content }
    }

    /// Where the event would go in the state, if it is a state event.
    /// `None` unless it is a member event.
    pub fn stated_membership(&self) -> Option<Membership> {
        let stated =
            self.content.get("membership").filter(|_| self.kind == TimelineEventType::RoomMember);
        Membership::named(stated?.as_str()?)
    }

    pub fn slot(&self) -> Option<Slot> {
        Some(Slot::new(&self.type_name(), self.state_key.as_deref()?))
    }

    /// The parts of the state that the event must cite.
    pub fn auth_slots(&self, version: RoomVersion) -> Result<Vec<Slot>, Malformed> {
        let content = to_raw_value(&self.content)?;
        auth::slots_for(version, &self.kind, &self.sender, self.state_key.as_deref(), &content)
            .map_err(Malformed::because)
    }

    /// Completes and signs the event. Only a version 12 create event has no `room_id`.
    pub fn sign(
        &self,
        version: RoomVersion,
        room_id: Option<&RoomId>,
        citations: &Citations,
        identity: &Identity,
    ) -> Result<Verified, Malformed> {
        if self.content.values().any(is_misread_by_synapse) {
            return Err(Malformed::because("its content has a key that serde_json reserves"));
        }
        let mut content = self.content.clone();
        let redacts = (self.kind == TimelineEventType::RoomRedaction
            && !version.rules().redaction.content_field_redacts)
            .then(|| content.remove("redacts"));
        let stickiness = self.state_key.is_none().then(|| content.remove(STICKY)).flatten();
        let ids = |ids: &[OwnedEventId]| {
            CanonicalJsonValue::Array(ids.iter().map(|id| id.as_str().into()).collect())
        };
        let fields = [
            ("auth_events", Some(ids(&citations.auth_events))),
            ("content", Some(content.into())),
            ("depth", Some(UInt::new_saturating(citations.depth).into())),
            ("origin_server_ts", Some(citations.origin_server_ts.0.into())),
            ("prev_events", Some(ids(&citations.prev_events))),
            ("redacts", redacts.flatten()),
            ("room_id", room_id.map(|id| id.as_str().into())),
            ("sender", Some(self.sender.as_str().into())),
            ("state_key", self.state_key.as_deref().map(Into::into)),
            ("type", Some(self.type_name().into())),
        ];
        let fields =
            fields.into_iter().chain(sticky::PROPERTIES.map(|name| (name, stickiness.clone())));
        let mut object: CanonicalJsonObject =
            fields.filter_map(|(name, value)| Some((name.into(), value?))).collect();

        let hash: Base64 = Base64::new(content_hash(&members_of(&to_raw_value(&object)?)?).into());
        let hashes = CanonicalJsonObject::from([("sha256".to_owned(), hash.encode().into())]);
        object.insert("hashes".to_owned(), hashes.into());
        redaction::sign(version, &mut object, identity)?;
        let event = Unverified::from_object(version, object)?.into_verified();
        storable::check_our_own(version, &event).map(|()| event)
    }
}

fn is_renamed(name: &str) -> bool {
    TimelineEventType::from(name).to_string() != name
}

/// Synapse reads each field of the content with serde_json. If one of its reserved keys begins an
/// object in there, Synapse drops or redacts the event, so its users would never see it.
fn is_misread_by_synapse(field: &CanonicalJsonValue) -> bool {
    let is_reserved = |key: &String| key == ESCAPED || key == "$serde_json::private::Number";
    match field {
        CanonicalJsonValue::Array(items) => items.iter().any(is_misread_by_synapse),
        CanonicalJsonValue::Object(members) => {
            members.keys().next().is_some_and(is_reserved)
                || members.values().any(is_misread_by_synapse)
        }
        _ => false,
    }
}
