//! Clients, and their registration (RFC 7591).
//!
//! Anybody may register anything, so a registration proves nothing and need not be kept. A client's ID
//! is its metadata, which is checked again whenever it is used.

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD as BASE64};
use http::StatusCode;
use maud::{Markup, html};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use wade_http::{Anyone, Incoming, Json, MatrixError, Result, WithStatus};
use wade_net::Url;

use super::{GRANT_TYPES, refusal::as_oauth};
use crate::account::{Page, Visit};

/// With the rest of a login's URL, it must fit into the cookie of single sign-on.
const MAX_ID_BYTES: usize = 1500;

#[derive(Clone, Deserialize, Serialize)]
pub(super) struct Client {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub client_name: Option<String>,
    client_uri: Url,
    #[serde(default)]
    redirect_uris: Vec<Url>,
    #[serde(default)]
    application_type: ApplicationType,
}

#[derive(Clone, Copy, Default, PartialEq, Deserialize, Serialize)]
#[serde(rename_all = "lowercase")]
enum ApplicationType {
    #[default]
    Web,
    Native,
}

pub(crate) async fn register(
    (): (),
    _: Anyone,
    request: Incoming,
) -> Result<WithStatus<Json<Value>>> {
    let client: Client = request.json().map_err(as_oauth("invalid_client_metadata"))?;
    client.check().map_err(as_oauth("invalid_client_metadata"))?;
    let mut answer = json!(client);
    answer["client_id"] = client.id().into();
    answer["grant_types"] = json!(GRANT_TYPES);
    answer["response_types"] = json!(["code"]);
    answer["token_endpoint_auth_method"] = "none".into();
    Ok(WithStatus(StatusCode::CREATED, Json(answer)))
}

impl Client {
    pub(super) fn with_id(id: &str) -> Result<Self> {
        let client = BASE64.decode(id).ok().and_then(|it| serde_json::from_slice::<Self>(&it).ok());
        let client = client.filter(|client| client.id() == id && client.check().is_ok());
        client.ok_or_else(|| {
            MatrixError::invalid_param("The app has not registered with this server")
        })
    }

    fn id(&self) -> String {
        BASE64.encode(json!(self).to_string())
    }

    fn host(&self) -> &str {
        self.client_uri.host_str().unwrap_or_default()
    }

    fn check(&self) -> Result<()> {
        let why = if !is_plain_https(&self.client_uri) {
            "`client_uri` must begin with https://".to_owned()
        } else if self.id().len() > MAX_ID_BYTES {
            "The metadata is too long".to_owned()
        } else if let Some(uri) = self.redirect_uris.iter().find(|uri| !self.may_own(uri)) {
            format!("{uri} is not a redirect URI that {} can have", self.host())
        } else {
            return Ok(());
        };
        Err(MatrixError::invalid_param(why))
    }

    /// "Redirect URI validation".
    fn may_own(&self, uri: &Url) -> bool {
        let is_under = |name: &str| format!(".{name}").ends_with(&format!(".{}", self.host()));
        let is_native = self.application_type == ApplicationType::Native;
        uri.fragment().is_none()
            && match uri.scheme() {
                "https" => is_plain_https(uri) && uri.host_str().is_some_and(is_under),
                "http" => {
                    is_native && ["localhost", "127.0.0.1", "[::1]"].contains(&uri.authority())
                }
                // Without the dot, a client at https://javascript/ would own that scheme.
                scheme => {
                    is_native
                        && !uri.has_authority()
                        && scheme.contains('.')
                        && is_under(&Vec::from_iter(scheme.rsplit('.')).join("."))
                }
            }
    }

    /// An app on the user's own machine listens on whichever port is free.
    pub(super) fn has_registered(&self, uri: &Url) -> bool {
        let mut uri = uri.clone();
        (uri.scheme() != "http" || uri.set_port(None).is_ok()) && self.redirect_uris.contains(&uri)
    }

    /// The name is only the client's own word. `warning` says what else the user must know.
    pub(super) fn ask_for_consent(&self, visit: &Visit, takes_over: bool, warning: Markup) -> Page {
        let name = self.client_name.as_deref().unwrap_or(self.host());
        let content = html! {
            p {
                "An app that calls itself “" bdi { (String::from_iter(name.chars().take(50))) }
                "” asks to do anything as " strong { (visit.who.user_id) } "."
            }
            p { (warning) }
            @if takes_over { p { strong { "It takes the place of one of your devices, which is logged out." } } }
            (visit.form(html! {
                button name="consent" value="true" { "Allow" }
                button.quiet name="consent" value="false" { "Cancel" }
            }))
        };
        Page::new("Give access to your account?", content)
    }
}

/// The user's answer to [`Client::ask_for_consent`], if `request` has it. It never comes with the login.
pub(super) fn consent_in(request: &Incoming) -> Result<Option<bool>> {
    #[derive(Deserialize)]
    struct Form {
        consent: Option<bool>,
        ticket: Option<String>,
    }
    request.form().map(|Form { consent, ticket }| ticket.and(consent))
}

fn is_plain_https(uri: &Url) -> bool {
    uri.scheme() == "https" && uri.username().is_empty() && uri.password().is_none()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn may_own(kind: &str, home: &str, uri: &str) -> bool {
        let client =
            json!({ "client_uri": home, "application_type": kind, "redirect_uris": [uri] });
        serde_json::from_value::<Client>(client).unwrap().check().is_ok()
    }

    #[test]
    fn a_client_is_sent_codes_only_at_places_that_its_owner_controls() {
        for (uri, for_web, for_native) in [
            ("https://app.example.com:5173/?a=b", true, true),
            ("com.example.app:/callback", false, true),
            ("http://[::1]/callback", false, true),
            ("https://badexample.com/", false, false),
            ("https://example.com@evil.test/", false, false),
            ("https://example.com/#a", false, false),
            ("http://example.com/", false, false),
            ("http://localhost:1234/", false, false),
            ("com.example.app://callback", false, false),
            ("com.examples:/callback", false, false),
        ] {
            let owned = ["web", "native"].map(|kind| may_own(kind, "https://example.com/", uri));
            assert_eq!(owned, [for_web, for_native], "{uri}");
        }
        assert!(!may_own("native", "https://javascript/", "javascript:alert(1)"));
    }
}
