//! Whose each address is.

use ruma::{
    MilliSecondsSinceUnixEpoch, OwnedUserId, UInt, UserId,
    api::error::ErrorCode,
    thirdparty::{Medium, ThirdPartyIdentifier, ThirdPartyIdentifierInit},
};
use wade_http::{MatrixError, Result};
use wade_limits::users;
use wade_store::{Batch, Store};

/// The longest that SMTP carries.
const MAX_BYTES: usize = 254;

/// A well-formed address, in lower case.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Email(pub(crate) lettre::Address);

impl Email {
    pub fn parse(text: &str) -> Result<Self> {
        let text = text.trim().to_lowercase();
        let address = text.parse().ok().filter(|_| text.len() <= MAX_BYTES);
        address.map(Self).ok_or_else(|| MatrixError::invalid_param("That is not an email address"))
    }

    pub fn as_str(&self) -> &str {
        self.0.as_ref()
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

    pub async fn owner(&self, email: &Email) -> Result<Option<OwnedUserId>> {
        let email = email.clone();
        Ok(self.0.read(move |store| store.owner_of_email(email.as_str())).await?)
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
        for address in added.iter().map(|it| it.as_str().to_owned()) {
            if all.contains(&address) {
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
