//! Which messages must be shown, and to whom.

use std::collections::HashSet;

use ruma::events::{StateEventType, room::member::MembershipState};

use super::case::Case;
use crate::oracle::Ix;

pub(super) struct Visibility<'c> {
    case: &'c Case<'c>,
    /// The users who have left or been removed during the run.
    departed: HashSet<&'c str>,
    setting: Option<String>,
}

impl<'c> Visibility<'c> {
    pub(super) fn of(case: &'c Case) -> Self {
        let (oracle, graph) = (case.oracle, &case.oracle.graph);
        let changes = graph.live().filter(|&ix| !oracle.is_rejected(ix)).map(|ix| &graph[ix].event);
        let departed =
            changes.filter(|it| it.joined().is_none()).filter_map(|it| it.member()).collect();
        let kind = StateEventType::RoomHistoryVisibility;
        Self {
            case,
            departed,
            setting: case.setting(&case.last_state, &kind, "history_visibility"),
        }
    }

    /// Whether it is an accepted message from a user whom nobody removed.
    pub(super) fn is_honest_message(&self, ix: Ix) -> bool {
        let Case { oracle, last_state, .. } = self.case;
        let sender = oracle.graph[ix].event.pdu.sender.as_str();
        oracle.graph[ix].key.is_none()
            && !oracle.is_rejected(ix)
            && oracle.member(last_state, sender).is_some_and(|it| it.joined().is_some())
            && !self.departed.contains(sender)
    }

    pub(super) fn may_see(&self, user: &str, ix: Ix) -> bool {
        let oracle = self.case.oracle;
        let member = oracle.state_after(ix).and_then(|state| oracle.member(state, user));
        matches!(
            (self.setting.as_deref(), member.and_then(|it| it.membership.as_ref())),
            (None | Some("shared" | "world_readable"), _)
                | (_, Some(MembershipState::Join))
                | (Some("invited"), Some(MembershipState::Invite))
        )
    }
}
