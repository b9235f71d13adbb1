//! A device key or cross-signing key: a JSON object that users and their devices sign.

use ruma::{
    CanonicalJsonObject, CanonicalJsonValue as Json, UserId,
    serde::{Base64, base64::Standard},
};
use serde::Serialize;
use wade_graph::VerifyKey;
use wade_http::{MatrixError, Result};
use wade_limits::encryption as limits;

use crate::checks;

/// It is kept whole, since signatures cover the fields that we do not know too.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub(crate) struct Signed(CanonicalJsonObject);

impl Signed {
    pub(crate) fn parse(json: &str) -> Result<Self> {
        serde_json::from_value(checks::shallow(json)?).map(Self).map_err(MatrixError::bad_json)
    }

    pub(crate) fn parse_if_any(json: Option<&str>) -> Result<Option<Self>> {
        json.map(Self::parse).transpose()
    }

    pub(crate) fn json(&self) -> String {
        serde_json::to_string(self).expect("it was parsed from JSON")
    }

    /// The JSON that is stored, unless it is too large.
    pub(crate) fn stored(&self) -> Result<String> {
        let mut key = self.clone();
        key.set_display_name(None);
        let json = key.json();
        checks::size("A key with its signatures", &json, limits::IDENTITY_KEY_BYTES)?;
        Ok(json)
    }

    pub(crate) fn text(&self, field: &str) -> Option<&str> {
        self.0.get(field)?.as_str()
    }

    /// The Ed25519 key among its `keys`: its ID, and the key in Base64.
    pub(crate) fn signing_key(&self) -> Option<(&str, &str)> {
        let keys = self.0.get("keys")?.as_object()?;
        let (id, key) = keys.iter().find(|(id, _)| id.starts_with("ed25519:"))?;
        Some((id, key.as_str()?))
    }

    /// Whether the two differ in nothing that a signature covers.
    pub(crate) fn is_same_key(&self, other: &Self) -> bool {
        self.signed_part() == other.signed_part()
    }

    /// The signature on this object that `user` has made with `key`, if it is there and right:
    /// the ID of the key, and the signature (Appendices, "Checking for a Signature").
    pub(crate) fn signature_by<'s>(
        &'s self,
        user: &UserId,
        key: &'s Self,
    ) -> Option<(&'s str, &'s str)> {
        let decode = |text| Base64::<Standard>::parse(text).ok().map(Base64::into_inner);
        let (key_id, public) = key.signing_key()?;
        let signature = self.signatures_of(user)?.get(key_id)?.as_str()?;
        let public = VerifyKey::from_bytes(&decode(public)?)?;
        let is_right = public.verifies(self.signed_part().as_bytes(), &decode(signature)?);
        is_right.then_some((key_id, signature))
    }

    pub(crate) fn add_signature(&mut self, user: &UserId, key_id: &str, signature: &str) {
        let signatures = object_in(object_in(&mut self.0, "signatures"), user.as_str());
        signatures.insert(key_id.to_owned(), signature.into());
    }

    /// If `earlier` is the same key, takes over the signatures that `user` has put on it. Clients
    /// upload a key again without those that their other devices have added.
    pub(crate) fn inherit_signatures(&mut self, user: &UserId, earlier: Option<&Self>) {
        let earlier = earlier.filter(|earlier| self.is_same_key(earlier));
        for (key_id, signature) in
            earlier.and_then(|it| it.signatures_of(user)).into_iter().flatten()
        {
            let signatures = object_in(object_in(&mut self.0, "signatures"), user.as_str());
            signatures.entry(key_id.clone()).or_insert_with(|| signature.clone());
        }
    }

    /// Replaces `unsigned`, which is the server's to fill.
    pub(crate) fn set_display_name(&mut self, name: Option<String>) {
        self.0.remove("unsigned");
        if let Some(name) = name {
            object_in(&mut self.0, "unsigned")
                .insert("device_display_name".to_owned(), name.into());
        }
    }

    fn signatures_of(&self, user: &UserId) -> Option<&CanonicalJsonObject> {
        self.0.get("signatures")?.as_object()?.get(user.as_str())?.as_object()
    }

    fn signed_part(&self) -> String {
        let mut part = self.clone();
        part.0.retain(|field, _| field != "signatures" && field != "unsigned");
        part.json()
    }
}

/// The object in `field`, which replaces anything else that is there.
fn object_in<'o>(parent: &'o mut CanonicalJsonObject, field: &str) -> &'o mut CanonicalJsonObject {
    let value = parent.entry(field.to_owned()).or_insert(Json::Null);
    if !value.is_object() {
        *value = Json::Object(CanonicalJsonObject::new());
    }
    value.as_object_mut().expect("it was just made an object")
}
