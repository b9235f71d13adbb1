//! The same state means the same content, and not only the same IDs. A stripped copy has the ID of its event.

use std::{cell::RefCell, collections::BTreeMap};

use anyhow::{Result, bail, ensure};
use serde_json::Value;
use wade_lab_check::history::Id;

use super::{
    open_bugs::OpenBug,
    record::{Entry, Record},
};
use crate::story::{follower::Contents, people::Person, world::World};

/// For each state event, the first user who was given it in `/state`, and with what content.
#[derive(Default)]
pub(super) struct FirstGiven(RefCell<BTreeMap<Id, (String, Value)>>);

impl FirstGiven {
    /// Whether the events in `user`'s `state` are as they were sent, and as everybody else has them.
    pub(super) fn check(
        &self,
        world: &World,
        record: &Record,
        user: &str,
        state: &Contents,
    ) -> Result<()> {
        for (entry, content) in state.iter().filter_map(|(&id, it)| Some((record.get(id)?, it))) {
            if let Some(difference) = self.compare(record, entry, user, content)? {
                OpenBug::UnevenRedaction.note(world, difference);
            }
            world.count("contents of state events compared");
        }
        Ok(())
    }

    /// Returns a difference that comes of a redaction, and fails at any other.
    pub(super) fn compare(
        &self,
        record: &Record,
        Entry { pdu, has_content, .. }: &Entry,
        user: &str,
        content: &Value,
    ) -> Result<Option<String>> {
        let is_whole = *content == pdu.content || !has_content || record.is_redacted(pdu)?;
        ensure!(is_whole, "converge: the state of {user} has {pdu} without its content");
        let mut first = self.0.borrow_mut();
        let (other, theirs) =
            first.entry(pdu.id()).or_insert_with(|| (user.to_owned(), content.clone()));
        if theirs == content {
            return Ok(None);
        }
        let difference = format!("converge: {user} and {other} differ in the content of {pdu}");
        ensure!(record.is_redacted(pdu)?, difference);
        Ok(Some(difference))
    }
}

/// Whether `person`'s syncs gave them the contents of their server's `state`. Redacting is up to the client.
pub(super) fn check_syncs(record: &Record, person: &Person, state: &Contents) -> Result<()> {
    let picture = person.picture.borrow();
    for Entry { pdu, .. } in picture.state.values().filter_map(|&id| record.get(id)) {
        let synced = picture.contents.get(&pdu.id());
        if synced != state.get(&pdu.id()) && synced != Some(&pdu.content) {
            bail!("converge: the syncs of {} leave {pdu} without its content", person.client.id);
        }
    }
    Ok(())
}
