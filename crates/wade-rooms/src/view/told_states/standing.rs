//! Whose word on a state is heard, and how far it is believed (ruling 9).
//!
//! Whoever writes a link chooses a join's `via`, and old links name servers that have since been
//! banned. So a server that is named, there or in the power levels, is a witness only while it is
//! in the room.

use ruma::{OwnedServerName, ServerName, api::Direction};
use wade_graph::{
    AuthEvents, Edits, Event, EventIndex, Graph, Membership, Prefix, Slot, State, Trust, allowed_on,
};
use wade_store::rooms::{Display, LogIndex};

use crate::{
    Result, View,
    seal::{Seal, via_field},
    state_settings::moderators_in,
};

/// How many moderators' servers are witnesses at most.
pub const MAX_MODERATORS: usize = 10;

/// How many of the latest events are searched for servers that have been speaking.
const RECENT_EVENTS: usize = 200;

impl View {
    /// Whether `server` has a member in the room. Partial state cannot tell, so then it is enough
    /// that the resident has listed it.
    pub fn is_in_room(&self, server: &ServerName) -> Result<bool> {
        Ok(self.status.acl.allows(server)
            && match self.status.state.full() {
                Some(state) => self.has_member_in(state.state(), server)?,
                None => self.status.destinations.contains(server),
            })
    }

    fn has_member_in(&self, state: State, server: &ServerName) -> Result<bool> {
        Ok(state.tally(self, Prefix::server(server))?.joined > 0)
    }

    pub(in crate::view) fn is_resident(&self, server: &ServerName) -> bool {
        self.status.via.first().is_some_and(|resident| resident == server)
    }

    fn has_moderator(&self, server: &ServerName) -> Result<bool> {
        Ok(self.moderators_servers(MAX_MODERATORS)?.iter().any(|it| it == server))
    }

    pub(in crate::view) fn is_named(&self, server: &ServerName) -> Result<bool> {
        Ok(self.status.via.iter().any(|it| it == server) || self.has_moderator(server)?)
    }

    /// Whether `server` is the resident, or is named and in the room.
    pub fn is_witness(&self, server: &ServerName) -> Result<bool> {
        Ok(self.is_resident(server) || self.is_named(server)? && self.is_in_room(server)?)
    }

    /// Whether `server` may be asked for the state before `event`. One that our state does not have
    /// may be missing from it because of a lie or a gap, so it is heard if it is named, or if it has
    /// shown a join that our state allows.
    pub fn may_tell_state(&self, server: &ServerName, event: &Event) -> Result<bool> {
        if let Some(seal) = self.seal_on_state_before(event)? {
            return self.is_heard_under(seal, server);
        }
        let is_listed = match self.status.state.full() {
            Some(_) => self.is_in_room(server)?,
            None => self.status.destinations.contains(server),
        };
        Ok(is_listed
            || self.is_named(server)?
            || event.author() == Some(server) && self.cites_allowed_join(event)?
            || self.recent_senders()?.iter().any(|sender| sender == server))
    }

    /// The seal on the participation that `event` belongs to, unless the present one has need of it too.
    fn seal_on_state_before(&self, event: &Event) -> Result<Option<&Seal>> {
        let meta = self.meta(event.index)?;
        let participation = meta.log_index.map(LogIndex::participation);
        let mut seals = self.status.seals.unconfirmed();
        let Some(seal) = seals.find(|it| Some(it.log_end.participation()) == participation) else {
            return Ok(None);
        };
        let is_in_use = meta.provisional.map(|it| it.join) == self.latest_join()?;
        Ok((!is_in_use).then_some(seal))
    }

    /// Whether `server` was in the room when `seal` was set, or was a witness that a lie may have left
    /// out. The resident of a made-up rejoin is neither (ruling 18: only a participation's own witnesses
    /// correct it).
    fn is_heard_under(&self, seal: &Seal, server: &ServerName) -> Result<bool> {
        let field = via_field(seal.log_end.participation());
        let via: Option<Vec<OwnedServerName>> = self.store().room_field(self.number(), &field)?;
        let moderators = moderators_in(&self.cache, self, seal.state)?;
        let was_named = via.iter().flatten().any(|it| it == server)
            || moderators.iter().any(|user| user.server_name() == server);
        Ok(seal.servers.contains(server)
            || was_named && seal.state.tally(self, Prefix::server(server))?.entries == 0)
    }

