//! Recording what the state before an event rests on (ruling 16, who reads follows from a state).
//!
//! Verdicts go by the best state that we have, even a guess. Who reads does not, so each event
//! inherits from its parents whether its state is known (journal/told-states.md).

use ruma::OwnedEventId;
use wade_graph::{Event, EventHash, State};
use wade_store::rooms::{
    AuthResult, EventMeta, FullGround, LogIndex, PartialGround, Provenance, Provisional, Verdict,
};

use super::Judge;
use crate::{
    Result, ancestry,
    engine::base::{AuthMode, MOST_PASSED, WayBack},
};

/// What the parents of an event say of the state before it.
enum Inherited {
    /// Some parent has no full state.
    Nothing,
    /// A witness's word and our own state have been merged, and still differ.
    Disputed,
    Unknown {
        since: LogIndex,
    },
    Known(State),
    /// Those that have a say have known states, and some other has none.
    LacksAParent,
}

/// The parents from which the state before an event in the graph is worked out.
#[derive(Default)]
pub(crate) struct Sources {
    pub(crate) usable: Vec<OwnedEventId>,
    /// What may have changed the state has no say in it.
    pub(crate) lacks_a_parent: bool,
    /// Some such parent is held, and may yet get a state.
    pub(crate) awaits_a_parent: bool,
}

