//! Profiles: display names, avatars, and whatever other fields users give themselves.

use std::sync::Arc;

use ruma::{
    OwnedServerName, OwnedUserId, UserId,
    api::client::profile::{
        get_avatar_url::v3 as get_avatar_url, get_display_name::v3 as get_displayname,
        get_profile::v3 as get_profile, set_avatar_url::v3 as set_avatar_url,
        set_display_name::v3 as set_displayname,
    },
    serde::JsonObject,
};
use serde_json::{Value, json};
use wade_http::{Incoming, Json, MatrixError, Result};
use wade_store::{
    Batch, Store,
    accounts::{Profile, ProfileChange},
};
use wade_tasks::Turns;

use crate::{
    lookups::{Enquirer, Lookups},
    rooms::ProfileAnnouncer,
    session::Session,
};

/// Both go into every member event, which must stay far below the size limit.
const MAX_DISPLAYNAME_CHARS: usize = 256;
const MAX_AVATAR_URL_BYTES: usize = 1000;
/// The specification sets these two.
const MAX_PROFILE_BYTES: usize = 65_535;
const MAX_FIELD_NAME_BYTES: usize = 255;
/// Anybody can have them all read, and each is a row.
const MAX_FIELDS: usize = 256;

/// The fields that go into member events.
const MEMBER_FIELDS: [&str; 2] = ["displayname", "avatar_url"];

/// Reads and changes profiles. Cheap to clone.
#[derive(Clone)]
pub struct Profiles {
    server_name: OwnedServerName,
    store: Store,
    lookups: Lookups,
    announcer: ProfileAnnouncer,
    /// Two changes at once must not take a profile over its size.
    turns: Arc<Turns<OwnedUserId>>,
}

impl Profiles {
    pub(crate) fn new(
        server_name: OwnedServerName,
        store: Store,
        lookups: Lookups,
        announcer: ProfileAnnouncer,
    ) -> Self {
        Self { server_name, store, lookups, announcer, turns: Turns::new(1).into() }
    }

    pub(crate) async fn get(&self, enquirer: Enquirer, user_id: &UserId) -> Result<Profile> {
        self.whole(enquirer, user_id).await.map(Profile::from)
    }

    async fn whole(&self, enquirer: Enquirer, user_id: &UserId) -> Result<JsonObject> {
        if user_id.server_name() != self.server_name {
            let mut fields = self.lookups.whole_profile(enquirer, user_id).await?;
            fields
                .retain(|name, value| value.is_string() || !MEMBER_FIELDS.contains(&name.as_str()));
            return Ok(fields);
        }
        let user_id = user_id.to_owned();
        let profile = self.store.read(move |store| store.whole_profile(&user_id)).await?;
        profile.ok_or_else(|| MatrixError::not_found("No such user"))
    }

    async fn set_field(&self, user_id: &UserId, name: &str, value: &Value) -> Result<()> {
        let _turn = self.turns.take(user_id.to_owned()).await;
        let mut fields = self.whole(Enquirer::user(user_id), user_id).await?;
        fields.insert(name.to_owned(), value.clone());
        if fields.len() > MAX_FIELDS || Value::from(fields).to_string().len() > MAX_PROFILE_BYTES {
            let why =
                format!("A profile may have {MAX_FIELDS} fields and {MAX_PROFILE_BYTES} bytes");
            return Err(MatrixError::bad_request("M_PROFILE_TOO_LARGE", why));
        }
        let mut batch = Batch::default();
        batch.set_profile_field(user_id, name, value);
        Ok(self.store.commit(batch).await.map(drop)?)
    }

    pub fn check(change: &ProfileChange) -> Result<()> {
        let too_long = match change {
            ProfileChange::Displayname(name) => {
                name.as_ref().is_some_and(|name| name.chars().count() > MAX_DISPLAYNAME_CHARS)
            }
            ProfileChange::AvatarUrl(url) => {
                url.as_ref().is_some_and(|url| url.as_str().len() > MAX_AVATAR_URL_BYTES)
            }
        };
        if too_long {
            return Err(MatrixError::invalid_param("That is too long for a profile"));
        }
        Ok(())
    }

    /// The change also reaches each of the user's rooms, though perhaps only after this has returned.
    pub async fn change(&self, user_id: &UserId, change: ProfileChange) -> Result<()> {
        Self::check(&change)?;
        let mut batch = Batch::default();
        batch.change_profile(user_id, change);
        batch.add_unannounced_profiles(user_id);
        // Even a commit that fails may have reached the disk.
        let outcome = self.store.commit(batch).await;
        self.announcer.announce(user_id).await;
        Ok(outcome.map(drop)?)
    }
}

