//! What follows from a change of the current state: our users' memberships, the destinations and the ACL.

use std::{collections::BTreeSet, sync::Arc};

use ruma::{MilliSecondsSinceUnixEpoch, events::StateEventType};
use wade_graph::{Draft, Event, Membership, Prefix, ServerAcl, Slot, State};

use crate::{
    Error, Result,
    engine::{Engine, outbox::Outcome},
};

impl Engine {
    pub(super) fn refresh_acl(&mut self) -> Result<()> {
        let event = self
            .base
            .state(&self.present)
            .event(&self.base.buffer, StateEventType::RoomServerAcl)?;
        let event = self.last_whole_acl(event)?;
        // Not by number: an intact copy may have replaced a redacted one.
        if event.as_ref().map(Arc::as_ptr)
            != self.audience.announced.acl_event.as_ref().map(Arc::as_ptr)
        {
            let parsed = event.as_ref().map(|event| ServerAcl::set_by(event));
            (self.audience.announced.acl_event, self.audience.announced.acl) =
                (event, parsed.unwrap_or_default().into());
        }
        Ok(())
    }

    /// A stripped `acl` would deny everybody, and then neither the whole one nor the next could reach us.
    /// So the one that it replaced stays in force (ruling 26). If we came later, peers must tell us which that is.
    fn last_whole_acl(&mut self, mut acl: Option<Arc<Event>>) -> Result<Option<Arc<Event>>> {
        // States that peers have told may lead in a circle.
        let mut passed = BTreeSet::new();
        while let Some(stripped) = acl.take_if(|it| it.lacks_content() && passed.insert(it.index)) {
            match self.base.buffer.meta(stripped.index)?.state_before() {
                Some(before) => {
                    acl = before.event(&self.base.buffer, StateEventType::RoomServerAcl)?
                }
                None => self.history().seek_state_before(stripped.index)?,
            }
        }
        Ok(acl)
    }

    pub(super) fn announce(&mut self) -> Result<()> {
        self.count_missing_exits(self.audience.announced.state.known())?;
        let (old, new) = (self.audience.announced.state, self.base.state(&self.present));
        if old == new {
            return Ok(());
        }
        self.audience.announced.state = new;
        self.audience.announced.local_members =
            new.known_on(&self.base.buffer, &self.base.identity.server_name)?.joined;
        for change in old.known().diff(&self.base.buffer, new.known(), self.base.local_prefix())? {
            self.outbox().record_membership(change, new)?;
        }
        if !old.is_partial() && !new.is_partial() {
            let heads = self.present.heads.indexes().collect();
            self.timeline().weigh_crossed_redactions(heads, old.known(), new.known())?;
            let rules = Slot::of(StateEventType::RoomJoinRules);
            if old.known().get(&self.base.buffer, rules)?
                != new.known().get(&self.base.buffer, rules)?
            {
                self.timeline().reconsider_all_who_were_out()?;
            }
        }
        if old.is_partial() && !new.is_partial() {
            self.timeline().withdraw_crossed_redactions()?;
        }
        // A join and the end of a resync replace all the destinations at once, which costs far less.
        if old.is_partial() == new.is_partial() && old.known() != State::EMPTY {
            let changes = old.known().diff(&self.base.buffer, new.known(), Prefix::MEMBERS)?;
            for change in changes.iter().filter(|_| !new.is_partial()) {
                self.timeline().reconsider_if_out(change.slot, change.old)?;
                self.timeline().withdraw_redactions_crossed_by(change)?;
            }
            changes
                .iter()
                .filter_map(|it| it.old)
                .try_for_each(|it| self.judge().keep_if_undone(it))?;
            self.outbox().adjust_destinations(changes, new)?;
        }
        Ok(())
    }

    /// Signs a leave for each user who has left or was kicked, and whom the state counts in all the same.
    pub(crate) fn leave_again(&mut self, now: MilliSecondsSinceUnixEpoch) -> Result<()> {
        for user in std::mem::take(&mut self.outbox.departures.to_check) {
            let member =
                self.present.current.state().event(&self.base.buffer, Slot::member(&user))?;
            let join = member.filter(|event| event.membership() == Some(Membership::Join));
            let Some(join) = join else { continue };
            if !self.outbox.departures.has_ended(&self.base.buffer, &join)? {
                match self.outbox().weigh_kick(&user, &join)? {
                    Outcome::EndsIt => {}
                    Outcome::IsVoid => {
                        self.outbox.departures.forget(&user);
                        continue;
                    }
                    Outcome::Undecided => {
                        self.outbox.departures.check(&user);
                        continue;
                    }
                }
            }
            let leave = Draft::membership(&user, &user, Membership::Leave, Default::default());
            match self.send(&leave, None, now) {
                Ok(_) => {
                    tracing::info!(room = %self.base.cache().id, %user, "a user has left again")
                }
                Err(error @ Error::Store(_)) => return Err(error),
                // It may take full state.
                Err(_) => self.outbox.departures.check(&user),
            }
        }
        Ok(())
    }
}
