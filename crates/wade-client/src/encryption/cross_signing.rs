//! Uploading cross-signing keys and signatures.

use ruma::api::client::keys::{
    upload_signatures::v3 as upload_signatures, upload_signing_keys::v3 as upload_keys,
};
use serde_json::{Value, json};
use wade_encryption::{Authority, IdentityKeys, NeedsReauthentication, NewSigningKeys};
use wade_http::{Json, Result};
use wade_sso::Action;

use crate::{
    account::{Interactive, Reauthentication},
    oauth::IdentityResets,
    session::Session,
};

pub(crate) async fn upload_keys(
    (keys, stage, resets): (IdentityKeys, Reauthentication, IdentityResets),
    session: Session,
    request: upload_keys::Request,
) -> Result<Interactive<upload_keys::Response>> {
    let new = NewSigningKeys {
        master: request.master_key,
        self_signing: request.self_signing_key,
        user_signing: request.user_signing_key,
    };
    let challenge =
        stage.challenge(&session, Action::ReplaceCrossSigningKeys, request.auth).await?;
    let challenge = challenge.and_then(|it| resets.amend(&session.user_id, it));
    let authority =
        if challenge.is_none() { Authority::Reauthenticated } else { Authority::AccessToken };
    Ok(match (keys.upload_signing_keys(&session.user_id, &new, authority).await?, challenge) {
        (Err(NeedsReauthentication), Some(challenge)) => Interactive::Challenged(challenge),
        _ => Interactive::Done(upload_keys::Response::new()),
    })
}

pub(crate) async fn upload_signatures(
    keys: IdentityKeys,
    session: Session,
    request: upload_signatures::Request,
) -> Result<Json<Value>> {
    let copies = |(user, keys): (_, upload_signatures::SignedKeys)| {
        (user, keys.iter().map(|(name, key)| (name.to_owned(), key.to_owned())).collect())
    };
    let signed = request.signed_keys.into_iter().map(copies).collect();
    Ok(Json(json!({ "failures": keys.upload_signatures(&session.user_id, signed).await? })))
}
