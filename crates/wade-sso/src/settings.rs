//! What the operator has chosen about single sign-on. `docs/single-sign-on.md` explains it.

use std::collections::BTreeMap;

use serde::Deserialize;
use serde_json::Value;
use url::{Host, Url};

use crate::ClientUrl;

#[derive(Clone, Debug)]
pub struct Settings {
    /// Where browsers reach this server, without a slash at the end.
    pub public_url: String,
    pub providers: Vec<ProviderSettings>,
    /// Clients that are given a login token without asking the user.
    pub clients: Vec<ClientUrl>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ProviderSettings {
    /// Accounts are recorded under it, so it must never change.
    pub id: String,
    /// What users are shown.
    pub name: String,
    pub issuer: Issuer,
    pub client_id: String,
    pub client_secret: Option<String>,
    /// Beside `openid`.
    #[serde(default = "profile")]
    pub scopes: Vec<String>,
    #[serde(default = "preferred_username")]
    pub username_claim: String,
    #[serde(default = "name")]
    pub display_name_claim: String,
    /// Each claim must be the given value, or a list that contains it.
    #[serde(default)]
    pub required_claims: BTreeMap<String, Value>,
    #[serde(default = "yes")]
    pub create_accounts: bool,
    /// Whether a person's first login gives them the account that has their username.
    #[serde(default)]
    pub link_existing_accounts: bool,
    /// Lets users confirm actions at a provider that never sends `auth_time`. It is off because an old
    /// session there is then enough (journal/single-sign-on.md).
    #[serde(default)]
    pub confirm_without_auth_time: bool,
}

fn profile() -> Vec<String> {
    vec!["profile".into()]
}

fn preferred_username() -> String {
    "preferred_username".into()
}

fn name() -> String {
    "name".into()
}

fn yes() -> bool {
    true
}

/// A provider's URL, exactly as its tokens spell it.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "String")]
pub struct Issuer(pub(crate) openidconnect::IssuerUrl);

impl TryFrom<String> for Issuer {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let url = openidconnect::IssuerUrl::new(text.clone()).ok();
        let url = url.filter(|url| url.url().scheme() == "https" || is_loopback(url.url()));
        url.map(Self).ok_or_else(|| format!("the issuer `{text}` must begin with https://"))
    }
}

/// Only on this machine may a provider go without TLS.
pub(crate) fn is_loopback(url: &Url) -> bool {
    match url.host() {
        Some(Host::Domain(name)) => name == "localhost",
        Some(Host::Ipv4(address)) => address.is_loopback(),
        Some(Host::Ipv6(address)) => address.is_loopback(),
        None => false,
    }
}