impl Judge<'_> {
    /// `event` is about to get `result` in `mode`, at `row`.
    pub(super) fn record_grounds(
        &mut self,
        mode: AuthMode,
        event: &Event,
        result: AuthResult,
        row: LogIndex,
    ) -> Result<()> {
        let meta = self.base.buffer.meta(event.index)?;
        let earlier = meta.grounds;
        let mut grounds = earlier;
        match mode {
            AuthMode::Provisional { join } if join == event.index => {
                grounds.partial = PartialGround::FollowsJoin;
            }
            AuthMode::Provisional { .. } => grounds.partial = self.partial_ground(mode, event)?,
            AuthMode::Full => {
                let inherited;
                (inherited, grounds.settled_until) = self.inherited(event, result.before)?;
                grounds.full = self.full_ground(event, inherited, result, row)?;
                grounds.known_ancestor = match grounds.full {
                    FullGround::Unknown { .. } | FullGround::LacksAParent => {
                        self.base.known_ancestor_of(event)?
                    }
                    _ => None,
                };
                self.base.list_if_guess(event.index, grounds.full, row);
            }
        }
        if grounds != earlier {
            self.base.buffer.set_grounds(event.index, grounds)?;
        }
        let mut now = EventMeta { grounds, ..meta };
        match mode {
            AuthMode::Full => now.under_full_state = Some(result),
            AuthMode::Provisional { join } => {
                now.provisional =
                    Some(Provisional { auth_result: result, join, provenance: Provenance::Join });
            }
        }
        self.review_readers(event, &meta, &now)?;
        Ok(())
    }

    fn partial_ground(&mut self, mode: AuthMode, event: &Event) -> Result<PartialGround> {
        let mut ground = PartialGround::BesideJoin;
        for parent in event.prev_events() {
            match self
                .base
                .buffer
                .find_meta(parent)?
                .filter(|(_, it)| mode.auth_result(it).is_some())
            {
                Some((_, parent)) => ground = ground.max(parent.grounds.partial),
                None if self.base.is_boundary_event(event) => return Ok(PartialGround::BesideJoin),
                None => return Ok(PartialGround::AfterGap),
            }
        }
        Ok(ground)
    }

    fn full_ground(
        &mut self,
        event: &Event,
        inherited: Inherited,
        result: AuthResult,
        row: LogIndex,
    ) -> Result<FullGround> {
        let meta = self.base.buffer.meta(event.index)?;
        let inherited = match meta.supplied_state {
            Some(_) => Inherited::Unknown { since: row },
            None => inherited,
        };
        let before = match (inherited, meta.grounds.told) {
            (Inherited::LacksAParent, _) => return Ok(FullGround::LacksAParent),
            (Inherited::Known(state), _) | (_, Some(state)) => state,
            // Its parents have expired or are sealed, and it keeps the state that it had.
            (Inherited::Nothing, None) if meta.under_full_state.is_some() => {
                return Ok(meta.grounds.full);
            }
            (Inherited::Unknown { since }, None) => return Ok(FullGround::Unknown { since }),
            (Inherited::Nothing | Inherited::Disputed, None) => {
                return Ok(FullGround::Unknown { since: row });
            }
        };
        if self.is_same_state(before, result.before)? {
            return Ok(FullGround::Known);
        }
        let after = match event.entry().filter(|_| result.verdict == Verdict::Accepted) {
            Some(entry) => before.with(&mut self.base.buffer, entry)?,
            None => before,
        };
        Ok(FullGround::Edited { before, after })
    }

    /// The state that decides who reads `event`, if its parents give one. Their results resolve to
    /// `derived`.
    pub(crate) fn known_from_parents(
        &mut self,
        event: &Event,
        derived: State,
    ) -> Result<Option<State>> {
        Ok(match self.inherited(event, derived)?.0 {
            Inherited::Known(state) => Some(state),
            _ => None,
        })
    }

    /// Whether more is known of the state before `event` than when it was authorized. Its parents' results
    /// resolve to `derived`.
    pub(crate) fn has_better_grounds(&mut self, event: &Event, derived: State) -> Result<bool> {
        let grounds = self.base.buffer.meta(event.index)?.grounds;
        Ok(match (grounds.full, self.inherited(event, derived)?.0) {
            (FullGround::Unknown { .. }, Inherited::Known(_) | Inherited::LacksAParent) => true,
            (FullGround::LacksAParent, _) => {
                self.sources_of(event)?.is_some_and(|it| !it.lacks_a_parent)
            }
            _ => false,
        })
    }

    /// With it comes the row before which guesses are settled for `event`.
    fn inherited(
        &mut self,
        event: &Event,
        derived: State,
    ) -> Result<(Inherited, Option<LogIndex>)> {
        let own = self.base.buffer.meta(event.index)?;
        let (mut parents, mut settled_until) = (Vec::new(), own.grounds.settled_until);
        let is_bridge = self.base.is_bridge(event);
        let sources = if is_bridge { self.sources_of(event)? } else { None };
        for parent in sources.as_ref().map_or(event.prev_events(), |it| &it.usable) {
            let parent = self.base.buffer.find_meta(parent)?;
            let Some((parent, result)) = parent.and_then(|it| Some((it, it.1.under_full_state?)))
            else {
                return Ok((Inherited::Nothing, settled_until));
            };
            settled_until = settled_until.max(parent.1.grounds.settled_until);
            parents.push((parent, result.after));
        }

        let (mut states, mut latest_guess) = (Vec::new(), None);
        let (mut has_edited, mut has_ours, mut has_doubtful_levels) = (false, false, false);
        let row = own.log_index.unwrap_or(self.base.log.end());
        for ((index, parent), mut state) in parents {
            match parent.grounds.full {
                FullGround::Known | FullGround::LacksAParent => has_ours = true,
                FullGround::Edited { after, .. } => (state, has_edited) = (after, true),
                FullGround::Unknown { since } => {
                    // No head stood for such a parent, so its guess counts only from here.
                    let is_new = parent.below_join
                        || parent.is_rejected()
                        || self.base.buffer.is_from_outside(index)?;
                    latest_guess =
                        latest_guess.max(Some(if is_new { since.max(row) } else { since }));
                }
            }
            states.push(state);
            has_doubtful_levels |= self.leaves_state_in_doubt(index)?;
        }
        if has_doubtful_levels || self.differ_in_redacted_levels(&states)? {
            latest_guess = latest_guess.max(Some(row));
        }
        if let Some(since) = latest_guess.filter(|&since| Some(since) >= settled_until) {
            settled_until = settled_until.max(self.base.settlement_behind(event, since)?);
        }
        let inherited = match latest_guess.filter(|&since| Some(since) >= settled_until) {
            _ if sources.as_ref().is_some_and(|it| it.awaits_a_parent) => {
                Inherited::Unknown { since: row }
            }
            Some(since) => Inherited::Unknown { since },
            None if sources.is_some_and(|it| it.lacks_a_parent) => Inherited::LacksAParent,
            None if !has_edited => Inherited::Known(derived),
            // A witness's word holds on its own branch. If it still differs once that is merged with
            // ours, it would decide who reads in the whole room, and for good.
            None => {
                match self.base.resolve_if_cheap(&self.base.merge_in(AuthMode::Full, states))? {
                    Some(state) if !has_ours || self.is_same_state(state, derived)? => {
                        Inherited::Known(state)
                    }
                    _ => Inherited::Disputed,
                }
            }
        };
        Ok((inherited, settled_until))
    }

    pub(crate) fn is_same_state(&self, one: State, other: State) -> Result<bool> {
        Ok(one == other || one.digest(&self.base.buffer)? == other.digest(&self.base.buffer)?)
    }

    /// `None` if a parent of `event` has no full state, and is not one that it has gone ahead without.
    pub(super) fn sources_of(&mut self, event: &Event) -> Result<Option<Sources>> {
        let (mut sources, mut way, mut passes) =
            (Sources::default(), WayBack::from(event), 0..MOST_PASSED);
        while let Some(hash) = way.next(&self.base.buffer)? {
            let stored = self.base.buffer.find_meta_of(hash)?;
            if let Some((index, _)) = stored.filter(|(_, meta)| meta.under_full_state.is_some()) {
                sources.usable.push(hash.event_id());
                way.end_at(index);
            } else if !self.has_gone_ahead_of(event, hash)? {
                return Ok(None);
            } else if let Some(parents) = self.base.buffer.passed_through.get(&hash)
                && passes.next().is_some()
            {
                // Its signature is good, and only an auth event is lacking.
                let signed = self.base.pending.get(&hash.event_id());
                sources.lacks_a_parent |= signed.is_some_and(|it| it.event.state_key().is_some());
                way.pass_through(hash, parents.clone());
            } else {
                sources.lacks_a_parent = true;
                sources.awaits_a_parent |=
                    stored.is_some() && !self.base.agenda.absent.is_cut_off(hash);
            }
        }
        Ok(Some(sources))
    }

    /// Whether we have worked out the state before `child` without `absent`.
    fn has_gone_ahead_of(&mut self, child: &Event, absent: EventHash) -> Result<bool> {
        let meta = self.base.buffer.meta(child.index)?;
        // A bridge under partial state has only an assumed state.
        let is_derived = meta.under_full_state.is_some() || !self.base.join.is_partial();
        // A further ancestor may have been left to another bridge, which the way back no longer meets.
        let is_passed = self.base.is_bridge_over(child.index, absent)
            || self.base.is_bridged(absent) && ancestry::parents(child).all(|it| it != absent);
        Ok(is_derived && meta.supplied_state.is_none() && is_passed)
    }
}
