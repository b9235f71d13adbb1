//! The OAuth 2.0 API (Client-Server API, "OAuth 2.0 API"; journal/oauth.md).
//!
//! It is another way to the same devices and tokens that `/login` gives. It stores nothing of its own.

pub(crate) mod account_page;
mod client;
pub(crate) mod code_grant;
pub(crate) mod device_grant;
pub(crate) mod metadata;
mod refusal;
pub(crate) mod rendezvous;
mod scope;
pub(crate) mod tokens;

pub(crate) use self::{
    account_page::IdentityResets, client::register, code_grant::CodeGrants,
    device_grant::DeviceGrants, rendezvous::Mailboxes,
};

pub(crate) const ACCOUNT_PATH: &str = "/_wade/account";
pub(crate) const AUTHORIZE_PATH: &str = "/_wade/oauth/authorize";
pub(crate) const DEVICE_PATH: &str = "/_wade/oauth/device";
pub(crate) const LINK_PATH: &str = "/_wade/link";
pub(crate) const REGISTER_PATH: &str = "/_wade/oauth/register";
pub(crate) const REVOKE_PATH: &str = "/_wade/oauth/revoke";
pub(crate) const TOKEN_PATH: &str = "/_wade/oauth/token";

const DEVICE_GRANT: &str = "urn:ietf:params:oauth:grant-type:device_code";
const GRANT_TYPES: [&str; 3] = ["authorization_code", "refresh_token", DEVICE_GRANT];
