//! Checking that the state before an event allows it, under partial or under full state.

use ruma::OwnedEventId;
use wade_graph::{
    AuthEvents, Event, EventIndex, Lookup, Membership, PartialState, Pdu, RoomState, Slot, State,
    Unauthorized,
};
use wade_store::rooms::{AuthResult, EventMeta, LogIndex, Provenance, Provisional, Verdict};

use crate::{
    Result,
    engine::{Engine, heads::resolve::Merge},
    full_state::full,
};

/// Which of an event's two verdicts is meant. Partial and full states are never resolved together:
/// they would conflict in every omitted member.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum AuthMode {
    Provisional { join: EventIndex },
    Full,
}

/// Which auth events an event has chosen, beside those of a state that allows it.
pub(crate) enum Cites {
    ThatState,
    Others,
}

/// A state, and what it rests on.
#[derive(Clone, Copy)]
pub(crate) struct Basis {
    pub(crate) state: State,
    pub(crate) provenance: Provenance,
}

impl Basis {
    pub(crate) fn firm(state: State) -> Self {
        Self { state, provenance: Provenance::Join }
    }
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

impl AuthMode {
    pub(crate) fn knowing(self, state: State) -> RoomState {
        match self {
            Self::Provisional { .. } => RoomState::Partial(PartialState::new(state)),
            Self::Full => RoomState::Full(full(state)),
        }
    }

    /// `None` if the event has not been authorized in this mode.
    pub(crate) fn auth_result(self, meta: &EventMeta) -> Option<(AuthResult, Provenance)> {
        match self {
            Self::Provisional { join } => (meta.provisional)
                .filter(|provisional| provisional.join == join)
                .map(|provisional| (provisional.auth_result, provisional.provenance)),
            Self::Full => meta.under_full_state.map(|auth_result| (auth_result, Provenance::Join)),
        }
    }

    pub(crate) fn rejects(self, meta: &EventMeta) -> bool {
        let verdict = self.auth_result(meta).map(|(auth_result, _)| auth_result.verdict);
        meta.is_rejected() || verdict == Some(Verdict::Rejected)
    }
}

impl Engine {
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
        let meta = self.buffer.meta(event.index)?;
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
            Some(entry) => before.with(&mut self.buffer, entry)?,
            None => before,
        };
        let auth_result = AuthResult { verdict, before, after };
        self.record_grounds(mode, event, auth_result, log_index)?;
        self.buffer.amend(event.index, |meta| match mode {
            AuthMode::Provisional { join } => {
                meta.provisional =
                    Some(Provisional { auth_result, join, provenance: basis.provenance });
            }
            AuthMode::Full => meta.under_full_state = Some(auth_result),
        })?;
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
            if mode.rejects(&self.buffer.meta(cited)?) {
                return Ok(Err(Unauthorized("it cites a rejected event".to_owned())));
            }
        }
        let slots = match pdu.auth_slots(self.version) {
            Ok(slots) => slots,
            Err(why) => return Ok(Err(why)),
        };
        // Nearly always it cites just what the state has, and then no event need be loaded.
        let entries = slots.iter().filter_map(|&slot| state.get(&self.buffer, slot).transpose());
        let entries = entries.collect::<Result<Vec<_>>>()?;
        if entries.len() == auth.len() && entries.iter().all(|entry| auth.contains(&entry.event)) {
            return Ok(Ok(Cites::ThatState));
        }
        let cited = AuthEvents::load(&self.buffer, auth)?;
        let actual = AuthEvents::select(&self.buffer, mode.knowing(state), &slots, &cited)?;
        Ok(match actual.same_as(&cited) {
            true => Ok(Cites::ThatState),
            false if self.leaves_after_doubtful_kick(pdu, &actual, mode.knowing(state))? => {
                Ok(Cites::Others)
            }
            false => actual.check(self.version, pdu).map(|()| Cites::Others),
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
        let kicker = kick.map(|kick| state.lookup(&self.buffer, Slot::member(kick.sender())));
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

    /// The same under full state, where `event` may have [gone ahead](super::absent_parents) of some.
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
            let Some((index, meta)) = self.buffer.find_meta(parent)? else { return Ok(None) };
            let Some(in_graph) = mode.auth_result(&meta) else { return Ok(None) };
            if mode == AuthMode::Full && self.has_sealed_state(index)? {
                return Ok(None);
            }
            states.push(in_graph.0.after);
            provenance = provenance.max(in_graph.1);
        }
        Ok(Some(Parents { states: self.merge_in(mode, states), provenance }))
    }

    pub(crate) fn merge_in(
        &self,
        mode: AuthMode,
        states: impl IntoIterator<Item = State>,
    ) -> Merge {
        let merge = Merge::from_iter(states);
        match mode {
            AuthMode::Provisional { .. } => merge.partial_since(self.log.join_boundary().depth),
            AuthMode::Full => merge,
        }
    }

    /// The state before an event, from its parents, whatever it costs.
    pub(crate) fn derive_now(&mut self, mode: AuthMode, pdu: &Pdu) -> Result<Option<Basis>> {
        let Some(parents) = self.parents(mode, pdu)? else { return Ok(None) };
        Ok(Some(parents.resolved_to(self.resolve_now(&parents.states)?)))
    }
}
