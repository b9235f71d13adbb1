//! Whether a restriction that the state does not count may have put a member out (ruling 37, one gate).
//!
//! The state says who is in the room. But we may know of a removal or a stricter setting that is
//! [attested](crate::attested), or [reported, pending or rejected](crate::restrictions). The stricter wins, and
//! [`Gate`] is the one place that weighs them. The view asks it about other servers and their users. The writer asks
//! it about ours, and keeps the answers as [holds](holds), since a sync must know since when one has stood.
//! For the same reason it keeps [those on servers](server_holds) whose removal is pending.
//!
//! A restriction counts only while its verdict is open and its sender may have the power, so a mere member can
//! silence nobody.

mod holds;
mod server_holds;

use std::{collections::BTreeSet, sync::Arc};

use ruma::{ServerName, UserId, events::StateEventType};
use serde::Deserialize;
use wade_graph::{
    AuthEvents, Entry, Event, EventHash, Graph, Membership, Pdu, Prefix, RoomVersion, ServerAcl,
    Slot, State,
};

pub(crate) use self::{holds::Holds, server_holds::ServerHolds};
use crate::{
    Attested, JoinBoundary,
    attested::{Obstacle, last_moderated},
    more_readers::{Access, access},
    restrictions::{MOST_EXAMINED, Remover, Restrictions, Unsettled, is_stricter_setting},
};

/// An EDU cannot be relayed, so beyond this many other servers it goes to none (ruling 12).
pub const MOST_SERVERS_FOR_EDUS: usize = 100;

pub(crate) struct Gate<'a, G> {
    pub(crate) graph: &'a G,
    pub(crate) version: RoomVersion,
    pub(crate) us: &'a ServerName,
    pub(crate) state: State,
    /// It says who has power, since under partial state `state` may have a forgery.
    pub(crate) confirmed: State,
    pub(crate) attested: &'a Attested,
    pub(crate) restrictions: &'a Restrictions,
    pub(crate) join_boundary: &'a JoinBoundary,
}

/// Which removals without a verdict are heeded.
#[derive(Clone, Copy, PartialEq)]
enum Exits {
    All,
    /// A server whose user has left could have stayed, and may have joined again since.
    Forced,
}

/// Whether a [`Gate`] with these lists could restrict anybody.
pub(crate) fn may_restrict(restrictions: &Restrictions, attested: &Attested) -> bool {
    attested.closes_anything() || restrictions.undecided().iter().any(|it| !it.is_empty())
}

impl<'a, G: Graph> Gate<'a, G> {
    /// Whether the state has the user in `slot` joined or invited, and they may be out all the same.
    pub(crate) fn restricts(&self, slot: Slot) -> Result<bool, G::Error> {
        if !may_restrict(self.restrictions, self.attested) {
            return Ok(false);
        }
        let member = self.state.get(self.graph, slot)?;
        member.map_or(Ok(false), |it| self.may_have_ended(it, Exits::All))
    }

    /// Whether `server` may be out of the room, though the state has it in.
    pub(crate) fn restricts_server(&self, server: &ServerName) -> Result<bool, G::Error> {
        if !may_restrict(self.restrictions, self.attested) {
            return Ok(false);
        } else if self.may_deny(server)? {
            return Ok(true);
        } else if !self.attested.closes_anything()
            && !self.restrictions.undecided().iter().any(|it| it.has_a_removal_on(server))
        {
            return Ok(false);
        }
        let (mut has_restricted, mut has_invited, mut has_joined) = (false, false, false);
        for member in self.state.entries(self.graph, Prefix::server(server)) {
            let member = member?;
            match (access(Some(member)), self.may_have_ended(member, Exits::Forced)?) {
                (Access::Joined, false) => return Ok(false),
                (Access::Joined, true) => has_joined = true,
                (Access::Invited, false) => has_invited = true,
                (_, is_restricted) => has_restricted |= is_restricted,
            }
        }
        Ok(has_joined || has_restricted && !has_invited)
    }

    /// Whether the room may refuse `user`'s join, whatever the state says of it.
    pub(crate) fn may_refuse(&self, user: &UserId) -> Result<bool, G::Error> {
        if !may_restrict(self.restrictions, self.attested) {
            return Ok(false);
        } else if self.may_deny(user.server_name())? {
            return Ok(true);
        }
        let slot = Slot::member(user);
        let member = self.state.get(self.graph, slot)?;
        if let Some(member) = member.filter(|&it| access(Some(it)) > Access::Out) {
            return self.may_have_ended(member, Exits::All);
        }
        Ok(self.may_ban(user)? || !self.settings(StateEventType::RoomJoinRules)?.is_empty())
    }

