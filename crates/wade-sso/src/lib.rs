//! Single sign-on through OpenID Connect (Client-Server API, "SSO client login/authentication").
//!
//! [`SingleSignOn::begin`] sends a browser to a provider, and [`SingleSignOn::finish`] takes it back.
//! Between the two, all that is known of the attempt is in a signed cookie. So strangers who begin
//! attempts cost no memory, and an attempt can be finished only in the browser that began it.
//!
//! This crate says which account a person at a provider has. It never knows a page or a device.

mod accounts;
mod claims;
mod client_url;
mod odd_token;
mod provider;
mod reauthentication;
mod settings;
mod sign_on;
mod signer;

pub use self::{
    client_url::ClientUrl,
    reauthentication::{Action, AuthSession},
    settings::{Issuer, ProviderSettings, Settings},
    sign_on::{Begun, Callback, Finished, Purpose, SingleSignOn},
};

/// The provider's ID follows. Each provider has a path of its own, so that one of them cannot have
/// another's authorization code sent to it (RFC 9700, "Mix-Up Attacks").
pub const CALLBACK_PATH: &str = "/_wade/sso/callback/";
