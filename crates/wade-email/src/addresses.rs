//! Whose each address is.

use std::time::Duration;

use ruma::{
    MilliSecondsSinceUnixEpoch, OwnedUserId, UInt, UserId,
    api::error::ErrorCode,
    thirdparty::{Medium, ThirdPartyIdentifier, ThirdPartyIdentifierInit},
};
use serde::{Deserialize, Serialize};
use wade_http::{MatrixError, Result};
use wade_limits::users;
use wade_store::{Batch, Store, emails::folded};

/// The longest that SMTP carries.
const MAX_BYTES: usize = 254;
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(30);

/// A well-formed address, in lower case.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Deserialize, Serialize)]
#[serde(try_from = "String", into = "String")]
pub struct Email(pub(crate) lettre::Address);

impl TryFrom<String> for Email {
    type Error = MatrixError;

    fn try_from(text: String) -> Result<Self> {
        Self::parse(&text)
    }
}

impl From<Email> for String {
    fn from(email: Email) -> Self {
        email.as_str().to_owned()
    }
}

impl Email {
    pub fn parse(text: &str) -> Result<Self> {
        let text = text.trim().to_lowercase();
        let address = text.parse().ok().filter(|_| text.len() <= MAX_BYTES);
        address.map(Self).ok_or_else(|| MatrixError::invalid_param("That is not an email address"))
    }

    pub fn as_str(&self) -> &str {
        self.0.as_ref()
    }

    /// Whether `address` is this one, in any spelling.
    pub fn is(&self, address: &str) -> bool {
        folded(self.as_str()) == folded(address)
    }
}

/// Cheap to clone.
#[derive(Clone)]
pub struct Emails(pub Store);

impl Emails {
    pub async fn of(&self, user: &UserId) -> Result<Vec<ThirdPartyIdentifier>> {
        let user = user.to_owned();
        let describe = |(address, added)| {
            let added_at = MilliSecondsSinceUnixEpoch(UInt::new_saturating(added));
            ThirdPartyIdentifierInit {
                address,
                medium: Medium::Email,
                validated_at: added_at,
                added_at,
            }
            .into()
        };
        Ok(self
            .0
            .read(move |store| store.emails_of(&user))
            .await?
            .into_iter()
            .map(describe)
            .collect())
    }

    /// The account whose mail goes to exactly this spelling.
    pub async fn owner(&self, email: &Email) -> Result<Option<OwnedUserId>> {
        let found = self.find(email).await?;
        Ok(found.filter(|(_, mailbox)| mailbox == email.as_str()).map(|(user, _)| user))
    }

    /// The address as its owner has confirmed it, if it has one. Another spelling may be a stranger's.
    pub async fn as_confirmed(&self, email: Email) -> Result<Email> {
        let found = self.find(&email).await?;
        Ok(found.and_then(|(_, mailbox)| Email::parse(&mailbox).ok()).unwrap_or(email))
    }

    async fn find(&self, email: &Email) -> Result<Option<(OwnedUserId, String)>> {
        let email = email.clone();
        Ok(self.0.read(move |store| store.owner_of_email(email.as_str())).await?)
    }

    /// Case-folds the addresses that an import or an earlier version has stored.
    pub async fn fold_stored(self) {
        let fold = async || -> wade_store::Result<()> {
            for address in self.0.read(Store::unfolded_emails).await? {
                let mut batch = Batch::default();
                batch.fold_email(&address);
                self.0.commit(batch).await?;
            }
            Ok(())
        };
        while let Err(error) = fold().await {
            tracing::warn!("cannot case-fold the stored email addresses yet: {error}");
            tokio::time::sleep(PAUSE_AFTER_FAILURE).await;
        }
    }

    /// Takes away those of a user's addresses that are not `kept`, and gives them the `added` ones.
    pub async fn change(
        &self,
        user: &UserId,
        is_kept: impl Fn(&str) -> bool,
        added: &[Email],
    ) -> Result<()> {
        let (mut batch, mut all) = (Batch::default(), Vec::new());
        for ThirdPartyIdentifier { address, .. } in self.of(user).await? {
            if is_kept(&address) { all.push(address) } else { batch.remove_email(user, &address) }
        }
        for email in added {
            let address = email.as_str().to_owned();
            if all.iter().any(|it| email.is(it)) {
                continue;
            } else if all.len() >= users::EMAIL_ADDRESSES {
                return Err(MatrixError::forbidden("The account has too many addresses"));
            }
            batch.add_email(user, &address, MilliSecondsSinceUnixEpoch::now().get().into());
            all.push(address);
        }
        match self.0.commit(batch).await {
            Err(wade_store::Error::Conflict) => Err(MatrixError::bad_request(
                ErrorCode::ThreepidInUse,
                "Another account has that address",
            )),
            outcome => Ok(outcome.map(drop)?),
        }
    }
}
