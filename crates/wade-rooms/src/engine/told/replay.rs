//! Working out disputed states from a stretch of history of any length, a turn at a time (journal/disputed-states.md).

use std::{
    collections::{BTreeSet, HashMap},
    mem,
};

use ruma::OwnedServerName;
use wade_graph::{EventIndex, FullState, Graph, Prefix, State};

use super::Corrections;
use crate::{DisputedPast, Result, StateEpoch, disputes::depth_to_decide};

/// The progress of one replay. No record names its states, so they last only as long as its epoch.
pub struct Replay {
    epoch: StateEpoch,
    /// The next is last.
    unplayed: Vec<EventIndex>,
    /// The depth from which it began, unless that is the room's creation.
    began_at: Option<u64>,
    /// One of the states that it began with, which knows the auth events from before then.
    base: State,
    before: HashMap<EventIndex, State>,
    after: HashMap<EventIndex, State>,
    is_allowed: HashMap<EventIndex, bool>,
}

impl Replay {
    /// Takes the state before each event at the edge of `past`, as assembled in that `epoch`.
    pub fn new(
        past: &DisputedPast,
        bases: Vec<(EventIndex, FullState)>,
        epoch: StateEpoch,
    ) -> Self {
        Self {
            epoch,
            unplayed: past.passed.iter().copied().chain(past.edge()).collect(),
            began_at: past.edge().next().map(|_| past.depth()),
            base: bases.last().map_or(State::EMPTY, |(_, state)| state.state()),
            before: bases.into_iter().map(|(event, state)| (event, state.state())).collect(),
            after: HashMap::new(),
            is_allowed: HashMap::new(),
        }
    }

    pub(crate) fn resolved(&mut self, event: EventIndex, before: State) {
        self.before.insert(event, before);
    }
}

/// What a replay has come to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Replayed {
    /// The disputed states are what the history says. So many of them were wrong.
    Settled(usize),
    /// An entry would change on the witnesses' word alone, unless the replay begins at this depth.
    NeedsDepth(u64),
    /// Some event may be forged, or the room has changed meanwhile.
    Undecided,
}

/// Why a turn has ended.
pub(crate) enum ReplayTurn {
    Unfinished,
    /// The states after this event's parents take too long to resolve on the writer.
    Costly(EventIndex, Vec<State>),
    Over(Replayed),
}

impl Corrections<'_> {
    /// `parties` are the witnesses that have told the states with which `replay` began.
    pub(crate) fn replay(
        &mut self,
        replay: &mut Replay,
        parties: &BTreeSet<OwnedServerName>,
    ) -> Result<ReplayTurn> {
        if replay.epoch != self.base.agenda.merges.epoch || self.base.may_be_made_up() {
            return Ok(ReplayTurn::Over(Replayed::Undecided));
        } else if replay.unplayed.is_empty() {
            return self.settle_by(replay, parties).map(ReplayTurn::Over);
        }
        let participation = self.base.log.participation();
        let mut auth = self.history().backfill_auth(participation, &[])?.going_by(replay.base);
        auth.is_allowed = mem::take(&mut replay.is_allowed);
        let mut turn = ReplayTurn::Unfinished;
        for _ in 0..self.base.cache().tuning.backfill_reauth_rows {
            let Some(&index) = replay.unplayed.last() else { break };
            if replay.after.contains_key(&index) {
                replay.unplayed.pop();
                continue;
            }
            let event = self.base.buffer.event(index)?;
            // Other servers may or may not count such an event, so nothing is known of what follows it.
            if self.is_in_doubt(&event) {
                return Ok(ReplayTurn::Over(Replayed::Undecided));
            }
            let Some(&before) = replay.before.get(&index) else {
                let (mut states, mut unplayed) = (Vec::new(), Vec::new());
                for id in event.prev_events() {
                    let Some(parent) = self.base.buffer.find(id)? else {
                        return Ok(ReplayTurn::Over(Replayed::Undecided));
                    };
                    match replay.after.get(&parent) {
                        Some(&state) => states.push(state),
                        None => unplayed.push(parent),
                    }
                }
                if !unplayed.is_empty() {
                    replay.unplayed.extend(unplayed);
                } else if let Some(state) =
                    self.base.resolve_if_cheap(&states.iter().copied().collect())?
                {
                    replay.resolved(index, state);
                } else {
                    turn = ReplayTurn::Costly(index, states);
                    break;
                }
                continue;
            };
            // It may cite an event that only an earlier state can confirm, or only that on another branch.
            let cited = match self.history().authorize_exactly(&mut auth, &event, before)? {
                Ok(after) => {
                    replay.after.insert(index, after);
                    continue;
                }
                Err((cited, _)) => self.base.buffer.find(&cited)?,
            };
            match (replay.began_at, cited.filter(|it| !replay.after.contains_key(it))) {
                (Some(depth @ 1..), _) => {
                    return Ok(ReplayTurn::Over(Replayed::NeedsDepth(depth / 2)));
                }
                (_, Some(cited)) => replay.unplayed.push(cited),
                (_, None) => return Ok(ReplayTurn::Over(Replayed::Undecided)),
            }
        }
        replay.is_allowed = auth.is_allowed;
        Ok(turn)
    }

    fn settle_by(
        &mut self,
        replay: &Replay,
        parties: &BTreeSet<OwnedServerName>,
    ) -> Result<Replayed> {
        let (mut decided, mut changes) = (Vec::new(), Vec::new());
        for event in
            BTreeSet::from_iter(self.base.supplied.disputes.iter().map(|(event, ..)| event))
        {
            let told = self.base.buffer.meta(event)?.supplied_state;
            if let Some((told, &derived)) = told.zip(replay.before.get(&event)) {
                let own = told.diff(&self.base.buffer, derived, Prefix::ALL)?;
                decided.push((event, derived, !own.is_empty()));
                changes.extend(own);
            }
        }
        if let Some((needed, began_at)) =
            depth_to_decide(&self.base.buffer, &changes)?.zip(replay.began_at)
            && needed < began_at
        {
            return Ok(Replayed::NeedsDepth(needed));
        }
        for &(event, derived, _) in &decided {
            self.overrule_supplied_state(event, derived, Some(derived))?;
            match replay.began_at {
                Some(_) => self.base.supplied.disputes.settle(event, parties),
                None => self.base.supplied.remove(event),
            }
        }
        Ok(Replayed::Settled(decided.iter().filter(|(.., was_wrong)| *was_wrong).count()))
    }
}
