//! Logging in to one of this server's own pages.
//!
//! A browser has no session here. A login gives a *ticket* for one page, which its forms carry in a
//! hidden field. So no other site can have a form submitted in the user's name.

use std::{sync::Arc, time::Duration};

use maud::{Markup, html};
use ruma::{DeviceId, OwnedUserId, api::error::ErrorCode};
use serde::Deserialize;
use wade_accounts::{Expiring, RegistrationTokens, random_word};
use wade_http::{Incoming, MatrixError, Result};
use wade_limits::Address;
use wade_sso::{Purpose, SingleSignOn};

use super::{
    Entrance, FORGOTTEN_PASSWORD_PATH, Identified, Page, login_forms::LoginForms,
    provider_cookie::send_to, register::Admitted,
};
use crate::settings::{PasswordLogin, Registration, Settings};

const TICKET_LIFETIME: Duration = Duration::from_mins(10);

/// Whether a session that the user already has at their provider is enough.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum LoginAge {
    Any,
    Fresh,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Form {
    ticket: Option<String>,
    provider: Option<String>,
    /// Every form of ours that takes a password has one. A script need not.
    form_id: Option<String>,
    username: String,
    password: String,
    /// It is there, even if empty, in the form that creates an account.
    registration_token: Option<String>,
}

/// Which of the login page's two forms a person has chosen, and what it shows again after a refusal.
#[derive(Default)]
struct Chosen<'a> {
    wants_account: bool,
    username: &'a str,
    token: &'a str,
    notice: Option<&'a str>,
}

pub(crate) struct Visit {
    pub who: Identified,
    ticket: String,
}

impl Visit {
    /// A form that is sent to the page's own URL. Its ID tells a [repeat](super::Repeats) from the
    /// same choice on a later page.
    pub(crate) fn form(&self, fields: Markup) -> Markup {
        html! {
            form method="post" {
                input type="hidden" name="ticket" value=(self.ticket);
                input type="hidden" name="form_id" value=(random_word());
                (fields)
            }
        }
    }
}

/// Cheap to clone.
#[derive(Clone)]
pub(crate) struct Visits {
    entrance: Entrance,
    settings: Arc<Settings>,
    sso: Option<SingleSignOn>,
    tokens: RegistrationTokens,
    forms: Arc<LoginForms>,
    /// Each with the path of its page.
    tickets: Arc<Expiring<(Identified, String)>>,
}

impl Visits {
    pub(crate) fn new(
        entrance: Entrance,
        settings: Arc<Settings>,
        sso: Option<SingleSignOn>,
        tokens: RegistrationTokens,
    ) -> Self {
        Self {
            entrance,
            settings,
            sso,
            tokens,
            forms: LoginForms::new().into(),
            tickets: Expiring::new(TICKET_LIFETIME).into(),
        }
    }

    /// The visit that `request` is part of, or else the page that leads to one.
    pub(crate) async fn admit(
        &self,
        request: &Incoming,
        age: LoginAge,
    ) -> Result<Result<Visit, Page>> {
        let (uri, address) = (request.http().uri(), request.address());
        if request.http().method().is_safe() {
            let wants_account =
                uri.query().is_some_and(|it| it.split('&').any(|it| it == "prompt=create"));
            return Ok(Err(self.login_page(Chosen { wants_account, ..Chosen::default() })));
        }
        let Form { ticket, provider, form_id, username, password, registration_token } =
            request.form()?;
        if let Some(ticket) = ticket {
            let found =
                self.tickets.update(&ticket, |it| it.clone()).filter(|it| it.1 == uri.path());
            let (who, _) = found.ok_or_else(|| MatrixError::forbidden("This page has expired"))?;
            // No password was typed here, so none was wrong.
            self.entrance.recheck(&who).await.map_err(|it| match it.errcode() {
                ErrorCode::Forbidden => {
                    MatrixError::forbidden("This page has expired, since the password has changed")
                }
                _ => it,
            })?;
            return Ok(Ok(Visit { who, ticket }));
        }
        if let Some((sso, provider)) = self.sso.as_ref().zip(provider) {
            let page = format!("{}?{}", uri.path(), uri.query().unwrap_or_default());
            let purpose = Purpose::Visit { page, needs_fresh_login: age == LoginAge::Fresh };
            return Ok(Err(send_to(sso, &provider, purpose).await?));
        }
        if let Some(id) = form_id.as_ref().filter(|id| !self.forms.is_fresh(id)) {
            let notice = match registration_token.is_some() && self.forms.is_spent(id) {
                true => "Your account has been created. Log in to go on",
                false => "This page has expired. Log in again",
            };
            return Ok(Err(self.login_page(Chosen { notice: Some(notice), ..Chosen::default() })));
        }
        let who = match &registration_token {
            Some(token) => self.register(username.trim(), password, token.trim(), address).await,
            None => self.entrance.check_password(username.trim(), password, address).await,
        };
        if let Some(id) = form_id.filter(|_| who.is_ok()) {
            self.forms.spend(id);
        }
        match who {
            Ok(who) => self.entrance.recheck(&who).await.map(|()| Ok(self.begin(who, uri.path()))),
            Err(refusal) => Ok(Err(self.login_page(Chosen {
                wants_account: registration_token.is_some(),
                username: &username,
                token: registration_token.as_deref().unwrap_or_default(),
                notice: Some(refusal.message()),
            }))),
        }
    }

