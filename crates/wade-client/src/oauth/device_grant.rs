//! Logging in through a browser on another device (RFC 8628).

use std::{sync::Arc, time::Duration};

use maud::html;
use rand::seq::IndexedRandom;
use serde::Deserialize;
use serde_json::{Value, json};
use subtle::ConstantTimeEq;
use wade_accounts::{Expiring, random_word};
use wade_http::{Anyone, Incoming, Json, MatrixError, Result};
use wade_limits::Address;

use super::{
    LINK_PATH,
    client::{Client, consent_in},
    refusal::{as_oauth, refusal},
    scope::Scope,
};
use crate::{
    account::{Identified, LoginAge, Page, Repeats, Visits, link_to_page},
    rate_limit::Limiters,
    settings::Settings,
};

const LIFETIME: Duration = Duration::from_mins(10);
const POLL_INTERVAL_S: u64 = 2;
/// They spell no word, and none looks like a digit.
const LETTERS: &[u8] = b"BCDFGHJKLMNPQRSTVWXZ";
const USER_CODE_LETTERS: usize = 8;

#[derive(Clone)]
struct Grant {
    /// It begins with the user code.
    device_code: String,
    client: Client,
    scope: Scope,
    from: Address,
    decision: Decision,
}

#[derive(Clone)]
enum Decision {
    Pending,
    Denied,
    Allowed(Identified),
}

#[derive(Deserialize)]
pub(super) struct Poll {
    device_code: String,
}

/// By their user codes. Cheap to clone.
#[derive(Clone)]
pub(crate) struct DeviceGrants(Arc<Expiring<Grant>>);

impl Default for DeviceGrants {
    fn default() -> Self {
        Self(Expiring::new(LIFETIME).into())
    }
}

impl DeviceGrants {
    pub(super) fn redeem(&self, Poll { device_code }: Poll) -> Result<(Identified, Scope)> {
        let user_code = device_code.get(..USER_CODE_LETTERS).unwrap_or_default();
        let grant = self.0.update(user_code, |grant| grant.clone());
        let grant =
            grant.filter(|it| it.device_code.as_bytes().ct_eq(device_code.as_bytes()).into());
        match grant.map(|grant| (grant.decision, grant.scope)) {
            Some((Decision::Pending, _)) => {
                Err(refusal("authorization_pending", "The user has yet to decide"))
            }
            Some((Decision::Denied, _)) => Err(refusal("access_denied", "The user has declined")),
            Some((Decision::Allowed(who), scope)) if self.0.take(user_code).is_some() => {
                Ok((who, scope))
            }
            _ => Err(refusal("expired_token", "The code is wrong, used or expired")),
        }
    }

    fn while_pending<T>(&self, user_code: &str, change: impl FnOnce(&mut Grant) -> T) -> Result<T> {
        let outcome = self
            .0
            .update(user_code, |it| matches!(it.decision, Decision::Pending).then(|| change(it)));
        outcome
            .flatten()
            .ok_or_else(|| MatrixError::not_found("That code is wrong, used or expired"))
    }
}

pub(crate) async fn begin(
    (grants, limiters, settings): (DeviceGrants, Arc<Limiters>, Arc<Settings>),
    from: Address,
    request: Incoming,
) -> Result<Json<Value>> {
    #[derive(Deserialize)]
    struct Form {
        client_id: String,
        scope: String,
    }
    let Form { client_id, scope } = request.form().map_err(as_oauth("invalid_request"))?;
    let client = Client::with_id(&client_id).map_err(as_oauth("invalid_client"))?;
    let scope = Scope::parse(&scope).map_err(as_oauth("invalid_scope"))?;
    limiters.device_logins.admit(&from)?;

    let letters = (0..USER_CODE_LETTERS).filter_map(|_| LETTERS.choose(&mut rand::rng()));
    let user_code = String::from_iter(letters.map(|&letter| char::from(letter)));
    let (device_code, link) = (user_code.clone() + &random_word(), settings.url_of(LINK_PATH));
    let answer = json!({
        "device_code": device_code,
        "user_code": user_code,
        "verification_uri": link,
        "verification_uri_complete": format!("{link}?code={user_code}"),
        "expires_in": LIFETIME.as_secs(),
        "interval": POLL_INTERVAL_S,
    });
    grants
        .0
        .insert(user_code, Grant { device_code, client, scope, from, decision: Decision::Pending });
    Ok(Json(answer))
}

/// The page on which the user allows it. Only somebody who has logged in can try a code, at a rate.
pub(crate) async fn link(
    (visits, grants, limiters, repeats): (Visits, DeviceGrants, Arc<Limiters>, Repeats),
    _: Anyone,
    request: Incoming,
) -> Result<Page> {
    #[derive(Deserialize)]
    struct Query {
        code: Option<String>,
    }
    repeats.answer(&request, async {
        let Some(code) = link_to_page::<Query>(&request)?.code else { return Ok(ask_for_code()) };
        let code = code.to_ascii_uppercase().replace(['-', ' '], "");
        let visit = match visits.admit(&request, LoginAge::Any).await? {
            Ok(visit) => visit,
            Err(login) => return Ok(login),
        };
        limiters.password_checks.admit(&visit.who.user_id)?;
        let Some(consents) = consent_in(&request)? else {
            let Grant { client, from, scope, .. } = grants.while_pending(&code, |grant| grant.clone())?;
            let warning = html! {
                "It is on " strong { "another device" } ", at " (from) ", and has the code " (code) ". "
                "Allow it only if that device is in front of you. If somebody has sent you this link or code, cancel."
            };
            let takes_over = visits.has_device(&visit, &scope.device_id).await?;
            return Ok(client.ask_for_consent(&visit, takes_over, warning));
        };
        let who = visits.end(visit);
        let (decision, title) = match consents {
            true => (Decision::Allowed(who), "The device is logging in"),
            false => (Decision::Denied, "The device is refused"),
        };
        grants.while_pending(&code, |grant| grant.decision = decision)?;
        Ok(Page::new(title, html! { p { "You can close this page." } }).ending_the_visit())
    })
    .await
}

fn ask_for_code() -> Page {
    let content = html! {
        p { "Enter the code that your other device shows." }
        form { input name="code" aria-label="Code" autocomplete="off" required; button { "Continue" } }
    };
    Page::new("Link a device", content)
}
