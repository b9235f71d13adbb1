//! What a browser is shown.

use axum::{body::Body, response::Response};
use base64::{Engine, prelude::BASE64_STANDARD};
use http::{StatusCode, header};
use maud::{DOCTYPE, Markup, PreEscaped, html};
use ruma::UserId;
use serde::de::DeserializeOwned;
use sha2::{Digest, Sha256};
use wade_http::{Incoming, MatrixError, Reply, Result};
use wade_net::Url;
use wade_sso::{Action, AuthSession, ClientUrl};

const STYLE: &str = include_str!("page.css");

/// Tells the client that it may repeat its request (Client-Server API, "Fallback").
const DONE_SCRIPT: &str =
    "window.onAuthDone ? window.onAuthDone() : window.opener?.postMessage('authDone', '*')";

/// A second click would send a form again, or hit whatever the next page has in that place.
const CLICK_SCRIPT: &str = "addEventListener('click', e => e.detail > 1 && e.target.closest('button') && e.preventDefault())";

#[derive(Clone, Default)]
pub(crate) struct Page {
    status: StatusCode,
    location: Option<String>,
    cookie: Option<String>,
    html: String,
    pub(super) is_the_last: bool,
}

impl Page {
    pub(crate) fn redirect(url: impl Into<String>) -> Self {
        let location = Some(url.into());
        Self { status: StatusCode::FOUND, location, ..Self::default() }
    }

    pub(super) fn choose_provider(choices: &[(&str, Url)]) -> Self {
        Self::new(
            "Log in",
            html! {
                @for (name, url) in choices { a href=(url) { "Continue with " (name) } }
            },
        )
    }

    pub(super) fn confirm_client(user: &UserId, client: &ClientUrl, link: &str) -> Self {
        Self::new(
            "Give access to your account?",
            html! {
                p { "If you continue, " strong { (client.recipient()) } " can do anything as " strong { (user) } "." }
                p.quiet { "Continue only if you have just chosen to log in there. If a link brought you here, close this page." }
                a href=(link) { "Continue" }
            },
        )
    }

    pub(super) fn confirm_action(session: &AuthSession, provider: &str, link: &Url) -> Self {
        let action = match session.action {
            Action::AddEmail => "add an email address, by which the password can be reset",
            Action::ChangePassword => "set a new password",
            Action::DeactivateAccount => "deactivate the account for good",
            Action::DeleteDevices => "log out some of the account's devices",
            Action::ReplaceCrossSigningKeys => "reset the account's identity for encryption",
        };
        Self::new(
            "Confirm that it is you",
            html! {
                p { "A device of " strong { (session.user) } " asks to " strong { (action) } "." }
                p.quiet { "If you did not ask for that, somebody else may have your account. Close this page, and log out the devices that you do not know." }
                a href=(link) { "Continue with " (provider) }
            },
        )
    }

    /// The form is sent to the page's own URL, which names the session.
    pub(super) fn ask_for_token(was_wrong: bool) -> Self {
        Self::new(
            "Create an account",
            html! {
                p { "Enter the registration token that this server's operator has given you." }
                @if was_wrong { p { strong { "That token is not valid." } } }
                form method="post" {
                    input name="token" aria-label="Registration token" autocomplete="off" required;
                    button { "Continue" }
                }
            },
        )
    }

    pub(crate) fn done() -> Self {
        Self::new(
            "Confirmed",
            html! {
                p { "You can close this page and go back to your app." }
                script { (PreEscaped(DONE_SCRIPT)) }
            },
        )
    }

    /// A person reads the answer, so a refusal is a page too.
    pub(crate) async fn or_refusal(page: impl Future<Output = Result<Self>>) -> Result<Self> {
        Ok(page.await.unwrap_or_else(|refusal| Self {
            status: refusal.status(),
            ..Self::new(
                "That did not work",
                html! {
                    p { (refusal.message()) "." }
                    p.quiet { "To try again, go back to your app." }
                },
            )
        }))
    }

    /// Marks the page that ends a visit. It lets nobody in, so it may be shown again.
    pub(crate) fn ending_the_visit(self) -> Self {
        Self { is_the_last: true, ..self }
    }

    pub(super) fn has_field_with(&self, value: &str) -> bool {
        self.html.contains(&format!(r#"value="{value}""#))
    }

    pub(super) fn with_cookie(self, cookie: String) -> Self {
        Self { cookie: Some(cookie), ..self }
    }

    pub(crate) fn new(title: &str, content: Markup) -> Self {
        let html = html! {
            (DOCTYPE)
            html lang="en" {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { (title) }
                style { (PreEscaped(STYLE)) }
                @if content.0.contains("<form") { script { (PreEscaped(CLICK_SCRIPT)) } }
                main { h1 { (title) } (content) }
            }
        };
        Self { status: StatusCode::OK, html: html.into(), ..Self::default() }
    }
}

/// What the link to a page says. A parser's complaint would mean nothing to the person who has followed it.
pub(crate) fn link_to_page<T: DeserializeOwned>(request: &Incoming) -> Result<T> {
    request.query().map_err(|_| MatrixError::invalid_param("This link is incomplete or damaged"))
}

impl Reply for Page {
    /// No other site may frame a page and have it clicked, or learn its URL, which may hold a code.
    fn render(self) -> Result<Response> {
        let [style, done, click] =
            [STYLE, DONE_SCRIPT, CLICK_SCRIPT].map(|it| BASE64_STANDARD.encode(Sha256::digest(it)));
        let policy = format!(
            "default-src 'none'; style-src 'sha256-{style}'; script-src 'sha256-{done}' 'sha256-{click}'; frame-ancestors 'none'"
        );
        let mut response = Response::builder()
            .status(self.status)
            .header(header::CONTENT_TYPE, "text/html; charset=utf-8")
            .header(header::CONTENT_SECURITY_POLICY, policy)
            .header(header::CACHE_CONTROL, "no-store")
            .header(header::REFERRER_POLICY, "no-referrer");
        for (name, value) in [(header::LOCATION, self.location), (header::SET_COOKIE, self.cookie)]
        {
            if let Some(value) = value {
                response = response.header(name, value);
            }
        }
        response.body(Body::from(self.html)).map_err(MatrixError::internal)
    }
}
