//! A user's email addresses, and resetting a password by one (Client-Server API, "Adding Account
//! Administrative Contact Information"). We have no phone numbers, and know no identity servers.

use ruma::{
    UserId,
    api::{
        client::{
            account::{add_3pid::v3 as add, delete_3pid::v3 as delete, get_3pids::v3 as list},
            uiaa::{AuthData, AuthType},
        },
        error::ErrorCode,
    },
};
use serde::Deserialize;
use serde_json::{Value, json};
use wade_accounts::Logout;
use wade_email::{Email, Emails, Holder, Purpose, Validation, Validations};
use wade_http::{Incoming, Json, MatrixError, Result};
use wade_limits::Address;
use wade_sso::Action;
use wade_store::emails::folded;

use super::{Entrance, Interactive, Reauthentication, interactive::challenge};
use crate::{session::Session, suspension};

/// What follows from a link in an email. Cheap to clone.
#[derive(Clone)]
pub(crate) struct EmailLinks {
    pub emails: Emails,
    pub entrance: Entrance,
    /// `None` if no email is sent.
    pub validations: Option<Validations>,
}

impl EmailLinks {
    pub(crate) fn validations(&self) -> Result<&Validations> {
        self.validations.as_ref().ok_or_else(|| unsupported("This server sends no email"))
    }

    pub(super) async fn purpose_of_reset(&self, email: &Email) -> Result<Purpose> {
        self.entrance.passwords.require()?;
        let Some(owner) = self.emails.owner(email).await? else {
            return Ok(Purpose::ResetPassword(None));
        };
        // A first password would lead past the account's provider.
        Ok(Purpose::ResetPassword(
            Some(self.holder(&owner).await?).filter(|it| it.password.is_some()),
        ))
    }

    pub(crate) async fn holder(&self, user: &UserId) -> Result<Holder> {
        Ok(Holder {
            user: user.to_owned(),
            password: self.entrance.accounts.current_password(user).await?.map(|it| it.digest()),
        })
    }

    pub(super) async fn add(&self, sid: &str, validation: Validation, user: &UserId) -> Result<()> {
        self.entrance.accounts.require_active(user).await?;
        if self.entrance.accounts.is_suspended(user).await? {
            return Err(suspension::refusal());
        }
        let fitting = [Purpose::Add(None), Purpose::Add(Some(self.holder(user).await?))];
        if !fitting.contains(&validation.purpose) || !self.validations()?.spend(sid).await? {
            return Err(spent());
        }
        self.emails.change(user, |_| true, &[validation.email]).await
    }

    pub(super) async fn reset_password(
        &self,
        sid: &str,
        validation: Validation,
        password: String,
        logs_out: bool,
    ) -> Result<()> {
        let Entrance { accounts, sessions, .. } = &self.entrance;
        // The address may have left the account since the link was sent.
        let user = match self.purpose_of_reset(&validation.email).await? {
            purpose if purpose != validation.purpose => return Err(spent()),
            Purpose::ResetPassword(Some(holder)) => holder.user,
            _ => return Err(spent()),
        };
        accounts.require_active(&user).await?;
        let change = accounts.password_change(&user, password).await?;
        self.validations()?.spend(sid).await?.then_some(()).ok_or_else(spent)?;
        sessions.end_with(change, &user, logs_out.then_some(Logout::All)).await?;
        tracing::info!(%user, "a password was reset by email");
        Ok(())
    }

    /// For a client that is not logged in.
    pub(super) async fn reset_if_confirmed<T>(
        &self,
        auth: Option<AuthData>,
        password: String,
        logs_out: bool,
        done: T,
    ) -> Result<Interactive<T>> {
        if let Some(AuthData::EmailIdentity(auth)) = &auth
            && let (sid, secret) =
                (auth.thirdparty_id_creds.sid.as_str(), &auth.thirdparty_id_creds.client_secret)
            && let Some(validation) = self.validations()?.confirmed(sid, secret.as_str()).await?
        {
            self.reset_password(sid, validation, password, logs_out).await?;
            return Ok(Interactive::Done(done));
        }
        Ok(Interactive::Challenged(challenge(AuthType::EmailIdentity, auth.as_ref())))
    }
}

pub(super) fn spent() -> MatrixError {
    MatrixError::forbidden("That link is wrong, used or expired. Ask for a new one")
}

fn unsupported(why: &str) -> MatrixError {
    MatrixError::bad_request("M_THREEPID_MEDIUM_NOT_SUPPORTED", why)
}

/// It never says whether an account has the address.
pub(crate) async fn request_token(
    links: EmailLinks,
    asker: Address,
    request: Incoming,
) -> Result<Json<Value>> {
    #[derive(Deserialize)]
    struct Body {
        client_secret: String,
        email: String,
        send_attempt: u64,
    }
    let (validations, path) = (links.validations()?, request.http().uri().path());
    if request.path_args()[0] != "email" {
        return Err(unsupported("This server does not use phone numbers"));
    } else if path.contains("/register/") {
        return Err(unsupported("Add your address once you have an account"));
    }
    let Body { client_secret, email, send_attempt } = request.json()?;
    let email = Email::parse(&email)?;
    let (purpose, email) = if path.contains("/password/") {
        let email = links.emails.as_confirmed(email).await?;
        (links.purpose_of_reset(&email).await?, email)
    } else {
        (Purpose::Add(None), email)
    };
    let sid =
        validations.begin(email, purpose, Some((&client_secret, send_attempt)), asker).await?;
    Ok(Json(json!({ "sid": sid })))
}

/// ruma would leave an empty list out, which Element shows as an error.
pub(crate) async fn list(
    links: EmailLinks,
    session: Session,
    _: list::Request,
) -> Result<Json<Value>> {
    Ok(Json(json!({ "threepids": links.emails.of(&session.user_id).await? })))
}

pub(crate) async fn add(
    (links, stage): (EmailLinks, Reauthentication),
    session: Session,
    add::Request { auth, client_secret, sid, .. }: add::Request,
) -> Result<Interactive<add::Response>> {
    let validation = links.validations()?.confirmed(sid.as_str(), client_secret.as_str()).await?;
    let validation = validation.ok_or_else(|| {
        MatrixError::bad_request(
            ErrorCode::ThreepidAuthFailed,
            "Follow the link in the email first",
        )
    })?;
    let add = async {
        links.add(sid.as_str(), validation, &session.user_id).await.map(|()| add::Response::new())
    };
    stage.guard(&session, Action::AddEmail, auth, add).await
}

pub(crate) async fn delete(
    links: EmailLinks,
    session: Session,
    request: delete::Request,
) -> Result<Json<Value>> {
    let address = folded(request.address.trim());
    links.emails.change(&session.user_id, |it| folded(it) != address, &[]).await?;
    Ok(Json(json!({ "id_server_unbind_result": "no-support" })))
}
