//! The links that have been mailed, and whether they have been followed. The database has only the hash of
//! each token, so a copy of it resets nobody's password.

use std::{sync::Arc, time::Duration};

use ruma::{MilliSecondsSinceUnixEpoch, OwnedServerName, OwnedUserId};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::{sync::Mutex, time::sleep};
use wade_accounts::{hash_token, random_word};
use wade_http::{MatrixError, Result};
use wade_limits::{Address, RateLimiter, RateLimits, strangers};
use wade_store::{Batch, Store, email_links::EmailLink, emails::folded};

use crate::{Email, Mailer};

const LIFETIME: Duration = Duration::from_hours(1);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(30);

/// An account as it was when a link was sent. A change of its password ends the link, which a thief may have asked for.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize, Serialize)]
pub struct Holder {
    pub user: OwnedUserId,
    /// The [digest](wade_accounts::PasswordProof::digest) of its password.
    pub password: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize, Serialize)]
pub enum Purpose {
    /// To whoever asked for it. If that was on our own page, we know who they are.
    Add(Option<Holder>),
    /// Of the account that has the address, if any does and has a password.
    ResetPassword(Option<Holder>),
}

/// It is stored as JSON.
#[derive(Clone, Deserialize, Serialize)]
pub struct Validation {
    pub email: Email,
    pub purpose: Purpose,
    /// `None` if no client has asked for it, so that the link's own page must finish the work.
    client_secret: Option<[u8; 32]>,
}

impl Validation {
    fn of(link: &EmailLink) -> Result<Self> {
        serde_json::from_str(&link.validation).map_err(MatrixError::internal)
    }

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
    store: Store,
    /// Held while a link is spent, so that only one request can do that.
    spending: Mutex<()>,
    by_asker: RateLimiter<Address>,
    /// Links that reset a password by themselves count apart. They serve the owner, whoever has asked for them.
    by_recipient: RateLimiter<(String, bool)>,
}

impl Validations {
    /// Links lead to the URL `page`.
    pub fn start(store: Store, mailer: Mailer, server_name: OwnedServerName, page: String) -> Self {
        let validations = Self(Arc::new(Shared {
            mailer,
            server_name,
            page,
            store,
            spending: Mutex::default(),
            by_asker: RateLimiter::new(strangers::EMAILS, RateLimits::Enforced),
            by_recipient: RateLimiter::new(strangers::EMAILS_TO_AN_ADDRESS, RateLimits::Enforced),
        }));
        let this = validations.clone();
        wade_tasks::spawn_worker("mailing links", async move {
            while let Err(error) = this.mail_unsent().await {
                tracing::warn!("cannot send the emails from before the restart yet: {error}");
                sleep(PAUSE_AFTER_FAILURE).await;
            }
        });
        validations
    }

    /// Mails a link, and gives the ID of its session. A `client` has a secret, and counts its attempts.
    pub async fn begin(
        &self,
        email: Email,
        purpose: Purpose,
        client: Option<(&str, u64)>,
        asker: Address,
    ) -> Result<String> {
        let Shared { store, mailer, server_name, by_asker, by_recipient, .. } = &*self.0;
        let (client_secret, attempt) =
            client.map(|(secret, nth)| (hash_token(secret).0, nth)).unzip();
        let address = folded(email.as_str());
        let request = hash_token(&json!([client_secret, purpose, address]).to_string());
        let (sid, is_confirmed, validation) = match store
            .read(move |store| store.last_email_link_for(request, now()))
            .await?
        {
            Some(earlier) if attempt <= earlier.attempt => return Ok(earlier.sid),
            Some(earlier) => (earlier.sid.clone(), earlier.is_confirmed, Validation::of(&earlier)?),
            None => (random_word(), false, Validation { email, purpose, client_secret }),
        };
        by_asker.admit(&asker)?;
        let resets = matches!(validation.purpose, Purpose::ResetPassword(_));
        by_recipient.admit(&(address, resets && !validation.is_for_a_client()))?;
        let token = random_word();
        let link = EmailLink {
            token: hash_token(&token),
            sid: sid.clone(),
            request,
            attempt,
            validation: json!(validation).to_string(),
            is_confirmed,
            is_unsent: matches!(validation.purpose, Purpose::ResetPassword(Some(_))),
            expires: now() + LIFETIME.as_millis() as u64,
        };
        if !resets {
            let wish = format!("add this address to an account on {server_name}");
            let subject = format!("Confirm your address on {server_name}");
            mailer.send(validation.email.clone(), subject, self.text(&wish, &sid, &token)).await?;
        }
        self.save(|batch| batch.add_email_link(link, now())).await?;
        self.mail_reset(sid.clone(), token, validation);
        Ok(sid)
    }