    /// Whether a ban of `user` stands, though the state does not have it.
    pub(crate) fn may_ban(&self, user: &UserId) -> Result<bool, G::Error> {
        let slot = Slot::member(user);
        let line = self.line_of(self.state.get(self.graph, slot)?)?;
        let bans = self.attested.removals_after(slot, &line);
        Ok(bans.iter().any(|it| it.event.membership() == Some(Membership::Ban))
            || self.has_undecided_removal(user, &line, &[], Exits::All)?)
    }

    /// Whether the room's history may be closed to those who are not in it.
    pub(crate) fn may_hide_history(&self) -> Result<bool, G::Error> {
        let settings = self.settings(StateEventType::RoomHistoryVisibility)?;
        Ok(settings.into_iter().any(is_stricter_setting))
    }

    /// A test for the slots whose change can alter the answer for any server: the settings, and those of the powerful.
    pub(crate) fn turns_on(&self) -> Result<impl Fn(Slot) -> bool + use<G>, G::Error> {
        let privileged = self.levels()?.privileged(self.version);
        let privileged = BTreeSet::from_iter(privileged.iter().map(|it| Slot::member(it)));
        Ok(move |slot: Slot| !slot.is_member() || privileged.contains(&slot))
    }

    /// Whether `remover` could put `target` out.
    fn has_the_power(&self, remover: &Remover, target: &UserId) -> Result<bool, G::Error> {
        if *remover.sender == *target {
            return Ok(true);
        }
        let may_remove =
            |levels: &AuthEvents| levels.may_remove(self.version, &remover.sender, target);
        Ok((may_remove(&self.levels()?)
            || self.later_levels_cited_by(remover)?.is_some_and(|it| may_remove(&it)))
            && !self.is_out(&remover.sender)?)
    }

    /// The auth events of a removal, if its power levels are deeper than ours and our state allows them. They may be
    /// its sender's promotion, which waits too.
    fn later_levels_cited_by(&self, remover: &Remover) -> Result<Option<AuthEvents>, G::Error> {
        let (Some(removal), slot) = (remover.index, Slot::of(StateEventType::RoomPowerLevels))
        else {
            return Ok(None);
        };
        let cited = AuthEvents::load(self.graph, &self.graph.event(removal)?.auth)?;
        let ours = self.confirmed.event(self.graph, slot)?;
        let is_later =
            |it: &&Arc<Event>| ours.as_ref().is_none_or(|ours| ours.depth() < it.depth());
        let Some(levels) = cited.in_slot(slot).filter(is_later) else { return Ok(None) };
        let Ok(slots) = levels.auth_slots(self.version) else { return Ok(None) };
        let is_allowed = self.confirmed_in(slots)?.check(self.version, levels).is_ok();
        Ok(is_allowed.then_some(cited))
    }

    fn may_have_ended(&self, member: Entry, exits: Exits) -> Result<bool, G::Error> {
        let is_named = |it: &&Unsettled| it.removals_in(member.slot).next().is_some();
        if access(Some(member)) == Access::Out
            || !self.attested.closes_anything()
                && !self.restrictions.undecided().iter().any(is_named)
        {
            return Ok(false);
        }
        let line = self.line_of(Some(member))?;
        let Some(user) = line[0].target() else { return Ok(false) };
        let joins = line.iter().take_while(|it| it.membership() == Some(Membership::Join)).count();
        let invite = line.get(joins).filter(|it| it.membership() == Some(Membership::Invite));
        let stay = &line[..joins + usize::from(invite.is_some())];
        Ok(!self.attested.removals_after(member.slot, &line).is_empty()
            || self.has_undecided_removal(user, &line, stay, exits)?
            || match invite {
                Some(invite) => self.may_follow_its_senders_removal(invite)?,
                None => self.may_follow_a_closing(&line[joins.saturating_sub(1)])?,
            })
    }

