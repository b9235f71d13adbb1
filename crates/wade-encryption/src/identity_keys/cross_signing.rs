//! Taking in our users' cross-signing keys (Client-Server API, "Cross-signing").

use ruma::{
    UserId,
    encryption::{CrossSigningKey, KeyUsage},
    serde::Raw,
};
use wade_http::{MatrixError, Result};
use wade_store::Batch;

use super::IdentityKeys;
use crate::signed::Signed;

#[derive(Debug)]
pub struct NewSigningKeys {
    pub master: Option<Raw<CrossSigningKey>>,
    pub self_signing: Option<Raw<CrossSigningKey>>,
    pub user_signing: Option<Raw<CrossSigningKey>>,
}

/// How the user has proved who they are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Authority {
    AccessToken,
    Reauthenticated,
}

/// The upload would change an identity that exists, for which an access token is not enough.
#[derive(Debug)]
pub struct NeedsReauthentication;

impl IdentityKeys {
    pub async fn upload_signing_keys(
        &self,
        user: &UserId,
        new: &NewSigningKeys,
        authority: Authority,
    ) -> Result<Result<(), NeedsReauthentication>> {
        let master = parse(user, &new.master, KeyUsage::Master)?;
        let self_signing = parse(user, &new.self_signing, KeyUsage::SelfSigning)?;
        let user_signing = parse(user, &new.user_signing, KeyUsage::UserSigning)?;

        let _lock = self.locks.lock(user).await;
        let mut keys = self.of_local(user).await?;
        let has_identity = keys.master.is_some();
        let mut has_changed = replace(user, &mut keys.master, master);
        if has_changed {
            // The old master key vouched for these, and the new one does not.
            (keys.self_signing, keys.user_signing) = (None, None);
        }
        let master = keys.master.as_ref();
        let master = master.ok_or_else(|| MatrixError::missing_param("There is no master key"))?;
        if self_signing
            .iter()
            .chain(&user_signing)
            .any(|key| key.signatures_by(user, [master]).is_empty())
        {
            let why = "The master key has not signed the other keys";
            return Err(MatrixError::bad_request("M_INVALID_SIGNATURE", why));
        }
        has_changed |= replace(user, &mut keys.self_signing, self_signing);
        has_changed |= replace(user, &mut keys.user_signing, user_signing);
        if has_identity && has_changed && authority != Authority::Reauthenticated {
            return Ok(Err(NeedsReauthentication));
        }
        let mut batch = Batch::default();
        batch.set_cross_signing_keys(user, keys.stored_cross_signing_keys()?);
        batch.change_device_list(user, None);
        self.device_lists.commit(batch).await?;
        Ok(Ok(()))
    }
}

fn parse(
    user: &UserId,
    key: &Option<Raw<CrossSigningKey>>,
    usage: KeyUsage,
) -> Result<Option<Signed>> {
    let Some(key) = key else { return Ok(None) };
    let (claimed, key) =
        (key.deserialize().map_err(MatrixError::bad_json)?, Signed::parse(key.json().get())?);
    let has_one_key = claimed.keys.len() == 1 && key.signing_key().is_some();
    if claimed.user_id != user || !claimed.usage.contains(&usage) || !has_one_key {
        return Err(MatrixError::invalid_param(format!("That is not a `{usage}` key of yours")));
    }
    Ok(Some(key))
}

/// Puts `new`, if there is one, in the place of `held`, and says whether it is another key.
fn replace(user: &UserId, held: &mut Option<Signed>, new: Option<Signed>) -> bool {
    let Some(mut new) = new else { return false };
    let is_another = !held.as_ref().is_some_and(|held| held.is_same_key(&new));
    new.inherit_signatures(user, held.as_ref());
    *held = Some(new);
    is_another
}
