//! Display names and avatars.

use ruma::{
    OwnedServerName, UserId,
    api::client::profile::{
        get_avatar_url::v3 as get_avatar_url, get_display_name::v3 as get_displayname,
        get_profile::v3 as get_profile, set_avatar_url::v3 as set_avatar_url,
        set_display_name::v3 as set_displayname,
    },
};
use wade_http::{Json, MatrixError, Result};
use wade_store::{
    Batch, Store,
    accounts::{Profile, ProfileChange},
};

use crate::{
    lookups::{Enquirer, Lookups},
    rooms::Memberships,
    session::Session,
};

/// Both go into every member event, which must stay far below the size limit.
const MAX_DISPLAYNAME_CHARS: usize = 256;
const MAX_AVATAR_URL_BYTES: usize = 1000;

/// Reads and changes profiles. Cheap to clone.
#[derive(Clone)]
pub struct Profiles {
    server_name: OwnedServerName,
    store: Store,
    lookups: Lookups,
}

impl Profiles {
    pub(crate) fn new(server_name: OwnedServerName, store: Store, lookups: Lookups) -> Self {
        Self { server_name, store, lookups }
    }

    pub(crate) async fn get(&self, enquirer: Enquirer, user_id: &UserId) -> Result<Profile> {
        if user_id.server_name() != self.server_name {
            return self.lookups.profile(enquirer, user_id).await;
        }
        let user_id = user_id.to_owned();
        let profile = self.store.read(move |store| store.profile(&user_id)).await?;
        profile.ok_or_else(|| MatrixError::not_found("No such user"))
    }

    pub async fn change(&self, user_id: &UserId, change: ProfileChange) -> Result<()> {
        let too_long = match &change {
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
        let mut batch = Batch::default();
        batch.change_profile(user_id, change);
        self.store.commit(batch).await?;
        Ok(())
    }
}

pub(crate) async fn get_profile(
    profiles: Profiles,
    enquirer: Enquirer,
    request: get_profile::Request,
) -> Result<Json<Profile>> {
    Ok(Json(profiles.get(enquirer, &request.user_id).await?))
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
    (profiles, memberships): (Profiles, Memberships),
    session: Session,
    request: set_displayname::Request,
) -> Result<set_displayname::Response> {
    session.require_own(&request.user_id)?;
    let name = request.displayname.filter(|name| !name.is_empty());
    profiles.change(&session.user_id, ProfileChange::Displayname(name)).await?;
    memberships.announce_profile(&session.user_id).await?;
    Ok(set_displayname::Response::new())
}

pub(crate) async fn set_avatar_url(
    (profiles, memberships): (Profiles, Memberships),
    session: Session,
    request: set_avatar_url::Request,
) -> Result<set_avatar_url::Response> {
    session.require_own(&request.user_id)?;
    profiles.change(&session.user_id, ProfileChange::AvatarUrl(request.avatar_url)).await?;
    memberships.announce_profile(&session.user_id).await?;
    Ok(set_avatar_url::Response::new())
}
