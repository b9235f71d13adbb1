//! What follows from a change of the current state: our users' memberships, and the destinations.

use std::{collections::BTreeSet, sync::Arc};

use ruma::{OwnedEventId, OwnedUserId, ServerName, events::StateEventType, serde::Raw};
use wade_graph::{Change, Event, Graph, Membership, Prefix, RoomState, ServerAcl, Slot, State};
use wade_store::rooms::{Mark, MembershipRecord};

use crate::{Outside, Result, cache::ReadCache, engine::Engine};

/// The state as the rest of the server knows it, and what is read from it all the time.
pub(crate) struct Announced {
    state: RoomState,
    local_members: u32,
    acl_event: Option<Arc<Event>>,
    acl: Arc<ServerAcl>,
    /// Set while a join replaces a state that may have been made up: where that one ended. The users
    /// whom the join drops were never in the new state, and may read nothing of it.
    pub(crate) doubted_end: Option<Mark>,
}

impl Announced {
    pub(crate) fn load(cache: &ReadCache, state: RoomState, us: &ServerName) -> Result<Self> {
        let local_members = state.known_on(cache, us)?.joined;
        Ok(Self { state, local_members, acl_event: None, acl: Arc::default(), doubted_end: None })
    }

    /// How many of our own users are joined.
    pub(crate) fn local_members(&self) -> u32 {
        self.local_members
    }

    pub(crate) fn acl(&self) -> &Arc<ServerAcl> {
        &self.acl
    }
}

impl Engine {
    pub(crate) fn refresh_acl(&mut self) -> Result<()> {
        let event = self.state().event(&self.buffer, StateEventType::RoomServerAcl)?;
        let event = self.last_whole_acl(event)?;
        // Not by number: an intact copy may have replaced a redacted one.
        if event.as_ref().map(Arc::as_ptr) != self.announced.acl_event.as_ref().map(Arc::as_ptr) {
            let parsed = event.as_ref().map(|event| ServerAcl::set_by(event));
            (self.announced.acl_event, self.announced.acl) =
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
            match self.buffer.meta(stripped.index)?.state_before() {
                Some(before) => acl = before.event(&self.buffer, StateEventType::RoomServerAcl)?,
                None => self.seek_state_before(stripped.index)?,
            }
        }
        Ok(acl)
    }

    pub(crate) fn announce(&mut self) -> Result<()> {
        self.count_missing_exits(self.announced.state.known())?;
        let (old, new) = (self.announced.state, self.state());
        if old == new {
            return Ok(());
        }
        self.announced.state = new;
        self.announced.local_members =
            new.known_on(&self.buffer, &self.identity.server_name)?.joined;
        for change in old.known().diff(&self.buffer, new.known(), self.local_prefix())? {
            self.record_membership(change, new)?;
        }
        if !old.is_partial() && !new.is_partial() {
            let heads = self.heads.indexes().collect();
            self.weigh_crossed_redactions(heads, old.known(), new.known())?;
            let rules = Slot::of(StateEventType::RoomJoinRules);
            if old.known().get(&self.buffer, rules)? != new.known().get(&self.buffer, rules)? {
                self.reconsider_all_who_were_out()?;
            }
        }
        if old.is_partial() && !new.is_partial() {
            self.withdraw_crossed_redactions()?;
        }
        // A join and the end of a resync replace all the destinations at once, which costs far less.
        if old.is_partial() == new.is_partial() && old.known() != State::EMPTY {
            let changes = old.known().diff(&self.buffer, new.known(), Prefix::MEMBERS)?;
            for change in changes.iter().filter(|_| !new.is_partial()) {
                self.reconsider_if_out(change.slot, change.old)?;
                self.withdraw_redactions_crossed_by(change)?;
            }
            changes.iter().filter_map(|it| it.old).try_for_each(|it| self.keep_if_undone(it))?;
            self.adjust_destinations(changes, new)?;
        }
        Ok(())
    }

    /// If `event` is an invite that our user was shown from outside the graph, and that has not entered the
    /// state, no change of the state would ever end it. `fits` is whether the current state allows it.
    pub(crate) fn withdraw_if_losing_invite(&mut self, event: &Event, fits: bool) -> Result<()> {
        let state = self.state();
        if let Some((user, invite)) = event.target().zip(event.entry())
            && invite.membership == Some(Membership::Invite)
            && user.server_name() == self.identity.server_name
            && self.announced.local_members > 0
            && !state.is_partial()
            && !(fits && self.current.is_interim())
            && let present = state.known().get(&self.buffer, invite.slot)?
            && present != Some(invite)
            && let Some(record) = self.cache().store.membership(user, event.room_id())?
            && record.event_id.as_deref() == Some(event.id())
        {
            // It is recorded as the room's first, or it would stay open and take the place of the leave that it cites.
            for (old, new) in [(None, Some(invite)), (Some(invite), present)] {
                self.record_membership(Change { slot: invite.slot, old, new }, state)?;
            }
        }
        Ok(())
    }

