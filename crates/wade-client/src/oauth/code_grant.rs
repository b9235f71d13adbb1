//! Logging in through a browser on the same device (RFC 6749, section 4.1, with RFC 7636).

use std::{sync::Arc, time::Duration};

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD as BASE64};
use maud::html;
use serde::Deserialize;
use sha2::{Digest, Sha256};
use wade_accounts::{Expiring, random_word};
use wade_http::{Anyone, Incoming, MatrixError, Result};
use wade_net::Url;

use super::{
    client::{Client, consent_in},
    refusal::refusal,
    scope::Scope,
};
use crate::account::{Identified, LoginAge, Page, Repeats, Visits, link_to_page};

const CODE_LIFETIME: Duration = Duration::from_mins(2);

#[derive(Deserialize)]
struct Request {
    response_type: String,
    response_mode: Option<String>,
    client_id: String,
    redirect_uri: Url,
    scope: String,
    state: Option<String>,
    code_challenge: String,
    code_challenge_method: String,
}

#[derive(Deserialize)]
pub(super) struct Exchange {
    code: String,
    client_id: String,
    redirect_uri: Url,
    code_verifier: String,
}

/// By their codes. Cheap to clone.
#[derive(Clone)]
pub(crate) struct CodeGrants(Arc<Expiring<(Identified, Scope, Request)>>);

impl Default for CodeGrants {
    fn default() -> Self {
        Self(Expiring::new(CODE_LIFETIME).into())
    }
}

impl CodeGrants {
    /// A code is spent even by an attempt that fails.
    pub(super) fn redeem(&self, given: Exchange) -> Result<(Identified, Scope)> {
        let grant = self.0.take(&given.code).filter(|(.., asked)| {
            asked.client_id == given.client_id
                && asked.redirect_uri == given.redirect_uri
                && asked.code_challenge == BASE64.encode(Sha256::digest(&given.code_verifier))
        });
        let why = "The code is wrong, used or expired";
        grant.map(|(who, scope, _)| (who, scope)).ok_or_else(|| refusal("invalid_grant", why))
    }
}

/// A faulty request gets a page. To send the browser back with it would let anybody use us to redirect.
pub(crate) async fn authorize(
    (visits, grants, repeats): (Visits, CodeGrants, Repeats),
    _: Anyone,
    incoming: Incoming,
) -> Result<Page> {
    repeats.answer(&incoming, async {
        let request: Request = link_to_page(&incoming)?;
        let (client, scope) = (Client::with_id(&request.client_id)?, Scope::parse(&request.scope)?);
        if !client.has_registered(&request.redirect_uri) {
            return Err(MatrixError::invalid_param("The app has not registered that redirect URI"));
        } else if request.response_type != "code" || request.code_challenge_method != "S256" {
            return Err(MatrixError::invalid_param("The app must ask for a code, with S256"));
        }
        let visit = match visits.admit(&incoming, LoginAge::Any).await? {
            Ok(visit) => visit,
            Err(login) => return Ok(login),
        };
        let Some(consents) = consent_in(&incoming)? else {
            let warning = html! {
                "The access goes to " strong { (request.recipient()) } ". Allow it only if you have just chosen to log in there."
            };
            let takes_over = visits.has_device(&visit, &scope.device_id).await?;
            return Ok(client.ask_for_consent(&visit, takes_over, warning));
        };
        let (who, code) = (visits.end(visit), random_word());
        if !consents {
            return Ok(request.answer("error", "access_denied"));
        }
        let answer = request.answer("code", &code);
        grants.0.insert(code, (who, scope, request));
        Ok(answer)
    })
    .await
}

impl Request {
    fn recipient(&self) -> String {
        match (self.redirect_uri.scheme(), self.redirect_uri.host_str()) {
            ("https", Some(host)) => host.to_owned(),
            ("http", _) => "a program on this device".to_owned(),
            (scheme, _) => format!("the app {scheme} on this device"),
        }
    }

    /// A code works once, and only with the verifier that its client keeps.
    fn answer(&self, name: &str, value: &str) -> Page {
        let (mut url, in_fragment) =
            (self.redirect_uri.clone(), self.response_mode.as_deref() == Some("fragment"));
        if in_fragment {
            url.set_query(None);
        }
        let state = self.state.iter().map(|state| ("state", state));
        url.query_pairs_mut().append_pair(name, value).extend_pairs(state);
        Page::redirect(match in_fragment {
            true => format!("{}#{}", self.redirect_uri, url.query().unwrap_or_default()),
            false => url.into(),
        })
        .ending_the_visit()
    }
}
