//! Shared history closes to a server when its last member goes, unless it comes back.
//!
//! It may come back without a new join, when its removal loses in resolution. It is then a member
//! for whoever holds both branches, and is rightly given what was said meanwhile.

use std::collections::BTreeSet;

use anyhow::Result;
use wade_lab_check::Verdict;

use super::record::{Entry, Record};
use crate::{network::Host, pdu::Pdu};

/// The events under shared history that follow every join of `host`, and its removal too.
pub(super) fn said_after_removal(record: &Record, host: Host) -> Result<Vec<&Pdu>> {
    let is_join = |pdu: &&Pdu| pdu.origin() == Some(host) && pdu.is_join_of(&pdu.sender);
    let mut joins = accepted(record).filter(is_join).peekable();
    let mut later = Vec::from_iter(joins.peek().into_iter().flat_map(|_| accepted(record)));
    for join in joins {
        let mut descendants = BTreeSet::from([join.id()]);
        for Entry { pdu, .. } in record.entries() {
            if pdu.prev_events.iter().any(|parent| descendants.contains(parent)) {
                descendants.insert(pdu.id());
            }
        }
        later.retain(|pdu| descendants.contains(&pdu.id()));
    }
    let mut closed = Vec::new();
    for pdu in later.into_iter().filter(|pdu| pdu.origin() != Some(host)) {
        let state = record.state_before(pdu)?;
        let is_out = !record.has_user(&state, host, &["join"]);
        closed.extend((is_out && record.visibility(&state) == "shared").then_some(pdu));
    }
    Ok(closed)
}

/// Whether `message` is under shared history, and some other event, resolved with it, counts `host` in.
/// That costs a resolution for each event, so it is asked only of a message that was given.
pub(super) fn is_opened_by_resolution(record: &Record, host: Host, message: &Pdu) -> Result<bool> {
    if record.visibility(&record.state_before(message)?) != "shared" {
        return Ok(false);
    }
    let earlier = record.ancestry([message.id()]);
    for other in accepted(record).map(Pdu::id).filter(|id| !earlier.contains(id)) {
        let is_beside = !record.ancestry([other]).contains(&message.id());
        let heads = [other].into_iter().chain(is_beside.then(|| message.id()));
        if record.has_user(&record.state_after(heads)?, host, &["join"]) {
            return Ok(true);
        }
    }
    Ok(false)
}

fn accepted(record: &Record) -> impl Iterator<Item = &Pdu> {
    record.entries().filter(|it| it.verdict == Verdict::Accepted).map(|it| &it.pdu)
}
