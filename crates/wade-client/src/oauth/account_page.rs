//! The page on which users look after their accounts, since a client that uses OAuth leaves that to us.

use std::{
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use maud::{Markup, html};
use ruma::{
    OwnedDeviceId, UserId,
    api::client::uiaa::{AuthFlow, UiaaInfo},
};
use serde::Deserialize;
use serde_json::{json, value::to_raw_value};
use wade_accounts::Expiring;
use wade_email::{Email, Purpose};
use wade_http::{Anyone, Incoming, Result};
use wade_store::devices::Device;

use super::ACCOUNT_PATH;
use crate::{
    account::{
        Closing, EmailLinks, Entrance, LoginAge, Page, Repeats, Visit, Visits, link_to_page,
    },
    settings::{PasswordLogin, Settings},
    suspension,
};

const RESET: &str = "org.matrix.cross_signing_reset";
const DEACTIVATE: &str = "org.matrix.account_deactivate";
pub(super) const ACTIONS: [&str; 5] = [
    "org.matrix.devices_list",
    "org.matrix.device_view",
    "org.matrix.device_delete",
    DEACTIVATE,
    RESET,
];

/// The users who have just allowed their cross-signing keys to be replaced. Cheap to clone.
#[derive(Clone)]
pub(crate) struct IdentityResets {
    allowed: Arc<Expiring<()>>,
    settings: Arc<Settings>,
}

impl IdentityResets {
    pub(crate) fn new(settings: Arc<Settings>) -> Self {
        Self { allowed: Expiring::new(Duration::from_mins(10)).into(), settings }
    }

    /// `None` if the user has allowed it, which counts once. Otherwise `challenge` offers this page too.
    pub(crate) fn amend(&self, user: &UserId, mut challenge: UiaaInfo) -> Option<UiaaInfo> {
        if self.settings.has_oauth {
            let page =
                json!({ "url": self.settings.url_of(&format!("{ACCOUNT_PATH}?action={RESET}")) });
            challenge.flows.push(AuthFlow::new(vec!["m.oauth".into()]));
            challenge.params = to_raw_value(&json!({ "m.oauth": page, RESET: page })).ok();
        }
        self.allowed.take(user.as_str()).is_none().then_some(challenge)
    }
}

#[derive(Deserialize)]
struct Query {
    action: Option<String>,
    device_id: Option<OwnedDeviceId>,
}

/// Each of the page's forms sets one of these, or two for a deactivation.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Form {
    log_out: Option<OwnedDeviceId>,
    new_password: Option<String>,
    add_email: Option<String>,
    remove_email: Option<String>,
    reset_identity: bool,
    deactivate: bool,
    erase: bool,
}

pub(crate) async fn page(
    (visits, links, closing, resets, repeats): (
        Visits,
        EmailLinks,
        Closing,
        IdentityResets,
        Repeats,
    ),
    _: Anyone,
    request: Incoming,
) -> Result<Page> {
    repeats
        .answer(&request, async {
            let visit = match visits.admit(&request, LoginAge::Fresh).await? {
                Ok(visit) => visit,
                Err(login) => return Ok(login),
            };
            let (query, form): (Query, Form) = (link_to_page(&request)?, request.form()?);
            let (Entrance { accounts, sessions, passwords, .. }, user) =
                (&links.entrance, &visit.who.user_id);
            if form.deactivate {
                closing.close(user, form.erase).await?;
                return Ok(Page::new("Your account is deactivated", html! {}).ending_the_visit());
            } else if form.reset_identity {
                resets.allowed.insert(user.to_string(), ());
                return Ok(Page::done());
            } else if let Some(password) = form.new_password {
                passwords.require()?;
                sessions.commit(user, accounts.password_change(user, password).await?).await?;
                visits.end(visit);
                return Ok(Page::new(
                    "Your password is changed",
                    html! { p { "Your devices are still logged in." } },
                )
                .ending_the_visit());
            } else if (form.add_email.is_some() || form.remove_email.is_some())
                && accounts.is_suspended(user).await?
            {
                return Err(suspension::refusal());
            } else if let Some(address) = &form.add_email {
                let (email, purpose) =
                    (Email::parse(address)?, Purpose::Add(Some(links.holder(user).await?)));
                links.validations()?.begin(email, purpose, None, request.address()).await?;
                return Ok(Page::new(
                    "Check your email",
                    html! { p { "Follow the link that has been sent to " (address) "." } },
                ));
            } else if let Some(address) = &form.remove_email {
                links.emails.change(user, |it| it != address, &[]).await?;
            } else if let Some(chosen) = &form.log_out {
                sessions.end(user, |device| device == chosen).await?;
                if query.device_id.as_ref() == Some(chosen) {
                    return Ok(Page::new(
                        "The device is logged out",
                        html! { p { "You can close this page." } },
                    ));
                }
            }
            let mut devices = sessions.devices(user).await?;
            devices.retain(|it| query.device_id.as_ref().is_none_or(|id| it.device_id == *id));
            let emails = emails(&visit, &links).await?;
            Ok(Page::new(
                user.as_str(),
                content(&visit, &devices, emails, query.action.as_deref(), *passwords),
            ))
        })
        .await
}

async fn emails(visit: &Visit, links: &EmailLinks) -> Result<Markup> {
    let own = links.emails.of(&visit.who.user_id).await?;
    Ok(html! {
        details hidden[links.validations.is_none() && own.is_empty()] {
            summary { "Email addresses" }
            @for email in own {
                (visit.form(html! { button.quiet name="remove_email" value=(email.address) { "Remove " (email.address) } }))
            }
            (visit.form(html! {
                input name="add_email" type="email" aria-label="Email address" required;
                button { "Add it" }
            }))
        }
    })
}

fn content(
    visit: &Visit,
    devices: &[Device],
    emails: Markup,
    action: Option<&str>,
    passwords: PasswordLogin,
) -> Markup {
    html! {
        details open[!matches!(action, Some(RESET | DEACTIVATE))] {
            summary { "Devices" }
            @if devices.is_empty() { p { "There is none to log out." } }
            @for device in devices {
                p { strong { (device.display_name.as_deref().unwrap_or("Unnamed")) } " (" (device.device_id) ")" }
                p.quiet {
                    (httpdate::fmt_http_date(UNIX_EPOCH + Duration::from_millis(device.last_seen)))
                    @if let Some(address) = &device.last_address { ", at " (address) }
                }
                (visit.form(html! { button name="log_out" value=(device.device_id) { "Log it out" } }))
            }
        }
        (emails)
        @if passwords == PasswordLogin::On {
            details {
                summary { "Change your password" }
                (visit.form(html! {
                    input name="new_password" type="password" aria-label="New password" autocomplete="new-password" required;
                    button { "Change it" }
                }))
            }
        }
        details open[action == Some(RESET)] {
            summary { "Reset your identity for encryption" }
            p { "Allow this only if you have just asked for it in your app. Others will have to verify you again." }
            (visit.form(html! { button name="reset_identity" value="true" { "Allow the reset" } }))
        }
        details open[action == Some(DEACTIVATE)] {
            summary { "Deactivate your account" }
            (visit.form(html! {
                label { input type="checkbox" name="deactivate" value="true" required; "I know that this cannot be undone" }
                label { input type="checkbox" name="erase" value="true"; "Hide my messages from those who join later" }
                button { "Deactivate it" }
            }))
        }
    }
}
