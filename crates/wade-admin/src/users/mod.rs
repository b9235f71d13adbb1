//! This server's users.

pub(crate) mod change;
pub(crate) mod devices;
pub(crate) mod list;
pub(crate) mod records;
pub(crate) mod registration;
pub(crate) mod standing;

use ruma::OwnedUserId;
use wade_http::{Incoming, MatrixError, Result};
use wade_store::{Store, accounts::AccountSummary};

/// The account that the request's path names, if there is one.
async fn find(store: &Store, request: &Incoming) -> Result<Option<AccountSummary>> {
    let user: OwnedUserId = request.path_arg(0)?;
    Ok(store.read(move |store| store.account_summaries(Some(&user))).await?.pop())
}

pub(crate) async fn named(store: &Store, request: &Incoming) -> Result<AccountSummary> {
    find(store, request).await?.ok_or_else(|| MatrixError::not_found("No such user on this server"))
}