    /// Whether the target of `event` has been shown a later leave of their own from outside the graph.
    fn has_declined_since(&self, event: &Event) -> Result<bool> {
        let Some(user) = event.target().filter(|_| event.membership() != Some(Membership::Join))
        else {
            return Ok(false);
        };
        let record = self.cache().store.membership(user, event.room_id())?;
        let outside =
            record.filter(|it| it.membership == Membership::Leave).and_then(|it| it.outside);
        let Some(Outside { pdu, declined_at: Some(declined_at), .. }) = outside else {
            return Ok(false);
        };
        let leave = Raw::<()>::from_json(pdu);
        let sender: Option<OwnedUserId> = leave.get_field("sender").ok().flatten();
        let [cited, parents]: [Vec<OwnedEventId>; 2] = ["auth_events", "prev_events"]
            .map(|field| leave.get_field(field).ok().flatten().unwrap_or_default());
        Ok(if event.membership() == Some(Membership::Leave) {
            event.sender() == user && declined_at > event.origin_server_ts()
        } else {
            // One without parents is only our own record that the invite had failed or lost.
            sender.as_deref() == Some(user)
                && !parents.is_empty()
                && cited.iter().any(|id| id == event.id())
        })
    }

    /// Whether we are out of the room, and have been shown a kick or a ban of the target of `event` that
    /// this cannot follow. That one may never enter our graph.
    fn precedes_a_removal_from_outside(&mut self, event: &Event) -> Result<bool> {
        let Some(user) = event.target().filter(|_| self.announced.local_members == 0) else {
            return Ok(false);
        };
        let is_removal = |record: &MembershipRecord| {
            matches!(record.membership, Membership::Leave | Membership::Ban)
                && record.outside.as_ref().is_some_and(|outside| {
                    let sender = Raw::<()>::from_json(outside.pdu.clone()).get_field("sender");
                    sender.ok().flatten().is_some_and(|it: OwnedUserId| it != user)
                })
        };
        let record = self.cache().store.membership(user, event.room_id())?;
        let removal = record.filter(is_removal).and_then(|it| it.event_id);
        let Some(removal) = removal.filter(|id| id != event.id()) else { return Ok(false) };
        match self.buffer.find(&removal)? {
            Some(removal) => self.is_or_replaces(self.buffer.event(removal)?, event.index),
            // An event is stored only after its whole auth chain.
            None => Ok(true),
        }
    }

    /// Whether we are out of the room, and the target of `event` stands outside it with an invite or a knock
    /// that seems to follow this. If this has crossed that and won, we learn so by asking the room's servers.
    fn precedes_a_return_from_outside(&self, event: &Event) -> Result<bool> {
        let Some(user) = event.target().filter(|_| self.announced.local_members == 0) else {
            return Ok(false);
        };
        let Some(MembershipRecord {
            membership: Membership::Invite | Membership::Knock,
            event_id: Some(standing),
            outside: Some(outside),
            ..
        }) = self.cache().store.membership(user, event.room_id())?
        else {
            return Ok(false);
        };
        let depth = Raw::<()>::from_json(outside.pdu).get_field("depth").ok().flatten();
        Ok(Some(event.depth()) < depth && !event.auth_events().contains(&standing))
    }

    fn record_membership(&mut self, change: Change, state: RoomState) -> Result<()> {
        let was_joined = change.old.is_some_and(|old| old.membership == Some(Membership::Join));
        let is_merely_omitted = change.new.is_none() && state.is_partial() && !was_joined;
        let Some(entry) = change.new.or(change.old).filter(|_| !is_merely_omitted) else {
            return Ok(());
        };
        let event = self.buffer.event(entry.event)?;
        let Some(user) = event.target() else { return Ok(()) };
        let membership = change.new.and_then(|new| new.membership).unwrap_or(Membership::Leave);
        if membership == Membership::Join {
            // We may have signed it with a key that we have lost, or a resident may have made it up.
            if self.may_not_be_ours(&event) {
                return Ok(());
            }
            self.departures.check(user);
            if self.departures.has_ended(&self.buffer, &event)? {
                return Ok(());
            }
        }
        if change.new.is_some()
            && !was_joined
            && (self.has_declined_since(&event)?
                || self.precedes_a_removal_from_outside(&event)?
                || self.precedes_a_return_from_outside(&event)?)
        {
            return Ok(());
        }
        let departure = (was_joined && membership != Membership::Join)
            .then(|| self.announced.doubted_end.unwrap_or_else(|| self.mark()));
        let (room, id) = (&self.buffer.cache.id, change.new.map(|_| event.id()));
        self.buffer.batch.set_membership(user, room, membership, id, departure);
        if let Some(exit) = id.filter(|_| matches!(membership, Membership::Leave | Membership::Ban))
        {
            // We may now be out, and never hear of the unban that an invite cites.
            let depth = (was_joined && event.sender() != user).then(|| event.depth());
            self.buffer.batch.prefer_early_invite(user, room, exit, depth);
            if !was_joined {
                self.note_if_end_of_invite(user, membership, &event)?;
            }
        }
        Ok(())
    }
}
