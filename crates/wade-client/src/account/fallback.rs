//! The pages for a client that does not know a stage of authentication (Client-Server API, "Fallback").

use std::sync::Arc;

use ruma::api::client::uiaa::{AuthType, get_uiaa_fallback_page::v3::Request};
use serde::Deserialize;
use wade_accounts::{Accounts, RegistrationTokens};
use wade_http::{Anyone, Incoming, MatrixError, Result};
use wade_limits::Address;
use wade_sso::SingleSignOn;

use super::{Applications, link_to_page, page::Page, sso};
use crate::{Settings, rate_limit::Limiters};

pub(crate) const PATH: &str = "/_matrix/client/v3/auth/{auth_type}/fallback/web";
pub(crate) const OLD_PATH: &str = "/_matrix/client/r0/auth/{auth_type}/fallback/web";

/// Every client asks for passwords itself.
pub(crate) async fn page(sso: Option<SingleSignOn>, _: Anyone, request: Request) -> Result<Page> {
    match request.auth_type {
        AuthType::RegistrationToken => Ok(Page::ask_for_token(false)),
        other => sso::fallback(sso.filter(|_| other == AuthType::Sso), &request.session),
    }
}

#[derive(Deserialize)]
struct Query {
    session: String,
}

#[derive(Deserialize)]
struct Form {
    token: String,
}

/// Keeps a valid token with the registration. It is spent when the client repeats its request.
pub(crate) async fn take_token(
    (settings, accounts, tokens, limiters, applications): (
        Arc<Settings>,
        Accounts,
        RegistrationTokens,
        Arc<Limiters>,
        Arc<Applications>,
    ),
    address: Address,
    request: Incoming,
) -> Result<Page> {
    Page::or_refusal(async {
        limiters.registrations.admit(&address)?;
        let (Query { session }, Form { token }) = (link_to_page(&request)?, request.form()?);
        if settings.registration().admit_token(token.trim(), &accounts, &tokens).await?.is_none() {
            return Ok(Page::ask_for_token(true));
        }
        match applications.add_token(&session, token.trim()) {
            true => Ok(Page::done()),
            false => Err(MatrixError::forbidden("This request has expired")),
        }
    })
    .await
}