    pub(crate) async fn has_device(&self, visit: &Visit, id: &DeviceId) -> Result<bool> {
        Ok(self
            .entrance
            .sessions
            .devices(&visit.who.user_id)
            .await?
            .iter()
            .any(|it| it.device_id == id))
    }

    /// For a choice that is made only once.
    pub(crate) fn end(&self, visit: Visit) -> Identified {
        self.tickets.take(&visit.ticket);
        visit.who
    }

    /// Leads a user from their provider back to `page`, without putting a ticket into any URL.
    pub(super) async fn welcome_back(&self, page: String, user_id: OwnedUserId) -> Result<Page> {
        let path = page.split('?').next().unwrap_or_default();
        let Visit { who, ticket } =
            self.begin(self.entrance.without_password(user_id).await?, path);
        let content = html! {
            form method="post" action=(self.settings.url_of(&page)) {
                button name="ticket" value=(ticket) { "Continue as " (who.user_id) }
            }
        };
        Ok(Page::new("You are logged in", content))
    }

    fn begin(&self, who: Identified, path: &str) -> Visit {
        let ticket = random_word();
        self.tickets.insert(ticket.clone(), (who.clone(), path.to_owned()));
        Visit { who, ticket }
    }

    async fn register(
        &self,
        name: &str,
        password: String,
        token: &str,
        address: Address,
    ) -> Result<Identified> {
        let Entrance { accounts, limiters, .. } = &self.entrance;
        limiters.registrations.admit(&address)?;
        let admitted = match &self.settings.registration() {
            Registration::Open => Some(Admitted::User),
            other => other.admit_token(token, accounts, &self.tokens).await?,
        };
        let admitted = admitted.ok_or_else(|| MatrixError::forbidden("That token is not valid"))?;
        let user_id = accounts.available_to_anyone(name).await?;
        admitted.create(accounts, &self.tokens, &user_id, Some(password.clone())).await?;
        Ok(Identified { proof: accounts.prove(&user_id, password).await?, user_id })
    }

    fn login_page(&self, Chosen { wants_account, username, token, notice }: Chosen<'_>) -> Page {
        let Settings { server_name, passwords, registration, .. } = &*self.settings;
        let may_register = !matches!(*registration.borrow(), Registration::Closed);
        let wants_account = wants_account && may_register;
        let notice =
            html! { @if let Some(notice) = notice { p role="alert" { strong { (notice) "." } } } };
        let credentials = |autocomplete: &str, is_chosen: bool| {
            html! {
                input type="hidden" name="form_id" value=(self.forms.new_id());
                input name="username" value=[is_chosen.then_some(username)] placeholder="Username" aria-label="Username" autocomplete="username" autocapitalize="none" required;
                input name="password" type="password" placeholder="Password" aria-label="Password" autocomplete=(autocomplete) required;
            }
        };
        let content = html! {
            @if !wants_account { (notice) }
            @if *passwords == PasswordLogin::On {
                form method="post" { (credentials("current-password", !wants_account)) button { "Log in" } }
                @if self.settings.mailer.is_some() { a.quiet href=(self.settings.url_of(FORGOTTEN_PASSWORD_PATH)) { "Forgotten your password?" } }
            }
            @for provider in self.sso.iter().flat_map(SingleSignOn::providers) {
                form method="post" { button name="provider" value=(provider.id) { "Continue with " (provider.name) } }
            }
            @if may_register {
                details open[wants_account] {
                    summary { "Create an account" }
                    @if wants_account { (notice) }
                    form method="post" {
                        (credentials("new-password", wants_account))
                        input name="registration_token" value=(token) placeholder="Registration token" aria-label="Registration token"
                            autocomplete="off" hidden[matches!(*registration.borrow(), Registration::Open)];
                        button { "Create the account" }
                    }
                }
            }
        };
        Page::new(&format!("Log in to {server_name}"), content)
    }
}
