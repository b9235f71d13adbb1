//! Bodies that clients send and Synapse takes, put in the form that ruma's types demand.

use serde::Serialize;
use serde_json::{
    json,
    value::{RawValue, to_raw_value},
};
use wade_http::Fields;

/// Synapse's.
const TYPING_TIMEOUT_MS: u32 = 30_000;

pub(crate) fn typing(body: &mut Fields) {
    body.entry("timeout".to_owned()).or_insert_with(|| raw(&TYPING_TIMEOUT_MS));
}

pub(crate) fn visibility(body: &mut Fields) {
    body.entry("visibility".to_owned()).or_insert_with(|| raw(&"public"));
}

/// Go writes an empty map as `null`.
pub(crate) fn without_nulls(body: &mut Fields) {
    body.retain(|_, value| value.get() != "null");
}

/// An empty `auth` is no attempt, and the deprecated `user` stands for an identifier.
pub(crate) fn auth(body: &mut Fields) {
    let auth = body.get("auth").and_then(|auth| serde_json::from_str::<Fields>(auth.get()).ok());
    let Some(mut auth) = auth else { return };
    if auth.is_empty() {
        body.remove("auth");
    } else if let Some(Ok(user)) = auth.get("user").map(|it| serde_json::from_str(it.get())) {
        let identifier = json!({ "type": "m.id.user", "user": String::as_str(&user) });
        auth.entry("identifier".to_owned()).or_insert_with(|| raw(&identifier));
        body.insert("auth".to_owned(), raw(&auth));
    }
}

fn raw(value: &impl Serialize) -> Box<RawValue> {
    to_raw_value(value).expect("it is JSON")
}
