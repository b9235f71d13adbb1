//! The links that have been mailed, and whether they have been followed. They are kept only in memory.

use std::{sync::Arc, time::Duration};

use ruma::{OwnedServerName, OwnedUserId};
use subtle::ConstantTimeEq;
use wade_accounts::{Expiring, PasswordProof, hash_token, random_word};
use wade_http::Result;
use wade_limits::{Address, RateLimiter, RateLimits, strangers};
use wade_store::{devices::TokenHash, emails::folded};

use crate::{Email, Mailer};

const LIFETIME: Duration = Duration::from_hours(1);

/// An account as it was when a link was sent. A change of its password ends the link, which a thief may have asked for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Holder {
    pub user: OwnedUserId,
    pub password: Option<PasswordProof>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// To whoever asked for it. If that was on our own page, we know who they are.
    Add(Option<Holder>),
    /// Of the account that has the address, if any does and has a password.
    ResetPassword(Option<Holder>),
}

#[derive(Clone)]
pub struct Validation {
    pub email: Email,
    pub purpose: Purpose,
    /// `None` if no client has asked for it, so that the link's own page must finish the work.
    client_secret: Option<TokenHash>,
    token: String,
    is_confirmed: bool,
}

impl Validation {
    pub fn is_for_a_client(&self) -> bool {
        self.client_secret.is_some()
    }
}

/// Cheap to clone.
#[derive(Clone)]
pub struct Validations(Arc<Shared>);

struct Shared {
    mailer: Mailer,
    server_name: OwnedServerName,
    page: String,
    by_sid: Expiring<Validation>,
    /// The session and the last `send_attempt` of each request that a client may repeat.
    attempts: Expiring<(String, u64)>,
    by_asker: RateLimiter<Address>,
    /// Links that reset a password by themselves count apart. They serve the owner, whoever has asked for them.
    by_recipient: RateLimiter<(String, bool)>,
}

impl Validations {
    /// Links lead to the URL `page`.
    pub fn new(mailer: Mailer, server_name: OwnedServerName, page: String) -> Self {
        Self(Arc::new(Shared {
            mailer,
            server_name,
            page,
            by_sid: Expiring::new(LIFETIME),
            attempts: Expiring::new(LIFETIME),
            by_asker: RateLimiter::new(strangers::EMAILS, RateLimits::Enforced),
            by_recipient: RateLimiter::new(strangers::EMAILS_TO_AN_ADDRESS, RateLimits::Enforced),
        }))
    }

    /// Mails a link, and gives the ID of its session. A `client` has a secret, and counts its attempts.
    pub async fn begin(
        &self,
        email: Email,
        purpose: Purpose,
        client: Option<(&str, u64)>,
        asker: Address,
    ) -> Result<String> {
        let Shared { by_sid, attempts, by_asker, by_recipient, .. } = &*self.0;
        let (client_secret, attempt) =
            client.map(|(secret, nth)| (hash_token(secret), nth)).unzip();
        let address = folded(email.as_str());
        let request = format!("{client_secret:?} {purpose:?} {address}");
        let earlier = attempts.update(&request, |it| it.clone());
        let earlier =
            earlier.and_then(|(sid, nth)| Some((by_sid.update(&sid, |it| it.clone())?, sid, nth)));
        let (sid, validation) = match earlier {
            Some((_, sid, nth)) if attempt <= Some(nth) => return Ok(sid),
            Some((validation, sid, _)) => (sid, validation),
            None => (
                random_word(),
                Validation {
                    email,
                    purpose,
                    client_secret,
                    token: random_word(),
                    is_confirmed: false,
                },
            ),
        };
        by_asker.admit(&asker)?;
        let resets = matches!(validation.purpose, Purpose::ResetPassword(_))
            && !validation.is_for_a_client();
        by_recipient.admit(&(address, resets))?;
        by_sid.insert(sid.clone(), validation.clone());
        self.mail(&sid, validation).await?;
        if let Some(attempt) = attempt {
            attempts.insert(request, (sid.clone(), attempt));
        }
        Ok(sid)
    }

    async fn mail(
        &self,
        sid: &str,
        Validation { email, purpose, token, .. }: Validation,
    ) -> Result<()> {
        let Shared { mailer, server_name, page, .. } = &*self.0;
        let text = |wish: &str| {
            format!(
                "Somebody has asked to {wish}.\n\nIf that was you, follow this link within an hour:\n\n\
                 {page}?sid={sid}&token={token}\n\nIf it was not, ignore this email, and nothing will change.\n"
            )
        };
        match purpose {
            Purpose::Add(_) => {
                let text = text(&format!("add this address to an account on {server_name}"));
                mailer.send(email, format!("Confirm your address on {server_name}"), text).await?;
            }
            // Neither the answer nor its time may show whether an account has the address.
            Purpose::ResetPassword(None) => {}
            Purpose::ResetPassword(Some(Holder { user, .. })) => {
                let (shared, sid) = (self.0.clone(), sid.to_owned());
                let subject = format!("Reset your password on {server_name}");
                let text = text(&format!("reset the password of {user}"));
                wade_tasks::spawn(async move {
                    let is_valid = || shared.by_sid.update(&sid, |_| ()).is_some();
                    shared.mailer.send_patiently(email, subject, text, is_valid).await
                });
            }
        }
        Ok(())
    }

    /// The validation that a link names.
    pub fn linked(&self, sid: &str, token: &str) -> Option<Validation> {
        let validation = self.0.by_sid.update(sid, |it| it.clone());
        validation.filter(|it| it.token.as_bytes().ct_eq(token.as_bytes()).into())
    }

    pub fn confirm(&self, sid: &str) {
        self.0.by_sid.update(sid, |it| it.is_confirmed = true);
    }

    /// The validation that a client names, once its link has been followed.
    pub fn confirmed(&self, sid: &str, client_secret: &str) -> Option<Validation> {
        let validation = self.0.by_sid.update(sid, |it| it.clone());
        validation
            .filter(|it| it.is_confirmed && it.client_secret == Some(hash_token(client_secret)))
    }

    /// Says whether it was still unused.
    pub fn spend(&self, sid: &str) -> bool {
        self.0.by_sid.take(sid).is_some()
    }
}
