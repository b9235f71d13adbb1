//! The page to which a link in an email leads, and the one that asks for a link.

use maud::html;
use serde::Deserialize;
use wade_email::{Email, Purpose, Validation};
use wade_http::{Anyone, Incoming, Result};
use wade_limits::Address;

use super::{
    Page, Repeats,
    email::{EmailLinks, spent},
    link_to_page,
};

pub(crate) const CONFIRM_PATH: &str = "/_wade/email/confirm";

#[derive(Deserialize)]
struct Link {
    sid: String,
    token: String,
}

/// Following the link changes nothing, since mail scanners do that too. Sending its form does.
pub(crate) async fn confirm(
    (links, repeats): (EmailLinks, Repeats),
    _: Anyone,
    request: Incoming,
) -> Result<Page> {
    #[derive(Deserialize)]
    struct Form {
        new_password: String,
    }
    repeats
        .answer(&request, async {
            let (Link { sid, token }, validations) =
                (link_to_page(&request)?, links.validations()?);
            let validation = validations.linked(&sid, &token).await?.ok_or_else(spent)?;
            if request.http().method().is_safe() {
                return Ok(question(&validation));
            }
            match validation.purpose.clone() {
                _ if validation.is_for_a_client() => validations.confirm(&sid).await?,
                Purpose::Add(user) => {
                    links.add(&sid, validation, &user.ok_or_else(spent)?.user).await?
                }
                Purpose::ResetPassword(_) => {
                    links
                        .reset_password(
                            &sid,
                            validation,
                            request.form::<Form>()?.new_password,
                            true,
                        )
                        .await?;
                }
            }
            Ok(Page::done().ending_the_visit())
        })
        .await
}

fn question(validation: &Validation) -> Page {
    let address = html! { strong { (validation.email.as_str()) } };
    let content = html! {
        form method="post" {
            @match &validation.purpose {
                Purpose::Add(user) => p { "Add " (address) " to " (user.as_ref().map_or("the account that has asked for this link", |it| it.user.as_str())) "?" },
                Purpose::ResetPassword(_) if validation.is_for_a_client() => {
                    p { "Let the app that has asked for this link set a new password for " (address) "?" }
                },
                Purpose::ResetPassword(_) => {
                    p { "Choose a new password for " (address) ". All your devices will be logged out." }
                    input name="new_password" type="password" aria-label="New password" autocomplete="new-password" required;
                },
            }
            p.quiet { "Confirm only if you have just asked for this yourself. Otherwise close this page." }
            button { "Confirm" }
        }
    };
    Page::new("Was that you?", content)
}

/// For users whose client leaves logging in to our own pages.
pub(crate) async fn forgotten(
    links: EmailLinks,
    asker: Address,
    request: Incoming,
) -> Result<Page> {
    #[derive(Deserialize)]
    struct Form {
        email: String,
    }
    Page::or_refusal(async {
        let (validations, title) = (links.validations()?, "Reset your password");
        if request.http().method().is_safe() {
            let form = html! {
                form method="post" {
                    input name="email" type="email" placeholder="Email address" aria-label="Email address" required;
                    button { "Send me a link" }
                }
            };
            return Ok(Page::new(title, form));
        }
        let email = Email::parse(&request.form::<Form>()?.email)?;
        let email = links.emails.as_confirmed(email).await?;
        let purpose = links.purpose_of_reset(&email).await?;
        validations.begin(email, purpose, None, asker).await?;
        Ok(Page::new(title, html! { p { "If an account has that address, a link is on its way there." } }))
    })
    .await
}
