//! Well-formed events that Synapse cannot store.
//!
//! It then fails on whatever descends from them too. So a server that built on one would cut every
//! Synapse off from the room (ruling 2). None of this is a verdict, since copies of one event differ
//! in size and content: the copy is dropped, and another may do.

use std::collections::HashSet;

use ruma::CanonicalJsonValue::{self, Array, Bool, Integer, Null, Object as Map, String as Text};

use super::receipt::{MAX_PDU_BYTES, members_of};
use crate::{
    Malformed, Pdu, RoomVersion,
    canonical::{self, Object},
    escaping::unescape,
};

/// Synapse measures an event with `,"unsigned":{}` added.
const ADDED: usize = 14;
/// If the event replaces another in the state, `replaces_state` is in there.
const ADDED_TO_A_REPLACEMENT: usize = 77;
/// What our own events leave free, for that and for another server's signature.
const MARGIN: usize = 512;

const LABELS: &str = "org.matrix.labels";

/// For an event that a peer has sent.
pub(super) fn check(version: RoomVersion, pdu: &Pdu) -> Result<(), Malformed> {
    if is_too_large(pdu, ADDED) {
        return Err(Malformed::TooLarge);
    }
    let object = members_of(pdu.json())?;
    let redacts = || match version.rules().redaction.content_field_redacts {
        true => pdu.content_field("redacts"),
        false => canonical::tree(object.get("redacts")?),
    };
    let parents = pdu.prev_events();
    let flaw = if (0..parents.len()).any(|n| parents[..n].contains(&parents[n])) {
        "it names a parent twice"
    } else if !object.object("hashes").is_some_and(|hashes| has_only_strings(&hashes)) {
        "its `hashes` must be strings"
    } else if pdu.type_name() == "m.room.redaction" && matches!(redacts(), Some(Array(_) | Map(_)))
    {
        "its `redacts` must be an event ID"
    } else if !pdu.content_field(LABELS).is_none_or(|labels| can_be_rows(&labels)) {
        "its labels must be a list of different strings"
    } else {
        return Ok(());
    };
    Err(Malformed::because(flaw))
}

/// Whether Synapse can store it only if it is the first in its slot, which we cannot tell yet.
pub(super) fn is_too_large_to_replace_state(pdu: &Pdu) -> bool {
    pdu.state_key().is_some() && is_too_large(pdu, ADDED_TO_A_REPLACEMENT)
}

/// For an event that we have signed. Here nothing is lost by refusing more than we must.
pub(crate) fn check_our_own(version: RoomVersion, pdu: &Pdu) -> Result<(), Malformed> {
    let is_label = |label: &CanonicalJsonValue| label.as_str().is_some_and(|it| !it.contains('\0'));
    let are_labels = |labels| matches!(labels, Array(labels) if labels.iter().all(is_label));
    if is_too_large(pdu, MARGIN) {
        return Err(Malformed::TooLarge);
    } else if !pdu.content_field(LABELS).is_none_or(are_labels) {
        return Err(Malformed::because("its labels must be a list of different strings"));
    }
    check(version, pdu)
}

/// `event` without what in its `signatures` is no signature, if there is any such thing. The ID
/// does not cover those, so anybody who passes an event on can add them.
pub(super) fn without_false_signatures(event: &Object) -> Option<String> {
    let signatures = event.object("signatures")?;
    let is_sound = |value| Object::parse(value).is_some_and(|keys| has_only_strings(&keys));
    if signatures.members().all(|server| is_sound(server.value)) {
        return None;
    }
    let kept = signatures.members().filter_map(|server| {
        let keys = Object::parse(server.value)?;
        let keys = keys.rewritten(|key| key.value.starts_with('"').then_some(key.text));
        Some([server.text.strip_suffix(server.value)?, &keys].concat())
    });
    let kept = format!(r#""signatures":{{{}}}"#, Vec::from_iter(kept).join(","));
    Some(event.rewritten(|it| Some(if it.key == "signatures" { &kept } else { it.text })))
}

fn is_too_large(pdu: &Pdu, added: usize) -> bool {
    pdu.size() + added > MAX_PDU_BYTES && unescape(pdu.json().get()).len() + added > MAX_PDU_BYTES
}

fn has_only_strings(object: &Object) -> bool {
    object.members().all(|member| member.value.starts_with('"'))
}

/// Synapse makes a row of each item that Python finds in the labels, and no two may be the same.
fn can_be_rows(labels: &CanonicalJsonValue) -> bool {
    let mut rows = HashSet::new();
    match labels {
        Null | Bool(false) | Map(_) => true,
        Bool(true) => false,
        Integer(number) => i64::from(*number) == 0,
        Text(text) => text.chars().all(|letter| rows.insert(letter.to_string())),
        Array(items) => items.iter().all(|item| match item {
            Text(text) => rows.insert(text.clone()),
            Integer(number) => rows.insert(number.to_string()),
            Bool(flag) => rows.insert(u8::from(*flag).to_string()),
            Null | Array(_) | Map(_) => false,
        }),
    }
}
