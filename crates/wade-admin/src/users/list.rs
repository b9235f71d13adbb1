//! Looking at users.

use serde::Deserialize;
use serde_json::{Value, json};
use wade_accounts::Accounts;
use wade_client::Memberships;
use wade_email::Emails;
use wade_http::{Incoming, Json, MatrixError, Result};
use wade_store::{Store, accounts::AccountSummary};

use super::named;
use crate::{
    admin::Admin,
    page::{Direction, Page, with_next},
};

#[derive(Deserialize)]
struct Filter {
    /// Part of the localpart or of the display name.
    name: Option<String>,
    /// Part of the user ID.
    user_id: Option<String>,
    /// Whether only those are wanted, or only the others.
    deactivated: Option<bool>,
    /// Whether to include them.
    #[serde(default)]
    locked: bool,
    admins: Option<bool>,
    order_by: Option<String>,
}

impl Filter {
    fn passes(&self, account: &AccountSummary) -> bool {
        let has = |text: &str, part: &str| text.to_lowercase().contains(&part.to_lowercase());
        let names =
            [account.user_id.localpart(), account.profile.displayname.as_deref().unwrap_or("")];
        self.name.as_ref().is_none_or(|part| names.iter().any(|name| has(name, part)))
            && self.user_id.as_ref().is_none_or(|part| has(account.user_id.as_str(), part))
            && self.admins.is_none_or(|wanted| wanted == account.is_admin)
            && self.deactivated.is_none_or(|wanted| wanted == account.is_deactivated)
            && (self.locked || !account.is_locked)
    }
}

/// In this version `deactivated` says whether to include them.
pub(crate) async fn all_v2(store: Store, _: Admin, request: Incoming) -> Result<Json<Value>> {
    let filter: Filter = request.query()?;
    let deactivated = (filter.deactivated != Some(true)).then_some(false);
    list(store, Filter { deactivated, ..filter }, request).await
}

pub(crate) async fn all_v3(store: Store, _: Admin, request: Incoming) -> Result<Json<Value>> {
    list(store, request.query()?, request).await
}

async fn list(store: Store, filter: Filter, request: Incoming) -> Result<Json<Value>> {
    let mut accounts = store.read(|store| store.account_summaries(None)).await?;
    accounts.retain(|account| filter.passes(account));
    match filter.order_by.as_deref() {
        None | Some("name") => {}
        Some("displayname") => accounts.sort_by_key(|it| it.profile.displayname.clone()),
        Some("last_seen_ts") => accounts.sort_by_key(|it| it.last_seen),
        Some("creation_ts") => accounts.sort_by_key(|it| it.created),
        Some("admin") => accounts.sort_by_key(|it| it.is_admin),
        Some("deactivated") => accounts.sort_by_key(|it| it.is_deactivated),
        Some("locked") => accounts.sort_by_key(|it| it.is_locked),
        Some(other) => {
            return Err(MatrixError::invalid_param(format!("Users cannot be ordered by {other}")));
        }
    }
    let Page { items, total, next, .. } = Page::of(accounts, Direction::Forward, &request)?;
    let answer = json!({ "users": Vec::from_iter(items.iter().map(describe)), "total": total });
    Ok(Json(with_next(answer, "next_token", next.map(|next| next.to_string()))))
}

pub(crate) async fn one(store: Store, _: Admin, request: Incoming) -> Result<Json<Value>> {
    describe_alone(store, &request).await
}

pub(crate) async fn availability(
    accounts: Accounts,
    _: Admin,
    request: Incoming,
) -> Result<Json<Value>> {
    #[derive(Deserialize)]
    struct Query {
        username: String,
    }
    accounts.available(&request.query::<Query>()?.username).await?;
    Ok(Json(json!({ "available": true })))
}

pub(crate) async fn joined_rooms(
    (store, memberships): (Store, Memberships),
    _: Admin,
    request: Incoming,
) -> Result<Json<Value>> {
    let rooms = memberships.joined_rooms(&named(&store, &request).await?.user_id).await?;
    Ok(Json(json!({ "total": rooms.len(), "joined_rooms": rooms })))
}

/// Synapse gives the time of creation in seconds here, and in milliseconds in a list.
pub(super) async fn describe_alone(store: Store, request: &Incoming) -> Result<Json<Value>> {
    let account = named(&store, request).await?;
    let mut user = describe(&account);
    user["threepids"] = json!(Emails(store).of(&account.user_id).await?);
    user["creation_ts"] = (account.created / 1000).into();
    Ok(Json(user))
}

fn describe(account: &AccountSummary) -> Value {
    json!({
        "name": account.user_id,
        "displayname": account.profile.displayname,
        "avatar_url": account.profile.avatar_url,
        "admin": account.is_admin,
        "suspended": account.is_suspended,
        "deactivated": account.is_deactivated,
        "last_seen_ts": account.last_seen,
        "creation_ts": account.created,
        "locked": account.is_locked,
        "erased": account.is_erased,
        "is_guest": false,
        "shadow_banned": false,
        "user_type": null,
    })
}
