//! Well-formed events that Synapse cannot store.
//!
//! It then fails on whatever descends from them too. So a server that built on one would cut every
//! Synapse off from the room (ruling 2). None of this is a verdict, since copies of one event differ
//! in size and content: the copy is dropped, and another may do.

use std::collections::HashSet;

use ruma::CanonicalJsonValue::{self, Array, Bool, Integer, Null, Object as Map, String as Text};

use super::receipt::{MAX_PDU_BYTES, members_of};
use crate::{
    Malformed, Membership, Pdu, RoomVersion,
    canonical::{self, Object},
    escaping::unescape,
};

/// Synapse measures an event with `,"unsigned":{}` added.
const ADDED: usize = 14;
/// If the event replaces another in the state, `replaces_state` is in there.
const ADDED_TO_A_REPLACEMENT: usize = 77;
/// What our own events leave free, for that and for another server's signature.
const MARGIN: usize = 512;

/// A row of a PostgreSQL index has at most 2,704 bytes, and this leaves room for a room's ID in it.
const MAX_INDEXED_BYTES: usize = 2400;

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
        "its labels must be a list of different strings, each short and without a NUL"
    } else if !can_be_indexed(&[pdu.type_name(), pdu.state_key().unwrap_or_default()]) {
        "its type and state key must have no NUL"
    } else if matches!(redacts(), Some(Text(id)) if !can_be_indexed(&[&id])) {
        "its `redacts` must be an event ID"
    } else if !has_storable_relation(pdu) {
        "its relation is too long, or has a NUL"
    } else {
        return Ok(());
    };
    Err(Malformed::because(flaw))
}

/// Whether Synapse can store it only if it is the first in its slot, which we cannot tell yet.
pub(super) fn is_too_large_to_replace_state(pdu: &Pdu) -> bool {
    pdu.state_key().is_some() && is_too_large(pdu, ADDED_TO_A_REPLACEMENT)
}

/// For an event that we have signed. State takes no more margin than it needs, since an upgrade copies
/// what others have signed.
pub(crate) fn check_our_own(version: RoomVersion, pdu: &Pdu) -> Result<(), Malformed> {
    let is_label = |label: &CanonicalJsonValue| label.as_str().is_some();
    let are_labels = |labels| matches!(labels, Array(labels) if labels.iter().all(is_label));
    let may_be_countersigned =
        matches!(pdu.membership(), Some(Membership::Invite | Membership::Join));
    let is_final_state = pdu.state_key().is_some() && !may_be_countersigned;
    if is_too_large(pdu, if is_final_state { ADDED_TO_A_REPLACEMENT } else { MARGIN }) {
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

/// Whether PostgreSQL takes `columns` as text, and in one row of an index.
fn can_be_indexed(columns: &[&str]) -> bool {
    columns.iter().map(|text| text.len()).sum::<usize>() <= MAX_INDEXED_BYTES
        && !columns.iter().any(|text| text.contains('\0'))
}

/// Synapse indexes a relation that has a type and a parent, with its key if it is an annotation.
fn has_storable_relation(pdu: &Pdu) -> bool {
    let Some(relation) = pdu.content_object().object("m.relates_to") else { return true };
    let (Some(kind), Some(parent)) = (relation.string("rel_type"), relation.string("event_id"))
    else {
        return true;
    };
    let key = relation.string("key").filter(|_| kind == "m.annotation");
    can_be_indexed(&[&kind, &parent, &key.unwrap_or_default()])
}

/// Synapse makes a row of each item that Python finds in the labels, and no two may be the same.
fn can_be_rows(labels: &CanonicalJsonValue) -> bool {
    let mut rows = HashSet::new();
    let mut add = |label: String| can_be_indexed(&[&label]) && rows.insert(label);
    match labels {
        Null | Bool(false) => true,
        Map(labels) => labels.keys().all(|label| add(label.clone())),
        Bool(true) => false,
        Integer(number) => i64::from(*number) == 0,
        Text(text) => text.chars().all(|letter| add(letter.to_string())),
        Array(items) => items.iter().all(|item| match item {
            Text(text) => add(text.clone()),
            Integer(number) => add(number.to_string()),
            Bool(flag) => add(u8::from(*flag).to_string()),
            Null | Array(_) | Map(_) => false,
        }),
    }
}
