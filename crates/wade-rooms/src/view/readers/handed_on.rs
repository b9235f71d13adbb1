//! What keeps people out of a room besides its state, for the room that is to replace it.

use std::collections::BTreeSet;

use ruma::{CanonicalJsonObject, OwnedUserId, events::StateEventType};
use wade_graph::{Membership, ServerAcl, Slot};

use crate::{Result, View, view::needs_the_present::is_stricter};

impl View {
    /// The users whose bans the [gate](crate::gate) heeds, and the state does not have.
    pub fn uncounted_bans(&self) -> Result<BTreeSet<OwnedUserId>> {
        let (status, mut banned) = (&self.status, BTreeSet::new());
        let attested = status.attested.iter().filter_map(|it| it.event.target());
        let undecided = status.restrictions.undecided().into_iter().flat_map(|it| it.banned());
        for user in attested.chain(undecided) {
            if status.state.known_membership(self, user)? != Some(Membership::Ban)
                && self.gate().may_ban(user)?
            {
                banned.insert(user.to_owned());
            }
        }
        Ok(banned)
    }

    /// The content of the setting of this `kind`, or of a stricter one that the gate heeds.
    pub fn strictest_setting(&self, kind: StateEventType) -> Result<CanonicalJsonObject> {
        let is_acl = kind == StateEventType::RoomServerAcl;
        let event = match is_acl {
            true => self.status.acl_event.clone(),
            false => self.status.state.known().event(self, Slot::of(kind.clone()))?,
        };
        let shown = event.map(|it| self.shown(it)).transpose()?;
        let mut content = shown.and_then(|it| it.event.content_as()).unwrap_or_default();
        for setting in self.gate().settings(kind)? {
            let other = setting.content_as().unwrap_or_default();
            if is_stricter(setting.kind(), &other, &content)
                && (!is_acl || ServerAcl::set_by(setting).allows(&self.status.us))
            {
                content = other;
            }
        }
        Ok(content)
    }
}