pub(crate) async fn get_profile(
    profiles: Profiles,
    enquirer: Enquirer,
    request: get_profile::Request,
) -> Result<Json<JsonObject>> {
    Ok(Json(profiles.whole(enquirer, &request.user_id).await?))
}

pub(crate) async fn get_displayname(
    profiles: Profiles,
    enquirer: Enquirer,
    request: get_displayname::Request,
) -> Result<get_displayname::Response> {
    Ok(get_displayname::Response::new(profiles.get(enquirer, &request.user_id).await?.displayname))
}

pub(crate) async fn get_avatar_url(
    profiles: Profiles,
    enquirer: Enquirer,
    request: get_avatar_url::Request,
) -> Result<get_avatar_url::Response> {
    Ok(get_avatar_url::Response::new(profiles.get(enquirer, &request.user_id).await?.avatar_url))
}

pub(crate) async fn set_displayname(
    profiles: Profiles,
    session: Session,
    request: set_displayname::Request,
) -> Result<set_displayname::Response> {
    session.require_own(&request.user_id)?;
    let name = request.displayname.filter(|name| !name.is_empty());
    profiles.change(&session.user_id, ProfileChange::Displayname(name)).await?;
    Ok(set_displayname::Response::new())
}

pub(crate) async fn set_avatar_url(
    profiles: Profiles,
    session: Session,
    request: set_avatar_url::Request,
) -> Result<set_avatar_url::Response> {
    session.require_own(&request.user_id)?;
    profiles.change(&session.user_id, ProfileChange::AvatarUrl(request.avatar_url)).await?;
    Ok(set_avatar_url::Response::new())
}

pub(crate) async fn get_field(
    profiles: Profiles,
    enquirer: Enquirer,
    request: Incoming,
) -> Result<Json<Value>> {
    let (user_id, name): (OwnedUserId, _) = (request.path_arg(0)?, &request.path_args()[1]);
    let value = profiles.whole(enquirer, &user_id).await?.remove(name);
    let value = value.ok_or_else(|| MatrixError::not_found("The profile has no such field"))?;
    Ok(Json(json!({ name: value })))
}

pub(crate) async fn set_field(
    profiles: Profiles,
    session: Session,
    request: Incoming,
) -> Result<Json<Value>> {
    session.require_own(&request.path_arg::<OwnedUserId>(0)?)?;
    let (name, body) = (&request.path_args()[1], request.json::<JsonObject>()?);
    check_field_name(name)?;
    let value = body
        .get(name)
        .ok_or_else(|| MatrixError::missing_param(format!("The body lacks `{name}`")))?;
    profiles.set_field(&session.user_id, name, value).await?;
    Ok(Json(json!({})))
}

pub(crate) async fn delete_field(
    profiles: Profiles,
    session: Session,
    request: Incoming,
) -> Result<Json<Value>> {
    session.require_own(&request.path_arg::<OwnedUserId>(0)?)?;
    if let Some(name) = request.path_args().get(1) {
        check_field_name(name)?;
        let mut batch = Batch::default();
        batch.remove_profile_field(&session.user_id, name);
        profiles.store.commit(batch).await?;
    } else {
        // The fields of member events have routes of their own.
        let change = match request.http().uri().path().ends_with("/displayname") {
            true => ProfileChange::Displayname(None),
            false => ProfileChange::AvatarUrl(None),
        };
        profiles.change(&session.user_id, change).await?;
    }
    Ok(Json(json!({})))
}

/// Appendices, "Common Namespaced Identifier Grammar".
fn check_field_name(name: &str) -> Result<()> {
    if name.len() > MAX_FIELD_NAME_BYTES {
        return Err(MatrixError::bad_request(
            "M_KEY_TOO_LARGE",
            "That name is too long for a field",
        ));
    }
    let is_allowed = |it| matches!(it, b'a'..=b'z' | b'0'..=b'9' | b'-' | b'_' | b'.');
    let is_valid =
        name.starts_with(|it: char| it.is_ascii_lowercase()) && name.bytes().all(is_allowed);
    (is_valid && !MEMBER_FIELDS.contains(&name))
        .then_some(())
        .ok_or_else(|| MatrixError::invalid_param("Name the field like `org.example.pronouns`"))
}
