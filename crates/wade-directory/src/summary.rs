//! A room's summary, and who may see it.

use ruma::{
    OwnedRoomId, OwnedServerName, OwnedUserId, RoomId,
    events::StateEventType as Kind,
    room::{JoinRuleSummary, RestrictedSummary, RoomSummary, RoomType},
};
use serde::{Serialize, Serializer};
use serde_json::{Value, json};
use wade_graph::{HistoryVisibility, Membership, Prefix};
use wade_http::Result;
use wade_rooms::View;

use crate::{Directory, children::json_bytes};

#[derive(Clone, Debug)]
pub struct Summary {
    pub room: RoomSummary,
    /// The count of members is then only of those who are known so far.
    pub partial_state: bool,
    /// `None` if it is from our own state.
    pub(crate) told_by: Option<OwnedServerName>,
}

impl Serialize for Summary {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut json = json!(self.room);
        // ruma leaves out the rule `public`, and clients offer to join only if they see it.
        json["join_rule"] = self.room.join_rule.as_str().into();
        if self.partial_state {
            json["org.riverbendcommons.partial_state"] = true.into();
        }
        json.serialize(serializer)
    }
}

/// Who wants to know about a room.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Asker {
    Anonymous,
    /// One of our own users.
    User(OwnedUserId),
    Server(OwnedServerName),
}

impl From<RoomSummary> for Summary {
    fn from(room: RoomSummary) -> Self {
        Self { room, partial_state: false, told_by: None }
    }
}

impl Summary {
    pub(crate) fn is_space(&self) -> bool {
        self.room.room_type == Some(RoomType::Space)
    }

    /// Roughly the bytes of memory that it points to.
    pub(crate) fn weight(&self) -> usize {
        json_bytes(&self.room)
    }

    /// Whether anybody could read the room, join it or knock on it.
    pub(crate) fn is_for_anybody(&self) -> bool {
        use JoinRuleSummary::{Knock, KnockRestricted, Public};
        self.room.world_readable
            || matches!(self.room.join_rule, Public | Knock | KnockRestricted(_))
    }

    /// No authorization rule checks most of these fields, so one of the wrong type is left out.
    pub(crate) fn of(view: &View) -> wade_rooms::Result<Self> {
        let state = view.status().state;
        let content = |kind| -> wade_rooms::Result<Value> {
            let shown = state.event(view, kind)?.map(|event| view.shown(event)).transpose()?;
            Ok(shown.and_then(|shown| shown.event.content_as()).unwrap_or_default())
        };
        let text = |kind, field: &str| -> wade_rooms::Result<Option<String>> {
            Ok(content(kind)?[field].as_str().filter(|text| !text.is_empty()).map(Into::into))
        };
        let is_attested = |kind| view.has_attested_setting(kind);
        let is_closed = is_attested(Kind::RoomJoinRules)?;
        let mut room = RoomSummary::new(
            view.id().to_owned(),
            if is_closed {
                JoinRuleSummary::Invite
            } else {
                join_rule(&content(Kind::RoomJoinRules)?)
            },
            content(Kind::RoomGuestAccess)?["guest_access"] == "can_join",
            state.known().tally(view, Prefix::MEMBERS)?.joined.into(),
            HistoryVisibility::in_state(view, state)? == HistoryVisibility::WorldReadable
                && !is_attested(Kind::RoomHistoryVisibility)?,
        );
        room.name = text(Kind::RoomName, "name")?;
        room.topic = text(Kind::RoomTopic, "topic")?;
        room.avatar_url = text(Kind::RoomAvatar, "url")?.map(Into::into);
        room.canonical_alias =
            text(Kind::RoomCanonicalAlias, "alias")?.and_then(|alias| alias.try_into().ok());
        room.room_type = text(Kind::RoomCreate, "type")?.map(Into::into);
        room.encryption = text(Kind::RoomEncryption, "algorithm")?.map(Into::into);
        room.room_version = Some(view.version().id());
        Ok(Self { room, partial_state: state.is_partial(), told_by: None })
    }
}

fn join_rule(content: &Value) -> JoinRuleSummary {
    let allowed = || {
        let conditions = content["allow"].as_array().into_iter().flatten();
        let conditions = conditions.filter(|condition| condition["type"] == "m.room_membership");
        let room = |condition: &Value| OwnedRoomId::try_from(condition["room_id"].as_str()?).ok();
        RestrictedSummary::new(conditions.filter_map(room).collect())
    };
    match content["join_rule"].as_str() {
        Some("public") => JoinRuleSummary::Public,
        Some("knock") => JoinRuleSummary::Knock,
        Some("restricted") => JoinRuleSummary::Restricted(allowed()),
        Some("knock_restricted") => JoinRuleSummary::KnockRestricted(allowed()),
        _ => JoinRuleSummary::Invite,
    }
}

impl Directory {
    /// A room may be previewed by whoever could read it, join it or knock on it, and by those who
    /// are in it or invited (Client-Server API, "Room Summaries").
    pub(crate) async fn may_preview(&self, asker: &Asker, summary: &Summary) -> Result<bool> {
        let room = &summary.room;
        let allowed: &[OwnedRoomId] = match &room.join_rule {
            _ if summary.is_for_anybody() => return Ok(true),
            JoinRuleSummary::Restricted(restricted) => &restricted.allowed_room_ids,
            _ => &[],
        };
        for other in allowed {
            if self.membership(asker, other).await? == Some(Membership::Join) {
                return Ok(true);
            }
        }
        // Anybody can send an invite, and the room's servers may have answered for another user's sake.
        if let Some(teller) = &summary.told_by
            && let Some(invite) = self.outside_invite(asker, &room.room_id).await?
        {
            return Ok(self.vouches_for(teller, invite).await);
        }
        let membership = self.membership(asker, &room.room_id).await?;
        Ok(matches!(membership, Some(Membership::Join | Membership::Invite)))
    }

    /// A server counts as joined or invited if any of its users is.
    pub async fn membership(&self, asker: &Asker, id: &RoomId) -> Result<Option<Membership>> {
        match asker.clone() {
            Asker::Anonymous => Ok(None),
            Asker::User(user) => {
                let (room, id) = (self.live_room(id), id.to_owned());
                if room.as_ref().is_some_and(|room| room.is_held(&user)) {
                    return Ok(None);
                }
                let is_live = room.is_some();
                let record = self.store.read(move |store| store.membership(&user, &id)).await?;
                // Anybody can send an invite. It opens a room that we are in once the room has it.
                let record = record.filter(|record| !is_live || record.outside.is_none());
                Ok(record.map(|record| record.membership))
            }
            Asker::Server(server) => {
                // A join that was accepted under partial state may be false, and opens nothing.
                let room = self.live_room(id).filter(|room| !room.status().state.is_partial());
                let Some(room) = room else { return Ok(None) };
                let on_server = room.read(move |view| match view.restricts_server(&server)? {
                    true => Ok(None),
                    false => view.status().state.known_on(view, &server).map(Some),
                });
                let Some(members) = on_server.await? else { return Ok(None) };
                let invited = (members.invited > 0).then_some(Membership::Invite);
                Ok((members.joined > 0).then_some(Membership::Join).or(invited))
            }
        }
    }
}
