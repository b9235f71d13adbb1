//! Which events may not be signed on a state that is known to be old (ruling 36).

use std::collections::BTreeSet;

use ruma::{
    CanonicalJsonObject,
    events::{StateEventType, TimelineEventType},
};
use wade_graph::{Draft, Lookup, Membership, RoomState, Slot};

use crate::{Result, View};

impl View {
    /// Whether `draft` overwrites or grants anything. What only takes away goes on, so that a raid can be stopped.
    pub(crate) fn needs_the_present(&self, draft: &Draft) -> Result<bool> {
        let Some(slot) = draft.slot() else { return Ok(false) };
        let is_own = draft.state_key.as_deref() == Some(draft.sender.as_str());
        let old = self.status.state.known().event(self, slot)?;
        let was = old.as_ref().and_then(|it| it.membership());
        let is_changed = |slot| self.status.backlog.changed_settings.contains(&slot);
        Ok(match draft.stated_membership() {
            Some(Membership::Ban | Membership::Knock) => false,
            // A kick would lift a ban that we have not seen.
            Some(Membership::Leave) => !is_own,
            Some(Membership::Join) => {
                let is_open =
                    self.is_public()? && !is_changed(Slot::of(StateEventType::RoomJoinRules));
                was != Some(Membership::Join) && !is_open
            }
            Some(_) => true,
            // Nobody else can have changed it.
            None if is_own => false,
            None => {
                let old = old.and_then(|it| it.content_as()).unwrap_or_default();
                let is_stricter = draft.state_key.as_deref() == Some("")
                    && is_stricter(&draft.kind, &draft.content, &old);
                !is_stricter || is_changed(slot)
            }
        })
    }

    /// Whether the slot of `draft` has changed since the state was `seen`, by another's hand and to something else.
    pub(crate) fn would_overwrite_news(&self, draft: &Draft, seen: RoomState) -> Result<bool> {
        let Some(slot) = draft.slot() else { return Ok(false) };
        let then = match seen.lookup(self, slot)? {
            Lookup::Unknown => return Ok(false),
            known => known.found(),
        };
        let now = self.status.state.known().event(self, slot)?;
        // A new name is nothing that a kick or an invite could undo.
        let is_same = match slot.is_member() {
            true => {
                then.and_then(|it| it.membership) == now.as_ref().and_then(|it| it.membership())
            }
            false => then.map(|it| it.event) == now.as_ref().map(|it| it.index),
        };
        if is_same {
            return Ok(false);
        }
        Ok(now.is_none_or(|now| {
            now.sender() != draft.sender && now.content_as().as_ref() != Some(&draft.content)
        }))
    }
}

/// Whether `kind` is one of the [closable](crate::backlog::CLOSABLE) settings, and its `new` content lets in only some
/// of those whom the `old` does.
pub(super) fn is_stricter(
    kind: &TimelineEventType,
    new: &CanonicalJsonObject,
    old: &CanonicalJsonObject,
) -> bool {
    if *kind != TimelineEventType::RoomServerAcl {
        return strictness(kind, new)
            .zip(strictness(kind, old))
            .is_some_and(|(new, old)| new > old);
    }
    let allowed = list_in(old, "allow");
    new != old
        && (old.is_empty() || allowed.contains("*") || list_in(new, "allow").is_subset(&allowed))
        && list_in(new, "deny").is_superset(&list_in(old, "deny"))
        && (allows_ips(old) || !allows_ips(new))
}

fn list_in(acl: &CanonicalJsonObject, field: &str) -> BTreeSet<String> {
    let entries = acl.get(field).and_then(|it| it.as_array()).into_iter().flatten();
    entries.filter_map(|it| it.as_str()).map(str::to_owned).collect()
}

fn allows_ips(acl: &CanonicalJsonObject) -> bool {
    acl.get("allow_ip_literals") != Some(&false.into())
}

/// How far a setting keeps people out. `None` for a value that we do not know.
fn strictness(kind: &TimelineEventType, content: &CanonicalJsonObject) -> Option<usize> {
    let (field, default, order): (_, _, &[_]) = match kind {
        TimelineEventType::RoomJoinRules => (
            "join_rule",
            "invite",
            &["public", "knock_restricted", "restricted", "knock", "invite"],
        ),
        TimelineEventType::RoomHistoryVisibility => {
            ("history_visibility", "shared", &["world_readable", "shared", "invited", "joined"])
        }
        TimelineEventType::RoomGuestAccess => {
            ("guest_access", "forbidden", &["can_join", "forbidden"])
        }
        _ => return None,
    };
    let value = content.get(field).and_then(|it| it.as_str()).unwrap_or(default);
    order.iter().position(|it| *it == value)
}
