//! Creating a room: its first events, in the order that the specification gives.

use std::sync::Arc;

use http::StatusCode;
use ruma::{
    CanonicalJsonObject, CanonicalJsonValue, OwnedRoomAliasId, RoomId, UserId,
    api::{
        client::room::{
            Visibility,
            create_room::v3::{Request, Response, RoomPreset},
        },
        error::ErrorCode,
    },
    events::TimelineEventType as Kind,
    serde::Raw,
};
use serde::Deserialize;
use serde_json::{Value, json, value::RawValue};
use wade_directory::Directory;
use wade_federation::AUTHORISER;
use wade_graph::{Draft, Membership, RoomVersion};
use wade_http::{MatrixError, Result};
use wade_rooms::{Error, Rooms};
use wade_store::Batch;

use super::{Aliases, Invites, Memberships, Successors, content_from, send::check_state};
use crate::{session::Session, settings::Settings};

/// Every other room's creation waits while these are signed and authorized.
const MAX_EVENTS: usize = 1000;

pub(crate) async fn create(
    (settings, rooms, aliases, directory, (memberships, invites), successors): (
        Arc<Settings>,
        Rooms,
        Aliases,
        Directory,
        (Memberships, Invites),
        Successors,
    ),
    session: Session,
    request: Request,
) -> Result<Response> {
    let creator = session.user_id.clone();
    let blueprint = Blueprint::new(&settings, &creator, &request)?;
    let is_published = request.visibility == Visibility::Public;
    if is_published {
        directory.check_may_publish(&creator).await?;
    }
    let introduction = memberships.introduction(&creator, None).await?;
    let mut drafts = blueprint.drafts(introduction.clone())?;
    let in_state = drafts.iter().filter(|it| it.stated_membership() == Some(Membership::Invite));
    let mut invitees = request.invite.clone();
    invitees.extend(in_state.filter_map(|it| UserId::parse(it.state_key.as_deref()?).ok()));
    invites.admit(&session, invitees).await?;
    let mut invites_abroad = Vec::new();
    for invitee in &request.invite {
        let mut content = memberships.invitation(&creator, invitee, None).await?;
        content.extend(request.is_direct.then(|| ("is_direct".to_owned(), true.into())));
        let invite = Draft::membership(&creator, invitee, Membership::Invite, content);
        match invitee.server_name() == settings.server_name {
            true => drafts.push(invite),
            false => invites_abroad.push(invite),
        }
    }

    let in_use = || MatrixError::bad_request(ErrorCode::RoomInUse, "The alias is taken");
    let claim = match &blueprint.alias {
        Some(alias) => Some(aliases.claim(&session, alias).await?.ok_or_else(in_use)?),
        None => None,
    };
    let content = blueprint.creation_content()?;
    let record = {
        let (creator, alias) = (creator.clone(), blueprint.alias.clone());
        let has_predecessor = content.contains_key("predecessor");
        move |room: &RoomId, batch: &mut Batch| {
            if let Some(alias) = alias {
                batch.add_alias(&alias, room, &creator);
                batch.backdate_aliases_of(room);
            }
            if is_published {
                batch.publish_room(room, &creator);
            }
            if has_predecessor {
                batch.add_owed_settings(&creator, room);
            }
        }
    };
    let created = rooms.create_with(blueprint.version, creator.clone(), content, drafts, record);
    let room = match created.await {
        Err(Error::Unauthorized(why)) => {
            return Err(MatrixError::bad_request(ErrorCode::InvalidRoomState, why));
        }
        created => created?,
    };
    drop(claim);
    let carried = successors.carry_over(&creator, room.id()).await;
    // One invite that fails keeps back no other.
    let mut outcome = memberships.renew_introduction(room.id(), &creator, &introduction).await;
    for invite in invites_abroad {
        outcome = outcome.and(memberships.set(&room, invite).await.map(drop));
    }
    outcome.and(carried).map_err(|error| after_creating(room.id(), error))?;
    Ok(Response::new(room.id().to_owned()))
}

/// Clients repeat a request that gets 429 or a server's error, and each repeat would make a room.
fn after_creating(room: &RoomId, mut error: MatrixError) -> MatrixError {
    if error.status() == StatusCode::TOO_MANY_REQUESTS || error.status().is_server_error() {
        let why = format!("The room was made, but not all that was asked: {}", error.message());
        error = MatrixError::new(StatusCode::FAILED_DEPENDENCY, ErrorCode::Unknown, why);
    }
    error.with_field("room_id", room.as_str())
}

pub(super) struct Blueprint<'r> {
    request: &'r Request,
    creator: &'r UserId,
    pub version: RoomVersion,
    preset: RoomPreset,
    alias: Option<OwnedRoomAliasId>,
}

impl<'r> Blueprint<'r> {
    pub(super) fn new(
        settings: &Settings,
        creator: &'r UserId,
        request: &'r Request,
    ) -> Result<Self> {
        if request.initial_state.len() + request.invite.len() > MAX_EVENTS {
            return Err(MatrixError::too_large("That is too much state for a new room"));
        }
        if !request.invite_3pid.is_empty() {
            return Err(MatrixError::forbidden("This server invites only by user ID"));
        }
        let version = request.room_version.as_ref().map(RoomVersion::try_from).transpose();
        let version = version
            .map_err(|error| MatrixError::bad_request(ErrorCode::UnsupportedRoomVersion, error))?;
        let preset = request.preset.clone().unwrap_or(match request.visibility {
            Visibility::Public => RoomPreset::PublicChat,
            _ => RoomPreset::PrivateChat,
        });
        let alias = |name| format!("#{name}:{}", settings.server_name).try_into();
        let alias = request.room_alias_name.as_ref().map(alias).transpose();
        Ok(Self {
            request,
            creator,
            version: version.unwrap_or(settings.default_room_version),
            preset,
            alias: alias.map_err(MatrixError::invalid_param)?,
        })
    }

