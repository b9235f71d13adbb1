//! Shared history closes to a server when its last member goes, unless it comes back.
//!
//! It may come back without a new join, when its removal loses in resolution. It is then a member
//! for whoever holds both branches, and is rightly given what was said meanwhile.

use std::collections::BTreeSet;

use anyhow::Result;
use wade_lab_check::Verdict;

use super::{
    audience::Audience,
    record::{Entry, Record},
};
use crate::pdu::Pdu;

/// The events under shared history that follow every join of `them`, and their removal too.
pub(super) fn said_after_removal<'a>(
    record: &'a Record,
    them: Audience<'_>,
) -> Result<Vec<&'a Pdu>> {
    let is_join = |pdu: &&Pdu| them.is_made(&["join"], pdu);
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
    for pdu in later.into_iter().filter(|pdu| !them.has(&pdu.sender)) {
        let state = record.state_before(pdu)?;
        let is_out = !them.is(&["join"], record, &state);
        closed.extend((is_out && record.visibility(&state) == "shared").then_some(pdu));
    }
    Ok(closed)
}

/// Whether `message` is under shared history, and some other event, resolved with it, counts `them` in.
/// So may the merge before a later event, though that event removes them again.
/// That costs a resolution for each event, so it is asked only of a message that was given.
pub(super) fn is_opened_by_resolution(
    record: &Record,
    them: Audience<'_>,
    message: &Pdu,
) -> Result<bool> {
    if record.visibility(&record.state_before(message)?) != "shared" {
        return Ok(false);
    }
    let earlier = record.ancestry([message.id()]);
    for other in accepted(record).map(Pdu::id).filter(|id| !earlier.contains(id)) {
        let is_beside = !record.ancestry([other]).contains(&message.id());
        let heads = [other].into_iter().chain(is_beside.then(|| message.id()));
        if them.is(&["join"], record, &record.state_after(heads)?)
            || !is_beside && them.is(&["join"], record, &record.state_before(&record[other].pdu)?)
        {
            return Ok(true);
        }
    }
    Ok(false)
}

fn accepted(record: &Record) -> impl Iterator<Item = &Pdu> {
    record.entries().filter(|it| it.verdict == Verdict::Accepted).map(|it| &it.pdu)
}
