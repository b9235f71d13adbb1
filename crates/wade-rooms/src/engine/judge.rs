//! Check 5, that the state before an event allows it, under partial or under full state.

use wade_graph::{
    AuthEvents, Event, EventIndex, FullState, Graph, PartialState, Pdu, RoomState, State,
    Unauthorized, resolve,
};
use wade_store::rooms::{Footing, Judgement, Provisional, Standing, Verdict};

use super::{Engine, join::PartialJoin};
use crate::Result;

/// A wide graph merges the same few sets of states again and again.
const RESOLUTIONS_KEPT: usize = 256;

/// Which of an event's two judgements is meant. States of different worlds are never resolved
/// together: they would conflict in every omitted member.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum World {
    Provisional { join: EventIndex },
    Settled,
}

/// The state before an event, and what it rests on.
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
    /// Judges a held event and records the judgement.
    pub(super) fn judge(&mut self, world: World, event: &Event, basis: Basis) -> Result<Judgement> {
        let before = basis.state;
        let standing = self.ledger.standing(event.index)?;
        // What came with the join's answer is behind the state that we would judge it by.
        let is_behind = matches!(world, World::Provisional { join } if event.index < join);
        let verdict = if standing.unsound {
            Verdict::Rejected
        } else if is_behind {
            Verdict::Accepted
        } else if let Err(why) = self.check_at(world, event, &event.auth, before)? {
            tracing::debug!(event = %event.id(), ?world, "rejected by the state before it: {why}");
            Verdict::Rejected
        } else {
            Verdict::Accepted
        };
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
        if world == World::Settled && verdict == Verdict::Rejected && !standing.unsound {
            self.reject_citers(event.index)?;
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
    ) -> Result<Result<(), Unauthorized>> {
        for &cited in auth {
            if world.rejects(&self.ledger.standing(cited)?) {
                return Ok(Err(Unauthorized("it cites a rejected event".to_owned())));
            }
        }
        let slots = match pdu.auth_slots(self.version) {
            Ok(slots) => slots,
            Err(why) => return Ok(Err(why)),
        };
        let cited = AuthEvents::load(&self.ledger, auth)?;
        let actual = AuthEvents::select(&self.ledger, world.knowing(state), &slots, &cited)?;
        Ok(if actual.same_as(&cited) { Ok(()) } else { actual.check(self.version, pdu) })
    }

    /// What cites a rejected event is rejected too, even if it was stored first.
    fn reject_citers(&mut self, rejected: EventIndex) -> Result<()> {
        let mut unvisited = vec![(rejected, rejected)];
        while let Some((cited, after)) = unvisited.pop() {
            let citers = self.ledger.citers(cited, after)?;
            unvisited.extend(citers.last().map(|&last| (cited, last)));
            for citer in citers {
                let standing = self.ledger.standing(citer)?;
                if !standing.unsound && standing.settled.is_none() {
                    self.ledger.amend(citer, |standing| standing.unsound = true)?;
                    unvisited.push((citer, citer));
                }
            }
        }
        Ok(())
    }

    /// The state before an event, from its parents. `None` unless all are placed in `world`.
    pub(super) fn derive(&mut self, world: World, pdu: &Pdu) -> Result<Option<Basis>> {
        let (mut states, mut footing) = (Vec::new(), Footing::Join);
        for parent in pdu.prev_events() {
            let found = self.ledger.find_standing(parent)?;
            let Some(placed) = found.and_then(|(_, standing)| world.judgement(&standing)) else {
                return Ok(None);
            };
            states.push(placed.0.after);
            footing = footing.max(placed.1);
        }
        Ok(Some(Basis { state: self.resolve(states)?, footing }))
    }

    pub(super) fn resolve(&mut self, mut states: Vec<State>) -> Result<State> {
        states.sort_unstable();
        states.dedup();
        if let [state] = states[..] {
            return Ok(state);
        }
        if let Some(&resolved) = self.resolutions.get(&states) {
            return Ok(resolved);
        }
        let resolved = resolve(&mut self.ledger, self.version, &states)?;
        if self.resolutions.len() == RESOLUTIONS_KEPT {
            self.resolutions.clear();
        }
        self.resolutions.insert(states, resolved);
        Ok(resolved)
    }
}
