//! A further user's join that a resident has taken, in a room that we are in already.
//!
//! It is received like any event, and its parents are nearly always here or soon fetched. If not, its
//! user must not wait for them. But all our users' events will follow it, and are lost if its parents
//! are invented. So that takes the word of a server that we came in by, or could have. Without that, a
//! newcomer to a public room gets a second join, on our own heads.

use ruma::{EventId, MilliSecondsSinceUnixEpoch, ServerName, uint};
use wade_graph::{AuthEvents, Draft, Event, Graph, Membership, Slot};
use wade_store::rooms::{Provenance, Verdict};

use crate::{
    Error, Result,
    engine::{Engine, receive::authorize::Basis},
};

impl Engine {
    /// See [`crate::Room::count_join`].
    pub(crate) fn count_join(&mut self, id: &EventId, resident: &ServerName) -> Result<bool> {
        let Some((index, meta)) = self.buffer.find_meta(id)? else { return Ok(false) };
        let (join, mode, current) = (self.buffer.event(index)?, self.mode(), self.current.state());
        let has_its_place = current.get(&self.buffer, Slot::member(join.sender()))? == join.entry();
        let is_trusted = self.join.via().iter().any(|server| server == resident);
        let added = match mode.auth_result(&meta) {
            _ if has_its_place => None,
            // It was overtaken by the join with which we came in, and may be an ancestor of that.
            _ if self.is_boundary_event(&join) => return Err(Error::PartialState),
            // A resident that lags behind makes a shallow join, which is no ancestor of our first one.
            Some((result, provenance))
                if meta.below_join
                    && result.verdict == Verdict::Accepted
                    && (is_trusted || provenance == Provenance::Join) =>
            {
                let result = self.add_as_head(&join, Basis::firm(result.before))?;
                if self.has_assumed_state(index) {
                    self.seek_true_state(&join, resident)?;
                }
                Some(result)
            }
            Some(_) => None,
            None if !is_trusted => {
                if !self.repeat_on_our_heads(&join)? {
                    return Ok(false);
                }
                None
            }
            None if self.join.is_partial()
                && self.check_at(mode, &join, &join.auth, current)?.is_ok() =>
            {
                self.bridge(&join);
                let result = self.add_as_head(&join, Basis::firm(current))?;
                self.seek_true_state(&join, resident)?;
                self.seek_holes(&join, resident)?;
                Some(result)
            }
            None => {
                if !self.join.is_partial() && self.pending.get(id).is_some() {
                    self.pending.boundary_events.insert(id.to_owned(), resident.to_owned());
                }
                return Ok(false);
            }
        };
        if let Some(result) = added.filter(|result| result.verdict == Verdict::Accepted) {
            self.push_out_if_lost(&join, result)?;
            self.confirm_member(join.sender(), Some(id))?;
        }
        self.outlast_own_leave(&join)?;
        self.refresh_current()?;
        self.announce()?;
        Ok(!self.current.is_interim())
    }

    /// If `event` kicks one of our users by one of two such joins, the other would put them back. So
    /// they are taken to have left. The two cite no member event, and are dated a millisecond apart.
    pub(crate) fn extend_kick_to_repeated_join(&mut self, event: &Event) -> Result<()> {
        let user = event.target().filter(|it| it.server_name() == self.identity.server_name);
        let user = user.filter(|_| event.membership() == Some(Membership::Leave));
        let Some(user) = user.filter(|&user| user != event.sender()) else { return Ok(()) };
        let slot = Slot::member(user);
        let cited = AuthEvents::load(&self.buffer, &event.auth)?.in_slot(slot).cloned();
        let (Some(cited), Some(standing)) =
            (cited, self.current.state().event(&self.buffer, slot)?)
        else {
            return Ok(());
        };
        for join in [&cited, &standing] {
            if join.membership() != Some(Membership::Join)
                || AuthEvents::load(&self.buffer, &join.auth)?.in_slot(slot).is_some()
            {
                return Ok(());
            }
        }
        let [one, other] = [cited, standing].map(|join| u64::from(join.origin_server_ts().0));
        if one.abs_diff(other) == 1 {
            self.record_departure(user, MilliSecondsSinceUnixEpoch::now());
            self.departures.check(user);
        }
        Ok(())
    }

    /// Signs `join` again where its parents do not matter, and says whether it did. Only its resident's
    /// word is used that the user has no member event. If they have one, it may be among the missing
    /// ancestors, and a join that does not follow it could be rejected with all that they then say.
    fn repeat_on_our_heads(&mut self, join: &Event) -> Result<bool> {
        let Some(confirmed) = self.join.confirmed_state() else { return Ok(false) };
        let (user, current) = (join.sender(), self.current.state());
        if AuthEvents::load(&self.buffer, &join.auth)?.iter().any(|it| it.membership().is_some())
            || current.get(&self.buffer, Slot::member(user))?.is_some()
            || !self.is_public_in(current)?
        {
            return Ok(false);
        }
        let content = join.content_as().unwrap_or_default();
        let draft = Draft::membership(user, user, Membership::Join, content);
        let cited = draft.auth_slots(self.version)?.into_iter();
        let cited = cited.filter_map(|slot| confirmed.event(&self.buffer, slot).transpose());
        let cited = cited.collect::<Result<AuthEvents>>()?;
        let parents = self.heads.to_cite().into_iter().map(|head| self.buffer.event(head));
        let parents = parents.collect::<Result<Vec<_>>>()?;
        let date = MilliSecondsSinceUnixEpoch(join.origin_server_ts().0.saturating_add(uint!(1)));
        let signed =
            self.ensure_may_sign(&draft).and_then(|()| self.sign(&draft, &parents, &cited, date));
        match signed.and_then(|event| self.admit(event)) {
            Err(error @ Error::Store(_)) => Err(error),
            admitted => Ok(admitted.is_ok()),
        }
    }
}
