//! What an account may do: locks, suspensions, the role of admin, and exemption from rates.

use ruma::UserId;
use serde_json::{Value, json};
use wade_accounts::{Accounts, Role, Sessions};
use wade_http::{Incoming, Json, MatrixError, Result};
use wade_store::{Batch, Store};

use super::named;
use crate::admin::Admin;

type Parts = (Store, Sessions);

#[derive(Clone, Copy)]
pub(super) enum Restriction {
    Lock,
    Suspension,
}

impl Restriction {
    fn field(self) -> &'static str {
        match self {
            Self::Lock => "locked",
            Self::Suspension => "suspended",
        }
    }

    pub(super) async fn set(
        self,
        sessions: &Sessions,
        admin: &Admin,
        user: &UserId,
        is_on: bool,
    ) -> Result<()> {
        let mut batch = Batch::default();
        match self {
            Self::Lock => batch.set_locked(user, is_on),
            Self::Suspension => batch.set_suspended(user, is_on),
        }
        sessions.commit(user, batch).await?;
        admin.did(format_args!("has {}{} {user}", if is_on { "" } else { "un" }, self.field()));
        Ok(())
    }

    /// The specification's own endpoints ("Server Administration"), which spare other admins.
    async fn get_or_put(
        self,
        (store, sessions): Parts,
        admin: Admin,
        request: Incoming,
    ) -> Result<Json<Value>> {
        let (account, is_change) =
            (named(&store, &request).await?, !request.http().method().is_safe());
        if account.is_deactivated {
            return Err(MatrixError::not_found("The account has been deactivated"));
        } else if account.is_admin && (is_change || account.user_id != admin.user_id) {
            return Err(MatrixError::forbidden("That user is an admin"));
        }
        let is_on = match self {
            _ if is_change => flag(&request, self.field())?,
            Self::Lock => account.is_locked,
            Self::Suspension => account.is_suspended,
        };
        if is_change {
            self.set(&sessions, &admin, &account.user_id, is_on).await?;
        }
        Ok(Json(json!({ self.field(): is_on })))
    }
}

fn flag(request: &Incoming, name: &str) -> Result<bool> {
    let flag = request.json::<Value>()?[name].as_bool();
    flag.ok_or_else(|| MatrixError::bad_json(format!("`{name}` must be true or false")))
}

pub(crate) async fn lock(parts: Parts, admin: Admin, request: Incoming) -> Result<Json<Value>> {
    Restriction::Lock.get_or_put(parts, admin, request).await
}

pub(crate) async fn suspension(
    parts: Parts,
    admin: Admin,
    request: Incoming,
) -> Result<Json<Value>> {
    Restriction::Suspension.get_or_put(parts, admin, request).await
}

pub(crate) async fn suspend(
    (store, sessions): Parts,
    admin: Admin,
    request: Incoming,
) -> Result<Json<Value>> {
    let (user, is_on) = (named(&store, &request).await?.user_id, flag(&request, "suspend")?);
    Restriction::Suspension.set(&sessions, &admin, &user, is_on).await?;
    Ok(Json(json!({ format!("user_{user}_suspended"): is_on })))
}

pub(crate) async fn role(store: Store, _: Admin, request: Incoming) -> Result<Json<Value>> {
    Ok(Json(json!({ "admin": named(&store, &request).await?.is_admin })))
}

pub(crate) async fn set_role(
    (store, accounts): (Store, Accounts),
    admin: Admin,
    request: Incoming,
) -> Result<Json<Value>> {
    let user = named(&store, &request).await?.user_id;
    let role = if flag(&request, "admin")? { Role::Admin } else { Role::User };
    accounts.set_role(&user, role).await?;
    admin.did(format_args!("has given {user} the role {role:?}"));
    Ok(Json(json!({})))
}

pub(crate) async fn exemption(store: Store, _: Admin, request: Incoming) -> Result<Json<Value>> {
    Ok(describe_exemption(named(&store, &request).await?.is_exempt))
}

/// A `POST` exempts the user, and a `DELETE` ends that. Synapse writes "no limit" as a rate of 0.
pub(crate) async fn set_exemption(
    (store, sessions): Parts,
    admin: Admin,
    request: Incoming,
) -> Result<Json<Value>> {
    let (user, body): (_, Value) = (named(&store, &request).await?.user_id, request.json()?);
    if body.get("messages_per_second").is_some_and(|rate| rate != 0) {
        let why = "A user has the usual rate or none, so `messages_per_second` must be 0";
        return Err(MatrixError::invalid_param(why));
    }
    let (is_exempt, mut batch) = (request.http().method() == http::Method::POST, Batch::default());
    batch.set_exempt(&user, is_exempt);
    sessions.commit(&user, batch).await?;
    admin.did(format_args!(
        "has {} the rate limits of {user}",
        if is_exempt { "lifted" } else { "restored" }
    ));
    Ok(describe_exemption(is_exempt))
}

fn describe_exemption(is_exempt: bool) -> Json<Value> {
    Json(if is_exempt { json!({ "messages_per_second": 0, "burst_count": 0 }) } else { json!({}) })
}
