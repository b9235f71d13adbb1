//! Opening registration, which a loss without a ledger has closed.

use serde_json::{Value, json};
use wade_accounts::Accounts;
use wade_http::{Incoming, Json, Result};

use crate::admin::Admin;

pub(crate) async fn open(accounts: Accounts, admin: Admin, _: Incoming) -> Result<Json<Value>> {
    accounts.open_registration().await?;
    admin.did(format_args!("has opened registration"));
    Ok(Json(json!({})))
}