    /// Whether a removal without a final verdict may follow `user`'s `line` of member events, the first of which
    /// are their present `stay`.
    fn has_undecided_removal(
        &self,
        user: &UserId,
        line: &[Arc<Event>],
        stay: &[Arc<Event>],
        exits: Exits,
    ) -> Result<bool, G::Error> {
        let (slot, lists) = (Slot::member(user), self.restrictions);
        let is_new = |(removal, _): &(EventHash, _)| line.iter().all(|it| it.hash() != *removal);
        if !stay.is_empty() && lists.awaited.removers_in(slot).any(|it| is_new(&it)) {
            return Ok(true);
        }
        let removers =
            |list: &'a Unsettled| list.removers_in(slot).filter(is_new).filter_map(|it| it.1);
        let ends_the_stay =
            |it: &&Remover| stay.iter().any(|member| it.cited.contains(&member.hash()));
        let rejected = removers(&lists.rejected).filter(ends_the_stay);
        // A ban also ends a stay that it has crossed.
        let unbanned = last_moderated(line).unwrap_or(0).max(self.join_boundary.depth);
        let waiting = removers(&lists.waiting)
            .filter(|it| ends_the_stay(it) || it.is_ban && it.depth >= unbanned);
        for remover in rejected.chain(waiting) {
            if (exits == Exits::All || *remover.sender != *user)
                && self.has_the_power(remover, user)?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// An event that is no shallower than another cannot be its ancestor.
    fn may_follow_its_senders_removal(&self, invite: &Event) -> Result<bool, G::Error> {
        let slot = Slot::member(invite.sender());
        if self.attested.in_slot(slot).all(|it| invite.depth() < it.event.depth()) {
            return Ok(false);
        }
        let line = self.line_of(self.state.get(self.graph, slot)?)?;
        let removals = self.attested.removals_after(slot, &line);
        Ok(removals.iter().any(|it| invite.depth() >= it.event.depth()))
    }

    /// Whether `join` needed a public room, and a change without a key may have closed that first.
    /// A dispute does not count here, or one witness could keep every newcomer from reading at once.
    fn may_follow_a_closing(&self, join: &Event) -> Result<bool, G::Error> {
        let closings =
            self.attested.standing_in(self.graph, self.state, StateEventType::RoomJoinRules)?;
        Ok(is_unvouched(join)
            && closings.iter().any(|it| {
                it.attestation.obstacle != Obstacle::Dispute && join.depth() >= it.event.depth()
            }))
    }

    fn may_deny(&self, server: &ServerName) -> Result<bool, G::Error> {
        let acls = self.settings(StateEventType::RoomServerAcl)?;
        Ok(server != self.us && acls.into_iter().any(|it| !ServerAcl::set_by(it).allows(server)))
    }

    /// The restrictions of a `kind` that the state has not replaced.
    pub(crate) fn settings(&self, kind: StateEventType) -> Result<Vec<&Pdu>, G::Error> {
        let slot = Slot::of(kind.clone());
        let attested = self.attested.standing_in(self.graph, self.state, kind)?;
        let mut settings = Vec::from_iter(attested.into_iter().map(|it| &it.event));
        let undecided = self.restrictions.undecided().into_iter().flat_map(|it| it.settings());
        for setting in undecided.filter(|it| it.slot() == Some(slot)).take(MOST_EXAMINED) {
            if self.state.event(self.graph, slot)?.is_none_or(|it| it.depth() < setting.depth())
                && self.levels()?.may_overrule(self.version, setting.sender(), setting)
                && !self.is_out(setting.sender())?
            {
                settings.push(setting);
            }
        }
        Ok(settings)
    }

    fn levels(&self) -> Result<AuthEvents, G::Error> {
        self.confirmed_in(
            [StateEventType::RoomCreate, StateEventType::RoomPowerLevels].map(Slot::of),
        )
    }

    fn confirmed_in(&self, slots: impl IntoIterator<Item = Slot>) -> Result<AuthEvents, G::Error> {
        slots
            .into_iter()
            .filter_map(|it| self.confirmed.event(self.graph, it).transpose())
            .collect()
    }

    fn is_out(&self, user: &UserId) -> Result<bool, G::Error> {
        let member = self.confirmed.get(self.graph, Slot::member(user))?;
        Ok(member.is_some() && access(member) == Access::Out)
    }

    /// A member event and those that it has replaced, the newest first.
    fn line_of(&self, member: Option<Entry>) -> Result<Vec<Arc<Event>>, G::Error> {
        let Some(Entry { slot, event, .. }) = member else { return Ok(Vec::new()) };
        let (mut line, mut next) = (Vec::new(), Some(self.graph.event(event)?));
        while let Some(member) = next {
            next = AuthEvents::load(self.graph, &member.auth)?.in_slot(slot).cloned();
            line.push(member);
        }
        Ok(line)
    }
}

/// Whether no server has vouched for `join`.
pub(crate) fn is_unvouched(join: &Pdu) -> bool {
    #[derive(Deserialize)]
    struct Content {
        join_authorised_via_users_server: Option<String>,
    }
    join.content_as::<Content>().is_none_or(|it| it.join_authorised_via_users_server.is_none())
}
