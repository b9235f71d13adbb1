//! Check 5, that the state before an event allows it, under partial or under full state.

use ruma::OwnedEventId;
use wade_graph::{
    AuthEvents, Event, EventIndex, FullState, PartialState, Pdu, RoomState, State, Unauthorized,
};
use wade_store::rooms::{Footing, Judgement, LogIndex, Provisional, Standing, Verdict};

use super::{Engine, join::PartialJoin, merge::Merge};
use crate::Result;

/// Which of an event's two judgements is meant. States of different worlds are never resolved
/// together: they would conflict in every omitted member.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum World {
    Provisional { join: EventIndex },
    Settled,
}

/// Which auth events an event has chosen, beside those of a state that allows it.
pub(super) enum Cites {
    ThatState,
    Others,
}

/// A state, and what it rests on.
#[derive(Clone, Copy)]
pub(super) struct Basis {
    pub(super) state: State,
    pub(super) footing: Footing,
}

impl Basis {
    pub(super) fn firm(state: State) -> Self {
        Self { state, footing: Footing::Join }
    }
}

/// The states after an event's parents, all of which are placed.
pub(super) struct Parents {
    pub(super) states: Merge,
    footing: Footing,
}

impl Parents {
    pub(super) fn resolved_to(&self, state: State) -> Basis {
        Basis { state, footing: self.footing }
    }
}

impl World {
    pub(super) fn of(partial: &Option<PartialJoin>) -> Self {
        partial.as_ref().map_or(Self::Settled, |partial| Self::Provisional { join: partial.join })
    }

    pub(super) fn knowing(self, state: State) -> RoomState {
        match self {
            Self::Provisional { .. } => RoomState::Partial(PartialState(state)),
            Self::Settled => RoomState::Full(FullState(state)),
        }
    }

    /// `None` if the event is not placed in this world.
    pub(super) fn judgement(self, standing: &Standing) -> Option<(Judgement, Footing)> {
        match self {
            Self::Provisional { join } => (standing.provisional)
                .filter(|provisional| provisional.join == join)
                .map(|provisional| (provisional.judgement, provisional.footing)),
            Self::Settled => standing.settled.map(|judgement| (judgement, Footing::Join)),
        }
    }

    pub(super) fn rejects(self, standing: &Standing) -> bool {
        let verdict = self.judgement(standing).map(|(judgement, _)| judgement.verdict);
        standing.is_rejected() || verdict == Some(Verdict::Rejected)
    }
}

impl Engine {
    /// Judges a held event whose row is at `place`, and records the judgement.
    pub(super) fn judge(
        &mut self,
        world: World,
        event: &Event,
        basis: Basis,
        place: LogIndex,
    ) -> Result<Judgement> {
        let before = basis.state;
        let standing = self.ledger.standing(event.index)?;
        // What came with the join's answer is behind the state that we would judge it by.
        let is_behind = matches!(world, World::Provisional { join } if event.index < join);
        let verdict = if standing.unsound {
            Verdict::Rejected
        } else if is_behind {
            Verdict::Accepted
        } else {
            match self.check_at(world, event, &event.auth, before)? {
                Ok(Cites::Others) if world == World::Settled => {
                    self.find_suspects(event, before)?;
                    Verdict::Accepted
                }
                Ok(_) => Verdict::Accepted,
                Err(why) => {
                    tracing::debug!(event = %event.id(), ?world, "rejected by the state before it: {why}");
                    Verdict::Rejected
                }
            }
        };
        if let Some((earlier, _)) = world.judgement(&standing)
            && (earlier.before, earlier.verdict) == (before, verdict)
        {
            return Ok(earlier);
        }

        let after = match event.entry().filter(|_| verdict == Verdict::Accepted && !is_behind) {
            Some(entry) => before.with(&mut self.ledger, entry)?,
            None => before,
        };
        let judgement = Judgement { verdict, before, after };
        self.ledger.amend(event.index, |standing| match world {
            World::Provisional { join } => {
                standing.provisional =
                    Some(Provisional { judgement, join, footing: basis.footing });
            }
            World::Settled => standing.settled = Some(judgement),
        })?;
        if world == World::Settled {
            self.dismiss_suspect(event.index);
            self.note_reliance(event, place)?;
            if standing.is_rejected() != (verdict == Verdict::Rejected) {
                self.cascade(event.index)?;
            }
        }
        Ok(judgement)
    }

    /// Whether `state` allows an event that its own auth events, `auth`, allow.
    pub(super) fn check_at(
        &mut self,
        world: World,
        pdu: &Pdu,
        auth: &[EventIndex],
        state: State,
    ) -> Result<Result<Cites, Unauthorized>> {
        for &cited in auth {
            if world.rejects(&self.ledger.standing(cited)?) {
                return Ok(Err(Unauthorized("it cites a rejected event".to_owned())));
            }
        }
        let slots = match pdu.auth_slots(self.version) {
            Ok(slots) => slots,
            Err(why) => return Ok(Err(why)),
        };
        // Nearly always it cites just what the state has, and then no event need be loaded.
        let entries = slots.iter().filter_map(|&slot| state.get(&self.ledger, slot).transpose());
        let entries = entries.collect::<Result<Vec<_>>>()?;
        if entries.len() == auth.len() && entries.iter().all(|entry| auth.contains(&entry.event)) {
            return Ok(Ok(Cites::ThatState));
        }
        let cited = AuthEvents::load(&self.ledger, auth)?;
        let actual = AuthEvents::select(&self.ledger, world.knowing(state), &slots, &cited)?;
        Ok(match actual.same_as(&cited) {
            true => Ok(Cites::ThatState),
            false => actual.check(self.version, pdu).map(|()| Cites::Others),
        })
    }

    /// `None` unless all of them are placed in `world`.
    pub(super) fn parents(&mut self, world: World, pdu: &Pdu) -> Result<Option<Parents>> {
        let mut parents = self.parents_among(world, pdu.prev_events())?;
        if let Some(parents) = parents.as_mut().filter(|_| self.vouches_for_its_past(pdu)) {
            parents.footing = Footing::Join;
        }
        Ok(parents)
    }

    pub(super) fn parents_among(
        &mut self,
        world: World,
        ids: &[OwnedEventId],
    ) -> Result<Option<Parents>> {
        let (mut states, mut footing) = (Vec::new(), Footing::Join);
        for parent in ids {
            let found = self.ledger.find_standing(parent)?;
            let Some(placed) = found.and_then(|(_, standing)| world.judgement(&standing)) else {
                return Ok(None);
            };
            states.push(placed.0.after);
            footing = footing.max(placed.1);
        }
        Ok(Some(Parents { states: states.into_iter().collect(), footing }))
    }

    /// The state before an event, from its parents, whatever it costs.
    pub(super) fn derive_now(&mut self, world: World, pdu: &Pdu) -> Result<Option<Basis>> {
        let Some(parents) = self.parents(world, pdu)? else { return Ok(None) };
        Ok(Some(parents.resolved_to(self.resolve_now(&parents.states)?)))
    }
}