    /// Their tokens ended with the process, so each gets a new one.
    async fn mail_unsent(&self) -> Result<()> {
        for link in self.0.store.read(|store| store.unsent_email_links(now())).await? {
            let (sid, token, validation) =
                (link.sid.clone(), random_word(), Validation::of(&link)?);
            let replace = |batch: &mut Batch| {
                batch.note_email_link_as_sent(link.token);
                batch.add_email_link(EmailLink { token: hash_token(&token), ..link }, now());
            };
            self.save(replace).await?;
            self.mail_reset(sid, token, validation);
        }
        Ok(())
    }

    /// Mails a link that resets an account's password, if this is one. It does so in the background, since
    /// neither the answer nor its time may show whether an account has the address.
    fn mail_reset(&self, sid: String, token: String, validation: Validation) {
        let Purpose::ResetPassword(Some(Holder { user, .. })) = validation.purpose else { return };
        let subject = format!("Reset your password on {}", self.0.server_name);
        let text = self.text(&format!("reset the password of {user}"), &sid, &token);
        let this = self.clone();
        wade_tasks::spawn(async move {
            let is_valid = || async { !matches!(this.linked(&sid, &token).await, Ok(None)) };
            this.0.mailer.send_patiently(validation.email, subject, text, is_valid).await?;
            // If this fails, a restart within the hour only sends a second email.
            this.save(|batch| batch.note_email_link_as_sent(hash_token(&token))).await
        });
    }

    fn text(&self, wish: &str, sid: &str, token: &str) -> String {
        let page = &self.0.page;
        format!(
            "Somebody has asked to {wish}.\n\nIf that was you, follow this link within an hour:\n\n\
             {page}?sid={sid}&token={token}\n\nIf it was not, ignore this email, and nothing will change.\n"
        )
    }

    /// The validation that a link names.
    pub async fn linked(&self, sid: &str, token: &str) -> Result<Option<Validation>> {
        self.find(sid, |link| link.token == hash_token(token)).await
    }

    pub async fn confirm(&self, sid: &str) -> Result<()> {
        self.save(|batch| batch.confirm_email_links(sid)).await
    }

    /// The validation that a client names, once its link has been followed.
    pub async fn confirmed(&self, sid: &str, client_secret: &str) -> Result<Option<Validation>> {
        let validation = self.find(sid, |link| link.is_confirmed).await?;
        Ok(validation.filter(|it| it.client_secret == Some(hash_token(client_secret).0)))
    }

    /// Says whether it was still unused.
    pub async fn spend(&self, sid: &str) -> Result<bool> {
        let _spending = self.0.spending.lock().await;
        if self.find(sid, |_| true).await?.is_none() {
            return Ok(false);
        }
        self.save(|batch| batch.remove_email_links(sid)).await.map(|()| true)
    }

    async fn find(
        &self,
        sid: &str,
        fits: impl Fn(&EmailLink) -> bool,
    ) -> Result<Option<Validation>> {
        let sid = sid.to_owned();
        let links = self.0.store.read(move |store| store.email_links_of(&sid, now())).await?;
        links.iter().find(|link| fits(link)).map(Validation::of).transpose()
    }

    async fn save(&self, change: impl FnOnce(&mut Batch)) -> Result<()> {
        let mut batch = Batch::default();
        change(&mut batch);
        Ok(self.0.store.commit(batch).await.map(drop)?)
    }
}

fn now() -> u64 {
    MilliSecondsSinceUnixEpoch::now().get().into()
}
