//! What a stricter setting would have been, had its sender seen the change that it has crossed (ruling 36).

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use ruma::{CanonicalJsonObject, api::Direction, events::TimelineEventType};
use wade_graph::{AuthEvents, Draft, Event, EventIndex, Graph, Slot};
use wade_store::rooms::{Display, LogIndex};

use super::needs_the_present::{allows_ips, is_stricter, list_in};
use crate::{Result, View, backlog::is_closable};

const PAGE: usize = 1000;

/// The changes to one slot, in the order of the log.
#[derive(Default)]
struct Changes {
    ours: Vec<Arc<Event>>,
    theirs: Vec<Arc<Event>>,
}

impl View {
    /// For each stricter setting of ours in `rows` that has crossed another server's change: the one of the two that is
    /// in force, and a draft that has what both have closed. It takes time in proportion to the rows.
    pub(crate) fn merge_crossed_settings(
        &self,
        mut rows: Range<LogIndex>,
    ) -> Result<Vec<(EventIndex, Draft)>> {
        let (mut by_slot, all) = (BTreeMap::<Slot, Changes>::new(), Display::Hidden);
        while let page =
            self.store().log(self.number(), rows.clone(), Direction::Forward, all, PAGE)?
            && let Some(last) = page.last()
        {
            rows.start = last.log_index.next();
            for row in &page {
                let event = self.event(row.event)?;
                if let Some(slot) = event.slot().filter(|&it| is_closable(it))
                    && !self.meta(event.index)?.is_rejected()
                {
                    let Changes { ours, theirs } = by_slot.entry(slot).or_default();
                    if event.author() == Some(&self.status.us) { ours } else { theirs }.push(event);
                }
            }
        }
        by_slot.iter().filter_map(|(&slot, it)| self.merge_in(slot, it).transpose()).collect()
    }

    fn merge_in(&self, slot: Slot, changes: &Changes) -> Result<Option<(EventIndex, Draft)>> {
        let replaced_by = |event: &Event| -> Result<_> {
            let before = self.meta(event.index)?.state_before();
            Ok(before.map(|it| it.known().event(self, slot)).transpose()?.flatten())
        };
        let is_ours = |it: &Event| changes.ours.iter().any(|ours| ours.index == it.index);
        let mut unseen = None;
        for event in &changes.theirs {
            if !self.has_stood(event)? {
                continue;
            } else if replaced_by(event)?.is_some_and(|it| is_ours(&it)) {
                // Its sender has seen ours, and so has the sender of whatever follows it.
                return Ok(None);
            }
            unseen = Some(event);
        }
        let (Some(first), Some(ours), Some(unseen), Some(current)) = (
            changes.ours.first(),
            changes.ours.last(),
            unseen,
            self.status.state.known().event(self, slot)?,
        ) else {
            return Ok(None);
        };
        let content = |it: &Event| it.content_as::<CanonicalJsonObject>().unwrap_or_default();
        let (old, kind) =
            (replaced_by(first)?.as_deref().map(content).unwrap_or_default(), ours.kind());
        // Whoever has made any other change has seen one of the two, and has had the last word.
        let is_deliberate = ![ours.index, unseen.index].contains(&current.index)
            || replaced_by(ours)?.is_some_and(|it| it.index == unseen.index);
        if is_deliberate || !is_stricter(kind, &content(ours), &old) {
            return Ok(None);
        }
        let merged = match (content(ours), content(unseen)) {
            (ours, unseen) if *kind == TimelineEventType::RoomServerAcl => {
                merge_acls(&old, &ours, unseen)
            }
            (ours, unseen) if is_stricter(kind, &ours, &unseen) => ours,
            (_, unseen) => unseen,
        };
        let (sender, kind, state_key) =
            (ours.sender().to_owned(), kind.clone(), Some(String::new()));
        let is_news = merged != content(&current);
        Ok(is_news.then_some((current.index, Draft { sender, kind, state_key, content: merged })))
    }

    /// Whether `change` was allowed when it came, or is now. A former moderator can still make one that only its own
    /// parents allow, and we must not sign that again.
    fn has_stood(&self, change: &Event) -> Result<bool> {
        let Ok(slots) = change.auth_slots(self.version()) else { return Ok(false) };
        let now = AuthEvents::select(self, self.status.state, &slots, &AuthEvents::default())?;
        Ok(!change.lacks_content()
            && (self.log_entry(change.index)?.is_some()
                || now.check(self.version(), change).is_ok()))
    }
}

/// `theirs`, with what `ours` has changed in `old`.
fn merge_acls(
    old: &CanonicalJsonObject,
    ours: &CanonicalJsonObject,
    mut theirs: CanonicalJsonObject,
) -> CanonicalJsonObject {
    let denied = &(&list_in(ours, "deny") - &list_in(old, "deny")) - &list_in(&theirs, "deny");
    if !denied.is_empty() {
        let theirs_denied = theirs.get("deny").and_then(|it| it.as_array()).into_iter().flatten();
        let all = theirs_denied.cloned().chain(denied.into_iter().map(Into::into));
        theirs.insert("deny".to_owned(), Vec::from_iter(all).into());
    }
    let (allowed, theirs_allowed) = (list_in(ours, "allow"), list_in(&theirs, "allow"));
    let was_allowed = if old.is_empty() { ["*".to_owned()].into() } else { list_in(old, "allow") };
    let removed = &was_allowed - &allowed;
    if !removed.is_empty() {
        // A single server cannot be taken out of everybody.
        let is_a_list = !was_allowed.contains("*") && !theirs_allowed.contains("*");
        let rest = if is_a_list { &theirs_allowed - &removed } else { allowed };
        theirs.insert("allow".to_owned(), Vec::from_iter(rest.into_iter().map(Into::into)).into());
    }
    if allows_ips(old) && !allows_ips(ours) {
        theirs.insert("allow_ip_literals".to_owned(), false.into());
    }
    theirs
}
