//! A device key or cross-signing key: a JSON object that users and their devices sign.

use std::{collections::BTreeSet, sync::Arc};

use ruma::{
    CanonicalJsonObject, CanonicalJsonValue as Json, UserId,
    serde::{Base64, base64::Standard},
};
use serde::{Serialize, Serializer};
use serde_json::value::{RawValue, to_raw_value};
use wade_graph::VerifyKey;
use wade_http::{MatrixError, Result};
use wade_limits::encryption as limits;

use crate::checks;

/// It is kept whole, since signatures cover the fields that we do not know too, and as canonical
/// text, since a tree can take 200 times as much. Cheap to clone.
#[derive(Clone, Debug)]
pub(crate) struct Signed(Arc<RawValue>);

impl Signed {
    pub(crate) fn parse(json: &str) -> Result<Self> {
        Ok(Self::of(&parse_tree(json)?))
    }

    /// A device's key, with its display name.
    pub(crate) fn parse_named(json: &str, name: Option<String>) -> Result<Self> {
        let mut tree = parse_tree(json)?;
        set_display_name(&mut tree, name);
        Ok(Self::of(&tree))
    }

    /// `None` if it is malformed, too large, or another user's.
    pub(crate) fn parse_key_of(user: &UserId, json: &str) -> Option<Self> {
        let json = Some(json).filter(|json| json.len() <= limits::IDENTITY_KEY_BYTES)?;
        let tree = parse_tree(json).ok()?;
        (tree.get("user_id")?.as_str()? == user.as_str()).then(|| Self::of(&tree))
    }

    pub(crate) fn parse_if_any(json: Option<&str>) -> Result<Option<Self>> {
        json.map(Self::parse).transpose()
    }

    pub(crate) fn json(&self) -> &str {
        self.0.get()
    }

    /// The JSON that is stored, unless it is too large.
    pub(crate) fn stored(&self) -> Result<String> {
        let mut key = self.clone();
        key.set_display_name(None);
        checks::size("A key with its signatures", key.json(), limits::IDENTITY_KEY_BYTES)?;
        Ok(key.json().to_owned())
    }

    /// The Ed25519 key among its `keys`: its ID, and the key in Base64.
    pub(crate) fn signing_key(&self) -> Option<(String, String)> {
        let tree = self.tree();
        let keys = tree.get("keys")?.as_object()?;
        let (id, key) = keys.iter().find(|(id, _)| id.starts_with("ed25519:"))?;
        Some((id.clone(), key.as_str()?.to_owned()))
    }

    /// Whether the two differ in nothing that a signature covers.
    pub(crate) fn is_same_key(&self, other: &Self) -> bool {
        self.signed_part() == other.signed_part()
    }

    /// The signatures on this object that `user` has made with any of `keys`, and that are right:
    /// the ID of the key, and the signature (Appendices, "Checking for a Signature").
    pub(crate) fn signatures_by<'k>(
        &self,
        user: &UserId,
        keys: impl IntoIterator<Item = &'k Self>,
    ) -> Vec<(String, String)> {
        let decode = |text: &str| Base64::<Standard>::parse(text).ok().map(Base64::into_inner);
        let (signatures, signed_part) = (self.signatures_of(user), self.signed_part());
        let signature_by = |key: &Self| {
            let (key_id, public) = key.signing_key()?;
            let signature = signatures.get(&key_id)?.as_str()?;
            let public = VerifyKey::from_bytes(&decode(&public)?)?;
            let is_right = public.verifies(signed_part.json().as_bytes(), &decode(signature)?);
            is_right.then(|| (key_id, signature.to_owned()))
        };
        keys.into_iter().filter_map(signature_by).collect()
    }

    pub(crate) fn add_signature(&mut self, user: &UserId, key_id: &str, signature: &str) {
        self.edit(|tree| {
            let signatures = object_in(object_in(tree, "signatures"), user.as_str());
            signatures.insert(key_id.to_owned(), signature.into());
        });
    }

    /// Drops the signatures by `user` with any key but this one and those of `devices`.
    pub(crate) fn keep_signatures_of(&mut self, user: &UserId, devices: &[&Self]) {
        let keys = devices.iter().copied().chain([&*self]).filter_map(Self::signing_key);
        let known = BTreeSet::from_iter(keys.map(|(id, _)| id));
        self.edit(|tree| {
            object_in(object_in(tree, "signatures"), user.as_str())
                .retain(|id, _| known.contains(id));
        });
    }

    /// If `earlier` is the same key, takes over the signatures that `user` has put on it. Clients
    /// upload a key again without those that their other devices have added.
    pub(crate) fn inherit_signatures(&mut self, user: &UserId, earlier: Option<&Self>) {
        let Some(earlier) = earlier.filter(|earlier| self.is_same_key(earlier)) else { return };
        self.edit(|tree| {
            for (key_id, signature) in earlier.signatures_of(user) {
                let signatures = object_in(object_in(tree, "signatures"), user.as_str());
                signatures.entry(key_id).or_insert(signature);
            }
        });
    }

    /// Replaces `unsigned`, which is the server's to fill.
    pub(crate) fn set_display_name(&mut self, name: Option<String>) {
        self.edit(|tree| set_display_name(tree, name));
    }

    fn signatures_of(&self, user: &UserId) -> CanonicalJsonObject {
        std::mem::take(object_in(object_in(&mut self.tree(), "signatures"), user.as_str()))
    }

    fn signed_part(&self) -> Self {
        let mut part = self.clone();
        part.edit(|tree| tree.retain(|field, _| field != "signatures" && field != "unsigned"));
        part
    }

    fn of(tree: &CanonicalJsonObject) -> Self {
        Self(to_raw_value(tree).expect("a tree is JSON").into())
    }

    fn tree(&self) -> CanonicalJsonObject {
        serde_json::from_str(self.json()).expect("it was written from a tree")
    }

    fn edit(&mut self, change: impl FnOnce(&mut CanonicalJsonObject)) {
        let mut tree = self.tree();
        change(&mut tree);
        *self = Self::of(&tree);
    }
}

impl PartialEq for Signed {
    fn eq(&self, other: &Self) -> bool {
        self.json() == other.json()
    }
}

impl Serialize for Signed {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.serialize(serializer)
    }
}

fn parse_tree(json: &str) -> Result<CanonicalJsonObject> {
    serde_json::from_value(checks::shallow(json)?).map_err(MatrixError::bad_json)
}

fn set_display_name(tree: &mut CanonicalJsonObject, name: Option<String>) {
    tree.remove("unsigned");
    if let Some(name) = name {
        object_in(tree, "unsigned").insert("device_display_name".to_owned(), name.into());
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
