//! Whether a tip that is [set aside](super::non_members) would change the state (ruling 31).
//!
//! Two servers that put each other out in a partition each see just what they would if the other were
//! citing old parents on purpose. No rule can pick the true side, so each keeps its own, and flags it.

use std::collections::{BTreeMap, BTreeSet};

use wade_graph::{Digest, EventIndex};

use super::{HeadKeeper, tips::strangers};
use crate::{
    Result,
    engine::base::{Merge, Payer},
};

/// What counting a tip would do to the state.
enum Effect {
    Nothing,
    Change,
    /// This is being resolved in the background, to be compared with the state of that time.
    Awaited(Merge, Digest),
}

#[derive(Default)]
pub(crate) struct Contest {
    effects: BTreeMap<EventIndex, Effect>,
}

impl Contest {
    pub(crate) fn is_open(&self) -> bool {
        self.effects.values().any(|effect| !matches!(effect, Effect::Nothing))
    }
}

impl HeadKeeper<'_> {
    /// Weighs `tips` against the current state. A costly resolution is made once for each, since an
    /// outsider could otherwise have it repeated at every change of state.
    pub(crate) fn weigh_outside_tips(&mut self, tips: &BTreeSet<EventIndex>) -> Result<()> {
        let mut earlier = std::mem::take(&mut self.own.outsiders.contest.effects);
        let current = self.present.current.state().digest(&self.base.buffer)?;
        let mut is_open = false;
        for &tip in tips {
            let earlier = earlier.remove(&tip);
            // One is enough for the flag.
            let effect = if is_open { earlier } else { Some(self.weigh(tip, current, earlier)?) };
            is_open |= effect.as_ref().is_some_and(|it| matches!(it, Effect::Change));
            self.own.outsiders.contest.effects.extend(effect.map(|effect| (tip, effect)));
        }
        Ok(())
    }

    fn weigh(
        &mut self,
        tip: EventIndex,
        current: Digest,
        earlier: Option<Effect>,
    ) -> Result<Effect> {
        let with_tip = Vec::from_iter(self.present.heads.indexes().chain([tip]));
        let merge = self.judge().merge_of(&with_tip)?;
        Ok(match self.base.resolve_if_cheap(&merge)? {
            Some(state) if state.digest(&self.base.buffer)? == current => Effect::Nothing,
            Some(_) => Effect::Change,
            None => earlier.unwrap_or(Effect::Awaited(merge, current)),
        })
    }

    /// Takes in the resolutions that have come back, and asks for the others.
    pub(crate) fn follow_contest(&mut self) -> Result<()> {
        for effect in self.own.outsiders.contest.effects.values_mut() {
            let Effect::Awaited(merge, then) = effect else { continue };
            match self.base.agenda.merges.known(merge) {
                Some(state) if state.digest(&self.base.buffer)? == *then => {
                    *effect = Effect::Nothing
                }
                Some(_) => *effect = Effect::Change,
                None => self.base.agenda.merges.request(
                    Payer::Server(strangers().into()),
                    merge.clone(),
                    None,
                ),
            }
        }
        Ok(())
    }
}