    /// The servers that have lately spoken and may be asked for a state, each once.
    pub fn recent_senders(&self) -> Result<Vec<OwnedServerName>> {
        let end = self.status.log_end;
        let stay = LogIndex::start_of(end.participation())..end;
        let mut servers = Vec::<OwnedServerName>::new();
        for entry in self.log(stay, Direction::Backward, Display::Hidden, RECENT_EVENTS)? {
            let Some(server) = entry.event.author() else { continue };
            if servers.iter().all(|other| other != server)
                && (self.has_member_in(self.status.state.known(), server)?
                    || self.cites_allowed_join(&entry.event)?)
            {
                servers.push(server.to_owned());
            }
        }
        Ok(servers)
    }

    /// Whether the sender of `event` cites a join that would be news to our state, and pass.
    fn cites_allowed_join(&self, event: &Event) -> Result<bool> {
        let (slot, state) = (Slot::member(event.sender()), self.status.state.known());
        let cited = AuthEvents::load(self, &event.auth)?;
        let is_join =
            |it: &&Event| it.slot() == Some(slot) && it.membership() == Some(Membership::Join);
        let join = cited.iter().map(|it| &**it).chain([event]).find(is_join);
        let Some(join) = join.and_then(Event::entry) else { return Ok(false) };
        let is_old = state.get(self, slot)?.is_some_and(|held| held.event > join.event);
        Ok(!is_old
            && !self.meta(join.event)?.is_rejected()
            && !allowed_on(self, self.version(), state, Edits::from([(slot, Some(join))]))?
                .is_empty())
    }

    /// How far `server` is believed where it differs from `ours` on the state before `event`.
    pub fn trust_in(&self, server: &ServerName, event: &Event, ours: State) -> Result<Trust> {
        let is_witness = match self.status.state.full() {
            Some(_) => self.is_witness(server)? && !self.has_gone_since_our_join(server)?,
            // By now we know more of the members than the resident's list.
            None => {
                self.is_resident(server)
                    || self.is_named(server)?
                        && self.status.acl.allows(server)
                        && self.has_member_in(ours, server)?
            }
        };
        Ok(if is_witness && self.has_only_a_told_state(event)? {
            Trust::Vouched
        } else {
            Trust::Stranger
        })
    }

    /// The witnesses whose agreement is in doubt once `teller` has changed the state before `event`.
    pub(crate) fn to_hear_after(
        &self,
        teller: &ServerName,
        event: EventIndex,
    ) -> Result<Vec<OwnedServerName>> {
        let mut others = Vec::new();
        if self.has_only_a_told_state(&*self.event(event)?)? {
            for server in
                self.status.via.iter().cloned().chain(self.moderators_servers(MAX_MODERATORS)?)
            {
                if server != *teller && server != self.status.us && self.is_witness(&server)? {
                    others.push(server);
                }
            }
        }
        Ok(others)
    }

    /// Whether the word of `server` alone will do for the state at a boundary event.
    pub(super) fn vouches_for_the_past(&self, server: &ServerName) -> Result<bool> {
        let is_moderator =
            || Ok::<_, crate::Error>(self.has_moderator(server)? && self.is_in_room(server)?);
        Ok((self.is_resident(server) || is_moderator()?)
            && !self.has_gone_since_our_join(server)?)
    }

    /// Whether `server` has a member now and had none by the state at our join, or has since joined afresh through us.
    pub fn came_after_our_join(&self, server: &ServerName) -> Result<bool> {
        if self.status.told_by_us.contains(server) {
            return Ok(true);
        }
        let Some(at_join) = self.state_at_join()? else { return Ok(false) };
        Ok(!self.has_member_in(at_join, server)? && self.is_in_room(server)?)
    }

    pub(super) fn has_gone_since_our_join(&self, server: &ServerName) -> Result<bool> {
        Ok(match (self.status.state.full(), self.state_at_join()?) {
            (Some(_), Some(at_join)) => {
                self.has_member_in(at_join, server)? && !self.is_in_room(server)?
            }
            _ => false,
        })
    }
}
