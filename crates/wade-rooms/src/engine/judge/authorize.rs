//! Checking that the state before an event allows it, under partial or under full state.

use ruma::OwnedEventId;
use wade_graph::{
    AuthEvents, Event, EventIndex, Lookup, Membership, Pdu, RoomState, Slot, State, Unauthorized,
};
use wade_store::rooms::{AuthResult, LogIndex, Provenance, Provisional, Verdict};

use super::Judge;
use crate::{
    Display, Result,
    engine::base::{AuthMode, Basis, Merge},
};

/// Which auth events an event has chosen, beside those of a state that allows it.
pub(crate) enum Cites {
    ThatState,
    Others,
}

/// The states after an event's parents, all of which are in the graph.
pub(crate) struct Parents {
    pub(crate) states: Merge,
    provenance: Provenance,
}

impl Parents {
    pub(crate) fn resolved_to(&self, state: State) -> Basis {
        Basis { state, provenance: self.provenance }
    }
}

impl Judge<'_> {
    /// Authorizes a stored event whose row is at `log_index`, and records the verdict.
    pub(crate) fn authorize(
        &mut self,
        mode: AuthMode,
        event: &Event,
        basis: Basis,
        log_index: LogIndex,
    ) -> Result<AuthResult> {
        let before = basis.state;
        if self.may_have_outlasted_a_key(event) {
            self.reassess(event)?;
        }
        let meta = self.base.buffer.meta(event.index)?;
        // What came with the join's answer is older than the state that we would check it against.
        let is_behind = matches!(mode, AuthMode::Provisional { join } if event.index < join);
        // Partial state does not overrule what an earlier participation's full state has rejected.
        let verdict = if meta.fails_auth_events || mode != AuthMode::Full && meta.is_rejected() {
            Verdict::Rejected
        } else if is_behind {
            Verdict::Accepted
        } else {
            let auth = self.true_auth_events(event)?;
            match self.check_at(mode, event, &auth, before)? {
                Ok(Cites::Others) if mode == AuthMode::Full => {
                    self.find_unconfirmed_auth(event, before)?;
                    match self.rests_on_rejected(event)? {
                        true => Verdict::Rejected,
                        false => Verdict::Accepted,
                    }
                }
                Ok(_) => Verdict::Accepted,
                Err(_)
                    if mode == AuthMode::Full
                        && (self.stands_by_state_at_join(event)?
                            || self.fails_only_by_a_guess(event, before)?) =>
                {
                    Verdict::Accepted
                }
                Err(why) => {
                    tracing::debug!(event = %event.id(), ?mode, "rejected by the state before it: {why}");
                    Verdict::Rejected
                }
            }
        };
        if let Some((earlier, _)) = mode.auth_result(&meta)
            && (earlier.before, earlier.verdict) == (before, verdict)
        {
            self.record_grounds(mode, event, earlier, log_index)?;
            return Ok(earlier);
        }

        let after = match event.entry().filter(|_| verdict == Verdict::Accepted && !is_behind) {
            Some(entry) => before.with(&mut self.base.buffer, entry)?,
            None => before,
        };
        let auth_result = AuthResult { verdict, before, after };
        self.record_grounds(mode, event, auth_result, log_index)?;
        match mode {
            AuthMode::Provisional { join } => {
                let provisional = Provisional { auth_result, join, provenance: basis.provenance };
                self.base.buffer.set_provisional(event.index, provisional)?;
            }
            AuthMode::Full => self.base.buffer.set_under_full_state(event.index, auth_result)?,
        }
        if mode == AuthMode::Full {
            self.confirm_auth_event(event.index);
            self.record_reliance(event, log_index)?;
            if meta.is_rejected() != (verdict == Verdict::Rejected) {
                self.cascade(event.index)?;
            }
        }
        Ok(auth_result)
    }

    /// Whether `state` allows an event that its own auth events, `auth`, allow.
    pub(crate) fn check_at(
        &mut self,
        mode: AuthMode,
        pdu: &Pdu,
        auth: &[EventIndex],
        state: State,
    ) -> Result<Result<Cites, Unauthorized>> {
        for &cited in auth {
            if mode.rejects(&self.base.buffer.meta(cited)?) {
                return Ok(Err(Unauthorized("it cites a rejected event".to_owned())));
            }
        }
        let slots = match pdu.auth_slots(self.base.version) {
            Ok(slots) => slots,
            Err(why) => return Ok(Err(why)),
        };
        // Nearly always it cites just what the state has, and then no event need be loaded.
        let entries =
            slots.iter().filter_map(|&slot| state.get(&self.base.buffer, slot).transpose());
        let entries = entries.collect::<Result<Vec<_>>>()?;
        if entries.len() == auth.len() && entries.iter().all(|entry| auth.contains(&entry.event)) {
            return Ok(Ok(Cites::ThatState));
        }
        let cited = AuthEvents::load(&self.base.buffer, auth)?;
        let actual = AuthEvents::select(&self.base.buffer, mode.knowing(state), &slots, &cited)?;
        Ok(match actual.same_as(&cited) {
            true => Ok(Cites::ThatState),
            false if self.leaves_after_doubtful_kick(pdu, &actual, mode.knowing(state))? => {
                Ok(Cites::Others)
            }
            false => actual.check(self.base.version, pdu).map(|()| Cites::Others),
        })
    }

    /// Whether a user leaves who, in a partial `state`, was kicked by somebody not known to be a member.
    /// Their server evidently rejects the kick. They are out either way, so we need not take sides.
    fn leaves_after_doubtful_kick(
        &self,
        pdu: &Pdu,
        actual: &AuthEvents,
        state: RoomState,
    ) -> Result<bool> {
        let is_leave = |event: &Pdu| event.membership() == Some(Membership::Leave);
        if !is_leave(pdu) || pdu.target() != Some(pdu.sender()) {
            return Ok(false);
        }
        let kick = actual.in_slot(Slot::member(pdu.sender())).filter(|event| is_leave(event));
        let kicker = kick.map(|kick| state.lookup(&self.base.buffer, Slot::member(kick.sender())));
        Ok(kicker.transpose()? == Some(Lookup::Unknown))
    }

    /// `None` unless all of them have been authorized in `mode`.
    pub(crate) fn parents(&mut self, mode: AuthMode, pdu: &Pdu) -> Result<Option<Parents>> {
        let mut parents = self.parents_among(mode, pdu.prev_events())?;
        if let Some(parents) = parents.as_mut().filter(|_| self.vouches_for_its_past(pdu)) {
            parents.provenance = Provenance::Join;
        }
        Ok(parents)
    }

    /// The same under full state, where `event` may have [gone ahead](crate::engine::flows::receive::absent_parents) of some.
    pub(crate) fn parents_with_a_say(&mut self, event: &Event) -> Result<Option<Parents>> {
        if let Some(all) = self.parents(AuthMode::Full, event)? {
            return Ok(Some(all));
        }
        let sources = self.sources_of(event)?.filter(|it| !it.usable.is_empty());
        sources.map_or(Ok(None), |it| self.parents_among(AuthMode::Full, &it.usable))
    }

    pub(crate) fn parents_among(
        &mut self,
        mode: AuthMode,
        ids: &[OwnedEventId],
    ) -> Result<Option<Parents>> {
        let (mut states, mut provenance) = (Vec::new(), Provenance::Join);
        for parent in ids {
            let Some((index, meta)) = self.base.buffer.find_meta(parent)? else { return Ok(None) };
            let Some(in_graph) = mode.auth_result(&meta) else { return Ok(None) };
            if mode == AuthMode::Full && self.base.has_sealed_state(index)? {
                return Ok(None);
            }
            states.push(in_graph.0.after);
            provenance = provenance.max(in_graph.1);
        }
        Ok(Some(Parents { states: self.base.merge_in(mode, states), provenance }))
    }

    /// The state before an event, from its parents, whatever it costs.
    pub(crate) fn derive_now(&mut self, mode: AuthMode, pdu: &Pdu) -> Result<Option<Basis>> {
        let Some(parents) = self.parents(mode, pdu)? else { return Ok(None) };
        Ok(Some(parents.resolved_to(self.base.resolve_now(&parents.states)?)))
    }

    /// Whether our users may build on an event even if assumed states lie behind it. Otherwise, in a
    /// busy room, each of their events would fork from the join, and cost every server a merge of all
    /// that has changed since. The resident has the ancestors of its own events, so we trust it here
    /// as we do for the join's parents. Only a message counts, since another server may sign an
    /// invite (journal/the-join-boundary.md).
    fn vouches_for_its_past(&self, pdu: &Pdu) -> bool {
        self.base
            .join
            .partial
            .as_ref()
            .is_some_and(|partial| pdu.sender().server_name() == partial.resident)
            && pdu.state_key().is_none()
            && self.base.log.end().0 - self.base.log.floor().0
                >= self.base.cache().tuning.long_resync
    }

    pub(crate) fn merge_of(&mut self, parents: &[EventIndex]) -> Result<Merge> {
        let mode = self.base.mode();
        let metas = parents.iter().map(|&parent| self.base.buffer.meta(parent));
        let metas = metas.collect::<Result<Vec<_>>>()?;
        Ok(self
            .base
            .merge_in(mode, metas.iter().filter_map(|meta| Some(mode.auth_result(meta)?.0.after))))
    }

    pub(crate) fn state_after(&mut self, parents: &[EventIndex]) -> Result<State> {
        let merge = self.merge_of(parents)?;
        self.base.resolve_now(&merge)
    }

    /// Whether our user's `message` fails the state `before` it only because their join has lost there, while
    /// that state is a guess. Guesses are replaced one at a time, and clients must not lose it in between.
    fn fails_only_by_a_guess(&mut self, message: &Event, before: State) -> Result<bool> {
        if message.sender().server_name() != self.base.identity.server_name
            || message.state_key().is_some()
            || message.is_redaction()
            || self.base.row_of(message.index)?.is_none_or(|row| row.display != Display::Live)
            || self.base.buffer.meta(message.index)?.supplied_state.is_some()
            || self.base.buffer.meta(message.index)?.grounds.told.is_some()
            || self.known_from_parents(message, before)?.is_some()
        {
            return Ok(false);
        }
        let state = self.with_senders_membership(message, before)?;
        Ok(self.check_at(AuthMode::Full, message, &message.auth, state)?.is_ok())
    }

    /// The sender's join may lose among only some of the branches. A later ban is another matter.
    pub(crate) fn with_senders_membership(
        &mut self,
        event: &Event,
        mut state: State,
    ) -> Result<State> {
        let slot = Slot::member(event.sender());
        if let Some(cited) = AuthEvents::load(&self.base.buffer, &event.auth)?.in_slot(slot)
            && let Some(membership) = cited.entry()
            && state.get(&self.base.buffer, slot)?.is_none_or(|entry| entry.event < cited.index)
        {
            state = state.with(&mut self.base.buffer, membership)?;
        }
        Ok(state)
    }
}
