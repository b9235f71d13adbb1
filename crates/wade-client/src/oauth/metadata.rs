//! Where clients find the endpoints (RFC 8414).

use std::sync::Arc;

use serde_json::{Value, json};
use wade_http::{Anyone, Incoming, Json, Result};

use super::{
    ACCOUNT_PATH, AUTHORIZE_PATH, DEVICE_PATH, GRANT_TYPES, REGISTER_PATH, REVOKE_PATH, TOKEN_PATH,
    account_page::ACTIONS,
};
use crate::settings::Settings;

/// matrix-sdk still asks for the second.
pub(crate) const PATHS: [&str; 2] = [
    "/_matrix/client/v1/auth_metadata",
    "/_matrix/client/unstable/org.matrix.msc2965/auth_metadata",
];

pub(crate) async fn get(settings: Arc<Settings>, _: Anyone, _: Incoming) -> Result<Json<Value>> {
    Ok(Json(json!({
        "issuer": settings.url_of("/"),
        "account_management_uri": settings.url_of(ACCOUNT_PATH),
        "authorization_endpoint": settings.url_of(AUTHORIZE_PATH),
        "device_authorization_endpoint": settings.url_of(DEVICE_PATH),
        "registration_endpoint": settings.url_of(REGISTER_PATH),
        "revocation_endpoint": settings.url_of(REVOKE_PATH),
        "token_endpoint": settings.url_of(TOKEN_PATH),
        "account_management_actions_supported": ACTIONS,
        "code_challenge_methods_supported": ["S256"],
        "grant_types_supported": GRANT_TYPES,
        "prompt_values_supported": ["create"],
        "response_modes_supported": ["query", "fragment"],
        "response_types_supported": ["code"],
        "token_endpoint_auth_methods_supported": ["none"],
    })))
}
