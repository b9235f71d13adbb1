//! This crate's parser, for the fuzzer.

use ruma::{
    CanonicalJsonObject, MilliSecondsSinceUnixEpoch as Timestamp, owned_server_name, room_id,
};
use serde_json::value::{RawValue, to_raw_value};
use wade_graph::Identity;

use super::{document::Document, held::HeldKeys, testimony::Account};

/// Reads `input` as a key document, which is first signed with the key whose seed is all zeros.
pub fn parse(input: &[u8]) {
    let Ok(json) = serde_json::from_slice::<&RawValue>(input) else { return };
    Document::check(json, Timestamp::now());
    let Ok(mut object) = serde_json::from_str::<CanonicalJsonObject>(json.get()) else { return };
    Identity::from_seed(owned_server_name!("peer"), "1".into(), &[0; 32]).sign_json(&mut object);
    let signed = to_raw_value(&object).ok();
    let Some(document) = signed.and_then(|json| Document::check(&json, Timestamp::now())) else {
        return;
    };

    let mut held = HeldKeys::default();
    let account = Account { witness: owned_server_name!("witness"), keys: document.keys.clone() };
    held.hear(room_id!("!room:witness"), vec![account]);
    held.learn_from_owner(document);
    // If this failed, the server would not start again.
    let saved = serde_json::to_string(&held).expect("it can be saved");
    serde_json::from_str::<HeldKeys>(&saved).expect("it can be loaded");
}
