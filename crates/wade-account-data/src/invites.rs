//! A user's wish not to be invited (Client-Server API, "Invite permission").

use http::StatusCode;
use ruma::UserId;
use serde::Deserialize;
use serde_json::value::RawValue;
use wade_http::MatrixError;
use wade_store::Store;

use crate::parse_or_default;

pub(crate) const SETTING: &str = "m.invite_permission_config";

pub(crate) fn blocks_invites(store: &Store, user: &UserId) -> wade_store::Result<bool> {
    Ok(is_block(store.account_data(user, None, SETTING)?.as_deref()))
}

pub(crate) fn is_block(setting: Option<&RawValue>) -> bool {
    #[derive(Default, Deserialize)]
    struct Content {
        default_action: String,
    }
    parse_or_default::<Content>(setting).default_action == "block"
}

/// This blocks.
pub fn check_takes_invites(store: &Store, user: &UserId) -> wade_http::Result<()> {
    if store.account(user)?.is_some_and(|it| it.is_deactivated) {
        // Nobody could ever answer it.
        return Err(MatrixError::forbidden(format!("{user} is deactivated")));
    } else if blocks_invites(store, user)? {
        let why = format!("{user} takes no invites");
        return Err(MatrixError::new(StatusCode::FORBIDDEN, "M_INVITE_BLOCKED", why));
    }
    Ok(())
}
