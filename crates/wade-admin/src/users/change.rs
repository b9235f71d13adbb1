//! Creating accounts, and changing or closing them.

use ruma::{OwnedUserId, UserId};
use serde::Deserialize;
use serde_json::{Value, json};
use wade_accounts::{Accounts, Logout, Role, Sessions};
use wade_client::{Closing, Profiles};
use wade_email::{Email, Emails};
use wade_http::{Incoming, Json, MatrixError, Result};
use wade_store::{Store, accounts::ProfileChange};

use super::{find, list::describe_alone, named, standing::Restriction};
use crate::admin::Admin;

/// What is left out stays as it is. The last two are Synapse's, and can only be empty here.
#[derive(Deserialize)]
struct Changes {
    password: Option<String>,
    logout_devices: Option<bool>,
    displayname: Option<String>,
    avatar_url: Option<String>,
    admin: Option<bool>,
    deactivated: Option<bool>,
    locked: Option<bool>,
    threepids: Option<Vec<ThirdPartyId>>,
    user_type: Option<String>,
    external_ids: Option<Vec<serde::de::IgnoredAny>>,
}

#[derive(Deserialize)]
struct ThirdPartyId {
    medium: String,
    address: String,
}

impl Changes {
    fn emails(&self) -> Result<Option<Vec<Email>>> {
        let parse = |id: &ThirdPartyId| match &*id.medium {
            "email" => Email::parse(&id.address),
            _ => Err(MatrixError::invalid_param("This server has no phone numbers")),
        };
        self.threepids.as_ref().map(|ids| ids.iter().map(parse).collect()).transpose()
    }
}

/// Creates the account if there is none.
pub(crate) async fn put(
    (store, accounts, sessions, profiles, closing): (Store, Accounts, Sessions, Profiles, Closing),
    admin: Admin,
    request: Incoming,
) -> Result<Json<Value>> {
    let (user, changes): (OwnedUserId, Changes) = (request.path_arg(0)?, request.json()?);
    if changes.user_type.is_some() {
        return Err(MatrixError::invalid_param("This server has no types of user"));
    }
    if changes.external_ids.as_ref().is_some_and(|ids| !ids.is_empty()) {
        let why =
            "`external_ids` cannot be set. A provider's `link_existing_accounts` links accounts";
        return Err(MatrixError::invalid_param(why));
    }
    let emails = changes.emails()?;
    let unless_empty = |text: String| Some(text).filter(|text| !text.is_empty());
    let name = changes.displayname.map(|name| ProfileChange::Displayname(unless_empty(name)));
    let avatar =
        changes.avatar_url.map(|url| ProfileChange::AvatarUrl(unless_empty(url).map(Into::into)));
    name.iter().chain(&avatar).try_for_each(Profiles::check)?;
    changes.password.iter().try_for_each(|it| accounts.check_new_password(it))?;
    let account = find(&store, &request).await?;
    let was_locked = account.as_ref().is_some_and(|it| it.is_locked);
    match account {
        None if accounts.available(user.localpart()).await? != user => {
            return Err(MatrixError::invalid_param("That cannot be a user of this server"));
        }
        None => accounts.create(&user, None, Role::User).await?,
        Some(account) if !account.is_deactivated => {}
        Some(_) if changes.deactivated == Some(false) => closing.undo(&user).await?,
        Some(_) => return Err(deactivated()),
    }
    let outcome: Result<()> = async {
        if let Some(emails) = emails {
            let is_kept = |address: &str| emails.iter().any(|it| it.is(address));
            Emails(store.clone()).change(&user, is_kept, &emails).await?;
        }
        if let Some(password) = changes.password {
            set_password(&accounts, &sessions, &user, password, changes.logout_devices).await?;
        }
        if let Some(is_admin) = changes.admin {
            accounts.set_role(&user, if is_admin { Role::Admin } else { Role::User }).await?;
        }
        for change in name.into_iter().chain(avatar) {
            profiles.change(&user, change).await?;
        }
        if changes.deactivated == Some(true) {
            closing.close(&user, false).await?;
        }
        if let Some(is_locked) = changes.locked.filter(|&it| it != was_locked) {
            Restriction::Lock.set(&sessions, &admin, &user, is_locked).await?;
        }
        Ok(())
    }
    .await;
    // The steps before one that fails have been committed.
    let extent = if outcome.is_ok() { "" } else { ", at most in part" };
    admin.did(format_args!("has created or changed the account {user}{extent}"));
    outcome?;
    describe_alone(store, &request).await
}

pub(crate) async fn reset_password(
    (store, accounts, sessions): (Store, Accounts, Sessions),
    admin: Admin,
    request: Incoming,
) -> Result<Json<Value>> {
    #[derive(Deserialize)]
    struct Body {
        new_password: String,
        logout_devices: Option<bool>,
    }
    let (account, body): (_, Body) = (named(&store, &request).await?, request.json()?);
    if account.is_deactivated {
        return Err(deactivated());
    }
    let user = account.user_id;
    set_password(&accounts, &sessions, &user, body.new_password, body.logout_devices).await?;
    admin.did(format_args!("has reset the password of {user}"));
    Ok(Json(json!({})))
}

pub(crate) async fn deactivate(
    (store, closing): (Store, Closing),
    admin: Admin,
    request: Incoming,
) -> Result<Json<Value>> {
    #[derive(Deserialize)]
    struct Body {
        #[serde(default)]
        erase: bool,
    }
    let (user, Body { erase }) = (named(&store, &request).await?.user_id, request.json()?);
    closing.close(&user, erase).await?;
    admin.did(format_args!("has {} {user}", if erase { "erased" } else { "deactivated" }));
    Ok(Json(json!({ "id_server_unbind_result": "success" })))
}

async fn set_password(
    accounts: &Accounts,
    sessions: &Sessions,
    user: &UserId,
    password: String,
    logout_devices: Option<bool>,
) -> Result<()> {
    let change = accounts.password_change(user, password).await?;
    sessions.end_with(change, user, logout_devices.unwrap_or(true).then_some(Logout::All)).await
}

fn deactivated() -> MatrixError {
    MatrixError::invalid_param("The account has been deactivated")
}
