//! Looking at users.

use serde::Deserialize;
use serde_json::{Value, json};
use wade_client::Memberships;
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
    /// Whether to include them.
    #[serde(default)]
    deactivated: bool,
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
            && (self.deactivated || !account.is_deactivated)
    }
}

pub(crate) async fn all(store: Store, _: Admin, request: Incoming) -> Result<Json<Value>> {
    let filter: Filter = request.query()?;
    let mut accounts = store.read(|store| store.account_summaries(None)).await?;
    accounts.retain(|account| filter.passes(account));
    match filter.order_by.as_deref() {
        None | Some("name") => {}
        Some("displayname") => accounts.sort_by_key(|it| it.profile.displayname.clone()),
        Some("last_seen_ts") => accounts.sort_by_key(|it| it.last_seen),
        Some(_) => {
            return Err(MatrixError::invalid_param("Order by name, displayname or last_seen_ts"));
        }
    }
    let Page { items, total, next, .. } = Page::of(accounts, Direction::Forward, &request)?;
    let answer = json!({ "users": Vec::from_iter(items.iter().map(describe)), "total": total });
    Ok(Json(with_next(answer, "next_token", next.map(|next| next.to_string()))))
}

pub(crate) async fn one(store: Store, _: Admin, request: Incoming) -> Result<Json<Value>> {
    Ok(Json(describe(&named(&store, &request).await?)))
}

pub(crate) async fn joined_rooms(
    (store, memberships): (Store, Memberships),
    _: Admin,
    request: Incoming,
) -> Result<Json<Value>> {
    let rooms = memberships.joined_rooms(&named(&store, &request).await?.user_id).await?;
    Ok(Json(json!({ "total": rooms.len(), "joined_rooms": rooms })))
}

pub(super) fn describe(account: &AccountSummary) -> Value {
    json!({
        "name": account.user_id,
        "displayname": account.profile.displayname,
        "avatar_url": account.profile.avatar_url,
        "admin": account.is_admin,
        "suspended": account.is_suspended,
        "deactivated": account.is_deactivated,
        "last_seen_ts": account.last_seen,
    })
}