    /// From version 12 creators outrank everyone, and must not be given a level.
    fn ranks_creators(&self) -> bool {
        self.version.rules().authorization.explicitly_privilege_room_creators
    }

    /// The invitees who are to have as much power as the creator.
    fn trusted(&self) -> impl Iterator<Item = &UserId> {
        let is_trusting = self.preset == RoomPreset::TrustedPrivateChat;
        self.request.invite.iter().filter(move |_| is_trusting).map(AsRef::as_ref)
    }

    pub(super) fn creation_content(&self) -> Result<CanonicalJsonObject> {
        let mut content = given(self.request.creation_content.as_ref())?;
        for user in self.trusted().filter(|_| self.ranks_creators()) {
            let (user, none) = (user.as_str().into(), CanonicalJsonValue::Array(Vec::new()));
            if let CanonicalJsonValue::Array(creators) =
                content.entry("additional_creators".to_owned()).or_insert(none)
                && !creators.contains(&user)
            {
                creators.push(user);
            }
        }
        Ok(content)
    }

    pub(super) fn drafts(&self, introduction: CanonicalJsonObject) -> Result<Vec<Draft>> {
        let initial = self.request.initial_state.iter().map(|event| self.initial(event.json()));
        let mut initial = initial.collect::<Result<Vec<_>>>()?;
        let is_public = self.preset == RoomPreset::PublicChat;
        let join_rule = if is_public { "public" } else { "invite" };
        // Guests are forbidden unless an event says otherwise.
        let guests = (!is_public).then(|| json!({ "guest_access": "can_join" }));
        let alias = self.alias.as_ref().map(|alias| json!({ "alias": alias }));
        let defaults = [
            (Kind::RoomCanonicalAlias, alias),
            (Kind::RoomJoinRules, Some(json!({ "join_rule": join_rule }))),
            (Kind::RoomHistoryVisibility, Some(json!({ "history_visibility": "shared" }))),
            (Kind::RoomGuestAccess, guests),
        ];
        let topic = |text| json!({ "topic": text, "m.topic": { "m.text": [{ "body": text }] } });
        let labels = [
            (Kind::RoomName, self.request.name.as_ref().map(|name| json!({ "name": name }))),
            (Kind::RoomTopic, self.request.topic.as_ref().map(topic)),
        ];
        let draft = |(kind, content): (Kind, Option<Value>)| Some(self.state(kind, content?));

        let join = Draft::membership(self.creator, self.creator, Membership::Join, introduction);
        let mut levels = self.state(Kind::RoomPowerLevels, self.power_levels());
        levels.content.extend(given(self.request.power_level_content_override.as_ref())?);
        let mut drafts = vec![join];
        for default in [levels].into_iter().chain(defaults.into_iter().filter_map(draft)) {
            let chosen = initial.iter().position(|chosen| chosen.slot() == default.slot());
            drafts.push(chosen.map_or(default, |at| initial.remove(at)));
        }
        drafts.extend(initial.into_iter().chain(labels.into_iter().filter_map(draft)));
        Ok(drafts)
    }

    fn power_levels(&self) -> Value {
        let admins = self.trusted().chain([self.creator]).filter(|_| !self.ranks_creators());
        json!({
            "users": Value::from_iter(admins.map(|user| (user.as_str(), 100))),
            "users_default": 0,
            "events": {
                "m.room.avatar": 50,
                "m.room.canonical_alias": 50,
                "m.room.name": 50,
                "m.room.encryption": 100,
                "m.room.history_visibility": 100,
                "m.room.power_levels": 100,
                "m.room.server_acl": 100,
                "m.room.tombstone": if self.ranks_creators() { 150 } else { 100 },
            },
            "events_default": 0,
            "state_default": 50,
            "ban": 50,
            "kick": 50,
            "redact": 50,
            "invite": if self.preset == RoomPreset::PublicChat { 50 } else { 0 },
        })
    }

    fn initial(&self, event: &RawValue) -> Result<Draft> {
        #[derive(Deserialize)]
        struct Initial {
            #[serde(rename = "type")]
            kind: Kind,
            #[serde(default)]
            state_key: String,
            content: Box<RawValue>,
        }
        let Initial { kind, state_key, content } =
            serde_json::from_str(event.get()).map_err(MatrixError::bad_json)?;
        let mut content = content_from(&content)?;
        content.remove(AUTHORISER);
        let draft =
            Draft { sender: self.creator.to_owned(), kind, state_key: Some(state_key), content };
        check_state(&draft).map(|()| draft)
    }

    fn state(&self, kind: Kind, content: Value) -> Draft {
        let content = serde_json::from_value(content).expect("our own content has no floats");
        Draft { sender: self.creator.to_owned(), kind, state_key: Some(String::new()), content }
    }
}

fn given<T>(content: Option<&Raw<T>>) -> Result<CanonicalJsonObject> {
    content.map_or(Ok(CanonicalJsonObject::new()), |content| content_from(content.json()))
}
