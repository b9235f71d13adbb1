//! The endpoints and pages that a browser passes during single sign-on.

use std::sync::Arc;

use http::StatusCode;
use ruma::api::{
    client::session::{
        sso_login::v3 as redirect, sso_login_with_provider::v3 as redirect_to_provider,
    },
    error::ErrorCode,
};
use serde::Deserialize;
use wade_http::{Anyone, Incoming, MatrixError, Result};
use wade_limits::Address;
use wade_net::Url;
use wade_sso::{Begun, ClientUrl, Finished, Purpose, SingleSignOn};

use super::{
    Visits, link_to_page,
    page::Page,
    provider_cookie::{self as cookie, send_to},
};
use crate::rate_limit::Limiters;

pub(crate) const LOG_IN_PATH: &str = "/_wade/sso/login";
pub(crate) const CONFIRM_PATH: &str = "/_wade/sso/confirm";
pub(crate) const CALLBACK_PATH: &str = "/_wade/sso/callback/{provider}";

pub(crate) async fn redirect(
    sso: Option<SingleSignOn>,
    _: Anyone,
    request: redirect::Request,
) -> Result<Page> {
    Ok(Page::redirect(login_url(&enabled(sso)?, &request.redirect_url, None)?))
}

pub(crate) async fn redirect_to_provider(
    sso: Option<SingleSignOn>,
    _: Anyone,
    request: redirect_to_provider::Request,
) -> Result<Page> {
    let sso = enabled(sso)?;
    let provider = sso.provider(&request.idp_id)?;
    Ok(Page::redirect(login_url(&sso, &request.redirect_url, Some(&provider.id))?))
}

pub(super) fn fallback(sso: Option<SingleSignOn>, session: &str) -> Result<Page> {
    Ok(Page::redirect(own_url(&enabled(sso)?, CONFIRM_PATH, &[("session", session)])?))
}

#[derive(Deserialize)]
struct LogIn {
    client: ClientUrl,
    provider: Option<String>,
}

/// Sends the browser to a provider, which the user chooses if the client has not and there are several.
pub(crate) async fn log_in(
    sso: Option<SingleSignOn>,
    _: Anyone,
    request: Incoming,
) -> Result<Page> {
    let sso = enabled(sso)?;
    Page::or_refusal(async {
        let LogIn { client, provider } = link_to_page(&request)?;
        let provider = match (provider, &Vec::from_iter(sso.providers())[..]) {
            (Some(chosen), _) => chosen,
            (None, [only]) => only.id.clone(),
            (None, several) => {
                let client = String::from(client);
                let choices = several
                    .iter()
                    .map(|it| Ok((&*it.name, login_url(&sso, &client, Some(&it.id))?)));
                return Ok(Page::choose_provider(&choices.collect::<Result<Vec<_>>>()?));
            }
        };
        send_to(&sso, &provider, Purpose::LogIn(client)).await
    })
    .await
}

#[derive(Deserialize)]
struct Confirm {
    session: String,
}

/// Tells the user what they are about to allow. The link onwards is only on this page, so a thief
/// who has one of their devices cannot lead them past it.
pub(crate) async fn confirm(
    sso: Option<SingleSignOn>,
    _: Anyone,
    request: Incoming,
) -> Result<Page> {
    let sso = enabled(sso)?;
    Page::or_refusal(async {
        let session = sso.auth_session(&request.query::<Confirm>()?.session);
        let session = session.ok_or_else(|| MatrixError::forbidden("This request has expired"))?;
        let provider = sso.provider(&session.provider)?;
        let Begun { url, cookie } =
            sso.begin(&provider.id, Purpose::Confirm(session.clone())).await?;
        Ok(Page::confirm_action(&session, &provider.name, &url)
            .with_cookie(cookie::set(&sso, &cookie)))
    })
    .await
}

pub(crate) async fn callback(
    (sso, limiters, visits): (Option<SingleSignOn>, Arc<Limiters>, Visits),
    address: Address,
    request: Incoming,
) -> Result<Page> {
    let sso = enabled(sso)?;
    Page::or_refusal(async {
        limiters.sign_ons.admit(&address)?;
        let cookie = cookie::get(&sso, request.http().headers()).unwrap_or_default();
        Ok(match sso.finish(&request.path_args()[0], cookie, link_to_page(&request)?).await? {
            Finished::LoggedIn { link } => Page::redirect(link),
            Finished::AskFirst { link, user, client } => {
                Page::confirm_client(&user, &client, &link)
            }
            Finished::Confirmed => Page::done(),
            Finished::Visiting { page, user } => visits.welcome_back(page, user).await?,
        })
    })
    .await
}

fn enabled(sso: Option<SingleSignOn>) -> Result<SingleSignOn> {
    let why = "This server has no single sign-on";
    sso.ok_or_else(|| MatrixError::new(StatusCode::NOT_FOUND, ErrorCode::Unrecognized, why))
}

fn login_url(sso: &SingleSignOn, client: &str, provider: Option<&str>) -> Result<Url> {
    ClientUrl::try_from(client.to_owned()).map_err(MatrixError::invalid_param)?;
    let query = [("client", client)].into_iter().chain(provider.map(|id| ("provider", id)));
    own_url(sso, LOG_IN_PATH, &Vec::from_iter(query))
}

/// A client may know this server by another name than providers do, and a cookie is for one name.
/// So a browser is first sent to the public URL.
fn own_url(sso: &SingleSignOn, path: &str, query: &[(&str, &str)]) -> Result<Url> {
    Url::parse_with_params(&format!("{}{path}", sso.public_url()), query)
        .map_err(MatrixError::internal)
}
